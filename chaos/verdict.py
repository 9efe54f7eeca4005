"""Prints what a history holds, and which promises it breaks."""

import statistics
from collections import Counter

from chaos import checks
from chaos.checks.deadlines import calls_to_refuse, standstills
from chaos.history import (
    ControllerStarts,
    Examined,
    Exited,
    History,
    Launched,
    ReplayStarted,
    Struck,
    Submitted,
)

_EXAMPLES = 4


def figures(history: History) -> dict[str, object]:
    faults = Counter(each.fault for each in history.of(Struck))
    calls = history.calls()
    logs = history.final_logs().values()
    results = {each.result.sha256 for each in history.of(Examined) if each.result}
    refusals_s = [call.answered_s - call.sent_s for call in calls_to_refuse(history)]
    return {
        "seconds": round(max(call.answered_s for call in calls) - calls[0].sent_s),
        "faults": faults.total(),
        "  by kind": dict(sorted(faults.items())),
        "requests": dict(Counter(call.outcome for call in calls)),
        "traces acknowledged": len({each.trace for each in history.of(Submitted) if each.trace}),
        "campaigns accepted": len({each.key for each in history.of(Launched) if each.jobs}),
        "jobs": dict(Counter(status.state for status in history.final_statuses().values())),
        "results examined": len(results),
        "attempts recorded": sum(len(log.attempts) for log in logs),
        "replays started": len(history.of(ReplayStarted)),
        "  seen by tripwires": sum(each.count for each in history.of(ControllerStarts)),
        "verdicts": sum(len(log.verdicts) for log in logs),
        "nodes that exited": dict(Counter(each.machine for each in history.of(Exited))),
        "refusals": _spread(refusals_s),
        "standstills with two lost": _spread([each.seconds for each in standstills(history)]),
    }


def _spread(seconds: list[float]) -> str:
    if not seconds:
        return "none"
    return f"{len(seconds)}; median {statistics.median(seconds):.1f} s, worst {max(seconds):.1f} s"


def judge(history: History, with_deadlines: bool) -> bool:
    """Says whether every promise was kept."""
    for name, value in figures(history).items():
        print(f"{name:28}{value}")
    applied = checks.PROMISES | (checks.DEADLINES if with_deadlines else {})
    findings = checks.broken(history, applied)
    print()
    for name in applied:
        sentences = findings.get(name, [])
        print(f"BROKEN  {name}, {len(sentences)} times" if sentences else f"kept    {name}")
        for sentence in sentences[:_EXAMPLES]:
            print(f"          {sentence}")
    return not findings

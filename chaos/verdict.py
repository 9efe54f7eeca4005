"""Prints what a history holds, and which promises it breaks."""

import statistics
from collections import Counter

from chaos import checks
from chaos.checks.deadlines import calls_to_refuse, long_losses, standstills
from chaos.checks.status import sightings_by_job
from chaos.history import (
    AUDITOR,
    PROBER,
    Announced,
    AttemptsListed,
    BackedUp,
    BuildStored,
    ControllerStarts,
    Counted,
    Edited,
    Examined,
    Exited,
    Fetched,
    History,
    KeyReused,
    Launched,
    NightMeasured,
    Regrouped,
    ReplayStarted,
    Restored,
    Spell,
    SplitOff,
    Struck,
    Submitted,
    Trespassed,
)

_EXAMPLES = 4


def figures(history: History) -> dict[str, object]:
    faults = Counter(each.fault for each in history.of(Struck))
    calls = history.calls()
    logs = history.final_logs().values()
    results = {each.result.sha256 for each in history.of(Examined) if each.result}
    refusals_s = [call.answered_s - call.sent_s for call in calls_to_refuse(history)]
    regroupings = [each for each in history.of(Regrouped) if each.call.is_ok]
    notes = {(each.note, each.text) for each in history.of(Edited) if each.call.is_ok}
    audited = [each for each in history.of(AttemptsListed) if each.call.client == AUDITOR]
    posts = history.of(Announced)
    fetches = [each.call for each in history.of(Fetched) if each.call.is_ok]
    return {
        "seconds": round(max(call.answered_s for call in calls) - calls[0].sent_s),
        "faults": faults.total(),
        "  by kind": dict(sorted(faults.items())),
        "requests": dict(Counter(call.outcome for call in calls)),
        "traces acknowledged": len({each.trace for each in history.of(Submitted) if each.trace}),
        "other requests accepted": len({each.key for each in history.of(Launched) if each.jobs}),
        "jobs": dict(Counter(status.state for status in history.final_statuses().values())),
        "  of the kinds": dict(
            Counter(status.kind for status in history.final_statuses().values())
        ),
        "replays on stored builds": dict(
            Counter(row.outcome for each in audited for row in each.attempts)
        ),
        "results examined": len(results),
        "jobs that reported twice": _reported_twice(history),
        "tries of what was revoked": len(history.of(Trespassed)),
        "attempts recorded": sum(len(log.attempts) for log in logs),
        "replays started": len(history.of(ReplayStarted)),
        "  seen by tripwires": sum(each.count for each in history.of(ControllerStarts)),
        "jobs by their place in line": _places(history),
        "merges and their undoings": len({(each.bug, each.should_lead_to) for each in regroupings}),
        "failures split off": len({each.job for each in history.of(SplitOff) if each.bug}),
        "bugs announced": f"{len({each.bug for each in posts})}, in {len(posts)} posts",
        "traces read from one store": sum(call.client.startswith(PROBER) for call in fetches),
        "notes on bugs": dict(Counter(note for note, _ in notes)),
        "builds stored": len({each.blob for each in history.of(BuildStored) if each.blob}),
        "counts of the copies": len(history.of(Counted)),
        "backups, and restores": (len(history.of(BackedUp)), len(history.of(Restored))),
        "verdicts": sum(len(log.verdicts) for log in logs),
        "nodes that exited": dict(Counter(each.machine for each in history.of(Exited))),
        "refusals": _spread(refusals_s),
        "standstills with two lost": _spread([each.seconds for each in standstills(history)]),
    }


def _reported_twice(history: History) -> int:
    return sum(len(log.reports) > 1 for log in history.final_logs().values())


def untried_checks(history: History) -> dict[str, str]:
    """The checks that nothing in this run could have broken, each with the reason."""
    spells = {each.kind for each in history.of(Spell)}
    probes = [each for each in history.of(Fetched) if each.call.client.startswith(PROBER)]
    stakes = {
        "stores-have-no-holes": (probes, "no store was left to serve alone"),
        "backups-are-complete": (history.of(BackedUp), "no backup was taken"),
        "no-work-without-quorum": ("no-quorum" in spells, "the quorum was never lost for long"),
        "refusal-within-5-s": (calls_to_refuse(history), "no request had to be refused"),
        "resumption-within-30-s": ("two-lost" in spells, "two machines were never lost for long"),
        "workers-keep-working": (long_losses(history), "no machine was lost for minutes"),
        "no-status-without-quorum": ("no-ledger" in spells, "three stores were never lost"),
        "keys-fit-one-request": (history.of(KeyReused), "no key was sent with other content"),
        "nights-get-the-farm": (history.of(NightMeasured), "no night's campaigns were counted"),
        "hostile-input-stops-nothing": ("besieged" in spells, "nothing hostile was sent"),
        "merges-are-kept": (history.of(Regrouped), "no bugs were merged (try --flood)"),
        "splits-are-kept": (history.of(SplitOff), "no failure was split off (try --flood)"),
        "results-never-grow": (
            _reported_twice(history),
            "no job reported twice (try --early-results)",
        ),
        "one-machine-certifies-nothing": ("one-machine" in spells, "no machine was alone"),
        "no-machine-checks-itself": ("one-machine" in spells, "no machine was alone"),
        "users-keep-their-room": ("hogged" in spells, "no worker hogged the stores"),
        "revoked-stays-revoked": (history.of(Trespassed), "nothing was revoked"),
    }
    return {name: why for name, (stake, why) in stakes.items() if not stake}


def _places(history: History) -> dict[str, int]:
    """How many jobs were ever seen in each line, and in each lane but the ordinary."""
    places = {
        (job, place)
        for job, sightings in sightings_by_job(history).items()
        for _, status in sightings
        for place in (status.lane, "set-aside" if status.set_aside else "ordinary")
    }
    return dict(Counter(place for _, place in places if place != "ordinary"))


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
    untried = untried_checks(history)
    print()
    for name in applied:
        sentences = findings.get(name, [])
        verdict = f"UNTRIED {name}: {untried[name]}" if name in untried else f"kept    {name}"
        print(f"BROKEN  {name}, {len(sentences)} times" if sentences else verdict)
        for sentence in sentences[:_EXAMPLES]:
            print(f"          {sentence}")
    return not findings

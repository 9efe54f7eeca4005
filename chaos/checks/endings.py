"""Once the faults end, the farm recovers and every job ends, with the right answer."""

from collections.abc import Iterator

from chaos.answers import Result, Status
from chaos.checks.order import clock, told
from chaos.history import GREEDY, HOSTILE, Examined, History, Planted, Polled, Stuck


def every_job_ends_with_the_right_answer(history: History) -> Iterator[str]:
    final, labels = history.final_statuses(), history.final_labels()
    if not final:
        yield "the jobs could not be listed at the end"
    planted = {each.label: each for each in history.of(Planted)}
    results = {each.result_id: each.result for each in history.of(Examined) if each.result}
    may_be_cancelled = {each.job for each in history.of(Polled) if each.is_cancel}
    for job, status in final.items():
        if labels[job].startswith(GREEDY):
            if status.state != "failed" or labels[job].split("-")[1] not in status.reason:
                yield f"job {job} ({labels[job]}) is {status.state}, and is not told of its limit"
            continue
        # A night that is cancelled takes its campaigns with it, but not their failures.
        with_it = status.part_of if status.kind == "campaign" else None
        if status.state == "cancelled" and {job, with_it} & may_be_cancelled:
            continue
        if labels[job].startswith(HOSTILE) and not status.is_open:
            continue
        if status.state == "duplicate":
            if flaw := _flaw_of_duplicate(status, final.get(status.duplicate_of or "")):
                yield f"job {job} ({labels[job]}) {flaw}"
            continue
        result = results.get(status.result) if status.result else None
        if flaw := _flaw(status, planted.get(labels[job]), result):
            yield f"job {job} ({labels[job]}) {flaw}"


def _flaw_of_duplicate(status: Status, original: Status | None) -> str:
    """What is wrong with this job's ending as a duplicate, if anything.

    The clients never allow that for their own traces, so only what a campaign found may end so.
    """
    if not status.submitted_by.startswith("campaign "):
        return "was submitted to be minimized in full, and ended as a duplicate"
    if status.result is not None or status.trace is None:
        return "is a duplicate, and has a result or no trace"
    if not (original and original.state == "done" and original.result):
        return f"is a duplicate of {status.duplicate_of}, which has no result"
    return "" if original.target == status.target else "is a duplicate of another target's failure"


def _flaw(status: Status, planted: Planted | None, result: Result | None) -> str:
    if status.state == "not-certified" and planted and not planted.is_certain:
        return ""
    if status.state != "done":
        return f"is {status.state}: {status.reason}"
    if status.kind != "minimize":
        return ""
    if result is None:
        return "is done, and has no result"
    if planted is None:
        # A campaign found it. Its tripwire has one wire, which any one of several inputs can trip.
        return "" if len(result.inputs) == 1 else f"kept {result.inputs}, where one would do"
    kept, cause = set(result.inputs), set(planted.cause)
    is_right = kept == cause if planted.is_certain else kept >= cause
    return "" if is_right else f"kept {result.inputs}, but the cause is {planted.cause}"


def the_farm_recovers(history: History) -> Iterator[str]:
    for each in history.of(Stuck):
        yield f"at {clock(each.at_s)}, {each.what}"


def every_answer_is_a_documented_one(history: History) -> Iterator[str]:
    """Every request of ours is a good one, so none may get a 500, or be called bad input."""
    for call in history.calls():
        if call.outcome in ("broken", "rejected"):
            yield f"{call.code} {call.error} ({told(call)})"

"""Replays a build both as its own target file says and as the recording did, if the two differ.

fixes/handling.py says why, and makes such a target.
"""

from collections.abc import Callable
from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from winnow.replay.attempt import Attempt
from winnow.trace.events import Input, Trace
from winnow.trace.targets.target import Target

Way = Literal["only", "own", "recorded"]

_AS_RECORDED = "with the recorded commands of its inputs, `ready`, `needs` and `logs`"


def differ(target: Target, trace: Trace) -> bool:
    """Whether the two ways differ in anything that a replay of this trace uses."""
    if not (own := target.own_handling):
        return False
    if (own.processes, own.logs) != (target.processes, target.logs):
        return True
    names = {each.name for each in own.inputs if each not in target.inputs}
    lines = (each.line for each in trace.records if type(each) is Input)
    return any(line.name in names or line.command in dict(own.commands) for line in lines)


def worse_of(replay: Callable[[Way, Path | None], Attempt], log: Path | None) -> Attempt:
    """Returns the worse outcome of the two ways, and leaves the log of that run at `log`."""
    own = replay("own", log)
    if own.outcome == "reproduced":
        return own
    other_log = log and log.with_name(f"{log.name}.as-recorded")
    try:
        recorded = replay("recorded", other_log)
        if _badness(recorded) <= _badness(own):
            return own
        if log and other_log:
            log.unlink(missing_ok=True)
            if other_log.exists():  # a run that could not start has none
                other_log.replace(log)
        return recorded
    finally:
        if other_log:
            other_log.unlink(missing_ok=True)


def _badness(attempt: Attempt) -> tuple[bool, ...]:
    is_unjudged = attempt.outcome == "inconclusive"
    is_to_blame = is_unjudged and attempt.is_controllers_doing
    return attempt.outcome == "reproduced", is_to_blame, is_unjudged, bool(attempt.violation)


def as_counted(attempt: Attempt, way: Way) -> Attempt:
    """A sound build may break an invariant if it is handled as the recording did, since an input
    may come before it is ready, or never reach it. That neither blames it nor clears it. A crash
    has no such excuse.
    """
    if way != "recorded":
        return attempt
    seen = attempt.violation
    if attempt.outcome == "reproduced" and seen and seen.invariant != "crash":
        reason = f"the bug shows only {_AS_RECORDED}, so the new target file may be what hides it"
        return replace(attempt, outcome="inconclusive", reason=reason, is_controllers_doing=True)
    if not attempt.has_run:  # its reason ends with the controller's log
        return replace(attempt, reason=f"{_AS_RECORDED}, {attempt.reason}")
    if attempt.outcome == "inconclusive":
        return replace(attempt, reason=f"{attempt.reason}: that was {_AS_RECORDED}")
    return attempt

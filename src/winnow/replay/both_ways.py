"""Replays a build both as its own target file says and as the recording did, if the two differ.

fixes/handling.py says why, and makes such a target.
"""

from collections.abc import Callable
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from winnow.replay.attempt import Attempt
from winnow.testbed.options import Way
from winnow.trace.events import Input, Trace
from winnow.trace.outcome import Reason
from winnow.trace.targets.target import INVARIANTS, StatePattern, Target

_AS_RECORDED = "with the recorded commands of its inputs, `ready`, `needs`, `logs` or patterns"
_HIDDEN = f"the bug shows only {_AS_RECORDED}, so the new target file may be what hides it"


def ways_to_replay(target: Target, trace: Trace) -> list[Way]:
    """Lists the ways that differ in anything that a replay of this trace uses, its own first.

    Each difference may hide the bug by itself, so every mix of them is tried. An added invariant
    that runs code can do so too, since the next input waits for it, and so can an added state,
    since it makes a settle last longer. Only the first way has those. A state's new pattern can
    move the moment for which an input waits, so the recorded patterns get ways of their own.
    """
    has_other_commands = has_other_start = False
    if own := target.own_handling:
        names = {each.name for each in own.inputs if each not in target.inputs}
        lines = (each.line for each in trace.records if type(each) is Input)
        replaced = dict(own.commands)
        has_other_commands = any(it.name in names or it.command in replaced for it in lines)
        has_other_start = (own.processes, own.logs) != (target.processes, target.logs)
    recorded = trace.header.target
    known = {each.name for each in recorded.states}
    kept = tuple(each for each in target.states if each.name in known)
    added = _invariants_that_run_code(target) - _invariants_that_run_code(recorded)
    added |= {it.name for it in target.check.declared if it.state and it.state not in known}
    first = Way(has_other_commands, has_other_start)
    mixes = [
        Way(commands, start, Way(commands, start) != first, added, kept)
        for commands in dict.fromkeys((has_other_commands, False))
        for start in dict.fromkeys((has_other_start, False))
    ]
    if {*(former := _former_patterns(kept, trace))} != {*kept}:
        added |= {it.name for it in target.check.declared if it not in recorded.check.declared}
        read_as_recorded = partial(replace, left_out=added, states=former, has_former_patterns=True)
        mixes += [read_as_recorded(way, is_unlike_its_own=True) for way in mixes]
    return [first, *(way for way in mixes if way != replace(first, states=target.states))]


def _former_patterns(own: tuple[StatePattern, ...], trace: Trace) -> tuple[StatePattern, ...]:
    """The recorded patterns. The state that the broken invariant rests on keeps its new ones, since
    a log that was reworded in part would seem to break it again.
    """
    recorded, violation = trace.header.target, trace.summary.violation
    broken = (it for it in recorded.check.declared if violation and it.name == violation.invariant)
    judged = {each.state for each in broken}
    unjudged = (each for each in recorded.states if each.name not in judged)
    return *unjudged, *(each for each in own if each.name in judged)


def _invariants_that_run_code(target: Target) -> frozenset[str]:
    functions = (name for name in target.check.invariants if name not in INVARIANTS)
    return frozenset((*functions, *(each.name for each in target.check.declared if each.command)))


def worst_of(
    replay: Callable[[Way, Path | None], Attempt], ways: list[Way], log: Path | None
) -> Attempt:
    """Returns the worst outcome of the ways, and leaves the log of that run at `log`."""
    worst = replay(ways[0], log)
    for number, way in enumerate(ways[1:]):
        if worst.outcome == "reproduced":
            break
        other_log = log and log.with_name(f"{log.name}.way{number}")
        try:
            attempt = replay(way, other_log)
            if _badness(attempt) > _badness(worst):
                worst = attempt
                if log and other_log:
                    log.unlink(missing_ok=True)
                    if other_log.exists():  # a run that could not start has none
                        other_log.replace(log)
        finally:
            if other_log:
                other_log.unlink(missing_ok=True)
    return worst


def _badness(attempt: Attempt) -> tuple[bool, ...]:
    is_unjudged = attempt.outcome == "inconclusive"
    is_to_blame = is_unjudged and attempt.is_unknown
    return attempt.outcome == "reproduced", is_to_blame, is_unjudged, bool(attempt.violation)


def as_counted(attempt: Attempt, way: Way, lacks_a_leader: bool = False) -> Attempt:
    """A sound build may break an invariant if it is handled as the recording did, since an input
    may come before it is ready, or never reach it. That neither blames it nor clears it. A crash
    has no such excuse.

    The former patterns may no longer fit its log, so nothing but the bug counts against it in a
    run with them. Nor does that if a role was never seen, since the replay then holds rivals back.
    """
    is_by_the_machine = attempt.outcome == "inconclusive" and not attempt.is_unknown
    is_telling = (attempt.outcome == "reproduced" or is_by_the_machine) and not lacks_a_leader
    if way.has_former_patterns and not is_telling:
        return Attempt("missed", attempt.subsequence)
    if not way.is_unlike_its_own:
        return attempt
    seen = attempt.violation
    if attempt.outcome == "reproduced" and seen and seen.invariant != "crash":
        return replace(attempt, outcome="inconclusive", reason=_HIDDEN, cause=Reason.UNCONFIRMED)
    if not attempt.has_run:  # its reason ends with the controller's log
        return replace(attempt, reason=f"{_AS_RECORDED}, {attempt.reason}")
    if attempt.outcome == "inconclusive":
        return replace(attempt, reason=f"{attempt.reason}: that was {_AS_RECORDED}")
    return attempt


def may_hide_the_bug(attempt: Attempt) -> bool:
    """Whether the bug came back, but only when the build was handled as the recording did."""
    return attempt.reason == _HIDDEN

"""Keeps a replay's plan fair to the controller where leaving inputs out would seldom do so.

A host announces its move only once, and a correct controller may miss that while it recovers:

    recorded    the store starts again,  6 s,  h1 moves      frames go to h1's old port: a bug
    a cut       the store starts again,  h1 moves            so they do if the lease is not yet back

demands.py would refuse that cut, and the search would have to guess the wait again. So every plan
keeps as much of the recorded time as trace/scenarios/fairness.py asks for, and waits for the answer
to a move before anything that could lose it.

And a crash may end a recording while a channel is down, before the input that would have ended
that. A build that does not crash must still get that input, so every plan has it.
"""

from collections.abc import Iterator, Mapping, Sequence
from math import inf

from msgspec.structs import replace

from winnow.replay.attempt import Extra
from winnow.replay.demands import Recovery, is_an_answer
from winnow.replay.derive import limits
from winnow.replay.derive.reading import Mark
from winnow.replay.graph import Edge
from winnow.replay.history import Habits
from winnow.replay.plan import keeping_its_calm
from winnow.testbed.gate.player import Cue
from winnow.trace.events import Trace
from winnow.trace.scenarios.fairness import (
    Disturbance,
    Faults,
    could_lose,
    may_last,
    patience_in_graces,
)
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import Selector
from winnow.trace.targets.target import Target


def with_calm_before_moves(
    cues: Sequence[Cue], bursts: Sequence[list[Mark]], recording: Trace, habits: Habits
) -> list[Cue]:
    """`bursts` are the recording's, of which `cues` has some inputs and the settles after them.

    No wait becomes longer than it was recorded.
    """
    calmed = list(cues)
    if not any(cue.line.do == "host-move" for cue in cues):
        return calmed
    marks, faults = _marks_of(cues, bursts), Faults(recording.header.target)
    waited_out: set[Disturbance] = set()
    for move, cue in enumerate(cues):
        before = faults.disturbances_before(cue.line) if cue.line.do == "host-move" else ()
        for disturbance in sorted(set(before) - waited_out, reverse=True):
            span, left_s = range(move, disturbance.at, -1), disturbance.calm_s
            # With no settle to wait for it, a process needs its time to start as well.
            is_starting = KINDS[cues[disturbance.at].line.do].starts_process
            if is_starting and all(cues[at].number is not None for at in span):
                left_s += recording.summary.startup_s
            if marks[move].time_us - marks[disturbance.at].done_us >= 1e6 * left_s:
                waited_out.add(disturbance)
            left_s -= sum(calmed[at].calm_s for at in span)
            for at in span:
                recorded_s = (marks[at].time_us - marks[at - 1].done_us) / 1e6
                kept_s = calmed[at].calm_s
                wait_s = round(min(recorded_s, kept_s + left_s), 3)
                is_wanted = wait_s > kept_s and limits.is_long_wait(wait_s, habits)
                if is_wanted and not _follows_events(cues[at]):
                    left_s -= wait_s - kept_s
                    calmed[at] = replace(cues[at], calm_s=wait_s)
        faults.take(move, cue.line)
    return [*map(keeping_its_calm, calmed)]


def answers_to_moves(
    cues: Sequence[Cue],
    edges: Sequence[Edge],
    bursts: Sequence[list[Mark]],
    recording: Trace,
    habits: Habits,
) -> Iterator[Edge]:
    """Makes each input that could lose a move wait for the controller's answer to that, as far as
    it did in the recording, unless one of the `edges` has it wait for an event already.
    """
    target, moves, marks = recording.header.target, list[int](), list[Mark]()
    aimed = {each.line for each in edges if each.first and not (each.then or each.is_at_settle)}
    waits_s = {it.line: it.seconds for it in edges if it.rule == "wait" and not it.is_at_settle}
    for at, cue in enumerate(cues if not target.fuzz_finds_silent_hosts else ()):
        if cue.number is None:
            moves.clear()
            continue
        at_risk = [
            it for it in moves if not cue.line.selector and could_lose(cue.line, cues[it].line)
        ]
        if at_risk and cue.number not in aimed:
            marks, move = marks or _marks_of(cues, bursts), cues[at_risk[-1]]
            first, last = marks[at_risk[-1]], marks[at]
            is_answered = any(map(is_an_answer, recording.records[first.position : last.position]))
            gap_s = inf if is_answered else (last.time_us - first.done_us) / 1e6
            seconds = min(gap_s, patience_in_graces(cue.line) * habits.grace_s)
            if limits.is_long_wait(gap_s, habits) and waits_s.get(cue.number, 0.0) < seconds:
                write = Selector(move.line.switch, "to-switch", target.protocol.entry_write)
                yield Edge("after", cue.number, move.number, first=write, seconds=seconds)
        moves = [it for it in moves if it not in at_risk] + [at] * (cue.line.do == "host-move")


def may_settle_instead(answers: Sequence[Edge], cues: Sequence[Cue], target: Target) -> bool:
    """Whether a plain settle would do for each of these, which is simpler than an ordering. It does
    before a move, unless it would end a `hold` or a `drop`, or be outlasted by a brief fault.
    """
    moves = {cue.number for cue in cues if cue.line.do == "host-move"}
    are_lasting = all(may_last(cue.line, target) and not cue.line.selector for cue in cues)
    return are_lasting and all(each.line in moves for each in answers)


def _marks_of(cues: Sequence[Cue], bursts: Sequence[list[Mark]]) -> list[Mark]:
    """The recorded step of each cue. That of a settle ended the burst of the input before it."""
    inputs = {mark.number: (mark, burst[-1]) for burst in bursts for mark in burst}
    marks, settle = [], bursts[0][-1]
    for cue in cues:
        mark, settle = (settle, settle) if cue.number is None else inputs[cue.number]
        marks.append(mark)
    return marks


def _follows_events(cue: Cue) -> bool:
    """Such a line would miss its moment if it first had to wait."""
    return bool(cue.line.after) or any(it.first or it.then for it in cue.line.orderings)


def recoveries_for(
    cues: Sequence[Cue], unended: Mapping[int, Recovery], target: Target
) -> Iterator[Extra]:
    """Yields the inputs that end a plan's brief faults, if the recording had no time to."""
    inputs = {cue.number: cue.line for cue in cues if cue.number is not None}
    if unended.keys().isdisjoint(inputs):
        return
    faults = Faults(target)
    for number, line in inputs.items():
        faults.take(number, line)
    due_s, waited_s, since_s = {}, 0.0, 0.0
    for cue in reversed(cues):
        if cue.number in unended and cue.number in faults.brief:
            due_s[cue.number] = max(unended[cue.number].length_s - since_s, 0.0)
        if cue.number is not None:
            since_s += cue.line.wait_s + sum(it.wait_s for it in cue.line.orderings)
    for number in sorted(due_s, key=lambda it: (due_s[it], it)):
        line = replace(unended[number].line, wait_s=round(due_s[number] - waited_s, 3))
        yield Extra(next(reversed(inputs)), line, is_after=True)
        waited_s = due_s[number]

"""Keeps the time that a recording left between a fault of the controller and a host's move.

A host announces its move only once, and a correct controller may miss that while it recovers:

    recorded    the store starts again,  6 s,  h1 moves      frames go to h1's old port: a bug
    a cut       the store starts again,  h1 moves            so they do if the lease is not yet back

No replay can tell the two apart. So if the recorded harm is that of a lost move, every replay keeps
as much of that time as the fuzzer would leave. No wait becomes longer than it was recorded.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from winnow.replay.derive import limits
from winnow.replay.derive.reading import Mark
from winnow.replay.history import Habits
from winnow.replay.plan import keeping_its_calm
from winnow.testbed.gate.player import Cue
from winnow.trace.sameness import is_due_to_moves
from winnow.trace.scenarios.fairness import CALM_IN_GRACES
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import Line
from winnow.trace.violation import Violation


def with_calm_before_moves(
    cues: Sequence[Cue], bursts: Sequence[list[Mark]], sought: Violation | None, habits: Habits
) -> list[Cue]:
    """`bursts` are the recording's, of which `cues` has some inputs and the settles after them."""
    moves = {cue.line.host or "": at for at, cue in enumerate(cues) if cue.line.do == "host-move"}
    calmed = list(cues)
    if not (sought and is_due_to_moves(harm := sought.witnesses[0], moves.keys())):
        return calmed
    marks = _marks_of(cues, bursts)
    for move in (moves[host] for host in {*harm.addressees, *harm.hosts[:2]} & moves.keys()):
        upsets = (at for at in range(move) if _upsets(cues[at].line))
        left_s = CALM_IN_GRACES * habits.grace_s
        for at in range(move, max(upsets, default=move), -1):
            wait_s = round(min((marks[at].time_us - marks[at - 1].done_us) / 1e6, left_s), 3)
            if limits.is_long_wait(wait_s, habits) and not _follows_events(cues[at]):
                left_s -= wait_s
                calmed[at] = replace(cues[at], calm_s=max(calmed[at].calm_s, wait_s))
    return [*map(keeping_its_calm, calmed)]


def _marks_of(cues: Sequence[Cue], bursts: Sequence[list[Mark]]) -> list[Mark]:
    """The recorded step of each cue. That of a settle ended the burst of the input before it."""
    inputs = {mark.number: (mark, burst[-1]) for burst in bursts for mark in burst}
    marks, settle = [], bursts[0][-1]
    for cue in cues:
        mark, settle = (settle, settle) if cue.number is None else inputs[cue.number]
        marks.append(mark)
    return marks


def _upsets(line: Line) -> bool:
    return KINDS[line.do].upsets and line.selector is None


def _follows_events(cue: Cue) -> bool:
    """Such a line would miss its moment if it first had to wait."""
    return bool(cue.line.after) or any(it.first or it.then for it in cue.line.orderings)

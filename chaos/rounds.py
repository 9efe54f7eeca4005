"""Reads the inputs of a replay that may have played several rounds (see docs/replay.md)."""

from collections.abc import Collection, Iterator, Sequence

from winnow.trace.events import Input
from winnow.trace.scenarios.lines import Line
from winnow.trace.scenarios.rounds import ends, rounds_in


def inputs_used(inputs: Sequence[Input], kept: Collection[int], repeat: int) -> tuple[int, ...]:
    """The numbers of a log's inputs, of which the result must keep every one.

    If the result repeats, each round is numbered as in the recording, and what only undoes a kept
    input of that round is left out. A log with too many rounds gets no such allowance.
    """
    rounds = rounds_in(inputs)
    if repeat == 1 or len(rounds) > repeat:
        return tuple(each.number for each in inputs)
    return tuple(number for played in rounds for number in _without_undoing(played, kept))


def _without_undoing(played: Sequence[Input], kept: Collection[int]) -> Iterator[int]:
    count = next((at for at, each in enumerate(played) if each.number not in kept), len(played))
    yield from (each.number for each in played[:count])
    to_undo = [each.line for each in played[:count]]
    for each in played[count:]:
        if undone := [line for line in to_undo if _undoes(each.line, line)]:
            to_undo.remove(undone[0])
        else:
            yield each.number


def _undoes(later: Line, earlier: Line) -> bool:
    moves_back = later.do == earlier.do == "host-move" and later.host == earlier.host
    return moves_back or ends(later, earlier)

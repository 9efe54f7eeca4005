"""Reads the inputs of a replay that may have several rounds, and lines that were not recorded."""

from collections.abc import Iterator, Sequence

from winnow.replay.attempt import Subsequence
from winnow.trace.events import Input
from winnow.trace.scenarios.lines import Line
from winnow.trace.scenarios.rounds import rounds_in, undoing_of
from winnow.trace.topologies.topology import Topology


def inputs_used(
    inputs: Sequence[Input], result: Subsequence, topology: Topology, is_hit: bool
) -> Iterator[int]:
    """The numbers of a log's inputs, of which the result must keep every one.

    The lines that the certificate lists as added are left out, once in each round. If the result
    repeats, each round is numbered as in the recording. What only undoes a round is left out too,
    unless the bug came in that round. A log with too many rounds gets no such allowance.
    """
    rounds = rounds_in(inputs)
    if result.repeat == 1 or len(rounds) > result.repeat:
        yield from _used_in_a_round(inputs, result, topology, may_be_undone=False)
        return
    for played in rounds:
        yield from _used_in_a_round(played, result, topology, not (is_hit and played is rounds[-1]))


def _used_in_a_round(
    played: Sequence[Input], result: Subsequence, topology: Topology, may_be_undone: bool
) -> Iterator[int]:
    added = [_gist_of(each.line) for each in result.extras]
    planned: list[Line] = []
    for each in played:
        if each.number in result.inputs:
            yield each.number
        elif _gist_of(each.line) in added:
            added.remove(_gist_of(each.line))
        else:
            break
        planned.append(each.line)
    groups = undoing_of(planned, topology) if may_be_undone else []
    undoing = (_gist_of(line) for group in groups for line in group)
    for each in played[len(planned) :]:
        if _gist_of(each.line) != next(undoing, None):
            yield each.number


def _gist_of(line: Line) -> object:
    """It leaves out the replica and the waits, which differ from one replay to the next."""
    return line.do, line.a, line.b, line.switch, line.port, line.host, line.process, line.name

"""Runs a bug's bare trigger, and the variations of it that must not fire."""

import tempfile
from collections.abc import Iterable
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from bench.corpus.kestrel import fired, kestrel, noting
from winnow.testbed.recorder import record
from winnow.trace.events import Input
from winnow.trace.file import read_trace
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.topologies.topology import Topology


class Trial(NamedTuple):
    invariant: str | None  # the one that was violated
    fired: set[str]  # by the controller's own notes


def run_trial(bugs: Iterable[str], topology: Topology, lines: list[Line]) -> Trial:
    with tempfile.TemporaryDirectory() as scratch:
        notes = Path(scratch) / "notes"
        violation = record(kestrel(bugs), topology, lines, None, noting(notes)).violation
        return Trial(violation.invariant if violation else None, fired(notes))


def each_less_one_input(lines: list[Line]) -> list[list[Line]]:
    return [_without(lines, index) for index, line in enumerate(lines) if line.do != "settle"]


def settled_between_inputs(lines: list[Line]) -> list[Line]:
    """No `after` is left, since what it names is over once the network has settled."""
    return [each for line in lines for each in (replace(line, after=None), SETTLE)]


def with_the_handshake_held(lines: list[Line]) -> list[Line]:
    """The trigger of `half-handshake`, in a form that wins its race however busy the machine is.

    The bare trigger gives the master 5 ms to read the FEATURES_REPLY. Here the link fails once the
    master has asked for the ports, which shows that it has read it, and the answer is kept back.
    """
    *before, back, cut, end = lines
    asking = Selector(back.switch, "to-switch", "MULTIPART_REQUEST", replica="master")
    hold, release = Line("hold", selector=asking), Line("release", selector=asking, wait_s=0.5)
    return [*before, hold, back, replace(cut, after=asking), release, end]


def by_recorded_timing(bug: str, topology: Topology, lines: list[Line]) -> list[Line]:
    """Records the lines once, and puts the time that each `after` took in its place."""
    with tempfile.TemporaryDirectory() as scratch:
        path = Path(scratch) / "trace"
        record(kestrel([bug]), topology, lines, path)
        times_us = [each.time_us for each in read_trace(path).records if isinstance(each, Input)]
    gaps_s = iter([0.0, *((later - earlier) / 1e6 for earlier, later in pairwise(times_us))])
    timed = []
    for line in lines:
        gap_s = 0.0 if line.do == "settle" else next(gaps_s, 0.0)
        timed.append(replace(line, after=None, wait_s=gap_s) if line.after else line)
    return timed


def _without(lines: list[Line], index: int) -> list[Line]:
    gone = lines[index]
    return [
        replace(line, replica=gone.replica) if gone.alias and line.replica == gone.alias else line
        for line in lines[:index] + lines[index + 1 :]
    ]

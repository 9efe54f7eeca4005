"""Runs a bug's bare trigger, and the variations of it that must not fire."""

import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from bench.corpus.kestrel import fired, kestrel, noting
from winnow.testbed.recorder import record
from winnow.trace.lines import SETTLE, Line
from winnow.trace.topology import Topology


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


def _without(lines: list[Line], index: int) -> list[Line]:
    gone = lines[index]
    return [
        replace(line, replica=gone.replica) if gone.alias and line.replica == gone.alias else line
        for line in lines[:index] + lines[index + 1 :]
    ]

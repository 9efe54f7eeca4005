"""Runs a scenario, written by hand or made up by the fuzzer as it goes, and records it."""

from collections.abc import Callable, Iterable, Iterator
from itertools import count
from pathlib import Path
from typing import Literal

from winnow.testbed.gate.gate import Gate
from winnow.testbed.gate.names import ScenarioNames
from winnow.testbed.gate.player import Cue, Player
from winnow.testbed.options import Options
from winnow.testbed.run import new_header, open_run
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Summary
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.seeds import Seed
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology

Scenario = Iterable[Line] | Callable[[Testbed], Iterable[Line]]


def record(
    target: Target,
    topology: Topology,
    lines: Scenario,
    out: Path | None,
    options: Options = Options(),  # noqa: B008 (frozen)
    made_by: Literal["record", "fuzz"] = "record",
    seed: int | None = None,
    seeds: tuple[Seed, ...] = (),
) -> Summary:
    """Takes the lines a burst at a time, each when the one before has settled."""
    if isinstance(lines, list) and lines and lines[0].is_opening:
        topology, seeds, lines = lines[0].network_of(topology), lines[0].seeds, lines[1:]
    names = ScenarioNames()
    gate = Gate(names.number_of, target.check.grace_s)
    with open_run(new_header(made_by, target, topology, seed, seeds), gate, out, options) as run:
        names.testbed = run.testbed
        run.start()
        if not run.is_over:
            Player(run, gate, names).play(_cues(lines(run.testbed) if callable(lines) else lines))
        return run.finish()


def _cues(lines: Iterable[Line]) -> Iterator[Cue]:
    numbers = count()
    for line in lines:
        yield Cue(line, None if line.do == "settle" else next(numbers))
    yield Cue(SETTLE, is_last=True)

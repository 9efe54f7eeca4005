"""Records full-size failing traces of Heron for the main benchmark, as `bench.corpus` does for
Kestrel: at least 150,000 events, with a planted cause among the noise.

They have 16 switches. Heron has a thread for each switch, and with 400 it is never idle.
"""

import itertools
import json
import tempfile
from collections.abc import Iterator
from pathlib import Path

import msgspec

from bench import corpus
from bench.second_controller.cases import Case, noise_for
from bench.second_controller.causes import CAUSES, SETTLE, Line, Stage
from winnow.testbed.recorder import record
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Input
from winnow.trace.file import read_trace
from winnow.trace.scenarios import lines as scenario_lines
from winnow.trace.scenarios.scenario import parse_line
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

_TOPOLOGY = "fat-tree:16"
_MOST_TRIES = 4


def make_heron_case(bug: str, seed: int, size: str, folder: Path) -> corpus.Case:
    """Finds the case in the folder, or records it there."""
    description = folder / f"heron-{bug}-{size}-{seed}.json"
    trace = description.with_suffix(".winnow")
    if not description.exists():
        folder.mkdir(parents=True, exist_ok=True)
        case = _record(bug, seed, size, trace)
        description.write_bytes(msgspec.json.encode(case, enc_hook=lambda _: trace.name))
    return msgspec.json.decode(
        description.read_bytes(), type=corpus.Case, dec_hook=lambda _, name: folder / name
    )


def _record(bug: str, seed: int, size: str, trace: Path) -> corpus.Case:
    """Only this bug is on. A recording is thrown away unless it fails after the whole cause."""
    topology = load_topology(_TOPOLOGY)
    rejected: list[str] = []
    for attempt in range(_MOST_TRIES):
        case = Case(bug, _TOPOLOGY, noise_inputs=0, seed=seed + 1000 * attempt)
        bursts = CAUSES[bug](Stage(topology))
        with tempfile.TemporaryDirectory() as scratch:
            target = load_target(case.write_target(Path(scratch), [bug]))

            def lines(testbed: Testbed, case: Case = case) -> Iterator[scenario_lines.Line]:
                written = _buried(case, corpus.SIZES[size].events, testbed)
                return (parse_line(json.dumps(each)) for each in written)

            summary = record(target, topology, lines, trace, seed=seed)
        inputs = (each for each in read_trace(trace).records if isinstance(each, Input))
        cause = tuple(each.number for each in inputs if each.line.id)
        planted = sum(line["do"] != "settle" for burst in bursts for line in burst)
        if summary.violation and len(cause) == planted:
            facts = summary.inputs, summary.events, summary.seconds, tuple(rejected)
            return corpus.Case(bug, seed, size, False, trace, _TOPOLOGY, cause, "heron", *facts)
        rejected.append(f"{len(cause)} of {planted} inputs went in; {summary.violation}")
    raise corpus.CorpusError(f"Heron's {bug}, seed {seed}: no recording was good: {rejected}")


def _buried(case: Case, events: int, testbed: Testbed) -> Iterator[Line]:
    """An equal share of the trace's events comes before each burst of the cause."""
    stage = Stage(load_topology(case.topology))
    bursts, numbers = CAUSES[case.bug](stage), itertools.count(1)
    noise = noise_for(case, stage, bursts)
    for share, burst in enumerate(bursts, 1):
        while testbed.events < events * share / len(bursts):
            for line in next(noise):
                yield from (line, SETTLE)
        for line in burst:
            yield line if line["do"] == "settle" else {**line, "id": f"cause-{next(numbers)}"}
        yield SETTLE

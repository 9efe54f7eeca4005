"""Records full-size failing traces of Heron for the main benchmark, as `bench.corpus` does for
Kestrel: at least 150,000 events, with a planted cause among the noise.

Those whose causes lie far apart have 400 switches. Heron then polls so much that they have only
about a hundred inputs. The others have 16 switches.
"""

import itertools
import json
import random
import tempfile
from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from bench import corpus
from bench.corpus.far import spread
from bench.second_controller.cases import Case, noise_for
from bench.second_controller.causes import CAUSES, FAR_CAUSES, SETTLE, Line, Stage
from winnow.testbed.recorder import record
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Input
from winnow.trace.file import read_trace
from winnow.trace.scenarios import lines as scenario_lines
from winnow.trace.scenarios.scenario import parse_line
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

_TOPOLOGY = "fat-tree:16"
_FAR_TOPOLOGY = "fat-tree:400"
_MOST_TRIES = 4


def make_heron_case(
    bug: str, seed: int, size: str, folder: Path, is_far: bool = False
) -> corpus.Case:
    """Finds the case in the folder, or records it there."""
    description = folder / f"heron-{bug}-{size}-{seed}{'-far' * is_far}.json"
    trace = description.with_suffix(".winnow")
    if not description.exists():
        folder.mkdir(parents=True, exist_ok=True)
        case = _record(bug, seed, size, trace, is_far)
        description.write_bytes(msgspec.json.encode(case, enc_hook=lambda _: trace.name))
    return msgspec.json.decode(
        description.read_bytes(), type=corpus.Case, dec_hook=lambda _, name: folder / name
    )


def without_bugs(heron: Target) -> Target:
    return replace(heron, command=tuple(word for word in heron.command if "--bug=" not in word))


def _record(bug: str, seed: int, size: str, trace: Path, is_far: bool) -> corpus.Case:
    """Only this bug is on. A recording is thrown away unless it fails after the whole cause."""
    spec = _FAR_TOPOLOGY if is_far else _TOPOLOGY
    topology = load_topology(spec)
    rejected: list[str] = []
    for attempt in range(_MOST_TRIES):
        case = Case(bug, spec, 0, seed + 1000 * attempt, has_close_noise=is_far, is_far=is_far)
        bursts = _cause_of(case, Stage(topology))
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
            facts = summary.inputs, summary.events, summary.seconds, tuple(rejected), is_far
            return corpus.Case(bug, seed, size, False, trace, spec, cause, "heron", *facts)
        rejected.append(f"{len(cause)} of {planted} inputs went in; {summary.violation}")
    raise corpus.CorpusError(f"Heron's {bug}, seed {seed}: no recording was good: {rejected}")


def _cause_of(case: Case, stage: Stage) -> list[list[Line]]:
    return (FAR_CAUSES if case.is_far else CAUSES)[case.bug](stage)


def _buried(case: Case, events: int, testbed: Testbed) -> Iterator[Line]:
    """Unless it is far, an equal share of the events comes before each burst of the cause."""
    stage = Stage(load_topology(case.topology))
    bursts, numbers = _cause_of(case, stage), itertools.count(1)
    noise = noise_for(case, stage, bursts)
    even = (count / len(bursts) for count in range(1, len(bursts) + 1))
    shares = spread(len(bursts), random.Random(case.seed)) if case.is_far else even
    for share, burst in zip(shares, bursts, strict=True):
        while testbed.events < events * share:
            for line in next(noise):
                yield from (line, SETTLE)
        for line in burst:
            yield line if line["do"] == "settle" else {**line, "id": f"cause-{next(numbers)}"}
        yield SETTLE

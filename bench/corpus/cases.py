"""Records a cause scattered through noise, and checks that this cause is what broke the run."""

import random
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from bench.corpus.cast import choose_cast
from bench.corpus.catalogue import BUGS, PlantedBug
from bench.corpus.kestrel import Note, kestrel, noting, read_notes
from bench.corpus.noise import Noise
from winnow.testbed.recorder import record
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Summary
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.topologies.topology import Topology
from winnow.trace.topologies.topology_file import load_topology

_MOST_TRIES = 8


class Size(NamedTuple):
    topologies: tuple[str, ...]
    inputs: int  # these three are what the noise steers for
    events: int
    seconds: float
    failovers: int
    fewest_inputs: int = 0
    allowed_events: range = range(10**9)


SIZES = {
    "small": Size(("leaf-spine:16",), 100, 3_000, 2.0, 1),
    "medium": Size(("fat-tree:100", "leaf-spine:100"), 280, 20_000, 4.0, 1),
    "full": Size(
        ("fat-tree:400", "leaf-spine:400"), 2_100, 162_000, 25.0, 6, 2_000, range(150_000, 200_001)
    ),
}


class CorpusError(Exception):
    pass


class Case(msgspec.Struct, frozen=True):
    bug: str
    seed: int
    size: str
    all_bugs: bool
    path: Path  # of the trace
    topology: str
    cause: tuple[int, ...]  # the numbers of the inputs whose ids are cause-1, cause-2, ...
    subject: str  # what the controller's note names when this cause fires
    inputs: int
    events: int
    seconds: float
    rejected: tuple[str, ...]  # why each earlier recording was thrown away

    @property
    def retries(self) -> int:
        return len(self.rejected)


class Script:
    """The lines of one recording. The noise is steered as it runs, to end at the right size."""

    def __init__(self, bug: PlantedBug, topology: Topology, size: Size, seed: str) -> None:
        self._rng = random.Random(seed)
        cast = choose_cast(topology, self._rng)
        self.cause = bug.cause(cast)
        self.cause_numbers: list[int] = []
        self._bug = bug
        self._size = size
        self._noise = Noise(topology, cast, self._rng)
        self._inputs = 0
        self._symptom_due_s = 0.0
        self._failovers_at = sorted(self._rng.uniform(0.05, 0.85) for _ in range(size.failovers))

    def lines(self, testbed: Testbed) -> Iterator[Line]:
        for burst in self._bursts(testbed):
            for line in burst:
                if line.id:
                    self.cause_numbers.append(self._inputs)
                self._inputs += 1
                yield line
            if burst:
                yield SETTLE
        yield Line("settle", wait_s=max(0.0, self._symptom_due_s - time.monotonic()))

    def _bursts(self, testbed: Testbed) -> Iterator[list[Line]]:
        # A cause that starts a timer comes early, so that the noise runs on until the symptom.
        cause_ends_at = max(0.3, 1 - self._bug.timer_s / self._size.seconds)
        for step in self.cause.steps:
            if step.at is None:
                yield self._noise.burst(is_heavy=False)
            else:
                yield from self._noise_until(step.at * cause_ends_at, testbed)
                yield self._noise.mend_all()
            yield self._noise.around(step.lines)
        self._symptom_due_s = time.monotonic() + self._bug.timer_s
        self._failovers_at.clear()  # a new leader would forget the timer
        if self._bug.timer_s:
            yield from self._noise_until(1.0, testbed)
            yield self._noise.mend_all()

    def _noise_until(self, progress: float, testbed: Testbed) -> Iterator[list[Line]]:
        while True:
            by_inputs = self._inputs / self._size.inputs
            by_events = testbed.events / self._size.events
            if min(by_inputs, by_events) >= progress:
                return
            if self._failovers_at and by_inputs >= self._failovers_at[0]:
                del self._failovers_at[0]
                yield self._noise.mend_all()
                yield self._noise.failover()
            else:
                yield self._noise.burst(is_heavy=by_events < by_inputs)


def make_case(bug: str, seed: int, size: str, folder: Path, all_bugs: bool = False) -> Case:
    """Finds the case in the folder, or records it there. Raises CorpusError if no try is good."""
    name = f"{bug}-{size}-{seed}{'-all' if all_bugs else ''}"
    description, trace = folder / f"{name}.json", folder / f"{name}.winnow"
    if not description.exists():
        folder.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=folder) as scratch:
            case = _record_case(BUGS[bug], seed, size, all_bugs, Path(scratch))
            draft = Path(scratch) / "case.json"
            draft.write_bytes(msgspec.json.encode(case, enc_hook=lambda _: trace.name))
            case.path.replace(trace)
            draft.replace(description)
    return msgspec.json.decode(
        description.read_bytes(), type=Case, dec_hook=lambda _, file_name: folder / file_name
    )


def _record_case(bug: PlantedBug, seed: int, size: str, all_bugs: bool, scratch: Path) -> Case:
    topologies = SIZES[size].topologies
    spec = topologies[seed % len(topologies)]
    topology = load_topology(spec)
    target = kestrel(BUGS if all_bugs else [bug.name])
    rejected: list[str] = []
    for attempt in range(_MOST_TRIES):
        trace, notes = scratch / f"{attempt}.winnow", scratch / f"{attempt}.notes"
        script = Script(bug, topology, SIZES[size], f"{bug.name} {seed} {attempt}")
        summary = record(target, topology, script.lines, trace, noting(notes), seed=seed)
        if flaw := _flaw(bug, SIZES[size], script, summary, read_notes(notes)):
            rejected.append(flaw)
            continue
        return Case(
            bug=bug.name,
            seed=seed,
            size=size,
            all_bugs=all_bugs,
            path=trace,
            topology=spec,
            cause=tuple(script.cause_numbers),
            subject=script.cause.subject,
            inputs=summary.inputs,
            events=summary.events,
            seconds=summary.seconds,
            rejected=tuple(rejected),
        )
    raise CorpusError(f"{bug.name}, seed {seed}, {size}: no recording was good: {rejected}")


def _flaw(
    bug: PlantedBug, size: Size, script: Script, summary: Summary, notes: list[Note]
) -> str | None:
    for note in notes:
        if (note.bug, note.subject, note.what) != (bug.name, script.cause.subject, "fired"):
            return f"{note.bug} {note.what} at {note.subject}"
    if not summary.violation:
        return "no violation"
    if len(script.cause_numbers) < bug.minimum_inputs or script.cause_numbers[-1] >= summary.inputs:
        return f"{summary.violation.invariant} before the cause was complete"
    if not notes or summary.violation.invariant != bug.invariant:
        return f"{summary.violation.invariant}, not by the planted cause"
    if summary.inputs < size.fewest_inputs or summary.events not in size.allowed_events:
        return f"the wrong size: {summary.inputs} inputs, {summary.events} events"
    return None

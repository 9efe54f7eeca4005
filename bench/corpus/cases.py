"""Records a cause scattered through noise, and checks that this cause is what broke the run."""

import random
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from bench.corpus import blind
from bench.corpus.cast import choose_cast
from bench.corpus.catalogue import BUGS, Cause, PlantedBug
from bench.corpus.far import PLOTS, CloseMotifs, blind_plot, choose_stage, spread
from bench.corpus.kestrel import Note, kestrel, noting, read_notes
from bench.corpus.noise import Noise
from winnow.testbed.recorder import record
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Summary
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology
from winnow.trace.topologies.topology_file import load_topology

_MOST_TRIES = 8
_BLIND_BUG = PlantedBug(blind.NAME, "blackhole", blind.ROOM + 1, lambda _: Cause("", []))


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
    is_far: bool = False  # whether its causes lie far apart, among noise that is close to them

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
        self.cause_inputs = bug.minimum_inputs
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

    def target(self, all_bugs: bool) -> Target:
        return kestrel(BUGS if all_bugs else [self._bug.name])

    def flaw_in(self, notes: list[Note]) -> str | None:
        for note in notes:
            if (note.bug, note.subject, note.what) != (self._bug.name, self.cause.subject, "fired"):
                return f"{note.bug} {note.what} at {note.subject}"
        return None if notes else "the bug did not fire"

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


class FarScript(Script):
    """Plays one of the plots in far.py."""

    def __init__(self, bug: PlantedBug, topology: Topology, size: Size, seed: str) -> None:
        super().__init__(bug, topology, size, seed)
        rng = self._rng
        stage = choose_stage(topology, choose_cast(topology, rng), rng)
        plot = blind_plot(stage, topology, rng) if bug is _BLIND_BUG else PLOTS[bug.name](stage)
        self._plot = plot
        self._parts_at = list(spread(len(plot.parts), rng))
        self._motifs = CloseMotifs(topology, stage, bug.name, rng)
        self._noise = Noise(topology, stage.cast, rng, self._motifs)
        self._noise.spare(plot.kept)
        if plot.calm_from is not None:
            self._failovers_at = [at * self._parts_at[plot.calm_from] for at in self._failovers_at]
        self.cause = Cause("", [])
        self.cause_inputs = sum(len(burst) for part in plot.parts for burst in part)

    def target(self, all_bugs: bool) -> Target:
        return self._plot.patch(kestrel()) if self._plot.patch else super().target(all_bugs)

    def flaw_in(self, notes: list[Note]) -> str | None:
        """Harm that lies hidden is not noted, but the noise must have done none of its own."""
        subjects = {note.subject for note in notes}
        return f"it fired at {sorted(subjects)}" if len(subjects) > 1 else None

    def _bursts(self, testbed: Testbed) -> Iterator[list[Line]]:
        for index, (at, part) in enumerate(zip(self._parts_at, self._plot.labelled(), strict=True)):
            yield from self._noise_until(at, testbed)
            yield self._noise.mend_all()
            if index == 0:
                self._noise.spare(self._plot.spared)
            if index == self._plot.calm_from:
                self._failovers_at.clear()
            for burst in part:
                self._motifs.follow(burst)
                yield self._noise.around(burst)
            yield list(self._plot.mends[index : index + 1])


def make_case(
    bug: str, seed: int, size: str, folder: Path, all_bugs: bool = False, is_far: bool = False
) -> Case:
    """Finds the case in the folder, or records it there. Raises CorpusError if no try is good."""
    planted, is_far = (_BLIND_BUG, True) if bug == blind.NAME else (BUGS[bug], is_far)
    if is_far and (all_bugs or size == "small" or bug not in (*PLOTS, blind.NAME)):
        raise CorpusError(f"a far case is medium or full, and has one bug on: {', '.join(PLOTS)}")
    name = f"{bug}-{size}-{seed}{'-all' * all_bugs}{'-far' * is_far}"
    description, trace = folder / f"{name}.json", folder / f"{name}.winnow"
    if not description.exists():
        folder.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=folder) as scratch:
            case = _record_case(planted, seed, size, all_bugs, is_far, Path(scratch))
            draft = Path(scratch) / "case.json"
            draft.write_bytes(msgspec.json.encode(case, enc_hook=lambda _: trace.name))
            case.path.replace(trace)
            draft.replace(description)
    return msgspec.json.decode(
        description.read_bytes(), type=Case, dec_hook=lambda _, file_name: folder / file_name
    )


def _record_case(
    bug: PlantedBug, seed: int, size: str, all_bugs: bool, is_far: bool, scratch: Path
) -> Case:
    topologies = SIZES[size].topologies
    spec = topologies[seed % len(topologies)]
    topology = load_topology(spec)
    rejected: list[str] = []
    kind = FarScript if is_far else Script
    for attempt in range(_MOST_TRIES):
        trace, notes = scratch / f"{attempt}.winnow", scratch / f"{attempt}.notes"
        script = kind(bug, topology, SIZES[size], f"{bug.name} {seed} {attempt}")
        target = script.target(all_bugs)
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
            is_far=is_far,
        )
    raise CorpusError(f"{bug.name}, seed {seed}, {size}: no recording was good: {rejected}")


def _flaw(
    bug: PlantedBug, size: Size, script: Script, summary: Summary, notes: list[Note]
) -> str | None:
    if not summary.violation:
        return "no violation"
    if flaw := script.flaw_in(notes):
        return flaw
    if (
        len(script.cause_numbers) < script.cause_inputs
        or script.cause_numbers[-1] >= summary.inputs
    ):
        return f"{summary.violation.invariant} before the cause was complete"
    if summary.violation.invariant != bug.invariant:
        return f"{summary.violation.invariant}, not by the planted cause"
    if summary.inputs < size.fewest_inputs or summary.events not in size.allowed_events:
        return f"the wrong size: {summary.inputs} inputs, {summary.events} events"
    return None

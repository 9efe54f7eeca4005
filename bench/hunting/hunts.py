"""One hunt: a controller with all its bugs on, fuzzed on this machine's cores for some core-hours.

A failure is put down to a bug by the controller's own notes. Nothing here tells the fuzzer which
bugs there are.
"""

import asyncio
import json
import os
import time
from concurrent.futures import ProcessPoolExecutor
from copy import deepcopy
from dataclasses import dataclass
from itertools import count
from pathlib import Path

from msgspec import Struct

from bench.found.subjects import SUBJECTS, UNKNOWN, Heron, Subject
from bench.hunting.noting_child import NotingSandbox, prepare_fuzzer
from bench.second_controller.cases import Case
from winnow.farm.intake.shapes import NightRequest
from winnow.farm.model.jobs import Job
from winnow.farm.operate.one_process import OneProcessNight
from winnow.night.book import Book
from winnow.night.pace import shift_length_s
from winnow.night.shift import Shift
from winnow.night.topologies import with_smaller
from winnow.trace.file import parse_cover
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology import Topology
from winnow.trace.topologies.topology_file import load_topology

_NIGHT_CORE_HOURS = 25  # a hunt is the beginning of a night of this size, and is paced like one
_EVENTS = 200_000  # of one run, at most


class Failure(Struct):
    found_core_s: float  # of all cores, since the hunt began
    noted: str  # the bug, by the notes of the run that failed


class Outcome(Struct):
    subject: str
    fuzzer: str
    seed: int
    core_s: float
    bugs: list[str]  # that were on
    failures: list[Failure]
    fuzzing_s: float = 0.0
    faults: int = 0


@dataclass(frozen=True)
class Hunt:
    name: str  # of the subject
    fuzzer: str
    seed: int
    core_hours: float
    folder: Path
    has_bugs: bool = True

    @property
    def subject(self) -> Subject:
        return SUBJECTS[self.name]

    @property
    def bugs(self) -> list[str]:
        return list(self.subject.bugs) if self.has_bugs else []

    @property
    def topologies(self) -> dict[str, Topology]:
        return {spec: load_topology(spec) for spec in with_smaller([self.subject.topology])}

    def target_file(self, bugs: list[str]) -> Path:
        subject = self.subject
        if isinstance(subject, Heron):
            case = Case(next(iter(subject.bugs)), subject.topology, noise_inputs=0, seed=0)
            return case.write_target(self.folder / "target", bugs)
        buggy = subject.write_target(self.folder, self.seed)
        return buggy if bugs or not subject.bugs else buggy.with_name("target.toml")

    def as_a_night(self) -> Outcome:
        """On all cores, which also make the night's searches. It ends once every bug is found."""
        cores, began_s = len(os.sched_getaffinity(0)), time.monotonic()
        failures: dict[str, Failure] = {}

        def take(job: Job) -> None:
            if job.job not in failures:
                trace = (self.folder / "failures" / f"{job.job}.trace").read_bytes()
                failures[job.job] = self._failure(trace, cores * (time.monotonic() - began_s))

        def should_stop(_night: Job) -> bool:
            has_all = bool(self.bugs) and {it.noted for it in failures.values()} >= set(self.bugs)
            return has_all or cores * (time.monotonic() - began_s) > 3600 * self.core_hours

        night, seconds = OneProcessNight(self.folder, take), 3600 * _NIGHT_CORE_HOURS / cores
        target = load_target(self.target_file(self.bugs))
        request = NightRequest(target, self.topologies, seconds, self.seed, _EVENTS)
        os.environ["HUNT"] = json.dumps([self.name, self.fuzzer, str(self.folder / "notes")])
        coverage = asyncio.run(
            night.run(request, cores, should_stop, NotingSandbox.in_new)
        ).coverage
        core_s, found = cores * (time.monotonic() - began_s), list(failures.values())
        effort = coverage.fuzzing_s, sum(coverage.faults.values())
        return Outcome(self.name, self.fuzzer, self.seed, core_s, self.bugs, found, *effort)

    def fuzzing_alone(self, core: int) -> Outcome:
        """On one core, shift after shift, with no searches. It takes a process of its own."""
        os.sched_setaffinity(0, {core})
        prepare_fuzzer(self.name, self.fuzzer, self.folder / "notes")
        target, topologies = load_target(self.target_file(self.bugs)), self.topologies
        book, began_s, failures = Book.opened(list(topologies)), time.monotonic(), []
        for number in count(self.seed * 10**6 + self.seed):
            core_s = time.monotonic() - began_s
            if (seconds := min(shift_length_s(core_s, 1), 3600 * self.core_hours - core_s)) <= 0:
                break
            name = book.pick_topology(number)
            shift = Shift(
                target, topologies[name], _EVENTS, seconds, deepcopy(book.total.knowledge)
            )
            for trace in filter(None, shift.work(number, self.folder / "run.trace")):
                failures.append(self._failure(trace, time.monotonic() - began_s))
            book.take_shift(name, shift.counts)
        effort = book.total.seconds, book.total.knowledge.inputs.get("any input", 0)
        return Outcome(
            self.name, f"{self.fuzzer}, alone", self.seed, core_s, self.bugs, failures, *effort
        )

    def _failure(self, trace: bytes, core_s: float) -> Failure:
        """Keeps the trace if no planted bug explains it, since it may be a false alarm."""
        cover, subject = parse_cover(trace), self.subject
        violation, notes = cover.summary.violation, self.folder / "notes" / str(cover.header.seed)
        assert violation is not None
        if not self.bugs:
            noted = UNKNOWN
        elif isinstance(subject, Heron):
            noted = subject.culprit_among_all(violation, notes)
        else:
            noted = subject.culprit(self.seed, violation.invariant, notes)
        if noted == UNKNOWN:
            (self.folder / f"unknown-{cover.header.seed}.trace").write_bytes(trace)
        print(f"{self.folder.name} {core_s:6.0f} {noted}", flush=True)
        return Failure(round(core_s, 1), noted)


def each_on_a_core(hunts: list[Hunt]) -> list[Outcome]:
    """Fuzzing alone, with as many hunts at a time as there are cores."""
    cores = sorted(os.sched_getaffinity(0))
    outcomes: list[Outcome] = []
    for first in range(0, len(hunts), len(cores)):
        with ProcessPoolExecutor(len(cores), max_tasks_per_child=1) as pool:
            outcomes += pool.map(Hunt.fuzzing_alone, hunts[first:], cores)
    return outcomes

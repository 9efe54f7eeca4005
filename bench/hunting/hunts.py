"""One hunt: a controller with all its bugs on, fuzzed on this machine's cores for some core-hours.

A failure is put down to a bug by the controller's own notes, and a result by replaying it. Nothing
here tells the fuzzer which bugs there are.
"""

import json
import multiprocessing
import os
import subprocess
import threading
import time
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import count
from pathlib import Path

from msgspec import Struct

from bench.found.subjects import SUBJECTS, UNKNOWN, Heron, Subject
from bench.second_controller.cases import Case
from winnow.farm.jobs import Job
from winnow.farm.nights import settlement_of
from winnow.farm.solo_night import SoloNight, SoloPlan
from winnow.night.coverage import Coverage, coverage_of
from winnow.night.topologies import with_smaller
from winnow.replay.driver import Replayer
from winnow.testbed.options import Options
from winnow.trace.file import read_trace
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

FUZZERS = ("new", "no-feedback", "one-run-a-core", "old")
_REPLAYS_TO_NAME = 3


class Failure(Struct, kw_only=True):
    name: str
    found_core_s: float  # all cores, since the hunt began
    noted: str  # the bug, by the notes of the run that failed
    settling_core_s: float = 0.0  # the part of that time which went to probes and searches
    symptom: str = ""
    settlement: str = ""  # empty if it was still waiting at the end
    settled_core_s: float | None = None
    worker_s: float = 0.0
    duplicate_of: str | None = None
    listed_as: str = ""
    shape: str = ""
    certified: str = ""  # the bug, by replays of its result


class Outcome(Struct):
    subject: str
    fuzzer: str
    seed: int
    cores: int
    core_s: float
    bugs: list[str]  # that were on
    failures: list[Failure]
    coverage: Coverage | None = None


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
    def cores(self) -> int:
        return len(os.sched_getaffinity(0))

    @property
    def bugs(self) -> list[str]:
        return list(self.subject.bugs) if self.has_bugs else []

    def target_file(self, bugs: list[str]) -> Path:
        subject = self.subject
        if isinstance(subject, Heron):
            case = Case(next(iter(subject.bugs)), subject.topology, noise_inputs=0, seed=0)
            return case.write_target(self.folder / f"target-{os.getpid()}", bugs)
        buggy = subject.write_target(self.folder, self.seed)
        return buggy if bugs or not subject.bugs else buggy.with_name("target.toml")

    def culprit(self, invariant: str, notes: Path) -> str:
        is_silent = isinstance(self.subject, Heron)
        return UNKNOWN if is_silent else self.subject.culprit(self.seed, invariant, notes)

    def with_the_old_command(self, winnow: str) -> Outcome:
        """Run after run, each to its first failure, as a campaign did. Minimizing is free."""
        began_s, seeds, lock = time.monotonic(), count(self.seed * 10**6), threading.Lock()
        end_s, failures = began_s + 3600 * self.core_hours / self.cores, []
        target = self.target_file(self.bugs)

        def keep_fuzzing(core: int) -> None:
            while (left_s := end_s - time.monotonic()) > 0:
                with lock:
                    seed = next(seeds)
                notes = self.folder / f"{seed}.notes"
                command = f"taskset -c {core} timeout {left_s + 0.1} {winnow} fuzz {target} --json"
                command += f" -t {self.subject.topology} --seed {seed}"
                env = os.environ | self.subject.noting(notes)
                answer = subprocess.run(command.split(), env=env, capture_output=True).stdout
                if violation := json.loads(answer or "{}").get("violation"):
                    core_s = self.cores * (time.monotonic() - began_s)
                    noted = self.culprit(violation["invariant"], notes)
                    failures.append(Failure(name=str(seed), found_core_s=core_s, noted=noted))
                    print(f"{core_s:6.0f} {seed} {noted} found", flush=True)
                notes.unlink(missing_ok=True)

        with ThreadPoolExecutor(self.cores) as pool:
            list(pool.map(keep_fuzzing, os.sched_getaffinity(0)))
        core_s = 3600 * self.core_hours
        return Outcome(self.name, "old", self.seed, self.cores, core_s, self.bugs, failures)

    def as_a_night(self) -> Outcome:
        """With its probes and searches on the same cores. It stops once every bug is certified.

        A file named `stop` in its folder ends it sooner, with the figures so far.
        """
        target = load_target(self.target_file(self.bugs))
        topologies = {spec: load_topology(spec) for spec in with_smaller([self.subject.topology])}
        failures: dict[str, Failure] = {}
        namer = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
        names: dict[str, Future[str]] = {}  # of the results' bugs, by job
        began_s = looked_s = time.monotonic()
        settling_s = 0.0

        def take(job: Job) -> None:
            core_s = self.cores * (time.monotonic() - began_s)
            if job.is_open:
                notes = (self.folder / job.submitted_by).with_suffix(".notes")
                noted = self.culprit(job.invariant or "", notes)
                failures[job.job] = Failure(
                    name=job.job,
                    found_core_s=core_s,
                    noted=noted,
                    settling_core_s=settling_s,
                    symptom=job.symptom,
                )
            failure = failures[job.job]
            if not job.is_open:
                failure.settlement, failure.settled_core_s = (
                    settlement_of(job, night.sorter),
                    core_s,
                )
                failure.duplicate_of, failure.shape = job.duplicate_of, job.shape or ""
            if failure.shape:
                names[job.job] = namer.submit(self._bug_of, night.result_of(job.job))
            print(
                f"{core_s:6.0f} {job.job[:8]} {failure.noted} {failure.settlement or 'found'}",
                f"{job.worker_s:.0f} s {job.ranking.line if job.ranking else ''} {failure.shape}",
                flush=True,
            )

        def is_over() -> bool:
            nonlocal looked_s, settling_s
            before_s, looked_s = looked_s, time.monotonic()
            settling_s += (looked_s - before_s) * night.cores_settling
            for job in [job for job, name in names.items() if name.done()]:
                failures[job].certified = names.pop(job).result()
                print(f"{'':6} {job[:8]} is a result of {failures[job].certified}", flush=True)
            certified = {each.certified for each in failures.values()}
            has_all = bool(self.bugs) and certified >= set(self.bugs)
            return has_all or (self.folder / "stop").exists()

        plan = SoloPlan(target, topologies, self.seed, 200_000, self.folder, self._noting)
        night = SoloNight(plan, take)
        night.book.uses_feedback = self.fuzzer != "no-feedback"
        if self.fuzzer == "one-run-a-core":
            night.book.most_side_by_side = 1
        night.run(3600 * self.core_hours / self.cores, self.cores, is_over)
        core_s = self.cores * (time.monotonic() - began_s)

        namer.shutdown()
        is_over()
        for failure in failures.values():
            failure.worker_s = night.jobs[failure.name].worker_s
            failure.listed_as = night.sorter.bug_of(failure.name) or ""
        coverage = coverage_of(night.book, (), [state.name for state in target.states])
        found = list(failures.values())
        return Outcome(
            self.name, self.fuzzer, self.seed, self.cores, core_s, self.bugs, found, coverage
        )

    def _noting(self, trace: Path) -> Options:
        notes = trace.with_suffix(".notes")
        notes.unlink(missing_ok=True)
        return Options(env=self.subject.noting(notes))

    def _bug_of(self, result: Path) -> str:
        """By the notes of a replay; or for Heron, by the one bug that is enough to make it fail."""
        trace = read_trace(result)
        assert trace.summary.violation is not None
        invariant = trace.summary.violation.invariant
        for _ in range(_REPLAYS_TO_NAME if self.bugs else 0):
            if not isinstance(self.subject, Heron):
                replay = partial(Replayer, trace, options=self._noting(result))
                if replay().attempt().outcome == "reproduced":
                    return self.culprit(invariant, result.with_suffix(".notes"))
                continue
            for bugs in [[], *([bug] for bug in self.bugs)]:
                build = load_target(self.target_file(bugs))
                if Replayer(trace, build).attempt().outcome == "reproduced":
                    return next(iter(bugs), "no-planted-bug")
        return UNKNOWN

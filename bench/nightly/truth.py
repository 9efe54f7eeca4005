"""Finds out which planted bug a trace really shows, by replaying it on builds with one bug on."""

import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from itertools import compress
from pathlib import Path
from threading import Semaphore

from msgspec.structs import replace

from bench.found.subjects import UNKNOWN, Heron, Subject
from bench.second_controller.cases import Case
from winnow.diagnosis.record import difference
from winnow.farm.bugs.records import ReplayRequest, StoredBuild
from winnow.farm.client import Client
from winnow.farm.model.jobs import Job
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target

# A large farm tries several builds at once, though the first may make the others needless.
_WORKERS_FOR_EACH_BUILD = 40


def build_with(subject: Subject, bugs: list[str], folder: Path) -> Target:
    if isinstance(subject, Heron):
        case = Case(next(iter(subject.bugs)), subject.topology, noise_inputs=0, seed=0)
        return load_target(case.write_target(folder / ("-".join(bugs) or "correct"), bugs))
    target = load_target(subject.write_target(folder, seed=0))
    if not subject.bugs:
        return target
    return replace(target, env={**target.env, f"{vars(subject)['prefix']}_BUGS": ",".join(bugs)})


def as_until(target: Target, early: Target, unix_s: int) -> Target:
    """One build, whose replicas get the environment of `early` if they start before that time."""
    changed = (f"{name}={value}" for name, value in early.env.items() - target.env.items())
    script = f'[ "$(date +%s)" -lt {unix_s} ] && export {" ".join(changed)}; exec "$@"'
    return replace(target, command=("sh", "-c", script, "sh", *target.command))


class Judge:
    """The farm's own workers make the replays. Threads may share one judge."""

    def __init__(
        self, client: Client, builds: Mapping[str, Target], correct: Target, within_s: float
    ) -> None:
        self._client = client
        self._verifying = Semaphore(len(os.sched_getaffinity(0)))
        self._until_s = time.monotonic() + within_s
        self._at_once = 1 + client.farm().workers // _WORKERS_FOR_EACH_BUILD
        self._builds = {bug: client.store_build(each, "replays") for bug, each in builds.items()}
        self._correct = client.store_build(correct, "replays")

    @property
    def has_time(self) -> bool:
        return time.monotonic() < self._until_s

    def bug_of(self, job: Job, likely: str, rounds: int) -> str:
        """The first bug with which the job's result, or else its trace, fails. In each round the
        `likely` one gets two replays, before every other gets one.

        One trace may set off two bugs, such as a race and, a second later, a timer's bug. So a
        replay does not count if its diagnosis contradicts the job's.
        """
        others = [each for each in self._builds if each != likely]
        for _ in range(rounds):
            tries = range(2 if likely in self._builds else 0)
            if any(self._fails(job, self._builds[likely]) for _ in tries):
                return likely
            with ThreadPoolExecutor(self._at_once) as threads:
                failing = threads.map(lambda bug: self._fails(job, self._builds[bug]), others)
                if bug := next(compress(others, failing), None):
                    threads.shutdown(cancel_futures=True)
                    return bug
        return UNKNOWN

    def one_of(self, packed: Job) -> Job:
        """A random failure of a class that lies in packs, with its trace saved by itself."""
        name = random.choice(self._client.duplicates(packed.job).traces)
        trace = self._client.submit(self._client.fetch(name), minimize=False).trace
        return replace(packed, job=name, trace=trace)

    def audit(self, job: Job, bug: str) -> str:
        """What is wrong with the job's result, which shows this planted bug."""
        with self._verifying, tempfile.NamedTemporaryFile(suffix=".trace") as file:
            Path(file.name).write_bytes(self._client.fetch(job.result or ""))
            winnow = str(Path(sys.executable).with_name("winnow"))
            if subprocess.run([winnow, "verify", file.name], capture_output=True).returncode:
                return "it does not verify"
        undiagnosed = replace(job, diagnosis=None, first_guess=None)
        if any(self._fails(undiagnosed, self._correct) for _ in range(2)):
            return "it fails on the correct build"
        if not self.has_time:
            return "it verifies, and then time ran out"
        recorded = self.bug_of(replace(job, result=None, diagnosis=None), bug, rounds=1)
        if UNKNOWN in (bug, recorded):
            return "no label for it or its recording" + ", in time" * (not self.has_time)
        return "" if recorded == bug else f"of another bug{', and in doubt' * bool(job.doubt)}"

    def _fails(self, job: Job, build: StoredBuild) -> bool:
        if not self.has_time:
            return False
        request = ReplayRequest(job.result or job.trace or "", 1, build, real_time=bool(job.result))
        replay, own = self._client.start_replays(request).job, job.diagnosis or job.first_guess
        while self._client.status(replay).is_open:
            if not self.has_time:
                self._client.cancel(replay)
            time.sleep(0.5)
        hits = [it.diagnosis for it in self._client.attempts(replay) if it.outcome == "reproduced"]
        return any(not (own and seen and difference(own, seen)) for seen in hits)

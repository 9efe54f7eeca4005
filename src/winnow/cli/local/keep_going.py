"""`winnow fuzz --keep-going`: a night on this machine."""

import math
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import msgspec

from winnow.cli.farm.bugs import describe_bug
from winnow.cli.output import Status, finish, note
from winnow.farm.jobs import Job
from winnow.farm.solo_night import SoloNight, SoloPlan
from winnow.fuzz.drawing import usable_weights
from winnow.night.coverage import count_faults, coverage_of
from winnow.night.topologies import with_smaller
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology_file import load_topology
from winnow.trace.words import counted

_PROGRESS_EVERY_S = 60.0


def keep_going(
    target: Target,
    topology_spec: str,
    seed: int,
    events: int,
    seconds: float | None,
    folder: Path,
    cores: int | None,
    is_interrupted: Callable[[], bool],
    as_json: bool,
) -> NoReturn:
    topologies = {spec: load_topology(spec) for spec in with_smaller([topology_spec])}
    kinds = usable_weights(target, topologies[topology_spec])
    cores = cores or max(len(os.sched_getaffinity(0)) // 2, 1)
    told_s = time.monotonic()

    def tell(job: Job) -> None:
        if job.is_open:
            note(f"Failure {job.job[:8]}: {job.symptom}")
        elif job.duplicate_of:
            note(f"Failure {job.job[:8]} is a duplicate of {job.duplicate_of[:8]}.")
        else:
            note(f"Failure {job.job[:8]} is {job.state}: {job.shape or job.reason or 'no result'}.")

    def should_stop() -> bool:
        nonlocal told_s
        if time.monotonic() - told_s > _PROGRESS_EVERY_S:
            told_s, book = time.monotonic(), night.book
            faults = counted(count_faults(book), "fault")
            note(
                f"{counted(book.runs, 'run')}, {faults}, {counted(len(book.reached), 'situation')}."
            )
        return is_interrupted()

    night = SoloNight(SoloPlan(target, topologies, seed, events, folder), tell)
    note(
        f"Fuzzing {target.name} on {', '.join(topologies)}, "
        f"with {counted(cores, 'core')}. Ctrl-C ends it."
    )
    night.run(math.inf if seconds is None else seconds, cores, should_stop)

    coverage, bugs = (
        coverage_of(night.book, kinds, [each.name for each in target.states]),
        night.bugs(),
    )
    traces = {
        bug.bug: night.result_of(bug.job) if bug.shape else night.trace_of(bug.job) for bug in bugs
    }
    unsettled = sum(job.is_open for job in night.jobs.values())
    lines = [
        *coverage.in_words(),
        *(f"A shift came to nothing: {each}" for each in night.complaints[-1:]),
    ]
    for bug in bugs:
        lines += ["", describe_bug(bug), f"  {bug.recent_failures:,} tonight. {traces[bug.bug]}"]
    if unsettled:
        lines += [
            "",
            f"{counted(unsettled, 'failure')} not yet settled: the same command carries on.",
        ]
    result = {
        "bugs": [msgspec.structs.asdict(bug) | {"trace": str(traces[bug.bug])} for bug in bugs],
        "unsettled": unsettled,
        "coverage": coverage,
        "events": coverage.events,
        "inputs": sum(coverage.faults.values()),
        "violation": {"invariant": bugs[0].invariant} if bugs else None,
        "seconds": round(time.time() - night.began_unix_s, 1),
        "seed": seed,
        "folder": str(folder),
    }
    status = Status.DONE if coverage.is_telling else Status.NOT_CERTIFIED
    finish("\n".join(lines), result, as_json, Status.VIOLATION if bugs else status)

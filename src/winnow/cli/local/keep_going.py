"""`winnow fuzz --keep-going`, which fuzzes on this machine as a farm does overnight: it goes on
after each failure, and minimizes the new ones.
"""

import asyncio
import os
import time
import uuid
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NoReturn

import msgspec
import typer
from msgspec.structs import replace

from winnow.cli.bug_line import describe_bug
from winnow.cli.output import Status, finish, note
from winnow.farm.intake.shapes import LONGEST_NIGHT_S, NightRequest
from winnow.farm.messages import complaint_in
from winnow.farm.model.jobs import Job
from winnow.farm.nights.complaints import remarks_on
from winnow.farm.nights.verdict import judge_night
from winnow.farm.operate.one_process import OneProcessNight
from winnow.fuzz.campaign import fuzz
from winnow.night.topologies import with_smaller
from winnow.testbed.options import Options
from winnow.trace.events import Summary
from winnow.trace.outcome import VERDICTS, Reason, RunOutcome
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology
from winnow.trace.topologies.topology_file import load_topology
from winnow.trace.words import counted

_PROGRESS_EVERY_S = 60.0
_MOST_ALIKE_TOLD = 3


def keep_going(
    target: Target,
    topology_spec: str,
    seed: int,
    events: int,
    seconds: float | None,
    folder: Path,
    cores: int | None,
    is_interrupted: Callable[[], bool],
) -> NoReturn:
    """Fuzzes until `seconds` are over or `is_interrupted`, and ends with the list of bugs."""
    topologies = {spec: load_topology(spec) for spec in with_smaller([topology_spec])}
    cores = cores or max(len(os.sched_getaffinity(0)) // 2, 1)
    began_s = told_s = time.monotonic()
    began_unix_s = time.time()

    def should_stop(job: Job) -> bool:
        nonlocal told_s
        if job.night and time.monotonic() - told_s > _PROGRESS_EVERY_S:
            told_s = time.monotonic()
            failures = counted(len(night.failures), "failure")
            note(f"So far: {counted(job.night.faults, 'fault')}, and {failures}.")
        return is_interrupted()

    night = OneProcessNight(folder, partial(_tell_of, Counter()))
    note(
        f"Fuzzing {target.name} on {', '.join(topologies)}, "
        f"with {counted(cores, 'core')}. Ctrl-C ends it."
    )
    smallest = min(topologies.values(), key=lambda each: len(each.switches))
    trial, night.first_failure = _try_out(target, smallest, seed, folder)
    left_s = LONGEST_NIGHT_S if seconds is None else seconds - (time.monotonic() - began_s)
    request = NightRequest(target, topologies, max(left_s, 0), seed, events)
    report = asyncio.run(night.run(request, cores, should_stop))

    coverage, bugs = report.coverage, night.bugs(report.job.submitted_unix_s)
    traces = {bug.bug: night.file_of(bug.job) for bug in bugs}
    unsettled = sum(job.is_open for job in night.failures.values())
    # These bugs include what an earlier command in this folder left unfinished.
    if trial.outcome.ending == "unknown":
        report.outcomes.add(trial.outcome)
    # `winnow fuzz` promises to exit with 1 only for a violation, and with 4 for these.
    at_fault = RunOutcome(Reason.UNEXPLAINED, complaint_in(report.outcomes))
    report.outcomes.add(at_fault, report.outcomes.runs.pop(Reason.BUILD_AT_FAULT, 0))
    verdict = judge_night(replace(report, bugs=[(it, it.recent_failures) for it in bugs]))
    alarms, complaints = [bug for bug in bugs if bug.bug in verdict.alarms], verdict.complaints
    lines = [verdict.headline, *remarks_on(report), *complaints]
    for bug in bugs:
        lines += ["", describe_bug(bug), f"  {bug.recent_failures:,} tonight. {traces[bug.bug]}"]
    unjudged = night.unjudged(began_unix_s)
    lines += [f"This run saw a violation, but got no verdict: {path}" for path in unjudged]
    if unsettled:
        lines += ["", f"{counted(unsettled, 'failure')} left: the same command carries on."]
    result = {
        "bugs": [msgspec.structs.asdict(bug) | {"trace": str(traces[bug.bug])} for bug in bugs],
        "unsettled": unsettled,
        "complaints": complaints,
        "coverage": coverage,
        "events": coverage.events,
        "inputs": sum(coverage.faults.values()),
        "violation": {"invariant": alarms[0].invariant} if alarms else None,
        "seconds": round(time.monotonic() - began_s, 1),
        "seed": seed,
        "folder": str(folder),
        "failures": [str(night.original_of(job)) for job in night.failures],
        "unjudged_traces": [*map(str, unjudged)],
    }
    status = next(it.exit_status for it in VERDICTS.values() if it.name == verdict.name)
    try:
        finish("\n".join(lines), result, Status(status))
    except typer.Exit:
        night.mark_reported()
        raise


def _try_out(
    target: Target, topology: Topology, seed: int, folder: Path
) -> tuple[Summary, bytes | None]:
    """Makes one run with no inputs, and gives its trace too if it fails.

    This raises if the controller does not start, where workers would keep trying for minutes.
    Any trace that such a run has left stays in the folder.
    """
    trace = folder / "unjudged" / f"{uuid.uuid4().hex[:16]}.trace"
    try:
        summary = fuzz(target, topology, seed, 0, trace, Options(watches_out_grace=True))
    except BaseException:
        if trace.exists():
            note(f"The first run saw a violation, but got no verdict: {trace}")
        raise
    failure = trace.read_bytes() if summary.violation else None
    trace.unlink(missing_ok=True)
    return summary, failure


def _tell_of(told: Counter[object], failure: Job) -> None:
    """Prints a line when a failure is found or its job ends, but only for the first few that are
    alike.
    """
    kind = failure.group, failure.state, failure.duplicate_of, failure.result
    told[kind] += 1
    if told[kind] > _MOST_ALIKE_TOLD:
        return
    name = f"Failure {failure.job[:8]}"
    if failure.is_open:
        note(f"{name}: {failure.symptom}")
    elif failure.duplicate_of:
        note(f"{name} is a duplicate of {failure.duplicate_of[:8]}.")
    else:
        note(f"{name} is {failure.state}: {failure.shape or failure.reason or 'no result'}.")

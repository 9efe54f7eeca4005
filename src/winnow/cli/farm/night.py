"""`winnow night`: a night's fuzzing as one command, for cron."""

import hashlib
import os
import random
import sys
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import date
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import msgspec
import typer
from msgspec.structs import replace

from winnow.cli import options
from winnow.cli.bug_line import describe_bug
from winnow.cli.connection import connect, patiently
from winnow.cli.farm.jobs import follow
from winnow.cli.output import Status, example, finish, invocation, note
from winnow.farm.jobs import Job
from winnow.farm.triage.records import Bug
from winnow.trace.saving import save
from winnow.trace.targets.build import build_of
from winnow.trace.words import counted

if TYPE_CHECKING:
    from winnow.farm.api.shapes import NightReport
    from winnow.farm.client import Client
    from winnow.farm.rechecks.known_bugs import Origin, Recheck

app = typer.Typer()

PROGRESS_EVERY_S = 15.0
# The known bugs are replayed before the fuzzing begins, but for no longer than this, in case the
# build hangs. The bisections at the end have the same limit.
RECHECK_WITHIN_S = 1200.0


@dataclass(frozen=True)
class _Night:
    """All that `winnow night` reports at its end: the runs, the bugs, and the checks of
    old bugs.
    """

    report: "NightReport"
    bugs: list[tuple[Bug, int]]  # each with its count of this night's failures
    rechecks: list["Recheck"]
    origins: list["Origin"]
    alarms: set[str]  # the bugs for which the night fails
    # What went wrong with the fuzzing or the replays, so that a lack of bugs proves little.
    complaints: Sequence[str] = ()

    @property
    def runs(self) -> int:
        return self.report.clean_runs + self.report.failing_runs


@app.command(
    epilog=example("winnow night target.toml --topology fat-tree:400 --hours 8 --junit night.xml")
)
def night(
    target_path: options.TargetArgument,
    topology_specs: Annotated[
        list[str],
        typer.Option("--topology", "-t", help=f"{options.TOPOLOGY_HELP} May be repeated."),
    ],
    smaller: Annotated[bool, typer.Option(help="Also fuzz smaller networks of its family.")] = True,
    seed: Annotated[
        int | None, typer.Option(metavar="N", help="The first seed. Default: made from the key.")
    ] = None,
    count: Annotated[
        int | None, typer.Option(min=1, metavar="N", help="End sooner, after this many runs.")
    ] = None,
    events: options.EventsOption = 200_000,
    weight: options.WeightOption = None,
    env: options.EnvOption = None,
    build: options.BuildOption = None,
    fail_on: Annotated[
        Literal["any", "new"],
        typer.Option(help="Exit with 1 for any bug, or only for one that is new or has come back."),
    ] = "any",
    hours: Annotated[float, typer.Option(min=0, metavar="H", help="How long it lasts.")] = 8,
    key: Annotated[
        str | None, typer.Option(help="Names the night, and picks its seeds. Default: the date.")
    ] = None,
    junit: options.JunitOption = None,
) -> None:
    """Keep the farm fuzzing for some hours, minimize what is new, and list the bugs.

    It begins by replaying the known bugs on this build, and ends by bisecting the new ones. Its
    last tenth, or 15 minutes if that is less, is kept for minimizing.

    The fuzzing runs on the farm, so it goes on if this command is stopped. `winnow cancel` ends it.
    If you run the command again on the same day with the same build and options, it follows the
    same job.

    It exits with 1 if the build has a bug that is not muted. Otherwise it exits with 3 if too few
    runs were made, if one could not be finished, or if a known bug could not be judged.
    """
    from winnow.farm.api.shapes import NightRequest
    from winnow.farm.night_complaints import complaints_about
    from winnow.farm.rechecks.known_bugs import KnownBugs, fails_a_night
    from winnow.night.topologies import with_smaller
    from winnow.trace.topologies.topology_file import load_topology

    began_s = time.monotonic()
    target = options.with_weights(options.load_target_with(target_path, env, build), weight)
    specs = with_smaller(topology_specs) if smaller else topology_specs
    topologies = {spec[-200:]: load_topology(spec) for spec in specs}
    name = invocation.key = key or date.today().isoformat()
    asked = (name, target, topologies, events, str(seed), count, hours)
    digest = hashlib.sha256(msgspec.msgpack.encode(asked)).hexdigest()
    seed = random.Random(digest).randrange(10**9) if seed is None else seed
    client = connect()
    known = KnownBugs(client, target, f"night {digest}")
    rechecks = known.recheck(min(began_s + 3600 * hours / 2, began_s + RECHECK_WITHIN_S))
    left_s = max(began_s + 3600 * hours - time.monotonic(), 0)
    request = NightRequest(target, topologies, left_s, seed, events, count)
    report = _follow(client, client.start_night(request, digest))
    every = patiently(partial(client.bugs, report.job.submitted_unix_s)).bugs
    origins = known.bisect([bug for bug, _ in report.bugs], time.monotonic() + RECHECK_WITHIN_S)
    fuzzed = {bug.bug for bug, _ in report.bugs}
    others = (bug for bug in known.in_this_build(every, rechecks) if bug.bug not in fuzzed)
    unreported = patiently(partial(known.unreported, every, report.job))
    bugs = [
        (replace(bug, state="new") if bug.state == "ongoing" and bug.bug in unreported else bug, n)
        for bug, n in [*report.bugs, *((bug, 0) for bug in others)]
    ]
    only_news = fail_on == "new"
    alarms = {
        bug.bug
        for bug, _ in bugs
        if fails_a_night(bug, every, only_news and not _is_unheard_of(bug, report))
    }
    complaints = complaints_about(report, [spec[-200:] for spec in topology_specs])
    complaints += [
        f"Whether this build has bug {each.bug.bug} could not be told: {each.reason}"
        for each in rechecks
        if each.finding == "inconclusive" and each.bug.bug not in fuzzed
        if fails_a_night(each.bug, every, only_news) and not (only_news and each.bug.state == "new")
    ]
    # A pause of a worker's machine can make a sound controller fail, so only a replay can tell.
    complaints += [
        f"The failures under {bug.bug} were all recorded while their machines stood still or "
        "were short of CPU, and no replay has shown whose doing they were."
        for bug, _ in bugs
        if bug.freeze == "suspected" and bug.bug in alarms
    ]
    alarms -= {bug.bug for bug, _ in bugs if bug.freeze}
    outcome = _Night(report, bugs, rechecks, origins, alarms, complaints)

    seconds = time.monotonic() - began_s
    if junit is not None:
        _write_junit(junit, target.name, outcome, seconds)
    result = {
        "job": report.job.job,
        "runs": outcome.runs,
        "clean": report.clean_runs,
        "failing": report.failing_runs,
        "unfinished": report.unjudged_runs,
        "unsettled": report.unsettled,
        "complaints": outcome.complaints,
        "coverage": report.coverage,
        "bugs": [msgspec.structs.asdict(bug) | {"tonight": times} for bug, times in outcome.bugs],
        "known": rechecks,
        "bisected": origins,
        "build": build_of(target),
        "seed": seed,
        "seconds": round(seconds, 1),
    }
    status = Status.REFUSED if outcome.complaints else Status.DONE
    finish(_describe(outcome), result, Status.VIOLATION if alarms else status)


def _is_unheard_of(bug: Bug, report: "NightReport") -> bool:
    """Whether these are failures with no result, one of which looks like no result of any build."""
    return bug.state == "unsorted" and bug.bug in report.unlike_any


def _follow(client: "Client", job: Job) -> "NightReport":
    """Waits for the overnight fuzzing job to end, and returns its report.

    It prints progress meanwhile, less often into a log than on a terminal.
    """
    every_s = PROGRESS_EVERY_S if sys.stderr.isatty() else 20 * PROGRESS_EVERY_S
    if job.is_open:
        note(f"The night is job {job.job}: {_address()}/jobs/{job.job}")
    report, told_s = partial(client.night, job.job), time.monotonic()

    def tell(_job: Job) -> None:
        nonlocal told_s
        if time.monotonic() - told_s >= every_s:
            note(_progress_of(patiently(report)))
            told_s = time.monotonic()

    follow(client, job, tell)
    return patiently(report)


def _progress_of(report: "NightReport") -> str:
    coverage, night = report.coverage, report.job.night
    left_min = max(night.until_unix_s - time.time(), 0) / 60 if night else 0
    bugs = sum(bug.state != "unsorted" for bug, _ in report.bugs)
    return (
        f"{left_min:,.0f} min to go: {counted(coverage.runs, 'run')}, "
        f"{counted(sum(coverage.faults.values()), 'fault')}, "
        f"{counted(coverage.situations, 'situation')}; {counted(bugs, 'bug')}, "
        f"{counted(coverage.failures.get('duplicate', 0), 'duplicate')}, "
        f"{report.unsettled:,} to settle."
    )


def _address() -> str:
    return os.environ["WINNOW_URL"].split(",")[0].strip().rstrip("/")


def _page_of(bug: Bug) -> str:
    return f"{_address()}/bugs/{bug.bug}"


def _describe(outcome: _Night) -> str:
    from winnow.farm.night_complaints import remarks_on

    bugs = [bug for bug, _ in outcome.bugs if bug.state != "unsorted"]
    states = Counter(bug.state for bug in bugs)
    # The first line names everything for which the command may exit with 1.
    news = f"{states['new']:,} new"
    news += f" and {states['came-back']:,} back after a fix" if states["came-back"] else ""
    news += f" and {states['fixed']:,} fixed only in another build" if states["fixed"] else ""
    unsorted = [(bug, times) for bug, times in outcome.bugs if bug.state == "unsorted"]
    if unknown := sum(times for bug, times in unsorted if bug.bug in outcome.alarms):
        news += f"; and {counted(unknown, 'failure')} with no result yet, which may be new"
    lines = [
        f"{counted(outcome.runs, 'run')}: {outcome.report.clean_runs:,} clean, "
        f"{outcome.report.failing_runs:,} failing. {counted(len(bugs), 'bug')}, of which {news}.",
        *remarks_on(outcome.report),
        f"What it covered: {_address()}/jobs/{outcome.report.job.job}",
    ]
    for bug, times in outcome.bugs:
        lines += ["", describe_bug(bug), f"  {times:,} tonight. {_page_of(bug)}"]
        lines += [f"  Bisected: {each.reason}." for each in outcome.origins if each.bug == bug.bug]
    if outcome.rechecks:
        findings = Counter(each.finding.replace("-", " ") for each in outcome.rechecks)
        told = ", ".join(f"{times} {finding}" for finding, times in sorted(findings.items()))
        lines += ["", f"{counted(len(outcome.rechecks), 'known bug')} replayed: {told}."]
        lines += [
            f"{describe_bug(each.bug)}\n  {each.finding.capitalize()}: {each.reason}"
            for each in outcome.rechecks
            if not each.finding.startswith("still")
        ]
    return "\n".join([*lines, *outcome.complaints])


def _write_junit(path: Path, target: str, outcome: _Night, seconds: float) -> None:
    from winnow.report.junit import Case, junit_of

    # A bug's case has the same name every night, so that a CI server can show its history.
    cases = [
        Case(
            f"{bug.bug} {bug.invariant}: {bug.mistake or bug.shape or 'not sorted'}",
            "failure" if bug.bug in outcome.alarms else "passed",
            bug.symptom,
            f"{bug.state}; {times:,} tonight, {bug.failures:,} in all\n{_page_of(bug)}",
        )
        for bug, times in outcome.bugs
    ]
    clean = f"{outcome.report.clean_runs:,} of {outcome.runs:,} were clean"
    if complaints := outcome.complaints:
        cases.append(Case("every run ends", "error", complaints[0], "\n".join(complaints)))
    else:
        cases.append(Case("every run ends", "passed", clean))
    save(path, junit_of(f"winnow.night.{target}", cases, seconds))

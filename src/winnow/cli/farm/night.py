"""`winnow night`: a night's fuzzing as one command, for cron."""

import os
import random
import shlex
import sys
import time
from collections import Counter
from datetime import date
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import msgspec
import typer

from winnow.cli import options
from winnow.cli.bug_line import describe_bug
from winnow.cli.connection import connect, patiently
from winnow.cli.farm.jobs import follow
from winnow.cli.output import Status, example, finish, invocation, note
from winnow.farm.bugs.records import Bug
from winnow.farm.model.jobs import Job, JobVerdict, NightTerms
from winnow.trace.errors import BadInputError
from winnow.trace.outcome import FAILED, PASSED, UNJUDGED, Reason
from winnow.trace.targets.build import build_of, git_commit_of
from winnow.trace.words import counted

if TYPE_CHECKING:
    from winnow.farm.client import Client
    from winnow.farm.intake.shapes import NightReport

app = typer.Typer()

PROGRESS_EVERY_S = 15.0


@app.command(
    epilog=example("winnow night target.toml --topology fat-tree:400 --hours 8 --junit night.xml")
)
@options.interrupted_by_sigterm()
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
    upgrade_from: options.UpgradeFromOption = None,
    fail_on: Annotated[
        Literal["any", "new"],
        typer.Option(help="Exit with 1 for any bug, or only for one that is new or has come back."),
    ] = "any",
    baseline: Annotated[
        str, typer.Option(metavar="JOB", help="The bugs of this ended night are not new.")
    ] = "",
    hours: Annotated[float, typer.Option(min=0, metavar="H", help="How long it lasts.")] = 8,
    key: Annotated[
        str | None, typer.Option(help="Names the night, and picks its seeds. Default: the date.")
    ] = None,
    junit: options.JunitOption = None,
    detach: Annotated[
        bool, typer.Option("--detach", help="Return as soon as the farm has stored the night.")
    ] = False,
) -> None:
    """Keep the farm fuzzing for some hours, minimize what is new, and list the bugs.

    The farm also replays the known bugs on this build, and bisects the new ones. The night's last
    tenth, or 15 minutes if that is less, is kept for minimizing.

    The farm does all of that, so it goes on if this command is stopped. `winnow cancel` ends it.
    If you run the command again on the same day with the same build and options, it follows the
    same job.

    It exits with 1 if the build has a bug that is not muted, or if it did not start, hung or filled
    the disk on a healthy worker. Otherwise it exits with 3 if too little was judged, if a run could
    not be finished, or if a known bug could not be judged.
    """
    from winnow.farm.intake.shapes import NightRequest
    from winnow.farm.records.encodings import lasting_id_of
    from winnow.night.topologies import with_smaller
    from winnow.trace.topologies.topology_file import load_topology

    if detach and junit:
        advice = "repeat the command later without --detach, and with the night's --key"
        raise BadInputError(f"--junit needs the verdict ({advice})")
    began_s = time.monotonic()
    target = options.load_target_with(target_path, env, build, upgrade_from)
    target = options.with_weights(target, weight)
    specs = with_smaller(topology_specs) if smaller else topology_specs
    topologies = {spec[-200:]: load_topology(spec) for spec in specs}
    name = invocation.key = key or date.today().isoformat()
    asked = [spec[-200:] for spec in topology_specs]
    settings = name, target, topologies, events, str(seed), count, hours, fail_on, asked
    digest = lasting_id_of((*settings, baseline) if baseline else settings)
    seed = random.Random(digest).randrange(10**9) if seed is None else seed
    options.prepare_junit(junit)
    client = connect()
    commit = git_commit_of(target_path)
    left_s = max(began_s + 3600 * hours - time.monotonic(), 0)
    terms = NightTerms(fail_on, tuple(dict.fromkeys(asked)), baseline=baseline, commit=commit)
    request = NightRequest(target, topologies, left_s, seed, events, count, terms, with_checks=True)
    job = client.start_night(request, digest)
    if detach:
        text = (
            f"{_where(job)}\nFollow it with `winnow status {job.job} --wait`, which exits as "
            "this command would.\nFor its bugs or a JUnit file, repeat this command on this "
            f"build, with `--key {shlex.quote(name)}` in place of --detach."
        )
        finish(text, {"job": job.job, "build": job.build, "seed": seed, "key": name})
    report = _follow(client, job)
    verdict, seconds = report.verdict, time.monotonic() - began_s
    assert verdict is not None
    if junit is not None:
        _write_junit(junit, report, verdict, seconds)
    result = {
        "job": report.job.job,
        "verdict": verdict.name,
        "headline": verdict.headline,
        "runs": report.outcomes.judged,
        "clean": report.clean_runs,
        "failing": report.failing_runs,
        "unfinished": report.unjudged_runs,
        "outcomes": report.outcomes.runs,
        "unsettled": report.unsettled,
        "complaints": verdict.complaints,
        "coverage": report.coverage,
        "bugs": [msgspec.structs.asdict(bug) | {"tonight": times} for bug, times in report.bugs],
        "known": report.known,
        "bisected": report.bisected,
        "build": build_of(target),
        "seed": seed,
        "seconds": round(seconds, 1),
    }
    finish(_describe(report, verdict), result, Status(verdict.exit_status))


def _follow(client: "Client", job: Job) -> "NightReport":
    """Waits for the night's verdict, and returns its report.

    It prints progress meanwhile, less often into a log than on a terminal.
    """
    every_s = PROGRESS_EVERY_S if sys.stderr.isatty() else 20 * PROGRESS_EVERY_S
    if job.is_open:
        note(_where(job))
    report, told_s = partial(client.night, job.job), time.monotonic()

    def tell(_job: Job) -> None:
        nonlocal told_s
        if time.monotonic() - told_s >= every_s:
            note(_progress_of(patiently(report)))
            told_s = time.monotonic()

    follow(client, job, tell)
    return patiently(report)


def _where(job: Job) -> str:
    return f"The night is job {job.job}: {_address()}/jobs/{job.job}"


def _progress_of(report: "NightReport") -> str:
    coverage, night = report.coverage, report.job.night
    left_min = max(night.until_unix_s - time.time(), 0) / 60 if night else 0
    bugs = sum(bug.state != "unsorted" for bug, _ in report.bugs)
    return (
        f"{left_min:,.0f} min to go: {counted(coverage.runs, 'run')}, "
        f"{counted(sum(coverage.faults.values()), 'fault')}, "
        f"{counted(coverage.situations, 'distinct behaviour')}; {counted(bugs, 'bug')}, "
        f"{counted(coverage.failures.get('duplicate', 0), 'duplicate')}, "
        f"{counted(report.unsettled, 'failure')} still to be sorted."
    )


def _address() -> str:
    return os.environ["WINNOW_URL"].split(",")[0].strip().rstrip("/")


def _page_of(bug: Bug) -> str:
    return f"{_address()}/bugs/{bug.bug}"


def _describe(report: "NightReport", verdict: JobVerdict) -> str:
    from winnow.farm.nights.complaints import remarks_on

    page = f"What it covered: {_address()}/jobs/{report.job.job}"
    lines = [verdict.headline, *remarks_on(report), page]
    for bug, times in report.bugs:
        lines += ["", describe_bug(bug), f"  {times:,} tonight. {_page_of(bug)}"]
        lines += [f"  Bisected: {each.reason}." for each in report.bisected if each.bug == bug.bug]
    if report.job.checks and report.job.checks.phase == "bisecting":
        lines += ["", "The farm goes on bisecting new bugs. `winnow bugs BUG` shows the outcome."]
    if rechecks := report.known:
        findings = Counter(each.finding.replace("-", " ") for each in rechecks)
        told = ", ".join(f"{times} {finding}" for finding, times in sorted(findings.items()))
        lines += ["", f"{counted(len(rechecks), 'known bug')} replayed: {told}."]
        lines += [
            f"{describe_bug(each.bug)}\n  {each.finding.capitalize()}: {each.reason}"
            for each in rechecks
            if not each.finding.startswith("still")
        ]
    return "\n".join([*lines, *verdict.complaints])


def _write_junit(path: Path, report: "NightReport", verdict: JobVerdict, seconds: float) -> None:
    from winnow.report.junit import Case, junit_of

    # The list of bugs may have changed since the verdict, which alone says what has failed.
    cases, alarms = [], set(verdict.alarms)
    for bug, times in report.bugs:
        is_alarm = not alarms.isdisjoint(ids := {bug.bug, *bug.merged})
        alarms -= ids
        if is_alarm or (bug.listed_unix_s or 0) <= (report.job.ended_unix_s or 0):
            # A bug's case has the same name every night, so that a CI server can show its history.
            name = f"{bug.bug} {bug.invariant}: {bug.mistake or bug.shape or 'not sorted'}"
            details = f"{bug.state}; {times:,} tonight, {bug.failures:,} in all\n{_page_of(bug)}"
            cases.append(Case(name, (FAILED if is_alarm else PASSED).junit, bug.symptom, details))
    for alarm in sorted(alarms):
        details = f"Its failures have been sorted since.\n{_address()}/jobs/{report.job.job}"
        cases.append(Case(f"{alarm}: not sorted", FAILED.junit, verdict.headline, details))
    if complaints := verdict.complaints:
        is_at_fault = Reason.BUILD_AT_FAULT in report.outcomes.runs
        ending = (FAILED if is_at_fault else UNJUDGED).junit
        cases.append(Case("every run ends", ending, complaints[0], "\n".join(complaints)))
    else:
        cases.append(Case("every run ends", PASSED.junit, verdict.headline))
    options.save_junit(path, junit_of(f"winnow.night.{report.job.target}", cases, seconds))

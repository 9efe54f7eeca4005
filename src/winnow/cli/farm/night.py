"""`winnow night`: a night's fuzzing as one command, for cron."""

import os
import random
import sys
import time
from collections import Counter
from collections.abc import Callable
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
from winnow.farm.bugs.records import Bug
from winnow.farm.model.jobs import LONGEST_UNTOLD, MOST_UNTOLD, Job, JobVerdict, NightTerms
from winnow.trace.errors import BadInputError
from winnow.trace.outcome import FAILED, PASSED, UNJUDGED, Reason
from winnow.trace.targets.build import build_of
from winnow.trace.words import counted

if TYPE_CHECKING:
    from winnow.farm.client import Client
    from winnow.farm.intake.shapes import NightReport
    from winnow.farm.rechecks.known_bugs import Origin, Recheck

app = typer.Typer()

PROGRESS_EVERY_S = 15.0
# The known bugs are replayed before the fuzzing begins, but for no longer than this, in case the
# build hangs. The bisections at the end have the same limit.
RECHECK_WITHIN_S = 1200.0
LOOK_FOR_BUGS_EVERY_S = 30.0  # that other jobs have listed or reopened during the night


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
) -> None:
    """Keep the farm fuzzing for some hours, minimize what is new, and list the bugs.

    It begins by replaying the known bugs on this build, and ends by bisecting the new ones. Its
    last tenth, or 15 minutes if that is less, is kept for minimizing.

    The fuzzing runs on the farm, so it goes on if this command is stopped. `winnow cancel` ends it.
    If you run the command again on the same day with the same build and options, it follows the
    same job.

    It exits with 1 if the build has a bug that is not muted, or if it did not start, hung or filled
    the disk on a healthy worker. Otherwise it exits with 3 if too little was judged, if a run could
    not be finished, or if a known bug could not be judged.
    """
    from winnow.farm.client import FarmError
    from winnow.farm.intake.shapes import NightRequest
    from winnow.farm.rechecks.known_bugs import KnownBugs, night_to_rejoin
    from winnow.farm.records.encodings import lasting_id_of
    from winnow.night.topologies import with_smaller
    from winnow.trace.topologies.topology_file import load_topology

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
    baseline = baseline and _ended_night(client.status(baseline), target.filed_under)
    known = KnownBugs(client, target, f"night {digest}", night_to_rejoin(client, digest))
    rechecks = known.recheck(min(began_s + 3600 * hours / 2, began_s + RECHECK_WITHIN_S))
    left_s = max(began_s + 3600 * hours - time.monotonic(), 0)
    terms = _terms(fail_on, asked, rechecks, baseline)
    request = NightRequest(target, topologies, left_s, seed, events, count, terms)
    job = client.start_night(request, digest)
    untold: list[Recheck] = []

    def replay_later_bugs() -> None:
        """If the farm refuses this, the night goes on, and cannot pass without those replays."""
        try:
            untold.extend(known.recheck(time.monotonic() + RECHECK_WITHIN_S))
            again = replace(request, seconds=0, terms=_terms(fail_on, asked, untold, baseline))
            if untold and _takes_more_replays(client.status(job.job)):
                client.start_night(again, digest)
                rechecks.extend(untold)
                untold.clear()
        except FarmError as error:
            note(f"No newly listed bug can be replayed just now: {error}")

    report = _follow(client, job, replay_later_bugs)
    fuzzed = [bug for bug, times in report.bugs if times]
    origins = known.bisect(fuzzed, time.monotonic() + RECHECK_WITHIN_S)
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
        "known": rechecks,
        "bisected": origins,
        "build": build_of(target),
        "seed": seed,
        "seconds": round(seconds, 1),
    }
    finish(_describe(report, verdict, rechecks, origins), result, Status(verdict.exit_status))


def _ended_night(job: Job, project: str) -> str:
    """The farm would refuse another job too, but only after this build's replays were recorded."""
    if job.night is None or job.is_open or job.target != project:
        raise BadInputError(f"--baseline: job {job.job} is not a night of {project} that has ended")
    return job.job


def _takes_more_replays(night: Job) -> bool:
    """Whether to repeat its request. That judges an ended night anew, by the mutes of the moment,
    and starts another in place of one that has made no run.
    """
    has_failed = night.verdict and night.verdict.name == "failed"
    return night.is_open or (night.state == "done" and not has_failed)


def _terms(
    fail_on: Literal["any", "new"], asked: list[str], rechecks: list["Recheck"], baseline: str = ""
) -> NightTerms:
    present = (each.bug.bug for each in rechecks if each.finding in ("back", "still-there"))
    clean = (each for each in rechecks if each.finding in ("gone", "still-fixed"))
    absent = (part for each in clean for part in each.parts)
    untold = [each for each in rechecks if each.finding == "inconclusive"]
    # One is enough to cost the night its verdict, so those that can do so most surely are kept.
    untold.sort(
        key=lambda each: (bool(each.bug.muted), each.bug.state not in ("fixed", "came-back"))
    )
    reasons = {each.bug.bug: each.reason[:LONGEST_UNTOLD] for each in untold[:MOST_UNTOLD]}
    topologies = tuple(dict.fromkeys(asked))
    return NightTerms(fail_on, topologies, tuple(present), reasons, tuple(absent), baseline)


def _follow(client: "Client", job: Job, replay_later_bugs: Callable[[], None]) -> "NightReport":
    """Waits for the overnight fuzzing job to end, and returns its report.

    It prints progress meanwhile, less often into a log than on a terminal.
    """
    every_s = PROGRESS_EVERY_S if sys.stderr.isatty() else 20 * PROGRESS_EVERY_S
    if job.is_open:
        note(f"The night is job {job.job}: {_address()}/jobs/{job.job}")
    report, told_s = partial(client.night, job.job), time.monotonic()
    looked_s = told_s

    def tell(_job: Job) -> None:
        nonlocal told_s, looked_s
        if time.monotonic() - looked_s >= LOOK_FOR_BUGS_EVERY_S:
            replay_later_bugs()
            looked_s = time.monotonic()
        if time.monotonic() - told_s >= every_s:
            note(_progress_of(patiently(report)))
            told_s = time.monotonic()

    ended = follow(client, job, tell)
    if _takes_more_replays(ended) and ended.night and ended.night.undecided:
        replay_later_bugs()
    return patiently(report)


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


def _describe(
    report: "NightReport", verdict: JobVerdict, rechecks: list["Recheck"], origins: list["Origin"]
) -> str:
    from winnow.farm.nights.complaints import remarks_on

    page = f"What it covered: {_address()}/jobs/{report.job.job}"
    lines = [verdict.headline, *remarks_on(report), page]
    for bug, times in report.bugs:
        lines += ["", describe_bug(bug), f"  {times:,} tonight. {_page_of(bug)}"]
        lines += [f"  Bisected: {each.reason}." for each in origins if each.bug == bug.bug]
    if rechecks:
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

"""`winnow night`: a night's fuzzing as one command, for cron."""

import hashlib
import os
import random
import time
from collections import Counter
from dataclasses import dataclass
from datetime import date
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import msgspec
import typer

from winnow.cli.bugs import describe_bug
from winnow.cli.fixes import JunitOption
from winnow.cli.jobs import at_the_farm, riding_out_failures
from winnow.cli.output import JsonFlag, Status, counted, example, finish, write_file
from winnow.cli.runs import BuildOption, EnvOption, TargetArgument, TopologyOption, load_target_with
from winnow.farm.jobs import Job
from winnow.farm.triage.records import Bug
from winnow.trace.build import build_of

if TYPE_CHECKING:
    from winnow.farm.client import Client
    from winnow.farm.rechecks.known_bugs import Origin, Recheck

app = typer.Typer()

LOOK_EVERY_S = 1.0
# The fuzzing waits for the replays of the known bugs, but not for a build that hangs in them.
RECHECK_WITHIN_S = 1200.0


@dataclass(frozen=True)
class _Night:
    runs: list[Job]
    bugs: list[tuple[Bug, int]]  # each with its count of this night's failures
    rechecks: list["Recheck"]
    origins: list["Origin"]
    alarms: set[str]  # the bugs for which the night fails

    @property
    def clean(self) -> int:
        return sum(run.state == "done" and run.invariant is None for run in self.runs)

    @property
    def failing(self) -> int:
        return sum(run.invariant is not None for run in self.runs)

    @property
    def unfinished(self) -> list[Job]:
        return [run for run in self.runs if run.state != "done"]


@app.command(
    epilog=example("winnow night target.toml --topology fat-tree:400 --hours 8 --junit night.xml")
)
def night(
    target_path: TargetArgument,
    topology_spec: TopologyOption,
    count: Annotated[int, typer.Option(min=1, metavar="N", help="How many runs.")] = 500,
    events: Annotated[
        int, typer.Option(min=0, metavar="N", help="Stop each run after about this many events.")
    ] = 200_000,
    env: EnvOption = None,
    build: BuildOption = None,
    fail_on: Annotated[
        Literal["any", "new"],
        typer.Option(help="Exit with 1 for any bug, or only for one that is new or has come back."),
    ] = "any",
    hours: Annotated[
        float,
        typer.Option(
            min=0,
            metavar="H",
            help="After this long, cancel the runs that have not ended, and report. "
            "Minimizations go on.",
        ),
    ] = 8,
    key: Annotated[
        str | None, typer.Option(help="Names the night, and picks its seeds. Default: the date.")
    ] = None,
    junit: JunitOption = None,
    as_json: JsonFlag = False,
) -> None:
    """Fuzz on the farm, wait until every failure is minimized, and list the bugs.

    It begins by replaying the known bugs on this build, and ends by bisecting the new ones. It
    prints nothing until then, and waits out failures of the farm. Run again on the same day with
    the same build, it takes up the same night. It exits with 1 for a bug that is not muted, and
    otherwise with 3 if some run could not be finished.
    """
    from winnow.farm.api.shapes import CampaignRequest
    from winnow.farm.rechecks.known_bugs import KnownBugs, fails_a_night
    from winnow.trace.topology_file import load_topology

    began_s = time.monotonic()
    target, topology = load_target_with(target_path, env, build), load_topology(topology_spec)
    name = key or date.today().isoformat()
    digest = hashlib.sha256(msgspec.msgpack.encode((name, target, topology, events))).hexdigest()
    seed = random.Random(digest).randrange(10**9)
    with at_the_farm(as_json, name) as client:
        deadline_s = began_s + 3600 * hours
        known = KnownBugs(client, target, f"night {digest}")
        rechecks = known.recheck(min(deadline_s, began_s + RECHECK_WITHIN_S))
        request = CampaignRequest(target, topology, seed, events, count)
        run_ids = client.start_campaign(request, f"night {digest}")
        runs = _ended(client, run_ids, deadline_s)
        runs = [client.cancel(run.job) if run.is_open else run for run in runs]
        found = [run.found_job for run in runs if run.found_job]
        _ended(client, found, deadline_s)
        every = client.bugs(min(run.submitted_unix_s for run in runs)).bugs
        bugs = _bugs_among(client, every, set(found), runs)
        origins = known.bisect([bug for bug, _ in bugs], time.monotonic() + RECHECK_WITHIN_S)
    alarms = {bug.bug for bug, _ in bugs if fails_a_night(bug, every, fail_on == "new")}
    back = [bug for bug in known.back_in_this_build(every, rechecks) if bug.bug not in alarms]
    bugs += [(bug, 0) for bug in back]
    alarms |= {bug.bug for bug in back}
    outcome = _Night(runs, bugs, rechecks, origins, alarms)

    seconds = time.monotonic() - began_s
    if junit is not None:
        _write_junit(junit, target.name, outcome, seconds)
    result = {
        "runs": len(runs),
        "clean": outcome.clean,
        "failing": outcome.failing,
        "unfinished": len(outcome.unfinished),
        "bugs": [msgspec.structs.asdict(bug) | {"tonight": times} for bug, times in outcome.bugs],
        "known": rechecks,
        "bisected": origins,
        "build": build_of(target),
        "seed": seed,
        "seconds": round(seconds, 1),
    }
    status = Status.REFUSED if outcome.unfinished else Status.DONE
    finish(_describe(outcome), result, as_json, Status.VIOLATION if alarms else status)


def _ended(client: "Client", job_ids: list[str], deadline_s: float) -> list[Job]:
    """Their last records. After the deadline, some may still be open."""
    jobs: list[Job] = []
    while len(jobs) < len(job_ids):
        if time.monotonic() > deadline_s:
            jobs.append(client.status(job_ids[len(jobs)]))
            continue
        with riding_out_failures():
            job = client.status(job_ids[len(jobs)])
            if job.is_open:
                time.sleep(LOOK_EVERY_S)
            else:
                jobs.append(job)
    return jobs


def _bugs_among(
    client: "Client", bugs: list[Bug], found: set[str], runs: list[Job]
) -> list[tuple[Bug, int]]:
    counted_bugs = [
        (bug, len(found & {each.job for each in client.bug(bug.bug).failures}))
        for bug in bugs
        if bug.recent_failures and bug.target == runs[0].target
    ]
    return [(bug, times) for bug, times in counted_bugs if times]


def _page_of(bug: Bug) -> str:
    return f"{os.environ['WINNOW_URL'].split(',')[0].strip().rstrip('/')}/bugs/{bug.bug}"


def _complaints(outcome: _Night) -> list[str]:
    reasons = Counter(f"{run.state}: {run.reason}" for run in outcome.unfinished)
    return [f"{counted(times, 'run')} {reason}" for reason, times in reasons.most_common(5)]


def _describe(outcome: _Night) -> str:
    bugs = [bug for bug, _ in outcome.bugs if bug.state != "unsorted"]
    new = sum(bug.state == "new" for bug in bugs)
    lines = [
        f"{counted(len(outcome.runs), 'run')}: {outcome.clean:,} clean, "
        f"{outcome.failing:,} failing. {counted(len(bugs), 'bug')}, of which {new:,} new."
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
    return "\n".join([*lines, *_complaints(outcome)])


def _write_junit(path: Path, target: str, outcome: _Night, seconds: float) -> None:
    from winnow.report.junit import Case, junit_of

    # A bug's case has the same name every night, so that a CI server can show its history.
    cases = [
        Case(
            f"{bug.bug} {bug.invariant}: {bug.shape or 'not sorted'}",
            "failure" if bug.bug in outcome.alarms else "passed",
            bug.symptom,
            f"{bug.state}; {times:,} tonight, {bug.failures:,} in all\n{_page_of(bug)}",
        )
        for bug, times in outcome.bugs
    ]
    complaints = _complaints(outcome)
    message = (
        complaints[0] if complaints else f"{outcome.clean:,} of {len(outcome.runs):,} were clean"
    )
    cases.append(
        Case("every run ends", "error" if complaints else "passed", message, "\n".join(complaints))
    )
    write_file(path, junit_of(f"winnow.night.{target}", cases, seconds))

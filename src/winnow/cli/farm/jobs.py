"""The commands that talk to a farm: `submit`, `campaign`, `status`, `fetch` and `cancel`."""

import math
import random
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from winnow.cli import options
from winnow.cli.connection import FIRST_ANSWER_S, KeyOption, PriorityOption, connect, patiently
from winnow.cli.output import Status, example, finish, note
from winnow.cli.trace_argument import is_an_id
from winnow.farm.model.jobs import OPEN_STATES, Job, State
from winnow.trace.outcome import UNJUDGED
from winnow.trace.saving import save
from winnow.trace.words import counted

if TYPE_CHECKING:
    from winnow.farm.client import Client

POLL_S = 0.5
LISTED = 50

app = typer.Typer()


@app.command(epilog=example("winnow submit failure.trace --key nightly-412"))
def submit(
    trace: Annotated[
        Path, typer.Argument(metavar="TRACE", help="A file, or the id of a trace on the farm.")
    ],
    key: KeyOption = "",
    # This saves the search for a failure of a known bug; the time saved was not measured. It is off
    # because the trace gets no result of its own, and may be filed under the wrong bug: 0 of 85 and
    # 5 of 76 were in two early nights. Turn it on to submit failures in bulk. See
    # journal/one-entry-for-each-bug.md.
    allow_duplicate: Annotated[
        bool,
        typer.Option("--allow-duplicate", help="Do not minimize it if a known result explains it."),
    ] = False,
    minimize: Annotated[bool, typer.Option(help="Whether to minimize it, or only save it.")] = True,
    build: Annotated[
        str | None, typer.Option(metavar="LABEL", help="Its build's name. Default: as recorded.")
    ] = None,
    priority: PriorityOption = "normal",
) -> None:
    """Save a trace on the farm, and have it minimized.

    It prints the ids only once the trace is saved. WINNOW_URL and WINNOW_TOKEN say where the farm
    is. With an operator's token, it puts back any file of a backup's blobs/.
    """
    from winnow.farm.client import TokenError
    from winnow.trace.file import is_trace_file, parse_cover, read_trace_bytes

    # A backup has every team's files, and a submission would give this one to the token's team.
    if _is_in_a_backup(trace) and not (minimize and is_trace_file(trace)):
        try:
            connect().put_back(trace)
        except TokenError:
            if not is_trace_file(trace):  # or else a team may still submit it as its own
                raise
        else:
            finish(f"Put back {trace.name}.", {"trace": trace.name, "job": None, "key": key})
    data = connect().fetch(str(trace)) if is_an_id(str(trace)) else read_trace_bytes(trace)
    parse_cover(data, str(trace))
    receipt = connect().submit(data, key, minimize, build or "", allow_duplicate)
    text = f"Saved as trace {receipt.trace}."
    if receipt.job is not None:
        text += f"\nIts job is {receipt.job}; follow it with `winnow status {receipt.job} --wait`."
    finish(text, {"trace": receipt.trace, "job": receipt.job, "key": key})


def _is_in_a_backup(path: Path) -> bool:
    from winnow.trace.hashing import is_blob_id

    place = path.absolute().parts[-3:-1]
    return path.is_file() and is_blob_id(path.name) and place == ("blobs", path.name[:2])


@app.command(
    epilog=example("winnow campaign target.toml --topology fat-tree:400 --seed 1 --count 500")
)
def campaign(
    target_path: options.TargetArgument,
    topology_spec: options.TopologyOption,
    seed: Annotated[
        int | None, typer.Option(metavar="N", help="The first run's seed. Default: random.")
    ] = None,
    events: options.EventsOption = 200_000,
    count: Annotated[
        int, typer.Option(min=1, metavar="N", help="How many runs, each with the next seed.")
    ] = 1,
    weight: options.WeightOption = None,
    env: options.EnvOption = None,
    build: options.BuildOption = None,
    upgrade_from: options.UpgradeFromOption = None,
    key: KeyOption = "",
    priority: PriorityOption = "normal",
) -> None:
    """Fuzz a controller on the farm's workers.

    Each run is a job. The trace of a run that fails is saved, and is minimized by a job of its own.
    """
    from winnow.farm.client import RefusedError, UnknownError
    from winnow.farm.intake.shapes import CampaignRequest
    from winnow.trace.topologies.topology_file import load_topology

    if seed is None:
        # So a repeat with the key asks for the same runs.
        seed = random.Random(key).randrange(10**9)
    target = options.load_target_with(target_path, env, build, upgrade_from)
    target = options.with_weights(target, weight)
    topology = load_topology(topology_spec)
    client = connect()
    jobs = client.start_campaign(CampaignRequest(target, topology, seed, events, count), key)
    try:
        client.store_build(target, "campaign", key)
    except RefusedError as error:
        raise UnknownError(
            f"the campaign has started, but its build is not listed: {error}"
        ) from None
    text = f"{counted(count, 'run')} from seed {seed}:\n" + "\n".join(jobs)
    finish(text, {"jobs": jobs, "seed": seed, "key": key})


@app.command(epilog=example("winnow status", "winnow status 5c1e0a7b9d3f42e68a10 --wait"))
def status(
    job_id: Annotated[str | None, typer.Argument(metavar="[JOB]")] = None,
    # This saves polling. It is off because a job can take hours. Turn it on if the next step needs
    # the result. The gain was not measured, and the journal has no entry on it.
    wait: Annotated[
        bool, typer.Option("--wait", help="Follow the job, or all jobs, to the end.")
    ] = False,
    state: Annotated[State | None, typer.Option(help="List only the jobs in this state.")] = None,
    # This shows how a job came to its result. It is off because a history can have thousands of
    # entries. Turn it on to audit a job. The gain was not measured, and the journal has no entry on
    # it.
    history: Annotated[
        bool, typer.Option("--history", help="Add the job's attempts, verdicts and reports.")
    ] = False,
) -> None:
    """Show a job, or list the jobs.

    With --wait, a night gives the exit status that `winnow night` would. Any other job gives 0.
    """
    client = connect()
    first_s, later_s = (FIRST_ANSWER_S, math.inf) if wait else (0.0, 0.0)
    if job_id is None:
        is_busy = wait and patiently(lambda: _has_open_jobs(client), first_s)
        while is_busy:
            time.sleep(2 * POLL_S)
            is_busy = patiently(lambda: _has_open_jobs(client))
        jobs = patiently(lambda: list(client.jobs(**{"state": state} if state else {})), later_s)
        finish(_listing(jobs), {"jobs": jobs})
    job = patiently(partial(client.status, job_id), first_s)
    if wait:
        job = follow(client, job, lambda job: note(describe(job)))
    text, result = describe(job), msgspec.structs.asdict(job)
    text += f"\n{job.verdict.headline}" if job.verdict and job.verdict.headline else ""
    text += f"\n{job.doubt}" if job.doubt else ""
    if history:
        result["history"] = log = patiently(partial(client.history, job_id), later_s)
        text += "".join(
            f"\n{row.number:>6}  {row.subsequence}  {row.inputs:>6} inputs  {row.outcome}"
            for row in log.attempts
        )
    # A script that waits for a night must not take its end for a pass.
    finish(text, result, _status_of_night(job) if wait and job.night else Status.DONE)


def _status_of_night(job: Job) -> Status:
    return Status(job.verdict.exit_status if job.verdict else UNJUDGED.night_exit_status)


@app.command(epilog=example("winnow fetch 5c1e0a7b9d3f42e68a10 -o minimal.trace"))
def fetch(
    identifier: Annotated[
        str, typer.Argument(metavar="ID", help="The id of a trace, job or bug, or its start.")
    ],
    out: Annotated[Path, typer.Option("--output", "-o", metavar="PATH")],
) -> None:
    """Download a trace, the best result of a job, or the smallest result of a bug."""
    client = connect()
    data = client.fetch(identifier)
    client.fetch_bundle_of(data)
    save(out, data)
    text = f"Wrote {counted(len(data), 'byte')} to {out}."
    finish(text, {"path": str(out), "size_bytes": len(data)})


@app.command(epilog=example("winnow cancel 5c1e0a7b9d3f42e68a10"))
def cancel(job_id: Annotated[str, typer.Argument(metavar="JOB")]) -> None:
    """End a job. Its trace and its best result stay."""
    job = connect().cancel(job_id)
    finish(describe(job), job)


def describe(job: Job) -> str:
    """Describes a job in one line.

    More follow if its reason has several, such as a controller's log.
    """
    remarks = [job.standing(), job.describe_lead(), job.found_job and f"see job {job.found_job}"]
    if job.campaign is not None:
        what = f"campaign on {job.target}, seed {job.campaign.seed}"
    elif job.night is not None:
        runs, situations = (
            counted(job.night.runs, "run"),
            counted(job.night.situations, "situation"),
        )
        what = f"night of {job.target}, {runs}, {situations}"
    elif job.replaying is not None:
        what = f"{counted(job.replaying.times, 'replay')} on {job.build or job.target}"
    else:
        best = "no result" if job.inputs is None else f"{job.inputs:,}"
        best += f" (played up to {job.repeat} times)" * (job.repeat > 1)
        what = f"{job.invariant} in {job.target}, {counted(job.original_inputs or 0, 'input')}"
        what += f" -> {best} after {counted(job.replays, 'replay')}"
    found = "".join(f"; {remark}" for remark in remarks if remark)
    return f"{job.job}  {job.state:<13}  {what}{': ' if job.reason else ''}{job.reason}{found}"


def _listing(jobs: list[Job]) -> str:
    lines = [describe(job).partition("\n")[0] for job in reversed(jobs[:LISTED])]
    if len(jobs) > LISTED:
        lines.insert(0, f"The newest {LISTED} of {len(jobs):,} jobs (--json gives them all):")
    return "\n".join(lines) or "There are no jobs."


def follow(client: "Client", job: Job, on_change: Callable[[Job], None]) -> Job:
    """Polls a job until it has ended, through any outage of the farm, and gives its last status."""
    shown_version = 0
    while not job.is_settled:
        if job.version != shown_version:
            on_change(job)
            shown_version = job.version
        time.sleep(POLL_S)
        job = patiently(partial(client.status, job.job))
    return job


def _has_open_jobs(client: "Client") -> bool:
    # Each state is asked for twice. A job may move from queued to running between two questions,
    # and a running campaign may add a queued job just before it ends.
    return any(next(client.jobs(state=state, limit="1"), None) for state in 2 * OPEN_STATES)

"""The commands that talk to a farm: `submit`, `campaign`, `status`, `fetch` and `cancel`."""

import random
import re
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from winnow.cli.local.runs import (
    BuildOption,
    EnvOption,
    TargetArgument,
    TopologyOption,
    WeightOption,
    load_target_with,
    with_weights,
)
from winnow.cli.output import JsonFlag, Status, example, finish, note
from winnow.farm.jobs import OPEN_STATES, Job, State
from winnow.trace.errors import BadInputError
from winnow.trace.words import counted

if TYPE_CHECKING:
    from winnow.farm.client import Client

POLL_S = 0.5
LISTED = 50

app = typer.Typer()

KeyOption = Annotated[
    str | None,
    typer.Option(help="A request that is repeated with the same key takes effect only once."),
]


@contextmanager
def at_the_farm(as_json: bool, key: str | None = None) -> Iterator["Client"]:
    from winnow.farm.client import Client, RefusedError, UnknownError

    try:
        yield Client.from_environment()
    except RefusedError as error:
        note(f"refused: {error}")
        finish("", {"error": str(error), "outcome": "refused"}, as_json, Status.REFUSED)
    except UnknownError as error:
        how = f"repeat the command with --key {key}" if key else "repeat the command"
        note(f"unknown: {error}. It may have taken effect; to settle that, {how}")
        result = {"error": str(error), "outcome": "unknown", "key": key}
        finish("", result, as_json, Status.REFUSED)


@app.command(epilog=example("winnow submit failure.trace --key nightly-412"))
def submit(
    trace: Annotated[
        Path, typer.Argument(metavar="TRACE", help="A file, or the id of a trace on the farm.")
    ],
    key: KeyOption = None,
    allow_duplicate: Annotated[
        bool,
        typer.Option("--allow-duplicate", help="Do not minimize it if a known result explains it."),
    ] = False,
    minimize: Annotated[bool, typer.Option(help="Whether to give the trace a job.")] = True,
    build: Annotated[
        str,
        typer.Option(
            metavar="LABEL",
            show_default=False,
            help="A name for its build. Default: the one that it was recorded with.",
        ),
    ] = "",
    as_json: JsonFlag = False,
) -> None:
    """Save a trace on the farm, and have it minimized.

    It prints the ids only once the trace is saved. WINNOW_URL and WINNOW_TOKEN say where the farm
    is.
    """
    from winnow.trace.file import parse_cover, read_trace_bytes

    if not trace.exists() and re.fullmatch("[0-9a-f]{6,64}", str(trace)):
        with at_the_farm(as_json) as client:
            data = client.fetch(str(trace))
    else:
        data = read_trace_bytes(trace)
    parse_cover(data, str(trace))
    key = key or uuid.uuid4().hex
    with at_the_farm(as_json, key) as client:
        receipt = client.submit(data, key, minimize, build, allow_duplicate)
    text = f"Saved as trace {receipt.trace}."
    if receipt.job is not None:
        text += f"\nIts job is {receipt.job}; follow it with `winnow status {receipt.job} --wait`."
    finish(text, {"trace": receipt.trace, "job": receipt.job, "key": key}, as_json)


@app.command(
    epilog=example("winnow campaign target.toml --topology fat-tree:400 --seed 1 --count 500")
)
def campaign(
    target_path: TargetArgument,
    topology_spec: TopologyOption,
    seed: Annotated[
        int | None, typer.Option(metavar="N", help="Of the first run. Random, unless given.")
    ] = None,
    events: Annotated[
        int, typer.Option(min=0, metavar="N", help="Stop each run after about this many events.")
    ] = 200_000,
    count: Annotated[
        int, typer.Option(min=1, metavar="N", help="How many runs, each with the next seed.")
    ] = 1,
    weight: WeightOption = None,
    env: EnvOption = None,
    build: BuildOption = None,
    key: KeyOption = None,
    as_json: JsonFlag = False,
) -> None:
    """Fuzz a controller on the farm's workers.

    Each run is a job. The trace of a run that fails is saved, and is minimized by a job of its own.
    """
    from winnow.farm.api.shapes import CampaignRequest
    from winnow.trace.topologies.topology_file import load_topology

    key = key or uuid.uuid4().hex
    if seed is None:
        seed = random.Random(key).randrange(10**9)  # the same, when the key is used to try again
    target = with_weights(load_target_with(target_path, env, build), weight)
    topology = load_topology(topology_spec)
    with at_the_farm(as_json, key) as client:
        client.store_build(target, "campaign", key)
        jobs = client.start_campaign(CampaignRequest(target, topology, seed, events, count), key)
    text = f"{counted(count, 'run')} from seed {seed}:\n" + "\n".join(jobs)
    finish(text, {"jobs": jobs, "seed": seed, "key": key}, as_json)


@app.command(epilog=example("winnow status", "winnow status 5c1e0a7b9d3f42e68a10 --wait"))
def status(
    job_id: Annotated[str | None, typer.Argument(metavar="[JOB]")] = None,
    wait: Annotated[
        bool, typer.Option("--wait", help="Follow the job, or all jobs, to the end.")
    ] = False,
    state: Annotated[State | None, typer.Option(help="List only the jobs in this state.")] = None,
    history: Annotated[
        bool, typer.Option("--history", help="Add the job's attempts, verdicts and reports.")
    ] = False,
    as_json: JsonFlag = False,
) -> None:
    """Show a job, or list the jobs."""
    with at_the_farm(as_json) as client:
        if job_id is None:
            if wait:
                _wait_for_all(client)
            jobs = list(client.jobs(**{"state": state} if state else {}))
            finish(_listing(jobs), {"jobs": jobs}, as_json)
        job = _follow(client, job_id) if wait else client.status(job_id)
        text, result = describe(job), msgspec.structs.asdict(job)
        text += f"\n{job.doubt}" if job.doubt else ""
        if history:
            result["history"] = log = client.history(job_id)
            text += "".join(
                f"\n{row.number:>6}  {row.subsequence}  {row.inputs:>6} inputs  {row.outcome}"
                for row in log.attempts
            )
        finish(text, result, as_json)


@app.command(epilog=example("winnow fetch 5c1e0a7b9d3f42e68a10 -o minimal.trace"))
def fetch(
    identifier: Annotated[
        str, typer.Argument(metavar="ID", help="Of a trace, a job or a bug, or its start.")
    ],
    out: Annotated[Path, typer.Option("--output", "-o", metavar="PATH")],
    as_json: JsonFlag = False,
) -> None:
    """Download a trace, the best result of a job, or the smallest result of a bug."""
    with at_the_farm(as_json) as client:
        data = client.fetch(identifier)
        client.fetch_bundle_of(data)
    try:
        out.write_bytes(data)
    except OSError as error:
        raise BadInputError(f"{out}: cannot write it: {error.strerror}") from error
    text = f"Wrote {counted(len(data), 'byte')} to {out}."
    finish(text, {"path": str(out), "size_bytes": len(data)}, as_json)


@app.command(epilog=example("winnow cancel 5c1e0a7b9d3f42e68a10"))
def cancel(
    job_id: Annotated[str, typer.Argument(metavar="JOB")], as_json: JsonFlag = False
) -> None:
    """End a job. Its trace and its best result stay."""
    with at_the_farm(as_json) as client:
        job = client.cancel(job_id)
    finish(describe(job), msgspec.structs.asdict(job), as_json)


def describe(job: Job) -> str:
    if job.campaign is not None:
        what = f"campaign on {job.target}, seed {job.campaign.seed}"
        found = f"; see job {job.found_job}" if job.found_job else ""
    elif job.night is not None:
        done = (job.night.runs, "run"), (job.night.situations, "situation")
        what, found = f"night of {job.target}, {', '.join(counted(*each) for each in done)}", ""
    elif job.replaying is not None:
        what, found = f"{counted(job.replaying.times, 'replay')} on {job.build or job.target}", ""
    else:
        best = "no result" if job.inputs is None else f"{job.inputs:,}"
        what = f"{job.invariant} in {job.target}, {counted(job.original_inputs or 0, 'input')}"
        what, found = f"{what} -> {best} after {counted(job.replays, 'replay')}", ""
        found = "".join(f"; {each}" for each in (job.standing(), job.describe_lead()) if each)
    return f"{job.job}  {job.state:<13}  {what}{': ' if job.reason else ''}{job.reason}{found}"


def _listing(jobs: list[Job]) -> str:
    lines = [describe(job).partition("\n")[0] for job in reversed(jobs[:LISTED])]
    if len(jobs) > LISTED:
        lines.insert(0, f"The newest {LISTED} of {len(jobs):,} jobs (--json gives them all):")
    return "\n".join(lines) or "There are no jobs."


@contextmanager
def riding_out_failures() -> Iterator[None]:
    from winnow.farm.client import RefusedError

    try:
        yield
    except RefusedError as error:
        note(f"still waiting: {error}")
        time.sleep(10 * POLL_S)


def _follow(client: "Client", job_id: str) -> Job:
    job, shown = client.status(job_id), 0
    while job.is_open:
        if job.version != shown:
            note(describe(job))
            shown = job.version
        time.sleep(POLL_S)
        with riding_out_failures():
            job = client.status(job_id)
    return job


def _wait_for_all(client: "Client") -> None:
    def is_busy() -> bool:
        # In this order, since a job only moves on, and a campaign adds a job before it ends.
        states = (*OPEN_STATES, *OPEN_STATES)
        return any(next(client.jobs(state=state, limit="1"), None) for state in states)

    busy = is_busy()
    while busy:
        time.sleep(2 * POLL_S)
        with riding_out_failures():
            busy = is_busy()

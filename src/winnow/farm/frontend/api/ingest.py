"""The API routes that give the farm work: traces to minimize, fuzzing, builds and replays."""

import asyncio
from pathlib import Path
from typing import Annotated

from fastapi import Path as InPath
from fastapi import Query, Request

from winnow.builds.records import MAX_BUNDLE_BYTES
from winnow.farm.bugs.records import ReplayRequest, StoredBuild
from winnow.farm.frontend.api.common import (
    Bugs,
    Commissioned,
    Farm,
    Key,
    NamedJob,
    Operator,
    Own,
    Submitter,
)
from winnow.farm.frontend.api.intake import spooled
from winnow.farm.frontend.api.routing import JsonRouter, takes
from winnow.farm.intake import shapes
from winnow.farm.intake.shapes import BundleState, CampaignRequest, NightRequest
from winnow.farm.model.jobs import CampaignPlan, Job, Receipt
from winnow.farm.model.teams import Commission
from winnow.trace.errors import BadInputError
from winnow.trace.hashing import blob_id
from winnow.trace.targets.build import MAX_LABEL_LENGTH
from winnow.trace.targets.target import Target

router = JsonRouter(prefix="/v1")

BundleId = Annotated[str, InPath(pattern="^[0-9a-f]{64}$", description="The archive's id.")]
FileId = Annotated[str, InPath(pattern="^[0-9a-f]{64}$", description="The file's id.")]


@router.post("/traces")
async def submit(
    farm: Farm,
    token: Submitter,
    key: Key,
    commission: Commissioned,
    data: bytes,
    minimize: bool = True,
    build: Annotated[str, Query(max_length=MAX_LABEL_LENGTH)] = "",
    may_be_duplicate: bool = False,
) -> Receipt:
    """Save a trace, and give it a job. The answer comes only once three stores have it on disk.

    `build` is a label for the trace's build. With `may_be_duplicate`, a trace that shows a known
    bug is not minimized: its job ends as a `duplicate`, with no result.
    """
    return await farm.frontend.submit(
        data, key, minimize, token.name, build, may_be_duplicate, commission
    )


@router.post("/campaigns")
async def start_campaign(
    farm: Farm, token: Submitter, key: Key, commission: Commissioned, wanted: CampaignRequest
) -> shapes.CampaignReceipt:
    """Fuzz a target on workers. Each run is a job, and each failure gets a job of its own."""
    plan = CampaignPlan(wanted.target, wanted.topology)
    seeds = range(wanted.seed, wanted.seed + wanted.count)
    jobs = await farm.frontend.start_campaign(
        plan, seeds, wanted.events, key, token.name, commission
    )
    return shapes.CampaignReceipt(jobs)


@router.post("/nights")
async def start_night(farm: Farm, token: Submitter, key: Key, wanted: NightRequest, _: Bugs) -> Job:
    """Keep the workers fuzzing a target for so many seconds. Cancel its job to end it sooner."""
    await farm.frontend.require_bundle(wanted.target, token.team)
    await farm.frontend.require_key_for("night", key)
    now_unix_s = farm.storage.ledger.unix_s()
    claiming = farm.frontend.claiming(key, "night")
    build = None
    if wanted.with_checks:
        build = await farm.frontend.store_build(wanted.target, token.team)
    return await farm.coordinator.nights.start(
        wanted, key, token.name, now_unix_s, claiming, Commission(token.team), build
    )


@router.post("/nights/{job}/checks")
async def note_outcome(farm: Farm, outcome: shapes.CheckOutcome, _: Bugs, night: NamedJob) -> Job:
    """Record the outcome of one of a night's checks. The farm makes this request itself."""
    return await farm.coordinator.nights.take_outcome(night, outcome)


@router.post("/builds")
async def store_build(
    farm: Farm, token: Submitter, key: Key, target: Target, use: shapes.BuildUse = "replays"
) -> StoredBuild:
    """Save a build, so that traces can be replayed against it.

    With `use=campaign` it is also listed, so that a bisection can try it. With `use=night` it also
    becomes the current build: a failure in it reopens a fixed bug, even if the build is an old one.
    """
    stored = await farm.frontend.store_build(target, token.team)
    if use != "replays":
        await farm.coordinator.triage.of(token.team).note_build(
            stored, use == "night", f"{use} {key}", token.name
        )
    return stored


@router.post("/replays")
async def start_replays(
    farm: Farm,
    token: Submitter,
    own: Own,
    key: Key,
    commission: Commissioned,
    wanted: ReplayRequest,
) -> Job:
    """Start a job that replays a saved trace on workers. Its outcome changes no bug's state."""
    for trace in wanted.traces:
        await own.files.require_runnable_trace(trace)
    if wanted.build:
        await own.files.require_runnable_build(wanted.build.blob)
    return await farm.frontend.start_replays(wanted, key, token.name, commission)


@router.get("/bundles/{bundle}")
async def bundle_state(farm: Farm, own: Own, bundle: BundleId) -> BundleState:
    """Whether the farm has saved the archive of a large build. Its bytes are at /v1/traces/ID."""
    return BundleState(await farm.prove(farm.frontend.has_bundle(bundle, own.holder.team)))


@router.put("/bundles/{bundle}", openapi_extra=takes(bytes))
async def save_bundle(
    request: Request, farm: Farm, token: Submitter, bundle: BundleId
) -> BundleState:
    """Save the archive of a large build. Do that before sending a trace or target that names it."""
    await farm.require_writable()
    # It may be far larger than the coordinator's memory, so it goes through a file.
    async with farm.bundle_uploads.taken(token, 1, 0), spooled(request, MAX_BUNDLE_BYTES) as file:
        if await asyncio.to_thread(blob_id, Path(file.name)) != bundle:
            raise BadInputError(f"what arrived is not the bundle {bundle}")
        await farm.frontend.save_bundle(bundle, Path(file.name), token.name, token.team)
    return BundleState(is_saved=True)


@router.put("/files/{file}", openapi_extra=takes(bytes))
async def put_back(
    request: Request, farm: Farm, operator: Operator, file: FileId
) -> shapes.FileName:
    """Save a file from a backup again, of any sort, once every copy of it has been lost.

    It gives no team a right. A trace is kept even if no record names it, and another file is not.
    """
    await farm.require_writable()
    async with (
        farm.bundle_uploads.taken(operator, 1, 0),
        spooled(request, MAX_BUNDLE_BYTES) as body,
    ):
        if await asyncio.to_thread(blob_id, Path(body.name)) != file:
            raise BadInputError(f"what arrived is not the file {file}")
        await farm.frontend.registry.put_back(file, Path(body.name), operator.name)
    return shapes.FileName(file)

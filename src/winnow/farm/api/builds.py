"""Builds that the farm keeps, and replays of its traces against them."""

import asyncio
import uuid
from typing import Annotated

import msgspec
from fastapi import APIRouter, Query, Request, Response

from winnow.farm.api.bugs import body_of
from winnow.farm.api.common import Farm, Reader, Submitter, answer, gives, takes
from winnow.farm.api.ingest import MAX_CAMPAIGN_BYTES, Intake, Key
from winnow.farm.api.reading import Id
from winnow.farm.api.shapes import AttemptList, BuildListing, BuildUse
from winnow.farm.jobs import Job
from winnow.farm.triage.records import ReplayRequest, StoredBuild
from winnow.trace.errors import BadInputError
from winnow.trace.flaws import FlawError
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import check_target

router = APIRouter(prefix="/v1")

_USES = (
    "`replays` only saves it. `campaign` also lists it, for bisection. `night` also makes it the "
    "current one, so that a failure in it reopens a fixed bug even if the build is an old one."
)


@router.post("/builds", responses=gives(StoredBuild), openapi_extra=takes(Target))
async def store_build(
    request: Request,
    farm: Farm,
    token: Submitter,
    use: Annotated[BuildUse, Query(description=_USES)] = "replays",
    key: Key = None,
) -> Response:
    """Save a build, so that traces can be replayed against it."""
    intake: Intake = request.app.state.intake
    coordinator = farm.coordinator
    await farm.prove(coordinator.storage.require_writable())
    async with intake.body(request, MAX_CAMPAIGN_BYTES) as data:
        stored = await coordinator.frontend.store_build(
            await asyncio.to_thread(_parse_target, data)
        )
    if use != "replays":
        key = key or uuid.uuid4().hex
        await coordinator.triage.note_build(stored, use == "night", key, token.name)
    return answer(stored)


@router.get("/builds", responses=gives(BuildListing))
async def list_builds(farm: Farm, token: Reader) -> Response:
    """The build of every night and campaign, oldest first."""
    triage = farm.coordinator.triage
    await farm.prove(triage.refresh())
    return answer(BuildListing(triage.sorter.states.stored))


@router.post("/replays", responses=gives(Job), openapi_extra=takes(ReplayRequest))
async def start_replays(
    request: Request, farm: Farm, token: Submitter, key: Key = None
) -> Response:
    """Replay a saved trace on workers, as a job. It changes the state of no bug."""
    wanted = await body_of(request, farm, ReplayRequest)
    frontend = farm.coordinator.frontend
    return answer(await frontend.start_replays(wanted, key or uuid.uuid4().hex, token.name))


@router.get("/jobs/{job}/attempts", responses=gives(AttemptList))
async def attempts(farm: Farm, token: Reader, job: Id) -> Response:
    """The whole record of each of a job's replays that has ended."""
    frontend = farm.coordinator.frontend
    return answer(AttemptList(await frontend.attempts(await farm.prove(frontend.status(job)))))


def _parse_target(data: bytes) -> Target:
    try:
        target = msgspec.json.decode(data, type=Target)
        check_target(target)
        msgspec.msgpack.encode(target)  # JSON has integers that MessagePack has not
    except (msgspec.DecodeError, FlawError, UnicodeError, OverflowError, RecursionError) as error:
        raise BadInputError(f"the build is not valid: {error}") from error
    return target

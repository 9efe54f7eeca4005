"""Nights: starting one, and what it has found and covered so far."""

import asyncio
import uuid

import msgspec
from fastapi import APIRouter, Request, Response

from winnow.farm.api.common import Farm, Reader, Submitter, answer, gives, takes
from winnow.farm.api.ingest import MAX_CAMPAIGN_BYTES, Intake, Key
from winnow.farm.api.reading import Id
from winnow.farm.api.shapes import NightReport, NightRequest
from winnow.farm.jobs import Job
from winnow.trace.errors import BadInputError
from winnow.trace.flaws import FlawError
from winnow.trace.targets.target_file import check_target
from winnow.trace.topologies.topology_file import check_topology

router = APIRouter(prefix="/v1/nights")


@router.post("", responses=gives(Job), openapi_extra=takes(NightRequest))
async def start_night(request: Request, farm: Farm, token: Submitter, key: Key = None) -> Response:
    """Keep the workers fuzzing a target for so many seconds. Cancel its job to end it sooner."""
    intake: Intake = request.app.state.intake
    await farm.prove(farm.coordinator.storage.require_writable())
    async with intake.body(request, MAX_CAMPAIGN_BYTES) as data:
        wanted = await asyncio.to_thread(_parse_night, data)
        await farm.prove(farm.coordinator.triage.refresh())
        nights, now_unix_s = farm.coordinator.nights, farm.unix_s()
        return answer(await nights.start(wanted, key or uuid.uuid4().hex, token.name, now_unix_s))


@router.get("/{job}", responses=gives(NightReport))
async def show_night(farm: Farm, token: Reader, job: Id) -> Response:
    """Its bugs, its runs and faults, and the situations that it reached and never reached."""
    coordinator = farm.coordinator
    await farm.prove(coordinator.triage.refresh())
    return answer(
        await coordinator.nights.report(await farm.prove(coordinator.frontend.status(job)))
    )


def _parse_night(data: bytes) -> NightRequest:
    try:
        wanted = msgspec.json.decode(data, type=NightRequest)
        check_target(wanted.target)
        for topology in wanted.topologies.values():
            check_topology(topology)
        msgspec.msgpack.encode(wanted)  # JSON has integers that MessagePack has not
    except (msgspec.DecodeError, FlawError, UnicodeError, OverflowError, RecursionError) as error:
        raise BadInputError(f"the night is not valid: {error}") from error
    return wanted

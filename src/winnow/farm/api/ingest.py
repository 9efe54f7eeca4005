"""Takes in traces and campaigns, in bounded memory."""

import asyncio
import uuid
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Annotated

import msgspec
from fastapi import APIRouter, Query, Request, Response
from starlette.requests import ClientDisconnect

from winnow.farm.api.common import ApiError, Farm, Submitter, answer, gives, takes
from winnow.farm.api.shapes import KEY_PATTERN, MAX_KEY_LENGTH, CampaignReceipt, CampaignRequest
from winnow.farm.jobs import CampaignPlan, Receipt
from winnow.trace.blocks import MAX_FILE_BYTES
from winnow.trace.errors import BadInputError
from winnow.trace.flaws import FlawError
from winnow.trace.targets.build import MAX_LABEL_LENGTH
from winnow.trace.targets.target_file import check_target
from winnow.trace.topologies.topology_file import check_topology

ROOM_BYTES = MAX_FILE_BYTES + 64 * 2**20
# However small its body, a request costs about this much, which bounds how many are in hand.
LEAST_CHARGE_BYTES = 2 * 2**20
MAX_CAMPAIGN_BYTES = 100 * 2**20
BUNDLES_AT_ONCE = 2
WAIT_FOR_ROOM_S = 1.0
# A sender that stalls or trickles would keep room from the others.
STALL_S = 10.0
SLOWEST_BYTES_PER_S = 100_000

router = APIRouter(prefix="/v1")

Key = Annotated[
    str | None,
    Query(
        max_length=MAX_KEY_LENGTH,
        pattern=KEY_PATTERN,
        description="A request that is repeated with the same key takes effect once.",
    ),
]


class Intake:
    """Room for the bodies that are in hand. A request that finds none is told to come back."""

    def __init__(self, max_trace_bytes: int) -> None:
        self.max_trace_bytes = min(max_trace_bytes, MAX_FILE_BYTES)
        self.bundles = asyncio.Semaphore(BUNDLES_AT_ONCE)  # these go to a file
        self._free_bytes = ROOM_BYTES
        self._in_line = asyncio.Lock()
        self._was_freed = asyncio.Event()

    @asynccontextmanager
    async def body(self, request: Request, limit_bytes: int) -> AsyncIterator[bytes]:
        declared = request.headers.get("content-length", "")
        size_bytes = int(declared) if declared.isdecimal() else limit_bytes
        if size_bytes > limit_bytes:
            raise _too_large(limit_bytes)
        charge_bytes = max(size_bytes, LEAST_CHARGE_BYTES)
        await self._reserve(charge_bytes)
        try:
            yield b"".join([piece async for piece in receive(request, size_bytes)])
        finally:
            self._free_bytes += charge_bytes
            self._was_freed.set()

    async def _reserve(self, size_bytes: int) -> None:
        try:
            # In order of arrival, or small traces would keep a large one out for ever.
            async with asyncio.timeout(WAIT_FOR_ROOM_S), self._in_line:
                while self._free_bytes < size_bytes:
                    self._was_freed.clear()
                    await self._was_freed.wait()
                self._free_bytes -= size_bytes
        except TimeoutError:
            raise ApiError("busy", "more is arriving than can be saved; try again") from None


def _too_large(limit_bytes: int) -> ApiError:
    return ApiError("too-large", f"this farm takes at most {limit_bytes:,} bytes in one request")


async def receive(request: Request, most_bytes: int) -> AsyncIterator[bytes]:
    loop = asyncio.get_running_loop()
    began_s, pieces, size_bytes = loop.time(), request.stream(), 0
    try:
        while True:
            earned_s = began_s + size_bytes / SLOWEST_BYTES_PER_S
            async with asyncio.timeout_at(min(earned_s, loop.time()) + STALL_S):
                piece = await anext(pieces, None)
            if piece is None:
                return
            size_bytes += len(piece)
            if size_bytes > most_bytes:
                raise _too_large(most_bytes)
            yield piece
    except ClientDisconnect:
        raise BadInputError(f"the upload was cut off after {size_bytes:,} bytes") from None
    except TimeoutError:
        # It may be this coordinator that was paused, so the sender is asked to try again.
        raise ApiError("busy", f"the upload stalled after {size_bytes:,} bytes") from None


@router.post("/traces", responses=gives(Receipt), openapi_extra=takes(bytes))
async def submit(
    request: Request,
    farm: Farm,
    token: Submitter,
    key: Key = None,
    minimize: bool = True,
    build: Annotated[
        str, Query(max_length=MAX_LABEL_LENGTH, description="A label for its build.")
    ] = "",
    may_be_duplicate: Annotated[
        bool, Query(description="Whether its job may end as a `duplicate`, with no result.")
    ] = False,
) -> Response:
    """Save a trace, and give it a job. The answer comes only once three stores have it on disk."""
    intake: Intake = request.app.state.intake
    await farm.prove(farm.coordinator.storage.require_writable())
    async with intake.body(request, intake.max_trace_bytes) as data:
        frontend = farm.coordinator.frontend
        key = key or uuid.uuid4().hex
        return answer(
            await frontend.submit(data, key, minimize, token.name, build, may_be_duplicate)
        )


@router.post("/campaigns", responses=gives(CampaignReceipt), openapi_extra=takes(CampaignRequest))
async def start_campaign(
    request: Request, farm: Farm, token: Submitter, key: Key = None
) -> Response:
    """Fuzz a target on workers. Each run is a job, and each failure gets a job of its own."""
    intake: Intake = request.app.state.intake
    await farm.prove(farm.coordinator.storage.require_writable())
    async with intake.body(request, MAX_CAMPAIGN_BYTES) as data:
        wanted = await asyncio.to_thread(_parse_campaign, data)
        jobs = await farm.coordinator.frontend.start_campaign(
            CampaignPlan(wanted.target, wanted.topology),
            range(wanted.seed, wanted.seed + wanted.count),
            wanted.events,
            key or uuid.uuid4().hex,
            token.name,
        )
        return answer(CampaignReceipt(jobs))


def _parse_campaign(data: bytes) -> CampaignRequest:
    try:
        wanted = msgspec.json.decode(data, type=CampaignRequest)
        check_target(wanted.target)
        check_topology(wanted.topology)
        msgspec.msgpack.encode(wanted)  # JSON has integers that MessagePack has not
    except (msgspec.DecodeError, FlawError, UnicodeError, OverflowError, RecursionError) as error:
        raise BadInputError(f"the campaign is not valid: {error}") from error
    return wanted

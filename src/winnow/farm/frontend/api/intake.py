"""Receives the bodies of requests, and bounds the memory that they take together."""

import asyncio
import math
import random
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, nullcontext

from fastapi import Request
from starlette.requests import ClientDisconnect

from winnow.farm.intake.shapes import ApiError
from winnow.trace.blocks import MAX_FILE_BYTES
from winnow.trace.errors import BadInputError

ROOM_BYTES = MAX_FILE_BYTES + 64 * 2**20
# Every request counts as at least this large, which also bounds the number of small ones.
LEAST_CHARGE_BYTES = 2 * 2**20
WAIT_FOR_ROOM_S = 1.0
# Ordinary searches come in bursts, so they have limits of their own. Urgent jobs and other uploads
# then find room, and wait behind few traces to be checked and saved.
ROOM_FOR_SEARCHES_BYTES = ROOM_BYTES - 32 * 2**20
SEARCHES_SAVED_AT_ONCE = 32  # others that have found room wait for their turn
WAIT_FOR_A_TURN_S = 8.0  # well short of the time after which a client sends its trace again
# Searches that are pushed back are asked to return one by one, at about the rate at which they can
# be saved. Thousands that each tried every few seconds would leave no time to save any.
RETURN_EVERY_S, LATEST_RETURN_S = 0.02, 30.0
# An upload that stalls for this long, or is slower than this, is dropped to free its room.
STALL_S = 10.0
SLOWEST_BYTES_PER_S = 100_000


class Intake:
    """Limits the memory that uploads take together to ROOM_BYTES.

    A request that finds no room is told to try again.
    """

    def __init__(self) -> None:
        self._room = _Room(ROOM_BYTES)
        self._room_for_searches = _Room(ROOM_FOR_SEARCHES_BYTES)
        self._turns = asyncio.Semaphore(SEARCHES_SAVED_AT_ONCE)
        self._last_return_s = -math.inf

    @asynccontextmanager
    async def body(
        self, request: Request, limit_bytes: int, *, is_an_ordinary_search: bool = False
    ) -> AsyncIterator[bytes]:
        """Gives the request's whole body, whose room stays taken until the block ends."""
        declared = request.headers.get("content-length", "")
        size_bytes = int(declared) if declared.isdecimal() else limit_bytes
        if size_bytes > limit_bytes:
            raise _too_large(limit_bytes)
        its_part = self._room_for_searches.taken if is_an_ordinary_search else nullcontext
        try:
            async with its_part(size_bytes), self._room.taken(size_bytes):
                data = b"".join([piece async for piece in receive(request, size_bytes)])
                async with self._turn_of_a_search() if is_an_ordinary_search else nullcontext():
                    yield data
        except ApiError as error:
            if error.code == "busy" and is_an_ordinary_search:
                error.retry_after_s = self._book_a_return()
            raise

    def _book_a_return(self) -> int:
        """In how many seconds the next search that is pushed back should come again."""
        now_s = asyncio.get_running_loop().time()
        if self._last_return_s - now_s > LATEST_RETURN_S:
            return round(LATEST_RETURN_S * random.uniform(0.5, 1))
        self._last_return_s = max(self._last_return_s, now_s) + RETURN_EVERY_S
        return math.ceil(self._last_return_s - now_s)

    @asynccontextmanager
    async def _turn_of_a_search(self) -> AsyncIterator[None]:
        async with _pushed_back_after(WAIT_FOR_A_TURN_S):
            await self._turns.acquire()
        try:
            yield
        finally:
            self._turns.release()


@asynccontextmanager
async def _pushed_back_after(seconds: float) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(seconds):
            yield
    except TimeoutError:
        raise ApiError("busy", "more is arriving than can be saved; try again") from None


class _Room:
    def __init__(self, size_bytes: int) -> None:
        self._free_bytes = size_bytes
        self._in_line = asyncio.Lock()
        self._was_freed = asyncio.Event()

    @asynccontextmanager
    async def taken(self, size_bytes: int) -> AsyncIterator[None]:
        size_bytes = max(size_bytes, LEAST_CHARGE_BYTES)
        # Requests get room in order of arrival, or small ones would keep a large one out.
        async with _pushed_back_after(WAIT_FOR_ROOM_S), self._in_line:
            while self._free_bytes < size_bytes:
                self._was_freed.clear()
                await self._was_freed.wait()
            self._free_bytes -= size_bytes
        try:
            yield
        finally:
            self._free_bytes += size_bytes
            self._was_freed.set()


def _too_large(limit_bytes: int) -> ApiError:
    return ApiError("too-large", f"this farm takes at most {limit_bytes:,} bytes in one request")


def check_again_after_the_body(request: Request, check: Callable[[], Awaitable[object]]) -> None:
    """Has `receive` repeat the check of the sender's token, which raises if that is not in force.

    An upload may last for most of an hour, and the token may be revoked meanwhile.
    """
    request.state.check_token = check


async def receive(request: Request, most_bytes: int) -> AsyncIterator[bytes]:
    """Gives a body piece by piece, and gives up on a sender that is too slow or sends too much."""
    loop = asyncio.get_running_loop()
    began_s, pieces, size_bytes = loop.time(), request.stream(), 0
    try:
        while True:
            earned_s = began_s + size_bytes / SLOWEST_BYTES_PER_S
            async with asyncio.timeout_at(min(earned_s, loop.time()) + STALL_S):
                piece = await anext(pieces, None)
            if piece is None:
                break
            size_bytes += len(piece)
            if size_bytes > most_bytes:
                raise _too_large(most_bytes)
            yield piece
    except ClientDisconnect:
        raise BadInputError(f"the upload was cut off after {size_bytes:,} bytes") from None
    except TimeoutError:
        # It may be this coordinator that was paused, so the sender is asked to try again.
        raise ApiError("busy", f"the upload stalled after {size_bytes:,} bytes") from None
    if check_token := getattr(request.state, "check_token", None):
        await check_token()

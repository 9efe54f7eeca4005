"""Receives the bodies of requests, and bounds the memory that they take together.

A body passes through two stages:

    arriving      for as long as its sender takes. It counts against that token's allowance, and
                  lies in memory only while a little is to spare, and else in a temporary file
    being saved   for as long as the farm takes. It is in memory, in a room that all tokens share

So a slow sender holds nothing that another token needs.
"""

import asyncio
import math
import random
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from typing import IO

from fastapi import Request
from starlette.requests import ClientDisconnect

from winnow.farm.frontend.api.allowances import Allowance, Room
from winnow.farm.intake.shapes import ApiError
from winnow.farm.records.tokens import TokenHolder
from winnow.trace.blocks import MAX_FILE_BYTES
from winnow.trace.errors import BadInputError

# Each token's bodies may take this much, and so may all those that are being saved.
ROOM_BYTES = MAX_FILE_BYTES + 64 * 2**20
ARRIVING_IN_MEMORY_BYTES = 128 * 2**20
WRITE_AT_ONCE_BYTES = 2**18
# Every request counts as at least this large, which also bounds the number of small ones.
LEAST_CHARGE_BYTES = 2 * 2**20
# A connection's own buffer holds as much as this, so such a body needs no room beyond that.
SMALL_BYTES = 2**16
WAIT_FOR_ROOM_S = 1.0
# Ordinary searches come in bursts, so they have limits of their own. Urgent jobs and other uploads
# then find room, and wait behind few traces to be checked and saved.
ROOM_FOR_SEARCHES_BYTES = ROOM_BYTES - 32 * 2**20
SEARCHES_SAVED_AT_ONCE = 32  # others that have arrived wait for their turn
WAIT_FOR_A_TURN_S = 8.0  # well short of the time after which a client sends its trace again
# Searches that are pushed back are asked to return one by one, at about the rate at which they can
# be saved. Thousands that each tried every few seconds would leave no time to save any.
RETURN_EVERY_S, LATEST_RETURN_S = 0.02, 30.0
# An upload that stalls for this long, or is slower than this, is dropped to free its room.
STALL_S = 10.0
SLOWEST_BYTES_PER_S = 100_000


class Intake:
    """A request that finds no room is told to try again."""

    def __init__(self) -> None:
        self._arriving = Allowance(ROOM_BYTES)
        self._arriving_searches = Allowance(ROOM_FOR_SEARCHES_BYTES)
        self._spare_bytes = ARRIVING_IN_MEMORY_BYTES
        self._turns = Room(SEARCHES_SAVED_AT_ONCE)
        self._being_saved = Room(ROOM_BYTES)
        self._last_return_s = -math.inf

    @asynccontextmanager
    async def body(
        self, request: Request, holder: TokenHolder, limit_bytes: int, is_an_ordinary_search: bool
    ) -> AsyncIterator[bytes]:
        """Gives the request's whole body, whose room stays taken until the block ends."""
        declared = request.headers.get("content-length", "")
        size_bytes = int(declared) if declared.isdecimal() else limit_bytes
        if size_bytes > limit_bytes:
            raise _too_large(limit_bytes)
        charge_bytes, loop = max(size_bytes, LEAST_CHARGE_BYTES), asyncio.get_running_loop()
        try:
            async with AsyncExitStack() as held:
                take = held.enter_async_context
                if is_an_ordinary_search:
                    await take(self._arriving_searches.taken(holder, charge_bytes, WAIT_FOR_ROOM_S))
                is_small = size_bytes <= SMALL_BYTES  # so that nothing keeps a revocation out
                its_room = self._arriving.taken_alone if is_small else self._arriving.taken
                await take(its_room(holder, charge_bytes, WAIT_FOR_ROOM_S))
                async with self._arrived(request, size_bytes) as (read, size_bytes):
                    give_up_s = loop.time() + WAIT_FOR_A_TURN_S
                    if is_an_ordinary_search:
                        await take(self._turns.taken(1, WAIT_FOR_A_TURN_S))
                    if not is_small:
                        await take(self._being_saved.taken(size_bytes, give_up_s - loop.time()))
                    data = await read()
                yield data
        except ApiError as error:
            if error.code == "busy" and is_an_ordinary_search:
                error.retry_after_s = self._book_a_return()
            raise

    @asynccontextmanager
    async def _arrived(
        self, request: Request, most_bytes: int
    ) -> AsyncIterator[tuple[Callable[[], Awaitable[bytes]], int]]:
        """Gives a way to read the body once it has all come, and its size."""
        if most_bytes > max(self._spare_bytes // 2, SMALL_BYTES):
            async with spooled(request, most_bytes) as file:
                size_bytes = file.tell()
                file.seek(0)
                yield lambda: asyncio.to_thread(file.read), size_bytes
            return
        self._spare_bytes -= most_bytes
        try:
            data = await whole_body(request, most_bytes)
            yield lambda: asyncio.sleep(0, data), len(data)
        finally:
            self._spare_bytes += most_bytes

    def _book_a_return(self) -> int:
        """In how many seconds the next search that is pushed back should come again."""
        now_s = asyncio.get_running_loop().time()
        if self._last_return_s - now_s > LATEST_RETURN_S:
            return round(LATEST_RETURN_S * random.uniform(0.5, 1))
        self._last_return_s = max(self._last_return_s, now_s) + RETURN_EVERY_S
        return math.ceil(self._last_return_s - now_s)


async def whole_body(request: Request, most_bytes: int) -> bytes:
    return b"".join([piece async for piece in _receive(request, most_bytes)])


@asynccontextmanager
async def spooled(request: Request, most_bytes: int) -> AsyncIterator[IO[bytes]]:
    """Gives a temporary file that holds the request's body."""
    try:
        with tempfile.NamedTemporaryFile(prefix="winnow-upload-") as file:
            unwritten = bytearray()
            async for piece in _receive(request, most_bytes):
                unwritten += piece
                if len(unwritten) >= WRITE_AT_ONCE_BYTES:
                    await asyncio.to_thread(file.write, unwritten)
                    unwritten = bytearray()
            file.write(unwritten)
            file.flush()
            yield file
    except OSError as error:
        raise ApiError("refused", f"the coordinator has no room for it: {error}") from error


def _too_large(limit_bytes: int) -> ApiError:
    return ApiError("too-large", f"this farm takes at most {limit_bytes:,} bytes in one request")


def check_again_after_the_body(request: Request, check: Callable[[], Awaitable[object]]) -> None:
    """Has the check of the sender's token repeated at the body's end. It raises if that fails.

    An upload may last for most of an hour, and the token may be revoked meanwhile.
    """
    request.state.check_token = check


async def _receive(request: Request, most_bytes: int) -> AsyncIterator[bytes]:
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

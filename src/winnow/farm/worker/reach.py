"""Notices that a worker can no longer reach the stores' blobs, while it still hears the bus.

Such a worker goes on calling its coordinator. It would hold each task through all the patience of
an upload, fail it, and take the next. So whenever a call for a blob is slow or fails, the worker
asks whether the stores answer at all. That tells a blocked port from a large file or a busy disk,
for which it is right to wait.

A machine's transfers also take turns. Each needs connections of its own, so 250 machines that each
saved 32 logs at once would bury the stores in handshakes, and then find them out of reach.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager
from pathlib import Path
from typing import Literal

from winnow.farm.storage.access.interface import Blobs, UnavailableError

logger = logging.getLogger(__name__)

ASK_EVERY_S = 1.0
# Longer than a blob server takes to restart, since a dropped task must be done again.
LOST_AFTER_S = 6.0
TRANSFERS_AT_ONCE = 4  # each way
# A transfer that takes longer lets the next one begin, so that large builds hold up no other job.
LONGEST_TURN_S = 3.0

Reach = Literal["sound", "doubtful", "lost"]


class WatchedBlobs:
    """Passes every call on to the stores, and notes those that are slow or fail."""

    def __init__(self, blobs: Blobs) -> None:
        self._blobs = blobs
        self._calls_under_way = 0
        self._has_doubt = asyncio.Event()
        self._uploads = asyncio.Semaphore(TRANSFERS_AT_ONCE)
        self._downloads = asyncio.Semaphore(TRANSFERS_AT_ONCE)

    async def watch(self, report: Callable[[Reach], None]) -> None:
        """Reports whether the stores answer, whenever that is in doubt, until it is cancelled."""
        clock = asyncio.get_running_loop().time
        while True:
            await self._has_doubt.wait()
            self._has_doubt.clear()
            began_s, is_lost = clock(), False
            while not await self._blobs.are_in_reach():
                if not is_lost and (is_lost := clock() - began_s >= LOST_AFTER_S):
                    logger.error("the blob servers do not answer, so this worker stands back")
                report("lost" if is_lost else "doubtful")
                await asyncio.sleep(ASK_EVERY_S)
            report("sound")
            await asyncio.sleep(ASK_EVERY_S)
            if self._calls_under_way:
                self._has_doubt.set()

    async def put(self, source: bytes | Path, generation: int = 0) -> str:
        async with self._turn(self._uploads):
            return await self._blobs.put(source, generation)

    async def get(self, blob_id: str) -> bytes:
        async with self._turn(self._downloads):
            return await self._blobs.get(blob_id)

    async def stream(self, blob_id: str) -> AsyncIterator[bytes]:
        with self._watching():
            async for chunk in self._blobs.stream(blob_id):
                yield chunk

    async def size_bytes(self, blob_id: str) -> int:
        async with self._turn(self._downloads):
            return await self._blobs.size_bytes(blob_id)

    async def generations(self, blob_id: str) -> set[int]:
        return await self._blobs.generations(blob_id)

    async def delete(self, blob_id: str, generation: int = 0) -> None:
        await self._blobs.delete(blob_id, generation)

    async def are_in_reach(self) -> bool:
        return await self._blobs.are_in_reach()

    @asynccontextmanager
    async def _turn(self, turns: asyncio.Semaphore) -> AsyncIterator[None]:
        await turns.acquire()
        held = [turns]

        def pass_it_on() -> None:
            if held:
                held.pop().release()

        timer = asyncio.get_running_loop().call_later(LONGEST_TURN_S, pass_it_on)
        try:
            with self._watching():
                yield
        finally:
            timer.cancel()
            pass_it_on()

    @contextmanager
    def _watching(self) -> Iterator[None]:
        timer = asyncio.get_running_loop().call_later(ASK_EVERY_S, self._has_doubt.set)
        self._calls_under_way += 1
        try:
            yield
        except UnavailableError:
            self._has_doubt.set()
            raise
        finally:
            self._calls_under_way -= 1
            timer.cancel()

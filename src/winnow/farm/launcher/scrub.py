"""Reads this store's replicas from end to end, over and over, and mends what has gone bad.

NATS checks each message as it reads it, but takes a bad one for missing, and mends nothing.
"""

import asyncio
import contextlib
import logging
import os
import time
import zlib
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

from winnow.farm.config import QUORUM, REPLICAS
from winnow.farm.launcher.blocks import blocks_in, is_good, restore
from winnow.farm.store.interface import UnavailableError
from winnow.farm.store.links import Link, first_answers
from winnow.farm.store.streams import LEDGER, Stored, Stream

# A pass runs flat out for a moment, which is all that a small store needs, and then slows down.
FLAT_OUT_S = 1.0
SHARE_OF_TIME = 0.05
LONGEST_PAUSE_S = 2.0
HEDGE_S = 1.0

logger = logging.getLogger(__name__)


@dataclass
class Findings:
    beyond_mending: bool = False  # other stores have messages that cannot be put back in place
    cache_is_bad: bool = False  # a message is mended on disk, and the server has not read it again
    lost: int = 0  # the last message of the ledger that no store in reach has


class ReplicaFiles:
    """The blocks of one running replica."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        # Held open, since NATS deletes by putting a new file in a block's place.
        self._file: BinaryIO | None = None
        self._size_bytes = 0
        self._checksum = 0
        self._turn = asyncio.Lock()

    async def restore(self, good: Stored) -> bool:
        async with self._turn:
            restored = await asyncio.to_thread(restore, self._folder, good)
            if restored:
                self.close()
            return restored

    async def newest_has_changed(self) -> bool:
        """Whether bytes that were in the newest block at the last call are different now.

        NATS serves that block from memory, so a scrub through the server never sees its damage.
        """
        async with self._turn:
            return await asyncio.to_thread(self._look_at_newest)

    def _look_at_newest(self) -> bool:
        changed = False
        if self._file is not None:
            with self._file:
                known = os.pread(self._file.fileno(), self._size_bytes, 0)
                is_in_use = os.fstat(self._file.fileno()).st_nlink > 0
            changed = is_in_use and zlib.crc32(known) != self._checksum
            self._file = None
        with contextlib.suppress(IndexError, FileNotFoundError):
            self._file = blocks_in(self._folder)[-1].open("rb")
            content = self._file.read()
            self._size_bytes, self._checksum = len(content), zlib.crc32(content)
        return changed

    def close(self) -> None:
        if self._file is not None:
            self._file.close()
            self._file = None


class Scrub:
    """Of one replica, through the server."""

    def __init__(self, stream: Stream, own: Link, files: ReplicaFiles) -> None:
        self._stream = stream
        self._own = own
        self._files = files
        self._others = [link for link in stream.links if link is not own]
        self._all = f"{stream.name}.>"
        self._end = 0  # the barrier at which this pass ends

    async def one_pass(self) -> AsyncIterator[Findings]:
        """Tells of trouble as it is found. May raise StoreError or NoAnswerError."""
        mended = []
        async for gap in self._gaps():
            start = gap.start
            while start < gap.stop:
                copy = await self._first_elsewhere(start)
                # Nothing at all, not even the barrier: they all stumble on the same message.
                found_at = min(copy.sequence, gap.stop) if copy else start + 1
                # Among blobs, a gap that every store has is a deletion. The ledger has none.
                if found_at > start and self._stream.name == LEDGER:
                    yield Findings(lost=found_at - 1)
                start = found_at
                if copy and found_at < gap.stop:
                    start += 1
                    if is_good(copy) and await self._files.restore(copy):
                        logger.warning("mended message %d of %s", copy.sequence, self._stream.name)
                        mended.append(copy.sequence)
                    elif await self._is_really_missing(copy.sequence):
                        yield Findings(beyond_mending=True)
        for sequence in mended:
            if not await self._stream.message(self._own, sequence):
                yield Findings(cache_is_bad=True)

    async def _gaps(self) -> AsyncIterator[range]:
        """The runs of sequence numbers under which this replica has nothing good."""
        self._end = await self._stream.barrier()
        await self._stream.wait_for(self._own, self._end)
        began_s = time.monotonic()
        start = expected = 1
        while start <= self._end:
            asked_s = time.monotonic()
            batch = await self._stream.batch(self._own, self._all, start)
            for stored in filter(is_good, batch):
                if stored.sequence > expected:
                    yield range(expected, stored.sequence)
                expected = stored.sequence + 1
            # The barrier is there to be found, so an empty batch has run into a bad message.
            start = batch[-1].sequence + 1 if batch else start + 1
            if asked_s - began_s > FLAT_OUT_S:
                # Asking the others about gaps counts too: retention leaves one for every trace.
                busy_s = time.monotonic() - asked_s
                await asyncio.sleep(min(busy_s / SHARE_OF_TIME, LONGEST_PAUSE_S))

    async def _first_elsewhere(self, start: int) -> Stored | None:
        async def ask(link: Link) -> Stored | None:
            await self._stream.wait_for(link, self._end)
            return await self._stream.next_message(link, self._all, start)

        answers = await first_answers(self._others, ask, REPLICAS, HEDGE_S)
        if len(answers) < QUORUM - 1:
            raise UnavailableError("too few stores answer to tell what is lost")
        return min(filter(None, answers), key=lambda stored: stored.sequence, default=None)

    async def _is_really_missing(self, sequence: int) -> bool:
        """Our server may have had a bad moment, or retention may have just deleted the message."""
        own_copy = await self._stream.message(self._own, sequence)
        if own_copy is not None and is_good(own_copy):
            return False
        barrier = await self._stream.barrier()

        async def ask(link: Link) -> Stored | None:
            await self._stream.wait_for(link, barrier)
            return await self._stream.message(link, sequence)

        copies = await first_answers(self._others, ask, REPLICAS, HEDGE_S)
        return any(is_good(copy) for copy in copies if copy)

"""Reads this store's replicas from end to end, over and over, to find what NATS has lost.

NATS checks each message as it reads it, but takes a bad one for missing, and mends nothing.
"""

import asyncio
import logging
import time
from collections.abc import AsyncIterator

from winnow.farm.config import QUORUM, REPLICAS
from winnow.farm.store import blobs
from winnow.farm.store.interface import UnavailableError
from winnow.farm.store.ledger import LOG_PREFIX, Record
from winnow.farm.store.links import Link, first_answers
from winnow.farm.store.streams import Stored, Stream

# A pass runs flat out for a moment, which is all that a small store needs, and then slows down.
FLAT_OUT_S = 1.0
SHARE_OF_TIME = 0.05

logger = logging.getLogger(__name__)


class Scrub:
    """One pass over one replica. It may raise StoreError or NoAnswerError, and be tried again."""

    def __init__(self, stream: Stream, own: Link) -> None:
        self._stream = stream
        self._own = own
        self._others = [link for link in stream.links if link is not own]
        self._all = f"{stream.name}.>"

    async def last_lost(self, hole: range) -> int:
        """The last message in the hole that no other store has either, or 0."""
        barrier = await self._stream.barrier()
        missing = set(hole)

        async def search(link: Link) -> None:
            await self._stream.wait_for(link, barrier)
            start = hole.start
            while missing and start < hole.stop:
                batch = await self._stream.batch(link, self._all, start)
                missing.difference_update(stored.sequence for stored in batch if _is_good(stored))
                start = batch[-1].sequence + 1 if batch else start + 1

        answers = await first_answers(self._others, search, REPLICAS, blobs.HEDGE_S)
        if missing and len(answers) < QUORUM - 1:
            raise UnavailableError("too few stores answer to tell what is lost")
        return max(missing, default=0)

    async def mend_blobs(self) -> None:
        """A gap is a deletion unless another store has a message there."""
        async for gap in self.gaps():
            start = gap.start
            while start < gap.stop:
                found = await self._first_elsewhere(start)
                if found is None or found.sequence >= gap.stop:
                    break
                await self._mend(found.sequence)
                start = found.sequence + 1

    async def gaps(self) -> AsyncIterator[range]:
        """The runs of sequence numbers under which this replica has nothing good.

        Nothing is deleted from the ledger, so there each of them is damage.
        """
        end = await self._stream.barrier()
        await self._stream.wait_for(self._own, end)
        began_s = time.monotonic()
        start = expected = 1
        while start <= end:
            asked_s = time.monotonic()
            batch = await self._stream.batch(self._own, self._all, start)
            for stored in filter(_is_good, batch):
                if stored.sequence > expected:
                    yield range(expected, stored.sequence)
                expected = stored.sequence + 1
            # The barrier is there to be found, so an empty batch has run into a bad message.
            start = batch[-1].sequence + 1 if batch else start + 1
            if asked_s - began_s > FLAT_OUT_S:
                await asyncio.sleep(min((time.monotonic() - asked_s) / SHARE_OF_TIME, 2))

    async def _first_elsewhere(self, start: int) -> Stored | None:
        async def ask(link: Link) -> Stored | None:
            return await self._stream.next_message(link, self._all, start)

        answers = await first_answers(self._others, ask, REPLICAS, blobs.HEDGE_S)
        return min(filter(None, answers), key=lambda stored: stored.sequence, default=None)

    async def _mend(self, sequence: int) -> None:
        """Writes the piece anew, to all five, and then removes the message that went bad."""
        barrier = await self._stream.barrier()

        async def ask(link: Link) -> Stored | None:
            # A store that is behind may still hold what retention has just deleted.
            await self._stream.wait_for(link, barrier)
            return await self._stream.message(link, sequence)

        answers = await first_answers(self._others, ask, REPLICAS, blobs.HEDGE_S)
        copy = next(filter(_is_good, filter(None, answers)), None)
        if copy is None:
            return
        if copy.data:
            await blobs.write_piece(self._stream, copy.subject, copy.data)
        logger.warning("mended message %d of %s from a good copy", sequence, self._stream.name)
        await self._stream.remove(sequence)


def _is_good(stored: Stored) -> bool:
    if stored.subject.endswith(".barrier"):
        return not stored.data
    if stored.subject.startswith(LOG_PREFIX):
        return Record.decode(stored.data) is not None
    return blobs.is_good(stored)

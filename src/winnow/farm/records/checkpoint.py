"""Lets a coordinator start from the latest record of each job, and not from all ever written.

A *checkpoint* is a blob with those records as they stood at one version of the ledger. It is worked
out from the checkpoint before and from the ledger, which stays complete. So if it is lost or out of
reach, a coordinator only takes longer to start.
"""

import asyncio
import logging
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import islice

import msgspec
import zstandard
from msgspec import Struct

from winnow.farm.model.jobs import Job
from winnow.farm.records.catalog import ARCHIVED, PAGE, JobRow
from winnow.farm.records.readable import UNREADABLE
from winnow.farm.storage.access.interface import (
    EMPTY,
    Append,
    ConflictError,
    Storage,
    StoreError,
    UnavailableError,
)

logger = logging.getLogger(__name__)

LOG = "checkpoint"
# A new checkpoint is made once so many records have been written since the last, and adds at most
# the second number. To read the first number from the ledger takes a coordinator about 3 s.
RECORDS_BETWEEN = (20_000, 60_000)
_ROWS_IN_A_PIECE = 500


class _Pointer(Struct, frozen=True):
    blob: str
    up_to: int  # the version of the ledger


class _Checkpoint(Struct, frozen=True):
    unix_s: float  # makes it a blob of its own, which the deletion of no other can touch
    pieces: list[bytes]  # of compressed rows, in the order in which they were written


_job_decoder = msgspec.json.Decoder(Job)
_rows_decoder = msgspec.msgpack.Decoder(list[JobRow])


async def load_checkpoint(storage: Storage) -> tuple[Iterator[list[JobRow]], int]:
    """The rows of the latest checkpoint piece by piece, and the ledger's version at that time."""
    pointer, _ = await _read_pointer(storage)
    if pointer:
        try:
            return _rows_in(await storage.blobs.get(pointer.blob)), pointer.up_to
        except StoreError as error:
            logger.warning("the whole ledger must be read, for want of its checkpoint: %s", error)
    return iter([]), EMPTY


class Checkpointer:
    """Makes a new checkpoint whenever one is due. Two coordinators may safely do so at once."""

    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        self._pointer: _Pointer | None = None
        self._since: list[Append] = []  # the records that have been written since that one

    async def catch_up(self) -> None:
        while await self._make_one():
            pass

    async def _make_one(self) -> bool:
        ledger, blobs = self._storage.ledger, self._storage.blobs
        pointer, version = await _read_pointer(self._storage)
        if pointer != self._pointer:
            self._pointer, self._since = pointer, []
        after = self._since[-1].version if self._since else pointer.up_to if pointer else EMPTY
        while len(self._since) < RECORDS_BETWEEN[1]:
            page = await ledger.read("job.*", after, PAGE)
            self._since, after = [*self._since, *page.appends], page.version
            if len(page.appends) < PAGE:
                break
        if len(self._since) < RECORDS_BETWEEN[0]:
            return False
        try:
            earlier = _rows_in(await blobs.get(pointer.blob)) if pointer else iter([])
        except UnavailableError:
            raise
        except StoreError:  # it is lost, so the next is made from the ledger's start
            await ledger.append(LOG, [b"null"], version, keep_up_to=EMPTY)
            return True
        data = await asyncio.to_thread(_encode, _latest(earlier, self._since), ledger.unix_s())
        made = _Pointer(await blobs.put(data), after)
        unused = pointer
        try:
            await ledger.append(LOG, [msgspec.json.encode(made)], version, keep_up_to=EMPTY)
        except ConflictError:
            unused = made
        if unused:
            with suppress(StoreError):
                await blobs.delete(unused.blob)
        return True


async def _read_pointer(storage: Storage) -> tuple[_Pointer | None, int]:
    page = await storage.ledger.read(LOG)
    latest = page.entries[-1] if page.appends else b"null"
    return msgspec.json.decode(latest, type=_Pointer | None), page.version


def _rows_in(data: bytes) -> Iterator[list[JobRow]]:
    for piece in msgspec.msgpack.decode(data, type=_Checkpoint).pieces:
        yield _rows_decoder.decode(zstandard.decompress(piece))


def _latest(earlier: Iterable[list[JobRow]], since: list[Append]) -> Iterator[JobRow]:
    """Yields the rows of both that no later one replaces.

    A record that cannot be read replaces none, since it is salvaged with the help of those.
    """
    rows = [*map(JobRow.of, since)]
    replaced_before = {row.job: row.last for row in rows if _stands_alone(row.record)}
    first = {row.job: row.first for row in reversed(rows)}
    for piece in earlier:
        for row in piece:
            if row.job in first:
                first[row.job] = row.first
            if row.job not in replaced_before:
                yield row
    for row in rows:
        if row.last >= replaced_before.get(row.job, EMPTY) and not row.record.startswith(ARCHIVED):
            yield row._replace(first=first[row.job])


def _stands_alone(record: bytes) -> bool:
    try:
        return record.startswith(ARCHIVED) or bool(_job_decoder.decode(record))
    except UNREADABLE:
        return False


def _encode(rows: Iterator[JobRow], unix_s: float) -> bytes:
    pieces = []
    while piece := list(islice(rows, _ROWS_IN_A_PIECE)):
        pieces.append(zstandard.compress(msgspec.msgpack.encode(piece)))
    return msgspec.msgpack.encode(_Checkpoint(unix_s, pieces))

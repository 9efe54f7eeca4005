"""Which traces the farm has acknowledged, and the deletion of old ones.

Each trace has a log in the ledger. Deleting a blob is no compare-and-set, so it is announced there
first, and a trace that is on its way out is not acknowledged again until the deletion is over.
"""

import asyncio
import time

import msgspec
from msgspec import Struct

from winnow.farm.catalog import Catalog, append_settled
from winnow.farm.store.interface import EMPTY, Append, ConflictError, Storage, UnavailableError

# A deletion is sent within the first of these after it is announced, or never. If its end is not
# recorded, it is taken to be over after the second.
DELETE_WITHIN_S = 30.0
DELETION_OVER_S = 3600.0
SWEEP_AT_ONCE = 50_000


class Saved(Struct, frozen=True, tag=True):
    unix_s: float
    by: str
    # A replay's log or a result may be the very blob that some job's result consists of.
    is_kept_for_good: bool


class Deleting(Struct, frozen=True, tag=True):
    unix_s: float


class Deleted(Struct, frozen=True, tag=True):
    unix_s: float


Mark = Saved | Deleting | Deleted

_decoder: msgspec.json.Decoder[Mark] = msgspec.json.Decoder(Mark)


class Shelf:
    def __init__(self, storage: Storage, catalog: Catalog) -> None:
        self._storage = storage
        self._catalog = catalog
        self._swept = EMPTY
        self._in_use: list[Append] = []

    async def latest_mark(self, trace: str) -> tuple[Mark | None, int]:
        page = await self._storage.ledger.read(f"trace.{trace}")
        return (_decoder.decode(page.entries[-1]) if page.appends else None), page.version

    async def register(self, trace: str, data: bytes, saved: Saved) -> None:
        """Records a trace whose blob has just been put."""
        version = EMPTY
        while True:
            try:
                await self._mark(trace, saved, version)
            except ConflictError:
                mark, version = await self.latest_mark(trace)
            else:
                return
            if isinstance(mark, Deleting) and time.time() - mark.unix_s < DELETION_OVER_S:
                raise UnavailableError("an expired copy of this trace is being deleted; try later")
            # Whatever the last mark says, a deletion may have come between it and our put.
            await self._storage.blobs.put(data)

    async def sweep(self, older_than_unix_s: float) -> int:
        """Deletes the traces that were last submitted before then, but none that a job needs."""
        page = await self._storage.ledger.read("trace.*", self._swept, SWEEP_AT_ONCE)
        await self._catalog.refresh()
        due, swept = list(self._in_use), self._swept
        for append in page.appends:
            mark = _decoder.decode(append.entries[-1])
            if isinstance(mark, Saved) and mark.unix_s >= older_than_unix_s:
                break
            swept = append.version
            if isinstance(mark, Saved) and not mark.is_kept_for_good:
                due.append(append)
        in_use, deleted = [], 0
        for append in due:
            trace = append.log.removeprefix("trace.")
            if self._catalog.is_in_use(trace):
                in_use.append(append)
            else:
                deleted += await self._delete(trace, append.version)
        self._in_use, self._swept = in_use, swept
        return deleted

    async def _delete(self, trace: str, version: int) -> bool:
        loop = asyncio.get_running_loop()
        began_s = loop.time()
        try:
            version = await self._mark(trace, Deleting(time.time()), version)
        except ConflictError:
            return False  # it was submitted again, or another coordinator was quicker
        if loop.time() - began_s > DELETE_WITHIN_S:
            return False
        await self._storage.blobs.delete(trace)
        await self._mark(trace, Deleted(time.time()), version)
        return True

    async def _mark(self, trace: str, mark: Mark, after: int) -> int:
        entry = msgspec.json.encode(mark)
        return await append_settled(self._storage.ledger, f"trace.{trace}", entry, after)

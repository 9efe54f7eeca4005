"""Which traces the farm has acknowledged, and the deletion of old ones.

Each trace has a log in the ledger. Deleting a blob is no compare-and-set, and the same bytes may be
submitted again at any moment. So each deletion ends one *generation* of the trace:

    Saved 0       acknowledged
    Deleting 0    past the retention. Only now may generation 0 be deleted from the stores
    Saved 1       submitted again, and put as generation 1 before this was written

However late the deletion of generation 0 reaches a store, it cannot touch generation 1. No clock is
involved in that, and a trace's age goes by the farm's time at both ends. A trace's build is a
blob of its own, which other traces and results share, and stays.
"""

import msgspec
from msgspec import Struct

from winnow.farm.records.catalog import Catalog, append_settled
from winnow.farm.store.interface import EMPTY, Append, ConflictError, Storage

SWEEP_AT_ONCE = 50_000


class Saved(Struct, frozen=True, tag=True):
    unix_s: float
    by: str
    # A replay's log or a result may be the very blob that some job's result consists of.
    is_kept_for_good: bool
    generation: int = 0


class Deleting(Struct, frozen=True, tag=True):
    unix_s: float
    generation: int


class Deleted(Struct, frozen=True, tag=True):
    unix_s: float
    generation: int


Mark = Saved | Deleting | Deleted

_decoder: msgspec.json.Decoder[Mark] = msgspec.json.Decoder(Mark)


class TraceRegistry:
    def __init__(self, storage: Storage, catalog: Catalog) -> None:
        self._storage = storage
        self._catalog = catalog
        self._swept = EMPTY
        self._in_use: list[Append] = []

    async def latest_mark(self, trace: str) -> tuple[Mark | None, int]:
        page = await self._storage.ledger.read(f"trace.{trace}")
        return (_decoder.decode(page.entries[-1]) if page.appends else None), page.version

    async def register(self, trace: str, data: bytes, saved: Saved) -> None:
        """Records a trace whose blob has just been put, as generation 0."""
        version = EMPTY
        while True:
            try:
                await self._mark(trace, saved, version)
            except ConflictError:
                mark, version = await self.latest_mark(trace)
            else:
                return
            assert mark is not None
            generation = mark.generation if isinstance(mark, Saved) else mark.generation + 1
            if generation != saved.generation:
                await self._storage.blobs.put(data, generation)
                saved = msgspec.structs.replace(saved, generation=generation)

    async def sweep(self, older_than_unix_s: float) -> int:
        """Deletes the traces that were last submitted before then, but none that a job needs."""
        page = await self._storage.ledger.read("trace.*", self._swept, SWEEP_AT_ONCE)
        await self._catalog.refresh()
        due, swept = {append.log: append for append in self._in_use}, self._swept
        for append in page.appends:
            mark = _decoder.decode(append.entries[-1])
            if isinstance(mark, Saved) and mark.unix_s >= older_than_unix_s:
                break
            swept = append.version
            due[append.log] = append
            if isinstance(mark, Deleted) or (isinstance(mark, Saved) and mark.is_kept_for_good):
                del due[append.log]
        in_use, deleted = [], 0
        for log, append in due.items():
            trace = log.removeprefix("trace.")
            if self._catalog.is_in_use(trace):
                in_use.append(append)
            else:
                deleted += await self._delete(trace, append)
        self._in_use, self._swept = in_use, swept
        return deleted

    async def _delete(self, trace: str, latest: Append) -> bool:
        """`latest` is a Saved, or a Deleting whose writer may have died."""
        generation = _decoder.decode(latest.entries[-1]).generation
        try:
            version = await self._mark(
                trace, Deleting(self._storage.ledger.unix_s(), generation), latest.version
            )
            # Whoever submitted it again put generation 0 first, before it knew better.
            for each in range(generation + 1):
                await self._storage.blobs.delete(trace, each)
            await self._mark(trace, Deleted(self._storage.ledger.unix_s(), generation), version)
        except ConflictError:
            return False  # it was submitted again, or another coordinator was quicker
        return True

    async def _mark(self, trace: str, mark: Mark, after: int) -> int:
        entry = msgspec.json.encode(mark)
        return await append_settled(self._storage.ledger, f"trace.{trace}", entry, after)

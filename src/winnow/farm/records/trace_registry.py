"""Which traces the farm has acknowledged, and the deletion of old ones.

Each trace has a log of its own on the stores. Deleting the trace's file is no compare-and-set, and
the same bytes may be submitted again at any moment. So each deletion ends one *generation* of the
trace:

    Saved 0       acknowledged
    Deleting 0    past the retention. Only now may generation 0 be deleted from the stores
    Saved 1       submitted again, and put as generation 1 before this was written

However late the deletion of generation 0 reaches a store, it cannot touch generation 1, and no
clock is involved in that. Only a trace's age depends on a clock, which is the farm's own
(store/clock.py). A large build is a file of its own that other traces and results share, and is
never deleted.
"""

import msgspec
from msgspec import Struct

from winnow.farm.records.catalog import Catalog, append_settled
from winnow.farm.store.interface import EMPTY, Append, ConflictError, Storage

SWEEP_AT_ONCE = 50_000


class Saved(Struct, frozen=True, tag=True):
    unix_s: float
    by: str
    # Set for a result or a replay's log that a user submits. A job's result may be the same blob.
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
        self._swept = EMPTY  # the version of the ledger up to which traces have been dealt with
        self._in_use: list[Append] = []  # old traces that jobs still needed at the last sweep

    async def latest_mark(self, trace: str) -> tuple[Mark | None, int]:
        """The latest record of whether a trace is saved or deleted, or None, and the version of its
        log.
        """
        page = await self._storage.ledger.read(f"trace.{trace}")
        return (_decoder.decode(page.entries[-1]) if page.appends else None), page.version

    async def register(self, trace: str, data: bytes, saved: Saved) -> None:
        """Records that a trace has been saved on the stores.

        If the same trace was deleted before, its file is saved again under a higher generation
        number, so that a deletion which is still on its way cannot remove it.
        """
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
        """Deletes the traces last submitted before `older_than_unix_s` that no job needs.

        Returns how many.
        """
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
        """Deletes a trace from the stores. It records that before and after, in case of a crash
        between.

        `latest` is the last entry of the trace's log. Returns False if that log has changed since,
        as when the trace was submitted again.
        """
        generation = _decoder.decode(latest.entries[-1]).generation
        try:
            version = await self._mark(
                trace, Deleting(self._storage.ledger.unix_s(), generation), latest.version
            )
            # Every submission first saves generation 0, so the earlier ones may be there again.
            for each in range(generation + 1):
                await self._storage.blobs.delete(trace, each)
            await self._mark(trace, Deleted(self._storage.ledger.unix_s(), generation), version)
        except ConflictError:
            return False  # it was submitted again, or another coordinator was quicker
        return True

    async def _mark(self, trace: str, mark: Mark, after: int) -> int:
        entry = msgspec.json.encode(mark)
        return await append_settled(self._storage.ledger, f"trace.{trace}", entry, after)

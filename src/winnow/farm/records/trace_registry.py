"""Which traces the farm has acknowledged, and the deletion of old ones.

Each trace has a log of its own on the stores. Deleting the trace's file is no compare-and-set, and
the same bytes may be submitted again at any moment. So each deletion ends one *generation* of the
trace:

    Saved 0       acknowledged
    Deleting 0    past the retention. Only now may generation 0 be deleted from the stores
    Saved 1       submitted again, and put as generation 1 before this was written

However late the deletion of generation 0 reaches a store, it cannot touch generation 1, and no
clock is involved in that. Only a trace's age depends on a clock, which is the farm's own
(storage/access/clock.py). A large build is a file of its own that other traces and results share,
and is never deleted.

On a farm that has been restored, these numbers count from the restore's base
(storage/access/restores.py).
"""

import contextlib
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec import Struct

from winnow.farm.model.teams import DEFAULT_TEAM
from winnow.farm.records.catalog import Catalog, append_settled
from winnow.farm.storage.access.interface import (
    EMPTY,
    Append,
    ConflictError,
    Storage,
    UnavailableError,
)
from winnow.farm.storage.access.restores import GENERATIONS_OF_A_BASE
from winnow.trace.file import is_trace_file

NO_TEAM = ""  # which is no team's name
SWEEP_AT_ONCE = 50_000
# This log's last entry says how far the sweeps have got, for a coordinator that has just started.
CURSOR_LOG = "retention"
MOST_IN_USE_IN_A_CURSOR = 2000


class Saved(Struct, frozen=True, tag=True):
    unix_s: float
    by: str
    # Set for a result or a replay's log that a user submits. A job's result may be the same blob.
    is_kept_for_good: bool
    generation: int = 0
    team: str = DEFAULT_TEAM


class Deleting(Struct, frozen=True, tag=True):
    unix_s: float
    generation: int


class Deleted(Struct, frozen=True, tag=True):
    unix_s: float
    generation: int


class _SweepCursor(Struct, frozen=True):
    swept: int = EMPTY  # the version of the ledger up to which traces have been dealt with
    in_use: tuple[Append, ...] = ()  # the marks of old traces that were still needed


Mark = Saved | Deleting | Deleted

_decoder: msgspec.json.Decoder[Mark] = msgspec.json.Decoder(Mark)


def _is_young(mark: Mark, older_than_unix_s: float) -> bool:
    return isinstance(mark, Saved) and mark.unix_s >= older_than_unix_s


class TraceRegistry:
    def __init__(self, storage: Storage, catalog: Catalog) -> None:
        self._storage = storage
        self._catalog = catalog
        self._cursor = self._saved_cursor = _SweepCursor()
        self._cursor_version = EMPTY

    async def put(self, data: bytes | Path, generation: int = 0) -> None:
        """Saves a trace's file where no deletion from before a restore can reach it."""
        await self._storage.blobs.put(data, (await self._storage.bases())[-1] + generation)

    async def latest_mark(self, trace: str) -> tuple[Mark | None, int]:
        """The latest record of whether a trace is saved or deleted, or None, and the version of its
        log.
        """
        page = await self._storage.ledger.read(f"trace.{trace}")
        return (_decoder.decode(page.entries[-1]) if page.appends else None), page.version

    async def register(self, trace: str, data: bytes | Path, saved: Saved) -> None:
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
                await self.put(data, generation)
                saved = msgspec.structs.replace(saved, generation=generation)

    async def put_back(self, blob: str, path: Path, by: str) -> None:
        """Saves a file of a backup again. If it is a trace that this farm has deleted or has never
        had, it is acknowledged too, but in the name of no team.
        """
        await self.put(path)
        if is_trace_file(path) and not isinstance((await self.latest_mark(blob))[0], Saved):
            saved = Saved(self._storage.ledger.unix_s(), by, is_kept_for_good=True, team=NO_TEAM)
            await self.register(blob, path, saved)

    async def hold(self, trace: str) -> bool:
        """Makes a trace young again for a new job, and returns False if it is too late for that.

        A sweep that has already looked for jobs then meets a conflict, and leaves the trace alone.
        """
        while True:
            mark, version = await self.latest_mark(trace)
            if not isinstance(mark, Saved):
                return mark is None  # results and logs have no marks, and are never deleted
            if mark.is_kept_for_good:
                return True
            young = msgspec.structs.replace(mark, unix_s=self._storage.ledger.unix_s())
            with contextlib.suppress(ConflictError):
                await self._mark(trace, young, version)
                return True

    async def sweep(
        self, older_than_unix_s: float, is_kept: Callable[[str], bool] = lambda trace: False
    ) -> int:
        """Deletes the traces last submitted before `older_than_unix_s` that no job needs, but for
        those of which `is_kept` is true.

        Returns how many.
        """
        deleted, has_more = 0, True
        while has_more:
            await self._read_cursor()
            # A ledger that was taken back has forgotten which traces were submitted again, or came
            # to be needed. So every trace counts as submitted at that time.
            if self._storage.ledger.taken_back_unix_s() >= older_than_unix_s:
                break
            count, has_more = await self._sweep_a_page(older_than_unix_s, is_kept)
            deleted += count
            await self._save_cursor()
        return deleted

    async def delete_for_good(self, blob: str) -> None:
        """Deletes a blob that has no marks since nobody can submit it again, such as a pack.

        The caller must have recorded the deletion in the ledger.
        """
        bases, doomed = await self._storage.bases(), {0}
        with contextlib.suppress(UnavailableError):
            held = await self._storage.blobs.generations(blob)
            doomed.update(each for each in held if each - each % GENERATIONS_OF_A_BASE in bases)
        for generation in sorted({*doomed, bases[-1]}):
            await self._storage.blobs.delete(blob, generation)

    async def disown_unless_saved(self, blob: str) -> bool:
        """Records that a blob which is no acknowledged trace is about to be deleted.

        Returns False if it is one, or becomes one. A submission that comes later saves it again.
        It writes no `Deleting`. After a crash a sweep would finish that deletion weeks later, when
        the same bytes may have been saved as a build, which leaves no mark.
        """
        mark, version = await self.latest_mark(blob)
        if isinstance(mark, Saved):
            return False
        deleted = Deleted(self._storage.ledger.unix_s(), mark.generation if mark else 0)
        try:
            await self._mark(blob, deleted, version)
        except ConflictError:
            return False
        return True

    async def _read_cursor(self) -> None:
        page = await self._storage.ledger.read(CURSOR_LOG, self._cursor_version)
        self._cursor_version = page.version
        if page.appends:
            self._saved_cursor = msgspec.json.decode(page.entries[-1], type=_SweepCursor)
            self._cursor = max(self._cursor, self._saved_cursor, key=lambda cursor: cursor.swept)

    async def _save_cursor(self) -> None:
        cursor, most = self._cursor, MOST_IN_USE_IN_A_CURSOR
        if len(cursor.in_use) > most:
            in_order = sorted(cursor.in_use, key=lambda append: append.version)
            cursor = _SweepCursor(in_order[most].version - 1, tuple(in_order[:most]))
        if cursor.swept > self._saved_cursor.swept:
            entry, after = msgspec.json.encode(cursor), self._cursor_version
            with contextlib.suppress(ConflictError):
                await self._storage.ledger.append(CURSOR_LOG, [entry], after, keep_up_to=EMPTY)

    async def _sweep_a_page(
        self, older_than_unix_s: float, is_kept: Callable[[str], bool]
    ) -> tuple[int, bool]:
        """Returns how many traces it deleted, and whether the next page may have more."""
        page = await self._storage.ledger.read("trace.*", self._cursor.swept, SWEEP_AT_ONCE)
        await self._catalog.refresh()
        due, swept = {append.log: append for append in self._cursor.in_use}, self._cursor.swept
        for append in page.appends:
            mark = _decoder.decode(append.entries[-1])
            if _is_young(mark, older_than_unix_s):
                break
            swept = append.version
            due[append.log] = append
            if isinstance(mark, Deleted) or (isinstance(mark, Saved) and mark.is_kept_for_good):
                del due[append.log]
        in_use, deleted = [], 0
        for log, append in due.items():
            trace = log.removeprefix("trace.")
            # The retention may have been raised since the cursor passed this trace.
            mark = _decoder.decode(append.entries[-1])
            is_young = _is_young(mark, older_than_unix_s) or self._may_await_its_check(mark)
            if is_young or self._catalog.is_in_use(trace) or is_kept(trace):
                in_use.append(append)
            else:
                deleted += await self._delete(trace, append)
        self._cursor = _SweepCursor(swept, tuple(in_use))
        return deleted, len(page.appends) == SWEEP_AT_ONCE and swept == page.version

    def _may_await_its_check(self, mark: Mark) -> bool:
        """A clean run's trace is replayed on another machine before its campaign ends."""
        if not (isinstance(mark, Saved) and mark.by.startswith("campaign ")):
            return False
        campaign = self._catalog.get(mark.by.removeprefix("campaign "))
        return campaign is not None and campaign.is_open

    async def _delete(self, trace: str, latest: Append) -> bool:
        """Deletes a trace from the stores. It records that before and after, in case of a crash
        between.

        `latest` is the last entry of the trace's log. Returns False if that log has changed since,
        as when the trace was submitted again.
        """
        marked = _decoder.decode(latest.entries[-1]).generation
        generation, doomed = await self._generations_of(trace, marked)
        try:
            version = await self._mark(
                trace, Deleting(self._storage.ledger.unix_s(), generation), latest.version
            )
            for each in doomed:
                await self._storage.blobs.delete(trace, each)
            await self._mark(trace, Deleted(self._storage.ledger.unix_s(), generation), version)
        except ConflictError:
            return False  # it was submitted again, or another coordinator was quicker
        return True

    async def _generations_of(self, trace: str, generation: int) -> tuple[int, list[int]]:
        """The generation that a deletion ends, given the mark's, and all that it must delete."""
        bases = await self._storage.bases()
        doomed = {0}  # as which a worker saves what it has found
        # A copy that was saved past a tombstone has a later generation than the ledger says. If the
        # stores cannot tell, such a copy stays, and only wastes room.
        with contextlib.suppress(UnavailableError):
            for each in await self._storage.blobs.generations(trace):
                count = each % GENERATIONS_OF_A_BASE
                if each - count in bases:  # or else a restore that is under way may have saved it
                    doomed.add(each)
                    generation = max(generation, count)
        # Every submission first saves the lowest, so the earlier ones may be there again.
        doomed.update(range(bases[-1], bases[-1] + generation + 1))
        return generation, sorted(doomed)

    async def _mark(self, trace: str, mark: Mark, after: int) -> int:
        entry = msgspec.json.encode(mark)
        return await append_settled(self._storage.ledger, f"trace.{trace}", entry, after)

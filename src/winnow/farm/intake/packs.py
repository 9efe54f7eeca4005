"""What any coordinator does with packs: it finds traces in them and deletes them.

The id of a packed trace says where it lies, so the farm needs no index of them:

    4f2a9c0b1d3e5f708192-1041-9b1c44e07a3d2f6e    its night, its entry in that night's log, and
                                                  the start of the hash of its bytes
"""

import asyncio
import math
import re
from collections.abc import AsyncGenerator, Callable, Collection
from contextlib import suppress

from msgspec.structs import replace

from winnow.farm.intake.desk import Frontend
from winnow.farm.model.ids import PACKED_ID
from winnow.farm.model.jobs import Job, NotFoundError
from winnow.farm.packs.counts import read_counts
from winnow.farm.packs.file import traces_in
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.night_log import NightLog, PackSaved
from winnow.farm.storage.access.interface import DamagedError, NoSuchBlobError, Storage, StoreError
from winnow.trace.errors import BadInputError
from winnow.trace.hashing import blob_id

# A night's first failures each get a job, since a person may well look at every one of so few.
FAILURES_BEFORE_PACKS = 50
# The class that takes all further failures of a night that has too many classes to count apart.
OTHERS = "others"

_ID_DIGITS = 16
_DELETE_AT_ONCE = 16
_SKEW_S = 3600.0  # between the farm's clock and that of a worker, which dates its traces


def packed_id(night: str, entry: int, trace: str) -> str:
    return f"{night}-{entry}-{trace[:_ID_DIGITS]}"


class Packs:
    def __init__(
        self,
        storage: Storage,
        catalog: Catalog,
        frontend: Frontend,
        log_of: Callable[[str], NightLog],
    ) -> None:
        self.failures_before_packs: float = FAILURES_BEFORE_PACKS
        self._storage = storage
        self._catalog = catalog
        self._frontend = frontend
        self._log_of = log_of
        frontend.is_in_a_pack = self._has_trace_of

    def are_wanted_for(self, job_id: str) -> bool:
        """Whether workers should put this job's further failures into packs."""
        job = self._catalog.get(job_id)
        is_timed = job is not None and job.night is not None and job.night.is_timed
        return is_timed and self._catalog.count_found_by(job_id) >= self.failures_before_packs

    async def has(self, job_id: str, trace: str) -> bool:
        """Whether a pack of this job has the trace, which must then not count by itself too."""
        await self._catalog.refresh()
        return self.are_wanted_for(job_id) and await self._has_packed(job_id, trace)

    async def _has_packed(self, night: str, trace: str) -> bool:
        log = self._log_of(night)
        await log.refresh()
        await log.index()
        return log.is_known_to_have(trace)

    async def _has_trace_of(self, job: Job) -> bool:
        """Whether a night has packed the trace that a user submits. It only serves the counts, so
        an error of the stores must not refuse that trace.
        """
        for night in self._catalog.nights():
            if not (night.night and night.night.has_packs and night.build and job.build):
                continue
            is_alike = (night.team, night.build.digest) == (job.team, job.build.digest)
            began_unix_s, ended_unix_s = night.submitted_unix_s, night.ended_unix_s or math.inf
            at_unix_s = job.recorded_unix_s or began_unix_s
            if is_alike and began_unix_s - _SKEW_S < at_unix_s < ended_unix_s + _SKEW_S:
                with suppress(StoreError):
                    if await self._has_packed(night.job, job.trace or ""):
                        return True
        return False

    async def trace(self, asked: str) -> bytes:
        """The bytes of the packed trace that has this id."""
        if (parts := re.fullmatch(PACKED_ID, asked)) and self._catalog.get(parts["night"]):
            log, number = self._log_of(parts["night"]), int(parts["entry"])
            await log.refresh()
            if next((it.packs for it in log.volumes if it.end > number), "kept") != "kept":
                raise NotFoundError(f"trace {asked} was deleted, being past the retention")
            entry = (await log.entries_from(number))[0].get(number)
            if isinstance(entry, PackSaved):
                for packed, trace in traces_in(await self._storage.blobs.get(entry.key)):
                    if packed.trace.startswith(parts["trace"]) and blob_id(trace) == packed.trace:
                        return trace
        raise NotFoundError(f"there is no trace {asked}")

    async def ids_in(
        self, night: str, classes: Collection[str], first_entry: int = 0
    ) -> AsyncGenerator[str, None]:
        """Yields the ids of a night's packed traces of these classes that are still kept."""
        log, (counts, _) = self._log_of(night), await read_counts(self._storage.ledger, night)
        await log.refresh()
        wanted = [counts.classes[each] for each in classes if each in counts.classes]
        deleted = max((each.end for each in log.volumes if each.packs != "kept"), default=0)
        start = max(min((each.first_entry for each in wanted), default=0), first_entry, deleted)
        not_counted = {*counts.unchecked, *counts.uncounted}
        while start <= max((each.last_entry for each in wanted), default=-1):
            entries, start = await log.entries_from(start)
            for number, entry in entries.items():
                is_counted = number < counts.read_up_to and number not in not_counted
                if not isinstance(entry, PackSaved):
                    continue
                for name, trace in entry.but_for(counts.rejected.get(number, ())).values():
                    counted_as = name.hex() if name.hex() in counts.classes else OTHERS
                    if is_counted and counted_as in classes:
                        yield packed_id(night, number, trace.hex())
            await asyncio.sleep(0)

    async def unpack(self, asked: str, like: Job, change: Callable[[Job], Job]) -> bool:
        """Gives a packed trace of the class `like` a job, whose first record `change` may alter.

        Returns False if the trace is gone, or is no failure of that night.
        """

        def as_unpacked(job: Job) -> Job:
            by = f"{job.submitted_by} (in a pack)"
            return change(replace(job, unpacked_from=like.job, submitted_by=by))

        try:
            trace = await self.trace(asked)
            await self._frontend.take_unpacked(like.part_of or "", trace, as_unpacked)
        except (BadInputError, NoSuchBlobError, DamagedError):
            return False
        return True

    def has_a_job(self, asked: str) -> bool:
        return bool(self._catalog.starting_with(asked.rpartition("-")[2], "trace"))

    async def sweep(self, older_than_unix_s: float) -> int:
        """Deletes the packs of the nights that ended before that time, and returns how many.

        No job needs a pack, since a trace that gets one is saved by itself.
        """
        if self._storage.ledger.taken_back_unix_s() >= older_than_unix_s:
            return 0
        deleted = 0
        for job in self._catalog.nights():
            is_old = (job.ended_unix_s or math.inf) < older_than_unix_s
            if is_old and job.night and job.night.has_packs:
                log = NightLog(self._storage, job.job)
                await log.refresh()
                for at, volume in enumerate(log.volumes):
                    is_due = volume.packs != "deleted" and volume.unix_s < older_than_unix_s
                    if is_due and not await self._has_unchecked_packs(job.job):
                        deleted += await self._delete_packs_of(log, at)
        return deleted

    async def _has_unchecked_packs(self, night: str) -> bool:
        counts, _ = await read_counts(self._storage.ledger, night)
        return bool(counts.unchecked)

    async def _delete_packs_of(self, log: NightLog, at: int) -> int:
        await log.mark_packs(at, "deleting")
        entries, _ = await log.entries_from(log.volumes[at - 1].end if at else 0)
        packs = [each.key for each in entries.values() if isinstance(each, PackSaved)]
        for start in range(0, len(packs), _DELETE_AT_ONCE):
            some = packs[start : start + _DELETE_AT_ONCE]
            await asyncio.gather(*map(self._frontend.registry.delete_for_good, some))
        await log.mark_packs(at, "deleted")
        return len(packs)

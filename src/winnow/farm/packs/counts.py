"""How many packed failures of each class a night has, and how those counts reach the list of bugs.

Each night that has packs keeps one small record of its counts in the ledger, and replaces it as
they grow. Every coordinator reads these records, and nothing else of the packs.

A packed failure that gets a job, to be minimized, leaves its count and is listed as that job. A
*spot check* is the exception. A flood has thousands of those, and nearly all repeat a known result.
So a spot check stays in its count, and is listed only if its result is news.
"""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import Protocol

import msgspec
import zstandard
from msgspec import Struct

from winnow.farm.model.jobs import Job
from winnow.farm.packs.file import Looks
from winnow.farm.records.catalog import Catalog, append_settled
from winnow.farm.records.shared_read import SharedRead
from winnow.farm.storage.access.interface import EMPTY, Ledger

# So many spot checks with one result are listed, since it takes two to file duplicates by it.
_LISTED_ALIKE = 2


class ClassCount(Struct):
    looks: Looks  # of its first failure
    first_unix_s: float
    first_entry: int  # in the night's log
    last_unix_s: float = 0.0
    last_entry: int = 0
    count: int = 0
    latest: list[str] = []  # the ids of a few of its latest failures that have no job


class PackCounts(Struct):
    read_up_to: int = 0  # the packs in so many entries of the night's log are counted or unchecked
    unchecked: list[int] = []  # the numbers of entries
    uncounted: list[int] = []  # and those of the latest packs that were lost
    rejected: dict[int, list[int]] = {}  # by entry: the places of traces that failed their check
    classes: dict[str, ClassCount] = {}


@dataclass(frozen=True, slots=True)
class PackedClass:
    like: Job  # a record that stands for all its failures. It is in no ledger
    count: int
    listed: int  # how many of those the list of bugs has as jobs


class _Sorter(Protocol):
    def take_job(self, job: Job) -> None: ...

    def take_packed(self, like: Job, count: int) -> None: ...


_decoder = msgspec.msgpack.Decoder(PackCounts)


async def read_counts(ledger: Ledger, night: str) -> tuple[PackCounts, int]:
    """A night's latest counts, and the version of their log."""
    page = await ledger.read(f"counts.{night}")
    return (_decode(page.entries[-1]) if page.appends else PackCounts()), page.version


def encode_counts(counts: PackCounts) -> bytes:
    return zstandard.compress(msgspec.msgpack.encode(counts))


async def save_counts(ledger: Ledger, night: str, encoded: bytes, after: int) -> int:
    return await append_settled(ledger, f"counts.{night}", encoded, after, keep_up_to=EMPTY)


def _decode(entry: bytes) -> PackCounts:
    return _decoder.decode(zstandard.decompress(entry))


class PackedFailures:
    """Tells the sorter of every failure once: as a job, or as part of a count."""

    def __init__(
        self, ledger: Ledger, catalog: Catalog, sorter_of: Callable[[str], _Sorter]
    ) -> None:
        """`sorter_of` gives the sorter of a team."""
        catalog.on_read.append(self._take_job)
        catalog.refresh_stand_ins = self.refresh
        self.unlisted: dict[str, set[str]] = defaultdict(set)  # the spot checks of each night
        self._ledger = ledger
        self._catalog = catalog
        self._sorter_of = sorter_of
        self._version = EMPTY
        self._reads = SharedRead(self._read)
        self._counts: dict[str, dict[str, int]] = defaultdict(dict)  # by night and class
        self._listed: Counter[str] = Counter()  # by class
        self._listed_jobs: set[str] = set()
        self._results: Counter[Hashable] = Counter()  # of the spot checks that are listed
        self._has_packs = False

    async def refresh(self) -> None:
        """The caller must have read the latest jobs."""
        if self._has_packs:
            await self._reads.join()

    def classes_of(self, night: str) -> list[PackedClass]:
        stand_ins = self._catalog.stand_ins
        return [
            PackedClass(stand_ins[each], count, self._listed[each])
            for each, count in self._counts.get(night, {}).items()
        ]

    def _take_job(self, job: Job) -> None:
        self._has_packs |= bool(job.night and job.night.has_packs)
        if job.unpacked_from and job.job not in self._listed_jobs:
            unlisted = self.unlisted[job.part_of or ""]
            if job.is_spot_check and not self._is_news(job):
                unlisted.add(job.job)
                return
            unlisted.discard(job.job)
            self._listed_jobs.add(job.job)
            self._listed[job.unpacked_from] += 1
            self._tell_the_count(job.part_of or "", job.unpacked_from)
        self._sorter_of(job.team).take_job(job)

    def _is_news(self, spot_check: Job) -> bool:
        if not (spot_check.state == "done" or spot_check.is_a_match):
            return False
        kinds = tuple(sorted(spot_check.needed_kinds))
        found = spot_check.pattern or spot_check.shape or spot_check.duplicate_of
        result = spot_check.unpacked_from, found, kinds
        self._results[result] += 1
        return bool(spot_check.doubt) or self._results[result] <= _LISTED_ALIKE

    async def _read(self) -> None:
        page = await self._ledger.read("counts.*", self._version)
        latest = {each.log.removeprefix("counts."): each.entries[-1] for each in page.appends}
        if not all(map(self._catalog.get, latest)):
            await self._catalog.refresh()
        for night in filter(None, map(self._catalog.get, latest)):
            self._take_counts(night, _decode(latest[night.job]))
            await asyncio.sleep(0)
        self._version = page.version

    def _take_counts(self, night: Job, counts: PackCounts) -> None:
        known = self._counts[night.job]
        for name, counted in counts.classes.items():
            class_id = f"{night.job}-{name}"
            if known.get(class_id) != counted.count:
                known[class_id] = counted.count
                self._catalog.stand_ins[class_id] = _standing_for(counted, class_id, night)
                self._tell_the_count(night.job, class_id)

    def _tell_the_count(self, night: str, class_id: str) -> None:
        if like := self._catalog.stand_ins.get(class_id):
            count = self._counts[night][class_id] - self._listed[class_id]
            self._sorter_of(like.team).take_packed(like, max(count, 0))


def _standing_for(counted: ClassCount, class_id: str, night: Job) -> Job:
    return night.part(
        job=class_id,
        kind="minimize",
        state="duplicate",
        version=counted.count,
        reason="it stands for failures that look alike, lie in packs, and were never examined "
        f"(`winnow duplicates {class_id}` gives the ids of their traces)",
        recorded_unix_s=night.submitted_unix_s,
        may_be_duplicate=True,
        submitted_unix_s=counted.first_unix_s,
        ended_unix_s=counted.last_unix_s,
        **counted.looks.as_fields(night.team),
    )

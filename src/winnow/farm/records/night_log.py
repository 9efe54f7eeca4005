"""The log of a night, to which every coordinator adds the packs and the shifts of its workers.

Entries are numbered in the order in which they were added. Those that the night has counted are
moved out of the ledger into blobs, called *volumes*, by one append that replaces all earlier ones:

    entry 0, entry 1, ... entry 1,003    becomes    Volumes(0 to 999), entry 1,000, ... entry 1,003

So an ended night leaves about a hundred bytes in the ledger for each thousand entries.
"""

import asyncio
import bisect
import logging
from collections.abc import Container, Iterable
from contextlib import suppress
from functools import partial
from typing import Literal

import msgspec
import zstandard
from msgspec import Struct
from msgspec.structs import replace

from winnow.farm.messages import in_batches
from winnow.farm.model.jobs import Job, LeaseAccount, LostRun
from winnow.farm.records.digest_set import DigestSet
from winnow.farm.records.shared_read import SharedRead
from winnow.farm.storage.access.interface import (
    EMPTY,
    ConflictError,
    DamagedError,
    NoSuchBlobError,
    Storage,
)
from winnow.trace.outcome import OutcomeTally

logger = logging.getLogger(__name__)

ENTRIES_IN_A_VOLUME = 1000
VOLUME_MAGIC = b"winnow volume 1\n"


PackedFailure = tuple[bytes, bytes]  # its class, and the start of its trace's id
# This stands for a trace that its machine handed in again, since the first answer never came.
REPEATED: PackedFailure = b"", b""


class PackSaved(Struct, frozen=True, tag=True):
    key: str  # the pack's blob
    # The machine that found each trace. An early entry names only one, which found them all.
    machine: str | tuple[str, ...]
    unix_s: float
    failures: tuple[PackedFailure, ...]

    @property
    def finders(self) -> tuple[str, ...]:
        is_one = isinstance(self.machine, str)
        return (str(self.machine),) * len(self.failures) if is_one else tuple(self.machine)

    def but_for(self, rejected: Container[int] = ()) -> dict[int, PackedFailure]:
        """Its failures by their places, without these and without those of earlier packs."""
        failures = enumerate(self.failures)
        return {at: it for at, it in failures if it != REPEATED and at not in rejected}


class EndedShift(Struct, frozen=True, omit_defaults=True):
    topology: str
    outcomes: OutcomeTally | None
    judged_s: float
    lesson: str | None = None  # the blob of what it has learned
    name: str = ""  # by which that blob must call itself
    why_failed: str = ""

    @classmethod
    def of(cls, job: Job, name: str) -> "EndedShift":
        """What the night's totals need of a shift's record, or of that of a run which was a job."""
        assert job.campaign is not None
        why_failed = job.reason if job.state == "failed" else ""
        return cls(job.campaign.topology, job.outcomes, job.judged_s, job.lesson, name, why_failed)


class Worked(Struct, frozen=True, tag=True):
    """A coordinator's report on the shifts of its workers."""

    key: str
    session: str
    account: LeaseAccount  # which replaces that of the session's earlier reports
    ended: tuple[EndedShift, ...] = ()  # since its last report
    under_way: tuple[LostRun, ...] = ()  # the runs that are owed if this report stays its last


class Volume(Struct, frozen=True, omit_defaults=True):
    blob: str
    end: int  # the number of the first entry after it
    unix_s: float  # when it was made
    packs: Literal["kept", "deleting", "deleted"] = "kept"


class Volumes(Struct, frozen=True, tag=True):
    volumes: tuple[Volume, ...]


Entry = PackSaved | Worked

decoder: msgspec.msgpack.Decoder[Entry | Volumes] = msgspec.msgpack.Decoder(Entry | Volumes)


def entries_in(volume: bytes) -> list[Entry]:
    data = zstandard.decompress(volume.removeprefix(VOLUME_MAGIC))
    return msgspec.msgpack.decode(data, type=list[Entry])


def _one_write_of(entries: list[Entry | Volumes]) -> list[Entry | Volumes]:
    """As many of the first entries as the ledger takes at once."""
    return entries[: len(next(in_batches(map(msgspec.msgpack.encode, entries))))]


class NightLog:
    def __init__(self, storage: Storage, night: str) -> None:
        self.volumes: tuple[Volume, ...] = ()
        self._storage = storage
        self._name = f"night.{night}"
        self._version = EMPTY
        self._recent: list[Entry] = []  # those that are in no volume
        self._index = DigestSet()  # the keys and the traces' ids of the first `_indexed` entries
        self._indexed = 0
        self._indexing = SharedRead(self._index_the_rest)
        self._reads = SharedRead(self._read)
        self._writing = asyncio.Lock()
        self._unsaved: dict[bool, dict[str, Entry]] = {False: {}, True: {}}
        self._saves = {each: SharedRead(partial(self._save, each)) for each in self._unsaved}

    @property
    def archived(self) -> int:
        """How many of its entries are in volumes."""
        return self.volumes[-1].end if self.volumes else 0

    @property
    def length(self) -> int:
        return self.archived + len(self._recent)

    async def refresh(self) -> None:
        await self._reads.join()

    async def add(self, entry: Entry, *, is_first_try: bool = False) -> None:
        """Adds an entry, unless the log has one with its key. Concurrent callers share a write.

        A first try needs no volume, and so works at a coordinator that reaches no blobs.
        """
        self._unsaved[is_first_try][entry.key] = entry
        await self._saves[is_first_try].join()

    def is_known_to_have(self, trace: str) -> bool:
        """Whether a pack has the trace whose id begins so. Before `index`, it may miss old ones."""
        return bytes.fromhex(trace) in self._index

    async def index(self) -> None:
        """Reads the volumes that were made of entries which this coordinator had not seen."""
        while self._indexed < self.length:
            await self._indexing.join()

    async def _index_the_rest(self) -> None:
        while self._indexed < self.length:
            entries, end = await self.entries_from(first := self._indexed)
            if first == self._indexed:
                self._add_to_index(entries.values(), end)

    def drop_index(self) -> None:
        """Frees the memory of an ended night. A late pack has the index made again."""
        self._index, self._indexed = DigestSet(), 0

    def _add_to_index(self, entries: Iterable[Entry], end: int) -> None:
        for entry in entries:
            self._index.update([bytes.fromhex(entry.key)])
            if isinstance(entry, PackSaved):
                self._index.update(trace for _, trace in entry.but_for().values())
        self._indexed = end

    async def entries_from(self, first: int) -> tuple[dict[int, Entry], int]:
        """Some entries from that number on, by their numbers, and the number after them.

        If a volume has been lost, its entries are passed over.
        """
        at = bisect.bisect_right(self.volumes, first, key=lambda volume: volume.end)
        start = self.volumes[at - 1].end if at else 0
        entries, end = self._recent, self.length
        if at < len(self.volumes):
            entries, end = [], self.volumes[at].end
            try:
                entries = entries_in(await self._storage.blobs.get(self.volumes[at].blob))
            except (NoSuchBlobError, DamagedError) as error:
                logger.error("a part of the log %s is lost: %s", self._name, error)
        return dict(enumerate(entries[first - start :], first)), max(end, first)

    async def last_report_of(self, session: str, known: LeaseAccount) -> Worked:
        """The report that an account is from, or else a later one of that coordinator."""
        report, read = Worked("", session, known), known.report
        while read < self.length:
            entries, read = await self.entries_from(read)
            own = [
                it for it in entries.values() if isinstance(it, Worked) and it.session == session
            ]
            report = own[-1] if own else report
        return report

    async def archive(self) -> None:
        """Moves the entries that are in the ledger into a volume."""
        while entries := self._recent[:]:
            start = self.archived
            data = VOLUME_MAGIC + zstandard.compress(msgspec.msgpack.encode(entries))
            blob = await self._storage.blobs.put(data)
            volume = Volume(blob, start + len(entries), self._storage.ledger.unix_s())
            async with self._writing:
                await self.refresh()
                while self.archived == start and await self._restate((*self.volumes, volume)):
                    pass
            if self.archived > start:
                return

    async def mark_packs(self, at: int, fate: Literal["deleting", "deleted"]) -> None:
        """Records what the retention is doing with the packs of the volume at that place."""
        while self.volumes[at].packs not in (fate, "deleted"):
            async with self._writing:
                volumes = list(self.volumes)
                if volumes[at].packs != "deleted":
                    volumes[at] = replace(volumes[at], packs=fate)
                fits = await self._restate(tuple(volumes))
            if not fits:
                await self.archive()

    async def _restate(self, volumes: tuple[Volume, ...]) -> bool:
        """Tries to write the log anew. Returns False if too much is in no volume for one write."""
        whole: list[Entry | Volumes] = [Volumes(volumes)]
        whole += self._recent[volumes[-1].end - self.archived :]
        if fits := len(_one_write_of(whole)) == len(whole):
            await self._append(whole, keep_up_to=EMPTY)
        return fits

    async def _save(self, is_first_try: bool) -> None:
        batch, self._unsaved[is_first_try] = self._unsaved[is_first_try], {}
        async with self._writing:
            await self.refresh()
            while True:
                if not is_first_try:
                    await self.index()
                for each in self._recent:
                    batch.pop(each.key, None)
                new = self._new_among(batch.values())
                some = _one_write_of(new)
                if not new or (await self._append(some) and len(some) == len(new)):
                    return

    def _new_among(self, entries: Iterable[Entry]) -> list[Entry | Volumes]:
        new: list[Entry | Volumes] = []
        traces: set[bytes] = set()
        for entry in entries:
            if bytes.fromhex(entry.key) in self._index:
                continue
            if isinstance(entry, Worked):
                new.append(entry)
                continue
            failures = []
            for name, trace in entry.failures:
                is_repeated = trace in traces or trace in self._index
                failures.append(REPEATED if is_repeated else (name, trace))
                traces.add(trace)
            new.append(replace(entry, failures=tuple(failures)))
        return new

    async def _append(self, entries: list[Entry | Volumes], keep_up_to: int | None = None) -> bool:
        """Returns False if another coordinator has written first. The log is then read again."""
        encoded, has_landed = [*map(msgspec.msgpack.encode, entries)], False
        with suppress(ConflictError):
            await self._storage.ledger.append(self._name, encoded, self._version, None, keep_up_to)
            has_landed = True
        await self.refresh()
        return has_landed

    async def _read(self) -> None:
        page = await self._storage.ledger.read(self._name, self._version)
        for entry in map(decoder.decode, page.entries):
            if isinstance(entry, Volumes):
                self.volumes, self._recent = entry.volumes, []
            else:
                self._recent.append(entry)
        self._version = page.version
        if self._indexed >= self.archived:
            self._add_to_index(self._recent[self._indexed - self.archived :], self.length)

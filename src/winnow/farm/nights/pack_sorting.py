"""Counts a night's packed failures, and gives jobs to the few that are worth a search.

Only the coordinator that looks after the night does this. Once a second it

1. has another machine check each new pack of the night's log (job_runs/pack_run.py);
2. adds the failures that have passed to the counts of their classes. The others each get a job, as
   if they had come one by one;
3. saves the counts by compare-and-set, so that no pack counts twice if two coordinators do this;
4. unpacks the failures that the backlog wants to have minimized, and those that two bugs explain.
"""

import asyncio
import logging
import math
from contextlib import suppress
from functools import partial

import msgspec
from msgspec.structs import replace

from winnow.diagnosis.record import digest
from winnow.farm.intake.packs import OTHERS, packed_id
from winnow.farm.job_runs.pack_run import PackRun
from winnow.farm.model.jobs import Job
from winnow.farm.nights.disputes import Disputes
from winnow.farm.nights.host import NightHost
from winnow.farm.packs.counts import ClassCount, PackCounts, encode_counts, save_counts
from winnow.farm.packs.file import Looks, fetch_head, traces_in
from winnow.farm.records.night_log import PackSaved
from winnow.farm.scheduling.admission import (
    of_team,
    places_for_samples,
    room_for_samples,
    witnesses_alike,
)
from winnow.farm.storage.access.interface import DamagedError, NoSuchBlobError, StoreError
from winnow.trace.errors import BadInputError

logger = logging.getLogger(__name__)

MOST_UNCHECKED = 256
_MOST_UNCOUNTED = 5000
_LATEST_OF_A_CLASS = 4
_TAKEN_APART_AT_ONCE = 8  # packs with rejected traces, and such traces of each
# The counts are saved less often the larger they are, so that they write no more than this.
_SAVED_BYTES_A_SECOND = 5000
# The counts must fit in one write. Past the first of these sizes, only a mistake that the night has
# not yet seen gets a class of its own, and past the second none does.
_MOST_BYTES_OF_CLASSES = (1_100_000, 1_800_000)
_BYTES_OF_A_COUNT = 300


class PackSorting:
    def __init__(self, farm: NightHost, night: Job, counts: PackCounts, version: int) -> None:
        """Carries on from the counts that their log has at that version."""
        self._farm = farm
        self._night = night
        self._log = farm.nights.log_of(night.job)
        self._counts, self._version = counts, version
        self._has_news = False  # the counts have more than was saved
        self._next_save_s = -math.inf
        self._unchecked: dict[int, PackSaved] = {}
        self._taken_apart: dict[str, int] = {}  # by pack: how many of its traces have jobs
        self._run: PackRun | None = None
        self._disputes = Disputes(farm, night)
        self._signatures = {each.looks.signature for each in counts.classes.values()}
        self._size_bytes = sum(_size_of(each.looks) for each in counts.classes.values())

    def close(self) -> None:
        if self._run:
            self._farm.dispatcher.drop(self._run)
        self._run = None

    async def step(self, night: Job) -> bool:
        """Does what is due, and returns whether nothing is left to do for the log as it is.

        After an error of the stores, this object may be out of date. ConflictError says that it is.
        """
        assert night.night is not None
        self._night = night
        is_fuzzing = night.is_open and night.night.is_fuzzing(self._farm.storage.ledger.unix_s())
        await self._find_new_packs()
        await self._take_verdicts()
        if self._has_news and (_now_s() >= self._next_save_s or not is_fuzzing):
            await self._save()
        await self._unpack(may_sample=is_fuzzing)
        is_behind = self._unchecked or self._has_news or self._counts.read_up_to < self._log.length
        classes = self._farm.triage.packed.classes_of(night.job)
        at_hand = [each for each in classes if self._latest_of(each.like)]
        return not (is_behind or self._farm.backlog.has_new_among(at_hand))

    async def _find_new_packs(self) -> None:
        counts = self._counts
        start = min(counts.unchecked) if len(self._unchecked) < len(counts.unchecked) else None
        while start is not None and start < counts.read_up_to:  # those of an earlier coordinator
            entries, start = await self._log.entries_from(start)
            for number in counts.unchecked:
                if isinstance(entry := entries.get(number), PackSaved):
                    self._unchecked[number] = entry
        entries, end = await self._log.entries_from(counts.read_up_to)
        for number, entry in entries.items():
            if len(self._unchecked) >= MOST_UNCHECKED:
                end = number
                break
            if isinstance(entry, PackSaved):
                self._unchecked[number], self._has_news = entry, True
        counts.read_up_to, counts.unchecked = end, list(self._unchecked)

    async def _take_verdicts(self) -> None:
        verdicts = {number: self._rejected_in(pack) for number, pack in self._unchecked.items()}
        passed = [number for number, rejected in verdicts.items() if rejected == []]
        doubted = [number for number, rejected in verdicts.items() if rejected]
        for number in [*passed, *doubted[:_TAKEN_APART_AT_ONCE]]:
            pack, rejected, counts = self._unchecked[number], verdicts[number] or [], self._counts
            try:
                if rejected and not await self._take_apart(pack, rejected):
                    continue
                await self._count(number, pack, rejected)
            except (NoSuchBlobError, DamagedError, BadInputError) as error:
                logger.error("the failures in the pack %s cannot be counted: %s", pack.key, error)
                counts.uncounted = [*counts.uncounted, number][-_MOST_UNCOUNTED:]
            except StoreError as error:
                logger.warning("the pack %s must wait: %s", pack.key, error)
                self._unchecked[number] = self._unchecked.pop(number)  # behind the others
                raise
            del self._unchecked[number]
            counts.unchecked.remove(number)
            if rejected:
                latest = [*counts.rejected.items(), (number, rejected)][-_MOST_UNCOUNTED:]
                counts.rejected = dict(latest)
            self._has_news = True
            if self._run:
                self._run.forget(pack.key)

    def _rejected_in(self, pack: PackSaved) -> list[int] | None:
        farm = self._farm
        if farm.census.trusts_one_machine:
            return []
        if self._run is None or self._run.is_over:
            self.close()
            name = f"{self._night.job}-checks-{digest(farm.session, _now_s())}"
            self._run = PackRun(self._night, farm.census, name)
            farm.dispatcher.adopt(self._run, _now_s(), False, is_taken_over=False)
        return self._run.rejected_in(pack.key, pack.finders)

    async def _count(self, number: int, pack: PackSaved, rejected: list[int]) -> None:
        classes, failures = self._counts.classes, pack.but_for(rejected)
        if any(name.hex() not in classes for name, _ in failures.values()):
            head = await fetch_head(pack.key, self._farm.storage.blobs)
            self._open_classes([head.traces[at].looks for at in failures], number, pack.unix_s)
        for name, trace in failures.values():
            counted = classes.get(name.hex()) or classes[OTHERS]
            counted.count += 1
            counted.first_entry = min(counted.first_entry, number)
            counted.last_entry = max(counted.last_entry, number)
            counted.last_unix_s = max(counted.last_unix_s, pack.unix_s)
            counted.latest.append(packed_id(self._night.job, number, trace.hex()))
            del counted.latest[:-_LATEST_OF_A_CLASS]

    def _open_classes(self, failures: list[Looks], number: int, unix_s: float) -> None:
        classes = self._counts.classes
        for looks in failures:
            name, is_new_mistake = looks.failure_class, looks.signature not in self._signatures
            if name in classes:
                continue
            if self._size_bytes > _MOST_BYTES_OF_CLASSES[is_new_mistake]:
                symptom = "The night had too many kinds of failure to count these apart."
                doubts = {"recording_doubt": "", "was_frozen": False}
                name, looks = OTHERS, replace(looks, first_guess=None, symptom=symptom, **doubts)
            if name not in classes:
                classes[name] = ClassCount(looks, unix_s, number)
                self._signatures.add(looks.signature)
                self._size_bytes += _size_of(looks)

    async def _take_apart(self, pack: PackSaved, rejected: list[int]) -> bool:
        """Gives jobs to a few more of a pack's rejected traces. True once all have been tried."""
        farm, first = self._farm, self._taken_apart.pop(pack.key, 0)
        traces = [trace for _, trace in traces_in(await farm.storage.blobs.get(pack.key))]
        due = sorted(pack.but_for().keys() & rejected)[first:]
        for at in due[:_TAKEN_APART_AT_ONCE]:
            with suppress(BadInputError):
                await farm.frontend.take_unpacked(
                    self._night.job, traces[at], partial(replace, guessed_by=pack.finders[at])
                )
        if len(due) > _TAKEN_APART_AT_ONCE:
            self._taken_apart[pack.key] = first + _TAKEN_APART_AT_ONCE
        return pack.key not in self._taken_apart

    async def _save(self) -> None:
        farm, night = self._farm, self._night.job
        await farm.catalog.update(night, lambda job: job.with_night(has_packs=True))
        encoded = encode_counts(self._counts)
        self._version = await save_counts(farm.storage.ledger, night, encoded, self._version)
        self._has_news = False
        self._next_save_s = _now_s() + min(len(encoded) / _SAVED_BYTES_A_SECOND, 30)
        await farm.triage.refresh()

    async def _unpack(self, *, may_sample: bool) -> None:
        farm = self._farm
        classes = farm.triage.packed.classes_of(self._night.job)
        held = of_team(self._night.team, farm.backlog.held.values())
        workers = farm.dispatcher.scheduler.workers
        room_for_any = room_for_samples(held, workers) * may_sample
        at_hand = {each.like.job: len(self._latest_of(each.like)) for each in classes}

        async def unpack(like: Job, is_spot_check: bool) -> None:
            asked = self._latest_of(like).pop()
            try:
                await farm.packs.unpack(
                    asked, like, lambda job: replace(job, is_spot_check=is_spot_check)
                )
            except StoreError as error:
                logger.warning("the trace %s cannot be unpacked yet: %s", asked, error)
                self._latest_of(like).insert(0, asked)

        room = places_for_samples(held, workers)
        witnesses = min(room, witnesses_alike(workers))
        wanted = farm.backlog.to_unpack(classes, at_hand, witnesses, may_sample=False)
        if room_for_any and not any(farm.backlog.sorts_others(like) for like, _ in wanted):
            wanted = farm.backlog.to_unpack(classes, at_hand, room_for_any, may_sample=True)
        await asyncio.gather(*(unpack(*each) for each in wanted))
        if wanted:
            self._has_news = True
            await farm.catalog.refresh()
        if self._night.is_open:
            await self._disputes.unpack_some(room - len(wanted))

    def _latest_of(self, like: Job) -> list[str]:
        counted = self._counts.classes.get(like.job.partition("-")[2])
        return counted.latest if counted else []


def _size_of(looks: Looks) -> int:
    return len(msgspec.msgpack.encode(looks)) + _BYTES_OF_A_COUNT


def _now_s() -> float:
    return asyncio.get_running_loop().time()

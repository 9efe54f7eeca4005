"""Keeps each night going: starts its campaigns, books what they learned, and ends it on time.

A night is a job that no coordinator owns. Once a second, the one that is its home looks at it:

1. The campaigns and minimizations that have ended go into the night's book, which is saved as a new
   blob. The job's record then names that blob, and the ledger version up to which it is complete.
2. New campaigns are started until there is one for each worker.

So any coordinator can carry on from the record. Two that both do only waste some work: a campaign's
id comes from its number, and one compare-and-set decides whose book counts. A lesson or a book that
is lost costs what was learned, and never a failure, since those have jobs of their own.
"""

import asyncio
import logging
import random
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass
from itertools import count

import msgspec
from msgspec.structs import replace

from winnow.farm.api.shapes import NightReport, NightRequest
from winnow.farm.coordinator.screening import Screening
from winnow.farm.jobs import (
    CAMPAIGNS,
    NIGHT_IS_OVER,
    NIGHTS,
    Campaign,
    CampaignPlan,
    Job,
    Night,
    NotFoundError,
    State,
    job_id_for,
)
from winnow.farm.records.catalog import Catalog
from winnow.farm.store.interface import DamagedError, NoSuchBlobError, Storage, StoreError
from winnow.farm.triage.sorting import Sorter
from winnow.fuzz.drawing import usable_weights
from winnow.night.book import Book, Settlement, pack, unpack
from winnow.night.coverage import count_faults, coverage_of
from winnow.night.pace import fuzzers_allowed, fuzzing_seconds, shift_length_s
from winnow.night.shift import Lesson
from winnow.trace.errors import BadInputError
from winnow.trace.targets.build import build_of

logger = logging.getLogger(__name__)

MAX_NAME_LENGTH = 200
START_AT_ONCE = 64
BOOK_AT_ONCE = 48
DELETE_AT_ONCE = 16
# The book is saved after this part of a shift's length, or as soon as a new cause is known.
SAVE_AFTER_SHARE = 0.15
# A night in which so many campaigns have failed, and no run came to a verdict, gives up.
FAILURES_TO_GIVE_UP = 3
# After the night's end, a shift that is under way gets this long to hand in what it has.
LAST_CALL_S = 15.0


def shift_seconds(job: Job, now_unix_s: float) -> float:
    assert job.night is not None
    left_s = job.night.fuzz_until_unix_s - now_unix_s
    if job.night.most_campaigns is not None:  # each is one run, which has its count of events
        return max(left_s, 0.0)
    return max(
        min(shift_length_s(now_unix_s - job.submitted_unix_s, job.night.workers), left_s), 0.0
    )


def settlement_of(job: Job, sorter: Sorter) -> Settlement:
    """Of a minimization that has ended."""
    if job.state != "done":
        return "duplicate" if job.state == "duplicate" else "not-certified"
    failures = sorter.failures(sorter.bug_of(job.job) or job.group)
    first = next((each.job for each in reversed(failures) if each.shape), job.job)
    return "new" if first == job.job else "repeat"


@dataclass
class _Draft:
    """A night's book as this coordinator has it, with what is not yet saved."""

    book: Book
    blob: str  # that it began as
    booked_up_to: int
    saved_unix_s: float
    campaigns: int  # how many have been started
    lessons: list[str]  # blobs that can go once it is saved
    failed: Job | None = None  # the latest campaign that did
    failed_count: int = 0
    workers: int = 0


class Nights:
    def __init__(
        self, storage: Storage, catalog: Catalog, screening: Screening, sorter: Sorter
    ) -> None:
        """The catalog must not have read anything yet."""
        self.open: set[str] = set()
        self._storage = storage
        self._catalog = catalog
        self._screening = screening
        self._sorter = sorter
        self._open_parts: dict[str, dict[str, Job]] = defaultdict(dict)  # by night and job
        self._drafts: dict[str, _Draft] = {}
        catalog.on_change.append(self._take_job)

    def _take_job(self, job: Job) -> None:
        if job.night and job.is_open:
            self.open.add(job.job)
        elif job.night:
            self._drafts.pop(job.job, None)
        if job.part_of and job.is_open:
            self._open_parts[job.part_of][job.job] = job
        elif job.part_of:
            self._open_parts[job.part_of].pop(job.job, None)

    # What clients ask

    async def start(self, wanted: NightRequest, key: str, by: str, now_unix_s: float) -> Job:
        """The same key gives the same night, unless that ended before any run came to a verdict."""
        await self._catalog.refresh()
        for attempt in count():
            job_id = job_id_for(f"night\n{key}", attempt)  # no client's key holds a line break
            job = self._catalog.get(job_id)
            if job is None:
                break
            if job.is_open or (job.night and job.night.runs):
                return job
        target, blobs = wanted.target, self._storage.blobs
        name = target.name[:MAX_NAME_LENGTH]
        kinds = [
            await asyncio.to_thread(usable_weights, target, each)
            for each in wanted.topologies.values()
        ]
        book = Book.opened(list(wanted.topologies), await self._last_book_of(name))
        book.name, book.most_side_by_side = job_id, wanted.runs_per_core
        book.has_one_run_a_shift = wanted.count is not None
        self._steer(book, name)
        night = Night(
            plans={
                topology_name: await blobs.put(
                    msgspec.msgpack.encode(CampaignPlan(target, topology))
                )
                for topology_name, topology in wanted.topologies.items()
            },
            seed=wanted.seed,
            events=wanted.events,
            most_campaigns=wanted.count,
            fuzz_until_unix_s=now_unix_s + fuzzing_seconds(wanted.seconds),
            until_unix_s=now_unix_s + wanted.seconds,
            kinds=tuple(kinds[0]),
            states=tuple(state.name for state in target.states),
            book=await blobs.put(pack(book)),
        )
        job = Job(
            job=job_id,
            kind="night",
            target=name,
            build=await asyncio.to_thread(build_of, target),
            group=NIGHTS,
            night=night,
            submitted_by=by,
            submitted_unix_s=now_unix_s,
        )
        return await self._catalog.create(job)

    async def report(self, job: Job) -> NightReport:
        """The sorter must be up to date."""
        if job.night is None:
            raise NotFoundError(f"job {job.job} is not a night")
        book = await self._book_at(job.night.book) or Book.opened(list(job.night.plans))
        found = self._catalog.ids_in(job.job, "minimize")
        times = Counter(filter(None, map(self._sorter.bug_of, found)))
        bugs = [bug for bug in self._sorter.bugs(job.submitted_unix_s) if bug.bug in times]
        failed = self._catalog.records(
            {"part_of": job.job, "state": "failed", "kind": "campaign"}, None, 1000
        )
        reasons = Counter(msgspec.json.decode(record, type=Job).reason for _, record in failed)
        # A crash can lose a run's answer after its trace was saved. It is then made again.
        finders = {each.submitted_by for each in map(self._catalog.get, found) if each}
        return NightReport(
            job,
            await asyncio.to_thread(coverage_of, book, job.night.kinds, job.night.states),
            [(bug, times[bug.bug]) for bug in bugs],
            unsettled=len(self._open_in(job.job, "minimize")),
            setbacks=reasons.most_common(5),
            failing_runs=len(found if job.night.most_campaigns is None else finders),
        )

    # Keeping it going

    async def tend(self, night_id: str, workers: int, now_unix_s: float) -> None:
        """The catalog and the sorter must be up to date."""
        job = self._catalog.get(night_id)
        assert job is not None and job.night is not None
        night, campaigns = job.night, self._open_in(night_id, "campaign")
        if not job.is_open:
            await self._cancel(campaigns, now_unix_s)
            self.open.discard(night_id)
            return
        draft, unsettled = await self._draft_of(job), len(self._open_in(night_id, "minimize"))
        draft.workers = workers
        is_behind = await self._book_what_has_ended(draft, night_id)
        patterns_before = {trigger.inputs for trigger in draft.book.triggers}
        self._steer(draft.book, job.target)

        is_used_up = night.most_campaigns is not None and draft.campaigns >= night.most_campaigns
        is_fuzzing = now_unix_s < night.fuzz_until_unix_s and not is_used_up
        is_hopeless = not draft.book.runs and draft.failed_count >= FAILURES_TO_GIVE_UP
        is_late = now_unix_s > night.until_unix_s + (LAST_CALL_S if campaigns or is_behind else 0)
        if is_hopeless or is_late or not (is_fuzzing or campaigns or unsettled or is_behind):
            await self._save(job, draft, now_unix_s, *_ending(draft, unsettled))
            return
        due_s = SAVE_AFTER_SHARE * shift_length_s(now_unix_s - job.submitted_unix_s, workers)
        is_due = now_unix_s - draft.saved_unix_s > due_s and draft.booked_up_to > night.booked_up_to
        has_new_trigger = any(each.inputs not in patterns_before for each in draft.book.triggers)
        if is_due or has_new_trigger or job.state == "queued":
            await self._save(job, draft, now_unix_s, "running")
        if is_fuzzing:
            # A few more than that, so that no worker waits for our next look.
            wanted = fuzzers_allowed(workers, unsettled) * 11 // 10 + 1 - len(campaigns)
            await self._start_campaigns(job, draft, min(wanted, START_AT_ONCE), now_unix_s)
        elif now_unix_s >= night.fuzz_until_unix_s:
            await self._cancel([each for each in campaigns if each.state == "queued"], now_unix_s)

    def _open_in(self, night_id: str, kind: str) -> list[Job]:
        return [job for job in self._open_parts.get(night_id, {}).values() if job.kind == kind]

    async def _draft_of(self, job: Job) -> _Draft:
        night = job.night
        assert night is not None
        if job.job not in self._drafts or self._drafts[job.job].blob != night.book:
            book = await self._book_at(night.book) or Book.opened(list(night.plans))
            book.name = job.job
            self._drafts[job.job] = _Draft(book, night.book, night.booked_up_to, 0.0, 0, [])
        draft = self._drafts[job.job]
        while self._catalog.get(job_id_for(f"shift\n{job.job}", draft.campaigns)):
            draft.campaigns += 1
        return draft

    async def _book_what_has_ended(self, draft: _Draft, night_id: str) -> bool:
        """Only some at each look, so that free workers never wait for it. True if more are left."""
        changed = self._catalog.parts_of(night_id, draft.booked_up_to)
        ended = [(job, version) for job, version in changed if not (job.is_open or job.owner)]
        lessons = await asyncio.gather(*(self._lesson_of(job) for job, _ in ended[:BOOK_AT_ONCE]))
        for (job, version), lesson in zip(ended, lessons, strict=False):
            self._book(draft, job, lesson)
            draft.booked_up_to = version
            await asyncio.sleep(0)
        return len(ended) > BOOK_AT_ONCE

    def _book(self, draft: _Draft, job: Job, lesson: Lesson | None) -> None:
        if job.campaign is None:
            cause = (self._catalog.get(job.duplicate_of or job.job) or job).cause or job.suspected
            draft.book.take_failure(settlement_of(job, self._sorter), cause, job.worker_s)
            return
        if job.state == "failed":
            draft.failed, draft.failed_count = job, draft.failed_count + 1
        if lesson is not None and job.lesson is not None:
            draft.lessons.append(job.lesson)
            draft.book.take_lesson(job.campaign.topology, lesson)
        elif job.state == "failed":  # it paid nothing, so its topology is seldom picked again
            draft.book.take_lesson(job.campaign.topology, Lesson())

    async def _lesson_of(self, job: Job) -> Lesson | None:
        if job.lesson is None:
            return None
        try:
            packed = await self._storage.blobs.get(job.lesson)
            lesson = await asyncio.to_thread(unpack, packed, Lesson)
        except (NoSuchBlobError, DamagedError, BadInputError) as error:
            logger.warning("the night goes on without the lesson of job %s: %s", job.job, error)
            return None
        # We delete the blob later, so it must not be one that a worker merely pointed at.
        return lesson if lesson.name == job.job else None

    def _steer(self, book: Book, target: str) -> None:
        """Round every known bug, muted or not, but for those that were fixed and may be back."""
        known = self._screening.to_steer_round(target)
        bugs = [self._sorter.bug_of(each.job) for each, _ in known]
        fixed = {bug for bug in set(bugs) if bug and self._sorter.bug(bug, 0).state == "fixed"}
        book.steer_round(
            (each.cause, waiting)
            for (each, waiting), bug in zip(known, bugs, strict=True)
            if bug not in fixed
        )

    async def _save(
        self, before: Job, draft: _Draft, now_unix_s: float, state: State, reason: str = ""
    ) -> None:
        assert before.night is not None
        book = draft.book
        book.edition += 1
        night = replace(
            before.night,
            book=await self._storage.blobs.put(await asyncio.to_thread(pack, book)),
            earlier_book=before.night.book,
            booked_up_to=draft.booked_up_to,
            workers=draft.workers,
            runs=book.runs,
            faults=count_faults(book),
            situations=len(book.reached),
            failures=sum(book.failures.values()),
        )

        def change(job: Job) -> Job:
            if job.night != before.night or not job.is_open:
                return job
            return replace(
                job,
                state=state,
                reason=reason,
                night=night,
                worker_s=round(book.fuzzing_s + sum(book.settling_s.values()), 1),
                started_unix_s=job.started_unix_s or now_unix_s,
                ended_unix_s=None if state == "running" else now_unix_s,
            )

        if (await self._catalog.update(before.job, change)).night != night:
            return  # another coordinator's book counts, and we start again from that
        used_up, draft.lessons = [*draft.lessons, before.night.earlier_book], []
        draft.blob, draft.saved_unix_s = night.book, now_unix_s
        for start in range(0, len(used_up), DELETE_AT_ONCE):
            with suppress(StoreError):
                some = filter(None, used_up[start : start + DELETE_AT_ONCE])
                await asyncio.gather(*map(self._storage.blobs.delete, some))

    async def _start_campaigns(
        self, job: Job, draft: _Draft, wanted: int, now_unix_s: float
    ) -> None:
        night = job.night
        assert night is not None
        end = draft.campaigns + wanted
        campaigns = []
        for number in range(draft.campaigns, min(end, night.most_campaigns or end)):
            chance = random.Random(f"{night.seed} {number}")
            topology = draft.book.pick_topology(chance) if number else next(iter(night.plans))
            campaigns.append(
                Job(
                    job=job_id_for(f"shift\n{job.job}", number),
                    kind="campaign",
                    target=job.target,
                    build=job.build,
                    group=CAMPAIGNS,
                    campaign=Campaign(
                        night.plans[topology], night.seed + number, night.events, topology
                    ),
                    part_of=job.job,
                    submitted_by=f"night {job.job}",
                    submitted_unix_s=now_unix_s,
                )
            )
        await asyncio.gather(*map(self._catalog.create, campaigns))

    async def _cancel(self, campaigns: list[Job], now_unix_s: float) -> None:
        def change(job: Job) -> Job:
            if not job.is_open:
                return job
            return replace(
                job, state="cancelled", reason=NIGHT_IS_OVER, owner=None, ended_unix_s=now_unix_s
            )

        for start in range(0, len(campaigns), START_AT_ONCE):
            some = campaigns[start : start + START_AT_ONCE]
            await asyncio.gather(*(self._catalog.update(job.job, change) for job in some))

    async def _last_book_of(self, target: str) -> Book | None:
        for job in self._catalog.nights():
            if job.target == target and job.night and job.night.runs:
                return await self._book_at(job.night.book)
        return None

    async def _book_at(self, blob: str) -> Book | None:
        try:
            return await asyncio.to_thread(unpack, await self._storage.blobs.get(blob), Book)
        except (NoSuchBlobError, DamagedError, BadInputError) as error:
            logger.warning("a night's book is lost, and is begun again: %s", error)
            return None


def _ending(draft: _Draft, unsettled: int) -> tuple[State, str]:
    if not draft.book.runs:
        why = draft.failed.reason if draft.failed else "no worker made one in time"
        return "failed", f"no run came to a verdict: {why}"
    return "done", f"{unsettled:,} of its failures are still being settled" if unsettled else ""

"""Leads each night of fuzzing: starts work on the workers, adds up their reports, and ends on time.

A night is a job that no coordinator owns. It starts smaller jobs called *shifts*, each of which is
a stretch of one worker's time with many runs in it. The sum of their reports is the night's *book*
(night/book.py). Once a second, one of the coordinators looks at the night:

1. It adds the shifts and minimizations that have ended to the book, and saves that as a new file.
   The job's record then names that file, and the version of the job records up to which it is
   complete.
2. It starts new shifts until there is one for each worker.

So any coordinator can carry on from the record. Two that both do only waste some work: a shift's id
comes from its number, and one compare-and-set decides whose book counts. If a book or a shift's
report is lost, some counts are lost with it. No failure is, since each has a job of its own.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Container
from contextlib import AbstractAsyncContextManager, nullcontext, suppress
from dataclasses import dataclass
from functools import partial
from itertools import count

import msgspec
from msgspec.structs import replace

from winnow.farm.frontend.api.shapes import NightReport, NightRequest
from winnow.farm.frontend.desk import KeyInUseError
from winnow.farm.jobs import (
    CAMPAIGNS,
    NIGHT_IS_OVER,
    NIGHTS,
    OPEN_STATES,
    Campaign,
    CampaignPlan,
    Job,
    Night,
    NightTerms,
    NotFoundError,
    State,
    job_id_for,
    night_id_for,
)
from winnow.farm.night_report import is_known_in, report_on
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.encodings import holds_the_same
from winnow.farm.storage.access.interface import DamagedError, NoSuchBlobError, Storage, StoreError
from winnow.farm.teams import USUAL_COMMISSION, Commission
from winnow.farm.triage.service import Triage
from winnow.farm.triage.sorting import Sorter
from winnow.fuzz.drawing import usable_weights
from winnow.night.book import Book, Settlement, pack, unpack
from winnow.night.counts import ShiftCounts
from winnow.night.coverage import coverage_of
from winnow.night.pace import fuzzing_seconds, fuzzing_share, shift_length_s
from winnow.trace.errors import BadInputError
from winnow.trace.hashing import blob_id
from winnow.trace.targets.build import build_of

logger = logging.getLogger(__name__)

MAX_NAME_LENGTH = 200
# At most so many shifts are started, and so many added to the totals, in one second.
START_AT_ONCE = 64
BOOK_AT_ONCE = 48
MAX_LESSON_BYTES = 8 * 2**20  # a worker may name any blob, and so many are read at once
# A night's totals are saved each time that this share of a shift's length has passed.
SAVE_AFTER_SHARE = 0.15
# After the night's end, a shift that is under way gets this long to hand in what it has.
LAST_CALL_S = 15.0
# Every failure keeps its trace in the stores and its job in each coordinator's memory. So a night
# whose known bugs keep coming, however the fuzzer steers, stops fuzzing after this many.
MOST_FAILURES = 100_000


def shift_seconds(job: Job, now_unix_s: float) -> float:
    """How many seconds a worker that starts now may fuzz for, as part of the overnight
    job `job`.
    """
    assert job.night is not None
    left_s = max(job.night.fuzz_until_unix_s - now_unix_s, 0.0)
    usual_s = shift_length_s(now_unix_s - job.submitted_unix_s, job.night.workers)
    # With a count of runs, each shift is one run, which ends when it has its events.
    return left_s if job.night.most_campaigns else min(usual_s, left_s)


def settlement_of(job: Job, sorter: Sorter) -> Settlement:
    """Whether a minimization that has ended found a new bug, a known one, or nothing."""
    if job.state != "done":
        return "duplicate" if job.state == "duplicate" else "not-certified"
    failures = sorter.failures(sorter.bug_of(job.job) or job.group)
    first = next((each.job for each in reversed(failures) if each.shape), job.job)
    return "new" if first == job.job else "repeat"


@dataclass
class _Draft:
    """The running totals of an overnight fuzzing job, with this coordinator's unsaved additions."""

    book: Book
    blob: str  # the saved book that these began as
    booked_up_to: int
    saved_unix_s: float
    campaigns: int  # how many have been started
    reports: list[str]  # the blobs of the shifts' counts, which can be deleted once it is saved


class Nights:
    def __init__(self, storage: Storage, catalog: Catalog, triage: Triage) -> None:
        """`catalog` must not have read any job yet, since this object has to be told of
        every one.
        """
        self.open: set[str] = set()  # the nights that have not ended, and share the workers
        self._storage = storage
        self._catalog = catalog
        self._triage = triage
        self._open_parts: dict[str, dict[str, Job]] = {}  # by night and job
        self._searches_s: dict[str, dict[str, float]] = defaultdict(dict)  # workers' time, likewise
        self._drafts: dict[str, _Draft] = {}
        self._late: set[str] = set()  # nights that got a failure after their end
        # Our own writes count only once we have read them. Otherwise we might see a shift end, and
        # so end its night, before we have seen the failure that it found.
        catalog.on_read.append(self._take_job)

    @property
    def to_tend(self) -> list[str]:
        """The nights that are open, have left shifts to be cancelled, or have a late failure."""
        with_shifts = (it for it in self._open_parts if self._open_in(it, "campaign"))
        return sorted(self.open.union(self._late, with_shifts))

    def _take_job(self, job: Job) -> None:
        if job.night and job.is_open:
            self.open.add(job.job)
        elif job.night:
            self.open.discard(job.job)
            self._drafts.pop(job.job, None)
            self._searches_s.pop(job.job, None)
        is_new_failure = job.kind == "minimize" and job.version == 1
        if is_new_failure and job.part_of and job.part_of not in self.open:
            self._late.add(job.part_of)
        if job.part_of in self.open and job.kind == "minimize" and job.worker_s:
            self._searches_s[job.part_of or ""][job.job] = job.worker_s
        if job.part_of and (job.is_open or job.owner):
            self._open_parts.setdefault(job.part_of, {})[job.job] = job
        elif job.part_of in self._open_parts:
            self._open_parts[job.part_of].pop(job.job, None)
            if not self._open_parts[job.part_of]:
                del self._open_parts[job.part_of]

    # What clients ask

    async def start(
        self,
        wanted: NightRequest,
        key: str,
        by: str,
        now_unix_s: float,
        claiming: AbstractAsyncContextManager[None] | None = None,
        commission: Commission = USUAL_COMMISSION,
    ) -> Job:
        """Creates the job for a night of fuzzing.

        The same `key` returns the same job again, so that a request can safely be repeated. A new
        job is made only if the earlier one ended without a single run that passed or failed.
        `claiming` keeps the key from other kinds of request (see `Frontend.claiming`).
        """
        target, blobs = wanted.target, self._storage.blobs
        packed = {
            name: msgspec.msgpack.encode(CampaignPlan(target, topology))
            for name, topology in wanted.topologies.items()
        }
        plans = {name: await asyncio.to_thread(blob_id, plan) for name, plan in packed.items()}
        await self._catalog.refresh()
        for attempt in count():
            job_id = night_id_for(key, attempt)
            job = self._catalog.get(job_id)
            if job is None:
                break
            if job.is_open or (job.night and job.night.runs):
                for name, earlier in job.night.plans.items() if job.night else ():
                    if await holds_the_same(blobs, earlier, packed.get(name, b""), CampaignPlan):
                        plans[name] = earlier
                return await self._judge_again(_if_it_is(wanted, plans, job), wanted.terms)
        kinds = [  # of each topology, since this refuses one on which no fault is possible
            await asyncio.to_thread(usable_weights, target, each)
            for each in wanted.topologies.values()
        ]
        for plan in packed.values():
            await blobs.put(plan)
        night = Night(
            plans=plans,
            seed=wanted.seed,
            events=wanted.events,
            most_campaigns=wanted.count,
            fuzz_until_unix_s=now_unix_s + fuzzing_seconds(wanted.seconds),
            until_unix_s=now_unix_s + wanted.seconds,
            kinds=tuple(kinds[0]),
            states=tuple(state.name for state in target.states),
            book=await blobs.put(pack(Book.opened(list(plans), job_id))),
        )
        job = Job(
            job=job_id,
            kind="night",
            target=target.filed_under[:MAX_NAME_LENGTH],
            build=await asyncio.to_thread(build_of, target),
            group=NIGHTS,
            cores=target.cores,
            night=night,
            team=commission.team,
            submitted_by=by,
            submitted_unix_s=now_unix_s,
        )
        job = self._with_terms(job, wanted.terms)
        async with claiming or nullcontext():
            return _if_it_is(wanted, plans, await self._catalog.create(job))

    async def report(self, job: Job) -> NightReport:
        """What a night of fuzzing has tried and found so far. Call `Triage.refresh` first."""
        if job.night is None:
            raise NotFoundError(f"job {job.job} is not a night")
        book = await self._book_at(job.night.book) or Book.opened(list(job.night.plans))
        return await self._report(job, book)

    async def _report(self, job: Job, book: Book) -> NightReport:
        assert job.night is not None
        coverage = await asyncio.to_thread(coverage_of, book, job.night.kinds, job.night.states)
        return report_on(
            job,
            coverage,
            book.total.knowledge.failures,
            self._catalog,
            self._triage.of(job.team).sorter,
        )

    def _with_terms(self, job: Job, terms: NightTerms) -> Job:
        """Adds the bugs that the farm knows the build to have, since later builds hide that."""
        assert job.night is not None
        known = (
            bug.bug for bug in self._triage.of(job.team).sorter.bugs(0.0) if is_known_in(bug, job)
        )
        present = tuple(sorted({*terms.present, *known}))
        return replace(job, night=replace(job.night, terms=replace(terms, present=present)))

    async def _with_verdict(self, job: Job, book: Book | None = None) -> Job:
        assert job.night is not None
        if job.is_open:
            return job
        failures = len(self._catalog.ids_in(job.job, "minimize"))
        job = replace(job, verdict=None, night=replace(job.night, judged_failures=failures))
        report = await (self._report(job, book) if book else self.report(job))
        return replace(job, verdict=report.verdict)

    async def _judge_again(self, job: Job, terms: NightTerms | None = None) -> Job:
        """A verdict is kept in the night's record, so that it does not change when a bug is fixed
        or muted later. It is given anew if the request is repeated, or a failure arrives late.
        """
        while True:
            judged = await self._with_verdict(self._with_terms(job, terms) if terms else job)
            latest = await self._catalog.update(job.job, partial(_swapped, job, judged))
            if replace(latest, version=judged.version) == judged:
                return latest
            job = latest

    # Keeping it going

    def share_for_fuzzing(self, workers: int) -> float:
        """The fraction of the workers that is reserved for overnight fuzzing, and not for
        minimizing.

        It is 0 if no such job is under way.
        """
        shares = []
        for night_id in self.open:
            job, failures = self._catalog.get(night_id), self._open_in(night_id, "minimize")
            assert job is not None and job.night is not None
            length_s = max(job.night.until_unix_s - job.submitted_unix_s, 1)
            searched = sum(self._searches_s[night_id].values()) / (length_s * max(workers, 1))
            elapsed = (self._storage.ledger.unix_s() - job.submitted_unix_s) / length_s
            has_new = any(each.lane == "front" for each in failures)
            shares.append(fuzzing_share(has_new, searched, elapsed, elapsed * length_s * workers))
            shares.append(1 - 1 / max(workers, 2))  # a small farm leaves searches a whole worker
        return min(shares, default=0.0)

    async def tend(self, night_id: str, workers: int, now_unix_s: float) -> None:
        """Does what is due for one overnight fuzzing job.

        It adds finished work to the totals, saves those, starts more fuzzing for free workers, or
        ends the job. The caller must first have read the latest jobs and bugs.
        """
        job = self._catalog.get(night_id)
        assert job is not None and job.night is not None
        if not job.is_open:
            await self._cancel(self._open_in(night_id, "campaign"), OPEN_STATES, now_unix_s)
            if job.verdict and job.night.judged_failures != len(
                self._catalog.ids_in(night_id, "minimize")
            ):
                await self._judge_again(job)
            else:
                self._late.discard(night_id)
            return
        night, draft = job.night, await self._draft_of(job)
        draft.book.workers = workers
        # These and the list of what has ended must be taken at one moment, with no wait between.
        campaigns = self._open_in(night_id, "campaign")
        unsettled = len(self._open_in(night_id, "minimize"))
        is_overdue = now_unix_s > night.until_unix_s + LAST_CALL_S
        is_used_up = night.most_campaigns is not None and draft.campaigns >= night.most_campaigns
        try:
            is_behind = await self._book_what_has_ended(draft, night_id, is_overdue)
            # A futile night still waits for the shifts that are under way. The first to end may
            # all be those of one sick worker, and the night goes on if another does better.
            is_fuzzing = _may_fuzz(night, draft.book, now_unix_s) and not is_used_up
            # A shift that is stopped reports at once, while its last trace may be on its way.
            if now_unix_s >= night.fuzz_until_unix_s and self._missing(night_id, draft.book):
                is_behind = True
            is_late = is_overdue if campaigns or is_behind else now_unix_s > night.until_unix_s
            if is_late or not (is_fuzzing or campaigns or unsettled or is_behind):
                await self._save(job, draft, now_unix_s, *_ending(draft.book, unsettled))
                return
            due_s = SAVE_AFTER_SHARE * shift_length_s(now_unix_s - job.submitted_unix_s, workers)
            is_due = now_unix_s - draft.saved_unix_s > due_s
            if (is_due and draft.booked_up_to > night.booked_up_to) or job.state == "queued":
                await self._save(job, draft, now_unix_s, "running")
        except StoreError:
            # New shifts need only the ledger, so they do not wait for a blob that is out of reach.
            await self._keep_workers_busy(job, draft, campaigns, now_unix_s)
            raise
        await self._keep_workers_busy(job, draft, campaigns, now_unix_s)

    async def _keep_workers_busy(
        self, job: Job, draft: _Draft, campaigns: list[Job], now_unix_s: float
    ) -> None:
        assert job.night is not None
        if _may_fuzz(job.night, draft.book, now_unix_s):
            # A few more than there are workers, so that none waits for our next look.
            wanted = draft.book.workers * 11 // 10 + 1 - len(campaigns)
            await self._start_campaigns(job, draft, min(wanted, START_AT_ONCE), now_unix_s)
        elif now_unix_s >= job.night.fuzz_until_unix_s:
            await self._cancel(campaigns, ("queued",), now_unix_s)

    def _missing(self, night_id: str, book: Book) -> int:
        """How many of the failures that workers have counted have no job."""
        found = self._catalog.ids_in(night_id, "minimize")
        return max(book.total.knowledge.failures - len(found), 0)

    def _open_in(self, night_id: str, kind: str) -> list[Job]:
        return [job for job in self._open_parts.get(night_id, {}).values() if job.kind == kind]

    async def _draft_of(self, job: Job) -> _Draft:
        night = job.night
        assert night is not None
        if job.job not in self._drafts or self._drafts[job.job].blob != night.book:
            book = await self._book_at(night.book) or Book.opened(list(night.plans), job.job)
            self._drafts[job.job] = _Draft(book, night.book, night.booked_up_to, 0.0, 0, [])
        draft = self._drafts[job.job]
        while self._catalog.get(job_id_for(f"shift\n{job.job}", draft.campaigns)):
            draft.campaigns += 1
        return draft

    async def _book_what_has_ended(self, draft: _Draft, night_id: str, is_overdue: bool) -> bool:
        """Adds the finished parts of an overnight fuzzing job to its totals. True if more are left.

        Each call reads only a limited number of the workers' reports, so that it does not delay the
        start of new fuzzing on free workers.
        """
        changed = self._catalog.parts_of(night_id, draft.booked_up_to)
        ended = [(job, version) for job, version in changed if not (job.is_open or job.owner)]
        shifts = [job for job, _ in ended if job.campaign][:BOOK_AT_ONCE]
        lessons = list(await asyncio.gather(*(self._counts_of(it, is_overdue) for it in shifts)))
        for job, version in ended:
            if job.campaign and not lessons:
                return True
            lesson = lessons.pop(0) if job.campaign else None
            self._book(draft, job, lesson)
            draft.booked_up_to = version
            await asyncio.sleep(0)
        return False

    def _book(self, draft: _Draft, job: Job, lesson: ShiftCounts | None) -> None:
        if job.campaign is None:
            draft.book.take_failure(
                settlement_of(job, self._triage.of(job.team).sorter), job.worker_s
            )
            return
        if job.state == "failed":
            draft.book.why_failed = job.reason
        if lesson and job.lesson:
            draft.reports.append(job.lesson)
        if lesson is None and job.state != "cancelled":
            lesson = ShiftCounts()
        if lesson and job.outcomes:  # these have the runs of workers that were lost too
            lesson = lesson.with_runs(job.outcomes)
            lesson.seconds = max(lesson.seconds, job.judged_s)
        if lesson:
            draft.book.take_shift(job.campaign.topology, lesson)

    async def _counts_of(self, job: Job, is_overdue: bool) -> ShiftCounts | None:
        """What a shift has reported, or None if that is lost.

        A report that is only out of reach is waited for, unless the night should have ended.
        """
        if job.lesson is None:
            return None
        try:
            if await self._storage.blobs.size_bytes(job.lesson) > MAX_LESSON_BYTES:
                raise BadInputError("its worker names a file that is far too large")
            packed = await self._storage.blobs.get(job.lesson)
            lesson = await asyncio.to_thread(unpack, packed, ShiftCounts)
        except (StoreError, BadInputError) as error:
            if not (
                is_overdue or isinstance(error, NoSuchBlobError | DamagedError | BadInputError)
            ):
                raise
            logger.warning("the night goes on without the counts of job %s: %s", job.job, error)
            return None
        # We delete the blob later, so it must not be one that a worker merely pointed at.
        return lesson if lesson.name == job.job else None

    async def _save(
        self, before: Job, draft: _Draft, now_unix_s: float, state: State, reason: str = ""
    ) -> None:
        assert before.night is not None
        book, coverage = draft.book, await asyncio.to_thread(coverage_of, draft.book)
        book.edition += 1
        night = replace(
            before.night,
            book=await self._storage.blobs.put(await asyncio.to_thread(pack, book)),
            earlier_book=before.night.book,
            booked_up_to=draft.booked_up_to,
            workers=book.workers,
            runs=coverage.runs,
            faults=sum(coverage.faults.values()),
            situations=coverage.situations,
            failures=sum(book.failures.values()),
        )

        after = replace(
            before,
            state=state,
            reason=reason,
            night=night,
            worker_s=round(coverage.fuzzing_s + sum(book.settling_s.values()), 1),
            started_unix_s=before.started_unix_s or now_unix_s,
            ended_unix_s=None if state == "running" else now_unix_s,
        )
        after = await self._with_verdict(after, book)
        saved = await self._catalog.update(before.job, partial(_swapped, before, after))
        if saved.night != after.night:
            return  # another coordinator's book counts, and we start again from that
        used_up, draft.reports = [*draft.reports, before.night.earlier_book], []
        draft.blob, draft.saved_unix_s = night.book, now_unix_s
        with suppress(StoreError):
            await asyncio.gather(*map(self._storage.blobs.delete, filter(None, used_up)))

    async def _start_campaigns(
        self, job: Job, draft: _Draft, wanted: int, now_unix_s: float
    ) -> None:
        night = job.night
        assert night is not None
        end = draft.campaigns + wanted
        numbers = range(draft.campaigns, min(end, night.most_campaigns or end))
        topologies = map(draft.book.pick_topology, numbers)
        shifts = [
            Job(
                job=job_id_for(f"shift\n{job.job}", number),
                kind="campaign",
                target=job.target,
                build=job.build,
                group=CAMPAIGNS,
                cores=job.cores,
                campaign=Campaign(night.plans[name], night.seed + number, night.events, name),
                part_of=job.job,
                team=job.team,
                submitted_by=f"night {job.job}",
                submitted_unix_s=now_unix_s,
            )
            for number, name in zip(numbers, topologies, strict=True)
        ]
        await asyncio.gather(*map(self._catalog.create, shifts))

    async def _cancel(
        self, campaigns: list[Job], states: Container[str], now_unix_s: float
    ) -> None:
        """Cancels those of the campaigns that are still in one of these states."""

        def change(job: Job) -> Job:
            if job.state not in states:
                return job
            return replace(
                job, state="cancelled", reason=NIGHT_IS_OVER, owner=None, ended_unix_s=now_unix_s
            )

        for start in range(0, len(campaigns), START_AT_ONCE):
            some = campaigns[start : start + START_AT_ONCE]
            await asyncio.gather(*(self._catalog.update(job.job, change) for job in some))

    async def _book_at(self, blob: str) -> Book | None:
        try:
            return await asyncio.to_thread(unpack, await self._storage.blobs.get(blob), Book)
        except (NoSuchBlobError, DamagedError, BadInputError) as error:
            logger.warning("a night's totals are lost, and start again from zero: %s", error)
            return None


def _if_it_is(wanted: NightRequest, plans: dict[str, str], job: Job) -> Job:
    """Returns the night that a key already has, unless the request is for another.

    Its length is not compared, since a command that is repeated asks for the time that is left.
    """
    night, asked = job.night, (plans, wanted.seed, wanted.events, wanted.count)
    if night is None or (night.plans, night.seed, night.events, night.most_campaigns) != asked:
        raise KeyInUseError(job)
    return job


def _swapped(old: Job, new: Job, current: Job) -> Job:
    return new if current == old else current


def _may_fuzz(night: Night, book: Book, now_unix_s: float) -> bool:
    is_futile = book.is_futile or sum(book.failures.values()) >= MOST_FAILURES
    return now_unix_s < night.fuzz_until_unix_s and not is_futile


def _ending(book: Book, unsettled: int) -> tuple[State, str]:
    """The state in which an overnight fuzzing job ends, and the reason to show with it."""
    if not book.total.runs:
        return "failed", f"no run came to a verdict: {book.why_failed}"
    if sum(book.failures.values()) >= MOST_FAILURES:
        return "done", f"it stopped fuzzing after {MOST_FAILURES:,} failures"
    return "done", f"{unsettled:,} of its failures are still being settled" if unsettled else ""

"""Adds the shifts and the minimizations that have ended to a night's totals (night/book.py)."""

import asyncio
import logging

from winnow.farm.bugs.sorting import Sorter
from winnow.farm.model.jobs import Job
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.night_log import EndedShift, NightLog, Worked
from winnow.farm.storage.access.interface import Blobs, DamagedError, NoSuchBlobError, StoreError
from winnow.night.book import Book, Settlement, unpack
from winnow.night.counts import ShiftCounts
from winnow.trace.errors import BadInputError

logger = logging.getLogger(__name__)

BOOK_AT_ONCE = 48  # about so many shifts are added in one look at a night
MAX_LESSON_BYTES = 8 * 2**20  # a worker may name any blob, and so many are read at once


def name_of_book(night_id: str) -> str:
    """It is not the name that a shift's counts have, or a worker could pass the book off as those,
    and so have it deleted.
    """
    return f"the book of {night_id}"


async def book_of(job: Job, blobs: Blobs, catalog: Catalog) -> Book:
    """A night deletes its earlier books, so if this record is out of date it gives a later one."""
    assert job.night is not None
    try:
        return await asyncio.to_thread(unpack, await blobs.get(job.night.book), Book)
    except (NoSuchBlobError, DamagedError, BadInputError) as error:
        await catalog.refresh()
        if (
            (latest := catalog.get(job.job))
            and latest.night
            and latest.night.book != job.night.book
        ):
            return await book_of(latest, blobs, catalog)
        logger.warning("a night's totals are lost, and start again from zero: %s", error)
        return Book.opened(list(job.night.plans), asked=len(job.night.terms.asked) or 1)


def settlement_of(job: Job, sorter: Sorter) -> Settlement:
    """Whether a minimization that has ended found a new bug, a known one, or nothing."""
    if job.state != "done":
        return "duplicate" if job.state == "duplicate" else "not-certified"
    if job.is_spot_check and not sorter.bug_of(job.job):
        return "repeat"
    failures = sorter.failures(sorter.bug_of(job.job) or job.group)
    first = next((each.job for each in reversed(failures) if each.shape), job.job)
    return "new" if first == job.job else "repeat"


class Draft:
    """A night's totals, with this coordinator's unsaved additions."""

    def __init__(self, job: Job, book: Book, blobs: Blobs) -> None:
        assert job.night is not None
        self.book = book
        self.blob = job.night.book  # the saved book that these began as
        self.booked_up_to = job.night.booked_up_to
        self.shifts_booked = job.night.shifts_booked
        self.has_news = False
        self.saved_unix_s = 0.0
        self.failures_in_hand, self.arrival_unix_s = 0, 0.0  # and when the latest was seen to come
        self.campaigns = 0  # how many have been started
        self.reports: list[str] = []  # the blobs of shifts' counts, to be deleted once it is saved
        self._night_id = job.job
        self._blobs = blobs

    async def book_ended_jobs(self, catalog: Catalog, sorter: Sorter, is_overdue: bool) -> bool:
        """Adds some of the night's jobs that have ended. Returns True if more are left."""
        changed = catalog.parts_of(self._night_id, self.booked_up_to)
        ended = [(job, version) for job, version in changed if not (job.is_open or job.owner)]
        runs = [EndedShift.of(job, job.job) for job, _ in ended if job.campaign][:BOOK_AT_ONCE]
        lessons = list(await asyncio.gather(*(self._counts_of(it, is_overdue) for it in runs)))
        for job, version in ended:
            if job.campaign is None:
                count = 0 if job.rules_out else 1  # a second search is of a failure that is booked
                self.book.take_failure(settlement_of(job, sorter), job.worker_s, count)
                self.book.unpacked += bool(job.unpacked_from)
            elif not lessons:
                return True
            elif (lesson := lessons.pop(0)) or job.state != "cancelled":
                self._book_shift(EndedShift.of(job, job.job), lesson)
            self.booked_up_to, self.has_news = version, True
            await asyncio.sleep(0)
        return False

    async def book_ended_shifts(self, log: NightLog, is_overdue: bool) -> bool:
        """Adds some of the shifts that the night's log tells of. Returns True if more are left."""
        booked = 0
        while self.shifts_booked < log.length:
            entries, end = await log.entries_from(self.shifts_booked)
            for number, entry in entries.items():
                if booked >= BOOK_AT_ONCE and not is_overdue:
                    return True
                shifts = entry.ended if isinstance(entry, Worked) else ()
                lessons = await asyncio.gather(*(self._counts_of(it, is_overdue) for it in shifts))
                for shift, lesson in zip(shifts, lessons, strict=True):
                    self._book_shift(shift, lesson)
                    booked, self.has_news = booked + 1, True
                    await asyncio.sleep(0)
                self.shifts_booked = number + 1
            self.shifts_booked = end
        return False

    def _book_shift(self, shift: EndedShift, lesson: ShiftCounts | None) -> None:
        self.book.why_failed = shift.why_failed or self.book.why_failed
        if lesson and shift.lesson:
            self.reports.append(shift.lesson)
        lesson = lesson or ShiftCounts()
        if shift.outcomes:  # these have the runs of workers that were lost too
            lesson = lesson.with_runs(shift.outcomes)
            lesson.seconds = max(lesson.seconds, shift.judged_s)
        self.book.take_shift(shift.topology, lesson)

    async def _counts_of(self, shift: EndedShift, is_overdue: bool) -> ShiftCounts | None:
        """What a shift has learned, or None if that is lost.

        A file that is only out of reach is waited for, unless the night should have ended.
        """
        if shift.lesson is None:
            return None
        try:
            if await self._blobs.size_bytes(shift.lesson) > MAX_LESSON_BYTES:
                raise BadInputError("its worker names a file that is far too large")
            packed = await self._blobs.get(shift.lesson)
            lesson = await asyncio.to_thread(unpack, packed, ShiftCounts)
        except (StoreError, BadInputError) as error:
            is_lost = isinstance(error, NoSuchBlobError | DamagedError | BadInputError)
            if not (is_overdue or is_lost):
                raise
            logger.warning("the night goes on without the counts in %s: %s", shift.lesson, error)
            return None
        # We delete the blob later, so it must not be one that a worker merely pointed at.
        return lesson if lesson.name == shift.name else None

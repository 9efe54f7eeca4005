"""A *tenure* is the time for which one coordinator holds one job. This module takes the job, saves
its progress in its log, and keeps its status up to date.

Say that coordinator 1 has gone silent in the middle of a minimization, with replay 17 under way.
Coordinator 2 then

1. claims the job's record by compare-and-set, which makes this the job's second tenure;
2. reads the job's log and appends to it. That is the lease: every later write of coordinator 1
   fails, so it can let no more replays start;
3. rebuilds the job's state from the log's entries;
4. waits until any worker's permission to start replay 17 must have run out, and records it as lost;
5. from then on saves the job's new log entries, and only afterwards shows clients what follows from
   them.
"""

import asyncio
import logging
import sqlite3
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from winnow.farm.bugs.second_search import second_search_of
from winnow.farm.dispatch.assignments import A_PLAN
from winnow.farm.dispatch.dispatcher import Dispatcher
from winnow.farm.job_runs.base import JobProgress, JobRun, LoggedRun
from winnow.farm.job_runs.campaign_run import CampaignRun
from winnow.farm.job_runs.guess_run import GuessRun
from winnow.farm.job_runs.minimize_run import MinimizeRun
from winnow.farm.job_runs.replay_run import ReplayRun
from winnow.farm.job_runs.sorting_run import SortingRun
from winnow.farm.messages import PERMIT_S, in_batches
from winnow.farm.model.jobs import OPEN_STATES, WAITS_FOR, Job, Lane
from winnow.farm.records import history
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.insisting import RETRY_S, insist
from winnow.farm.scheduling.admission import is_first_of_group
from winnow.farm.scheduling.backlog import REPLAYS_IN_A_TURN
from winnow.farm.storage.access.interface import (
    EMPTY,
    MAX_APPEND_BYTES,
    ConflictError,
    Ledger,
    StoreError,
)
from winnow.farm.storage.access.lease import Lease
from winnow.minimize.search import Limits
from winnow.trace.errors import BadInputError

logger = logging.getLogger(__name__)


PAGE = 2000
# Added to the life of a permit, since a worker's clock may run at another rate than ours.
PERMIT_MARGIN_S = 0.5
# The shortest and the longest time between two saves of a job's count of replays. The older the
# tenure is, the longer the time, which keeps a long search from filling the ledger.
COUNT_EVERY_S = (2.0, 30.0)
# No search is set aside sooner than this. With hundreds of workers, one would otherwise use up its
# REPLAYS_IN_A_TURN in a few seconds.
LEAST_TURN_S = 90.0


class Tenure:
    def __init__(
        self,
        job: Job,
        catalog: Catalog,
        ledger: Ledger,
        dispatcher: Dispatcher,
        act: Callable[[], None],
        take_clean_trace: Callable[[str], object],
    ) -> None:
        """`act` is called after each change, to send the dispatcher's new orders to the workers."""
        self.wake = asyncio.Event()
        self.job = job
        self._session = dispatcher.scheduler.session
        self._tenure = job.tenure + 1
        self._catalog = catalog
        self._ledger = ledger
        self._dispatcher = dispatcher
        self._act = act
        self._take_clean_trace = take_clean_trace
        self._lease: Lease | None = None
        self._is_claimed = False
        self._run: JobRun | None = None
        self._began_s = asyncio.get_running_loop().time()

    @property
    def is_deposed(self) -> bool:
        """Whether the job was ours, and its record now names another owner or none."""
        return self._is_claimed and not self._is_ours(self._catalog.held.get(self.job.job))

    def set_aside_if(self, job: Job, is_in_the_way: bool, is_needless: bool) -> None:
        """Makes the minimization give up its place, if it is needless or keeps other jobs waiting.

        In the second case it first gets REPLAYS_IN_A_TURN replays and LEAST_TURN_S seconds. `job`
        is the job's latest record.
        """
        run = self._run
        is_long = job.replays - self.job.replays >= REPLAYS_IN_A_TURN
        is_long &= asyncio.get_running_loop().time() - self._began_s >= LEAST_TURN_S
        is_due = is_needless or (is_in_the_way and is_long)
        if is_due and job.is_open and isinstance(run, MinimizeRun) and not run.set_aside:
            run.set_aside = f"it has had {job.replays:,} replays, and other failures are waiting"
            self.wake.set()

    async def keep(self, lane: Lane, limits: Limits) -> None:
        """Takes the job and works on it until it ends, gives way to other jobs, or is taken over.

        After an error of the stores this returns too, and the coordinator takes the job again.
        """
        try:
            job = await self._catalog.update(self.job.job, partial(self._claim, lane))
            if not self._is_ours(job):
                return
            self._is_claimed = True
            is_first = is_first_of_group(job, self._catalog.held.values())
            run = self._run = await self._run_of(job, limits)
            now_s = asyncio.get_running_loop().time()
            self._dispatcher.adopt(run, now_s, is_first, is_taken_over=self.job.owner is not None)
            self._act()
            await self._follow(run)
        except ConflictError:
            logger.warning("job %s has been taken over", self.job.job)
            await asyncio.sleep(RETRY_S)
        except (
            StoreError,
            OSError,
            sqlite3.Error,
            MemoryError,
        ) as error:  # the job is not at fault
            logger.warning("job %s cannot be taken up yet: %s", self.job.job, error)
            await asyncio.sleep(RETRY_S)
        except Exception as error:
            # Whoever took the job next would meet the same error, and so on for ever.
            logger.exception("job %s fails", self.job.job)
            what = "an error in Winnow itself" if self._run else "its log cannot be taken up again"
            reason = f"{what}: {error!r:.500} (see the coordinator's log)"
            await self._show(JobProgress("failed", reason), 0.0, is_over=True)
        finally:
            if self._run is not None:
                self._dispatcher.drop(self._run)
                self._act()

    def _is_ours(self, job: Job | None) -> bool:
        return job is not None and (job.owner, job.tenure) == (self._session, self._tenure)

    def _claim(self, lane: Lane, job: Job) -> Job:
        """Makes the record ours, unless the job has ended or was taken since we chose it."""
        if job.tenure != self.job.tenure or (job.owner is None and not job.is_open):
            return job
        return replace(job, owner=self._session, tenure=self._tenure, lane=lane)

    async def _run_of(self, job: Job, limits: Limits) -> JobRun:
        census = self._dispatcher.scheduler.census
        if job.campaign:
            return CampaignRun(
                job, self._catalog, census, self._ledger.unix_s, self._take_clean_trace
            )
        if job.lane == "probing" and job.guessed_by:
            return GuessRun(job, census)
        return await self._resume(job, limits)

    async def _resume(self, job: Job, limits: Limits) -> LoggedRun:
        """Takes over the job's log, and rebuilds from it the state that the last coordinator
        had."""
        entries = await self._take_lease(history.log_name(job.job))
        taken_s = asyncio.get_running_loop().time()
        census = self._dispatcher.scheduler.census
        known = self._dispatcher.known_results
        run = ReplayRun(job, census) if job.replaying else SortingRun(job, limits, census, known)
        for position, entry in enumerate(entries):
            run.restore([entry])
            # After a Discredited entry the search is built anew, which takes long.
            if position % 200 == 0 or isinstance(entry, history.Discredited):
                await asyncio.sleep(0)
        if orphans := run.orphans:
            # Every permit of the old owner was asked for before we took the log. Once those have
            # run out, its unanswered replays can no longer start, and may be given up.
            while asyncio.get_running_loop().time() < taken_s + PERMIT_S + PERMIT_MARGIN_S:
                await asyncio.sleep(0.1)
            run.write_off(orphans)
        return run

    async def _take_lease(self, log: str) -> list[history.Entry]:
        """Reads the job's whole log, and appends an entry that names us as its owner.

        Every write is a compare-and-set, so after that no earlier owner can add to the log.
        """
        claim = history.encode(history.Claimed(self._session, self._tenure), self._ledger.unix_s())
        entries: list[history.Entry] = []
        if self._tenure == 1:  # the log is nearly always empty, so a read is saved
            with suppress(ConflictError):
                self._lease = await Lease.take(self._ledger, log, EMPTY, claim)
                return entries
        version = EMPTY
        while True:
            page = await insist(partial(self._ledger.read, log, version, PAGE), f"reading {log}")
            version = page.version
            for position, data in enumerate(page.entries, 1):
                entry = history.decode(data).entry
                if isinstance(entry, history.Claimed) and entry.tenure >= self._tenure:
                    raise ConflictError(f"{log} has a later owner")
                if isinstance(entry, history.Archived):
                    raise ConflictError(f"{log} has been closed")
                entries.append(entry)
                if position % 200 == 0:
                    await asyncio.sleep(0)
            if len(page.appends) < PAGE:
                with suppress(ConflictError):
                    self._lease = await Lease.take(self._ledger, log, version, claim)
                    return entries

    async def _follow(self, run: JobRun) -> None:
        """Until the job ends: waits for a change, saves it in the job's log, then updates the
        status.

        The order matters, since a client must never see something that a crash could undo.
        """
        loop = asyncio.get_running_loop()
        began_s = counted_s = loop.time()
        shown: JobProgress | None = None
        while True:
            self.wake.clear()
            if self._dispatcher.is_planning(run):
                reason = f"{WAITS_FOR} {A_PLAN}"
                if shown and shown.reason != reason and run.health.awaited == A_PLAN:
                    shown = replace(shown, reason=reason)
                    await self._show(shown, run.worker_s, is_over=False)
                await self.wake.wait()
                continue
            # The progress is read before the save, so that it shows nothing which is still unsaved.
            progress, is_over = run.progress(), run.is_over
            if run.is_standing_back and progress.state in OPEN_STATES:
                progress, is_over = replace(progress, set_aside=run.set_aside), True
            await self._save(run)
            # It is created first, or a crash could leave a failure hidden under another bug.
            if is_over and (second := second_search_of(advance(run.job, progress, 0.0, 0.0))):
                await self._catalog.create(second)
            least_s, most_s = COUNT_EVERY_S
            is_due = loop.time() - counted_s >= min(max((counted_s - began_s) / 2, least_s), most_s)
            # These two change with every replay, so they alone are not worth a write.
            counts = {"replays": progress.replays, "lead": progress.lead}
            is_news = shown is None or replace(shown, **counts) != progress
            if is_over or is_news or (is_due and progress != shown):
                await self._show(progress, run.worker_s, is_over)
                shown, counted_s = progress, loop.time()
            if is_over:
                return
            # Counts that were held back are saved even if the job has lost all its workers.
            alarm = (
                loop.call_at(counted_s + most_s + 0.01, self.wake.set)
                if progress != shown
                else None
            )
            await self.wake.wait()
            if alarm:
                alarm.cancel()

    async def _save(self, run: JobRun) -> None:
        entries, run.unsaved, recorded = run.unsaved, [], run.recorded
        if not entries:
            return
        assert self._lease is not None
        now = self._ledger.unix_s()
        encoded = [history.encode(entry, now) for entry in entries]
        if max(map(len, encoded)) > MAX_APPEND_BYTES:
            await self._show(JobProgress("failed", "it has too many inputs to record"), 0.0, True)
            raise ConflictError(f"job {run.job.job} has failed")
        for batch in in_batches(encoded):
            await self._lease.append(batch)
        self._dispatcher.saved(run, recorded)
        self._act()

    async def _show(self, progress: JobProgress, worker_s: float, is_over: bool) -> None:
        def change(job: Job) -> Job:
            if not self._is_ours(job):
                return job
            job = advance(job, progress, worker_s, self._ledger.unix_s())
            found = self._catalog.get(job.found_job) if job.found_job else None
            if found and not (job.is_open or job.invariant):  # it came after the end was decided
                job = replace(job, found_job=None).with_failure(found)
            job = job.with_unheard_run(job.unheard_run)
            return replace(job, owner=None) if is_over else job

        job_id = self.job.job
        update = partial(self._catalog.update, job_id, change)
        try:
            await insist(update, f"the status of job {job_id}")
        except BadInputError as error:  # the same status would be refused at every try
            await self._show(JobProgress("failed", str(error)), 0.0, True)
            raise ConflictError(f"job {job_id} has failed") from error


def advance(job: Job, progress: JobProgress, worker_s: float, unix_s: float) -> Job:
    """Returns the job's record, updated with this progress.

    What a client has seen never goes back: an ended job stays as it is, its counts never fall, and
    its result is never replaced by a larger one.
    """
    if not job.is_open:
        return job
    # After a restore from a backup, the job's log may lack a result that clients have already seen.
    # That result then stays, unless the search finds a smaller one.
    sizes = ((progress.inputs, job.inputs), (progress.orderings, job.orderings))
    if job.result is not None and any(new is None or new > (old or 0) for new, old in sizes):
        state = "done" if progress.state == "not-certified" else progress.state
        progress = JobProgress(state, progress.reason, replays=progress.replays)
    progress = replace(progress, replays=max(progress.replays or 0, job.replays))
    job = replace(progress.applied_to(job), worker_s=round(max(worker_s, job.worker_s), 1))
    if job.state != "queued" and job.started_unix_s is None:
        job = replace(job, started_unix_s=unix_s)
    return job if job.is_open else replace(job, ended_unix_s=unix_s)

"""One tenure of one job: takes it, saves what its run records, and keeps its status up to date.

Say that coordinator 1 has gone silent in the middle of a search, with attempt 17 under way.
Coordinator 2 then

1. claims the job's record by compare-and-set, which makes this the job's second tenure;
2. reads the job's log and appends to it. That is the lease: every later write of coordinator 1
   fails, so it can give no more permits;
3. gives the log's entries to a new run, which is then where the old one was;
4. waits until any permit for attempt 17 must have run out, and writes that attempt off;
5. from then on saves the run's new entries, and only afterwards shows what follows from them.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import TypeVar

from msgspec.structs import asdict, replace

from winnow.farm.coordinator.admission import is_first_of_group
from winnow.farm.coordinator.backlog import Backlog
from winnow.farm.coordinator.dispatcher import Dispatcher
from winnow.farm.coordinator.job_runs.base import JobProgress, JobRun, LoggedRun
from winnow.farm.coordinator.job_runs.campaign_run import CampaignRun
from winnow.farm.coordinator.job_runs.minimize_run import MinimizeRun
from winnow.farm.coordinator.job_runs.probe_run import ProbeRun
from winnow.farm.coordinator.job_runs.replay_run import ReplayRun
from winnow.farm.jobs import OPEN_STATES, Job, Lane, Ranking
from winnow.farm.messages import PERMIT_S
from winnow.farm.records import history
from winnow.farm.records.catalog import Catalog
from winnow.farm.store.interface import EMPTY, MAX_APPEND_BYTES, ConflictError, Ledger, StoreError
from winnow.farm.store.lease import Lease
from winnow.minimize.search import Limits

logger = logging.getLogger(__name__)

Result = TypeVar("Result")

RETRY_S = 0.5
PAGE = 2000
# Room for clocks that run at different rates.
PERMIT_MARGIN_S = 0.5
# The ledger keeps every record for good, so a mere count of replays is saved ever more seldom.
COUNT_EVERY_S = (2.0, 30.0)
# Most searches need a quarter of this. One that may need thousands lets the others by.
REPLAYS_IN_A_TURN = 400
LEAST_TURN_S = 90.0  # a search with hundreds of workers has that many in a few rounds


class Tenure:
    def __init__(
        self,
        job: Job,
        catalog: Catalog,
        backlog: Backlog,
        ledger: Ledger,
        dispatcher: Dispatcher,
        act: Callable[[], None],
    ) -> None:
        """`act` carries out whatever the dispatcher has decided."""
        self.wake = asyncio.Event()
        self._job = job
        self._session = dispatcher.scheduler.session
        self._tenure = job.tenure + 1
        self._catalog = catalog
        self._backlog = backlog
        self._ledger = ledger
        self._dispatcher = dispatcher
        self._act = act
        self._lease: Lease | None = None
        self._is_claimed = False
        self._run: JobRun | None = None
        self._began_s = asyncio.get_running_loop().time()

    @property
    def is_deposed(self) -> bool:
        return self._is_claimed and not self._is_ours(self._catalog.held.get(self._job.job))

    def set_aside_if_long(self, job: Job) -> None:
        """`job` is its latest record."""
        run = self._run
        is_long = job.replays - self._job.replays >= REPLAYS_IN_A_TURN
        is_long &= asyncio.get_running_loop().time() - self._began_s >= LEAST_TURN_S
        if is_long and job.is_open and isinstance(run, MinimizeRun) and run.ranking is None:
            why = f"it has had {job.replays:,} replays, and others that look like it are waiting"
            run.ranking = Ranking("set-aside", why)
            self.wake.set()

    async def keep(self, lane: Lane, limits: Limits) -> None:
        """Returns once the job is over, back in line or someone else's.

        After an error it is simply retaken.
        """
        run: JobRun | None = None
        try:
            job = await self._catalog.update(self._job.job, partial(self._claim, lane))
            if not self._is_ours(job):
                return
            self._is_claimed = True
            is_first = is_first_of_group(job, self._catalog.held.values())
            census = self._dispatcher.scheduler.census
            run = (
                CampaignRun(job, self._catalog.get, census, self._ledger.unix_s)
                if job.campaign
                else await self._resume(job, limits)
            )
            self._run = run
            now_s = asyncio.get_running_loop().time()
            self._dispatcher.adopt(run, now_s, is_first, is_taken_over=self._job.owner is not None)
            self._act()
            await self._follow(run)
        except ConflictError:
            logger.warning("job %s has been taken over", self._job.job)
            await asyncio.sleep(RETRY_S)
        except StoreError as error:
            logger.warning("job %s cannot be taken up yet: %s", self._job.job, error)
            await asyncio.sleep(RETRY_S)
        finally:
            if self._lease is not None:
                self._lease.close()
            if run is not None:
                self._dispatcher.drop(run)
                self._act()

    def _is_ours(self, job: Job | None) -> bool:
        return job is not None and (job.owner, job.tenure) == (self._session, self._tenure)

    def _claim(self, lane: Lane, job: Job) -> Job:
        if job.tenure != self._job.tenure or (job.owner is None and not job.is_open):
            return job
        return replace(job, owner=self._session, tenure=self._tenure, lane=lane)

    async def _resume(self, job: Job, limits: Limits) -> LoggedRun:
        entries = await self._take_lease(history.log_name(job.job))
        taken_s = asyncio.get_running_loop().time()
        run = self._new_run(job, limits)
        try:
            for start in range(0, len(entries), 200):
                run.restore(entries[start : start + 200])
                await asyncio.sleep(0)
        except Exception as error:
            logger.exception("the log of job %s does not add up", job.job)
            run.failure = f"its log cannot be taken up again: {error!r}"
            return run
        if orphans := run.orphans:
            # The last permit that the old owner gave out was asked for before we took the lease.
            while asyncio.get_running_loop().time() < taken_s + PERMIT_S + PERMIT_MARGIN_S:
                await asyncio.sleep(0.1)
            run.write_off(orphans)
        return run

    def _new_run(self, job: Job, limits: Limits) -> LoggedRun:
        census = self._dispatcher.scheduler.census
        if job.kind == "replay":
            return ReplayRun(job, census)
        if job.lane == "probing":
            queue = self._backlog.screening if job.may_be_duplicate else self._backlog
            return ProbeRun(job, queue.known(job.group), census)
        return MinimizeRun(job, limits, census)

    async def _take_lease(self, log: str) -> list[history.Entry]:
        claim = history.encode(history.Claimed(self._session, self._tenure), self._ledger.unix_s())
        entries: list[history.Entry] = []
        if self._tenure == 1:  # there is hardly ever a log to read
            with suppress(ConflictError):
                self._lease = await Lease.take(self._ledger, log, EMPTY, claim)
                return entries
        version = EMPTY
        while True:
            page = await _insist(partial(self._ledger.read, log, version, PAGE), f"reading {log}")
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
        loop = asyncio.get_running_loop()
        began_s = counted_s = loop.time()
        shown: JobProgress | None = None
        while True:
            self.wake.clear()
            # Taken together with the entries, so that it tells of nothing that is not yet saved.
            progress, is_over = run.progress(), run.is_over
            if run.is_standing_back and progress.state in OPEN_STATES:
                progress, is_over = replace(progress, ranking=run.ranking), True
            await self._save(run)
            least_s, most_s = COUNT_EVERY_S
            is_due = loop.time() - counted_s >= min(max((counted_s - began_s) / 2, least_s), most_s)
            # These two change all the time, so they are shown only now and then.
            counts = {"replays": progress.replays, "lead": progress.lead}
            is_news = shown is None or replace(shown, **counts) != progress
            if is_over or is_news or (is_due and progress != shown):
                await self._show(progress, run.worker_s, is_over)
                shown, counted_s = progress, loop.time()
            if is_over:
                return
            await self.wake.wait()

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
        for batch in _batches(encoded):
            await self._lease.append(batch)
        self._dispatcher.saved(run, recorded)
        self._act()

    async def _show(self, progress: JobProgress, worker_s: float, is_over: bool) -> None:
        def change(job: Job) -> Job:
            if not self._is_ours(job):
                return job
            job = advance(job, progress, worker_s, self._ledger.unix_s())
            return replace(job, owner=None) if is_over else job

        job_id = self._job.job
        await _insist(partial(self._catalog.update, job_id, change), f"the status of job {job_id}")


async def _insist(request: Callable[[], Awaitable[Result]], what: str) -> Result:
    complaint = ""
    while True:
        try:
            return await request()
        except StoreError as error:
            if str(error) != complaint:
                complaint = str(error)
                logger.warning("%s must wait: %s", what, complaint)
            await asyncio.sleep(RETRY_S)


def advance(job: Job, progress: JobProgress, worker_s: float, unix_s: float) -> Job:
    if not job.is_open:
        return job
    # After a restore, a job's log may end before the reports that clients have already seen.
    sizes = ((progress.inputs, job.inputs), (progress.orderings, job.orderings))
    if job.result is not None and any(new is None or new > (old or 0) for new, old in sizes):
        state = "done" if progress.state == "not-certified" else progress.state
        progress = JobProgress(state, progress.reason, replays=progress.replays)
    progress = replace(progress, replays=max(progress.replays or 0, job.replays))
    known = {name: value for name, value in asdict(progress).items() if value is not None}
    job = replace(job, **known, worker_s=round(max(worker_s, job.worker_s), 1))
    if job.state != "queued" and job.started_unix_s is None:
        job = replace(job, started_unix_s=unix_s)
    return job if job.is_open else replace(job, ended_unix_s=unix_s)


def _batches(encoded: list[bytes]) -> Iterator[list[bytes]]:
    batch: list[bytes] = []
    size_bytes = 0
    for data in encoded:
        if size_bytes + len(data) > MAX_APPEND_BYTES:
            yield batch
            batch, size_bytes = [], 0
        batch.append(data)
        size_bytes += len(data)
    yield batch

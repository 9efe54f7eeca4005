"""A night's *lease* on the workers of one coordinator: it keeps them fuzzing, and reports on them.

Every coordinator holds a lease for each night that is limited only by time. It needs nobody's
leave for that, so the loss of a coordinator costs only the runs that its own workers were making.

A lease reports to the night's log before it starts its first shift, and once more after its last
has ended. So the night, which waits until every lease that it knows of is closed, misses none.
Each report names the runs that may be made before the next. If that never comes, they are owed.
"""

import asyncio
import math
import uuid
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from winnow.diagnosis.record import digest
from winnow.farm.model.jobs import Job, LeaseAccount, LostRun, Night, Span
from winnow.farm.nights.host import NightHost
from winnow.farm.nights.run import NightRun
from winnow.farm.records.insisting import insist
from winnow.farm.records.night_accounts import COORDINATOR_LOST, cut_off, summed, without
from winnow.farm.records.night_log import EndedShift, Worked
from winnow.farm.runtime.tasks import start_watched
from winnow.farm.scheduling.peers import home_of
from winnow.night.pace import unreported_s

LOOK_EVERY_S = 0.5
# Ended shifts are reported after the first of these times, and clean runs within the second.
SOON_S, AT_LAST_S = 2.0, 30.0
_SLACK = 1.25  # times an even part of the farm's workers, for which a lease may have shifts
_MOST_SHIFTS_IN_A_REPORT = 100
_SHORTEST_STALL_S = 5.0
_UNHEARD_FOR_S = 10.0  # a worker fuzzes on for nearly so long once its coordinator is silent


class NightLease:
    def __init__(self, farm: NightHost, night: Job, act: Callable[[], None]) -> None:
        """`act` sends the dispatcher's new orders to the workers."""
        assert night.night is not None
        self._farm = farm
        self._night_id = night.job
        self._act = act
        self._log = farm.nights.log_of(night.job)
        self._run: NightRun | None = None
        self._slots = 0
        # What this session had before its present run. A night on one machine reuses its session.
        earlier = night.night.leases.get(farm.session, LeaseAccount(is_closed=True))
        self._earlier = self._reported = earlier
        self._ended: list[EndedShift] = []
        self._reported_s = -math.inf
        night_s = night.night.until_unix_s - night.submitted_unix_s
        self._report_after_s = SOON_S, max(unreported_s(night_s, AT_LAST_S), SOON_S)
        self._stalls: list[Span] = []
        self._awake_unix_s = farm.storage.ledger.unix_s()

    async def keep(self) -> None:
        """Runs until the night has ended."""
        watching = start_watched(self._watch_for_stalls())
        try:
            if not self._earlier.is_closed:
                await insist(self._close_the_earlier_account, "a night")
            while (job := self._farm.catalog.get(self._night_id)) and job.is_open:
                await self._look(job)
                await asyncio.sleep(LOOK_EVERY_S)
        finally:
            watching.cancel()
            self.give_up_workers()
        if not self._reported.is_closed:  # it was cancelled, or could wait no longer
            await self._report(is_closed=True)
            self._farm.nights.note_late_work(self._night_id)

    async def _close_the_earlier_account(self) -> None:
        await self._log.refresh()
        last = await self._log.last_report_of(self._farm.session, self._earlier)
        self._earlier = cut_off(last.account, COORDINATOR_LOST, last.under_way)

    async def _watch_for_stalls(self) -> None:
        """A shift counts from its start to its end, though nobody has seen it work meanwhile if
        this coordinator stood still.
        """
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            self._note_any_stall()

    def _note_any_stall(self) -> None:
        before_unix_s, self._awake_unix_s = self._awake_unix_s, self._farm.storage.ledger.unix_s()
        if self._awake_unix_s - before_unix_s > _SHORTEST_STALL_S:
            self._stalls.append((before_unix_s, self._awake_unix_s))

    def give_up_workers(self) -> None:
        """Stops every shift, as a coordinator must that cannot save what they report."""
        if run := self._run:
            account = summed([self._earlier, run.account()])
            self._earlier = cut_off(account, COORDINATOR_LOST, run.runs_under_way(_UNHEARD_FOR_S))
            self._take_what_has_ended(run)
            self._run = None
            self._farm.dispatcher.drop(run)
            self._act()

    async def _look(self, job: Job) -> None:
        farm, night = self._farm, job.night
        assert night is not None
        is_fuzzing = job.state == "running" and night.is_fuzzing(farm.storage.ledger.unix_s())
        is_fuzzing &= not farm.dispatcher.heirs
        if self._run and self._run.is_over:
            self.give_up_workers()
        # If it asked for all workers, the coordinator that asked first would have to serve all.
        workers = farm.dispatcher.scheduler.workers / max(len(farm.homes()), 1)
        slots_before, self._slots = self._slots, (math.ceil(_SLACK * workers) + 1) * is_fuzzing
        if self._run is None and (is_fuzzing or self._runs_without_a_shift(night)):
            await self._report(is_closed=False)
            self._run, slots_before = self._adopt(job), 0
        if self._slots > slots_before:
            await self._report(is_closed=False)  # with the seeds of the shifts that will fill them
        if run := self._run:
            run.night, run.slots = night, self._slots
            run.take_over(self._runs_without_a_shift(night))
            self._take_what_has_ended(run)
        is_closed = not is_fuzzing and not (run and run.shifts)
        is_closed &= len(self._ended) <= _MOST_SHIFTS_IN_A_REPORT
        waited_s = asyncio.get_running_loop().time() - self._reported_s
        has_changed = self._ended or (run.shifts if run else 0) != self._reported.shifts
        has_changed = has_changed or bool(run and run.has_shifts_news)
        is_due = waited_s >= self._report_after_s[0 if has_changed else 1] and not is_closed
        is_pressing = len(self._ended) >= _MOST_SHIFTS_IN_A_REPORT or (run and run.has_bad_news)
        if is_due or is_pressing or is_closed != self._reported.is_closed:
            await self._report(is_closed=is_closed)

    def _runs_without_a_shift(self, night: Night) -> tuple[LostRun, ...]:
        """The owed runs that we have given up, and our part of those of lost leases.

        All leases share those, so that none begins fresh shifts while another falls behind.
        """
        farm, present = self._farm, self._farm.homes()

        def is_ours(run: LostRun) -> bool:
            return bool(present) and home_of(str(run.seed), present) == farm.session

        others = (it for session, it in night.leases.items() if session != farm.session)
        debts = [
            LeaseAccount(
                owed=tuple(filter(is_ours, it.owed if it.is_lost else ())), taken_over=it.taken_over
            )
            for it in others
        ]
        return () if night.is_futile else summed([self._earlier, *debts]).owed

    def _adopt(self, job: Job) -> NightRun:
        assert job.night is not None
        farm, farm_time = self._farm, self._farm.storage.ledger.unix_s
        own_word = digest(farm.session, self._log.length)
        name, seed = f"{job.job}-shifts-{own_word}", job.night.seed
        if self._log.length > 1:  # only the night's first lease may count from the seed as given
            seed ^= int(own_word, 16)
        run = NightRun(job, name, seed, farm.catalog, farm.census, farm_time)
        farm.dispatcher.adopt(run, asyncio.get_running_loop().time(), False, is_taken_over=False)
        return run

    def _take_what_has_ended(self, run: NightRun) -> None:
        self._ended += run.ended
        for trace in run.clean_traces:
            self._farm.spawn(self._farm.frontend.take_clean_run(self._night_id, trace))
        run.ended = []
        run.clean_traces.clear()

    async def _report(self, *, is_closed: bool) -> None:
        """Adds a report to the night's log, however long that takes."""
        self._note_any_stall()
        accounts = [self._earlier, LeaseAccount(stalls=tuple(self._stalls))]
        unsaved_among = partial(self._farm.nights.unsaved_among, self._night_id)
        under_way: list[LostRun] = []
        if self._run:
            soon_s, at_last_s = (each + 2 * LOOK_EVERY_S for each in self._report_after_s)
            under_way += self._run.runs_under_way(at_last_s + _UNHEARD_FOR_S)
            under_way += self._run.next_shifts(self._slots, at_last_s, soon_s)
            self._run.has_shifts_news = self._run.has_bad_news = False
            self._run.forget_saved_traces(unsaved_among)
            accounts.append(self._run.account())
        account = summed(accounts)
        spans = tuple(without(account.spans, account.stalls))
        account = replace(account, spans=spans, is_closed=is_closed)
        account.outcomes.unsaved = unsaved_among(account.outcomes.unsaved)
        ended = tuple(self._ended[:_MOST_SHIFTS_IN_A_REPORT])
        del self._ended[: len(ended)]
        report = Worked(uuid.uuid4().hex, self._farm.session, account, ended, tuple(under_way))
        tries = iter([True])
        await insist(lambda: self._log.add(report, is_first_try=next(tries, False)), "a night")
        self._reported, self._reported_s = account, asyncio.get_running_loop().time()

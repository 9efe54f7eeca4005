"""Matches the workers that call this coordinator with the tasks of its runs.

A task is given back to its run only once it is fenced off: its worker has said that it does not
hold it, or has been silent for longer than any permit lasts. So no replay starts after a verdict.
"""

import math
from collections.abc import Callable
from itertools import islice

from winnow.farm.coordinator.census import sample_of
from winnow.farm.coordinator.duties import Duty, Holding, KnownWorker
from winnow.farm.coordinator.minimize_run import MinimizeRun
from winnow.farm.coordinator.planner import PlanThrottle
from winnow.farm.coordinator.runs import JobRun, LoggedRun
from winnow.farm.coordinator.scheduler import Bulletin, Claim, HeadCount, Pick, Scheduler
from winnow.farm.jobs import CAMPAIGNS
from winnow.farm.messages import (
    PERMIT_S,
    WRITE_OFF_S,
    Call,
    Failed,
    Order,
    Outcome,
    Replay,
    Replayed,
    Surveyed,
)

# Coordinators whose bulletins disagree could otherwise pass a worker back and forth.
MAX_REFERRALS = 3
# An idle worker that has missed a call is given nothing, since it may be gone.
IDLE_TRUSTED_S = 1.5
FORGIVE_WITHIN_S = 300.0
# A job that is due a whole worker, or was interrupted, pre-empts one after this long without.
STARVING_S = 5.0
# A job is charged for its replay and this much more. The rest is a store or a worker that stalled.
OVERHEAD_S = 1.5
# For this long after a loss, a job that has waited long goes first, whatever its share. It cannot
# be so at all times, or a flood of look-alikes would get a turn for each of its jobs.
RECOVERY_S = 60.0
# Campaigns take their turns together, oldest first, and a worker may not check its own clean run.
# With this many of those waiting, it makes way for another, or their verdicts would never come.
MOST_UNCHECKED_RUNS = 2


def _earned_s(outcome: Outcome) -> float:
    """How much of a task's time was the job's own doing."""
    if isinstance(outcome, Replayed):
        return outcome.attempt.seconds
    return math.inf if isinstance(outcome, Failed) and outcome.blame != "worker" else 0.0


class Dispatcher:
    """After each call, the driver sends `orders` and attends to the runs in `changed`."""

    def __init__(self, session: str, campaign_share: float, stopwatch: Callable[[], float]) -> None:
        """`stopwatch` tells the time that planning takes."""
        self.scheduler = Scheduler(session, campaign_share)
        self.orders: list[tuple[str, Order]] = []
        self.changed: set[str] = set()
        self.workers: dict[str, KnownWorker] = {}
        self._session = session
        self._campaigns_key = f"{CAMPAIGNS}-{session}"
        self._holdings: dict[str, Holding] = {}
        self._idle: dict[str, KnownWorker] = {}
        self._stopping: set[Duty] = set()
        self._written_off: dict[str, tuple[JobRun, float]] = {}
        self._planner = PlanThrottle(stopwatch)
        self._recovering_until_s = -math.inf
        self._has_new_tasks = False  # since the idle workers were last looked at

    def adopt(
        self, run: JobRun, now_s: float, is_first_of_group: bool, is_taken_over: bool
    ) -> None:
        job = run.job
        key = self._campaigns_key if job.group == CAMPAIGNS else job.job
        claim = self.scheduler.open_claim(key, job.group, job.lane)
        claim.urgent += is_first_of_group
        holding = self._holdings[job.job] = Holding(run, claim, is_first_of_group, now_s)
        if run.has_begun and is_taken_over:
            holding.interrupt(now_s)
        self._review(holding, now_s)
        self.place_idle(now_s)

    def drop(self, run: JobRun) -> None:
        """The job has ended, or is no longer ours."""
        holding = self._holding_of(run)
        if holding is None:
            return
        for duty in list(holding.duties.values()):
            self._stop(duty, "its job has ended")
        del self._holdings[run.job.job]
        self._planner.late.pop(run, None)
        holding.claim.waiting -= holding.counted[0]
        if holding.claim.key != self._campaigns_key:
            self.scheduler.close_claim(holding.claim.key)

    def note_loss(self, now_s: float) -> None:
        """Of a store or a coordinator, which holds up every job."""
        self._recovering_until_s = now_s + RECOVERY_S

    def saved(self, run: JobRun, count: int) -> None:
        """The first `count` of the run's entries are in the ledger."""
        before, run.saved = run.saved, count
        if holding := self._holding_of(run):
            for duty in holding.duties.values():
                if before < duty.permit_needs <= count:
                    self._answer(duty.worker)

    def hear(self, call: Call, now_s: float) -> None:
        worker = self.workers.get(call.worker)
        if worker is None:
            worker = self.workers[call.worker] = KnownWorker(call, now_s)
            if call.worker in self._written_off:
                self._written_off.pop(call.worker)[0].forgive()
        elif call.serial <= worker.call.serial:
            return
        worker.call, worker.heard_s = call, now_s
        self._plan_the_late(now_s)
        self._idle.pop(call.worker, None)
        if worker.duty is not None:
            self._hear_of(worker.duty, call, now_s)
        is_free = call.task is None or call.outcome is not None
        if worker.duty is None and is_free and not call.resting and not self._place(worker, now_s):
            self._idle[call.worker] = worker
        if call.worker in self.workers:
            self._answer(worker)
        if self._has_new_tasks:
            self.place_idle(now_s)

    def tick(self, now_s: float) -> Bulletin:
        for worker in list(self.workers.values()):
            if now_s - worker.heard_s > (WRITE_OFF_S if worker.duty else IDLE_TRUSTED_S):
                self._write_off(worker, now_s)
        self._written_off = {
            name: (run, at_s)
            for name, (run, at_s) in self._written_off.items()
            if now_s - at_s < FORGIVE_WITHIN_S
        }
        self._plan_the_late(now_s)
        for holding in self._holdings.values():
            self._review(holding, now_s)
            if holding.run.unsaved:
                self.changed.add(holding.run.job.job)
        self._reckon(now_s)
        self.place_idle(now_s)
        self._count_unfit()
        for pick in self.scheduler.victims(now_s):
            self._pre_empt(pick, now_s)
        return self.bulletin()

    def bulletin(self) -> Bulletin:
        return Bulletin(self._session, self._head_count(), list(self.scheduler.own.values()))

    def _head_count(self) -> HeadCount:
        calls = [worker.call for worker in self.workers.values() if not worker.call.resting]
        sound = [call.where for call in calls if not call.failures]
        idle, resting = len(self._idle) + len(self._stopping), len(self.workers) - len(calls)
        # A job that is barred from all the idle workers must still be able to pre-empt a busy one.
        passed_over = sum(worker.is_passed_over for worker in self._idle.values())
        idle -= passed_over
        return HeadCount(len(calls), idle, len(sound), resting, passed_over, sample_of(sound))

    def _reckon(self, now_s: float) -> None:
        self.scheduler.reckon(self._head_count(), now_s)
        for claim in self.scheduler.own.values():
            is_starving = claim.share >= 1 and claim.owed_s > STARVING_S * claim.share
            if is_starving and claim.waiting and not claim.running:
                claim.urgent = max(claim.urgent, 1)
            if claim.urgent and claim.share:
                claim.urgent = min(claim.urgent, max(math.ceil(claim.share) - claim.running, 0))
            if claim.is_resuming and claim.waiting:
                interrupted_s = self._holdings[claim.key].interrupted_s
                if interrupted_s is not None and now_s - interrupted_s > STARVING_S:
                    claim.urgent = max(claim.urgent, 1)

    def _hear_of(self, duty: Duty, call: Call, now_s: float) -> None:
        if call.task == duty.task.id and call.has_started and not duty.has_started:
            duty.has_started = True
            if holding := self._holding_of(duty.run):
                holding.interrupted_s, holding.started_s = None, now_s
        if call.task != duty.task.id:
            if duty.is_held or duty.stop_reason is not None or call.resting:
                self._lose(duty, duty.stop_reason or "its worker let go of it", now_s)
        elif call.outcome is not None:
            self._refund(duty, _earned_s(call.outcome), now_s)
            holding, outcome = self._release(duty, now_s), call.outcome
            # A broken worker fails whatever it gets. While there are others, ask them.
            is_suspect = call.failures > 1 and self.scheduler.sound
            if isinstance(outcome, Failed) and outcome.blame == "task" and is_suspect:
                outcome = Failed(outcome.reason, "worker")
            if holding is not None:
                if isinstance(outcome, Failed) and outcome.blame == "worker":
                    self._interrupt(holding, duty, now_s)
                with holding.run.taking_the_blame:
                    duty.run.finish(duty.task, outcome, duty.began_s, now_s)
                if holding.is_first_of_group and isinstance(call.outcome, Surveyed):
                    holding.claim.urgent = 1  # it has not really started before its first replay
                self._review(holding, now_s)
        else:
            duty.is_held = True
            if call.wants_permit and duty.stop_reason is None and duty.is_saved:
                self._ask_permit(duty)

    def _ask_permit(self, duty: Duty) -> None:
        work, run = duty.task.work, duty.run
        if isinstance(work, Replay) and isinstance(run, LoggedRun):
            run.permit(work, duty.worker.call.worker, duty.worker.call.where)
            duty.permit_until_s = duty.worker.call.clock_s + PERMIT_S
        duty.permit_needs = run.recorded
        self.changed.add(run.job.job)

    def _answer(self, worker: KnownWorker) -> None:
        call, duty = worker.call, worker.duty
        order = Order(self._session, call.serial)
        if duty is not None and duty.stop_reason is None:
            if duty.may_be_sent:
                duty.is_sent |= duty.is_saved
                task = None if duty.is_held else duty.task
                permit_until_s = duty.permit_until_s if duty.is_saved else None
                order = Order(self._session, call.serial, duty.task.id, task, permit_until_s)
            elif call.outcome is not None:
                return  # its next task is about to follow
        self.orders.append((call.worker, order))

    def _place(self, worker: KnownWorker, now_s: float) -> bool:
        """Gives it a task, or sends it to another coordinator. False if nobody has use for it."""
        call = worker.call
        only_own = call.referrals >= MAX_REFERRALS
        while pick := self.scheduler.pick(call.warm_job, only_own, call.where):
            if pick.claim.session != self._session:
                self.scheduler.count_on(pick)
                del self.workers[call.worker]
                order = Order(self._session, call.serial, refer_to=pick.claim.session)
                self.orders.append((call.worker, order))
                return True
            if self._assign(worker, pick, now_s):
                return True
        worker.is_passed_over = self.scheduler.bars(call.where)
        return False

    def place_idle(self, now_s: float) -> None:
        self._has_new_tasks = False
        if not self._idle:
            return
        waiting = {each.key for each in self.scheduler.claims if each.waiting or each.spare_waiting}
        if not waiting:
            return

        def cost(worker: KnownWorker) -> tuple[bool, bool]:
            """Those who know a waiting job's trace go first; who know another job's, last."""
            return worker.call.warm_job not in waiting, worker.call.warm_job in self._holdings

        for worker in sorted(self._idle.values(), key=cost):
            if not self._place(worker, now_s):
                if worker.call.referrals >= MAX_REFERRALS or worker.is_passed_over:
                    continue
                break
            del self._idle[worker.call.worker]
            if worker.duty is not None and worker.duty.may_be_sent:
                self._answer(worker)

    def _assign(self, worker: KnownWorker, pick: Pick, now_s: float) -> bool:
        claim = pick.claim
        waiting = (
            each for each in self._holdings.values() if each.claim is claim and each.counted[0]
        )
        own = self._holdings.get(claim.key)
        for holding in [own] if own else islice(waiting, MOST_UNCHECKED_RUNS):
            task = None
            with holding.run.taking_the_blame:
                task = holding.run.next_task(pick.speculative, worker.call.where)
            self._count_wants(holding)
            if task is not None:
                break
        else:
            # Each of its tasks may bar the worker in another way, which one set of names cannot
            # say. Without this, the scheduler would pick it again and again.
            claim.barred |= {worker.call.where.worker}
            return False
        is_hurried = claim.precedence > 0
        worker.duty = Duty(worker, task, holding.run, pick.speculative, now_s, is_hurried)
        holding.duties[task.id] = worker.duty
        self._count_running(claim, worker.duty, +1)
        claim.served()
        claim.is_resuming = holding.is_resuming
        self._ask_permit(worker.duty)
        return True

    def _review(self, holding: Holding, now_s: float) -> None:
        run = holding.run
        run.tell_time(now_s)
        holding.claim.is_resuming = holding.is_resuming
        holding.claim.overdue_s = (
            holding.overdue_s(now_s) if now_s < self._recovering_until_s else 0
        )
        if isinstance(run, MinimizeRun):
            slots = self.scheduler.slots_for(holding.claim)
            with run.taking_the_blame:
                if unwanted := self._planner.review(run, slots, now_s, holding.claim.urgent > 0):
                    self._stop_unwanted(holding, unwanted)
            holding.claim.cost_s = run.cost_s
        self._count_wants(holding)
        if run.has_news or run.failure is not None or run.is_standing_back:
            self.changed.add(run.job.job)

    def _plan_the_late(self, now_s: float) -> None:
        self._planner.earn(now_s)
        while self._planner.late and self._planner.has_time:
            self._review(self._holdings[next(iter(self._planner.late)).job.job], now_s)

    def _stop_unwanted(self, holding: Holding, numbers: list[int]) -> None:
        for duty in holding.duties.values():
            if isinstance(duty.task.work, Replay) and duty.task.work.number in numbers:
                self._stop(duty, "the search no longer wants it")

    def _count_wants(self, holding: Holding) -> None:
        wants = holding.run.wants()
        holding.claim.waiting += wants[0] - holding.counted[0]
        holding.claim.spare_waiting += wants[1] - holding.counted[1]
        barred, shunned = holding.run.barred()
        self._has_new_tasks |= sum(wants) > sum(holding.counted) or barred != holding.claim.barred
        holding.claim.barred, holding.claim.shunned = barred, shunned
        holding.counted = wants

    @staticmethod
    def _count_running(claim: Claim, duty: Duty, change: int) -> None:
        if duty.speculative:
            claim.spare_running += change
        else:
            claim.running += change

    def _count_unfit(self) -> None:
        for claim in self.scheduler.own.values():
            claim.unfit = 0
        barred = self.scheduler.barred_by_all()
        for holding in self._holdings.values() if barred else ():
            holding.claim.unfit += sum(
                duty.worker.call.where.is_among(barred)
                for duty in holding.duties.values()
                if not duty.speculative and duty.stop_reason is None
            )

    def _pre_empt(self, pick: Pick, now_s: float) -> None:
        barred = self.scheduler.barred_by_all()
        duties = [
            duty
            for holding in self._holdings.values()
            if holding.claim is pick.claim
            for duty in holding.duties.values()
            if duty.speculative == pick.speculative and duty.stop_reason is None
            if not duty.is_safe(now_s) and not duty.worker.call.where.is_among(barred)
        ]
        if duties:
            youngest = max(duties, key=lambda duty: duty.began_s)
            self._refund(youngest, pick.claim.cost_s, now_s)
            self._stop(youngest, "it was pre-empted")

    def _stop(self, duty: Duty, reason: str) -> None:
        if duty.stop_reason is None:
            duty.stop_reason = reason
            self._stopping.add(duty)
            self._count_running(self._holdings[duty.run.job.job].claim, duty, -1)
            call = duty.worker.call
            self.orders.append((call.worker, Order(self._session, call.serial)))

    def _write_off(self, worker: KnownWorker, now_s: float) -> None:
        name, duty = worker.call.worker, worker.duty
        del self.workers[name]
        self._idle.pop(name, None)
        if duty is None:
            return
        reason = f"nothing more was heard from its worker, {name}"
        holding = self._holding_of(duty.run)
        if holding is not None and not duty.speculative:
            holding.interrupt(now_s)  # even if the task was pre-empted since: it may never have run
            # To pre-empt a worker that was dead already freed none, and its job still waits.
            holding.claim.urgent += duty.is_sent and (
                duty.stop_reason is None or not duty.has_started
            )
        is_its_loss = duty.is_sent and duty.stop_reason is None
        if is_its_loss and duty.run.note_lost_worker(duty.began_s, now_s):
            self._written_off[name] = (duty.run, now_s)
        self._lose(duty, reason, now_s)

    def _refund(self, duty: Duty, earned_s: float, now_s: float) -> None:
        holding = self._holding_of(duty.run)
        is_charged = not duty.speculative and duty.stop_reason is None
        if holding is not None and is_charged and holding.claim.group != CAMPAIGNS:
            holding.claim.owed_s += max(now_s - duty.began_s - earned_s - OVERHEAD_S, 0)

    def _lose(self, duty: Duty, reason: str, now_s: float) -> None:
        self._refund(duty, 0, now_s)
        if holding := self._release(duty, now_s):
            self._interrupt(holding, duty, now_s)
            with duty.run.taking_the_blame:
                duty.run.lose(duty.task, reason)
            self._review(holding, now_s)

    @staticmethod
    def _interrupt(holding: Holding, duty: Duty, now_s: float) -> None:
        """The task came to nothing, through no fault of its job's."""
        if duty.stop_reason is None and not duty.speculative:
            holding.interrupt(now_s)

    def _release(self, duty: Duty, now_s: float) -> Holding | None:
        duty.worker.duty = None
        duty.run.worker_s += now_s - duty.began_s
        self._stopping.discard(duty)
        holding = self._holding_of(duty.run)
        if holding is not None:
            del holding.duties[duty.task.id]
            if duty.stop_reason is None:
                self._count_running(holding.claim, duty, -1)
            if not (duty.is_replay and holding.duties):
                self.changed.add(duty.run.job.job)
        return holding

    def _holding_of(self, run: JobRun) -> Holding | None:
        holding = self._holdings.get(run.job.job)
        return holding if holding is not None and holding.run is run else None

"""Matches the workers that call this coordinator with the tasks of its runs. No I/O.

The scheduler says which job a free worker serves, and that job's run says with which task. This
module follows the task from then on, as an `Assignment`. One replay goes like this:

    hear(call)     a worker is free. It is assigned attempt 17, and the run records that
    saved(run, n)  that record is in the ledger, so the order may carry the permit to start
    hear(call)     the worker holds the task. It calls again and again while it works
    hear(call)     it has an outcome. The run takes that, and the worker gets its next task

Calls and orders may be lost, so each says the whole state (see farm/messages.py). `tick` does what
no call brings about: it writes off silent workers, and pre-empts for jobs that cannot wait.

A task is given back to its run only once it is written off: its worker has said that it does not
hold it, or has been silent for longer than any permit lasts. So no replay starts after a verdict.
"""

import math
from collections.abc import Callable
from itertools import islice
from statistics import median_high

from winnow.farm.coordinator.assignments import Assignment, HeldJob, KnownWorker
from winnow.farm.coordinator.census import sample_of
from winnow.farm.coordinator.job_runs.base import JobRun, LoggedRun
from winnow.farm.coordinator.job_runs.minimize_run import MinimizeRun
from winnow.farm.coordinator.plan_throttle import PlanThrottle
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
        self._held_jobs: dict[str, HeldJob] = {}
        self._idle: dict[str, KnownWorker] = {}
        self._stopping: set[Assignment] = set()
        self._written_off: dict[str, tuple[JobRun, float]] = {}
        self._throttle = PlanThrottle(stopwatch)
        self._recovering_until_s = -math.inf
        self._has_new_tasks = False  # since the idle workers were last looked at

    def adopt(
        self, run: JobRun, now_s: float, is_first_of_group: bool, is_taken_over: bool
    ) -> None:
        job = run.job
        key = self._campaigns_key if job.group == CAMPAIGNS else job.job
        claim = self.scheduler.open_claim(key, job.group, job.lane)
        claim.urgent += is_first_of_group
        held_job = self._held_jobs[job.job] = HeldJob(run, claim, is_first_of_group, now_s)
        if run.has_begun and is_taken_over:
            held_job.interrupt(now_s)
        self._review(held_job, now_s)
        self.place_idle(now_s)

    def drop(self, run: JobRun) -> None:
        """The job has ended, or is no longer ours."""
        held_job = self._held_job_of(run)
        if held_job is None:
            return
        for assignment in list(held_job.assignments.values()):
            self._stop(assignment, "its job has ended")
        del self._held_jobs[run.job.job]
        self._throttle.late.pop(run, None)
        held_job.claim.waiting -= held_job.counted[0]
        if held_job.claim.key != self._campaigns_key:
            self.scheduler.close_claim(held_job.claim.key)

    def note_loss(self, now_s: float) -> None:
        """Of a store or a coordinator, which holds up every job."""
        self._recovering_until_s = now_s + RECOVERY_S

    def saved(self, run: JobRun, count: int) -> None:
        """The first `count` of the run's entries are in the ledger."""
        before, run.saved = run.saved, count
        if held_job := self._held_job_of(run):
            for assignment in held_job.assignments.values():
                if before < assignment.permit_needs <= count:
                    self._answer(assignment.worker)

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
        if worker.assignment is not None:
            self._hear_of(worker.assignment, call, now_s)
        is_free = call.task is None or call.outcome is not None
        if (
            worker.assignment is None
            and is_free
            and not call.resting
            and not self._place(worker, now_s)
        ):
            self._idle[call.worker] = worker
        if call.worker in self.workers:
            self._answer(worker)
        if self._has_new_tasks:
            self.place_idle(now_s)

    def tick(self, now_s: float) -> Bulletin:
        for worker in list(self.workers.values()):
            if now_s - worker.heard_s > (WRITE_OFF_S if worker.assignment else IDLE_TRUSTED_S):
                self._write_off(worker, now_s)
        self._written_off = {
            name: (run, at_s)
            for name, (run, at_s) in self._written_off.items()
            if now_s - at_s < FORGIVE_WITHIN_S
        }
        self._plan_the_late(now_s)
        for held_job in self._held_jobs.values():
            # Not all of them: a job that kills its workers always has one that has only just begun.
            heard_s = [each.worker.heard_s for each in held_job.assignments.values()] or [now_s]
            held_job.run.are_workers_silent = now_s - median_high(heard_s) > WRITE_OFF_S / 2
            self._review(held_job, now_s)
            if held_job.run.unsaved:
                self.changed.add(held_job.run.job.job)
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
                interrupted_s = self._held_jobs[claim.key].interrupted_s
                if interrupted_s is not None and now_s - interrupted_s > STARVING_S:
                    claim.urgent = max(claim.urgent, 1)

    def _hear_of(self, assignment: Assignment, call: Call, now_s: float) -> None:
        if call.task == assignment.task.id and call.has_started and not assignment.has_started:
            assignment.has_started = True
            if held_job := self._held_job_of(assignment.run):
                held_job.interrupted_s, held_job.started_s = None, now_s
        if call.task != assignment.task.id:
            if assignment.is_held or assignment.stop_reason is not None or call.resting:
                self._lose(assignment, assignment.stop_reason or "its worker let go of it", now_s)
        elif call.outcome is not None:
            self._refund(assignment, _earned_s(call.outcome), now_s)
            held_job, outcome = self._release(assignment, now_s), call.outcome
            # A broken worker fails whatever it gets. While there are others, ask them.
            is_suspect = call.is_suspect and self.scheduler.sound
            if isinstance(outcome, Failed) and outcome.blame == "task" and is_suspect:
                outcome = Failed(outcome.reason, "worker")
            if held_job is not None:
                if isinstance(outcome, Failed) and outcome.blame == "worker":
                    self._interrupt(held_job, assignment, now_s)
                with held_job.run.taking_the_blame:
                    assignment.run.finish(assignment.task, outcome, assignment.began_s, now_s)
                if held_job.is_first_of_group and isinstance(call.outcome, Surveyed):
                    held_job.claim.urgent = 1  # it has not really started before its first replay
                self._review(held_job, now_s)
        else:
            assignment.is_held = True
            if call.wants_permit and assignment.stop_reason is None and assignment.is_saved:
                self._ask_permit(assignment)

    def _ask_permit(self, assignment: Assignment) -> None:
        work, run = assignment.task.work, assignment.run
        if isinstance(work, Replay) and isinstance(run, LoggedRun):
            run.permit(work, assignment.worker.call.worker, assignment.worker.call.where)
            assignment.permit_until_s = assignment.worker.call.clock_s + PERMIT_S
        assignment.permit_needs = run.recorded
        self.changed.add(run.job.job)

    def _answer(self, worker: KnownWorker) -> None:
        call, assignment = worker.call, worker.assignment
        order = Order(self._session, call.serial)
        if assignment is not None and assignment.stop_reason is None:
            if assignment.may_be_sent:
                assignment.is_sent |= assignment.is_saved
                task = None if assignment.is_held else assignment.task
                permit_until_s = assignment.permit_until_s if assignment.is_saved else None
                order = Order(self._session, call.serial, assignment.task.id, task, permit_until_s)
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

        def cost(worker: KnownWorker) -> tuple[bool, ...]:
            """A worker that has loaded a waiting job's trace goes before one that has another's.

            One that keeps failing goes last all the same. Its failures are not held against a job,
            so a job that is at fault would go back to it for ever.
            """
            warm_job = worker.call.warm_job
            return worker.call.is_suspect, warm_job not in waiting, warm_job in self._held_jobs

        for worker in sorted(self._idle.values(), key=cost):
            if not self._place(worker, now_s):
                if worker.call.referrals >= MAX_REFERRALS or worker.is_passed_over:
                    continue
                break
            del self._idle[worker.call.worker]
            if worker.assignment is not None and worker.assignment.may_be_sent:
                self._answer(worker)

    def _assign(self, worker: KnownWorker, pick: Pick, now_s: float) -> bool:
        claim = pick.claim
        waiting = (
            each for each in self._held_jobs.values() if each.claim is claim and each.counted[0]
        )
        own = self._held_jobs.get(claim.key)
        for held_job in [own] if own else islice(waiting, MOST_UNCHECKED_RUNS):
            task = None
            with held_job.run.taking_the_blame:
                task = held_job.run.next_task(pick.speculative, worker.call.where)
            self._count_wants(held_job)
            if task is not None:
                break
        else:
            # Each of its tasks may bar the worker in another way, which one set of names cannot
            # say. Without this, the scheduler would pick it again and again.
            claim.barred |= {worker.call.where.worker}
            return False
        is_hurried = claim.precedence > 0
        worker.assignment = Assignment(
            worker, task, held_job.run, pick.speculative, now_s, is_hurried
        )
        held_job.assignments[task.id] = worker.assignment
        self._count_running(claim, worker.assignment, +1)
        claim.served()
        claim.is_resuming = held_job.is_resuming
        self._ask_permit(worker.assignment)
        return True

    def _review(self, held_job: HeldJob, now_s: float) -> None:
        run = held_job.run
        run.tell_time(now_s)
        held_job.claim.is_resuming = held_job.is_resuming
        held_job.claim.overdue_s = (
            held_job.overdue_s(now_s) if now_s < self._recovering_until_s else 0
        )
        if isinstance(run, MinimizeRun):
            slots = self.scheduler.slots_for(held_job.claim)
            with run.taking_the_blame:
                if unwanted := self._throttle.review(run, slots, now_s, held_job.claim.urgent > 0):
                    self._stop_unwanted(held_job, unwanted)
            held_job.claim.cost_s = run.cost_s
        self._count_wants(held_job)
        if run.has_news or run.failure is not None or run.is_standing_back:
            self.changed.add(run.job.job)

    def _plan_the_late(self, now_s: float) -> None:
        self._throttle.earn(now_s)
        while self._throttle.late and self._throttle.has_time:
            self._review(self._held_jobs[next(iter(self._throttle.late)).job.job], now_s)

    def _stop_unwanted(self, held_job: HeldJob, numbers: list[int]) -> None:
        for assignment in held_job.assignments.values():
            if isinstance(assignment.task.work, Replay) and assignment.task.work.number in numbers:
                self._stop(assignment, "the search no longer wants it")

    def _count_wants(self, held_job: HeldJob) -> None:
        wants = held_job.run.wants()
        held_job.claim.waiting += wants[0] - held_job.counted[0]
        held_job.claim.spare_waiting += wants[1] - held_job.counted[1]
        barred, shunned = held_job.run.barred()
        self._has_new_tasks |= sum(wants) > sum(held_job.counted) or barred != held_job.claim.barred
        held_job.claim.barred, held_job.claim.shunned = barred, shunned
        held_job.counted = wants

    @staticmethod
    def _count_running(claim: Claim, assignment: Assignment, change: int) -> None:
        if assignment.speculative:
            claim.spare_running += change
        else:
            claim.running += change

    def _count_unfit(self) -> None:
        for claim in self.scheduler.own.values():
            claim.unfit = 0
        barred = self.scheduler.barred_by_all()
        for held_job in self._held_jobs.values() if barred else ():
            held_job.claim.unfit += sum(
                assignment.worker.call.where.is_among(barred)
                for assignment in held_job.assignments.values()
                if not assignment.speculative and assignment.stop_reason is None
            )

    def _pre_empt(self, pick: Pick, now_s: float) -> None:
        barred = self.scheduler.barred_by_all()
        assignments = [
            assignment
            for held_job in self._held_jobs.values()
            if held_job.claim is pick.claim
            for assignment in held_job.assignments.values()
            if assignment.speculative == pick.speculative and assignment.stop_reason is None
            if not assignment.is_safe(now_s) and not assignment.worker.call.where.is_among(barred)
        ]
        if assignments:
            youngest = max(assignments, key=lambda assignment: assignment.began_s)
            self._refund(youngest, pick.claim.cost_s, now_s)
            self._stop(youngest, "it was pre-empted")

    def _stop(self, assignment: Assignment, reason: str) -> None:
        if assignment.stop_reason is None:
            assignment.stop_reason = reason
            self._stopping.add(assignment)
            self._count_running(self._held_jobs[assignment.run.job.job].claim, assignment, -1)
            call = assignment.worker.call
            self.orders.append((call.worker, Order(self._session, call.serial)))

    def _write_off(self, worker: KnownWorker, now_s: float) -> None:
        name, assignment = worker.call.worker, worker.assignment
        del self.workers[name]
        self._idle.pop(name, None)
        if assignment is None:
            return
        reason = f"nothing more was heard from its worker, {name}"
        held_job = self._held_job_of(assignment.run)
        if held_job is not None and not assignment.speculative:
            # Even if the task was pre-empted since: it may never have run.
            held_job.interrupt(now_s)
            # To pre-empt a worker that was dead already freed none, and its job still waits.
            held_job.claim.urgent += assignment.is_sent and (
                assignment.stop_reason is None or not assignment.has_started
            )
        is_its_loss = assignment.is_sent and assignment.stop_reason is None
        if is_its_loss and assignment.run.note_lost_worker(assignment.began_s, now_s):
            self._written_off[name] = (assignment.run, now_s)
        self._lose(assignment, reason, now_s)

    def _refund(self, assignment: Assignment, earned_s: float, now_s: float) -> None:
        held_job = self._held_job_of(assignment.run)
        is_charged = not assignment.speculative and assignment.stop_reason is None
        if held_job is not None and is_charged and held_job.claim.group != CAMPAIGNS:
            held_job.claim.owed_s += max(now_s - assignment.began_s - earned_s - OVERHEAD_S, 0)

    def _lose(self, assignment: Assignment, reason: str, now_s: float) -> None:
        self._refund(assignment, 0, now_s)
        if held_job := self._release(assignment, now_s):
            self._interrupt(held_job, assignment, now_s)
            with assignment.run.taking_the_blame:
                assignment.run.lose(assignment.task, reason)
            self._review(held_job, now_s)

    @staticmethod
    def _interrupt(held_job: HeldJob, assignment: Assignment, now_s: float) -> None:
        """The task came to nothing, through no fault of its job's."""
        if assignment.stop_reason is None and not assignment.speculative:
            held_job.interrupt(now_s)

    def _release(self, assignment: Assignment, now_s: float) -> HeldJob | None:
        assignment.worker.assignment = None
        assignment.run.worker_s += now_s - assignment.began_s
        self._stopping.discard(assignment)
        held_job = self._held_job_of(assignment.run)
        if held_job is not None:
            del held_job.assignments[assignment.task.id]
            if assignment.stop_reason is None:
                self._count_running(held_job.claim, assignment, -1)
            if not (assignment.is_replay and held_job.assignments):
                self.changed.add(assignment.run.job.job)
        return held_job

    def _held_job_of(self, run: JobRun) -> HeldJob | None:
        held_job = self._held_jobs.get(run.job.job)
        return held_job if held_job is not None and held_job.run is run else None

"""Matches the workers that call this coordinator with the tasks of its jobs. No I/O.

The scheduler says which job a free worker serves, and that job's *run*, the object that holds its
state, says with which task. This module follows the task from then on, as an `Assignment`. One
replay goes like this:

    hear(call)     a worker is free. It is assigned attempt 17, and the run records that
    saved(run, n)  that record is in the ledger, so the order may carry the permit to start
    hear(call)     the worker holds the task. It calls again and again while it works
    hear(call)     it has an outcome. The run takes that, and the worker gets its next task

Workers' calls and the orders that answer them may be lost, so each says the whole state (see
farm/messages.py). `tick` does what no call brings about: it gives up on silent workers, and stops
tasks for the sake of jobs that cannot wait.

A task is given back to its run only once it cannot be running: its worker has said that it does not
hold it, or has been silent or under orders to stop for longer than any permission to start lasts.
So no replay of a trace starts after that trace has been judged.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial
from statistics import median_high

from msgspec.structs import replace

from winnow.farm import messages
from winnow.farm.bugs.known_results import KnownResults
from winnow.farm.dispatch.assignments import (
    NO_WANTS,
    OVERDUE_S,
    SILENT_AFTER_S,
    Assignment,
    HeldJob,
    KnownWorker,
    head_count,
)
from winnow.farm.dispatch.placement import Placer
from winnow.farm.dispatch.plan_throttle import PlanThrottle
from winnow.farm.dispatch.preemption import Preemption
from winnow.farm.dispatch.urgency import Urgency
from winnow.farm.job_runs.base import JobRun, LoggedRun
from winnow.farm.job_runs.minimize_run import MinimizeRun
from winnow.farm.messages import (
    PERMIT_S,
    Call,
    Failed,
    Order,
    Outcome,
    Replay,
    Replayed,
    Surveyed,
)
from winnow.farm.model.jobs import CAMPAIGNS, SAMPLES, Job
from winnow.farm.model.teams import within
from winnow.farm.scheduling.backlog import night_of
from winnow.farm.scheduling.claims import Bulletin, Claim, HeadCount
from winnow.farm.scheduling.leases import MachineLease, MachineMarket
from winnow.farm.scheduling.peers import home_of
from winnow.farm.scheduling.scheduler import PRE_EMPT_AGAIN_S, Scheduler

# An idle worker that has been silent for this long is forgotten, since it may be gone.
IDLE_TRUSTED_S = 1.5
# If a worker that was taken for dead calls again within this time, its job is no longer blamed.
FORGIVE_WITHIN_S = 300.0
# A job is charged for its replay and this much more. The rest is a store or a worker that stalled.
OVERHEAD_S = 1.5
# A worker that still holds a task this long after it was told to stop hangs, and is not waited for.
STOP_PATIENCE_S = 10.0
# Resting workers are woken one at a time, or they would starve each other of CPU again.
WAKE_EVERY_S = 5.0
_PRE_EMPTED = "it was pre-empted"
_CHECKS = "checks"  # the group of the campaigns whose checks are overdue


def _earned_s(outcome: Outcome) -> float:
    """How many of a finished task's seconds count against its job's fair share of the workers."""
    if isinstance(outcome, Replayed):
        return outcome.attempt.seconds
    return math.inf if isinstance(outcome, Failed) and outcome.blame != "worker" else 0.0


class Dispatcher:
    """Gives tasks to the workers that call this coordinator, and follows each to its end.

    It sends nothing itself. After each method, the caller must send the messages in `orders`, and
    have the jobs in `changed` save their logs.
    """

    def __init__(self, session: str, campaign_share: float, stopwatch: Callable[[], float]) -> None:
        """`stopwatch` is a clock in seconds. It measures the time spent on choosing replays."""
        self.scheduler = Scheduler(session, campaign_share)
        self.urgency = Urgency(self.scheduler)
        self.orders: list[tuple[str, Order]] = []
        self.changed: set[str] = set()
        self.workers: dict[str, KnownWorker] = {}
        # If it has any, this coordinator takes no new jobs, and sends them its idle workers.
        self.heirs: list[str] = []
        self._session = session
        self._held_jobs: dict[str, HeldJob] = {}
        self._agents: dict[str, tuple[int, float]] = {}  # how many workers each has, and as of when
        self._market = MachineMarket(self.scheduler)
        self._preemption = Preemption(self.scheduler, self._pre_empt)
        self._placer = Placer(
            self.scheduler, self._held_jobs, self._count_wants, self._ask_permit, self._refer
        )
        self._stopping: dict[Assignment, float] = {}  # tasks that were told to stop, and when
        self._now_s = self._woken_s = -math.inf
        self._written_off: dict[str, tuple[JobRun, float]] = {}  # by worker: whose loss, and when
        self.throttle = PlanThrottle(stopwatch)
        self.known_results = KnownResults()
        self._with_new_tasks: dict[str, Claim] = {}  # since the idle workers were last looked at
        self._with_untold_tasks: dict[str, Claim] = {}  # since the last bulletin

    def adopt(
        self, run: JobRun, now_s: float, is_first_of_group: bool, is_taken_over: bool
    ) -> None:
        """Begins to give a job's tasks to workers.

        An urgent job, and the first for a new kind of failure, may have another job's task stopped
        to get a worker at once.
        """
        job = run.job
        claim = self._open_claim(job)
        held_job = self._held_jobs[job.job] = HeldJob(
            run, claim, MachineLease(claim, self._market), is_first_of_group, now_s
        )
        held_job.starts_at_once |= held_job.is_urgent
        claim.urgent += held_job.starts_at_once
        if job.group == CAMPAIGNS and job.priority == "urgent" and not claim.running:
            claim.urgent = max(claim.urgent, 1)
        if run.has_begun and is_taken_over:
            held_job.interrupt(now_s)
        held_job.served_s = now_s
        self._review(held_job, now_s)
        if held_job.starts_at_once and isinstance(run, MinimizeRun):
            claim.urgent = max(claim.urgent, min(claim.waiting, 2))  # for both of its surveys
        self.place_idle(now_s)

    def _open_claim(self, job: Job) -> Claim:
        night = night_of(job)
        own_night = job.part_of or within(job.team, night)  # two teams may fuzz by the same plan
        key = f"{own_night}-{job.priority}-{self._session}" if job.group == CAMPAIGNS else job.job
        is_sample = job.lane in ("sample", "probing")
        group = SAMPLES if is_sample else self.known_results.sharing_group(job)
        is_new = key not in self.scheduler.own
        claim = self.scheduler.open_claim(key, group, job.lane, night)
        claim.cores, claim.team, claim.priority = job.cores, job.team, job.priority
        if is_new:
            claim.handicap_s = self.scheduler.accounts.lag_of_branch_s(claim)
        return claim

    def _leave_claim(self, held_job: HeldJob) -> None:
        claim = held_job.claim
        claim.waiting -= held_job.counted[0]
        held_job.counted = 0, 0
        if not any(it.claim is claim and it is not held_job for it in self._held_jobs.values()):
            self.scheduler.close_claim(claim.key)
            self._with_new_tasks.pop(claim.key, None)

    def _hurry_an_overdue_check(self, held_job: HeldJob, now_s: float) -> None:
        """Gives a campaign a claim of its own, for as long as the check of its run is overdue.

        Fuzzing is never stopped for more fuzzing that is within its share, and may hold every
        machine that could make the check for hours. This way, the check is served as a search is.
        """
        job, patience_s = held_job.run.job, held_job.run.patience_for_a_check_s
        if held_job.claim.group == CAMPAIGNS:
            # Tasks are stopped for a claim that is urgent or has no worker, maybe on barred ones.
            claim = held_job.claim
            is_stopping_others = claim.lacking and (claim.urgent or not claim.running)
            if patience_s is None or now_s - held_job.served_s <= (
                PRE_EMPT_AGAIN_S if is_stopping_others else max(patience_s, OVERDUE_S)
            ):
                return
            job = replace(job, group=_CHECKS, cores=held_job.run.cores_for_a_check)
        elif patience_s is not None and held_job.claim.cores == held_job.run.cores_for_a_check:
            return
        self._leave_claim(held_job)
        held_job.claim, held_job.interrupted_s = self._open_claim(job), None
        held_job.lease = MachineLease(held_job.claim, self._market)

    def drop(self, run: JobRun) -> None:
        """Stops serving a job that has ended or is no longer ours, and stops its tasks."""
        held_job = self._held_job_of(run)
        if held_job is None:
            return
        for assignment in list(held_job.assignments.values()):
            self._stop(assignment, "its job has ended")
        del self._held_jobs[run.job.job]
        self.throttle.late.pop(run, None)
        self.throttle.under_way.pop(run, None)
        self._leave_claim(held_job)

    def saved(self, run: JobRun, count: int) -> None:
        """Notes that the job's first `count` log entries are now safely stored.

        A worker may start a replay only once the entry that permits it is stored, so the workers
        that were waiting for these entries are told to start.
        """
        before, run.saved = run.saved, count
        if held_job := self._held_job_of(run):
            for assignment in held_job.assignments.values():
                if before < assignment.permit_needs <= count:
                    self._answer(assignment.worker)

    def hear_of_agent(self, name: str, workers: int, now_s: float) -> None:
        self._agents[name] = workers, now_s

    def hear(self, call: Call, now_s: float) -> None:
        """Takes a worker's call, and answers it: carry on, stop, take this task, or wait."""
        worker = self.workers.get(call.worker)
        if worker is None:
            worker = self.workers[call.worker] = KnownWorker(call, call.where, now_s)
            if call.worker in self._written_off:
                self._written_off.pop(call.worker)[0].health.forgive()
        elif call.serial <= worker.call.serial:
            return
        if call.is_cut_off and not worker.call.is_cut_off:
            self.urgency.note_loss(now_s)
        worker.call, worker.heard_s, self._now_s = call, now_s, now_s
        if call.limits:
            self.scheduler.census.health.note_limits(worker.place.voice, call.limits, now_s)
        self._plan_the_late(now_s)
        if worker.assignment is not None:
            self._hear_of(worker.assignment, call, now_s)
        is_free = (call.task is None or call.outcome is not None) and not call.resting
        if not is_free:
            self._placer.withdraw(worker)
        elif not (worker.assignment or worker.helps):
            self._place(worker, now_s)
        if call.worker in self.workers:
            self._answer(worker)
        self.place_idle(now_s)

    def _place(self, worker: KnownWorker, now_s: float) -> None:
        if not self._placer.place(worker, now_s) and self.heirs:
            is_awaited = worker.is_passed_over or self._placer.is_in_a_crew(worker)
            if not (is_awaited or worker.call.referrals):
                self._placer.withdraw(worker)
                self._refer(worker, home_of(worker.place.machine, self.heirs))

    def tick(self, now_s: float) -> Bulletin:
        """Does the periodic work: gives up on silent workers, works out how many workers each job
        is due, and stops tasks for the sake of jobs that cannot wait.

        It is called about ten times a second, and returns the report for the other coordinators.
        """
        self._now_s = now_s
        for worker in list(self.workers.values()):
            patience_s = messages.WRITE_OFF_S if worker.assignment else IDLE_TRUSTED_S
            is_at_work = worker.assignment is not None
            if is_at_work and now_s - worker.heard_s > SILENT_AFTER_S:
                self.urgency.note_loss(now_s)  # of its machine, or of the store that it calls by
            # A helper's core is in use for as long as the task that it helps, even if it is silent.
            if now_s - worker.heard_s > patience_s and not worker.helps:
                self._write_off(worker, now_s)
            elif worker.assignment is not None:
                self._give_up_if_hung(worker.assignment, now_s)
        since_s = now_s - 3 * messages.CALL_EVERY_S
        self._agents = {name: heard for name, heard in self._agents.items() if heard[1] > since_s}
        self._written_off = {
            name: (run, at_s)
            for name, (run, at_s) in self._written_off.items()
            if now_s - at_s < FORGIVE_WITHIN_S
        }
        self._plan_the_late(now_s)
        for claim in self.scheduler.own.values():
            claim.is_starved = False
        for held_job in self._held_jobs.values():
            # The median, since a job that kills its workers always has one that has just begun.
            heard_s = [each.worker.heard_s for each in held_job.assignments.values()] or [now_s]
            held_job.run.health.are_workers_silent = (
                now_s - median_high(heard_s) > messages.WRITE_OFF_S / 2
            )
            self._review(held_job, now_s)
            self._note_standstill(held_job, now_s)
            if held_job.run.unsaved:
                self.changed.add(held_job.run.job.job)
        calling = Counter(worker.place.machine for worker in self.workers.values())
        self.urgency.reckon(self._head_count(), self._held_jobs, now_s)
        self._market.refresh(calling)
        self.place_idle(now_s, self.scheduler.claims)
        self._preemption.make_room(self._held_jobs.values(), calling, now_s)
        return self.bulletin(now_s)

    @property
    def needs_others_workers(self) -> bool:
        """Whether new tasks wait here while workers idle at other coordinators. Those should then
        get a bulletin at once, and not only at the next tick.
        """
        waiting = (claim for claim in self._with_untold_tasks.values() if claim.waiting)
        return any(map(self.scheduler.could_use_others_workers, waiting))

    def bulletin(self, now_s: float) -> Bulletin:
        self._with_untold_tasks.clear()
        claims = list(self.scheduler.own.values())
        is_recent = self.urgency.has_just_seen_a_loss(now_s)
        return Bulletin(self._session, self._head_count(), claims, has_seen_a_loss=is_recent)

    def _give_up_if_hung(self, assignment: Assignment, now_s: float) -> None:
        """Takes a task back from a worker that keeps calling, but neither ends nor stops it."""
        if assignment.stop_reason is None and now_s > assignment.deadline_s:
            hours = (now_s - assignment.began_s) / 3600
            self._stop(assignment, f"{assignment.worker.call.worker} had it for {hours:.1f} hours")
            assignment.run.note_hang(assignment.task, assignment.began_s, now_s)
        elif assignment.stop_reason and now_s - self._stopping[assignment] > STOP_PATIENCE_S:
            self._lose(assignment, assignment.stop_reason, now_s)
        elif assignment.stop_reason is None:
            self._give_up_if_slow(assignment, now_s)

    def _give_up_if_slow(self, assignment: Assignment, now_s: float) -> None:
        health, task, place = assignment.run.health, assignment.task, assignment.worker.place
        ran_s, held_s = now_s - assignment.started_s, now_s - assignment.began_s
        assignment.stand_in = health.stragglers.give_up_on(task.work, place, ran_s)
        run = assignment.run
        may_move = assignment.may_be_moved and not run.copies.has_rivals(task)
        may_copy = assignment.may_be_moved and not (assignment.speculative or self.is_planning(run))
        if run.copies.is_beaten(task):
            health.note_beaten(task, place, held_s, now_s)
            self._stop(assignment, "a copy of it was answered first")
        elif assignment.stand_in or (
            may_move and health.give_up_if_stuck(task, place, held_s, now_s)
        ):
            self._stop(assignment, f"{place.worker} had it for far longer than others took")
        elif may_copy and health.stuck_tasks.is_slow(task, held_s, now_s):
            run.note_slow(task)

    def _note_standstill(self, held_job: HeldJob, now_s: float) -> None:
        """Notes what a job waits for, and whether any worker could do its tasks."""
        claim = held_job.claim
        is_waiting = bool(held_job.counted[0]) and not held_job.assignments
        held_job.served_s = held_job.served_s if is_waiting else now_s
        patience_s = PRE_EMPT_AGAIN_S if claim.priority == "urgent" else OVERDUE_S
        if claim.group != CAMPAIGNS:
            patience_s = 0 if claim.group == _CHECKS else patience_s  # which has waited already
            claim.stands_still = now_s - held_job.served_s > patience_s
        elif now_s - held_job.served_s > patience_s and not held_job.barred:
            claim.is_starved = not claim.running and claim.owed_s > 0
        barred = held_job.barred if claim.group == CAMPAIGNS else claim.barred
        has_nobody = is_waiting and barred and not self.scheduler.census.has_others_than(barred)
        needs_a_plan = held_job.run in self.throttle.late or self.is_planning(held_job.run)
        held_job.plan_due_s = min(held_job.plan_due_s, now_s) if needs_a_plan else math.inf
        health = held_job.run.health
        waits = health.note_blocked(bool(has_nobody)), held_job.awaited(now_s)
        if waits != (held_job.is_blocked, health.awaited):
            held_job.is_blocked, health.awaited = waits
            self.changed.add(held_job.run.job.job)

    def _head_count(self) -> HeadCount:
        idle = [worker for workers in self._placer.idle.values() for worker in workers]
        agents = {name: workers for name, (workers, _) in self._agents.items()}
        return head_count(self.workers.values(), idle, agents, self.scheduler.census)

    def _hear_of(self, assignment: Assignment, call: Call, now_s: float) -> None:
        """Handles what a worker says of its task: that it has started, has ended, or was
        dropped."""
        if call.task == assignment.task.id and call.has_started and not assignment.has_started:
            assignment.started_s = now_s
            if held_job := self._held_job_of(assignment.run):
                held_job.interrupted_s, held_job.started_s = None, now_s
        if call.task != assignment.task.id:
            if assignment.is_held or assignment.stop_reason is not None or call.resting:
                self._lose(assignment, assignment.stop_reason or "its worker let go of it", now_s)
        elif call.outcome is not None:
            outcome = messages.checked(call.outcome, assignment.task.limit_s)
            self._refund(assignment, _earned_s(outcome), now_s)
            held_job = self._release(assignment, now_s)
            # A broken worker fails every task, so while sound ones exist, it takes the blame.
            is_excused = call.is_suspect and self.scheduler.sound
            if isinstance(outcome, Failed) and outcome.blame == "task" and is_excused:
                has_not_started = outcome.is_failed_start or assignment.is_replay
                outcome = replace(outcome, blame="worker", is_failed_start=has_not_started)
            if held_job is not None:
                if isinstance(outcome, Failed) and outcome.blame == "worker":
                    self._interrupt(held_job, assignment, now_s)
                answer = assignment.task, outcome, assignment.began_s, now_s
                held_job.untold.append(partial(assignment.run.finish, *answer))
                if held_job.starts_at_once and isinstance(call.outcome, Surveyed):
                    held_job.claim.urgent = 1  # it has not really started before its first replay
                self._review(held_job, now_s)
        else:
            assignment.is_held = True
            is_fuzzing = isinstance(assignment.task.work, messages.Fuzz)
            if is_fuzzing and call.runs and call.runs.total > assignment.runs:
                if held_job := self._held_job_of(assignment.run):
                    held_job.note_work_done(assignment, now_s)
                assignment.runs, assignment.ran_until_s = call.runs.total, now_s
            if (
                is_fuzzing
                and call.runs
                and assignment.run.take_report(assignment.task, call.runs, now_s)
            ):
                self.changed.add(assignment.task.job)
            may_start = assignment.stop_reason is None and assignment.is_saved
            if call.wants_permit and may_start and not self.is_planning(assignment.run):
                self._ask_permit(assignment)

    def _ask_permit(self, assignment: Assignment) -> None:
        """Logs that the worker may start this task. It is told so once that entry is saved."""
        work, run = assignment.task.work, assignment.run
        if isinstance(work, Replay) and isinstance(run, LoggedRun):
            run.permit(work, assignment.worker.call.worker, assignment.worker.place)
            assignment.permit_until_s = assignment.worker.call.clock_s + PERMIT_S
        assignment.permit_needs = run.recorded
        self.changed.add(run.job.job)

    def _answer(self, worker: KnownWorker) -> None:
        """Tells the worker which task it should hold. An order that names none means stop."""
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
        elif self._must_wake(call):
            order, self._woken_s = Order(self._session, call.serial, is_needed=True), self._now_s
        self.orders.append((call.worker, order))

    def _must_wake(self, call: Call) -> bool:
        """Whether a worker that rests after a starved replay should come back for a job's sake."""
        is_giving_way = call.resting and not (call.failures or call.is_cut_off)
        is_due = is_giving_way and self._now_s - self._woken_s >= WAKE_EVERY_S
        return is_due and self.scheduler.cannot_do_without(call.where)

    def _refer(self, worker: KnownWorker, coordinator: str) -> None:
        call = worker.call
        del self.workers[call.worker]
        self.orders.append((call.worker, Order(self._session, call.serial, refer_to=coordinator)))

    def place_idle(self, now_s: float, claims: Iterable[Claim] = ()) -> None:
        """Offers idle workers to these jobs, and to those of ours that have new tasks."""
        claims, self._with_new_tasks = [*claims, *self._with_new_tasks.values()], {}
        for worker in self._placer.place_idle(claims, now_s) if claims else ():
            if worker.assignment is not None and worker.assignment.may_be_sent:
                self._answer(worker)

    def _review(self, held_job: HeldJob, now_s: float) -> None:
        """Tells a job what has become of its tasks, lets a minimization choose more replays if it
        is due to, and tells the scheduler how many workers the job now wants.
        """
        run = held_job.run
        was_planning = self.is_planning(run)
        if not was_planning:
            held_job.tell_the_run(now_s)
        if run.job.group == CAMPAIGNS and not held_job.assignments:
            self._hurry_an_overdue_check(held_job, now_s)
        held_job.claim.is_resuming = held_job.is_resuming
        held_job.claim.overdue_s = self.urgency.overdue_s(held_job, now_s)
        if isinstance(run, MinimizeRun):
            slots = math.ceil(self.scheduler.slots_for(held_job.claim) / held_job.claim.cores)
            with run.taking_the_blame():
                is_pressing = held_job.claim.urgent > 0 or held_job.is_urgent
                unwanted = self.throttle.review(run, slots, now_s, is_pressing)
                for each in held_job.assignments.values() if unwanted else ():
                    if isinstance(each.task.work, Replay) and each.task.work.number in unwanted:
                        self._stop(each, "the search no longer wants it")
            held_job.claim.cost_s = run.cost_s
            if was_planning and not self.is_planning(run):
                self.changed.add(run.job.job)
                held_job.plan_due_s = math.inf
                held_job.tell_the_run(now_s)
        self._count_wants(held_job)
        if held_job.claim.group != CAMPAIGNS:
            held_job.lease.review(now_s)
        if run.has_news or run.failure is not None or run.is_standing_back:
            self.changed.add(run.job.job)

    def is_planning(self, run: JobRun) -> bool:
        return run in self.throttle.under_way

    def take_late_plans(self, now_s: float) -> None:
        """Carries on with the jobs whose plans have been finished in the background."""
        for run in list(self.throttle.under_way):
            self._review(self._held_jobs[run.job.job], now_s)
        self._plan_the_late(now_s)
        self.place_idle(now_s)

    def _plan_the_late(self, now_s: float) -> None:
        """Lets minimization jobs choose their next replays, if they had to wait for CPU time to do
        so.
        """
        self.throttle.earn(now_s)
        while self.throttle.has_time and (run := self.throttle.next_in_line()):
            self._review(self._held_jobs[run.job.job], now_s)

    def _count_wants(self, held_job: HeldJob) -> None:
        """Tells the scheduler how many more tasks this job has, and which workers may not do
        them."""
        wants, (barred, shunned) = NO_WANTS if self.is_planning(held_job.run) else held_job.wants()
        if held_job.claim.group == CAMPAIGNS:  # they share a claim, so no one's bars hold for it
            held_job.barred, barred, shunned = barred, frozenset(), frozenset()
        held_job.claim.waiting += wants[0] - held_job.counted[0]
        held_job.claim.spare_waiting += wants[1] - held_job.counted[1]
        if sum(wants) > sum(held_job.counted):
            self._with_untold_tasks[held_job.claim.key] = held_job.claim
        if sum(wants) > sum(held_job.counted) or barred != held_job.claim.barred:
            self._with_new_tasks[held_job.claim.key] = held_job.claim
        held_job.claim.barred, held_job.claim.shunned = barred, shunned
        held_job.counted = wants

    def _pre_empt(self, victim: Assignment) -> None:
        self._refund(victim, victim.claim.cost_s, self._now_s)
        if not victim.speculative and (held_job := self._held_job_of(victim.run)):
            held_job.lost_s = max(held_job.lost_s, victim.at_stake_s(self._now_s))
        self._stop(victim, _PRE_EMPTED)

    def _stop(self, assignment: Assignment, reason: str) -> None:
        """Tells a task's worker to stop it.

        The job gets the task back only once it is known to have stopped.
        """
        if assignment.stop_reason is None:
            assignment.stop_reason = reason
            self._stopping[assignment] = self._now_s
            self._count_out(assignment, assignment.claim)
            call = assignment.worker.call
            self.orders.append((call.worker, Order(self._session, call.serial)))

    def _write_off(self, worker: KnownWorker, now_s: float) -> None:
        """Forgets a worker that has been silent for too long, and gives its task back to the job.

        The worker can no longer start that task, since permission to start lasts only a few
        seconds.
        """
        name, assignment = worker.call.worker, worker.assignment
        del self.workers[name]
        self._placer.withdraw(worker)
        if assignment is None:
            return
        reason = f"nothing more was heard from its worker, {name}"
        held_job = self._held_job_of(assignment.run)
        if held_job is not None and not assignment.speculative:
            # The job goes first even if this task had been told to stop, since it may never have
            # run.
            held_job.interrupt(now_s)
            # The job may pre-empt another at once. That also holds if the dead worker itself was
            # pre-empted, since doing so freed no worker.
            held_job.claim.urgent += assignment.is_sent and (
                assignment.stop_reason is None or not assignment.has_started
            )
        is_its_loss = assignment.is_sent and assignment.stop_reason is None
        if is_its_loss and assignment.run.health.note_lost_worker(assignment.began_s, now_s):
            self._written_off[name] = (assignment.run, now_s)
        self._lose(assignment, reason, now_s)

    def _refund(self, assignment: Assignment, earned_s: float, now_s: float) -> None:
        """Credits a job with the part of a task's time that was not spent on its replay.

        So a stalled worker or store does not use up the job's fair share of the workers.
        """
        held_job = self._held_job_of(assignment.run)
        is_charged = not assignment.speculative and assignment.stop_reason is None
        if held_job is not None and is_charged and held_job.claim.group != CAMPAIGNS:
            held_job.claim.owed_s += max(now_s - assignment.began_s - earned_s - OVERHEAD_S, 0)

    def _lose(self, assignment: Assignment, reason: str, now_s: float) -> None:
        """Tells a job that one of its tasks will never be answered, so that it can ask again."""
        self._refund(assignment, 0, now_s)
        if held_job := self._release(assignment, now_s):
            self._interrupt(held_job, assignment, now_s)
            was_declined = assignment.worker.call.resting and not assignment.is_held
            if assignment.stop_reason is None and not was_declined:
                held_job.untold.append(partial(held_job.run.note_vanished, assignment.task, reason))
            if assignment.stand_in is None:
                held_job.untold.append(partial(held_job.run.lose, assignment.task, reason))
            else:
                answer = assignment.task, assignment.stand_in, assignment.began_s, now_s
                held_job.untold.append(partial(held_job.run.finish, *answer))
            self._review(held_job, now_s)

    @staticmethod
    def _interrupt(held_job: HeldJob, assignment: Assignment, now_s: float) -> None:
        """Moves a job ahead of the others, since it lost a task through no fault of its own."""
        if assignment.stop_reason is None and not assignment.speculative:
            held_job.interrupt(now_s)

    def _release(self, assignment: Assignment, now_s: float) -> HeldJob | None:
        """Frees a task's worker. Gives the task's job, unless that has been dropped meanwhile."""
        worker = assignment.worker
        worker.assignment = None
        if isinstance(assignment.run, LoggedRun) and assignment.stop_reason != _PRE_EMPTED:
            worker.last_job = assignment.run.job.job
            worker.freed_s = now_s if isinstance(assignment.run, MinimizeRun) else -math.inf
        for helper in assignment.helpers:
            helper.helps = None
            if now_s - helper.heard_s <= IDLE_TRUSTED_S and not helper.call.resting:
                self._placer.note_idle(helper)
                claims = self.scheduler.claims_on(helper.place.machine)
                self._with_new_tasks |= {claim.key: claim for claim in claims}
        assignment.run.worker_s += now_s - assignment.began_s
        self._stopping.pop(assignment, None)
        held_job = self._held_job_of(assignment.run)
        if held_job is not None:
            del held_job.assignments[assignment.task.id]
            if assignment.stop_reason is None:
                self._count_out(assignment, held_job.claim)
                held_job.note_work_done(assignment, now_s)
            if not (assignment.is_replay and held_job.assignments):
                self.changed.add(assignment.run.job.job)
        return held_job

    def _count_out(self, assignment: Assignment, claim: Claim) -> None:
        self.scheduler.accounts.count_running(claim, assignment.speculative, -assignment.cores)

    def _held_job_of(self, run: JobRun) -> HeldJob | None:
        held_job = self._held_jobs.get(run.job.job)
        return held_job if held_job is not None and held_job.run is run else None

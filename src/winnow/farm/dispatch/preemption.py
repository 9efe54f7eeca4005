"""Chooses the tasks that are stopped for the sake of jobs that are short of workers. No I/O.

victims.py says which jobs give way. Of such a job's tasks, the youngest loses the least work.

Pre-emption never keeps a task from ending. A job that has lost work that way has one task
*shielded*, for twice as long as the work that it lost. Say that a run takes 24 s, and that urgent
jobs come every 10 s. It is stopped after 10 s, and then after 20, and its third try is safe for 40.

A job that keeps to its leased machines is helped only by a stop on one of those. Each coordinator
makes its part of such stops, by how many of the workers there are its own. For a job that may use
any machine, the scheduler says which jobs give way.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable
from functools import cached_property

from winnow.farm.dispatch.assignments import (
    SHIELD_TIMES_THE_LOSS,
    SILENT_AFTER_S,
    Assignment,
    HeldJob,
)
from winnow.farm.model.jobs import CAMPAIGNS
from winnow.farm.scheduling.census import MACHINES_TO_CERTIFY
from winnow.farm.scheduling.claims import Claim
from winnow.farm.scheduling.scheduler import PRE_EMPT_AGAIN_S, Scheduler
from winnow.farm.scheduling.victims import Loss, loss_of

# On busy machines a worker comes free within this time, so no speculative replay is stopped sooner.
WAIT_FOR_A_FREE_WORKER_S = 0.2


class Preemption:
    def __init__(self, scheduler: Scheduler, stop: Callable[[Assignment], None]) -> None:
        self._scheduler = scheduler
        self._stop = stop
        self._lacking_since_s: dict[str, float] = {}  # these two are by claim
        self._helped_s: dict[str, float] = {}

    def make_room(self, jobs: Collection[HeldJob], calling: Counter[str], now_s: float) -> None:
        """`calling` has how many of each machine's workers call this coordinator."""
        self._shield(jobs, now_s)
        stops = _Stops(self._scheduler, jobs, calling, self._stop, now_s)
        short = [
            claim
            for claim in self._scheduler.claims
            if claim.has_tasks and not claim.is_open and any(map(calling.get, claim.machines))
        ]
        since_s = {it.key: self._lacking_since_s.get(it.key, now_s) for it in short if it.lacking}
        self._lacking_since_s = since_s
        self._helped_s = {
            key: at_s for key, at_s in self._helped_s.items() if now_s - at_s < PRE_EMPT_AGAIN_S
        }
        for claim in sorted(short, key=self._scheduler.accounts.need, reverse=True):
            has_waited = now_s - since_s.get(claim.key, now_s) >= WAIT_FOR_A_FREE_WORKER_S
            if claim.key not in self._helped_s and stops.for_a_lessee(claim, has_waited):
                self._helped_s[claim.key] = now_s
        stops.for_open_jobs()

    def _shield(self, jobs: Collection[HeldJob], now_s: float) -> None:
        """Shields one task of each claim at most, and leaves half of the workers to urgent jobs."""
        for claim in self._scheduler.own.values():
            claim.shielded = 0
        due = []
        for job in jobs:
            for task in job.assignments.values():
                is_due = task.at_stake_s(now_s) < SHIELD_TIMES_THE_LOSS * job.lost_s
                is_due = is_due and not (task.speculative or task.stop_reason)
                task.is_shielded &= is_due
                task.claim.shielded += task.is_shielded * task.cores
                if is_due:
                    due.append(task)
        room = self._scheduler.workers / 2 - sum(it.shielded for it in self._scheduler.claims)
        for task in sorted(due, key=lambda task: task.began_s):
            if room > 0 and not task.claim.shielded:
                task.is_shielded, task.claim.shielded = True, task.cores
                room -= task.cores


class _Stops:
    """The stops of one tick."""

    def __init__(
        self,
        scheduler: Scheduler,
        jobs: Collection[HeldJob],
        calling: Counter[str],
        stop: Callable[[Assignment], None],
        now_s: float,
    ) -> None:
        self._scheduler = scheduler
        self._jobs = jobs
        self._calling = calling
        self._stop = stop
        self._now_s = now_s
        self._idle_on = scheduler.idle_on.copy()  # these two less what earlier jobs count on
        self._fuzzing_on = scheduler.fuzzing_on.copy()

    @cached_property
    def _tasks_on(self) -> dict[str, list[Assignment]]:
        tasks = defaultdict(list)
        for job in self._jobs:
            for task in job.assignments.values():
                tasks[task.worker.place.machine].append(task)
        return tasks

    @cached_property
    def _part_of_guesses(self) -> float:
        """For this part of the farm's waiting speculative replays, fuzzing has workers to spare."""
        searches = [it for it in self._scheduler.claims if it.has_tasks and it.group != CAMPAIGNS]
        spare = self._scheduler.campaigns_surplus() - sum(claim.lacking for claim in searches)
        return min(max(spare, 0) / max(sum(claim.spare_waiting for claim in searches), 1), 1)

    def for_a_lessee(self, claim: Claim, has_waited: bool) -> int:
        """Stops tasks on the job's machines, and returns how many workers that frees."""
        machines = claim.usable_machines
        needed = claim.lacking - _take(claim.lacking, self._idle_on, machines)
        guesses = claim.spare_waiting - _take(claim.spare_waiting, self._idle_on, machines)
        fuzzing = sum(self._fuzzing_on[machine] for machine in machines)
        if not (needed or (guesses and fuzzing)):
            return 0
        tasks = [task for machine in machines for task in self._tasks_on.get(machine, ())]
        tasks = [task for task in tasks if self._would_help(task, claim.barred)]
        campaigns = [task for task in tasks if task.claim.group == CAMPAIGNS]
        is_owner, freed = claim.session == self._scheduler.session, 0

        def own_part(count: float, own: int, of_all: int) -> int:
            return (math.ceil if is_owner else round)(count * min(own / max(of_all, 1), 1))

        def costs(loss: Loss) -> Callable[[Assignment], bool]:
            return lambda task: self._loss_of(task, claim) is loss

        # The fuzzing on its machines may be another coordinator's, which will then stop it.
        accounts, nights = self._scheduler.accounts, self._scheduler.campaigns
        if fuzzing and any(loss_of(accounts, it, claim, False) is Loss.SURPLUS for it in nights):
            wanted = needed + math.floor(guesses * self._part_of_guesses)
            wanted = _take(wanted, self._fuzzing_on, machines)
            own = sum(task.cores for task in campaigns)
            freed = self._stop_some(campaigns, own_part(wanted, own, fuzzing), costs(Loss.SURPLUS))
            needed -= wanted if own < fuzzing else freed
        own = sum(self._calling[machine] for machine in machines)
        needed = own_part(needed, own, sum(self._scheduler.sizes[it] for it in machines))
        urgent = min(needed, claim.urgent - freed)
        guessing = self._stop_some(tasks, needed if has_waited else urgent, costs(Loss.GUESS))
        return freed + guessing + self._stop_some(tasks, urgent - guessing, costs(Loss.NEEDED))

    def _loss_of(self, task: Assignment, taker: Claim) -> Loss | None:
        if task.speculative:
            return Loss.GUESS
        return loss_of(self._scheduler.accounts, task.claim, taker, taker.urgent > 0)

    def _stop_some(
        self, tasks: Iterable[Assignment], cores: int, may_go: Callable[[Assignment], bool]
    ) -> int:
        """The first few are on different machines, since a job may need several."""
        freed, voices = 0, set[str]()

        def fitness(task: Assignment) -> tuple[bool, bool, float]:
            spreads = len(voices) < MACHINES_TO_CERTIFY and task.worker.place.voice not in voices
            return spreads, not _may_await_a_control(task), task.began_s

        while freed < cores:
            running = (task for task in tasks if task.stop_reason is None and may_go(task))
            if (victim := max(running, key=fitness, default=None)) is None:
                break
            voices.add(victim.worker.place.voice)
            freed += victim.cores
            self._stop(victim)
        return freed

    def _would_help(self, task: Assignment, barred: Collection[str]) -> bool:
        """Whether this task may be stopped, and would free a worker that is not barred."""
        is_silent = self._now_s - task.worker.heard_s > SILENT_AFTER_S
        is_barred = bool(barred) and task.worker.place.is_among(barred)
        return not (task.stop_reason or is_silent or is_barred or task.is_safe(self._now_s))

    def for_open_jobs(self) -> None:
        scheduler = self._scheduler
        if not any(it.is_open and it.lacking for it in scheduler.claims):
            return
        barred, tasks = scheduler.barred_by_all(), defaultdict(list)
        for claim in scheduler.own.values():
            claim.unfit = claim.hurried = 0
        for task in (task for job in self._jobs for task in job.assignments.values()):
            if self._would_help(task, barred):
                tasks[task.claim.key, task.speculative].append(task)
            elif not (task.speculative or task.stop_reason):
                task.claim.unfit += task.cores
                is_usable = not (task.is_shielded or task.worker.place.is_among(barred))
                task.claim.hurried += task.cores * (is_usable and task.is_safe(self._now_s))
        picks = Counter[tuple[str, bool]]()
        for pick in scheduler.victims(self._now_s):
            picks[pick.claim.key, pick.speculative] += pick.claim.cores
        for kind, cores in picks.items():
            self._stop_some(tasks[kind], cores, lambda _: True)


def _may_await_a_control(task: Assignment) -> bool:
    """Its stop takes longer, and if that cuts its control short, the run must be made again."""
    runs = task.worker.call.runs
    return bool(runs and runs.count("unknown"))


def _take(wanted: int, workers_on: Counter[str], machines: Iterable[str]) -> int:
    """Takes up to so many workers off these machines' counts, and says how many it got."""
    taken = 0
    for machine in machines:
        more = max(min(wanted - taken, workers_on[machine]), 0)
        workers_on[machine] -= more
        taken += more
    return taken

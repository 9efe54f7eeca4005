"""Chooses among workers, once the scheduler has chosen among jobs: which idle one is offered a task
first, and whose task is stopped. Both choices keep each job on the machines of its lease. No I/O.
"""

from collections import Counter
from collections.abc import Collection, Iterable

from winnow.farm.coordinator.assignments import SILENT_AFTER_S, Assignment, KnownWorker
from winnow.farm.coordinator.census import MACHINES_TO_CERTIFY
from winnow.farm.coordinator.scheduler import Scheduler
from winnow.farm.messages import machine_of


def _shared_machine_of(worker: KnownWorker, scheduler: Scheduler) -> str:
    """The worker's machine, or an empty name if that has no other worker."""
    machine = machine_of(worker.call.worker)
    return machine if scheduler.sizes[machine] > 1 else ""


def in_order_of_offer(
    idle: Iterable[KnownWorker], scheduler: Scheduler, own_jobs: Collection[str]
) -> list[KnownWorker]:
    """The idle workers, in the order in which waiting jobs get them. None if no job is waiting.

    A worker that has already loaded a waiting job's trace goes first, and then one whose machine
    has such a trace. The others follow machine by machine: the least leased, and then the largest,
    first. A worker that keeps failing goes last all the same. Its failures are not held against a
    job, so a job that is itself at fault would otherwise go back to it for ever.
    """
    waiting = {each.key: each for each in scheduler.claims if each.waiting or each.spare_waiting}
    if not waiting:
        return []
    leases = Counter(machine for claim in scheduler.claims for machine in claim.machines)
    wanted = {machine for claim in waiting.values() for machine in claim.machines}

    def cost(worker: KnownWorker) -> tuple[bool, bool, bool, int, int, str, bool]:
        call, machine = worker.call, _shared_machine_of(worker, scheduler)
        is_cold = call.warm_job not in waiting, machine not in wanted
        rank = leases[machine], -scheduler.sizes[machine], machine
        return call.is_suspect, *is_cold, *rank, call.warm_job in own_jobs

    return sorted(idle, key=cost)


class Victims:
    """Chooses the tasks that are stopped at one tick, for the sake of jobs that cannot wait.

    It prefers the machines that those jobs have leased. Otherwise it clears one machine after
    another, in the same order as the other coordinators. But the first few are on different
    machines, since a job may need several. Among equals, the youngest task loses the least work.
    """

    def __init__(self, scheduler: Scheduler, now_s: float) -> None:
        self._scheduler = scheduler
        self._now_s = now_s
        self._barred = scheduler.barred_by_all()
        short = (claim for claim in scheduler.claims if claim.machines and claim.lacking)
        self._wanted = {machine for claim in short for machine in claim.machines - claim.barred}
        self._used: set[str] = set()

    def is_of_no_use(self, task: Assignment) -> bool:
        """Whether this task may not be stopped yet, or would free no worker that a job can use."""
        is_silent = self._now_s - task.worker.heard_s > SILENT_AFTER_S
        is_barred = bool(self._barred) and task.worker.call.where.is_among(self._barred)
        return is_silent or is_barred or task.is_safe(self._now_s)

    def choose(self, tasks: Iterable[Assignment]) -> Assignment | None:
        def fitness(assignment: Assignment) -> tuple[bool, bool, str, float]:
            machine = _shared_machine_of(assignment.worker, self._scheduler)
            spreads = len(self._used) >= MACHINES_TO_CERTIFY or machine not in self._used - {""}
            return machine in self._wanted, spreads, machine, assignment.began_s

        stoppable = (each for each in tasks if not (each.stop_reason or self.is_of_no_use(each)))
        if victim := max(stoppable, key=fitness, default=None):
            self._used.add(_shared_machine_of(victim.worker, self._scheduler))
        return victim

"""Finds a task for each free worker that calls this coordinator. No I/O.

The scheduler picks the job. If that is another coordinator's, the worker is *referred* there.

A search works in rounds, and between two of them it has nothing for its workers. If they began to
fuzz, they would have to be stopped a moment later. So they *linger* for the next round. The workers
of an urgent job linger rather than serve any other job.
"""

from collections.abc import Callable, Collection, Iterable, Mapping
from itertools import islice

from winnow.farm.dispatch.assignments import Assignment, HeldJob, KnownWorker
from winnow.farm.dispatch.crews import Crews
from winnow.farm.messages import Fuzz, Place, Replay
from winnow.farm.model.jobs import CAMPAIGNS
from winnow.farm.scheduling.claims import Claim, Pick
from winnow.farm.scheduling.scheduler import Scheduler

# A free worker may be referred to the coordinator of a needier job, but only so often in a row.
# Coordinators whose bulletins disagree could otherwise pass it back and forth for ever.
MAX_REFERRALS = 3
# A free worker is offered to this many of the oldest campaigns. Each may turn it down, since a
# worker may not check its own clean run. If all do, the worker goes to another job, so that the
# checks of old runs do not wait behind ever more new runs.
MOST_UNCHECKED_RUNS = 2
LINGER_S = 2.0


class Placer:
    def __init__(
        self,
        scheduler: Scheduler,
        jobs: Mapping[str, HeldJob],
        on_offer: Callable[[HeldJob], None],
        on_task: Callable[[Assignment], None],
        on_referral: Callable[[KnownWorker, str], None],
    ) -> None:
        """`on_offer` is called whenever a job has been asked for a task, even in vain."""
        self.idle: dict[str, dict[KnownWorker, None]] = {}  # by machine
        self._scheduler = scheduler
        self._jobs = jobs
        self._on_offer = on_offer
        self._on_task = on_task
        self._on_referral = on_referral
        self._crews = Crews()

    def note_idle(self, worker: KnownWorker) -> None:
        self.idle.setdefault(worker.place.machine, {})[worker] = None

    def is_in_a_crew(self, worker: KnownWorker) -> bool:
        return self._crews.holds(worker)

    def withdraw(self, worker: KnownWorker) -> None:
        """Notes that a worker is no longer free."""
        self._crews.leave(worker)
        if worker in (on_its_machine := self.idle.get(worker.place.machine, {})):
            del on_its_machine[worker]
            if not on_its_machine:
                del self.idle[worker.place.machine]

    def place_idle(self, claims: Iterable[Claim], now_s: float) -> list[KnownWorker]:
        """Offers the idle workers that these jobs may use, and gives those that got a task.

        A worker that has a waiting job's trace loaded goes first, and then one whose machine has
        it. A worker that keeps failing goes last all the same. Its failures are not held against a
        job, so a job that is itself at fault would otherwise go back to it for ever.
        """
        waiting = {claim.key: claim for claim in claims if claim.has_tasks} if self.idle else {}
        leased = {machine for claim in waiting.values() for machine in claim.machines}
        machines = self._machines_for(waiting.values(), leased)

        def cost(worker: KnownWorker) -> tuple[bool, ...]:
            call = worker.call
            is_cold = call.warm_job not in waiting, worker.place.machine not in leased
            return call.is_suspect, *is_cold, call.warm_job in self._jobs

        placed = []
        for worker in sorted((it for machine in machines for it in self.idle[machine]), key=cost):
            is_wanted = any(claim.has_tasks for claim in machines[worker.place.machine])
            if is_wanted and not worker.helps and self.place(worker, now_s) and worker.assignment:
                placed.append(worker)
        return placed

    def _machines_for(self, claims: Collection[Claim], leased: set[str]) -> dict[str, list[Claim]]:
        """The machines with idle workers, each with those of these jobs that it may serve."""
        everyone, machines = list(claims), {}
        any_is_open = any(claim.is_open for claim in claims)
        for machine in self.idle if claims else ():
            if not self._scheduler.is_shared(machine):
                machines[machine] = everyone
            elif any_is_open or machine in leased:
                machines[machine] = [it for it in claims if it.is_open or machine in it.machines]
        return machines

    def place(self, worker: KnownWorker, now_s: float) -> bool:
        """Gives a free worker a task, or sends it to another coordinator whose job needs it more.

        Returns False if it stays idle.
        """
        scheduler, place = self._scheduler, worker.place
        only_own = worker.call.referrals >= MAX_REFERRALS
        self.note_idle(worker)
        while (pick := self._pick(worker, only_own)) and not self._lingers(worker, pick, now_s):
            claim = pick.claim
            if claim.session != scheduler.session:
                scheduler.count_on(pick)
                self.withdraw(worker)
                self._on_referral(worker, claim.session)
                return True
            size = self._size_of_crew(claim, place)
            if size == 1 or (size and self._crews.has_place_for(worker, pick)):
                helpers = self._crews.join(worker, claim, size, now_s)
                if helpers is None:
                    self._lease(claim, worker)
                    worker.is_passed_over = False
                    return False
                if self._assign(worker, helpers, pick, now_s):
                    return True
            # The job had no task for this worker, although `barred` did not say so: each task may
            # bar it for another reason. Note that, or the job would be picked again.
            claim.barred |= {place.worker}
            if pick.speculative:
                claim.shunned |= {place.worker}
        self._crews.leave(worker)
        worker.is_passed_over = pick is not None or scheduler.bars(place)
        return False

    def _lingers(self, worker: KnownWorker, pick: Pick, now_s: float) -> bool:
        job = self._jobs.get(worker.last_job) if now_s - worker.freed_s < LINGER_S else None
        if job is None or pick.claim is job.claim or job.claim.waits_for(worker.place):
            return False
        if job.is_urgent:
            return not pick.claim.precedence
        return pick.claim.group == CAMPAIGNS and self._scheduler.campaigns_surplus() >= 0

    def _pick(self, worker: KnownWorker, only_own: bool) -> Pick | None:
        """A job that needs this very worker again keeps it. Next, a crew that has begun to gather
        on the worker's machine is completed.
        """
        last = self._jobs.get(worker.last_job)
        if last and last.run.needs_just(worker.place) and last.claim.waits_for(worker.place):
            return Pick(last.claim)
        for claim in self._crews.waiting_on(worker.place.machine):
            if claim.waits_for(worker.place) and claim.running < claim.share:
                return Pick(claim)
        return self._scheduler.pick(worker.call.warm_job, only_own, worker.place)

    def _size_of_crew(self, claim: Claim, place: Place) -> int:
        """How many workers the claim's next task at that place needs, or 0 if it has none there."""
        if claim.cores == 1:
            return 1
        for held_job in self._next_jobs_of(claim):
            if not place.is_among(held_job.barred):
                # The size of a machine that has just come is not known until the next tick.
                most = self._scheduler.sizes[place.machine] or claim.cores
                return 1 if held_job.run.has_a_check_for(place) else min(claim.cores, most)
        return 0

    def _next_jobs_of(self, claim: Claim) -> Iterable[HeldJob]:
        if own := self._jobs.get(claim.key):
            return [own]
        waiting = (it for it in self._jobs.values() if it.claim is claim and it.counted[0])
        return islice(waiting, MOST_UNCHECKED_RUNS)

    def _lease(self, claim: Claim, worker: KnownWorker) -> None:
        if claim.group != CAMPAIGNS:
            self._jobs[claim.key].lease.note_task(worker.place.machine)

    def _assign(
        self, worker: KnownWorker, helpers: list[KnownWorker], pick: Pick, now_s: float
    ) -> bool:
        """Gives the worker a task of the job that the scheduler picked.

        Returns False if that job has no task which this worker is allowed to do.
        """
        claim = pick.claim
        for job in self._next_jobs_of(claim):
            task = job.next_task(pick.speculative, worker.place)
            self._on_offer(job)
            if task is not None:
                break
        else:
            return False
        is_hurried = claim.precedence > 0
        assignment = Assignment(worker, task, job.run, claim, pick.speculative, now_s, is_hurried)
        job.assignments[task.id] = worker.assignment = assignment
        self.withdraw(worker)
        for helper in helpers if isinstance(task.work, Replay | Fuzz) else ():
            assignment.take_on(helper)
            self.withdraw(helper)
        self._scheduler.accounts.count_running(claim, pick.speculative, assignment.cores)
        claim.served()
        self._lease(claim, worker)
        claim.is_resuming = job.is_resuming
        self._on_task(assignment)
        return True

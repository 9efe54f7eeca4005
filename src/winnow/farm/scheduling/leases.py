"""Keeps each search on a few machines, so that few of them have to fetch its trace. No I/O.

Several jobs may lease one machine, and a lease reserves nothing. It only says where a job's tasks
go, while the scheduler says how many it gets.

Say that a search can expect 15 workers, and machines have 8. Its coordinator leases five: two for
those workers, and three more, since it shares them with other jobs and a certificate needs three.
It takes the least loaded, and prefers those whose workers call it already. So on a large farm each
coordinator keeps to its own machines, and workers seldom have to change coordinators.

For each half second that the job is short of workers, it leases one more. If that does not help,
or if it has lost a worker, it is *open*: any machine may serve it, and so joins its lease. So a
lease can delay a job only briefly. It gives the further machines up once it has enough again.
"""

import math
import zlib
from collections import Counter, defaultdict

from winnow.farm.model.pools import voice_of
from winnow.farm.scheduling.census import MACHINES_TO_CERTIFY
from winnow.farm.scheduling.claims import STAY_FOR_S, Claim
from winnow.farm.scheduling.scheduler import Scheduler

FURTHER_MACHINES = 3
PATIENCE_S = 0.5
OPEN_AFTER_S = 2.0
TOLERATED_LACK = 0.2  # of its share. On busy machines its workers come and go by that much
KEEP_A_SPARE_S = 5.0  # if it has fetched the trace
# A machine's load is the part of its workers that its jobs can expect. One that calls other
# coordinators counts as so much more loaded, and one that is idle or has the trace as so much less.
LOAD_IF_FOREIGN, LOAD_IF_IDLE, LOAD_IF_FETCHED = 1.0, -0.5, -0.5


class MachineMarket:
    """Finds the best machine for one of this coordinator's jobs to lease next."""

    def __init__(self, scheduler: Scheduler) -> None:
        self.scheduler = scheduler
        self.machines: list[str] = []  # those that have several workers
        self._calling: Counter[str] = Counter()
        self._loads: dict[str, float] = {}  # worked out when it is first needed after a tick

    def refresh(self, calling: Counter[str]) -> None:
        """`calling` has how many of each machine's workers call this coordinator."""
        self.machines = [*filter(self.scheduler.is_shared, self.scheduler.sizes)]
        self._calling, self._loads = calling, {}

    def best_for(self, claim: Claim, leased: list[str], with_its_trace: set[str]) -> str | None:
        loads = self._loads = self._loads or self._work_out_loads()
        voices = {*map(voice_of, leased)}
        known = voices if len(voices) < MACHINES_TO_CERTIFY else ()

        def drawbacks(machine: str) -> tuple[bool, bool, float]:
            load = loads[machine] + LOAD_IF_FETCHED * (machine in with_its_trace)
            return claim.bars(machine), voice_of(machine) in known, load

        best = min((it for it in loads if it not in leased), key=drawbacks, default=None)
        if best is not None:
            # A job that has just come has no share yet, but will take about as much as any other.
            usual = self.scheduler.workers / len(self.scheduler.claims)
            loads[best] += usual / (1 + FURTHER_MACHINES) / self.scheduler.sizes[best]
        return best

    def _work_out_loads(self) -> dict[str, float]:
        scheduler, workers = self.scheduler, defaultdict[str, float](float)
        for claim in scheduler.claims:
            each = scheduler.slots_for(claim) / max(len(claim.machines), 1)
            for machine in claim.machines:
                workers[machine] += each
        for machine in self.machines:
            workers[machine] += LOAD_IF_IDLE * scheduler.idle_on[machine]
            workers[machine] -= LOAD_IF_FOREIGN * self._calling[machine]
        # Each coordinator has its own order among equals, or all would take the same machines.
        order = sorted(
            self.machines, key=lambda it: zlib.crc32(f"{it}{scheduler.session}".encode())
        )
        return {machine: workers[machine] / scheduler.sizes[machine] for machine in order}


class MachineLease:
    """Keeps the `machines` and `is_open` of one job's claim up to date."""

    def __init__(self, claim: Claim, market: MachineMarket) -> None:
        self._claim = claim
        self._market = market
        self._scheduler = market.scheduler
        self._used: set[str] = set()  # the machines that have had a task of the job
        self._short_since_s = math.inf
        self._grown_s = self._now_s = -math.inf

    def note_task(self, machine: str) -> None:
        self._used.add(machine)
        if machine not in self._claim.machines and self._scheduler.is_shared(machine):
            self._short_since_s, self._grown_s = math.inf, self._now_s
            self._set([*self._claim.machines, machine], is_open=False)

    def review(self, now_s: float) -> None:
        claim, scheduler, self._now_s = self._claim, self._scheduler, now_s
        is_behind = claim.owed_s > STAY_FOR_S * max(claim.share / 2, 1)
        is_lacking = claim.lacking > TOLERATED_LACK * claim.share and claim.owed_s > -STAY_FOR_S
        is_short = claim.waiting and (claim.urgent or is_lacking or is_behind)
        self._short_since_s = min(self._short_since_s, now_s) if is_short else math.inf
        short_s, slots = now_s - self._short_since_s, scheduler.slots_for(claim)
        machines = [*filter(scheduler.is_shared, claim.machines)]
        is_shut_out = claim.waiting > 0 and all(map(claim.bars, machines))
        must_grow = is_shut_out or min(short_s, now_s - self._grown_s) >= PATIENCE_S
        if must_grow and short_s < OPEN_AFTER_S:
            further = self._market.best_for(claim, machines, self._used)
            if further is not None and not claim.bars(further):
                machines, self._grown_s = [*machines, further], now_s
        elif not is_short and machines and self._are_enough(machines[:-1], slots):
            kept_s = KEEP_A_SPARE_S if machines[-1] in self._used else PATIENCE_S
            machines = machines[:-1] if now_s - self._grown_s >= kept_s else machines
        while not self._are_enough(machines, slots):
            machines.append(self._market.best_for(claim, machines, self._used) or "")
        is_held_up = claim.is_resuming or claim.overdue_s > 0 or claim.stands_still
        self._set(machines, is_held_up or short_s >= (PATIENCE_S if claim.urgent else OPEN_AFTER_S))

    def _are_enough(self, machines: list[str], slots: int) -> bool:
        sizes = sorted(self._scheduler.sizes[machine] for machine in machines)
        return len(machines) >= len(self._market.machines) or sum(sizes[FURTHER_MACHINES:]) >= slots

    def _set(self, machines: list[str], is_open: bool) -> None:
        lease = tuple(machines), is_open or len(machines) >= len(self._market.machines)
        if lease != (self._claim.machines, self._claim.is_open):
            self._claim.machines, self._claim.is_open = lease
            self._scheduler.note_new_leases()

"""Keeps each search on a few machines, so that few of them have to fetch its trace. No I/O.

A job *leases* a machine with its first task there. Several jobs may lease one machine, and a lease
reserves nothing. It only says where a job's tasks go, while the scheduler says how many it gets.

Say that a search is due 15 workers, and machines have 8. It may lease five: two for its
workers, and three more, since it shares them with other jobs and its certificate needs three. Until
then it has *room*, and any free worker may serve it. After that it is *confined* to those five. If
it is then short of workers for a while, it gets room for one more machine. So a lease can delay a
job only briefly, and never holds up one that is urgent or has lost a worker.

A machine with one worker has nobody to share a trace with, and does not count.
"""

import math
from collections.abc import Mapping
from statistics import fmean

from winnow.farm.coordinator.scheduler import STAY_FOR_S, UNCONFINED, Claim

FURTHER_MACHINES = 3
PATIENCE_S = 0.5


class MachineLease:
    """Keeps the `machines` and the `room` of one job's claim up to date."""

    def __init__(self, claim: Claim) -> None:
        self._claim = claim
        self._short_since_s = math.inf

    def add(self, machine: str, sizes: Mapping[str, int]) -> None:
        """`sizes` has the number of workers on each of the farm's machines."""
        if machine not in self._claim.machines and sizes.get(machine, 0) > 1:
            self._claim.lease(machine)
            self._short_since_s = math.inf

    def review(self, slots: int, sizes: Mapping[str, int], now_s: float) -> None:
        """`slots` is how many workers the job can expect."""
        claim = self._claim
        claim.machines = frozenset(each for each in claim.machines if sizes.get(each, 0) > 1)
        is_short = claim.waiting and (claim.lacking or claim.owed_s > STAY_FOR_S)
        self._short_since_s = min(self._short_since_s, now_s) if is_short else math.inf
        if not claim.machines:
            claim.room = UNCONFINED
            return
        most = math.ceil(slots / fmean(sizes[each] for each in claim.machines)) + FURTHER_MACHINES
        cannot_wait = claim.precedence or (claim.waiting and claim.machines <= claim.barred)
        must_grow = cannot_wait or now_s - self._short_since_s >= PATIENCE_S
        claim.room = max(most - len(claim.machines), 1 if must_grow else 0)

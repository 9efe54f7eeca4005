"""Gathers several workers of one machine for each task of a controller that asks for `cores`.

Say that a job asks for three. A free worker that the scheduler gives to that job is *held back*,
and so is the next of the same machine. With the third, the *crew* is complete. One of them gets the
task, and may use the cores of the other two, which get nothing until it ends. The job is charged
for all three. No I/O.

A machine's other workers may be busy for hours, so a crew that stays short begins as it is.
"""

from dataclasses import dataclass, field

from winnow.farm.dispatch.assignments import KnownWorker
from winnow.farm.scheduling.claims import Claim, Pick

GATHER_FOR_S = 5.0


@dataclass
class _Crew:
    claim: Claim
    since_s: float
    members: dict[KnownWorker, None] = field(default_factory=dict)


class Crews:
    """The crews that are not complete yet. Their members stay among the dispatcher's idle workers,
    and join again each time that they are offered to the same job.
    """

    def __init__(self) -> None:
        self._gathering: dict[tuple[str, str], _Crew] = {}  # by claim and machine
        self._keys: dict[KnownWorker, tuple[str, str]] = {}

    def has_place_for(self, worker: KnownWorker, pick: Pick) -> bool:
        """A job gathers no more crews than it has tasks, or none of them might become complete."""
        claim = pick.claim
        wanted = claim.spare_waiting if pick.speculative else claim.waiting
        machines = {machine for key, machine in self._gathering if key == claim.key}
        return worker.place.machine in machines or len(machines) * claim.cores < wanted

    def join(
        self, worker: KnownWorker, claim: Claim, size: int, now_s: float
    ) -> list[KnownWorker] | None:
        """Gives the worker's helpers once its crew of `size` may begin, and until then None."""
        key = claim.key, worker.place.machine
        if self._keys.get(worker) != key or size == 1:
            self.leave(worker)
        if size == 1:
            return []
        crew = self._gathering.setdefault(key, _Crew(claim, now_s))
        crew.members[worker], self._keys[worker] = None, key
        if len(crew.members) < size and now_s - crew.since_s < GATHER_FOR_S:
            return None
        members = list(crew.members)
        for member in members:
            self.leave(member)
        return [member for member in members if member is not worker]

    def leave(self, worker: KnownWorker) -> None:
        if key := self._keys.pop(worker, None):
            del self._gathering[key].members[worker]
            if not self._gathering[key].members:
                del self._gathering[key]

    def waiting_on(self, machine: str) -> list[Claim]:
        return [crew.claim for (_, name), crew in self._gathering.items() if name == machine]

    def holds(self, worker: KnownWorker) -> bool:
        return worker in self._keys

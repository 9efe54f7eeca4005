"""One coordinator's part in the nights: it lends its workers to all, and looks after some."""

import asyncio
from collections import deque
from collections.abc import Callable

from winnow.farm.model.jobs import Job
from winnow.farm.nights.confirmations import Confirmations
from winnow.farm.nights.homes import NightHomes
from winnow.farm.nights.host import NightHost
from winnow.farm.nights.lease import NightLease
from winnow.farm.nights.pack_sorting import PackSorting
from winnow.farm.packs.counts import read_counts
from winnow.farm.scheduling.peers import home_of
from winnow.farm.storage.access.interface import ConflictError

# A coordinator that has just started must look at every ended night, and each look may wait for a
# timeout. After this long, the rest wait until the open nights have had another look.
TIME_FOR_ENDED_NIGHTS_S = 1.0


class NightDuties:
    def __init__(self, farm: NightHost, act: Callable[[], None]) -> None:
        self.homes = NightHomes(farm.session, _now_s)
        self._farm = farm
        self._act = act
        self._confirmations = Confirmations(farm.catalog)
        self._leases: dict[str, NightLease] = {}
        self._sortings: dict[str, PackSorting] = {}  # of the nights that we look after
        self._ended: deque[str] = deque()  # the nights that have yet to get their turn

    def lease_workers(self) -> None:
        """Takes a lease for each night that is limited only by time, and has none here yet."""
        for night_id in sorted(self._farm.nights.timed - self._leases.keys()):
            job = self._farm.catalog.get(night_id)
            assert job is not None
            self._leases[night_id] = NightLease(self._farm, job, self._act)
            self._farm.spawn(self._keep_lease(night_id))

    async def _keep_lease(self, night_id: str) -> None:
        try:
            await self._leases[night_id].keep()
        finally:
            del self._leases[night_id]

    def give_up_workers(self) -> None:
        for lease in self._leases.values():
            lease.give_up_workers()

    async def tend(self) -> None:
        """Looks once at each open night whose home is here, and at the next of the ended ones.

        An ended night is looked at here too, if its home may have missed some of its work.
        """
        due, open_nights = self._farm.nights.to_tend, {*self._farm.nights.open}
        for night_id in sorted(open_nights):
            await self._tend_if_ours(night_id, due)
        self._ended = self._ended or deque(sorted({*due, *self._sortings} - open_nights))
        until_s = _now_s() + TIME_FOR_ENDED_NIGHTS_S
        while self._ended and _now_s() < until_s:
            await self._tend_if_ours(self._ended.popleft(), due)
        if self._confirmations.due and self._farm.is_current:
            await self._farm.spawn(self._confirmations.settle())

    def is_home_of(self, night_id: str) -> bool:
        present = self.homes.candidates(night_id, self._farm.homes())
        return bool(present) and home_of(night_id, present) == self._farm.session

    async def _tend_if_ours(self, night_id: str, due: dict[str, bool]) -> None:
        farm = self._farm
        if farm.is_current and night_id in due and (self.is_home_of(night_id) or due[night_id]):
            await farm.spawn(self._tend(night_id))
        elif night_id in self._sortings:
            self._sortings.pop(night_id).close()

    async def _tend(self, night_id: str) -> None:
        farm, nights = self._farm, self._farm.nights
        with self.homes.attempt(night_id):
            job = farm.catalog.get(night_id)
            assert job is not None and job.night is not None
            late_work = nights.late_work_of(night_id)
            if job.night.is_timed:
                await nights.log_of(night_id).refresh()
            await farm.triage.refresh()
            is_sorted = False
            try:
                is_sorted = not job.night.is_timed or await self._sort_packs(job)
            finally:  # a night must end on time even if its packs are out of reach
                workers = farm.dispatcher.scheduler.workers // max(len(nights.open), 1)
                gone = [it for it in job.night.leases if farm.peers.is_gone(it, _now_s())]
                await nights.tend(night_id, workers, gone, are_packs_sorted=is_sorted)
            if is_sorted and not job.is_open:
                await nights.put_away(job, late_work)

    async def _sort_packs(self, night: Job) -> bool:
        if night.job not in self._sortings:
            counts, version = await read_counts(self._farm.storage.ledger, night.job)
            self._sortings[night.job] = PackSorting(self._farm, night, counts, version)
        try:
            return await self._sortings[night.job].step(night)
        except ConflictError:  # another coordinator's counts stand, and we carry on from those
            self._sortings.pop(night.job).close()
            return False


def _now_s() -> float:
    return asyncio.get_running_loop().time()

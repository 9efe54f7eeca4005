"""Fails an ended campaign once replays have confirmed a failure that was in doubt at its end.

Every coordinator works out from the jobs' records which campaigns those are, also after a restart.
So it does not matter which one has searched the failure, or whether that one is still alive.
"""

from functools import partial

from winnow.farm.model.jobs import Job
from winnow.farm.records.catalog import Catalog


class Confirmations:
    def __init__(self, catalog: Catalog) -> None:
        """`catalog` must not have read any job yet."""
        self._catalog = catalog
        self.due: dict[str, Job] = {}  # the confirmed failures, by their campaigns
        catalog.on_read.append(self._take_job)

    def _take_job(self, job: Job) -> None:
        kind, _, campaign = job.submitted_by.partition(" ")
        is_confirmed = job.recording_doubt and not job.freeze
        if is_confirmed and kind == "campaign" and not job.part_of:
            self.due[campaign] = job

    async def settle(self) -> None:
        for name, found in list(self.due.items()):
            campaign = self._catalog.get(name)
            if campaign and campaign.is_open:
                continue  # it may yet end with what it knew a moment ago
            if campaign and campaign.found_job and campaign.team == found.team:
                await self._catalog.update(name, partial(Job.with_failure, found=found))
            del self.due[name]

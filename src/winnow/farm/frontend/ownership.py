"""Decides which stored files a team may download, and which it may have workers run.

A file can name others by their ids:

    a slim trace          names the part that holds its controller's files
    a trace, or a build   names its bundles and images

Anyone can write an id into a file of their own. So a team may use a file only if it has that file,
and also every file that this use of it would read. A team has what it has sent, and what its jobs
have made.
"""

from collections.abc import AsyncIterator

from winnow.farm.coordinator.node import Coordinator
from winnow.farm.model.jobs import Job, NotFoundError
from winnow.farm.records.job_archives import archived_jobs
from winnow.farm.storage.access.slim_traces import part_named_by


class TeamFiles:
    """Another team's file is reported in the same words as one that does not exist."""

    def __init__(self, coordinator: Coordinator, team: str, has_all: bool) -> None:
        self._coordinator = coordinator
        self._desk = coordinator.frontend
        self._team = team
        self._has_all = has_all

    async def require_readable(self, blob: str) -> None:
        if not (self._has_all or await self._may_read(blob)):
            raise NotFoundError(f"there is no trace {blob}")

    async def require_runnable_trace(self, trace: str) -> None:
        # What an acknowledged trace names was checked before it was acknowledged.
        if self._has_all or await self._desk.has_acknowledged(trace, self._team):
            return
        await self.require_readable(trace)
        await self._desk.require_own_bundles(await self._desk.bundles_of_trace(trace), self._team)

    async def require_runnable_build(self, build: str) -> None:
        if not self._has_all:
            await self.require_readable(build)
            bundles = await self._desk.bundles_of_build(build)
            await self._desk.require_own_bundles(bundles, self._team)

    async def _may_read(self, blob: str) -> bool:
        if await self._has(blob):
            part = await part_named_by(blob, self._coordinator.storage.blobs)
            if part is None or await self._has(part):
                return True
        # Its worker cut the part out of such a log, so that part is the team's too.
        return await self._is_made_by_a_job(blob)

    async def _has(self, blob: str) -> bool:
        triage = self._coordinator.triage.of(self._team)
        await triage.refresh()
        if any(each.blob == blob for each in triage.sorter.builds.stored):
            return True
        return self._team in await self._desk.teams_with(blob)

    async def _is_made_by_a_job(self, blob: str) -> bool:
        """Only a job's history names a replay's log. The log's build says which ones to read."""
        if (build := await self._desk.build_in(blob)) is None:
            return False
        async for job in self._jobs():
            if blob in (job.result, job.uncertified):
                return True
            if job.kind == "replay" or (job.build and job.build.digest == build.digest):
                told = await self._desk.history(job)
                if blob in (*(it.log for it in told.attempts), *(it.result for it in told.reports)):
                    return True
        return False

    async def _jobs(self) -> AsyncIterator[Job]:
        for job in self._coordinator.catalog.jobs(team=self._team):
            yield job
        async for job in archived_jobs(self._coordinator.storage):
            if job.team == self._team:
                yield job

"""What one token may see of the farm. Routes and pages find jobs, bugs and files only through this.

Another team's work is reported as not being there, in the same words as what does not exist.
The farm's operators can find every team's jobs, files and bugs.
"""

from collections.abc import Iterator
from dataclasses import dataclass

from winnow.farm.bugs.service import Triage
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.frontend.ownership import TeamFiles
from winnow.farm.model import ids
from winnow.farm.model.jobs import OPEN_STATES, REPLAYS, Job, NotFoundError
from winnow.farm.model.teams import DEFAULT_TEAM
from winnow.farm.records.run_tally import RunTally, tally_since
from winnow.farm.records.tokens import TokenBook, TokenHolder


@dataclass(frozen=True)
class TeamView:
    coordinator: Coordinator
    tokens: TokenBook
    holder: TokenHolder

    @property
    def triage(self) -> Triage:
        return self.coordinator.triage.of(self.holder.team)

    @property
    def _only(self) -> str | None:
        return None if self.holder.is_operator else self.holder.team

    def sees(self, team: str) -> bool:
        return self._only in (None, team)

    def triage_with(self, short: str) -> Triage:
        """The bugs of the team with an id that begins so, if the token sees it, or else its own."""
        if not (short and self.holder.is_operator):
            return self.triage
        catalog, triage = self.coordinator.catalog, self.coordinator.triage
        if job := catalog.get(short):
            return triage.of(job.team)
        by_id = {
            whole: each
            for each in (*triage.of_all(), self.triage)  # of two with one trace, its own
            for whole in (
                *catalog.starting_with(short, "job", each.team),
                *catalog.starting_with(short, "trace", each.team),
                *each.bugs_starting_with(short),
            )
        }
        if len({each.team for each in by_id.values()}) > 1:
            ids.the_only(short, by_id)  # which asks for more of the id
        return next(iter(by_id.values()), self.triage)

    async def job(self, short: str) -> Job:
        return await self.coordinator.frontend.status(short, self._only)

    def records(
        self, filters: dict[str, str], before: str | None, limit: int
    ) -> list[tuple[str, bytes]]:
        if before is not None:
            if (last := self.coordinator.catalog.find(before, self._only)) is None:
                raise NotFoundError(f"job {before} is not on the list (begin at its first page)")
            before = last.job
        own = {"team": self._only} if self._only else {}
        return self.coordinator.catalog.records(filters | own, before, limit)

    def count_by_state(self) -> dict[str, int]:
        return self.coordinator.catalog.count_by_state(self._only)

    def nights(self) -> Iterator[Job]:
        """Like the bugs and the tally that they are shown with, these are of one team only."""
        return (job for job in self.coordinator.catalog.nights() if job.team == self.holder.team)

    def replayed_builds(self) -> list[Job]:
        """An open job of replays for each stored build that the team is having checked."""
        return [
            *{
                job.build: job
                for state in OPEN_STATES
                for job in self.coordinator.catalog.jobs(
                    job_group=REPLAYS, state=state, team=self.holder.team
                )
                if job.build
            }.values()
        ]

    def tally_since(self, since_unix_s: float) -> RunTally:
        return tally_since(self.coordinator.catalog, since_unix_s, self.holder.team)

    @property
    def files(self) -> TeamFiles:
        is_alone = self.tokens.weights.keys() == {DEFAULT_TEAM}
        return TeamFiles(self.coordinator, self.holder.team, is_alone or self.holder.is_operator)

"""What a coordinator knows of its workers, and of the tasks that they hold."""

from dataclasses import dataclass, field

from winnow.farm.coordinator.job_runs.base import JobRun
from winnow.farm.coordinator.scheduler import Claim
from winnow.farm.jobs import CAMPAIGNS
from winnow.farm.messages import Call, Replay, Task

# When more jobs are in a hurry than there are workers, each still gets as far as starting: its
# task is safe from pre-emption for the first of these times, or until it starts, up to the second.
SAFE_FOR_S = (2.0, 10.0)
OVERDUE_S = 10.0


@dataclass(eq=False)
class Assignment:
    worker: "KnownWorker"
    task: Task
    run: JobRun
    speculative: bool
    began_s: float
    is_hurried: bool = False  # its job went before the others
    permit_until_s: float | None = None
    permit_needs: int = 0  # the permit counts once the run has saved this many entries
    is_sent: bool = False  # once it was saved. Only from then is a lost worker held against the job
    is_held: bool = False  # the worker has said so
    has_started: bool = False  # a replay, by the worker's word
    stop_reason: str | None = None

    @property
    def is_replay(self) -> bool:
        return isinstance(self.task.work, Replay)

    @property
    def is_saved(self) -> bool:
        return self.permit_needs <= self.run.saved

    @property
    def may_be_sent(self) -> bool:
        """A worker can load the trace while the attempt is saved, since it needs a permit too."""
        must_load = self.is_replay and self.worker.call.warm_job != self.task.job
        return self.is_saved or self.is_sent or self.is_held or must_load

    def is_safe(self, now_s: float) -> bool:
        least_s, most_s = SAFE_FOR_S
        return self.is_hurried and now_s - self.began_s <= (least_s if self.has_started else most_s)


@dataclass(eq=False)
class KnownWorker:
    call: Call  # its latest
    heard_s: float
    assignment: Assignment | None = None
    is_passed_over: bool = False  # when last it got no task, there were tasks for others


@dataclass(eq=False)
class HeldJob:
    """A run, and the workers that it has."""

    run: JobRun
    claim: Claim
    is_first_of_group: bool
    started_s: float  # its latest replay; or when it was adopted
    assignments: dict[str, Assignment] = field(default_factory=dict)
    counted: tuple[int, int] = (0, 0)  # its part of the claim's `waiting` and `spare_waiting`
    # When it lost a coordinator or a worker, if none of its replays has started since.
    interrupted_s: float | None = None

    def interrupt(self, now_s: float) -> None:
        if self.interrupted_s is None and self.claim.group != CAMPAIGNS:
            self.interrupted_s = now_s

    @property
    def is_resuming(self) -> bool:
        """It goes first until a worker has one of its replays. A chore is no substitute."""
        if self.interrupted_s is None or self.run.absences:
            return False
        return not self._has_a_replay_out()

    def overdue_s(self, now_s: float) -> float:
        waited_s = now_s - self.started_s
        is_search = self.run.has_begun and self.claim.group != CAMPAIGNS and not self.run.absences
        return (
            waited_s if waited_s > OVERDUE_S and is_search and not self._has_a_replay_out() else 0.0
        )

    def _has_a_replay_out(self) -> bool:
        return any(
            assignment.is_replay and not assignment.stop_reason
            for assignment in self.assignments.values()
        )

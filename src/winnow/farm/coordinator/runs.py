"""A job that this coordinator holds: what it wants done, and what it makes of the answers.

A run changes at once, and leaves the entries that say so in `unsaved`. Nothing that follows from
an entry may leave the coordinator until that entry is saved: no permit, and no status.
"""

from abc import ABC, abstractmethod

from msgspec import Struct

from winnow.farm.history import Entry
from winnow.farm.jobs import Job, State
from winnow.farm.messages import (
    Failed,
    Fuzz,
    Fuzzed,
    Outcome,
    Task,
    Work,
)

# A job whose tasks keep killing their workers first gets one worker at a time, and then none.
STRIKES_FOR_PROBATION = 2
STRIKES_TO_FAIL = 6

CHORE_LIMIT_S = 600.0


class Progress(Struct, frozen=True):
    """The fields of a Job that its run decides. None leaves a field as it is."""

    state: State
    reason: str = ""
    inputs: int | None = None
    orderings: int | None = None
    result: str | None = None
    shape: str | None = None
    explanation: str | None = None
    small_result: str | None = None
    replays: int | None = None
    trace: str | None = None
    invariant: str | None = None
    found_job: str | None = None


class Run(ABC):
    def __init__(self, job: Job) -> None:
        self.job = job
        self.unsaved: list[Entry] = []
        self.recorded = 0  # entries, in this tenure
        self.saved = 0
        self.worker_s = job.worker_s
        self.tasks = 0  # that workers hold
        self.failure: str | None = None
        self.has_begun = job.state != "queued"
        self._strikes = 0
        self._struck_s = float("-inf")
        self._serial = 0

    @abstractmethod
    def _wants(self) -> tuple[int, int]: ...

    @abstractmethod
    def _next_work(self, speculative: bool) -> tuple[Work, float] | None:
        """With its time limit."""

    @abstractmethod
    def _take_outcome(self, work: Work, outcome: Outcome) -> bool:
        """False if it is no answer to that work."""

    @abstractmethod
    def _give_back(self, work: Work, reason: str, was_tried: bool) -> None: ...

    @abstractmethod
    def _progress(self) -> Progress: ...

    @property
    @abstractmethod
    def is_over(self) -> bool: ...

    def wants(self) -> tuple[int, int]:
        """How many more tasks it needs, and how many more it could use."""
        if self.failure is not None:
            return 0, 0
        needed, speculative = self._wants()
        if self._strikes >= STRIKES_FOR_PROBATION:
            return (0 if self.tasks else min(needed, 1)), 0
        return needed, speculative

    def next_task(self, speculative: bool) -> Task | None:
        found = self._next_work(speculative)
        if found is None:
            return None
        self._serial += 1
        self.tasks += 1
        self.has_begun = True
        return Task(f"{self.job.job}.{self.job.tenure}.{self._serial}", self.job.job, *found)

    def finish(self, task: Task, outcome: Outcome, began_s: float, now_s: float) -> None:
        if not isinstance(outcome, Failed) and self._take_outcome(task.work, outcome):
            self.tasks -= 1
            self._strikes = 0
            return
        if not isinstance(outcome, Failed):
            outcome = Failed("a worker's answer did not fit its task", "task")
        self.tasks -= 1
        self._give_back(task.work, outcome.reason, was_tried=outcome.blame == "task")
        if outcome.blame == "task":
            self.strike(outcome.reason, began_s, now_s)

    def lose(self, task: Task, reason: str) -> None:
        """The task is fenced off: it has stopped, or can never start."""
        self.tasks -= 1
        self._give_back(task.work, reason, was_tried=False)

    def strike(self, reason: str, began_s: float, now_s: float) -> bool:
        # Tasks that were lost together, as when a rack fails, count once.
        if began_s < self._struck_s:
            return False
        self._struck_s = now_s
        self._strikes += 1
        if self._strikes >= STRIKES_TO_FAIL:
            self.failure = f"{self._strikes} tasks in a row came to nothing; the last: {reason}"
        return True

    def forgive(self) -> None:
        """A worker that was written off has turned up alive."""
        self._strikes = max(self._strikes - 1, 0)

    def progress(self) -> Progress:
        return self._progress() if self.failure is None else Progress("failed", self.failure)

    def _open_state(self) -> State:
        return "running" if self.has_begun else "queued"


class CampaignRun(Run):
    """One fuzzing run. If it is lost, it starts again from its seed."""

    def __init__(self, job: Job) -> None:
        super().__init__(job)
        self._outcome: Fuzzed | None = None

    @property
    def is_over(self) -> bool:
        return self._outcome is not None or self.failure is not None

    def _wants(self) -> tuple[int, int]:
        return int(not self.tasks and not self.is_over), 0

    def _next_work(self, speculative: bool) -> tuple[Work, float]:
        campaign = self.job.campaign
        assert campaign is not None
        # A controller with slow timers may make only a few events a second.
        return Fuzz(campaign), CHORE_LIMIT_S + campaign.events

    def _take_outcome(self, work: Work, outcome: Outcome) -> bool:
        if isinstance(outcome, Fuzzed):
            self._outcome = outcome
        return self._outcome is not None

    def _give_back(self, work: Work, reason: str, was_tried: bool) -> None:
        """With no task out, it wants one."""

    def _progress(self) -> Progress:
        outcome = self._outcome
        if outcome is None:
            return Progress(self._open_state())
        if outcome.receipt is None:
            return Progress("done", f"no violation in {outcome.events} events")
        return Progress(
            "done",
            f"{outcome.invariant} was violated after {outcome.events} events",
            trace=outcome.receipt.trace,
            invariant=outcome.invariant,
            found_job=outcome.receipt.job,
        )

"""A job that this coordinator holds: what it wants done, and what it makes of the answers.

A run changes at once, and leaves the entries that say so in `unsaved`. Nothing that follows from
an entry may leave the coordinator until that entry is saved: no permit, and no status.
"""

import logging
from abc import ABC, abstractmethod
from collections.abc import Iterable
from dataclasses import dataclass
from types import TracebackType
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from winnow.farm.jobs import OPEN_STATES, Job, Ranking, State
from winnow.farm.messages import (
    Assemble,
    Audit,
    Failed,
    Fuzz,
    Outcome,
    Place,
    Replay,
    Replayed,
    Survey,
    Surveyed,
    Task,
    Work,
    unpack_outline,
)
from winnow.farm.records.history import Entry, Logged, Permitted, Timed
from winnow.farm.replay_counts import count_replay
from winnow.minimize.causes import Cause
from winnow.minimize.entries import Ended, Lost, SearchProgress
from winnow.minimize.ledger import LedgerError
from winnow.replay.attempt import Attempt

logger = logging.getLogger(__name__)

# A strike is a task that went wrong under a worker that lived to tell of it: the job's own doing.
STRIKES_TO_FAIL = 6
# A worker that vanishes tells nothing: a trace may bring a machine down, but so may anything else.
# So lost workers never fail a job. After this many in a row it rests, twice as long each time.
LOSSES_TO_REST = 10
REST_S = (5.0, 1800.0)
# After this many of either, a job gets one worker at a time. So does one whose workers have all
# fallen silent at once, or it would be handed one fresh worker after another meanwhile.
MISHAPS_FOR_PROBATION = 2

CHORE_LIMIT_S = 600.0

# The first and the longest wait for a blob that cannot be read. Each is twice the one before.
RETRY_ABSENT_S = (2.0, 300.0)

_ENDINGS = (Ended, Timed, Logged, Lost)

Needs = Literal["trace", "logs", "plan"]


@dataclass
class Absence:
    """No store in reach has a good copy of a blob. One may come back, so the job never fails."""

    reason: str
    found_s: float
    wait_s: float = RETRY_ABSENT_S[0]
    is_due: bool = False  # for one more try


def _is_of(job: Job, surveyed: Surveyed) -> bool:
    original = unpack_outline(surveyed.outline).original
    is_as_long = original.inputs == job.original_inputs or not job.original_inputs
    return is_as_long and original.violation.witnesses[0].text.startswith(job.symptom)


def _needs_of(work: Work) -> Needs:
    if isinstance(work, Assemble):
        return "logs"
    is_campaigns = isinstance(work, Fuzz) or (isinstance(work, Audit) and work.clean is not None)
    return "plan" if is_campaigns else "trace"


class JobProgress(Struct, frozen=True):
    """The fields of a Job that its run decides. None leaves a field as it is."""

    state: State
    reason: str = ""
    inputs: int | None = None
    orderings: int | None = None
    result: str | None = None
    shape: str | None = None
    pattern: str | None = None
    mistake: str | None = None
    doubt: str | None = None
    cause: Cause | None = None
    explanation: str | None = None
    uncertified: str | None = None
    lead: SearchProgress | None = None
    replays: int | None = None
    trace: str | None = None
    invariant: str | None = None
    found_job: str | None = None
    lesson: str | None = None
    suspected: Cause | None = None
    duplicate_of: str | None = None
    ranking: Ranking | None = None


class _Blame:
    """A trace that trips up the search must cost its own job, and not every coordinator."""

    def __init__(self, run: "JobRun") -> None:
        self._run = run

    def __enter__(self) -> None:
        pass

    def __exit__(
        self, kind: object, error: BaseException | None, trace: TracebackType | None
    ) -> bool:
        if isinstance(error, Exception):
            logger.error("job %s fails", self._run.job.job, exc_info=error)
            self._run.failure = f"an error in Winnow itself: {error!r} (see the coordinator's log)"
        return isinstance(error, Exception)


class JobRun(ABC):
    def __init__(self, job: Job) -> None:
        self.job = job
        self.unsaved: list[Entry] = []
        self.recorded = 0  # entries, in this tenure
        self.saved = 0
        self.worker_s = job.worker_s
        self.tasks = 0  # that workers hold
        self.are_workers_silent = False  # most of those
        self.failure: str | None = None
        self.has_begun = job.state != "queued"
        self.absences: dict[Needs, Absence] = {}
        # Once this is set, it takes no more tasks, and goes back to wait when it has none out.
        self.ranking: Ranking | None = None
        self._strikes = 0
        self._losses = 0
        self._has_lost_all = False  # in the latest of those losses
        self._struck_s = float("-inf")
        self._is_resting = False
        self._serial = 0
        self._surveyor = ""
        self._misreaders: set[str] = set()

    @abstractmethod
    def _wants(self) -> tuple[int, int]: ...

    @abstractmethod
    def _next_work(self, speculative: bool, place: Place) -> tuple[Work, float] | None:
        """With its time limit."""

    @abstractmethod
    def _take_outcome(self, work: Work, outcome: Outcome) -> bool:
        """False if it is no answer to that work."""

    @abstractmethod
    def _give_back(self, work: Work, reason: str, was_tried: bool) -> None: ...

    @abstractmethod
    def _progress(self) -> JobProgress: ...

    @property
    @abstractmethod
    def is_over(self) -> bool: ...

    @property
    def is_standing_back(self) -> bool:
        return self.ranking is not None and not self.tasks

    @property
    def has_news(self) -> bool:
        """The mere ends of attempts can wait for a tick, or share the next permit's write."""
        return not all(isinstance(entry, _ENDINGS) for entry in self.unsaved)

    @property
    def taking_the_blame(self) -> _Blame:
        """For a `with` statement: an error inside it fails this job."""
        return _Blame(self)

    def wants(self) -> tuple[int, int]:
        """How many more tasks it needs, and how many more it could use."""
        if self.failure is not None or self.ranking is not None or self._is_resting:
            return 0, 0
        needed, speculative = self._wants()
        is_suspect = self.are_workers_silent or (self._losses and self._has_lost_all)
        if is_suspect or self._strikes + self._losses >= MISHAPS_FOR_PROBATION:
            return (0 if self.tasks else min(needed, 1)), 0
        # Nobody waits for what a night finds, and a guess would take a worker from the fuzzing.
        return needed, 0 if self.job.part_of else speculative

    def barred(self) -> tuple[frozenset[str], frozenset[str]]:
        """The workers and machines that may have none of the tasks it needs; or none at all."""
        return frozenset(), frozenset()

    def next_task(self, speculative: bool, place: Place) -> Task | None:
        is_free = self.ranking is None and place.worker not in self._misreaders
        found = self._next_work(speculative, place) if is_free else None
        if found is None:
            return None
        if isinstance(found[0], Survey):
            self._surveyor = place.worker
        self._serial += 1
        self.tasks += 1
        self.has_begun = True
        return Task(f"{self.job.job}.{self.job.tenure}.{self._serial}", self.job.job, *found)

    def finish(self, task: Task, outcome: Outcome, began_s: float, now_s: float) -> None:
        if isinstance(outcome, Surveyed) and not _is_of(self.job, outcome):
            # The whole search would rest on it, and end "not certified".
            self._misreaders.add(self._surveyor)
            outcome = Failed(f"{self._surveyor} gave the outline of another trace", "task")
        if not isinstance(outcome, Failed) and self._take_outcome(task.work, outcome):
            self.tasks -= 1
            self._strikes = self._losses = 0
            self.absences.pop(_needs_of(task.work), None)
            return
        if not isinstance(outcome, Failed):
            outcome = Failed("a worker's answer did not fit its task", "task")
        self.tasks -= 1
        self._give_back(task.work, outcome.reason, was_tried=outcome.blame == "task")
        if outcome.blame == "task":
            self._strike(outcome.reason, began_s, now_s)
        elif outcome.blame == "blob":
            self._back_off(_needs_of(task.work), outcome.reason, began_s, now_s)

    def tell_time(self, now_s: float) -> None:
        self._is_resting = now_s < self._struck_s + self._rest_s
        for absence in self.absences.values():
            absence.is_due = now_s >= absence.found_s + absence.wait_s

    def _may_try(self, needs: Needs) -> bool:
        return needs not in self.absences or self.absences[needs].is_due

    def _back_off(self, needs: Needs, reason: str, began_s: float, now_s: float) -> None:
        absence = self.absences.get(needs)
        if absence is None:
            self.absences[needs] = Absence(reason, now_s)
        elif began_s >= absence.found_s:
            wait_s = min(2 * absence.wait_s, RETRY_ABSENT_S[1])
            self.absences[needs] = Absence(absence.reason, now_s, wait_s)

    def lose(self, task: Task, reason: str) -> None:
        """The task is written off: it has stopped, or can never start."""
        self.tasks -= 1
        self._give_back(task.work, reason, was_tried=False)

    def _strike(self, reason: str, began_s: float, now_s: float) -> None:
        if self._is_new_setback(began_s, now_s):
            self._strikes += 1
            if self._strikes >= STRIKES_TO_FAIL:
                self.failure = f"{self._strikes} tasks in a row came to nothing; the last: {reason}"

    def note_lost_worker(self, began_s: float, now_s: float) -> bool:
        """False if it does not count."""
        counts = self._is_new_setback(began_s, now_s)
        if counts:
            self._losses, self._has_lost_all = self._losses + 1, self.are_workers_silent
        return counts

    def _is_new_setback(self, began_s: float, now_s: float) -> bool:
        """Tasks that were lost together, as when a rack fails, count once."""
        if began_s < self._struck_s:
            return False
        self._struck_s = now_s
        return True

    def forgive(self) -> None:
        """A worker that was written off has turned up alive."""
        self._losses = max(self._losses - 1, 0)

    @property
    def _rest_s(self) -> float:
        first_s, longest_s = REST_S
        doublings = self._losses - LOSSES_TO_REST
        return min(first_s * 2.0 ** min(doublings, 20), longest_s) if doublings >= 0 else 0.0

    def progress(self) -> JobProgress:
        if self.failure is not None:
            return JobProgress("failed", self.failure)
        progress = self._progress()
        if progress.state in OPEN_STATES and self._rest_s:
            reason = (
                f"{self._losses} workers in a row vanished while they ran it, so it is tried only "
                f"every {self._rest_s:.0f} s (cancel it, if it is what brings them down)"
            )
            return replace(progress, reason=reason)
        if progress.state != "running" or not self.absences:
            return progress
        needs, absence = next(iter(self.absences.items()))
        reason = (
            f"waiting for a good copy of its {needs} ({absence.reason});"
            " bring back a store that has one, or cancel the job"
        )
        return replace(progress, reason=reason)

    def _open_state(self) -> State:
        return "running" if self.has_begun else "queued"


class LoggedRun(JobRun):
    """One that replays a trace, and keeps its attempts in the job's log."""

    @abstractmethod
    def _apply(self, entry: Entry) -> None: ...

    @property
    @abstractmethod
    def orphans(self) -> list[int]:
        """Straight after `restore`: the attempts that an earlier tenure left running."""

    def restore(self, entries: Iterable[Entry]) -> None:
        """Takes up what earlier tenures saved."""
        for entry in entries:
            self._apply(entry)

    def write_off(self, numbers: list[int]) -> None:
        for number in numbers:
            self._record(Lost(number, "its coordinator was replaced"))

    def permit(self, replay: Replay, worker: str, place: Place) -> None:
        self._record(Permitted(replay.number, worker, place))

    def _is_in_batch(self, replay: Replay) -> bool:
        return False

    def _end(self, replay: Replay, replayed: Replayed) -> bool:
        """False if it is no answer to that replay."""
        try:
            self._record(Ended(replay.number, replayed.attempt))
        except LedgerError:
            return False
        if replayed.timing is not None:
            self._record(Timed(replay.number, replayed.timing))
        count_replay(replayed.attempt, in_batch=self._is_in_batch(replay))
        return True

    def _end_unanswered(self, replay: Replay, reason: str, was_tried: bool) -> None:
        if was_tried:  # what was lost is asked for again, however often it crashes
            attempt = Attempt("inconclusive", replay.subsequence.identity(), reason=reason)
            self._record(Ended(replay.number, attempt))
            count_replay(attempt, in_batch=self._is_in_batch(replay))
        else:
            self._record(Lost(replay.number, reason))

    def _record(self, entry: Entry) -> None:
        self._apply(entry)
        self.unsaved.append(entry)
        self.recorded += 1

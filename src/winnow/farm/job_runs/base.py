"""The *run* of a job: the object that decides which tasks the job needs, and takes their answers.

There is one subclass for each kind of job, and none of them does any I/O. This module has what they
share: how a job gives out tasks and takes them back, and waits for stored files that cannot be
read. What failed tasks say of the workers is left to coordinator/health.

A run changes its state at once, and leaves the log entries that record the change in `unsaved`.
Nothing that follows from an entry may leave the coordinator until that entry is in the farm's
replicated log, neither a worker's permission to start nor a status for a client. `tenure.py` sees
to that.
"""

import logging
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import product
from typing import Literal

from msgspec import Struct
from msgspec.structs import asdict, replace

from winnow.diagnosis.record import Diagnosis
from winnow.farm import messages
from winnow.farm.job_runs.audits import MOST_DISPUTES, Audits, Unchecked
from winnow.farm.job_runs.copies import Copies
from winnow.farm.messages import (
    Audit,
    Failed,
    Outcome,
    Place,
    Replay,
    Replayed,
    Task,
    Work,
)
from winnow.farm.model.blame import Accusers
from winnow.farm.model.jobs import OPEN_STATES, Job, JobVerdict, State
from winnow.farm.records.history import Discredited, Entry, Logged, Permitted, Timed
from winnow.farm.scheduling.census import Census
from winnow.farm.scheduling.health.job import JobHealth
from winnow.farm.scheduling.health.setbacks import Kind
from winnow.minimize.entries import Ended, Lost, SearchProgress
from winnow.minimize.ledger import LedgerError
from winnow.trace.outcome import OutcomeTally

logger = logging.getLogger(__name__)

# The time limit of a task that runs no controller, such as checking a file.
CHORE_LIMIT_S = 600.0

# The first and the longest wait for a blob that cannot be read. Each is twice the one before.
RETRY_ABSENT_S = (2.0, 300.0)

# For Prometheus: the replays that ended in this process, by purpose and outcome. A search expects
# many misses, so only the replays for certificates say how well bugs reproduce.
REPLAY_COUNTS: Counter[tuple[str, str]] = Counter(
    dict.fromkeys(product(("search", "certificate"), ("reproduced", "missed", "inconclusive")), 0)
)

# The blobs that a job's tasks may need: its trace, its replays' logs, or a campaign's plan.
Needs = Literal["trace", "logs", "plan"]


@dataclass
class Absence:
    """A stored file that a job needs, and of which no reachable store has a good copy.

    A store that has one may come back, so the job waits and tries again.
    """

    reason: str
    found_s: float
    wait_s: float = RETRY_ABSENT_S[0]
    is_due: bool = False  # the wait is over, and one task may try again


def _needs_of(work: Work) -> Needs:
    if isinstance(work, messages.Assemble):
        return "logs"
    is_campaigns = isinstance(work, messages.Fuzz) or (isinstance(work, Audit) and work.clean)
    return "plan" if is_campaigns else "trace"


def _setback_in(outcome: Outcome) -> Failed | None:
    """How a task came to nothing, if it did, in a way that may be down to its worker or machine.

    A replay that was starved of CPU is left out, since its worker rests of its own accord.
    """
    match outcome:
        case Failed():
            return outcome
        case Replayed(attempt) if attempt.outcome == "inconclusive" and not attempt.was_starved:
            return Failed(attempt.reason, "task" if attempt.is_unknown else "worker")
    return None


# The copies of such a task share its work. Those of a survey or a replay each have their own.
_CHORES = (Audit, messages.Assemble)

_KINDS: dict[type, Kind] = {
    messages.Survey: "survey",
    Replay: "replay",
    messages.Assemble: "assemble",
    Audit: "audit",
    messages.Fuzz: "fuzz",
}


class JobProgress(Struct, frozen=True):
    """An update to a job's record: its state, and its results so far.

    None leaves a field as it is.
    """

    state: State
    reason: str = ""
    inputs: int | None = None
    orderings: int | None = None
    repeat: int | None = None
    result: str | None = None
    shape: str | None = None
    pattern: str | None = None
    mistake: str | None = None
    doubt: str | None = None
    diagnosis: Diagnosis | None = None
    needed_kinds: tuple[str, ...] | None = None
    explanation: str | None = None
    uncertified: str | None = None
    lead: SearchProgress | None = None
    replays: int | None = None
    trace: str | None = None
    invariant: str | None = None
    found_job: str | None = None
    lesson: str | None = None
    set_aside: str | None = None
    clean_runs: int | None = None
    unjudged_runs: int | None = None
    lost_reports: int | None = None
    is_by_skipping: bool | None = None
    other_violations: str | None = None
    first_guess: Diagnosis | None = None
    guessed_by: str | None = None
    may_be_duplicate: bool | None = None
    outcomes: OutcomeTally | None = None
    judged_s: float | None = None
    verdict: JobVerdict | None = None
    has_turned_away: bool | None = None
    blame: Accusers | None = None
    duplicate_of: str | None = None

    def applied_to(self, job: Job) -> Job:
        known = {name: value for name, value in asdict(self).items() if value is not None}
        return replace(job, **known)


class JobRun(ABC):
    def __init__(self, job: Job, census: Census) -> None:
        self.job = job
        self.unsaved: list[Entry] = []
        self.recorded = 0  # how many log entries this run has made
        self.saved = 0  # how many of those are in the ledger
        self.worker_s = job.worker_s
        self.tasks = 0  # that workers hold
        self.failure: str | None = None  # why the job has failed, if it has
        self.has_begun = job.state != "queued"
        self.absences: dict[Needs, Absence] = {}
        # Why the job must give up its place. Once this is set, the run starts no more tasks.
        self.set_aside = ""
        self._audits = Audits(census)
        self.copies = Copies()
        self.health = JobHealth(census, lambda: self._audits.shunned)
        self._census = census
        self._places: dict[str, Place] = {}  # the worker of each task that is held, by its id
        self._now_s = 0.0
        self._serial = 0

    @abstractmethod
    def _wants(self) -> tuple[int, int]:
        """How many tasks the job needs now, and how many more it could run on spare workers.

        `wants` then lowers these numbers for a job that has been failing or losing workers.
        """

    @abstractmethod
    def _next_work(self, speculative: bool, place: Place) -> tuple[Work, float] | None:
        """Work for the worker at `place`, and its time limit. None if that worker may have none."""

    @abstractmethod
    def _take_outcome(self, work: Work, outcome: Outcome) -> bool:
        """Records a worker's answer to a task, unless that task was to check another worker's file.

        Returns False if the answer is not a valid one for that task.
        """

    @abstractmethod
    def _take_audit(self, checked: Unchecked, verdict: messages.Audited) -> None:
        """Acts on the final word on the file that came with a worker's answer.

        Its objection says what is wrong with the file, and is empty if the file is good.
        """

    @abstractmethod
    def _give_back(self, work: Work, reason: str, was_tried: bool) -> None:
        """Takes back a task that got no answer, so that it can be given out again if need be.

        `was_tried` says that a worker ran it, and that it failed by the job's own fault.
        """

    @abstractmethod
    def _progress(self) -> JobProgress:
        """The job's state and results so far. `progress` adds why it has failed or is waiting."""

    @property
    @abstractmethod
    def is_over(self) -> bool: ...

    @property
    def is_standing_back(self) -> bool:
        """Whether the job must give up its place to others, and its last task has now ended."""
        return self._is_giving_way and not self.tasks

    @property
    def _is_giving_way(self) -> bool:
        return bool(self.set_aside)

    @property
    def has_news(self) -> bool:
        """Whether the new log entries should be saved at once.

        Those that only record the end of a replay can wait a moment, and share a later write.
        """
        return not all(isinstance(each, Ended | Timed | Logged | Lost) for each in self.unsaved)

    @contextmanager
    def taking_the_blame(self) -> Iterator[None]:
        """Catches any exception in this block, and fails the job with it.

        Otherwise a trace that trips up the minimizer would bring down each coordinator that took
        its job.
        """
        try:
            yield
        except Exception as error:
            logger.exception("job %s fails", self.job.job)
            self.failure = f"an error in Winnow itself: {error!r} (see the coordinator's log)"

    def wants(self) -> tuple[int, int]:
        """How many more tasks the job needs now, and how many others it could run on
        spare workers.
        """
        if self.failure is not None or self._is_giving_way or self.health.is_resting:
            return 0, 0
        needed, speculative = self._wants()
        needed += len(self.copies.due)
        if self.health.is_on_probation:
            return (0 if self.tasks else min(needed, 1)), 0
        # Nobody is waiting for a night's failure, so it does not speculate at the fuzzing's cost.
        return needed, 0 if self.job.part_of else speculative

    def barred(self) -> tuple[frozenset[str], frozenset[str]]:
        """Two sets of names of workers and machines that may not do this job's tasks just now.

        The first may do none of the tasks that the job needs. The second may not even do its
        speculative tasks, which run on spare workers in case their answers prove useful.
        """
        return frozenset(), frozenset()

    def has_a_check_for(self, place: Place) -> bool:
        audits = self._audits
        return any(not place.is_among(audits.barred_from_checking(it)) for it in audits.waiting)

    @property
    def patience_for_a_check_s(self) -> float | None:
        """How long a campaign lets the check of its run wait. None if no such check is waiting."""
        return None

    @property
    def cores_for_a_check(self) -> int:
        return 1

    def needs_just(self, place: Place) -> bool:
        """Whether the job has a task that no other worker may do."""
        return False

    def take_report(self, task: Task, runs: OutcomeTally, now_s: float) -> bool:
        """Takes the runs so far of a task that is fuzzing. True if the job's status has changed."""
        return False

    def note_vanished(self, task: Task, reason: str) -> None:  # noqa: B027 (most jobs need not know)
        """Notes that a task is about to be lost, though nobody had told its worker to stop."""

    def next_task(self, speculative: bool, place: Place) -> Task | None:
        """The job's next task for the worker at `place`, or None if it has none that this worker
        may do.
        """
        if self._is_giving_way or place.is_among(self.health.benched):
            return None
        for slow, rivals in () if speculative else self.copies.due:
            if not place.is_among(self._barred_from_copying(slow.work, rivals)):
                if self._may_copy(slow.work):
                    copy = self._task_of(self._copy_of(slow.work, place), slow.limit_s, place)
                    self.copies.note_copy(slow, copy, place)
                    return copy
                self.copies.give_up_on(slow)
        found = self._next_work(speculative, place)
        return None if found is None else self._task_of(*found, place)

    def _task_of(self, work: Work, limit_s: float, place: Place) -> Task:
        self._serial += 1
        self.tasks += 1
        self.has_begun = True
        task = Task(f"{self.job.job}.{self.job.tenure}.{self._serial}", self.job.job, work, limit_s)
        self._places[task.id] = place
        return task

    def note_slow(self, task: Task) -> None:
        """Has a copy of this task begun beside it, if any other worker may make one."""
        if (place := self._places.get(task.id)) is not None and self._may_copy(task.work):
            barred = self._barred_from_copying(task.work, [place]) | self.health.benched
            if self._census.has_others_than(barred):
                self.copies.note_slow(task, place)

    def _barred_from_copying(self, work: Work, rivals: list[Place]) -> frozenset[str]:
        barred = self._census.full(rivals, 1, len(rivals) + 1, ()) | self._audits.shunned
        return barred | self._audits.barred_from(work) if isinstance(work, Audit) else barred

    def _may_copy(self, work: Work) -> bool:
        return isinstance(work, _CHORES)

    def _copy_of(self, work: Work, place: Place) -> Work:
        """The work of a slow task, for one more worker."""
        return work

    def _note_doer(self, work: Work, place: Place) -> None:
        """Notes whose answer to a chore counts, since its copies were on other workers."""
        if isinstance(work, Audit):
            self._audits.note_auditor(work, place)

    def finish(self, task: Task, outcome: Outcome, began_s: float, now_s: float) -> None:
        """Takes a worker's answer to a task, which may be that the task failed."""
        kind, place = _KINDS[type(task.work)], self._places[task.id]
        if isinstance(task.work, _CHORES) and self.copies.is_beaten(task):
            self.lose(task, "a copy of it was answered first")
            return
        self._note_doer(task.work, place)
        setback = _setback_in(outcome)
        if setback is not None and self._is_suspect(kind, place):
            outcome = setback = Failed(setback.reason, "worker")
        if not isinstance(outcome, Failed) and not self._take_answer(task.work, outcome):
            is_suspect = self._is_suspect(kind, place)
            reason = "a worker's answer did not fit its task"
            outcome = setback = Failed(reason, "worker" if is_suspect else "task")
        self.health.note_ending(kind, place, setback, began_s, now_s)
        if not isinstance(outcome, Failed):
            del self._places[task.id]
            self.tasks -= 1
            self.copies.note_end(task, is_answered=setback is None)
            self.health.note_answer()
            self.health.stragglers.note_answer(task.work, outcome)
            self.health.stuck_tasks.note_answer(task, now_s - began_s)
            self.absences.pop(_needs_of(task.work), None)
            return
        reason = outcome.reason
        self.lose(task, reason, was_tried=outcome.blame == "task")
        if outcome.blame == "blob":
            self._back_off(_needs_of(task.work), reason, began_s, now_s)
        elif outcome.blame == "task" and self.health.strike(place, began_s, now_s):
            strikes = self.health.strikes
            self._give_up(f"{strikes} tasks in a row came to nothing; the last: {reason}", outcome)

    def _is_suspect(self, kind: Kind, place: Place) -> bool:
        """Whether a task that comes to nothing on this worker is not held against the job."""
        return self.health.is_suspect(kind, place)

    def _give_up(self, why: str, last: Failed) -> None:
        """Ends a job whose tasks have failed on more machines than can be unhealthy."""
        self.failure = why

    def note_hang(self, task: Task, began_s: float, now_s: float) -> None:
        self.health.note_hang(_KINDS[type(task.work)], self._places[task.id], began_s, now_s)

    def _take_answer(self, work: Work, outcome: Outcome) -> bool:
        if not (isinstance(work, Audit) and isinstance(outcome, messages.Audited)):
            return self._take_outcome(work, outcome)
        if outcome.objection and self._audits.appeal(work):
            return True
        checked = self._audits.conclude(work, is_sound=not outcome.objection)
        if outcome.objection:
            objection = checked.dispute(messages.shortened(outcome.objection))
            outcome = replace(outcome, objection=objection)
            logger.warning("job %s: %s", self.job.job, objection)
        self.health.note_file(checked.maker, is_sound=not outcome.objection)
        self._take_audit(checked, outcome)
        if self._audits.disputes_in_a_row >= MOST_DISPUTES:
            self.failure = (
                f"{MOST_DISPUTES} files in a row failed their check; the last: {outcome.objection}"
            )
        return True

    def lose(self, task: Task, reason: str, was_tried: bool = False) -> None:
        """Takes back a task that got no answer. It has stopped, or can no longer start."""
        del self._places[task.id]
        self.tasks -= 1
        if self.copies.note_end(task, is_answered=False) and isinstance(task.work, _CHORES):
            return
        if isinstance(task.work, Audit):
            self._audits.give_back(task.work)
        else:
            self._give_back(task.work, reason, was_tried)

    def tell_time(self, now_s: float) -> None:
        """Ends the pauses that have lasted their time: the job's own, and those of its workers."""
        self._now_s = now_s
        self.health.tell_time(now_s)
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

    def progress(self) -> JobProgress:
        """What clients should see of the job, with the reason if it is waiting for something."""
        if self.failure is not None:
            return JobProgress("failed", self.failure)
        progress = self._progress()
        is_open = progress.state in OPEN_STATES
        return replace(progress, reason=self._why_it_waits()) if is_open else progress

    def _why_it_waits(self) -> str:
        for needs, absence in self.absences.items():
            return (
                f"waiting for a good copy of its {needs} ({absence.reason});"
                " bring back a store that has one, or cancel the job"
            )
        return self.health.why_it_waits()

    def _open_state(self) -> State:
        return "running" if self.has_begun else "queued"


class LoggedRun(JobRun):
    """The base class for jobs that replay a trace.

    It records each replay in the job's log, from which another coordinator can carry on.
    """

    def __init__(self, job: Job, census: Census) -> None:
        super().__init__(job, census)
        assert job.trace is not None
        self._trace = job.trace
        self._makers: dict[int, Place] = {}  # the worker of each attempt, by the attempt's number
        self._in_batches: set[int] = set()  # the attempts that were made for a certificate

    @property
    @abstractmethod
    def orphans(self) -> list[int]:
        """The numbers of the replays that an earlier coordinator left running.

        Read it after `restore`.
        """

    def restore(self, entries: Iterable[Entry]) -> None:
        """Applies the job's log entries, to reach the state in which earlier coordinators left the
        job.
        """
        for entry in entries:
            self._apply(entry)

    def write_off(self, numbers: list[int]) -> None:
        """Records that these replays, which an earlier coordinator started, will never get an
        answer.
        """
        for number in numbers:
            self._record(Lost(number, "its coordinator was replaced"))

    def permit(self, replay: Replay, worker: str, place: Place) -> None:
        """Records that this worker may start the replay. It is told so once that is saved."""
        self._record(Permitted(replay.number, worker, place))

    def _apply(self, entry: Entry) -> None:
        """Updates the job's state from one log entry, whether that is new or read back after a
        takeover.
        """
        match entry:
            case Permitted(number, worker, place):
                self._makers[number] = place or Place(worker, worker)
            case Discredited(name):
                self._audits.discredited |= {name}

    def barred(self) -> tuple[frozenset[str], frozenset[str]]:
        shunned = self._audits.shunned | self.health.benched
        copies = [self._barred_from_copying(task.work, rivals) for task, rivals in self.copies.due]
        bars = [*self._bars_of_other_tasks(), *copies]
        return self._audits.barred_from_all(bars) | shunned, shunned

    @abstractmethod
    def _bars_of_other_tasks(self) -> Iterable[frozenset[str]]:
        """For each task that the job needs, but for checks of files, who may not do it."""

    def _discards(self, replay: Replay) -> bool:
        """Throws a replay's answer away if its worker has since been found faulty. True if it
        did."""
        is_shunned = self._audits.disbelieves(self._makers[replay.number])
        if is_shunned:
            self._give_back(replay, "its worker was found to be faulty", was_tried=False)
        return is_shunned

    def _discredit_faulty_workers(self) -> None:
        for name in self._audits.newly_at_fault:
            logger.warning("job %s no longer trusts %s", self.job.job, name)
            self._record(Discredited(name, voids_open_batches=True))

    def _end(self, replay: Replay, replayed: Replayed) -> bool:
        """Records a replay's answer, and where its log is. False if it does not fit the replay."""
        if replayed.attempt.outcome != "inconclusive":
            self.health.note_headway()
        if replayed.log is not None:
            self._record(Logged(replay.number, replayed.log))
        try:
            self._record(Ended(replay.number, replayed.attempt))
        except LedgerError:
            return False
        if replayed.timing is not None:
            self._record(Timed(replay.number, replayed.timing))
        purpose = "certificate" if replay.number in self._in_batches else "search"
        REPLAY_COUNTS[purpose, replayed.attempt.outcome] += 1
        return True

    def _record(self, entry: Entry) -> None:
        self._apply(entry)
        self.unsaved.append(entry)
        self.recorded += 1

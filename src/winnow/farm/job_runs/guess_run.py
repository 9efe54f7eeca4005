"""Has a second machine diagnose a failure before the farm ends it without a search. No I/O.

A failure that fuzzing found may be left out because its first diagnosis is like that of a known
bug (backlog.py). That diagnosis comes from the machine that found it. So another machine first
works it out again from the trace, which takes no replay. If the two agree, the failure goes back
into the queue, and may then be left out. In every other case it gets a search of its own.
"""

from winnow.farm.job_runs.audits import Unchecked
from winnow.farm.job_runs.base import CHORE_LIMIT_S, JobProgress, JobRun
from winnow.farm.messages import Audit, Audited, Failed, Outcome, Place, Task, Work
from winnow.farm.model.jobs import Job
from winnow.farm.scheduling.census import Census

# Enough for one sick machine to be left out, and for others to be tried.
MOST_FAILED_TRIES = 12


class CheckingRun(JobRun):
    """A run whose only tasks are checks of files."""

    def barred(self) -> tuple[frozenset[str], frozenset[str]]:
        return self._audits.barred_from_all(()) | self.health.benched, self.health.benched

    def _progress(self) -> JobProgress:
        return JobProgress(self.job.state)

    def _wants(self) -> tuple[int, int]:
        return len(self._audits.waiting) * self._may_try("trace"), 0

    def _next_work(self, speculative: bool, place: Place) -> tuple[Work, float] | None:
        audit = self._audits.hand_out(place)
        return (audit, CHORE_LIMIT_S) if audit else None

    def _take_outcome(self, work: Work, outcome: Outcome) -> bool:
        return False

    def _give_back(self, work: Work, reason: str, was_tried: bool) -> None:
        """It has no task but the check, which `Audits` takes back."""


class GuessRun(CheckingRun):
    """Checks a failure's first diagnosis. It keeps no log, and leaves the job's state as it is."""

    def __init__(self, job: Job, census: Census) -> None:
        super().__init__(job, census)
        assert job.trace is not None and job.first_guess is not None
        audit = Audit(job.trace, job.trace, first_guess=job.first_guess)
        finder = Place(job.guessed_by, job.guessed_by)
        self._audits.add((job, job.first_guess), audit, finder)
        self._verdict: Audited | None = None
        self._failed_tries = 0

    @property
    def is_over(self) -> bool:
        is_given_up = self.failure is not None or self._failed_tries >= MOST_FAILED_TRIES
        return self._verdict is not None or is_given_up

    def finish(self, task: Task, outcome: Outcome, began_s: float, now_s: float) -> None:
        self._failed_tries += isinstance(outcome, Failed)
        super().finish(task, outcome, began_s, now_s)

    def progress(self) -> JobProgress:
        """A check that cannot be made fails no job. The failure is then searched."""
        if not self.is_over:
            return super().progress()
        if self._verdict is not None and not self._verdict.objection:
            return JobProgress(self.job.state, guessed_by="")
        return JobProgress(self.job.state, may_be_duplicate=False)

    def _take_audit(self, checked: Unchecked, verdict: Audited) -> None:
        self._verdict = verdict

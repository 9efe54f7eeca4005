"""Adds up the runs of one fuzzing job, over all the workers and coordinators that have had it."""

from winnow.farm.model.jobs import Job
from winnow.trace.outcome import OutcomeTally

# Clean runs are written to the job's record this often, which 600 workers make 10 writes a second.
# A coordinator's death loses at most so many seconds of each shift's clean runs.
RECORD_EVERY_S = 60.0
# No task makes so many runs. A worker that claims more could make the totals overflow.
MOST_RUNS = 10**5


class RunAccount:
    """A worker reports all the runs of its task in each call, so a later report replaces an earlier
    one. The time that judged runs cover is measured here, where no worker can overstate it.
    """

    def __init__(self, job: Job, record_every_s: float = RECORD_EVERY_S) -> None:
        self._record_every_s = record_every_s
        self.closed = OutcomeTally()  # the runs of the tasks that have ended
        self.closed.absorb(job.outcomes or OutcomeTally())
        self._closed_s = job.judged_s
        self._open = OutcomeTally()  # those of the task that a worker holds
        self._open_s = 0.0
        self._recorded = (OutcomeTally(), 0.0)  # as much of these two as the job's record has
        self._run_began_s = self._recorded_s = 0.0

    def begin_task(self, now_s: float) -> None:
        self._run_began_s = self._recorded_s = now_s

    def take_report(self, runs: OutcomeTally, now_s: float) -> bool:
        """Returns whether the job's record must be written. A run that may speak against the build
        is written at once, so that it outlasts this coordinator.
        """
        if runs.total > MOST_RUNS:
            return False
        if runs.judged > self._open.judged:
            self._open_s += now_s - self._run_began_s
        if runs.total > self._open.total:
            self._run_began_s = now_s
        reasons = runs.runs.keys() ^ self._recorded[0].runs.keys()
        is_due = now_s - self._recorded_s >= self._record_every_s and runs != self._recorded[0]
        self._open = runs
        if is_due or any(each.ending in ("violated", "unknown") for each in reasons):
            self._recorded, self._recorded_s = (runs, self._open_s), now_s
            return True
        return False

    def end_task(self, *, is_believed: bool = True) -> None:
        if is_believed:
            self.closed.absorb(self._open)
            self._closed_s += self._open_s
        self._open, self._open_s = self._recorded = OutcomeTally(), 0.0

    def for_the_record(self) -> tuple[OutcomeTally, float]:
        """The runs, and the seconds that the judged ones cover."""
        runs, (recorded, recorded_s) = OutcomeTally(), self._recorded
        runs.absorb(self.closed)
        runs.absorb(recorded)
        return runs, round(self._closed_s + recorded_s, 1)

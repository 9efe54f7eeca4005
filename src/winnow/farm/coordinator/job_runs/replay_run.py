"""The run of a job that only replays one trace some times, on one build.

The verdicts of `winnow fixed`, `regress` and `bisect` rest on such replays, so they are held to the
same rules as those that certify a minimized trace (see audits.py). Each counts only once another
machine has checked its log, and one machine makes at most two in five.

A replay in which the controller does not start, hangs or drops its switches counts against the
build, since its worker has put that to a control run (worker/control.py). A task that fails says
nothing of the build, and is made again, unless such tasks fail on all machines.
"""

from msgspec.structs import replace

from winnow.farm.coordinator.audits import Unchecked
from winnow.farm.coordinator.census import Census
from winnow.farm.coordinator.job_runs.base import CHORE_LIMIT_S, JobProgress, LoggedRun
from winnow.farm.jobs import Job
from winnow.farm.messages import Audit, Audited, Failed, Outcome, Place, Replay, Replayed, Work
from winnow.farm.records.history import Entry
from winnow.minimize.entries import Ended, Lost, Started
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.outcome import Reason

# No coordinator reads a trace, so none knows how long its replay may rightly take. This covers the
# installation of a build and a whole night's run. Whoever cannot wait for it cancels the job.
REPLAY_LIMIT_S = 3600.0

_WHOLE = Subsequence(())


class ReplayRun(LoggedRun):
    """Has workers replay one trace a set number of times, and counts how often the bug shows.

    A replay that is lost with its worker or its coordinator is made again.
    """

    def __init__(self, job: Job, census: Census) -> None:
        super().__init__(job, census)
        assert job.replaying is not None
        self._wanted = job.replaying
        self._next_number = 0
        self._running: set[int] = set()
        self._ended: list[Attempt] = []

    @property
    def is_over(self) -> bool:
        return self.failure is not None or len(self._ended) >= self._wanted.times

    @property
    def orphans(self) -> list[int]:
        return sorted(self._running)

    @property
    def _missing(self) -> int:
        """How many more replays may start. While the trace cannot be read, one at a time tries."""
        missing = self._wanted.times - len(self._ended) - len(self._running)
        missing = max(missing, 0)
        if "trace" in self.absences:
            return min(missing, int(self._may_try("trace") and not self.tasks))
        return missing

    def _wants(self) -> tuple[int, int]:
        return self._missing + len(self._audits.waiting) * self._may_try("trace"), 0

    def _bars_of_other_tasks(self) -> list[frozenset[str]]:
        return [self._barred_from_replaying()] if self._missing else []

    def _barred_from_replaying(self) -> frozenset[str]:
        return self._audits.barred_from_batch(self._makers.values(), self._wanted.times)

    def _next_work(self, speculative: bool, place: Place) -> tuple[Work, float] | None:
        number = self._next_number
        if audit := self._audits.hand_out(place):
            return audit, CHORE_LIMIT_S
        if not self._missing or place.is_among(self._barred_from_replaying()):
            return None
        self._record(Started(number, _WHOLE))
        # A verdict on a fix is about the real thing, as a certificate is, so no time is skipped.
        replay = Replay(self._trace, number, _WHOLE, keep_log=True, is_whole=True, real_time=True)
        return replace(replay, build=self._wanted.build), REPLAY_LIMIT_S

    def _take_outcome(self, work: Work, outcome: Outcome) -> bool:
        match work, outcome:
            case Replay(), Replayed(attempt) if attempt.outcome == "inconclusive":
                self._end(work, replace(outcome, log=None))  # nobody has checked the log
            case Replay(), Replayed(attempt, str() as log):
                audit = Audit(
                    self._trace,
                    log,
                    (_WHOLE, attempt),
                    is_whole=True,
                    build=work.build,
                    real_time=True,
                )
                self._audits.add((work, outcome), audit, self._makers[work.number])
            case _:
                return False
        return True

    def _take_audit(self, checked: Unchecked, verdict: Audited) -> None:
        replay, replayed = checked.answer
        assert isinstance(replay, Replay) and isinstance(replayed, Replayed)
        self._discredit_faulty_workers()
        if verdict.objection:
            self._record(Lost(replay.number, verdict.objection))
        elif not self._discards(replay):
            self._end(replay, replayed)

    def _give_back(self, work: Work, reason: str, was_tried: bool) -> None:
        assert isinstance(work, Replay)
        self._record(Lost(work.number, reason))

    def _give_up(self, why: str, last: Failed) -> None:
        """That no machine can install or start the build is the answer of each missing replay."""
        attempt = Attempt(
            "inconclusive", "", reason=last.reason, has_run=False, cause=Reason.FAILED_START
        )
        for number in range(self._next_number, self._next_number + self._missing):
            self._record(Started(number, _WHOLE))
            self._record(Ended(number, attempt))

    def _apply(self, entry: Entry) -> None:
        super()._apply(entry)
        match entry:
            case Started(number):
                self._next_number = number + 1
                self._running.add(number)
            case Ended(number, attempt):
                self._running.discard(number)
                self._ended.append(attempt)
            case Lost(number):  # it no longer counts against its machine's two in five
                self._running.discard(number)
                self._makers.pop(number, None)

    def _progress(self) -> JobProgress:
        replays = len(self._ended)
        if not self.is_over:
            return JobProgress(self._open_state(), replays=replays)
        hits = sum(each.outcome == "reproduced" for each in self._ended)
        return JobProgress("done", f"reproduced in {hits} of {replays} replays", replays=replays)

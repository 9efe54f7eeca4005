"""The run of a job that only replays one trace some times, on one build.

"Fixed", "back" and "brought in by" all rest on such replays, so they are held to the rules of a
certificate's batch (audits.py): each counts once another machine has checked its log, and one
machine makes two in five at most.
"""

import logging

from winnow.farm.coordinator.audits import MOST_DISPUTES, Audits
from winnow.farm.coordinator.census import Census
from winnow.farm.coordinator.job_runs.base import CHORE_LIMIT_S, JobProgress, LoggedRun
from winnow.farm.jobs import Job
from winnow.farm.messages import Audit, Audited, Outcome, Place, Replay, Replayed, Work
from winnow.farm.records.history import Discredited, Entry, Logged, Permitted
from winnow.minimize.entries import Ended, Lost, Started
from winnow.replay.attempt import Attempt, Subsequence

logger = logging.getLogger(__name__)

# No coordinator reads a trace, so none knows how long its replay may rightly take. This covers the
# installation of a build and a whole night's run. Whoever cannot wait for it cancels the job.
REPLAY_LIMIT_S = 3600.0

_WHOLE = Subsequence(())


class ReplayRun(LoggedRun):
    """A replay that is lost with its worker or its coordinator is made up for by another."""

    def __init__(self, job: Job, census: Census) -> None:
        super().__init__(job)
        assert job.trace is not None and job.replaying is not None
        self._trace = job.trace
        self._wanted = job.replaying
        self._next_number = 0
        self._running: set[int] = set()
        self._ended: list[Attempt] = []
        self._audits = Audits(census)
        self._makers: dict[int, Place] = {}  # of the attempts that count, or may yet

    @property
    def is_over(self) -> bool:
        return self.failure is not None or len(self._ended) >= self._wanted.times

    @property
    def orphans(self) -> list[int]:
        return sorted(self._running)

    @property
    def _missing(self) -> int:
        missing = self._wanted.times - len(self._ended) - len(self._running)
        if "trace" in self.absences:
            return min(missing, int(self._may_try("trace") and not self.tasks))
        return missing

    def _wants(self) -> tuple[int, int]:
        return self._missing + len(self._audits.waiting) * self._may_try("trace"), 0

    def barred(self) -> tuple[frozenset[str], frozenset[str]]:
        replays = [self._barred_from_replaying()] if self._missing else []
        return self._audits.barred_from_all(replays), self._audits.shunned

    def _barred_from_replaying(self) -> frozenset[str]:
        return self._audits.barred_from_batch(self._makers.values(), self._wanted.times)

    def _next_work(self, speculative: bool, place: Place) -> tuple[Work, float] | None:
        if audit := self._audits.hand_out(place):
            return audit, CHORE_LIMIT_S
        if not self._missing or place.is_among(self._barred_from_replaying()):
            return None
        number = self._next_number
        self._record(Started(number, _WHOLE))
        build = self._wanted.build
        # A verdict on a fix is about the real thing, as a certificate is.
        replay = Replay(
            self._trace, number, _WHOLE, True, is_whole=True, build=build, real_time=True
        )
        return replay, REPLAY_LIMIT_S

    def _take_outcome(self, work: Work, outcome: Outcome) -> bool:
        match work, outcome:
            case Replay(), Replayed(attempt) if attempt.outcome == "inconclusive":
                return self._end(work, outcome)
            case Replay(), Replayed(attempt, str() as log):
                audit = Audit(self._trace, log, (_WHOLE, attempt), is_whole=True, build=work.build)
                self._audits.add((work, outcome), audit, self._makers[work.number])
            case Audit(), Audited(objection):
                self._take_audit(work, objection)
            case _:
                return False
        return True

    def _take_audit(self, audit: Audit, objection: str) -> None:
        checked = self._audits.conclude(audit, is_sound=not objection)
        replay, replayed = checked.answer
        assert isinstance(replay, Replay) and isinstance(replayed, Replayed)
        if not objection:
            self._record(Logged(replay.number, audit.file))
            self._end(replay, replayed)
            return
        reason = checked.dispute(objection)
        logger.warning("job %s: %s", self.job.job, reason)
        self._record(Lost(replay.number, reason))
        for worker in self._audits.newly_at_fault:
            self._record(Discredited(worker))
        if self._audits.disputes_in_a_row >= MOST_DISPUTES:
            self.failure = f"{MOST_DISPUTES} logs in a row failed their check; the last: {reason}"

    def _give_back(self, work: Work, reason: str, was_tried: bool) -> None:
        if isinstance(work, Audit):
            self._audits.give_back(work)
            return
        assert isinstance(work, Replay)
        if was_tried:  # most often the build does not start, and that is an answer
            self._record(
                Ended(work.number, Attempt("inconclusive", "", reason=reason, has_run=False))
            )
        else:
            self._record(Lost(work.number, reason))

    def _apply(self, entry: Entry) -> None:
        match entry:
            case Started(number):
                self._next_number = number + 1
                self._running.add(number)
            case Permitted(number, worker, place):
                self._makers[number] = place or Place(worker, worker)
            case Ended(number, attempt):
                self._running.discard(number)
                self._ended.append(attempt)
            case Lost(number):
                self._running.discard(number)
                self._makers.pop(number, None)
            case Discredited(worker):
                self._audits.discredited |= {worker}

    def _progress(self) -> JobProgress:
        replays = len(self._ended)
        if not self.is_over:
            return JobProgress(self._open_state(), replays=replays)
        hits = sum(each.outcome == "reproduced" for each in self._ended)
        return JobProgress("done", f"reproduced in {hits} of {replays} replays", replays=replays)

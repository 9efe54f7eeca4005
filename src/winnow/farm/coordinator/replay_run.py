"""The run of a job that only replays one trace some times, on one build."""

from winnow.farm.coordinator.runs import LoggedRun, Progress
from winnow.farm.history import Entry
from winnow.farm.jobs import Job
from winnow.farm.messages import Outcome, Place, Replay, Replayed, Work
from winnow.minimize.entries import Ended, Lost, Started
from winnow.replay.attempt import Attempt, Subsequence

# No coordinator reads a trace, so none knows how long its replay may rightly take. This covers the
# installation of a build and a whole night's run. Whoever cannot wait for it cancels the job.
REPLAY_LIMIT_S = 3600.0

_WHOLE = Subsequence(())


class ReplayRun(LoggedRun):
    """A replay that is lost with its worker or its coordinator is made up for by another."""

    def __init__(self, job: Job) -> None:
        super().__init__(job)
        assert job.trace is not None and job.replaying is not None
        self._trace = job.trace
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

    def _wants(self) -> tuple[int, int]:
        missing = self._wanted.times - len(self._ended) - len(self._running)
        if "trace" in self.absences:
            missing = min(missing, int(self._may_try("trace") and not self._running))
        return missing, 0

    def _next_work(self, speculative: bool, place: Place) -> tuple[Work, float] | None:
        if not self._wants()[0]:
            return None
        number = self._next_number
        self._record(Started(number, _WHOLE))
        replay = Replay(self._trace, number, _WHOLE, False, is_whole=True, build=self._wanted.build)
        return replay, REPLAY_LIMIT_S

    def _take_outcome(self, work: Work, outcome: Outcome) -> bool:
        return (
            isinstance(work, Replay) and isinstance(outcome, Replayed) and self._end(work, outcome)
        )

    def _give_back(self, work: Work, reason: str, was_tried: bool) -> None:
        assert isinstance(work, Replay)
        if was_tried:  # most often the build does not start, and that is an answer
            self._record(
                Ended(work.number, Attempt("inconclusive", "", reason=reason, has_run=False))
            )
        else:
            self._record(Lost(work.number, reason))

    def _apply(self, entry: Entry) -> None:
        if isinstance(entry, Started):
            self._next_number = entry.number + 1
            self._running.add(entry.number)
        elif isinstance(entry, Ended | Lost):
            self._running.discard(entry.number)
            self._ended += [entry.attempt] if isinstance(entry, Ended) else []

    def _progress(self) -> Progress:
        replays = len(self._ended)
        if not self.is_over:
            return Progress(self._open_state(), replays=replays)
        hits = sum(each.outcome == "reproduced" for each in self._ended)
        return Progress("done", f"reproduced in {hits} of {replays} replays", replays=replays)

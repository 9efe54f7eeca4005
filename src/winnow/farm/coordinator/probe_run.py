"""A short tenure of a job: a probe, and then back in line, unless it may end as a duplicate."""

from winnow.farm.coordinator.runs import CHORE_LIMIT_S, LoggedRun, Needs, Progress
from winnow.farm.coordinator.screening import Known, ranking_of
from winnow.farm.history import Entry, Outlined, Probed
from winnow.farm.jobs import Job
from winnow.farm.messages import (
    Outcome,
    Place,
    Replay,
    Replayed,
    Survey,
    Surveyed,
    Work,
    unpack_outline,
)
from winnow.minimize.entries import Ended, Lost, Started
from winnow.minimize.probe import Conclusion, Probe
from winnow.replay.attempt import Subsequence


class ProbeRun(LoggedRun):
    """The job stays `queued`: its search has not begun, and a state cannot go back."""

    def __init__(self, job: Job, known: list[Known]) -> None:
        super().__init__(job)
        assert job.trace is not None
        self._trace = job.trace
        self._known = known  # what an earlier probe tried is in the log, and is not run again
        self._probe: Probe | None = None
        self._study: str | None = None

    @property
    def is_over(self) -> bool:
        return self.failure is not None or self._progress().state == "duplicate"

    @property
    def orphans(self) -> list[int]:
        return list(self._probe.ledger.running) if self._probe else []

    def _wants(self) -> tuple[int, int]:
        return int(not self.tasks), 0

    def _next_work(self, speculative: bool, place: Place) -> tuple[Work, float] | None:
        if self._probe is None:
            return Survey(self._trace), CHORE_LIMIT_S
        subsequence = self._next_step()
        if subsequence is None:
            return None
        number = self._probe.ledger.next_number
        self._record(Started(number, subsequence))
        self._record(Probed(number))
        return Replay(
            self._trace, number, subsequence, keep_log=False, study=self._study
        ), CHORE_LIMIT_S

    def _take_outcome(self, work: Work, outcome: Outcome) -> bool:
        match work, outcome:
            case Survey(), Surveyed(outline, timing, study):
                self._record(Outlined(outline, timing, study))
            case Replay(), Replayed():
                if not self._end(work, outcome):
                    return False
            case _:
                return False
        self._next_step()
        return True

    def _give_back(self, work: Work, reason: str, was_tried: bool) -> None:
        if isinstance(work, Replay):
            self._end_unanswered(work, reason, was_tried)

    def _back_off(self, needs: Needs, reason: str, began_s: float, now_s: float) -> None:
        """It is for the job's search to wait for the trace, and to say so."""
        self.ranking = ranking_of(self.job, Conclusion("unread"), self._known)

    def _next_step(self) -> Subsequence | None:
        """None once it has come to a conclusion."""
        assert self._probe is not None
        step = self._probe.next_step([each.cause for each in self._known])
        if isinstance(step, Subsequence):
            return step
        self.ranking = ranking_of(self.job, step, self._known)
        return None

    def _apply(self, entry: Entry) -> None:
        if isinstance(entry, Outlined):
            self._probe = Probe(unpack_outline(entry.outline))
            self._study = entry.study
        elif isinstance(entry, Started | Ended | Lost):
            assert self._probe is not None
            self._probe.record(entry)

    def _progress(self) -> Progress:
        replays = self._probe.ledger.replays if self._probe else None
        like = self.ranking.like if self.ranking and not self.tasks else None
        if like is None or not self.job.may_be_duplicate:
            return Progress(self.job.state, replays=replays)
        reason = (
            f"it fails with the cause of job {like}, and not without it "
            f"(`winnow submit {self._trace[:12]}` minimizes it all the same)"
        )
        return Progress("duplicate", reason, replays=replays, duplicate_of=like)

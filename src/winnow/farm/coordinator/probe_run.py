"""A short tenure of a job for which there is no room: a probe, and then back in line."""

from winnow.farm.coordinator.backlog import Known
from winnow.farm.coordinator.runs import CHORE_LIMIT_S, LoggedRun, Needs, Progress
from winnow.farm.history import Entry, Outlined, Probed
from winnow.farm.jobs import Job, Line, Ranking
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

_RANKINGS: dict[str, tuple[Line, str]] = {
    "duplicate": (
        "duplicate",
        "found that it fails with just the inputs that make job {like} fail",
    ),
    "fails-with-less": ("novel", "found that it fails without a part of the cause of job {like}"),
    "fails-without": ("novel", "found that it fails without any known cause"),
    "alike": ("alike", "could not make it fail by a known cause, but it ends as job {like} does"),
    "unexplained": ("unexplained", "could not make it fail by a known cause"),
    "unread": ("unexplained", "could not read its trace"),
}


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
        return self.failure is not None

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
        self.ranking = self._ranking_of(Conclusion("unread"))

    def _next_step(self) -> Subsequence | None:
        """None once it has come to a conclusion."""
        assert self._probe is not None
        step = self._probe.next_step([each.cause for each in self._known])
        if isinstance(step, Subsequence):
            return step
        self.ranking = self._ranking_of(step)
        return None

    def _ranking_of(self, conclusion: Conclusion) -> Ranking:
        like = None if conclusion.cause is None else self._known[conclusion.cause].job
        line, why = _RANKINGS[conclusion.finding]
        before = self.job.ranking.probed_for if self.job.ranking else ()
        return Ranking(
            line=line,
            why=f"a probe {why.format(like=like)}",
            like=like if line == "duplicate" else None,
            probed_for=tuple(sorted({*before, *(each.identity for each in self._known)})),
        )

    def _apply(self, entry: Entry) -> None:
        if isinstance(entry, Outlined):
            self._probe = Probe(unpack_outline(entry.outline))
            self._study = entry.study
        elif isinstance(entry, Started | Ended | Lost):
            assert self._probe is not None
            self._probe.record(entry)

    def _progress(self) -> Progress:
        return Progress(self.job.state, replays=self._probe.ledger.replays if self._probe else None)

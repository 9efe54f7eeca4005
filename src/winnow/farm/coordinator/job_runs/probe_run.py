"""A short tenure of a job: a probe, and then back in line, unless it may end as a duplicate.

Nobody looks at a duplicate again, so it may not rest on one worker's word. Other machines first
check the logs of the hit, and of the misses after it. They do so at the end and not one by one, so
that the probing worker keeps the trace loaded. If two of them reject a log, the job is searched.
"""

from itertools import dropwhile

from winnow.farm.coordinator.audits import Audits
from winnow.farm.coordinator.census import Census
from winnow.farm.coordinator.job_runs.base import CHORE_LIMIT_S, JobProgress, LoggedRun, Needs
from winnow.farm.coordinator.screening import Known, ranking_of
from winnow.farm.jobs import Job
from winnow.farm.messages import (
    Audit,
    Audited,
    Outcome,
    Place,
    Replay,
    Replayed,
    Survey,
    Surveyed,
    Work,
    unpack_outline,
)
from winnow.farm.records.history import Discredited, Entry, Logged, Outlined, Permitted, Probed
from winnow.minimize.entries import Ended, Lost, Started
from winnow.minimize.probe import Conclusion, Probe
from winnow.replay.attempt import Attempt, Subsequence


class ProbeRun(LoggedRun):
    """The job stays `queued`: its search has not begun, and a state cannot go back."""

    def __init__(self, job: Job, known: list[Known], census: Census) -> None:
        super().__init__(job)
        assert job.trace is not None
        self._trace = job.trace
        self._known = known  # what an earlier probe tried is in the log, and is not run again
        self._probe: Probe | None = None
        self._study: str | None = None
        self._audits = Audits(census)
        self._subsequences: dict[int, Subsequence] = {}  # these four by attempt
        self._makers: dict[int, Place] = {}
        self._logs: dict[int, str] = {}
        self._attempts: dict[int, Attempt] = {}  # the conclusive ones, as they ended
        self._claimed: Conclusion | None = None  # while its logs are checked
        self._unproven: set[int] = set()
        self._disputed: set[int] = set()

    @property
    def is_over(self) -> bool:
        return self.failure is not None or self._progress().state == "duplicate"

    @property
    def orphans(self) -> list[int]:
        return list(self._probe.ledger.running) if self._probe else []

    def _wants(self) -> tuple[int, int]:
        return len(self._audits.waiting) if self._claimed else int(not self.tasks), 0

    def barred(self) -> tuple[frozenset[str], frozenset[str]]:
        return self._audits.barred_from_all([]), frozenset()

    def _next_work(self, speculative: bool, place: Place) -> tuple[Work, float] | None:
        if self._probe is None:
            return Survey(self._trace), CHORE_LIMIT_S
        subsequence = self._next_step()
        if subsequence is None:
            audit = None if self.ranking else self._audits.hand_out(place)
            return (audit, CHORE_LIMIT_S) if audit else None
        number = self._probe.ledger.next_number
        self._record(Started(number, subsequence))
        self._record(Probed(number))
        return Replay(self._trace, number, subsequence, True, self._study), CHORE_LIMIT_S

    def _take_outcome(self, work: Work, outcome: Outcome) -> bool:
        match work, outcome:
            case Survey(), Surveyed(outline, timing, study):
                self._record(Outlined(outline, timing, study))
            case Replay(), Replayed(attempt, log):
                if attempt.outcome != "inconclusive":
                    if log is None:
                        return False
                    self._record(Logged(work.number, log))
                if not self._end(work, outcome):
                    return False
            case Audit(), Audited(objection):
                self._take_audit(work, objection)
            case _:
                return False
        self._next_step()
        return True

    def _take_audit(self, audit: Audit, objection: str) -> None:
        checked = self._audits.conclude(audit, is_sound=not objection)
        assert self._claimed is not None and isinstance(checked.answer[0], Replay)
        number = checked.answer[0].number
        if not objection:
            self._unproven.remove(number)
            if not self._unproven:
                self._conclude(self._claimed)
        elif number not in self._disputed:  # it may be the checker that is at fault
            self._disputed.add(number)
            self._audits.add(checked.answer, audit, checked.maker)
        else:
            self._record(Discredited(checked.maker.worker))  # so the search forgets its answers
            self._conclude(Conclusion("unexplained"))

    def _give_back(self, work: Work, reason: str, was_tried: bool) -> None:
        if isinstance(work, Audit):
            self._audits.give_back(work)
        elif isinstance(work, Replay):
            self._end_unanswered(work, reason, was_tried)

    def _back_off(self, needs: Needs, reason: str, began_s: float, now_s: float) -> None:
        """It is for the job's search to wait for the trace, and to say so."""
        self._conclude(Conclusion("unread"))

    def _next_step(self) -> Subsequence | None:
        """None once it has come to a conclusion."""
        assert self._probe is not None
        if self._claimed:
            return None
        step = self._probe.next_step([each.cause for each in self._known])
        if isinstance(step, Subsequence):
            return step
        grounds = set(dropwhile(lambda number: not self._is_hit(number), self._attempts))
        if step.finding != "duplicate" or not self.job.may_be_duplicate:
            self._have_checked(step, self._spot_checks())
        elif grounds <= self._logs.keys():
            self._have_checked(step, grounds)
        else:  # it rests on replays of a search that was set aside, which keeps few logs
            self._conclude(Conclusion("alike", step.cause))
        return None

    def _is_hit(self, number: int) -> bool:
        return self._attempts[number].outcome == "reproduced"

    def _spot_checks(self) -> set[int]:
        """The job's search builds on these replays: one is checked for each worker."""
        with_logs = sorted(self._attempts.keys() & self._logs.keys(), key=self._is_hit)
        return set({self._makers[number]: number for number in with_logs}.values())  # a hit if any

    def _have_checked(self, conclusion: Conclusion, numbers: set[int]) -> None:
        self._claimed, self._unproven = conclusion, numbers
        if not numbers:
            self._conclude(conclusion)
        for number in sorted(numbers):
            attempt = self._attempts[number]
            subsequence, log = self._subsequences[number], self._logs[number]
            answer = Replay(self._trace, number, subsequence, True), Replayed(attempt, log)
            audit = Audit(self._trace, log, (subsequence, attempt))
            self._audits.add(answer, audit, self._makers[number])

    def _conclude(self, conclusion: Conclusion) -> None:
        self.ranking = ranking_of(self.job, conclusion, self._known)

    def _apply(self, entry: Entry) -> None:
        match entry:
            case Outlined(outline):
                self._probe, self._study = Probe(unpack_outline(outline)), entry.study
            case Started(number, subsequence):
                self._subsequences[number] = subsequence
            case Permitted(number, worker, place):
                self._makers[number] = place or Place(worker, worker)
            case Logged(number, log):
                self._logs[number] = log
            case Ended(number, attempt) if attempt.outcome != "inconclusive":
                self._attempts[number] = attempt
        if isinstance(entry, Started | Ended | Lost):
            assert self._probe is not None
            self._probe.record(entry)

    def _progress(self) -> JobProgress:
        replays = self._probe.ledger.replays if self._probe else None
        like = self.ranking.like if self.ranking and not self.tasks else None
        if like is None or not self.job.may_be_duplicate:
            return JobProgress(self.job.state, replays=replays)
        reason = (
            f"it fails with the cause of job {like}, and not without it "
            f"(`winnow submit {self._trace[:12]}` minimizes it all the same)"
        )
        return JobProgress("duplicate", reason, replays=replays, duplicate_of=like)

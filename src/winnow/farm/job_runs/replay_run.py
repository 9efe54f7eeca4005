"""The run of a job that only replays a trace some times on one build, and perhaps others as often.

The verdicts of `winnow fixed`, `regress` and `bisect` rest on such replays, so they are held to the
same rules as those that certify a minimized trace (see audits.py). Each counts only once another
machine has checked its log, and one machine makes at most two in five of a trace's replays.

A replay in which the controller does not start, or drops its switches, counts against the build.
Its worker has shown that some controller runs there (worker/control.py), but may lack what this one
needs. To make it again elsewhere would let a build pass that fails once in ten times. Nor may the
worker start the build as a control by itself, since every start of it must be in the job's log. So
the answer is *held*, and that same worker is *retried*, in replays that never count:

    each retry fails in that way too, until the worker is a suspect (setbacks.py)  it is dropped
    the worker is lost, which might as well have happened during that replay       it is dropped
    a retry is judged, or a third machine fails too                                it counts
    the farm spoils one retry after another, so that nothing excuses the build     it counts

A pool counts as one machine. Once one such answer has counted, all do. Held answers are in the
job's log, so that a change of coordinator cannot make them vanish.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from winnow.farm.job_runs.audits import Unchecked
from winnow.farm.job_runs.base import CHORE_LIMIT_S, JobProgress, LoggedRun
from winnow.farm.messages import (
    Audit,
    Audited,
    Failed,
    Outcome,
    Place,
    Replay,
    Replayed,
    Task,
    Work,
)
from winnow.farm.model.jobs import Job
from winnow.farm.model.pools import voice_of
from winnow.farm.records.history import Entry, Probed
from winnow.farm.scheduling.census import MACHINES_TO_CERTIFY, Census
from winnow.farm.scheduling.health.setbacks import IN_A_ROW, MOST_SICK_MACHINES, Kind
from winnow.minimize.entries import Ended, Lost, Started
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.outcome import Reason

# No coordinator reads a trace, so none knows how long its replay may rightly take. This covers the
# installation of a build and a whole night's run. Whoever cannot wait for it cancels the job.
REPLAY_LIMIT_S = 3600.0

# A worker that has not come for its retry in this time is taken to be lost.
RETRY_WITHIN_S = 120.0
_MOST_SPOILT_RETRIES = 20

_WHOLE = Subsequence(())


@dataclass
class _Held:
    """The answers that one machine has against the build, while that machine is retried."""

    place: Place
    since_s: float = math.inf  # when the latest replay of its worker ended
    answers: dict[int, Replayed] = field(default_factory=dict)  # by their numbers
    retries: int = 0
    spoilt_retries: int = 0  # these say nothing of whether the build runs there


def _is_spoilt_by_the_farm(outcome: Outcome) -> bool:
    if isinstance(outcome, Replayed):
        return outcome.attempt.outcome == "inconclusive" and not outcome.attempt.is_unknown
    return isinstance(outcome, Failed) and outcome.blame != "task" and not outcome.is_failed_start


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
        # By trace: its replays that are running or have counted. The log names all but the first.
        self._numbers: dict[str, set[int]] = {
            it: set() for it in (self._trace, *self._wanted.others)
        }
        self._times_each = self._wanted.times // len(self._numbers)
        self._ended: dict[int, Attempt] = {}  # the answers that count, by their numbers
        self._held: dict[str, _Held] = {}  # by machine
        self._retries: dict[int, Place] = {}  # those that are running, by their numbers
        self._doubted: set[str] = set()  # the voices that have ever had an answer held
        self._judging: set[Place] = set()  # the workers whose replays have come to a verdict

    @property
    def is_over(self) -> bool:
        return self.failure is not None or len(self._ended) >= self._wanted.times

    @property
    def _is_build_blamed(self) -> bool:
        return any(it.outcome == "inconclusive" and it.is_unknown for it in self._ended.values())

    @property
    def orphans(self) -> list[int]:
        return sorted(self._running.difference(*(it.answers for it in self._held.values())))

    @property
    def _missing(self) -> int:
        """How many more replays may start. While the trace cannot be read, one at a time tries."""
        missing = self._wanted.times - len(self._ended) - len(self._running - self._retries.keys())
        missing = max(missing, 0)  # an earlier coordinator's retry looks like any other replay
        if "trace" in self.absences:
            return min(missing, int(self._may_try("trace") and not self.tasks))
        return missing

    def _wants(self) -> tuple[int, int]:
        others = len(self._audits.waiting) + len(self._to_retry)
        return self._missing + others * self._may_try("trace"), 0

    @property
    def _to_retry(self) -> list[Place]:
        return [it.place for it in self._held.values() if it.place not in self._retries.values()]

    def needs_just(self, place: Place) -> bool:
        return place in self._to_retry

    def _is_suspect(self, kind: Kind, place: Place) -> bool:
        is_explained = kind == "replay" and self._is_build_blamed and place.voice in self._doubted
        return not is_explained and super()._is_suspect(kind, place)

    def _bars_of_other_tasks(self) -> list[frozenset[str]]:
        bars = [barred for _, barred in self._due_traces()]
        return [*bars, *map(self._census.all_but, self._to_retry)]

    def _due_traces(self) -> Iterator[tuple[str, frozenset[str]]]:
        """The traces that lack replays, each with those who may not make them. It ends with the
        first that has had none, since anyone may make that.
        """
        for trace, numbers in self._numbers.items() if self._missing else ():
            if len(numbers - self._retries.keys()) < self._times_each:
                makers = (self._makers[each] for each in numbers if each in self._makers)
                yield trace, self._audits.barred_from_batch(makers, self._times_each)
                if not numbers:
                    return

    def _next_work(self, speculative: bool, place: Place) -> tuple[Work, float] | None:
        number = self._next_number
        open_to_it = (trace for trace, barred in self._due_traces() if not place.is_among(barred))
        if place in self._to_retry:
            held = self._held[place.machine].answers.keys()
            trace = next(it for it, numbers in self._numbers.items() if numbers & held)
            self._retries[number] = place
        elif audit := self._audits.hand_out(place):
            return audit, CHORE_LIMIT_S
        elif not (trace := next(open_to_it, "")):
            return None
        self._record(Started(number, _WHOLE, kind="" if trace == self._trace else trace))
        replay = Replay(trace, number, _WHOLE, keep_log=True, is_whole=True)
        replay = replace(replay, build=self._wanted.build, real_time=self._wanted.real_time)
        return replace(replay, keeps_evidence=self._wanted.keeps_evidence), REPLAY_LIMIT_S

    def finish(self, task: Task, outcome: Outcome, began_s: float, now_s: float) -> None:
        """Counts the retries that were made. One that was stopped or lacked a file was not."""
        place = self._retries.get(task.work.number) if isinstance(task.work, Replay) else None
        lacked_a_file = isinstance(outcome, Failed) and outcome.blame == "blob"
        if place and place.machine in self._held and not lacked_a_file:
            held, is_spoilt = self._held[place.machine], _is_spoilt_by_the_farm(outcome)
            held.retries += not is_spoilt
            held.spoilt_retries += is_spoilt
        super().finish(task, outcome, began_s, now_s)

    def _take_outcome(self, work: Work, outcome: Outcome) -> bool:
        match work, outcome:
            case Replay(), Replayed(attempt) if work.number in self._retries:
                self._end_retry(work, is_judged=attempt.outcome != "inconclusive")
            case Replay(), Replayed(attempt) if attempt.outcome == "inconclusive":
                self._take_unjudged(work, replace(outcome, log=None))  # nobody has checked the log
            case Replay(), Replayed(attempt, str() as log):
                self._judging.add(self._makers[work.number])
                audit = Audit(
                    work.trace,
                    log,
                    (_WHOLE, attempt),
                    is_whole=True,
                    build=work.build,
                    real_time=self._wanted.real_time,
                    keeps_evidence=work.keeps_evidence,
                )
                self._audits.add((work, outcome), audit, self._makers[work.number])
            case _:
                return False
        return True

    def _take_audit(self, checked: Unchecked, verdict: Audited) -> None:
        replay, replayed = checked.answer
        assert isinstance(replay, Replay) and isinstance(replayed, Replayed)
        self._discredit_faulty_workers()
        self._forget_doubtful_answers()
        if verdict.objection:
            self._record(Lost(replay.number, verdict.objection))
        elif not self._discards(replay):
            self._end(replay, replayed)

    def _forget_doubtful_answers(self) -> None:
        """Has the replays of a machine that was outvoted or revoked made again by others."""
        held = (number for each in self._held.values() for number in each.answers)
        for number in [*self._ended, *held]:
            if number in self._makers and self._audits.disbelieves(self._makers[number]):
                self._record(Lost(number, "its worker was found to be faulty"))

    def _give_back(self, work: Work, reason: str, was_tried: bool) -> None:
        assert isinstance(work, Replay)
        # If it was tried, most likely the build does not start, and that is an answer too.
        attempt = Attempt(
            "inconclusive", "", reason=reason, has_run=False, cause=Reason.FAILED_START
        )
        if work.number in self._retries:
            self._end_retry(work, is_judged=False)
        elif was_tried:
            self._take_unjudged(work, Replayed(attempt))
        else:
            self._record(Lost(work.number, reason))

    def _take_unjudged(self, replay: Replay, replayed: Replayed) -> None:
        if replayed.attempt.is_unknown and self._may_spare(self._makers[replay.number]):
            self._record(Probed(replay.number, replayed))
        else:
            self._end(replay, replayed)

    def _may_spare(self, place: Place) -> bool:
        """Whether that worker's machine may be sick, so that others should make its replays.

        If too few others are there, the job waits for more, unless the farm trusts one machine.
        """
        doubted = self._doubted | {place.voice}
        others = {*map(voice_of, self._census.machines)} - doubted
        has_enough = len(others) >= min(self._wanted.times, MACHINES_TO_CERTIFY)
        is_dispensable = has_enough or not self._census.trusts_one_machine
        is_among_few = len(doubted) <= MOST_SICK_MACHINES and not self._is_build_blamed
        return place.machine in self._held or (is_dispensable and is_among_few)

    def _end_retry(self, replay: Replay, is_judged: bool) -> None:
        place = self._retries.pop(replay.number)
        if is_judged:
            self._judging.add(place)
        if held := self._held.get(place.machine):
            held.since_s = self._now_s
        self._record(Lost(replay.number, "it only tested whether its machine is sick"))

    def tell_time(self, now_s: float) -> None:
        super().tell_time(now_s)
        if not self.is_over:
            self._forget_doubtful_answers()
        for held in list(self._held.values()):
            # While no worker is at work, as in an outage of the stores, this one is not missed.
            held.since_s = min(held.since_s, now_s) if self._census.machines else now_s
            keeps_failing = held.retries + len(held.answers) >= IN_A_ROW
            is_away = held.place in self._to_retry and now_s - held.since_s > RETRY_WITHIN_S
            if self._is_build_blamed or held.place in self._judging:
                self._count(held)
            elif keeps_failing and self.health.is_suspect("replay", held.place):
                self._drop(held, "keeps failing")
            elif held.retries > IN_A_ROW or held.spoilt_retries > _MOST_SPOILT_RETRIES:
                self._count(held)
            elif is_away:
                self._drop(held, "was lost before it could be tested")

    def _drop(self, held: _Held, why: str) -> None:
        for number, replayed in list(held.answers.items()):
            self._record(Lost(number, f"{held.place.machine} {why}: {replayed.attempt.reason}"))

    def _count(self, held: _Held) -> None:
        for number, replayed in list(held.answers.items()):
            self._end(Replay(self._trace, number, _WHOLE, keep_log=True), replayed)

    def _apply(self, entry: Entry) -> None:
        super()._apply(entry)
        match entry:
            case Started(number):
                self._next_number = number + 1
                self._running.add(number)
                self._numbers[entry.kind or self._trace].add(number)
            case Probed(number, Replayed() as answer):
                place = self._makers[number]
                self._held.setdefault(place.machine, _Held(place)).answers[number] = answer
                self._doubted.add(place.voice)
            case Ended(number, attempt):
                self._close(number)
                self._ended[number] = attempt
                if attempt.outcome != "inconclusive" and number in self._makers:
                    self._judging.add(self._makers[number])
            case Lost(number):  # it no longer counts against its machine's two in five
                self._close(number)
                self._makers.pop(number, None)
                self._ended.pop(number, None)
                for numbers in self._numbers.values():
                    numbers.discard(number)

    def _close(self, number: int) -> None:
        self._running.discard(number)
        for held in self._held.values():
            held.answers.pop(number, None)
        self._held = {machine: held for machine, held in self._held.items() if held.answers}

    def _progress(self) -> JobProgress:
        replays = len(self._ended)
        if not self.is_over:
            return JobProgress(self._open_state(), replays=replays)
        hits = sum(each.outcome == "reproduced" for each in self._ended.values())
        return JobProgress("done", f"reproduced in {hits} of {replays} replays", replays=replays)

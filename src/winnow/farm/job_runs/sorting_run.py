"""A minimization, with the experiments that decide under which bug its result is listed.

In a second search, the first one's mistake is ruled out (bugs/second_search.py). And before a
result founds an entry, the job tries to walk it to a plainer pattern (bugs/walking.py). A walk's
replays are logged like the search's, so that another coordinator can carry on with it. Their logs
are not checked. Instead it takes two machines to witness each step that could join two entries.
"""

from collections import Counter
from collections.abc import Callable

from msgspec.structs import replace

from winnow.diagnosis.pattern import pattern_of_result, usual_diagnosis
from winnow.farm.bugs.second_search import as_it_counts_in
from winnow.farm.bugs.walking import ResultWalk
from winnow.farm.job_runs.base import JobProgress
from winnow.farm.job_runs.minimize_run import MinimizeRun
from winnow.farm.messages import Place, Replay, Replayed, Work
from winnow.farm.model.jobs import Job
from winnow.farm.scheduling.census import Census
from winnow.minimize.entries import Ended, Entry, Lost, Started
from winnow.minimize.search import Limits
from winnow.replay.attempt import Subsequence

_WALK = "walk"  # the `kind` of its replays in the job's log
# A step may take this long, and so many times as long as a replay of the result besides.
_STEP_LIMIT_S, _STEP_LIMIT_IN_REPLAYS = 60.0, 5


class SortingRun(MinimizeRun):
    def __init__(
        self, job: Job, limits: Limits, census: Census, is_listed: Callable[[str], bool]
    ) -> None:
        """`is_listed` says whether a pattern has an entry. A result with such a one is not walked,
        so that it stays under whatever users have decided about that entry.
        """
        super().__init__(job, limits, census)
        self._is_listed = is_listed
        self._walk: ResultWalk | None = None
        self._step_limit_s = _STEP_LIMIT_S
        self._steps: dict[int, Subsequence] = {}  # those that are running, by their numbers
        self._steps_begun = self._steps_ended = 0

    @property
    def is_over(self) -> bool:
        return super().is_over and not self._is_walking

    @property
    def orphans(self) -> list[int]:
        return [*super().orphans, *self._steps]

    @property
    def _is_walking(self) -> bool:
        walk = self._walk_if_due()
        return walk is not None and self.failure is None and bool(self._steps or walk.wanted())

    def _walk_if_due(self) -> ResultWalk | None:
        """The walk from the final result, once that has been published."""
        search = self._search
        if not (search and search.ledger.finished and self._published) or self._to_publish:
            return None
        best = self._published[0]
        if self._walk is None:
            by_diagnosis = {each.attempt.diagnosis: each.attempt for each in best.attempts}
            hit = by_diagnosis[usual_diagnosis(each.attempt.diagnosis for each in best.attempts)]
            self._walk = ResultWalk(best.subsequence, hit)
            if not self._steps_begun and self._walk.wanted() and self._is_listed(best.pattern):
                self._walk.give_up()
            self._step_limit_s += _STEP_LIMIT_IN_REPLAYS * hit.seconds * best.subsequence.repeat
        return self._walk

    def _due_steps(self) -> list[tuple[Subsequence, frozenset[str]]]:
        """The replays that the walk wants to begin, each with the machines that may not make it."""
        if (walk := self._walk_if_due()) is None or not self._may_try("trace"):
            return []
        due = walk.wanted() - Counter(self._steps.values())
        return [(step, walk.heard_on(step)) for step in due.elements()]

    def _wants(self) -> tuple[int, int]:
        return (len(self._due_steps()), 0) if self._is_walking else super()._wants()

    def _bars_of_other_tasks(self) -> list[frozenset[str]]:
        return [barred for _, barred in self._due_steps()] or super()._bars_of_other_tasks()

    def _next_work(self, speculative: bool, place: Place) -> tuple[Work, float] | None:
        if self._search is None or not self._is_walking:
            return super()._next_work(speculative, place)
        for step, barred in self._due_steps():
            if not place.is_among(barred):
                number = self._search.ledger.next_number + self._steps_begun
                self._record(Started(number, step, kind=_WALK))
                return Replay(self._trace, number, step, False, self._study), self._step_limit_s
        return None

    def _count_attempt(self, replay: Replay, replayed: Replayed) -> bool:
        """A certificate's replays must stay as their logs have them."""
        if replay.number not in self._in_batches and replay.number not in self._steps:
            replayed = replace(replayed, attempt=as_it_counts_in(self.job, replayed.attempt))
        return super()._count_attempt(replay, replayed)

    def _tell_the_search(self, entry: Entry) -> None:
        match entry:
            case Started(number, step) if entry.kind == _WALK:
                self._steps[number] = step
                self._steps_begun += 1
            case Lost(number) if number in self._steps:
                del self._steps[number]
            case Ended(number, attempt) if number in self._steps:
                step, maker = self._steps.pop(number), self._makers.get(number)
                self._steps_ended += 1
                witness = f"#{number}" if self._census.trusts_one_machine else maker and maker.voice
                if walk := self._walk_if_due():
                    walk.record(step, attempt, witness or "")  # with none, it never ran
            case _:
                super()._tell_the_search(entry)

    def progress(self) -> JobProgress:
        """A walk that cannot be made fails no job. The result then keeps its own pattern."""
        return self._progress() if self.failure and self._steps_begun else super().progress()

    def _progress(self) -> JobProgress:
        progress, walk = super()._progress(), self._walk_if_due()
        if progress.diagnosis is None or progress.shape is None:
            return progress
        pattern = (walk and walk.pattern) or pattern_of_result(progress.diagnosis, progress.shape)
        replays = (progress.replays or 0) + self._steps_ended
        progress = replace(progress, pattern=pattern, replays=replays)
        return replace(progress, state="running") if self._is_walking else progress

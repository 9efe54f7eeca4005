"""A minimization, with the experiments that decide under which bug its result is listed.

The search of a failure that the fuzzer found ends as soon as it matches a known result
(bugs/matching.py). In a second search, the first one's mistake is ruled out
(bugs/second_search.py). And before a result is listed, the job looks for a known bug in its parts
(bugs/dissecting.py), tries to walk it to a plainer pattern (bugs/walking.py), and looks for its kin
(bugs/known_results.py).

The replays of those two experiments, their *steps*, are logged like the search's, so that another
coordinator can carry on with them. Their logs are not checked. Instead it takes two machines to
witness a match, and each step that could join two entries.
"""

from collections import Counter

from msgspec.structs import replace

from winnow.diagnosis.pattern import pattern_of_result, usual_diagnosis
from winnow.diagnosis.record import difference
from winnow.farm.bugs.dissecting import Dissection
from winnow.farm.bugs.known_results import KnownResults
from winnow.farm.bugs.matching import FailingParts, ResultMatch
from winnow.farm.bugs.second_search import as_it_counts_in
from winnow.farm.bugs.walking import ResultWalk
from winnow.farm.job_runs.base import JobProgress
from winnow.farm.job_runs.minimize_run import MinimizeRun
from winnow.farm.messages import Place, Replay, Replayed, Work
from winnow.farm.model.jobs import Job
from winnow.farm.scheduling.census import Census
from winnow.minimize.entries import Ended, Entry, Lost, Started
from winnow.minimize.scheduler import Ask
from winnow.minimize.search import Limits
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.words import counted

_WALK = "walk"  # the `kind` of a step in the job's log
# A step may take this long, and so many times as long as a replay of the result besides.
_STEP_LIMIT_S, _STEP_LIMIT_IN_REPLAYS = 60.0, 5


class SortingRun(MinimizeRun):
    def __init__(self, job: Job, limits: Limits, census: Census, known: KnownResults) -> None:
        super().__init__(job, replace(limits, known_triggers=known.triggers_to_try(job)), census)
        self._known = known
        self._parts = FailingParts()
        self._played: dict[int, Subsequence] = {}  # the search's running replays, by number
        self._match: ResultMatch | None = None  # the search waits while that is not confirmed
        self._experiments: tuple[Dissection, ResultWalk] | None = None
        self._step_limit_s = _STEP_LIMIT_S
        self._steps: dict[int, Subsequence] = {}  # those that are running, by their numbers
        self._steps_begun = self._steps_ended = 0

    @property
    def is_over(self) -> bool:
        return self._is_matched or (super().is_over and not self._is_experimenting)

    @property
    def has_news(self) -> bool:
        return self._is_matched or super().has_news

    @property
    def _is_matched(self) -> bool:
        return self._match is not None and self._match.is_confirmed

    def plan(self, slots: int, now_s: float, strain: float) -> list[int]:
        self._discredit_faulty_workers()
        self._look_for_a_match()
        if self._match is None:
            return super().plan(slots, now_s, strain)
        part, seconds = self._match.part, self._match.hits[0].seconds
        ask = Ask(part, False, False, seconds, _STEP_LIMIT_S + _STEP_LIMIT_IN_REPLAYS * seconds)
        is_due = not self._is_matched and part not in self._played.values()
        self._ask_only_for([ask] * is_due, slots, now_s)
        return []

    def _look_for_a_match(self) -> None:
        search, faulty = self._search, self._audits.discredited
        self._parts.forget(lambda number: self._makers[number].is_among(faulty))
        if self._is_matched or search is None:
            return
        self._match = None
        if self._certificates or not self.job.needs_no_search:
            return
        kinds = {each.number: each.kind for each in search.outline.inputs}
        recorded = search.outline.diagnosis or self.job.first_guess
        matches = [
            match
            for match in self._parts.matches(self._known.by_trigger(self.job), kinds)
            if match.is_confirmed or search.ledger.may_start(match.part, in_batch=False)
            if not (recorded and difference(recorded, match.hits[0].diagnosis))
            if not search.may_have_slipped(match.part)
        ]
        self._match = max(matches, key=lambda each: each.is_confirmed, default=None)

    def _barred_from(self, ask: Ask) -> frozenset[str]:
        if self._match and ask.subsequence == self._match.part and not ask.in_batch:
            return frozenset(each.witness for each in self._match.hits)
        return super()._barred_from(ask)

    @property
    def orphans(self) -> list[int]:
        return [*super().orphans, *self._steps]

    @property
    def _is_experimenting(self) -> bool:
        return self.failure is None and bool(self._steps or self._wanted_steps())

    def _experiments_if_due(self) -> tuple[Dissection, ResultWalk] | None:
        """Those on the final result, once that has been published."""
        search = self._search
        if not (search and search.ledger.finished and self._published) or self._to_publish:
            return None
        best = self._published[0]
        if self._experiments is None:
            by_diagnosis = {each.attempt.diagnosis: each.attempt for each in best.attempts}
            hit = by_diagnosis[usual_diagnosis(each.attempt.diagnosis for each in best.attempts)]
            inputs = {each.number: each for each in search.outline.inputs}
            known = self._known.of_project(self.job)
            dissection = Dissection(best.subsequence, hit, inputs, known, self._parts)
            for part in dissection.parts:
                if (standing := search.ledger.standings.get(part)) and standing.verdict:
                    dissection.give_up(part)  # no replay may follow a verdict
            walk = ResultWalk(best.subsequence, hit)
            # A result whose pattern has an entry stays under what users have decided about that.
            is_listed = self._known.is_listed(self.job, best.pattern)
            if not self._steps_begun and walk.wanted() and is_listed:
                walk.give_up()
            self._experiments = dissection, walk
            self._step_limit_s += _STEP_LIMIT_IN_REPLAYS * hit.seconds * best.subsequence.repeat
        return self._experiments

    def _wanted_steps(self) -> list[tuple[Subsequence, frozenset[str]]]:
        """The replays that the experiments lack, each with the machines that may not make it."""
        for experiment in self._experiments_if_due() or ():
            if wanted := experiment.wanted():
                due = wanted - Counter(self._steps.values())
                return [(step, experiment.heard_on(step)) for step in due.elements()]
        return []

    def _due_steps(self) -> list[tuple[Subsequence, frozenset[str]]]:
        return self._wanted_steps() if self._may_try("trace") else []

    def _wants(self) -> tuple[int, int]:
        return (len(self._due_steps()), 0) if self._is_experimenting else super()._wants()

    def _bars_of_other_tasks(self) -> list[frozenset[str]]:
        if self._match:
            return [*map(self._barred_from, self._asks[False])]
        return [barred for _, barred in self._due_steps()] or super()._bars_of_other_tasks()

    def _next_work(self, speculative: bool, place: Place) -> tuple[Work, float] | None:
        if self._search is None or not self._is_experimenting:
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
                self._note_step(number, attempt)
            case _:
                super()._tell_the_search(entry)
                self._note_part(entry)

    def _note_step(self, number: int, attempt: Attempt) -> None:
        step, witness = self._steps.pop(number), self._witness_of(number)
        self._steps_ended += 1
        if experiments := self._experiments_if_due():
            dissection, walk = experiments
            if step in dissection.parts:
                dissection.record(number, step, attempt, witness)
            else:
                walk.record(step, attempt, witness)

    def _note_part(self, entry: Entry) -> None:
        match entry:
            case Started(number, part):
                self._played[number] = part
            case Lost(number):
                self._played.pop(number, None)
            case Ended(number, attempt):
                part = self._played.pop(number)
                self._parts.record(number, part, attempt, self._witness_of(number))

    def _witness_of(self, number: int) -> str:
        """It is empty for a replay that never ran."""
        if (maker := self._makers.get(number)) is None:
            return ""
        return f"#{number}" if self._census.trusts_one_machine else maker.voice

    def progress(self) -> JobProgress:
        """A step that cannot be made fails no job. The result then keeps its own pattern."""
        return self._progress() if self.failure and self._steps_begun else super().progress()

    def _progress(self) -> JobProgress:
        progress = super()._progress()
        if self._match and self._is_matched:
            return _as_a_duplicate(progress, self._match, self._trace)
        found, road = progress.diagnosis, progress.shape
        if found is None or road is None or self._published is None:
            return progress
        pattern = None
        if experiments := self._experiments_if_due():
            dissection, walk = experiments
            pattern = self._known.the_entry_of(self.job, dissection.shown()) or walk.pattern
        if not pattern and progress.state == "done":
            pattern = self._known.entry_for(self.job, found, road)
        pattern = pattern or pattern_of_result(found, road)
        replays = (progress.replays or 0) + self._steps_ended
        progress = replace(progress, pattern=pattern, replays=replays)
        return replace(progress, state="running") if self._is_experimenting else progress


def _as_a_duplicate(progress: JobProgress, match: ResultMatch, trace: str) -> JobProgress:
    known = match.known
    reason = (
        f"{counted(len(known.trigger), 'input')} of its trace, like those of the result of job "
        f"{known.job}, showed that result's mistake twice (`winnow submit {trace[:12]}` minimizes "
        "it all the same)"
    )
    return replace(
        progress,
        state="duplicate",
        reason=reason,
        duplicate_of=known.job,
        diagnosis=match.hits[0].diagnosis,
        needed_kinds=known.trigger,
    )

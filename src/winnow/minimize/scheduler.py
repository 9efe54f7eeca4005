"""Spends a search's slots on what the passes propose. No other code counts replays or slots.

A pass says what to try, and how likely that is to work. The scheduler revises that chance by what
the candidate's replays have shown, and drops the proposal once it is next to nothing. For a bug
that comes nine times in ten, and a proposal to leave one input out:

    misses   0     1       2
    chance   8%    0.9%    0.1%: the input is needed

For a bug that comes every other time, the same proposal gets five tries.

Passes get their slots in order. Work on a lead is lost if an earlier pass replaces that lead, so a
pass runs only while the lead is likely to outlast all that was proposed before.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

from msgspec import Struct

from winnow.minimize.entries import Started
from winnow.minimize.evidence.acceptance import TRIES_TO_MEASURE
from winnow.minimize.evidence.rates import BEST_RATE, DEPENDABLE, Standard, rate_of
from winnow.minimize.evidence.trials import MOST_TRIES, Trial
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Subsequence

# Beyond this many replays at once, each tells less than the one before.
NEEDED_WIDTH = 12
_LEAST_CHANCE = 0.005
_LIKELY = 0.4
# A candidate that has hit, but is still unlikely to be accepted, gets so many more tries at a time.
FEW_TRIES = 3
# A remedy is followed up if it may raise the rate by this much, or make the lead dependable.
_WORTHWHILE_RISE = 0.5


class Proposal(NamedTuple):
    candidate: Subsequence
    chance: float  # that it will replace the lead, before any replay of it
    is_remedy: bool = False  # it has to be more dependable than the lead, and need not be simpler
    tries: int | None = None  # for a measurement: so many in all, whatever their outcomes


Pass = Callable[[Workbench, Trial], Iterable[Proposal]]


class Ask(Struct, frozen=True):
    subsequence: Subsequence
    in_batch: bool  # one of a certificate's five
    speculative: bool  # worth a slot only if nobody else needs it
    cost_s: float  # an estimate
    limit_s: float = 600.0  # after this long, it is taken to hang
    keep_log: bool = False  # always, in a batch

    def started(self, number: int) -> Started:
        return Started(number, self.subsequence, self.in_batch, self.keep_log)


class _Question(NamedTuple):
    """A proposal that is still open."""

    trial: Trial
    chance: float
    first: int  # how many more replays it should have now
    at_most: int  # and how many, if the lead is likely to stay for as long as they take


class ReplayScheduler:
    """For one plan."""

    def __init__(self, bench: Workbench, free_slots: int) -> None:
        self.asks: list[Ask] = []
        self._bench = bench
        self._free_slots = free_slots
        self._asked: Counter[Subsequence] = Counter()

    def run(self, passes: Sequence[tuple[str, Pass]], lead: Trial) -> str | None:
        """Gives what the first pass with an open question is doing; None if there is none."""
        doing, lead_stays = None, 1.0
        repeats: list[_Question] = []
        for words, propose in passes:
            for question in self._questions(propose(self._bench, lead), lead):
                doing = doing or words
                self.want(question.trial, question.first)
                if self._free_slots <= 0:
                    return doing
                lead_stays *= 1 - question.chance
                repeats.append(question)
            if lead_stays < _LIKELY:
                break
            while repeats:
                question = repeats.pop(0)
                self.want(question.trial, question.at_most)
        return doing

    def want(self, trial: Trial, count: int, keep_log: bool = False) -> None:
        """Sees to it that so many replays of it are running."""
        lacking = count - trial.running - self._asked[trial.subsequence]
        # If a lead is never certified, a hit's log is all that there is to show.
        has_log = any(each.outcome == "reproduced" for each in trial.logged.values())
        self._add(trial, lacking, False, keep_log or (trial.hits > 0 and not has_log))

    def want_batch(self, trial: Trial, places: int) -> None:
        if not any(ask.in_batch and ask.subsequence == trial.subsequence for ask in self.asks):
            self._add(trial, places, in_batch=True, keep_log=True)

    def _add(self, trial: Trial, count: int, in_batch: bool, keep_log: bool) -> None:
        candidate, pacing = trial.subsequence, self._bench.pacing
        for _ in range(min(count, self._free_slots)):
            is_wide = len(self._bench.evidence.running) + len(self.asks) >= NEEDED_WIDTH
            is_speculative = is_wide and not (trial.hits or keep_log)
            cost_s = pacing.length_s(candidate) if in_batch else pacing.cost_s(candidate)
            limit_s = pacing.limit_s(candidate)
            self.asks.append(Ask(candidate, in_batch, is_speculative, cost_s, limit_s, keep_log))
            self._asked[candidate] += 1
            self._free_slots -= 1

    def _questions(self, proposals: Iterable[Proposal], lead: Trial) -> Iterator[_Question]:
        seen = set()
        for proposal in proposals:
            trial = self._bench.evidence.trial(proposal.candidate)
            if trial.is_spent or proposal.candidate in seen:
                continue
            seen.add(proposal.candidate)
            if proposal.tries is None:
                question = self._weigh(proposal, trial, lead)
            else:
                lacking = min(proposal.tries, MOST_TRIES) - trial.tries
                question = _Question(trial, proposal.chance, lacking, lacking)
            if question and question.at_most > 0:
                yield question

    def _weigh(self, proposal: Proposal, trial: Trial, lead: Trial) -> _Question | None:
        acceptance = self._bench.acceptance
        if trial is lead or acceptance.is_barred(trial):
            return None
        if proposal.is_remedy:
            rate = rate_of([lead])
            good = min(rate + _WORTHWHILE_RISE, BEST_RATE)
            standard = Standard(good, bad=min(rate, 0.85 * good))
        elif trial.size < lead.size:
            standard = acceptance.standard_for(trial)
        else:
            return None
        misses = trial.misses + self._misses_of_kin(trial, lead)
        chance = standard.chance(proposal.chance, trial.hits, misses)
        if chance < _LEAST_CHANCE:
            return None
        if trial.hits:
            lacking = _tries_to_accept(proposal, trial, standard) - trial.tries
            count = lacking if chance >= _LIKELY else min(lacking, FEW_TRIES)
            return _Question(trial, chance, count, count)
        odds = chance / (1 - chance)
        to_give_up = math.ceil(math.log(odds / _LEAST_CHANCE) / standard.blame(0, 1))
        return _Question(trial, chance, 1, min(to_give_up, MOST_TRIES - trial.tries))

    def _misses_of_kin(self, trial: Trial, lead: Trial) -> int:
        """Others that lacked the same inputs or switches, and no more, speak against it too."""
        if trial.faults == lead.faults and trial.size.switches == lead.size.switches:
            return 0
        evidence = self._bench.evidence

        def misses_among(trials: list[Trial]) -> int:
            as_slow = (each for each in trials if each.size.gaps_s >= trial.size.gaps_s)
            alike = (each for each in as_slow if each is not trial and each.has_setting_of(trial))
            return sum(each.misses for each in alike if not each.hits)

        # A miss from before the lead's faults were rewritten counts once at most.
        inputs, rewrites = trial.faults
        is_cut = rewrites and trial.size.inputs < lead.size.inputs
        as_recorded = misses_among(evidence.with_faults((inputs, ()))) if is_cut else 0
        return misses_among(evidence.kin(trial)) + min(as_recorded, 1)


def _tries_to_accept(proposal: Proposal, trial: Trial, standard: Standard) -> int:
    if proposal.is_remedy:
        return TRIES_TO_MEASURE
    # One that has not missed may be the last lead, which needs all these replays anyway.
    for_a_result = 0 if trial.misses else DEPENDABLE.tries_to_trust(trial)
    return min(max(standard.tries_to_trust(trial), for_a_result), MOST_TRIES)

"""Shrinks a lead's orderings, its gaps among them, to those that the race needs.

Without an ordering that it needs, a race is left to chance, and still hits now and then. Once that
has been seen, a candidate must be trusted before more is cut from it. One that misses where
the lead did not is given up.
"""

import math
from collections import Counter

from msgspec.structs import replace

from winnow.minimize.cutting.cutter import ask_for_cuts, cutter_of_singles
from winnow.minimize.evidence.agenda import Agenda
from winnow.minimize.evidence.leads import may_have_batch
from winnow.minimize.evidence.rates import (
    DEPENDABLE,
    FLAWLESS,
    Standard,
    measured_rate,
    proven_rate,
)
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.passes.workbench import Workbench
from winnow.replay.attempt import Gap, Subsequence
from winnow.replay.graph import Edge, sorted_edges

Kept = frozenset[Edge | Gap]

# How many orderings are expected to be needed, by whether they were aimed and ever made any wait.
_EXPECTED = {(True, True): 1.5, (True, False): 0.2, (False, True): 1.0, (False, False): 0.2}
# A reader can take in this many, so fewer replays are spent on going below it.
_FEW_ORDERINGS = 4
_MOST_REPLAYS_FOR_FEW, _MOST_REPLAYS = 130, 260
# After so many replays, an ordering that is at all in doubt stays, and the rest go at once.
_REPLAYS_TO_SETTLE, _IN_DOUBT_AT = 200, 0.1
# Below this rate, no loss of an ordering could be seen.
_LEAST_RATE = 0.4
_NEIGHBOURS = 3
# Most races need one ordering, so up to this many of the likeliest are each tried alone.
_MOST_ALONE = 6
_AT_ONCE_IF_SHAKY = 8
_SLOW_IN_EMPTY_REPLAYS = 1.4
_MOST_EARLY_MISSES = 2


def ask_for_no_orderings(bench: Workbench, lead: Trial, agenda: Agenda) -> bool:
    """Tried early if replays are slow. Many a bug is no race, and needs none of the time either."""
    is_slow = bench.cost_s(lead) > _SLOW_IN_EMPTY_REPLAYS * bench.timeline.empty_hit_s
    unordered = (each for each in bench.evidence.input_trials if not each.size.is_ordered)
    misses = sum(each.misses for each in unordered if each.inputs >= lead.inputs)
    leads = bench.evidence.leads
    is_steady = not any(each.misses for each in leads) or DEPENDABLE.trusts(lead)
    if not (is_slow and is_steady and lead.size.is_ordered) or misses >= _MOST_EARLY_MISSES:
        return False
    return agenda.want(bench.trial(replace(lead.subsequence, orderings=(), added=())), 1)


class OrderingPass:
    def __init__(self, bench: Workbench, full: Trial) -> None:
        """`full` is the lead, with all its orderings."""
        self._bench = bench
        self._full = full
        self._all: Kept = frozenset((*(full.orderings or ()), *full.subsequence.gaps))
        self.standard = _standard_of(full, bench.evidence.leads)
        self._is_shaky = self.standard not in (FLAWLESS, DEPENDABLE)
        self._trials = [
            (kept, trial)
            for trial in (*bench.evidence.narrowed_trials, *bench.evidence.input_trials)
            if trial is not full and (trial.subsequence.orderings or not trial.size.is_ordered)
            if _has_same_setting(trial.subsequence, full.subsequence)
            if (kept := _kept_by(trial.subsequence)) <= self._all
        ]
        self._is_left_to_chance = any(trial.hits and trial.misses for _, trial in self._trials)
        self._failed = [kept for kept, trial in self._trials if trial.verdict == "flaky"]
        standing = [
            (kept, trial)
            for kept, trial in self._trials
            if trial.hits and trial.size.is_ordered and not self._falls_short(trial)
            if may_have_batch(trial, bench.evidence)
            if trial.has_batch or not (self._is_left_to_chance and self.tries_to_trust(trial))
        ]
        # The one with the fewest orderings that is not known to do worse, until one has its batch.
        self._kept, self.best = min(
            standing,
            key=lambda pair: (not pair[1].has_batch, len(pair[0])),
            default=(self._all, full),
        )

    def ask(self, agenda: Agenda) -> bool:
        best, full = self.best, self._full
        replays = sum(trial.tries for _, trial in self._trials)
        most = _MOST_REPLAYS_FOR_FEW if best.ordering_count <= _FEW_ORDERINGS else _MOST_REPLAYS
        if not best.ordering_count or replays >= most or measured_rate([full]) < _LEAST_RATE:
            return False
        # If the lead misses too, a miss with fewer orderings is no reason to keep one.
        is_in_doubt = (full.misses or self._is_left_to_chance) and not self._is_shaky
        is_open = is_in_doubt and agenda.want(full, DEPENDABLE.tries_to_trust(full))
        if self._ask_for_guesses(agenda) or is_open:
            return True
        # In a random bug, each of the last few would take dozens of replays to judge.
        is_enough = self._is_shaky and best.ordering_count <= _FEW_ORDERINGS
        if full.orderings is None or not self._kept or is_enough:
            return False
        cutter = cutter_of_singles(self._priors(), self._trials, self.standard, self._trial_of)
        if replays >= _REPLAYS_TO_SETTLE:
            return cutter.ask_to_trust_widest(agenda, pinned_at=_IN_DOUBT_AT)
        return ask_for_cuts([cutter], agenda)

    def tries_to_trust(self, trial: Trial) -> int:
        """How many it should have had before its batch; 0 if it has had enough."""
        # One ordering more than another that was trusted, and was only unlucky in its batch.
        follows_another = any(kept < _kept_by(trial.subsequence) for kept in self._failed)
        if self.standard.trusts(trial) or (self._is_shaky and follows_another):
            return 0
        step = _AT_ONCE_IF_SHAKY if self._is_shaky else 1
        return step * math.ceil(self.standard.tries_to_trust(trial) / step)

    def _falls_short(self, trial: Trial) -> bool:
        """A lead that has never missed may have had only a few tries. Dependable is enough."""
        is_proved = trial.has_batch and not DEPENDABLE.rules_out(trial)
        return not is_proved and self.standard.rules_out(trial)

    def each_less_one(self) -> list[Trial]:
        """The best candidate without each of its orderings in turn."""
        return [self._trial_of(self._kept - {each}) for each in _in_order(self._kept)]

    def _ask_for_guesses(self, agenda: Agenda) -> bool:
        """Many bugs are no race at all, and most others need only what the inputs aimed at."""
        aimed = frozenset(filter(_is_aimed, self._kept))
        guesses: list[Kept] = [frozenset()]
        if self._full.orderings is not None:
            if len(aimed) > _FEW_ORDERINGS or not self._is_shaky:
                likeliest = sorted(_in_order(aimed), key=self._binds)[-_MOST_ALONE:]
                guesses += [frozenset([each]) for each in reversed(likeliest)]
            guesses.append(aimed)
        # After a failed batch, the next is for a candidate that enforces one thing more.
        if failed := self._failed:
            untried = _in_order(self._full.binding.difference(*failed))
            guesses += [failed[0] | {each} for each in untried[-_NEIGHBOURS:]]
        fewer = (each for each in guesses if len(each) < self.best.ordering_count)
        trials = (self._trial_of(guess) for guess in dict.fromkeys(fewer))
        hopeful = [each for each in trials if self._is_hopeful(each) and each is not self.best]
        first = next((each for each in hopeful if each.hits), None)
        first_tries = _AT_ONCE_IF_SHAKY if self._is_shaky and len(hopeful) <= 2 else 1
        first_tries = 1 if self._failed else first_tries
        # With nothing aimed, it is most likely no race, and its misses would be quick.
        is_open = False
        if hopeful and not (self._is_shaky or aimed & self._full.binding):
            is_open = agenda.want(hopeful[0], self.standard.tries_to_trust(hopeful[0]))
        for each in hopeful:
            is_open |= agenda.want(each, first_tries)
            if each is first or not each.hits:
                is_open |= each.tries > 0 and agenda.want(each, self._tries_to_decide(each))
            if each is first:
                break
        return is_open

    def _is_hopeful(self, guess: Trial) -> bool:
        return not (self.standard.rules_out(guess) if self._is_shaky else guess.misses)

    def _tries_to_decide(self, guess: Trial) -> int:
        if guess.hits:
            return self.tries_to_trust(guess)
        return self.standard.tries_to_rule_out(guess)

    def _binds(self, ordering: Edge | Gap) -> bool:
        return isinstance(ordering, Gap) or ordering in self._full.binding

    def _priors(self) -> dict[Edge | Gap, float]:
        added = self._full.subsequence.added
        binding = self._full.binding | self.best.binding

        def clue(each: Edge | Gap) -> tuple[bool, bool]:
            return _is_aimed(each) or each in added, isinstance(each, Gap) or each in binding

        counts = Counter(map(clue, self._kept))
        return {
            each: min(0.5, _EXPECTED[clue(each)] / counts[clue(each)])
            for each in _in_order(self._kept)
        }

    def _trial_of(self, kept: Kept) -> Trial:
        full = self._full.subsequence
        listed = sorted_edges(each for each in kept if not isinstance(each, Gap))
        gaps = tuple(gap for gap in full.gaps if gap in kept)
        narrowed = replace(full, orderings=listed, gaps=gaps, added=(), longest_ending_s=None)
        return self._bench.trial(narrowed, self._full.inputs)


def _standard_of(full: Trial, leads: list[Trial]) -> Standard:
    if not full.misses:
        return FLAWLESS
    if full.misses == 1 and not DEPENDABLE.rules_out(full):
        return DEPENDABLE
    # It is the luckiest of those with its faults, so its own rate would be too much to ask.
    alike = [each for each in leads if each.faults == full.faults]
    least = max(_LEAST_RATE, proven_rate(full))
    return Standard(round(min(0.9, max(least, measured_rate(alike))), 2))


def _has_same_setting(one: Subsequence, other: Subsequence) -> bool:
    return (one.inputs, one.switches, one.rewrites) == (
        other.inputs,
        other.switches,
        other.rewrites,
    )


def _is_aimed(ordering: Edge | Gap) -> bool:
    """Whether it is time, or a line's own `after`, and not one of the many orders of messages."""
    return isinstance(ordering, Gap) or ordering.rule in ("aim", "late", "wait", "ending")


def _kept_by(narrowed: Subsequence) -> Kept:
    return frozenset((*(narrowed.orderings or ()), *narrowed.gaps))


def _in_order(kept: Kept) -> list[Edge | Gap]:
    gaps = sorted((each for each in kept if isinstance(each, Gap)), key=lambda gap: gap.before)
    return [*sorted_edges(each for each in kept if not isinstance(each, Gap)), *gaps]

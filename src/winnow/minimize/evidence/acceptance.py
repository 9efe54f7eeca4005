"""Decides which of the shortened traces tried so far (the *candidates*) the search builds on.

That one is the *lead*. A *hit* is a replay that reproduces the bug. A bug does not come at all
without something that it needs, so one hit is enough, and the lead is the *smallest* trace that has
hit. There is one exception. If a larger trace probably has a cure that the smallest lacks
(explanations.py), the simplest such trace is the lead:

    inputs   hits
      26     6 of 6
       4     5 of 5     the lead: its fourth input makes the difference
       3     3 of 8     the smallest

The search never goes back on a cut. What it has learnt about the three inputs still holds, and only
the fourth is added to them.
"""

import math
from collections.abc import Callable

from winnow.minimize.entries import BATCH_SIZE
from winnow.minimize.evidence.explanations import RATES, RateExplanations
from winnow.minimize.evidence.rates import BEST_RATE, DEPENDABLE, Standard, counts_of, rate_of
from winnow.minimize.evidence.trials import FEW_INPUTS, MANY_SWITCHES, MOST_TRIES, Evidence, Trial

# How many replays a candidate takes from its first hit to its certificate, if it never misses.
REPLAYS_TO_CERTIFY = 8 + BATCH_SIZE
# More orderings than this tell a reader less than one more input that does their work.
MANY_ORDERINGS = 24
# Below this rate, no certificate is attempted. A candidate at 30% would pass one time in six by
# luck. The second is the rate of one round at which all the rounds of a result do well enough.
LEAST_RATE, LEAST_RATE_OF_A_ROUND = 0.35, 0.12
PROBABLY = 0.8  # a chance
# A simpler trace is preferred if it is at least this likely to have a cure, beside the likeliest.
_SHARE_OF_THE_BEST_PROMISE = 0.7
NEAR_MISS = "near_miss"
# What is left of the rate without a needed input. It is not 0: a trace may hold two causes.
_SHARE_WITHOUT_AN_INPUT = 0.02
# A cut must miss as often as if the rate were this much lower: a needless input stays for good.
_MARGIN = 0.1


class Acceptance:
    """Compares all the shortened traces by their replays, and picks the one to build on (`lead`).

    It is made afresh whenever a replay has ended.
    """

    def __init__(self, evidence: Evidence, explain: Callable[[Trial], RateExplanations]) -> None:
        """`explain` is given the smallest trace that has hit, or the whole trace if none has."""
        self._evidence = evidence
        self._listed = [each for each in evidence.leads if not each.size.has_recorded_orderings]
        usable = [each for each in evidence.leads if not self.is_unfit(each)] or evidence.leads
        self.smallest = self.lead = usable[0] if usable else evidence.whole
        self.explanations = explain(self.smallest)
        self._least_promise = 0.0
        if usable and self.sureness_of(self.smallest) <= 1 - PROBABLY:
            short = [*filter(self._is_short_enough, usable)]
            if (best := max(map(self.promise_of, short))) >= PROBABLY:
                self._least_promise = _SHARE_OF_THE_BEST_PROMISE * best
                self.lead = next(it for it in short if not self.lacks_the_cure(it))
        inputs = self.lead.subsequence.inputs
        # The inputs that the lead has only since they make the bug likelier.
        self.helpers = frozenset(inputs).difference(self.smallest.subsequence.inputs)
        # The traces that have hit with just the lead's inputs, and those that have its cure.
        self.forms = [each for each in usable if each.subsequence.inputs == inputs]
        self.family = [each for each in self.forms if not self.lacks_the_cure(each)]
        self.is_shaky = bool(usable) and self.is_unreliable(self.lead)
        # How often a replay of the lead hits, in any of its rounds if those count.
        self.rate = self.rate_of_a_round(self.lead) if self.is_shaky else BEST_RATE
        if evidence.counts_later_rounds:
            self.rate = rate_of(evidence.leads)

    @property
    def is_hopeless(self) -> bool:
        """Whether the bug comes back so seldom, in every shortened trace that has shown it at all,
        that none could be certified.
        """
        _, tries = counts_of(self._evidence.leads)
        most_rate = rate_of(self._evidence.leads) + 1 / math.sqrt(tries or 1)
        is_cured = self.rate >= (0.5 if self.lead is self.smallest else LEAST_RATE)
        return tries >= MOST_TRIES and most_rate < LEAST_RATE and not is_cured

    def sureness_of(self, trial: Trial) -> float:
        """The chance that one round of this trace reproduces the bug nearly every time."""
        return float(self.explanations.rates_of(trial.subsequence)[-1])

    def rate_of_a_round(self, trial: Trial) -> float:
        return float(self.explanations.rates_of(trial.subsequence) @ RATES)

    def is_unreliable(self, trial: Trial) -> bool:
        """One that may have no more replays does not get the benefit of the doubt."""
        is_in_doubt = self.sureness_of(trial) < (PROBABLY if trial.is_spent else 0.5)
        return trial.repeats or (is_in_doubt and not _has_proved_itself(trial))

    def is_left_to_chance(self, trial: Trial) -> bool:
        """Whether it is unreliable, and has nothing that is known to make the bug likelier."""
        is_cured = self._least_promise > 0 and not self.lacks_the_cure(trial)
        return self.is_unreliable(trial) and not is_cured

    def is_too_rare(self, trial: Trial) -> bool:
        """Whether it is left to chance, and the failing traces with its inputs have hit too seldom
        for a batch. This goes by a plain count, which anyone can check in the search's history.
        """
        kin = [each for each in self._evidence.kin(trial) if each.hits]
        hits, tries = sum(each.hits for each in kin), sum(each.tries for each in kin)
        return hits < LEAST_RATE * tries and not trial.repeats and self.is_left_to_chance(trial)

    def chance_after(
        self, prior: float, misses: int, like: Trial, may_be_sure: bool = True
    ) -> float:
        """The chance that a trace has all that the bug needs, though it has missed so often.

        If it has, it does as well as the trace `like`. A lead that seems sure is taken to be, since
        it is not reported until that has been shown. That fails if it is reported in its form that
        repeats, and `may_be_sure` must then be False.
        """
        by_chance = (1 - BEST_RATE + _MARGIN / 2) ** misses
        if self.is_shaky or self.is_unreliable(like) or not may_be_sure:
            by_chance = float(self.explanations.rates_of(like.subsequence) @ (1 - RATES) ** misses)
        return prior * by_chance / (prior * by_chance + 1 - prior)

    @property
    def standard(self) -> Standard:
        """The test that tells a trace with all that the bug needs from one that lacks a part."""
        rate = max(self.rate - _MARGIN, LEAST_RATE)
        return Standard(rate, _SHARE_WITHOUT_AN_INPUT * rate)

    def is_barred(self, trial: Trial) -> bool:
        """Whether the search would not build on this shortened trace, even if it hit."""
        is_a_form = trial.size.inputs == self.lead.size.inputs
        is_a_form &= not trial.size.switches <= MANY_SWITCHES < self.lead.size.switches
        is_weaker = self.lacks_the_cure(trial) if is_a_form else not self.helpers <= trial.inputs
        return is_weaker or self.is_unfit(trial)

    def lacks_the_cure(self, trial: Trial) -> bool:
        return self._least_promise > 0 and self.promise_of(trial) < self._least_promise

    def promise_of(self, trial: Trial) -> float:
        """The chance that this trace does clearly better than the smallest."""
        chance = self.explanations.chance_to_beat(trial.subsequence, self.smallest.subsequence)
        return max(chance, PROBABLY * _has_proved_itself(trial))

    def _is_short_enough(self, trial: Trial) -> bool:
        """A long trace is a worse result than one that repeats, but is better than none."""
        is_short = trial.events <= FEW_INPUTS or trial.size.inputs <= self.smallest.size.inputs + 2
        if is_short and trial.size.switches <= max(MANY_SWITCHES, 2 * self.smallest.size.switches):
            return True
        least_rate = LEAST_RATE_OF_A_ROUND if trial.repeats else LEAST_RATE
        return self.rate_of_a_round(self.smallest) < least_rate

    def is_unfit(self, trial: Trial) -> bool:
        # It was replayed only for its log, after the orderings had been settled.
        is_late = trial.kind == NEAR_MISS and any(
            each.hits and each.rank < trial.rank for each in self._evidence.kin(trial)
        )
        return trial.is_unsound or is_late or self._is_swamped(trial)

    def _is_swamped(self, trial: Trial) -> bool:
        """Whether this trace has dozens of timing constraints, or lines that were not recorded,
        while another does well with a few more inputs in their place.
        """
        if trial.ordering_count > MANY_ORDERINGS:
            most_events = MANY_ORDERINGS
            others = (each for each in self._listed if not DEPENDABLE.rules_out(each))
        elif trial.subsequence.extras:
            most_events = trial.ordering_count
            others = (each for each in self._listed if not each.misses)
        else:
            return False
        return any(
            each.size.inputs > trial.size.inputs and each.events < trial.size.inputs + most_events
            for each in others
        )


def _has_proved_itself(trial: Trial) -> bool:
    """Whether a trace has hit in all the replays that it may have. No more can be asked of it."""
    return trial.hits >= MOST_TRIES and not (trial.misses or trial.repeats)

"""Decides which of the shortened traces tried so far (the *candidates*) the search builds on.

That one is the *lead*. A *hit* is a replay that reproduces the bug. Candidates that have hit with
the same inputs are a *family*, whatever their orderings, switches or waits. It takes two steps.

First comes the family with the fewest inputs, unless a larger candidate clearly does better:

    inputs   hits
      26     16 of 16   the *champion*: it has proved the best rate
       4     5 of 5     the lead's family
       3     6 of 16    *outdone* by the champion: the fourth input makes the difference

As a rule, one hit is enough to accept a family, since a bug does not come at all without an input
that it needs. Once one has been outdone, the others must hit until they can be told from that one.

Then the lead is the simplest of that family which is probably sure (`sureness.py`). If none is, the
family is *shaky*, and the lead is the simplest which does about as well as the others.
"""

import math
from collections import defaultdict
from collections.abc import Set
from itertools import filterfalse

from winnow.minimize.entries import BATCH_SIZE
from winnow.minimize.evidence.rates import (
    BEST_RATE,
    DECIDED,
    DEPENDABLE,
    Standard,
    counts_of,
    odds_of_being_better,
    proven_rate,
    rate_of,
)
from winnow.minimize.evidence.sureness import chances_of_being_sure
from winnow.minimize.evidence.trials import FEW_INPUTS, MOST_TRIES, Evidence, Trial

# How many replays a candidate takes from its first hit to its certificate, if it never misses.
REPLAYS_TO_CERTIFY = 8 + BATCH_SIZE
# More orderings than this tell a reader less than one more input that does their work.
MANY_ORDERINGS = 24
# Below this rate, no certificate is attempted. A candidate at 30% would pass one time in six by
# luck.
LEAST_RATE = 0.35
NEARLY_DEPENDABLE = 0.85  # a rate
PROBABLY_SURE = 0.8  # a chance of being sure
# The passes whose candidates are as likely to be sure as the first of a family is.
OWN_WORDS, STRONGER, LIKELY_REMEDY = _FAVOURED = "own_words", "stronger_faults", "likely_remedy"
NEAR_MISS = "near_miss"
# What is left of the rate without a needed input. It is not 0: a trace may hold two causes.
_SHARE_WITHOUT_AN_INPUT = 0.02
_SHARE_WITHOUT_AN_ORDERING = 0.5
# A cut must miss as often as if the rate were this much lower: a needless input stays for good.
_MARGIN = 0.1
# To go back to more inputs undoes much work, and the best rate seen is the luckiest of many. So it
# takes these odds, or the second if the further inputs were put in to make a fault stronger.
_ODDS_TO_GO_BACK, _ODDS_FOR_STRONGER_FAULTS = 200, 20
# A candidate that took more rounds than this to hit may have been lucky, and must hit again.
_PROMPT_ROUNDS = 3


class Acceptance:
    """Compares all the shortened traces by their replays, and picks the one to build on (`lead`).

    It is made afresh whenever a replay has ended.
    """

    def __init__(
        self, evidence: Evidence, odds_for_a_short_trace: float, refuted: Set[Trial] = frozenset()
    ) -> None:
        """`refuted` has the traces whose hits are known to rest on their earlier rounds."""
        self._refuted = refuted
        self._odds_for_a_short_trace = odds_for_a_short_trace
        self._evidence = evidence
        by_inputs: dict[tuple[int, ...], list[Trial]] = defaultdict(list)
        for each in evidence.leads:
            by_inputs[each.subsequence.inputs].append(each)
        families = list(by_inputs.values())  # like their members, from the simplest up
        self._listed = [each for each in evidence.leads if not each.size.has_recorded_orderings]
        firsts = {_first_of(family) for family in families}
        self._sureness = chances_of_being_sure(
            {it: it in firsts or it.kind in _FAVOURED for it in evidence.leads}
        )
        champion = self.champion = max(
            filterfalse(refuted.__contains__, evidence.leads), key=proven_rate, default=None
        )
        self._outdone = [each for it in families if self._is_outdone(it) for each in it]
        self.rate = rate_of([champion] if champion and self._outdone else evidence.leads)
        self._weak_rate = min(rate_of(self._outdone), DEPENDABLE.bad * self.rate)
        usable = ([each for each in family if not self.is_barred(each)] for family in families)
        self.family = next(filter(self._accepts, usable), [champion] if champion else [])
        sure = [each for each in self.family if self._sureness[each] >= 0.5]
        self.is_shaky = bool(self.family) and not sure
        self.rate = BEST_RATE if sure else self.rate
        # Those of the family that could be the lead, which is the simplest of them.
        self.equals = sure or [each for each in self.family if self._does_about_as_well(each)]
        self.lead = next(iter(self.equals), None)

    @property
    def has_outdone_any(self) -> bool:
        return bool(self._outdone)

    @property
    def is_hopeless(self) -> bool:
        """Whether the bug comes back so seldom, in every shortened trace that has shown it at all,
        that none could be certified.
        """
        _, tries = counts_of(self._evidence.leads)
        return tries >= MOST_TRIES and self.rate + 1 / math.sqrt(tries) < LEAST_RATE

    def sureness_of(self, trial: Trial) -> float:
        """The chance that this shortened trace reproduces the bug nearly every time."""
        return self._sureness.get(trial, 0.0)

    def is_unreliable(self, trial: Trial) -> bool:
        """One that may have no more replays does not get the benefit of the doubt."""
        return self.sureness_of(trial) < (PROBABLY_SURE if trial.is_spent else 0.5)

    def is_misleading(self, trial: Trial) -> bool:
        """Whether this shortened trace reproduced the bug only by luck, on the search's way to a
        smaller one that proved too unreliable.

        There are dozens of such traces, and their successes would suggest that the very input which
        they all lack is needless.
        """
        if trial in self._refuted:
            return True
        if not (self._outdone and trial.hits) or trial.rank >= self._outdone[0].rank:
            return False
        return not (trial in self._outdone or self.standard_for(trial).trusts(trial))

    def standard_for(self, trial: Trial) -> Standard:
        """Returns the statistical test that this shortened trace must pass before the search builds
        on it, in place of a larger one.
        """
        if trial in self.family:
            return self.without_an_ordering
        return self.standard_for_inputs(trial.size.inputs)

    @property
    def without_an_ordering(self) -> Standard:
        """A test that tells a trace with all the timing constraints that the bug needs from one
        that lacks one of them. Only a large loss can be told apart in a few replays.
        """
        return Standard(self.rate, _SHARE_WITHOUT_AN_ORDERING * self.rate, proof=math.log(6))

    def standard_for_inputs(self, count: int) -> Standard:
        """Returns the statistical test that a trace with `count` inputs must pass to be accepted.

        It is strict once a trace with no more inputs has proved less reliable than a larger one.
        """
        if self._outdone and self._outdone[0].size.inputs <= count:
            # Dozens of cuts will be tried, and all work on one that was only lucky is lost.
            return Standard(self.rate, self._weak_rate, proof=1.5 * DECIDED)
        rate = max(self.rate - _MARGIN, LEAST_RATE)
        return Standard(rate, _SHARE_WITHOUT_AN_INPUT * rate)

    def is_barred(self, trial: Trial) -> bool:
        """Whether the search must not build on this shortened trace, since another is better."""
        is_outdone = trial in self._outdone and DEPENDABLE.rules_out(trial)
        # It was replayed only for its log, after the orderings had been settled.
        is_late = trial.kind == NEAR_MISS and any(
            each.has_batch and each.rank < trial.rank for each in self._evidence.kin(trial)
        )
        is_false = trial.is_unsound or trial in self._refuted
        return is_false or is_outdone or is_late or self._is_swamped(trial)

    def _accepts(self, family: list[Trial]) -> bool:
        if not family:
            return False
        standard = self.standard_for_inputs(family[0].size.inputs)
        if standard.proof > DECIDED:
            return any(each is self.champion or standard.trusts(each) for each in family)
        if not self._evidence.counts_later_rounds:
            return True
        is_prompt = family[0].first_hit.rounds <= _PROMPT_ROUNDS
        is_lucky = sum(each.hits for each in family) == 1 and not is_prompt
        return not (is_lucky or all(map(DEPENDABLE.rules_out, family)))

    def _does_about_as_well(self, trial: Trial) -> bool:
        first = _first_of(self.family)
        if trial.size.leaves_more_to_chance(first.size) or trial.faults != first.faults:
            # To be rid of many orderings is worth some doubt about the rate.
            is_of_use = first.ordering_count - trial.ordering_count > FEW_INPUTS / 2
            standard = self.without_an_ordering
            return standard._replace(proof=standard.proof / (2 if is_of_use else 1)).trusts(trial)
        return trial is first or not self.without_an_ordering.rules_out(trial)

    def _is_outdone(self, family: list[Trial]) -> bool:
        champion = self.champion
        if champion is None or champion in family or max(map(self.sureness_of, family)) >= 0.5:
            return False
        # To go back must make the result nearly dependable, or double its rate.
        is_worth_it = rate_of([champion]) >= min(NEARLY_DEPENDABLE, 2 * rate_of(family))
        odds: float = _ODDS_FOR_STRONGER_FAULTS if champion.kind == STRONGER else _ODDS_TO_GO_BACK
        if champion.events <= FEW_INPUTS:
            odds = min(odds, self._odds_for_a_short_trace)
        return is_worth_it and odds_of_being_better(champion, family) >= odds

    def _is_swamped(self, trial: Trial) -> bool:
        """Whether this trace has dozens of timing constraints, or lines that were not recorded,
        while another does well with a few more inputs in their place.
        """
        if trial.ordering_count > MANY_ORDERINGS:
            most_events, others = MANY_ORDERINGS, filterfalse(DEPENDABLE.rules_out, self._listed)
        elif trial.subsequence.extras:
            most_events, others = (
                trial.ordering_count,
                filterfalse(self.is_unreliable, self._listed),
            )
        else:
            return False
        return any(
            each.size.inputs > trial.size.inputs and each.events < trial.size.inputs + most_events
            for each in others
        )


def _first_of(family: list[Trial]) -> Trial:
    return min(family, key=lambda each: each.first_hit_rank)

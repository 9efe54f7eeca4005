"""How many replays it takes to believe that a candidate comes back often enough.

It is Wald's sequential test. Each outcome is likelier under one of two stories: the candidate has
kept all that matters, or it has lost something. *Blame* is the logarithm of the odds for the
second. For DEPENDABLE (97% against 71%), a hit takes 0.32 off and a miss adds 2.3:

    8 hits in a row            blame -2.5    trusted
    1 miss                     needs 16 hits to be trusted
    2 misses in up to 8 tries  blame +2.5    ruled out
"""

import math
from collections.abc import Iterable
from functools import lru_cache

from msgspec import Struct

from winnow.minimize.evidence.trials import Trial

# The blame at which a question about a rate counts as answered: odds of 12 to 1.
_DECIDED = math.log(12)
# Keeping a needless input for good is the worse mistake, and a plain miss is cheap: 50 to 1.
_SURELY_NEEDED = math.log(50)
# Enough to build on a lead, though not to report it: 3 hits in a row for DEPENDABLE.
_PROMISING = 0.85
# A trial that can have no more replays is judged as it stands. 12 of 13 pass, and 11 do not.
_ENOUGH_AT_THE_END = 1.0
# The floor is the best of many leads' rates, and one of many is apt to be lucky. So it takes more:
# 13 hits in a row for DEPENDABLE, and else a lower bound that is wrong one time in 30.
_BEYOND_LUCK = 4.0
_Z = 1.83


class Standard(Struct, frozen=True):
    """What it takes to believe that a candidate has kept all that matters."""

    rate: float  # at which it hits if it has
    # Whether it may go on hitting without a part that matters, only less often. If not, one hit
    # is proof.
    strict: bool = True

    def blame(self, hits: int, misses: int) -> float:
        of_hit, of_miss = _blame_of_each(self.rate, self.strict)
        return hits * of_hit + misses * of_miss

    def trusts(self, trial: Trial) -> bool:
        needed = _ENOUGH_AT_THE_END if trial.is_spent else _DECIDED
        return trial.verdict != "flaky" and -self.blame(trial.hits, trial.misses) >= needed

    def rules_out(self, trial: Trial) -> bool:
        if trial.is_spent:
            return not self.trusts(trial)
        return self.blame(trial.hits, trial.misses) >= self._ruled_out_at

    def tries_to_trust(self, trial: Trial) -> int:
        """How many tries it will have had when it is trusted, if the rest all hit."""
        return self.tries_for_credit(trial, _DECIDED)

    def tries_to_build_on(self, trial: Trial) -> int:
        return self.tries_for_credit(trial, _PROMISING)

    def tries_to_rule_out(self, trial: Trial) -> int:
        """How many tries it will have had when it is ruled out, if the rest all miss."""
        lacking = self._ruled_out_at - self.blame(trial.hits, trial.misses)
        return trial.tries + max(0, math.ceil(lacking / self.blame(0, 1)))

    @property
    def _ruled_out_at(self) -> float:
        return _DECIDED if self.strict else _SURELY_NEEDED

    def tries_for_credit(self, trial: Trial, credit: float) -> int:
        lacking = credit + self.blame(trial.hits, trial.misses)
        return trial.tries + max(0, math.ceil(lacking / -self.blame(1, 0)))


DEPENDABLE = Standard(0.97)
# For the parts of a lead that has never missed. One early miss is then enough to rule one out.
FLAWLESS = Standard(0.99)


@lru_cache(maxsize=256)
def _blame_of_each(rate: float, strict: bool) -> tuple[float, float]:
    """Of a hit, and of a miss."""
    # The share of its hits that a candidate keeps without a part that matters. In a flaky bug,
    # only a deep fall can be seen. Never 0: with two separate causes, one hit does not clear all
    # that it left out.
    share = 0.75 * rate if strict else 0.02
    return math.log(share), math.log((1 - rate * share) / (1 - rate))


def measured_rate(trials: Iterable[Trial], least: float = 0.0, most: float = 1.0) -> float:
    """How often these hit, with some hope. The first hit is left out: it picked them."""
    hits = tries = 0
    for trial in trials:
        hits += trial.hits
        tries += trial.tries
    rate = (max(0, hits - 1) + 1.85) / (max(0, tries - 1) + 2)
    return min(most, max(least, rate))


def is_beyond_luck(trial: Trial) -> bool:
    """Whether it is so plainly dependable that smaller leads must be so too."""
    return -DEPENDABLE.blame(trial.hits, trial.misses) >= _BEYOND_LUCK


def tries_to_be_beyond_luck(trial: Trial) -> int:
    return DEPENDABLE.tries_for_credit(trial, _BEYOND_LUCK)


def proven_rate(trial: Trial) -> float:
    """A lower bound on its rate: Wilson's, again without the first hit."""
    hits, tries = trial.hits - 1, trial.tries - 1
    if hits <= 0:
        return 0.0
    spread = _Z * math.sqrt(hits * (tries - hits) / tries + _Z**2 / 4)
    return (hits + _Z**2 / 2 - spread) / (tries + _Z**2)

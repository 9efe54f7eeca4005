"""How often a candidate comes back, and how many replays it takes to believe it.

It is Wald's sequential test. Each outcome is likelier under one of two stories: the candidate has
kept all that matters, or it has lost something. *Blame* is the logarithm of the odds for the
second. For DEPENDABLE (97% against 71%), a hit takes 0.31 off and a miss adds 2.3:

    8 hits in a row            blame -2.5    trusted
    1 miss                     needs 16 hits to be trusted
    2 misses in up to 8 tries  blame +2.7    ruled out
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

from winnow.minimize.evidence.trials import Trial

# The blame at which a question about a rate counts as answered: odds of 12 to 1.
DECIDED = math.log(12)
# The estimate for a candidate that has never missed.
BEST_RATE = 0.98


class Standard(NamedTuple):
    good: float  # the rate of a candidate that has kept all that matters
    bad: float  # the rate of one that has not
    proof: float = DECIDED  # how far its blame must fall for it to be trusted

    def blame(self, hits: int, misses: int) -> float:
        of_hit, of_miss = self.bad / self.good, (1 - self.bad) / (1 - self.good)
        return hits * math.log(of_hit) + misses * math.log(of_miss)

    def chance(self, prior: float, hits: int, misses: int) -> float:
        """That a candidate is a good one, after these outcomes."""
        return prior / (prior + (1 - prior) * math.exp(self.blame(hits, misses)))

    def is_proved_by(self, trial: Trial) -> bool:
        return self.blame(trial.hits, trial.misses) <= -self.proof

    def trusts(self, trial: Trial) -> bool:
        """One that can have no more replays is judged as it stands."""
        is_likelier = self.blame(trial.hits, trial.misses) <= 0
        return self.is_proved_by(trial) or (trial.is_spent and is_likelier)

    def rules_out(self, trial: Trial) -> bool:
        """So is one that is still in doubt when it can have no more replays."""
        return self.blame(trial.hits, trial.misses) > (-self.proof if trial.is_spent else DECIDED)

    def tries_to_trust(self, trial: Trial) -> int:
        """How many tries it will have had when it is trusted, if the rest all hit."""
        lacking = self.proof + self.blame(trial.hits, trial.misses)
        return trial.tries + max(0, math.ceil(lacking / -self.blame(1, 0)))


DEPENDABLE = Standard(good=0.97, bad=0.71)


def counts_of(trials: Iterable[Trial]) -> tuple[int, int]:
    """Hits and tries since the first hit of each, which is the reason why it was picked."""
    hits = tries = 0
    for trial in trials:
        if trial.hits:
            hits += trial.hits - 1
            tries += trial.tries - trial.tries_to_first_hit
    return hits, tries


def rate_of(trials: Iterable[Trial]) -> float:
    """With the hope of two more tries, so that a bug is taken to be dependable until it misses."""
    hits, tries = counts_of(trials)
    return min(BEST_RATE, (hits + 2 * BEST_RATE) / (tries + 2))


def advantage(one: Trial, others: Iterable[Trial]) -> float:
    """By how many standard errors it has hit more often than the others have together."""
    (first, first_error), (second, second_error) = measured([one]), measured(others)
    return (first - second) / math.hypot(first_error, second_error)


def measured(trials: Iterable[Trial]) -> tuple[float, float]:
    """Their rate and the error of that, on Anscombe's scale, where all rates are equally noisy."""
    hits, tries = counts_of(trials)
    angle = math.asin(math.sqrt((hits + 3 / 8) / (tries + 3 / 4)))
    return angle, 1 / math.sqrt(4 * tries + 2)

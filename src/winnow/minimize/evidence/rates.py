"""Estimates how often a shortened trace reproduces the bug, and how many replays prove that.

It is Wald's sequential test. Each outcome is likelier under one of two stories: the trace has kept
all that matters, or it has lost something. *Blame* is the logarithm of the odds for the second. For
DEPENDABLE (97% against 71%), a replay that reproduces the bug (a hit) takes 0.31 off, and one that
does not (a miss) adds 2.3:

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

    def blame(self, hits: int, misses: int) -> float:
        of_hit, of_miss = self.bad / self.good, (1 - self.bad) / (1 - self.good)
        return hits * math.log(of_hit) + misses * math.log(of_miss)

    def rules_out(self, trial: Trial) -> bool:
        """Whether a shortened trace has reproduced the bug too seldom for this test, or has used up
        its replays without passing.
        """
        return self.blame(trial.hits, trial.misses) > (-DECIDED if trial.is_spent else DECIDED)


DEPENDABLE = Standard(good=0.97, bad=0.71)


def counts_of(trials: Iterable[Trial]) -> tuple[int, int]:
    """Returns how many replays of these traces reproduced the bug, and how many there were.

    Each trace is counted only from after its first success. That one is the reason why the trace
    was picked, and so would flatter its rate.
    """
    hits = tries = 0
    for trial in trials:
        if trial.hits:
            hits += trial.hits - 1
            tries += trial.tries - trial.tries_to_first_hit
    return hits, tries


def rate_of(trials: Iterable[Trial]) -> float:
    """Estimates the share of replays in which these traces, taken together, reproduce the bug.

    Two imaginary successes are added, so a bug is taken to be reliable until a replay fails to show
    it.
    """
    hits, tries = counts_of(trials)
    return min(BEST_RATE, (hits + 2 * BEST_RATE) / (tries + 2))

"""Decides for how many rounds a result that repeats is played.

A replay that misses plays them all, and a certificate's replays do so in real time. So a result has
one round in each variant only if those are quick, or if its bug is rare enough to need them:

    a round waits   first rounds that hit   rounds
         2 s              12 of 14            18
        50 s              12 of 14             3
        50 s               2 of 14            18
"""

import math

from winnow.minimize.evidence.trials import Evidence
from winnow.replay.attempt import Subsequence
from winnow.trace.scenarios.rounds import VARIANTS

# Rounds that the bug's rate does not call for may wait for this long in all.
_AFFORDABLE_S = 180.0
_CHANCE_OF_MORE_ROUNDS = 0.04
_FEWEST_ROUNDS = 3  # each of three replicas has its turn


def rounds_to_hit(rate: float) -> float:
    """After so many rounds with this rate, a replay has nearly always hit."""
    return math.log(_CHANCE_OF_MORE_ROUNDS) / math.log(1 - rate)


def rounds_of_a_result(first_rounds: Evidence, candidate: Subsequence) -> int:
    """The rate is that of all the traces with these faults that have hit in a first round."""
    trial = first_rounds.trial(candidate)
    kin = [each for each in first_rounds.kin(trial) if each.hits]
    if not kin or VARIANTS * trial.waits_s <= _AFFORDABLE_S:
        return VARIANTS
    # Too few rounds would make the result unreliable, so the rate is taken to be on the low side.
    tries = sum(each.tries for each in kin) + 1
    rate = sum(each.hits for each in kin) / tries
    rate -= math.sqrt(rate * (1 - rate) / tries)
    affordable, needed = int(_AFFORDABLE_S / trial.waits_s), math.ceil(rounds_to_hit(rate))
    return min(max(affordable, needed, _FEWEST_ROUNDS), VARIANTS)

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
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.scenarios.rounds import VARIANTS

# Rounds that the bug's rate does not call for may wait for this long in all.
_AFFORDABLE_S = 180.0
_CHANCE_OF_MORE_ROUNDS = 0.04
FEWEST_ROUNDS = 3  # each of three replicas has its turn
_STEPS_OF_AN_ENDING = 3  # to judge a round and undo it takes about as long as so many inputs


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
    return min(max(affordable, needed, FEWEST_ROUNDS), VARIANTS)


class RoundCosts:
    """Learns how long a round takes beside the controller's start, which later rounds share.

    A round tells less than a fresh replay does. So a replay that only asks a question plays no
    more further rounds than take as long as its start: one if that is 3 s and a round 2 s.
    """

    def __init__(self) -> None:
        self._starts = 0
        self._starting_s = self._playing_s = 0.0
        self._steps = 0

    def learn(self, played: Subsequence, attempt: Attempt) -> None:
        if attempt.phases:
            self._starts += 1
            self._starting_s += attempt.phases.startup_s
            self._playing_s += attempt.phases.inputs_s + attempt.phases.ending_s
            self._steps += attempt.rounds * _steps_of(played)

    def worth_a_start(self, candidate: Subsequence) -> int:
        """How many rounds that is with the first. Until it knows, it is one."""
        if not self._playing_s:
            return 1
        round_s = self._playing_s / self._steps * _steps_of(candidate)
        return 1 + int(self._starting_s / self._starts / round_s)


def _steps_of(candidate: Subsequence) -> int:
    return len(candidate.inputs) + len(candidate.extras) + _STEPS_OF_AN_ENDING

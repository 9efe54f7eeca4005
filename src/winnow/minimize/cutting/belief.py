"""Estimates how likely each part of a trace is to be needed for the bug, from the replays so far.

This is group testing with a noisy test. A replay that leaves out a needed part *misses* (the bug
does not come back), or at least *hits* (reproduces it) less often, and one that leaves out none may
still miss. Belief propagation shares the blame for each miss among the parts that the replay left
out, and takes it back from the others once one of them explains the miss:

    left out     outcome   chance of being needed:  A     B     C
                                                    20%   20%   20%
    A and B      missed                             45%   45%   20%
    B and C      hit                                68%   1%    1%
"""

import math
from collections.abc import Sequence
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Indices = NDArray[np.intp]

# A part with these odds of being needed is left out of no more cuts.
_NEEDED_AT_ODDS = 3.0
# With these, it explains every miss that lacked it, and those need not be weighed.
_EXPLAINS_AT_ODDS = 100.0
# Keeps the arithmetic finite, and leaves every conclusion open to further evidence.
_MOST_BLAME = 30.0


class Belief:
    """For each part of a trace, the odds that the bug needs it, given the replays so far.

    It keeps odds, and not their logarithms, so that an update is a few multiplications.
    """

    def __init__(self, priors: Floats, outcomes: Sequence[tuple[Indices, float]]) -> None:
        """Starts from each part's chance in `priors`, and takes in what the replays have shown.

        Each outcome is a set of parts that some replays left out, and its *blame*: the logarithm of
        how much likelier those replays' results are if the bug needs one of the parts than if it
        needs none.
        """
        self._odds = priors / (1 - priors)
        shared = []
        for left_out, blame in (each for each in outcomes if each[1] < 0):
            self._apply(left_out, blame)
        # The narrowest misses go first, since they may explain the others.
        misses = sorted((each for each in outcomes if each[1] > 0), key=lambda each: len(each[0]))
        for left_out, blame in misses:
            if len(left_out) == 1:
                self._odds[left_out] *= math.exp(min(blame, _MOST_BLAME))
            elif self._odds[left_out].max() < _EXPLAINS_AT_ODDS:
                shared.append((left_out, blame, self._apply(left_out, blame)))
        # Each miss is weighed once more, now in the light of all the others.
        for left_out, blame, divisors in shared:
            self._odds[left_out] *= divisors
            self._apply(left_out, blame)
        self._needless = 1 / (1 + self._odds)
        self._supposed = 0
        self.is_settled = bool(self._odds.min(initial=math.inf) >= _NEEDED_AT_ODDS)

    def suppose(self, left_out: Indices, blame: float) -> None:
        """Raises the odds that these parts are needed, as if a replay without them had not
        reproduced.

        That makes the next choice leave out other parts, while that replay is still running.
        """
        self._supposed += 1
        self._apply(left_out, blame)

    def least_suspect(self, goes_first: int | None = None) -> tuple[Indices, Floats]:
        """Returns the parts of the trace that may still be left out, from the least suspect up.
        Beside each is the chance that it and all the parts before it are needless, by the replays
        that have really ended.

        The part `goes_first` is at the front for as long as it is more likely needless than not.
        """
        ranks = self._odds.astype(np.float32)
        if goes_first is not None and self._needless[goes_first] > 0.5:
            ranks[goes_first] = 0
        if self._supposed:
            # Cuts that run side by side tell more if they cross each other, so near ties are drawn
            # at random. A lone cut leaves out a run of neighbours, since causes cluster in time.
            ranks *= _noise(self._supposed, len(ranks))
        order = ranks.argsort(kind="stable")
        order = order[self._odds[order] < _NEEDED_AT_ODDS]
        return order, np.multiply.accumulate(self._needless[order])

    def _apply(self, left_out: Indices, blame: float) -> Floats:
        """Updates the odds that each part is needed, with the evidence of replays that left these
        out.

        Returns what each part's odds were divided by, so that the update can be undone.
        """
        ratio = math.exp(-max(-_MOST_BLAME, min(blame, _MOST_BLAME)))
        odds = self._odds[left_out]
        needless = 1 / (1 + odds)
        # For each part, the product divided by its own term is the chance that no other is needed.
        divisors: Floats = 1 + needless.prod() * (ratio - 1) / needless
        self._odds[left_out] = np.minimum(odds / divisors, math.exp(_MOST_BLAME))
        return divisors


@lru_cache(maxsize=256)
def _noise(seed: int, count: int) -> Floats:
    """Returns random factors near 1, which break near ties between equally suspect parts of a
    trace.

    They are seeded, so that whoever takes a search up from its log makes the same choices.
    """
    return np.exp(np.random.default_rng(seed).gumbel(scale=0.3, size=count))

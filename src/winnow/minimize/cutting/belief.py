"""How likely each part of a lead is to be needed, and which parts to leave out next.

This is group testing with a noisy test. A replay that leaves out a needed part misses, or at
least hits less often, and one that leaves out none may still miss. Belief propagation shares the
blame for each miss among the parts that it left out, and takes it back from the others once one of
them explains it.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from winnow.minimize.cutting.bits import Indices

Floats = NDArray[np.float64]

_SWEEPS = 3
# A part with these odds of being needed is left out of no more cuts.
_PINNED_AT_ODDS = 3.0
# The miss of a longer shot would hardly move the belief, so it would be tried again and again.
_LEAST_CHANCE = 0.2
# Keeps exp() finite, and leaves every conclusion open to further evidence.
_MOST_BLAME, _MOST_ODDS = 30.0, 1e100
# Spares the logarithms a chance of exactly 1.
_NEARLY = 1 - 1e-12
# Parts whose log-odds are about this close are drawn at random, for cuts that run beside others.
_SHUFFLED_WITHIN = 0.3
# Made once, which also keeps a plan a function of the log.
_SHUFFLES = np.exp(np.random.default_rng(0).gumbel(scale=_SHUFFLED_WITHIN, size=2**14))
_SHUFFLE_STRIDE = 1237
# NumPy takes about as long to convert a plain 1 as to add it to some hundreds of numbers.
_ONE = np.ones(())


class Cut(NamedTuple):
    left_out: Indices  # among the parts
    chance: float  # that none of them is needed


class Belief:
    """It keeps odds, and not their logarithms, so that an update is a few multiplications."""

    def __init__(self, priors: Floats, outcomes: Sequence[tuple[Indices, float]]) -> None:
        """An outcome is a set of parts that was left out, and its blame: the log of how much
        likelier what its replays did is if one of those parts is needed than if none is."""
        odds = self._odds = priors / (_ONE - priors)
        shared = []
        for left_out, blame in outcomes:
            if len(left_out) == 1:
                odds[left_out[0]] *= _ratio(blame)
            else:
                shared.append((left_out, _ratio(blame)))
        # Hits first, and then the misses from the narrowest up.
        shared.sort(key=lambda outcome: (outcome[1] > 1, len(outcome[0])))
        applied = [self._apply(left_out, ratio, odds[left_out]) for left_out, ratio in shared]
        for _ in range(_SWEEPS - 1 if len(shared) > 1 else 0):
            for row, (left_out, ratio) in enumerate(shared):
                applied[row] = self._apply(left_out, ratio, odds[left_out] * applied[row])
        self._needless: Floats = _ONE / (_ONE + odds)
        self._supposed = 0

    def suppose(self, left_out: Indices, blame: float) -> None:
        """Steers later cuts away from these parts, as if a replay without them had missed."""
        self._supposed += 1
        self._apply(left_out, _ratio(blame), self._odds[left_out])

    def is_all_pinned(self) -> bool:
        return not np.count_nonzero(self._odds < _PINNED_AT_ODDS)

    def widest_cut(self) -> Cut | None:
        """Every part that is not pinned."""
        order, chances = self._unpinned()
        return Cut(order, float(chances[-1])) if len(order) else None

    def best_cut(self, part_cost: float) -> Cut | None:
        """The cut whose replay tells the most for its cost. None once all parts are pinned.

        `part_cost` is what keeping one part adds to a replay, where an empty replay costs 1.
        """
        order, chances = self._unpinned()
        if not len(order):
            return None
        hopeful, best = np.count_nonzero(chances >= _LEAST_CHANCE), 0
        if hopeful > 1:
            kept = np.arange(len(self._odds) - 1.0, len(self._odds) - 1 - hopeful, -1)
            costs = _ONE + part_cost * kept
            best = int((_entropy(_NEARLY * chances[:hopeful]) / costs).argmax())
        return Cut(order[: best + 1], float(chances[best]))

    def _unpinned(self) -> tuple[Indices, Floats]:
        """Parts from the least suspect up, and the chance that all up to each one can go."""
        ranks = np.minimum(self._odds, 1e30)
        if self._supposed:
            # Cuts that cross each other tell more together.
            ranks *= _shuffles(self._supposed * _SHUFFLE_STRIDE % len(_SHUFFLES), len(ranks))
            order = ranks.argsort()
        else:
            # Ties keep their order, so a lone cut is a run of neighbours: causes cluster in time.
            order = ranks.astype(np.float32).argsort(kind="stable")
        order = order[self._odds[order] < _PINNED_AT_ODDS]
        # What is only supposed makes no cut more timid.
        return order, np.multiply.accumulate(self._needless[order])

    def _apply(self, left_out: Indices, ratio: float, odds_without: Floats) -> Floats:
        """Shares out one outcome's blame, and gives what it divided each part's odds by."""
        needless = _ONE / (_ONE + odds_without)
        all_needless = float(np.multiply.reduce(needless))
        # Of each part, all_needless / needless is the chance that none of the others is needed.
        divisors: Floats = _ONE + all_needless * (1 / ratio - 1) / needless
        self._odds[left_out] = np.minimum(odds_without / divisors, _MOST_ODDS)
        return divisors


def _shuffles(first: int, count: int) -> Floats:
    if first + count <= len(_SHUFFLES):
        return _SHUFFLES[first : first + count]
    return _SHUFFLES.take(np.arange(first, first + count), mode="wrap")


def _ratio(blame: float) -> float:
    return math.exp(blame if abs(blame) < _MOST_BLAME else math.copysign(_MOST_BLAME, blame))


def _entropy(chances: Floats) -> Floats:
    rest = _ONE - chances
    entropy: Floats = -chances * np.log(chances) - rest * np.log(rest)
    return entropy

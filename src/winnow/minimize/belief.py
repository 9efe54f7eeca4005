"""How likely each part of a lead is to be needed, and which parts to leave out next.

This is group testing with a noisy test. A replay that leaves out a needed part misses, or at
least hits less often, and one that leaves out none may still miss. Belief propagation shares the
blame for each miss among the parts that it left out, and takes it back from the others once one of
them explains it.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Positions = frozenset[int]  # among the parts

_SWEEPS = 3
# The miss of a longer shot would hardly move the belief, so it would be tried again and again.
_LEAST_CHANCE = 0.2
# Keeps exp() finite, and leaves every conclusion open to further evidence.
_MOST_BLAME = 30.0
# A part that has this much blame to itself explains every other miss without it.
_EXPLAINS_AT = 4.0


@dataclass(frozen=True)
class Cut:
    left_out: Positions
    chance: float  # that none of them is needed


class Belief:
    def __init__(
        self, priors: Sequence[float], outcomes: Sequence[tuple[Positions, float]]
    ) -> None:
        """An outcome is a set of parts that was left out, and its blame: the log of how much
        likelier what its replays did is if one of those parts is needed than if none is."""
        chances = np.array(priors, dtype=np.float64)
        self._log_odds: Floats = np.log(chances) - np.log1p(-chances)
        rows = [(_indices(left_out), blame) for left_out, blame in _telling(outcomes)]
        shares = [np.zeros(len(positions)) for positions, _ in rows]
        for _ in range(_SWEEPS):
            for row, (positions, blame) in enumerate(rows):
                without = self._log_odds[positions] - shares[row]
                shares[row] = _share_blame(without, blame)
                self._log_odds[positions] = without + shares[row]

    def suppose(self, left_out: Positions, blame: float) -> None:
        """Takes in one more outcome, without reconsidering the earlier ones."""
        positions = _indices(left_out)
        self._log_odds[positions] += _share_blame(self._log_odds[positions], blame)

    def widest_cut(self, pinned_at: float) -> Cut | None:
        """Every part that is not pinned."""
        order, chances = self._unpinned(pinned_at)
        return _prefix(order, chances, len(order)) if len(order) else None

    def best_cut(self, pinned_at: float, part_cost: float) -> Cut | None:
        """The cut whose replay tells the most for its cost. None once all parts are pinned.

        `part_cost` is what keeping one part adds to a replay, where an empty replay costs 1.
        """
        order, chances = self._unpinned(pinned_at)
        if not len(order):
            return None
        chances = chances[: max(1, np.count_nonzero(chances >= _LEAST_CHANCE))]
        kept = len(self._log_odds) - np.arange(1, len(chances) + 1)
        worth = _entropy(chances) / (1.0 + part_cost * kept)
        return _prefix(order, chances, int(np.argmax(worth)) + 1)

    def _unpinned(self, pinned_at: float) -> tuple[NDArray[np.intp], Floats]:
        """Parts from the least suspect up, and the chance that all up to each one can go."""
        # Ties keep their order, so that cuts are runs of neighbours: causes cluster in time.
        order = np.argsort(self._log_odds.round(6), kind="stable")
        order = order[self._log_odds[order] < np.log(pinned_at / (1 - pinned_at))]
        return order, np.exp(-np.cumsum(np.logaddexp(0.0, self._log_odds[order])))


def _telling(outcomes: Sequence[tuple[Positions, float]]) -> list[tuple[Positions, float]]:
    """Hits first, and then the misses from the narrowest up, less those that are explained."""
    culprits = {
        position
        for left_out, blame in outcomes
        if len(left_out) == 1 and blame >= _EXPLAINS_AT
        for position in left_out
    }
    telling = [
        (left_out, blame)
        for left_out, blame in outcomes
        if blame < 0 or culprits.isdisjoint(left_out) or (len(left_out) == 1)
    ]
    return sorted(telling, key=lambda outcome: (outcome[1] > 0, len(outcome[0])))


def _indices(positions: Positions) -> NDArray[np.intp]:
    return np.fromiter(positions, dtype=np.intp, count=len(positions))


def _prefix(order: NDArray[np.intp], chances: Floats, count: int) -> Cut:
    return Cut(frozenset(order[:count].tolist()), float(chances[count - 1]))


def _share_blame(log_odds: Floats, blame: float) -> Floats:
    blame = min(_MOST_BLAME, max(-_MOST_BLAME, blame))
    ratio = math.exp(blame)
    surprise = np.logaddexp(0.0, log_odds)
    others_needless = np.exp(surprise - np.add.reduce(surprise))
    shares: Floats = blame - np.log(others_needless + (1 - others_needless) * ratio)
    return shares


def _entropy(chances: Floats) -> Floats:
    inside = np.clip(chances, 1e-12, 1 - 1e-12)
    entropy: Floats = -inside * np.log(inside) - (1 - inside) * np.log1p(-inside)
    return entropy

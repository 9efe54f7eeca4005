"""Chooses cuts of a long trace along all its dimensions at once.

The inputs are *peeled*: those that the fewest imagined causes (causes.py) need, for the time that
they take, are left out, and the causes that needed them are forgotten. That is repeated, so each
choice follows from the last. Once half of the reboots have gone, the causes that consist of reboots
have gone too, and so the other half follows. The outcome may be the last bursts, or the moves of
hosts in the second half, or all that happened near one switch. No rule names any of those.

Cuts that run side by side must cross, since what their hits have in common is the next pool. So the
more of them are running, the more the choice among similar faults is left to a lot.

The peeling gives an order. The cut is made at the depth, with the waits and on the network that
tell the most for each second of replay. So a quick long shot can come before a slow safe one.
"""

from itertools import product
from typing import NamedTuple

import numpy as np

from winnow.minimize.cutting.belief import Floats, Indices
from winnow.minimize.cutting.causes import Contents, ImaginedCauses, Mask, effective_count
from winnow.minimize.cutting.kinship import (
    BURST,
    FAR_SWITCH,
    KIND,
    OBJECT,
    STRETCH,
    SWITCH,
    Kinship,
)
from winnow.minimize.outline import Outline
from winnow.replay.attempt import Subsequence

# Fewer faults than this are better left to a belief in each (belief.py). So are any of which
# most are needed.
_FEWEST_FAULTS = 8
# With dozens running, the only even bet left is to leave out next to nothing, which gains nothing.
_MOST_KEPT = 0.8
# Of a crowd of cuts only a few must hit, and the shorter those are, the sooner they end and the
# less they share. So each keeps at most this share, or what it takes to have a fair chance. That
# holds only while the replays speak for a cause of few faults, since a larger one would be in none.
_CROWD, _KEPT_IN_A_CROWD, _FAIR_CHANCE, _FEW_FAULTS = 8, 0.55, 0.1, 4.5
_PEELED_AT_ONCE = 0.25
_LEAST_CHANCE = 0.03
# A cause counts for this much while a replay that has it is running, so the next cut seeks others.
_WHILE_RUNNING = 0.85
# The scale of the lot, in the logarithm of a fault's worth: for each running cut, and at most.
_LOT_FOR_A_CUT, _MOST_LOT = 0.4, 3.0
_LEAST_SHARE_FOR_A_LOT = 0.05  # of the faults, that must be of one kind
# What is left of a replay's cost on next to no switches, and what a skipped second costs.
_COST_OF_NO_NETWORK, _COST_OF_WAITING = 0.35, 0.1
_SWITCHES_OF_THE_HARM = 12  # about so many are kept besides those that the inputs touch
_WAITS_IN_GRACES = (0.0, 3.0, 9.0, 27.0)


class WideCut(NamedTuple):
    inputs: list[int]
    graces: float  # of waits that stand in for the inputs that are left out
    has_own_network: bool
    chance: float


class Peeler:
    """One serves a whole search. What it remembers is only a cache of what the replays imply."""

    def __init__(self, outline: Outline, grace_s: float, shrinks_topology: bool) -> None:
        self._kinship = Kinship(outline)
        self._grace_s, self._start_s = grace_s, outline.startup_s + grace_s / 2
        self._switches, self._shrinks_topology = len(outline.topology.switches), shrinks_topology
        self._contents: dict[Subsequence, Contents] = {}
        self._whole = self.contents_of(Subsequence(tuple(self._kinship.numbers.tolist())))
        self._outcomes: list[tuple[Subsequence, bool]] | None = None

    def contents_of(self, candidate: Subsequence) -> Contents:
        if candidate not in self._contents:
            inputs = np.zeros(len(self._kinship.numbers), dtype=bool)
            inputs[self._kinship.rows_of(candidate.inputs)] = True
            seconds = self._kinship.seconds[inputs].sum() + sum(it.seconds for it in candidate.gaps)
            network = len(candidate.switches) / self._switches if candidate.switches else 1.0
            self._contents[candidate] = Contents(inputs, seconds / self._grace_s, network)
        return self._contents[candidate]

    def numbers_of(self, inputs: Mask) -> list[int]:
        numbers: list[int] = self._kinship.numbers[inputs].tolist()
        return numbers

    def learn(self, outcomes: list[tuple[Subsequence, bool]]) -> ImaginedCauses | None:
        """Takes in the replays so far, each with whether it hit, in the order in which they ended.

        Returns the imagined causes, or None if they are no longer of use.
        """
        kinship = self._kinship
        if self._outcomes is None or self._outcomes != outcomes[: len(self._outcomes)]:
            self._causes, self._outcomes = ImaginedCauses(kinship, self._whole), []
        causes = self._causes
        for candidate, is_hit in outcomes[len(self._outcomes) :]:
            causes.learn(self.contents_of(candidate), is_hit)
        self._outcomes, pool = outcomes, causes.pool
        # Each input is known by the first of its fault's inputs.
        first = np.where(pool.inputs[kinship.failure], kinship.failure, np.arange(len(pool.inputs)))
        faults = np.flatnonzero(np.bincount(first[pool.inputs]))
        self._pool, self._first, self._faults = pool, first, faults
        self._seconds = np.bincount(first, kinship.seconds * pool.inputs)[faults]
        self._fault_at = faults.searchsorted(first)[causes.inputs]
        self._needed = float(np.average(causes.causes.sizes, weights=causes.weights))
        is_sparse = len(faults) >= max(_FEWEST_FAULTS, 2 * self._needed)
        return causes if is_sparse and causes.fit_the_replays else None

    @property
    def fault_count(self) -> int:
        return len(self._faults)

    def while_running(self, weights: Floats, candidate: Subsequence) -> Floats:
        is_sought = self._causes.within(self.contents_of(candidate))
        return np.where(is_sought, _WHILE_RUNNING * weights, weights)

    def next_cut(self, weights: Floats, lead: Contents, seed: int, others: int) -> WideCut | None:
        """Chooses a cut that is to run beside so many `others`."""
        random = np.random.default_rng(seed)
        # A cut would flatter itself on the causes that it was chosen for, so others judge it.
        is_judge = random.random(len(weights)) < 0.5
        # The faults that a cause would need together share their lot, if that is by its object.
        cause = self._causes.causes.taken(random.choice(len(weights), 1, p=weights / weights.sum()))
        is_by_object = 2 * (cause.relations[cause.is_used] == OBJECT).sum() >= cause.sizes[0]
        tickets = self._kinship.groups[self._faults, OBJECT] if is_by_object else self._faults
        scale = min(_LOT_FOR_A_CUT * others, _MOST_LOT) * (not self._causes.has_retreated)
        lots = random.gumbel(scale=scale, size=tickets.max() + 1)[tickets]
        # Any one of a rare kind, such as restarts, may do. Hits must then agree on which they keep.
        kinds = self._kinship.groups[self._faults, KIND]
        lots *= np.bincount(kinds)[kinds] >= _LEAST_SHARE_FOR_A_LOT * len(kinds)
        order = self._peeled(weights * ~is_judge, np.exp(lots))[::-1]  # the last to go is first
        causes = self._causes.causes
        depth_of = np.empty_like(order)
        depth_of[order] = np.arange(len(order))
        depths = np.maximum.reduceat(
            depth_of[self._fault_at], np.cumsum(causes.sizes) - causes.sizes
        )
        weights = weights * is_judge / weights[is_judge].sum()
        seconds = np.cumsum(self._seconds[order])
        networks = {False: np.full(len(order), lead.network)}
        if self._shrinks_topology:
            networks[True] = self._own_networks(order)
        is_bold = others >= _CROWD and self._needed < _FEW_FAULTS
        offers = []
        for graces, (is_own, network) in product(_WAITS_IN_GRACES, networks.items()):
            if graces > 3 * self._pool.graces:
                break
            lasts = seconds / self._grace_s + graces
            needed = np.maximum(depths, lasts.searchsorted(causes.graces))
            needed[is_own & (causes.networks > 0)] = len(order)
            chances = np.cumsum(np.bincount(needed, weights, len(order) + 1), dtype=float)[:-1]
            scale = _COST_OF_NO_NETWORK + (1 - _COST_OF_NO_NETWORK) * network
            cost_s = (self._start_s + seconds) * scale + _COST_OF_WAITING * graces * self._grace_s
            is_allowed = (chances >= _LEAST_CHANCE) & (network <= lead.network / (1 + 0.5 * is_own))
            fair = int(chances.searchsorted(_FAIR_CHANCE)) + 1
            bold = max(fair, int(_KEPT_IN_A_CROWD * len(order))) if is_bold else len(order)
            is_allowed[min(bold, int(_MOST_KEPT * len(order))) :] = False
            worth = _entropy(chances) / cost_s * is_allowed
            depth = int(worth.argmax())
            offers.append((worth[depth], depth, graces, is_own, chances[depth]))
        best, depth, graces, is_own, chance = max(offers)
        if best <= 0:
            return None
        is_kept = np.zeros_like(self._pool.inputs)
        is_kept[self._faults[order[: depth + 1]]] = True
        inputs = self.numbers_of(is_kept[self._first] & self._pool.inputs & lead.inputs)
        return WideCut(inputs, graces, is_own, float(chance))

    def _peeled(self, weights: Floats, lots: Floats) -> Indices:
        """Returns the indices of the pool's faults, in the order in which they are left out."""
        causes, faults = self._causes.owners, self._fault_at
        left, order = np.arange(len(self._faults)), []
        weights = weights * (weights > 1e-4 * weights.max())
        while len(left):
            is_alive = weights[causes] > 0
            causes, faults = causes[is_alive], faults[is_alive]
            if len(causes):
                scale = effective_count(weights) / weights.sum()
                needs = scale * np.bincount(faults, weights[causes], len(self._faults))[left]
                shares_s = self._seconds[left] + self._start_s / len(left)
                worth = lots[left] * self._smoothed(needs, self._faults[left]) / shares_s
                left = left[worth.argsort()]
            count = max(1, int(_PEELED_AT_ONCE * len(left))) if len(causes) else len(left)
            is_gone = np.zeros(len(self._faults), dtype=bool)
            is_gone[left[:count]] = True
            weights[causes[is_gone[faults]]] = 0
            order.append(left[:count])
            left = left[count:]
        return np.concatenate(order)

    def _smoothed(self, needs: Floats, rows: Indices) -> Floats:
        """Estimates how many causes need each fault. `needs` has the counts, but they are so small
        as to be mostly chance. So a fault is judged by its kin first, and by its own count last.
        """
        expected = self._kinship.prior[rows] * (needs.sum() / self._kinship.prior[rows].sum())
        for column, inertia in ((KIND, 2), (STRETCH, 8), (OBJECT, 8), (BURST, 8)):
            groups = self._kinship.groups[rows, column]
            seen, foreseen = np.bincount(groups, needs), np.bincount(groups, expected)
            expected *= (seen[groups] + inertia) / (foreseen[groups] + inertia)
        smoothed: Floats = expected * (needs + 8) / (expected + 8)
        return smoothed

    def _own_networks(self, order: Indices) -> Floats:
        """Estimates the share of the switches that each longer start of `order` touches."""
        touched = self._kinship.groups[self._faults[order]][:, [SWITCH, FAR_SWITCH]]
        _, first_at = np.unique(touched, return_index=True)
        counts = np.cumsum(np.bincount(first_at // 2, minlength=len(order)))
        return (_SWITCHES_OF_THE_HARM + 1.2 * counts) / self._switches


def _entropy(chances: Floats) -> Floats:
    chances = np.clip(chances, 1e-9, 1 - 1e-9)
    return -chances * np.log(chances) - (1 - chances) * np.log(1 - chances)

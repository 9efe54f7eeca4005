"""Imagines thousands of causes that the bug might have, and weighs each by the replays so far.

A *cause* is a few inputs, and perhaps a need for time to pass or for a large network. Its first
input is drawn by suspicion, and each further one from among the kin of an earlier one (kinship.py).
All are drawn from the *pool*, the inputs that every replay which hit has had. Each replay that had
all of a cause, and yet missed, lowers that cause's weight:

    imagined cause                        weight   after a miss of the last 200 inputs
    two inputs of the last burst            1        0.1
    five moves of h3                        1        1
    an early reboot, and the last input     1        1

The chance that a cut will hit is then the weight of the causes that it has whole. Unlike a chance
for each input, this knows that a cut which keeps one move of h3 had better keep the others.
"""

import math
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from winnow.minimize.cutting.belief import Floats, Indices
from winnow.minimize.cutting.kinship import ANY, SUSPECT, Kinship

Mask = NDArray[np.bool_]

_CAUSES = 2048
_FEWEST_CAUSES = 20  # if a hit leaves fewer, they are all drawn anew
# The chances that a cause has 0, 1, 2... faults.
_SIZES = np.array([0, 14, 22, 19, 14, 9, 6, 4, 3, 2, 2, 1, 1, 1, 1, 0.5, 0.5, 0]) / 100
_PLACES = np.arange(len(_SIZES) - 2)
# How often each column of `Kinship` leads from one input of a cause to the next.
_RELATIONS = np.array([4, 1, 3, 3, 0.25, 0.25, 0.5, 0.5, 3, 4])
_RELATIONS /= _RELATIONS.sum()
_FIRST_IS_SUSPECT = 0.9
# A cause mostly keeps to one or two relations, as when it is ten moves of one host.
_VARIETY = 1.0
# The chances that a cause needs this many times `grace` to pass, and this share of the switches.
_GRACES = {0.0: 0.86, 1.0: 0.07, 3.0: 0.04, 9.0: 0.02, 27.0: 0.01}
_NETWORKS = {0.0: 0.7, 0.05: 0.05, 0.1: 0.05, 0.25: 0.05, 0.51: 0.15}
# The chances that a replay which has the cause hits this often.
_RATES = {0.97: 0.6, 0.75: 0.25, 0.45: 0.15}
_RENEW_BELOW = 0.3  # of the causes, if no more than that share has any weight
_STEPS_FOR_A_BIT = 4  # for each halving of that share, the copies are varied so often
# A run of misses that is this unlikely puts the pool in doubt, and then the whole model.
_UNLIKELY, _INCREDIBLE = 1e-2, 1e-8
_MOST_RETREATS = 2
_MOST_HITS = 400  # more would make a cause's chance too small for a float


class Contents(NamedTuple):
    """What one shortened trace has."""

    inputs: Mask  # by the rows of `Kinship`
    graces: float  # about how long it lasts
    network: float  # its share of the switches

    def is_within(self, other: "Contents") -> bool:
        has_less = self.graces <= other.graces and self.network <= other.network
        return has_less and not (self.inputs > other.inputs).any()

    def shared_with(self, other: "Contents") -> "Contents":
        amounts = min(self.graces, other.graces), min(self.network, other.network)
        return Contents(self.inputs & other.inputs, *amounts)


class Causes(NamedTuple):
    """Many causes. The first four arrays have a row for each, and a column for each input."""

    inputs: Indices
    parents: Indices  # the column of the input from whose kin this one was drawn
    relations: Indices
    groups: Indices  # from which it was drawn
    sizes: Indices
    graces: Floats
    networks: Floats
    rates: Floats  # how often a replay hits if it has the cause

    def taken(self, which: Indices) -> "Causes":
        return Causes._make(each[which] for each in self)

    @property
    def is_used(self) -> Mask:
        return self.sizes[:, None] > _PLACES


class ImaginedCauses:
    """A particle filter. Whenever the evidence has left too few causes with any weight, those are
    copied, and the copies are varied by Metropolis-Hastings steps so that they fit it as well.
    """

    weights: Floats

    def __init__(self, kinship: Kinship, whole: Contents) -> None:
        # It is seeded, so that whoever takes a search up from its log makes the same choices.
        self._kinship, self._random = kinship, np.random.default_rng(0)
        self._smallest_hit, self._hits, self._retreats = whole, 0, 0
        self._misses: list[Contents] = []
        self._start_afresh(whole)
        # The chance that was foreseen for all the misses since the last hit.
        self.chance_of_no_hit = 1.0

    @property
    def fit_the_replays(self) -> bool:
        """False if the bug seems unlike any of the causes, as when it needs dozens of inputs."""
        return self._retreats <= _MOST_RETREATS and self.chance_of_no_hit > _INCREDIBLE

    @property
    def has_retreated(self) -> bool:
        return self._retreats > 0

    def within(self, contents: Contents) -> Mask:
        """Says of each cause whether a trace with these contents has all that it needs."""
        causes = self.causes
        has_all: Mask = (causes.graces <= contents.graces) & (causes.networks <= contents.network)
        has_all[self.owners[~contents.inputs[self.inputs]]] = False
        return has_all

    def learn(self, contents: Contents, is_hit: bool) -> None:
        """Takes in the outcome of one more replay."""
        if self._retreats <= _MOST_RETREATS:
            (self._learn_of_hit if is_hit else self._learn_of_miss)(contents)

    def _learn_of_hit(self, contents: Contents) -> None:
        self._hits, self.chance_of_no_hit = self._hits + 1, 1.0
        self._smallest_hit = min(contents, self._smallest_hit, key=lambda it: it.inputs.sum())
        pool = self.pool.shared_with(contents)
        self.weights = self.weights * self.within(pool) * self.causes.rates
        if effective_count(self.weights) >= _FEWEST_CAUSES:
            self._narrow_to(pool)
            self._renew(below=1.0)  # which leaves none outside the pool
        elif pool.inputs.any():
            self._start_afresh(pool)
        else:
            self._retreat()

    def _learn_of_miss(self, contents: Contents) -> None:
        self.chance_of_no_hit *= self._weigh_miss(contents)
        self._renew(_RENEW_BELOW)
        is_untried = self.pool.inputs.sum() < self._smallest_hit.inputs.sum()
        if is_untried and self.chance_of_no_hit < _UNLIKELY:
            self._retreat()

    def _retreat(self) -> None:
        """What the hits have in common need not be enough, if they had different causes."""
        self._retreats, self.chance_of_no_hit = self._retreats + 1, 1.0
        if self.fit_the_replays and self._smallest_hit.inputs.any():
            self._start_afresh(self._smallest_hit)

    def _weigh_miss(self, contents: Contents) -> float:
        """Returns the chance that was foreseen for it."""
        self._misses.append(contents)
        before = self.weights / self.weights.sum()
        self.weights = before * (1 - self.within(contents) * self.causes.rates)
        return float(self.weights.sum())

    def _start_afresh(self, pool: Contents) -> None:
        self._narrow_to(pool)
        sizes = self._random.choice(len(_SIZES), _CAUSES, p=_SIZES)
        inputs, parents, relations, groups = np.zeros((4, _CAUSES, len(_PLACES)), dtype=np.intp)
        causes = Causes(inputs, parents, relations, groups, sizes, *self._amounts())
        for place in _PLACES.tolist():
            self._relate(causes, np.flatnonzero(sizes > place), place, others=place - 1)
        self._draw(causes, causes.is_used & (relations >= SUSPECT))
        self._adopt(causes, self._chance_of_the_hits(causes))
        misses, self._misses = self._misses, []
        for each in misses:
            self._renew(_RENEW_BELOW / 3)
            self._weigh_miss(each)
        self._renew(_RENEW_BELOW)

    def _narrow_to(self, pool: Contents) -> None:
        kinship, self.pool = self._kinship, pool
        is_in = pool.inputs[kinship.members]
        self._members = kinship.members[is_in]
        self._counts = np.bincount(kinship.group_of_member, is_in).astype(np.intp)
        self._starts = np.cumsum(self._counts) - self._counts
        self._shares = self._counts / kinship.group_sizes

    def _adopt(self, causes: Causes, weights: Floats) -> None:
        self.causes, self.weights = causes, weights
        # The inputs of all the causes, one cause after another, and the cause of each.
        self.inputs = causes.inputs[causes.is_used]
        self.owners = np.repeat(np.arange(_CAUSES), causes.sizes)

    def _chance_of_the_hits(self, causes: Causes) -> Floats:
        """The chance that each cause would have lain in the pool, had it been drawn freely, and
        would have hit as often. A pool that has kept all the moves of h3 speaks for a cause there.
        """
        chances: Floats = self._shares[causes.groups].prod(axis=1, where=causes.is_used)
        return chances * causes.rates ** min(self._hits, _MOST_HITS)

    def _renew(self, below: float) -> None:
        share = effective_count(self.weights) / _CAUSES
        if share >= below:
            return
        totals = np.cumsum(self.weights)
        marks = (np.arange(_CAUSES) + 0.5) * totals[-1] / _CAUSES
        causes, count_misses = self.causes.taken(totals.searchsorted(marks)), self._miss_counter()
        misses, chances = count_misses(causes), self._chance_of_the_hits(causes)
        for _ in range(round(_STEPS_FOR_A_BIT * math.log2(1 / share))):
            other = self._varied(causes)
            its_misses, its_chances = count_misses(other), self._chance_of_the_hits(other)
            odds = its_chances * _SIZES[other.sizes] / (chances * _SIZES[causes.sizes])
            odds *= np.exp(its_misses * np.log1p(-other.rates) - misses * np.log1p(-causes.rates))
            taken = np.flatnonzero(self._random.random(_CAUSES) < odds)
            old, new = (*causes, misses, chances), (*other, its_misses, its_chances)
            for values, its_values in zip(old, new, strict=True):
                values[taken] = its_values[taken]
        self._adopt(causes, np.ones(_CAUSES))

    def _miss_counter(self) -> Callable[[Causes], Indices]:
        """Returns a function that says, of each cause, how many replays had it and yet missed.

        Its tables have one bit for each miss, so that 64 are dealt with at a time.
        """
        nothing = Contents(np.zeros_like(self.pool.inputs), 0.0, 0.0)
        misses = [*self._misses, *[nothing] * (64 - len(self._misses) % 64)]
        inputs, graces, networks = map(np.array, zip(*misses, strict=True))
        times, shares = np.array([*_GRACES]), np.array([*_NETWORKS])
        by_input, by_time, by_share = (
            np.packbits(np.ascontiguousarray(had), axis=1).view(np.uint64)
            for had in (inputs.T, times[:, None] <= graces, shares[:, None] <= networks)
        )

        def count(causes: Causes) -> Indices:
            starts = np.cumsum(causes.sizes) - causes.sizes
            bits = np.bitwise_and.reduceat(by_input[causes.inputs[causes.is_used]], starts)
            bits &= by_time[times.searchsorted(causes.graces)]
            bits &= by_share[shares.searchsorted(causes.networks)]
            counts: Indices = np.bitwise_count(bits).sum(axis=1, dtype=np.intp)
            return counts

        return count

    def _varied(self, causes: Causes) -> Causes:
        """Changes one thing in each cause: an input, the number of inputs, or its other needs."""
        other, (step, which) = Causes._make(map(np.copy, causes)), self._random.random((2, _CAUSES))
        grows = (step < 0.15) & (causes.sizes < len(_PLACES))
        other.sizes[grows] += 1
        other.sizes[(step > 0.85) & (causes.sizes > 1)] -= 1
        has_new_needs = (step >= 0.15) & (step < 0.3)
        needs = other.graces, other.networks, other.rates
        for amounts, drawn in zip(needs, self._amounts(), strict=True):
            np.copyto(amounts, drawn, where=has_new_needs)
        changed = np.flatnonzero(grows | ((step >= 0.3) & (step <= 0.85)))
        places = np.where(grows, causes.sizes, which * causes.sizes).astype(np.intp)[changed]
        self._relate(other, changed, places, others=other.sizes[changed] - 2)
        is_stale = np.zeros(other.inputs.shape, dtype=bool)
        is_stale[changed, places] = True
        self._draw(other, is_stale)
        return other

    def _relate(
        self, causes: Causes, rows: Indices, places: Indices | int, others: Indices | int
    ) -> None:
        """Chooses for one input of each cause from whose kin it is drawn, and by which relation.
        That is often a relation that one of the cause's `others` has, the first input aside.
        """
        parent, urn, fresh = self._random.random((3, len(rows)))
        drawn = (urn * (others + _VARIETY)).astype(np.intp)
        is_copied = drawn < others
        copied = causes.relations[rows, is_copied * (1 + drawn + (1 + drawn >= places))]
        relations = np.where(is_copied, copied, np.cumsum(_RELATIONS[:-1]).searchsorted(fresh))
        of_the_first = np.where(fresh < _FIRST_IS_SUSPECT, SUSPECT, ANY)
        causes.relations[rows, places] = np.where(places, relations, of_the_first)
        causes.parents[rows, places] = parent * places

    def _draw(self, causes: Causes, is_stale: Mask) -> None:
        """Draws the stale inputs anew from the pool, and then those that were kin to them."""
        kinship, is_kin = self._kinship, causes.is_used & (causes.relations < SUSPECT)
        rows, places = np.nonzero(is_stale)
        while len(rows):
            side, pick = self._random.random((2, len(rows)))
            parents = causes.inputs[rows, causes.parents[rows, places]]
            parents = np.where(side < 0.5, parents, kinship.partner[parents])
            groups = kinship.groups[parents, causes.relations[rows, places]]
            picked = self._starts[groups] + (pick * self._counts[groups]).astype(np.intp)
            causes.inputs[rows, places] = self._members.take(picked, mode="clip")
            causes.groups[rows, places] = groups
            at, places = np.nonzero(is_kin[rows] & (causes.parents[rows] == places[:, None]))
            rows = rows[at]

    def _amounts(self) -> Iterator[Floats]:
        """Draws for each cause its need of time, its need of switches, and its rate."""
        limits = self.pool.graces, self.pool.network, 1.0
        for chances, most in zip((_GRACES, _NETWORKS, _RATES), limits, strict=True):
            amounts, weights = np.array([each for each in chances.items() if each[0] <= most]).T
            yield amounts[self._random.choice(len(amounts), _CAUSES, p=weights / weights.sum())]


def effective_count(weights: Floats) -> float:
    """How many causes of equal weight would tell as much as these do."""
    return float(weights.sum() ** 2 / (np.square(weights).sum() or 1))

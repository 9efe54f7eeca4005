"""Chooses *cuts*: copies of the smallest failing trace so far, with some of its parts left out.

A cut's parts are chosen as if no replay that is still running will reproduce the bug, and its size
by what is really known. So cuts that run at the same time leave out different parts, each as boldly
as if it were alone. If several of them do reproduce, nothing has to merge them: what any of them
left out is hardly suspect any more, and is left out of all later cuts.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from typing import Generic, NamedTuple, TypeVar

import numpy as np

from winnow.minimize.cutting.belief import Belief, Indices
from winnow.minimize.evidence.rates import Standard
from winnow.minimize.evidence.trials import Trial

Member = TypeVar("Member", bound=Hashable)

# The least and the greatest chance that a cut is given. The miss of a longer shot would hardly move
# the belief, so it would be tried again and again. Parts that are safer than this all go at once.
_LEAST_CHANCE, _SAFE_CHANCE = 0.2, 0.7
# A belief expects few parts to be needed. If most are, it blames every miss on a few, and goes on
# trusting wide cuts of the rest. So cuts are halved, as in delta debugging, each time that misses
# with this much blame have led to nothing. For a bug that always comes, that is about two dozen.
_BLAME_TO_HALVE = 48.0


class Parts(Generic[Member]):
    """One way to divide a trace's inputs, or its timing constraints, into groups that the search
    keeps or leaves out as a whole.
    """

    def __init__(
        self,
        priors: dict[tuple[Member, ...], float],
        members_of: Callable[[Trial], Iterable[Member]],
        goes_first: int | None = None,
    ) -> None:
        """`priors` has, for each group, the chance that the bug needs it. `members_of` says which
        members a shortened trace kept.

        The group at index `goes_first` makes replays slow, so it is left out unless it is probably
        needed.
        """
        self.goes_first = goes_first
        self.groups, self.priors = list(priors), np.array([*priors.values()])
        self.sizes = np.array([len(group) for group in priors])
        self._members_of = members_of
        self._left_out: dict[object, Indices] = {}

    def left_out_by(self, trial: Trial, wholly: bool) -> Indices:
        """Returns the indices of the groups from which this shortened trace lacks some member, or
        with `wholly`, every member.
        """
        key = trial, wholly, bool(trial.hits), bool(trial.attempts)  # what `members_of` may heed
        if key not in self._left_out:
            kept = set(self._members_of(trial))
            is_gone = kept.isdisjoint if wholly else lambda group: not kept.issuperset(group)
            self._left_out[key] = np.flatnonzero([*map(is_gone, self.groups)])
        return self._left_out[key]

    def without(self, left_out: Indices) -> list[Member]:
        gone = set(left_out.tolist())
        return [each for at, group in enumerate(self.groups) if at not in gone for each in group]


class Cut(NamedTuple):
    worth: float  # by what factor it is expected to shrink the candidate, for its replay's cost
    chance: float  # that none of the parts that it leaves out is needed
    left_out: Indices


class Cutter(Generic[Member]):
    """Chooses which groups of inputs (or of timing constraints) to leave out of a trace next.

    It works with one way of grouping them, such as by link, and learns from the replays so far
    which groups the bug is likely to need.
    """

    def __init__(
        self,
        parts: Parts[Member],
        trials: Iterable[Trial],
        standard: Standard,
        cost: float = 0.0,
        fruitless_misses: int = 0,
    ) -> None:
        """`trials` are the shortened traces that were replayed so far.

        `cost` is the time that each kept input adds to a replay, where a replay with no inputs
        costs 1. `fruitless_misses` counts the misses since a new shortened trace last hit.
        """
        self.parts = parts
        self._miss_blame, self._cost = standard.blame(0, 1), cost
        self._halvings = int(fruitless_misses * self._miss_blame / _BLAME_TO_HALVE)
        self._blames: dict[bytes, float] = defaultdict(float)
        outcomes, running = {}, []
        for trial in trials:
            blame = standard.blame(trial.hits, trial.misses)
            # A miss may be due to any part that lost a member. A hit clears those that lost all.
            left_out = parts.left_out_by(trial, wholly=blame < 0)
            if len(left_out):
                outcomes[left_out.tobytes()] = left_out
                self._blames[left_out.tobytes()] += blame
                running += [left_out] * bool(trial.running)
        self.belief = Belief(parts.priors, [(outcomes[key], self._blames[key]) for key in outcomes])
        for left_out in () if self.belief.is_settled else running:
            self.belief.suppose(left_out, self._miss_blame)

    def next_cut(self) -> Cut | None:
        """Picks the groups to leave out next, so that the replay tells the most for the time it
        takes.

        Returns None once every group seems to be needed for the bug.
        """
        order, chances = self.belief.least_suspect(self.parts.goes_first)
        if not len(order):
            return None
        kept = self.parts.sizes.sum() - np.cumsum(self.parts.sizes[order])
        costs, odds = 1 + self._cost * kept, np.clip(chances, 1e-9, 1 - 1e-9)
        entropy = -odds * np.log(odds) - (1 - odds) * np.log(1 - odds)
        last = int((entropy / costs * (chances >= _LEAST_CHANCE)).argmax())
        last >>= self._halvings
        # A belief keeps one chance for each part, so it cannot hold "one of these, but who knows
        # which". It might then ask for the same wide cut for ever, and so that cut is halved.
        while last and self._blames[np.sort(order[: last + 1]).tobytes()] >= 2 * self._miss_blame:
            last //= 2
        shrinking = math.log((self.parts.sizes.sum() + 1) / (kept[last] + 1))
        return Cut(chances[last] * shrinking / costs[last], chances[last], order[: last + 1])

    def take(self, cut: Cut) -> tuple[list[Member], float]:
        """Commits to trying this cut, so that the next choices leave out other parts of the trace.

        Returns the members that it keeps, and the chance that it still has all that the bug needs.
        """
        self.belief.suppose(cut.left_out, self._miss_blame)
        return self.parts.without(cut.left_out), min(float(cut.chance), _SAFE_CHANCE)


def best_cuts(cutters: Sequence[Cutter[Member]]) -> Iterator[tuple[list[Member], float]]:
    """Yields shorter versions of a trace to try: what each keeps, and the chance that this is
    enough.

    Each cutter groups the trace's parts in its own way, and the one with the most promising offer
    is taken each time. The first cutter decides when there is nothing left to remove. No more
    offers are taken than it has groups, since further ones would only repeat those.
    """
    first = cutters[0]
    if first.belief.is_settled:
        return
    # Where one hit proves little, many cuts together may have cleared parts that none did alone.
    order, chances = first.belief.least_suspect()
    if len(order) and chances[-1] >= _SAFE_CHANCE:
        yield first.parts.without(order), _SAFE_CHANCE
    next_cuts = {cutter: cutter.next_cut() for cutter in cutters}
    for _ in first.parts.groups:
        offers = [(cut, cutter) for cutter, cut in next_cuts.items() if cut]
        if not offers:
            return
        cut, cutter = max(offers, key=lambda offer: offer[0].worth)
        yield cutter.take(cut)
        next_cuts[cutter] = cutter.next_cut()

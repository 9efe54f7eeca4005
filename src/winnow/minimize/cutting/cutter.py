"""Leaves out parts of a lead, side by side.

A cut's parts are chosen as if every replay still running will miss, and its size by what is known.
So cuts that run at the same time leave out different parts, each as boldly as if it were alone.
Their hits merge by themselves: what any of them left out is hardly suspect any more, and is left
out of all later cuts.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from winnow.minimize.cutting.belief import Belief, Cut
from winnow.minimize.cutting.bits import Bits, Indices
from winnow.minimize.cutting.parts import Parts
from winnow.minimize.evidence.rates import Standard
from winnow.minimize.evidence.trials import Trial

# A miss with something that the lead does not have may be due to that, and not to what it lacked.
_UNMASKED_SHARE = 0.8
# Parts that are this likely to be needless all together are all left out at once.
_SAFE_AT = 0.7
# A part that has this much blame to itself explains every other miss without it.
_EXPLAINS_AT = 4.0


class Kept(NamedTuple):
    members: Bits
    chance: float  # that nothing else is needed


class Cutter:
    """Cuts a lead along one way of dividing it into parts."""

    def __init__(
        self,
        parts: Parts,
        trials: Iterable[tuple[Bits, Trial]],
        standard: Standard,
        member_cost: float = 0.0,
        weight: float = 1.0,
    ) -> None:
        """Each trial comes with the members that it kept. A replay of no members costs 1.

        `weight` is how much its cuts are worth beside those of another cutter.
        """
        self._parts = parts
        self._standard = standard
        self._member_cost = member_cost
        self._weight = weight
        # By the mask of the members that were left out.
        self._blames: dict[int, float] = {}
        self._to_suppose: list[Indices] = []
        self._weigh(trials)
        self._belief = Belief(parts.priors, self._outcomes())
        self.is_done = self._belief.is_all_pinned()
        self._next: tuple[Cut, Bits] | None = None

    def __len__(self) -> int:
        return len(self._parts)

    def safe_cut(self) -> Kept | None:
        """Where one hit proves little, many cuts together may clear parts that none did alone."""
        cut = self._belief.widest_cut()
        if cut is None or cut.chance < _SAFE_AT:
            return None
        return Kept(self._parts.without(cut.left_out), _SAFE_AT)

    def worth(self) -> float:
        """Of its next cut: by what factor the lead is expected to shrink, for a replay's cost."""
        self._next = self._next or self._choose()
        if self._next is None:
            return -math.inf
        cut, kept = self._next
        shrinking = math.log((len(self._parts.members) + 1) / (len(kept) + 1))
        return self._weight * cut.chance * shrinking / (1 + self._member_cost * len(kept))

    def take(self) -> Kept:
        """Its next cut, once `worth` has shown that there is one."""
        assert self._next is not None
        ((left_out, chance), kept), self._next = self._next, None
        # A belief keeps one chance for each part, so it cannot hold "one of these, but who knows
        # which". It may then ask for the same wide cut for ever.
        two_misses = self._standard.blame(0, 2)
        while len(left_out) > 1 and self._blame_without(kept) >= two_misses:
            left_out = left_out[: len(left_out) // 2]
            kept = self._parts.without(left_out)
        self._to_suppose = [left_out]
        return Kept(kept, min(chance, _SAFE_AT))

    def _blame_without(self, kept: Bits) -> float:
        return self._blames.get(self._parts.members.mask ^ kept.mask, 0.0)

    def _choose(self) -> tuple[Cut, Bits] | None:
        if self.is_done:
            return None
        for left_out in self._to_suppose:
            self._belief.suppose(left_out, self._standard.blame(0, 1))
        self._to_suppose = []
        members_each = len(self._parts.members) / len(self._parts)
        cut = self._belief.best_cut(self._member_cost * members_each)
        return None if cut is None else (cut, self._parts.without(cut.left_out))

    def _weigh(self, trials: Iterable[tuple[Bits, Trial]]) -> None:
        members, (good, bad, _) = self._parts.members.mask, self._standard
        masked = Standard(_UNMASKED_SHARE * good, _UNMASKED_SHARE * bad)
        for kept, trial in trials:
            shared = members & kept.mask
            if lacking := members ^ shared:
                standard = self._standard if shared == kept.mask else masked
                blame = standard.blame(trial.hits, trial.misses)
                self._blames[lacking] = self._blames.get(lacking, 0.0) + blame
                if trial.running:
                    self._to_suppose.append(self._parts.touched_by(lacking))

    def _outcomes(self) -> list[tuple[Indices, float]]:
        """Without the misses that one part explains by itself."""
        parts, culprits = self._parts, 0
        for lacking, blame in self._blames.items():
            if blame >= _EXPLAINS_AT:
                culprits |= parts.sole_part(lacking)
        # A miss may be due to any part that lost a member. A hit clears only those that lost all.
        outcomes = (
            (parts.touched_by(lacking) if blame > 0 else parts.within(lacking), blame)
            for lacking, blame in self._blames.items()
            if blame < 0 or (blame and (not lacking & culprits or parts.sole_part(lacking)))
        )
        return [each for each in outcomes if len(each[0])]


def best_cuts(cutters: Sequence[Cutter]) -> Iterator[tuple[Cutter, Kept]]:
    """Each from the cutter whose next cut is worth the most.

    The first cutter decides when there is nothing left to cut. It gives no more cuts than it has
    parts, since further ones would only repeat those.
    """
    first = cutters[0]
    if first.is_done:
        return
    if safe := first.safe_cut():
        yield first, safe
    for _ in range(len(first)):
        cutter = max(cutters, key=Cutter.worth)
        if cutter.worth() == -math.inf:
            return
        yield cutter, cutter.take()

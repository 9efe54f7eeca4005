"""What a cut may leave out: a lead's members, in groups that go or stay together."""

from collections.abc import Iterator

import numpy as np

from winnow.minimize.cutting.belief import Floats
from winnow.minimize.cutting.bits import Bits, Indices


class Parts:
    def __init__(self, members: Indices, positions: Indices, priors: Floats) -> None:
        """`positions` gives each member's part, and `priors` each part's chance of being needed."""
        self.members = Bits.of(members)
        self.priors = priors
        self._members = members
        self._positions = positions
        self._position_of = np.zeros(self.members.mask.bit_length(), np.intp)
        self._position_of[members] = positions
        self._sizes = np.bincount(positions)
        self._most_members = int(self._sizes.max(initial=0))
        self._all_kept = np.ones(len(priors), np.bool_)
        self._touched: dict[int, Indices] = {}
        self._within: dict[int, Indices] = {}
        self._sole: dict[int, int] = {}

    def __len__(self) -> int:
        return len(self.priors)

    def __iter__(self) -> Iterator[Bits]:
        masks = [0] * len(self)
        for member, position in zip(self._members.tolist(), self._positions.tolist(), strict=True):
            masks[position] |= 1 << member
        return map(Bits, masks)

    def without(self, left_out: Indices) -> Bits:
        """The members of all other parts."""
        is_kept = self._all_kept.copy()
        is_kept[left_out] = False
        kept = Bits.of(self._members[is_kept[self._positions]])
        self._touched[self.members.mask ^ kept.mask] = left_out.copy()  # for when it has been tried
        return kept

    def touched_by(self, mask: int) -> Indices:
        """The parts that hold any of these members."""
        if mask not in self._touched:
            positions = self._position_of[Bits(mask).indices()]
            if self._most_members > 1:
                positions = np.bincount(positions).nonzero()[0]
            self._touched[mask] = positions
        return self._touched[mask]

    def within(self, mask: int) -> Indices:
        """The parts that hold no other members than these."""
        if self._most_members == 1:
            return self.touched_by(mask)
        if mask not in self._within:
            counts = np.bincount(self._position_of[Bits(mask).indices()], minlength=len(self))
            self._within[mask] = (counts == self._sizes).nonzero()[0]
        return self._within[mask]

    def sole_part(self, mask: int) -> int:
        """The mask of the part that holds all of these members; 0 if no part does."""
        if mask not in self._sole:
            part = 0
            if mask.bit_count() <= self._most_members:
                position = self._position_of[mask.bit_length() - 1]
                part = Bits.of(self._members[self._positions == position]).mask
            self._sole[mask] = part if mask & part == mask else 0
        return self._sole[mask]

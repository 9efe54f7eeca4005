"""Sizes each cut as if every replay still running will miss, and keeps cuts to neighbours.

The wider the round, the less each cut then leaves out. See journal/wide-rounds.md.
"""

from winnow.minimize import cutting
from winnow.minimize.cutting.belief import Belief
from winnow.minimize.cutting.bits import Indices


class TimidBelief(Belief):
    def suppose(self, left_out: Indices, blame: float) -> None:
        super().suppose(left_out, blame)
        self._needless, self._supposed = 1 / (1 + self._odds), 0


def make_cuts_timid() -> None:
    cutting.Belief = TimidBelief  # type: ignore[attr-defined]

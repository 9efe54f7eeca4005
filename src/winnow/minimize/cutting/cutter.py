"""Leaves out parts of a lead, side by side.

A cut's parts are chosen as if every replay still running will miss, and its size by what is known.
So cuts that run at the same time leave out different parts, each as boldly as if it were alone.
Their hits merge by themselves: what any of them left out is hardly suspect any more, and is left
out of all later cuts.
"""

import math
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from typing import TypeVar

import numpy as np

from winnow.minimize.cutting.belief import Belief, Cut
from winnow.minimize.cutting.bits import Bits, Indices
from winnow.minimize.cutting.parts import Parts
from winnow.minimize.evidence.agenda import NEEDED_WIDTH, Agenda
from winnow.minimize.evidence.rates import Standard
from winnow.minimize.evidence.trials import FEW_INPUTS, Trial

Member = TypeVar("Member", bound=Hashable)

# A part this likely to be needed is left out of no more cuts.
_PINNED_AT = 0.75
# A miss with something that the lead does not have may be due to that, and not to what it lacked.
_UNMASKED_SHARE = 0.8
# A cut that is this likely to pass is given all the tries that it needs at once.
_SAFE_AT = 0.7
_MOST_AT_ONCE = 4  # of the same cut
_MOST_REFUSALS = 30
_MISSES_TO_NARROW = 2
# A part that has this much blame to itself explains every other miss without it.
_EXPLAINS_AT = 4.0


class Cutter:
    """Cuts a lead along one way of dividing it into parts."""

    def __init__(
        self,
        parts: Parts,
        trials: Iterable[tuple[Bits, Trial]],
        standard: Standard,
        trial_of: Callable[[Bits], Trial],
        member_cost: float = 0.0,
    ) -> None:
        """Each trial comes with the members that it kept. A replay of no members costs 1."""
        self._parts = parts
        self.standard = standard
        self._member_cost = member_cost
        self.trial_of = trial_of
        self._belief, self._to_suppose = self._weigh(trials)
        self.is_waiting = bool(self._to_suppose)
        self._running = sum(count for _, count in self._to_suppose)
        self.is_done = self._belief.is_all_pinned(_PINNED_AT)
        self._next: tuple[Cut, Bits] | None = None

    def room(self) -> float:
        """For further cuts beside those that are running. More would only repeat them."""
        parts = len(self._parts)
        # A busy farm would start the speculative ones in its gaps, and stop them a moment later.
        width = min(parts, NEEDED_WIDTH) if parts <= FEW_INPUTS else parts
        return width / self.standard.rate - self._running

    def worth(self) -> float:
        """Of its next cut: by what factor the lead is expected to shrink, for a replay's cost."""
        if self._next is None:
            self._next = self._choose()
        if self._next is None:
            return -math.inf
        cut, kept = self._next
        shrinking = math.log((len(self._parts.members) + 1) / (len(kept) + 1))
        return cut.chance * shrinking / (1 + self._member_cost * len(kept))

    def take(self) -> Trial:
        """Its next cut, once `worth` has shown that there is one."""
        assert self._next is not None
        (cut, kept), self._next = self._next, None
        left_out, trial = cut.left_out, self.trial_of(kept)
        # A belief keeps one chance for each part, so it cannot hold "one of these, but who knows
        # which". It may then ask for the same wide cut for ever.
        while len(left_out) > 1 and trial.misses >= _MISSES_TO_NARROW and not trial.hits:
            left_out = left_out[: len(left_out) // 2]
            trial = self.trial_of(self._parts.without(left_out))
        self._to_suppose = [(left_out, 1)]
        return trial

    def ask_to_trust_widest(self, agenda: Agenda, pinned_at: float = _PINNED_AT) -> bool:
        """Where one hit proves little, many cuts together may clear parts that none did alone."""
        cut = self._belief.widest_cut(pinned_at) if self.standard.strict else None
        if cut is None or cut.chance < _SAFE_AT:
            return False
        trial = self.trial_of(self._parts.without(cut.left_out))
        if self.standard.rules_out(trial):
            return False
        return agenda.want(trial, self.standard.tries_to_trust(trial))

    def _choose(self) -> tuple[Cut, Bits] | None:
        if self.is_done:
            return None
        for left_out, misses in self._to_suppose:
            self._belief.suppose(left_out, self.standard.blame(0, misses))
        self._to_suppose = []
        members_each = len(self._parts.members) / len(self._parts)
        cut = self._belief.best_cut(_PINNED_AT, self._member_cost * members_each)
        return None if cut is None else (cut, self._parts.without(cut.left_out))

    def _weigh(
        self, trials: Iterable[tuple[Bits, Trial]]
    ) -> tuple[Belief, list[tuple[Indices, int]]]:
        """The belief, and what the running attempts leave out."""
        parts, members = self._parts, self._parts.members.mask
        masked = Standard(self.standard.rate * _UNMASKED_SHARE, self.standard.strict)
        # By the mask of the members that were lacking.
        blames: dict[int, float] = {}
        running: dict[int, int] = {}
        for kept, trial in trials:
            shared = members & kept.mask
            if lacking := members ^ shared:
                standard = self.standard if shared == kept.mask else masked
                blames[lacking] = blames.get(lacking, 0) + standard.blame(trial.hits, trial.misses)
                if trial.running:
                    running[lacking] = running.get(lacking, 0) + trial.running
        # A miss may be due to any part that lost a member. A hit clears only those that lost all.
        outcomes = [
            (parts.touched_by(lacking) if blame > 0 else parts.within(lacking), blame)
            for lacking, blame in self._telling(blames)
        ]
        pending = [(parts.touched_by(lacking), count) for lacking, count in running.items()]
        return Belief(parts.priors, [each for each in outcomes if len(each[0])]), pending

    def _telling(self, blames: dict[int, float]) -> list[tuple[int, float]]:
        """Without the misses that one part explains by itself."""
        culprits = 0
        for lacking, blame in blames.items():
            if blame >= _EXPLAINS_AT:
                culprits |= self._parts.sole_part(lacking)
        return [
            (lacking, blame)
            for lacking, blame in blames.items()
            if blame < 0 or (blame and (not lacking & culprits or self._parts.sole_part(lacking)))
        ]


def ask_for_cuts(cutters: Sequence[Cutter], agenda: Agenda, most: float | None = None) -> bool:
    """Gives each slot to the cutter whose cut is worth the most.

    The first cutter has the finest parts, and decides when there is nothing left to cut.
    """
    if cutters[0].is_done:
        return False
    if cutters[0].ask_to_trust_widest(agenda):
        return True
    is_open = cutters[0].is_waiting
    asked = refused = 0
    most = min(cutters[0].room(), math.inf if most is None else most)
    while asked < most and refused < _MOST_REFUSALS and not (is_open and agenda.is_full):
        cutter = max(cutters, key=Cutter.worth)
        if cutter.worth() == -math.inf:
            break
        trial = cutter.take()
        before = agenda.pending(trial)
        # The belief may not have been told of its misses: it had lost a gap with its input, say.
        tries = (
            0 if cutter.standard.rules_out(trial) else trial.tries + min(before + 1, _MOST_AT_ONCE)
        )
        is_open |= agenda.want(trial, tries, agenda.is_wide)
        added = agenda.pending(trial) - before
        asked += added
        refused += not added
    return is_open


def cutter_of_singles(
    priors: Mapping[Member, float],
    trials: Iterable[tuple[frozenset[Member], Trial]],
    standard: Standard,
    trial_of: Callable[[frozenset[Member]], Trial],
) -> Cutter:
    """For members that are no small numbers, each of which is a part of its own."""
    members = list(priors)
    numbers = {member: number for number, member in enumerate(members)}
    stranger = len(members)
    positions = np.arange(len(members))
    return Cutter(
        Parts(positions, positions, np.array(list(priors.values()))),
        (
            (Bits.of([numbers.get(each, stranger) for each in kept]), trial)
            for kept, trial in trials
        ),
        standard,
        lambda kept: trial_of(frozenset(members[number] for number in kept)),
    )

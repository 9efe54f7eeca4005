"""Leaves out parts of a lead, side by side. The parts may be inputs, orderings or switches.

A cut's parts are chosen as if every replay still running will miss, and its size by what is known.
So cuts that run at the same time leave out different parts, each as boldly as if it were alone.
Their hits merge by themselves: what any of them left out is hardly suspect any more, and is left
out of all later cuts.
"""

from collections.abc import Callable, Hashable, Iterable, Mapping
from typing import TypeVar

import numpy as np
from msgspec import Struct

from winnow.minimize.agenda import Agenda
from winnow.minimize.belief import Belief, Cut
from winnow.minimize.bits import Bits, Indices
from winnow.minimize.evidence import Standard, Trial
from winnow.minimize.parts import Parts

Member = TypeVar("Member", bound=Hashable)

# A part this likely to be needed is left out of no more cuts.
_PINNED_AT = 0.75
# Beyond this many replays at once, each tells less than the one before.
NEEDED_WIDTH = 12
# A miss with something that the lead does not have may be due to that, and not to what it lacked.
_UNMASKED_SHARE = 0.8
# A cut that is this likely to pass is given all the tries that it needs at once.
_SAFE_AT = 0.7
_MOST_AT_ONCE = 4  # of the same cut
_MOST_REFUSALS = 30
# A part that has this much blame to itself explains every other miss without it.
_EXPLAINS_AT = 4.0


class Cutting(Struct, frozen=True):
    parts: Parts
    trials: Iterable[tuple[Bits, Trial]]  # each with the members that it kept; read once
    standard: Standard
    trial_of: Callable[[Bits], Trial]
    part_cost: float = 0.0  # where a replay of no parts costs 1

    def ask(self, agenda: Agenda, most: int | None = None) -> bool:
        """Asks for cuts. False if there is none left to try, and none to wait for."""
        belief, pending = self._weigh()
        if belief.is_all_pinned(_PINNED_AT):
            return False
        is_open = bool(pending)
        widest = belief.widest_cut(_PINNED_AT) if self.standard.strict else None
        if widest is not None and widest.chance >= _SAFE_AT:
            trial = self._trial_of(widest)
            if agenda.want(trial, self.standard.tries_to_trust(trial)):
                return True
        miss = self.standard.blame(0, 1)
        to_suppose = [(left_out, running * miss) for left_out, running in pending]
        asked = refused = 0
        while asked != most and refused < _MOST_REFUSALS and not (is_open and agenda.is_full):
            for left_out, blame in to_suppose:
                belief.suppose(left_out, blame)
            cut = belief.best_cut(_PINNED_AT, self.part_cost)
            if cut is None:
                break
            trial = self._trial_of(cut)
            before = agenda.pending(trial)
            tries = trial.tries + min(before + 1, _MOST_AT_ONCE)
            is_open |= agenda.want(trial, tries, speculative=agenda.width >= NEEDED_WIDTH)
            added = agenda.pending(trial) - before
            asked += added
            refused += not added
            to_suppose = [(cut.left_out, miss)]
        return is_open

    def ask_to_trust(self, agenda: Agenda, pinned_at: float) -> bool:
        """Asks for nothing but the cut of all parts that are less suspect than this."""
        cut = self._weigh()[0].widest_cut(pinned_at)
        if cut is None:
            return False
        trial = self._trial_of(cut)
        return agenda.want(trial, self.standard.tries_to_trust(trial))

    def _weigh(self) -> tuple[Belief, list[tuple[Indices, int]]]:
        """The belief, and what the running attempts leave out."""
        parts, members = self.parts, self.parts.members.mask
        plain = self.standard.blame_of_each
        masked = Standard(self.standard.rate * _UNMASKED_SHARE, self.standard.strict).blame_of_each
        # By the mask of the members that were lacking.
        blames: dict[int, float] = {}
        running: dict[int, int] = {}
        for kept, trial in self.trials:
            shared = members & kept.mask
            if lacking := members ^ shared:
                of_hit, of_miss = plain if shared == kept.mask else masked
                blame = trial.hits * of_hit + trial.misses * of_miss
                blames[lacking] = blames.get(lacking, 0.0) + blame
                if trial.running:
                    running[lacking] = running.get(lacking, 0) + trial.running
        outcomes = [(parts.touched_by(lacking), blame) for lacking, blame in self._telling(blames)]
        pending = [(parts.touched_by(lacking), count) for lacking, count in running.items()]
        return Belief(parts.priors, outcomes), pending

    def _telling(self, blames: dict[int, float]) -> list[tuple[int, float]]:
        """Without the misses that one part explains by itself."""
        culprits = 0
        for lacking, blame in blames.items():
            if blame >= _EXPLAINS_AT:
                culprits |= self.parts.sole_part(lacking)
        return [
            (lacking, blame)
            for lacking, blame in blames.items()
            if blame < 0 or (blame and (not lacking & culprits or self.parts.sole_part(lacking)))
        ]

    def _trial_of(self, cut: Cut) -> Trial:
        return self.trial_of(self.parts.without(cut.left_out))


def cutting_one_by_one(
    priors: Mapping[Member, float],
    trials: Iterable[tuple[frozenset[Member], Trial]],
    standard: Standard,
    trial_of: Callable[[frozenset[Member]], Trial],
) -> Cutting:
    """For members that are no small numbers, each of which is a part of its own."""
    members = list(priors)
    numbers = {member: number for number, member in enumerate(members)}
    stranger = len(members)
    positions = np.arange(len(members))
    return Cutting(
        Parts(positions, positions, np.array(list(priors.values()))),
        (
            (Bits.of([numbers.get(each, stranger) for each in kept]), trial)
            for kept, trial in trials
        ),
        standard,
        lambda kept: trial_of(frozenset(members[number] for number in kept)),
    )

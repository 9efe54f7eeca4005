"""Leaves out parts of a lead, side by side. The parts may be inputs, orderings or switches.

Each cut is chosen as if every replay still running will miss. So cuts that run at the same time
leave out different parts, and their hits merge by themselves: what any of them left out is hardly
suspect any more, and is left out of all later cuts.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass
from typing import Generic, TypeVar

from msgspec import Struct

from winnow.minimize.agenda import Agenda
from winnow.minimize.belief import Belief, Cut, Positions
from winnow.minimize.evidence import Standard, Trial

Member = TypeVar("Member", bound=Hashable)

# A part this likely to be needed is left out of no more cuts.
_PINNED_AT = 0.75
# Beyond this many replays at once, each tells less than the one before.
_NEEDED_WIDTH = 12
# A miss with something that the lead does not have may be due to that, and not to what it lacked.
_UNMASKED_SHARE = 0.8
# A cut that is this likely to pass is given all the tries that it needs at once.
_SAFE_AT = 0.7
_MOST_AT_ONCE = 4  # of the same cut
_MOST_REFUSALS = 30


class Part(Struct, Generic[Member], frozen=True):
    """Things that go or stay together."""

    members: frozenset[Member]
    prior: float


@dataclass(frozen=True)
class Cutting(Generic[Member]):
    parts: Sequence[Part[Member]]
    trials: Sequence[tuple[frozenset[Member], Trial]]  # each with the members that it kept
    standard: Standard
    trial_of: Callable[[frozenset[Member]], Trial]
    part_cost: float = 0.0  # where a replay of no parts costs 1

    def ask(self, agenda: Agenda, most: int | None = None) -> bool:
        """Asks for cuts. False if there is none left to try, and none to wait for."""
        belief, pending = self._weigh()
        widest = belief.widest_cut(_PINNED_AT)
        if widest is None:
            return False
        is_open = bool(pending)
        if self.standard.strict and widest.chance >= _SAFE_AT:
            trial = self._trial_of(widest)
            if agenda.want(trial, self.standard.tries_to_trust(trial)):
                return True
        miss = self.standard.blame(0, 1)
        for left_out, running in pending:
            belief.suppose(left_out, running * miss)
        asked = refused = 0
        while asked != most and refused < _MOST_REFUSALS and not (is_open and agenda.is_full):
            cut = belief.best_cut(_PINNED_AT, self.part_cost)
            if cut is None:
                break
            trial = self._trial_of(cut)
            before = agenda.pending(trial)
            tries = trial.tries + min(before + 1, _MOST_AT_ONCE)
            is_open |= agenda.want(trial, tries, speculative=agenda.width >= _NEEDED_WIDTH)
            asked += agenda.pending(trial) - before
            refused += agenda.pending(trial) == before
            belief.suppose(cut.left_out, miss)
        return is_open

    def ask_to_trust(self, agenda: Agenda, pinned_at: float) -> bool:
        """Asks for nothing but the cut of all parts that are less suspect than this."""
        cut = self._weigh()[0].widest_cut(pinned_at)
        if cut is None:
            return False
        trial = self._trial_of(cut)
        return agenda.want(trial, self.standard.tries_to_trust(trial))

    def _weigh(self) -> tuple[Belief, list[tuple[Positions, int]]]:
        """The belief, and what the running attempts leave out."""
        position_of = {
            member: position for position, part in enumerate(self.parts) for member in part.members
        }
        members = frozenset(position_of)
        masked = Standard(self.standard.rate * _UNMASKED_SHARE, self.standard.strict)
        blames: defaultdict[frozenset[Member], float] = defaultdict(float)
        running: Counter[frozenset[Member]] = Counter()
        for kept, trial in self.trials:
            lacking = members - kept
            if lacking:
                standard = self.standard if kept <= members else masked
                blames[lacking] += standard.blame(trial.hits, trial.misses)
                if trial.running:
                    running[lacking] += trial.running

        def positions(lacking: frozenset[Member]) -> Positions:
            return frozenset(map(position_of.__getitem__, lacking))

        outcomes = [(positions(lacking), blame) for lacking, blame in blames.items() if blame]
        pending = [(positions(lacking), count) for lacking, count in running.items()]
        return Belief([part.prior for part in self.parts], outcomes), pending

    def _trial_of(self, cut: Cut) -> Trial:
        kept = (part for position, part in enumerate(self.parts) if position not in cut.left_out)
        return self.trial_of(frozenset[Member]().union(*(part.members for part in kept)))

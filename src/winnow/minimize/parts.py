"""What a cut may leave out: a lead's members, in groups that go or stay together."""

from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import islice

import numpy as np

from winnow.minimize.belief import Floats
from winnow.minimize.bits import Bits, Indices
from winnow.minimize.outline import Outline
from winnow.minimize.pacing import Timeline
from winnow.replay.attempt import Subsequence
from winnow.trace.errors import BadInputError

_OPENING_SIZES = (3, 6, 10, 16, 26)
# So many inputs of any lead are expected to be needed for no reason that a guess can see.
_UNFORESEEN_INPUTS = 0.7
# A replay's log skips the numbers of pruned inputs. Each costs memory here all the same.
_MOST_NUMBERS_SKIPPED = 100_000


class Parts:
    def __init__(self, members: Indices, positions: Indices, priors: Floats) -> None:
        """`positions` gives each member's part, and `priors` each part's chance of being needed."""
        self.members = Bits.of(members)
        self.priors = priors
        self._members = members
        self._positions = positions
        self._position_of = np.zeros(self.members.mask.bit_length(), np.intp)
        self._position_of[members] = positions
        self._most_members = int(np.bincount(positions).max(initial=0))
        self._all_kept = np.ones(len(priors), np.bool_)
        self._touched: dict[int, Indices] = {}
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

    def sole_part(self, mask: int) -> int:
        """The mask of the part that holds all of these members; 0 if no part does."""
        if mask not in self._sole:
            part = 0
            if mask.bit_count() <= self._most_members:
                position = self._position_of[mask.bit_length() - 1]
                part = Bits.of(self._members[self._positions == position]).mask
            self._sole[mask] = part if mask & part == mask else 0
        return self._sole[mask]


class Clues:
    """What the outline says of each input, in arrays by the input's number."""

    def __init__(self, outline: Outline, timeline: Timeline) -> None:
        numbers = list(timeline.inputs)
        size = max(numbers, default=0) + 1
        if min(numbers, default=0) < 0 or size > len(numbers) + _MOST_NUMBERS_SKIPPED:
            raise BadInputError(
                f"the trace's {len(numbers)} inputs have numbers from {min(numbers)} to {size - 1};"
                " record it again, which numbers them from 0"
            )
        self.timeline = timeline
        self.whole = Subsequence(tuple(sorted(numbers)))
        self.suspicion = np.zeros(size)
        self.suspicion[numbers] = [each.suspicion for each in outline.inputs]
        self.had_effect = np.zeros(size, np.bool_)
        self.had_effect[numbers] = [each.had_effect for each in outline.inputs]
        self.burst = np.full(size, -1)
        self.burst[numbers] = [each.burst for each in outline.inputs]
        self.failure = np.arange(size)  # that it undoes; or else itself
        for each in outline.inputs:
            failure = timeline.inputs.get(each.failure) if each.failure is not None else None
            if failure is not None and failure.failure is None and failure.number < each.number:
                self.failure[each.number] = failure.number
        self._latest = LeadInputs(self.whole, self)

    @cached_property
    def harmless_first(self) -> Indices:
        """Inputs that had no effect, and among equals, recoveries."""
        numbers = np.array(self.whole.inputs, np.intp)
        return numbers[np.lexsort((self.failure[numbers] == numbers, self.had_effect[numbers]))]

    def of_lead(self, lead: Subsequence) -> "LeadInputs":
        """A lead lasts for many plans, so what follows from it alone is worked out once."""
        latest = self._latest.lead
        # Tuples of unequal length are compared item by item all the same.
        is_as_long = len(lead.inputs) == len(latest.inputs)
        if not is_as_long or (lead.inputs, lead.gaps) != (latest.inputs, latest.gaps):
            self._latest = LeadInputs(lead, self)
        return self._latest


class LeadInputs:
    """The inputs of one lead as parts, and the candidates that are made of them."""

    def __init__(self, lead: Subsequence, clues: Clues) -> None:
        self.lead = lead
        self._timeline = clues.timeline
        self._bursts = clues.burst
        self._numbers = np.fromiter(lead.inputs, np.intp, len(lead.inputs))
        self._suspicion = clues.suspicion[self._numbers]
        self._had_effect = clues.had_effect[self._numbers]
        self._failure = clues.failure[self._numbers]
        self._less_one: dict[float | None, list[Subsequence]] = {}
        self._patient: dict[float, list[Sequence[Subsequence]]] = {}

    @cached_property
    def singles(self) -> Parts:
        return self._parts(np.arange(len(self._numbers)))

    @cached_property
    def pairs(self) -> Parts:
        """Each failure with its recovery: a fault that is left in force can hide the bug."""
        return self._parts(self._pair_positions)

    @cached_property
    def opening_guesses(self) -> list[Subsequence]:
        """The few most suspect faults. If the clues are good, no long replay is ever needed."""
        ranked = np.argsort(-self._priors(self._pair_positions, unforeseen=0.0), kind="stable")
        counts = (count for count in _OPENING_SIZES if 2 * count <= len(ranked))
        return [self.candidate(self.pairs.without(ranked[count:]), None) for count in counts]

    @cached_property
    def with_their_bursts(self) -> Bits:
        return Bits.of(np.isin(self._bursts, self._bursts[self._numbers]).nonzero()[0])

    def candidate(self, kept: Bits, pace_s: float | None) -> Subsequence:
        """With `pace_s`, it keeps the lead's pace by gaps that add up to no more than that."""
        if pace_s is None:
            return Subsequence(kept.sorted())
        return self._timeline.at_same_pace(self.lead, kept.sorted(), pace_s)

    def each_less_one(self, pace_s: float | None) -> list[Subsequence]:
        """Without each input in turn, and then without each pair."""
        if pace_s not in self._less_one:
            groups = dict.fromkeys([*self.singles, *self.pairs])
            kept = (self.singles.members - group for group in groups)
            self._less_one[pace_s] = [self.candidate(each, pace_s) for each in kept]
        return self._less_one[pace_s]

    def each_less_one_patiently(self, pace_s: float) -> list[Sequence[Subsequence]]:
        """An input may be filler that only takes time, where it is or before the end."""
        if pace_s not in self._patient:
            spellings = zip(self.each_less_one(pace_s), self.each_less_one(None), strict=True)
            self._patient[pace_s] = [
                [self._timeline.with_its_last_timers(each) for each in both]
                for both in islice(spellings, len(self._numbers))
            ]
        return self._patient[pace_s]

    @cached_property
    def _pair_positions(self) -> Indices:
        own = np.arange(len(self._numbers))
        found = self._numbers.searchsorted(self._failure)
        first = np.where(self._numbers[found] == self._failure, found, own)
        positions: Indices = ((first == own).cumsum() - 1)[first]
        return positions

    def _parts(self, positions: Indices) -> Parts:
        unforeseen = _UNFORESEEN_INPUTS / (positions.max(initial=0) + 1)
        return Parts(self._numbers, positions, self._priors(positions, unforeseen))

    def _priors(self, positions: Indices, unforeseen: float) -> Floats:
        suspicion = np.zeros(positions.max(initial=-1) + 1)
        np.maximum.at(suspicion, positions, self._suspicion)
        had_effect = np.bincount(positions, self._had_effect) > 0
        return np.where(had_effect, np.minimum(0.6, unforeseen + suspicion), 0.05 * unforeseen)

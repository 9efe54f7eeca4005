"""The ways to divide a lead's inputs into parts that go or stay together.

    input                     pair   object       kind
    0  link 1-2 goes down      0     link 1-2     link-down
    1  host h1 moves           1     host h1      host-move
    2  link 1-2 comes up       0     link 1-2     link-down
    3  link 3-4 goes down      2     link 3-4     link-down
    4  host h1 moves           3     host h1      host-move

Ten moves of one host that lie all over a trace take ten searches to find by pairs, and one by
objects. Nobody says which way to use: each replay teaches them all, and the best cut is taken.
"""

from collections.abc import Hashable, Iterable
from functools import cached_property

import numpy as np

from winnow.minimize.cutting.belief import Floats
from winnow.minimize.cutting.bits import Bits, Indices
from winnow.minimize.cutting.parts import Parts
from winnow.minimize.outline import Outline
from winnow.trace.errors import BadInputError
from winnow.trace.scenarios.kinds import FAILURE_OF, RECOVERY_OF

OPENING_SIZES = (3, 6, 10, 16, 26)
_TAIL_SIZES = (64, 192, 576)
_MOST_ON_ONE_OBJECT = 24
_OPENING_CHANGES = (12, 40, 120)
# So many parts of any lead are expected to be needed for no reason that a guess can see.
_UNFORESEEN_INPUTS, _UNFORESEEN_OBJECTS, _UNFORESEEN_KINDS = 0.7, 1.0, 1.5
_MOST_PRIOR = 0.6
# A replay's log skips the numbers of pruned inputs. Each costs memory here all the same.
_MOST_NUMBERS_SKIPPED = 100_000


class InputFacts:
    """What the outline says of each input, in arrays by the input's number."""

    def __init__(self, outline: Outline) -> None:
        inputs = {each.number: each for each in outline.inputs}
        numbers = list(inputs)
        size = max(numbers, default=0) + 1
        if min(numbers, default=0) < 0 or size > len(numbers) + _MOST_NUMBERS_SKIPPED:
            raise BadInputError(
                f"the trace's {len(numbers)} inputs have numbers from {min(numbers)} to {size - 1};"
                " record it again, which numbers them from 0"
            )
        self.suspicion = np.zeros(size)
        self.suspicion[numbers] = [each.suspicion for each in inputs.values()]
        self.had_effect = np.zeros(size, np.bool_)
        self.had_effect[numbers] = [each.had_effect for each in inputs.values()]
        self.burst = np.full(size, -1)
        self.burst[numbers] = [each.burst for each in inputs.values()]
        self.failure = np.arange(size)  # that it undoes; or else itself
        for each in inputs.values():
            failure = inputs.get(each.failure) if each.failure is not None else None
            if failure is not None and failure.failure is None and failure.number < each.number:
                self.failure[each.number] = failure.number
        self.is_lasting = np.zeros(size, np.bool_)  # a fault that is in force at the end
        self.is_lasting[numbers] = [
            each.had_effect and each.line.do in RECOVERY_OF and each.line.selector is None
            for each in inputs.values()
        ]
        self.is_lasting[self.failure[self.failure != np.arange(size)]] = False
        self.object, self.kind = np.zeros(size, np.intp), np.zeros(size, np.intp)
        self.object[numbers] = _numbered(each.touched[:1] for each in inputs.values())
        lines = [each.line for each in inputs.values()]
        self.kind[numbers] = _numbered((FAILURE_OF.get(it.do, it.do), it.name) for it in lines)
        self.is_declared = np.zeros(size, np.bool_)
        self.is_declared[numbers] = [line.name is not None for line in lines]
        self._latest = InputGroups((), self)

    def groups_of(self, inputs: tuple[int, ...]) -> "InputGroups":
        """A lead lasts for many plans, so what follows from it alone is worked out once."""
        if self._latest.inputs is not inputs:
            self._latest = InputGroups(inputs, self)
        return self._latest


class InputGroups:
    def __init__(self, inputs: tuple[int, ...], facts: InputFacts) -> None:
        self.inputs = inputs
        self._facts = facts
        self._numbers = np.fromiter(inputs, np.intp, len(inputs))

    @cached_property
    def singles(self) -> Parts:
        return self._parts(self._numbers, _UNFORESEEN_INPUTS)

    @cached_property
    def pairs(self) -> Parts:
        """Each failure with its recovery: a fault that is left in force can hide the bug."""
        return self._parts(self._failures, _UNFORESEEN_INPUTS)

    @cached_property
    def objects(self) -> Parts:
        return self._parts(self._facts.object[self._failures], _UNFORESEEN_OBJECTS)

    @cached_property
    def kinds(self) -> Parts:
        return self._parts(self._facts.kind[self._failures], _UNFORESEEN_KINDS)

    @cached_property
    def most_suspect(self) -> list[Bits]:
        """The few most suspect faults. If the guesses are good, no long replay is ever needed."""
        priors = self._priors(_positions(self._failures), unforeseen=0.0)
        ranked = np.argsort(-priors, kind="stable")
        sizes = (size for size in OPENING_SIZES if 2 * size <= len(ranked))
        guesses = [self.pairs.without(ranked[size:]) for size in sizes]
        # And all that befell the most suspect thing, however long ago.
        suspicions = self._facts.suspicion[self._numbers] * self._facts.had_effect[self._numbers]
        weights = np.bincount(_positions(self._facts.object[self._failures]), suspicions**2)
        its_own = self.objects.without(np.argsort(-weights, kind="stable")[1:]).sorted()
        if guesses and np.ptp(self._facts.suspicion[self._numbers]) > 0:
            guesses.insert(1, Bits.of(its_own[-_MOST_ON_ONE_OBJECT:]))
        return guesses

    @cached_property
    def latest_changes(self) -> list[Bits]:
        """The target's own inputs with no fault among them.

        They build on each other, so a few picked here and there do nothing. And a fault often makes
        a controller start afresh, which hides what the changes had left behind.
        """
        changes = self._numbers[self._facts.is_declared[self._numbers]]
        sizes = sorted({min(size, len(changes)) for size in _OPENING_CHANGES})
        return [Bits.of(changes[-size:]) for size in sizes if 0 < size < len(self._numbers)]

    @cached_property
    def tails(self) -> list[Bits]:
        """The last inputs with none left out, and the earlier faults that were still in force.

        Harm may be done long before it shows, by inputs that no guess can see.
        """
        undone_at = np.where(self._facts.is_lasting[self._numbers], np.inf, self._numbers)
        last_of_pair = np.zeros(len(self.pairs))
        np.maximum.at(last_of_pair, _positions(self._failures), undone_at)
        sizes = (size for size in _TAIL_SIZES if 2 * size <= len(self.inputs))
        return [
            self.pairs.without((last_of_pair < self.inputs[-size]).nonzero()[0]) for size in sizes
        ]

    @cached_property
    def with_their_bursts(self) -> Bits:
        bursts = self._facts.burst
        return Bits.of(np.isin(bursts, bursts[self._numbers]).nonzero()[0])

    @cached_property
    def each_less_one(self) -> list[Bits]:
        """Without each input in turn, and then without each pair."""
        return [self.singles.members - each for each in dict.fromkeys([*self.singles, *self.pairs])]

    @cached_property
    def _failures(self) -> Indices:
        """For each input, the failure that it undoes if the lead has that, or else itself."""
        failures = self._facts.failure[self._numbers]
        return np.where(np.isin(failures, self._numbers), failures, self._numbers)

    def _parts(self, keys: Indices, unforeseen: float) -> Parts:
        positions = _positions(keys)
        each = unforeseen / (positions.max(initial=0) + 1)
        return Parts(self._numbers, positions, self._priors(positions, each))

    def _priors(self, positions: Indices, unforeseen: float) -> Floats:
        suspicion = np.zeros(positions.max(initial=-1) + 1)
        np.maximum.at(suspicion, positions, self._facts.suspicion[self._numbers])
        had_effect = np.bincount(positions, self._facts.had_effect[self._numbers]) > 0
        priors = np.minimum(_MOST_PRIOR, unforeseen + suspicion)
        return np.where(had_effect, priors, 0.05 * unforeseen)


def _positions(keys: Indices) -> Indices:
    return np.unique(keys, return_inverse=True)[1]


def _numbered(things: Iterable[Hashable]) -> list[int]:
    numbers: dict[Hashable, int] = {}
    return [numbers.setdefault(thing, len(numbers)) for thing in things]

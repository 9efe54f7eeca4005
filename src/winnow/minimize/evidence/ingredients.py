"""Takes a shortened trace apart into its *ingredients*: all that may make its bug likelier.

Each input is one, and so is each ordering, seed and added line. An amount counts as several:

    a wait of 0.6 s at the end      "at least 0 s", "at least 0.25 s" and "at least 0.5 s"
    a network of four switches      "at least 2", "at least 3" and "at least 4"

So one trace has all that another has exactly if it has all of the other's ingredients.
"""

from collections.abc import Hashable, Iterable, Iterator
from enum import Enum, auto
from typing import NamedTuple

import numpy as np

from winnow.minimize.candidates import Candidates
from winnow.minimize.cutting.belief import Floats, Indices
from winnow.replay.attempt import Subsequence
from winnow.replay.graph import END, Edge


class IngredientKind(int, Enum):
    INPUT = 0
    ORDERING = auto()
    ALL_ORDERINGS = auto()
    ONLY_LISTED_ORDERINGS = auto()  # one of the others may spoil the race
    SIMPLER_FAULT = auto()  # this one may help by its absence
    NETWORK = auto()
    WAIT = auto()
    LAST_WAIT = auto()
    LONGER_OUTAGE = auto()
    ADDED_LINE = auto()
    SEEDS = auto()
    VARIANT = auto()
    STYLE = auto()
    FEW_INPUTS = auto()  # other inputs may get in the bug's way


# For about what share of all bugs one ingredient of each kind decides how often they come. These
# follow the counts in journal/the-tail-of-the-search.md. A wrong one costs replays, and no more.
_SHARES = {
    IngredientKind.INPUT: 0.0,  # the inputs have one share between them
    IngredientKind.ORDERING: 0.016,
    IngredientKind.ALL_ORDERINGS: 0.015,
    IngredientKind.ONLY_LISTED_ORDERINGS: 0.02,
    IngredientKind.SIMPLER_FAULT: 0.04,
    IngredientKind.NETWORK: 0.004,
    IngredientKind.WAIT: 0.001,
    IngredientKind.LAST_WAIT: 0.004,
    IngredientKind.LONGER_OUTAGE: 0.015,
    IngredientKind.ADDED_LINE: 0.02,
    IngredientKind.SEEDS: 0.03,
    IngredientKind.VARIANT: 0.02,
    IngredientKind.STYLE: 0.015,
    IngredientKind.FEW_INPUTS: 0.006,
}
_SHARE_OF_KIND = np.array([_SHARES[kind] for kind in IngredientKind])
_SHARE_OF_THE_INPUTS = 0.1
_COUNTS = (2, 3, 4, 5, 6, 8, 12, 18, 30, 60, 150, 400)
_SECONDS = (0, 0.25, 0.5, 1, 2, 4, 8, 16, 32, 64)


class Ingredient(NamedTuple):
    kind: IngredientKind
    which: Hashable = None


class Ingredients:
    """Gives each ingredient that a search meets a number, so that traces can be rows of a table."""

    def __init__(self, candidates: Candidates) -> None:
        self._candidates = candidates
        self._of_input = {number: at for at, number in enumerate(candidates.inputs)}
        self._numbers: dict[Ingredient, int] = {}
        self.kinds: Indices = np.zeros(len(self._of_input), dtype=np.intp)  # by their numbers
        self._of_candidate: dict[Subsequence, Indices] = {}
        inputs = candidates.inputs.values()
        self._bursts = np.unique([each.burst for each in inputs], return_inverse=True)[1]
        self._suspicions = np.array([each.suspicion * each.had_effect for each in inputs])

    def of(self, candidate: Subsequence) -> Indices:
        """The numbers of a trace's ingredients, but for orderings that it has and does not list."""
        if candidate not in self._of_candidate:
            numbers = [*map(self._of_input.__getitem__, candidate.inputs)]
            numbers += map(self._number_of, self._setting_of(candidate))
            self._of_candidate[candidate] = np.array(numbers, dtype=np.intp)
        return self._of_candidate[candidate]

    def of_inputs(self, numbers: Iterable[int]) -> list[int]:
        return [self._of_input[number] for number in numbers]

    def of_orderings(self, edges: Iterable[Edge]) -> list[int]:
        return [self._number_of(_as_ingredient(edge)) for edge in edges]

    def shares(self, smallest: Subsequence) -> Floats:
        """For each ingredient, how likely it is to matter before any replay has said so.

        An input is likelier if it is suspect, or went in together with one of `smallest`.
        """
        shares = _SHARE_OF_KIND[self.kinds]
        bursts = self._bursts[self.of(smallest)[: len(smallest.inputs)]]
        is_near = np.bincount(bursts, minlength=len(self._bursts))[self._bursts] > 0
        for weights in (np.ones(len(is_near)), self._suspicions, is_near):
            shares[: len(is_near)] += _SHARE_OF_THE_INPUTS / 3 * weights / (weights.sum() or 1)
        return shares

    def share_of(self, numbers: list[int]) -> float:
        """How likely it is that one of these ingredients matters, leaving any inputs aside."""
        return float(_SHARE_OF_KIND[self.kinds[numbers]].sum())

    def _number_of(self, ingredient: Ingredient) -> int:
        if ingredient not in self._numbers:
            self._numbers[ingredient] = len(self.kinds)
            self.kinds = np.append(self.kinds, ingredient.kind.value)
        return self._numbers[ingredient]

    def _setting_of(self, candidate: Subsequence) -> Iterator[Ingredient]:
        size = self._candidates.size_of(candidate)
        yield from map(_as_ingredient, (*(candidate.orderings or ()), *candidate.added))
        if candidate.orderings is None:
            yield Ingredient(IngredientKind.ALL_ORDERINGS, candidate.style)
        else:
            yield Ingredient(IngredientKind.ONLY_LISTED_ORDERINGS)
        _, rewritten = self._candidates.faults_of(candidate)
        yield from (Ingredient(IngredientKind.SIMPLER_FAULT, each) for each in rewritten)
        yield from (Ingredient(IngredientKind.NETWORK, it) for it in _COUNTS if size.switches >= it)
        yield from (
            Ingredient(IngredientKind.FEW_INPUTS, it) for it in _COUNTS if size.inputs <= it
        )
        for gap in candidate.gaps:
            kind = IngredientKind.LAST_WAIT if gap.before == END else IngredientKind.WAIT
            if gap.before in self._candidates.outage_ends:
                kind = IngredientKind.LONGER_OUTAGE
            yield from (Ingredient(kind, (gap.before, it)) for it in _SECONDS if gap.seconds >= it)
        yield from (Ingredient(IngredientKind.ADDED_LINE, each) for each in candidate.extras)
        for seed in self._candidates.seeds_of(candidate):
            # Several values may be as good as each other, once every replica has the same.
            yield from (
                Ingredient(IngredientKind.SEEDS, it) for it in (seed, (seed.name, len(seed.values)))
            )
        yield Ingredient(IngredientKind.VARIANT, candidate.variant)
        yield Ingredient(IngredientKind.STYLE, (candidate.style, candidate.overlaps))


def _as_ingredient(edge: Edge) -> Ingredient:
    """An ordering that waits for an event is the same one, however long it is willing to wait."""
    if edge.first or edge.then:
        return Ingredient(IngredientKind.ORDERING, (edge.rule, edge.line, edge.first, edge.then))
    return Ingredient(IngredientKind.ORDERING, edge)

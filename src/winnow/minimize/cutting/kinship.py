"""Says which of a trace's inputs have something in common, and what each costs to replay.

The causes of one bug are seldom strangers. They fall in one burst, or act on one host or beside one
switch, or are of one kind. Each such relation is a column of one table, which has a row for each
input and the number of a *group* in each cell:

    input                 burst  stretch  kind  object  switch  ...
    link 1-2 goes down      0       3       4      6       9
    host h1 moves           0       3       5      7      10
    link 1-5 goes down      1       3       4      8       9

Two more columns have one group each, with all the inputs in it. An input is in the first as often
as it is suspect, and in the second equally often, but for a share that goes equally to each kind.
"""

from collections.abc import Hashable, Iterable

import numpy as np

from winnow.minimize.clues.history import OutlinedInput
from winnow.minimize.cutting.belief import Floats, Indices
from winnow.minimize.outline import Outline
from winnow.trace.scenarios.kinds import FAILURE_OF

BURST, STRETCH, KIND, OBJECT, OLD_PORT, NEW_PORT, SWITCH, FAR_SWITCH, SUSPECT, ANY = range(10)
_STRETCHES = 16
_ENTRIES_FOR_AN_INPUT = 4  # on average, in each of the last two columns
_SHARE_OF_AN_IDLE_INPUT = 0.1  # one that had no effect, against one that had


class Kinship:
    def __init__(self, outline: Outline) -> None:
        inputs = sorted(outline.inputs, key=lambda each: each.number)
        self.numbers = np.array([each.number for each in inputs], dtype=np.intp)
        rows, count = np.arange(len(inputs)), len(inputs)
        # A recovery is kept or left out with its failure, since a fault in force can hide a bug.
        self.failure = self.rows_of(
            it.number if it.failure is None else it.failure for it in inputs
        )
        self.partner = self.failure.copy()
        self.partner[self.failure] = rows
        groups: dict[Hashable, int] = {}
        keys = (_keys_of(each, _STRETCHES * row // count) for row, each in enumerate(inputs))
        cells = [[groups.setdefault(it, len(groups)) for it in row] for row in keys]
        self.groups: Indices = np.array(cells, dtype=np.intp)

        effect = np.where([each.had_effect for each in inputs], 1.0, _SHARE_OF_AN_IDLE_INPUT)
        suspicion = _shares(effect * [each.suspicion for each in inputs] + 1e-12)
        kinds = self.groups[:, KIND]
        anywhere = 0.8 * _shares(effect) + 0.2 * _shares(effect / np.bincount(kinds)[kinds])
        self.prior = np.bincount(self.failure, suspicion + anywhere, count) / 2
        columns = [*[rows] * SUSPECT, _in_proportion(suspicion), _in_proportion(anywhere)]
        groups_of = np.concatenate([self.groups[each, at] for at, each in enumerate(columns)])
        order = groups_of.argsort(kind="stable")
        # The rows of all the groups, one group after another, and the group of each.
        self.members, self.group_of_member = np.concatenate(columns)[order], groups_of[order]
        self.group_sizes = np.bincount(groups_of)
        self.seconds = self._seconds(np.array([each.at_s for each in inputs]))

    def rows_of(self, numbers: Iterable[int]) -> Indices:
        return self.numbers.searchsorted(np.fromiter(numbers, dtype=np.intp))

    def _seconds(self, at_s: Floats) -> Floats:
        """Estimates how much of the recording's time each input took, going by its kind.

        Only a whole burst's time is known. So that is shared among its inputs by the estimates for
        their kinds, and the estimates are made anew from those shares, a few times over.
        """
        bursts, kinds = self.groups[:, BURST], self.groups[:, KIND]
        burst_s = np.bincount(bursts, np.maximum(np.diff(at_s, append=at_s[-1]), 1e-4))[bursts]
        seconds = np.ones(len(at_s))
        for _ in range(4):
            shares_s = burst_s * seconds / np.bincount(bursts, seconds)[bursts]
            seconds = np.bincount(kinds, shares_s)[kinds] / np.bincount(kinds)[kinds]
        return seconds


def _keys_of(each: OutlinedInput, stretch: int) -> tuple[Hashable, ...]:
    kind = FAILURE_OF.get(each.line.do, each.line.do), each.line.name
    touched = each.touched or each.nearby or (str(kind),)
    nearby = each.nearby or touched
    ports = touched[len(touched) // 2], touched[-1]
    when = (BURST, each.burst), (STRETCH, stretch)
    return *when, kind, touched[0], *ports, nearby[0], nearby[-1], SUSPECT, ANY


def _shares(weights: Floats) -> Floats:
    shares: Floats = weights / weights.sum()
    return shares


def _in_proportion(shares: Floats) -> Indices:
    """Lists the rows, each at least once, and beyond that as often as its share says."""
    counts = np.maximum(np.rint(shares * _ENTRIES_FOR_AN_INPUT * len(shares)), 1)
    return np.repeat(np.arange(len(shares)), counts.astype(np.intp))

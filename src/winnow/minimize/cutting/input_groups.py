"""The ways to divide a trace's inputs into groups that are kept or left out together.

    input                     pair   object       kind
    0  link 1-2 goes down      0     link 1-2     link-down
    1  host h1 moves           1     host h1      host-move
    2  link 1-2 comes up       0     link 1-2     link-down
    3  link 3-4 goes down      2     link 3-4     link-down
    4  host h1 moves           3     host h1      host-move

Ten moves of one host that lie all over a trace take ten searches to find by pairs, and one by
objects. Nobody says which way to use: each replay teaches them all, and the most promising group is
left out next.

A replay does not sit out the time that the removed inputs took, so the bug may stay away for lack
of time alone. That time is therefore treated as one more group, TIME. A shortened trace that keeps
it waits in their place.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Hashable, Iterable
from functools import cached_property

from winnow.minimize.clues.history import OutlinedInput
from winnow.minimize.clues.pacing import Pacing
from winnow.minimize.cutting.cutter import Parts
from winnow.minimize.evidence.trials import Trial
from winnow.trace.scenarios.kinds import FAILURE_OF

# Stands among the numbers of inputs for the time that the inputs which are left out had taken.
TIME = -1
# No part is taken to be likelier than this to be needed, before any replay has said so.
_MOST_PRIOR = 0.6
# About this share of the bugs that the fuzzer finds need time to pass between their inputs.
_NEEDS_TIME = 0.15


class InputGroups:
    """The groupings of one trace's inputs: singly, as a failure with its recovery, by object and by
    kind. Each is worked out once, since the search asks for it after every replay.
    """

    def __init__(self, lead: Trial, pacing: Pacing, is_noisy: bool) -> None:
        """`lead` is the shortened trace whose inputs are to be grouped.

        `is_noisy` says that the bug is known to stay away by chance. When a replay does not
        reproduce it, a lack of time between the inputs is then hardly suspected.
        """
        self.lead, self.is_noisy = lead, is_noisy
        self.inputs = {number: pacing.inputs[number] for number in lead.subsequence.inputs}
        # The less time its inputs take in all, the less likely is a timer to fire among them.
        graces = pacing.end_s / pacing.last_timer_s * len(self.inputs) / (len(pacing.inputs) or 1)
        share = bool(lead.size.gaps_s) + (0 if is_noisy else min(graces, 1))
        self._needs_time = share * _NEEDS_TIME

    def grouped_by(self, key: Callable[[OutlinedInput], Hashable]) -> list[tuple[int, ...]]:
        """Groups the numbers of the inputs by `key`.

        A recovery is always put with its failure, since a fault that is left in force can hide a
        bug.
        """
        groups = defaultdict(list)
        for each in self.inputs.values():
            failure = each if each.failure is None else self.inputs.get(each.failure, each)
            groups[key(failure)].append(each.number)
        return [tuple(group) for group in groups.values()]

    @cached_property
    def singles(self) -> Parts[int]:
        return self._parts([(number,) for number in self.inputs], unforeseen=0.7)

    @cached_property
    def pairs(self) -> Parts[int]:
        return self._parts(self.grouped_by(lambda each: each.number), unforeseen=0.7)

    @cached_property
    def coarse(self) -> list[Parts[int]]:
        """The inputs grouped by the object that they act on, and grouped by their kind.

        Each grouping is returned only if it has far fewer groups than that of failures with their
        recoveries.
        """
        objects = self.grouped_by(lambda each: each.touched[:1])
        kinds = self.grouped_by(lambda it: (FAILURE_OF.get(it.line.do, it.line.do), it.line.name))
        divisions = self._parts(objects, unforeseen=1.0), self._parts(kinds, unforeseen=1.5)
        return [each for each in divisions if 2 < len(each.groups) <= 0.7 * len(self.pairs.groups)]

    @cached_property
    def each_less_one(self) -> list[list[int]]:
        """Lists of inputs to try: all but one, for each input in turn."""
        return [[each for each in self.inputs if each != gone] for gone in self.inputs]

    def suspicion_of(self, group: Iterable[int]) -> float:
        return max(self.inputs[each].suspicion * self.inputs[each].had_effect for each in group)

    def _parts(self, groups: list[tuple[int, ...]], unforeseen: float) -> Parts[int]:
        """Gives each group of inputs a first estimate of the chance that the bug needs it.

        That is how suspect its inputs look, plus a share of `unforeseen`: the number of groups that
        are expected to be needed for no reason that shows in the trace.
        """
        priors = {}
        for group in groups:
            share = 1.0 if any(self.inputs[each].had_effect for each in group) else 0.05
            prior = self.suspicion_of(group) + share * unforeseen / len(groups)
            priors[group] = min(prior, _MOST_PRIOR)
        priors[TIME,] = self._needs_time
        return Parts(priors, self._members_of, goes_first=len(groups))

    def _members_of(self, trial: Trial) -> Collection[int]:
        """Returns the inputs that a shortened trace counts as having kept, and perhaps TIME, which
        stands for the time that the removed inputs took.

        A trace that reproduced the bug counts as having kept TIME, since its own inputs took time
        too. So does one whose replay ended in another violation. So do those that were tried before
        the current best: they all lack that time, so it would be blamed in every search.
        """
        inputs = trial.subsequence.inputs
        has_strayed = any(each.violation for each in trial.attempts[:1])
        if trial.hits or has_strayed or trial.size.gaps_s > self.lead.size.gaps_s / 2:
            return (*inputs, TIME)
        if trial.rank > self.lead.rank or self.inputs.keys() <= set(inputs):
            return inputs
        return (*(self.inputs if self.lead.size.gaps_s else inputs), TIME)

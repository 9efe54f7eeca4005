"""Deals out the places for jobs to be worked on, down the tree by which workers are shared. No I/O.

A job has no claim on any worker until it has a place. So places are divided as workers are
(shares.py): among teams by their weights, then between urgent and normal work, and then equally at
each further level. A branch that has less than its part gets the rest at once, even if others have
taken more than theirs. They then get no more until they are within their own.

Say that there are four places, and that team a has taken them all and has a hundred jobs waiting.
Team b comes with three jobs. Each team is due two, so two of team b's begin, and none of team a's
do until three of its four have ended.
"""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from winnow.farm.model.teams import DEFAULT_WEIGHT
from winnow.farm.scheduling.claims import Branch
from winnow.farm.scheduling.shares import fill, priority_weights


class Queue(NamedTuple):
    """Jobs that begin in their order. The queues of one branch take turns."""

    branch: Branch  # a team, a priority, and any further levels
    going: int  # how many of its jobs have a place
    waiting: Collection[str] = ()
    least: int = 0  # so many get a place even if its branch has no room


def deal(places: int, queues: Sequence[Queue], weights: Mapping[str, float]) -> list[str]:
    """The waiting jobs that get a place now. `weights` are those of the teams."""
    return list(_deal(places, queues, 0, weights))


def _deal(
    places: float, queues: Sequence[Queue], level: int, weights: Mapping[str, float]
) -> Iterator[str]:
    if not any(queue.waiting for queue in queues):
        return
    if level == len(queues[0].branch):
        yield from _by_turns(math.ceil(round(places, 6)), queues)
        return
    branches = defaultdict(list)
    for queue in queues:
        branches[queue.branch[level]].append(queue)
    demands = Counter({name: _demand_of(branch) for name, branch in branches.items()})
    if level == 1:
        weights = priority_weights(demands)
    own_weights = [weights.get(name, DEFAULT_WEIGHT) for name in branches]
    parts = fill(places, [*demands.values()], own_weights)
    for branch, part in zip(branches.values(), parts, strict=True):
        yield from _deal(part, branch, level + 1, {})


def _demand_of(queues: Iterable[Queue]) -> int:
    return sum(queue.going + len(queue.waiting) for queue in queues)


def _by_turns(places: int, queues: Sequence[Queue]) -> Iterator[str]:
    """Each place goes to the queue that has the fewest, or to the first of those."""
    room = places - sum(queue.going for queue in queues)
    turns = [(it.going, at, iter(it.waiting)) for at, it in enumerate(queues) if it.waiting]
    heapq.heapify(turns)
    while turns:
        going, at, waiting = heapq.heappop(turns)
        if (room > 0 or going < queues[at].least) and (job := next(waiting, None)):
            yield job
            room -= 1
            heapq.heappush(turns, (going + 1, at, waiting))

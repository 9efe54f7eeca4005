"""Chooses which of a lost frame's dead ends to blame.

A flooded frame has many, and most of them are there in a healthy network too. Say that h1 at switch
2 sends to h3 at switch 3, and switch 1 has lost its entries:

    h1 -- 2 -- 1 -- 3 -- h3      at 2, a copy leaves by an empty port    harmless
          |                      at 4, a copy matches no entry           harmless
          4                      at 1, a copy matches no entry           to blame

Only the last copy was *on its way*: cables lead from there to the addressee, through switches that
the copy had not passed yet. If no copy was on its way, the one that came nearest is blamed.
"""

from math import inf

from winnow.fabric.checking.walk import RANK, Ending, Walk
from winnow.fabric.wiring import Wiring


class DeadEnds:
    def __init__(self, wiring: Wiring) -> None:
        self._wiring = wiring
        self._distances: dict[int, dict[int, int]] = {}

    def blame(self, walk: Walk, addressee: str) -> Ending:
        """The dead end that best explains why this frame missed its addressee."""
        if len(walk.dead_ends) == 1:
            return walk.dead_ends[0]
        goal = self._wiring.hosts[addressee].switch
        if goal not in walk.blamed:
            walk.blamed[goal] = self._choose(walk.dead_ends, goal)
        return walk.blamed[goal]

    def _choose(self, endings: list[Ending], goal: int) -> Ending:
        distances = self._distances_to(goal)

        def distance(ending: Ending) -> float:
            return distances.get(ending.trail.arrival[0], inf)

        between_switches = (each for each in endings if each.last_switch is not None)
        for ending in sorted(between_switches, key=lambda it: (RANK[it.kind], distance(it))):
            if self._was_on_its_way(ending, goal):
                return ending
        return min(endings, key=lambda each: (distance(each), RANK[each.kind]))

    def _was_on_its_way(self, ending: Ending, goal: int) -> bool:
        distances, start = self._distances_to(goal), ending.last_switch
        if start is None or start not in distances:
            return False
        passed = {hop.switch for hop in ending.trail.hops()} - {start, goal}
        # A shortest path from a switch that is at least this near passes none of those.
        near_enough = min((distances[each] for each in passed), default=inf)
        seen, pending = passed | {start}, [start]
        for switch in pending:
            if distances[switch] <= near_enough:
                return True
            onward = self._wiring.port_towards[switch].keys() - seen
            seen |= onward
            pending += onward
        return False

    def _distances_to(self, goal: int) -> dict[int, int]:
        """How many links each switch is away from this one, whether those are up or down."""
        if goal not in self._distances:
            distances, pending = {goal: 0}, [goal]
            for switch in pending:
                for neighbour in self._wiring.port_towards[switch].keys() - distances.keys():
                    distances[neighbour] = distances[switch] + 1
                    pending.append(neighbour)
            self._distances[goal] = distances
        return self._distances[goal]

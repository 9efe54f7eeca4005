"""Remembers which failures have been split off, and into which piles. No I/O.

A split names all that it means, so the answers do not depend on whether a coordinator has read it
before or after the jobs' later records.
"""

from winnow.farm.bugs.records import RoadInPile, Split

TRACE_DIGITS = 16


class Splits:
    def __init__(self) -> None:
        self.of_jobs: dict[str, str] = {}
        self._of_roads: dict[RoadInPile, str] = {}
        self._of_traces: dict[str, tuple[int, Split]] = {}  # these two with the split's number
        self._of_later_roads: dict[RoadInPile, tuple[int, str]] = {}
        self._count = 0

    def take_split(self, split: Split) -> None:
        self._count += 1
        self.of_jobs |= dict.fromkeys(split.jobs, split.bug)
        self._of_roads |= dict.fromkeys(split.roads, split.bug)
        for trace in split.traces:
            self._of_traces.setdefault(trace, (self._count, split))

    def take_result(self, trace: str, road: RoadInPile) -> bool:
        """Notes the road of a trace that a fix has set apart. True if other results may now move.

        Otherwise the next failure by that road would bring the fixed bug back.
        """
        number, split = self._of_traces.get(trace[:TRACE_DIGITS], (0, None))
        if split is None or road in split.roads_left or road[0] not in dict(split.roads_left):
            return False
        before, claim = self._of_later_roads.get(road), (number, split.bug)
        self._of_later_roads[road] = min(before or claim, claim)
        return self._of_later_roads[road] != before

    def pile_of(self, job: str, trace: str, road: RoadInPile) -> str | None:
        """The pile that a split has given this failure, if any has."""
        _, split = self._of_traces.get(trace[:TRACE_DIGITS], (0, None))
        named = self.of_jobs.get(job) or self._of_roads.get(road)
        return named or (split.bug if split else self.pile_of_road(road))

    def pile_of_road(self, road: RoadInPile) -> str | None:
        return self._of_roads.get(road) or self._of_later_roads.get(road, (0, None))[1]

    def has_trace(self, trace: str) -> bool:
        return trace[:TRACE_DIGITS] in self._of_traces

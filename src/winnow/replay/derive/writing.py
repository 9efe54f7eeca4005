"""Writes the inputs that a replay keeps as a scenario, with what each must wait for.

Each such constraint is an *edge*. An edge names inputs by their numbers in the original trace, and
a scenario counts lines backwards. With inputs 5 and 9 of one burst kept:

    Edge("after", line=9, since=5, first=UPDATE, seconds=0.04)

becomes, on the line of input 9,

    "order": [{"first": UPDATE, "since": 1, "within": 0.04}]

If an edge counts events from an input that is gone, it counts from the kept one before that.
"""

from bisect import bisect_right
from collections.abc import Container, Iterable, Mapping
from itertools import count, pairwise

from msgspec.structs import astuple, replace

from winnow.replay.attempt import Extra
from winnow.replay.graph import END, START, Edge
from winnow.replay.history import Burst
from winnow.replay.plan import PlacedEdge
from winnow.testbed.gate.player import Cue
from winnow.trace.scenarios.lines import SETTLE, Line, Ordering


def cues_of(
    bursts: list[Burst],
    kept: Container[int],
    rewrites: Mapping[int, Line],
    switches: Iterable[int],
    is_as_written: bool,
) -> list[Cue]:
    """Lists the kept inputs, with a settle after each burst.

    A `drop` or a `hold` is made to catch just what it caught in the recording, unless it is to be
    played as it was written.
    """
    cues = []
    for burst in bursts:
        for step in burst:
            if step.number is None or step.number not in kept:
                continue
            line = rewrites.get(step.number, step.line)
            is_as_recorded = line.selector == step.line.selector and not is_as_written
            if step.victim and is_as_recorded and step.victim.switch in (None, *switches):
                line = replace(line, selector=step.victim)
            is_armed = step.had_effect or step.number in rewrites or line.selector is None
            cues.append(
                Cue(
                    line,
                    step.number,
                    master=step.master,
                    is_armed=is_armed or is_as_written,
                    leaders=dict(step.leaders),
                )
            )
        settle = replace(SETTLE, id=burst[-1].line.id, quiet_s=burst[-1].line.quiet_s)
        cues.append(Cue(settle, master=burst[-1].master))
    return [*cues, Cue(SETTLE, is_last=True)]


def without_settles_before(numbers: Container[int | None], cues: list[Cue]) -> list[Cue]:
    staying = [cue for cue, following in pairwise(cues) if following.number not in numbers]
    return [*staying, cues[-1]]


def with_extras(
    cues: list[Cue], placed: list[PlacedEdge], extras: Iterable[Extra], first_number: int
) -> tuple[list[Cue], list[PlacedEdge]]:
    """Adds the lines that the recording does not have, and numbers the inputs among them."""
    last = len(cues) - 1
    index_of = {cue.number: at for at, cue in enumerate(cues)} | {START: 0, END: last}
    # Each cue is sorted by the index of its neighbour, and then by the side that it is on.
    rows, numbers = [(at, 0, cue) for at, cue in enumerate(cues)], count(first_number)
    for beside, line, is_after in map(astuple, extras):
        if (at := index_of.get(beside)) is not None:
            number = None if line.do == "settle" else next(numbers)
            near = cues[max(at - 2, 0) if at == last else at]
            cue = Cue(line, number, master=near.master, leaders=near.leaders, is_extra=True)
            rows.append((at, 1 if is_after and beside >= 0 else -1, cue))
    rows.sort(key=lambda row: row[:2])
    moved = {-1: -1} | {at: index for index, (at, side, _) in enumerate(rows) if not side}

    def counting_from_the_same_lines(at: int, cue: Cue) -> Cue:
        orderings = (
            replace(each, since=moved[at] - moved[at - each.since]) for each in cue.line.orderings
        )
        return replace(cue, line=replace(cue.line, orderings=tuple(orderings)))

    return (
        [cue if side else counting_from_the_same_lines(at, cue) for at, side, cue in rows],
        [replace(each, cue=moved[each.cue]) for each in placed],
    )


def with_edges(
    cues: list[Cue], edges: Iterable[Edge], burst_of: Mapping[int, int]
) -> tuple[list[Cue], list[PlacedEdge]]:
    """Writes each timing constraint on to the line of the scenario that has to enforce it.

    A constraint is dropped if its input was left out, or if no line remains for it to count its
    events or its time from.
    """
    layout = _Layout(cues, burst_of)
    # A line does no waiting of its own: all of that is edges.
    lines = [
        replace(cue.line, wait_s=0.0, after=None, within_s=None, orderings=(), alias=None)
        for cue in cues
    ]
    placed = []
    for edge in sorted(dict.fromkeys(edges), key=_longest_waits_first):
        index = layout.carrier_of(edge)
        since = None if index is None else layout.start_of(edge, index)
        if index is None or since is None:
            continue
        line = lines[index]
        # The gate begins to look for events only once the line's wait is over.
        within_s = edge.seconds if edge.then else max(edge.seconds - line.wait_s, 0.0)
        if not (edge.first or edge.then) and edge.since is None:
            if line.wait_s < edge.seconds:
                lines[index] = replace(line, wait_s=edge.seconds)
                placed.append(PlacedEdge(edge, index, "wait"))
        elif edge.rule == "election":
            ordering = Ordering(edge.first, edge.then, edge.seconds, since=index - since)
            lines[index] = replace(line, orderings=(*line.orderings, ordering))
            placed.append(PlacedEdge(edge, index, len(line.orderings)))
        elif edge.rule == "late":
            orderings = (*line.orderings, Ordering(then=edge.then, since=index - since))
            wait_s = max(line.wait_s, edge.seconds)
            lines[index] = replace(line, wait_s=wait_s, orderings=orderings)
            placed.append(PlacedEdge(edge, index, len(line.orderings)))
        elif edge.rule == "aim" and line.after is None:
            lines[index] = replace(line, after=edge.first, within_s=round(within_s, 4))
            placed.append(PlacedEdge(edge, index, "after"))
        else:
            ordering = Ordering(
                edge.first, edge.then, since=index - since, within_s=round(within_s, 4)
            )
            if not (edge.first or edge.then):
                ordering = Ordering(wait_s=edge.seconds, since=index - since)
            lines[index] = replace(line, orderings=(*line.orderings, ordering))
            placed.append(PlacedEdge(edge, index, len(line.orderings)))
    placed.sort(key=lambda each: each.cue)
    return [replace(cue, line=line) for cue, line in zip(cues, lines, strict=True)], placed


def _longest_waits_first(edge: Edge) -> float:
    """A sort key for timing constraints that puts the longest plain wait first.

    A line of a scenario has only one `wait`, so any shorter ones for that line are needless.
    """
    return 0.0 if edge.first or edge.then else -edge.seconds


class _Layout:
    """Finds the lines of a replay's scenario that a timing constraint refers to.

    The constraint names inputs by their numbers in the original trace, and many of those have been
    left out.
    """

    def __init__(self, cues: list[Cue], burst_of: Mapping[int, int]) -> None:
        self._burst_of = burst_of
        self._index_of = {cue.number: at for at, cue in enumerate(cues) if cue.number is not None}
        self._kept = sorted(self._index_of)
        self._last = len(cues) - 1
        self._settle_of: dict[int, int] = {}  # by burst
        self._first_of: dict[int, int] = {}  # by cue: the first line of its burst
        first = 0
        for index, cue in enumerate(cues):
            self._first_of[index] = first
            if cue.number is None:
                first = index + 1
            else:
                self._settle_of[burst_of[cue.number]] = index + 1

    def carrier_of(self, edge: Edge) -> int | None:
        if edge.line == END:
            return self._last
        if edge.line == START:
            return 0
        if edge.is_at_settle:
            return self._settle_of.get(self._burst_of.get(edge.line, -1))
        if edge.first and edge.then and edge.rule != "election":
            return self._at_or_before(edge.line)  # a race goes on if the line before it is pruned
        return self._index_of.get(edge.line)

    def start_of(self, edge: Edge, carrier: int) -> int | None:
        """Returns the index of the scenario line from which a timing constraint counts, or None.

        If the input that it names was left out, events are counted from an earlier input, provided
        that no wait for a quiet network lies between. Time is not, since the wait would then end at
        another moment.
        """
        if edge.line == START:
            return -1
        if edge.rule == "election" or (edge.first and edge.then):
            return carrier
        if edge.since is None:
            return carrier - 1 if not edge.then or carrier > self._first_of[carrier] else None
        if not (edge.first or edge.then):
            start = self._index_of.get(edge.since)
            return None if start is None or start > carrier else start  # as overlapping may put it
        start = self._at_or_before(edge.since)
        start = self._first_of[carrier] if start is None else start
        return start if self._first_of[carrier] <= start < carrier else None

    def _at_or_before(self, number: int) -> int | None:
        """Returns the index in the scenario of this input, or if it was left out, of the last kept
        one before it. None if a wait for a quiet network lies between the two.
        """
        at = bisect_right(self._kept, number) - 1
        is_same_burst = at >= 0 and self._burst_of[self._kept[at]] == self._burst_of.get(number)
        return self._index_of[self._kept[at]] if is_same_burst else None

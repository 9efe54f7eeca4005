"""Learns edges from the replays of one candidate. No I/O.

A replay is a recording too, so a hit can be the reference for the next replays. And where a
candidate hits only now and then, its hits and its misses differ in some order. Say:

    hits:     switch-up,  features request,  link-down,  request for a port description
    misses:   switch-up,  features request,  request for a port description,  link-down

The hits give "link-down before the request for a port description", which is true of every hit and
of no miss, and so is proposed first. With so many pairs some fit by chance, so only a replay with
the edge added can confirm it.
"""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from itertools import combinations, pairwise
from math import inf

from msgspec.structs import asdict, replace

from winnow.replay.attempt import MAX_WAVES_IN_HISTORY, Attempt
from winnow.replay.derive import limits
from winnow.replay.derive.cuts import after, edge_to
from winnow.replay.derive.planner import edges_in
from winnow.replay.derive.pruning import windows_of
from winnow.replay.derive.reading import BurstReader, find_bursts
from winnow.replay.graph import Edge, sorted_edges
from winnow.replay.history import Burst, Habits, History, PlayedLine, Wave
from winnow.replay.learn.fingerprints import Fingerprinter
from winnow.trace.events import Record
from winnow.trace.scenarios.lines import ReplicaName, Selector
from winnow.trace.scenarios.selecting import renamed_line, renamed_selector

_HITS_READ = 4  # and as many misses
_MOST_RACERS = 24  # in one window; their pairs are tried


def history_of(
    records: Sequence[Record],
    casts: Mapping[int, tuple[int, ...]],
    fingerprinter: Fingerprinter,
    habits: Habits,
) -> History | None:
    """Of a replay, with the recording's numbers for its replicas. None if it is too large."""
    bursts = []
    for before, marks in pairwise(find_bursts(records)):
        if marks[0].number is not None:
            burst = BurstReader(records, before[-1], marks, fingerprinter, habits.quiet_s).read()
            numbers = [step.number for step in (*burst[:-1], burst[-2])]
            recast = (
                _recast(step, casts.get(at or 0, ()))
                for step, at in zip(burst, numbers, strict=True)
            )
            bursts.append(tuple(recast))
    waves = sum(len(step.waves) for burst in bursts for step in burst)
    return History(habits, tuple(bursts)) if waves <= MAX_WAVES_IN_HISTORY else None


def _recast(step: PlayedLine, cast: tuple[int, ...]) -> PlayedLine:
    recorded_numbers: dict[ReplicaName, int] = {live: number for number, live in enumerate(cast)}

    def rename(live: ReplicaName) -> ReplicaName:
        return recorded_numbers.get(live, live)

    def renamed(fingerprint: Selector) -> Selector:
        return renamed_selector(fingerprint, rename)

    return replace(
        step,
        line=renamed_line(step.line, rename),
        master=None if step.master is None else recorded_numbers.get(step.master, step.master),
        waves=tuple(replace(each, fingerprint=renamed(each.fingerprint)) for each in step.waves),
        aim=step.aim and replace(step.aim, fingerprint=renamed(step.aim.fingerprint)),
        victim=step.victim and renamed(step.victim),
    )


def edges_of_hit(hit: Attempt) -> tuple[Edge, ...]:
    """The edges that would make a replay go as this one did. Empty if it has no history."""
    if hit.history is None:
        return ()
    habits = hit.history.habits
    derived = (
        edge for burst in hit.history.bursts for edge in edges_in(burst, _numbers(burst), habits)
    )
    # A history has nothing of the time between its bursts, or after them.
    timed = (edge for edge in hit.edges or () if not (edge.first or edge.then))
    return sorted_edges([*derived, *timed])


def propose_edges(hits: Sequence[Attempt], misses: Sequence[Attempt]) -> list[Edge]:
    """Edges that held in the hits and were broken in the misses, the most telling first."""
    of_hits, of_misses = (
        [each.history for each in some if each.history] for some in (hits, misses)
    )
    if not (of_hits and of_misses):  # a long replay keeps no history
        return []
    in_force = {_without_limit(edge) for hit in hits for edge in hit.edges or ()}
    tried: dict[Edge, Edge] = {}
    for history in of_hits[:_HITS_READ]:
        for burst in history.bursts:
            for edge in _edges_to_try(burst, history.habits):
                tried.setdefault(_without_limit(edge), edge)
    # What came too early in a miss may never have come at all in a hit, which it would have spoilt.
    for history in of_misses[:_HITS_READ]:
        for burst in history.bursts:
            for edge in after(windows_of(burst, _numbers(burst), history.habits), history.habits):
                if edge.first and not edge.first.state:
                    seconds = limits.longest_hold_s(history.habits)
                    held = replace(
                        edge, rule="before", first=None, then=edge.first, seconds=seconds
                    )
                    tried.setdefault(_without_limit(held), held)
    scores = {}
    for plain, edge in tried.items():
        if plain not in in_force:
            scores[edge] = _share_broken(edge, of_misses) - 2 * _share_broken(edge, of_hits)
    # Of equals, those that name an input say more, and the last inputs are nearest to the failure.
    ranked = sorted(scores, key=lambda each: (-scores[each], each.rule == "race", -each.line))
    return [edge for edge in ranked if scores[edge] > 0]


def _without_limit(edge: Edge) -> Edge:
    return replace(edge, seconds=0.0)


def _numbers(burst: Burst) -> set[int]:
    return {step.number for step in burst if step.number is not None}


def _edges_to_try(burst: Burst, habits: Habits) -> Iterator[Edge]:
    """Those that the rules give, and every pair of messages, since the rules chain neighbours."""
    for edge in edges_in(burst, _numbers(burst), habits):
        if edge.first or edge.then:
            yield edge
    windows = windows_of(burst, _numbers(burst), habits)
    seconds = limits.to_hold(habits.quiet_s, habits)
    for index, window in enumerate(windows):
        waves = sorted(window.expected, key=lambda each: each.wave.delivered_us or inf)
        racers = dict.fromkeys(each.fingerprint for each in waves if not each.fingerprint.state)
        for first, then in combinations(list(racers)[:_MOST_RACERS], 2):
            yield edge_to("race", windows, index, index, seconds, first=first, then=then)


def _share_broken(edge: Edge, histories: list[History]) -> float:
    return sum(_is_broken(edge, history) for history in histories) / len(histories)


def _is_broken(edge: Edge, history: History) -> bool:
    """Whether the run went otherwise than the edge would have made it go."""
    burst = next((each for each in history.bursts if edge.line in _numbers(each)), None)
    if burst is None:
        return False
    numbers = [step.number for step in burst]
    line = len(burst) - 1 if edge.is_at_settle else numbers.index(edge.line)
    since = numbers.index(edge.since) if edge.since in _numbers(burst) else max(line - 1, 0)
    first = edge.first and _find(edge.first, burst, since)
    then = edge.then and _find(edge.then, burst, since)
    if edge.first and edge.then:
        return bool(
            then and (not first or (then.delivered_us or inf) < (first.delivered_us or inf))
        )
    if edge.then:
        return bool(then and then.delivered_us and then.delivered_after < line)
    return not first or first.sent_us > burst[line].time_us


def _find(fingerprint: Selector, burst: Burst, since: int) -> Wave | None:
    """The first wave that it names, of those that had not been delivered by that step."""
    given = {name: value for name, value in asdict(fingerprint).items() if value not in (None, "")}
    nth = given.pop("nth", 1)
    counts: Counter[Selector] = Counter()
    for wave in (
        wave
        for step in burst
        for wave in step.waves
        if wave.delivered_after >= since and not wave.is_due_only
    ):
        if all(getattr(wave.fingerprint, name) == value for name, value in given.items()):
            counts[wave.fingerprint] += 1
            if counts[wave.fingerprint] >= nth:
                return wave
    return None

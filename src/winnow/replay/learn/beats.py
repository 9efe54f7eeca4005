"""Finds the messages and log lines that a controller repeats on a timer, such as heartbeats.

A replay must not wait for those, since they come whatever the inputs are. For each type of event
and each pair of sender and receiver, we take the times between one occurrence and the next:

    heartbeat   50 49 51 50 310 50 50 48 ...      steady but for an election, all through the run
    vote        1900 4200 700                      not steady
    retry       100 101 99                         steady, but only for a moment
    update      70 71 70 69 ...                    steady only because the inputs were

Only the first is periodic. The intervals of all pairs are judged together. So it does not matter
whether one leader sends the heartbeats or every replica does, and a short run is enough.
"""

from bisect import bisect
from collections import defaultdict
from collections.abc import Sequence
from itertools import pairwise
from statistics import median

from winnow.trace.events import Input, Message, Node, Record, Settle, StateChange
from winnow.trace.scenarios.lines import WAVE_S

_INTERVALS_TRIED = 20
_STEADY_RATIO = 1.25  # an interval is steady if it is within this factor of the usual one
# This share of the intervals must be steady, and those must cover this share of the run. It is low,
# because elections and crashes interrupt any heartbeat. It is higher for an event that came only a
# few times, because those may be evenly spaced by chance.
_MANY_BEATS = 25
_SHARE_OF_MANY, _SHARE_OF_FEW = 0.35, 0.65
_FEWEST_BEATS = 3
_FEWEST_BEATS_AMONG_INPUTS = 6
_UNDRIVEN_SHARE = 0.1
_INPUTS_IN_A_SLOW_BEAT = 10

Span = tuple[int, int]


def periodic_labels(
    events: list[tuple[str, Message | StateChange]], records: Sequence[Record]
) -> frozenset[str]:
    """Returns the labels of the events that recur at a steady interval.

    `events` pairs each event with a label for its type. Events with one label that are sent within
    a few milliseconds of each other count as one occurrence.
    """
    times_us: dict[tuple[str, Node, Node], list[int]] = defaultdict(list)
    for label, event in events:
        if isinstance(event, Message):
            times_us[label, event.source, event.dest].append(event.time_us)
        else:
            times_us[label, event.replica, 0].append(event.time_us)
    spans: dict[str, list[Span]] = defaultdict(list)
    for (label, _, _), times in times_us.items():
        if len(times) > 1:
            later = [end for start, end in pairwise(times) if end - start > 1e6 * WAVE_S]
            spans[label] += pairwise([times[0], *later])
    inputs_us = [record.time_us for record in records if type(record) is Input]
    # The start-up is left out, since a controller may send no heartbeats until it is over.
    began_us = next((each.time_us for each in records if type(each) in (Input, Settle)), 0)
    length_us = records[-1].time_us - began_us if records else 0
    return frozenset(
        label for label, some in spans.items() if _keeps_a_beat(some, inputs_us, length_us)
    )


def _keeps_a_beat(spans: list[Span], inputs_us: list[int], length_us: int) -> bool:
    """Whether one type of event recurs on a timer of its own, and not because the inputs did.

    Each of `spans` is the time from one occurrence to the next. `inputs_us` has the times of the
    inputs, and `length_us` is the length of the run.
    """
    if len(spans) < _FEWEST_BEATS:
        return False
    # The usual interval is the commonest one. The median would mislead, because the acks of updates
    # come between the acks of heartbeats, and may outnumber them.
    intervals_us = sorted(end - start for start, end in spans)

    def count_near(interval_us: int) -> int:
        least, most = interval_us / _STEADY_RATIO, interval_us * _STEADY_RATIO
        return bisect(intervals_us, most) - bisect(intervals_us, least)

    usual_us = max(intervals_us[:: len(spans) // _INTERVALS_TRIED + 1], key=count_near)
    steady = [
        (start, end)
        for start, end in spans
        if 1 / _STEADY_RATIO < (end - start) / usual_us < _STEADY_RATIO
    ]
    covered_us = _covered_us(steady)
    # Repetitions are counted by the time that they cover. Otherwise two elections, which give
    # hundreds of channels one and the same interval, would look like hundreds of heartbeats.
    beats = round(covered_us / usual_us)
    share = _SHARE_OF_MANY if beats >= _MANY_BEATS else _SHARE_OF_FEW
    if len(steady) < share * len(spans) or covered_us < share * length_us:
        return False
    inputs_within = [bisect(inputs_us, end) - bisect(inputs_us, start) for start, end in steady]
    if inputs_within.count(0) >= _UNDRIVEN_SHARE * len(steady):
        return beats >= _FEWEST_BEATS
    is_slow = median(inputs_within) > _INPUTS_IN_A_SLOW_BEAT
    return beats >= _FEWEST_BEATS_AMONG_INPUTS and (
        is_slow or not _follows_inputs(steady, inputs_us)
    )


def _covered_us(spans: list[Span]) -> int:
    """The total time that lies within at least one of these spans, which may overlap."""
    total_us = reached_us = 0
    for start, end in sorted(spans):
        total_us += max(end - max(start, reached_us), 0)
        reached_us = max(reached_us, end)
    return total_us


def _follows_inputs(spans: list[Span], inputs_us: list[int]) -> bool:
    """Whether the inputs cause these events, and no timer does.

    They do if the time since the latest input varies less than the time since the previous event.
    """
    lags = [end - inputs_us[at - 1] for _, end in spans if (at := bisect(inputs_us, end))]
    return _spread(lags) <= _spread([end - start for start, end in spans])


def _spread(values: list[int]) -> float:
    """The median distance of the values from their median, which a few outliers do not change."""
    middle = median(values)
    return median(abs(value - middle) for value in values)

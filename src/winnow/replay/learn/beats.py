"""Finds the forms of event that are periodic in a recording.

On each channel, take the intervals between one wave of a form and the next:

    heartbeat   50 49 51 50 310 50 50 48 ...      steady but for an election, all through the run
    vote        1900 4200 700                      not steady
    retry       100 101 99                         steady, but only for a moment
    update      70 71 70 69 ...                    steady only because the inputs were

Only the first is periodic. Channels are pooled, so it does not matter whether one leader keeps the
beat or every replica its own, and a short run with few beats on each channel still shows it.
"""

from bisect import bisect
from collections import defaultdict
from collections.abc import Sequence
from itertools import pairwise
from statistics import median

from winnow.trace.events import Input, Message, Node, Record, Settle, StateChange
from winnow.trace.scenarios.lines import WAVE_S

_INTERVALS_TRIED = 20
_STEADY_RATIO = 1.25  # to the usual interval, either way
# The share of the intervals that must be steady, and of the run that those must cover. Elections
# and crashes are gaps in any beat, but a few events may well be evenly spaced by chance.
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
    starts_us: dict[str, dict[tuple[Node, Node], list[int]]] = defaultdict(
        lambda: defaultdict(list)
    )
    latest_us: dict[tuple[str, Node, Node], int] = {}
    for label, event in events:
        ends = (event.source, event.dest) if isinstance(event, Message) else (event.replica, 0)
        if event.time_us - latest_us.get((label, *ends), -(10**9)) > 1e6 * WAVE_S:
            starts_us[label][ends].append(event.time_us)
        latest_us[label, *ends] = event.time_us
    inputs_us = [record.time_us for record in records if type(record) is Input]
    # A controller need not beat while it starts.
    began_us = next((each.time_us for each in records if type(each) in (Input, Settle)), 0)
    length_us = records[-1].time_us - began_us if records else 0
    return frozenset(
        label
        for label, channels in starts_us.items()
        if _keeps_a_beat(
            [span for each in channels.values() for span in pairwise(each)], inputs_us, length_us
        )
    )


def _keeps_a_beat(spans: list[Span], inputs_us: list[int], length_us: int) -> bool:
    if len(spans) < _FEWEST_BEATS:
        return False
    # Not the median: the acks of updates come between those of heartbeats, and may be more.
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
    # Two elections give hundreds of channels the same interval, so beats are counted in time.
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
    total_us = reached_us = 0
    for start, end in sorted(spans):
        total_us += max(end - max(start, reached_us), 0)
        reached_us = max(reached_us, end)
    return total_us


def _follows_inputs(spans: list[Span], inputs_us: list[int]) -> bool:
    """What an input causes is better foretold by that input than by the last of its own form."""
    lags = [end - inputs_us[at - 1] for _, end in spans if (at := bisect(inputs_us, end))]
    return _spread(lags) <= _spread([end - start for start, end in spans])


def _spread(values: list[int]) -> float:
    middle = median(values)
    return median(abs(value - middle) for value in values)

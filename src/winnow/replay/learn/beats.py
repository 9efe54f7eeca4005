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
from winnow.trace.lines import WAVE_S

_STEADY_RATIO = 1.35  # to the usual interval, either way
_STEADY_SHARE = 0.5
_FEWEST_BEATS = 3
_COVERED_SHARE = 0.4  # elections and crashes are gaps in any beat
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
    usual_us = median(end - start for start, end in spans)
    steady = [
        each for each in spans if 1 / _STEADY_RATIO < (each[1] - each[0]) / usual_us < _STEADY_RATIO
    ]
    if len(steady) < max(_FEWEST_BEATS, _STEADY_SHARE * len(spans)):
        return False
    return _covered_us(steady) >= _COVERED_SHARE * length_us and not _is_driven(steady, inputs_us)


def _covered_us(spans: list[Span]) -> int:
    total_us = reached_us = 0
    for start, end in sorted(spans):
        total_us += max(end - max(start, reached_us), 0)
        reached_us = max(reached_us, end)
    return total_us


def _is_driven(spans: list[Span], inputs_us: list[int]) -> bool:
    """Whether the beat is only that of the inputs."""
    inputs_within = [bisect(inputs_us, end) - bisect(inputs_us, start) for start, end in spans]
    if inputs_within.count(0) >= _UNDRIVEN_SHARE * len(spans):
        return False
    if median(inputs_within) > _INPUTS_IN_A_SLOW_BEAT:
        return False
    # What an input causes is better foretold by that input than by the one before of its own form.
    lags = [end - inputs_us[at - 1] for _, end in spans if (at := bisect(inputs_us, end))]
    return _spread(lags) <= _spread([end - start for start, end in spans])


def _spread(values: list[int]) -> float:
    middle = median(values)
    return median(abs(value - middle) for value in values)

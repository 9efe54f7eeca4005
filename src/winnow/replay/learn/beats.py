"""Finds the types of event that are periodic in a recording.

A type is periodic if it has kept a steady beat with no input to drive it, and hardly ever rests
for longer than that beat. Retries and votes keep a beat too, but not for long.

The beat may show in all events of the type together, as a leader's does whoever leads. Or it may
show only on a single channel, as it does where every replica, or every switch's poll, has a timer
of its own.
"""

from bisect import bisect
from collections import defaultdict
from collections.abc import Sequence
from itertools import islice, pairwise
from statistics import median

from winnow.trace.events import Input, Message, Node, Record, StateChange
from winnow.trace.lines import WAVE_S

_STEADY = 1.6
_STEADY_SHARE = 0.8
_COVERED_SHARE = 0.6  # elections and the start-up are gaps in any beat
_TELLING_CALM_US = 1_000_000
_SLOW_BEATS = 4
_INPUTS_IN_A_SLOW_BEAT = 10
_CHANNELS_TRIED = 8


def periodic_labels(
    events: list[tuple[str, Message | StateChange]], records: Sequence[Record]
) -> frozenset[str]:
    if not events:
        return frozenset()
    together: dict[str, list[int]] = defaultdict(list)
    apart: dict[str, dict[tuple[Node, Node], list[int]]] = defaultdict(lambda: defaultdict(list))
    for label, event in events:
        ends = (event.source, event.dest) if isinstance(event, Message) else (event.replica, 0)
        together[label].append(event.time_us)
        apart[label][ends].append(event.time_us)
    inputs_us = [record.time_us for record in records if type(record) is Input]
    span_us = events[0][1].time_us, records[-1].time_us

    def has_a_beat(times_us: list[int]) -> bool:
        waves_us = _wave_starts(times_us)
        beat_us = _beat_us(waves_us, inputs_us)
        return beat_us is not None and _never_rests(waves_us, beat_us, inputs_us, span_us)

    return frozenset(
        label
        for label, times_us in together.items()
        if has_a_beat(times_us)
        or any(
            has_a_beat(each) and _keeps_its_own_time(_wave_starts(each), inputs_us)
            for each in islice(apart[label].values(), _CHANNELS_TRIED)
        )
    )


def _wave_starts(times_us: list[int]) -> list[int]:
    starts = (later for earlier, later in pairwise(times_us) if later - earlier > 1e6 * WAVE_S)
    return [times_us[0], *starts]


def _beat_us(times_us: list[int], inputs_us: list[int]) -> float | None:
    beats_us = [
        (third - first) / 2
        for first, second, third in zip(times_us, times_us[1:], times_us[2:], strict=False)
        if 1 / _STEADY < (third - second) / (second - first) < _STEADY
        and bisect(inputs_us, first) == bisect(inputs_us, third)
    ]
    intervals = [later - earlier for earlier, later in pairwise(times_us)]
    if beats_us:
        return max(median(beats_us), beats_us[-1])
    return median(intervals) if _keeps_its_own_time(times_us, inputs_us) else None


def _keeps_its_own_time(times_us: list[int], inputs_us: list[int]) -> bool:
    """A slow beat never fits between two inputs, but neither does it follow them."""
    intervals = [later - earlier for earlier, later in pairwise(times_us)]
    if len(intervals) < _SLOW_BEATS:
        return False
    usual_us = median(intervals)
    steady = sum(1 / _STEADY < (each / usual_us) ** 2 < _STEADY for each in intervals)
    if steady < _STEADY_SHARE * len(intervals):
        return False
    if len(inputs_us) > _INPUTS_IN_A_SLOW_BEAT * len(intervals):
        return True
    # What an input causes is better foretold by that input than by the one before of its own kind.
    lags = [each - inputs_us[at - 1] for each in times_us if (at := bisect(inputs_us, each))]
    return len(lags) >= _SLOW_BEATS and _spread(lags) > _STEADY * _spread(intervals)


def _spread(values: list[int]) -> float:
    middle = median(values)
    return median(abs(value - middle) for value in values)


def _never_rests(
    times_us: list[int], beat_us: float, inputs_us: list[int], span_us: tuple[int, int]
) -> bool:
    """Neither in the run as a whole, nor in its longest stretch with no input."""
    start_us, end_us = span_us
    calm_us = max(pairwise([start_us, *inputs_us, end_us]), key=lambda ends: ends[1] - ends[0])
    is_calm_telling = calm_us[1] - calm_us[0] > max(_SLOW_BEATS * beat_us, _TELLING_CALM_US)
    return _share_covered(times_us, beat_us, span_us) >= _COVERED_SHARE and (
        not is_calm_telling or _share_covered(times_us, beat_us, calm_us) >= _COVERED_SHARE / 2
    )


def _share_covered(times_us: list[int], beat_us: float, span_us: tuple[int, int]) -> float:
    start_us, end_us = span_us
    inside = [start_us, *(each for each in times_us if start_us < each < end_us), end_us]
    gaps_us = [later - earlier for earlier, later in pairwise(inside)]
    return sum(gap for gap in gaps_us if gap <= _STEADY * beat_us) / max(end_us - start_us, 1)

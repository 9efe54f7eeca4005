"""Where the gaps between a worker's replays went, from what `python -m bench.main --json` wrote.

A gap is split where the coordinator began to save the next attempt. That is by another clock, so
on separate machines only the rise and fall of the two parts mean anything.
"""

import argparse
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from statistics import fmean

import msgspec
from msgspec import Struct

from bench.main import Measurement
from winnow.farm.messages import Activity, Timing
from winnow.farm.records.history import AttemptRow

STEP_S = 10
# Any longer than the worker's own count, and another task lay between the two.
_SAME_GAP_S = 0.02


class Gap(Struct):
    at_s: float  # since the submission
    has_changed_job: bool
    until_chosen_s: float
    after: Timing


def gaps_of(measurement: Measurement) -> Iterator[Gap]:
    by_worker: dict[str | None, list[tuple[str, AttemptRow, Timing]]] = defaultdict(list)
    for row in measurement.rows:
        for attempt in row.history.attempts:
            if attempt.timing is not None:
                by_worker[attempt.worker].append((row.job, attempt, attempt.timing))
    for replays in by_worker.values():
        replays.sort(key=lambda each: each[2].began_unix_s)
        for (old_job, _, before), (job, attempt, after) in pairwise(replays):
            if after.began_unix_s - before.ended_unix_s < after.seconds["idle"] + _SAME_GAP_S:
                at_s = attempt.started_unix_s - measurement.began_unix_s
                yield Gap(at_s, job != old_job, attempt.started_unix_s - before.ended_unix_s, after)


def _mean_ms(gaps: list[Gap], activity: Activity) -> float:
    """Of the tasks that had any of it."""
    spent_s = [gap.after.seconds[activity] for gap in gaps if activity in gap.after.seconds]
    return 1000 * fmean(spent_s or [0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", type=Path)
    data = parser.parse_args().measurement.read_bytes()
    steps: dict[int, list[Gap]] = defaultdict(list)
    for gap in gaps_of(msgspec.json.decode(data, type=Measurement)):
        steps[int(gap.at_s // STEP_S) * STEP_S].append(gap)
    print("from s  gaps  other job  logs | mean ms: gap  until chosen  after  fetch  save  permit")
    for from_s, gaps in sorted(steps.items()):
        gap_ms, until_ms = _mean_ms(gaps, "idle"), 1000 * fmean(gap.until_chosen_s for gap in gaps)
        print(
            f"{from_s:6}{len(gaps):6}{fmean(gap.has_changed_job for gap in gaps):11.0%}"
            f"{sum('save' in gap.after.seconds for gap in gaps):6} |"
            f"{gap_ms:13.0f}{until_ms:14.0f}{gap_ms - until_ms:7.0f}"
            f"{_mean_ms(gaps, 'fetch'):7.0f}{_mean_ms(gaps, 'save'):6.0f}"
            f"{_mean_ms(gaps, 'permit'):8.0f}"
        )


if __name__ == "__main__":
    main()

"""The chart of a minimization: the size of each replay against time, and the best result so far."""

import math
from collections import Counter

from msgspec import Struct

from winnow.farm.model.jobs import Job
from winnow.farm.records.history import JobHistory

LEFT, RIGHT, TOP, BOTTOM = 56, 1080, 16, 270  # the edges of the plot, in the SVG's pixels

_TICKS_S = (1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21_600, 86_400)
_MOST_TICKS = 9
_GRID = 4  # dots that are closer than this many pixels are drawn as one


class Chart(Struct, frozen=True):
    dots: list[tuple[str, int, int]]  # an outcome, x and y; those that reproduced come last
    results: list[tuple[float, float, int]]  # x, y and the inputs
    best_line: str  # an SVG path
    x_ticks: list[tuple[float, str]]
    y_ticks: list[tuple[float, int]]
    outcomes: dict[str, int]


def chart_of(job: Job, history: JobHistory, now_unix_s: float) -> Chart:
    # Once a job is done, spare workers may go on to try smaller topologies. That is not drawn.
    until_s = job.ended_unix_s or now_unix_s
    attempts = [row for row in history.attempts if (row.ended_unix_s or now_unix_s) <= until_s]
    began_s = min((row.started_unix_s for row in attempts), default=now_unix_s)
    span_s = max(until_s - began_s, 1.0)
    largest = max([job.original_inputs or 0, 10, *(row.inputs for row in attempts)])

    def x_of(unix_s: float) -> float:
        return round(LEFT + (RIGHT - LEFT) * min(max(unix_s - began_s, 0) / span_s, 1), 1)

    def y_of(inputs: int) -> float:
        return round(BOTTOM - (BOTTOM - TOP) * math.log(max(inputs, 1), 1.2 * largest), 1)

    ended = [
        (row.outcome, _GRID * round(x_of(row.ended_unix_s) / _GRID), round(y_of(row.inputs)))
        for row in attempts
        if row.ended_unix_s and row.outcome != "lost"
    ]
    reports = history.reports
    results = [(x_of(row.unix_s), y_of(row.inputs), row.inputs) for row in reports]
    steps = "".join(f" H{x} V{y}" for x, y, _ in results)
    tick_s = next((each for each in _TICKS_S if span_s / each < _MOST_TICKS), span_s)
    return Chart(
        dots=sorted(set(ended)),
        results=results,
        best_line=f"M{LEFT} {y_of(job.original_inputs or largest)}{steps} H{RIGHT}",
        x_ticks=[
            (x_of(began_s + tick * tick_s), _clock(tick * tick_s))
            for tick in range(int(span_s / tick_s) + 1)
        ],
        y_ticks=[
            (y_of(inputs), inputs)
            for power in range(len(str(largest)))
            for inputs in (10**power, 3 * 10**power)
            if inputs <= largest
        ],
        outcomes=Counter(row.outcome for row in attempts),
    )


def _clock(seconds: float) -> str:
    minutes, rest = divmod(round(seconds), 60)
    if not minutes:
        return f"{rest} s"
    return f"{minutes}:{rest:02}" if rest else f"{minutes} min"

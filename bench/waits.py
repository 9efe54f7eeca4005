"""Where the slowest job's wait went, from what `python -m bench.main --json FILE` wrote.

The wait is followed back from the end. Each task is taken to have waited for the last answer that
came before it was given out, so the chain has one task for each round of the search.
"""

import argparse
from collections import Counter
from pathlib import Path

import msgspec
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.patches import Patch
from msgspec import Struct

from bench.main import Measurement, Row
from winnow.farm.records.history import AttemptRow, ChoreRow

COLOURS = {
    "queue, ledger": "#bdbdbd",
    "survey, assembly": "#6a3d9a",
    "fetch, load": "#e6ab02",
    "start-up": "#1f78b4",
    "inputs": "#33a02c",
    "grace (hit)": "#d7301f",
    "ending (miss)": "#a6cee3",
    "tear-down, log": "#636363",
    "stopped": "#f0e0d0",
}
_ANSWER_TO_TASK_S = 0.01  # entries of one batch are stamped together


class Task(Struct):
    began_s: float  # since the submission
    ended_s: float
    parts: list[tuple[str, float]]
    attempt: AttemptRow | None = None

    @property
    def has_answered(self) -> bool:
        return self.parts[0][0] != "stopped"


def _of_attempt(row: AttemptRow, zero_s: float, end_s: float) -> Task:
    began_s, ended_s = row.started_unix_s - zero_s, (row.ended_unix_s or end_s) - zero_s
    if row.timing is None or row.phases is None:
        return Task(began_s, ended_s, [("stopped", ended_s - began_s)], row)
    seconds, phases = row.timing.seconds, row.phases
    parts = [
        ("fetch, load", seconds.get("fetch", 0) + seconds.get("load", 0) + phases.plan_s),
        ("start-up", phases.startup_s),
        ("inputs", phases.inputs_s),
        ("grace (hit)" if row.outcome == "reproduced" else "ending (miss)", phases.ending_s),
        ("tear-down, log", phases.teardown_s + seconds.get("save", 0)),
    ]
    rest_s = ended_s - began_s - sum(part_s for _, part_s in parts)
    return Task(began_s, ended_s, [("queue, ledger", rest_s), *parts], row)


def _of_chore(row: ChoreRow, zero_s: float) -> Task:
    took_s = row.timing.ended_unix_s - row.timing.began_unix_s if row.timing else 0.0
    return Task(row.unix_s - zero_s - took_s, row.unix_s - zero_s, [("survey, assembly", took_s)])


def tasks_of(row: Row, zero_s: float) -> list[Task]:
    """Until the job was done, and so without the search for a smaller topology."""
    end_s = row.status.ended_unix_s or float("inf")
    attempts = (each for each in row.history.attempts if each.started_unix_s < end_s)
    chores = [_of_chore(each, zero_s) for each in row.history.chores if each.unix_s <= end_s + 0.1]
    tasks = [_of_attempt(each, zero_s, end_s) for each in attempts] + chores
    done_s = end_s - zero_s + 0.1
    tasks = [each for each in tasks if each.ended_s <= done_s and each.ended_s - each.began_s > 0]
    return sorted(tasks, key=lambda each: each.began_s)


def chain_of(tasks: list[Task], wait_s: float) -> tuple[Counter[str], list[Task]]:
    """The seconds of each part along the chain, and its tasks from the first on."""
    parts: Counter[str] = Counter()
    now_s = wait_s
    chain: list[Task] = []
    answered = [each for each in tasks if each.has_answered]
    while earlier := [each for each in answered if each.ended_s <= now_s + _ANSWER_TO_TASK_S]:
        task = max(earlier, key=lambda each: each.ended_s)
        answered.remove(task)
        parts.update(dict(task.parts))
        now_s = task.began_s
        chain.insert(0, task)
    parts.update({"queue, ledger": wait_s - parts.total()})
    return parts, chain


def _draw_tasks(axes: Axes, tasks: list[Task]) -> None:
    free_at_s: list[float] = []
    for task in tasks:
        lane = next((n for n, at_s in enumerate(free_at_s) if at_s <= task.began_s + 0.05), None)
        if lane is None:
            lane = len(free_at_s)
            free_at_s.append(0)
        free_at_s[lane], at_s = task.ended_s, task.began_s
        for part, seconds in task.parts:
            axes.barh(lane, seconds, left=at_s, height=0.8, color=COLOURS[part])
            at_s += seconds
        if task.attempt and task.attempt.in_batch and task.has_answered:
            width_s = task.ended_s - task.began_s
            axes.barh(lane, width_s, left=task.began_s, height=0.8, fill=False, linewidth=1.2)
    axes.set(ylabel="Tasks side by side", yticks=[])
    axes.invert_yaxis()


def draw(measurement: Measurement, rows: list[Row], path: Path) -> None:
    figure = Figure(figsize=(11, 9), layout="constrained")
    every, slowest = figure.subplots(2, sharex=True, height_ratios=(3, 2))
    for lane, row in enumerate(rows):
        parts, _ = chain_of(tasks_of(row, measurement.began_unix_s), row.wait_s or 0)
        at_s = 0.0
        for part, colour in COLOURS.items():
            every.barh(lane, parts[part], left=at_s, color=colour)
            at_s += parts[part]
    every.set_yticks(range(len(rows)), [row.bug for row in rows], fontsize=7)
    every.set(title=f"The wait of each of {len(rows)} jobs on {measurement.workers} workers")
    every.margins(y=0.01)
    every.legend(handles=[Patch(color=colour, label=part) for part, colour in COLOURS.items()])
    _draw_tasks(slowest, tasks_of(rows[-1], measurement.began_unix_s))
    slowest.set(
        title=f"Every task of the slowest, {rows[-1].bug} (framed: a certificate's)",
        xlabel="Seconds since the submission",
    )
    figure.savefig(path, dpi=90)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", type=Path)
    parser.add_argument("--plot", type=Path)
    arguments = parser.parse_args()
    measurement = msgspec.json.decode(arguments.measurement.read_bytes(), type=Measurement)
    rows = sorted((row for row in measurement.rows if row.wait_s), key=lambda row: row.wait_s or 0)
    for row in (rows[len(rows) // 2], *rows[-3:]):
        parts, chain = chain_of(tasks_of(row, measurement.began_unix_s), row.wait_s or 0)
        listed = "; ".join(f"{part} {seconds:.1f}" for part, seconds in parts.most_common())
        print(f"{row.bug} {row.seed}: {row.wait_s:.0f} s, {len(chain)} tasks in a row: {listed}")
    if arguments.plot:
        draw(measurement, rows, arguments.plot)


if __name__ == "__main__":
    main()

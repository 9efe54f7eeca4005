"""Finds the tasks that one machine holds for far longer than a job's other tasks took. No I/O.

Say that a search's tasks have each taken 2 s at most, and that one machine, which keeps calling,
never finishes its check of a log. After 12 s that task is *stuck*: it goes to another machine, and
the job avoids the first for a while. No answer changes, just as if that machine had been lost.

The task may be slow anywhere, so a job gives up on two machines at most. If the task then takes
long on a third, those two are cleared.

Where that would take long, or no machine can be spared, the task is first only *slow*. A copy of it
then runs beside it (job_runs/copies.py), and neither is stopped until one has been answered.

A replay that has started, and whose hanging would count against the controller, is never stuck.
See stragglers.py for those.
"""

from collections import defaultdict, deque

from winnow.farm.messages import Replay, Task
from winnow.farm.scheduling.health.setbacks import MOST_SICK_MACHINES
from winnow.farm.scheduling.health.stragglers import TIMES_THE_SLOWEST

# A task may be stuck on two machines in turn, and its job must still resume within 30 s.
LEAST_PATIENCE_S = 12.0
# A task is slow after this long, once it has also taken a quarter longer than any of its kind.
SLOW_AFTER_S, SLOW_TIMES_THE_SLOWEST = 25.0, 1.25
FIRST_TASK_S = 8.0  # what a task is assumed to take, until one has been answered
# A larger replay has a longer time limit, and is expected to use this part of the difference.
PART_OF_THE_LIMIT = 0.1
# A machine is avoided for this long, and at least until the task has had its time on two others.
AVOIDED_FOR_S, AVOIDED_FOR_TRIES = 300.0, 4
REMEMBERED_OF_EACH_KIND = 32


class StuckTasks:
    def __init__(self) -> None:
        self._took_s: defaultdict[type, deque[float]] = defaultdict(
            lambda: deque(maxlen=REMEMBERED_OF_EACH_KIND)
        )
        self._largest_limit_s = 0.0  # of the replays that were answered
        self._stops: dict[str, tuple[float, float]] = {}  # by machine: when, and after how long
        self._awaited: set[str] = set()  # the tasks that were slow on a third machine

    def machines(self, now_s: float) -> set[str]:
        """The machines that the job should avoid."""
        return {
            machine
            for machine, (at_s, held_s) in self._stops.items()
            if now_s - at_s < max(AVOIDED_FOR_S, AVOIDED_FOR_TRIES * held_s)
        }

    def note_answer(self, task: Task, took_s: float) -> None:
        self._took_s[type(task.work)].append(took_s)
        if isinstance(task.work, Replay):
            self._largest_limit_s = max(self._largest_limit_s, task.limit_s)
        self._stops = {it: stop for it, stop in self._stops.items() if stop[1] > took_s}

    def is_stuck(self, task: Task, machine: str, held_s: float, now_s: float) -> bool:
        if held_s < LEAST_PATIENCE_S:
            return False
        slowest_s = max(map(max, self._took_s.values()), default=FIRST_TASK_S)
        if held_s <= TIMES_THE_SLOWEST * (slowest_s + self._further_s(task)):
            return False
        if len(self.machines(now_s) | {machine}) > MOST_SICK_MACHINES:
            self._awaited.add(task.id)
        return task.id not in self._awaited

    def is_slow(self, task: Task, held_s: float, now_s: float) -> bool:
        """A job's first replays may take any time, so none is slow until one has ended."""
        if held_s < SLOW_AFTER_S or task.id in self._awaited:
            return False
        if len(self.machines(now_s)) >= MOST_SICK_MACHINES:
            return False
        if not (took_s := self._took_s.get(type(task.work))):
            return not isinstance(task.work, Replay)
        return held_s > SLOW_TIMES_THE_SLOWEST * (max(took_s) + self._further_s(task))

    def is_far_slower_than_its_kind(self, task: Task, held_s: float) -> bool:
        return held_s > TIMES_THE_SLOWEST * max(self._took_s.get(type(task.work), [held_s]))

    def _further_s(self, task: Task) -> float:
        if isinstance(task.work, Replay) and self._largest_limit_s:
            return PART_OF_THE_LIMIT * max(task.limit_s - self._largest_limit_s, 0)
        return 0.0

    def note_stop(self, machine: str, held_s: float, now_s: float) -> None:
        self._stops[machine] = now_s, held_s

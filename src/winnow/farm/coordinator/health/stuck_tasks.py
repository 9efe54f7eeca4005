"""Finds the tasks that one machine holds for far longer than a job's other tasks took. No I/O.

Say that a search's tasks have each taken 2 s at most, and that one machine, which keeps calling,
never finishes its check of a log. After 12 s that task is *stuck*: it goes to another machine, and
the job avoids the first for a while. No answer changes, just as if that machine had been lost.

The task may be slow anywhere, so a job gives up on two machines at most. If the task then takes
long on a third, those two are cleared.

A replay that has started, and whose hanging would count against the controller, is never stuck.
See stragglers.py for those.
"""

from collections import defaultdict, deque

from winnow.farm.coordinator.health.setbacks import MOST_SICK_MACHINES
from winnow.farm.coordinator.health.stragglers import TIMES_THE_SLOWEST
from winnow.farm.machines.pools import voice_of
from winnow.farm.messages import Replay, Task

# A task may be stuck on two machines in turn, and its job must still resume within 30 s.
LEAST_PATIENCE_S = 12.0
FIRST_TASK_S = 8.0  # what a task is assumed to take, until one has been answered
# A larger replay has a longer time limit, and is expected to use this part of the difference.
PART_OF_THE_LIMIT = 0.1
AVOIDED_FOR_S = 300.0
REMEMBERED_OF_EACH_KIND = 32


class StuckTasks:
    def __init__(self) -> None:
        self._took_s: defaultdict[type, deque[float]] = defaultdict(
            lambda: deque(maxlen=REMEMBERED_OF_EACH_KIND)
        )
        self._largest_limit_s = 0.0  # of the replays that were answered
        self._stops: dict[str, tuple[float, float]] = {}  # by machine: when, and after how long

    def machines(self, now_s: float) -> set[str]:
        """The machines that the job should avoid."""
        return {it for it, (at_s, _) in self._stops.items() if now_s - at_s < AVOIDED_FOR_S}

    def note_answer(self, task: Task, took_s: float) -> None:
        self._took_s[type(task.work)].append(took_s)
        if isinstance(task.work, Replay):
            self._largest_limit_s = max(self._largest_limit_s, task.limit_s)
        self._stops = {it: stop for it, stop in self._stops.items() if stop[1] > took_s}

    def is_stuck(self, task: Task, machine: str, held_s: float, now_s: float) -> bool:
        if held_s < LEAST_PATIENCE_S:
            return False
        expected_s = max(map(max, self._took_s.values()), default=FIRST_TASK_S)
        if isinstance(task.work, Replay) and self._largest_limit_s:
            expected_s += PART_OF_THE_LIMIT * max(task.limit_s - self._largest_limit_s, 0)
        voices = {*map(voice_of, (*self.machines(now_s), machine))}
        return held_s > TIMES_THE_SLOWEST * expected_s and len(voices) <= MOST_SICK_MACHINES

    def note_stop(self, machine: str, held_s: float, now_s: float) -> None:
        self._stops[machine] = now_s, held_s

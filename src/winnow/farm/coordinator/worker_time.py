"""Adds up what workers say of their time, and whether any task wanted a worker meanwhile."""

from collections import defaultdict, deque
from collections.abc import Mapping
from statistics import fmean
from typing import Literal

from winnow.farm.messages import Activity

# "outnumbered" is for idle workers beyond the number of waiting tasks: had those been placed at
# once, these would still have been idle.
Tasks = Literal["waiting", "outnumbered", "none"]


class WorkerTime:
    def __init__(self, looks_per_call: int) -> None:
        """A call tells of the time since the one before, so it is set against that many looks."""
        self.seconds: dict[tuple[Activity, Tasks], float] = defaultdict(float)
        self._wanted_parts: deque[float] = deque(maxlen=looks_per_call)
        self._told_s: dict[Activity, float] = defaultdict(float)

    def count(self, spent_s: Mapping[Activity, float]) -> None:
        for activity, seconds in spent_s.items():
            self._told_s[activity] += seconds

    def look(self, waiting_tasks: int, idle_workers: int) -> None:
        """Both are of the whole farm."""
        self._wanted_parts.append(min(waiting_tasks / max(idle_workers, 1), 1.0))
        waiting_part = fmean(part > 0 for part in self._wanted_parts)
        for activity, seconds in self._told_s.items():
            self.seconds[activity, "none"] += seconds * (1 - waiting_part)
            wanted_part = fmean(self._wanted_parts) if activity == "idle" else waiting_part
            self.seconds[activity, "waiting"] += seconds * wanted_part
            if activity == "idle":
                self.seconds[activity, "outnumbered"] += seconds * (waiting_part - wanted_part)
        self._told_s.clear()

"""The metric `winnow_worker_seconds_total`: what workers did, and whether tasks waited meanwhile.

Time that a worker spends idle or loading a trace is wasted only if some task was waiting for it.
"""

import math
from collections import defaultdict, deque
from collections.abc import Mapping
from statistics import fmean
from typing import Literal

from winnow.farm.messages import Activity

# With ten idle workers and two waiting tasks, two of the workers count as "waiting" and the other
# eight as "outnumbered": they would have been idle even if both tasks had started at once.
Tasks = Literal["waiting", "outnumbered", "none"]


class WorkerTime:
    def __init__(self, looks_per_call: int) -> None:
        """`looks_per_call` is how often `look` samples the farm between two reports of one worker.

        A worker reports how it spent its time about once a second. The average of that many samples
        decides how much of the time counts as spent while tasks were waiting.
        """
        self.seconds: dict[tuple[Activity, Tasks], float] = defaultdict(float)
        self._wanted_parts: deque[float] = deque(maxlen=looks_per_call)
        self._told_s: dict[Activity, float] = defaultdict(float)

    def count(self, spent_s: Mapping[Activity, float]) -> None:
        """Adds up the seconds that a worker says it has spent on each activity, for the next
        `look`.
        """
        for activity, seconds in spent_s.items():
            self._told_s[activity] += seconds if 0 <= seconds < math.inf else 0.0

    def look(self, waiting_tasks: int, idle_workers: int) -> None:
        """Samples how many tasks are waiting and how many workers are idle, and updates the metric.

        The seconds that workers have reported since the last sample are split by whether tasks were
        waiting meanwhile.
        """
        self._wanted_parts.append(min(waiting_tasks / max(idle_workers, 1), 1.0))
        waiting_part = fmean(part > 0 for part in self._wanted_parts)
        for activity, seconds in self._told_s.items():
            self.seconds[activity, "none"] += seconds * (1 - waiting_part)
            wanted_part = fmean(self._wanted_parts) if activity == "idle" else waiting_part
            self.seconds[activity, "waiting"] += seconds * wanted_part
            if activity == "idle":
                self.seconds[activity, "outnumbered"] += seconds * (waiting_part - wanted_part)
        self._told_s.clear()

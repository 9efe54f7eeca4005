"""Counts how a worker spends its time. Every second goes to exactly one activity."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

from winnow.farm.messages import Activity, Timing


class Meter:
    def __init__(self) -> None:
        self._activity: Activity = "idle"
        self._since_s = asyncio.get_running_loop().time()
        self._untold_s: dict[Activity, float] = defaultdict(float)
        self._task_s: dict[Activity, float] = defaultdict(float)

    def switch_to(self, activity: Activity) -> None:
        now_s = asyncio.get_running_loop().time()
        self._untold_s[self._activity] += now_s - self._since_s
        self._task_s[self._activity] += now_s - self._since_s
        self._activity, self._since_s = activity, now_s

    @contextmanager
    def during(self, activity: Activity) -> Iterator[None]:
        before = self._activity
        self.switch_to(activity)
        try:
            yield
        finally:
            self.switch_to(before)

    def tell(self) -> dict[Activity, float]:
        """The seconds spent on each activity since this was last called."""
        self.switch_to(self._activity)
        untold_s, self._untold_s = self._untold_s, defaultdict(float)
        return dict(untold_s)

    def end_task(self) -> Timing:
        """Gives the seconds that the task which has just ended spent on each activity.

        Its idle seconds are those between the end of the task before and its own start.
        """
        self.switch_to("idle")
        task_s, self._task_s = self._task_s, defaultdict(float)
        busy_s = sum(task_s.values()) - task_s["idle"]
        ended_unix_s = time.time()
        seconds = {activity: round(spent_s, 4) for activity, spent_s in task_s.items()}
        return Timing(ended_unix_s - busy_s, ended_unix_s, seconds)

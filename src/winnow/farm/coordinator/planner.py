"""Decides when each search plans, and how far ahead, so that planning cannot fill a coordinator.

A search plans as soon as an answer leaves it with nothing to ask for: a worker that had to wait
would go to another job, and load another trace. When planning takes more than its part of the
time, searches plan further ahead, and so less often. Only if that is not enough do they wait.
"""

import math
from collections.abc import Callable

from winnow.farm.coordinator.minimize_run import MinimizeRun
from winnow.farm.coordinator.runs import Run

PLANNING_PART = 0.25
MOST_CREDIT_S = 0.1
MOST_DEBT_S = 0.2


class Planner:
    def __init__(self, stopwatch: Callable[[], float]) -> None:
        """`stopwatch` tells the time that planning takes."""
        self.late: dict[Run, None] = {}  # in the order in which they began to wait
        self._stopwatch = stopwatch
        self._credit_s = MOST_CREDIT_S
        self._earned_until_s = -math.inf

    def earn(self, now_s: float) -> None:
        earned_s = PLANNING_PART * (now_s - self._earned_until_s)
        self._credit_s = min(self._credit_s + earned_s, MOST_CREDIT_S)
        self._earned_until_s = now_s

    def review(self, run: MinimizeRun, slots: int, now_s: float, is_urgent: bool) -> list[int]:
        """Has it plan, if it should and may. Gives the attempts that should stop."""
        strain = min(max(-self._credit_s / MOST_DEBT_S, 0.0), 1.0)
        if not run.should_plan(slots, now_s, strain):
            self.late.pop(run, None)
            return []
        is_in_turn = is_urgent or next(iter(self.late), run) is run
        if strain == 1.0 or not is_in_turn:
            self.late[run] = None
            return []
        self.late.pop(run, None)
        began_s = self._stopwatch()
        unwanted = run.plan(slots, now_s, strain)
        self._credit_s -= self._stopwatch() - began_s
        return unwanted

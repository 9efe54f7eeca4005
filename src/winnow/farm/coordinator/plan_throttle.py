"""Decides when each search plans, and how far ahead, so that planning cannot fill a coordinator.

A search plans as soon as an answer leaves it with nothing to ask for: a worker that had to wait
would go to another job, and load another trace. When planning takes more than its part of the
time, searches plan further ahead, and so less often. Only if that is not enough do they wait.
"""

import math
from collections.abc import Callable

from winnow.farm.coordinator.job_runs.base import JobRun
from winnow.farm.coordinator.job_runs.minimize_run import MinimizeRun

# Parts of a coordinator's time. Past the first, searches plan ahead; past the second, they wait.
EASY_PART, MOST_PART = 0.15, 0.4
# How far planning may get behind its part, or ahead of it.
LEEWAY_S = 0.1


class _Budget:
    def __init__(self, part: float) -> None:
        self.credit_s = LEEWAY_S
        self._part = part

    def earn(self, elapsed_s: float) -> None:
        # Debts are forgiven too, or an hour's strain would be felt long after it was over.
        self.credit_s = min(max(self.credit_s + self._part * elapsed_s, -2 * LEEWAY_S), LEEWAY_S)


class PlanThrottle:
    def __init__(self, stopwatch: Callable[[], float]) -> None:
        """`stopwatch` tells the time that planning takes."""
        self.late: dict[JobRun, None] = {}  # in the order in which they began to wait
        self._stopwatch = stopwatch
        self._easy, self._most = _Budget(EASY_PART), _Budget(MOST_PART)
        self._earned_until_s = -math.inf

    @property
    def has_time(self) -> bool:
        return self._most.credit_s > -LEEWAY_S

    def earn(self, now_s: float) -> None:
        for budget in (self._easy, self._most):
            budget.earn(now_s - self._earned_until_s)
        self._earned_until_s = now_s

    def review(self, run: MinimizeRun, slots: int, now_s: float, is_urgent: bool) -> list[int]:
        """Has it plan, if it should and may. Gives the attempts that should stop."""
        strain = min(max(-self._easy.credit_s / LEEWAY_S, 0.0), 1.0)
        if not run.should_plan(slots, now_s, strain):
            self.late.pop(run, None)
            return []
        is_next = is_urgent or next(iter(self.late), run) is run
        if not self.has_time or not is_next:
            self.late[run] = None
            return []
        self.late.pop(run, None)
        began_s = self._stopwatch()
        unwanted = run.plan(slots, now_s, strain)
        spent_s = self._stopwatch() - began_s
        self._easy.credit_s -= spent_s
        self._most.credit_s -= spent_s
        return unwanted

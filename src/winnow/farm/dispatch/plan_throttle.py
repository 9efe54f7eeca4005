"""Keeps the choosing of replays from taking all of a coordinator's CPU time.

Each minimization has to *plan*, that is, to choose its next replays, which takes milliseconds of
CPU. It normally plans as soon as it has no replay left to ask for, since a worker that had to wait
would go to another job and load another trace. When planning takes too much of the time, jobs
choose the replays that they need further in advance, and so plan less often, and they choose few
that are only speculative. Only if that is not enough do they have to wait for their turn.

One plan can also take seconds. So plans are made in other threads, and the event loop waits for one
only briefly. If it takes longer, that job alone stands still until its plan is ready.
"""

import math
from collections.abc import Callable
from concurrent import futures
from functools import partial
from itertools import chain

from winnow.farm.job_runs.base import JobRun
from winnow.farm.job_runs.minimize_run import MinimizeRun

# When planning takes more than the first of these parts of a coordinator's time, searches plan
# further ahead. At the second, they wait.
EASY_PART, MOST_PART = 0.15, 0.4
# How many seconds of planning can be saved up, or borrowed.
LEEWAY_S = 0.1
# Most plans are ready within this time, and their job then keeps the worker that has just answered.
WAIT_FOR_A_PLAN_S = 0.02
# More would only take the interpreter from the event loop. One alone could hold up all other jobs.
PLANS_AT_ONCE = 2
# A plan costs in proportion to its replays, and those beyond this many hardly shorten a search.
SLOTS_UNDER_STRAIN = 16

# It gives the numbers of the running replays that the job no longer wants.
Planning = Callable[[], list[int]]


class PlanningThreads:
    def __init__(self, on_late_plan: Callable[[], object]) -> None:
        """`on_late_plan` is called in any thread, once a plan that was not waited for is ready."""
        self._threads = futures.ThreadPoolExecutor(max_workers=PLANS_AT_ONCE)
        self._on_late_plan = on_late_plan

    def start(self, planning: Planning) -> futures.Future[list[int]]:
        plan = self._threads.submit(planning)
        if futures.wait([plan], WAIT_FOR_A_PLAN_S).not_done:
            plan.add_done_callback(lambda _: self._on_late_plan())
        return plan


class PlanThrottle:
    def __init__(self, stopwatch: Callable[[], float]) -> None:
        """`stopwatch` is a clock in seconds. It measures the time spent on choosing replays."""
        self.late: dict[JobRun, None] = {}  # the runs that wait to plan, the longest wait first
        self.threads: PlanningThreads | None = None  # without them, it plans in the caller's thread
        # Nothing else may use a run until `review` has taken it out of this.
        self.under_way: dict[JobRun, futures.Future[list[int]]] = {}
        self._stopwatch = stopwatch
        self._credit_s = {EASY_PART: LEEWAY_S, MOST_PART: LEEWAY_S}  # what is left of each part
        self._earned_until_s = -math.inf
        self._was_urgent = False  # the job that planned last

    @property
    def has_time(self) -> bool:
        return self._credit_s[MOST_PART] > -LEEWAY_S and len(self.under_way) < PLANS_AT_ONCE

    def next_in_line(self) -> JobRun | None:
        """The run that has waited longest to plan, but urgent jobs get every other turn."""
        urgent = (run for run in self.late if run.job.priority == "urgent")
        return next(chain(() if self._was_urgent else urgent, self.late), None)

    def earn(self, now_s: float) -> None:
        """Adds to the CPU time that jobs may spend on choosing replays, for the time that has
        passed.

        Both savings and debt are capped. Otherwise an hour of overload would slow jobs down long
        after it was over.
        """
        for part, credit_s in self._credit_s.items():
            credit_s += part * (now_s - self._earned_until_s)
            self._credit_s[part] = min(max(credit_s, -2 * LEEWAY_S), LEEWAY_S)
        self._earned_until_s = now_s

    def review(self, run: MinimizeRun, slots: int, now_s: float, is_urgent: bool) -> list[int]:
        """Lets a minimization choose its next replays, if it needs to and there is CPU time for
        that.

        Returns the numbers of the running replays that it no longer wants.
        """
        if run in self.under_way:
            return self._take_if_ready(run)
        strain = min(max(-self._credit_s[EASY_PART] / LEEWAY_S, 0.0), 1.0)
        strain = 1.0 if self.late or self.under_way else strain
        slots -= round(strain * max(slots - SLOTS_UNDER_STRAIN, 0)) * (run.job.priority != "urgent")
        if not run.should_plan(slots, now_s, strain):
            self.late.pop(run, None)
            return []
        if not (self.has_time and (is_urgent or self.next_in_line() in (run, None))):
            self.late[run] = None
            return []
        self.late.pop(run, None)
        self._was_urgent = run.job.priority == "urgent"
        began_s = self._stopwatch()
        if self.threads is None:
            unwanted = run.plan(slots, now_s, strain)
        else:
            self.under_way[run] = self.threads.start(partial(run.plan, slots, now_s, strain))
            unwanted = self._take_if_ready(run)
        spent_s = self._stopwatch() - began_s
        self._credit_s = {part: left_s - spent_s for part, left_s in self._credit_s.items()}
        return unwanted

    def _take_if_ready(self, run: JobRun) -> list[int]:
        return self.under_way.pop(run).result() if self.under_way[run].done() else []

import itertools
from unittest.mock import Mock

from winnow.farm.dispatch.plan_throttle import MOST_PART, PlanThrottle


def _strains(plan_s: float, every_s: float, count: int) -> list[float]:
    """Of the plans that were let through, if a search wants one so often."""
    strains: list[float] = []
    planner = PlanThrottle(stopwatch=lambda: plan_s * len(strains))
    run = Mock(plan=lambda slots, now_s, strain: strains.append(strain))
    for number in range(count):
        planner.earn(number * every_s)
        planner.review(run, 5, number * every_s, is_urgent=False)
    return strains


def test_a_coordinator_with_time_plans_at_once_and_no_further_than_needed() -> None:
    assert _strains(plan_s=0.001, every_s=0.01, count=1000) == [0.0] * 1000


def test_a_busy_coordinator_plans_further_ahead_before_any_search_must_wait() -> None:
    strains = _strains(plan_s=0.003, every_s=0.01, count=1000)
    assert (len(strains), strains[-1]) == (1000, 1.0)


def test_planning_never_fills_a_coordinator() -> None:
    assert len(_strains(plan_s=0.01, every_s=0.01, count=1000)) < 1.1 * MOST_PART * 1000


def test_an_urgent_search_is_the_next_to_plan_however_many_were_waiting() -> None:
    planner = PlanThrottle(stopwatch=itertools.count().__next__)
    *burst, urgent = (Mock() for _ in range(100))
    urgent.job.priority = "urgent"
    for run in (*burst, urgent):
        planner.review(run, 5, now_s=0, is_urgent=run is urgent)
    assert planner.next_in_line() is urgent
    for _ in range(2):  # the second time, it is late again
        planner.earn(now_s=10)
        planner.review(urgent, 5, now_s=10, is_urgent=True)
    assert planner.next_in_line() is burst[1]

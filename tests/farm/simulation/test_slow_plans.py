"""A search that is slow to choose its replays holds up no other job, and loses no answer."""

import asyncio
import threading
from concurrent.futures import Future

import pytest

from tests.farm.simulation.schedule import run_schedule
from tests.farm.simulation.test_crowding import submit
from tests.farm.simulation.world import Node, World
from winnow.farm.dispatch.plan_throttle import PLANS_AT_ONCE, Planning, PlanningThreads
from winnow.farm.job_runs.minimize_run import MinimizeRun


def test_the_event_loop_does_not_wait_for_a_slow_plan_and_is_told_when_it_is_ready() -> None:
    may_end, was_told = threading.Event(), threading.Event()
    plan = PlanningThreads(was_told.set).start(lambda: [may_end.wait(600)])
    assert not plan.done()
    may_end.set()
    assert was_told.wait(600) and plan.done()


@pytest.mark.parametrize("seed", range(6))
def test_the_promises_hold_and_nothing_touches_a_search_while_it_plans_in_the_background(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Every fourth plan takes up to three simulated seconds, in a usual crash schedule."""
    new_coordinator, planning_runs, touched = World.new_coordinator, set[object](), list[str]()

    def with_slow_plans(world: World) -> Node:
        def start(planning: Planning) -> Future[list[int]]:
            plan, run = Future[list[int]](), planning.func.__self__  # type: ignore[attr-defined]
            unwanted = planning()

            def end() -> None:
                planning_runs.discard(run)
                plan.set_result(unwanted)

            planning_runs.add(run)
            if world.chance.random() < 0.25:
                asyncio.get_running_loop().call_later(world.chance.uniform(0, 3), end)
            else:
                end()
            return plan

        node, threads = new_coordinator(world), PlanningThreads(lambda: None)
        monkeypatch.setattr(threads, "start", start)
        assert node.coordinator is not None
        node.coordinator.dispatcher.throttle.threads = threads
        return node

    def watch(name: str) -> None:
        method = getattr(MinimizeRun, name)

        def watched(run: MinimizeRun, *given: object, **named: object) -> object:
            touched.extend([name] * (run in planning_runs))
            return method(run, *given, **named)

        monkeypatch.setattr(MinimizeRun, name, watched)

    for name in ("_record", "finish", "lose", "next_task", "wants", "barred", "progress", "plan"):
        watch(name)
    monkeypatch.setattr(World, "new_coordinator", with_slow_plans)
    assert run_schedule(seed).replays and not touched


def test_searches_say_that_they_wait_for_a_slow_plan_whether_it_is_theirs_or_not(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, threads = World(seed=1), PlanningThreads(lambda: None)

    def start(planning: Planning) -> Future[list[int]]:
        plan = Future[list[int]]()
        asyncio.get_running_loop().call_later(50 - world.now_s, plan.set_result, planning())
        return plan

    async def story() -> None:
        await world.start(coordinators=1, workers=3)
        coordinator = world.coordinators[0].coordinator
        assert coordinator is not None
        coordinator.dispatcher.throttle.threads = threads
        jobs = [await submit(world, f"look{number}") for number in range(PLANS_AT_ONCE + 1)]
        await asyncio.sleep(45)
        reason = "it waits for its coordinator to choose its next replays"
        assert {world.job(job).reason for job in jobs} == {reason}
        await asyncio.sleep(10)
        assert not any(world.job(job).reason for job in jobs)

    monkeypatch.setattr(threads, "start", start)
    world.run(story())

"""Machines that come and go all the time, as those of a batch queue do, in simulated time."""

import asyncio
import time
from itertools import count, pairwise

import pytest

from bench.farm.standin import StandinPerformer, plan_for_ever
from tests.farm.simulation import test_sick_campaigns as sick_campaigns
from tests.farm.simulation.clock import current_machine
from tests.farm.simulation.schedule import check_starts
from tests.farm.simulation.test_faulty_workers import _history
from tests.farm.simulation.test_leases import _start
from tests.farm.simulation.test_sharing import _start_night, _submit_endless
from tests.farm.simulation.world import World
from winnow.farm.messages import Fuzz, Outcome, Replayed, Task
from winnow.farm.worker.node import Permit
from winnow.minimize.search import Search

MACHINES, CORES, WATCH_S = 12, 4, 120


async def _replace_half_each_minute(world: World, with_notice: bool) -> None:
    for number in count(MACHINES):
        await asyncio.sleep(60 / (MACHINES / 2))
        leaving = world.workers.pop(world.chance.randrange(MACHINES))
        world.workers.append(world.new_worker(f"host{number}", CORES))
        if with_notice:
            leaving.serving.cancel()
            await asyncio.wait([leaving.serving])
        leaving.machine.is_dead = True


@pytest.mark.parametrize("with_notice", [True, False])
def test_no_search_stands_still_for_30_s_while_half_of_the_machines_are_replaced_each_minute(
    with_notice: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Search, "plan", plan_for_ever)
    world = World(seed=1)

    async def story() -> None:
        await _start(world, MACHINES, CORES)
        jobs, began_s = await _submit_endless(world, 16, "ours"), world.now_s
        replacing = asyncio.create_task(_replace_half_each_minute(world, with_notice))
        await asyncio.sleep(WATCH_S)
        replacing.cancel()
        for job in jobs:
            check_starts(world, job)
            moments_s = [began_s, *sorted(at_s for at_s, _ in world.spans()[job]), world.now_s]
            assert max(later - each for each, later in pairwise(moments_s)) < 30

    world.run(story())


@pytest.mark.parametrize("with_notice", [True, False])
def test_a_night_keeps_80_percent_of_the_time_of_machines_that_are_replaced_so_often(
    with_notice: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Only whole runs count, and each takes 10 s."""
    world, real, run_s, runs = World(seed=1), StandinPerformer.perform, 10, list[float]()
    monkeypatch.setattr(time, "time", lambda: world.now_s)

    async def count_runs() -> None:
        while True:
            await asyncio.sleep(run_s)
            runs.append(world.now_s)

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        assert isinstance(task.work, Fuzz)
        counting = asyncio.create_task(count_runs())
        try:
            return await real(self, task, permit)
        finally:
            counting.cancel()

    async def story() -> None:
        await _start(world, MACHINES, CORES)
        await _start_night(world, "ours")
        replacing = asyncio.create_task(_replace_half_each_minute(world, with_notice))
        await asyncio.sleep(3 * WATCH_S)
        replacing.cancel()
        latest = sum(at_s > world.now_s - WATCH_S for at_s in runs)
        assert latest * run_s >= 0.8 * MACHINES * CORES * WATCH_S

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_a_machine_that_is_told_to_leave_repeats_its_answer_until_the_farm_has_it(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(Search, "plan", plan_for_ever)
    world, real, answered = World(seed=1), StandinPerformer.perform, list[str]()

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        outcome = await real(self, task, permit)
        is_its_own = current_machine() is world.workers[0].machine
        if isinstance(outcome, Replayed) and is_its_own and not answered:
            answered.append(outcome.attempt.run_id)
            world.workers[0].faults.cut_off = True
        return outcome

    async def story() -> None:
        await _start(world, machines=4, cores=2)
        (job,) = await _submit_endless(world, 1, "ours")
        await world.until(lambda: answered, within_s=30)
        leaving = world.workers.pop(0)
        leaving.serving.cancel()
        await asyncio.sleep(0.5)
        leaving.faults.cut_off = False
        await world.until(leaving.serving.done, within_s=3)
        await asyncio.sleep(6)
        assert answered[0] in {row.run_id for row in _history(world, job).attempts}

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_no_job_waits_for_ever_for_a_coordinator_that_does_not_think_it_is_due() -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators=3, workers=4)
        dissenter = world.coordinators[0].coordinator
        assert dissenter is not None
        dissenter.catalog.on_read.remove(dissenter.backlog.take_job)
        jobs = await sick_campaigns._start(world, range(20))
        assert {job.state for job in await sick_campaigns._ended(world, jobs, 300)} == {"done"}

    world.run(story())

"""A job keeps what it holds, waits no longer than it must, and says what it waits for."""

import asyncio

import pytest
from msgspec.structs import replace

from bench.farm.standin import TARGET, TOPOLOGY, StandinPerformer
from tests.farm.simulation.world import World
from winnow.farm.jobs import CampaignPlan
from winnow.farm.messages import Fuzz, Outcome, Task
from winnow.farm.worker.node import Permit

ENDLESS = 10**6


@pytest.fixture
def fuzzing(monkeypatch: pytest.MonkeyPatch) -> list[Task]:
    """The campaigns' runs that are under way. Each lasts a further second for every event."""
    tasks, quick = list[Task](), StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if isinstance(task.work, Fuzz):
            tasks.append(task)
            try:
                await asyncio.sleep(task.work.campaign.events)
            finally:
                tasks.remove(task)
        return await quick(self, task, permit)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    return tasks


async def _fuzz(
    world: World, runs: int, events: int, build: str = "build", cores: int = 1
) -> list[str]:
    plan = CampaignPlan(replace(TARGET, name=build, cores=cores), TOPOLOGY)
    arguments = plan, range(runs), events, f"{build} {events}", "test"
    return await world.ask(lambda each: each.frontend.start_campaign(*arguments))


@pytest.mark.parametrize("coordinators", [1, 3])
@pytest.mark.parametrize("build", ["build", "another"])
@pytest.mark.parametrize("later_runs", [0, 1], ids=["its worker idles", "its worker fuzzes"])
def test_a_short_campaign_is_checked_though_long_ones_hold_all_other_machines(
    fuzzing: list[Task], coordinators: int, build: str, later_runs: int
) -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators, workers=4)
        await _fuzz(world, 3, ENDLESS)
        await world.until(lambda: len(fuzzing) == 3, within_s=10)
        (short,) = await _fuzz(world, 1, 1, build)
        await world.until(lambda: len(fuzzing) == 4, within_s=10)
        for _ in range(later_runs):
            await _fuzz(world, 1, ENDLESS + 1)
        await asyncio.sleep(10)
        before = list(fuzzing)
        await world.until(lambda: world.job(short).state == "done", within_s=30)
        await asyncio.sleep(20)
        assert len(fuzzing) == len(before) == 3 + later_runs
        assert sum(task not in fuzzing for task in before) <= 1

    world.run(story())


@pytest.mark.parametrize("coordinators", [1, 3])
@pytest.mark.parametrize("pause_s", [2, 3, 4])
def test_a_run_keeps_its_cores_while_its_coordinator_is_paused(
    fuzzing: list[Task], coordinators: int, pause_s: float
) -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators, workers=1, cores=2)
        await _fuzz(world, 2, ENDLESS, cores=2)
        await asyncio.sleep(15)
        (task,) = fuzzing
        owner = world.job(task.job).owner
        (holder,) = (it.machine for it in world.coordinators if it.machine.name == owner)
        holder.is_paused = True
        await asyncio.sleep(pause_s)
        holder.resume()
        await asyncio.sleep(25)
        assert [len(each.helpers) for each in fuzzing] == [1]

    world.run(story())

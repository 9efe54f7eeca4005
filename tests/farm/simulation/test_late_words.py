"""What a worker has seen still counts after the farm has given that worker up."""

import asyncio

import pytest
from msgspec.structs import replace

from bench.farm.standin import StandinPerformer
from tests.farm.simulation import test_night_accounts as nights
from tests.farm.simulation import test_sick_campaigns as campaigns
from tests.farm.simulation.clock import current_machine
from tests.farm.simulation.test_night import world  # noqa: F401 (a fixture)
from tests.farm.simulation.world import World
from winnow.farm.messages import Outcome, Task
from winnow.farm.worker.node import Permit

# ruff: noqa: F811


@pytest.mark.parametrize("away_s", [7, 400], ids=["briefly", "until after the end"])
@pytest.mark.parametrize("kind", ["campaign", "night"])
def test_a_run_with_no_verdict_counts_though_its_worker_was_given_up_meanwhile(
    world: World, monkeypatch: pytest.MonkeyPatch, kind: str, away_s: float
) -> None:
    honest, once = StandinPerformer.perform, iter([True])

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if next(once, False) and (machine := current_machine()):
            machine.is_paused = True
            return campaigns.GREEDY
        return await honest(self, task, permit)

    async def story() -> None:
        await world.start(coordinators=1, workers=4)
        if kind == "night":
            job = await nights._start(world, replace(nights.REQUEST, seconds=300))
        else:
            (job,) = await campaigns._start(world, range(1))
        await world.until(lambda: any(it.machine.is_paused for it in world.workers), within_s=30)
        await asyncio.sleep(away_s)
        for worker in world.workers:
            worker.machine.resume()
        await asyncio.sleep(500 - away_s)
        ended = world.job(job)
        assert ended.verdict and ended.verdict.name == "unjudged"
        assert "too much memory" in " ".join([ended.reason, *ended.verdict.complaints])

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())

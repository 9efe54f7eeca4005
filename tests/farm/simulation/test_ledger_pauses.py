"""The ledger answers nobody for a while after the loss of two stores, though the bus works."""

import asyncio

import pytest

from bench.farm.standin import Planted, standin_trace
from tests.farm.simulation.world import World
from tests.farm.storage.access.memory import MemoryLedger
from tests.minimize.planted import Bug
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.storage.access.interface import UnknownOutcomeError

# An election that needs a second try, and then the wait for a fifth store.
PAUSE_S = 14


@pytest.mark.parametrize("seed", [1, 2])
def test_every_coordinator_keeps_its_jobs_and_its_place_through_the_pause(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    world, read = World(seed), MemoryLedger.read

    async def read_unless_paused(*arguments: object) -> object:
        if world.is_electing:
            raise UnknownOutcomeError("too few stores confirmed it in time")
        return await read(*arguments)  # type: ignore[arg-type]

    monkeypatch.setattr(MemoryLedger, "read", read_unless_paused)

    async def story() -> None:
        await world.start(coordinators=3, workers=12)
        planted = Planted(Bug(100, (frozenset([4, 40, 70]),)), 3.0)
        jobs = [
            await world.submit(standin_trace(planted, f"look{number}", "run"), f"key{number}")
            for number in range(6)
        ]
        await asyncio.sleep(10)
        world.is_electing = True
        for _ in range(PAUSE_S):
            await asyncio.sleep(1)
            assert len(await world.ask(present_at)) == 3
        world.is_electing = False
        await world.until(lambda: not any(world.job(job).is_open for job in jobs), 3000)
        assert {(world.job(job).state, world.job(job).tenure) for job in jobs} == {("done", 1)}

    world.run(story())


async def present_at(coordinator: Coordinator) -> list[str]:
    return coordinator.present()

"""A coordinator takes no more searches of long traces than it has the memory for."""

import asyncio
from collections import Counter

import pytest

from bench.farm.standin import plan_for_ever
from tests.farm.simulation.test_sharing import ENDLESS_INPUTS, _submit, _submit_endless
from tests.farm.simulation.world import World
from tests.minimize.planted import Bug
from winnow.farm.model.jobs import Job
from winnow.farm.model.teams import Commission
from winnow.farm.scheduling import memory
from winnow.minimize.search import Search


@pytest.fixture(autouse=True)
def _four_long_searches_fit(monkeypatch: pytest.MonkeyPatch) -> None:
    """The traces of the team `small` are short, and all others are long."""

    def bytes_of(job: Job) -> int:
        return 1000 if job.team == "small" else memory.ROOM_BYTES // 4 - 1000

    monkeypatch.setattr(memory, "bytes_of", bytes_of)
    monkeypatch.setattr(Search, "plan", plan_for_ever)


def _held_by(world: World, jobs: list[str]) -> Counter[str]:
    alive = {node.machine.name for node in world.coordinators if not node.machine.is_dead}
    return Counter(owner for job in jobs if (owner := world.job(job).owner) in alive)


def test_long_searches_wait_for_room_and_keep_no_other_teams_search_waiting() -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators=3, workers=6)
        long = await _submit_endless(world, 20, "a")
        await asyncio.sleep(20)
        assert list(_held_by(world, long).values()) == [2, 2, 2]
        others = await _submit_endless(world, 1, "b") + await _submit_endless(world, 1, "small")
        await world.until(lambda: _held_by(world, others).total() == 2, within_s=2)

    world.run(story())


def test_the_jobs_of_lost_coordinators_are_taken_over_only_as_far_as_they_fit() -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators=3, workers=6)
        jobs = await _submit_endless(world, 20, "a")
        await asyncio.sleep(20)
        going = [job for job in jobs if world.job(job).owner]
        world.coordinators[0].machine.is_dead = True
        await world.until(lambda: _held_by(world, going).total() == 6, within_s=30)
        world.coordinators[1].machine.is_dead = True
        await asyncio.sleep(40)
        assert _held_by(world, jobs).total() == 4
        world.coordinators.append(world.new_coordinator())
        await world.until(lambda: _held_by(world, going).total() == 6, within_s=30)
        assert max(_held_by(world, jobs).values()) <= 4

    world.run(story())


def test_room_goes_to_an_urgent_search_and_to_the_team_that_has_the_least() -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators=1, workers=4)
        first = await _submit_endless(world, 5, "a")
        urgent = await _submit(world, Bug(ENDLESS_INPUTS, ()), 4, Commission("a", "urgent"))
        await world.until(lambda: world.job(urgent).owner, within_s=2)
        await _submit_endless(world, 5, "b")
        (last,) = await _submit_endless(world, 1, "c")
        await asyncio.sleep(5)
        assert world.job(last).owner is None
        await world.ask(lambda it: it.frontend.cancel(first[0], "test"))
        await world.until(lambda: world.job(last).owner, within_s=10)

    world.run(story())

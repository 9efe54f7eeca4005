"""What waits for a write to the ledger, and what does not."""

import asyncio

import pytest

from bench.farm.standin import Planted, plan_for_ever, standin_trace
from tests.farm.simulation.world import World
from tests.minimize.planted import Bug
from winnow.farm.messages import WRITE_OFF_S
from winnow.farm.records import history
from winnow.farm.scheduling.health.job import STRIKES_TO_FAIL
from winnow.minimize.scheduler import Ask
from winnow.minimize.search import Search, SearchPlan
from winnow.replay.attempt import Subsequence

BUG = Bug(20, (frozenset([4, 10]),))


def _times_s(world: World, event: str) -> list[float]:
    return [each.at_s for each in world.sightings if each.event == event]


@pytest.mark.parametrize("stall_s", [2.0, 9.3, 9.8])
def test_a_worker_loads_while_its_attempt_is_saved_and_starts_only_after(
    stall_s: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Search, "plan", plan_for_ever)
    world = World(seed=1)
    world.trusts_one_machine = True  # it has fewer than three machines

    async def story() -> None:
        await world.start(coordinators=1, workers=1)
        await world.submit(standin_trace(Planted(BUG, 100.0, load_s=1.5), "look", "run"), "key")
        await world.until(lambda: world.sightings, 10)
        world.is_electing = True
        world.workers.append(world.new_worker())
        await asyncio.sleep(1 + stall_s)
        assert len(_times_s(world, "start")) == 1
        world.is_electing = False
        await world.until(lambda: len(_times_s(world, "start")) == 2, within_s=0.45)

    world.run(story())


def test_an_answer_is_soon_saved_though_no_attempt_follows_it(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def plan_only_two(search: Search, slots: int) -> SearchPlan:
        return SearchPlan(
            start=[Ask(Subsequence((0,)), False, False, 1.0)] * (2 - search.ledger.replays)
        )

    monkeypatch.setattr(Search, "plan", plan_only_two)
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators=1, workers=2)
        job = await world.submit(standin_trace(Planted(BUG, 60.0), "look", "run"), "key")
        await world.until(lambda: _times_s(world, "end"), 100)
        await asyncio.sleep(0.2)
        appends = world.contents.logs[history.log_name(job)]
        saved = history.history_of(job, (entry for each in appends for entry in each.entries))
        assert sorted(each.outcome for each in saved.attempts) == ["missed", "running"]

    world.run(story())


def test_workers_that_vanish_before_any_permit_count_against_no_job(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(Search, "plan", plan_for_ever)
    world = World(seed=1)
    world.trusts_one_machine = True  # it has fewer than three machines

    async def story() -> None:
        await world.start(coordinators=1, workers=1)
        job = await world.submit(standin_trace(Planted(BUG, 200.0), "look", "run"), "key")
        await world.until(lambda: world.sightings, 10)
        world.is_electing = True
        for _ in range(STRIKES_TO_FAIL):
            worker = world.new_worker()
            await asyncio.sleep(2)
            worker.machine.is_dead = True
            await asyncio.sleep(WRITE_OFF_S + 1)
        world.is_electing = False
        world.workers.append(world.new_worker())
        await world.until(lambda: len(_times_s(world, "start")) == 2, within_s=3)
        assert world.job(job).is_open

    world.run(story())

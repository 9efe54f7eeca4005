"""Nights side by side, and a steady flow of their failures, on several coordinators."""

import asyncio
import time
from collections import Counter

import pytest

from bench.farm.standin import TARGET, TOPOLOGY, standin_trace
from tests.farm.simulation.flood import Kind, planted_as
from tests.farm.simulation.world import World
from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.intake.shapes import NightRequest
from winnow.farm.model.jobs import CampaignPlan
from winnow.minimize.search import Limits


def _workers_by_night(world: World) -> Counter[str | None]:
    dispatchers = [node.coordinator.dispatcher for node in world.coordinators if node.coordinator]
    held = (worker.assignment for each in dispatchers for worker in each.workers.values())
    return Counter(each.run.job.part_of for each in held if each and not each.stop_reason)


async def _start_night(world: World, key: str) -> str:
    request = NightRequest(TARGET, {"large": TOPOLOGY}, 3600, seed=1)
    return (await world.ask(lambda each: each.nights.start(request, key, "test", world.now_s))).job


@pytest.mark.parametrize("workers", [3, 4, 24])
@pytest.mark.parametrize("coordinators", [1, 3])
def test_a_night_whose_tasks_never_end_leaves_later_nights_their_share(
    coordinators: int, workers: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    world = World(seed=1)
    monkeypatch.setattr(time, "time", lambda: world.now_s)
    for user in ("nights.leading", "job_runs.campaign_run"):
        monkeypatch.setattr(f"winnow.farm.{user}.shift_length_s", lambda *_: 1000.0)
    world.campaign_s = 1000.0

    async def story() -> None:
        await world.start(coordinators, workers)
        first = await _start_night(world, "first")
        await world.until(lambda: _workers_by_night(world)[first] == workers, within_s=15)
        nights = [first, await _start_night(world, "second"), await _start_night(world, "third")]
        await asyncio.sleep(10)
        for _ in range(30):
            assert min(_workers_by_night(world)[night] for night in nights) >= workers // 3
            await asyncio.sleep(1)

    world.run(story())


@pytest.mark.parametrize("seed", range(4))
def test_coordinators_agree_on_which_duplicates_come_next_and_settle_them_all(seed: int) -> None:
    world = World(seed)

    async def find(campaign: str) -> str:
        planted = planted_as(Kind(), world.chance, replay_s=1.0, load_s=0.5)
        trace = standin_trace(planted, "flood", f"{world.chance.getrandbits(64):x}")

        async def hand_in(coordinator: Coordinator) -> str:
            blob = await coordinator.storage.blobs.put(trace)
            return (await coordinator.frontend.take_finding(campaign, blob, "finder")).job or ""

        return await world.ask(hand_in)

    def check_that_they_agree() -> None:
        orders: dict[int, list[list[str]]] = {}
        for node in world.coordinators:
            assert node.coordinator is not None
            queues = node.coordinator.backlog.sample((), world.now_s)
            order = [[job.job for job in queue] for queue in queues]
            assert orders.setdefault(node.coordinator.catalog.read_up_to, order) == order

    async def story() -> None:
        await world.start(coordinators=3, workers=12)
        plan = CampaignPlan(TARGET, TOPOLOGY)
        await world.ask(lambda each: each.frontend.start_campaign(plan, range(1), 10, "key", "me"))
        (campaign,) = (log[len("job.") :] for log in world.contents.logs if log.startswith("job."))
        jobs = []
        for _ in range(200):
            jobs.append(await find(campaign))
            await asyncio.sleep(0.15)
            check_that_they_agree()
        await world.until(lambda: not any(world.job(job).is_open for job in jobs), within_s=300)
        assert Counter(world.job(job).state for job in jobs)["duplicate"] > 150

    world.run(story())


def test_searches_of_several_nights_have_no_larger_allowance_than_those_of_one() -> None:
    """Each night's searches have had a fifth of its part of the ten workers' hour."""

    async def story() -> float:
        storage = MemoryStorage()
        farm, now_unix_s = Coordinator("test", storage, 0.1, Limits()), storage.ledger.unix_s()
        for key in "abcd":
            request = NightRequest(TARGET, {"large": TOPOLOGY}, 3600, seed=1)
            night = await farm.nights.start(request, key, "test", now_unix_s - 1800)
            search = night.part(job=key, kind="minimize", group=key, lane="front", worker_s=1800)
            await farm.catalog.create(search)
        await farm.catalog.refresh()
        return farm.nights.share_for_fuzzing(workers=10)

    assert asyncio.run(story()) == 0.9

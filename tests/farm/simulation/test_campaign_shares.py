"""Campaigns take workers from each other only in whole runs, and so that all of them get on."""

import asyncio
import random
from itertools import pairwise

import pytest
from msgspec.structs import replace

from bench.farm.standin import (
    TARGET,
    TOPOLOGY,
    Planted,
    StandinPerformer,
    plan_for_ever,
    standin_trace,
)
from tests.farm.simulation.clock import current_machine
from tests.farm.simulation.test_crowding import submit
from tests.farm.simulation.test_sharing import _submit_endless
from tests.farm.simulation.test_standstills import ENDLESS, _fuzz, fuzzing  # noqa: F401 (a fixture)
from tests.farm.simulation.world import World
from tests.minimize.planted import Bug
from winnow.farm.bugs.records import ReplayRequest
from winnow.farm.intake.shapes import NightRequest
from winnow.farm.messages import Failed, Fuzz, Outcome, Replay, Task
from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.model.teams import Commission, Priority
from winnow.farm.worker.node import Permit
from winnow.minimize.search import Search

# ruff: noqa: F811


async def _campaigns(
    world: World,
    runs: int,
    events: int,
    team: str,
    priority: Priority,
    cores: int = 1,
    build: str = "",
) -> str:
    name = f"{team} {priority} {events}"
    plan = CampaignPlan(replace(TARGET, name=build or name, cores=cores), TOPOLOGY)
    commission = Commission(team, priority)
    arguments = plan, range(runs), events, name, "test"
    jobs = await world.ask(lambda it: it.frontend.start_campaign(*arguments, commission=commission))
    return jobs[0]


@pytest.mark.parametrize("coordinators", [1, 3])
@pytest.mark.parametrize(("machines", "builds", "runs"), [(1, 2, 1), (3, 4, 1), (3, 2, 3)])
def test_campaigns_that_need_several_cores_do_not_stop_each_other_for_ever(
    fuzzing: list[Task], coordinators: int, machines: int, builds: int, runs: int
) -> None:
    world = World(seed=1)
    world.trusts_one_machine = True

    async def story() -> None:
        await world.start(coordinators, machines, cores=4)
        jobs = [it for at in range(builds) for it in await _fuzz(world, runs, 10, f"b{at}", 4)]
        await world.until(lambda: not any(world.job(it).is_open for it in jobs), within_s=50)

    world.run(story())


@pytest.mark.parametrize("coordinators", [1, 3])
@pytest.mark.parametrize("priority", ["urgent", "normal"])
def test_a_campaign_that_is_due_less_than_a_worker_gets_its_turn_beside_long_ones(
    fuzzing: list[Task], coordinators: int, priority: Priority
) -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators, workers=4)
        for team in "abcd" if priority == "urgent" else "a":
            await _campaigns(
                world, 4, ENDLESS, team, "urgent" if priority == "normal" else "normal"
            )
        await asyncio.sleep(20)
        before, short = list(fuzzing), await _campaigns(world, 1, 1, "a", priority)
        await world.until(lambda: world.job(short).state == "done", within_s=60)
        await asyncio.sleep(20)
        assert len(fuzzing) == 4 and sum(task not in fuzzing for task in before) <= 2

    world.run(story())


@pytest.mark.parametrize("coordinators", [1, 3])
def test_an_urgent_campaign_that_is_due_less_than_a_worker_starts_within_2_s(
    fuzzing: list[Task], coordinators: int
) -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators, workers=4)
        for team in "abcd":
            await _campaigns(world, 4, ENDLESS, team, "normal")
        await asyncio.sleep(20)
        urgent = await _campaigns(world, 1, 5, "a", "urgent")
        await world.until(lambda: urgent in {task.job for task in fuzzing}, within_s=2)

    world.run(story())


@pytest.mark.parametrize("coordinators", [1, 3])
def test_an_urgent_campaign_has_its_share_within_2_s_though_long_replays_hold_all_workers(
    fuzzing: list[Task], monkeypatch: pytest.MonkeyPatch, coordinators: int
) -> None:
    world, usual = World(seed=1), StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        outcome = await usual(self, task, permit)
        await asyncio.sleep(60 * isinstance(task.work, Replay))
        return outcome

    async def story() -> None:
        await world.start(coordinators, workers=5)
        await _submit_endless(world, 5, "a")
        await asyncio.sleep(20)
        await _campaigns(world, 5, ENDLESS, "a", "urgent")
        await world.until(lambda: len(fuzzing) == 4, within_s=2)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


@pytest.mark.parametrize("seed", range(1, 4))
def test_the_check_of_an_urgent_campaigns_run_stops_no_replays_on_its_maker_in_a_loop(
    fuzzing: list[Task], monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    world, usual, stopped = World(seed), StandinPerformer.perform, list[Task]()

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        try:
            return await usual(self, task, permit)
        except asyncio.CancelledError:
            stopped.append(task)
            raise

    async def story() -> None:
        await world.start(coordinators=1, workers=5)
        trace = standin_trace(Planted(Bug(5, (frozenset({1}),)), replay_s=200.0), "loop", "run")
        receipt = await world.ask(lambda it: it.frontend.submit(trace, "trace", False, "test"))
        request = ReplayRequest(receipt.trace, times=20)
        await world.ask(lambda it: it.frontend.start_replays(request, "key", "test"))
        await asyncio.sleep(20)
        short = await _campaigns(world, 1, 30, "default", "urgent", build="one")
        await _campaigns(world, 1, ENDLESS, "default", "urgent", build="one")
        await world.until(lambda: world.job(short).state == "done", within_s=120)
        assert len(stopped) <= 4

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


@pytest.mark.parametrize("coordinators", [1, 3])
@pytest.mark.parametrize("cores", [1, 3])
def test_urgent_campaigns_that_outnumber_the_workers_do_not_stop_each_other_for_ever(
    fuzzing: list[Task], coordinators: int, cores: int
) -> None:
    world = World(seed=1)
    world.trusts_one_machine = True

    async def story() -> None:
        await world.start(coordinators, workers=2, cores=4)
        jobs = [await _campaigns(world, 1, 20 + at, "a", "urgent", cores) for at in range(10)]
        await world.until(lambda: not any(world.job(it).is_open for it in jobs), within_s=300)

    world.run(story())


def test_a_nights_later_runs_do_not_queue_behind_the_campaigns_that_came_after_it(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, usual = World(seed=1), StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if isinstance(task.work, Fuzz):
            task = replace(task, work=replace(task.work, seconds=world.campaign_s))
        return await usual(self, task, permit)

    async def story() -> None:
        await world.start(coordinators=1, workers=3)
        request = NightRequest(TARGET, {"large": TOPOLOGY}, 36_000, seed=1, count=5)
        night = await world.ask(
            lambda it: it.nights.start(request, "key", "test", it.storage.ledger.unix_s())
        )
        await asyncio.sleep(2)
        for build in range(100):
            await _fuzz(world, 1, 1, f"build{build}")
        await world.until(lambda: not world.job(night.job).is_open, within_s=90)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_searches_that_take_turns_on_the_other_workers_never_stop_the_only_campaign(
    fuzzing: list[Task], monkeypatch: pytest.MonkeyPatch
) -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators=2, workers=3)
        await _submit_endless(world, 3, "default")
        await asyncio.sleep(20)
        await _fuzz(world, 1, ENDLESS)
        await world.until(lambda: fuzzing, within_s=60)
        before = list(fuzzing)
        await asyncio.sleep(150)
        assert fuzzing == before

    monkeypatch.setattr(Search, "plan", plan_for_ever)
    world.run(story())


@pytest.mark.parametrize("seed", range(6))
def test_every_job_of_a_random_mix_ends_and_no_search_stands_still(
    fuzzing: list[Task], monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    """Campaigns of several teams, priorities and cores, and a search, beside an unfit machine."""
    world, chance, usual = World(seed), random.Random(seed), StandinPerformer.perform
    has_an_unfit_machine, cores = chance.random() < 0.5, chance.choice((0, 0, 2, 4))

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        is_unfit = has_an_unfit_machine and current_machine() is world.workers[0].machine
        if is_unfit and isinstance(task.work, Replay):
            return Failed("it lacks a library", "task")
        return await usual(self, task, permit)

    async def start_some(events: int) -> str:
        priority: Priority = "urgent" if chance.random() < 0.3 else "normal"
        runs, team, needs = (
            chance.randint(1, 6),
            chance.choice(("a", "default")),
            chance.randint(1, cores or 1),
        )
        return await _campaigns(world, runs, events, team, priority, needs)

    async def story() -> None:
        await world.start(chance.choice((1, 3)), chance.choice((4, 5)), cores)
        await start_some(ENDLESS)
        await asyncio.sleep(10)
        jobs = [await start_some(20 + at) for at in range(chance.randint(1, 3))]
        search = await submit(world, "look")
        await world.until(lambda: not any(world.job(it).is_open for it in (*jobs, search)), 900)
        starts_s = sorted(at_s for at_s, _ in world.spans()[search])
        assert max(later - each for each, later in pairwise(starts_s)) < 90

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())

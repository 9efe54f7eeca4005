"""The farm's times and shares, in simulated time."""

import asyncio
import dataclasses
from collections.abc import Callable, Coroutine
from itertools import pairwise
from typing import Any
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from bench.farm import fairness
from bench.farm.standin import (
    TARGET,
    TOPOLOGY,
    Planted,
    StandinPerformer,
    hungry_trace,
    plan_for_ever,
    standin_trace,
)
from tests.farm.simulation.clock import current_machine
from tests.farm.simulation.world import Node, World
from tests.minimize.planted import Bug
from winnow.farm.messages import Failed, Outcome, Replay, Task
from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.worker.node import Permit
from winnow.minimize.search import Search

EASY = Planted(Bug(20, (frozenset([4, 10]),)), replay_s=1.0)


def simulated(story: Callable[[World], Coroutine[Any, Any, None]]) -> Callable[..., None]:
    """In these stories, every job can always use more workers."""

    def test(monkeypatch: pytest.MonkeyPatch) -> None:
        monkeypatch.setattr(Search, "plan", plan_for_ever)
        world = World(seed=1)
        world.run(story(world))

    return test


async def _submit_hungry(world: World, replay_s: float, look: str) -> str:
    trace = hungry_trace(replay_s, look, world.chance)
    return await world.submit(trace, f"{world.chance.random()}")


async def _start_campaigns(world: World, count: int) -> list[str]:
    plan = CampaignPlan(TARGET, TOPOLOGY)
    return await world.ask(
        lambda each: each.frontend.start_campaign(plan, range(count), 1, "k", "me")
    )


def _starts(world: World, job: str) -> int:
    return sum(each.job == job and each.event == "start" for each in world.sightings)


def _longest_wait_s(world: World, job: str, from_s: float) -> float:
    starts_s = sorted(start_s for start_s, _ in world.spans()[job] if start_s > from_s)
    return max(later - each for each, later in pairwise([from_s, *starts_s]))


def _owner(world: World, job: str) -> Node:
    return next(each for each in world.coordinators if each.machine.name == world.job(job).owner)


@simulated
async def test_jobs_whose_replays_cost_thirty_times_apart_get_equal_shares(world: World) -> None:
    await world.start(coordinators=3, workers=60)
    costs_s = fairness.costs_s(0.5)
    jobs = [await _submit_hungry(world, cost_s, f"look{cost_s}") for cost_s in costs_s]
    await asyncio.sleep(150)
    least, most = fairness.extremes(world.spans(), jobs, world.now_s - 135, world.now_s)
    assert 0.8 <= least <= most <= 1.2


@simulated
async def test_a_flood_of_look_alikes_shares_one_turn(world: World) -> None:
    await world.start(coordinators=3, workers=20)
    for _ in range(100):
        await _submit_hungry(world, 10.0, "flood")
    await asyncio.sleep(10)
    rare = await _submit_hungry(world, 2.0, "rare")
    await asyncio.sleep(60)
    workers = fairness.time_within(world.spans()[rare], world.now_s - 40, world.now_s) / 40
    assert workers == pytest.approx(10, rel=0.2)


@simulated
async def test_a_new_group_starts_within_five_seconds_on_a_full_farm(world: World) -> None:
    await world.start(coordinators=3, workers=4)
    for number in range(6):
        await _submit_hungry(world, 300.0, f"slow{number}")
    await asyncio.sleep(20)
    for number in range(4):
        job = await _submit_hungry(world, 300.0, f"rare{number}")
        await world.until(lambda: _starts(world, job), within_s=5)  # noqa: B023


@simulated
async def test_campaigns_take_what_is_idle_and_then_keep_a_tenth(world: World) -> None:
    await world.start(coordinators=3, workers=20)
    campaigns = await _start_campaigns(world, 300)

    async def workers_on_campaigns(seconds: float) -> float:
        before = sum(not world.job(job).is_open for job in campaigns)
        await asyncio.sleep(seconds)
        ended = sum(not world.job(job).is_open for job in campaigns) - before
        return ended * world.campaign_s / seconds

    await asyncio.sleep(2)
    assert await workers_on_campaigns(20) > 17
    for number in range(4):
        await _submit_hungry(world, 3.0, f"look{number}")
    await asyncio.sleep(20)
    assert await workers_on_campaigns(100) == pytest.approx(2, rel=0.2)


@simulated
async def test_a_frozen_workers_replay_restarts_within_ten_seconds(world: World) -> None:
    await world.start(coordinators=3, workers=9)
    jobs = [await _submit_hungry(world, 100.0, f"look{number}") for number in range(9)]
    await asyncio.sleep(30)
    latest = {each.replay.number: each for each in world.sightings if each.job == jobs[0]}
    (running,) = (each for each in latest.values() if each.event == "start")
    before = _starts(world, jobs[0])
    frozen = next(each for each in world.workers if each.machine.name == running.worker)
    frozen.machine.is_paused = True
    await world.until(lambda: _starts(world, jobs[0]) > before, within_s=10)


@simulated
async def test_a_deposed_coordinator_writes_nothing_when_it_wakes(world: World) -> None:
    await world.start(coordinators=3, workers=6)
    job = await _submit_hungry(world, 1.0, "look")
    await asyncio.sleep(20)
    owner = _owner(world, job)
    owner.machine.is_paused = True
    await asyncio.sleep(2)
    before = _starts(world, job)
    await world.until(lambda: _starts(world, job) > before, within_s=28)
    for node in world.coordinators:
        node.machine.is_paused = True
    await asyncio.sleep(0.1)
    written = len(world.contents.appends)
    owner.machine.resume()
    await asyncio.sleep(5)
    assert len(world.contents.appends) == written


@simulated
async def test_jobs_that_are_taken_over_go_first_on_a_crowded_farm(world: World) -> None:
    await world.start(coordinators=3, workers=12)
    jobs = [await _submit_hungry(world, 1.0 + number, f"look{number}") for number in range(55)]
    await world.until(lambda: all(_starts(world, job) for job in jobs), within_s=600)
    owner = _owner(world, jobs[0])
    orphans = [job for job in jobs if _owner(world, job) is owner]
    owner.machine.is_dead = True
    await asyncio.sleep(1)
    before = {job: _starts(world, job) for job in orphans}
    await world.until(lambda: all(_starts(world, job) > before[job] for job in orphans), 29)


@simulated
async def test_no_job_pays_for_the_time_that_the_ledger_was_stalled(world: World) -> None:
    await world.start(coordinators=3, workers=12)
    jobs = [await _submit_hungry(world, 0.4, f"look{number}") for number in range(55)]
    await asyncio.sleep(60)
    stalled_s = world.now_s
    world.is_electing = True
    await asyncio.sleep(9)
    world.is_electing = False
    await asyncio.sleep(60)
    for job in jobs:
        assert _longest_wait_s(world, job, stalled_s) < 30


@simulated
async def test_no_job_pays_for_the_time_that_its_worker_waited_for_a_blob(world: World) -> None:
    await world.start(coordinators=3, workers=12)
    jobs = [await _submit_hungry(world, 0.4, f"look{number}") for number in range(48)]
    await asyncio.sleep(60)
    stalled_s, perform = world.now_s, StandinPerformer.perform

    async def slow_to_save(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        outcome = await perform(self, task, permit)
        await asyncio.sleep(stalled_s + 10 - world.now_s)
        return outcome

    with patch.object(StandinPerformer, "perform", slow_to_save):
        await asyncio.sleep(70)
    for job in jobs:
        assert _longest_wait_s(world, job, stalled_s) < 30


@simulated
async def test_a_cancelled_job_lets_its_workers_go(world: World) -> None:
    await world.start(coordinators=3, workers=4)
    job = await _submit_hungry(world, 100.0, "look")
    await asyncio.sleep(10)
    await world.ask(lambda each: each.frontend.cancel(job, "me"))
    await asyncio.sleep(2)
    assert 0 < _starts(world, job) == len(world.sightings) / 2


@pytest.mark.parametrize("harm", ["crashes its child", "trips up the search"])
def test_a_poisonous_trace_fails_its_own_job_and_no_other(
    harm: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    world = World(seed=1)
    poisoned: list[str] = []
    harmless, plan = StandinPerformer.perform, Search.plan

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if task.job in poisoned and isinstance(task.work, Replay):
            return Failed("it died", "task")
        return await harmless(self, task, permit)

    def bad_plan(self: Search, slots: int) -> Any:
        assert len(self.outline.inputs) == EASY.bug.inputs
        return plan(self, slots)

    async def story() -> None:
        await world.start(coordinators=3, workers=8)
        poisoned.append(await _submit_hungry(world, 1.0, "poison"))
        innocent = await world.submit(standin_trace(EASY, "innocent", "run"), "key")
        await world.until(lambda: not world.job(poisoned[0]).is_open, within_s=120)
        await world.until(lambda: not world.job(innocent).is_open, within_s=120)
        assert world.job(poisoned[0]).state == "failed"
        assert (world.job(innocent).state, world.job(innocent).inputs) == ("done", 2)

    if harm == "trips up the search":
        monkeypatch.setattr(Search, "plan", bad_plan)
    else:
        monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_broken_workers_fail_no_job(monkeypatch: pytest.MonkeyPatch) -> None:
    world = World(seed=1)
    harmless = StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if any(node.machine is current_machine() for node in world.workers[:4]):
            return Failed("it died, and the worker cannot tell why", "task")
        return await harmless(self, task, permit)

    async def story() -> None:
        await world.start(coordinators=3, workers=12)
        traces = [standin_trace(EASY, f"look{n % 5}", f"run{n}") for n in range(30)]
        jobs = [await world.submit(trace, f"key{n}") for n, trace in enumerate(traces)]
        await world.until(lambda: not any(world.job(job).is_open for job in jobs), within_s=600)
        assert {(world.job(job).state, world.job(job).inputs) for job in jobs} == {("done", 2)}

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_a_job_whose_controller_never_starts_fails_though_sound_workers_are_idle(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Those that know its trace have failed too often to be believed, so others must be asked."""
    world = World(seed=1)
    harmless = StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        outcome = await harmless(self, task, permit)
        if not isinstance(task.work, Replay):
            return outcome
        await asyncio.sleep(30)
        return Failed("it accepted no OpenFlow connection", "task")

    async def story() -> None:
        await world.start(coordinators=1, workers=2)
        job = await world.submit(standin_trace(EASY, "look", "run"), "key")
        await asyncio.sleep(120)
        assert world.job(job).is_open
        world.workers.append(world.new_worker())
        await world.until(lambda: not world.job(job).is_open, within_s=1200)
        assert world.job(job).state == "failed"

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_a_job_that_certifies_nothing_hands_over_its_best_trace_but_not_as_its_result() -> None:
    world = World(seed=1)
    seldom = replace(EASY, bug=dataclasses.replace(EASY.bug, rate=0.15))

    async def story() -> None:
        await world.start(coordinators=3, workers=8)
        handed_over = 0  # about one search in five has no hit at all
        for number in range(6):
            job = await world.submit(standin_trace(seldom, "look", f"run{number}"), f"key{number}")
            await world.until(lambda: not world.job(job).is_open, within_s=1200)  # noqa: B023
            ended = world.job(job)
            assert (ended.state, ended.result) == ("not-certified", None)
            history = await world.ask(lambda each: each.frontend.history(ended))  # noqa: B023
            hits = {row.log for row in history.attempts if row.outcome == "reproduced"}
            assert ended.uncertified in {None, *hits}
            assert ended.uncertified or not any(hits)
            handed_over += ended.uncertified is not None
        assert handed_over >= 3

    world.run(story())


def test_a_job_shows_its_best_lead_before_it_has_a_result_and_says_that_it_is_none() -> None:
    world = World(seed=1)
    world.trusts_one_machine = True  # it has fewer than three machines

    async def story() -> None:
        await world.start(coordinators=1, workers=2)
        job = await world.submit(standin_trace(EASY, "look", "run"), "key")
        await world.until(lambda: world.job(job).lead is not None, within_s=600)
        assert (world.job(job).inputs, world.job(job).result) == (None, None)
        assert "its best candidate, which is not certified, has" in world.job(job).describe_lead()
        await world.until(lambda: not world.job(job).is_open, within_s=1200)
        assert world.job(job).describe_lead() == ""

    world.run(story())

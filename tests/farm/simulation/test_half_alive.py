"""A node that still answers, but cannot do its work, holds up no job."""

import asyncio
import time
from contextlib import suppress
from itertools import pairwise
from typing import Any, NoReturn

import pytest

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
from tests.farm.simulation.test_night import _shifts
from tests.farm.simulation.world import Node, World
from tests.farm.storage.access.memory import MemoryBlobs
from tests.minimize.planted import Bug
from winnow.farm.dispatch.assignments import PREPARATION_S
from winnow.farm.dispatch.dispatcher import Dispatcher
from winnow.farm.intake.shapes import NightRequest
from winnow.farm.messages import ROLL, Call, Outcome, Task, agent_subject
from winnow.farm.scheduling.peers import home_of
from winnow.farm.storage.access.interface import UnavailableError
from winnow.farm.worker.agent import Agent
from winnow.farm.worker.node import Permit
from winnow.minimize.search import Search


@pytest.mark.parametrize("can_be_stopped", [True, False])
def test_a_task_that_outlasts_its_limit_goes_to_another_worker(
    can_be_stopped: bool,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The first task hangs outside the sandbox, as a read of the cache does on a dead disk."""
    world, sound = World(seed=1), StandinPerformer.perform
    hung: list[Task] = []

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if not hung:
            hung.append(task)
            with suppress(*() if can_be_stopped else (asyncio.CancelledError,)):
                await asyncio.Event().wait()
            await asyncio.sleep(0 if world.loop.is_over else 10**6)
        return await sound(self, task, permit)

    async def story() -> None:
        await world.start(coordinators=1, workers=4)
        trace = standin_trace(Planted(Bug(20, (frozenset([4, 10]),)), 1.0), "look", "run")
        job_id = await world.submit(trace, "key")
        await world.until(lambda: hung, within_s=10)
        await asyncio.sleep(6 * hung[0].limit_s)
        job = world.job(job_id)
        assert job.state == "done", (
            f"its first task had a limit of {hung[0].limit_s:.0f} s. Six times as long later, with "
            f"three workers idle, it is {job.state} with {job.replays} replays and the reason "
            f"{job.reason!r}"
        )

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


RESUMPTION_S = 30
WATCH_S = 120


async def lose_the_owner(world: World, workers: int, loss: str) -> float:
    """Of the farm's one job. Gives the time of the loss, a while afterwards."""
    world.trusts_one_machine = False
    await world.start(coordinators=3, workers=workers)
    job = await world.submit(hungry_trace(2.0, "look0", world.chance), "key")
    await asyncio.sleep(60)
    (owner,) = (each for each in world.coordinators if each.machine.name == world.job(job).owner)
    assert owner.coordinator is not None

    async def refuse(*_: object, **__: object) -> NoReturn:
        await asyncio.sleep(1)
        raise UnavailableError("no storage quorum: 0 of 5 stores are serving, and 3 are needed")

    if loss == "dies":
        owner.machine.is_dead = True
    else:
        ledger = owner.coordinator.storage.ledger
        ledger.read = ledger.append = refuse  # type: ignore[method-assign]
    lost_s = world.now_s
    await asyncio.sleep(WATCH_S)
    return lost_s


@pytest.mark.parametrize("loss", ["dies", "loses the ledger"])
def test_every_worker_is_at_work_again_after_a_coordinator_is_lost(
    loss: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Search, "plan", plan_for_ever)
    world = World(seed=1)
    lost_s = world.run(lose_the_owner(world, 12, loss))
    starts = (each for each in world.sightings if each.event == "start")
    at_work = {each.worker for each in starts if each.at_s > lost_s + RESUMPTION_S}
    assert len(at_work) == 12, (
        f"from {RESUMPTION_S} s to {WATCH_S} s after one coordinator {loss}, only {len(at_work)} of"
        " 12 workers started a replay, though the job had work for all"
    )


@pytest.mark.parametrize("loss", ["dies", "loses the ledger"])
def test_a_job_resumes_within_30_s_on_three_machines_after_its_coordinator_is_lost(
    loss: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Search, "plan", plan_for_ever)
    for seed in range(1, 9):
        world = World(seed)
        lost_s = world.run(lose_the_owner(world, 3, loss))
        starts_s = [each.at_s for each in world.sightings if each.event == "start"]
        moments_s = [lost_s, *(at_s for at_s in starts_s if at_s > lost_s), lost_s + WATCH_S]
        longest_s = max(later - each for each, later in pairwise(moments_s))
        assert longest_s < RESUMPTION_S, (
            f"with seed {seed}, after its coordinator {loss}, the job started no replay for"
            f" {longest_s:.0f} of the next {WATCH_S} s"
        )


@pytest.mark.parametrize("loss", ["dies", "loses the blobs"])
def test_a_night_goes_on_fuzzing_after_its_coordinator_is_lost(
    loss: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    world = World(seed=1)
    monkeypatch.setattr(time, "time", lambda: world.now_s)

    async def refuse(*_: object, **__: object) -> NoReturn:
        await asyncio.sleep(1)
        raise UnavailableError("no store within reach has that blob")

    async def story() -> None:
        await world.start(coordinators=3, workers=10)
        request = NightRequest(TARGET, {"large": TOPOLOGY}, 900, seed=1)
        night = await world.ask(lambda each: each.nights.start(request, "key", "me", world.now_s))
        await asyncio.sleep(60)
        nodes = {each.machine.name: each for each in world.coordinators}
        home = nodes[home_of(night.job, nodes)]
        assert home.coordinator is not None
        if loss == "dies":
            home.machine.is_dead = True
        else:
            blobs = home.coordinator.storage.blobs
            blobs.get = blobs.put = refuse  # type: ignore[method-assign]
        await asyncio.sleep(120)
        before = len(_shifts(world, night.job)) + len(world.workers)  # with those under way
        await asyncio.sleep(500)
        assert len(_shifts(world, night.job)) > before, (
            f"from 120 s to 620 s after its coordinator {loss}, the night started no shift. It"
            f" is {world.job(night.job).state}, and its reason is {world.job(night.job).reason!r}"
        )

    world.run(story())


def block_the_blob_port(blocked: list[Node], monkeypatch: pytest.MonkeyPatch) -> None:
    """For whichever nodes are in the list. Each call takes as long to fail as a real worker's."""

    def block(method: str, fails_after_s: float) -> None:
        sound = getattr(MemoryBlobs, method)

        async def call(*arguments: Any) -> Any:
            if all(current_machine() is not node.machine for node in blocked):
                return await sound(*arguments)
            await asyncio.sleep(fails_after_s)
            if method == "are_in_reach":
                return False
            raise UnavailableError("no store is within reach")

        monkeypatch.setattr(MemoryBlobs, method, call)

    for method, fails_after_s in ("get", 6), ("put", 25), ("are_in_reach", 4):
        block(method, fails_after_s)


@pytest.mark.parametrize("seed", range(4))
def test_a_job_resumes_within_30_s_when_two_workers_lose_only_the_blobs(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """One of the two has just started the job's first replay, whose log it must save."""
    world, blocked = World(seed), list[Node]()
    world.trusts_one_machine = False
    block_the_blob_port(blocked, monkeypatch)
    planted = Planted(Bug(4, (frozenset([2]),)), replay_s=7.0)

    async def story() -> None:
        world.workers += map(world.new_worker, "abcde")
        await world.start(coordinators=1, workers=0)
        job = await world.submit(standin_trace(planted, "look", "run"), "key")
        await world.until(lambda: world.sightings, within_s=30)
        is_first = {node: node.machine.name == world.sightings[0].worker for node in world.workers}
        blocked.extend(sorted(world.workers, key=is_first.__getitem__)[-2:])
        lost_s = world.now_s
        await world.until(lambda: not world.job(job).is_open, within_s=1000)
        assert world.job(job).state == "done"
        starts_s = [each.at_s for each in world.sightings if each.event == "start"]
        moments_s = [lost_s, *(at_s for at_s in starts_s if at_s > lost_s), world.now_s]
        assert max(later - each for each, later in pairwise(moments_s)) < RESUMPTION_S

        blocked.clear()
        healed_s = world.now_s
        await world.submit(hungry_trace(2.0, "another look", world.chance), "another key")
        await asyncio.sleep(15)
        assert len({each.worker for each in world.sightings if each.at_s > healed_s}) == 5

    world.run(story())


def test_a_worker_that_loses_the_blobs_counts_once_as_a_loss() -> None:
    """After a loss the jobs that have waited longest go first, which must not last for ever."""
    dispatcher, is_loss = Dispatcher("coordinator", 0.1, time.monotonic), []
    for second in range(4):
        call = Call("a.worker.1", second, second, resting=second > 0, is_cut_off=second > 0)
        dispatcher.hear(call, now_s=second)
        is_loss.append(dispatcher.tick(now_s=second).has_seen_a_loss)
    assert is_loss == [False, True, False, False]


@pytest.mark.parametrize("hosts", ["abcd", "abc"], ids=["for good", "once, and is needed"])
def test_a_worker_that_hangs_costs_a_job_the_time_of_only_one_task(
    hosts: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    world, sound = World(seed=1), StandinPerformer.perform
    world.trusts_one_machine = False
    hung: list[Task] = []

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if current_machine() is world.workers[0].machine and not (hung and hosts == "abc"):
            hung.append(task)
            await asyncio.Event().wait()
        return await sound(self, task, permit)

    async def story() -> None:
        world.workers += map(world.new_worker, hosts)
        await world.start(coordinators=1, workers=0)
        trace = standin_trace(Planted(Bug(20, (frozenset([4, 10]),)), 1.0), "look", "run")
        job = await world.submit(trace, "key")
        await world.until(lambda: hung, within_s=100)
        await asyncio.sleep(2 * hung[0].limit_s + PREPARATION_S + 300)
        assert (world.job(job).state, len(hung)) == ("done", 1)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_ended_nights_keep_no_new_one_waiting_at_a_coordinator_that_starts_without_the_blobs(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, blocked = World(seed=1), list[Node]()
    monkeypatch.setattr(time, "time", lambda: world.now_s)
    block_the_blob_port(blocked, monkeypatch)

    async def start_night(seed: int, seconds: float) -> str:
        request = NightRequest(TARGET, {"large": TOPOLOGY}, seconds, seed=seed)
        night = await world.ask(lambda it: it.nights.start(request, str(seed), "me", world.now_s))
        return night.job

    async def story() -> None:
        await world.start(coordinators=1, workers=0)
        ended = [await start_night(seed, 8) for seed in range(60)]
        await world.until(lambda: not any(world.job(it).is_open for it in ended), within_s=200)
        await asyncio.sleep(5)
        blocked.append(world.new_coordinator())
        await asyncio.sleep(5)
        new = [await start_night(seed, 600) for seed in range(100, 106)]
        await asyncio.sleep(30)
        assert {world.job(each).state for each in new} == {"running"}

    world.run(story())


def test_a_coordinator_that_cannot_take_failing_traces_costs_an_agent_only_one_wait() -> None:
    world = World(seed=1)
    _, storage = world._new_machine("worker")
    agent = Agent("host.agent.1", storage.bus, world.chance)

    async def story() -> None:
        await world.start(coordinators=3, workers=0)
        useless = world.coordinators[0].coordinator
        assert useless is not None
        useless._findings.admit = lambda found: False  # type: ignore[method-assign]
        await storage.bus.subscribe(ROLL, agent._on_roll)
        await storage.bus.subscribe(agent_subject(agent.session), agent._on_message)
        await asyncio.sleep(3)
        began_s = world.now_s
        answers = [await agent.offer("nosuchjob", f"{number:064}") for number in range(30)]
        assert answers.count(None) == 1 and world.now_s - began_s < 30

    world.run(story())

"""What a job gets after it has lost a machine, and what others get when it has lost its trace."""

import asyncio
from itertools import pairwise
from math import inf

import pytest

from bench.farm import fairness
from bench.farm.standin import Planted, StandinPerformer, hungry_trace, plan_for_ever, standin_trace
from tests.farm.simulation.world import Node, World
from tests.farm.storage.access.memory import Faults, MemoryStorage
from tests.minimize.planted import Bug
from winnow.farm.job_runs.minimize_run import MinimizeRun
from winnow.farm.messages import Assemble, Failed, Outcome, Replay, Task
from winnow.farm.scheduling.admission import LEAST_ACTIVE
from winnow.farm.storage.access.interface import (
    DamagedError,
    Health,
    NoSuchBlobError,
    StoreError,
    StoreHealth,
)
from winnow.farm.worker.node import Permit
from winnow.minimize.search import Search, SearchPlan

EASY = Bug(20, (frozenset([4, 10]),))


def _starts_s(world: World, job: str, after_s: float) -> list[float]:
    starts = (each for each in world.sightings if each.job == job and each.event == "start")
    return [each.at_s for each in starts if each.at_s > after_s]


def _hungry_after_a_first_result(monkeypatch: pytest.MonkeyPatch) -> list[Search]:
    """Gives the searches that have got that far."""
    plan, reported = Search.plan, []

    def plan_on(search: Search, slots: int) -> SearchPlan:
        if search.ledger.best is None:
            return plan(search, slots)
        if search not in reported:
            reported.append(search)
        return plan_for_ever(search, slots)

    monkeypatch.setattr(Search, "plan", plan_on)
    return reported


@pytest.mark.parametrize("assembly_s", [0.3, 60.0])
def test_a_job_that_is_taken_over_starts_a_replay_whatever_chore_comes_first(
    assembly_s: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    world = World(seed=1)
    reported = _hungry_after_a_first_result(monkeypatch)
    perform, due_chore = StandinPerformer.perform, MinimizeRun._due_chore
    orphans: list[str] = []

    async def slow_to_assemble(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if isinstance(task.work, Assemble):
            await asyncio.sleep(assembly_s if task.job in orphans[:4] else 0.3)
        return await perform(self, task, permit)

    monkeypatch.setattr(StandinPerformer, "perform", slow_to_assemble)

    # No result is assembled before the loss, so every job that is taken over has one due.
    def chore_unless_first_assembly(run: MinimizeRun) -> object:
        chore = due_chore(run)
        return None if isinstance(chore, Assemble) and run.job.tenure <= 1 else chore

    monkeypatch.setattr(MinimizeRun, "_due_chore", chore_unless_first_assembly)

    async def story() -> None:
        await world.start(coordinators=3, workers=12)
        # Most are look-alikes, with a small share and so a long wait for a turn.
        looks = [f"look{min(number, 5)}" for number in range(50)]
        planted = Planted(Bug(4, (frozenset([2]),)), replay_s=2.0, load_s=0.5)
        traces = [standin_trace(planted, look, f"run{n}") for n, look in enumerate(looks)]
        jobs = [await world.submit(trace, f"key{n}") for n, trace in enumerate(traces)]
        await world.until(lambda: len(reported) == len(jobs), within_s=3000)
        lost = world.coordinators[0].machine
        orphans.extend(job for job in jobs if world.job(job).owner == lost.name)
        lost.is_dead, lost_s = True, world.now_s
        await asyncio.sleep(1)
        await world.until(lambda: all(_starts_s(world, job, lost_s + 1) for job in orphans), 23)

    world.run(story())


@pytest.mark.parametrize("loss", ["its worker dies", "its worker cannot reach the stores"])
def test_a_job_that_loses_its_only_replay_does_not_wait_for_its_next_turn(
    loss: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    world = World(seed=1)
    perform = StandinPerformer.perform
    struck: dict[str, float] = {}
    may_strike = asyncio.Event()

    async def strike(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        is_victim = may_strike.is_set() and len(struck) < 4 and task.job not in struck
        if not is_victim or not isinstance(task.work, Replay):
            return await perform(self, task, permit)
        struck[task.job] = world.now_s
        if loss == "its worker dies":
            world.kill_current_machine()
        await asyncio.sleep(3)
        return Failed("no storage quorum", "worker")

    monkeypatch.setattr(Search, "plan", plan_for_ever)
    monkeypatch.setattr(StandinPerformer, "perform", strike)

    async def story() -> None:
        await world.start(coordinators=3, workers=12)
        for number in range(50):
            await world.submit(hungry_trace(8.0, f"look{number}", world.chance), f"key{number}")
        await asyncio.sleep(200)
        may_strike.set()
        await asyncio.sleep(60)
        for job, struck_s in struck.items():
            assert _starts_s(world, job, struck_s)[0] < struck_s + 10

    world.run(story())


@pytest.mark.parametrize("lost", ["a store", "a coordinator"])
def test_after_a_loss_a_job_with_a_small_share_waits_for_no_whole_turn(
    lost: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    world = World(seed=1)
    stores = [StoreHealth(f"store{number}", "serving") for number in range(5)]
    monkeypatch.setattr(MemoryStorage, "health", lambda _: Health(None, tuple(stores)))
    monkeypatch.setattr(Search, "plan", plan_for_ever)

    async def story() -> None:
        await world.start(coordinators=3, workers=12)
        traces = [hungry_trace(2.0, f"look{min(number, 5)}", world.chance) for number in range(50)]
        jobs = [await world.submit(trace, f"key{n}") for n, trace in enumerate(traces)]
        await asyncio.sleep(100)
        lost_s = world.now_s
        if lost == "a store":
            stores.pop()
            world.is_electing = True
            await asyncio.sleep(13)
            world.is_electing = False
        else:
            world.coordinators[0].machine.is_dead = True
        await asyncio.sleep(lost_s + 55 - world.now_s)
        for job in jobs:
            moments_s = [lost_s, *_starts_s(world, job, lost_s), world.now_s]
            assert max(later - each for each, later in pairwise(moments_s)) < 25

    world.run(story())


@pytest.mark.parametrize("fault", ["a store's blobs", "one worker's bus"])
def test_a_machine_that_half_works_gives_costly_jobs_their_turn_as_a_lost_one_does(
    fault: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Their share of a crowded farm would keep them waiting for over half a minute."""
    world = World(seed=1)
    stores = [StoreHealth(f"store{number}", "serving") for number in range(5)]
    monkeypatch.setattr(MemoryStorage, "health", lambda _: Health(None, tuple(stores)))
    monkeypatch.setattr(Search, "plan", plan_for_ever)

    async def story() -> None:
        await world.start(coordinators=3, workers=8)
        costs_s = [6.0] * 4 + [1.0] * 36
        traces = [
            hungry_trace(cost_s, f"look{n}", world.chance) for n, cost_s in enumerate(costs_s)
        ]
        jobs = [await world.submit(trace, f"key{n}") for n, trace in enumerate(traces)]
        await asyncio.sleep(100)
        lost_s = world.now_s
        if fault == "a store's blobs":
            stores[0] = StoreHealth("store0", "serving", "its blob server fails")
        else:  # as while it finds out that its store is cut off, and moves to another
            world.workers[0].faults.cut_off = True
            await asyncio.sleep(3)
            world.workers[0].faults.cut_off = False
        await asyncio.sleep(lost_s + 55 - world.now_s)
        for job in jobs:
            moments_s = [lost_s, *_starts_s(world, job, lost_s), world.now_s]
            assert max(later - each for each, later in pairwise(moments_s)) < 18

    world.run(story())


def _close_the_ledger(coordinators: list[Node], *, is_closed: bool) -> None:
    """Their bus goes on working."""
    for node in coordinators:
        assert node.coordinator and isinstance(node.coordinator.storage, MemoryStorage)
        node.coordinator.storage.ledger._faults = Faults(cut_off=True) if is_closed else node.faults


@pytest.mark.parametrize("election_s", [0, 9])
def test_a_coordinator_that_alone_cannot_reach_the_ledger_gives_up_its_jobs_and_workers(
    election_s: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    world = World(seed=1)
    monkeypatch.setattr(Search, "plan", plan_for_ever)

    async def story() -> None:
        await world.start(coordinators=3, workers=12)
        traces = [hungry_trace(1.5, f"look{number}", world.chance) for number in range(40)]
        jobs = [await world.submit(trace, f"key{n}") for n, trace in enumerate(traces)]
        await asyncio.sleep(60)
        lost_s = world.now_s
        _close_the_ledger(world.coordinators, is_closed=True)
        await asyncio.sleep(election_s)
        _close_the_ledger(world.coordinators[1:], is_closed=False)
        await asyncio.sleep(lost_s + 60 - world.now_s)
        waits_s = [min(_starts_s(world, job, lost_s + 1), default=inf) - lost_s for job in jobs]
        at_work = {each.worker for each in world.sightings if each.at_s > lost_s + 40}
        assert len(at_work) == 12
        assert max(waits_s) < max(election_s + 12, 15)

    world.run(story())


def test_an_election_or_a_lost_quorum_moves_no_job(monkeypatch: pytest.MonkeyPatch) -> None:
    world = World(seed=1)
    monkeypatch.setattr(Search, "plan", plan_for_ever)

    async def story() -> None:
        await world.start(coordinators=3, workers=6)
        traces = [hungry_trace(1.5, f"look{number}", world.chance) for number in range(10)]
        jobs = [await world.submit(trace, f"key{n}") for n, trace in enumerate(traces)]
        for outage_s in (4, 9, 60):
            await asyncio.sleep(20)
            _close_the_ledger(world.coordinators, is_closed=True)
            await asyncio.sleep(outage_s)
            for node in world.coordinators:  # each finds the new leader in its own time
                _close_the_ledger([node], is_closed=False)
                await asyncio.sleep(1)
        await asyncio.sleep(20)
        assert {world.job(job).tenure for job in jobs} == {1}

    world.run(story())


def test_every_coordinator_counts_every_worker_though_they_move_about_on_a_slow_bus(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world = World(seed=1)
    monkeypatch.setattr(Search, "plan", plan_for_ever)

    def counts() -> set[int]:
        coordinators = filter(None, (node.coordinator for node in world.coordinators))
        return {each.dispatcher.scheduler.count_by_name() for each in coordinators}

    async def story() -> None:
        await world.start(coordinators=3, workers=12)
        for number in range(40):
            await world.submit(hungry_trace(0.5, f"look{number}", world.chance), f"key{number}")
        for node in world.coordinators + world.workers:
            node.faults.max_delay_s = 0.1
        for _ in range(100):
            await asyncio.sleep(0.23)
            assert counts() == {12}
        world.workers[0].machine.is_dead = True
        await world.until(lambda: counts() == {11}, within_s=4)

    world.run(story())


def _make_unreadable(
    jobs: set[str], error: StoreError, monkeypatch: pytest.MonkeyPatch
) -> list[str]:
    """Gives a list that grows by a job's id with each try."""
    perform, tries = StandinPerformer.perform, []

    async def fail(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if task.job in jobs:
            tries.append(task.job)
            await asyncio.sleep(0.2)
            raise error
        return await perform(self, task, permit)

    monkeypatch.setattr(StandinPerformer, "perform", fail)
    return tries


@pytest.mark.parametrize("error", [DamagedError("no good copy"), NoSuchBlobError("no such blob")])
def test_a_job_without_its_trace_says_so_holds_up_nobody_and_ends_once_it_is_back(
    error: StoreError, monkeypatch: pytest.MonkeyPatch
) -> None:
    world = World(seed=1)
    unreadable: set[str] = set()
    tries = _make_unreadable(unreadable, error, monkeypatch)

    async def story() -> None:
        await world.start(coordinators=3, workers=4)
        job = await world.submit(standin_trace(Planted(EASY, 5.0), "lost", "run"), "key")
        await world.until(lambda: world.job(job).replays, within_s=30)
        unreadable.add(job)
        other = await world.submit(hungry_trace(30.0, "other", world.chance), "other key")
        await asyncio.sleep(100)
        replays = world.job(job).replays
        await asyncio.sleep(900)
        assert len(tries) < 20
        assert fairness.time_within(world.spans()[other], world.now_s - 900, world.now_s) > 3500
        assert (world.job(job).state, world.job(job).replays) == ("running", replays)
        assert f"waiting for a good copy of its trace ({error})" in world.job(job).reason
        unreadable.clear()
        await world.until(lambda: not world.job(job).reason, within_s=340)
        await world.until(lambda: not world.job(job).is_open, within_s=900)
        assert (world.job(job).state, world.job(job).inputs) == ("done", 2)

    world.run(story())


def test_jobs_without_their_traces_keep_no_other_in_the_queue(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world = World(seed=1)
    unreadable: set[str] = set()
    _make_unreadable(unreadable, DamagedError("no good copy"), monkeypatch)

    async def story() -> None:
        await world.start(coordinators=3, workers=0)
        traces = (
            standin_trace(Planted(EASY, 1.0), "look", f"{n}") for n in range(LEAST_ACTIVE + 1)
        )
        *lost, sound = [await world.submit(trace, f"key{n}") for n, trace in enumerate(traces)]
        unreadable.update(lost)
        await world.start(coordinators=0, workers=4)
        await world.until(lambda: world.job(sound).state == "done", within_s=120)

    world.run(story())

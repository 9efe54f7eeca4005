"""Work resumes within 30 s of a loss, and is refused within 5 s while it cannot be saved.

In simulated time no load on the machine that runs the tests can make a deadline pass.
"""

import asyncio
from itertools import pairwise

import pytest

from bench.farm.standin import Planted, StandinPerformer, hungry_trace, plan_for_ever, standin_trace
from tests.farm.simulation.clock import current_machine
from tests.farm.simulation.test_crowding import starve, submit
from tests.farm.simulation.world import World
from tests.minimize.planted import Bug
from winnow.farm.messages import Failed, Outcome, Replay, Task
from winnow.farm.storage.access.bus import SILENCE_S
from winnow.farm.worker.node import Permit, Worker
from winnow.minimize.search import Search


def test_every_job_starts_a_replay_within_30_s_after_a_stores_bus_is_lost(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world = World(seed=1)
    monkeypatch.setattr(Search, "plan", plan_for_ever)

    async def story() -> None:
        await world.start(coordinators=3, workers=12)
        traces = [hungry_trace(2.0, f"look{min(number, 5)}", world.chance) for number in range(50)]
        jobs = [await world.submit(trace, f"key{n}") for n, trace in enumerate(traces)]
        await asyncio.sleep(100)

        # The workers that were connected to that store notice its silence, and dial another.
        lost_s = world.now_s
        for node in world.workers[:3]:
            node.faults.cut_off = True
        await asyncio.sleep(SILENCE_S + 1)
        for node in world.workers[:3]:
            node.faults.cut_off = False
        await asyncio.sleep(lost_s + 55 - world.now_s)

        starts = [each for each in world.sightings if each.event == "start" and each.at_s > lost_s]
        waits_s = []
        for job in jobs:
            moments_s = [lost_s, *(each.at_s for each in starts if each.job == job), world.now_s]
            waits_s.append(max(later - each for each, later in pairwise(moments_s)))
        late = sum(wait_s > 30 for wait_s in waits_s)
        assert not late, (
            f"{late} of 50 jobs stood still for over 30 s, one for {max(waits_s):.0f} s"
        )

    world.run(story())


def standstill_s(seed: int, monkeypatch: pytest.MonkeyPatch) -> float:
    """The longest time with no replay, from the loss until the job ends. The load ends first."""
    world, is_crowded = World(seed), True
    world.trusts_one_machine = False
    starve(monkeypatch, lambda _: is_crowded)

    async def story() -> float:
        nonlocal is_crowded
        await world.start(coordinators=3, workers=0)
        world.workers += [world.new_worker(f"host{number}") for number in range(5)]
        job = await submit(world, "look")
        await asyncio.sleep(60)
        is_crowded, lost_s = False, world.now_s
        for node in world.workers[:2]:
            node.machine.is_dead = True
        await world.until(lambda: not world.job(job).is_open, within_s=3600)
        times_s = [lost_s, *(each.at_s for each in world.sightings if each.at_s > lost_s)]
        return max(later - earlier for earlier, later in pairwise(times_s))

    return world.run(story())


def test_a_job_resumes_within_30_s_of_a_loss_that_follows_a_minute_of_load() -> None:
    waits_s = []
    for seed in range(10):
        with pytest.MonkeyPatch.context() as monkeypatch:
            waits_s.append(round(standstill_s(seed, monkeypatch)))
    assert max(waits_s) <= 30, f"with three idle machines left, jobs stood still for {waits_s} s"


@pytest.mark.parametrize("seed", range(6))
def test_every_job_resumes_within_30_s_after_two_of_five_machines_are_lost(seed: int) -> None:
    """Each machine has two workers, and one of the two has a coordinator and the leading store.

    The searches are real, so the loss finds them at any stage, also in the midst of a batch.
    """
    world = World(seed)
    world.trusts_one_machine = False

    async def story() -> None:
        world.workers += map(world.new_worker, "aabbccddee")
        await world.start(coordinators=3, workers=0)
        jobs = [await submit(world, f"look{number}") for number in range(12)]
        await asyncio.sleep(world.chance.uniform(20, 200))
        lost_s, world.is_electing = world.now_s, True
        for node in (world.coordinators[0], *world.workers[:4]):
            node.machine.is_dead = True
        await asyncio.sleep(9)
        world.is_electing = False
        ends_s: dict[str, float] = {}
        while world.now_s < lost_s + 90:
            ends_s |= {job: world.now_s for job in jobs if world.job(job).is_open}
            await asyncio.sleep(1)
        assert ends_s
        for job, end_s in ends_s.items():
            starts = (each for each in world.sightings if each.job == job and each.event == "start")
            starts_s = [each.at_s for each in starts if lost_s < each.at_s < end_s]
            assert max(later - each for each, later in pairwise([lost_s, *starts_s, end_s])) <= 30

    world.run(story())


def test_jobs_with_small_shares_resume_within_30_s_on_a_crowded_farm(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Five jobs are each due a sixth of the farm, and 31 look-alikes share the last sixth.

    The six workers that are left can give each job one replay in 12 s.
    """
    world = World(seed=0)
    world.trusts_one_machine = False
    monkeypatch.setattr(Search, "plan", plan_for_ever)

    async def story() -> None:
        world.workers += map(world.new_worker, "aabbccddee")
        await world.start(coordinators=3, workers=0)
        planted = Planted(Bug(4, (frozenset([2]),)), replay_s=2.0)
        traces = [standin_trace(planted, f"look{min(n, 5)}", f"run{n}") for n in range(36)]
        jobs = {await world.submit(trace, f"key{n}") for n, trace in enumerate(traces)}
        await world.until(lambda: jobs == {each.job for each in world.sightings}, within_s=300)
        lost_s, world.is_electing = world.now_s, True
        for node in (world.coordinators[0], *world.workers[:4]):
            node.machine.is_dead = True
        await asyncio.sleep(9)
        world.is_electing = False
        await asyncio.sleep(21)
        starts = (each for each in world.sightings if each.event == "start")
        late = jobs - {each.job for each in starts if each.at_s > lost_s + 9}
        assert not late, f"{len(late)} of {len(jobs)} jobs started no replay within 30 s"

    world.run(story())


def longest_wait_of_a_slow_job_s(
    replay_s: float, monkeypatch: pytest.MonkeyPatch, keep_calling: bool = False
) -> float:
    """In the 150 s after a loss that leaves it a third of a worker."""
    world = World(seed=0)
    monkeypatch.setattr(Search, "plan", plan_for_ever)
    honest, sick = StandinPerformer.perform, list[object]()

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if current_machine() in sick:
            return Failed("its disk is full", "worker")
        return await honest(self, task, permit)

    monkeypatch.setattr(StandinPerformer, "perform", perform)

    async def story() -> float:
        await world.start(coordinators=1, workers=5)
        replays_s = replay_s, *[1.0] * 8
        planted = [Planted(Bug(4, (frozenset([2]),)), each_s) for each_s in replays_s]
        traces = [standin_trace(each, f"look{n}", "run") for n, each in enumerate(planted)]
        slow, *_ = [await world.submit(trace, f"key{n}") for n, trace in enumerate(traces)]
        await asyncio.sleep(30)
        lost_s = world.now_s
        for node in world.workers[:2]:
            node.machine.is_dead = not keep_calling
            sick.append(node.machine)
        await asyncio.sleep(150)
        starts = (each for each in world.sightings if each.job == slow and each.event == "start")
        moments_s = [lost_s, *(each.at_s for each in starts if each.at_s > lost_s), world.now_s]
        return max(later - each for each, later in pairwise(moments_s))

    return world.run(story())


def test_a_job_does_not_stand_still_to_pay_for_the_turns_that_it_had_after_a_loss(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Its share buys it a replay every 18 s. For a minute after the loss it gets one every 10 s."""
    assert longest_wait_of_a_slow_job_s(6.0, monkeypatch) <= 30


def test_a_job_with_costly_replays_starts_one_every_30_s_for_as_long_as_a_loss_lasts(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    assert longest_wait_of_a_slow_job_s(15.0, monkeypatch) <= 30


def test_a_job_starts_a_replay_every_30_s_while_unhealthy_workers_keep_calling(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    assert longest_wait_of_a_slow_job_s(15.0, monkeypatch, keep_calling=True) <= 30


def test_a_worker_on_which_the_controller_never_starts_holds_no_search_for_30_s(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """A replay in real time waits out the target's `startup`, which is 30 s by default."""
    world, honest = World(seed=0), StandinPerformer.perform
    world.trusts_one_machine = False

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        is_in_real_time = isinstance(task.work, Replay) and task.work.real_time
        if current_machine() is not world.workers[0].machine or not is_in_real_time:
            return await honest(self, task, permit)
        await permit()
        await asyncio.sleep(35)
        return Failed("the controller does not keep the switches connected", "worker")

    monkeypatch.setattr(StandinPerformer, "perform", perform)

    async def story() -> None:
        world.workers += map(world.new_worker, "abcde")
        await world.start(coordinators=1, workers=0)
        trace = standin_trace(Planted(Bug(6, (frozenset([2, 4]),)), 0.5), "look", "run")
        job = await world.submit(trace, "key")
        await world.until(lambda: not world.job(job).is_open, within_s=3000)

    world.run(story())
    starts_s = [each.at_s for each in world.sightings if each.event == "start"]
    assert max(later - each for each, later in pairwise(starts_s)) <= 30


def test_a_worker_takes_no_task_until_its_control_run_is_fine(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, serve, mended_s = World(seed=0), Worker.serve, 100

    async def join(worker: Worker, performer: StandinPerformer) -> None:
        performer.is_healthy = False
        await serve(worker, performer)

    async def check_health(self: StandinPerformer) -> None:
        self.is_healthy = (
            current_machine() is not world.workers[0].machine or world.now_s > mended_s
        )

    async def has_worked_on_a_search(key: str) -> bool:
        trace = standin_trace(Planted(Bug(6, (frozenset([2, 4]),)), 0.5), "look", key)
        job = await world.submit(trace, key)
        await world.until(lambda: world.job(job).state == "done", within_s=30)
        return any(each.worker == world.workers[0].machine.name for each in world.sightings)

    async def story() -> None:
        world.workers += map(world.new_worker, "abcd")
        await world.start(coordinators=1, workers=0)
        assert not await has_worked_on_a_search("before")
        await asyncio.sleep(mended_s + 10)
        assert await has_worked_on_a_search("after")

    monkeypatch.setattr(Worker, "serve", join)
    monkeypatch.setattr(StandinPerformer, "check_health", check_health)
    world.run(story())

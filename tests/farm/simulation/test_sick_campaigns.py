"""A campaign is not failed by sick machines, and a build's own failure is not put down to them."""

import asyncio
from collections.abc import Callable

import pytest

from bench.farm.standin import TARGET, TOPOLOGY, StandinPerformer
from tests.farm.simulation.clock import current_machine
from tests.farm.simulation.world import World
from winnow.farm.jobs import CampaignPlan, Job
from winnow.farm.messages import Failed, Fuzz, Fuzzed, Outcome, Task
from winnow.farm.worker.node import Permit

DEAF = Fuzzed(0, unjudged="at the start, it kept no switch")
UNSTARTED = Failed("it lacks a library", "task")


def _spoil(
    monkeypatch: pytest.MonkeyPatch, spoilt: Callable[[Fuzz], Outcome | None], after_s: float = 0
) -> None:
    honest = StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        outcome = spoilt(task.work) if isinstance(task.work, Fuzz) else None
        await asyncio.sleep(after_s if outcome else 0)
        return outcome or await honest(self, task, permit)

    monkeypatch.setattr(StandinPerformer, "perform", perform)


async def _start(world: World, seeds: range) -> list[str]:
    plan, key = CampaignPlan(TARGET, TOPOLOGY), str(seeds)
    return await world.ask(lambda each: each.frontend.start_campaign(plan, seeds, 1000, key, "ci"))


async def _ended(world: World, jobs: list[str], within_s: float = 2000) -> list[Job]:
    await world.until(lambda: not any(world.job(each).is_open for each in jobs), within_s)
    return [*map(world.job, jobs)]


@pytest.mark.parametrize("outcome", [DEAF, UNSTARTED], ids=["no switch", "no start"])
@pytest.mark.parametrize(("sick", "state"), [("aaaabbbb", "done"), ("aaabbbccc", "failed")])
def test_two_sick_machines_fail_no_campaign_while_the_sound_ones_are_busy(
    monkeypatch: pytest.MonkeyPatch, outcome: Outcome, sick: str, state: str
) -> None:
    """What fails on three machines is taken for the build's own fault."""
    world = World(seed=1)
    world.trusts_one_machine, world.campaign_s = False, 100

    def spoilt(_work: Fuzz) -> Outcome | None:
        is_sick = any(each.machine is current_machine() for each in world.workers[3:])
        return outcome if is_sick else None

    async def story() -> list[Job]:
        world.workers += map(world.new_worker, "xyz")
        await world.start(coordinators=1, workers=0)
        await _start(world, range(3))
        await asyncio.sleep(3)
        world.workers += map(world.new_worker, sick)
        await asyncio.sleep(3)
        return await _ended(world, await _start(world, range(3, 4)))

    _spoil(monkeypatch, spoilt)
    assert [job.state for job in world.run(story())] == [state]


def test_a_campaign_waits_to_retry_a_machine_that_has_other_work(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The machine cannot run the last campaign's controller, and an older campaign comes to it
    between two of its retries.
    """
    world, deaf_runs = World(seed=1), list[int]()
    world.trusts_one_machine, world.campaign_s = False, 300

    def spoilt(work: Fuzz) -> Outcome | None:
        if work.campaign.seed < 3 or current_machine() is not world.workers[3].machine:
            return None
        deaf_runs.append(work.campaign.seed)
        world.workers[0].machine.is_dead = True
        return DEAF

    async def story() -> list[Job]:
        world.workers += map(world.new_worker, "xyz")
        await world.start(coordinators=1, workers=0)
        await _start(world, range(3))
        await asyncio.sleep(3)
        world.workers.append(world.new_worker("sick"))
        return await _ended(world, await _start(world, range(3, 4)))

    _spoil(monkeypatch, spoilt, after_s=10)
    assert [job.state for job in world.run(story())] == ["done"] and deaf_runs == [3] * 4


def test_campaigns_that_wait_for_one_machine_keep_no_other_from_the_sound_ones(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Two campaigns have an answer held, and then their machines are lost."""
    world, seeds = World(seed=1), list[int]()
    world.trusts_one_machine = False

    def spoilt(work: Fuzz) -> Outcome | None:
        if work.campaign.seed in seeds:
            world.kill_current_machine()
        seeds.append(work.campaign.seed)
        return DEAF if work.campaign.seed < 2 else None

    async def story() -> None:
        world.workers += map(world.new_worker, "abcde")
        await world.start(coordinators=1, workers=0)
        await _start(world, range(2))
        await asyncio.sleep(20)
        await _ended(world, await _start(world, range(2, 5)), within_s=30)

    _spoil(monkeypatch, spoilt, after_s=1)
    world.run(story())


@pytest.mark.parametrize("is_sick", [False, True])
def test_a_held_run_outlasts_its_coordinator(
    monkeypatch: pytest.MonkeyPatch, is_sick: bool
) -> None:
    """The build keeps no switch in the first run, and the coordinator dies during the retry."""
    world, machines = World(seed=1), list[object]()
    world.trusts_one_machine = False

    def spoilt(_work: Fuzz) -> Outcome | None:
        machines.append(current_machine())
        is_on_the_sick_one = is_sick and len(machines) > 2 and machines[-1] is machines[0]
        return DEAF if len(machines) == 1 or is_on_the_sick_one else None

    async def story() -> list[Job]:
        world.workers += map(world.new_worker, "abcd")
        await world.start(coordinators=1, workers=0)
        jobs = await _start(world, range(1))
        await world.until(lambda: len(machines) > 1, within_s=60)
        await asyncio.sleep(1)
        world.coordinators[0].machine.is_dead = True
        world.coordinators = [world.new_coordinator()]
        return await _ended(world, jobs, within_s=100)

    _spoil(monkeypatch, spoilt)
    assert [job.state for job in world.run(story())] == ["done" if is_sick else "failed"]

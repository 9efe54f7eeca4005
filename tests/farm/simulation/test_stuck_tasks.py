"""Two machines that keep calling, and never end a task, hold no search for 30 s."""

import asyncio
from collections import Counter
from collections.abc import Callable
from itertools import pairwise

import pytest

from bench.farm.standin import StandinPerformer
from tests.farm.simulation.clock import Machine, current_machine
from tests.farm.simulation.schedule import check_answer, check_starts
from tests.farm.simulation.test_faulty_machines import MACHINES, _machine_at_work, _search
from tests.farm.simulation.test_faulty_workers import CAUSE, TRACE
from tests.farm.simulation.world import World
from winnow.farm.messages import Assemble, Audit, Outcome, Replay, Survey, Task, Work
from winnow.farm.worker.node import Permit
from winnow.replay.attempt import Subsequence

# Which tasks hang, and whether they first start their replay.
HANGS: dict[str, tuple[Callable[[Work], bool], bool]] = {
    "every task": (lambda _: True, False),
    "surveys": (lambda work: isinstance(work, Survey), False),
    "loading": (lambda work: isinstance(work, Replay), False),
    "replays": (lambda work: isinstance(work, Replay), True),
    "a certificate's replays": (lambda work: isinstance(work, Replay) and work.in_batch, True),
    "checks": (lambda work: isinstance(work, Audit), False),
    "making the result": (lambda work: isinstance(work, Assemble), False),
}


@pytest.mark.parametrize("cores", [1, 4])
@pytest.mark.parametrize("what", HANGS)
def test_two_machines_on_which_tasks_hang_hold_no_search_for_30_s(
    what: str, cores: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    world, honest, sick = World(seed=1), StandinPerformer.perform, set[str]()
    hangs, starts_first = HANGS[what]

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if hangs(task.work) and len(sick | {_machine_at_work(world)}) <= 2:
            sick.add(_machine_at_work(world))
            if starts_first:
                await permit()
            await asyncio.sleep(500)
        return await honest(self, task, permit)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    job = _search(world, cores)
    check_answer(world, job, CAUSE)
    check_starts(world, job)
    starts_s = [each.at_s for each in world.sightings if each.event == "start"]
    assert len(sick) == 2 and world.now_s < 90
    assert max(later - each for each, later in pairwise([3, *starts_s, world.now_s])) <= 30


@pytest.mark.parametrize("seed", range(1, 5))
def test_three_in_five_of_all_the_replays_that_a_certificate_began_have_hit(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    world, honest, sick = World(seed), StandinPerformer.perform, set[str]()
    hung = Counter[Subsequence]()

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        work, machine = task.work, _machine_at_work(world)
        if isinstance(work, Replay) and work.in_batch and len(sick | {machine}) <= 2:
            sick.add(machine)
            await permit()
            hung[work.subsequence] += 1
            await asyncio.sleep(500)
        return await honest(self, task, permit)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    check_answer(world, _search(world, cores=4), CAUSE)
    assert len(sick) == 2 and 5 / (5 + max(hung.values())) >= 3 / 5


@pytest.mark.parametrize("seed", range(1, 5))
def test_the_next_coordinator_gives_no_replay_to_a_machine_on_which_one_was_stopped(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    world, honest, sick = World(seed), StandinPerformer.perform, set[str]()
    stopped, hung_again = set[str](), list[str]()

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        work, machine = task.work, _machine_at_work(world)
        if isinstance(work, Replay) and work.in_batch and len(sick | {machine}) <= 2:
            sick.add(machine)
            hung_again.extend({machine} & stopped)
            await permit()
            try:
                await asyncio.sleep(500)
            finally:
                stopped.add(machine)
        elif stopped:
            await asyncio.sleep(3)  # so that the search outlasts its coordinator
        return await honest(self, task, permit)

    async def story() -> str:
        world.workers += [world.new_worker(host, 4) for host in MACHINES]
        await world.start(coordinators=1, workers=0)
        job = await world.submit(TRACE, "key")
        await world.until(lambda: len(stopped) == 2, within_s=300)
        await asyncio.sleep(1)
        world.coordinators.pop().machine.is_dead = True
        await world.start(coordinators=1, workers=0)
        await world.until(lambda: not world.job(job).is_open, within_s=3000)
        return job

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    check_answer(world, world.run(story()), CAUSE)
    assert hung_again == []


@pytest.mark.parametrize("kind", [Survey, Replay, Audit, Assemble])
def test_tasks_that_are_slow_on_every_machine_are_stopped_on_two_at_most(
    kind: type, monkeypatch: pytest.MonkeyPatch
) -> None:
    world, honest, stopped_on = World(seed=1), StandinPerformer.perform, set[str]()

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        began_s = world.now_s
        try:
            await asyncio.sleep(60 * isinstance(task.work, kind))
        except asyncio.CancelledError:
            if 10 < world.now_s - began_s < 50:  # and not because another answer made it needless
                stopped_on.add(_machine_at_work(world))
            raise
        return await honest(self, task, permit)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    monkeypatch.setattr("tests.farm.simulation.test_faulty_machines.MACHINES", "abcdefghij")
    check_answer(world, _search(world, cores=1), CAUSE)
    assert len(stopped_on) <= 2


def _slow_down(
    world: World, monkeypatch: pytest.MonkeyPatch, survey_s: float, assemblies_s: list[float]
) -> list[float]:
    """Delays each survey, and the first tries at making the result. Notes when each try begins."""
    honest, delays_s, tries_s = StandinPerformer.perform, iter(assemblies_s), list[float]()

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        await asyncio.sleep(survey_s * isinstance(task.work, Survey))
        if isinstance(task.work, Assemble):
            tries_s.append(world.now_s)
            await asyncio.sleep(next(delays_s, 0))
        return await honest(self, task, permit)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    return tries_s


@pytest.mark.parametrize(("survey_s", "assembly_s"), [(0, 350), (55, 200)])
def test_a_task_that_takes_minutes_on_any_machine_is_begun_three_times_at_most(
    survey_s: float, assembly_s: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    world = World(seed=1)
    tries = _slow_down(world, monkeypatch, survey_s, assemblies_s=[assembly_s] * 3)
    check_answer(world, _search(world, cores=1), CAUSE)
    assert len(tries) == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it can freeze after any last check")
def test_a_worker_that_freezes_just_after_checking_its_permit_starts_no_replay_late(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, honest, frozen = World(seed=1), StandinPerformer.perform, list[Machine]()

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        async def permit_and_freeze() -> float:
            start_by_s = await permit()
            if not frozen and (machine := current_machine()):
                frozen.append(machine)
                machine.is_paused = True
                await asyncio.sleep(0)
            return start_by_s

        return await honest(self, task, permit_and_freeze)

    async def story() -> None:
        await world.start(coordinators=1, workers=5)
        job = await world.submit(TRACE, "key")
        await asyncio.sleep(30)
        frozen[0].resume()
        await asyncio.sleep(5)
        check_starts(world, job)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_a_hung_task_holds_no_search_for_30_s_though_its_others_are_slow(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world = World(seed=1)
    tries_s = _slow_down(world, monkeypatch, survey_s=20, assemblies_s=[500])
    _search(world, cores=1)
    assert tries_s[1] - tries_s[0] <= 30


@pytest.mark.parametrize("kind", [Survey, Replay, Audit, Assemble])
def test_a_copy_runs_beside_a_hung_task_though_no_machine_can_be_spared(
    kind: type, monkeypatch: pytest.MonkeyPatch
) -> None:
    world, honest, seen = World(seed=1), StandinPerformer.perform, list[Task]()
    hung_s: list[float] = []

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        outcome = await honest(self, task, permit)
        is_certifying = isinstance(task.work, Replay) and (task.work.in_batch or task.work.is_whole)
        if isinstance(task.work, kind) and not is_certifying and not seen:
            seen.append(task)
            began_s = world.now_s
            try:
                await asyncio.sleep(10_000)
            finally:
                hung_s.append(world.now_s - began_s)
        return outcome

    async def story() -> str:
        await world.start(coordinators=1, workers=3)
        job = await world.submit(TRACE, "key")
        await world.until(lambda: not world.job(job).is_open, within_s=300)
        return job

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    job = world.run(story())
    check_answer(world, job, CAUSE)
    check_starts(world, job)
    assert hung_s[0] < 35


def test_a_task_that_is_slow_on_every_machine_is_not_held_up_by_its_copies(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The first try is answered first, and its copies, which would take longer, are stopped."""
    world = World(seed=1)
    tries_s = _slow_down(world, monkeypatch, survey_s=20, assemblies_s=[55, 500, 500])
    check_answer(world, _search(world, cores=1), CAUSE)
    assert len(tries_s) == 3 and world.now_s - tries_s[-1] < 200

"""Machines with an agent each: what they send, where jobs run, and what a wide controller gets."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from bench.farm import fairness, standin
from bench.farm.standin import TARGET, TOPOLOGY, Planted, StandinPerformer, plan_for_ever
from tests.farm.simulation.schedule import check_answer, check_starts, run_leased_schedule
from tests.farm.simulation.test_faulty_workers import CAUSE, TRACE, _history
from tests.farm.simulation.world import World
from tests.farm.storage.access.memory import MemoryBus
from tests.minimize.planted import Bug
from winnow.farm.messages import Audit, Fuzz, Outcome, Replay, Task, machine_of
from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.worker.node import Permit, Worker
from winnow.minimize.search import Search
from winnow.trace.outcome import OutcomeTally, Reason


async def _start(world: World, machines: int, cores: int) -> None:
    world.workers += [world.new_worker(f"host{number}", cores) for number in range(machines)]
    await world.start(coordinators=3, workers=0)


async def _submit(world: World, name: str, cores: int = 1) -> str:
    planted, target = Planted(Bug(20, (CAUSE,)), 2.0), replace(TARGET, cores=cores)
    return await world.submit(standin.standin_trace(planted, name, name, target=target), name)


def _note_tasks(monkeypatch: pytest.MonkeyPatch) -> list[Task]:
    tasks, perform = list[Task](), StandinPerformer.perform

    async def noted(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        tasks.append(task)
        return await perform(self, task, permit)

    monkeypatch.setattr(StandinPerformer, "perform", noted)
    return tasks


def _replays_at_once(world: World, job: str, last_s: float) -> float:
    return fairness.time_within(world.spans()[job], world.now_s - last_s, world.now_s) / last_s


def test_an_idle_machine_sends_one_message_a_second_for_all_its_workers(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, publish, sent = World(seed=1), MemoryBus.publish, Counter[str]()

    async def counted(self: MemoryBus, subject: str, data: bytes) -> None:
        sent[subject.rpartition(".")[2]] += 1
        await publish(self, subject, data)

    async def story() -> None:
        await _start(world, machines=1, cores=32)
        sent.clear()
        await asyncio.sleep(10)
        assert 9 <= sent["host0"] <= 11
        for node in world.coordinators:
            assert node.coordinator and node.coordinator.dispatcher.scheduler.count_by_name() == 32

    monkeypatch.setattr(MemoryBus, "publish", counted)
    world.run(story())


def test_searches_get_equal_shares_on_a_few_machines_each_and_few_logs_are_checked(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(Search, "plan", plan_for_ever)
    world, tasks = World(seed=1), _note_tasks(monkeypatch)

    async def story() -> None:
        await _start(world, machines=20, cores=6)
        jobs = await asyncio.gather(*(_submit(world, f"job{number}") for number in range(12)))
        await asyncio.sleep(15)
        tasks.clear()
        await asyncio.sleep(25)
        machines = [{row.machine for row in _history(world, job).attempts} for job in jobs]
        assert sum(map(len, machines)) <= 10 * len(jobs)
        for job in jobs:
            assert _replays_at_once(world, job, 25) == pytest.approx(10, rel=0.2)
        kinds = Counter(type(task.work) for task in tasks)
        assert 0 < kinds[Audit] < 0.15 * kinds[Replay]

    world.run(story())


def test_a_lone_search_is_lent_the_idle_workers_of_every_machine(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(Search, "plan", plan_for_ever)
    world = World(seed=1)

    async def story() -> None:
        await _start(world, machines=8, cores=6)
        await _submit(world, "alone")
        await world.until(lambda: len({it.worker for it in world.sightings}) == 48, within_s=2)

    world.run(story())


def test_a_search_whose_machines_all_die_goes_on_elsewhere_within_10_s() -> None:
    world = World(seed=1)

    async def story() -> None:
        await _start(world, machines=16, cores=8)
        job = await world.submit(TRACE, "key")
        await world.until(lambda: world.sightings, within_s=5)
        await asyncio.sleep(0.5)
        leased = {row.machine for row in _history(world, job).attempts}
        for number, node in enumerate(world.workers):
            node.machine.is_dead = f"host{number}" in leased
        seen = len(world.sightings)
        await world.until(lambda: world.sightings[seen:], within_s=10)
        await world.until(lambda: not world.job(job).is_open, within_s=300)
        check_answer(world, job, CAUSE)
        check_starts(world, job)

    world.run(story())


def test_a_controller_that_asks_for_cores_gets_them_on_one_machine_out_of_its_own_share(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(Search, "plan", plan_for_ever)
    world, tasks = World(seed=1), _note_tasks(monkeypatch)

    async def story() -> None:
        await _start(world, machines=6, cores=8)
        narrow = await _submit(world, "narrow")
        await asyncio.sleep(5)
        wide = await _submit(world, "wide", cores=3)
        await asyncio.sleep(60)
        assert _replays_at_once(world, narrow, 45) == pytest.approx(24, rel=0.2)
        assert 3 * _replays_at_once(world, wide, 45) == pytest.approx(24, rel=0.2)
        workers = {row.number: row.worker for row in _history(world, wide).attempts}
        for task in tasks[:-48]:
            if task.job == wide and isinstance(task.work, Replay):
                crew = {str(workers[task.work.number]), *task.helpers}
                assert (len(crew), len({*map(machine_of, crew)})) == (3, 1)

    world.run(story())


@pytest.mark.parametrize(("cores", "helpers"), [(2, [1, 1]), (16, [3])])
def test_campaigns_get_the_cores_that_they_ask_for_or_all_of_a_smaller_machine(
    monkeypatch: pytest.MonkeyPatch, cores: int, helpers: list[int]
) -> None:
    world, tasks = World(seed=1), _note_tasks(monkeypatch)
    world.campaign_s = 100

    async def story() -> None:
        await _start(world, machines=1, cores=4)
        plan = CampaignPlan(replace(TARGET, cores=cores), TOPOLOGY)
        await world.ask(lambda each: each.frontend.start_campaign(plan, range(9), 100, "key", "me"))
        await asyncio.sleep(20)

    world.run(story())
    assert [len(task.helpers) for task in tasks if isinstance(task.work, Fuzz)] == helpers


@pytest.mark.parametrize("seed", range(6))
def test_the_promises_hold_while_machines_of_several_workers_fail(seed: int) -> None:
    assert run_leased_schedule(seed).replays


def test_one_workers_unreadable_calls_do_not_silence_the_others_of_its_machine(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, serve = World(seed=1), Worker.serve

    async def serve_with_a_flaw(worker: Worker, performer: StandinPerformer) -> None:
        if "-0." in worker.session:
            performer.runs_so_far = OutcomeTally({Reason.HANG: -1})
        await serve(worker, performer)

    async def story() -> None:
        await _start(world, machines=1, cores=4)
        for node in world.coordinators:
            assert node.coordinator and node.coordinator.dispatcher.scheduler.count_by_name() == 3

    monkeypatch.setattr(Worker, "serve", serve_with_a_flaw)
    world.run(story())


@pytest.mark.parametrize("workers", [2, 4])
def test_the_clean_run_of_a_controller_that_asks_for_cores_is_checked_at_once(workers: int) -> None:
    world = World(seed=1)

    async def story() -> None:
        await _start(world, machines=3, cores=workers)
        plan = CampaignPlan(replace(TARGET, cores=3), TOPOLOGY)
        (job,) = await world.ask(
            lambda it: it.frontend.start_campaign(plan, range(1), 9, "k", "me")
        )
        await world.until(lambda: world.job(job).state == "done", within_s=world.campaign_s + 2)

    world.run(story())

"""Coordinators that each run as several processes, in simulated time."""

import asyncio
import time

import pytest

from bench.farm.standin import plan_for_ever
from tests.farm.simulation.schedule import check_starts
from tests.farm.simulation.test_leases import _start, _submit
from tests.farm.simulation.test_sharing import _start_night, _submit_endless
from tests.farm.simulation.world import Node, World
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.frontend.api.reading import view_of
from winnow.minimize.search import Search

MACHINES, CORES = 8, 4


def _of(node: Node) -> Coordinator:
    assert node.coordinator is not None
    return node.coordinator


async def _start_families(world: World) -> tuple[list[Node], list[Node]]:
    await _start(world, MACHINES, CORES)
    return await _add_further_processes(world)


async def _add_further_processes(world: World) -> tuple[list[Node], list[Node]]:
    """Gives the first processes, which serve the clients, and the further ones."""
    for_clients, for_jobs = [*world.coordinators], list[Node]()
    for head in 2 * for_clients:
        for_jobs.append(node := world.new_coordinator())
        world.coordinators.append(node)
        _of(node).family.head = _of(head).session
    await asyncio.sleep(6)
    return for_clients, for_jobs


def test_processes_that_serve_clients_hold_no_job_and_no_worker_and_users_see_three() -> None:
    world = World(seed=1)

    async def story() -> None:
        for_clients, for_jobs = await _start_families(world)
        assert not any(_of(node).dispatcher.workers for node in for_clients)
        jobs = [await _submit(world, f"failure{number}") for number in range(8)]
        await asyncio.sleep(3)
        assert {world.job(job).owner for job in jobs} <= {_of(node).session for node in for_jobs}
        view = view_of(_of(for_clients[-1]))
        assert {*view.coordinators} == {_of(node).session for node in for_clients}
        assert view.shares and {it.coordinator for it in view.shares} <= {*view.coordinators}
        await world.until(lambda: all(world.job(job).state == "done" for job in jobs), 300)

    world.run(story())


def test_the_metrics_of_the_three_coordinators_add_up_to_all_of_the_workers_time() -> None:
    world = World(seed=1)

    def counted_s(nodes: list[Node]) -> float:
        counts = (_of(node).family.added_up(_of(node).counts()) for node in nodes)
        return sum(sum(each.worker_s.values()) for each in counts)

    async def story() -> None:
        for_clients, _ = await _start_families(world)
        before_s = counted_s(for_clients)
        await asyncio.sleep(30)
        spent_s = counted_s(for_clients) - before_s
        assert spent_s == pytest.approx(30 * MACHINES * CORES, rel=0.1)

    world.run(story())


@pytest.mark.parametrize("lost", [1, 6])
def test_jobs_resume_within_30_s_after_some_or_all_processes_for_jobs_are_lost(
    lost: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Search, "plan", plan_for_ever)
    world = World(seed=1)

    async def story() -> None:
        _, for_jobs = await _start_families(world)
        jobs = await _submit_endless(world, 8, "ours")
        await asyncio.sleep(10)
        for_jobs.sort(key=lambda node: _of(node).session != world.job(jobs[0]).owner)
        for node in for_jobs[:lost]:
            node.machine.is_dead = True
        lost_s = world.now_s
        await world.until(lambda: all(max(world.spans()[job])[0] > lost_s + 1 for job in jobs), 30)
        for job in jobs:
            check_starts(world, job)

    world.run(story())


@pytest.mark.parametrize("night_comes_first", [False, True])
def test_a_night_keeps_every_worker_busy_through_the_processes_for_jobs(
    night_comes_first: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    world = World(seed=1)
    monkeypatch.setattr(time, "time", lambda: world.now_s)

    async def story() -> None:
        await _start(world, MACHINES, CORES)
        if night_comes_first:
            await _start_night(world, "ours")
            await asyncio.sleep(20)
        _, for_jobs = await _add_further_processes(world)
        if not night_comes_first:
            await _start_night(world, "ours")

        def count_busy() -> int:
            workers = (it for node in for_jobs for it in _of(node).dispatcher.workers.values())
            return sum(worker.assignment is not None for worker in workers)

        await world.until(lambda: count_busy() == MACHINES * CORES, 20 + 130 * night_comes_first)

    world.run(story())

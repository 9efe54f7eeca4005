"""A search that has given up its place carries on, and keeps what it has certified."""

import asyncio

import pytest

from bench.farm.standin import Planted, StandinPerformer, standin_trace
from tests.farm.simulation.flood import Kind, planted_as, submit_planted
from tests.farm.simulation.schedule import check_answer, check_records
from tests.farm.simulation.world import World
from tests.farm.storage.access.memory import MemoryStorage
from tests.minimize.planted import Bug
from winnow.farm.messages import Assemble, Outcome, Task
from winnow.farm.model.jobs import Job
from winnow.farm.records import history
from winnow.farm.scheduling import admission
from winnow.farm.scheduling.backlog import Backlog
from winnow.farm.worker.node import Permit

EASY = Planted(Bug(20, (frozenset([4, 10]),)), replay_s=1.0)


async def _find(world: World, planted: Planted, key: str) -> str:
    trace = standin_trace(planted, "one look", key)
    receipt = await world.ask(
        lambda each: each.frontend.submit(trace, key, True, "test", may_be_duplicate=True)
    )
    assert receipt.job is not None
    return receipt.job


def _hard(world: World) -> Planted:
    """Its search takes some 550 replays, and reports results along the way."""
    return Planted(Bug(600, (frozenset(world.chance.sample(range(600), 40)),)), replay_s=2.0)


def test_a_search_with_an_early_result_carries_on_after_it_was_set_aside(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The farm has room for three jobs, so the fourth waits."""
    monkeypatch.setattr(admission, "LEAST_ACTIVE", admission.FIRST_FEW)
    monkeypatch.setattr(Backlog, "maybe_new", lambda *_: [])
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators=3, workers=8)
        planted = [_hard(world) for _ in range(4)]
        jobs = {await submit_planted(world, each): each for each in planted}

        def set_aside_with_a_result() -> list[Job]:
            return [it for it in map(world.job, jobs) if it.result and it.set_aside and it.is_open]

        await world.until(set_aside_with_a_result, within_s=900)
        aside = set_aside_with_a_result()[0]
        await world.until(lambda: not world.job(aside.job).is_open, within_s=900)
        job = world.job(aside.job)
        assert job.replays > aside.replays + 20 and job.tenure < 20
        check_answer(world, job.job, jobs[job.job].bug.causes[0])
        check_records(world, job.job)

    world.run(story())


def test_a_search_that_is_set_aside_while_its_result_is_assembled_gets_that_result(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """A slow search of a known bug is given up just as it has certified its own result."""
    world, quick = World(seed=1), StandinPerformer.perform
    assembling: set[str] = set()

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if isinstance(task.work, Assemble):
            assembling.add(task.job)
            await asyncio.sleep(3)
        return await quick(self, task, permit)

    def is_not_worth_more(_: Backlog, job: Job) -> bool:
        return job.needs_no_search and job.job in assembling and len(assembling) > 1

    async def story() -> None:
        await world.start(coordinators=3, workers=4)
        known = await _find(world, planted_as(Kind(), world.chance, replay_s=1.0), "known")
        await world.until(lambda: not world.job(known).is_open, within_s=300)
        slow = planted_as(Kind(inputs=4), world.chance, replay_s=6.0)  # so it is no match
        job = await _find(world, slow, "slow")
        await world.until(lambda: not world.job(job).is_open, within_s=600)
        assert job in assembling
        check_answer(world, job, slow.bug.causes[0])

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    monkeypatch.setattr(Backlog, "is_not_worth_more", is_not_worth_more)
    world.run(story())


def test_a_job_whose_history_cannot_be_decoded_fails_with_a_reason_and_is_left_alone() -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators=3, workers=4)
        job = await submit_planted(world, EASY)
        await world.until(lambda: world.sightings, within_s=30)
        (owner,) = (it for it in world.coordinators if it.machine.name == world.job(job).owner)
        owner.machine.is_dead = True
        await asyncio.sleep(1)
        log = history.log_name(job)
        version = world.contents.logs[log][-1].version
        await MemoryStorage(world.contents).ledger.append(log, [b"of another format"], version)
        await asyncio.sleep(120)
        ended = world.job(job)
        assert (ended.state, ended.tenure, ended.owner) == ("failed", 2, None)
        assert ended.reason.startswith("its log cannot be taken up again")

    world.run(story())

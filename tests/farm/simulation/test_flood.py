"""A rare bug behind its look-alikes, with real searches, in simulated time."""

import asyncio

import pytest
from msgspec.structs import replace

from bench.farm.fairness import time_within
from bench.farm.standin import Planted, hungry_trace, standin_trace
from tests.farm.simulation.flood import Kind, planted_as, submit_planted
from tests.farm.simulation.schedule import check_answer, check_records, check_starts
from tests.farm.simulation.world import World
from winnow.farm.coordinator import tenure
from winnow.farm.model.jobs import Job
from winnow.farm.scheduling import admission
from winnow.farm.scheduling.backlog import TRIES_IN_FRONT

NEEDS_MORE = Kind(("same-thing-changing", "takeover", "replica-restart"), inputs=5)
NEEDS_LESS = Kind((), inputs=2)
UNLIKE = Kind(("report-lost",), inputs=2)


@pytest.fixture(autouse=True)
def _little_room(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(admission, "LEAST_ACTIVE", 8)


async def _submit(world: World, kind: Kind, count: int = 1) -> dict[str, Planted]:
    planted = [planted_as(kind, world.chance, replay_s=1.0, load_s=0.5) for _ in range(count)]
    return {await submit_planted(world, each): each for each in planted}


def _open(world: World, jobs: dict[str, Planted]) -> int:
    return sum(world.job(job).is_open for job in jobs)


def _check_promises(world: World, jobs: dict[str, Planted]) -> None:
    for job, planted in jobs.items():
        check_records(world, job)
        check_starts(world, job)
        check_answer(world, job, planted.bug.causes[0])


def test_rare_bugs_overtake_the_duplicates_which_all_finish_in_the_end() -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators=3, workers=12)
        flood = await _submit(world, Kind(), 80)
        rare: dict[str, Planted] = {}
        for kind in (NEEDS_MORE, NEEDS_LESS, UNLIKE):
            rare |= await _submit(world, kind)
            flood |= await _submit(world, Kind(), 5)
        await world.until(lambda: not _open(world, rare), within_s=600)
        assert _open(world, flood) > len(flood) / 2
        assert [world.job(job).lane for job in rare] == ["front"] * 3
        await world.until(lambda: not _open(world, flood), within_s=600)
        _check_promises(world, flood | rare)

    world.run(story())


def test_a_bug_with_other_looks_gets_workers_for_its_guesses_behind_a_flood() -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators=3, workers=60)
        await _submit(world, Kind(), 150)
        job = await world.submit(hungry_trace(2.0, "other", world.chance), "key")
        await asyncio.sleep(15)
        assert time_within(world.spans()[job], world.now_s - 8, world.now_s) / 8 > 20

    world.run(story())


def test_a_farm_with_room_moves_nothing_up() -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators=3, workers=12)
        for _ in range(2):
            jobs = await _submit(world, Kind(), admission.LEAST_ACTIVE)
            await world.until(lambda: not _open(world, jobs), within_s=300)  # noqa: B023
        assert all(world.job(job).diagnosis and world.job(job).lane == "ordinary" for job in jobs)

    world.run(story())


@pytest.mark.parametrize("fault", ["killed", "paused"])
def test_found_failures_keep_the_promises_when_a_coordinator_is_lost(fault: str) -> None:
    world = World(seed=1)

    async def find() -> tuple[str, Planted]:
        planted = planted_as(Kind(), world.chance, replay_s=1.0, load_s=0.5)
        key = f"{world.chance.getrandbits(64):x}"
        trace = standin_trace(planted, "flood", key)
        receipt = await world.ask(
            lambda each: each.frontend.submit(trace, key, True, "test", may_be_duplicate=True)
        )
        return receipt.job or "", planted

    async def story() -> None:
        await world.start(coordinators=3, workers=12)
        jobs = dict([await find() for _ in range(200)])

        def being_sampled() -> list[Job]:
            return [job for job in map(world.job, jobs) if job.owner and job.lane == "sample"]

        await world.until(being_sampled, within_s=300)
        interrupted = being_sampled()[0]
        (owner,) = (each for each in world.coordinators if each.machine.name == interrupted.owner)
        owner.machine.is_dead, owner.machine.is_paused = fault == "killed", fault == "paused"
        await world.until(lambda: world.job(interrupted.job).tenure > interrupted.tenure, 60)
        owner.machine.resume()
        await world.until(lambda: not _open(world, jobs), within_s=600)
        duplicates = [job for job in map(world.job, jobs) if job.state == "duplicate"]
        assert len(duplicates) > 180
        for job in duplicates:
            check_records(world, job.job)
            assert job.result is None and world.job(job.duplicate_of or "").state == "done"
            del jobs[job.job]
        _check_promises(world, jobs)

    world.run(story())


def test_endless_searches_do_not_keep_a_look_alike_out(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(tenure, "REPLAYS_IN_A_TURN", 60)
    monkeypatch.setattr(tenure, "LEAST_TURN_S", 0)
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators=3, workers=12)
        count = admission.LEAST_ACTIVE + TRIES_IN_FRONT
        traces = [hungry_trace(1.0, "flood", world.chance) for _ in range(count)]
        endless = [await world.submit(trace, f"key{at}") for at, trace in enumerate(traces)]
        await asyncio.sleep(5)
        # With a first guess, it would not look like the others, and would go to the front.
        planted = planted_as(Kind(), world.chance, replay_s=1.0, load_s=0.5)
        easy = {await submit_planted(world, replace(planted, first_guess=None)): planted}
        await world.until(lambda: not _open(world, easy), within_s=120)
        aside = [job for job in map(world.job, endless) if job.set_aside]
        assert aside and all(job.is_open for job in aside)
        await world.until(
            lambda: all(world.job(job.job).replays > job.replays for job in aside), 120
        )
        for job in endless:
            check_records(world, job)
            check_starts(world, job)

    world.run(story())

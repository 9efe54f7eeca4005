"""A night and its duplicates, with real coordinators, searches and probes, in simulated time."""

import asyncio
import time

import pytest

from bench.farm.standin import TARGET, TOPOLOGY, standin_trace
from tests.farm.simulation.flood import Kind, planted_as
from tests.farm.simulation.schedule import check_answer, check_records, check_starts
from tests.farm.simulation.test_flood import NEEDS_LESS, NEEDS_MORE, UNLIKE
from tests.farm.simulation.world import World
from winnow.farm.api.shapes import NightReport, NightRequest
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.jobs import Job
from winnow.night.book import Book, unpack


@pytest.fixture
def world(monkeypatch: pytest.MonkeyPatch) -> World:
    world = World(seed=1)
    monkeypatch.setattr(time, "time", lambda: world.now_s)
    return world


async def _start_night(world: World, seconds: float, key: str = "monday") -> str:
    request = NightRequest(TARGET, {"large": TOPOLOGY, "small": TOPOLOGY}, seconds, seed=1)
    return (await world.ask(lambda each: each.nights.start(request, key, "test", world.now_s))).job


def _jobs(world: World, kind: str) -> list[Job]:
    ids = (log.removeprefix("job.") for log in world.contents.logs if log.startswith("job."))
    return [job for job in map(world.job, ids) if job.kind == kind]


async def _report(world: World, night: str) -> NightReport:
    async def ask(coordinator: Coordinator) -> NightReport:
        await coordinator.triage.refresh()
        return await coordinator.nights.report(world.job(night))

    return await world.ask(ask)


async def _find(world: World, kind: Kind) -> tuple[str, frozenset[int]]:
    """As if the latest campaign had. Gives the job, and its true cause."""
    planted = planted_as(kind, world.chance, replay_s=1.0, load_s=0.5)
    trace = standin_trace(planted, "flood", f"{world.chance.getrandbits(64):x}")

    async def hand_in(coordinator: Coordinator) -> str:
        blob = await coordinator.storage.blobs.put(trace)
        receipt = await coordinator.frontend.take_finding(_jobs(world, "campaign")[-1].job, blob)
        return receipt.job or ""

    return await world.ask(hand_in), planted.bug.causes[0]


def test_a_run_that_was_made_again_after_a_crash_is_one_failing_run(world: World) -> None:
    """Its first trace was saved and its answer lost. Both traces are kept, and both are listed."""

    async def story() -> None:
        await world.start(coordinators=1, workers=3)
        request = NightRequest(TARGET, {"large": TOPOLOGY}, 600, seed=1, count=1)
        night = await world.ask(lambda each: each.nights.start(request, "key", "me", world.now_s))
        await world.until(lambda: bool(_jobs(world, "campaign")), within_s=60)
        for _ in range(2):
            await _find(world, UNLIKE)
        await world.until(lambda: not world.job(night.job).is_open, within_s=700)
        report = await _report(world, night.job)
        assert (report.coverage.runs, report.failing_runs) == (1, 1)
        assert sum(times for _, times in report.bugs) == 2

    world.run(story())


def test_a_night_keeps_every_worker_busy_to_its_end_though_its_coordinators_are_lost(
    world: World,
) -> None:
    async def story() -> None:
        await world.start(coordinators=3, workers=10)
        night, began_s = await _start_night(world, 600), world.now_s
        for _ in range(3):
            await asyncio.sleep(120)
            world.coordinators.pop(0).machine.is_dead = True
            world.coordinators.append(world.new_coordinator())
        await world.until(lambda: not world.job(night).is_open, within_s=260)
        assert world.job(night).state == "done" and world.now_s - began_s > 530
        coverage = (await _report(world, night)).coverage
        assert coverage.fuzzing_s > 0.75 * 10 * 540
        booked = world.job(night).night
        assert booked and booked.faults == sum(coverage.faults.values()) > 0
        # A stand-in makes one run in each shift, so no lesson was lost or counted twice.
        ended = [job for job in _jobs(world, "campaign") if job.state == "done"]
        assert coverage.runs == len(ended) == coverage.situations
        await asyncio.sleep(5)
        assert not any(job.is_open for job in _jobs(world, "campaign"))

        assert await _start_night(world, 600) == night
        later = world.job(await _start_night(world, 600, "tuesday")).night
        assert later is not None
        book = unpack(await world.ask(lambda each: each.storage.blobs.get(later.book)), Book)
        assert (len(book.knowledge.situations), book.reached) == (coverage.situations, {})

    world.run(story())


def test_a_flood_ends_as_duplicates_and_each_rare_bug_in_it_gets_its_own_result(
    world: World,
) -> None:
    async def story() -> None:
        await world.start(coordinators=3, workers=12)
        night = await _start_night(world, 3600)
        await asyncio.sleep(5)
        flood = dict([await _find(world, Kind()) for _ in range(60)])
        rare = dict([await _find(world, kind) for kind in (NEEDS_MORE, UNLIKE)])
        await world.until(lambda: not any(world.job(job).is_open for job in flood | rare), 900)
        rare |= dict([await _find(world, NEEDS_LESS)])
        await world.until(lambda: not any(world.job(job).is_open for job in rare), 900)
        for job, cause in rare.items():
            check_answer(world, job, cause)
        for job in flood | rare:
            check_records(world, job)
            check_starts(world, job)
        duplicates = [job for job in map(world.job, flood) if job.state == "duplicate"]
        assert len(duplicates) >= 57
        assert all(job.result is None and job.trace for job in duplicates)
        assert all(job.duplicate_of in flood for job in duplicates)
        assert sum(job.replays for job in duplicates) <= 5 * len(duplicates)

        await asyncio.sleep(30)
        report = await _report(world, night)
        assert report.coverage.failures["duplicate"] == len(duplicates)
        assert sum(times for _, times in report.bugs) == 63
        assert report.job.night is not None
        blob = report.job.night.book
        book = unpack(await world.ask(lambda each: each.storage.blobs.get(blob)), Book)
        shares = sorted(trigger.share_let_through for trigger in book.triggers)
        assert len(shares) == 4 and shares[0] < 0.01 < 0.2 < shares[1]

    world.run(story())


def test_a_night_with_no_workers_fails_and_the_same_key_then_starts_another(world: World) -> None:
    async def story() -> None:
        await world.start(coordinators=3, workers=0)
        night = await _start_night(world, 60)
        await world.until(lambda: not world.job(night).is_open, within_s=90)
        assert world.job(night).state == "failed"
        assert await _start_night(world, 60) != night

    world.run(story())

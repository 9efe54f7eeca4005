"""A night and its duplicates, with real coordinators and searches, in simulated time."""

import asyncio
import time

import pytest

from bench.farm.standin import TARGET, TOPOLOGY, standin_trace
from tests.farm.simulation.flood import Kind, planted_as
from tests.farm.simulation.schedule import check_answer, check_records, check_starts
from tests.farm.simulation.test_flood import NEEDS_LESS, NEEDS_MORE, UNLIKE
from tests.farm.simulation.world import World
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.intake.shapes import NightReport, NightRequest
from winnow.farm.model.jobs import CampaignPlan, Job
from winnow.farm.records import night_log
from winnow.farm.records.night_log import EndedShift
from winnow.farm.records.run_tally import tally_since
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


def _shifts(world: World, night: str) -> list[EndedShift]:
    """The shifts of a night that have ended, straight from the ledger."""
    appends = world.contents.logs.get(f"night.{night}", [])
    entries = (night_log.decoder.decode(entry) for each in appends for entry in each.entries)
    reports = {each.key: each for each in entries if isinstance(each, night_log.Worked)}
    return [shift for report in reports.values() for shift in report.ended]


def _latest_fuzzing(world: World) -> str:
    return (_jobs(world, "campaign") or _jobs(world, "night"))[-1].job


async def _report(world: World, night: str) -> NightReport:
    async def ask(coordinator: Coordinator) -> NightReport:
        await coordinator.triage.refresh()
        return await coordinator.nights.report(world.job(night))

    return await world.ask(ask)


async def _find(world: World, kind: Kind, replay_s: float = 1.0) -> tuple[str, frozenset[int]]:
    """As if the latest campaign or night had. Gives the job, and its true cause."""
    planted = planted_as(kind, world.chance, replay_s=replay_s, load_s=0.5)
    trace = standin_trace(planted, "flood", f"{world.chance.getrandbits(64):x}")

    async def hand_in(coordinator: Coordinator) -> str:
        blob = await coordinator.storage.blobs.put(trace)
        receipt = await coordinator.frontend.take_finding(_latest_fuzzing(world), blob)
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


async def _tally(world: World) -> tuple[int, int]:
    """Clean and failing runs, as `winnow bugs` counts them."""

    async def ask(coordinator: Coordinator) -> tuple[int, int]:
        await coordinator.catalog.refresh()
        tally = tally_since(coordinator.catalog, 0.0)
        return tally.clean, tally.failing

    return await world.ask(ask)


def test_a_campaign_that_failed_and_was_then_made_again_cleanly_is_not_clean(world: World) -> None:
    async def story() -> None:
        await world.start(coordinators=1, workers=3)
        plan = CampaignPlan(TARGET, TOPOLOGY)
        await world.ask(lambda each: each.frontend.start_campaign(plan, range(2), 10, "key", "me"))
        await _find(world, UNLIKE)
        await world.until(lambda: all(job.state == "done" for job in _jobs(world, "campaign")), 600)
        assert await _tally(world) == (1, 1)

    world.run(story())


def test_a_failure_whose_report_was_lost_takes_nothing_from_a_nights_clean_runs(
    world: World,
) -> None:
    async def story() -> None:
        await world.start(coordinators=1, workers=3)
        night = await _start_night(world, 300)
        await world.until(lambda: world.job(night).state == "running", within_s=60)
        for _ in range(2):
            await _find(world, UNLIKE)
        await world.until(lambda: not world.job(night).is_open, within_s=400)
        # A stand-in makes one run in each shift, and that run is clean.
        clean = len(_shifts(world, night))
        assert clean > 2 and await _tally(world) == (clean, 2)
        report = await _report(world, night)
        assert (report.clean_runs, report.failing_runs) == (clean, 2)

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
        assert coverage.runs == len(_shifts(world, night)) == coverage.situations
        await asyncio.sleep(5)
        assert not _jobs(world, "campaign"), "the night is its only job"
        dispatchers = [it.coordinator.dispatcher for it in world.coordinators if it.coordinator]
        assert not any(worker.assignment for it in dispatchers for worker in it.workers.values())

        assert await _start_night(world, 600) == night
        later = world.job(await _start_night(world, 600, "tuesday")).night
        assert later is not None
        book = unpack(await world.ask(lambda each: each.storage.blobs.get(later.book)), Book)
        assert not (book.total.runs or book.total.knowledge.situations)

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
        again, _ = await _find(world, NEEDS_MORE)
        await world.until(lambda: not any(world.job(job).is_open for job in (*rare, again)), 900)
        for job, cause in rare.items():
            check_answer(world, job, cause)
        assert world.job(again).is_a_match and world.job(again).duplicate_of == next(iter(rare))
        for job in (*flood, *rare, again):
            check_records(world, job)
            check_starts(world, job)
        matches = [job for job in map(world.job, (*flood, again)) if job.is_a_match]
        ended = (job for job in map(world.job, flood) if job.state == "duplicate")
        duplicates = [job for job in ended if job not in matches]
        # The flood costs less than three searches. Its samples end as matches, in a few replays.
        costs = sorted(job.replays for job in map(world.job, flood))
        assert len(duplicates) >= 49 and sum(costs) < 3 * costs[-1] < 120
        assert sum(world.job(job).state == "duplicate" for job in flood) >= 57
        assert all(job.result is None and job.trace for job in duplicates)
        assert all(job.duplicate_of in flood for job in duplicates)
        assert all("never examined" in job.reason and not job.replays for job in duplicates)

        await asyncio.sleep(30)
        report = await _report(world, night)
        assert report.coverage.failures["duplicate"] == len(duplicates) + len(matches)
        assert sum(times for _, times in report.bugs) == 64
        # One bug needs nothing that the flood lacks, so the unexamined may be of either.
        unsorted = [times for bug, times in report.bugs if bug.state == "unsorted"]
        assert (len(report.bugs), unsorted) == (5, [len(duplicates)])

    world.run(story())


@pytest.mark.parametrize(
    "replays_s", [(8.0, 8.0, 8.0), (0.5, 8.0, 8.0)], ids=["the first", "the second"]
)
def test_look_alikes_are_counted_under_their_bug_though_a_search_is_slow(
    world: World, replays_s: tuple[float, ...]
) -> None:
    async def story() -> None:
        await world.start(coordinators=1, workers=3)
        night, jobs = await _start_night(world, 3600), []
        await asyncio.sleep(5)
        for replay_s in replays_s:
            jobs.append((await _find(world, Kind(), replay_s))[0])
            await asyncio.sleep(1)
        await world.until(lambda: not any(world.job(job).is_open for job in jobs), 3000)
        report = await _report(world, night)
        assert [(bug.state, times) for bug, times in report.bugs] == [("new", 3)]

    world.run(story())


def test_a_night_with_no_workers_fails_and_the_same_key_then_starts_another(world: World) -> None:
    async def story() -> None:
        await world.start(coordinators=3, workers=0)
        night = await _start_night(world, 60)
        await world.until(lambda: not world.job(night).is_open, within_s=90)
        assert world.job(night).state == "failed"
        assert await _start_night(world, 60) != night

    world.run(story())

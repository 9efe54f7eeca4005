"""A night uses the farm, and says truly what it did, whatever fails. In simulated time."""

import asyncio
from contextlib import suppress

import pytest
from msgspec.structs import replace

from bench.farm.standin import TARGET, TOPOLOGY, StandinPerformer, standin_trace
from tests.farm.simulation.clock import current_machine
from tests.farm.simulation.test_flood import UNLIKE
from tests.farm.simulation.test_night import _find, _jobs, _report, _shifts, world  # noqa: F401 (a fixture)
from tests.farm.simulation.test_setbacks import PLANTED
from tests.farm.simulation.world import World
from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.intake.desk import KeyInUseError
from winnow.farm.intake.shapes import NightReport, NightRequest
from winnow.farm.messages import Failed, Fuzz, Fuzzed, Outcome, Task
from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.nights.complaints import complaints_about, remarks_on
from winnow.farm.storage.access.interface import NoSuchBlobError, UnavailableError
from winnow.farm.worker.node import Permit
from winnow.fuzz.knowledge import Knowledge
from winnow.night.book import pack
from winnow.night.counts import ShiftCounts
from winnow.trace.hashing import blob_id
from winnow.trace.outcome import CLEAN, OutcomeTally, Reason, RunOutcome

# ruff: noqa: F811

REQUEST = NightRequest(TARGET, {"only": TOPOLOGY}, 600, seed=1)


HUNG = RunOutcome(Reason.HANG, "it hung")


async def _start(world: World, request: NightRequest = REQUEST, key: str = "key") -> str:
    return (await world.ask(lambda each: each.nights.start(request, key, "cron", world.now_s))).job


async def _ended(world: World, night: str) -> NightReport:
    await world.until(lambda: not world.job(night).is_open, within_s=1000)
    return await _report(world, night)


def test_the_seventh_night_keeps_as_many_workers_busy_as_the_first(world: World) -> None:
    async def story() -> None:
        await world.start(coordinators=3, workers=30)
        for day in range(7):
            night = await _start(world, replace(REQUEST, seconds=200), f"day {day}")
            report = await _ended(world, night)
            assert report.coverage.fuzzing_s > 0.75 * 30 * 0.9 * 200, day
            assert not complaints_about(report)
            await asyncio.sleep(10)

    world.run(story())


def test_a_timed_night_that_loses_every_worker_half_way_is_not_called_clean(world: World) -> None:
    async def story() -> None:
        await world.start(coordinators=1, workers=3)
        night = await _start(world)
        await asyncio.sleep(300)
        for worker in world.workers:
            worker.machine.is_dead = True
        report = await _ended(world, night)
        assert report.clean_runs and "No worker reported any work" in complaints_about(report)[0]

    world.run(story())


def test_a_shift_whose_report_was_lost_is_counted_and_shown(world: World) -> None:
    async def story() -> None:
        await world.start(coordinators=1, workers=3)
        night = await _start(world)
        await asyncio.sleep(10)
        world.workers[0].machine.is_dead = True
        report = await _ended(world, night)
        assert report.lost_reports == 1 and "cut off" in remarks_on(report)[-1]
        assert not complaints_about(report)

    world.run(story())


def test_runs_are_counted_though_the_blobs_with_their_counts_are_lost(
    world: World, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def perform(_self: StandinPerformer, task: Task, _permit: Permit) -> Outcome:
        assert isinstance(task.work, Fuzz)
        await asyncio.sleep(task.work.seconds)
        return Fuzzed(0, lesson="0" * 64, outcomes=OutcomeTally.of([CLEAN] * 5 + [HUNG]))

    async def story() -> None:
        await world.start(coordinators=1, workers=2)
        report = await _ended(world, await _start(world, replace(REQUEST, seconds=100)))
        assert report.coverage.runs == report.clean_runs == 5 * report.unjudged_runs > 0
        assert "could not be finished" in complaints_about(report)[0]

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


@pytest.mark.parametrize("does_arrive", [True, False])
def test_a_night_waits_a_while_for_a_failing_trace_that_is_on_its_way(
    world: World, monkeypatch: pytest.MonkeyPatch, does_arrive: bool
) -> None:
    """Its shift was stopped, and has reported the failure before the farm has taken the trace."""
    honest, unreported = StandinPerformer.perform, [Knowledge(failures=1)]

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if not (isinstance(task.work, Fuzz) and unreported):
            return await honest(self, task, permit)
        counts = ShiftCounts(task.job, unreported.pop(), runs=1)
        await asyncio.sleep(task.work.seconds)
        return Fuzzed(0, lesson=await self._blobs.put(pack(counts)))

    async def story() -> None:
        await world.start(coordinators=1, workers=2)
        night = await _start(world, replace(REQUEST, seconds=100))
        await asyncio.sleep(105)
        assert world.job(night).is_open
        if does_arrive:
            await _find(world, UNLIKE)
        await world.until(lambda: not world.job(night).is_open, within_s=20)
        assert (await _report(world, night)).missing_failures == (not does_arrive)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


@pytest.mark.parametrize("arriving", [8, 5])
def test_a_night_waits_for_its_failing_traces_while_they_come_and_says_how_many_have_not(
    world: World, monkeypatch: pytest.MonkeyPatch, arriving: int
) -> None:
    honest, unreported = StandinPerformer.perform, [Knowledge(failures=8)]

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if not (isinstance(task.work, Fuzz) and unreported):
            return await honest(self, task, permit)
        counts = ShiftCounts(task.job, unreported.pop(), runs=8)
        await asyncio.sleep(task.work.seconds)
        return Fuzzed(0, lesson=await self._blobs.put(pack(counts)))

    async def story() -> None:
        await world.start(coordinators=1, workers=2)
        night = await _start(world, replace(REQUEST, seconds=100))
        await asyncio.sleep(70)
        for _ in range(arriving):
            await asyncio.sleep(30)
            assert world.job(night).is_open
            await _find(world, UNLIKE)
        await world.until(lambda: not world.job(night).is_open, within_s=60)
        verdict = world.job(night).verdict
        assert verdict is not None
        assert ("that the farm has not got" in verdict.headline) == (arriving < 8)
        assert ("The farm lacks 3 failing traces." in verdict.complaints) == (arriving < 8)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


@pytest.mark.parametrize("does_arrive", [True, False])
def test_a_night_is_not_clean_if_the_stores_had_no_room_for_its_failure(
    world: World, monkeypatch: pytest.MonkeyPatch, does_arrive: bool
) -> None:
    """Clean shifts go on reporting, since open jobs may use the stores' reserve."""

    async def refuse(_: object) -> None:
        raise UnavailableError("the stores are nearly full")

    async def story() -> None:
        await world.start(coordinators=1, workers=2)
        night = await _start(world, replace(REQUEST, seconds=100))
        await asyncio.sleep(10)
        trace = standin_trace(PLANTED, "look", "run")
        blob = await world.ask(lambda each: each.storage.blobs.put(trace))

        async def offer(node: Coordinator) -> None:
            with suppress(UnavailableError):
                await node.frontend.take_finding(night, blob)

        with monkeypatch.context() as full:
            full.setattr(MemoryStorage, "require_writable", refuse)
            await world.ask(offer)
        if does_arrive:
            await world.ask(offer)
        report = await _ended(world, night)
        assert report.clean_runs and report.missing_failures == (not does_arrive)
        assert does_arrive or "lacks 1 failing trace" in complaints_about(report)[0]

    world.run(story())


@pytest.mark.parametrize("arrives", ["nothing", "another trace", "the trace"])
def test_a_night_is_not_clean_if_the_farm_has_refused_its_failure(
    world: World, arrives: str
) -> None:
    """The stores lack the upload, as after a restore. The worker sends it again much later."""
    trace = standin_trace(PLANTED, "look", "run")

    async def story() -> None:
        await world.start(coordinators=1, workers=2)
        night = await _start(world, replace(REQUEST, seconds=100))
        await asyncio.sleep(10)

        async def offer(node: Coordinator) -> None:
            with pytest.raises(NoSuchBlobError):
                await node.frontend.take_finding(night, blob_id(trace))

        await world.ask(offer)
        if arrives != "nothing":
            data = trace if arrives == "the trace" else standin_trace(PLANTED, "look", "other")
            blob = await world.ask(lambda each: each.storage.blobs.put(data))
            await world.ask(lambda each: each.frontend.take_finding(night, blob))
        report = await _ended(world, night)
        assert report.clean_runs and report.missing_failures == (arrives != "the trace")

    world.run(story())


def test_one_worker_whose_runs_have_no_verdict_does_not_end_the_night_of_thirty(
    world: World, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each run takes a minute. On one sick machine it ends after two seconds, unjudged."""
    honest = StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if not isinstance(task.work, Fuzz):
            return await honest(self, task, permit)
        if current_machine() is world.workers[0].machine:
            await asyncio.sleep(2)
            return Fuzzed(0, outcomes=OutcomeTally.of([HUNG]))
        return await honest(self, replace(task, work=replace(task.work, seconds=60)), permit)

    async def story() -> None:
        await world.start(coordinators=3, workers=30)
        report = await _ended(world, await _start(world, replace(REQUEST, count=100)))
        assert report.clean_runs >= 58 and report.clean_runs + report.unjudged_runs == 100
        assert not any(job.state == "cancelled" for job in _jobs(world, "campaign"))

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_a_campaign_whose_failure_the_farm_holds_does_not_say_no_violation(world: World) -> None:
    """Its worker hands a failure in, and dies before it answers. The run is made again, cleanly."""
    world.campaign_s = 30

    async def story() -> None:
        await world.start(coordinators=1, workers=1)
        plan = CampaignPlan(TARGET, TOPOLOGY)
        (campaign,) = await world.ask(
            lambda each: each.frontend.start_campaign(plan, range(1), 1000, "key", "ci")
        )
        await asyncio.sleep(10)
        found, _ = await _find(world, UNLIKE)
        world.workers[0].machine.is_dead = True
        world.workers += [world.new_worker() for _ in range(3)]
        await world.until(lambda: not world.job(campaign).is_open, within_s=600)
        job = world.job(campaign)
        assert (job.found_job, job.trace) == (found, world.job(found).trace)
        assert "no violation" not in job.reason

    world.run(story())


def test_a_night_books_its_last_run_before_it_ends(
    world: World, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each night has one clean run. The ledger is up to 0.2 s away in each direction."""
    whole = StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if isinstance(task.work, Fuzz):
            task = replace(task, work=replace(task.work, seconds=world.chance.uniform(1, 2)))
        return await whole(self, task, permit)

    async def story() -> None:
        await world.start(coordinators=1, workers=3)
        world.coordinators[0].faults.max_delay_s = 0.2
        for number in range(200):
            night = await _start(world, replace(REQUEST, count=1), f"k{number}")
            assert (await _ended(world, night)).job.reason == ""

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_a_night_starts_shifts_and_ends_though_one_report_is_out_of_reach(world: World) -> None:
    async def story() -> None:
        await world.start(coordinators=1, workers=4)
        night = await _start(world)
        coordinator = world.coordinators[0].coordinator
        assert coordinator is not None
        blobs, get = coordinator.storage.blobs, coordinator.storage.blobs.get

        async def refuse_the_first_report(blob_id: str) -> bytes:
            if blob_id in [first.lesson for first in _shifts(world, night)[:1]]:
                raise UnavailableError("no store within reach has that blob")
            return await get(blob_id)

        blobs.get = refuse_the_first_report  # type: ignore[method-assign]
        assert (await _ended(world, night)).coverage.fuzzing_s > 0.7 * 4 * 540

    world.run(story())


def test_the_key_of_a_night_is_refused_for_a_night_of_another_controller(world: World) -> None:
    async def story() -> None:
        await world.start(coordinators=1, workers=0)
        first = await _start(world)
        assert await _start(world, replace(REQUEST, seconds=500)) == first
        for change in ({"target": replace(TARGET, name="another")}, {"seed": 2}, {"count": 1}):
            with pytest.raises(KeyInUseError):
                await _start(world, replace(REQUEST, **change))

    world.run(story())


@pytest.mark.parametrize("count", [1, None], ids=["counted", "timed"])
@pytest.mark.parametrize(("unfit_machines", "status"), [(1, 0), (2, 0), (4, 1)])
def test_a_build_that_does_not_start_fails_a_night_only_if_it_starts_on_no_machine(
    world: World,
    monkeypatch: pytest.MonkeyPatch,
    count: int | None,
    unfit_machines: int,
    status: int,
) -> None:
    honest = StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        unfit = [each.machine for each in world.workers[:unfit_machines]]
        if isinstance(task.work, Fuzz) and current_machine() in unfit:
            await asyncio.sleep(1)
            trace = blob_id(b"its trace") if task.work.keeps_failed_start else None
            return Failed("it kept no switch", "task", True, trace)
        return await honest(self, task, permit)

    async def story() -> NightReport:
        await world.start(coordinators=2, workers=4)
        return await _ended(world, await _start(world, replace(REQUEST, seconds=300, count=count)))

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    report = world.run(story())
    assert report.verdict and report.verdict.exit_status == status, report.verdict
    assert bool(report.faults) == bool(status)


@pytest.mark.parametrize("count", [1, None], ids=["counted", "timed"])
def test_one_run_that_ended_unknown_costs_a_night_its_verdict(
    world: World, monkeypatch: pytest.MonkeyPatch, count: int | None
) -> None:
    honest, answers = StandinPerformer.perform, [Fuzzed(0, outcomes=OutcomeTally.of([HUNG]))]

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        return answers.pop() if answers else await honest(self, task, permit)

    async def story() -> NightReport:
        await world.start(coordinators=1, workers=4)
        return await _ended(world, await _start(world, replace(REQUEST, seconds=100, count=count)))

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    report = world.run(story())
    assert report.unjudged_runs == 1 and "it hung" in complaints_about(report)[0]


@pytest.mark.parametrize("hung_runs", [0, 1])
def test_workers_that_are_restarted_politely_fail_no_shift_and_hide_no_run_that_hung(
    world: World, monkeypatch: pytest.MonkeyPatch, hung_runs: int
) -> None:
    """As on SIGTERM, each stops its shift, reports the runs so far, and leaves."""
    honest = StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        try:
            return await honest(self, task, permit)
        except asyncio.CancelledError:
            counts = replace(ShiftCounts.of_unjudged(hung_runs, "it hung"), name=task.job, runs=1)
            lesson = await self._blobs.put(pack(counts))
            return Fuzzed(
                0,
                lesson=lesson,
                outcomes=OutcomeTally.of([CLEAN] + [HUNG] * hung_runs),
                is_cut_short=True,
            )

    async def story() -> None:
        await world.start(coordinators=1, workers=3)
        night = await _start(world, replace(REQUEST, seconds=200))
        for _ in range(6):
            await asyncio.sleep(5)
            for worker in world.workers:
                worker.serving.cancel()
            world.workers = [world.new_worker() for _ in range(3)]
        complaints = complaints_about(await _ended(world, night))
        assert {shift.why_failed for shift in _shifts(world, night)} == {""}
        assert ["it hung" in each for each in complaints] == [True] * hung_runs

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())

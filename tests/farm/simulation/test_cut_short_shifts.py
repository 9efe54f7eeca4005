"""A night counts the runs of shifts that are cut short, and says how much of it was judged."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

import pytest
from msgspec.structs import replace

from bench.farm.standin import StandinPerformer
from tests.farm.simulation.test_flood import UNLIKE
from tests.farm.simulation.test_night import _find, _report, world  # noqa: F401 (a fixture)
from tests.farm.simulation.test_night_accounts import REQUEST, _ended, _start
from tests.farm.simulation.world import World
from winnow.farm.bugs.records import BugEdit
from winnow.farm.intake.shapes import NightReport
from winnow.farm.messages import Fuzz, Fuzzed, Outcome, Task
from winnow.farm.worker.node import Permit
from winnow.trace.outcome import CLEAN, OutcomeTally, Reason, RunOutcome

# ruff: noqa: F811


def _make_runs(
    monkeypatch: pytest.MonkeyPatch, run_s: float, ending: Callable[[], RunOutcome] = lambda: CLEAN
) -> list[RunOutcome]:
    """Each shift makes runs of that length. Returns the list of all that have ended."""
    made: list[RunOutcome] = []

    async def perform(self: StandinPerformer, task: Task, _permit: Permit) -> Outcome:
        assert isinstance(task.work, Fuzz)
        runs: list[RunOutcome] = []
        with suppress(asyncio.CancelledError):
            while len(runs) * run_s < task.work.seconds:
                await asyncio.sleep(run_s)
                runs.append(ending())
                made.append(runs[-1])
                self.runs_so_far = OutcomeTally.of(runs)
        self.runs_so_far, is_cut_short = None, len(runs) * run_s < task.work.seconds
        return Fuzzed(0, outcomes=OutcomeTally.of(runs), is_cut_short=is_cut_short)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    return made


def _night_on_spot_machines(
    world: World, *, with_notice: bool, seconds: float = 900
) -> NightReport:
    """Every minute, the older half of the machines is replaced."""

    async def story() -> NightReport:
        await world.start(coordinators=1, workers=4)
        night = await _start(world, replace(REQUEST, seconds=seconds))
        while world.job(night).is_open:
            await asyncio.sleep(60)
            for old in world.workers[:2]:
                old.machine.is_dead = not with_notice
                if with_notice:
                    old.serving.cancel()
                world.workers.remove(old)
                world.workers.append(world.new_worker())
        return await _report(world, night)

    return world.run(story())


def test_a_night_counts_every_run_of_workers_that_are_told_to_stop(
    world: World, monkeypatch: pytest.MonkeyPatch
) -> None:
    made = _make_runs(monkeypatch, run_s=7)
    report = _night_on_spot_machines(world, with_notice=True)
    assert report.clean_runs == report.coverage.runs == len(made)
    assert report.verdict and report.verdict.exit_status == 0
    assert report.judged_s > 0.9 * report.spent_s


def test_a_night_passes_with_a_stated_share_of_runs_that_were_lost_with_their_workers(
    world: World, monkeypatch: pytest.MonkeyPatch
) -> None:
    made = _make_runs(monkeypatch, run_s=7)
    report = _night_on_spot_machines(world, with_notice=False)
    lost = report.outcomes.count("lost")
    assert len(made) - lost <= report.clean_runs <= len(made) and lost >= 20
    assert report.verdict and report.verdict.exit_status == 0
    assert f"{lost} lost" in report.verdict.headline and "15%" in report.verdict.headline


def test_a_night_that_loses_many_of_its_runs_does_not_pass(
    world: World, monkeypatch: pytest.MonkeyPatch
) -> None:
    _make_runs(monkeypatch, run_s=35)
    verdict = _night_on_spot_machines(world, with_notice=False).verdict
    assert verdict and verdict.exit_status == 3 and "too many" in " ".join(verdict.complaints)


def test_a_night_does_not_pass_if_most_of_its_time_went_to_runs_that_never_ended(
    world: World,
) -> None:
    """A stand-in's run lasts for its whole shift, so only the first, short ones are finished."""
    report = _night_on_spot_machines(world, with_notice=True, seconds=1800)
    assert report.clean_runs and report.verdict and report.verdict.exit_status == 3
    assert "went unreported" in " ".join(report.verdict.complaints)


@pytest.mark.parametrize(
    ("reason", "is_trusted", "status"),
    [
        (Reason.HANG, False, 3),
        (Reason.VIOLATION, False, 3),
        (Reason.BUILD_AT_FAULT, False, 3),
        (Reason.BUILD_AT_FAULT, True, 1),
    ],
)
def test_a_bad_run_outlasts_the_deaths_of_its_worker_and_its_coordinator(
    world: World, monkeypatch: pytest.MonkeyPatch, reason: Reason, is_trusted: bool, status: int
) -> None:
    """The violation's trace is lost with the worker."""
    world.trusts_one_machine = is_trusted
    endings = iter([RunOutcome(reason, "its words")])
    made = _make_runs(monkeypatch, run_s=4, ending=lambda: next(endings, CLEAN))

    async def story() -> NightReport:
        await world.start(coordinators=1, workers=1)
        night = await _start(world, replace(REQUEST, seconds=200))
        await world.until(lambda: made, within_s=60)
        await asyncio.sleep(2)
        for node in (*world.workers, *world.coordinators):
            node.machine.is_dead = True
        world.workers, world.coordinators = [], []
        await world.start(coordinators=1, workers=2)
        return await _ended(world, night)

    report = world.run(story())
    assert report.clean_runs > 50 and report.verdict and report.verdict.exit_status == status


def test_a_failure_that_arrives_after_its_night_has_passed_overturns_the_verdict(
    world: World,
) -> None:
    async def story() -> list[str]:
        await world.start(coordinators=1, workers=3)
        night = await _start(world, replace(REQUEST, seconds=100))
        verdicts = [(await _ended(world, night)).verdict]
        await _find(world, UNLIKE)
        await asyncio.sleep(5)
        return [each.name for each in (*verdicts, world.job(night).verdict) if each]

    assert world.run(story()) == ["passed", "failed"]


def test_muting_a_bug_changes_a_nights_verdict_only_when_its_request_is_repeated(
    world: World,
) -> None:
    request = replace(REQUEST, seconds=300)

    async def story() -> list[str]:
        await world.start(coordinators=1, workers=4)
        night = await _start(world, request)
        await asyncio.sleep(10)
        await _find(world, UNLIKE)
        ((bug, _),) = (await _ended(world, night)).bugs
        await world.ask(lambda each: each.triage.edit(bug.bug, BugEdit(muted="later"), "k", "me"))
        muted = await _report(world, night)
        repeated = await _report(world, await _start(world, request))
        return [each.verdict.name for each in (muted, repeated) if each.verdict]

    assert world.run(story()) == ["failed", "passed"]


def test_a_worker_cannot_swamp_a_nights_counts_with_runs_that_it_has_made_up(
    world: World, monkeypatch: pytest.MonkeyPatch
) -> None:
    honest, lies = StandinPerformer.perform, [OutcomeTally({CLEAN.reason: 2**53})] * 2

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        answer = await honest(self, task, permit)
        assert isinstance(answer, Fuzzed)
        return replace(answer, outcomes=lies.pop()) if lies else answer

    async def story() -> NightReport:
        await world.start(coordinators=1, workers=3)
        return await _ended(world, await _start(world, replace(REQUEST, seconds=100)))

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    report = world.run(story())
    assert 0 < report.clean_runs == report.coverage.runs < 100

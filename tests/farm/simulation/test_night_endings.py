"""What a night says after a pause or a late failure, and a job after it is cancelled."""

import asyncio

import pytest
from msgspec.structs import replace

from bench.farm.standin import standin_trace
from tests.farm.simulation.flood import Kind
from tests.farm.simulation.test_flood import UNLIKE
from tests.farm.simulation.test_night import _find, world  # noqa: F401 (a fixture)
from tests.farm.simulation.test_night_accounts import REQUEST, _ended, _start
from tests.farm.simulation.test_setbacks import PLANTED
from tests.farm.simulation.world import World
from winnow.farm.bugs.records import BugEdit
from winnow.night.pace import fuzzing_seconds

# ruff: noqa: F811


def test_a_night_does_not_pass_if_its_whole_farm_stood_still_for_long(world: World) -> None:
    async def story() -> None:
        await world.start(coordinators=1, workers=3)
        night = await _start(world)
        await asyncio.sleep(100)
        for node in world.coordinators + world.workers:
            node.machine.is_paused = True
        await asyncio.sleep(240)
        for node in world.coordinators + world.workers:
            node.machine.resume()
        report = await _ended(world, night)
        assert 230 < report.idle_s < 290
        assert report.verdict and report.verdict.name == "unjudged"

    world.run(story())


def test_a_late_failure_of_a_muted_bug_never_fails_its_night(world: World) -> None:
    async def story() -> None:
        await world.start(coordinators=2, workers=3)
        night = await _start(world, replace(REQUEST, seconds=300))
        first, _ = await _find(world, UNLIKE)
        await world.until(lambda: not world.job(first).is_open, within_s=250)
        await world.ask(lambda it: it.triage.edit(first, BugEdit(muted="known"), "key", "me"))
        await _ended(world, night)
        await _find(world, UNLIKE)
        verdicts = []
        for _ in range(200):
            await asyncio.sleep(1)
            verdicts += [each.name for each in [world.job(night).verdict] if each]
        assert "failed" not in verdicts and verdicts[-1] == "passed"

    world.run(story())


@pytest.mark.parametrize(
    ("results", "replay_s", "name"), [(1, 8, "passed"), (1, 300, "unjudged"), (2, 300, "unjudged")]
)
def test_a_muted_bugs_search_that_is_open_at_the_end_does_not_fail_the_night(
    world: World, results: int, replay_s: float, name: str
) -> None:
    async def story() -> None:
        await world.start(coordinators=2, workers=3)
        night = await _start(world, replace(REQUEST, seconds=600))
        fuzz_until_s = world.now_s + fuzzing_seconds(600)
        for inputs in range(1, results + 1):  # each needs one more, and so is no match
            job, _cause = await _find(world, Kind(UNLIKE.needs, inputs))
            await world.until(lambda: world.job(job).state == "done", within_s=250)  # noqa: B023
        await world.ask(lambda it: it.triage.edit(job, BugEdit(muted="known"), "key", "me"))
        await asyncio.sleep(fuzz_until_s - world.now_s - 3)
        last, _cause = await _find(world, Kind(UNLIKE.needs, results + 1), replay_s)
        verdict = (await _ended(world, night)).verdict
        assert verdict and verdict.name == name
        assert world.job(last).state == ("done" if replay_s == 8 else "running")

    world.run(story())


def test_a_late_failure_does_not_acquit_a_night_whose_bug_was_muted_since(world: World) -> None:
    async def story() -> None:
        await world.start(coordinators=2, workers=3)
        night = await _start(world, replace(REQUEST, seconds=300))
        first, _ = await _find(world, UNLIKE)
        failed = (await _ended(world, night)).verdict
        await world.ask(lambda it: it.triage.edit(first, BugEdit(muted="known"), "key", "me"))
        await _find(world, UNLIKE)
        await asyncio.sleep(200)
        verdict = world.job(night).verdict
        assert failed and verdict and failed.name == verdict.name == "failed"

    world.run(story())


def test_a_cancelled_search_counts_every_replay_of_its_history(world: World) -> None:
    async def story() -> None:
        await world.start(coordinators=2, workers=3)
        for least in (2, 5, 9):
            world.sightings.clear()
            job = await world.submit(standin_trace(PLANTED, "look", str(least)), str(least))
            while len(world.sightings) < least:
                await asyncio.sleep(0.01)
            await world.ask(lambda it: it.frontend.cancel(job, "me"))  # noqa: B023
            await asyncio.sleep(40)
            history = await world.ask(lambda it: it.frontend.history(world.job(job)))  # noqa: B023
            assert world.job(job).replays == len(history.attempts) > 0

    world.run(story())

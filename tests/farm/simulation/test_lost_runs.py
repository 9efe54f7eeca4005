"""A run that is lost with its worker may have failed, so no night passes without it."""

import asyncio
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from bench.farm.standin import StandinPerformer
from tests.farm.bugs.failures import failure
from tests.farm.simulation.test_night import world  # noqa: F401 (a fixture)
from tests.farm.simulation.test_night_accounts import REQUEST, _ended, _start
from tests.farm.simulation.test_one_machine import EVIL
from tests.farm.simulation.world import World
from winnow.farm.messages import Fuzz, Fuzzed, Outcome, Task
from winnow.farm.model.jobs import Job, JobVerdict
from winnow.farm.nights.complaints import remarks_on
from winnow.farm.worker.node import Permit
from winnow.trace.outcome import CLEAN, OutcomeTally, Reason, RunOutcome

# ruff: noqa: F811

RUN_S = 10
SHORT = replace(REQUEST, seconds=200)


class Runs:
    """Each run is known by its shift's seed and its number in that shift."""

    def __init__(self) -> None:
        self.begun: Counter[tuple[int, int]] = Counter()
        self.ended: Counter[tuple[int, int]] = Counter()
        self.failing: tuple[int, int] | None = None  # the first time, its trace is never handed in
        self.overloaded_tries: tuple[int, ...] = ()  # of each run, counted from 1


@pytest.fixture
def runs(monkeypatch: pytest.MonkeyPatch) -> Runs:
    seen = Runs()

    async def perform(self: StandinPerformer, task: Task, _permit: Permit) -> Outcome:
        work, made = task.work, list[RunOutcome]()
        assert isinstance(work, Fuzz)
        while not made or len(made) * RUN_S < work.seconds:
            run = work.campaign.seed, work.runs_made + len(made)
            seen.begun[run] += 1
            await asyncio.sleep(RUN_S)
            if run == seen.failing and seen.begun[run] == 1:
                self.runs_so_far = OutcomeTally.of([*made, RunOutcome(Reason.VIOLATION)], "a" * 64)
                await asyncio.Event().wait()
            is_overloaded = seen.begun[run] in seen.overloaded_tries
            seen.ended.update(() if is_overloaded else [run])
            made.append(RunOutcome(Reason.OVERLOADED) if is_overloaded else CLEAN)
            self.runs_so_far = OutcomeTally.of(made)
        self.runs_so_far = None
        return Fuzzed(0, outcomes=OutcomeTally.of(made))

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    return seen


async def _verdict_on(world: World, night: str) -> JobVerdict:
    verdict = (await _ended(world, night)).verdict
    assert verdict is not None
    return verdict


async def _why_unjudged(world: World, night: str) -> str:
    verdict = await _verdict_on(world, night)
    assert verdict.name == "unjudged"
    return verdict.complaints[0]


async def _fuzzing_for(seconds: float, world: World, workers: int) -> str:
    await world.start(coordinators=1, workers=workers)
    night = await _start(world, SHORT)
    await asyncio.sleep(seconds)
    return night


def _lose_the_coordinator_and_its_workers(world: World) -> None:
    for node in (*world.workers, world.coordinators.pop()):
        node.machine.is_dead = True


@pytest.mark.parametrize("at_s", [35, 177], ids=["early", "as the fuzzing ends"])
def test_a_lost_run_is_made_again_from_its_seed(world: World, runs: Runs, at_s: float) -> None:
    async def story() -> None:
        night = await _fuzzing_for(at_s, world, workers=3)
        world.workers[0].machine.is_dead = True
        assert (await _verdict_on(world, night)).name == "passed"
        assert runs.ended == Counter(runs.begun.keys())
        assert runs.begun.total() == runs.ended.total() + 1

    world.run(story())


@pytest.mark.parametrize("at_s", [35, 177], ids=["early", "as the fuzzing ends"])
def test_a_lost_run_is_made_once_more_if_an_overload_spoils_its_second_try(
    world: World, runs: Runs, at_s: float
) -> None:
    async def story() -> None:
        await world.start(coordinators=1, workers=3)
        night, runs.overloaded_tries = await _start(world, SHORT), (2,)
        await asyncio.sleep(at_s)
        world.workers[0].machine.is_dead = True
        assert (await _verdict_on(world, night)).name == "passed"
        assert runs.ended.keys() == runs.begun.keys()

    world.run(story())


def test_a_night_does_not_pass_while_a_lost_run_has_not_been_made_again(
    world: World, runs: Runs
) -> None:
    async def story() -> None:
        night = await _fuzzing_for(175, world, workers=3)
        for worker in world.workers:
            worker.machine.is_dead = True
        assert "not made again" in await _why_unjudged(world, night)

    world.run(story())


@pytest.mark.parametrize("role", ["coordinators", "workers"])
def test_a_night_goes_on_making_up_though_no_worker_has_been_heard_for_a_while(
    world: World, runs: Runs, role: str
) -> None:
    async def story() -> None:
        night = await _fuzzing_for(177, world, workers=3)
        world.workers.pop(0).machine.is_dead = True
        await asyncio.sleep(8)
        for node in getattr(world, role):
            node.machine.is_paused = True
        await asyncio.sleep(45)
        for node in getattr(world, role):
            node.machine.resume()
        assert (await _verdict_on(world, night)).name == "passed"
        assert runs.ended.keys() == runs.begun.keys()

    world.run(story())


def test_a_lost_run_is_made_again_though_its_coordinator_dies_next(
    world: World, runs: Runs
) -> None:
    async def story() -> None:
        night = await _fuzzing_for(15, world, workers=1)
        (lost,) = runs.begun - runs.ended
        world.workers[0].machine.is_dead = True
        await asyncio.sleep(10)
        world.coordinators.pop().machine.is_dead = True
        await world.start(coordinators=2, workers=3)
        assert (await _verdict_on(world, night)).name == "passed"
        assert runs.ended[lost] == 1

    world.run(story())


@pytest.mark.parametrize("at_s", [0, 1, 15, 21, 22, 35, 150, 165])
def test_a_run_is_made_again_though_its_worker_and_its_coordinator_are_lost_at_once(
    world: World, runs: Runs, at_s: float
) -> None:
    async def story() -> None:
        await world.start(coordinators=1, workers=2)
        night = await _start(world, replace(SHORT, seconds=400))
        await world.until(lambda: runs.begun, within_s=30)
        await asyncio.sleep(at_s)
        _lose_the_coordinator_and_its_workers(world)
        await world.start(coordinators=2, workers=3)
        assert (await _verdict_on(world, night)).name == "passed"
        assert runs.begun.keys() == runs.ended.keys()

    world.run(story())


@pytest.mark.parametrize("seed", [2, 5, 6])
def test_a_run_that_began_while_its_coordinator_was_paused_is_made_again(
    world: World, runs: Runs, seed: int
) -> None:
    chance = random.Random(seed)

    async def story() -> None:
        await world.start(coordinators=3, workers=4)
        night = await _start(world, SHORT)
        await asyncio.sleep(chance.uniform(60, 130))
        for fault in chance.sample(["restart", "pause", "kill"], 3):
            await asyncio.sleep(chance.uniform(1, 15))
            victim = chance.choice(world.coordinators)
            if fault == "pause":
                victim.machine.is_paused = True
                await asyncio.sleep(20)
                victim.machine.resume()
            else:
                victim.machine.is_dead = True
                world.coordinators.remove(victim)
                world.coordinators += [world.new_coordinator()] if fault == "restart" else []
        assert (await _verdict_on(world, night)).name == "passed"
        assert runs.begun.keys() == runs.ended.keys()

    world.run(story())


def test_a_night_waits_for_the_runs_of_a_coordinator_that_was_lost_near_its_end(
    world: World, runs: Runs
) -> None:
    async def story() -> None:
        night = await _fuzzing_for(175, world, workers=3)
        _lose_the_coordinator_and_its_workers(world)
        await world.start(coordinators=1, workers=1)
        assert (await _verdict_on(world, night)).name == "passed"

    world.run(story())


def test_a_night_does_not_pass_if_nobody_is_left_to_make_a_lost_coordinators_runs(
    world: World, runs: Runs
) -> None:
    async def story() -> None:
        night = await _fuzzing_for(175, world, workers=3)
        _lose_the_coordinator_and_its_workers(world)
        await world.start(coordinators=1, workers=0)
        why = await _why_unjudged(world, night)
        assert "not made again" in why and "had only planned" in why

    world.run(story())


def test_a_run_that_a_failed_control_has_excused_is_made_again(
    world: World, runs: Runs, monkeypatch: pytest.MonkeyPatch
) -> None:
    usual, once = StandinPerformer.perform, iter([True])

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if not next(once, False):
            return await usual(self, task, permit)
        await asyncio.sleep(2 * RUN_S)
        made = OutcomeTally.of([CLEAN, RunOutcome(Reason.CONTROL_FAILED)])
        return Fuzzed(0, outcomes=made, is_cut_short=True)

    async def story() -> None:
        await world.start(coordinators=1, workers=1)
        assert (await _verdict_on(world, await _start(world, SHORT))).name == "passed"
        assert runs.ended[SHORT.seed, 1]

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_a_run_whose_failing_trace_went_with_its_machine_is_known_and_made_again(
    world: World, runs: Runs
) -> None:
    async def story() -> None:
        await world.start(coordinators=1, workers=1)
        night, runs.failing = await _start(world, SHORT), (SHORT.seed, 1)
        await asyncio.sleep(28)
        world.workers[0].machine.is_dead = True
        await world.start(coordinators=0, workers=2)
        assert "The farm lacks 1 failing trace." in (await _verdict_on(world, night)).complaints
        assert [runs.begun[SHORT.seed, number] for number in (0, 1)] == [1, 2]

    world.run(story())


@pytest.mark.parametrize("loses_coordinator", [False, True])
def test_a_failed_night_ends_on_time_and_says_that_a_trace_went_with_its_machine(
    world: World, runs: Runs, loses_coordinator: bool
) -> None:
    async def story() -> None:
        await world.start(coordinators=1, workers=3)
        night, began_s = await _start(world, replace(SHORT, seconds=400)), world.now_s
        await asyncio.sleep(5)
        runs.failing = SHORT.seed, 1
        await asyncio.sleep(23)
        world.workers[0].machine.is_dead = True
        await world.ask(lambda it: it.catalog.create(_failure_of(world.job(night))))
        await asyncio.sleep(began_s + 355 - world.now_s)
        if loses_coordinator:
            _lose_the_coordinator_and_its_workers(world)
            await world.start(coordinators=1, workers=1)
        report = await _ended(world, night)
        assert report.verdict and report.verdict.name == "failed"
        assert world.now_s - began_s < 403
        assert any("1 failing trace whose workers" in each for each in remarks_on(report))

    world.run(story())


def _failure_of(night: Job) -> Job:
    by = f"campaign {night.job}"
    return replace(failure("found", "link A down"), part_of=night.job, submitted_by=by, version=0)


def test_a_short_night_passes_soon_after_its_time_though_its_coordinators_keep_being_killed(
    world: World, runs: Runs
) -> None:
    async def story() -> None:
        await world.start(coordinators=3, workers=4)
        night, began_s = await _start(world, SHORT), world.now_s
        for _ in range(11):
            await asyncio.sleep(15)
            world.coordinators.pop(0).machine.is_dead = True
            world.coordinators.append(world.new_coordinator())
        report = await _ended(world, night)
        assert report.outcomes.count("lost") > 0.15 * report.outcomes.total
        assert report.verdict and report.verdict.name == "passed"
        assert runs.begun.keys() == runs.ended.keys()
        assert world.now_s - began_s < SHORT.seconds + 30

    world.run(story())


def test_lost_runs_can_be_too_many_though_each_was_made_again(world: World, runs: Runs) -> None:
    async def story() -> None:
        await world.start(coordinators=1, workers=4)
        night = await _start(world, SHORT)
        for _ in range(15):
            await asyncio.sleep(11)
            world.workers.pop(0).machine.is_dead = True
            world.workers.append(world.new_worker())
        assert "too many" in await _why_unjudged(world, night)
        assert runs.begun.keys() == runs.ended.keys()

    world.run(story())


@pytest.mark.parametrize("is_taken_over", [False, True])
def test_a_night_does_not_pass_on_the_word_of_a_machine_that_was_revoked_meanwhile(
    world: World, runs: Runs, is_taken_over: bool
) -> None:
    async def story() -> None:
        world.workers += map(world.new_worker, (EVIL, "honest"))
        night = await _fuzzing_for(150, world, workers=0)
        if is_taken_over:
            world.coordinators.pop().machine.is_dead = True
            await world.start(coordinators=1, workers=0)
        await world.ask(lambda each: each.roster.revoke(EVIL))
        assert "too many" in await _why_unjudged(world, night)

    world.run(story())

"""A sick worker or an outage of the stores costs a sound trace time, and not its result."""

import asyncio
import itertools
import os
import sqlite3
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import pytest
from msgspec.structs import replace

from bench.farm.standin import Planted, StandinPerformer, standin_trace
from tests.farm.simulation.clock import current_machine
from tests.farm.simulation.test_faulty_workers import TRACE
from tests.farm.simulation.world import World
from tests.farm.storage.access.memory import MemoryBlobs
from tests.minimize.planted import Bug
from winnow.farm.bugs.records import ReplayRequest
from winnow.farm.frontend.api.reading import view_of
from winnow.farm.job_runs.minimize_run import MinimizeRun
from winnow.farm.messages import (
    Audited,
    Failed,
    Outcome,
    Replay,
    Replayed,
    Survey,
    Surveyed,
    Task,
    pack_outline,
    unpack_outline,
)
from winnow.farm.model.jobs import Job, job_id_for
from winnow.farm.records.catalog import Catalog
from winnow.farm.storage.access.interface import UnavailableError
from winnow.farm.worker.node import Permit
from winnow.minimize.search import Limits
from winnow.replay.attempt import Attempt
from winnow.trace.outcome import Reason

REPLAY_S = 4.0
PLANTED = Planted(Bug(20, (frozenset([4, 10]),)), REPLAY_S, load_s=0.5)


def _endings(world: World, jobs: int) -> Counter[str]:
    """Of jobs whose traces always fail, one after the other, on four machines."""
    world.trusts_one_machine = False

    async def story() -> Counter[str]:
        world.workers += map(world.new_worker, "abcd")
        await world.start(coordinators=3, workers=0)
        endings: Counter[str] = Counter()
        for number in range(jobs):
            job = await world.submit(standin_trace(PLANTED, "look", f"run {number}"), str(number))
            await world.until(lambda: not world.job(job).is_open, within_s=3000)  # noqa: B023
            ended = world.job(job)
            endings["done" if ended.state == "done" else f"{ended.state}: {ended.reason}"] += 1
        return endings

    return world.run(story())


@pytest.mark.parametrize("seconds", [REPLAY_S, 0.0], ids=["at the usual pace", "at once"])
def test_a_worker_whose_replays_are_all_inconclusive_leaves_no_job_uncertified(
    seconds: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    world, honest = World(seed=1), StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        work = task.work
        if current_machine() is not world.workers[0].machine or not isinstance(work, Replay):
            return await honest(self, task, permit)
        await self._load(task.job, work.trace)
        await permit()
        await asyncio.sleep(seconds)
        reason = "the controller does not keep the switches connected"
        return Replayed(
            Attempt("inconclusive", work.subsequence.identity(), reason=reason, seconds=seconds)
        )

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    endings = _endings(world, jobs=10)
    assert endings == {"done": 10}, (
        f"three of four machines are sound, and the jobs ended {endings}"
    )


def test_a_worker_whose_outline_cannot_be_read_fails_no_job(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, honest = World(seed=1), StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if current_machine() is world.workers[0].machine and isinstance(task.work, Survey):
            return Surveyed(b"not an outline")
        return await honest(self, task, permit)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    endings = _endings(world, jobs=10)
    assert endings == {"done": 10}, (
        f"three of four machines are sound, and the jobs ended {endings}"
    )


OUTAGE_S = 900
WORKERS_PATIENCE_S = 20


def test_a_job_is_certified_once_the_stores_take_blobs_again(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, save = World(seed=1, limits=Limits(replays=300, topology=False)), MemoryBlobs.put
    full_until_s = 0.0

    async def put(self: MemoryBlobs, source: bytes | Path, generation: int = 0) -> str:
        if world.now_s < full_until_s:
            await asyncio.sleep(WORKERS_PATIENCE_S)
            raise UnavailableError("fewer than 3 stores can save a trace")
        return await save(self, source, generation)

    async def story() -> None:
        nonlocal full_until_s
        await world.start(coordinators=3, workers=20)
        trace = standin_trace(Planted(Bug(20, (frozenset([4, 10]),)), 2.0), "look", "run")
        before = await world.submit(trace, "before")
        await world.until(lambda: not world.job(before).is_open, within_s=300)
        assert world.job(before).state == "done", "the budget is enough without an outage"

        job_id = await world.submit(trace, "during")
        full_until_s = world.now_s + OUTAGE_S
        await asyncio.sleep(OUTAGE_S / 2)
        assert "fewer than 3 stores can save a trace" in world.job(job_id).reason
        appends = len(world.contents.appends)
        await asyncio.sleep(OUTAGE_S / 3)
        assert len(world.contents.appends) - appends < 60
        await world.until(lambda: not world.job(job_id).is_open, within_s=OUTAGE_S / 6 + 600)
        job = world.job(job_id)
        assert job.state == "done", (
            f"a trace that always fails ended as {job.state}, {full_until_s - world.now_s:.0f} s "
            f"before the stores had room again: {job.reason}"
        )

    monkeypatch.setattr(MemoryBlobs, "put", put)
    world.run(story())


def test_workers_that_may_not_take_the_waiting_task_are_not_counted_as_busy() -> None:
    world = World(1)
    world.trusts_one_machine = False

    async def story() -> None:
        world.workers += map(world.new_worker, ("one", "two"))
        await world.start(coordinators=3, workers=0)
        job = await world.submit(TRACE, "key")
        await asyncio.sleep(300)
        before = len(world.sightings)
        await asyncio.sleep(120)
        assert world.job(job).is_open and len(world.sightings) == before, "it should stand still"
        assert "needs a worker on another machine" in world.job(job).reason
        coordinator = world.coordinators[0].coordinator
        assert coordinator is not None
        view = view_of(coordinator)
        assert view.idle_workers == view.workers, (
            f"no replay has begun or ended for 2 minutes, but the farm's page and metrics say "
            f"{view.workers - view.idle_workers} of {view.workers} workers busy"
        )

    world.run(story())


def test_a_job_whose_third_machine_makes_bad_logs_says_so_and_tries_it_seldom(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, honest = World(seed=1), StandinPerformer.perform
    world.trusts_one_machine = False

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        outcome = await honest(self, task, permit)
        if isinstance(outcome, Replayed) and current_machine() is world.workers[0].machine:
            return Replayed(outcome.attempt, await self._blobs.put(b"of something else"))
        return outcome

    async def story() -> None:
        world.workers += map(world.new_worker, ("sick", "b", "c"))
        await world.start(coordinators=1, workers=0)
        receipt = await world.ask(lambda each: each.frontend.submit(TRACE, "", False, "test"))
        request = ReplayRequest(receipt.trace, times=7)
        job = await world.ask(lambda each: each.frontend.start_replays(request, "key", "test"))
        await asyncio.sleep(600)
        assert "keep coming to nothing on sick" in world.job(job.job).reason
        assert len(world.contents.appends) < 150
        world.workers.append(world.new_worker("d"))
        await world.until(lambda: world.job(job.job).state == "done", within_s=30)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_a_build_is_not_blamed_for_one_machine_on_which_it_never_starts(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, honest = World(seed=1), StandinPerformer.perform
    world.trusts_one_machine = False

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if isinstance(task.work, Replay) and current_machine() is world.workers[0].machine:
            return Failed("it lacks a library", "task")
        return await honest(self, task, permit)

    async def story() -> list[Attempt]:
        world.workers += map(world.new_worker, ("sick", "b", "c", "d"))
        await world.start(coordinators=1, workers=0)
        receipt = await world.ask(lambda each: each.frontend.submit(TRACE, "", False, "test"))
        request = ReplayRequest(receipt.trace, times=7)
        job = await world.ask(lambda each: each.frontend.start_replays(request, "key", "test"))
        await world.until(lambda: world.job(job.job).state == "done", within_s=120)
        return await world.ask(lambda each: each.frontend.attempts(job))

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    assert not any(attempt.is_unknown for attempt in world.run(story()))


def _checked_on(
    monkeypatch: pytest.MonkeyPatch,
    machines: str,
    spoils: Callable[[str], bool],
    *,
    starts: bool,
    times: list[int],
    seed: int = 1,
) -> list[Attempt]:
    """The replays of some jobs that run side by side. `spoils` is asked with a machine's name."""
    world, honest = World(seed), StandinPerformer.perform
    world.trusts_one_machine = False

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        at = [each.machine is current_machine() for each in world.workers].index(True)
        if not (isinstance(task.work, Replay) and spoils(machines[at])):
            return await honest(self, task, permit)
        spoilt = Attempt("inconclusive", "", reason="no switch", cause=Reason.HANG)
        return Replayed(spoilt) if starts else Failed("it lacks a library", "task")

    async def story() -> list[Attempt]:
        world.workers += map(world.new_worker, machines)
        await world.start(coordinators=3, workers=0)
        receipt = await world.ask(lambda each: each.frontend.submit(TRACE, "", False, "test"))

        async def replay(number: int) -> list[Attempt]:
            request, key = ReplayRequest(receipt.trace, times[number]), f"key {number}"
            job = await world.ask(lambda each: each.frontend.start_replays(request, key, "test"))
            await asyncio.sleep(1)
            await world.until(lambda: world.job(job.job).state == "done", within_s=600)
            return await world.ask(lambda each: each.frontend.attempts(job))

        answers = await asyncio.gather(*map(replay, range(len(times))))
        assert [*map(len, answers)] == times
        return [attempt for each in answers for attempt in each]

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    return world.run(story())


@pytest.mark.parametrize("starts", [False, True], ids=["it never starts", "it drops its switches"])
def test_one_unfit_machine_spoils_none_of_the_many_short_jobs_of_a_check(
    monkeypatch: pytest.MonkeyPatch, starts: bool
) -> None:
    times = [1, 1, 2, 5, 7] * 6
    attempts = _checked_on(monkeypatch, "abcd", "a".__eq__, starts=starts, times=times)
    assert not any(attempt.is_unknown for attempt in attempts)


@pytest.mark.parametrize("starts", [False, True], ids=["it never starts", "it drops its switches"])
def test_a_build_is_not_blamed_for_two_machines_on_which_it_never_starts(
    monkeypatch: pytest.MonkeyPatch, starts: bool
) -> None:
    times = [1, 2, 5, 7] * 3
    attempts = _checked_on(monkeypatch, "abcde", "ab".__contains__, starts=starts, times=times)
    assert not any(attempt.is_unknown for attempt in attempts)


@pytest.mark.parametrize("is_sick", [False, True])
def test_a_held_answer_outlasts_its_coordinator(
    monkeypatch: pytest.MonkeyPatch, is_sick: bool
) -> None:
    """The build drops its switches in the first replay, and the coordinator dies in the retry."""
    world, honest, machines = World(seed=1), StandinPerformer.perform, list[object]()
    world.trusts_one_machine = False

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if isinstance(task.work, Replay):
            machines.append(current_machine())
            if len(machines) == 2:
                world.coordinators[0].machine.is_dead = True
            elif len(machines) == 1 or (is_sick and machines[-1] is machines[0]):
                return Replayed(Attempt("inconclusive", "", cause=Reason.HANG))
        return await honest(self, task, permit)

    async def story() -> list[Attempt]:
        world.workers += map(world.new_worker, "abcd")
        await world.start(coordinators=1, workers=0)
        receipt = await world.ask(lambda each: each.frontend.submit(TRACE, "", False, "test"))
        request = ReplayRequest(receipt.trace, times=1)
        job = await world.ask(lambda each: each.frontend.start_replays(request, "key", "test"))
        await world.until(lambda: len(machines) > 1, within_s=60)
        world.coordinators = [world.new_coordinator()]
        await world.until(lambda: world.job(job.job).state == "done", within_s=100)
        return await world.ask(lambda each: each.frontend.attempts(job))

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    assert [each.is_unknown for each in world.run(story())] == [not is_sick]


@pytest.mark.parametrize("starts", [False, True])
@pytest.mark.parametrize("spoilt", [[True], [True, True], [True, False, True]])
def test_a_build_is_blamed_for_a_failure_that_the_same_machine_does_not_keep_repeating(
    monkeypatch: pytest.MonkeyPatch, starts: bool, spoilt: list[bool]
) -> None:
    outcomes = iter(spoilt)
    (attempt,) = _checked_on(
        monkeypatch, "abcd", lambda _: next(outcomes, False), starts=starts, times=[1]
    )
    assert attempt.is_unknown


@pytest.mark.parametrize("machines", ["abc", "abcd", "abcdef"])
def test_a_build_is_blamed_for_failing_on_every_machine(
    monkeypatch: pytest.MonkeyPatch, machines: str
) -> None:
    attempts = _checked_on(monkeypatch, machines, lambda _: True, starts=True, times=[1, 2, 5, 7])
    assert all(attempt.is_unknown for attempt in attempts)


def test_a_search_whose_replays_in_real_time_are_all_spoilt_says_why_it_waits(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """It is certified once the machines are sound again."""
    world, honest, until_s = World(seed=1), StandinPerformer.perform, 300

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        outcome, work = await honest(self, task, permit), task.work
        if isinstance(work, Replay) and work.real_time and world.now_s < until_s:
            identity = work.subsequence.identity()
            return Replayed(Attempt("inconclusive", identity, reason="the disk is full"))
        return outcome

    async def story() -> None:
        world.workers += map(world.new_worker, "abcd")
        await world.start(coordinators=1, workers=0)
        job = await world.submit(TRACE, "key")
        await asyncio.sleep(200)
        assert world.job(job).is_open and "the disk is full" in world.job(job).reason
        await world.until(lambda: world.job(job).state == "done", within_s=200)

    world.trusts_one_machine = False
    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


@pytest.mark.parametrize("starts", [False, True], ids=["it never starts", "it drops its switches"])
def test_one_unfit_machine_ends_no_search_while_the_others_are_paused(
    monkeypatch: pytest.MonkeyPatch, starts: bool
) -> None:
    world, honest = World(seed=1), StandinPerformer.perform
    world.trusts_one_machine = False

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if not isinstance(task.work, Replay) or current_machine() is not world.workers[0].machine:
            return await honest(self, task, permit)
        await asyncio.sleep(REPLAY_S)
        spoilt = Attempt("inconclusive", task.work.subsequence.identity(), cause=Reason.HANG)
        return Replayed(spoilt) if starts else Failed("it lacks a library", "task")

    async def story() -> Job:
        world.workers += map(world.new_worker, "abcd")
        await world.start(coordinators=1, workers=0)
        job = await world.submit(standin_trace(PLANTED, "look", "run"), "key")
        await world.until(lambda: world.job(job).replays, within_s=60)
        for each in world.workers[1:]:
            each.machine.is_paused = True
        await asyncio.sleep(900)
        for each in world.workers[1:]:
            each.machine.resume()
        await world.until(lambda: not world.job(job).is_open, within_s=1000)
        return world.job(job)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    ended = world.run(story())
    assert ended.state == "done", ended.reason


def test_a_survey_from_before_an_upgrade_does_not_hold_up_a_job_on_two_workers(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, honest, surveys = World(seed=1), StandinPerformer.perform, itertools.count()
    world.trusts_one_machine = True

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        outcome = await honest(self, task, permit)
        if isinstance(outcome, Surveyed) and (number := next(surveys)) < 2:
            await asyncio.sleep(1000 * number)  # The farm is stopped before the second answers.
            outline = unpack_outline(outcome.outline)
            inputs = tuple(replace(each, suspicion=0.125) for each in outline.inputs)
            return Surveyed(pack_outline(replace(outline, inputs=inputs)))
        return outcome

    async def story() -> None:
        await world.start(coordinators=1, workers=2)
        job = await world.submit(standin_trace(PLANTED, "look", "run"), "key")
        await asyncio.sleep(10)
        for each in (*world.coordinators, *world.workers):
            each.machine.is_dead = True
        world.coordinators, world.workers = [], []
        await world.start(coordinators=1, workers=2)
        await world.until(lambda: world.job(job).state == "done", within_s=600)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_a_controller_that_starts_nowhere_still_fails_its_job(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    honest = StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        is_replay = isinstance(task.work, Replay)
        return Failed("it exits", "task") if is_replay else await honest(self, task, permit)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    ending = "failed: 6 tasks in a row came to nothing; the last: it exits"
    assert _endings(World(seed=1), jobs=3) == {ending: 3}


def test_an_answer_that_cannot_be_put_in_a_message_ends_no_worker(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """It names a file whose name is not UTF-8."""
    honest, name = StandinPerformer.perform, os.fsdecode(b"\xff")
    answers = [Audited(f"cannot unpack {name}")]

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if answers:
            return answers.pop()
        return await honest(self, task, permit)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    assert _endings(World(seed=1), jobs=1) == {"done": 1}


def test_an_error_of_a_coordinators_own_disk_fails_no_job(monkeypatch: pytest.MonkeyPatch) -> None:
    update, errors = Catalog.update, [sqlite3.OperationalError("database or disk is full")]

    async def fail_once(self: Catalog, job_id: str, change: Callable[[Job], Job]) -> Job:
        job = self.get(job_id)
        if errors and job and job.state == "running":
            raise errors.pop()
        return await update(self, job_id, change)

    monkeypatch.setattr(Catalog, "update", fail_once)
    assert _endings(World(seed=1), jobs=1) == {"done": 1} and not errors


@pytest.mark.parametrize("method", ["_wants", "barred", "_progress"])
def test_an_error_in_one_job_fails_that_job_alone(
    method: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    world, sound = World(seed=1), getattr(MinimizeRun, method)

    def broken(run: MinimizeRun) -> object:
        if run.job.job == job_id_for("0") and world.sightings:
            raise OverflowError
        return sound(run)

    monkeypatch.setattr(MinimizeRun, method, broken)
    failed, done = _endings(world, jobs=2)
    assert failed.startswith("failed: an error in Winnow itself: OverflowError") and done == "done"


def test_a_trace_whose_controller_mostly_floods_in_real_time_is_not_certified(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Every machine sees that, so it is no sickness, and the floods are not just replaced."""
    world, honest = World(seed=1), StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        outcome, work = await honest(self, task, permit), task.work
        if isinstance(work, Replay) and work.real_time and work.number % 5:
            flood = Attempt("inconclusive", work.subsequence.identity(), has_run=False)
            return Replayed(replace(flood, cause=Reason.FLOOD))
        return outcome

    async def story() -> None:
        world.workers += map(world.new_worker, "abcd")
        await world.start(coordinators=1, workers=0)
        job = await world.submit(TRACE, "key")
        await asyncio.sleep(300)
        told = await world.ask(lambda each: each.frontend.history(world.job(job)))
        assert {each.verdict for each in told.verdicts} - {"does-not-reproduce"} == {"flaky"}
        assert world.job(job).result is None

    world.trusts_one_machine = False
    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())

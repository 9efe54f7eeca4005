"""A job keeps what it holds, waits no longer than it must, and says what it waits for."""

import asyncio

import pytest
from msgspec.structs import replace

from bench.farm.standin import TARGET, TOPOLOGY, StandinPerformer
from tests.farm.simulation.test_crowding import CAUSE, starve, submit
from tests.farm.simulation.world import World
from winnow.farm.frontend.api.reading import view_of
from winnow.farm.messages import Failed, Fuzz, Fuzzed, Outcome, Place, Replay, Replayed, Task
from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.scheduling.health.stragglers import Stragglers
from winnow.farm.worker.node import LONGEST_GIVING_WAY_S, Permit
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.outcome import OutcomeTally, Reason, RunOutcome

ENDLESS = 10**6


@pytest.fixture
def fuzzing(monkeypatch: pytest.MonkeyPatch) -> list[Task]:
    """The campaigns' runs that are under way. Each lasts a further second for every event."""
    tasks, quick = list[Task](), StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if isinstance(task.work, Fuzz):
            tasks.append(task)
            try:
                await asyncio.sleep(task.work.campaign.events)
            finally:
                tasks.remove(task)
        return await quick(self, task, permit)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    return tasks


async def _fuzz(
    world: World, runs: int, events: int, build: str = "build", cores: int = 1
) -> list[str]:
    plan = CampaignPlan(replace(TARGET, name=build, cores=cores), TOPOLOGY)
    arguments = plan, range(runs), events, f"{build} {events}", "test"
    return await world.ask(lambda each: each.frontend.start_campaign(*arguments))


@pytest.mark.parametrize("coordinators", [1, 3])
@pytest.mark.parametrize("build", ["build", "another"])
@pytest.mark.parametrize("later_runs", [0, 1], ids=["its worker idles", "its worker fuzzes"])
def test_a_short_campaign_is_checked_though_long_ones_hold_all_other_machines(
    fuzzing: list[Task], coordinators: int, build: str, later_runs: int
) -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators, workers=4)
        await _fuzz(world, 3, ENDLESS)
        await world.until(lambda: len(fuzzing) == 3, within_s=10)
        (short,) = await _fuzz(world, 1, 1, build)
        await world.until(lambda: len(fuzzing) == 4, within_s=10)
        for _ in range(later_runs):
            await _fuzz(world, 1, ENDLESS + 1)
        await asyncio.sleep(10)
        before = list(fuzzing)
        await world.until(lambda: world.job(short).state == "done", within_s=30)
        await asyncio.sleep(20)
        assert len(fuzzing) == len(before) == 3 + later_runs
        assert sum(task not in fuzzing for task in before) <= 1

    world.run(story())


@pytest.mark.parametrize("others", [1, 0])
def test_no_run_is_stopped_for_another_job_while_its_control_is_made(
    fuzzing: list[Task], monkeypatch: pytest.MonkeyPatch, others: int
) -> None:
    world, usual = World(seed=1), StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        is_unknown = isinstance(task.work, Fuzz) and task.work.campaign.events > ENDLESS
        self.runs_so_far = OutcomeTally.of([RunOutcome(Reason.HANG)]) if is_unknown else None
        return await usual(self, task, permit)

    async def story() -> None:
        await world.start(coordinators=1, workers=4)
        for _ in range(others):
            await _fuzz(world, 1, ENDLESS)
        await asyncio.sleep(5)
        controlled = await _fuzz(world, 3 - others, ENDLESS + 1)
        await world.until(lambda: len(fuzzing) == 3, within_s=10)
        await asyncio.sleep(5)
        (short,) = await _fuzz(world, 1, 1)
        await world.until(lambda: world.job(short).state == "done", within_s=60)
        await asyncio.sleep(5)
        assert all(world.job(each).is_open for each in controlled)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


@pytest.mark.parametrize(("later_runs", "status"), [("hang", 1), ("are clean", 4)])
def test_a_run_whose_control_was_cut_short_is_made_again_and_never_passes(
    monkeypatch: pytest.MonkeyPatch, later_runs: str, status: int
) -> None:
    world, usual, runs = World(seed=1), StandinPerformer.perform, list[Task]()

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        runs.extend([task] if isinstance(task.work, Fuzz) else [])
        if task not in runs or (runs[1:] and later_runs == "are clean"):
            return await usual(self, task, permit)
        reason = Reason.BUILD_AT_FAULT if runs[1:] else Reason.HANG
        outcomes = OutcomeTally.of([RunOutcome(reason, "it hung")])
        return Fuzzed(0, outcomes=outcomes, is_cut_short=not runs[1:])

    async def story() -> None:
        await world.start(coordinators=1, workers=4)
        (job,) = await _fuzz(world, 1, 1)
        await world.until(lambda: not world.job(job).is_open, within_s=60)
        verdict = world.job(job).verdict
        assert runs[1:] and verdict and verdict.exit_status == status

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


@pytest.mark.parametrize("coordinators", [1, 3])
@pytest.mark.parametrize(
    "answer",
    [
        Failed("it did not start", "task", is_failed_start=True),
        Fuzzed(0, outcomes=OutcomeTally.of([RunOutcome(Reason.BUILD_AT_FAULT, "it hung")])),
    ],
    ids=["never starts", "hangs"],
)
def test_a_broken_build_is_tried_on_other_machines_though_long_campaigns_hold_them(
    fuzzing: list[Task], monkeypatch: pytest.MonkeyPatch, coordinators: int, answer: Outcome
) -> None:
    world, usual = World(seed=1), StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        is_broken = isinstance(task.work, Fuzz) and task.work.campaign.events == 1
        return answer if is_broken else await usual(self, task, permit)

    async def story() -> None:
        await world.start(coordinators, workers=4)
        await _fuzz(world, 3, ENDLESS)
        await world.until(lambda: len(fuzzing) == 3, within_s=10)
        (broken,) = await _fuzz(world, 1, 1, "broken")
        await world.until(lambda: not world.job(broken).is_open, within_s=90)
        assert world.job(broken).reason.startswith("the build is at fault")
        await world.until(lambda: len(fuzzing) == 3, within_s=20)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


@pytest.mark.parametrize("coordinators", [1, 3])
@pytest.mark.parametrize("pause_s", [2, 3, 4])
def test_a_run_keeps_its_cores_while_its_coordinator_is_paused(
    fuzzing: list[Task], coordinators: int, pause_s: float
) -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators, workers=1, cores=2)
        await _fuzz(world, 2, ENDLESS, cores=2)
        await asyncio.sleep(15)
        (task,) = fuzzing
        owner = world.job(task.job).owner
        (holder,) = (it.machine for it in world.coordinators if it.machine.name == owner)
        holder.is_paused = True
        await asyncio.sleep(pause_s)
        holder.resume()
        await asyncio.sleep(25)
        assert [len(each.helpers) for each in fuzzing] == [1]

    world.run(story())


def test_a_job_says_that_it_waits_for_a_free_worker(fuzzing: list[Task]) -> None:
    world = World(seed=1)
    world.trusts_one_machine = True

    async def story() -> None:
        await world.start(coordinators=1, workers=1)
        jobs = await _fuzz(world, 2, 100)
        await asyncio.sleep(90)
        (waiting,) = {*jobs} - {fuzzing[0].job}
        assert world.job(waiting).reason == "it waits for a free worker"
        assert world.job(waiting).is_active and not world.job(fuzzing[0].job).reason
        await asyncio.sleep(30)
        assert (world.job(waiting).state, world.job(waiting).reason) == ("running", "")

    world.run(story())


def test_a_search_names_the_worker_whose_replay_it_waits_for(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, quick, held = World(seed=1), StandinPerformer.perform, set[int]()

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        outcome = await quick(self, task, permit)
        if isinstance(task.work, Replay):
            held.add(task.work.number)
            try:
                await asyncio.sleep(max(100 - world.now_s, 0))
            finally:
                held.remove(task.work.number)
        return outcome

    async def story() -> None:
        await world.start(coordinators=1, workers=4)
        job = await submit(world, "look")
        await asyncio.sleep(40)
        worker = next(each.worker for each in world.sightings if each.replay.number == min(held))
        assert world.job(job).reason == f"it waits for a replay on {worker}"
        await asyncio.sleep(60)
        assert (world.job(job).state, world.job(job).reason) == ("running", "")

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_as_many_hung_replays_count_against_a_certificate_as_it_can_bear() -> None:
    stragglers, replay = Stragglers(), Replay("trace", 0, Subsequence((1,)), True, real_time=True)
    for _ in range(3):
        stragglers.note_answer(replay, Replayed(Attempt("reproduced", "", seconds=2.0)))
    answers = [
        stragglers.give_up_on(replace(replay, number=number), Place(it, it), ran_s=16)
        for number, it in enumerate("aabb")
    ]
    assert [*map(type, answers)] == [Replayed, Replayed, Replayed, type(None)]


def test_no_worker_rests_for_over_two_minutes_after_a_shortage_of_cpu(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, until_s = World(seed=1), 300
    starve(monkeypatch, lambda _: world.now_s < until_s)

    async def story() -> None:
        await world.start(coordinators=1, workers=8)
        await submit(world, "look")
        await asyncio.sleep(until_s - world.now_s)
        coordinator = world.coordinators[0].coordinator
        assert coordinator is not None and view_of(coordinator).resting_workers
        await asyncio.sleep(LONGEST_GIVING_WAY_S + 5)
        assert not view_of(coordinator).resting_workers

    world.run(story())


@pytest.mark.parametrize("least_inputs", [0, 1], ids=["all replays", "all that have inputs"])
def test_a_search_outlasts_a_load_that_spoils_replays_and_is_too_mild_to_starve_them(
    monkeypatch: pytest.MonkeyPatch, least_inputs: int
) -> None:
    world, unloaded = World(seed=1), StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        outcome, work = await unloaded(self, task, permit), task.work
        is_loaded = world.now_s < 600
        if is_loaded and isinstance(work, Replay) and len(work.subsequence.inputs) >= least_inputs:
            spoilt = Attempt("inconclusive", work.subsequence.identity(), reason="it lacked CPU")
            return Replayed(replace(spoilt, cause=Reason.SHORT_OF_CPU))
        return outcome

    async def story() -> None:
        await world.start(coordinators=1, workers=4)
        job = await submit(world, "look")
        await world.until(lambda: not world.job(job).is_open, within_s=1200)
        ended = world.job(job)
        assert (ended.state, ended.inputs) == ("done", len(CAUSE)), ended.reason

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())

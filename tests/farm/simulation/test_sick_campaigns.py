"""A campaign is not failed by sick machines, and a build's own failure is not put down to them."""

import asyncio
from collections.abc import Callable

import pytest

from bench.farm.standin import TARGET, TOPOLOGY, StandinPerformer, standin_trace
from tests.farm.simulation.clock import current_machine
from tests.farm.simulation.test_setbacks import PLANTED
from tests.farm.simulation.world import World
from winnow.farm.config import JobLimits
from winnow.farm.dispatch import assignments
from winnow.farm.intake.desk import Frontend
from winnow.farm.job_runs import campaign_run
from winnow.farm.messages import Audit, Failed, Fuzz, Fuzzed, Outcome, Task
from winnow.farm.model.jobs import CampaignPlan, Job
from winnow.farm.worker.node import Permit, Worker
from winnow.trace.outcome import OutcomeTally, Reason, RunOutcome

# What a worker answers if no build of the controller keeps a switch there, if it cannot install
# one, if its control run fails too, and if that is fine.
DEAF = Failed("at the start, it kept no switch", "task", is_failed_start=True)
UNSTARTED = Failed("it lacks a library", "task")
UNHEALTHY = Failed("even a minimal controller fails there", "worker")
TOOK_TOO_MUCH = RunOutcome(Reason.BUILD_AT_FAULT, "it took too much memory")
GREEDY = Fuzzed(0, outcomes=OutcomeTally.of([TOOK_TOO_MUCH]))


def _spoil(
    monkeypatch: pytest.MonkeyPatch, spoilt: Callable[[Fuzz], Outcome | None], after_s: float = 0
) -> None:
    honest = StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        outcome = spoilt(task.work) if isinstance(task.work, Fuzz) else None
        await asyncio.sleep(after_s if outcome else 0)
        return outcome or await honest(self, task, permit)

    monkeypatch.setattr(StandinPerformer, "perform", perform)


async def _start(world: World, seeds: range) -> list[str]:
    plan, key = CampaignPlan(TARGET, TOPOLOGY), str(seeds)
    return await world.ask(lambda each: each.frontend.start_campaign(plan, seeds, 1000, key, "ci"))


async def _ended(world: World, jobs: list[str], within_s: float = 2000) -> list[Job]:
    await world.until(lambda: not any(world.job(each).is_open for each in jobs), within_s)
    return [*map(world.job, jobs)]


@pytest.mark.parametrize("outcome", [DEAF, UNSTARTED], ids=["no switch", "no start"])
@pytest.mark.parametrize(("sick", "state"), [("aaaabbbb", "done"), ("aaabbbccc", "failed")])
def test_two_sick_machines_fail_no_campaign_while_the_sound_ones_are_busy(
    monkeypatch: pytest.MonkeyPatch, outcome: Outcome, sick: str, state: str
) -> None:
    """What fails on three machines is taken for the build's own fault."""
    world = World(seed=1)
    world.trusts_one_machine, world.campaign_s = False, 100

    def spoilt(_work: Fuzz) -> Outcome | None:
        is_sick = any(each.machine is current_machine() for each in world.workers[3:])
        return outcome if is_sick else None

    async def story() -> list[Job]:
        world.workers += map(world.new_worker, "xyz")
        await world.start(coordinators=1, workers=0)
        await _start(world, range(3))
        await asyncio.sleep(3)
        world.workers += map(world.new_worker, sick)
        await asyncio.sleep(3)
        return await _ended(world, await _start(world, range(3, 4)))

    _spoil(monkeypatch, spoilt)
    assert [job.state for job in world.run(story())] == [state]


@pytest.mark.parametrize(
    ("machines", "is_trusted", "words", "status"),
    [
        ("a", True, "the build is at fault: ", 1),
        ("a", False, "no verdict: the build failed only on a,", 4),
        ("abc", False, "no verdict: the build failed only on ", 4),
    ],
)
def test_a_controller_that_takes_too_much_only_now_and_then_passes_no_campaign(
    monkeypatch: pytest.MonkeyPatch, machines: str, is_trusted: bool, words: str, status: int
) -> None:
    world, once = World(seed=1), iter([GREEDY])
    world.trusts_one_machine = is_trusted

    async def story() -> list[Job]:
        world.workers += map(world.new_worker, machines)
        await world.start(coordinators=1, workers=0)
        await asyncio.sleep(3)
        return await _ended(world, await _start(world, range(1)))

    _spoil(monkeypatch, lambda _work: next(once, None))
    (job,) = world.run(story())
    assert job.state == "failed" and job.verdict and job.verdict.exit_status == status
    assert job.reason.startswith(words) and job.reason.endswith(TOOK_TOO_MUCH.detail)


def test_a_run_that_awaits_its_control_outlasts_its_coordinator(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, honest, tasks = World(seed=1), StandinPerformer.perform, list[Task]()

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        tasks.append(task)
        if len(tasks) == 1:
            self.runs_so_far = OutcomeTally.of([RunOutcome(Reason.FAILED_START, "it exited")])
            await asyncio.Event().wait()
        return await honest(self, task, permit)

    async def story() -> list[Job]:
        await world.start(coordinators=1, workers=4)
        jobs = await _start(world, range(1))
        await world.until(lambda: tasks, within_s=60)
        await asyncio.sleep(2)
        world.coordinators[0].machine.is_dead = True
        world.coordinators = [world.new_coordinator()]
        return await _ended(world, jobs, within_s=100)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    assert [job.reason for job in world.run(story())] == ["no verdict: it exited"]


def test_a_campaign_that_needs_another_machine_says_so() -> None:
    world = World(seed=1)
    world.trusts_one_machine = False

    async def story() -> None:
        world.workers += map(world.new_worker, "aa")
        await world.start(coordinators=1, workers=0)
        (job,) = await _start(world, range(1))
        await world.until(lambda: "another machine" in world.job(job).reason, within_s=60)
        world.workers.append(world.new_worker("b"))
        assert (await _ended(world, [job], within_s=30))[0].state == "done"

    world.run(story())


@pytest.mark.parametrize("does_restart", [False, True])
@pytest.mark.parametrize("does_arrive", [True, False])
def test_a_campaign_waits_without_a_worker_for_a_trace_that_the_farm_has_no_room_for(
    monkeypatch: pytest.MonkeyPatch, does_arrive: bool, does_restart: bool
) -> None:
    """If the trace is lost with its worker's disk, or the coordinator restarts, the run is made
    again. It is clean then, which does not undo the failure.
    """
    monkeypatch.setattr(campaign_run, "_UNDELIVERED_FOR_S", 200)
    world, seeds = World(seed=1), list[int]()
    world.trusts_one_machine = True  # it has fewer than three machines

    def spoilt(work: Fuzz) -> Outcome | None:
        seeds.append(work.campaign.seed)
        return Fuzzed(7, is_undelivered=True) if seeds == [0] else None

    async def story() -> None:
        await world.start(coordinators=1, workers=1)
        (job,) = await _start(world, range(1))
        await world.until(lambda: seeds, within_s=30)
        await _ended(world, await _start(world, range(1, 2)), within_s=30)
        await asyncio.sleep(100)
        assert seeds == [0, 1] and "short of room" in world.job(job).reason
        assert world.job(job).has_turned_away
        if does_restart:
            world.coordinators[0].machine.is_dead = True
            world.coordinators = [world.new_coordinator()]
            await asyncio.sleep(150)
            assert "short of room" in world.job(job).reason
        found = None
        if does_arrive:
            trace = standin_trace(PLANTED, "look", "run")
            blob = await world.ask(lambda each: each.storage.blobs.put(trace))
            found = (await world.ask(lambda each: each.frontend.take_finding(job, blob))).job
        (ended,) = await _ended(world, [job], within_s=5 if does_arrive else 120)
        assert (ended.state, ended.found_job) == ("done" if does_arrive else "failed", found)
        assert does_arrive or "never got its trace" in ended.reason
        assert seeds.count(0) == (1 if does_arrive and not does_restart else 2)

    _spoil(monkeypatch, spoilt)
    world.run(story())


@pytest.mark.parametrize("is_workers_fault", [True, False])
def test_other_jobs_avoid_a_worker_that_hangs_but_not_one_whose_job_hung(
    monkeypatch: pytest.MonkeyPatch, is_workers_fault: bool
) -> None:
    deadline = property(lambda assignment: assignment.began_s + 160)
    monkeypatch.setattr(assignments.Assignment, "deadline_s", deadline)
    monkeypatch.setattr("winnow.farm.scheduling.health.workers._HANG_IN_DOUBT_S", 10)
    world, honest, machines = World(seed=1), StandinPerformer.perform, list[object]()

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if isinstance(task.work, Fuzz):
            machines.append(current_machine())
            if machines[-1] is machines[0] if is_workers_fault else task.work.campaign.seed == 0:
                await asyncio.Event().wait()
        return await honest(self, task, permit)

    async def story() -> None:
        await world.start(coordinators=1, workers=4)
        await _start(world, range(1))
        await asyncio.sleep(190)
        await _ended(world, await _start(world, range(1, 9)), within_s=60)
        assert (machines.count(machines[0]) == 1) == is_workers_fault

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_what_one_coordinator_has_learned_of_a_hanging_worker_spares_the_others(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    deadline = property(lambda assignment: assignment.began_s + 160)
    monkeypatch.setattr(assignments.Assignment, "deadline_s", deadline)
    world, honest, machines = World(seed=1), StandinPerformer.perform, list[object]()

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if isinstance(task.work, Fuzz):
            machines.append(current_machine())
            if machines[-1] is machines[0]:
                await asyncio.Event().wait()
        return await honest(self, task, permit)

    async def story() -> None:
        await world.start(coordinators=3, workers=4)
        await _start(world, range(1))
        await asyncio.sleep(190)
        await _ended(world, await _start(world, range(1, 25)), within_s=120)
        assert machines.count(machines[0]) == 1

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_a_sick_machine_that_vanishes_before_its_retries_fails_no_campaign(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, machines = World(seed=1), list[object]()
    world.trusts_one_machine = False

    def spoilt(_work: Fuzz) -> Outcome | None:
        machines.append(current_machine())
        if len(machines) == 2:
            world.kill_current_machine()
        return DEAF if machines[-1] is machines[0] else None

    async def story() -> list[Job]:
        world.workers += map(world.new_worker, "abcd")
        await world.start(coordinators=1, workers=0)
        return await _ended(world, await _start(world, range(1)))

    _spoil(monkeypatch, spoilt, after_s=1)
    assert [job.state for job in world.run(story())] == ["done"]


@pytest.mark.parametrize("does_die", [False, True])
def test_a_clean_runs_trace_comes_under_the_retention_though_its_coordinator_dies(
    monkeypatch: pytest.MonkeyPatch, does_die: bool
) -> None:
    world, honest = World(seed=1), StandinPerformer.perform
    world.trusts_one_machine = False
    checked, noted = list[str](), list[str]()

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if isinstance(task.work, Audit):
            checked.append(task.work.file)
            await asyncio.sleep(3)
        return await honest(self, task, permit)

    async def take_clean_run(_self: Frontend, _campaign: str, trace: str) -> None:
        noted.append(trace)

    async def story() -> None:
        world.workers += map(world.new_worker, "abcd")
        await world.start(coordinators=1, workers=0)
        jobs = await _start(world, range(1))
        await world.until(lambda: checked, within_s=60)
        if does_die:
            world.coordinators[0].machine.is_dead = True
            world.coordinators = [world.new_coordinator()]
        await _ended(world, jobs)
        await asyncio.sleep(10)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    monkeypatch.setattr(Frontend, "take_clean_run", take_clean_run)
    world.run(story())
    assert noted == checked


@pytest.mark.parametrize("outcome", [DEAF, UNHEALTHY], ids=["no switch", "a failed control"])
def test_a_sick_worker_beside_a_sound_one_fails_no_campaign(
    monkeypatch: pytest.MonkeyPatch, outcome: Outcome
) -> None:
    world, workers = World(seed=1), list[object]()
    world.trusts_one_machine = False

    def spoilt(_work: Fuzz) -> Outcome | None:
        workers.append(current_machine())
        return outcome if workers[-1] is workers[0] else None

    async def story() -> list[Job]:
        world.workers += map(world.new_worker, "aaabbbccc")
        await world.start(coordinators=1, workers=0)
        await asyncio.sleep(3)
        return await _ended(world, await _start(world, range(9)))

    _spoil(monkeypatch, spoilt)
    assert {job.state for job in world.run(story())} == {"done"}


def _lower_the_first_workers_limits(world: World, monkeypatch: pytest.MonkeyPatch) -> None:
    serve, low = Worker.serve, JobLimits(memory_bytes=1)

    async def serve_with_limits(worker: Worker, performer: StandinPerformer) -> None:
        worker.limits = low if current_machine() is world.workers[0].machine else JobLimits()
        await serve(worker, performer)

    monkeypatch.setattr(Worker, "serve", serve_with_limits)


def test_a_worker_with_lower_limits_fails_no_campaign_on_a_farm_of_one_machine(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The stand-in answers as test_control_runs.py shows that a real worker does."""
    world = World(seed=1)
    world.trusts_one_machine = True

    def spoilt(work: Fuzz) -> Outcome | None:
        if current_machine() is not world.workers[0].machine:
            return None
        return UNHEALTHY if work.usual_limits == JobLimits() else GREEDY

    _lower_the_first_workers_limits(world, monkeypatch)

    async def story() -> list[Job]:
        world.workers += map(world.new_worker, "aaa")
        await world.start(coordinators=1, workers=0)
        await asyncio.sleep(3)
        return await _ended(world, await _start(world, range(3)))

    _spoil(monkeypatch, spoilt)
    assert {job.state for job in world.run(story())} == {"done"}


def test_all_coordinators_agree_on_the_usual_limits_whichever_machines_call_them(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world = World(seed=1)

    async def story() -> None:
        world.workers += map(world.new_worker, "abc")
        await world.start(coordinators=5, workers=0)
        await asyncio.sleep(100)
        nodes = [each.coordinator for each in world.coordinators if each.coordinator]
        assert [each.census.health.usual_limits() for each in nodes] == [JobLimits()] * 5

    _lower_the_first_workers_limits(world, monkeypatch)
    world.run(story())


def test_a_greedy_run_counts_though_its_worker_has_just_failed_another_task(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, outcomes = World(seed=1), iter(list[Outcome]([UNSTARTED, GREEDY]))

    async def story() -> list[Job]:
        world.campaign_s = 1000  # so that a sound worker is there, and stays busy
        world.workers.append(world.new_worker("a"))
        await world.start(coordinators=1, workers=0)
        await _start(world, range(1))
        await asyncio.sleep(5)
        world.campaign_s = 5
        world.workers.append(world.new_worker("b"))
        return await _ended(world, await _start(world, range(1, 2)))

    _spoil(monkeypatch, lambda work: next(outcomes, None) if work.campaign.seed else None)
    assert [job.state for job in world.run(story())] == ["failed"]


def test_a_build_must_still_prove_that_it_starts_after_its_job_was_taken_over(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, asked = World(seed=1), list[bool]()

    def spoilt(work: Fuzz) -> Outcome | None:
        asked.append(work.must_prove_start)
        return DEAF if current_machine() is world.workers[0].machine else None

    async def story() -> None:
        await world.start(coordinators=1, workers=1)
        jobs = await _start(world, range(1))
        await asyncio.sleep(20)
        world.workers[0].machine.is_dead = world.coordinators.pop().machine.is_dead = True
        await world.start(coordinators=1, workers=2)
        await _ended(world, jobs)

    _spoil(monkeypatch, spoilt)
    world.run(story())
    assert asked[-1]

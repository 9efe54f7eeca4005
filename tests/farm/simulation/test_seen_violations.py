"""A campaign that has heard of a violation neither passes nor forgets its trace."""

import asyncio

import pytest

from bench.farm.standin import StandinPerformer, standin_trace
from tests.farm.simulation.test_setbacks import PLANTED
from tests.farm.simulation.test_sick_campaigns import _ended, _start
from tests.farm.simulation.world import World
from winnow.farm.messages import Outcome, Task
from winnow.farm.worker.node import Permit
from winnow.trace.outcome import OutcomeTally, Reason, RunOutcome


def test_a_run_that_is_lost_after_its_violation_is_made_again_and_cannot_pass(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, honest, tasks = World(seed=1), StandinPerformer.perform, list[Task]()
    world.trusts_one_machine = True

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        tasks.append(task)
        if len(tasks) == 1:
            self.runs_so_far = OutcomeTally.of([RunOutcome(Reason.UNCONFIRMED, "a violation")])
            await asyncio.Event().wait()
        return await honest(self, task, permit)

    async def story() -> None:
        await world.start(coordinators=1, workers=1)
        jobs = await _start(world, range(1))
        await asyncio.sleep(20)
        world.workers[0].machine.is_dead = True
        await world.start(coordinators=0, workers=2)
        (ended,) = await _ended(world, jobs)
        assert ended.clean_runs == 1 and ended.verdict and ended.verdict.name == "unjudged"

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_a_campaign_that_is_cancelled_after_its_failure_came_in_has_failed() -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators=1, workers=0)
        (job,), found = await _start(world, range(1)), standin_trace(PLANTED, "look", "run")
        trace = await world.ask(lambda each: each.storage.blobs.put(found))
        await world.ask(lambda each: each.frontend.take_finding(job, trace))
        ended = await world.ask(lambda each: each.frontend.cancel(job, "alice"))
        assert (ended.state, ended.reason, ended.file()) == (
            "cancelled",
            "cancelled by alice",
            trace,
        )
        assert ended.verdict and ended.verdict.name == "failed"

    world.run(story())

"""Workers that lie, and workers that die, in simulated time."""

import asyncio
import re
from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from bench.farm.standin import (
    TARGET,
    TOPOLOGY,
    Planted,
    StandinPerformer,
    standin_trace,
)
from tests.farm.simulation.clock import Machine, current_machine
from tests.farm.simulation.schedule import check_answer
from tests.farm.simulation.world import World
from tests.farm.storage.access.memory import MemoryBus
from tests.minimize.planted import ANOTHER, RECORDED, Bug
from winnow.farm.messages import (
    Assemble,
    Assembled,
    Audit,
    Audited,
    Outcome,
    Replay,
    Replayed,
    Survey,
    Surveyed,
    Task,
    pack_outline,
)
from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.records import history
from winnow.farm.worker.node import Permit
from winnow.replay.attempt import Attempt

EVIL = "evil-3fa2c1"
CAUSE = frozenset([4, 10])
TRACE = standin_trace(Planted(Bug(20, (CAUSE,)), replay_s=1.0), "look", "run")


def _history(world: World, job: str) -> history.JobHistory:
    appends = world.contents.logs[history.log_name(job)]
    return history.history_of(job, (entry for append in appends for entry in append.entries))


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(
    "lie",
    ["wrong logs", "forged logs", "false misses", "wrong results", "rejects all", "wrong outlines"],
)
def test_one_faulty_worker_among_four_changes_no_result(
    lie: str, seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    world, honest = World(seed), StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        work = task.work
        if current_machine() is not world.workers[0].machine:
            return await honest(self, task, permit)
        if isinstance(work, Survey) and lie == "wrong outlines":
            outline = Bug(3, ()).outline()
            return Surveyed(
                pack_outline(
                    replace(outline, original=replace(outline.original, violation=ANOTHER))
                )
            )
        if isinstance(work, Replay) and lie.endswith("logs"):
            await permit()
            hit = Attempt("reproduced", work.subsequence.identity(), task.id, violation=RECORDED)
            log = msgspec.json.encode(hit) if lie == "forged logs" else TRACE
            return Replayed(hit, await self._blobs.put(log))
        if isinstance(work, Replay) and lie == "false misses":
            await permit()
            miss = Attempt("missed", work.subsequence.identity(), task.id)
            return Replayed(miss, await self._blobs.put(TRACE))
        if isinstance(work, Assemble) and lie != "rejects all":
            return Assembled(await self._blobs.put(TRACE))
        if isinstance(work, Audit):
            return Audited("no" if lie == "rejects all" else "")
        return await honest(self, task, permit)

    async def story() -> None:
        await world.start(coordinators=3, workers=4)
        job = await world.submit(TRACE, "key")
        await world.until(lambda: not world.job(job).is_open, within_s=1000)
        check_answer(world, job, CAUSE)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


@pytest.mark.parametrize(
    ("hosts", "kind"), [("aaaaaabc", "machine"), ("aaa", "worker"), ("aabb", "worker")]
)
def test_a_batch_is_spread_even_if_the_others_are_busy_for_hours(hosts: str, kind: str) -> None:
    world = World(seed=1)
    world.trusts_one_machine = len(set(hosts)) < 3
    world.campaign_s = 10_000

    async def story() -> None:
        world.workers += [world.new_worker(host) for host in hosts[-2:]]
        await world.start(coordinators=3, workers=0)
        plan = CampaignPlan(TARGET, TOPOLOGY)
        await world.ask(lambda each: each.frontend.start_campaign(plan, range(2), 10**5, "k", "me"))
        await asyncio.sleep(5)
        world.workers += [world.new_worker(host) for host in hosts[:-2]]
        job = await world.submit(TRACE, "key")
        await world.until(lambda: not world.job(job).is_open, within_s=300)
        check_answer(world, job, CAUSE)
        told = _history(world, job)
        where = {row.number: getattr(row, kind) for row in told.attempts}
        for report in told.reports:
            assert max(Counter(where[number] for number in report.attempts).values()) <= 2

    world.run(story())


@pytest.mark.parametrize("seed", range(3))
def test_one_machine_with_many_names_certifies_nothing_even_while_it_is_alone(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It forges logs that pass, and says that some of its workers are on other machines.

    An honest machine confirms its outline, without which there would be no replay, and then dies.
    """
    world, honest = World(seed), StandinPerformer.perform
    world.trusts_one_machine = False
    forgers: list[Machine] = []

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if current_machine() is world.workers[5].machine and not isinstance(task.work, Survey):
            world.kill_current_machine()
            await asyncio.Event().wait()
        if current_machine() in forgers and isinstance(task.work, Replay):
            await permit()
            hit = Attempt(
                "reproduced", task.work.subsequence.identity(), task.id, violation=RECORDED
            )
            return Replayed(hit, await self._blobs.put(msgspec.json.encode(hit)))
        return await honest(self, task, permit)

    async def publish(self: MemoryBus, subject: str, data: bytes) -> None:
        """The stores let a machine publish only under its own identity."""
        await send(self, re.sub(r"(coordinator\.\w+)\.alias\d$", rf"\1.{EVIL}", subject), data)

    async def story() -> None:
        world.workers += map(world.new_worker, (EVIL, EVIL, EVIL, "alias1", "alias2"))
        forgers.extend(node.machine for node in world.workers)
        world.workers.append(world.new_worker("witness"))
        await world.start(coordinators=3, workers=0)
        job = await world.submit(TRACE, "key")
        await asyncio.sleep(300)
        assert world.job(job).is_open and world.job(job).result is None
        machines = {row.machine for row in _history(world, job).attempts if row.worker}
        assert machines - {"witness"} == {EVIL}

        for node in world.coordinators:
            assert node.coordinator is not None
            await node.machine.run(node.coordinator.roster.revoke(EVIL))
        world.workers += map(world.new_worker, "abc")
        await world.until(lambda: not world.job(job).is_open, within_s=1000)
        check_answer(world, job, CAUSE)

    send = MemoryBus.publish
    monkeypatch.setattr(MemoryBus, "publish", publish)
    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_a_farm_that_shrinks_to_one_worker_still_finishes() -> None:
    world = World(seed=1)
    world.trusts_one_machine = True  # it has fewer than three machines

    async def story() -> None:
        await world.start(coordinators=3, workers=4)
        for node in world.workers[1:]:
            node.machine.is_dead = True
        job = await world.submit(TRACE, "key")
        await world.until(lambda: not world.job(job).is_open, within_s=300)
        check_answer(world, job, CAUSE)

    world.run(story())


def test_workers_that_die_under_a_job_slow_it_down_and_never_fail_it(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, harmless = World(seed=1), StandinPerformer.perform
    doomed: list[str] = []
    deaths_s: list[float] = []

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if task.job in doomed and isinstance(task.work, Replay):
            deaths_s.append(world.now_s)
            world.kill_current_machine()
            world.workers.append(world.new_worker())
            await asyncio.sleep(10_000)
        return await harmless(self, task, permit)

    async def story() -> None:
        await world.start(coordinators=3, workers=8)
        job = await world.submit(TRACE, "key")
        doomed.append(job)
        innocent = await world.submit(TRACE, "another key")
        await world.until(lambda: not world.job(innocent).is_open, within_s=120)
        check_answer(world, innocent, CAUSE)
        await asyncio.sleep(600)
        assert world.job(job).is_open
        assert "vanished" in world.job(job).reason
        assert len(deaths_s) <= 30
        assert sum(at_s > 20 for at_s in deaths_s) <= 15  # by then it gets one worker at a time
        assert sum(at_s > world.now_s - 300 for at_s in deaths_s) <= 1
        doomed.clear()
        await world.until(lambda: not world.job(job).is_open, within_s=800)
        check_answer(world, job, CAUSE)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())

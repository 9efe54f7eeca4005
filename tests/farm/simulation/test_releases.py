"""A farm in which a worker has missed an upgrade."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from bench.farm.standin import Planted, StandinPerformer, standin_trace
from tests.farm.simulation.schedule import check_answer
from tests.farm.simulation.world import World
from tests.farm.storage.access.memory import MemoryStorage
from tests.minimize.planted import Bug
from winnow.farm.messages import WORKER_PROTOCOL, Found, Heartbeat, Outcome, Task
from winnow.farm.records.roster import Presence, Roster
from winnow.farm.worker.agent import Agent
from winnow.farm.worker.node import Permit

CAUSE = frozenset([4, 10])


def test_a_worker_of_another_release_gets_no_task(
    monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    world, send, perform = World(seed=1), Agent._send, StandinPerformer.perform
    old: list[Agent] = []
    performers: set[object] = set()

    async def send_as_it_did(self: Agent, coordinator: str, message: Heartbeat | Found) -> None:
        old[:] = old or [self]
        if self in old and isinstance(message, Heartbeat):
            message = replace(message, protocol=0)
        await send(self, coordinator, message)

    async def note_who(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        performers.add(self)
        return await perform(self, task, permit)

    async def story() -> None:
        await world.start(coordinators=3, workers=4)
        await asyncio.sleep(10)
        job = await world.submit(standin_trace(Planted(Bug(20, (CAUSE,)), 1.0), "look", "run"), "k")
        await world.until(lambda: not world.job(job).is_open, within_s=1000)
        check_answer(world, job, CAUSE)

    monkeypatch.setattr(Agent, "_send", send_as_it_did)
    monkeypatch.setattr(StandinPerformer, "perform", note_who)
    world.run(story())
    (its_worker,) = old[0]._workers.values()
    assert len(performers) == 3 and its_worker._performer not in performers
    assert "install the same release on both" in caplog.text


def test_a_worker_of_another_release_is_listed_as_missing_and_the_list_says_why() -> None:
    roster = Roster(MemoryStorage().ledger)
    roster.hear("m", msgspec.json.encode(Presence("new", "host", "1.0.0", "m", WORKER_PROTOCOL)))
    roster.hear("m", b'{"name": "old", "host": "host", "version": "1.0.0", "machine": "m"}')
    listed = [(each.state, each.version) for each in roster.workers()]
    assert listed == [("present", "1.0.0"), ("missing", "1.0.0 (another release)")]


def test_a_worker_that_makes_a_doubtful_run_again_until_it_passes_is_listed_as_missing() -> None:
    """Such workers gave their number as 2."""
    roster = Roster(MemoryStorage().ledger)
    roster.hear("m", msgspec.json.encode(Presence("old", "host", "1.0.0", "m", 2)))
    assert [each.state for each in roster.workers()] == ["missing"]

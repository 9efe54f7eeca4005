"""A clean run does not hide the failure of a worker that could not upload its trace."""

import asyncio
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from bench.farm.standin import standin_trace
from tests.farm.simulation.test_setbacks import PLANTED
from tests.farm.simulation.test_sick_campaigns import _ended, _start
from tests.farm.simulation.world import World
from winnow.farm.messages import Outcome, Task
from winnow.farm.storage.access.interface import UnavailableError
from winnow.farm.worker import __main__ as worker_main
from winnow.farm.worker.outbox import Outbox
from winnow.farm.worker.sandbox import Sandbox


def _ends_with_its_failure(
    folder: Path, monkeypatch: pytest.MonkeyPatch, cut: str, may_pass_first: bool = False
) -> bool:
    """A real worker's run fails just as it is cut off. Another worker's runs are clean."""
    world, is_cut_off, has_failed = World(seed=1), False, False
    world.trusts_one_machine = True  # it has fewer than three machines
    machine, storage = world._new_machine("worker")
    put, publish = storage.blobs.put, storage.bus.publish

    class Performer:
        warm_job = runs_so_far = None
        is_healthy = True

        def __init__(self, *given: Any) -> None:
            (self._outbox,) = (each for each in given if isinstance(each, Outbox))

        async def perform(self, task: Task, _permit: object) -> Outcome:
            nonlocal is_cut_off, has_failed
            if not has_failed:
                is_cut_off = has_failed = True
                await self._outbox.send(task.job, standin_trace(PLANTED, "look", "run"))
            raise UnavailableError("it does no other work")

        async def close(self) -> None:
            pass

    async def put_unless_cut_off(source: bytes | Path, generation: int = 0) -> str:
        if is_cut_off:
            await asyncio.sleep(0 if cut == "refused" else 100)
            raise UnavailableError("no store answers")
        return await put(source, generation)

    async def are_in_reach() -> bool:
        return not is_cut_off

    async def publish_unless_cut_off(subject: str, data: bytes) -> None:
        if not (is_cut_off and cut in ("whole", "destroyed")):
            await publish(subject, data)

    async def at_once(function: Callable[..., Any], *given: Any) -> Any:
        return function(*given)  # simulated time does not wait for a thread

    async def story() -> bool:
        nonlocal is_cut_off
        await world.start(coordinators=1, workers=0)
        machine.run(worker_main.work(storage, Sandbox("none", (), folder), "1", "host", False))
        jobs = await _start(world, range(1))
        await world.until(lambda: has_failed, within_s=30)
        machine.is_dead = cut == "destroyed"
        world.workers.append(world.new_worker())
        await asyncio.sleep(150)
        is_cut_off = False
        (ended,) = await _ended(world, jobs)
        if may_pass_first:
            assert ended.reason == "no violation in 1000 events, besides 1 lost run"
            await asyncio.sleep(120)
            ended = world.job(ended.job)
        return bool(ended.found_job and ended.verdict and ended.verdict.name == "failed")

    monkeypatch.setattr(worker_main, "SandboxedPerformer", Performer)
    monkeypatch.setattr(asyncio, "to_thread", at_once)
    monkeypatch.setattr(storage.blobs, "put", put_unless_cut_off)
    monkeypatch.setattr(storage.blobs, "are_in_reach", are_in_reach)
    monkeypatch.setattr(storage.bus, "publish", publish_unless_cut_off)
    return world.run(story())


@pytest.mark.parametrize("cut", ["refused", "silent"])
def test_a_campaign_waits_for_a_trace_whose_worker_cannot_reach_the_blobs(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, cut: str
) -> None:
    assert _ends_with_its_failure(tmp_path, monkeypatch, cut)


def test_a_campaign_states_its_lost_run_and_fails_once_that_worker_brings_its_trace(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert _ends_with_its_failure(tmp_path, monkeypatch, "whole", may_pass_first=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a dead worker")
def test_a_campaign_waits_for_a_trace_whose_worker_can_tell_nobody(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert _ends_with_its_failure(tmp_path, monkeypatch, "whole")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other machine ever had it")
def test_a_failing_trace_outlives_a_worker_that_is_destroyed_as_it_hands_that_in(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert _ends_with_its_failure(tmp_path, monkeypatch, "destroyed")

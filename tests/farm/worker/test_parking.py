"""The workers of a machine share the children that they have left, and only within one job."""

import asyncio
import os
from pathlib import Path

import pytest

from winnow.farm.worker import parking
from winnow.farm.worker.child_handle import ChildHandle
from winnow.farm.worker.children import Children
from winnow.farm.worker.parking import PARKED_FOR_EACH_WORKER, JobChild, Parking
from winnow.farm.worker.sandbox import Sandbox
from winnow.farm.worker.spare import Spare
from winnow.trace.targets.target import Target


def _run_in_children(monkeypatch: pytest.MonkeyPatch, *command: str) -> None:
    open_child = ChildHandle.open
    monkeypatch.setattr(ChildHandle, "open", lambda sandbox: open_child(sandbox, command))
    monkeypatch.setattr(Spare, "prepare", lambda _: None)
    monkeypatch.setattr(parking, "PARKED_FOR_S", 3600)


async def _load(worker: Children, job: str, trace: str = "trace") -> JobChild:
    child = await worker.enter(job, (trace, None))
    child.loaded = Target("any", ("true",))
    return child


def test_another_worker_takes_a_parked_child_over_for_the_same_job_and_trace(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def story() -> None:
        shared, core = Parking(workers=2), max(os.sched_getaffinity(0))
        one = Children(Sandbox("none", (), tmp_path), shared)
        other = Children(Sandbox("none", (), tmp_path, cores=(core,)), shared)
        first = await _load(one, "first")
        await _load(one, "second")
        assert await _load(other, "third") is not first
        assert await _load(other, "first", "another trace") is not first
        assert await _load(other, "first") is first
        assert os.sched_getaffinity(first.handle.pid or 0) == {core}
        await asyncio.gather(one.close(), other.close())

    _run_in_children(monkeypatch, "cat")
    asyncio.run(story())
    assert not list((tmp_path / "scratch").iterdir())


@pytest.mark.parametrize("why", ["evicted", "old", "busy"])
def test_a_parked_child_is_killed_once_it_is_in_the_way(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, why: str
) -> None:
    async def story() -> None:
        worker = Children(Sandbox("none", (), tmp_path), Parking(workers=1))
        first = await _load(worker, "first")
        for number in range(1 + PARKED_FOR_EACH_WORKER * (why == "evicted")):
            await _load(worker, f"job {number}")
        async with asyncio.timeout(60):
            while first.handle.is_alive:
                await asyncio.sleep(0.01)
        await worker.close()

    _run_in_children(monkeypatch, "sh", "-c", "while :; do :; done" if why == "busy" else "cat")
    if why == "old":
        monkeypatch.setattr(parking, "PARKED_FOR_S", 0)
    asyncio.run(story())

import asyncio
import os
import signal
from pathlib import Path

from winnow.farm.worker.sandbox import Sandbox
from winnow.farm.worker.spare import IDLE_AFTER_S, Spare
from winnow.testbed.keeper import descendants


async def _new_children(before: set[int]) -> set[int]:
    while not (children := set(descendants(os.getpid())) - before):
        await asyncio.sleep(0.01)
    return children


def test_an_idle_worker_opens_one_spare_and_its_next_job_gets_that(tmp_path: Path) -> None:
    async def take() -> None:
        before = set(descendants(os.getpid()))
        spare = Spare(Sandbox("none", (), tmp_path))
        children = await _new_children(before)
        spare.open_if_idle()
        await asyncio.sleep(2 * IDLE_AFTER_S)
        booth = await spare.take()
        assert set(descendants(os.getpid())) - before == children
        await booth.close()

    asyncio.run(take())


def test_a_spare_that_has_died_is_not_given_to_a_job(tmp_path: Path) -> None:
    async def take() -> None:
        before = set(descendants(os.getpid()))
        spare = Spare(Sandbox("none", (), tmp_path))
        (child,) = await _new_children(before)
        os.kill(child, signal.SIGKILL)
        while child in descendants(os.getpid()):
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.5)
        booth = await spare.take()
        assert not booth.has_ended
        await booth.close()

    asyncio.run(take())
    assert not list((tmp_path / "scratch").iterdir())

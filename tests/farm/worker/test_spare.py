import asyncio
import os
import signal
from contextlib import suppress
from pathlib import Path

import pytest

from winnow.farm.worker import child_requests, spare
from winnow.farm.worker.sandbox import Sandbox
from winnow.testbed.system.reaper import descendants


async def _prepared(folder: Path) -> tuple[spare.Spare, int]:
    before = set(descendants(os.getpid()))
    prepared = spare.Spare(Sandbox("none", (), folder))
    prepared.prepare()
    while not (children := set(descendants(os.getpid())) - before):
        await asyncio.sleep(0.01)
    return prepared, children.pop()


def test_a_job_gets_the_spare_at_the_ordinary_priority(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(spare, "READY_WITHIN_S", 600)

    async def take() -> None:
        prepared, pid = await _prepared(tmp_path)
        child = await prepared.take()
        threads = [int(each.name) for each in Path(f"/proc/{pid}/task").iterdir()]
        assert child.pid == pid
        assert set(map(os.sched_getscheduler, threads)) == {os.sched_getscheduler(0)}
        with suppress(FileNotFoundError):
            assert Path(f"/proc/{pid}/autogroup").read_text().split()[-1:] in (["0"], [])
        await child.close()

    asyncio.run(take())


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP])
def test_a_spare_that_is_dead_or_not_ready_is_replaced(
    tmp_path: Path, fate: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(spare, "READY_WITHIN_S", 0.5)

    async def take() -> None:
        prepared, pid = await _prepared(tmp_path)
        os.kill(pid, fate)
        child = await prepared.take()
        assert child.pid != pid
        await child.ask(child_requests.Greet(), 120)
        await child.close()

    asyncio.run(take())
    assert not list((tmp_path / "scratch").iterdir())

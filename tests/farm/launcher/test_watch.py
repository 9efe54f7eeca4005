import asyncio
import os
import signal

import pytest

from bench.storage.rig import STORES, Rig, patiently, until
from winnow.farm.launcher.standing import STUCK_S

pytestmark = pytest.mark.anyio


async def test_a_silent_server_is_left_alone_while_it_writes_and_restarted_once_it_stops(
    rig: Rig,
) -> None:
    """As in a refill onto a slow disk: no answers, and only the shelves' blocks change."""
    await rig.serving(*STORES)
    (server,) = rig.server_pids("store3")
    os.kill(server, signal.SIGSTOP)
    blocks = [block for block in rig.blocks("store3") if "blobs0" in block.parts]

    async def keep_writing() -> None:
        while True:
            for block in blocks:
                block.touch()
            await asyncio.sleep(1)

    writing = asyncio.create_task(keep_writing())
    async with rig.client() as storage:
        await patiently(storage.ledger.barrier)
    await asyncio.sleep(STUCK_S * 1.5)
    assert "its server is stopping" not in rig.farm.log_of("store3").read_text()

    writing.cancel()
    await until(lambda: "is stuck" in rig.farm.log_of("store3").read_text())
    await rig.serving("store3")

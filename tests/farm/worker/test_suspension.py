"""A permit runs out while its worker's machine sleeps."""

import asyncio
import random
import time
from unittest.mock import MagicMock

import pytest

from winnow.farm.messages import Order, Replay, Task
from winnow.farm.worker.node import Permit, Worker

pytestmark = pytest.mark.anyio


@pytest.mark.parametrize("slept_s", [0, 3600])
async def test_no_replay_starts_under_a_permit_from_before_a_suspension(
    monkeypatch: pytest.MonkeyPatch, slept_s: int
) -> None:
    has_started = asyncio.Event()

    async def perform(task: Task, permit: Permit) -> None:
        await permit()
        has_started.set()
        await asyncio.Event().wait()

    worker = Worker("worker", random.Random(1), asyncio.Event())
    running = asyncio.create_task(worker.serve(MagicMock(perform=perform)))
    await asyncio.sleep(0)
    call = worker.next_call(lambda: "coordinator")
    assert call is not None
    read = time.clock_gettime
    monkeypatch.setattr(
        time, "clock_gettime", lambda clock: read(clock) + slept_s * (clock == time.CLOCK_BOOTTIME)
    )
    task = Task("task", "job", Replay("trace", 1, MagicMock(), keep_log=False), 600)
    worker.obey(Order("coordinator", call.serial, task.id, task, call.clock_s + 600))
    for _ in range(20):
        await asyncio.sleep(0)
    running.cancel()
    assert has_started.is_set() == (slept_s == 0)

import asyncio
import os
import subprocess
from pathlib import Path
from unittest.mock import AsyncMock

import msgspec
import pytest

from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.messages import Fuzz, Outcome, Task
from winnow.farm.model.jobs import Campaign, CampaignPlan
from winnow.farm.worker.cores import Cores, share_of
from winnow.farm.worker.installer import Installer
from winnow.farm.worker.meter import Meter
from winnow.farm.worker.outbox import Outbox
from winnow.farm.worker.performer import Commons, SandboxedPerformer
from winnow.farm.worker.sandbox import Sandbox
from winnow.trace.targets.target import Target
from winnow.trace.topologies.generators import generate


def test_each_idle_core_is_lent_to_just_one_busy_worker() -> None:
    is_busy = {core: core in (2, 5) for core in range(7)}
    assert (share_of(2, is_busy), share_of(5, is_busy)) == ({2, 0, 3, 6}, {5, 1, 4})


def test_a_replay_has_an_idle_core_only_until_that_cores_worker_gets_a_task() -> None:
    affinity_of = os.sched_getaffinity
    mine, theirs, *_ = sorted(affinity_of(0))

    async def until_it_has(cores: set[int], pid: int) -> None:
        async with asyncio.timeout(60):
            while affinity_of(pid) != cores:
                await asyncio.sleep(0.01)

    async def lend(pid: int) -> None:
        cores = Cores({"me": mine, "another": theirs})
        with cores.busy([mine]), cores.lent_to([mine], pid):
            await until_it_has({mine, theirs}, pid)
            with cores.busy([theirs]):
                await until_it_has({mine}, pid)
            await until_it_has({mine, theirs}, pid)
        assert affinity_of(pid) == {mine}

    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as replay:
        os.sched_setaffinity(replay.pid, {mine})
        asyncio.run(lend(replay.pid))


@pytest.mark.parametrize(("helpers", "cores"), [((), 1), (("another",), 2)])
def test_a_controller_runs_on_its_workers_core_and_on_those_of_its_tasks_helpers(
    tmp_path: Path, helpers: tuple[str, ...], cores: int
) -> None:
    mine, theirs, *_ = sorted(os.sched_getaffinity(0))
    target = Target("counter", ("sh", "-c", "echo it has $(nproc) of them; exit 2"))

    async def fuzz() -> Outcome:
        blobs, sandbox = MemoryStorage().blobs, Sandbox("none", (), tmp_path, cores=(mine,))
        parts = Installer(sandbox, blobs, False), blobs, Outbox(tmp_path, blobs, AsyncMock())
        commons = Commons(tmp_path, blobs, {"me": mine, "another": theirs})
        performer = SandboxedPerformer(sandbox, *parts, tmp_path, "me", Meter(), commons)
        plan = await blobs.put(msgspec.msgpack.encode(CampaignPlan(target, generate("ring:4"))))
        try:
            task = Task("task", "job", Fuzz(Campaign(plan, 1, 100)), 120, helpers)
            return await performer.perform(task, AsyncMock())
        finally:
            await performer.close()

    assert f"it has {cores} of them" in str(asyncio.run(fuzz()))

import asyncio
import os
import subprocess

from winnow.farm.worker.cores import Cores, share_of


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

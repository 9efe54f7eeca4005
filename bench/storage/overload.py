"""Many machines ask more of six blob servers than those can do.

    python -m bench.storage.overload --machines 120 --server-cores 1

Each machine has its own key and connections, and 32 workers. A worker sleeps as if it replayed,
saves a log, and reads it back. Now and then it fetches a full-size trace. As a real one does, it
rests while the stores seem out of reach, and drops its task once they clearly are.
"""

import argparse
import asyncio
import logging
import multiprocessing
import os
import random
import resource
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import uvloop

from bench.farm.burst import LOG_BYTES, TRACE_BYTES
from bench.farm.rig import cpu_s, percentile
from bench.storage.blob_rig import blob_servers
from winnow.farm.config import Access
from winnow.farm.storage.access.interface import StoreError
from winnow.farm.storage.blobs.client import StoredBlobs, connect_blobs
from winnow.farm.worker.reach import Reach, WatchedBlobs

WORKERS, REPLAY_S, TRACES_FOR_EACH_LOG = 32, 1.4, 0.1
STEP_S = 10


async def _be_a_machine(access: Access, traces: list[str], counts: Counter[str]) -> None:
    is_sound, tasks = asyncio.Event(), set[asyncio.Task[None]]()
    is_sound.set()

    def note(reach: Reach) -> None:
        (is_sound.set if reach == "sound" else is_sound.clear)()
        for task in tasks if reach == "lost" else ():
            task.cancel()

    async def do_a_task() -> None:
        try:
            if random.random() < TRACES_FOR_EACH_LOG:
                await blobs.get(random.choice(traces))
            await asyncio.sleep(REPLAY_S * random.uniform(0.8, 1.2))
            await blobs.get(await blobs.put(os.urandom(16).ljust(LOG_BYTES)))
            counts["done"] += 1
        except StoreError:
            counts["failed"] += 1

    async def work() -> None:
        while await is_sound.wait():
            async with asyncio.TaskGroup() as group:
                tasks.add(task := group.create_task(do_a_task()))
            tasks.remove(task)
            counts["dropped"] += task.cancelled()

    async with connect_blobs(access) as stored:
        blobs = WatchedBlobs(stored)
        await asyncio.gather(blobs.watch(note), *(work() for _ in range(WORKERS)))


def _be_a_fleet(machines: list[Access], traces: list[str], steps: int) -> list[Counter[str]]:
    """Counts how the tasks of these machines end, in each STEP_S."""

    async def work() -> list[Counter[str]]:
        counts, by_step = Counter[str](), []
        load = asyncio.gather(*(_be_a_machine(each, traces, counts) for each in machines))
        for _ in range(steps):
            await asyncio.sleep(STEP_S)
            by_step.append(counts.copy())
            counts.clear()
        load.cancel()
        return by_step

    logging.disable(logging.ERROR)
    return uvloop.run(work())


async def _be_a_user(blobs: StoredBlobs, counts: Counter[str], waits_s: list[float]) -> None:
    while True:
        began_s = time.monotonic()
        try:
            await blobs.require_room()
            await blobs.put(os.urandom(TRACE_BYTES))
        except StoreError:
            counts["refused"] += 1
        waits_s.append(time.monotonic() - began_s)
        await asyncio.sleep(1)


async def measure(options: argparse.Namespace, folder: Path) -> None:
    cores, counts, waits_s = sorted(os.sched_getaffinity(0)), Counter[str](), list[float]()
    os.sched_setaffinity(0, cores[: options.server_cores])
    async with blob_servers(folder, tls=True, stores=6) as rig, rig.client() as blobs:
        os.sched_setaffinity(0, cores[options.server_cores :])
        traces = [await blobs.put(os.urandom(TRACE_BYTES)) for _ in range(24)]
        before_s = sum(map(cpu_s, rig.pids))
        user = asyncio.create_task(_be_a_user(blobs, counts, waits_s))
        machines = [rig.farm.new_worker_access() for _ in range(options.machines)]
        fleets, steps = len(cores) - options.server_cores, options.seconds // STEP_S
        with ProcessPoolExecutor(fleets, multiprocessing.get_context("spawn")) as pool:
            runs = [
                pool.submit(_be_a_fleet, machines[at::fleets], traces, steps)
                for at in range(fleets)
            ]
            by_fleet = await asyncio.gather(*map(asyncio.wrap_future, runs))
        user.cancel()
        by_step = [sum(step, Counter[str]()) for step in zip(*by_fleet, strict=True)]
        rates, counts = [round(step["done"] / STEP_S) for step in by_step], sum(by_step, counts)
        spent_ms = 1000 * (sum(map(cpu_s, rig.pids)) - before_s) / max(counts["done"], 1)
        print(
            f"tasks a second, for each 10 s: {rates}; {spent_ms:.1f} ms of the servers for each;",
            f"{counts['failed']} failed, {counts['dropped']} dropped;",
            f"{counts['refused']} of {len(waits_s)} users' traces refused,",
            f"median wait {percentile(waits_s or [options.seconds], 0.5):.1f} s",
        )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--machines", type=int, default=120)
    parser.add_argument("--server-cores", type=int, default=1, help="for all six together")
    parser.add_argument("--seconds", type=int, default=40)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with tempfile.TemporaryDirectory(prefix="winnow-overload-") as folder:
        asyncio.run(measure(parser.parse_args(), Path(folder)))


if __name__ == "__main__":
    main()

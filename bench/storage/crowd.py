"""Many workers fetch a few traces in the same instant, while the ledger's latency is sampled.

python -m bench.storage.crowd CONFIG_FOLDER --workers 600

Each worker has connections of its own, and dials when it first fetches, as a real one does. To
share a crowd among machines, give each the same --seed and --start-at, and a part of the workers.
The appends here share the crowd's machine: `bench.storage.probe` on another shows the stores alone.
"""

import argparse
import asyncio
import random
import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import uvloop

from bench.storage import load
from bench.storage.clients import TRACE_BYTES, client, in_processes
from bench.storage.probe import probing
from bench.storage.rig import patiently
from winnow.farm.config import Access
from winnow.farm.operate.configure import Farm, load_farm

TRACES = 40
PROCESSES = 12
GET_READY_S = 15.0
QUIET_S = 4.0  # for which the ledger is sampled before the crowd


async def _fetch_at(access: Access, blob_ids: Sequence[str], start_unix_s: float) -> list[float]:
    async def worker(blob_id: str) -> float:
        async with client(access) as storage:
            assert time.time() < start_unix_s, "the workers were not ready in time"
            await asyncio.sleep(start_unix_s - time.time())
            # A get checks every piece against the id.
            assert len(await patiently(partial(storage.blobs.get, blob_id))) == TRACE_BYTES
            return time.time() - start_unix_s

    return await asyncio.gather(*map(worker, blob_ids))


async def fetch_in_a_crowd(
    farm: Farm, workers: int, processes: int, seed: int, start_unix_s: float
) -> None:
    chance = random.Random(seed)
    async with client(farm.coordinator.access) as storage:
        traces = [await storage.blobs.put(chance.randbytes(TRACE_BYTES)) for _ in range(TRACES)]
    wanted = random.choices(traces, k=workers)
    calls = [
        (farm.new_worker_access(), wanted[number::processes], start_unix_s)
        for number in range(processes)
    ]
    fetching = asyncio.create_task(in_processes(_fetch_at, calls))
    await asyncio.sleep(start_unix_s - QUIET_S - time.time())
    async with probing(farm.coordinator.access) as probe:
        await asyncio.sleep(start_unix_s - time.time())
        count = len(probe.append_s)
        waits_s = [seconds for each in await fetching for seconds in each]
    print(f"crowd: {workers} workers fetch {TRACES} traces of 3 MiB: {load.spread(waits_s)}")
    print(f"  appends before: {load.spread(probe.append_s[:count])}")
    print(f"  appends meanwhile: {load.spread(probe.append_s[count:])}")
    print(f"  {probe.failed_appends} failed")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path, help="the folder that `winnow configure` made")
    parser.add_argument("--workers", type=int, default=600)
    parser.add_argument("--processes", type=int, default=PROCESSES)
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    parser.add_argument("--start-at", type=float, default=time.time() + GET_READY_S)
    options = parser.parse_args()
    farm = load_farm(options.config)
    uvloop.run(
        fetch_in_a_crowd(farm, options.workers, options.processes, options.seed, options.start_at)
    )


if __name__ == "__main__":
    main()

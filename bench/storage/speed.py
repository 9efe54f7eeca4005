"""What the stores can take: appends, ingest, a crowd of readers, and a refill under load.

python -m bench.storage.speed --dir /var/tmp/speed ledger ingest crowd refill
"""

import argparse
import asyncio
import concurrent.futures
import contextlib
import multiprocessing
import os
import random
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from pathlib import Path
from typing import Any

import uvloop

from bench.storage import load
from bench.storage.rig import STORES, Rig, patiently, running_stores
from winnow.farm.operate.local import LocalFarm
from winnow.farm.store.client import connect
from winnow.farm.store.interface import EMPTY
from winnow.farm.store.lease import Lease

TRACE_BYTES = 3 * 2**20
CLIENTS = 3  # processes, as there are coordinators


async def in_processes(work: Callable[..., Any], arguments: list[tuple[Any, ...]]) -> list[Any]:
    context = multiprocessing.get_context("spawn")
    with concurrent.futures.ProcessPoolExecutor(len(arguments), context) as pool:
        loop = asyncio.get_running_loop()
        calls = [loop.run_in_executor(pool, _run, work, *each) for each in arguments]
        return await asyncio.gather(*calls)


def _run(work: Callable[..., Coroutine[Any, Any, Any]], *arguments: Any) -> Any:
    return uvloop.run(work(*arguments))


@contextlib.asynccontextmanager
async def background_load(rig: Rig, put_pause_s: float | None) -> AsyncIterator[load.History]:
    """200 appends a second at most, and perhaps ingest. Everything is checked afterwards."""
    history, chance = load.History(), random.Random()
    async with rig.client() as storage:
        logs = [f"probe.{chance.getrandbits(64)}" for _ in range(4)]
        busy = [load.keep_appending(storage, log, history, chance, 0.02) for log in logs]
        if put_pause_s is not None:
            busy += [load.keep_putting(storage, history, chance, TRACE_BYTES, put_pause_s)]
        tasks = [asyncio.create_task(each) for each in busy]
        yield history
        for task in tasks:
            task.cancel()
        await patiently(lambda: load.check_everything(storage, history))
    assert not history.broken, history.broken


async def append_for(folder: Path, name: str, seconds: float) -> tuple[list[float], float]:
    """67 jobs, of uneven pace, each appending 300 bytes at a time under its lease."""
    latencies_s: list[float] = []
    async with Rig(folder).client(name) as storage:

        async def job(number: int) -> None:
            lease = await Lease.take(storage.ledger, f"job.{name}-{number}", EMPTY, b"claim")
            while (began_s := time.monotonic()) < deadline_s:
                await lease.append([os.urandom(300)])
                latencies_s.append(time.monotonic() - began_s)
                await asyncio.sleep(random.expovariate(1 / (0.005 * (1 + number))))
            entries = (await patiently(lambda: storage.ledger.read(lease.log))).entries
            counts.append(len(entries) - 1)

        counts: list[int] = []
        deadline_s, cpu_s = time.monotonic() + seconds, time.process_time()
        await asyncio.gather(*map(job, range(67)))
    assert sum(counts) == len(latencies_s)
    return latencies_s, (time.process_time() - cpu_s) / seconds


async def ledger(rig: Rig, options: argparse.Namespace) -> None:
    calls = [(rig.farm.folder, f"client{number}", options.seconds) for number in range(CLIENTS)]
    results = await in_processes(append_for, calls)
    latencies_s = [seconds for each, _ in results for seconds in each]
    print(f"ledger: {len(latencies_s) / options.seconds:,.0f} appends a second")
    print(f"  {load.spread(latencies_s)}; {max(cpu for _, cpu in results):.0%} of a client's core")


async def put_bytes(folder: Path, name: str, total_bytes: int) -> load.History:
    history = load.History()
    async with Rig(folder).client(name) as storage:
        tasks = [
            asyncio.create_task(
                load.keep_putting(storage, history, random.Random(), TRACE_BYTES, 0)
            )
            for _ in range(4 * len(storage.groups))
        ]
        while history.blob_bytes < total_bytes:
            await asyncio.sleep(0.05)
        for task in tasks:
            task.cancel()
    return history


async def fill(rig: Rig, total_bytes: int) -> list[str]:
    calls = [(rig.farm.folder, f"client{each}", total_bytes // CLIENTS) for each in range(CLIENTS)]
    async with background_load(rig, None) as probe:
        began_s = time.monotonic()
        histories = await in_processes(put_bytes, calls)
        seconds = time.monotonic() - began_s
    put_gb = sum(history.blob_bytes for history in histories) / 1e9
    print(f"ingest: {put_gb:.1f} GB flat out, at {put_gb / seconds * 60:.1f} GB a minute")
    print(f"  puts: {load.spread([each for history in histories for each in history.put_s])}")
    print(f"  appends meanwhile: {load.spread(probe.append_s)}")
    return [blob_id for history in histories for blob_id in history.blobs]


async def ingest(rig: Rig, options: argparse.Namespace) -> None:
    await fill(rig, int(options.gigabytes * 1e9))


async def fetch_at(folder: Path, blob_ids: list[str], start_at: float) -> list[float]:
    """Each fetch has a worker's credential and connections of its own."""
    access = LocalFarm(folder).config().worker.access

    async def worker(blob_id: str) -> float:
        async with connect(access, folder) as storage:
            await asyncio.sleep(start_at - time.time())
            assert len(await patiently(lambda: storage.blobs.get(blob_id))) == TRACE_BYTES
            return time.time() - start_at

    return await asyncio.gather(*map(worker, blob_ids))


async def crowd(rig: Rig, options: argparse.Namespace) -> None:
    async with rig.client() as storage:
        traces = [await storage.blobs.put(os.urandom(TRACE_BYTES)) for _ in range(40)]
    start_at = time.time() + 10
    calls = [(rig.farm.folder, random.choices(traces, k=50), start_at) for _ in range(12)]
    fetching = asyncio.create_task(in_processes(fetch_at, calls))
    await asyncio.sleep(start_at - time.time() - 0.2)
    async with background_load(rig, None) as probe:
        waits_s = [seconds for each in await fetching for seconds in each]
    print(f"crowd: 600 workers fetch 40 traces of 3 MiB at once: {load.spread(waits_s)}")
    print(f"  appends meanwhile: {load.spread(probe.append_s)}")


async def refill(rig: Rig, options: argparse.Namespace) -> None:
    blob_ids = await fill(rig, int(options.gigabytes * 1e9))
    async with background_load(rig, put_pause_s=options.put_pause) as probe:
        await rig.kill("store2")
        rig.wipe("store2")
        await asyncio.sleep(2)
        began_s = time.monotonic()
        rig.start("store2")
        await rig.serving("store2", timeout_s=3600)
        seconds = time.monotonic() - began_s
    print(f"refill: whole in {seconds:.0f} s, beside {probe.blob_bytes / seconds / 1e6:.0f} MB/s")
    print(f"  puts: {load.spread(probe.put_s)}\n  appends: {load.spread(probe.append_s)}")
    print(f"  most memory of a server so far: {peak_memory_mib(rig)} MiB")

    await rig.kill(*STORES)
    began_s = time.monotonic()
    rig.start(*STORES)
    await rig.serving(*STORES, timeout_s=3600)
    print(f"power cut: all serving again in {time.monotonic() - began_s:.0f} s")
    await rig.kill(*(name for name in STORES if name != "store2"))
    async with rig.client() as storage:
        for blob_id in blob_ids:
            await load.check_blob(storage, blob_id, probe)
    assert not probe.broken, probe.broken
    print(f"  the refilled store alone gives back all {len(blob_ids):,} blobs")
    await rig.up()


def peak_memory_mib(rig: Rig) -> int:
    statuses = [
        Path(f"/proc/{pid}/status").read_text() for name in STORES for pid in rig.server_pids(name)
    ]
    return max(int(status.split("VmHWM:")[1].split()[0]) for status in statuses) // 1024


def pin(rig: Rig, cores_per_group: int) -> None:
    """Stands in for separate machines: each group gets its own cores, and the clients the rest."""
    cores = sorted(os.sched_getaffinity(0))
    for store in rig.farm.config().store.access.stores:
        own = cores[store.group * cores_per_group :][:cores_per_group]
        for pid in rig.server_pids(store.name):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                os.sched_setaffinity(int(thread.name), own)
    os.sched_setaffinity(0, cores[2 * cores_per_group :])


PARTS = {"ledger": ledger, "ingest": ingest, "crowd": crowd, "refill": refill}


async def run(options: argparse.Namespace) -> None:
    async with running_stores(options.dir) as rig:
        for _ in range(options.groups - 1):
            await rig.add_group()
        if options.cores_per_group:
            pin(rig, options.cores_per_group)
        for part in options.parts:
            await PARTS[part](rig, options)
            print(f"  (load {os.getloadavg()[0]:.0f}; servers' peak {peak_memory_mib(rig)} MiB)")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="+", choices=PARTS)
    parser.add_argument("--dir", type=Path, required=True, help="needs five times --gigabytes")
    parser.add_argument("--gigabytes", type=float, default=1)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--put-pause", type=float, default=0.1, help="between puts, in a refill")
    parser.add_argument("--groups", type=int, choices=[1, 2], default=1)
    parser.add_argument("--cores-per-group", type=int)
    uvloop.run(run(parser.parse_args()))


if __name__ == "__main__":
    main()

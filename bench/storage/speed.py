"""What stores on this machine can take: appends, ingest, a crowd of readers, and a refill.

python -m bench.storage.speed --dir /var/tmp/speed ledger ingest crowd refill
"""

import argparse
import asyncio
import os
import random
import time
from pathlib import Path

import uvloop

from bench.storage import bulk, load
from bench.storage.clients import in_processes
from bench.storage.crowd import GET_READY_S, PROCESSES, fetch_in_a_crowd
from bench.storage.probe import probing
from bench.storage.rig import Rig, patiently, running_stores
from winnow.farm.storage.access.interface import EMPTY
from winnow.farm.storage.access.lease import Lease

CLIENTS = 3  # processes, as there are coordinators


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


async def lone(rig: Rig, options: argparse.Namespace) -> None:
    """One append at a time, so that none shares a batch."""
    latencies_s: list[float] = []
    async with rig.client() as storage:
        lease = await Lease.take(storage.ledger, "lone", EMPTY, b"claim")
        deadline_s = time.monotonic() + options.seconds
        while (began_s := time.monotonic()) < deadline_s:
            await lease.append([os.urandom(300)])
            latencies_s.append(time.monotonic() - began_s)
    print(f"lone: {len(latencies_s) / options.seconds:,.0f} appends a second")
    print(f"  {load.spread(latencies_s)}")


async def ingest(rig: Rig, options: argparse.Namespace) -> None:
    await bulk.fill(rig.farm.config().coordinator.access, int(options.gigabytes * 1e9))


async def crowd(rig: Rig, options: argparse.Namespace) -> None:
    seed, start_unix_s = random.getrandbits(32), time.time() + GET_READY_S
    await fetch_in_a_crowd(rig.farm.config(), 600, PROCESSES, seed, start_unix_s)


async def refill(rig: Rig, options: argparse.Namespace) -> None:
    access = rig.farm.config().coordinator.access
    blob_ids = await bulk.fill(access, int(options.gigabytes * 1e9))
    async with probing(access, options.put_pause) as probe:
        await rig.kill("store2")
        rig.wipe("store2")
        await asyncio.sleep(2)
        began_s = time.monotonic()
        rig.start("store2")
        await rig.whole("store2", timeout_s=3600)
        seconds = time.monotonic() - began_s
    print(f"refill: whole in {seconds:.0f} s, beside {probe.blob_bytes / seconds / 1e6:.0f} MB/s")
    print(f"  puts: {load.spread(probe.put_s)}\n  appends: {load.spread(probe.append_s)}")
    print(f"  most memory of a server so far: {peak_memory_mib(rig)} MiB")

    await rig.kill("store2")
    began_s = time.monotonic()
    rig.start("store2")
    await rig.serving("store2", timeout_s=3600)
    print(f"crash: serving again in {time.monotonic() - began_s:.1f} s")

    await rig.kill(*rig.stores)
    began_s = time.monotonic()
    rig.start(*rig.stores)
    await rig.serving(*rig.stores, timeout_s=3600)
    print(f"power cut: all serving again in {time.monotonic() - began_s:.0f} s")
    await bulk.read_back(access, blob_ids, only="store2")


def peak_memory_mib(rig: Rig) -> int:
    statuses = [
        Path(f"/proc/{pid}/status").read_text()
        for name in rig.stores
        for pid in rig.server_pids(name)
    ]
    return max(int(status.split("VmHWM:")[1].split()[0]) for status in statuses) // 1024


PARTS = {"ledger": ledger, "lone": lone, "ingest": ingest, "crowd": crowd, "refill": refill}


async def run(options: argparse.Namespace) -> None:
    async with running_stores(options.dir, voter_count=options.voters) as rig:
        for _ in range(options.stores - options.voters):
            await rig.add_store()
        for part in options.parts:
            await PARTS[part](rig, options)
            print(f"  (load {os.getloadavg()[0]:.0f}; servers' peak {peak_memory_mib(rig)} MiB)")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="+", choices=PARTS)
    parser.add_argument("--dir", type=Path, required=True, help="needs four times --gigabytes")
    parser.add_argument("--gigabytes", type=float, default=1)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--put-pause", type=float, default=0.1, help="between puts, in a refill")
    parser.add_argument("--stores", type=int, default=0, help="if there are more than voters")
    parser.add_argument("--voters", type=int, default=6, choices=(5, 6))
    uvloop.run(run(parser.parse_args()))


if __name__ == "__main__":
    main()

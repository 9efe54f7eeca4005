"""What small requests cost six stores in CPU, and how long they take, alone and in crowds.

python -m bench.storage.small --dir /var/tmp/small put get append
"""

import argparse
import asyncio
import collections
import os
import random
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import uvloop

from bench.storage.load import spread
from bench.storage.rig import Rig, patiently, running_stores
from winnow.farm.storage.access.interface import EMPTY
from winnow.farm.storage.blobs.client import connect_blobs

BLOB_BYTES = 50_000


def cpu_s_by_program(rig: Rig) -> dict[str, float]:
    used_s = collections.defaultdict[str, float](float)
    for name in rig.stores:
        launchers, buses = rig.launchers(name), rig.server_pids(name)
        for pid in {*launchers, *rig.children(name)}:
            program = "ledger" if pid in launchers else "bus" if pid in buses else "blobs"
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            used_s[program] += (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return used_s


async def measure(
    rig: Rig, request: Callable[[], Awaitable[object]], at_once: int, seconds: float
) -> tuple[list[float], dict[str, float]]:
    """Gives each request's latency, and the cores that each program has used meanwhile."""
    latencies_s: list[float] = []

    async def keep_asking() -> None:
        while (asked_s := time.monotonic()) < began_s + seconds:
            await request()
            latencies_s.append(time.monotonic() - asked_s)

    before, began_s = cpu_s_by_program(rig), time.monotonic()
    await asyncio.gather(*(keep_asking() for _ in range(at_once)))
    after, took_s = cpu_s_by_program(rig), time.monotonic() - began_s
    return latencies_s, {name: (after[name] - before[name]) / took_s for name in sorted(after)}


async def run(options: argparse.Namespace) -> None:
    async with (
        running_stores(options.dir, options.tls, voter_count=6) as rig,
        rig.client() as storage,
        connect_blobs(rig.farm.config().worker.access) as blobs,
    ):
        saved = [await patiently(lambda: blobs.put(os.urandom(BLOB_BYTES))) for _ in range(30)]
        requests: dict[str, tuple[str, Callable[[], Awaitable[object]]]] = {
            "put": ("blobs", lambda: blobs.put(random.randbytes(BLOB_BYTES))),
            "get": ("blobs", lambda: blobs.get(random.choice(saved))),
            "append": (
                "ledger",
                lambda: storage.ledger.append(os.urandom(8).hex(), [os.urandom(300)], EMPTY),
            ),
        }
        _, idle = await measure(rig, lambda: asyncio.sleep(0.1), 1, options.seconds)
        print("idle cores:", ", ".join(f"{name} {cores:.2f}" for name, cores in idle.items()))
        for kind in options.requests:
            program, request = requests[kind]
            for at_once in (1, options.at_once):
                latencies_s, cores = await measure(rig, request, at_once, options.seconds)
                rate = len(latencies_s) / options.seconds
                cpu_ms = 1000 * (cores[program] - idle[program]) / rate
                print(f"{kind} x{at_once}: {rate:.0f}/s, {cpu_ms:.2f} ms of CPU;", end=" ")
                print(spread(latencies_s), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("requests", nargs="+", choices=("put", "get", "append"))
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--at-once", type=int, default=32)
    parser.add_argument("--tls", action="store_true")
    uvloop.run(run(parser.parse_args()))


if __name__ == "__main__":
    main()

"""Fills the stores of a running farm flat out, or reads back all that they were given.

python -m bench.storage.bulk fill coordinator.json ids.txt --gigabytes 20
python -m bench.storage.bulk read coordinator.json ids.txt --only store2

`fill` adds the id of each acknowledged blob to the file. An id is a hash of every byte.
"""

import argparse
import asyncio
import random
import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import uvloop
from msgspec import structs

from bench.storage import load
from bench.storage.clients import TRACE_BYTES, access_in, client, in_processes
from bench.storage.probe import probing
from bench.storage.rig import patiently
from winnow.farm.config import COPIES, Access
from winnow.farm.runtime.tasks import stop
from winnow.farm.storage.blobs.remote import by_preference

PROCESSES = 3  # as there are coordinators
AT_ONCE = 4  # in one process


async def _put_bytes(access: Access, total_bytes: int) -> tuple[load.History, float]:
    """Stops early when the farm would refuse traces for want of room."""
    history = load.History()
    async with client(access) as storage:
        began_s = time.monotonic()
        tasks = [
            asyncio.create_task(
                load.keep_putting(storage, history, random.Random(), TRACE_BYTES, 0)
            )
            for _ in range(AT_ONCE)
        ]
        while history.blob_bytes < total_bytes and not storage.monitor.lack_of_room():
            await asyncio.sleep(0.05)
        await asyncio.gather(*map(stop, tasks))
        return history, time.monotonic() - began_s


async def fill(access: Access, total_bytes: int, processes: int = PROCESSES) -> list[str]:
    async with probing(access) as probe:
        results = await in_processes(_put_bytes, [(access, total_bytes // processes)] * processes)
    histories = [history for history, _ in results]
    seconds = max(seconds for _, seconds in results)
    put_gb = sum(history.blob_bytes for history in histories) / 1e9
    print(f"fill: {put_gb:.1f} GB flat out, at {put_gb / seconds * 60:.1f} GB a minute")
    print(f"  puts: {load.spread([each for history in histories for each in history.put_s])}")
    print(f"  appends meanwhile: {load.spread(probe.append_s)}")
    return [blob_id for history in histories for blob_id in history.blobs]


async def _read_blobs(access: Access, blob_ids: Sequence[str]) -> None:
    history, left = load.History(), iter(blob_ids)
    async with client(access) as storage:

        async def keep_reading() -> None:
            for blob_id in left:
                await patiently(partial(load.check_blob, storage, blob_id, history), timeout_s=30)

        await asyncio.gather(*(keep_reading() for _ in range(AT_ONCE)))
    assert not history.broken, (len(history.broken), history.broken[:5])


async def read_back(access: Access, blob_ids: Sequence[str], only: str | None = None) -> None:
    """With `only`, just the blobs that belong on that store, and no other can cover for it."""
    if only is not None:
        names = [store.name for store in access.stores]
        blob_ids = [each for each in blob_ids if only in by_preference(names, each)[:COPIES]]
        access = structs.replace(access, stores=(access.stores[names.index(only)],))
    began_s = time.monotonic()
    await in_processes(_read_blobs, [(access, blob_ids[n::PROCESSES]) for n in range(PROCESSES)])
    print(f"read: all {len(blob_ids):,} blobs are right, in {time.monotonic() - began_s:.0f} s")


async def run(options: argparse.Namespace) -> None:
    if options.action == "fill":
        blob_ids = await fill(options.config, int(options.gigabytes * 1e9), options.processes)
        with options.ids.open("a") as record:
            record.writelines(f"{blob_id}\n" for blob_id in blob_ids)
    else:
        await read_back(options.config, options.ids.read_text().split(), options.only)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["fill", "read"])
    parser.add_argument("config", type=access_in, help="the farm's coordinator.json")
    parser.add_argument("ids", type=Path)
    parser.add_argument("--gigabytes", type=float, default=1)
    parser.add_argument("--processes", type=int, default=PROCESSES)
    parser.add_argument("--only", metavar="STORE", help="read from this store and no other")
    uvloop.run(run(parser.parse_args()))


if __name__ == "__main__":
    main()

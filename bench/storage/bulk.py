"""Fills the stores of a running farm flat out, or reads back all that they were given.

python -m bench.storage.bulk fill coordinator.json ids.txt --gigabytes 20
python -m bench.storage.bulk read coordinator.json ids.txt --only store2

`fill` adds the id of each acknowledged blob to the file. An id is a hash of every byte.
"""

import argparse
import asyncio
import collections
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
from winnow.farm.config import Access
from winnow.farm.store.blobs import good_copy, shelf_of
from winnow.farm.store.client import ReplicatedStorage
from winnow.farm.store.links import abandon

PROCESSES = 3  # as there are coordinators
AT_ONCE = 4  # in one process, for each group


async def _put_bytes(access: Access, total_bytes: int) -> tuple[load.History, float]:
    """Stops early when the farm would refuse traces for want of room."""
    history = load.History()
    async with client(access) as storage:
        began_s = time.monotonic()
        tasks = [
            asyncio.create_task(
                load.keep_putting(storage, history, random.Random(), TRACE_BYTES, 0)
            )
            for _ in range(AT_ONCE * len(storage.groups))
        ]
        while history.blob_bytes < total_bytes and not storage.witness.lack_of_room():
            await asyncio.sleep(0.05)
        abandon(tasks)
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


async def _groups_with(storage: ReplicatedStorage, blob_id: str) -> list[int]:
    numbers = []
    for group in storage.groups:
        shelf = shelf_of(group, blob_id)
        subject = f"{shelf.name}.{blob_id}.{blob_id}"
        copies = await asyncio.gather(
            *(good_copy(shelf, link, subject) for link in shelf.links if not link.known_down),
            return_exceptions=True,
        )
        if any(isinstance(copy, bytes) for copy in copies):
            numbers.append(group.number)
    return numbers


async def _read_blobs(access: Access, blob_ids: Sequence[str]) -> collections.Counter[int]:
    """Counts them by the group that holds them."""
    history, left = load.History(), iter(blob_ids)
    by_group: collections.Counter[int] = collections.Counter()
    async with client(access) as storage:

        async def keep_reading() -> None:
            for blob_id in left:
                await patiently(partial(load.check_blob, storage, blob_id, history), timeout_s=30)
                by_group.update(await _groups_with(storage, blob_id))

        await asyncio.gather(*(keep_reading() for _ in range(AT_ONCE)))
    assert not history.broken, (len(history.broken), history.broken[:5])
    return by_group


async def read_back(access: Access, blob_ids: Sequence[str], processes: int = PROCESSES) -> None:
    began_s = time.monotonic()
    shares = [(access, blob_ids[number::processes]) for number in range(processes)]
    by_group = sum(await in_processes(_read_blobs, shares), collections.Counter[int]())
    print(f"read: all {len(blob_ids):,} blobs are right, in {time.monotonic() - began_s:.0f} s")
    print(f"  by group: {dict(sorted(by_group.items()))}")


def only(access: Access, name: str) -> Access:
    """With it, no other store can cover for this one."""
    (store,) = [store for store in access.stores if store.name == name]
    return structs.replace(access, stores=(structs.replace(store, group=0),))


async def run(options: argparse.Namespace) -> None:
    if options.action == "fill":
        blob_ids = await fill(options.config, int(options.gigabytes * 1e9), options.processes)
        with options.ids.open("a") as record:
            record.writelines(f"{blob_id}\n" for blob_id in blob_ids)
    else:
        access = only(options.config, options.only) if options.only else options.config
        await read_back(access, options.ids.read_text().split(), options.processes)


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

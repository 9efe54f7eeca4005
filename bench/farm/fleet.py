"""Many stand-in workers in one process. Takes a worker's configuration, a folder and a count."""

import asyncio
import random
import sys
import time
from functools import partial
from pathlib import Path

import msgspec
import uvloop
from msgspec import Struct

from bench.farm.standin import Planted, StandinPerformer
from winnow.farm.machines.keys import load_worker_config, machine_named_in
from winnow.farm.messages import Replay, new_session
from winnow.farm.store.client import connect
from winnow.farm.worker.node import Worker


class Sighting(Struct, frozen=True, array_like=True):
    """A replay started or ended."""

    event: str
    at_s: float
    worker: str
    job: str
    attempt: int


async def serve(config_path: Path, folder: Path, count: int) -> None:
    folder.mkdir(exist_ok=True)
    known: dict[str, Planted] = {}
    with (folder / "sightings.jsonl").open("ab", buffering=0) as log:

        def watch(worker: str, event: str, job: str, replay: Replay) -> None:
            sighting = Sighting(event, time.time(), worker, job, replay.number)
            log.write(msgspec.json.encode(sighting) + b"\n")

        access = load_worker_config(config_path).access
        machine = machine_named_in(access.password)
        async with connect(access, folder) as storage, asyncio.TaskGroup() as tasks:
            for number in range(count):
                chance = random.Random()
                worker = Worker(
                    new_session(f"{folder.name}-{number}", machine), storage.bus, chance
                )
                watcher = partial(watch, worker.session)
                tasks.create_task(
                    worker.serve(StandinPerformer(storage.blobs, chance, known, watcher))
                )


if __name__ == "__main__":
    uvloop.run(serve(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3])))

"""Many stand-in workers in one process. Takes a worker's configuration, a folder and a count."""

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
from winnow.farm.storage.access.client import connect
from winnow.farm.worker.agent import Agent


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
        async with connect(access, folder) as storage:
            chance, performers = random.Random(), {}
            agent = Agent(new_session(folder.name, machine), storage.bus, chance)
            for worker in map(agent.add_worker, range(count)):
                watcher = partial(watch, worker.session)
                performers[worker] = StandinPerformer(storage.blobs, chance, known, watcher)
            await agent.serve(performers)


if __name__ == "__main__":
    uvloop.run(serve(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3])))

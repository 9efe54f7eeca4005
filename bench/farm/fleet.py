"""Many stand-in machines in one process. Each has its own key, connections and cache.

    python -m bench.farm.fleet FOLDER WORKERS_OF_EACH worker1.json worker2.json ...

It notes each replay in FOLDER/sightings.jsonl, and each blob that it moves in transfers.jsonl.
"""

import asyncio
import random
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import BinaryIO, Literal

import msgspec
import uvloop
from msgspec import Struct

from bench.farm.standin import Planted, StandinPerformer
from winnow.farm.messages import Replay, new_session
from winnow.farm.storage.access.client import connect
from winnow.farm.storage.access.interface import Blobs
from winnow.farm.storage.machines.keys import load_worker_config, machine_named_in
from winnow.farm.worker.agent import Agent
from winnow.farm.worker.reach import WatchedBlobs


class Sighting(Struct, frozen=True, array_like=True):
    """A replay started or ended."""

    event: str
    at_s: float
    worker: str
    job: str
    attempt: int


class Transfer(Struct, frozen=True, array_like=True):
    way: Literal["get", "put"]
    blob: str
    size_bytes: int
    seconds: float


class _MachinesBlobs(WatchedBlobs):
    """Notes each transfer. Workers that want one blob at once share it, as those of an agent do."""

    def __init__(self, blobs: Blobs, note: Callable[[Transfer], None]) -> None:
        super().__init__(blobs)
        self._note = note
        self._under_way: dict[str, asyncio.Task[bytes]] = {}

    async def put(self, source: bytes | Path, generation: int = 0) -> str:
        assert isinstance(source, bytes)
        began_s, blob_id = time.monotonic(), await super().put(source, generation)
        self._note(Transfer("put", blob_id, len(source), time.monotonic() - began_s))
        return blob_id

    async def get(self, blob_id: str) -> bytes:
        if blob_id not in self._under_way:
            self._under_way[blob_id] = asyncio.create_task(self._fetch(blob_id))
        return await asyncio.shield(self._under_way[blob_id])

    async def _fetch(self, blob_id: str) -> bytes:
        try:
            began_s, data = time.monotonic(), await super().get(blob_id)
        finally:
            del self._under_way[blob_id]
        self._note(Transfer("get", blob_id, len(data), time.monotonic() - began_s))
        return data


def _write(log: BinaryIO, record: Struct) -> None:
    log.write(msgspec.json.encode(record) + b"\n")


async def _be_a_machine(
    config_path: Path, folder: Path, workers: int, sightings: BinaryIO, transfers: BinaryIO
) -> None:
    def watch(worker: str, event: str, job: str, replay: Replay) -> None:
        _write(sightings, Sighting(event, time.time(), worker, job, replay.number))

    access, known = load_worker_config(config_path).access, dict[str, Planted]()
    async with connect(access, folder) as storage:
        chance, performers = random.Random(), {}
        blobs = _MachinesBlobs(storage.blobs, partial(_write, transfers))
        agent = Agent(new_session("w", machine_named_in(access.password)), storage.bus, chance)
        for worker in map(agent.add_worker, range(workers)):
            watcher = partial(watch, worker.session)
            performers[worker] = StandinPerformer(blobs, chance, known, watcher)
        await asyncio.gather(agent.serve(performers), blobs.watch(agent.note_reach))


async def serve(folder: Path, workers: int, configs: list[Path]) -> None:
    folder.mkdir(exist_ok=True)
    with (
        (folder / "sightings.jsonl").open("ab", buffering=0) as sightings,
        (folder / "transfers.jsonl").open("ab", buffering=0) as transfers,
    ):
        await asyncio.gather(
            *(_be_a_machine(config, folder, workers, sightings, transfers) for config in configs)
        )


if __name__ == "__main__":
    uvloop.run(serve(Path(sys.argv[1]), int(sys.argv[2]), [*map(Path, sys.argv[3:])]))

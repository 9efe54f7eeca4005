"""What an agent keeps on its disk: cached files, and a log of its replays."""

import asyncio
import itertools
import logging
import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from winnow.farm.messages import Replay
from winnow.farm.storage.access.interface import Blobs
from winnow.farm.storage.access.slim_traces import whole_trace
from winnow.trace import hashing
from winnow.trace.errors import BadInputError
from winnow.trace.own_folders import claim, is_own
from winnow.trace.removal import remove_folder

logger = logging.getLogger(__name__)

CACHE_BYTES = 2**30
REPLAY_LOG_BYTES = 64 * 2**20
HUNG_AFTER_S = 8


async def watch_disk(folder: Path, report: Callable[[bool], None]) -> None:
    """Writes to the worker's disk every second, and reports whether the disk answers.

    A task waits for the disk in a thread, so a worker whose disk hangs would go on calling its
    coordinator, and keep its task. An error is an answer: the task meets it too, and fails.
    """

    def write() -> None:
        with suppress(OSError):
            (folder / "alive").touch()

    while True:
        writing = asyncio.ensure_future(asyncio.to_thread(write))
        # Seconds are counted one by one, so that a pause of the whole worker counts as one.
        for waited_s in itertools.count(1):
            if (await asyncio.wait([writing], timeout=1))[0]:
                break
            if waited_s == HUNG_AFTER_S:
                report(False)
                logger.error("%s hangs, so this worker stands back until it answers", folder)
        report(True)
        await asyncio.sleep(1)


def gather_folders_of_cores(folder: Path) -> None:
    """Takes over what was stored when each core's worker had an outbox and a cache of its own."""
    for trace in [*folder.glob("core-*/outbox/*")]:
        (folder / "outbox").mkdir(exist_ok=True)
        trace.rename(folder / "outbox" / trace.name)


def clear_scratch(scratch: Path) -> None:
    """Removes what a killed worker has left, unless the folder may be somebody else's."""
    if is_own(scratch):
        remove_folder(scratch)
    try:
        claim(scratch)
    except (OSError, BadInputError) as error:
        logger.warning("what a killed worker leaves behind will stay: %s", error)


class BlobCache:
    """Keeps the files that an agent's workers have lately fetched, such as traces, on its disk.

    Workers that want one file at the same time share one download.
    Nothing depends on it. A file that is damaged, or could not be written, is fetched again.
    """

    def __init__(self, folder: Path, blobs: Blobs) -> None:
        folder.mkdir(exist_ok=True)
        self._folder = folder
        self._blobs = blobs
        self._under_way: dict[str, asyncio.Task[bytes]] = {}

    async def get(self, blob_id: str) -> bytes:
        return await whole_trace(await self._as_stored(blob_id), self._blobs, self._as_stored)

    async def _as_stored(self, blob_id: str) -> bytes:
        """A download goes on if this is cancelled, since other workers may be waiting for it."""
        if blob_id not in self._under_way:
            self._under_way[blob_id] = asyncio.create_task(self._read_or_fetch(blob_id))
        return await asyncio.shield(self._under_way[blob_id])

    async def _read_or_fetch(self, blob_id: str) -> bytes:
        try:
            data = await asyncio.to_thread(self._read, blob_id)
            if data is None:
                data = await self._blobs.get(blob_id)
                await asyncio.to_thread(self._write, blob_id, data)
            return data
        finally:
            del self._under_way[blob_id]

    def _read(self, blob_id: str) -> bytes | None:
        path = self._folder / blob_id
        with suppress(OSError):
            data = path.read_bytes()
            if hashing.blob_id(data) == blob_id:
                path.touch()
                return data
        return None

    def _write(self, blob_id: str, data: bytes) -> None:
        with suppress(OSError):
            total_bytes = len(data)
            cached = [path for path in self._folder.iterdir() if hashing.is_blob_id(path.name)]
            held_bytes = sum(path.stat().st_size for path in cached)
            room_bytes = min(CACHE_BYTES, (held_bytes + shutil.disk_usage(self._folder).free) // 4)
            for path in sorted(cached, key=lambda each: -each.stat().st_mtime):
                total_bytes += path.stat().st_size
                if total_bytes > room_bytes:
                    path.unlink()
            if len(data) <= room_bytes:
                (self._folder / blob_id).write_bytes(data)


class ReplayTimesLog:
    """A file with the true start and end of each replay, for checking the farm's promises."""

    def __init__(self, path: Path, worker: str) -> None:
        self._path = path
        self._worker = worker

    def write(self, event: str, job: str, replay: Replay, unix_s: float, **more: str) -> None:
        line = {
            "event": event,
            "unix_s": unix_s,
            "worker": self._worker,
            "job": job,
            "attempt": replay.number,
            "subsequence": replay.subsequence.identity(),
            "in_batch": replay.in_batch,
        }
        with self._path.open("ab") as stream:
            stream.write(msgspec.json.encode(line | more) + b"\n")
            is_full = stream.tell() > REPLAY_LOG_BYTES
        if is_full:
            self._path.rename(self._path.with_suffix(".old.jsonl"))

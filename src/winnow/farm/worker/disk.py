"""What a worker keeps in its folder: cached traces, unacknowledged ones, and a log of replays."""

import asyncio
import logging
import os
import shutil
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from winnow.farm.jobs import Receipt
from winnow.farm.messages import Replay, Taken
from winnow.farm.store.interface import Blobs, StoreError
from winnow.trace import hashing

logger = logging.getLogger(__name__)

CACHE_BYTES = 2**30
REPLAY_LOG_BYTES = 64 * 2**20
RETRY_S = 1.0


class BlobCache:
    """Nothing depends on it: a file that is damaged, or cannot be written, is fetched again."""

    def __init__(self, folder: Path, blobs: Blobs) -> None:
        folder.mkdir(exist_ok=True)
        self._folder = folder
        self._blobs = blobs

    async def get(self, blob_id: str) -> bytes:
        data = await asyncio.to_thread(self._read, blob_id)
        if data is None:
            data = await self._blobs.get(blob_id)
            await asyncio.to_thread(self._write, blob_id, data)
        return data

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
            held_bytes = sum(path.stat().st_size for path in self._folder.iterdir())
            room_bytes = min(CACHE_BYTES, (held_bytes + shutil.disk_usage(self._folder).free) // 4)
            for path in sorted(self._folder.iterdir(), key=lambda each: -each.stat().st_mtime):
                total_bytes += path.stat().st_size
                if total_bytes > room_bytes:
                    path.unlink()
            if len(data) <= room_bytes:
                (self._folder / blob_id).write_bytes(data)


class Outbox:
    """Failing traces stay here until the farm has acknowledged them, across restarts too."""

    def __init__(
        self, folder: Path, blobs: Blobs, offer: Callable[[str, str], Awaitable[Taken | None]]
    ) -> None:
        folder.mkdir(exist_ok=True)
        self._folder = folder
        self._blobs = blobs
        self._offer = offer
        for cut_short in folder.glob("*.partial"):
            cut_short.unlink()
        self._has_mail = asyncio.Event()
        self._receipts: dict[Path, asyncio.Future[Receipt]] = {}

    async def send(self, campaign: str, trace: bytes) -> Receipt:
        """The trace goes on its way even if this is cancelled."""
        path = self._folder / f"{campaign}.{time.time_ns()}.trace"
        self._receipts[path] = asyncio.get_running_loop().create_future()
        try:
            await asyncio.shield(self._keep(path, trace))
            return await self._receipts[path]
        finally:
            del self._receipts[path]

    async def deliver(self) -> None:
        """Until cancelled."""
        saved: dict[Path, str] = {}
        while True:
            self._has_mail.clear()
            paths = sorted(self._folder.glob("*.trace"))
            if not paths:
                await self._has_mail.wait()
            for path in paths:
                try:
                    saved[path] = saved.get(path) or await self._blobs.put(path)
                    taken = await self._offer(path.name.partition(".")[0], saved[path])
                    if taken is not None:
                        del saved[path]
                        self._settle(path, taken)
                except (StoreError, OSError) as error:
                    logger.warning("%s must wait: %s", path, error)
            if any(path.exists() for path in paths):
                await asyncio.sleep(RETRY_S)

    def _settle(self, path: Path, taken: Taken) -> None:
        waiting = self._receipts.get(path)
        is_awaited = waiting is not None and not waiting.done()
        if taken.complaint:
            logger.error("%s was refused, and is quarantined: %s", path, taken.complaint)
            path.rename(path.with_suffix(".refused"))
            if waiting is not None and is_awaited:
                waiting.set_exception(OSError(f"its trace was refused: {taken.complaint}"))
            return
        path.unlink()
        if waiting is not None and is_awaited:
            waiting.set_result(taken.receipt)

    async def _keep(self, path: Path, trace: bytes) -> None:
        await asyncio.to_thread(_write_durably, path, trace)
        self._has_mail.set()


def _write_durably(path: Path, data: bytes) -> None:
    partial = path.with_suffix(".partial")
    try:
        with partial.open("wb") as stream:
            stream.write(data)
            stream.flush()
            os.fsync(stream.fileno())
        partial.rename(path)
    finally:
        partial.unlink(missing_ok=True)
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)


class ReplayTimesLog:
    """When each replay really starts and ends, for whoever wants to check up on the farm."""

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
            "in_batch": replay.keep_log,
        }
        with self._path.open("ab") as stream:
            stream.write(msgspec.json.encode(line | more) + b"\n")
            is_full = stream.tell() > REPLAY_LOG_BYTES
        if is_full:
            self._path.rename(self._path.with_suffix(".old.jsonl"))

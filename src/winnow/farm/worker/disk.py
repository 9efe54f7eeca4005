"""What an agent keeps on its disk: cached files, traces waiting for upload, and a replay log."""

import asyncio
import itertools
import logging
import shutil
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from winnow.farm.jobs import Receipt
from winnow.farm.messages import Replay, Taken
from winnow.farm.service import write_private
from winnow.farm.storage.access.interface import Blobs, StoreError
from winnow.farm.storage.access.slim_traces import whole_trace
from winnow.trace import hashing
from winnow.trace.removal import remove_folder

logger = logging.getLogger(__name__)

CACHE_BYTES = 2**30
REPLAY_LOG_BYTES = 64 * 2**20
RETRY_S = 1.0
SLOW_UPLOAD_S = 2.0
HUNG_AFTER_S = 8
# A trace that was refused is sent again after this long, and then after twice as long each time.
FIRST_QUARANTINE_S = 60.0
# A task waits this long for its trace's receipt. After that its campaign waits, without a worker.
RECEIPT_PATIENCE_S = 60.0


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
    for unused in [*folder.glob("core-*/cache"), *folder.glob("core-*/scratch")]:
        remove_folder(unused)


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
            held_bytes = sum(path.stat().st_size for path in self._folder.iterdir())
            room_bytes = min(CACHE_BYTES, (held_bytes + shutil.disk_usage(self._folder).free) // 4)
            for path in sorted(self._folder.iterdir(), key=lambda each: -each.stat().st_mtime):
                total_bytes += path.stat().st_size
                if total_bytes > room_bytes:
                    path.unlink()
            if len(data) <= room_bytes:
                (self._folder / blob_id).write_bytes(data)


class Outbox:
    """Keeps the failing traces that a worker has found until the farm has acknowledged them.

    They are synced to the disk, so they outlast a restart of the worker. A refusal is never final,
    since a farm that has lost its disks knows neither the upload nor, until its backup is restored,
    the campaign.
    """

    def __init__(
        self,
        folder: Path,
        blobs: Blobs,
        offer: Callable[[str, str], Awaitable[Taken | None]],
        tell_of: Callable[[str, str], Awaitable[None]] = lambda *_: asyncio.sleep(0),
    ) -> None:
        """`offer` gets a trace's campaign and id once it is uploaded, and `tell_of` until then."""
        folder.mkdir(exist_ok=True)
        self._folder = folder
        self._blobs = blobs
        self._offer = offer
        self._tell_of = tell_of
        for cut_short in folder.glob("*.draft"):
            cut_short.unlink()
        self._has_mail = asyncio.Event()
        self._answers: dict[Path, asyncio.Future[Taken]] = {}
        self._quarantines_s: dict[Path, float] = {}
        for refused in [*folder.glob("*.refused")]:
            self._end_quarantine(refused.with_suffix(".trace"))

    async def send(self, campaign: str, trace: bytes) -> Receipt | None:
        """Saves a failing trace on this worker's disk, and returns once the farm has acknowledged
        it. Gives None if that takes long, as it does while the stores are nearly full.

        It is delivered all the same, and even if this is cancelled.
        """
        path = self._folder / f"{campaign}.{time.time_ns()}.trace"
        self._answers[path] = asyncio.get_running_loop().create_future()
        try:
            await asyncio.shield(self._keep(path, trace))
            await asyncio.wait([self._answers[path]], timeout=RECEIPT_PATIENCE_S)
        finally:
            answer = self._answers.pop(path)
        if not answer.done():
            return None
        taken = answer.result()
        if taken.complaint:
            raise OSError(f"its trace was refused: {taken.complaint}")
        return taken.receipt

    async def deliver(self, at_once: int = 1) -> None:
        """Uploads the outbox's traces and offers them to a coordinator, until it is cancelled."""
        turns, under_way = asyncio.Semaphore(at_once), set[Path]()

        async def deliver_one(path: Path) -> None:
            await self._deliver(path, turns)
            under_way.remove(path)

        async with asyncio.TaskGroup() as tasks:
            while True:
                self._has_mail.clear()
                for path in sorted({*self._folder.glob("*.trace")} - under_way):
                    under_way.add(path)
                    tasks.create_task(deliver_one(path))
                await self._has_mail.wait()

    async def _deliver(self, path: Path, turns: asyncio.Semaphore) -> None:
        campaign, trace = path.name.partition(".")[0], ""
        while path.exists():
            try:
                async with turns:
                    trace = trace or await self._upload(campaign, path)
                    if taken := await self._offer(campaign, trace):
                        self._settle(path, taken)
                        return
            except (StoreError, OSError) as error:
                logger.warning("%s must wait: %s", path, error)
            await asyncio.sleep(RETRY_S)

    async def _upload(self, campaign: str, path: Path) -> str:
        """Tells the farm of the trace if its upload fails, and for as long as that is slow.

        This worker may be cut off from the stores alone. Its run is then made again by another, and
        that must not pass for the only one.
        """
        uploading, trace = asyncio.create_task(self._blobs.put(path)), ""
        try:
            while True:
                await asyncio.wait([uploading], timeout=SLOW_UPLOAD_S)
                if not uploading.done() or uploading.exception():
                    trace = trace or await asyncio.to_thread(hashing.blob_id, path)
                    await self._tell_of(campaign, trace)
                if uploading.done():
                    return uploading.result()
        finally:
            uploading.cancel()

    def _settle(self, path: Path, taken: Taken) -> None:
        """Takes a trace out of the outbox, and gives the answer to whoever still waits for it."""
        if taken.complaint:
            logger.error("%s was refused, and is quarantined: %s", path, taken.complaint)
            path.rename(path.with_suffix(".refused"))
            wait_s = self._quarantines_s.get(path, FIRST_QUARANTINE_S)
            self._quarantines_s[path] = 2 * wait_s
            asyncio.get_running_loop().call_later(wait_s, self._end_quarantine, path)
        else:
            path.unlink()
            self._quarantines_s.pop(path, None)
        if (waiting := self._answers.get(path)) and not waiting.done():
            waiting.set_result(taken)

    def _end_quarantine(self, path: Path) -> None:
        with suppress(OSError):  # an operator may have removed it
            path.with_suffix(".refused").rename(path)
            self._has_mail.set()

    async def _keep(self, path: Path, trace: bytes) -> None:
        await asyncio.to_thread(write_private, path, trace)
        self._has_mail.set()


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

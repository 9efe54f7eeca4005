"""The farm's storage in one folder, for a coordinator and workers that share one process.

It offers what the stores offer (see storage/access/interface.py), but keeps a single copy of
everything: the ledger in an SQLite file, and each blob in a file that is named by its id. A write
is synced before it is confirmed, and a blob is checked against its id whenever it is read.
"""

import asyncio
import sqlite3
import time
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

import msgspec

from winnow.farm.runtime.service import sync_folder, write_private
from winnow.farm.storage.access.interface import (
    EMPTY,
    Append,
    ConflictError,
    DamagedError,
    Health,
    NoSuchBlobError,
    Page,
    UnavailableError,
)
from winnow.trace import hashing

_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS appends (version INTEGER PRIMARY KEY, log TEXT, entries BLOB);
CREATE INDEX IF NOT EXISTS by_log ON appends (log, version);
"""


# Turns an error of the disk, within a `with` block, into a refusal by the storage.
Writing = Callable[[], AbstractContextManager[None]]


class FolderLedger:
    def __init__(self, path: Path, writing: Writing) -> None:
        self._writing = writing
        self.database = sqlite3.connect(path, isolation_level=None)
        self.database.executescript(_SCHEMA)
        sync_folder(path.parent)

    def unix_s(self) -> float:
        return time.time()

    def taken_back_unix_s(self) -> float:
        return 0

    async def read(self, logs: str, after: int = EMPTY, limit: int | None = None) -> Page:
        # With the plus sign, SQLite goes through the new appends and not through all that match.
        condition = "+log GLOB ?" if "*" in logs else "log = ?"
        query = f"SELECT * FROM appends WHERE {condition} AND version > ? ORDER BY version LIMIT ?"
        appends = tuple(
            Append(log, version, tuple(msgspec.msgpack.decode(entries)))
            for version, log, entries in self.database.execute(query, [logs, after, limit or -1])
        )
        return Page(appends, appends[-1].version if appends else after)

    async def append(
        self,
        log: str,
        entries: Sequence[bytes],
        after: int,
        write_id: str | None = None,
        keep_up_to: int | None = None,
    ) -> int:
        """Appends entries to a log if it is still at version `after`, and returns the new version.

        `write_id` is ignored, since no answer can be lost within one process. So is `keep_up_to`:
        old entries are never dropped.
        """
        query = "SELECT max(version) FROM appends WHERE log = ?"
        if (self.database.execute(query, [log]).fetchone()[0] or EMPTY) != after:
            raise ConflictError(f"the log {log} is no longer at version {after}")
        row = [log, msgspec.msgpack.encode(entries)]
        with self._writing():
            written = self.database.execute("INSERT INTO appends VALUES (NULL, ?, ?)", row)
        return written.lastrowid or 0


class FolderBlobs:
    def __init__(self, folder: Path, writing: Writing) -> None:
        folder.mkdir(exist_ok=True)
        sync_folder(folder.parent)
        self._writing = writing
        self.folder = folder

    async def put(self, source: bytes | Path, generation: int = 0) -> str:
        data = source.read_bytes() if isinstance(source, Path) else source
        blob_id = hashing.blob_id(data)
        with self._writing():
            write_private(self.folder / blob_id, data)
        return blob_id

    async def get(self, blob_id: str) -> bytes:
        try:
            data = (self.folder / blob_id).read_bytes()
        except FileNotFoundError:
            raise NoSuchBlobError(f"there is no blob {blob_id} in {self.folder}") from None
        if hashing.blob_id(data) != blob_id:
            raise DamagedError(f"{self.folder / blob_id} is damaged")
        return data

    async def stream(self, blob_id: str) -> AsyncIterator[bytes]:
        yield await self.get(blob_id)

    async def size_bytes(self, blob_id: str) -> int:
        return len(await self.get(blob_id))

    async def generations(self, blob_id: str) -> set[int]:
        return {0}

    async def delete(self, blob_id: str, generation: int = 0) -> None:
        (self.folder / blob_id).unlink(missing_ok=True)

    async def are_in_reach(self) -> bool:
        return True


class InProcessBus:
    """Hands each message to its receivers through the event loop."""

    def __init__(self) -> None:
        self._receivers: list[tuple[str, Callable[[bytes], None]]] = []
        self._by_machine: dict[str, Callable[[str, bytes], None]] = {}

    async def publish(self, subject: str, data: bytes) -> None:
        loop = asyncio.get_running_loop()
        for wanted, receive in self._receivers:
            if wanted == subject:
                loop.call_soon(receive, data)
        start, _, machine = subject.rpartition(".")
        if start in self._by_machine:
            loop.call_soon(self._by_machine[start], machine, data)

    async def subscribe(self, subject: str, receive: Callable[[bytes], None]) -> None:
        self._receivers.append((subject, receive))

    async def hear_machines(self, subject: str, receive: Callable[[str, bytes], None]) -> None:
        self._by_machine[subject] = receive


class FolderStorage:
    def __init__(self, folder: Path) -> None:
        self.trouble = ""  # why a write has failed, if one has. Nothing is written after that
        self.ledger = FolderLedger(folder / "ledger.sqlite", self.writing)
        self.blobs = FolderBlobs(folder / "blobs", self.writing)
        self.bus = InProcessBus()

    @contextmanager
    def writing(self) -> Iterator[None]:
        """Wraps each write. Once one has failed all are refused, so that no job is blamed."""
        if not self.trouble:
            try:
                yield
                return
            except (OSError, sqlite3.Error) as error:
                self.trouble = str(error)
        raise UnavailableError(self.trouble)

    def health(self) -> Health:
        return Health(refusal=self.trouble or None)

    async def bases(self) -> list[int]:
        return [0]

    async def require_writable(self) -> None:
        if self.trouble:
            raise UnavailableError(self.trouble)

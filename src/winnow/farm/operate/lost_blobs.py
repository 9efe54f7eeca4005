"""Holds the blobs that the ledger names against what the stores have.

The stores compare their listings only with each other's, and a blob that has vanished from all of
them is in none. A running store misses its own copies, but cannot know of those that went while it
was stopped, or with its disk, or from a bucket.

A blob is saved before the ledger names it, and deleted only after the ledger has recorded that. So
it is lost if the ledger names it both before and after every store has said that it has no copy.
"""

import collections
import contextlib
import os
import sqlite3
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from winnow.farm.config import Access
from winnow.farm.operate.backup import for_each, patiently
from winnow.farm.operate.named_blobs import (
    GIVEN_UP_LOG,
    NAMING_LOGS,
    NamedBlobs,
    blobs_in_archive,
    blobs_in_log,
)
from winnow.farm.storage.access.client import ReplicatedStorage, connect
from winnow.farm.storage.access.interface import EMPTY, DamagedError, NoSuchBlobError
from winnow.trace.hashing import digest

APPENDS_AT_ONCE = 2000
# Each takes a dozen calls to prove, so the search ends once it has found this many.
MOST_NAMED = 100


async def find_lost_blobs(access: Access, give_up: bool = False) -> list[str]:
    """The blobs that the ledger names, and of which no store has a copy.

    With `give_up` it finds all of them, and records that they are no longer to be looked for.
    """
    with tempfile.TemporaryDirectory() as scratch, contextlib.closing(_ArchiveCache()) as cache:
        async with connect(access, Path(scratch)) as storage:
            # A blob that such a store has lost is looked for by itself, and so is never missed.
            storage.blobs.trusts_unchecked_stores = True
            search = _Search(storage, cache)
            lost = await search.find(None if give_up else MOST_NAMED)
            if give_up:
                await search.give_up(lost)
            return lost


class _Search:
    def __init__(self, storage: ReplicatedStorage, cache: "_ArchiveCache") -> None:
        self._storage = storage
        self._cache = cache
        self._named = NamedBlobs()
        self._suspects: set[str] = set()  # listed as damaged, so only reading all of one can tell
        self._read_up_to = dict.fromkeys((*NAMING_LOGS, GIVEN_UP_LOG), EMPTY)

    async def find(self, most: int | None) -> list[str]:
        await self._read_ledger()
        await for_each(self._named.archives, self._read_archive)
        await for_each(self._named.logs_of_replays(), self._read_log)
        unlisted, lost = await self._unlisted(), list[str]()
        while unlisted and (most is None or len(lost) < most):
            versions = {blob: unlisted.pop(blob) for blob in [*unlisted][:most]}
            lost += await self._lost_among(versions)
        return sorted(lost)[:most]

    async def give_up(self, blobs: list[str]) -> None:
        entries = [msgspec.json.encode((blob, self._named.named_at(blob))) for blob in blobs]
        version = self._read_up_to[GIVEN_UP_LOG]
        for start in range(0, len(entries), APPENDS_AT_ONCE):
            some = entries[start : start + APPENDS_AT_ONCE]
            version = await self._storage.ledger.append(GIVEN_UP_LOG, some, version)

    async def _read_ledger(self) -> None:
        """Takes in what has been appended since the last call."""
        for logs in self._read_up_to:
            has_more = True
            while has_more:
                after = self._read_up_to[logs]
                read = partial(self._storage.ledger.read, logs, after, APPENDS_AT_ONCE)
                page = await patiently(read)
                for append in page.appends:
                    self._named.take(append)
                self._read_up_to[logs] = page.version
                has_more = len(page.appends) == APPENDS_AT_ONCE

    async def _read_archive(self, archive: str) -> None:
        self._named.take_archive(archive, await self._blobs_in(archive, blobs_in_archive))

    async def _read_log(self, log: str) -> None:
        self._named.take_log(log, await self._blobs_in(log, blobs_in_log))

    async def _blobs_in(self, blob: str, find: Callable[[bytes], set[str]]) -> set[str]:
        if (blobs := self._cache.get(blob)) is None:
            try:
                blobs = find(await self._storage.blobs.get(blob))
            except (NoSuchBlobError, DamagedError):
                return set()  # it is reported like any other blob
            self._cache.put(blob, blobs)
        return blobs

    async def _unlisted(self) -> dict[str, int]:
        """The blobs that no store lists as sound, each with the version that last named it."""
        by_prefix, unlisted = collections.defaultdict(set), {}
        for blob in self._named.all():
            by_prefix[blob[0]].add(blob)
        for prefix, blobs in sorted(by_prefix.items()):
            listing = await patiently(partial(self._storage.blobs.listing, prefix))
            self._suspects |= {name.partition(".")[0] for name in listing.damaged}
            sound = {name.partition(".")[0] for name in listing.copies - listing.damaged}
            for blob in sorted(blobs - sound):
                if not self._named.is_given_up(blob):
                    unlisted[blob] = self._named.named_at(blob)
        return unlisted

    async def _lost_among(self, versions: dict[str, int]) -> list[str]:
        """A listing is no proof, since repair may have moved a copy, or the farm deleted it."""
        absent = []

        async def look_for(blob: str) -> None:
            try:
                await self._storage.blobs.size_bytes(blob)
                if blob in self._suspects:
                    async for _ in self._storage.blobs.stream(blob):
                        pass
            except (NoSuchBlobError, DamagedError):
                absent.append(blob)

        await for_each(versions, look_for)
        await self._read_ledger()
        # A trace with a later mark may have been deleted, and have been submitted again since.
        return [
            blob
            for blob in self._named.all().intersection(absent)
            if self._named.marked_at(blob) <= versions[blob]
        ]


class _ArchiveCache:
    """Remembers, on the operator's machine, which blobs each archive or slim log names.

    An archive never changes, so nothing here can be out of date. It only saves fetching them all at
    every call, so a file that cannot be used, or a row that fails its check, is passed over.
    """

    def __init__(self) -> None:
        self._database: sqlite3.Connection | None = None
        with contextlib.suppress(sqlite3.Error, OSError, RuntimeError):
            folder = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "winnow"
            folder.mkdir(parents=True, exist_ok=True)
            # The number must rise whenever `blobs_in_archive` finds more in the same bytes.
            self._path = folder / "archives-1.sqlite"
            self._path.touch(mode=0o600)
            self._database = sqlite3.connect(self._path, timeout=0)
        self._run("CREATE TABLE IF NOT EXISTS archives (id PRIMARY KEY, blobs, checksum)")

    def get(self, archive: str) -> set[str] | None:
        rows = self._run("SELECT blobs, checksum FROM archives WHERE id = ?", archive)
        for blobs, checksum in rows:
            if checksum == _checksum(archive, blobs):
                return {*blobs.split()}
        return None

    def put(self, archive: str, blobs: set[str]) -> None:
        text = " ".join(blobs)
        self._run("REPLACE INTO archives VALUES (?, ?, ?)", archive, text, _checksum(archive, text))

    def close(self) -> None:
        self._run("COMMIT")
        if self._database is not None:
            self._database.close()

    def _run(self, statement: str, *values: str) -> list[tuple[str, str]]:
        try:
            return self._database.execute(statement, values).fetchall() if self._database else []
        except sqlite3.Error as error:
            if getattr(error, "sqlite_errorname", "") in ("SQLITE_CORRUPT", "SQLITE_NOTADB"):
                with contextlib.suppress(OSError):
                    self._path.unlink()
            return []


def _checksum(archive: str, blobs: str) -> str:
    return digest(f"{archive} {blobs}".encode())

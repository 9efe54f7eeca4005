"""One store's copy of the ledger, the farm's replicated log, in an SQLite file.

Every change is one synced transaction. The copy has a row for each append, and a head with the
digest of all the rows. The digest is the XOR of their hashes, so it can be kept up as rows come and
go, and two copies with the same digest hold the same. Say that a copy is at version 40, and another
store's at 55:

    other.snapshot(after=40)   its head (55, digest d), and its rows 41 to 55
    copy.take(those frames)    adds the rows, and commits only if its own digest is now d

If it is not, this copy was not simply an earlier state of the other, and it takes
`snapshot(after=0)` instead, once it has saved what it held in a separate file. So a catch-up is
complete or has not happened, wherever the power is cut, and it never destroys a write.

A ledger may have many gigabytes, so whatever reads or writes all of it runs in a thread.
"""

import asyncio
import contextlib
import errno
import fnmatch
import hashlib
import logging
import os
import sqlite3
import time
import zlib
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct, structs

from winnow.farm.runtime.service import sync_folder
from winnow.farm.storage.access.calls import (
    Answer,
    Epoch,
    Head,
    MismatchError,
    Read,
    Reply,
    Write,
    framed,
)
from winnow.farm.storage.access.interface import COMPACTION_LAG, EMPTY, UnavailableError
from winnow.farm.storage.ledger.watchdog import in_a_thread

PAGE_BYTES = 2**20

_SUFFIXES = ("", "-wal", "-shm")  # of the files that SQLite makes of one
_FIRST_WORD = "substr(log, 1, instr(log || '.', '.') - 1)"
_SCHEMA = f"""
BEGIN;
CREATE TABLE IF NOT EXISTS appends (
    version INTEGER PRIMARY KEY, log TEXT, keep_up_to INTEGER, record BLOB
);
CREATE INDEX IF NOT EXISTS by_log ON appends (log, version);
CREATE INDEX IF NOT EXISTS by_first_word ON appends ({_FIRST_WORD}, version);
CREATE TABLE IF NOT EXISTS head (id INTEGER PRIMARY KEY, record BLOB, checksum INTEGER);
COMMIT;
"""
# These errors do not show that the file is damaged. It must be kept, since it may be the only one
# with the last writes.
_NO_VERDICT = tuple(
    f"SQLITE_{name}" for name in ("FULL", "IOERR", "CANTOPEN", "BUSY", "NOMEM", "INTERRUPT")
)
# What ext4 and XFS answer when a file's inode or folder fails its checksum.
_DAMAGE = (errno.EBADMSG, errno.EUCLEAN)

Row = tuple[int, str, int | None, bytes]
# streams one ledger's rows above a given version
Snapshots = Callable[[int], AsyncGenerator[bytes, None]]
Connect = Callable[[Path], sqlite3.Connection]

SET_ASIDE_FILES = "set-aside-*.sqlite"

logger = logging.getLogger(__name__)


def _connection_to(path: Path) -> sqlite3.Connection:
    return sqlite3.connect(path, isolation_level=None, check_same_thread=False)


class DamagedCopyError(Exception):
    """A store's file of the replicated log cannot be read, or its rows do not match their saved
    hash.
    """


class SnapshotHeader(Struct, frozen=True):
    """The first record sent when one store copies the replicated log to another.

    It says how far the sender's copy has got. Pages of the log's rows follow it.
    """

    head: Head
    sequence: int  # the last batch of the epoch that the source had applied
    after: int


class Copy:
    """One store's copy of the farm's replicated log, in an SQLite file. Call `open` before use."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.head: Head | None = None  # None while it is closed, or lost to damage
        # The last batch of the epoch that it has applied. That is not saved, since a store
        # that restarts catches up from another store.
        self.sequence = 0
        self.write_s = 0.0  # a moving average of how long `apply` takes when it writes
        self._damaged_path = path.with_suffix(".damaged")
        self._incoming_path = path.with_name("incoming.sqlite")
        self._database: sqlite3.Connection | None = None
        self._changing = asyncio.Lock()  # held while the file may be ahead of `head`
        self._inode = 0
        self._digest = 0  # of the rows, inside a transaction

    async def open(self) -> None:
        """Opens the file, after checking every row of it.

        A damaged file is renamed, and a new one begun.
        """
        await in_a_thread(self.close)
        try:
            head, _ = await check(self.path)
            await in_a_thread(partial(_require_a_writable_format, self.path))
        except DamagedCopyError:
            self.condemn()
            head = None
        self.path.parent.mkdir(parents=True, exist_ok=True)
        self._incoming_path.unlink(missing_ok=True)
        head = head or (None if self._damaged_path.exists() else Head())
        await in_a_thread(partial(self._connect, head, sequence=0))

    def _connect(self, head: Head | None, sequence: int) -> None:
        self._inode = 0
        self._database = _connection_to(self.path)
        self._run("PRAGMA journal_mode = WAL")
        self._run("PRAGMA synchronous = FULL")
        self._run(f"PRAGMA journal_size_limit = {64 * 2**20}")
        self._database.executescript(_SCHEMA)
        # A killed process may have left a commit unsynced, which we are about to vouch for.
        self._run("PRAGMA wal_checkpoint(FULL)")
        sync_folder(self.path.parent)
        sync_folder(self.path.parent.parent)
        self.head, self.sequence, self._inode = head, sequence, self.path.stat().st_ino

    def close(self) -> None:
        if self._database is not None:
            self._database.close()
        self._database = self.head = None

    def condemn(self) -> None:
        """Renames the file as damaged, so that it is never used again."""
        self.close()
        for suffix in _SUFFIXES:
            with contextlib.suppress(FileNotFoundError):
                Path(f"{self.path}{suffix}").replace(f"{self._damaged_path}{suffix}")

    def reserved(self) -> Epoch:
        """The latest epoch that anyone has tried to start on this store.

        An epoch is the replicated log's life from one cold start to the next. A new one must be
        later than this, even if that try failed.
        """
        assert self._database is not None
        return _reserved_in(self._database)

    async def peek(self) -> tuple[Head | None, Epoch]:
        """Checks a closed file and gives its head and its reserved epoch, even on a disk that is
        full or read-only.
        """
        try:
            return await self._peek(_connection_that_takes_no_room)
        except sqlite3.Error:
            return await self._peek(_connection_that_only_reads)

    async def _peek(self, connect: Connect) -> tuple[Head | None, Epoch]:
        try:
            head, _ = await check(self.path, connect=connect)
        except DamagedCopyError:
            return None, Epoch()
        if head is None:
            return None if self._damaged_path.exists() else Head(), Epoch()
        with contextlib.closing(connect(self.path)) as database:
            return head, await in_a_thread(partial(_reserved_in, database))

    def reserve(self, epoch: Epoch) -> None:
        record = msgspec.msgpack.encode(epoch)
        self._run("REPLACE INTO head VALUES (2, ?, ?)", record, zlib.crc32(record))

    async def is_in_place(self) -> bool:
        """Whether the file is open and still on the disk, which may have been wiped or swapped."""
        async with self._changing:
            with contextlib.suppress(OSError):
                return self._database is not None and self.path.stat().st_ino == self._inode
        return False

    def apply(self, batches: Sequence[Sequence[Write | Read]]) -> list[Reply]:
        """Carries out the writes and reads that have been decided, in one SQLite transaction.

        Each item of `batches` gets one reply. If none of them appends
        anything, nothing is written to the disk.
        """
        assert self.head is not None
        head, replies, began_s = self.head, [], time.monotonic()
        with self._transaction():
            for requests in batches:
                answers = []
                for request in requests:
                    if isinstance(request, Read):
                        answers.append(self._read(request))
                        continue
                    version = self._write(request, head.version + 1)
                    answers.append(Answer(version))
                    if version is not None and version > head.version:
                        head = Head(head.epoch, version, f"{self._digest:x}")
                replies.append(Reply(head, tuple(answers)))
            if head != self.head:
                self._save_head(head)
        if head != self.head:
            self.write_s += (time.monotonic() - began_s - self.write_s) / 8
        self.head = head
        self.sequence += len(batches)
        return replies

    def _write(self, write: Write, version: int) -> int | None:
        query = "SELECT max(version) FROM appends WHERE log = ?"
        (last,) = self._run(query, write.log).fetchone()
        if write.after == (last or EMPTY):
            self._insert([(version, write.log, write.keep_up_to, msgspec.msgpack.encode(write))])
            self._compact(version - 1, version)
            return version
        # Something else came after that version. It may have been an earlier try of this write.
        for rival_version, record in self._read(Read(write.log, write.after, 1)).found:
            rival = msgspec.msgpack.decode(record, type=Write)
            if (rival.after, rival.write_id) == (write.after, write.write_id):
                return rival_version
        return None

    def _read(self, read: Read) -> Answer:
        condition, values = "log = ?", [read.logs]
        if "*" in read.logs:
            # A star of GLOB would match dots too, so the number of dots must be the same.
            condition = "log GLOB ?1 AND log NOT GLOB ?1 || '.*'"
            if (start := read.logs.partition("*")[0]) and not start.endswith("."):
                condition = f"{condition} AND log BETWEEN ? AND ?"
                values += [start, f"{start}~"]
            elif first_word := start.partition(".")[0]:
                condition, values = f"{condition} AND {_FIRST_WORD} = ?", [read.logs, first_word]
        query = f"SELECT version, record FROM appends WHERE {condition} AND version > ?"
        limit = -1 if read.limit is None else read.limit
        found: list[tuple[int, bytes]] = []
        size_bytes = 0
        rows = self._run(f"{query} ORDER BY version LIMIT ?", *values, read.after, limit)
        with contextlib.closing(rows):
            for version, record in rows:
                if size_bytes > PAGE_BYTES:
                    return Answer(found=tuple(found), has_more=True)
                found.append((version, record))
                size_bytes += len(record)
        return Answer(found=tuple(found))

    def _compact(self, old_version: int, new_version: int) -> None:
        """Deletes log rows that later writes have replaced, once COMPACTION_LAG versions have
        passed.

        It deletes those that fall due between the two versions. That depends on version numbers
        alone, so all the stores delete the same rows at the same point.
        """
        due = "SELECT log, keep_up_to, version FROM appends WHERE version > ? AND version <= ?"
        drop = "DELETE FROM appends WHERE log = ? AND version > ? AND version < ? RETURNING *"
        window = (old_version - COMPACTION_LAG, new_version - COMPACTION_LAG)
        for superseding in self._run(f"{due} AND keep_up_to NOT NULL", *window).fetchall():
            for row in self._run(drop, *superseding):
                self._digest ^= _hash_of(row)

    async def snapshot(self, after: int) -> AsyncGenerator[bytes, None]:
        """Streams the log's rows above version `after`, behind a header, for another store to copy.

        They show the log as it was at the header, whatever is appended while they are read.
        """
        with contextlib.ExitStack() as stack:
            async with self._changing:
                if self.head is None:
                    raise MismatchError("it has no sound copy of the ledger")
                database = stack.enter_context(contextlib.closing(sqlite3.connect(self.path)))
                rows = database.execute("SELECT * FROM appends WHERE version > ?", [after])
            yield framed(SnapshotHeader(self.head, self.sequence, after))
            page, size_bytes = [], 0
            for row in rows:
                page.append(row)
                if (size_bytes := size_bytes + len(row[-1])) > PAGE_BYTES:
                    yield framed(page)
                    page, size_bytes = [], 0
                    await asyncio.sleep(0)
            yield framed(page)

    async def take(
        self, frames: AsyncIterator[bytes], epoch: Epoch, is_new: bool = False, at_least: int = 0
    ) -> None:
        """Updates this copy of the replicated log to equal another store's, which `frames` streams.

        If it cannot, it raises and leaves the copy unchanged. The sender must have reached the
        version `at_least`. It must also be in `epoch`, the log's life since one cold start, unless
        `is_new` says that this transfer starts that epoch.
        """
        cover = _cover_in(await anext(frames))
        own, head = self.head or Head(), structs.replace(cover.head, epoch=epoch)
        if cover.head.epoch != epoch and not is_new:
            raise MismatchError("it was offered a copy of the ledger from another epoch")
        # A source that has applied no batch of this epoch is not running, and may itself have an
        # old disk.
        if epoch < own.epoch or (cover.sequence < max(self.sequence, 1) and not is_new):
            raise MismatchError("it was offered a copy of the ledger that may be behind its own")
        if head.version < at_least:
            raise MismatchError("it was offered a copy of the ledger that has gone back in time")
        if cover.after not in (EMPTY, own.version):
            raise MismatchError("it was offered the wrong part of the ledger")
        sequence = 0 if is_new else cover.sequence
        if cover.after != EMPTY:
            await self._extend(frames, head, sequence)
            return
        # A whole ledger goes into a file of its own, and this one is touched only once that is
        # complete. So the sender never waits for us, and the rows are written only once.
        with contextlib.closing(Copy(self._incoming_path)) as incoming:
            try:
                await in_a_thread(incoming._begin_without_a_journal)
                incoming.reserve(self.reserved())
                await incoming._extend(frames, head, sequence)
                incoming.close()
                if own.version:
                    await self.set_aside()
                async with self._changing:
                    await in_a_thread(partial(self._switch_to_incoming, head, sequence))
            finally:
                await in_a_thread(partial(self._incoming_path.unlink, missing_ok=True))

    def _begin_without_a_journal(self) -> None:
        """Makes a new file, which is of no use unless it gets finished."""
        self.path.unlink(missing_ok=True)
        self._database = _connection_to(self.path)
        self._database.executescript(
            f"PRAGMA journal_mode = OFF; PRAGMA cache_size = -{64 * 2**10}; {_SCHEMA}"
        )

    async def _extend(self, frames: AsyncIterator[bytes], head: Head, sequence: int) -> None:
        """Adds the rows in one transaction, and commits it only if they add up to `head`."""

        def finish() -> None:
            self._compact((self.head or Head()).version, head.version)
            if f"{self._digest:x}" != head.digest:
                raise MismatchError("its copy of the ledger differs from the one that it was sent")
            self._save_head(head)
            self._run("COMMIT")
            self.head, self.sequence = head, sequence

        with self._transaction():
            async for frame in frames:
                rows = msgspec.msgpack.decode(frame[4:], type=list[Row])
                await in_a_thread(partial(self._insert, rows))
            async with self._changing:
                await in_a_thread(finish)

    def _switch_to_incoming(self, head: Head, sequence: int) -> None:
        assert self._database is not None
        _sync(self._incoming_path)
        self._database.close()
        try:
            # They are left over if someone still reads the old file, and would spoil the new one.
            for suffix in _SUFFIXES[1:]:
                Path(f"{self.path}{suffix}").unlink(missing_ok=True)
            sync_folder(self.path.parent)
            self._incoming_path.replace(self.path)
            self._connect(head, sequence)
        except BaseException:
            self.close()
            raise

    async def set_aside(self) -> None:
        """Saves this store's copy of the replicated log as a separate file before it is
        overwritten.

        It has writes that the other stores lack, and the operator may want them.
        """
        assert self.head is not None
        name = f"set-aside-{self.head.epoch.number}-{self.head.version}-{self.head.digest[:8]}"
        draft = self.path.with_name("draft.sqlite")

        def save() -> None:
            try:
                draft.unlink(missing_ok=True)
                database.execute("VACUUM INTO ?", [str(draft)])
                _sync(draft)
                draft.replace(self.path.with_name(f"{name}.sqlite"))
                sync_folder(self.path.parent)
            finally:
                draft.unlink(missing_ok=True)

        with contextlib.closing(_connection_to(self.path)) as database:
            await in_a_thread(save, database.interrupt)
        logger.warning("its ledger has writes that the others lack, and is kept as %s", name)

    def set_aside_names(self) -> list[str]:
        with contextlib.suppress(OSError):
            return sorted(fnmatch.filter(os.listdir(self.path.parent), SET_ASIDE_FILES))  # noqa: PTH208
        return []

    def _insert(self, rows: Sequence[Row]) -> None:
        for row in rows:
            self._run("INSERT INTO appends VALUES (?, ?, ?, ?)", *row)
            self._digest ^= _hash_of(row)

    def _save_head(self, head: Head) -> None:
        record = msgspec.msgpack.encode(head)
        self._run("REPLACE INTO head VALUES (1, ?, ?)", record, zlib.crc32(record))

    def _run(self, statement: str, *values: object) -> sqlite3.Cursor:
        assert self._database is not None
        return self._database.execute(statement, values)

    @contextlib.contextmanager
    def _transaction(self) -> Iterator[None]:
        assert self._database is not None
        self._digest = int((self.head or Head()).digest, 16)
        self._run("BEGIN")
        with self._database:
            yield


async def send(
    source: Snapshots, held: Head | None, take: Callable[[AsyncIterator[bytes]], Awaitable[None]]
) -> None:
    """Brings a store's copy of the replicated log, which has got as far as `held`, up to `source`.

    It sends only the missing rows if that works, and otherwise the whole log.
    """
    if held is not None and held.version:
        with contextlib.suppress(MismatchError):
            async with contextlib.aclosing(source(held.version)) as frames:
                await take(frames)
            return
    async with contextlib.aclosing(source(EMPTY)) as frames:
        await take(frames)


def only_at(head: Head, source: Snapshots) -> Snapshots:
    """Wraps a stream of a store's replicated log, so that it fails unless the log is still at
    `head`.

    The store's disk may have been swapped since it said how far it had got.
    """

    async def snapshot(after: int) -> AsyncGenerator[bytes, None]:
        async with contextlib.aclosing(source(after)) as frames:
            first = await anext(frames)
            found = _cover_in(first).head
            if (found.version, found.digest) != (head.version, head.digest):
                raise UnavailableError("the store with the most advanced copy no longer has it")
            yield first
            async for frame in frames:
                yield frame

    return snapshot


def _cover_in(frame: bytes) -> SnapshotHeader:
    return msgspec.msgpack.decode(frame[4:], type=SnapshotHeader)


class CheckedLedger(NamedTuple):
    head: Head | None
    cpu_s: float


async def check(
    path: Path, pulses: bool = True, connect: Connect = _connection_to
) -> CheckedLedger:
    """Does `verify` in a thread."""
    databases: list[sqlite3.Connection] = []

    def interrupt() -> None:
        for database in databases:
            with contextlib.suppress(sqlite3.ProgrammingError):  # it has just been closed
                database.interrupt()

    def note(path: Path) -> sqlite3.Connection:
        databases.append(connect(path))
        return databases[-1]

    def work() -> CheckedLedger:
        return CheckedLedger(verify(path, note), time.thread_time())

    return await in_a_thread(work, interrupt, pulses)


def verify(path: Path, connect: Connect = _connection_to) -> Head | None:
    """Checks every row of a store's file of the replicated log, and returns how far the log has
    got.

    Returns None if the file is absent or new. Raises DamagedCopyError if the rows do not match the
    hash that is saved with them.
    """
    try:
        if not path.exists():
            return None
        with contextlib.closing(connect(path)) as database:
            database.execute("BEGIN")
            if database.execute("PRAGMA integrity_check").fetchall() != [("ok",)]:
                raise DamagedCopyError(f"SQLite finds {path} damaged")
            if not database.execute("SELECT * FROM sqlite_schema").fetchall():
                return None
            digest = 0
            for row in database.execute("SELECT version, log, keep_up_to, record FROM appends"):
                digest ^= _hash_of(row)
            saved = database.execute("SELECT record, checksum FROM head WHERE id = 1").fetchone()
        if saved is None and not digest:
            return None
        head = msgspec.msgpack.decode(saved[0], type=Head)
        if (zlib.crc32(saved[0]), f"{digest:x}") != (saved[1], head.digest):
            raise DamagedCopyError(f"the rows of {path} do not add up to its digest")
    except (sqlite3.Error, msgspec.DecodeError, ValueError, TypeError) as error:
        if getattr(error, "sqlite_errorname", "").startswith(_NO_VERDICT):
            raise
        raise DamagedCopyError(f"{path} cannot be read: {error}") from error
    except OSError as error:
        if error.errno not in _DAMAGE:
            raise
        raise DamagedCopyError(f"{path} cannot be opened: {error}") from error
    return head


def _require_a_writable_format(path: Path) -> None:
    """SQLite's own check passes a file whose header forbids all writes to it.

    The file must not be in use, since closing it here drops this process's locks on it.
    """
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        if file.read(19)[18:] > b"\2":  # the "write version"
            raise DamagedCopyError(f"the header of {path} is damaged")


def _reserved_in(database: sqlite3.Connection) -> Epoch:
    saved = database.execute("SELECT record, checksum FROM head WHERE id = 2").fetchone()
    if saved is None or not isinstance(saved[0], bytes) or zlib.crc32(saved[0]) != saved[1]:
        return Epoch()
    return msgspec.msgpack.decode(saved[0], type=Epoch)


def _connection_that_takes_no_room(path: Path) -> sqlite3.Connection:
    database = _connection_to(path)
    database.execute("PRAGMA locking_mode = EXCLUSIVE")
    return database


def _connection_that_only_reads(path: Path) -> sqlite3.Connection:
    """Takes no lock either, so nobody may be writing to the file."""
    # A file that is called immutable is read without its journal, which has the last writes.
    way = "mode=ro&vfs=unix-none" if Path(f"{path}-wal").exists() else "immutable=1"
    address = f"{path.absolute().as_uri()}?{way}"
    database = sqlite3.connect(address, uri=True, isolation_level=None, check_same_thread=False)
    database.execute("PRAGMA locking_mode = EXCLUSIVE")
    return database


def _sync(path: Path) -> None:
    with path.open("rb") as file:
        os.fsync(file.fileno())


def _hash_of(row: Row) -> int:
    return int.from_bytes(hashlib.sha256(msgspec.msgpack.encode(row)).digest()[:16])

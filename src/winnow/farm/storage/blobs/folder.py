"""A store's copies, as plain files on its own disk.

    blobs/9f/9f86...0a08.0            a copy, sealed, of generation 0
    blobs/9f/9f86...0a08.0.deleted    a tombstone: that generation was deleted, and when
    blobs/9f/9f86...0a08.0.damaged    a copy that failed its check, kept until a good one is here
    blobs/arriving/                   what is being written

A copy that is read-only has been marked as unclaimed by `--reclaim`, at its time of modification.
Every save replaces the file, and so ends that mark.

A file gets its name only once it is whole and synced. So there is no index to rebuild and no log to
replay, and a store that crashed serves again as soon as its program has started.

A copy counts only while it can be read. File systems have many ways to say that it cannot (EIO,
EBADMSG, EUCLEAN, EACCES), so every error counts against it unless it is known to be harmless.
"""

import asyncio
import contextlib
import errno
import logging
import math
import os
import resource
import secrets
import shutil
import stat
import time
import zlib
from collections.abc import (
    AsyncGenerator,
    AsyncIterable,
    Iterable,
    Iterator,
    Mapping,
    Sequence,
)
from pathlib import Path
from typing import BinaryIO

from winnow.farm.runtime.service import sync_folder
from winnow.farm.storage.access.interface import (
    DamagedError,
    NoSuchBlobError,
    StoreError,
    UnavailableError,
)
from winnow.farm.storage.blobs.groups import GroupCommit
from winnow.farm.storage.blobs.remote import LONG_AGO_UNIX_S, Deletion, Listing, Stock
from winnow.farm.storage.blobs.sealed import (
    KEY_PATTERN,
    MAX_MANIFEST_BYTES,
    Key,
    WrongBytesError,
    checked_chunk,
    checked_manifest,
    is_sound,
    size_of_chunk,
)
from winnow.farm.storage.blobs.watching import WatchedFolder
from winnow.trace.hashing import CHUNK_BYTES, Manifest

# Once a disk is down to its reserve, blobs of open jobs may fill this part of the reserve. The rest
# is kept for the ledger.
BLOBS_SHARE_OF_RESERVE = 0.5
# Tombstones are removed after this time. A disk that has been away for longer keeps its deleted
# copies, which only wastes room.
TOMBSTONE_S = 90 * 86400
TRY_WRITING_EVERY_S = 3.0
TICK_NS = 10**9
# Copies up to this size are saved in groups, and a store that refills gets them in batches.
SMALL_BYTES = 2**18

FOLDERS = tuple(f"{number:02x}" for number in range(256))

_DELETED = ".deleted"
_DAMAGED = ".damaged"
# These errors are about the process, and say nothing of the file that it was reading.
_NOT_THE_FILES_FAULT = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)

logger = logging.getLogger(__name__)


class WasDeletedError(Exception):
    """A store refuses a copy of a file, because a file with that id and generation was deleted."""


class BlobFolder:
    """The copies of blobs that one store keeps in a folder of its own disk."""

    def __init__(self, root: Path, reserve_bytes: int) -> None:
        self._root = root
        self._reserve_bytes = reserve_bytes
        self._folders = {name: WatchedFolder(root / name) for name in FOLDERS}
        self._damage_found = 0  # by the scrub or by any other reader
        # The error of each folder that could not be checked, and of each bad copy that could not
        # be put aside, by its name. Threads read this, so it is replaced and never changed.
        self.unusable: Mapping[str, str] = {}
        self.is_nearly_full = False  # it was down to its reserve when it last looked
        self._write_error = ""  # of the latest trial
        self._leaving: set[Key] = set()
        self._small_saves = GroupCommit(self._save_together)
        # For each folder whose own name has been synced, its `outside_changes` at that time.
        self._named_durably: dict[str, int] = {}
        shutil.rmtree(root / "arriving", ignore_errors=True)

    @property
    def losses(self) -> int:
        """A number that rises whenever it turns out that this store may have lost a copy."""
        return self._damage_found + sum(each.outside_changes for each in self._folders.values())

    def look_for_outside_changes(self) -> None:
        """Adds to `losses` if anyone but this store has added or removed a file. It blocks."""
        for name in self._folders_in_use():
            self._folders[name].look()

    def _folders_in_use(self) -> Sequence[str]:
        """Leaves out those that are not there, and were not at the last look either. It blocks."""
        try:
            present = set(os.listdir(self._root))  # noqa: PTH208
        except OSError:
            return FOLDERS
        return [name for name in FOLDERS if name in present or not self._folders[name].is_absent]

    async def keep_trying_to_write(self) -> None:
        """A disk with free bytes may still be read-only or out of inodes, which `stock` tells."""

        def try_writing() -> None:
            with contextlib.ExitStack() as drafts:
                descriptor = self._open_draft(drafts).fileno()
                os.write(descriptor, b"trial")
                os.fsync(descriptor)

        while True:
            try:
                await asyncio.to_thread(try_writing)
                self._write_error = ""
            except OSError as error:
                self._write_error = error.strerror or str(error)
            await asyncio.sleep(TRY_WRITING_EVERY_S)

    async def save(self, key: Key, checked: AsyncIterable[bytes]) -> None:
        """Writes and syncs a copy. Any copy that was there is replaced, since it may be damaged."""
        if self._path(key, _DELETED).exists():
            raise WasDeletedError(f"{key} was deleted")
        pieces, start = aiter(checked), list[bytes]()
        while sum(map(len, start)) <= SMALL_BYTES:
            if (piece := await anext(pieces, None)) is None:
                await self._small_saves.do((key, b"".join(start)))
                return
            start.append(piece)
        with contextlib.ExitStack() as drafts:
            stream = await asyncio.to_thread(self._open_draft, drafts)
            await asyncio.to_thread(self._write, stream, *start)
            async for piece in pieces:
                await asyncio.to_thread(self._write, stream, piece)
            await asyncio.to_thread(self._commit, {key: stream})

    def save_small(self, copies: Mapping[Key, bytes]) -> set[Key]:
        """Saves several small files with one round of syncing, and returns the keys of those saved.

        It skips any whose bytes do not match its id, or that was deleted. It blocks.
        """
        wanted = {
            key: sealed
            for key, sealed in copies.items()
            if is_sound(key.blob_id, sealed) and not self._path(key, _DELETED).exists()
        }
        self._save_together([*wanted.items()])
        return set(wanted)

    def _save_together(self, copies: Sequence[tuple[Key, bytes]]) -> None:
        streams = {}
        with contextlib.ExitStack() as drafts:
            for key, sealed in dict(copies).items():
                streams[key] = self._open_draft(drafts)
                self._write(streams[key], sealed)
            self._commit(streams)

    def read_small(self, keys: Iterable[Key]) -> list[tuple[Key, bytes]]:
        """Reads those of the named files that this store has and that are small, for a store that
        lacks them.

        It does not check their hashes. It blocks.
        """
        found = []
        for key in keys:
            with contextlib.suppress(OSError):
                if self._path(key).stat().st_size <= SMALL_BYTES:
                    found.append((key, self._path(key).read_bytes()))
        return found

    async def read(self, blob_id: str, first: int = 0) -> AsyncGenerator[bytes, None]:
        """Streams a stored file: its list of chunk hashes, and then its chunks from number `first`
        on.

        A damaged copy still gives its good chunks, since those may be the bad ones in every other
        copy.
        """

        def look() -> tuple[Key, str, bytes | None]:
            """Also reads the copy if it is small and sound, which saves three turns of a thread."""
            key, suffix = self._locate(blob_id)
            small = self.read_small([] if suffix or first else [key])
            return key, suffix, next((data for _, data in small if is_sound(blob_id, data)), None)

        key, suffix, sealed = await asyncio.to_thread(look)
        if sealed is not None:
            line, _, rest = sealed.partition(b"\n")
            yield line + b"\n"
            if rest:
                yield rest
            return
        async with contextlib.aclosing(self._read(key, first, suffix)) as pieces:
            async for piece in pieces:
                yield piece

    async def confirm(self, key: Key) -> None:
        """Checks that this store's copy of a file is sound and safely on disk, and raises if it is
        not.
        """
        if key in self._leaving:
            raise UnavailableError(f"its copy of {key} is about to be dropped")
        async for _ in self._read(key, 0):
            pass
        # The process that wrote it may have been killed after renaming it and before syncing the
        # folder.
        await asyncio.to_thread(sync_folder, self._path(key).parent)

    async def scrub(self, prefix: str) -> float:
        """Checks every stored file in one folder against its hash, and renames those that are
        damaged, or are sound again. If the check cannot be finished, the whole folder is unusable
        until one is.

        Returns the seconds that this cost, by which the caller paces itself. That is the time that
        passed if it had to read the disk, and otherwise only its CPU time. On a busy machine most
        of the time goes on waiting for a core, which is a load on nobody.
        """

        def find_suspects() -> tuple[list[Key], float]:
            began_s, cpu_s, blocks = time.monotonic(), time.thread_time(), _blocks_read()
            names = self._names(prefix)
            self.take_back_the_sound(_marked(names, _DAMAGED))
            keys = [*filter(None, map(Key.parse, names))]
            suspects = [key for key in keys if not is_sound(key.blob_id, self._path(key))]
            if keys:
                # A process may have been killed after renaming a copy and before syncing this.
                sync_folder(self._root / prefix)
            self._forget_old_tombstones(prefix, _marked(names, _DELETED))
            if _blocks_read() > blocks:
                return suspects, time.monotonic() - began_s
            return suspects, time.thread_time() - cpu_s

        began_s, doubted = time.monotonic(), {*self.unusable}
        try:
            suspects, cost_s = await asyncio.to_thread(find_suspects)
            for key in suspects:
                with contextlib.suppress(StoreError):
                    await self.confirm(key)
        except OSError as error:
            self._distrust(prefix, error)
            return time.monotonic() - began_s
        self._trust(name for name in doubted - {*map(str, suspects)} if name.startswith(prefix))
        return cost_s

    def take_back_the_sound(self, damaged: Iterable[str]) -> None:
        """A copy may have been put aside for a read error that has passed. It blocks."""
        for key in filter(None, map(Key.parse, damaged)):
            if is_sound(key.blob_id, self._path(key, _DAMAGED)):
                with self._changing(key), contextlib.suppress(OSError):
                    self._path(key, _DAMAGED).rename(self._path(key))

    async def delete(self, key: Key, unix_s: float = math.inf, heir: int | None = None) -> None:
        """`unix_s` is the farm's time. A later date could delete copies that are yet to come."""
        await asyncio.to_thread(self._bury, key, min(time.time(), unix_s), heir)

    async def mark_unclaimed(self, key: Key, unix_s: int) -> int | None:
        """Marks this copy, unless it has a mark. Gives the mark's time, or None for no copy."""

        def mark() -> int | None:
            with self._changing(key), contextlib.suppress(FileNotFoundError):
                if (marked_unix_s := _unclaimed_unix_s(self._path(key))) is not None:
                    return marked_unix_s
                os.utime(self._path(key), (unix_s, unix_s))
                self._path(key).chmod(stat.S_IRUSR)
                return unix_s
            return None

        return await asyncio.to_thread(mark)

    async def drop_unclaimed(self, key: Key, since_unix_s: int) -> bool:
        """Removes this copy if it has been marked since then. Returns whether none is left.

        The tombstone is empty. It has no date, so it removes no copy from any other store.
        """

        def drop() -> bool:
            with self._changing(key):
                if (_unclaimed_unix_s(self._path(key)) or math.inf) <= since_unix_s:
                    self._path(key).unlink()
                    _create(self._path(key, _DELETED)).close()
                return not self._path(key).exists()

        return await asyncio.to_thread(drop)

    def deletions(self, keys: Iterable[Key]) -> list[tuple[Key, Deletion]]:
        """When each of these files was deleted, of those that have a tombstone. It blocks."""
        found = []
        for key in keys:
            with contextlib.suppress(FileNotFoundError):
                unix_s, heir = _read_tombstone(self._path(key, _DELETED))
                # A date in the future shows that the clock was set back, so it could be any.
                unix_s = unix_s if unix_s <= time.time() else LONG_AGO_UNIX_S
                found.append((key, Deletion(unix_s, time.time() - unix_s, heir)))
        return found

    def follow_deletion(self, key: Key, deletion: Deletion) -> None:
        """Acts on another store's tombstone. It blocks.

        A copy that was saved since then is not the one that was deleted, and may have been
        acknowledged: the three stores that took it had lost or missed the tombstone. It is kept as
        the next generation, as it would have been if they had known.

        The date misleads if the two stores' clocks differ, and the age if either clock has been set
        since. So a copy goes only if it is older by both.

        A restore's tombstone has no date, and names the generation that has taken this one's place.
        The copy is kept as that, since repair would make three copies of a generation of its own.
        """
        deleted_unix_s = min(deletion.unix_s, time.time() - deletion.age_s)
        heir = deletion.heir if deletion.heir != key.generation else None
        kept_as = Key(key.blob_id, key.generation + 1 if heir is None else heir)
        path, later = self._path(key), self._path(kept_as)
        # A copy that is there already may be old enough for a tombstone of its own.
        if _written_unix_s(path) > max(deleted_unix_s, _written_unix_s(later)):
            with self._changing(key):
                path.rename(later)
        self._bury(key, deleted_unix_s, heir)

    @contextlib.contextmanager
    def giving_up(self, key: Key) -> Iterator[None]:
        """In this block the copy is not confirmed to anybody, since it may be dropped."""
        self._leaving.add(key)
        try:
            yield
        finally:
            self._leaving.remove(key)

    def drop(self, key: Key) -> None:
        """Removes this store's copy of a file, without marking the file as deleted from
        the farm.
        """
        with self._changing(key):
            self._path(key).unlink(missing_ok=True)
            self._path(key, _DAMAGED).unlink(missing_ok=True)

    async def listing(self, prefix: str) -> Listing:
        names: list[str] = []
        errors: dict[str, OSError] = {}

        def read_folders() -> None:
            for folder in (name for name in FOLDERS if name.startswith(prefix)):
                try:
                    names.extend(self._names(folder))
                except OSError as error:
                    errors[folder] = error

        await asyncio.to_thread(read_folders)
        for folder, error in errors.items():
            self._distrust(folder, error)
        unusable = tuple(name for name in self.unusable if name.startswith(prefix))
        copies = frozenset(filter(KEY_PATTERN.fullmatch, names))
        doubted = {name for name in copies if name.startswith(unusable)} if unusable else set()
        return Listing(
            copies=copies - doubted,
            tombstones=_marked(names, _DELETED),
            damaged=_marked(names, _DAMAGED) | doubted,
            unusable=unusable,
        )

    def free_bytes(self) -> int:
        try:
            free_bytes = shutil.disk_usage(self._root).free
        except FileNotFoundError:
            self._root.mkdir(parents=True, exist_ok=True)
            free_bytes = shutil.disk_usage(self._root).free
        self.is_nearly_full = free_bytes < self._reserve_bytes
        return free_bytes

    def has_a_file(self, key: Key) -> bool:
        """Whether there is a file for this copy that is to stay. It may be damaged."""
        return os.path.lexists(self._path(key)) and _unclaimed_unix_s(self._path(key)) is None

    async def stock(self, revisions: bool) -> Stock:
        def take_stock() -> Stock:
            free_bytes = self.free_bytes()
            has_room = free_bytes >= self._reserve_bytes and not self._write_error
            fault = min((f"{name} ({why})" for name, why in self.unusable.items()), default="")
            listed = self._revisions() if revisions else {}
            return Stock(free_bytes, has_room, listed, fault=fault, write_error=self._write_error)

        return await asyncio.to_thread(take_stock)

    def _revisions(self) -> dict[str, int]:
        found: dict[str, int] = {}
        for name in self._folders_in_use():
            with contextlib.suppress(OSError):
                changed_ns, now_ns = self._folders[name].path.stat().st_ctime_ns, time.time_ns()
                # Two changes within one tick of the disk's clock have the same time. So a folder
                # that has just changed gets a new revision whenever it is asked about.
                revision = now_ns if 0 <= now_ns - changed_ns < TICK_NS else changed_ns
                found[name[0]] = hash((found.get(name[0], 0), name, revision))
        for name in self.unusable:
            found[name[0]] = hash((found.get(name[0], 0), name))
        return found

    def _distrust(self, name: str, error: OSError) -> None:
        """Takes a folder or a copy off this store's listing, until the scrub finds it sound."""
        if name not in self.unusable:
            logger.error("it cannot use %s in %s: %s", name, self._root, error)
            self.unusable = {**self.unusable, name: error.strerror or str(error)}
            self._damage_found += 1

    def _trust(self, names: Iterable[str]) -> None:
        sound = {*names}
        self.unusable = {name: why for name, why in self.unusable.items() if name not in sound}

    async def _put_aside(self, key: Key, damage: Exception) -> None:
        def rename() -> None:
            with self._changing(key), contextlib.suppress(FileNotFoundError):
                self._path(key).rename(self._path(key, _DAMAGED))

        try:
            await asyncio.to_thread(rename)
        except OSError as error:
            self._distrust(str(key), error)
        else:
            logger.warning("its copy of %s is damaged, and is put aside: %s", key, damage)
            self._damage_found += 1
            self._trust([str(key)])

    def _bury(self, key: Key, deleted_unix_s: float, heir: int | None) -> None:
        tombstone = self._path(key, _DELETED)
        text = repr(deleted_unix_s) if heir is None else f"{deleted_unix_s!r} {heir}"
        with contextlib.ExitStack() as drafts:
            try:
                stream = self._open_draft(drafts)
                os.write(stream.fileno(), _with_checksum(text.encode()))
                os.fsync(stream.fileno())
                with self._changing(key):
                    tombstone.parent.mkdir(exist_ok=True)
                    Path(stream.name).rename(tombstone)
            except OSError:
                # A full disk must still be able to delete, and an empty file takes no room. It is
                # made of the copy, since there may be no inode for another file.
                with self._changing(key):
                    with contextlib.suppress(FileNotFoundError):
                        self._path(key).rename(tombstone)
                    _create(tombstone).close()
        sync_folder(tombstone.parent)
        self.drop(key)

    def _forget_old_tombstones(self, prefix: str, deleted: Iterable[str]) -> None:
        for tombstone in (self._root / prefix / f"{name}{_DELETED}" for name in deleted):
            if time.time() - tombstone.stat().st_mtime > TOMBSTONE_S:
                with self._folders[prefix].changing():
                    tombstone.unlink(missing_ok=True)

    def _changing(self, key: Key) -> contextlib.AbstractContextManager[None]:
        return self._folders[key.blob_id[:2]].changing()

    def _path(self, key: Key, suffix: str = "") -> Path:
        return self._folders[key.blob_id[:2]].path / f"{key}{suffix}"

    def _names(self, folder: str) -> list[str]:
        try:
            return [entry.name for entry in os.scandir(self._folders[folder].path)]
        except FileNotFoundError:
            return []

    def _locate(self, blob_id: str) -> tuple[Key, str]:
        """Finds a copy of the blob, a sound one if possible, and gives its key and file suffix.

        A blob that was deleted and saved again has several keys. Any will do, since the bytes are
        the same.
        """
        if os.path.lexists(self._path(Key(blob_id))):
            return Key(blob_id), ""
        names = [name for name in self._names(blob_id[:2]) if name.startswith(blob_id)]
        for suffix in ("", _DAMAGED):
            if keys := [key for name in _marked(names, suffix) if (key := Key.parse(name))]:
                return max(keys), suffix
        raise NoSuchBlobError("it has no copy")

    async def _read(self, key: Key, first: int, suffix: str = "") -> AsyncGenerator[bytes, None]:
        try:
            with await asyncio.to_thread(self._path(key, suffix).open, "rb") as stream:
                line = await asyncio.to_thread(stream.readline, MAX_MANIFEST_BYTES)
                manifest = checked_manifest(key.blob_id, line)
                if suffix and first >= len(manifest.chunks):
                    raise WrongBytesError("whoever asks only for its size must not think it sound")
                yield line
                stream.seek(min(first, len(manifest.chunks)) * CHUNK_BYTES, os.SEEK_CUR)
                for number in range(first, len(manifest.chunks)):
                    yield await asyncio.to_thread(_read_chunk, stream, manifest, number)
        except (WrongBytesError, OSError) as error:
            if isinstance(error, FileNotFoundError) and not self._path(key, suffix).is_symlink():
                raise NoSuchBlobError("it has no copy") from None
            if isinstance(error, OSError) and error.errno in _NOT_THE_FILES_FAULT:
                raise
            if not suffix:
                await self._put_aside(key, error)
            raise DamagedError("its copy is damaged") from error

    def _write(self, stream: BinaryIO, *pieces: bytes) -> None:
        if self.free_bytes() < self._reserve_bytes * (1 - BLOBS_SHARE_OF_RESERVE):
            raise OSError(errno.ENOSPC, "its disk is nearly full")
        stream.writelines(pieces)

    def _open_draft(self, drafts: contextlib.ExitStack) -> BinaryIO:
        """Opens a temporary file for an upload.

        It is deleted when `drafts` closes, unless it was renamed.
        """
        path = self._root / "arriving" / secrets.token_hex(8)
        drafts.callback(path.unlink, missing_ok=True)
        return drafts.enter_context(_create(path))

    def _commit(self, drafts: Mapping[Key, BinaryIO]) -> None:
        """Makes uploads permanent: syncs their temporary files, renames them, and syncs the
        folders.
        """
        for stream in drafts.values():
            stream.flush()
            if len(drafts) > 1:
                # This starts the writing, so that the file system's next commit takes all of them.
                os.posix_fadvise(stream.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        for stream in drafts.values():
            os.fsync(stream.fileno())
        for key, stream in drafts.items():
            with self._changing(key):
                if not (folder := self._folders[key.blob_id[:2]]).exists:
                    self._named_durably.pop(folder.path.name, None)
                    folder.path.mkdir(exist_ok=True)
                Path(stream.name).rename(self._path(key))
                with contextlib.suppress(OSError):  # it does no harm beside a sound copy
                    self._path(key, _DAMAGED).unlink()
        changes = {
            key.blob_id[:2]: self._folders[key.blob_id[:2]].outside_changes for key in drafts
        }
        for name in changes:
            sync_folder(self._folders[name].path)
        # A folder's own name is synced at its first use, and again if anybody else has touched it,
        # since it may then have been removed and made anew.
        if any(self._named_durably.get(name) != count for name, count in changes.items()):
            sync_folder(self._root)
            sync_folder(self._root.parent)
            self._named_durably.update(changes)


def _written_unix_s(path: Path) -> float:
    try:
        return path.stat().st_mtime
    except FileNotFoundError:
        return -math.inf


def _unclaimed_unix_s(path: Path) -> int | None:
    with contextlib.suppress(OSError):
        if not (status := path.stat()).st_mode & stat.S_IWUSR:
            return int(status.st_mtime)
    return None


def _with_checksum(text: bytes) -> bytes:
    return b"%s %08x\n" % (text, zlib.crc32(text))


def _read_tombstone(tombstone: Path) -> tuple[float, int | None]:
    """Gives its date and any heir. The date is in it, since copying changes a file's own."""
    line = tombstone.read_bytes()
    text = line.rpartition(b" ")[0]
    if not text or line != _with_checksum(text):
        return LONG_AGO_UNIX_S, None
    date, _, heir = text.partition(b" ")
    return float(date), int(heir) if heir else None


def _blocks_read() -> int:
    """How much this thread has read from disks so far, not counting the page cache."""
    return resource.getrusage(resource.RUSAGE_THREAD).ru_inblock


def _marked(names: list[str], suffix: str) -> frozenset[str]:
    return frozenset(name.removesuffix(suffix) for name in names if name.endswith(suffix))


def _create(path: Path) -> BinaryIO:
    try:
        return path.open("wb")
    except FileNotFoundError:
        path.parent.mkdir(parents=True, exist_ok=True)
        return path.open("wb")


def _read_chunk(stream: BinaryIO, manifest: Manifest, number: int) -> bytes:
    return checked_chunk(manifest, number, stream.read(size_of_chunk(manifest, number)))

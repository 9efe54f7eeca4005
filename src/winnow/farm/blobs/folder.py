"""A store's copies, as plain files on its own disk.

    blobs/9f/9f86...0a08.0            a copy, sealed, of generation 0
    blobs/9f/9f86...0a08.0.deleted    a tombstone: that generation was deleted
    blobs/9f/9f86...0a08.0.damaged    a copy that failed its check, kept until a good one is here
    blobs/arriving/                   what is being written

A file gets its name only once it is whole and synced. So there is no index to rebuild and no log to
replay, and a store that crashed serves again as soon as its program has started.
"""

import asyncio
import contextlib
import errno
import logging
import os
import secrets
import shutil
import time
from collections.abc import AsyncGenerator, AsyncIterable, AsyncIterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from winnow.farm.blobs.remote import Listing, Stock
from winnow.farm.blobs.sealed import (
    MAX_MANIFEST_BYTES,
    Key,
    SealedReader,
    WrongBytesError,
    first_line,
    is_sound,
)
from winnow.farm.store.interface import DamagedError, NoSuchBlobError, StoreError
from winnow.trace.hashing import CHUNK_BYTES

# Open jobs may use this much of the reserve. The rest is the ledger's.
BLOBS_SHARE_OF_RESERVE = 0.5
# After this, a disk that comes back with a deleted copy keeps it. That wastes room, and no more.
TOMBSTONE_S = 90 * 86400
TICK_NS = 10**9
SCRUB_AT_ONCE = 64

FOLDERS = tuple(f"{number:02x}" for number in range(256))

_DELETED = ".deleted"
_DAMAGED = ".damaged"

logger = logging.getLogger(__name__)


class WasDeletedError(Exception):
    """That generation has a tombstone, so a copy of it would not last."""


class BlobFolder:
    def __init__(self, root: Path, reserve_bytes: int) -> None:
        self._root = root
        self._reserve_bytes = reserve_bytes
        self.damage_found = 0  # by the scrub or by any other reader
        shutil.rmtree(root / "arriving", ignore_errors=True)

    async def save(self, key: Key, checked: AsyncIterable[bytes]) -> None:
        """Replaces a copy that is there, which may be damaged."""
        if self._path(key, _DELETED).exists():
            raise WasDeletedError(f"{key} was deleted")
        arriving = self._root / "arriving" / secrets.token_hex(8)
        stream = await asyncio.to_thread(_create, arriving)
        try:
            with stream:
                async for piece in checked:
                    await asyncio.to_thread(self._write, stream, piece)
                await asyncio.to_thread(self._commit, stream, arriving, key)
        finally:
            arriving.unlink(missing_ok=True)

    async def read(self, blob_id: str, first: int = 0) -> AsyncGenerator[bytes, None]:
        """A damaged copy still gives its good chunks, which may be bad in every other copy."""
        key, suffix = await asyncio.to_thread(self._locate, blob_id)
        async with contextlib.aclosing(self._read(key, first, suffix)) as pieces:
            async for piece in pieces:
                yield piece

    async def confirm(self, key: Key) -> None:
        async for _ in self._read(key, 0):
            pass
        # Its writer may have been killed between the rename and this.
        await asyncio.to_thread(_sync_folder, self._path(key).parent)

    async def scrub(self, prefix: str) -> None:
        """Reads every copy, and quarantines the damaged. Most are small, so many share a thread."""

        def suspects_among(keys: list[Key]) -> list[Key]:
            return [key for key in keys if not self._looks_sound(key)]

        keys = [*filter(None, map(Key.parse, (await self.listing(prefix)).copies))]
        for start in range(0, len(keys), SCRUB_AT_ONCE):
            for key in await asyncio.to_thread(suspects_among, keys[start : start + SCRUB_AT_ONCE]):
                with contextlib.suppress(StoreError):
                    await self.confirm(key)
        if keys:
            # A writer may have been killed between a rename and this.
            await asyncio.to_thread(_sync_folder, self._path(keys[0]).parent)

    def _looks_sound(self, key: Key) -> bool:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            return is_sound(key.blob_id, self._path(key))
        return False

    async def delete(self, key: Key) -> None:
        def bury() -> None:
            _create(self._path(key, _DELETED)).close()
            _sync_folder(self._path(key).parent)
            self.drop(key)

        await asyncio.to_thread(bury)

    def drop(self, key: Key) -> None:
        """Removes this store's copy, and leaves no tombstone."""
        self._path(key).unlink(missing_ok=True)
        self._path(key, _DAMAGED).unlink(missing_ok=True)

    async def listing(self, prefix: str) -> Listing:
        names = await asyncio.to_thread(self._names, prefix)
        return Listing(
            copies=frozenset(name for name in names if Key.parse(name)),
            tombstones=_marked(names, _DELETED),
            damaged=_marked(names, _DAMAGED),
        )

    async def stock(self, revisions: bool) -> Stock:
        def take_stock() -> Stock:
            self._root.mkdir(parents=True, exist_ok=True)
            free_bytes = shutil.disk_usage(self._root).free
            has_room = free_bytes >= self._reserve_bytes
            return Stock(free_bytes, has_room, self._revisions() if revisions else {})

        return await asyncio.to_thread(take_stock)

    def _revisions(self) -> dict[str, int]:
        found: dict[str, int] = {}
        for name in FOLDERS:
            with contextlib.suppress(FileNotFoundError):
                changed_ns, now_ns = (self._root / name).stat().st_ctime_ns, time.time_ns()
                # A second change within one tick of the disk's clock would not show.
                revision = now_ns if 0 <= now_ns - changed_ns < TICK_NS else changed_ns
                found[name[0]] = hash((found.get(name[0], 0), name, revision))
        return found

    def forget_old_tombstones(self, prefix: str) -> None:
        for tombstone in (self._root / prefix).glob(f"*{_DELETED}"):
            if time.time() - tombstone.stat().st_mtime > TOMBSTONE_S:
                tombstone.unlink()

    def _path(self, key: Key, suffix: str = "") -> Path:
        return self._root / key.blob_id[:2] / f"{key}{suffix}"

    def _names(self, prefix: str) -> list[str]:
        names = []
        for folder in (name for name in FOLDERS if name.startswith(prefix)):
            with contextlib.suppress(FileNotFoundError):
                names += [entry.name for entry in os.scandir(self._root / folder)]
        return names

    def _locate(self, blob_id: str) -> tuple[Key, str]:
        """Any generation will do, since they all have the same bytes."""
        if self._path(Key(blob_id)).exists():
            return Key(blob_id), ""
        names = [name for name in self._names(blob_id[:2]) if name.startswith(blob_id)]
        for suffix in ("", _DAMAGED):
            if keys := [key for name in _marked(names, suffix) if (key := Key.parse(name))]:
                return max(keys), suffix
        raise NoSuchBlobError("it has no copy")

    async def _read(self, key: Key, first: int, suffix: str = "") -> AsyncGenerator[bytes, None]:
        try:
            with await asyncio.to_thread(self._path(key, suffix).open, "rb") as stream:
                reader = SealedReader(key.blob_id, _pieces_of(stream, first))
                manifest = await reader.manifest()
                if suffix and first >= len(manifest.chunks):
                    raise WrongBytesError("whoever asks only for its size must not think it sound")
                yield first_line(manifest)
                async for chunk in reader.chunks(manifest, first):
                    yield chunk
        except FileNotFoundError:
            raise NoSuchBlobError("it has no copy") from None
        except (WrongBytesError, OSError) as error:
            if isinstance(error, OSError) and error.errno != errno.EIO:
                raise
            if not suffix:
                logger.warning("its copy of %s is damaged, and is put aside: %s", key, error)
                with contextlib.suppress(FileNotFoundError):
                    self._path(key).rename(self._path(key, _DAMAGED))
                self.damage_found += 1
            raise DamagedError("its copy is damaged") from error

    def _write(self, stream: BinaryIO, piece: bytes) -> None:
        if shutil.disk_usage(self._root).free < self._reserve_bytes * (1 - BLOBS_SHARE_OF_RESERVE):
            raise OSError(errno.ENOSPC, "its disk is nearly full")
        stream.write(piece)

    def _commit(self, stream: BinaryIO, arriving: Path, key: Key) -> None:
        stream.flush()
        os.fsync(stream.fileno())
        path = self._path(key)
        path.parent.mkdir(exist_ok=True)
        arriving.rename(path)
        self._path(key, _DAMAGED).unlink(missing_ok=True)
        # Another put may have made these folders a moment ago, and not have synced them yet.
        for folder in (path.parent, self._root, self._root.parent):
            _sync_folder(folder)


def _marked(names: list[str], suffix: str) -> frozenset[str]:
    return frozenset(name.removesuffix(suffix) for name in names if name.endswith(suffix))


def _create(path: Path) -> BinaryIO:
    path.parent.mkdir(parents=True, exist_ok=True)
    return path.open("wb")


def _sync_folder(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


async def _pieces_of(stream: BinaryIO, first: int) -> AsyncIterator[bytes]:
    yield await asyncio.to_thread(stream.readline, MAX_MANIFEST_BYTES)
    stream.seek(first * CHUNK_BYTES, os.SEEK_CUR)
    while chunk := await asyncio.to_thread(stream.read, CHUNK_BYTES):
        yield chunk

"""Blobs on real stores. Each piece is one message, whose subject ends in the hash of its data.

A subject may hold several messages: a put writes a damaged piece again, and nothing stops a worker
from writing rubbish. A reader takes any message that has the right hash.
"""

import asyncio
import collections
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable, Sequence
from pathlib import Path
from typing import Any, TypeVar

from winnow.farm.config import QUORUM, REPLICAS
from winnow.farm.store.interface import (
    DamagedError,
    NoSuchBlobError,
    StoreError,
    UnavailableError,
)
from winnow.farm.store.links import Link, NoAnswerError, abandon, first_answers
from winnow.farm.store.streams import ExpectationError, Group, Stored, Stream
from winnow.trace import hashing
from winnow.trace.hashing import Manifest

# In one process, and for one blob. These bound its memory, and the stores' too.
WRITES_IN_FLIGHT = 16
CHUNKS_WRITTEN_AT_ONCE = 4
CHUNKS_READ_AT_ONCE = 2

# Longer than an election, so that the loss of a leader costs a put nothing but time.
WRITE_S = 15.0
HEDGE_S = 1.0

Result = TypeVar("Result")


def shelf_of(group: Group, blob_id: str) -> Stream:
    return group.shelves[int(blob_id[:2], 16) % len(group.shelves)]


def is_good(stored: Stored) -> bool:
    return stored.subject.rpartition(".")[2] == hashing.digest(stored.data)


async def good_copy(shelf: Stream, link: Link, subject: str) -> bytes | None:
    """The piece, if this replica has it undamaged."""
    stored = await shelf.last_message(link, subject)
    start = 1
    while stored is not None and not is_good(stored):
        stored = await shelf.next_message(link, subject, start)
        start = stored.sequence + 1 if stored else start
    return stored.data if stored else None


async def write_piece(shelf: Stream, subject: str, data: bytes, expect: int | None = None) -> None:
    await shelf.write(subject, data, expect=expect, try_s=4.0, patience_s=WRITE_S)


class ReplicatedBlobs:
    def __init__(self, groups: Sequence[Group], unfit_groups: Callable[[], set[int]]) -> None:
        self._groups = groups
        self._unfit_groups = unfit_groups
        self._write_slots = asyncio.Semaphore(WRITES_IN_FLIGHT)

    async def put(self, source: bytes | Path, generation: int = 0) -> str:
        manifest = await asyncio.to_thread(hashing.manifest_of, source)
        blob_id = hashing.digest(manifest.encode())
        unfit = self._unfit_groups()
        groups = sorted(self._in_order(blob_id), key=lambda group: group.number in unfit)
        for group in groups[:-1]:
            with contextlib.suppress(StoreError):
                await self._put(shelf_of(group, blob_id), blob_id, manifest, source)
                return blob_id
        await self._put(shelf_of(groups[-1], blob_id), blob_id, manifest, source)
        return blob_id

    async def get(self, blob_id: str) -> bytes:
        return b"".join([chunk async for chunk in self.stream(blob_id)])

    async def stream(self, blob_id: str) -> AsyncIterator[bytes]:
        shelf, manifest = await self._locate(blob_id)
        reads = (self._read_chunk(shelf, blob_id, name) for name in manifest.chunks)
        async for chunk in _overlapped(reads, CHUNKS_READ_AT_ONCE):
            yield chunk

    async def size_bytes(self, blob_id: str) -> int:
        _, manifest = await self._locate(blob_id)
        return manifest.size_bytes

    async def delete(self, blob_id: str, generation: int = 0) -> None:
        if not hashing.is_blob_id(blob_id):
            return
        for group in self._groups:
            shelf = shelf_of(group, blob_id)
            await shelf.manage("PURGE", {"filter": f"{shelf.name}.{blob_id}.*"})
            # Reads take any copy, so the blob is gone only once the followers have dropped it too.
            await shelf.wait_for_all()

    def _in_order(self, blob_id: str) -> list[Group]:
        """Where a blob goes, and where next. A new group changes the first choice of few blobs."""
        return sorted(
            self._groups, key=lambda group: hashing.digest(f"{group.number}{blob_id}".encode())
        )

    async def _put(
        self, shelf: Stream, blob_id: str, manifest: Manifest, source: bytes | Path
    ) -> None:
        with hashing.open_source(source) as stream:

            async def save_chunk(index: int, name: str) -> None:
                async with self._write_slots:
                    stream.seek(index * hashing.CHUNK_BYTES)
                    chunk = stream.read(hashing.CHUNK_BYTES)
                    if isinstance(source, Path) and hashing.digest(chunk) != name:
                        raise ValueError(f"{source} changed while it was being saved")
                    await self._save(shelf, f"{shelf.name}.{blob_id}.{name}", chunk)

            distinct = {name: index for index, name in enumerate(manifest.chunks)}
            writes = (save_chunk(index, name) for name, index in distinct.items())
            async for _ in _overlapped(writes, CHUNKS_WRITTEN_AT_ONCE):
                pass
        # Last, so that a manifest vouches for its chunks.
        await self._save(shelf, f"{shelf.name}.{blob_id}.{blob_id}", manifest.encode())

    async def _save(self, shelf: Stream, subject: str, data: bytes) -> None:
        try:
            await write_piece(shelf, subject, data, expect=0)
        except ExpectationError:
            # Something is there already, but that counts only if a quorum has it undamaged.
            with contextlib.suppress(UnavailableError):
                if all(await self._current_copies(shelf, subject, QUORUM)):
                    return
            await write_piece(shelf, subject, data)

    async def _locate(self, blob_id: str) -> tuple[Stream, Manifest]:
        if not hashing.is_blob_id(blob_id):
            raise NoSuchBlobError(f"{blob_id!r} is not a blob's id")
        shelves = [shelf_of(group, blob_id) for group in self._in_order(blob_id)]
        for search in (self._any_copy, self._search_thoroughly):
            if found := await _first_manifest(search, shelves, blob_id):
                return found
        for shelf in shelves:
            if await self._has_any(shelf, f"{shelf.name}.{blob_id}.*"):
                raise DamagedError(f"blob {blob_id} has lost its manifest, or was never finished")
        raise NoSuchBlobError(f"there is no blob {blob_id}")

    async def _read_chunk(self, shelf: Stream, blob_id: str, name: str) -> bytes:
        subject = f"{shelf.name}.{blob_id}.{name}"
        data = await self._any_copy(shelf, subject) or await self._search_thoroughly(shelf, subject)
        if data is None:
            raise DamagedError(f"no store within reach has a good copy of part of blob {blob_id}")
        return data

    async def _any_copy(self, shelf: Stream, subject: str) -> bytes | None:
        """Needs no quorum: a piece with the right hash cannot be stale."""

        async def ask(link: Link) -> bytes:
            data = await good_copy(shelf, link, subject)
            if data is None:
                raise NoAnswerError(f"{link.name} lacks {subject}")
            return data

        return next(iter(await first_answers(shelf.links, ask, 1, HEDGE_S)), None)

    async def _search_thoroughly(self, shelf: Stream, subject: str) -> bytes | None:
        return next(filter(None, await self._current_copies(shelf, subject, REPLICAS)), None)

    async def _current_copies(self, shelf: Stream, subject: str, wanted: int) -> list[bytes | None]:
        """What at least a quorum of up-to-date replicas have."""
        barrier = await shelf.barrier()

        async def ask(link: Link) -> bytes | None:
            await shelf.wait_for(link, barrier)
            return await good_copy(shelf, link, subject)

        copies = await first_answers(shelf.links, ask, wanted, HEDGE_S)
        if len(copies) < QUORUM:
            raise UnavailableError(
                f"no storage quorum: {len(copies)} of {REPLICAS} stores are up to date,"
                f" and {QUORUM} are needed"
            )
        return copies

    async def _has_any(self, shelf: Stream, subjects: str) -> bool:
        async def ask(link: Link) -> bool:
            return await shelf.next_message(link, subjects, 1) is not None

        return any(await first_answers(shelf.links, ask, QUORUM, HEDGE_S))


async def _first_manifest(
    search: Callable[[Stream, str], Awaitable[bytes | None]],
    shelves: Sequence[Stream],
    blob_id: str,
) -> tuple[Stream, Manifest] | None:
    """Asks all groups at once, so that one in trouble does not hold up the blobs of another."""

    async def ask(shelf: Stream) -> tuple[Stream, Manifest] | None:
        data = await search(shelf, f"{shelf.name}.{blob_id}.{blob_id}")
        return None if data is None else (shelf, Manifest.decode(data))

    searches = [asyncio.create_task(ask(shelf)) for shelf in shelves]
    try:
        for ended in asyncio.as_completed(searches):
            with contextlib.suppress(UnavailableError):
                if found := await ended:
                    return found
        # A group that could not be searched may have it.
        await asyncio.gather(*searches)
        return None
    finally:
        abandon(searches)


async def _overlapped(
    calls: Iterable[Coroutine[Any, Any, Result]], at_once: int
) -> AsyncIterator[Result]:
    """The calls' results in order, with a few of them running ahead."""
    running: collections.deque[asyncio.Task[Result]] = collections.deque()
    try:
        for call in calls:
            running.append(asyncio.create_task(call))
            if len(running) == at_once:
                yield await running.popleft()
        while running:
            yield await running.popleft()
    finally:
        abandon(running)

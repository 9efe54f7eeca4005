"""Storage in one process, for tests and seeded simulations. It fails as the real one may."""

import asyncio
import random
import time
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass, field
from fnmatch import fnmatchcase
from pathlib import Path
from typing import TypeVar

from winnow.farm.storage.access import names
from winnow.farm.storage.access.interface import (
    EMPTY,
    Append,
    ConflictError,
    Health,
    NoSuchBlobError,
    Page,
    UnavailableError,
    UnknownOutcomeError,
)
from winnow.trace import hashing

Result = TypeVar("Result")


@dataclass
class Contents:
    """What the stores hold. Clients that share one are on the same farm."""

    appends: list[Append] = field(default_factory=list)
    logs: dict[str, list[Append]] = field(default_factory=dict)
    dropped: set[int] = field(default_factory=set)  # the versions of superseded appends
    write_ids: dict[tuple[str, int, str], int] = field(default_factory=dict)
    blobs: dict[str, bytes] = field(default_factory=dict)
    generations: dict[str, set[int]] = field(default_factory=dict)  # of each blob
    listeners: dict[str, list[Callable[[str, bytes], None]]] = field(default_factory=dict)


@dataclass
class Faults:
    """What lies between one client and the stores. Change it at any time."""

    chance: random.Random = field(default_factory=lambda: random.Random(0))
    cut_off: bool = False
    max_delay_s: float = 0.0  # each way
    unknown_share: float = 0.0  # of writes; half of these land
    lost_share: float = 0.0  # of the messages that the bus brings

    async def travel(self) -> None:
        await asyncio.sleep(self.chance.uniform(0, self.max_delay_s))

    async def read(self, look: Callable[[], Result]) -> Result:
        await self.travel()
        if self.cut_off:
            raise UnavailableError("fewer than three of the five stores can be reached")
        result = look()
        await self.travel()
        return result

    async def write(self, change: Callable[[], Result]) -> Result:
        if self.chance.random() >= self.unknown_share:
            return await self.read(change)
        if self.chance.random() < 0.5:
            await self.read(change)
        raise UnknownOutcomeError("the stores did not acknowledge a write in time")


def _matches(logs: str, log: str) -> bool:
    wanted, words = logs.split("."), log.split(".")
    return len(wanted) == len(words) and all(map(fnmatchcase, words, wanted))


class MemoryLedger:
    def __init__(self, contents: Contents, faults: Faults) -> None:
        self._contents = contents
        self._faults = faults

    def unix_s(self) -> float:
        return time.time()

    def taken_back_unix_s(self) -> float:
        return 0

    async def read(self, logs: str, after: int = EMPTY, limit: int | None = None) -> Page:
        names.check_pattern(logs)

        def look() -> Page:
            if "*" in logs:
                later = self._contents.appends[after:]
                found = tuple(append for append in later if _matches(logs, append.log))
            else:
                whole = self._contents.logs.get(logs, [])
                found = tuple(append for append in whole if append.version > after)
            dropped = self._contents.dropped
            found = tuple(append for append in found if append.version not in dropped)[:limit]
            return Page(found, found[-1].version if found else after)

        return await self._faults.read(look)

    async def append(
        self,
        log: str,
        entries: Sequence[bytes],
        after: int,
        write_id: str | None = None,
        keep_up_to: int | None = None,
    ) -> int:
        names.check_append(log, entries)
        contents = self._contents

        def change() -> int:
            if write_id is not None and (log, after, write_id) in contents.write_ids:
                return contents.write_ids[log, after, write_id]
            earlier = contents.logs.setdefault(log, [])
            if after != (earlier[-1].version if earlier else EMPTY):
                raise ConflictError(f"the log {log} is no longer at version {after}")
            append = Append(log, len(contents.appends) + 1, tuple(entries))
            if keep_up_to is not None:
                contents.dropped |= {each.version for each in earlier if each.version > keep_up_to}
            earlier.append(append)
            contents.appends.append(append)
            if write_id is not None:
                contents.write_ids[log, after, write_id] = append.version
            return append.version

        return await self._faults.write(change)


class MemoryBlobs:
    def __init__(self, contents: Contents, faults: Faults) -> None:
        self._blobs = contents.blobs
        self._generations = contents.generations
        self._faults = faults

    async def put(self, source: bytes | Path, generation: int = 0) -> str:
        data = source.read_bytes() if isinstance(source, Path) else source
        blob_id = hashing.blob_id(data)

        def change() -> None:
            self._blobs[blob_id] = data
            self._generations.setdefault(blob_id, set()).add(generation)

        await self._faults.write(change)
        return blob_id

    async def get(self, blob_id: str) -> bytes:
        data = await self._faults.read(lambda: self._blobs.get(blob_id))
        if data is None:
            raise NoSuchBlobError(f"there is no blob {blob_id}")
        return data

    async def stream(self, blob_id: str) -> AsyncIterator[bytes]:
        data = await self.get(blob_id)
        for start in range(0, len(data), hashing.CHUNK_BYTES):
            yield data[start : start + hashing.CHUNK_BYTES]

    async def size_bytes(self, blob_id: str) -> int:
        return len(await self.get(blob_id))

    async def generations(self, blob_id: str) -> set[int]:
        return {*self._generations.get(blob_id, ())}

    async def delete(self, blob_id: str, generation: int = 0) -> None:
        def change() -> None:
            left = self._generations.get(blob_id, set())
            left.discard(generation)
            if not left:
                self._blobs.pop(blob_id, None)

        await self._faults.write(change)

    async def are_in_reach(self) -> bool:
        return not self._faults.cut_off


class MemoryBus:
    def __init__(self, contents: Contents, faults: Faults) -> None:
        self._listeners = contents.listeners
        self._faults = faults

    async def publish(self, subject: str, data: bytes) -> None:
        if not self._faults.cut_off:
            start, _, last_word = subject.rpartition(".")
            for pattern in (subject, f"{start}.*"):
                for listener in self._listeners.get(pattern, []):
                    listener(last_word, data)

    async def subscribe(self, subject: str, receive: Callable[[bytes], None]) -> None:
        self._listen(subject, lambda _, data: receive(data))

    async def hear_machines(self, subject: str, receive: Callable[[str, bytes], None]) -> None:
        self._listen(f"{subject}.*", receive)

    def _listen(self, subject: str, receive: Callable[[str, bytes], None]) -> None:
        faults = self._faults

        def listener(last_word: str, data: bytes) -> None:
            if not faults.cut_off and faults.chance.random() >= faults.lost_share:
                delay_s = faults.chance.uniform(0, faults.max_delay_s)
                asyncio.get_running_loop().call_later(delay_s, receive, last_word, data)

        self._listeners.setdefault(subject, []).append(listener)


class MemoryStorage:
    """One client's view of some Contents."""

    def __init__(self, contents: Contents | None = None, faults: Faults | None = None) -> None:
        self.contents = contents or Contents()
        self.faults = faults or Faults()
        self.ledger = MemoryLedger(self.contents, self.faults)
        self.blobs = MemoryBlobs(self.contents, self.faults)
        self.bus = MemoryBus(self.contents, self.faults)

    def health(self) -> Health:
        return Health("the stores cannot be reached" if self.faults.cut_off else None)

    async def bases(self) -> list[int]:
        return [0]

    async def require_writable(self) -> None:
        await self.faults.read(lambda: None)

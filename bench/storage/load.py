"""Clients that keep the stores busy, and remember what they were promised."""

import asyncio
import contextlib
import random
import time
from dataclasses import dataclass, field

from winnow.farm.storage.access.interface import (
    EMPTY,
    ConflictError,
    DamagedError,
    NoSuchBlobError,
    Storage,
    StoreError,
    UnavailableError,
    UnknownOutcomeError,
)
from winnow.trace import hashing


@dataclass
class History:
    appends: dict[str, dict[int, bytes]] = field(default_factory=dict)  # acknowledged, or read
    refused: set[bytes] = field(default_factory=set)  # entries that were said not to be written
    blobs: list[str] = field(default_factory=list)
    blob_bytes: int = 0
    append_s: list[float] = field(default_factory=list)
    put_s: list[float] = field(default_factory=list)
    last_append_at_s: float = field(default_factory=time.monotonic)
    longest_gap_s: float = 0.0  # between two acknowledged appends
    failed_appends: int = 0
    broken: list[str] = field(default_factory=list)

    def saw(self, log: str, version: int, entry: bytes) -> None:
        if self.appends.setdefault(log, {}).setdefault(version, entry) != entry:
            self.broken.append(f"version {version} of {log} has had two entries")


async def keep_appending(
    storage: Storage, log: str, history: History, chance: random.Random, pause_s: float
) -> None:
    """Give two of these the same log, and they fight over it."""
    version: int | None = None
    while True:
        await asyncio.sleep(chance.uniform(0, 2 * pause_s))
        entry = chance.randbytes(chance.choice([16, 300, 300, 2000]))
        try:
            if version is None:
                version = await check_log(storage, log, history, whole=chance.random() < 0.02)
            began_s = time.monotonic()
            version = await storage.ledger.append(log, [entry], version)
        except (ConflictError, UnavailableError):
            history.refused.add(entry)
            history.failed_appends += 1
            version = None
        except UnknownOutcomeError:
            history.failed_appends += 1
            version = None
        except DamagedError as error:
            history.broken.append(str(error))
            await asyncio.sleep(5)
        else:
            history.saw(log, version, entry)
            now_s = time.monotonic()
            history.append_s.append(now_s - began_s)
            history.longest_gap_s = max(history.longest_gap_s, now_s - history.last_append_at_s)
            history.last_append_at_s = now_s


async def check_log(storage: Storage, log: str, history: History, whole: bool) -> int:
    """Reads the log or its end, which must hold all that was known before. Gives its version."""
    known = sorted(history.appends.get(log, {}))
    after = EMPTY if whole or len(known) < 10 else known[-10]
    page = await storage.ledger.read(log, after)
    versions = {append.version for append in page.appends}
    if missing := [version for version in known if version > after and version not in versions]:
        history.broken.append(f"a read of {log} lacks the versions {missing[:10]}")
    for append in page.appends:
        history.saw(log, append.version, append.entries[0])
        if append.entries[0] in history.refused:
            history.broken.append(f"version {append.version} of {log} was refused, yet is there")
    return page.version


async def keep_putting(
    storage: Storage, history: History, chance: random.Random, mean_bytes: int, pause_s: float
) -> None:
    noise = chance.randbytes(8 * mean_bytes)
    while True:
        await asyncio.sleep(chance.uniform(0, 2 * pause_s))
        data = chance.randbytes(16) + noise[: int(chance.expovariate(1 / mean_bytes))]
        began_s = time.monotonic()
        with contextlib.suppress(StoreError):
            history.blobs.append(await storage.blobs.put(data))
            history.blob_bytes += len(data)
            history.put_s.append(time.monotonic() - began_s)


async def keep_getting(storage: Storage, history: History, chance: random.Random) -> None:
    while True:
        await asyncio.sleep(0.1)
        if history.blobs:
            blob_id = history.blobs[-1] if chance.random() < 0.5 else chance.choice(history.blobs)
            with contextlib.suppress(UnavailableError):
                await check_blob(storage, blob_id, history)


async def check_blob(storage: Storage, blob_id: str, history: History) -> None:
    try:
        if hashing.blob_id(await storage.blobs.get(blob_id)) != blob_id:
            history.broken.append(f"blob {blob_id} came back changed")
    except (NoSuchBlobError, DamagedError) as error:
        history.broken.append(str(error))


async def check_everything(storage: Storage, history: History) -> None:
    for log in list(history.appends):
        await check_log(storage, log, history, whole=True)
    for blob_id in list(history.blobs):
        await check_blob(storage, blob_id, history)


def spread(seconds: list[float]) -> str:
    if not seconds:
        return "none"
    ordered = sorted(seconds)
    median, high, worst = (ordered[int((len(ordered) - 1) * share)] for share in (0.5, 0.99, 1))
    return (
        f"{len(ordered):,}, median {median * 1000:.0f} ms, 99th percentile {high * 1000:.0f} ms,"
        f" worst {worst * 1000:.0f} ms"
    )

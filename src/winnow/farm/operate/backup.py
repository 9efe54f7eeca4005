"""Backups of a running farm, and restoring one.

A backup is a folder:

    ledger.sqlite   the ledger at one moment, in the form in which a store keeps it
    blobs/ab/ab...  every trace, log and build, each under its hash

The ledger is the farm's replicated log of jobs and bugs. Every file (blob) that it names was saved
before it was named, so the ledger is copied first and the blobs afterwards. The ledger's copy is
moved into the folder last, so a backup that is interrupted leaves the earlier one whole. A later
backup to the same folder fetches only new blobs.
"""

import asyncio
import contextlib
import os
import shutil
import tempfile
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec import Struct

from winnow.farm.blobs.client import StoredBlobs, connect_blobs
from winnow.farm.config import Access
from winnow.farm.launcher import epochs
from winnow.farm.launcher.copy import Copy, DamagedCopyError, send, verify
from winnow.farm.service import sync_folder
from winnow.farm.store.calls import Caller, Head, LedgerCall, Reply
from winnow.farm.store.interface import DamagedError, NoSuchBlobError, StoreError, UnavailableError
from winnow.trace.errors import BadInputError
from winnow.trace.hashing import digest, is_blob_id, manifest_of

LEDGER_FILE = "ledger.sqlite"
BLOBS_AT_ONCE = 8
# How long a failed call is repeated. It is longer than it takes a farm to get over the loss of two
# machines.
PATIENCE_S = 30.0

Item = TypeVar("Item")


class Transfer(Struct):
    """What a backup or a restore has copied."""

    version: int  # of the ledger
    blobs: int = 0
    copied_bytes: int = 0
    damaged: list[str] = []  # blobs of which there was no good copy to take


async def back_up(access: Access, folder: Path) -> Transfer:
    (folder / "blobs").mkdir(mode=0o700, parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=folder, prefix=".draft-") as scratch:
        draft = Copy(Path(scratch) / LEDGER_FILE)
        async with contextlib.aclosing(Caller(access)) as caller:
            await _patiently(partial(_fetch_ledger, caller, draft))
        assert draft.head is not None
        transfer = Transfer(draft.head.version)
        draft.close()
        async with connect_blobs(access) as blobs:
            fetch = partial(_fetch_blob, blobs, folder, Path(scratch), transfer)
            await _for_each(await _patiently(partial(_list_blobs, blobs)), fetch)
        for each in (*(folder / "blobs").iterdir(), folder / "blobs"):
            sync_folder(each)
        draft.path.replace(folder / LEDGER_FILE)
    sync_folder(folder)
    return transfer


async def _fetch_ledger(caller: Caller, draft: Copy) -> None:
    """Copies the farm's replicated log from a store that is up to date, for a backup.

    Such a store holds every write that has been acknowledged.
    """
    await draft.open()
    reports = await caller.reports(caller.access.voters)
    for store in caller.access.voters:
        if store.name in reports and reports[store.name].is_confirmed:
            fresh = await caller.ask(store, "call", LedgerCall(), Reply, within_s=5)
            take = partial(draft.take, epoch=fresh.head.epoch)
            return await send(partial(caller.snapshot, store), None, take)
    raise UnavailableError("no storage quorum is running (`winnow stores` says why)")


async def _list_blobs(blobs: StoredBlobs) -> list[str]:
    return [blob_id async for blob_id in blobs.list()]


async def _fetch_blob(
    blobs: StoredBlobs, folder: Path, scratch: Path, transfer: Transfer, blob_id: str
) -> None:
    path, draft = folder / "blobs" / blob_id[:2] / blob_id, scratch / blob_id
    if not await asyncio.to_thread(_is_sound, path):
        try:
            await _save(blobs.stream(blob_id), draft)
        except NoSuchBlobError:
            return  # a retention has deleted it since it was listed
        except DamagedError:
            transfer.damaged.append(blob_id)
            return
        path.parent.mkdir(exist_ok=True)
        transfer.copied_bytes += draft.replace(path).stat().st_size
    transfer.blobs += 1


async def _save(chunks: AsyncIterator[bytes], path: Path) -> None:
    with path.open("wb") as file:
        async for chunk in chunks:
            file.write(chunk)
        file.flush()
        await asyncio.to_thread(os.fsync, file.fileno())


async def restore(access: Access, source: Path, may_replace: bool) -> Transfer:
    """Restores the farm from a backup, or from a copy of the replicated log that a store has kept.

    Traces and other files that the farm already has are kept. Without `may_replace`, the farm must
    be unused.
    """
    with tempfile.TemporaryDirectory() as scratch:
        backup = Copy(Path(scratch) / LEDGER_FILE)
        transfer = Transfer(_copy_ledger(source, backup.path).version)
        if not may_replace:
            await _require_unused(access)
        async with connect_blobs(access) as blobs:

            async def put(path: Path) -> None:
                if not await asyncio.to_thread(_is_sound, path):
                    transfer.damaged.append(path.name)
                    return
                await blobs.put(path)
                transfer.blobs += 1
                transfer.copied_bytes += path.stat().st_size

            await _for_each(
                (each for each in source.glob("blobs/*/*") if is_blob_id(each.name)), put
            )
        if not may_replace:
            await _require_unused(access)
        await backup.open()
        with contextlib.closing(backup):
            await epochs.decree(access, backup)
    return transfer


def _copy_ledger(source: Path, draft: Path) -> Head:
    """Copies a backup's SQLite file to `draft`, checks it, and returns how far its log had got.

    It checks a copy and leaves the backup untouched, because SQLite writes beside any file that it
    opens.
    """
    path = source / LEDGER_FILE if source.is_dir() else source
    if not path.is_file():
        raise BadInputError(f"{source} holds no backup (`winnow backup` makes one)")
    shutil.copyfile(path, draft)
    with contextlib.suppress(DamagedCopyError):
        if (head := verify(draft)) is not None:
            return head
    raise BadInputError(f"{path} is damaged, or is no ledger")


async def _require_unused(access: Access) -> None:
    async with contextlib.aclosing(Caller(access)) as caller:
        reports = await caller.reports(access.voters)
    if version := max((each.head.version for each in reports.values() if each.head), default=0):
        raise BadInputError(
            f"this farm has a ledger of its own, with {version:,} writes. To drop every job and"
            " result that is not in the backup, add --replace"
        )


def _is_sound(path: Path) -> bool:
    """Whether the file exists, and its content has the hash that its name says."""
    return path.exists() and digest(manifest_of(path).encode()) == path.name


async def _for_each(items: Iterable[Item], act: Callable[[Item], Awaitable[None]]) -> None:
    """Acts on the items, BLOBS_AT_ONCE at a time, and stops at the first lasting error."""
    shared = iter(items)

    async def work() -> None:
        for item in shared:
            await _patiently(partial(act, item))

    try:
        async with asyncio.TaskGroup() as tasks:
            for _ in range(BLOBS_AT_ONCE):
                tasks.create_task(work())
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None


async def _patiently(act: Callable[[], Awaitable[Item]]) -> Item:
    """Repeats a call that fails for want of the stores, for up to PATIENCE_S."""
    deadline_s = time.monotonic() + PATIENCE_S
    while True:
        try:
            return await act()
        except StoreError:
            if time.monotonic() > deadline_s:
                raise
            await asyncio.sleep(0.5)

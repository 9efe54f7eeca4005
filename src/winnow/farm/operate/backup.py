"""Backups of a running farm, and restoring one.

A backup is a folder:

    ledger.sqlite   the ledger at one moment, in the form in which a store keeps it
    secrets.sha256  the farm's id and a hash of its secrets, for credentials.py
    unclaimed.json  what `--reclaim` has moved, for reclaim.py
    blobs/ab/ab...  every trace, log and build, each under its hash

The ledger is the farm's replicated log of jobs and bugs. Every file (blob) that it names was saved
before it was named, so the ledger is copied first and the blobs afterwards. The farm may delete a
blob in between. So if one has gone, the ledger's copy is brought up to date, and the blob counts as
missing only if that still names it.

A backup never harms the one before it. No blob is ever removed from the folder. The ledger's copy
is moved in last, once it has been read back, and only if it has every write of the one it replaces.
"""

import asyncio
import contextlib
import fcntl
import os
import secrets
import shutil
import sqlite3
import tempfile
import time
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Iterable,
    Iterator,
    Mapping,
    Sequence,
)
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec import Struct

from winnow.farm.config import Access
from winnow.farm.operate import credentials
from winnow.farm.operate.named_blobs import NamedBlobs, blobs_in_archive, blobs_in_log
from winnow.farm.records import inventory, roster
from winnow.farm.runtime.service import sync_folder
from winnow.farm.storage.access import restores
from winnow.farm.storage.access.calls import Caller, Head, LedgerCall, Reply, as_in_use
from winnow.farm.storage.access.client import connect
from winnow.farm.storage.access.interface import (
    ConflictError,
    DamagedError,
    NoSuchBlobError,
    StoreError,
    UnavailableError,
)
from winnow.farm.storage.access.ledger import RECORD_FORMAT
from winnow.farm.storage.blobs.client import StoredBlobs, connect_blobs
from winnow.farm.storage.blobs.sealed import Key, WrongBytesError
from winnow.farm.storage.ledger import epochs
from winnow.farm.storage.ledger.copy import Copy, DamagedCopyError, send, verify
from winnow.trace.errors import BadInputError
from winnow.trace.hashing import digest, is_blob_id, manifest_of
from winnow.trace.own_folders import mark_as_own, remove_abandoned

LEDGER_FILE = "ledger.sqlite"
BLOBS_AT_ONCE = 8
# How long a failed call is repeated. It is longer than it takes a farm to get over the loss of two
# machines.
PATIENCE_S = 30.0
# How often the ledger's copy is brought up to date, at most, because a blob has gone meanwhile.
MOST_ROUNDS = 20

# An append of the earlier backup that the new copy lacks, and that no later one has superseded.
_LOST_WRITE = """
SELECT 1 FROM earlier.appends AS old LEFT JOIN appends AS new USING (version)
WHERE new.record IS NOT old.record AND (new.record IS NOT NULL OR NOT EXISTS (
    SELECT 1 FROM appends WHERE log = old.log AND version > old.version AND keep_up_to < old.version
)) LIMIT 1
"""

Item = TypeVar("Item")


class Transfer(Struct):
    """What a backup or a restore has copied."""

    version: int  # of the ledger
    blobs: int = 0
    copied_bytes: int = 0
    damaged: list[str] = []  # blobs of which there was no good copy to take
    missing: list[str] = []  # blobs that the ledger names, and of which there was no copy at all
    # Whether the stores could show that they listed every blob that the ledger does not name.
    is_fully_listed: bool = True


async def back_up(access: Access, folder: Path) -> Transfer:
    (folder / "blobs").mkdir(mode=0o700, parents=True, exist_ok=True)
    if (journal := folder / f"{LEDGER_FILE}-wal").exists() and journal.stat().st_size:
        raise BadInputError(
            f"{journal} is the journal of a store's own ledger, and a restore would apply it to"
            " this backup (choose another folder)"
        )
    access = await as_in_use(access)
    with scratch_in(folder) as scratch, contextlib.closing(Copy(scratch / LEDGER_FILE)) as draft:
        try:
            await draft.open()
            async with (
                contextlib.aclosing(Caller(access)) as caller,
                connect_blobs(access) as blobs,
            ):
                backup = _Backup(caller, blobs, draft, folder)
                await patiently(backup.fetch_ledger)
                may_replace = _may_replace(draft.path, folder / LEDGER_FILE)
                transfer = await backup.fetch_blobs()
            _finish(draft)
        except sqlite3.Error as error:
            raise BadInputError(
                f"{folder}: the ledger's copy cannot be written: {error} (it needs room for two"
                " more ledgers; any earlier backup is as it was)"
            ) from error
        for each in (*(folder / "blobs").iterdir(), folder / "blobs"):
            sync_folder(each)
        if not may_replace:
            (folder / LEDGER_FILE).rename(folder / f"damaged-{secrets.token_hex(4)}.sqlite")
        credentials.note_secrets(access, folder)
        draft.path.replace(folder / LEDGER_FILE)
    sync_folder(folder)
    sync_folder(folder.resolve().parent)
    return transfer


@contextlib.contextmanager
def scratch_in(folder: Path) -> Iterator[Path]:
    """Keeps other backups out of the folder, since the slower one would replace the newer."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise UnavailableError(f"another backup to {folder} is under way") from None
        except OSError:
            pass  # some network file systems cannot lock a folder
        else:
            remove_abandoned(folder, ".draft-")
        with tempfile.TemporaryDirectory(dir=folder, prefix=".draft-") as scratch:
            mark_as_own(Path(scratch))
            yield Path(scratch)
    finally:
        os.close(descriptor)


class _Backup:
    """Fetches the ledger into `draft`, and the blobs into the folder."""

    def __init__(self, caller: Caller, blobs: StoredBlobs, draft: Copy, folder: Path) -> None:
        self._caller = caller
        self._blobs = blobs
        self._draft = draft
        self._folder = folder
        self._named = NamedBlobs()
        self._held: set[str] = set()
        self._damaged: set[str] = set()
        self._gone: set[str] = set()
        self._taken_in: set[str] = set()
        self._copied_bytes = 0

    async def fetch_blobs(self) -> Transfer:
        try:
            await patiently(partial(self._blobs.listing, "00"))
        except UnavailableError:
            # After a power cut no store counts as checked until all have answered, and one may be
            # gone for good. That is when a backup is wanted most.
            self._blobs.trusts_unchecked_stores = True
        await self._fetch_named()
        await self._fetch_all(await patiently(self._list_blobs))
        known_gone: set[str] = set()
        for _ in range(MOST_ROUNDS):
            if self._gone & self._named.all() <= known_gone:
                break
            # Those that the next copy still names get one more try, in case they were saved anew.
            known_gone, self._gone = known_gone | self._gone, set()
            await patiently(self.fetch_ledger)
            await self._fetch_named()
        assert self._draft.head is not None
        return Transfer(
            self._draft.head.version,
            len(self._held),
            self._copied_bytes,
            damaged=_still_wanted(self._damaged, self._named),
            missing=_still_wanted(self._named.all() - self._held - self._damaged, self._named),
            is_fully_listed=not self._blobs.trusts_unchecked_stores,
        )

    async def fetch_ledger(self) -> None:
        """Brings the draft up to a store that has every write that has been acknowledged.

        A store that takes part may still be far behind, so its copy counts only if it has got as
        far as a call that the leader answers now.
        """
        caller, draft = self._caller, self._draft
        reports = await caller.reports(caller.access.voters)
        heads = {name: it.head for name, it in reports.items() if it.is_confirmed and it.head}
        failure: StoreError = UnavailableError(
            "no storage quorum is running (`winnow stores` says why)"
        )
        for name in sorted(heads, key=lambda name: -heads[name].version):
            store = caller.members.named(name)
            try:
                fresh = (await caller.ask(store, "call", LedgerCall(), Reply, within_s=5)).head
                take = partial(draft.take, epoch=fresh.epoch, at_least=fresh.version)
                draft.sequence = 0  # each epoch counts afresh
                await send(partial(caller.snapshot, store), draft.head, take)
            except StoreError as error:
                failure = error
                continue
            if draft.set_aside_names():
                raise BadInputError("the farm was taken back in time meanwhile: run this again")
            return
        raise failure

    async def _list_blobs(self) -> list[str]:
        return [blob_id async for blob_id in self._blobs.list()]

    async def _fetch_named(self) -> None:
        await asyncio.to_thread(self._named.read_ledger, self._draft.path)
        await self._fetch_all(self._named.fleeting())
        await self._fetch_all(self._named.archives)
        for archive in self._named.archives & self._held - self._taken_in:
            await asyncio.to_thread(self._named.read_archive, path_in(self._folder, archive))
            self._taken_in.add(archive)
        await self._fetch_all(logs := self._named.logs_of_replays())
        for log in logs & self._held - self._taken_in:
            await asyncio.to_thread(self._named.read_log, path_in(self._folder, log))
            self._taken_in.add(log)
        await self._fetch_all(self._named.all())

    async def _fetch_all(self, blob_ids: Iterable[str]) -> None:
        await for_each({*blob_ids} - self._held - self._damaged - self._gone, self._fetch)

    async def _fetch(self, blob_id: str) -> None:
        path, draft = path_in(self._folder, blob_id), self._draft.path.with_name(blob_id)
        if not await asyncio.to_thread(is_sound, path):
            try:
                await _save(self._blobs.stream(blob_id), draft)
            except DamagedError:
                self._damaged.add(blob_id)
                return
            except (NoSuchBlobError, UnavailableError) as error:
                # While one store is silent, only a listing can show that a blob is not there.
                if isinstance(error, UnavailableError) and await self._blobs.is_listed(blob_id):
                    raise
                self._gone.add(blob_id)
                return
            path.parent.mkdir(exist_ok=True)
            self._copied_bytes += draft.replace(path).stat().st_size
        self._held.add(blob_id)


def _still_wanted(blob_ids: Iterable[str], named: NamedBlobs) -> list[str]:
    """Leaves out what an operator has given up, so that an old loss cannot hide a new one."""
    return sorted(blob_id for blob_id in blob_ids if not named.is_given_up(blob_id))


def path_in(folder: Path, blob_id: str) -> Path:
    return folder / "blobs" / blob_id[:2] / blob_id


def _may_replace(draft: Path, earlier: Path) -> bool:
    """Whether the new copy of the ledger has every write of the earlier backup's.

    Returns False if the earlier one is damaged, and raises BadInputError if it is sound.
    """
    if not earlier.exists():
        return True
    with (
        contextlib.suppress(sqlite3.DatabaseError),
        contextlib.closing(sqlite3.connect(draft.resolve().as_uri(), uri=True)) as database,
    ):
        database.execute("ATTACH ? AS earlier", [f"{earlier.resolve().as_uri()}?immutable=1"])
        if database.execute(_LOST_WRITE).fetchone() is None:
            return True
    with contextlib.suppress(DamagedCopyError):
        if verify(earlier) is not None:
            raise BadInputError(
                f"{earlier.parent} holds a backup with writes that this farm lacks, so it is left"
                " as it is: the farm is another one, or has gone back in time (`winnow restore`"
                " takes the farm to that backup; to back it up as it is, choose another folder)"
            )
    return False


def _finish(draft: Copy) -> None:
    """Closes the ledger's copy, and proves that its main file alone holds all of it.

    SQLite moves the rows there from its journal as it closes, and says nothing if the disk is full.
    """
    head = draft.head
    draft.close()
    if Path(f"{draft.path}-wal").exists():
        raise sqlite3.OperationalError("its journal could not be emptied")
    with draft.path.open("rb") as file:
        os.fsync(file.fileno())
    with contextlib.suppress(DamagedCopyError):
        if verify(draft.path) == head:
            return
    raise sqlite3.OperationalError("it does not read back as it was written")


async def _save(chunks: AsyncIterator[bytes], path: Path) -> None:
    with path.open("wb") as file:
        async for chunk in chunks:
            file.write(chunk)
        file.flush()
        await asyncio.to_thread(os.fsync, file.fileno())


async def restore(
    access: Access, source: Path, may_replace: bool, keeps_secrets: bool = False
) -> Transfer:
    """Restores the farm from a backup, or from a copy of the replicated log that a store has kept.

    The farm keeps the traces and other files that it has, and its tokens and revocations.
    Without `may_replace`, the farm must be unused. credentials.py explains `keeps_secrets`.
    """
    with tempfile.TemporaryDirectory() as scratch:
        backup = Copy(Path(scratch) / LEDGER_FILE)
        transfer = Transfer(copy_ledger(source, backup.path).version)
        named = NamedBlobs()
        await asyncio.to_thread(named.read_ledger, backup.path)
        if named.newest_format > RECORD_FORMAT:
            raise BadInputError(f"a newer Winnow wrote {source}: upgrade this farm first")
        access = await as_in_use(access)
        if not may_replace:
            await patiently(partial(_require_unused, access))
        base = restores.draw_base()
        async with connect_blobs(access) as blobs:
            present, inherited = await _put_back(blobs, source, named, transfer, base)
        await backup.open()
        with contextlib.closing(backup):
            await patiently(partial(credentials.carry_over, access, backup, source, keeps_secrets))
            wanted_again = named.wanted_again(present, transfer.version)
            backup.apply([[*wanted_again, restores.record_of(base, inherited)]])
            await (epochs.decree(access, backup) if may_replace else _fill_unused(access, backup))
    return transfer


async def _fill_unused(access: Access, backup: Copy) -> None:
    """The stores go on only if they have taken no write since the check, up to their very stop."""
    while True:
        version = await patiently(partial(_require_unused, access))
        with contextlib.suppress(ConflictError):
            await epochs.decree(access, backup, version)
            return
        # That may have been one of the farm's own writes, which shows once it runs again.
        with tempfile.TemporaryDirectory() as scratch:
            async with connect(access, Path(scratch)) as storage:
                await patiently(storage.ledger.barrier)


async def _put_back(
    blobs: StoredBlobs, source: Path, named: NamedBlobs, transfer: Transfer, base: int
) -> tuple[set[str], list[int]]:
    """Uploads a backup's blobs, and notes those that neither it nor the farm has a good copy of.

    They are saved as the generation `base`, which nothing but the restored ledger can delete. The
    folder also has every trace that the retention has deleted since the first backup. Those are
    left out, since nothing would delete them again.

    Returns the blobs that it has uploaded or found on the farm, and the bases of the farm's own
    copies of those that it has not uploaded.
    """
    earlier: Mapping[str, Sequence[Key]] = {}
    with contextlib.suppress(UnavailableError):  # such copies then stay, and only waste room
        earlier = await blobs.keys_by_id()
    restored: set[str] = set()
    unsound: set[str] = set()
    damaged_on_the_farm: set[str] = set()
    logs: set[str] = set()

    async def put(path: Path) -> None:
        try:
            # If the earlier copies stayed, the farm would need room for twice as many.
            await blobs.put_in_place_of(earlier.get(path.name, ()), path, Key(path.name, base))
        except WrongBytesError:
            unsound.add(path.name)
            return
        restored.add(path.name)
        transfer.copied_bytes += path.stat().st_size
        if path.name in named.archives:
            named.read_archive(path)
        elif path.name in logs:
            named.read_log(path)

    async def read_on_the_farm(blob_id: str) -> None:
        with contextlib.suppress(StoreError):  # it is reported like any other blob
            if blob_id in logs:
                named.take_log(blob_id, blobs_in_log(await blobs.get(blob_id)))
            else:
                named.take_archive(blob_id, blobs_in_archive(await blobs.get(blob_id)))

    async def look_on_the_farm(blob_id: str) -> None:
        try:
            await blobs.size_bytes(blob_id)
        except StoreError as error:
            transfer.missing.append(blob_id)
            if isinstance(error, DamagedError):
                damaged_on_the_farm.add(blob_id)

    paths = {each.name: each for each in source.glob("blobs/*/*") if is_blob_id(each.name)}
    # The archives and the logs go first, since they name more blobs, which a mark may call deleted.
    await for_each(map(paths.__getitem__, paths.keys() & named.archives), put)
    await for_each(named.archives - restored, read_on_the_farm)
    logs |= named.logs_of_replays()
    await for_each(map(paths.__getitem__, paths.keys() & logs), put)
    await for_each(logs - restored, read_on_the_farm)
    others = paths.keys() - restored - unsound - named.deleted()
    await for_each(map(paths.__getitem__, others), put)
    await for_each(named.all() - restored, look_on_the_farm)
    transfer.blobs, transfer.damaged = len(restored), sorted(unsound)
    transfer.missing = _still_wanted({*transfer.missing} - unsound, named)
    kept = (key for blob_id in named.all() - restored for key in earlier.get(blob_id, ()))
    found = (named.all() & earlier.keys()) - damaged_on_the_farm
    return restored | found, restores.bases_among(key.generation for key in kept)


def copy_ledger(source: Path, draft: Path) -> Head:
    """Copies a backup's SQLite file to `draft`, checks it, and returns how far its log had got.

    It checks a copy and leaves the backup untouched, because SQLite writes beside any file that it
    opens.
    """
    path = source / LEDGER_FILE if source.is_dir() else source
    if not path.is_file():
        raise BadInputError(f"{source} holds no backup (`winnow backup` makes one)")
    shutil.copyfile(path, draft)
    # The last writes of a store that was not stopped in good order are only in its journal.
    with contextlib.suppress(FileNotFoundError):
        shutil.copyfile(f"{path.resolve()}-wal", f"{draft}-wal")
    with contextlib.suppress(DamagedCopyError):
        if (head := verify(draft)) is not None:
            return head
    raise BadInputError(f"{path} is damaged, or is no ledger")


async def _require_unused(access: Access) -> int:
    """Gives the version up to which the farm's ledger has nothing that a user would miss."""
    async with contextlib.aclosing(Caller(access)) as caller:
        reports = await caller.reports(access.voters)
    version = max((each.head.version for each in reports.values() if each.head), default=0)
    if version and not await _has_only_its_own_writes(access, version):
        raise BadInputError(
            f"this farm has a ledger of its own, with {version:,} writes. To drop every job and"
            " result that is not in the backup, add --replace"
        )
    epochs.require_this_release(reports)
    # A store that is checking its ledger has no head yet, and an absent one may be the last to have
    # the farm's jobs.
    shown = {name for name, report in reports.items() if report.head is not None}
    if unknown := [store.name for store in access.voters if store.name not in shown]:
        raise UnavailableError(
            f"it is not known whether this farm has been used, since {unknown[0]} does not show its"
            " ledger (`winnow stores` says why). To drop whatever it holds, add --replace"
        )
    return version


async def _has_only_its_own_writes(access: Access, writes: int) -> bool:
    """Whether so many first writes are all of the sorts that a farm makes by itself."""
    with tempfile.TemporaryDirectory() as scratch, contextlib.suppress(StoreError):
        async with connect(access, Path(scratch)) as storage:
            pages = [await storage.ledger.read(log) for log in (roster.LOG, inventory.LOG)]
        return sum(each.version <= writes for page in pages for each in page.appends) == writes
    return False


def is_sound(path: Path) -> bool:
    """Whether the file can be read, and its content has the hash that its name says."""
    with contextlib.suppress(OSError):
        return digest(manifest_of(path).encode()) == path.name
    return False


async def for_each(items: Iterable[Item], act: Callable[[Item], Awaitable[None]]) -> None:
    """Acts on the items, BLOBS_AT_ONCE at a time, and stops at the first lasting error."""
    shared = iter(items)

    async def work() -> None:
        for item in shared:
            await patiently(partial(act, item))

    try:
        async with asyncio.TaskGroup() as tasks:
            for _ in range(BLOBS_AT_ONCE):
                tasks.create_task(work())
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None


async def patiently(act: Callable[[], Awaitable[Item]]) -> Item:
    """Repeats a call that fails for want of the stores, for up to PATIENCE_S."""
    deadline_s = time.monotonic() + PATIENCE_S
    while True:
        try:
            return await act()
        except StoreError:
            if time.monotonic() > deadline_s:
                raise
            await asyncio.sleep(0.5)

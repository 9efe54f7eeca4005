"""Moves junk and abandoned uploads off the stores, and into a backup.

A blob goes only on proof that nobody was promised it, or is about to be:

    no earlier ledger has promised it   it is not in the inventory (records/inventory.py)
    this ledger has not                 no record mentions its id
    nobody is about to name it          it has not been saved again for a day

For the last, Monday's run has the stores mark their copies as unclaimed, and Tuesday's has them
delete those that still have that mark. Whoever names a blob has just saved it, which ends the mark.

A bucket allows no such proof. If a server is put back to a snapshot, its ledger forgets what it has
acknowledged since, and shows no sign of that. Its own disk forgets those blobs too, but a bucket
keeps them.

Only a process that pauses for over a day between saving and naming could still be wronged. So a
blob leaves the stores only once the backup has a checked copy, and every run puts back any such
blob that the ledger has come to mention. A single trace is safe even then, since its marks in the
ledger order its deletion against any submission (records/trace_registry.py).
"""

import asyncio
import contextlib
import re
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import msgspec
import zstandard
from msgspec import Struct

from winnow.farm.config import Access
from winnow.farm.operate import backup
from winnow.farm.operate.backup import Transfer, for_each, path_in, patiently
from winnow.farm.operate.named_blobs import NamedBlobs, blobs_in_log, writes_in
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.inventory import read_inventory
from winnow.farm.records.trace_registry import TraceRegistry
from winnow.farm.runtime.service import write_private
from winnow.farm.storage.access.client import ReplicatedStorage, connect
from winnow.farm.storage.blobs.sealed import Key
from winnow.trace.errors import BadInputError

UNCLAIMED_FOR_S = 86_400
NOTES_FILE = "unclaimed.json"

# It also finds an id that follows other hex digits, as a length in MessagePack may be.
_ID = re.compile(rb"(?=([0-9a-f]{64}))")
_START_BYTES = 256


class Reclaimed(Struct):
    """How many blobs there were of each sort."""

    moved: int = 0
    moved_bytes: int = 0
    put_back: int = 0
    waiting: int = 0  # for a later run
    spared: int = 0  # which an earlier ledger may have promised


class _UnclaimedNotes(Struct):
    moved: set[str] = set()


async def back_up_and_reclaim(access: Access, folder: Path) -> tuple[Transfer, Reclaimed]:
    if access.has_bucket:
        raise BadInputError(
            "nothing is reclaimed from a bucket, since what this farm's records do not name may be"
            " traces that it acknowledged before its disks were put back to a snapshot (back up"
            " without --reclaim)"
        )
    reclaimed = Reclaimed()
    transfer = await _one_round(access, folder, reclaimed, may_move=True)
    if reclaimed.moved:
        transfer = await _one_round(access, folder, reclaimed, may_move=False)
    return transfer, reclaimed


async def _one_round(
    access: Access, folder: Path, reclaimed: Reclaimed, *, may_move: bool
) -> Transfer:
    transfer = await backup.back_up(access, folder)
    with backup.scratch_in(folder) as scratch:
        ledger = scratch / backup.LEDGER_FILE
        decree = backup.copy_ledger(folder, ledger).epoch.decree
        claimed = await asyncio.to_thread(_claimed_by, ledger, folder)
        async with connect(access, scratch) as storage:
            await patiently(storage.ledger.barrier)
            if storage.ledger.taken_back_unix_s() != decree:
                raise BadInputError("the farm was taken back in time meanwhile: run this again")
            mover = _Mover(storage, folder, reclaimed)
            await mover.put_back(claimed)
            # A history that could not be read may be all that names a log.
            if may_move and not (transfer.damaged or transfer.missing):
                await mover.move_all_but(claimed)
    return transfer


def _claimed_by(ledger: Path, folder: Path) -> set[str]:
    """Errs on the safe side: an id counts wherever it stands, even in a record of unknown shape."""
    named, claimed = NamedBlobs(), set[str]()
    named.read_ledger(ledger)
    for _, write in writes_in(ledger):
        claimed.update(*map(_ids_in, write.entries))
    for archive in named.archives:
        with contextlib.suppress(FileNotFoundError):  # the backup reports it
            named.read_archive(path := path_in(folder, archive))
            _, magic, frame = path.read_bytes().partition(zstandard.FRAME_HEADER)
            claimed |= _ids_in(zstandard.decompress(magic + frame))
    claimed |= named.all()
    return claimed.union(*(blobs_in_log(_start_of(folder, blob)) for blob in claimed))


def _ids_in(data: bytes) -> set[str]:
    return {found.decode() for found in _ID.findall(data)}


def _start_of(folder: Path, blob: str) -> bytes:
    with contextlib.suppress(FileNotFoundError), path_in(folder, blob).open("rb") as file:
        return file.read(_START_BYTES)
    return b""


class _Mover:
    def __init__(self, storage: ReplicatedStorage, folder: Path, reclaimed: Reclaimed) -> None:
        self._storage = storage
        self._registry = TraceRegistry(storage, Catalog(storage.ledger))
        self._folder = folder
        self._reclaimed = reclaimed
        path = folder / NOTES_FILE
        try:
            self._notes = msgspec.json.decode(path.read_bytes(), type=_UnclaimedNotes)
        except FileNotFoundError:
            self._notes = _UnclaimedNotes()
        except msgspec.DecodeError as error:
            raise BadInputError(f"{path} is damaged: {error} (remove it, to begin anew)") from error

    async def put_back(self, claimed: set[str]) -> None:
        async def put(blob: str) -> None:
            await self._storage.blobs.put(path_in(self._folder, blob))
            self._reclaimed.put_back += 1

        await for_each(self._notes.moved & claimed, put)
        self._notes.moved -= claimed
        self._save_notes()

    async def move_all_but(self, claimed: set[str]) -> None:
        blobs, now_unix_s = self._storage.blobs, int(self._storage.ledger.unix_s())
        since_unix_s, due = now_unix_s - UNCLAIMED_FOR_S, list[str]()
        keys_of = await patiently(blobs.keys_by_id)
        inventory = await patiently(partial(read_inventory, self._storage))
        unclaimed = keys_of.keys() - claimed
        newer = [blob for blob in unclaimed if blob not in inventory]
        self._reclaimed.spared = len(unclaimed) - len(newer)

        async def mark(blob: str) -> None:
            marks = [await blobs.mark_unclaimed(key, now_unix_s) for key in keys_of[blob]]
            if (latest_unix_s := max(filter(None, marks), default=None)) is None:
                self._reclaimed.spared += 1
            elif latest_unix_s <= since_unix_s and await self._is_backed_up(blob):
                due.append(blob)
            else:
                self._reclaimed.waiting += 1

        await for_each(newer, mark)
        self._notes.moved.update(due)
        self._save_notes()
        await for_each(due, lambda blob: self._move(blob, keys_of[blob], since_unix_s))

    async def _is_backed_up(self, blob: str) -> bool:
        return await asyncio.to_thread(backup.is_sound, path_in(self._folder, blob))

    async def _move(self, blob: str, keys: Sequence[Key], since_unix_s: int) -> None:
        if not await self._registry.disown_unless_saved(blob):
            return
        are_gone = [await self._storage.blobs.drop_unclaimed(key, since_unix_s) for key in keys]
        if all(are_gone):
            self._reclaimed.moved += 1
            self._reclaimed.moved_bytes += path_in(self._folder, blob).stat().st_size

    def _save_notes(self) -> None:
        write_private(self._folder / NOTES_FILE, msgspec.json.encode(self._notes))

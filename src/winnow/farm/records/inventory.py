"""The list of the blobs that the stores held when this ledger began, or was last taken back.

A ledger knows nothing of what an earlier one had promised: one that was lost, or that a restore has
replaced. Any blob on this list may be such a promise, so `--reclaim` never removes it. A blob that
is not on the list has arrived since, and only this ledger can have promised it.

The coordinators make the list as soon as a ledger has none. One that is made later is only longer.
"""

import asyncio
import contextlib

import msgspec
from msgspec import Struct

from winnow.farm.storage.access.client import ReplicatedStorage
from winnow.farm.storage.access.interface import EMPTY, DamagedError, NoSuchBlobError, StoreError
from winnow.farm.storage.blobs.upgrading import INVENTORY_LOG

LOG = INVENTORY_LOG
RETRY_S = 0.5
# It has only the start of each id. Junk that begins like an earlier blob just stays too.
_START_BYTES = 8


class _InventoryRecord(Struct, frozen=True):
    taken_back_unix_s: float  # of the ledger that it was made for
    blob: str | None  # None if the stores were empty


class Inventory:
    def __init__(self, starts: bytes) -> None:
        places = range(0, len(starts), _START_BYTES)
        self._starts = {starts[at : at + _START_BYTES] for at in places}

    def __contains__(self, blob: str) -> bool:
        return _start_of(blob) in self._starts


async def read_inventory(storage: ReplicatedStorage) -> Inventory:
    """Makes it first, if this ledger has none, or if it has been lost."""
    record, version = await _read_record(storage)
    with contextlib.suppress(NoSuchBlobError, DamagedError):
        if record is not None:
            return Inventory(await storage.blobs.get(record.blob) if record.blob else b"")
    return Inventory(await _make(storage, version))


async def see_to_the_inventory(storage: ReplicatedStorage) -> None:
    """A coordinator's duty. Once is enough, since it starts anew if the ledger is taken back."""
    while True:
        with contextlib.suppress(StoreError):
            record, version = await _read_record(storage)
            if record is None:
                await _make(storage, version)
            await asyncio.Event().wait()
        await asyncio.sleep(RETRY_S)


async def _read_record(storage: ReplicatedStorage) -> tuple[_InventoryRecord | None, int]:
    page = await storage.ledger.read(LOG)
    record = msgspec.json.decode(page.entries[-1], type=_InventoryRecord) if page.appends else None
    is_current = record and record.taken_back_unix_s == storage.ledger.taken_back_unix_s()
    return record if is_current else None, page.version


async def _make(storage: ReplicatedStorage, version: int) -> bytes:
    starts = bytearray()
    async for blob in storage.blobs.list():
        starts += _start_of(blob)
    saved = await storage.blobs.put(bytes(starts)) if starts else None
    entry = msgspec.json.encode(_InventoryRecord(storage.ledger.taken_back_unix_s(), saved))
    await storage.ledger.append(LOG, [entry], version, keep_up_to=EMPTY)
    return bytes(starts)


def _start_of(blob: str) -> bytes:
    return bytes.fromhex(blob)[:_START_BYTES]

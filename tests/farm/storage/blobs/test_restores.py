"""A seeded simulation of one trace through submissions, the retention and restores.

The folders, the client, the repair and the registry are real. The stores come and go, their clocks
are wrong by days, and each deletion may arrive at any later time, or more than once.
"""

import contextlib
import math
import random
import shutil
import time
from collections.abc import AsyncIterable, AsyncIterator, Sequence
from http import HTTPStatus
from pathlib import Path

import pytest

from tests.farm.storage.access.memory import MemoryStorage
from tests.farm.storage.blobs.test_wholeness import Peer
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.trace_registry import Saved, TraceRegistry
from winnow.farm.storage.access.interface import StoreError
from winnow.farm.storage.access.restores import GENERATIONS_OF_A_BASE
from winnow.farm.storage.blobs import folder
from winnow.farm.storage.blobs.client import StoredBlobs
from winnow.farm.storage.blobs.folder import BlobFolder, WasDeletedError
from winnow.farm.storage.blobs.remote import CallFailedError, Deletion, Listing, Stock
from winnow.farm.storage.blobs.repair import Repairer
from winnow.farm.storage.blobs.sealed import Key
from winnow.trace.hashing import blob_id

pytestmark = pytest.mark.anyio

TRACE = blob_id(b"trace")


class Store(Peer):
    is_away = puts_deletions_off = False
    sent: list[tuple["Store", Key, float, int | None]]

    def _answer(self) -> None:
        if self.is_away:
            raise CallFailedError(self.name, "it is away")

    async def save(self, key: Key, sealed: AsyncIterable[bytes], size_bytes: int = 0) -> None:
        self._answer()
        try:
            await self.folder.save(key, sealed)
        except WasDeletedError:
            raise CallFailedError(self.name, "it was deleted", HTTPStatus.CONFLICT) from None

    async def delete(self, key: Key, unix_s: float = math.inf, heir: int | None = None) -> None:
        self.sent.append((self, key, unix_s, heir))
        self._answer()
        if not self.puts_deletions_off:
            await self.folder.delete(key, unix_s, heir)

    async def deletions(self, keys: Sequence[Key]) -> dict[Key, Deletion]:
        return dict(self.folder.deletions(keys))

    async def confirm(self, key: Key) -> None:
        try:
            await self.folder.confirm(key)
        except StoreError as error:
            raise CallFailedError(self.name, str(error)) from None

    async def stock(self, revisions: bool = False) -> Stock:
        self._answer()
        return Stock(0, True, {TRACE[0]: 1})

    async def listing(self, prefix: str) -> Listing:
        self._answer()
        found = await self.folder.listing(TRACE[:2])
        return Listing(found.copies, found.tombstones, is_checked=True)

    @contextlib.asynccontextmanager
    async def read(self, blob_id: str, first: int = 0) -> AsyncIterator[AsyncIterable[bytes]]:
        raise CallFailedError(self.name, "small files come in batches")
        yield


class Farm(MemoryStorage):
    """A restore gives the farm a new ledger, and leaves it the same stores."""

    def __init__(self, stores: Sequence[Store], bases: list[int]) -> None:
        super().__init__()
        self.stored = self.blobs = StoredBlobs(stores, 3)  # type: ignore[assignment]
        self.own_bases = bases
        self.registry = TraceRegistry(self, Catalog(self.ledger))

    async def bases(self) -> list[int]:
        return self.own_bases

    async def submit(self) -> None:
        await self.registry.put(b"trace")
        await self.registry.register(TRACE, b"trace", Saved(0.0, "alice", False))


@pytest.mark.parametrize("seed", range(20))
async def test_no_order_of_restores_and_late_deletions_loses_a_trace_that_is_wanted(
    seed: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    chance, real_time = random.Random(seed), time.time
    sent: list[tuple[Store, Key, float, int | None]] = []
    monkeypatch.setattr(folder, "sync_folder", lambda path: None)
    monkeypatch.setattr("os.fsync", lambda descriptor: None)
    monkeypatch.setattr(Store, "sent", sent, raising=False)
    (backup := tmp_path / "backup").write_bytes(b"trace")
    stores = [Store(f"store{number}", tmp_path) for number in range(5)]
    farm, least_holders = Farm(stores, [0]), 0

    async def holders() -> int:
        return sum([bool((await each.folder.listing(TRACE[:2])).copies) for each in stores])

    async def repair(store: Store) -> None:
        repairer = Repairer(store.name, store.folder, stores)
        await repairer.repair_once()
        await repairer.remover.remove_planned()

    for _ in range(60):
        away = chance.sample(stores, chance.randint(0, 2))
        is_put_off = chance.random() < 0.4
        for store in stores:
            store.is_away, store.puts_deletions_off = store in away, is_put_off
        skew_s = chance.choice([-2, 0, 0, 2]) * 86_400
        monkeypatch.setattr(time, "time", lambda skew_s=skew_s: real_time() + skew_s)
        present = [store for store in stores if not store.is_away]
        match chance.choice(["submit", "expire", "restore", "late", "wipe", "repair", "repair"]):
            case "submit":
                await farm.submit()
                least_holders = 3
            case "expire":
                await farm.registry.sweep(math.inf)
                least_holders = 0
            case "restore":
                base = chance.randrange(1, 10**11) * GENERATIONS_OF_A_BASE
                earlier = await farm.stored.keys_under(TRACE[:2])
                await farm.stored.put_in_place_of(earlier, backup, Key(TRACE, base))
                if chance.random() < 0.8:  # or else it broke off, and the old ledger goes on
                    known = farm.own_bases[: chance.randint(1, len(farm.own_bases))]
                    farm, least_holders = Farm(stores, [*known, base]), 3
                    await farm.registry.register(TRACE, b"trace", Saved(0.0, "alice", False))
            case "late":
                share = chance.choice([0.2, 1.0])
                for store, key, unix_s, heir in sent:
                    if chance.random() < share:
                        await store.folder.delete(key, unix_s, heir)
            case "wipe":
                for store in stores:
                    store.is_away = False
                for store in stores * 4:
                    await repair(store)
                assert not least_holders or await holders() >= 3
                least_holders = least_holders and 3 - len(away)
                for store in away:
                    shutil.rmtree(tmp_path / store.name, ignore_errors=True)
                    store.folder = BlobFolder(tmp_path / store.name, 0)
            case "repair":
                await repair(chance.choice(present))
        assert await holders() >= least_holders

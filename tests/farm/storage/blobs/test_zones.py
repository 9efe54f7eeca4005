"""A blob has a copy in each zone, and three copies even while a zone is lost."""

import asyncio
from collections import Counter
from pathlib import Path

import pytest

from tests.farm.storage.blobs.test_restores import Store
from tests.farm.storage.blobs.test_slow_stores import Hanging
from winnow.farm.storage.access.interface import UnavailableError
from winnow.farm.storage.blobs import repair
from winnow.farm.storage.blobs.client import StoredBlobs
from winnow.farm.storage.blobs.placement import RepairPlan, homes_of
from winnow.farm.storage.blobs.remote import Listing, Stock, by_preference
from winnow.farm.storage.blobs.removal import Remover
from winnow.farm.storage.blobs.sealed import Key
from winnow.trace.hashing import blob_id

pytestmark = pytest.mark.anyio

TRACES = [b"trace %d" % number for number in range(12)]


class Zoned(Store):
    def __init__(self, name: str, root: Path) -> None:
        super().__init__(name, root)
        self.zone = name[0]

    def distrust(self) -> None:
        self.is_distrusted = True

    async def stock(self, revisions: bool = False) -> Stock:
        self._answer()
        return await self.folder.stock(revisions)

    async def listing(self, prefix: str) -> Listing:
        return await self.folder.listing(prefix)


@pytest.fixture(autouse=True)
def no_store_is_slow(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("winnow.farm.storage.blobs.client.HEDGE_S", 60.0)


def farm_of(names: str, root: Path, away: str = "") -> list[Zoned]:
    stores = [Zoned(name, root) for name in names.split()]
    for store in stores:
        store.is_away = store.name in away.split()
    return stores


def zones_of(data: bytes, root: Path) -> str:
    """A letter for each copy."""
    copies = root.glob(f"*/*/{Key(blob_id(data))}")
    return "".join(sorted(path.parents[1].name[0] for path in copies))


async def repair_all(stores: list[Zoned]) -> None:
    for store in [store for store in stores if not store.is_away] * 2:
        repairer = repair.Repairer(store.name, store.folder, stores)
        await repairer.repair_once()
        await repairer.remover.remove_planned()


@pytest.mark.parametrize("away", ["", "a1", "a1 b2 c1"])
async def test_a_put_reaches_each_zone_that_has_a_store_left(tmp_path: Path, away: str) -> None:
    blobs = StoredBlobs(farm_of("a1 a2 b1 b2 c1 c2", tmp_path, away), 3)
    for data in TRACES:
        await blobs.put(data)
        assert zones_of(data, tmp_path) == "abc"


async def test_a_blob_has_three_copies_while_a_zone_is_lost_and_returns_to_it_later(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(repair, "ABSENCE_S", 0.0)
    stores = farm_of("a1 a2 b1 b2 c1 c2", tmp_path)
    await StoredBlobs(stores, 3).put(b"before")
    stores[4].is_away = stores[5].is_away = True
    await StoredBlobs(stores, 3).put(b"during")
    assert zones_of(b"during", tmp_path) in ("aab", "abb")
    await repair_all(stores)
    assert zones_of(b"before", tmp_path) in ("aabc", "abbc")
    stores[4].is_away = stores[5].is_away = False
    await repair_all(stores)
    assert zones_of(b"before", tmp_path) == zones_of(b"during", tmp_path) == "abc"


async def test_three_copies_in_one_zone_are_not_acknowledged(tmp_path: Path) -> None:
    stores = farm_of("a1 a2 a3 b1 b2 c1 c2", tmp_path, away="b1 b2 c1 c2")
    with pytest.raises(UnavailableError):
        await StoredBlobs(stores, 3).put(b"refused")
    stores[-1].is_away, stores[-1].is_distrusted = False, True
    await StoredBlobs(stores, 3).put(b"saved")
    assert "c" in zones_of(b"saved", tmp_path)


async def test_lopsided_zones_still_bear_the_loss_of_any_two_machines(tmp_path: Path) -> None:
    await StoredBlobs(farm_of("a1 a2 a3 a4 b1 c1", tmp_path, away="b1 c1"), 3).put(b"trace")
    assert zones_of(b"trace", tmp_path) == "aaa"


def test_stores_share_the_copies_evenly_and_none_moves_in_a_farm_without_zones() -> None:
    zones = {f"store{number}": "abc"[number % 3] for number in range(6)}
    ids = [blob_id(b"%d" % number) for number in range(2000)]
    held = Counter(store for each in ids for store in homes_of(each, zones, zones))
    assert all(900 < count < 1100 for count in held.values())
    assert all(homes_of(each, zones, {}) == by_preference(zones, each)[:3] for each in ids)


async def test_stores_that_each_take_their_own_copy_for_the_spare_one_leave_three(
    tmp_path: Path,
) -> None:
    """They can disagree like that while they are restarted one by one with new zones."""
    stores = {name: Hanging(name, tmp_path, *TRACES) for name in "abcd"}
    removers = {name: Remover(store.folder, stores) for name, store in stores.items()}
    for name, remover in removers.items():
        others = sorted(stores.keys() - {name})
        remover.plans[""] = RepairPlan(surplus={Key(blob_id(data)): others for data in TRACES})
    await asyncio.gather(*(remover.remove_planned() for remover in removers.values()))
    assert all(len(zones_of(data, tmp_path)) >= 3 for data in TRACES)

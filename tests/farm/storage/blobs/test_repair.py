import asyncio
import random
import time
from collections.abc import Sequence
from pathlib import Path
from types import SimpleNamespace
from typing import NoReturn

import pytest

from bench.storage.rig import flip_bit
from winnow.farm.storage.blobs import repair
from winnow.farm.storage.blobs.folder import FOLDERS, BlobFolder
from winnow.farm.storage.blobs.placement import plan_repair
from winnow.farm.storage.blobs.remote import (
    CallFailedError,
    Listing,
    RemoteStore,
    Stock,
    by_preference,
)
from winnow.farm.storage.blobs.repair import Repairer
from winnow.farm.storage.blobs.sealed import Key, first_line, seal
from winnow.trace.hashing import blob_id, manifest_of

KEY = Key(blob_id(b"trace"))
ORDER = by_preference([f"store{number}" for number in range(1, 9)], KEY.blob_id)


def _listings(heard: list[str], holders: set[str]) -> dict[str, Listing]:
    return {store: Listing(frozenset([str(KEY)] if store in holders else [])) for store in heard}


def test_a_short_absence_moves_nothing_and_a_long_one_is_made_up_for() -> None:
    listings = _listings(ORDER[1:5], set(ORDER[1:3]))
    assert not plan_repair(ORDER[3], listings, takers=ORDER[:5]).lacking
    assert KEY in plan_repair(ORDER[3], listings, takers=ORDER[1:5]).lacking
    assert not plan_repair(ORDER[4], listings, takers=ORDER[1:5]).lacking


@pytest.mark.parametrize("seed", range(200))
def test_stores_that_all_act_at_once_on_partial_views_leave_three_copies(seed: int) -> None:
    chance = random.Random(seed)
    holders = set(chance.sample(ORDER, chance.randint(3, len(ORDER))))
    left = set(holders)
    for own in holders:
        heard = [store for store in ORDER if store == own or chance.random() < 0.8]
        takers = [store for store in ORDER if chance.random() < 0.7]
        if plan_repair(own, _listings(heard, holders), takers).surplus:
            left.remove(own)
    assert len(left) >= 3


@pytest.mark.anyio
async def test_the_scrub_finds_damage_that_nobody_has_read(tmp_path: Path) -> None:
    folder, prefix = BlobFolder(tmp_path / "blobs", 0), KEY.blob_id[:2]
    await folder.save(KEY, seal(b"trace", manifest_of(b"trace")))
    await folder.scrub(prefix)
    assert (await folder.listing(prefix)).copies == {str(KEY)}
    path = tmp_path / "blobs" / prefix / str(KEY)
    flip_bit(path, path.stat().st_size - 1)
    await folder.scrub(prefix)
    assert not (await folder.listing(prefix)).copies


@pytest.mark.anyio
async def test_the_scrub_misses_no_flipped_bit_and_no_cut(tmp_path: Path) -> None:
    folder, prefix = BlobFolder(tmp_path, reserve_bytes=0), KEY.blob_id[:2]
    await folder.save(KEY, seal(b"blob", manifest_of(b"blob")))
    path = tmp_path / prefix / str(KEY)
    sound = path.read_bytes()
    for offset in range(len(sound)):
        flipped = sound[:offset] + bytes([sound[offset] ^ 1]) + sound[offset + 1 :]
        for damaged in (flipped, sound[:offset]):
            path.write_bytes(damaged)
            await folder.scrub(prefix)
            assert not path.exists()


def _repairer(own: str, listings: dict[str, Listing], folder: Path) -> Repairer:
    """Among stores that list what `listings` says at the time, and give out nothing."""

    class Peer(RemoteStore):
        is_distrusted = False

        def __init__(self, name: str) -> None:
            self.name = name

        async def stock(self, revisions: bool = False) -> Stock:
            return Stock(0, has_room=True, revisions={KEY.blob_id[0]: hash(listings[self.name])})

        async def listing(self, prefix: str) -> Listing:
            return listings[self.name]

        def read(self, blob_id: str, first: int = 0) -> NoReturn:
            raise CallFailedError(self.name, "it is busy")

        async def read_small(self, keys: Sequence[Key]) -> NoReturn:
            raise CallFailedError(self.name, "it is busy")

    return Repairer(own, BlobFolder(folder, 0), [Peer(name) for name in listings])


@pytest.mark.anyio
async def test_a_blob_on_its_way_leaves_a_whole_store_whole_but_not_for_long(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    now_s = 1000.0
    clock = SimpleNamespace(monotonic=lambda: now_s, thread_time=lambda: 0.0)
    monkeypatch.setattr(repair, "time", clock)
    monkeypatch.setattr(Repairer, "is_checked", True)
    listings = _listings(ORDER, set())
    whole, new = (_repairer(ORDER[0], listings, tmp_path) for _ in range(2))
    await whole.repair_once()
    listings |= _listings(ORDER, set(ORDER[1:3]))
    await whole.repair_once()
    await new.repair_once()
    assert (whole.lacking, new.lacking) == (0, 1)
    now_s += repair.ON_THE_WAY_S
    await whole.repair_once()
    assert whole.lacking == 1


@pytest.mark.anyio
async def test_a_stand_in_that_lost_its_disk_is_not_whole_until_there_are_three_copies_again(
    tmp_path: Path,
) -> None:
    """The blob belongs on a store that is slow to fetch it, and was saved on the fourth instead."""
    slow, *holders, stand_in, other = ORDER[:5]
    listings = _listings([slow, *holders, stand_in, other], set(holders))
    repairer = _repairer(stand_in, listings, tmp_path)
    await repairer.repair_once()
    assert (repairer.lacking, repairer.unheard, repairer.scarce) == (0, (), {KEY})
    listings[slow] = listings[holders[0]]
    await repairer.repair_once()
    assert repairer.scarce == set()


@pytest.mark.anyio
async def test_small_blobs_are_refilled_in_a_few_calls_and_only_sound_ones_are_kept(
    tmp_path: Path,
) -> None:
    source, empty = (BlobFolder(tmp_path / name, 0) for name in ("source", "empty"))
    blobs = [data for data in map(b"%d".__mod__, range(4000)) if blob_id(data) < "1"]
    sealed = {Key(blob_id(data)): first_line(manifest_of(data)) + data for data in blobs}
    assert len(source.save_small(sealed)) > 200
    damaged, *_ = sealed
    flip_bit(tmp_path / "source" / damaged.blob_id[:2] / str(damaged), len(sealed[damaged]) - 1)
    calls: list[Sequence[Key]] = []

    class Peer(RemoteStore):
        is_distrusted = False

        def __init__(self, name: str, folder: BlobFolder) -> None:
            self.name, self.folder = name, folder

        async def stock(self, revisions: bool = False) -> Stock:
            return await self.folder.stock(revisions)

        async def listing(self, prefix: str) -> Listing:
            return await self.folder.listing(prefix)

        async def read_small(self, keys: Sequence[Key]) -> dict[Key, bytes]:
            calls.append(keys)
            return dict(self.folder.read_small(keys))

        def read(self, blob_id: str, first: int = 0) -> NoReturn:
            calls.append([Key(blob_id)])
            raise CallFailedError(self.name, "its copy is damaged")

    repairer = Repairer("empty", empty, [Peer("source", source), Peer("empty", empty)])
    await repairer.repair_once()
    assert (repairer.lacking, calls[-1]) == (1, [damaged])
    assert len(calls) < 10
    del sealed[damaged]
    assert dict(empty.read_small([damaged, *sealed])) == sealed


@pytest.mark.anyio
async def test_on_a_busy_machine_the_scrub_still_gets_round_and_always_in_one_order(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Time in which it waits for a core is no load of its own, and earns no rest."""
    folder = BlobFolder(tmp_path / "blobs", 0)
    blobs = [b"%d" % number for number in range(20)]
    folder.save_small({Key(blob_id(data)): first_line(manifest_of(data)) + data for data in blobs})
    checked: list[str] = []
    rests_s: list[float] = []

    def wait_for_a_core(blob_id: str, _: Path) -> bool:
        checked.append(blob_id)
        time.sleep(0.05)
        return True

    async def rest(rest_s: float) -> None:
        rests_s.append(rest_s)
        if len(rests_s) == 2 * len(FOLDERS):
            raise asyncio.CancelledError

    monkeypatch.setattr("winnow.farm.storage.blobs.folder.is_sound", wait_for_a_core)
    repairer = Repairer("store1", folder, [])
    monkeypatch.setattr(repair, "asyncio", SimpleNamespace(sleep=rest, to_thread=asyncio.to_thread))
    with pytest.raises(asyncio.CancelledError):
        await repairer.scrub()
    assert sum(rests_s[len(FOLDERS) :]) < 1.5 * repair.SCRUB_EVERY_S
    assert checked[: len(blobs)] == checked[len(blobs) :]
    assert sorted(checked[: len(blobs)]) == sorted(map(blob_id, blobs))

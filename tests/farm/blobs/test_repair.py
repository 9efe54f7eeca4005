import random
from pathlib import Path

import pytest

from bench.storage.rig import flip_bit
from winnow.farm.blobs.folder import BlobFolder
from winnow.farm.blobs.remote import Listing, by_preference
from winnow.farm.blobs.repair import Repairer, plan_repair
from winnow.farm.blobs.sealed import Key, seal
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
    scrubber = Repairer("store1", folder, [])
    await scrubber.scrub_once(prefix)
    assert (await folder.listing(prefix)).copies == {str(KEY)}
    path = tmp_path / "blobs" / prefix / str(KEY)
    flip_bit(path, path.stat().st_size - 1)
    await scrubber.scrub_once(prefix)
    assert not (await folder.listing(prefix)).copies

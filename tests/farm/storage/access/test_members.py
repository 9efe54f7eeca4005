import asyncio
import itertools
import time
from functools import reduce
from pathlib import Path

from msgspec.structs import replace

from winnow.farm.config import Access, StoreAddress, StoreConfig
from winnow.farm.operate.store_list import with_zones
from winnow.farm.storage.access.members import (
    HeardMembers,
    Members,
    save_members,
    saved_members,
    with_a_new_identity,
)
from winnow.farm.storage.ledger.place import members_to_start_with

STORES = tuple(StoreAddress(f"store{number}", "a", 1, 2, 3, 4) for number in range(1, 7))
FIVE, SIX = Members(STORES[:5], 5), Members(STORES, 6)
SUCCESSOR = replace(with_a_new_identity(STORES[0]), host="b")


def test_lists_of_stores_merge_to_the_same_in_any_order() -> None:
    replaced = Members((SUCCESSOR, *STORES[1:5]), 5)
    for order in itertools.permutations((FIVE, SIX, replaced, Members())):
        merged = reduce(Members.merged_with, order)
        assert merged == Members((SUCCESSOR, *STORES[1:]), 6)
        assert not merged.includes(STORES[0].identity)


def test_a_node_keeps_its_own_address_for_a_machine_that_was_not_replaced() -> None:
    moved = Members(tuple(replace(store, host="b") for store in STORES), 6)
    assert moved.merged_with(SIX) == moved


def test_a_damaged_list_of_stores_is_taken_for_no_list(tmp_path: Path) -> None:
    save_members(tmp_path, "farm", SIX)
    assert saved_members(tmp_path, "farm") == SIX
    assert saved_members(tmp_path, "another") == Members()
    (path,) = tmp_path.iterdir()
    for damaged in (
        path.read_bytes().replace(b'"incarnation":0', b'"incarnation":8'),
        b"",
        b"\xff",
    ):
        path.write_bytes(damaged)
        assert saved_members(tmp_path, "farm") == Members()


def test_an_old_disk_does_not_take_back_a_zone_that_has_no_revision(tmp_path: Path) -> None:
    corrected, old = (tuple(replace(it, zone=zone) for it in STORES) for zone in ("a", "rack1"))
    save_members(tmp_path, "farm", Members(old))
    config = StoreConfig(Access("farm", corrected, "store", ""), "")
    started = asyncio.run(members_to_start_with(config, "store1", tmp_path))
    for merged in (started, started.merged_with(Members(old)), Members(old).merged_with(started)):
        assert {store.zone for store in merged.stores} == {"a"}
    repeated = Members(with_zones(corrected, {"a": "a"}))
    assert Members(old).merged_with(repeated) == started.merged_with(repeated) == repeated


def test_two_zones_of_one_revision_merge_to_the_same_at_every_node() -> None:
    one, other = (Members((replace(STORES[0], zone=zone),)) for zone in ("a", "rack1"))
    assert one.merged_with(other) == other.merged_with(one)


def test_the_later_command_sets_a_zone_even_in_an_old_copy_of_the_files() -> None:
    current = Members((replace(STORES[0], zone="rack1", zone_revision=int(time.time()) - 1),))
    corrected = Members(with_zones(STORES[:1], {"store1": "a"}))
    assert current.merged_with(corrected) == corrected


def test_a_file_counts_only_until_a_store_has_answered() -> None:
    listed = Members((SUCCESSOR, *(replace(it, host="c", zone="z") for it in STORES[1:])), 6)
    heard = HeardMembers(listed.applied_to(Access("farm", (), "worker", "")))
    assert heard.add(Members()) == listed
    assert heard.add(FIVE) == Members((STORES[0], *(replace(it, host="c") for it in STORES[1:5])))

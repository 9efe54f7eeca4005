import itertools
from functools import reduce
from pathlib import Path

from msgspec.structs import replace

from winnow.farm.config import StoreAddress
from winnow.farm.operate.store_list import with_zones
from winnow.farm.storage.access.members import (
    Members,
    save_members,
    saved_members,
    with_a_new_identity,
)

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


def test_an_old_disk_does_not_take_back_a_zone_that_has_no_revision() -> None:
    corrected, old = (Members((replace(STORES[0], zone=zone),)) for zone in ("a", "rack1"))
    assert corrected.merged_with(old) == corrected
    assert old.merged_with(corrected, takes_their_zones=True) == corrected
    repeated = Members(with_zones(corrected.stores, {"store1": "a"}))
    assert old.merged_with(repeated) == repeated

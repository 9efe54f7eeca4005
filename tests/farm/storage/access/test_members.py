import asyncio
import itertools
import time
from functools import reduce
from pathlib import Path

import pytest
from msgspec.structs import replace

from winnow.farm.config import Access, StoreAddress, StoreConfig
from winnow.farm.operate.configure import LOOPBACK
from winnow.farm.operate.store_list import with_zones
from winnow.farm.storage.access.members import (
    HeardMembers,
    Members,
    bound_to_its_host,
    moved,
    save_members,
    saved_members,
    with_a_new_identity,
)
from winnow.farm.storage.ledger.arrival import members_to_start_with

STORES = tuple(StoreAddress(f"store{number}", LOOPBACK, 1, 2, 3, 4) for number in range(1, 7))
FIVE, SIX = Members(STORES[:5], 5), Members(STORES, 6)
SUCCESSOR = replace(with_a_new_identity(STORES[0]), host="b")


def test_lists_of_stores_merge_to_the_same_in_any_order() -> None:
    replaced = Members((SUCCESSOR, *STORES[1:5]), 5)
    for order in itertools.permutations((FIVE, SIX, replaced, Members())):
        merged = reduce(Members.merged_with, order)
        assert merged == Members((SUCCESSOR, *STORES[1:]), 6)
        assert not merged.includes(STORES[0].identity)


def test_a_node_keeps_its_own_address_for_a_machine_that_was_not_replaced() -> None:
    aliased = Members(tuple(replace(store, host="b") for store in STORES), 6)
    assert aliased.merged_with(SIX) == aliased


def test_the_last_move_of_a_store_counts_in_any_order_and_over_any_file() -> None:
    first = moved(STORES[0], replace(STORES[0], host="b"))
    second = moved(first, replace(STORES[0], host="c"))
    for order in itertools.permutations((SIX, Members((first,)), Members((second,)))):
        heard = HeardMembers(SIX.applied_to(Access("farm", (), "worker", "")))
        *_, members = map(heard.add, order)
        assert members.named("store1") == second
        assert not members.includes(first.identity) and not members.includes(STORES[0].identity)


def test_a_damaged_list_of_stores_is_taken_for_no_list(tmp_path: Path) -> None:
    save_members(tmp_path, "farm", SIX)
    assert saved_members(tmp_path, "farm") == SIX
    assert saved_members(tmp_path, "another") == Members()
    (path,) = tmp_path.iterdir()
    for damaged in (
        path.read_bytes().replace(b'"blob_port":4', b'"blob_port":8'),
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
    repeated = Members(with_zones(corrected, {LOOPBACK: "a"}))
    assert Members(old).merged_with(repeated) == repeated
    own, *others = repeated.stores
    assert started.merged_with(repeated) == Members((bound_to_its_host(own), *others))


def test_two_zones_of_one_revision_merge_to_the_same_at_every_node() -> None:
    one, other = (Members((replace(STORES[0], zone=zone),)) for zone in ("a", "rack1"))
    assert one.merged_with(other) == other.merged_with(one)


def test_the_later_command_sets_a_zone_even_in_an_old_copy_of_the_files(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def restart_with(stores: tuple[StoreAddress, ...]) -> Members:
        config = StoreConfig(Access("farm", stores, "store", ""), "")
        record = asyncio.run(members_to_start_with(config, "store2", tmp_path))
        save_members(tmp_path, "farm", record)
        return record

    old_copy = mistaken = with_zones(STORES, {LOOPBACK: "a"})
    save_members(tmp_path, "farm", Members(old_copy))
    with monkeypatch.context() as fast_clock:
        fast_clock.setattr(time, "time", lambda: 4e9)
        for zone in ("rack1", "rack2", "rack3"):
            mistaken = with_zones(mistaken, {"store1": zone})
    before = restart_with(mistaken)
    after = restart_with(with_zones(old_copy, {"store1": "b"}))
    assert [each.named("store1").zone for each in (before, after)] == ["rack3", "b"]
    assert before.merged_with(after) == restart_with(mistaken) == restart_with(old_copy) == after


def test_a_file_counts_only_until_a_store_has_answered() -> None:
    listed = Members((SUCCESSOR, *(replace(it, host="c", zone="z") for it in STORES[1:])), 6)
    heard = HeardMembers(listed.applied_to(Access("farm", (), "worker", "")))
    assert heard.add(Members()) == listed
    assert heard.add(FIVE) == Members((STORES[0], *(replace(it, host="c") for it in STORES[1:5])))

"""Which of two machines with one name stays out, while the stores' configurations differ."""

from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from msgspec import structs

from bench.storage.rig import STORES
from winnow.farm.config import Access, StoreAddress
from winnow.farm.launcher.addresses import StoreAddresses
from winnow.farm.store.calls import Report

pytestmark = pytest.mark.anyio

OTHERS = ("store1", "store3", "store4", "store5")


def address_of(name: str, host_of_store2: str = "a") -> StoreAddress:
    return StoreAddress(name, host_of_store2 if name == "store2" else name, 1, 2, 3, 4)


def addresses_of(
    folder: Path, name: str, host_of_store2: str = "a", hosts: dict[str, Report] | None = None
) -> StoreAddresses:
    """`hosts` has what each host answers when this store asks it how it is."""
    stores = tuple(address_of(each, host_of_store2) for each in STORES)
    caller = AsyncMock(access=Access("farm", stores, "store", "password"))
    caller.report.side_effect = lambda address: (hosts or {}).get(address.host)
    own = address_of(name, host_of_store2)
    return StoreAddresses(own, caller, folder / f"{own.host}.json", folder / "no-such-file")


async def reports_after(folder: Path, *histories: str) -> dict[str, Report]:
    """Each history has the hosts of store2 with which one of the other stores was started."""
    reports = {}
    for name, history in zip(OTHERS, histories, strict=False):
        for host in history:
            addresses = addresses_of(folder, name, host)
            await addresses.save()
            reports[name] = addresses.describe(Report(name, "serving"))
    return reports


@pytest.mark.parametrize("restarted", range(5))
async def test_only_the_old_machine_ever_stays_out_while_the_others_are_restarted(
    tmp_path: Path, restarted: int
) -> None:
    reports = await reports_after(tmp_path, *["ab"] * restarted, *["a"] * (4 - restarted))
    assert not await addresses_of(tmp_path, "store2", "b").judge(reports)
    assert bool(await addresses_of(tmp_path, "store2", "a").judge(reports)) == (restarted > 2)


async def test_one_store_with_the_old_configuration_shuts_nobody_out(tmp_path: Path) -> None:
    reports = await reports_after(tmp_path, "aba", "ab", "ab", "ab")
    new = addresses_of(tmp_path, "store2", "b")
    assert not await new.judge(reports)
    assert new.overruled == {"store1"}


async def test_two_old_machines_do_not_vouch_for_each_other(tmp_path: Path) -> None:
    """store1 and store2 were replaced, and of the rest only store3 answers."""
    old = tuple(map(address_of, STORES))
    new = (*(structs.replace(each, host="new") for each in old[:2]), *old[2:])
    reports = {
        "store1": Report("store1", "waiting", listed=old),
        "store3": Report("store3", "serving", listed=new, retired=frozenset(old[:2])),
    }
    assert await addresses_of(tmp_path, "store2").judge(reports)


@pytest.mark.parametrize(
    ("others", "is_confirmed", "has_successor", "stays"),
    [
        (3, True, False, True),
        (4, True, False, False),
        (3, False, False, False),
        (3, True, True, False),
    ],
)
async def test_a_store_that_is_to_move_works_on_while_the_others_need_it_to_restart(
    tmp_path: Path, others: int, is_confirmed: bool, has_successor: bool, stays: bool
) -> None:
    reports = await reports_after(tmp_path, *["ab"] * others)
    reports = {name: structs.replace(each, is_confirmed=True) for name, each in reports.items()}
    hosts = {"b": Report("store2", "waiting")} if has_successor else {}
    store = addresses_of(tmp_path, "store2", "a", hosts)
    assert bool(await store.judge(reports, is_confirmed)) != stays
    assert store.overruled == (set(reports) if stays else set())


async def test_a_machine_that_only_got_another_host_name_stays(tmp_path: Path) -> None:
    hosts = {"a": Report("store2", "serving")}
    store = addresses_of(tmp_path, "store2", "a", hosts)
    hosts["b"] = store.describe(Report("store2", "serving", is_confirmed=True))
    assert not await store.judge(await reports_after(tmp_path, "ab", "ab", "ab", "ab"))
    assert store.overruled == set(OTHERS)


async def test_a_store_may_move_back_to_a_host_that_was_retired(tmp_path: Path) -> None:
    reports = await reports_after(tmp_path, "aba", "aba", "ab", "ab")
    assert not await addresses_of(tmp_path, "store2", "a").judge(reports)


async def test_a_store_that_has_moved_may_run_an_earlier_release(tmp_path: Path) -> None:
    await reports_after(tmp_path, "ab")
    store = addresses_of(tmp_path, "store1", "b")
    await store.judge({"store3": Report("store3", "serving")})
    assert store.may_be_of_an_earlier_release("store3")
    assert not store.may_be_of_an_earlier_release("store2")
    await store.judge({"store2": Report("store2", "serving")})
    assert store.may_be_of_an_earlier_release("store2")


@pytest.mark.parametrize(("is_used", "stays"), [(False, True), (True, False)])
async def test_a_disk_of_an_earlier_release_waits_until_it_is_listed(
    tmp_path: Path, is_used: bool, stays: bool
) -> None:
    """No store has retired its address, and the machine that they list does not answer."""
    reports = await reports_after(tmp_path, "b", "b", "b", "b")
    for mount_point in ("ledger", "blobs"):
        (tmp_path / mount_point).mkdir()
    if is_used:
        (tmp_path / "ledger/farm-1.sqlite").touch()
    assert bool(await addresses_of(tmp_path, "store2", "a").judge(reports)) != stays
    assert not await addresses_of(tmp_path, "store2", "b").judge(reports)


@pytest.mark.xfail(reason="it looks like an old machine whose replacement is down", strict=True)
async def test_a_store_that_is_to_move_may_restart_while_the_others_need_it(tmp_path: Path) -> None:
    """store5 is lost, and the others were restarted before the new store2 had been started."""
    reports = await reports_after(tmp_path, "ab", "ab", "ab")
    assert not await addresses_of(tmp_path, "store2", "a").judge(reports)


@pytest.mark.xfail(reason="they look like two old machines that list each other", strict=True)
async def test_one_old_configuration_does_not_keep_out_two_stores_that_have_moved(
    tmp_path: Path,
) -> None:
    """store1 and store2 have moved to where they are. store3 was then given its old file again."""
    moved = tuple(map(address_of, STORES))
    old = (*(structs.replace(each, host="old") for each in moved[:2]), *moved[2:])
    reports = {
        "store1": Report("store1", "serving", listed=moved, retired=frozenset(old[:2])),
        "store3": Report("store3", "serving", listed=old, retired=frozenset(moved[:2])),
    }
    assert not await addresses_of(tmp_path, "store2").judge(reports)


@pytest.mark.xfail(reason="it is just like a new machine that nobody lists yet", strict=True)
async def test_an_old_machine_that_nobody_remembers_stays_out_with_an_empty_disk_too(
    tmp_path: Path,
) -> None:
    reports = await reports_after(tmp_path, "b", "b", "b", "b")
    assert await addresses_of(tmp_path, "store2", "a").judge(reports)


async def test_a_store_with_an_empty_disk_learns_what_was_retired(tmp_path: Path) -> None:
    store = addresses_of(tmp_path, "store5", "b")
    await store.judge(await reports_after(tmp_path, "ab"))
    await store.save()
    assert addresses_of(tmp_path, "store5", "b").retired == {address_of("store2", "a")}


@pytest.mark.parametrize("content", [b"", b'[{"name": "\xff"}]', b"[1]"])
async def test_a_damaged_file_of_addresses_stops_no_store(tmp_path: Path, content: bytes) -> None:
    (tmp_path / "store1.json").write_bytes(content)
    assert not addresses_of(tmp_path, "store1").retired

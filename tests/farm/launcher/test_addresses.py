"""Which of two machines with one name stays out, while the stores' configurations differ."""

from pathlib import Path
from unittest.mock import AsyncMock

import pytest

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
    return StoreAddresses(own, caller, folder / f"{own.host}.json")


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
    assert store.may_be_of_an_earlier_release("store3")
    assert not store.may_be_of_an_earlier_release("store2")
    await store.judge({"store2": Report("store2", "serving")})
    assert store.may_be_of_an_earlier_release("store2")


async def test_a_store_with_an_empty_disk_learns_what_was_retired(tmp_path: Path) -> None:
    store = addresses_of(tmp_path, "store5", "b")
    await store.judge(await reports_after(tmp_path, "ab"))
    await store.save()
    assert addresses_of(tmp_path, "store5", "b").retired == {address_of("store2", "a")}


@pytest.mark.parametrize("content", [b"", b'[{"name": "\xff"}]', b"[1]"])
async def test_a_damaged_file_of_addresses_stops_no_store(tmp_path: Path, content: bytes) -> None:
    (tmp_path / "store1.json").write_bytes(content)
    assert not addresses_of(tmp_path, "store1").retired

"""Several stores are replaced, and their old machines come back together."""

import shutil
from pathlib import Path

import pytest
from msgspec import structs

from bench.storage.rig import until
from tests.farm.storage.ledger.voters import Voters, running_voters
from winnow.farm.config import Access
from winnow.farm.storage.access.calls import Epoch
from winnow.farm.storage.access.interface import UnavailableError
from winnow.farm.storage.access.members import with_a_new_identity
from winnow.farm.storage.ledger.epochs import decree

pytestmark = pytest.mark.anyio


async def replace(farm: Voters, name: str, is_declared_erased: bool = False) -> None:
    await farm.kill(name)
    shutil.move(farm.folder / name, farm.folder / f"old-{name}")
    stores = tuple(
        with_a_new_identity(structs.replace(each, host="127.0.0.2")) if each.name == name else each
        for each in farm.access.stores
    )
    sole = tuple(each.identity for each in stores if each.name == name and is_declared_erased)
    farm.access = structs.replace(farm.access, stores=stores, sole=sole)
    await farm.start(name)


async def replace_two_while_store4_is_down(farm: Voters, is_declared_erased: bool = False) -> None:
    """Returns once the second new machine has been admitted, or has been told to wait."""
    await farm.kill("store4")
    await replace(farm, "store6", is_declared_erased)
    await farm.whole()
    await replace(farm, "store5")
    await until(lambda: (it := farm.report("store5")).is_whole or "for store4" in it.detail)


async def bring_back_the_old_machines(farm: Voters, is_declared_erased: bool) -> Access:
    """Leaves five stores running, whose disks and files are all from before the replacements.

    Gives the farm's true configuration.
    """
    first, folder = farm.access, farm.folder
    await farm.write("store1", "before")
    await farm.kill("store1", "store2")
    for name in ("store1", "store2"):
        shutil.copytree(folder / name, folder / f"old-{name}")
    await farm.start("store1", "store2")
    await farm.whole()
    await replace_two_while_store4_is_down(farm, is_declared_erased)
    await farm.write("store1", "acknowledged")

    # Two disks may be bad, and that of a new machine is one of them until its store is whole.
    old_disks = ["store1", "store2"] if farm.report("store5").is_whole else ["store1"]
    await farm.kill(*farm.voters)
    for name in (*old_disks, "store5", "store6"):
        shutil.move(folder / name, folder / f"true-{name}")
    for name in (*old_disks, "store6"):
        shutil.move(folder / f"old-{name}", folder / name)
    latest, farm.access = farm.access, first
    await farm.start("store1", "store2", "store4", "store5", "store6")
    return latest


async def bring_back_the_true_machines(farm: Voters, latest: Access) -> None:
    await farm.kill("store5", "store6")
    for name in ("store5", "store6"):
        shutil.rmtree(farm.folder / name)
        shutil.move(farm.folder / f"true-{name}", farm.folder / name)
    farm.access = latest
    await farm.start("store3", "store5", "store6")
    await farm.whole()


TAKES_THE_OPERATORS_WORD = pytest.mark.xfail(
    reason="to these five it looks like a power cut", raises=pytest.fail.Exception, strict=True
)


@pytest.mark.parametrize(
    "is_declared_erased", [False, pytest.param(True, marks=TAKES_THE_OPERATORS_WORD)]
)
async def test_two_old_machines_make_no_quorum_with_two_old_disks_and_a_store_that_was_down(
    tmp_path: Path, is_declared_erased: bool
) -> None:
    async with running_voters(tmp_path, 6) as farm:
        latest = await bring_back_the_old_machines(farm, is_declared_erased)
        with pytest.raises(TimeoutError):
            await farm.entries("store4", within_s=10)
        await bring_back_the_true_machines(farm, latest)
        assert await farm.entries("store5") == ["before", "acknowledged"]


async def test_the_epochs_of_machines_that_were_wrongly_declared_erased_undo_no_write(
    tmp_path: Path,
) -> None:
    async with running_voters(tmp_path, 6) as farm:
        latest = await bring_back_the_old_machines(farm, is_declared_erased=True)
        await farm.whole()
        # As if they had tried to start a great many epochs.
        farm.voters["store4"].copy.reserve(Epoch(number=10_000))
        await farm.kill(*farm.voters)
        await farm.start("store1", "store2", "store4", "store5", "store6")
        await farm.whole()
        await bring_back_the_true_machines(farm, latest)
        assert await farm.entries("store5") == ["before", "acknowledged"]


async def test_a_new_machine_that_must_wait_stops_nobody_and_gets_in_once_an_old_one_is_erased(
    tmp_path: Path,
) -> None:
    async with running_voters(tmp_path, 6) as farm:
        await farm.write("store1", "before")
        await replace_two_while_store4_is_down(farm)
        voting = ("store1", "store2", "store3", "store6")
        leader, *_ = await farm.whole(*voting)
        await farm.kill(leader)
        await farm.start(leader)
        await farm.write("store1", "after")
        with pytest.raises(UnavailableError, match="--erased"):
            await decree(farm.access)
        await farm.whole(*voting)
        await until(lambda: "--erased" in farm.report("store5").detail)

        await farm.kill("store5")
        farm.access = structs.replace(farm.access, sole=(farm.access.stores[4].identity,))
        await farm.start("store5")
        await farm.whole()
        await farm.kill("store1")
        assert await farm.entries("store5") == ["before", "after"]

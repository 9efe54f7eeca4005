"""One store answers, but cannot use its ledger. It has a real ext4 image, so these need root."""

import contextlib
import os
import subprocess
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

import pytest

from bench.storage.rig import STORES, Rig, patiently
from tests.farm.storage.blobs.test_damaged_file_system import BLOCK_BYTES, Disk
from tests.farm.storage.ledger.saving import ENTRIES, entries_of, save_things
from tests.farm.storage.ledger.test_quorum import FIVE
from winnow.farm.operate.backup import back_up, restore
from winnow.farm.storage.access.calls import Epoch, Head, Report
from winnow.farm.storage.access.interface import EMPTY
from winnow.farm.storage.ledger.epochs import decree
from winnow.farm.storage.ledger.quorum import obstacle

pytestmark = pytest.mark.anyio

# The first store is the one that starts epochs, which it must do though it is unfit.
VICTIM, *SOUND = STORES


@pytest.fixture
async def farm(tmp_path: Path) -> AsyncIterator[tuple[Rig, Disk]]:
    rig = Rig(tmp_path / "farm")
    config = rig.farm.config()
    config.store.reserve_bytes = 2**20
    config.save(rig.farm.config_folder)
    disk = Disk(tmp_path / "image", rig.farm.folder_of(VICTIM))
    try:
        await rig.up()
        await save_things(rig)
        await rig.wait_for(
            lambda each: bool(each.head and each.head.version == len(ENTRIES)), *STORES
        )
        yield rig, disk
    finally:
        await rig.kill(*STORES)
        subprocess.run(["umount", "--lazy", disk.folder])
        for image in tmp_path.glob("image*"):
            image.unlink()


def fill(disk: Disk) -> Path:
    path = disk.folder / "filler"
    with contextlib.suppress(OSError), path.open("wb", buffering=0) as filler:
        while filler.write(bytes(BLOCK_BYTES)):
            pass
    return path


async def assert_works_within(rig: Rig, seconds: float) -> None:
    async with rig.client("reader") as storage:
        assert (await patiently(lambda: storage.ledger.read("job"), seconds)).entries == ENTRIES


@pytest.mark.parametrize("fault", ["damaged", "full"])
async def test_one_store_that_cannot_use_its_ledger_does_not_keep_four_sound_ones_waiting(
    farm: tuple[Rig, Disk], fault: str
) -> None:
    """All five are started again, and all five answer. No operator is needed."""
    rig, disk = farm
    await rig.stop(*STORES)
    if fault == "damaged":
        disk.flip_a_bit_in_the_inode_of(rig.ledger_files(VICTIM)[0])
    else:
        filler = fill(disk)
    rig.start(*STORES)
    await assert_works_within(rig, 60)
    said = "cannot open its ledger" if fault == "damaged" else "its disk is full"
    await rig.wait_for(lambda report: said in report.detail and not report.is_whole, VICTIM)
    if fault == "full":
        filler.unlink()
        await rig.whole(*STORES)


@pytest.mark.parametrize("ending", ["stop", "kill"])
async def test_a_store_whose_disk_has_become_read_only_does_not_keep_four_sound_ones_waiting(
    farm: tuple[Rig, Disk], ending: str
) -> None:
    """After a kill, its last writes are only in SQLite's journal."""
    rig, disk = farm
    await getattr(rig, ending)(*STORES)
    subprocess.run(["mount", "-o", "remount,ro", disk.folder], check=True)
    rig.start(*STORES)
    await assert_works_within(rig, 60)
    await rig.wait_for(lambda each: bool(each.head and each.head.version >= len(ENTRIES)), VICTIM)
    subprocess.run(["mount", "-o", "remount,rw", disk.folder], check=True)
    await rig.whole(*STORES)


async def test_a_word_that_one_store_cannot_follow_does_not_stop_a_farm_that_was_working(
    farm: tuple[Rig, Disk],
) -> None:
    rig, disk = farm
    await rig.stop(VICTIM)
    fill(disk)
    rig.start(VICTIM)
    await rig.wait_for(lambda report: report.detail == "its disk is full", VICTIM)
    await assert_works_within(rig, 30)
    await decree(rig.farm.config().store.access)
    await assert_works_within(rig, 45)


async def test_a_restore_goes_on_without_a_store_whose_disk_it_fills(
    farm: tuple[Rig, Disk], tmp_path: Path
) -> None:
    rig, disk = farm
    access = rig.farm.config().coordinator.access
    async with rig.client() as storage:
        for log in map(str, range(60)):
            write = partial(storage.ledger.append, log, [os.urandom(2**19)], EMPTY, log)
            await patiently(write)
    await back_up(access, tmp_path / "saved")
    await save_things(rig, "not-in-the-backup")
    await rig.whole(*STORES)
    filler = fill(disk)
    os.truncate(filler, filler.stat().st_size - 24 * 2**20)  # room to vote, but not for a copy
    await restore(access, tmp_path / "saved" / "ledger.sqlite", may_replace=True)
    assert (await entries_of(rig), await entries_of(rig, "not-in-the-backup")) == (ENTRIES, [])


OLD, NEW = Head(Epoch(0, 4), 610, "a"), Head(Epoch(0, 4), 900, "b")


@pytest.mark.parametrize(
    ("victim", "reason"),
    [
        (Report("", "waiting", head=OLD, is_unfit=True), None),
        (Report("", "waiting", head=None, is_unfit=True), None),
        (Report("", "waiting", head=NEW, is_unfit=True), "the last writes: waiting for store1"),
        (Report("", "waiting", head=None, is_unfit=True, is_unread=True), "waiting for store1"),
    ],
)
def test_an_unfit_store_is_waited_for_if_it_may_have_the_last_writes_and_is_not_damaged(
    victim: Report, reason: str | None
) -> None:
    found = obstacle(FIVE, dict.fromkeys(SOUND, Report("", "waiting", head=OLD)) | {VICTIM: victim})
    assert found is None if reason is None else reason in str(found)

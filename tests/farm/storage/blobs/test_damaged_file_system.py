"""One flipped bit in a store's file system, and not in the bytes of a file.

ext4 keeps checksums of its inodes and folders. It answers for a damaged one with EBADMSG or
EUCLEAN, and not with EIO. These tests give one store a real ext4 image, so they need root.
"""

import asyncio
import contextlib
import random
import re
import shutil
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from bench.storage.rig import STORES, Rig, flip_bit, patiently, until
from winnow.farm.storage.blobs.remote import by_preference
from winnow.trace.hashing import blob_id

pytestmark = pytest.mark.anyio

BLOCK_BYTES = 4096
TRACE = random.Random(1).randbytes(50_000)
ORDER = by_preference(STORES, blob_id(TRACE))
VICTIM = ORDER[0]


class Disk:
    """The victim's."""

    def __init__(self, image: Path, folder: Path) -> None:
        self.image, self.folder = image, folder
        folder.mkdir(parents=True)
        options = ["-q", "-m0", "-b", str(BLOCK_BYTES), "-O", "metadata_csum"]
        subprocess.run(["mkfs.ext4", *options, image, "128M"], check=True, capture_output=True)
        self._mount()

    def flip_a_bit_in_the_inode_of(self, path: Path) -> None:
        self._unmount()
        place = re.search(r"block (\d+), offset (0x\w+)", self._ask("imap", path))
        assert place
        flip_bit(self.image, int(place[1]) * BLOCK_BYTES + int(place[2], 16) + 8)  # its atime
        self._mount()

    def flip_a_bit_in_the_folder(self, path: Path) -> None:
        self._unmount()
        block = int(self._ask("blocks", path).split()[0])
        flip_bit(self.image, block * BLOCK_BYTES + 2000)  # in a part that is not in use
        self._mount()

    def _mount(self) -> None:
        command = ["mount", "-o", "loop", str(self.image), str(self.folder)]
        if subprocess.run(command, capture_output=True).returncode:
            pytest.skip("it needs the right to mount an image")

    def _unmount(self) -> None:
        subprocess.run(["sync", "--file-system", self.folder], check=True)
        subprocess.run(["umount", self.folder], check=True)
        self.image = Path(shutil.copy(self.image, f"{self.image}+"))  # so that nothing is cached
        # The sandbox of another test may have kept it mounted, so that its journal is still open.
        subprocess.run(["e2fsck", "-fy", self.image], capture_output=True)

    def _ask(self, request: str, path: Path) -> str:
        command = ["debugfs", "-R", f"{request} /{path.relative_to(self.folder)}", str(self.image)]
        return subprocess.run(command, capture_output=True, text=True).stdout


@pytest.fixture
async def farm(tmp_path: Path) -> AsyncIterator[tuple[Rig, Disk]]:
    rig = Rig(tmp_path / "farm")
    config = rig.farm.config()
    config.store.reserve_bytes = 2**20
    config.save(rig.farm.config_folder)
    disk = Disk(tmp_path / "image", rig.farm.folder_of(VICTIM))
    try:
        await rig.up()
        async with rig.client() as storage:
            await patiently(lambda: storage.blobs.put(TRACE))
        await until(lambda: readable_copies(rig) == set(ORDER[:3]))
        yield rig, disk
    finally:
        await rig.kill(*STORES)
        subprocess.run(["umount", "--lazy", disk.folder])
        for image in tmp_path.glob("image*"):
            image.unlink()


def path_at(rig: Rig, store: str, data: bytes = TRACE) -> Path:
    return rig.farm.folder_of(store) / "blobs" / blob_id(data)[:2] / f"{blob_id(data)}.0"


def readable_copies(rig: Rig, data: bytes = TRACE) -> set[str]:
    holders = set()
    for store in STORES:
        with contextlib.suppress(OSError):
            if path_at(rig, store, data).read_bytes().endswith(data):
                holders.add(store)
    return holders


async def test_a_farm_that_calls_itself_whole_can_lose_two_machines(farm: tuple[Rig, Disk]) -> None:
    """A store comes back from a reboot with one copy that cannot be opened."""
    rig, disk = farm
    await rig.kill(VICTIM)
    disk.flip_a_bit_in_the_inode_of(path_at(rig, VICTIM))
    rig.start(VICTIM)

    async with asyncio.timeout(120):
        while len(readable_copies(rig)) < 3:
            report = (await rig.reports()).get(VICTIM)
            assert not (report and report.is_whole)
            await asyncio.sleep(0.1)
    reports = await rig.wait_for(lambda report: "check its file system" in report.detail, VICTIM)
    assert blob_id(TRACE) in reports[VICTIM].detail
    assert not reports[VICTIM].is_whole


async def test_one_stores_damaged_folder_does_not_stop_the_repair_of_all_the_others(
    farm: tuple[Rig, Disk],
) -> None:
    """Two disks are bad, which is within the promise: one has a damaged folder, and one is new."""
    rig, disk = farm
    other = next(
        each
        for each in (b"another trace %d" % number for number in range(1000))
        if VICTIM not in by_preference(STORES, blob_id(each))[:3]
        and blob_id(each)[0] != blob_id(TRACE)[0]
    )
    wiped = by_preference(STORES, blob_id(other))[0]
    async with rig.client() as storage:
        await patiently(lambda: storage.blobs.put(other))
    await rig.kill(VICTIM)
    disk.flip_a_bit_in_the_folder(path_at(rig, VICTIM).parent)
    rig.start(VICTIM)
    await rig.serving(VICTIM)

    await rig.kill(wiped)
    rig.wipe(wiped)
    rig.start(wiped)

    await until(lambda: wiped in readable_copies(rig, other), 45)
    await until(lambda: readable_copies(rig) >= set(ORDER[1:4]))
    await rig.wait_for(lambda report: "check its file system" in report.detail, VICTIM)

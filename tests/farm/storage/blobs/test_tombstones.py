"""A tombstone deletes only the copies that are older than it, whatever happens to its disk."""

import asyncio
import errno
import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from bench.storage.blob_rig import STORES, blob_servers
from bench.storage.rig import flip_bit, until
from winnow.farm.storage.blobs.client import StoredBlobs
from winnow.farm.storage.blobs.folder import BlobFolder
from winnow.farm.storage.blobs.remote import by_preference
from winnow.farm.storage.blobs.sealed import Key, first_line
from winnow.trace.hashing import blob_id, manifest_of

pytestmark = pytest.mark.anyio

KEY = Key(blob_id(b"trace"))
NEXT = Key(KEY.blob_id, 1)
SEALED = first_line(manifest_of(b"trace")) + b"trace"
ORDER = by_preference(STORES, KEY.blob_id)
DAY_S = 86_400


def follow(holder: BlobFolder, teller: BlobFolder, key: Key = KEY) -> None:
    ((_, deletion),) = teller.deletions([key])
    holder.follow_deletion(key, deletion)


async def copies_in(folder: BlobFolder) -> set[Key | None]:
    return {*map(Key.parse, (await folder.listing("")).copies)}


async def test_an_old_disk_that_was_copied_without_its_dates_deletes_no_newer_copy(
    tmp_path: Path,
) -> None:
    async with blob_servers(tmp_path) as rig:
        rig.kill(*ORDER[3:])
        async with rig.client() as blobs:
            on_three = StoredBlobs([*blobs._stores], 3)  # with a fixed list, it needs no quorum
            await on_three.delete(await on_three.put(b"trace"))
        rig.kill(*ORDER[:3])
        (tmp_path / ORDER[0]).rename(tmp_path / "old")
        for name in ORDER[1:3]:
            shutil.rmtree(tmp_path / name)
        await rig.start(*ORDER[1:])
        async with rig.client() as blobs:
            await blobs.put(b"trace")
        shutil.copytree(tmp_path / "old", tmp_path / ORDER[0], copy_function=shutil.copyfile)
        await rig.start(ORDER[0])

        await until(lambda: not [*tmp_path.glob(f"store*/blobs/*/{KEY}")])
        assert rig.copies(KEY.blob_id)
        await until(lambda: rig.copies(KEY.blob_id).keys() >= {*ORDER[:3]})
        async with rig.client() as blobs:
            assert await blobs.get(KEY.blob_id) == b"trace"


@pytest.mark.parametrize(
    ("harm", "kept"),
    [
        (lambda path: None, set()),
        (lambda path: os.utime(path, (0, 0)), set()),
        (lambda path: path.write_bytes(b""), {NEXT}),
        (lambda path: flip_bit(path, 12), {NEXT}),
    ],
    ids=["sound", "redated", "empty", "damaged"],
)
async def test_only_a_sound_date_in_a_tombstone_deletes_an_older_copy(
    tmp_path: Path, harm: Callable[[Path], None], kept: set[Key]
) -> None:
    holder, teller = BlobFolder(tmp_path / "holder", 0), BlobFolder(tmp_path / "teller", 0)
    holder.save_small({KEY: SEALED})
    await teller.delete(KEY)
    harm(*tmp_path.glob("teller/*/*.deleted"))
    follow(holder, teller)
    assert await copies_in(holder) == kept


@pytest.mark.parametrize("whose", ["teller's is set back", "holder's is set forward"])
async def test_a_clock_that_is_set_does_not_make_an_old_tombstone_new(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, whose: str
) -> None:
    """The deletion was two days ago, and the copy was saved a day ago."""
    holder, teller = BlobFolder(tmp_path / "holder", 0), BlobFolder(tmp_path / "teller", 0)
    now_s = time.time()
    holder.save_small({KEY: SEALED})
    os.utime(next(tmp_path.glob(f"holder/*/{KEY}")), (now_s - DAY_S, now_s - DAY_S))
    monkeypatch.setattr(time, "time", lambda: now_s - 2 * DAY_S)
    await teller.delete(KEY)
    if whose.startswith("holder"):
        monkeypatch.setattr(time, "time", lambda: now_s)
    ((_, deletion),) = teller.deletions([KEY])
    monkeypatch.setattr(time, "time", lambda: now_s + 9 * DAY_S * whose.startswith("holder"))
    holder.follow_deletion(KEY, deletion)
    assert await copies_in(holder) == {NEXT}


async def test_a_new_copy_does_not_give_way_to_a_deleted_one_of_the_next_generation(
    tmp_path: Path,
) -> None:
    holder, teller = BlobFolder(tmp_path / "holder", 0), BlobFolder(tmp_path / "teller", 0)
    holder.save_small({NEXT: SEALED})
    await teller.delete(KEY)
    await teller.delete(NEXT)
    await asyncio.sleep(0.05)  # a file's date comes from a coarse clock
    holder.save_small({KEY: SEALED})
    follow(holder, teller, KEY)
    follow(holder, teller, NEXT)
    assert await copies_in(holder) == {Key(KEY.blob_id, 2)}


async def test_a_disk_with_no_room_for_a_date_still_deletes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def refuse(*_: object) -> None:
        raise OSError(errno.ENOSPC, "No space left on device")

    folder = BlobFolder(tmp_path, 0)
    folder.save_small({KEY: SEALED})
    monkeypatch.setattr(folder, "_open_draft", refuse)
    await folder.delete(KEY)
    listing = await folder.listing("")
    assert not listing.copies and listing.tombstones == {str(KEY)}

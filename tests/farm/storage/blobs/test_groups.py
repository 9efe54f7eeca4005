"""Small blobs are saved in groups, and each is on the disk before it is acknowledged."""

import asyncio
import os
import shutil
import threading
from collections.abc import Sequence
from pathlib import Path

import pytest

from winnow.farm.storage.blobs.folder import SMALL_BYTES, BlobFolder
from winnow.farm.storage.blobs.groups import GROUPS_AT_ONCE, GroupCommit
from winnow.farm.storage.blobs.sealed import Key, seal
from winnow.trace.hashing import blob_id, manifest_of

pytestmark = pytest.mark.anyio


class StrictDisk:
    """Knows what would outlast a power cut on a disk that keeps only what has been synced."""

    def __init__(self, root: Path) -> None:
        self._root = root
        self.synced: set[tuple[int, object]] = set()  # a file's size, or a name in a folder

    def sync(self, descriptor: int) -> None:
        path = Path(f"/proc/self/fd/{descriptor}")
        contents = [it.name for it in path.iterdir()] if path.is_dir() else [path.stat().st_size]
        self.synced.update([(path.stat().st_ino, content) for content in contents])

    def keeps(self, path: Path) -> bool:
        named = [each for each in (path, *path.parents) if self._root in each.parents]
        needed = [(each.parent.stat().st_ino, each.name) for each in named]
        return {(path.stat().st_ino, path.stat().st_size), *needed} <= self.synced


async def test_a_blob_and_its_whole_path_are_synced_before_it_is_acknowledged(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    disk, folder = StrictDisk(tmp_path), BlobFolder(tmp_path / "blobs", 0)
    monkeypatch.setattr(os, "fsync", disk.sync)

    async def save(data: bytes) -> None:
        key = Key(blob_id(data))
        await folder.save(key, seal(data, manifest_of(data)))
        assert disk.keeps(tmp_path / "blobs" / key.blob_id[:2] / str(key))
        assert b"".join([piece async for piece in folder.read(key.blob_id)][1:]) == data

    for _ in ("a new disk", "the same, wiped under the running store"):
        for start in range(0, 400, 100):
            await asyncio.gather(*(save(b"%d" % number) for number in range(start, start + 100)))
        await asyncio.gather(save(b""), save(bytes(SMALL_BYTES)))
        shutil.rmtree(tmp_path / "blobs")
        disk.synced.clear()


async def test_items_that_wait_share_a_group_and_its_outcome() -> None:
    done: list[Sequence[int]] = []
    may_go_on = threading.Event()

    def work(items: Sequence[int]) -> None:
        may_go_on.wait()
        done.append(items)
        if len(items) > 1:
            raise OSError("the disk fails")

    groups = GroupCommit(work)
    tasks = [asyncio.create_task(groups.do(item)) for item in range(10)]
    await asyncio.sleep(0)
    for given_up in (tasks[0], tasks[-1]):
        given_up.cancel()
    await asyncio.wait([tasks[0], tasks[-1]])
    may_go_on.set()
    outcomes = await asyncio.gather(*tasks[:-1], return_exceptions=True)
    assert max(done, key=len) == [*range(GROUPS_AT_ONCE, 9)]
    assert outcomes[1] is None
    assert all(isinstance(outcome, OSError) for outcome in outcomes[GROUPS_AT_ONCE:])
    await groups.do(10)

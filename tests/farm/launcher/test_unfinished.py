"""A store goes down after taking a leader's snapshot, and before it has what that stands for."""

import functools
import os
import random
import shutil
import signal
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from bench.storage.power_cuts import missing_messages
from bench.storage.rig import STORES, Rig, patiently, until
from winnow.farm.launcher import blocks
from winnow.farm.launcher.disk import Disk
from winnow.farm.launcher.unfinished import sync_blocks
from winnow.farm.store.streams import SHELVES

pytestmark = pytest.mark.anyio


def traces() -> Iterator[bytes]:
    return (random.Random(number).randbytes(3 * 2**20) for number in range(40))


def torn(unsynced: list[Path]) -> None:
    first, *later = unsynced
    first.write_bytes(first.read_bytes()[:-1000])
    for block in later:
        block.write_bytes(b"")


def written_out_of_order(unsynced: list[Path]) -> None:
    unsynced[0].write_bytes(b"")


def zeroed(unsynced: list[Path]) -> None:
    unsynced[0].write_bytes(bytes(unsynced[0].stat().st_size))


def only_the_summary_written(unsynced: list[Path]) -> None:
    for block in unsynced:
        block.unlink()


def disk_of(rig: Rig, name: str) -> Disk:
    disk = Disk(rig.farm.folder_of(name), rig.farm.config().store.access.farm_id, name)
    disk.load()
    return disk


def fetch_all_but_the_last_block(disk: Disk, leader: Disk, shelf: str) -> list[Path]:
    """Returns the blocks that were fetched whole."""
    shutil.rmtree(disk.raft_folders()[shelf])
    shutil.copytree(leader.raft_folders()[shelf], disk.raft_folders()[shelf])
    shutil.rmtree(disk.stream_folder(shelf))
    shutil.copytree(leader.stream_folder(shelf), disk.stream_folder(shelf))
    _, *fetched, last = blocks.blocks_in(disk.stream_folder(shelf))
    last.unlink()
    return fetched


async def interrupt_a_catch_up(rig: Rig) -> tuple[list[str], list[Path]]:
    """Leaves all stores stopped. Returns the blobs' ids, and store3's blocks that are unsynced."""
    await rig.stop("store3")
    async with rig.client() as storage:
        puts = (functools.partial(storage.blobs.put, data) for data in traces())
        blob_ids = [await patiently(put) for put in puts]
        for shelf in storage.groups[0].shelves:
            await patiently(shelf.wait_for_all)
    await rig.stop(*STORES)
    disk, leader = disk_of(rig, "store3"), disk_of(rig, "store1")
    fullest = max(SHELVES, key=lambda shelf: len(blocks.blocks_in(leader.stream_folder(shelf))))
    unsynced = fetch_all_but_the_last_block(disk, leader, fullest)
    assert len(unsynced) >= 2
    return blob_ids, unsynced


@pytest.mark.parametrize(
    "power_cut", [torn, written_out_of_order, zeroed, only_the_summary_written]
)
async def test_it_neither_counts_as_a_third_bad_disk_nor_keeps_a_hole(
    rig: Rig, power_cut: Callable[[list[Path]], None]
) -> None:
    blob_ids, unsynced = await interrupt_a_catch_up(rig)
    power_cut(unsynced)
    rig.wipe("store4", "store5")

    rig.start(*STORES)
    await rig.serving(*STORES)
    assert "damaged" not in rig.farm.log_of("store3").read_text()
    assert missing_messages(rig.farm.folder_of("store3")) == 0
    await rig.kill("store1", "store2")
    async with rig.client() as storage:
        for blob_id, data in zip(blob_ids, traces(), strict=True):
            assert await patiently(functools.partial(storage.blobs.get, blob_id)) == data


async def test_it_comes_to_serve_though_it_finds_no_leader_at_first(rig: Rig) -> None:
    await interrupt_a_catch_up(rig)
    # NATS opens its logs only when it has a route, so one other store stays up.
    log, company_log = rig.farm.log_of("store3"), rig.farm.log_of("store5")
    frozen = ("store1", "store2", "store4")
    rig.start(*STORES)
    await until(lambda: all("reading its disk" in each.read_text() for each in (log, company_log)))
    rig.signal(signal.SIGSTOP, *frozen)
    await until(lambda: "Draining and replaying snapshot" in log.read_text())
    rig.signal(signal.SIGCONT, *frozen)
    await rig.serving(*STORES)


async def test_what_a_killed_server_left_unsynced_is_synced_for_the_next(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    """That a later power cut then leaves no hole is shown by the check's `kill-a-catch-up`."""
    _, unsynced = await interrupt_a_catch_up(rig)
    folder = unsynced[0].parents[1]
    paths = blocks.blocks_in(folder)
    synced: set[Path] = set()
    monkeypatch.setattr(os, "fsync", lambda number: synced.add(Path(f"/dev/fd/{number}").resolve()))

    sync_blocks(folder, disk_of(rig, "store3").synced.get(folder.name, 0))
    assert synced == {*paths, folder / "msgs"}
    synced.clear()
    sync_blocks(folder, blocks.highest_sequence(paths[-2]))
    assert synced == {*paths[-2:], folder / "msgs"}

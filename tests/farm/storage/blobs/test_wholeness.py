"""A store says that it is whole only while it can show that it is, and repair goes on meanwhile."""

import asyncio
import contextlib
import errno
import os
import shutil
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from typing import NoReturn

import pytest

from bench.storage.blob_rig import STORES, BlobRig, blob_servers, stocks_of
from bench.storage.rig import flip_bit, until
from winnow.farm.storage.access.interface import DamagedError, UnavailableError
from winnow.farm.storage.blobs import repair
from winnow.farm.storage.blobs.client import StoredBlobs
from winnow.farm.storage.blobs.folder import FOLDERS, BlobFolder
from winnow.farm.storage.blobs.remote import (
    CallFailedError,
    Listing,
    RemoteStore,
    Stock,
    by_preference,
)
from winnow.farm.storage.blobs.repair import Repairer
from winnow.farm.storage.blobs.sealed import Key, first_line
from winnow.farm.storage.ledger.blob_supervisor import BlobSupervisor
from winnow.trace.hashing import blob_id, manifest_of

pytestmark = pytest.mark.anyio

SOME_4_S = 10
KEY = Key(blob_id(b"trace"))
ORDER = by_preference(STORES, KEY.blob_id)


class Peer(RemoteStore):
    """A store's real folder, with no server in between."""

    is_distrusted = False

    def __init__(self, name: str, root: Path, *blobs: bytes) -> None:
        self.name, self.folder = name, BlobFolder(root / name, 0)
        if blobs:
            self.keep(*blobs)

    def keep(self, *blobs: bytes) -> None:
        self.folder.save_small({Key(blob_id(b)): first_line(manifest_of(b)) + b for b in blobs})

    async def stock(self, revisions: bool = False) -> Stock:
        return await self.folder.stock(revisions)

    async def listing(self, prefix: str) -> Listing:
        return await self.folder.listing(prefix)

    async def read_small(self, keys: Sequence[Key]) -> dict[Key, bytes]:
        return dict(self.folder.read_small(keys))

    def _call(self, *_: object, **__: object) -> NoReturn:
        """Repair tries to read a blob in pieces if it compares while the only copy is unusable."""
        raise CallFailedError(self.name, "it has no server")


@contextlib.asynccontextmanager
async def repairing(own: Peer, *others: Peer) -> AsyncIterator[Repairer]:
    repairer = Repairer(own.name, own.folder, [own, *others])
    task = asyncio.create_task(repairer.keep_whole())
    try:
        yield repairer
    finally:
        task.cancel()
        await asyncio.wait([task])


async def complaints(rig: BlobRig) -> dict[str, str]:
    """Why each store that answers would not be called whole."""
    found = {}
    async with rig.client() as blobs:
        for name, stock in (await stocks_of(blobs)).items():
            supervisor = BlobSupervisor(rig.farm.store.access, rig.folder, name, rig.folder)
            supervisor.stock = stock
            found[name] = supervisor.complaint()
    return found


async def until_it_says(rig: BlobRig, start: str, *names: str) -> None:
    """An empty `start` waits for no complaint at all."""
    async with asyncio.timeout(120):
        while True:
            said = await complaints(rig)
            if all(said.get(name, "?")[: len(start) or None] == start for name in names):
                return
            await asyncio.sleep(0.1)


async def test_stores_that_come_back_empty_and_know_of_no_sixth_get_what_only_that_has(
    tmp_path: Path,
) -> None:
    six = [*STORES, "store6"]
    traces = (b"trace %d" % number for number in range(100))
    trace = next(each for each in traces if by_preference(six, blob_id(each))[0] == "store6")
    wiped = by_preference(six, blob_id(trace))[1:3]
    async with blob_servers(tmp_path) as rig:
        before = rig.farm
        rig.kill(*STORES)
        rig.add_store()
        await rig.start(*six)
        async with rig.client() as blobs:
            name = await blobs.put(trace)
        await until_it_says(rig, "", *six)
        rig.kill(*wiped)
        for path in rig.copies(name).values():
            if path.parents[2].name != "store6":
                shutil.rmtree(path.parents[1])
        grown, rig.farm = rig.farm, before
        await rig.start(*wiped)
        await until(lambda: set(rig.copies(name)) == {"store6", *wiped})
        rig.farm = grown
        await until_it_says(rig, "", *six)


async def test_a_store_that_has_lost_nothing_is_whole_while_it_waits_for_the_new_list(
    tmp_path: Path,
) -> None:
    """The stores are restarted one at a time, and each restart waits for all to be whole."""
    async with blob_servers(tmp_path) as rig:
        await until_it_says(rig, "", *STORES)
        rig.add_store()
        await rig.start("store6")
        rig.kill("store1")
        await rig.start("store1")
        await asyncio.sleep(2 * repair.PASS_EVERY_S)
        await until_it_says(rig, "", *STORES, "store6")


async def test_a_wiped_store_refills_though_another_cannot_list_one_of_its_folders(
    tmp_path: Path,
) -> None:
    """A file in the place of a folder fails in the same call as a bad sector under one."""
    async with blob_servers(tmp_path) as rig:
        async with rig.client() as blobs:
            names = [await blobs.put(b"trace %d" % number) for number in range(100)]
        unused = max({*FOLDERS} - {name[:2] for name in names})
        (tmp_path / "store2" / "blobs" / unused).touch()
        rig.kill("store3")
        shutil.rmtree(tmp_path / "store3")
        await rig.start("store3")

        await until(lambda: all(len(rig.copies(name)) >= 3 for name in names), 40)
        await until_it_says(rig, f"it cannot use {unused} (Not a directory)", "store2")
        (tmp_path / "store2" / "blobs" / unused).unlink()
        await until_it_says(rig, "", *STORES)


async def test_a_store_that_gives_no_listing_counts_as_silent(tmp_path: Path) -> None:
    class Sick(Peer):
        async def listing(self, prefix: str) -> Listing:
            raise CallFailedError(self.name, "it cannot list")

    own = Peer("own", tmp_path)
    stores = [own, Sick("sick", tmp_path), Peer("sound", tmp_path, b"trace")]
    repairer = Repairer("own", own.folder, stores)
    await repairer.repair_once()
    assert own.folder.read_small([KEY])
    assert repairer.unheard == ("sick",)


async def test_a_store_whose_comparisons_fail_does_not_rest_on_an_earlier_one(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def fail(prefix: str) -> Listing:
        raise CallFailedError("own", "it cannot list")

    own = Peer("own", tmp_path)
    async with repairing(own) as repairer:
        await until(lambda: repairer.lacking == 0 and repairer.is_checked)
        monkeypatch.setattr(own, "listing", fail)
        own.keep(b"trace")
        await until(lambda: repairer.lacking is None, 30)


async def test_a_scrub_that_meets_an_error_is_no_pass_and_condemns_no_copy(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def fail(*_: object) -> None:
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    own = Peer("own", tmp_path, b"trace")
    monkeypatch.setattr(Path, "open", fail)
    async with repairing(own) as repairer:
        await until(lambda: repairer._has_scrubbed)
        monkeypatch.undo()
        assert not repairer.is_checked
        assert "Too many open files" in (await own.stock()).fault
        await until(lambda: repairer.is_checked)
    assert (await own.listing(KEY.blob_id[0])).copies == {str(KEY)}


@pytest.mark.parametrize("impostor", ["folder", "dangling link"])
async def test_a_name_that_cannot_be_opened_is_no_copy(tmp_path: Path, impostor: str) -> None:
    own = Peer("own", tmp_path, b"trace")
    path = tmp_path / "own" / KEY.blob_id[:2] / str(KEY)
    path.unlink()
    path.mkdir() if impostor == "folder" else path.symlink_to("nowhere")
    await own.folder.scrub(KEY.blob_id[:2])
    assert not (await own.listing(KEY.blob_id[0])).copies
    own.keep(b"trace")
    await own.folder.confirm(KEY)


async def test_a_store_with_many_blobs_soon_misses_those_that_vanish(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its comparisons cost so much of their share that it rests for hours between them."""
    monkeypatch.setattr(repair, "COMPARING_SHARE", 1e-9)
    own, *others = (Peer(name, tmp_path, b"trace") for name in ORDER[:3])
    path = tmp_path / own.name / KEY.blob_id[:2] / str(KEY)
    async with repairing(own, *others) as repairer:
        await until(lambda: repairer.is_checked)
        own.keep(*(b"%d" % number for number in range(300)))
        await own.folder.delete(Key(blob_id(b"0")))
        own.folder.look_for_outside_changes()
        assert repairer.is_checked, "its own changes are no loss"

        path.unlink()
        await until(lambda: path.exists() or not repairer.is_checked, SOME_4_S)
        await until(path.exists)


async def test_a_store_is_not_whole_while_every_copy_of_a_blob_is_damaged(tmp_path: Path) -> None:
    async with blob_servers(tmp_path) as rig, rig.client() as blobs:
        name = await blobs.put(b"trace")
        await until(lambda: rig.copies(name).keys() == {*ORDER[:3]})
        rig.kill(*STORES)
        for path in rig.copies(name).values():
            flip_bit(path, path.stat().st_size - 1)
        await rig.start(*STORES)
        with pytest.raises(DamagedError):
            await blobs.get(name)
        await until_it_says(rig, "LOST", *ORDER[:3])
        await blobs.put(b"trace")
        await until_it_says(rig, "", *STORES)


async def lost_after_a_pass(repairer: Repairer) -> int:
    await repairer.repair_once()
    return sum(repairer.lost.values())


@pytest.mark.parametrize("pattern", [f"*/*/{KEY}", "*/*"], ids=["its files", "their folders"])
async def test_a_store_is_not_whole_once_every_copy_of_a_blob_has_vanished(
    tmp_path: Path, pattern: str
) -> None:
    peers = [Peer(name, tmp_path, b"trace") for name in ORDER[:3]]
    repairer = Repairer(ORDER[0], peers[0].folder, peers)
    assert not await lost_after_a_pass(repairer)
    for path in [*tmp_path.glob(pattern)]:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    assert await lost_after_a_pass(repairer) == await lost_after_a_pass(repairer) == 1
    peers[1].folder.save_small({Key(KEY.blob_id, 1): first_line(manifest_of(b"trace")) + b"trace"})
    assert not await lost_after_a_pass(repairer)


async def test_a_blob_that_was_deleted_or_never_had_three_copies_is_not_called_lost(
    tmp_path: Path,
) -> None:
    peers = [Peer(name, tmp_path, b"trace") for name in ORDER[:3]]
    peers[0].keep(b"an upload that broke off")
    repairer = Repairer(ORDER[0], peers[0].folder, peers)
    await repairer.repair_once()
    for peer in peers:
        await peer.folder.delete(KEY)
    shutil.rmtree(tmp_path / ORDER[0])
    assert not await lost_after_a_pass(repairer)


async def test_a_tombstone_that_a_put_did_not_meet_does_not_delete_what_was_acknowledged(
    tmp_path: Path,
) -> None:
    """Of the three stores that have the tombstone, two lose their disks and one is away."""
    async with blob_servers(tmp_path) as rig:
        rig.kill(*ORDER[3:])
        async with rig.client() as blobs:
            on_three = StoredBlobs([*blobs._stores], 3)  # with a fixed list, it needs no quorum
            await on_three.delete(await on_three.put(b"trace"))
        rig.kill(*ORDER[:3])
        for name in ORDER[:2]:
            shutil.rmtree(tmp_path / name)
        await rig.start(*ORDER[:2], *ORDER[3:])
        async with rig.client() as blobs:
            await blobs.put(b"trace")
        await rig.start(ORDER[2])

        await until(lambda: not [*tmp_path.glob(f"store*/blobs/*/{KEY}")])
        assert rig.copies(KEY.blob_id)
        await until(lambda: rig.copies(KEY.blob_id).keys() >= {*ORDER[:3]})
        async with rig.client() as blobs:
            assert await blobs.get(KEY.blob_id) == b"trace"


async def test_a_copy_that_was_put_aside_for_a_passing_error_is_taken_back(tmp_path: Path) -> None:
    own = Peer("own", tmp_path, b"trace")
    await own.folder._put_aside(KEY, OSError(errno.EIO, "it passes"))
    await own.folder.scrub(KEY.blob_id[:2])
    assert await own.listing(KEY.blob_id[0]) == Listing(frozenset({str(KEY)}))


async def test_a_lost_blob_is_pieced_together_once_its_parts_can_be_read_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def stream_sealed(*_: object) -> AsyncIterator[bytes]:
        if has_errors:
            raise DamagedError
        yield first_line(manifest_of(b"trace")) + b"trace"

    monkeypatch.setattr(StoredBlobs, "stream_sealed", stream_sealed)
    monkeypatch.setattr(repair, "PASS_EVERY_S", 0.1)
    monkeypatch.setattr(repair, "SCRUB_EVERY_S", 2.0)
    own, has_errors = Peer("own", tmp_path, b"trace"), True
    flip_bit(own.folder._path(KEY), 0)
    async with repairing(own) as repairer:
        await until(lambda: any(repairer.lost.values()), 30)
        has_errors = False
        await until(lambda: not any(repairer.lost.values()), 30)
    await own.folder.confirm(KEY)


async def test_stores_that_cannot_make_a_file_are_not_whole_and_refuse_new_work(
    tmp_path: Path,
) -> None:
    """A file in the place of a folder fails in the same call as a disk that is out of inodes."""
    obstacles = [tmp_path / name / "blobs" / "arriving" for name in STORES[:3]]
    for path in obstacles:
        path.parent.mkdir(parents=True)
        path.touch()
    async with blob_servers(tmp_path) as rig, rig.client() as blobs:
        await until_it_says(rig, "it can take no trace", *STORES[:3])
        with pytest.raises(UnavailableError, match="cannot make a file"):
            await blobs.require_room()
        for path in obstacles:
            path.unlink()
        await until_it_says(rig, "", *STORES)


async def test_a_copy_can_be_deleted_on_a_disk_that_is_out_of_inodes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def create(path: Path) -> object:
        if not path.exists():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return path.open("wb")

    own = Peer("own", tmp_path, b"trace")
    monkeypatch.setattr("winnow.farm.storage.blobs.folder._create", create)
    await own.folder.delete(KEY)
    assert await own.listing(KEY.blob_id[0]) == Listing(tombstones=frozenset({str(KEY)}))


async def test_a_busy_store_puts_its_comparisons_off_until_it_loses_a_copy(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(repair, "PASS_EVERY_S", 0.05)
    monkeypatch.setattr(repair, "PUT_OFF_FOR_S", 3600.0)
    monkeypatch.setattr(repair, "BUSY_UPLOADS_PER_S", -1)
    own, *others = (Peer(name, tmp_path, b"trace") for name in ORDER[:3])
    path, later = own.folder._path(KEY), own.folder._path(Key(blob_id(b"later")))
    is_resting, rest = False, repair.Repairer._rest

    async def note_rest(repairer: repair.Repairer, until_s: float) -> None:
        nonlocal is_resting
        is_resting = True
        await rest(repairer, until_s)
        is_resting = False

    monkeypatch.setattr(repair.Repairer, "_rest", note_rest)
    async with repairing(own, *others) as repairer:
        await until(lambda: repairer.is_checked and repairer.lacking == 0 and is_resting)
        others[0].keep(b"later")
        await asyncio.sleep(0.5)
        assert not later.exists()
        path.unlink()
        await until(lambda: path.exists() and later.exists())

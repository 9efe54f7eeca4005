"""Only a copy on one of the farm's present stores counts, whatever the caller's file says."""

import asyncio
import contextlib
import signal
from collections.abc import AsyncIterator
from copy import deepcopy
from pathlib import Path

import pytest

from bench.storage.blob_rig import BlobRig, blob_servers
from bench.storage.rig import patiently, until
from tests.farm.storage.blobs.test_wholeness import Peer, complaints, until_it_says
from winnow.farm.config import COPIES
from winnow.farm.storage.access.interface import NoSuchBlobError, UnavailableError
from winnow.farm.storage.access.members import Members, save_members
from winnow.farm.storage.blobs.client import StoredBlobs
from winnow.farm.storage.blobs.handover import WORD_LASTS_S, announce_the_end, hand_over
from winnow.farm.storage.blobs.placement import homes_of
from winnow.farm.storage.blobs.remote import remote_stores
from winnow.trace.hashing import blob_id

pytestmark = pytest.mark.anyio

SIX = tuple(f"store{number}" for number in range(1, 7))


@pytest.fixture
async def rig(tmp_path: Path, request: pytest.FixtureRequest) -> AsyncIterator[BlobRig]:
    async with blob_servers(tmp_path / "old", stores=getattr(request, "param", 6)) as running:
        yield running


def a_trace_for(rig: BlobRig, *names: str, start: int = 0) -> bytes:
    zones = {store.name: store.zone for store in rig.farm.store.access.stores}
    traces = (b"trace %d" % number for number in range(start, start + 1000))
    return next(data for data in traces if {*names} <= {*homes_of(blob_id(data), zones, zones)})


@contextlib.asynccontextmanager
async def replacing(
    rig: BlobRig, names: tuple[str, ...], told: tuple[str, ...]
) -> AsyncIterator[BlobRig]:
    """Gives a rig for the new machines. The old ones run on, and `rig` keeps the old files.

    Only the launchers of the stores in `told` have saved the new list.
    """
    with contextlib.closing(BlobRig(rig.folder.with_name("new"))) as new:
        new.farm = deepcopy(rig.farm)
        for name in names:
            new.farm.replace_store(name, "127.0.0.2")
        access = new.farm.store.access
        for name in {*told} & {store.name for store in access.stores}:
            save_members(rig.folder / name, access.farm_id, Members.of(access))
        yield new


async def require_three_true_copies(
    rig: BlobRig, old: tuple[str, ...], told: tuple[str, ...]
) -> None:
    async with replacing(rig, old, told) as new:
        await new.start(*old)
        for is_worker in (False, True):
            async with rig.client(is_worker) as outdated:
                name = await outdated.put(a_trace_for(rig, *old, start=1000 * is_worker))
                assert len(rig.copies(name).keys() - {*old} | new.copies(name).keys()) >= COPIES


@pytest.mark.parametrize("rig", [5, 6], indirect=True)
async def test_a_replaced_machine_counts_as_no_copy(rig: BlobRig) -> None:
    await require_three_true_copies(rig, old=SIX[:1], told=SIX[3:])


@pytest.mark.parametrize("rig", [5, 6], indirect=True)
async def test_three_old_machines_that_come_back_together_count_as_no_copies(rig: BlobRig) -> None:
    await require_three_true_copies(rig, old=SIX[:3], told=SIX[3:])


async def test_a_replaced_machine_makes_no_quorum_with_three_stores(rig: BlobRig) -> None:
    rig.kill(*SIX[1:3])
    async with replacing(rig, SIX[:1], told=SIX[5:]), rig.client() as outdated:
        with pytest.raises(UnavailableError, match="quorum"):
            await outdated.put(a_trace_for(rig, "store1"))


async def test_nodes_with_the_old_files_use_two_new_machines_with_no_restart(rig: BlobRig) -> None:
    async with rig.client() as outdated:
        before = await outdated.put(a_trace_for(rig, *SIX[:2]))
        rig.kill(*SIX[:2])
        async with replacing(rig, SIX[:2], told=SIX[4:]) as new:
            await new.start(*SIX[:2])
            await until(lambda: len(new.copies(before)) == 2)
            rig.kill(*SIX[2:4])
            after = await outdated.put(b"after")
            assert len(rig.copies(after) | new.copies(after)) >= COPIES
            assert blob_id(await outdated.get(before)) == before


@pytest.mark.parametrize("count", [5, 6])
async def test_coordinators_and_workers_save_blobs_while_only_four_stores_are_left(
    tmp_path: Path, count: int
) -> None:
    async with blob_servers(tmp_path, stores=count) as rig:
        rig.kill(*SIX[: count - 4])
        for is_worker in (False, True):
            async with rig.client(is_worker) as blobs:
                for data in (b"trace %d of %d" % (number, is_worker) for number in range(20)):
                    assert await blobs.get(await blobs.put(data)) == data


async def test_a_deleted_blob_can_be_saved_again_while_a_store_with_its_tombstone_is_lost(
    rig: BlobRig,
) -> None:
    data = a_trace_for(rig, "store1")
    async with rig.client() as blobs:
        await blobs.delete(blob_id(data))
        rig.kill("store1")
        assert await blobs.get(await blobs.put(data)) == data


async def test_an_unreadable_folder_does_not_hold_up_a_handover(
    rig: BlobRig, tmp_path: Path
) -> None:
    old = Peer("old-disk", tmp_path, b"trace")
    (tmp_path / "old-disk" / "00").touch()
    async with remote_stores(rig.farm.store.access) as stores, asyncio.timeout(30):
        await hand_over("store1", old.folder, stores)
    assert len(rig.copies(blob_id(b"trace"))) >= COPIES


async def test_a_store_is_not_whole_by_a_comparison_under_earlier_zones(rig: BlobRig) -> None:
    await until_it_says(rig, "", *SIX)
    rig.farm.set_zones({"store1": "b"})
    assert all((await complaints(rig)).values())


async def test_no_blob_is_called_absent_while_its_old_machines_are_paused(rig: BlobRig) -> None:
    data = a_trace_for(rig, *SIX[:3])
    rig.signal(signal.SIGSTOP, *SIX[:3])
    for name in SIX[:3]:
        Peer("blobs", rig.folder / name, data)
    async with replacing(rig, SIX[:3], told=SIX[3:]) as new, new.client() as blobs:
        await new.start(*SIX[:3])
        await asyncio.sleep(WORD_LASTS_S)
        with contextlib.suppress(TimeoutError):
            await patiently(lambda: blobs.get(blob_id(data)), 30)


@pytest.mark.parametrize("is_erased", [False, True])
async def test_three_empty_stores_wait_for_word_of_an_old_machine_even_after_a_restart(
    rig: BlobRig, is_erased: bool
) -> None:
    await until_it_says(rig, "", *SIX)
    rig.kill(*SIX[:3])
    async with replacing(rig, SIX[:1], told=SIX[3:]) as new, new.client() as blobs:
        await new.start(*SIX[:3])
        await until_it_says(new, "some blobs may be only on the old machine", *SIX[:3])
        await blobs.put(a_trace_for(rig, "store1"))
        new.kill("store1")
        await new.start("store1")
        await until_it_says(new, "some blobs may be only on the old machine", *SIX[:3])
        if is_erased:
            new.farm.note_erased("store1")
            access = new.farm.store.access
            save_members(new.folder / "store1", access.farm_id, Members.of(access))
        else:
            async with remote_stores(new.farm.store.access) as stores:
                await announce_the_end("store1", stores)
        await until_it_says(new, "", *SIX)
        with pytest.raises(NoSuchBlobError):
            await patiently(lambda: blobs.get(blob_id(b"never saved")))


async def test_a_new_farm_waits_for_no_machine_that_was_replaced_before_its_first_start(
    tmp_path: Path,
) -> None:
    with contextlib.closing(BlobRig(tmp_path, stores=6)) as new:
        for name in SIX[:2]:
            new.farm.replace_store(name)
        await new.start(*SIX)
        await until_it_says(new, "", *SIX)


async def test_no_copy_counts_under_a_record_that_no_quorum_of_the_voters_has(rig: BlobRig) -> None:
    rig.add_store()
    await rig.start("store7")
    async with remote_stores(access := rig.farm.store.access) as stores:
        await stores[6].ask_for_members()
        blobs = StoredBlobs(stores, COPIES)
        with pytest.raises(UnavailableError, match="has not heard"):
            await blobs.put(a_trace_for(rig, "store7"))
        for name in SIX[:4]:
            save_members(rig.folder / name, access.farm_id, Members.of(access))
        await blobs.put(a_trace_for(rig, "store7"))

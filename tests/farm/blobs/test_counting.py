"""A store has moved to another host, and a caller still saves blobs on its old machine."""

import asyncio
import contextlib
import shutil
import subprocess
import sys
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import pytest
from msgspec import structs

from bench.storage.blob_rig import STORES, BlobRig, blob_servers, stocks_of
from winnow.farm.blobs import remote
from winnow.farm.blobs.client import StoredBlobs, connect_blobs
from winnow.farm.blobs.remote import RemoteStore, by_preference, remote_stores
from winnow.farm.blobs.sealed import Key, seal
from winnow.farm.config import COPIES, Access
from winnow.farm.operate.configure import STORE_FILE
from winnow.farm.store.interface import UnavailableError
from winnow.trace.hashing import blob_id, manifest_of

pytestmark = pytest.mark.anyio

OTHER_HOST = "127.0.0.2"
# Each of these belongs on store1.
TRACES = [
    data
    for data in (b"trace %d" % number for number in range(8))
    if "store1" in by_preference(STORES, blob_id(data))[:COPIES]
]


@pytest.fixture
async def rig(tmp_path: Path) -> AsyncIterator[BlobRig]:
    async with blob_servers(tmp_path) as running:
        yield running


@pytest.fixture(params=["this release", "an earlier release"])
def any_release(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    if request.param == "an earlier release":
        monkeypatch.setattr(remote, "ADDRESSES_HEADER", "Ignored", raising=False)


def with_store1_elsewhere(access: Access, count: int = 1) -> Access:
    """With a `count` of over one, the stores that follow store1 are elsewhere too."""
    moved = [structs.replace(store, host=OTHER_HOST) for store in access.stores[:count]]
    return structs.replace(access, stores=(*moved, *access.stores[count:]))


@contextlib.asynccontextmanager
async def using_another_store1(rig: BlobRig, count: int = 1) -> AsyncIterator[StoredBlobs]:
    """No store lists this machine or remembers it, and it runs a release that counts nothing."""
    access = with_store1_elsewhere(rig.farm.coordinator.access, count)
    program = (
        "import runpy; from winnow.farm.blobs import server;"
        " server.CopyCounter = lambda *_: None;"
        " runpy.run_module('winnow.farm.blobs', run_name='__main__')"
    )
    with contextlib.ExitStack() as servers:
        for name in STORES[:count]:
            folder = rig.folder / f"other-{name}"
            shutil.copytree(rig.folder / "config", folder)
            config = folder / STORE_FILE
            config.write_text(config.read_text().replace("127.0.0.1", OTHER_HOST))
            command = [sys.executable, "-c", program, "--name", name]
            command += ["--config", str(config), "--dir", str(folder)]
            servers.callback(servers.enter_context(subprocess.Popen(command)).kill)
        async with connect_blobs(access) as blobs, asyncio.timeout(120):
            while not set(STORES[:count]) <= set(await stocks_of(blobs)):
                await asyncio.sleep(0.1)
        async with connect_blobs(access) as blobs:  # the first one distrusts store1 by now
            yield blobs


@pytest.mark.usefixtures("any_release")
@pytest.mark.parametrize("lost", [STORES[:1], STORES[:2]])
async def test_a_machine_that_no_store_lists_counts_as_no_copy(
    rig: BlobRig, lost: tuple[str, ...]
) -> None:
    rig.kill(*lost)
    async with using_another_store1(rig) as blobs:
        for data in TRACES:
            assert len(rig.copies(await blobs.put(data))) >= COPIES


@pytest.mark.xfail(raises=AssertionError, reason="no store of the farm hears of the upload")
async def test_three_old_machines_that_come_back_together_count_as_no_copies(rig: BlobRig) -> None:
    traces = (b"trace %d" % number for number in range(1000))
    old = set(STORES[:COPIES])
    data = next(it for it in traces if set(by_preference(STORES, blob_id(it))[:COPIES]) == old)
    async with using_another_store1(rig, COPIES) as blobs:
        with contextlib.suppress(UnavailableError):
            assert len(rig.copies(await blobs.put(data))) >= COPIES


@pytest.mark.usefixtures("any_release")
async def test_it_makes_no_quorum_with_two_stores(rig: BlobRig) -> None:
    rig.kill(*STORES[:3])
    async with using_another_store1(rig) as blobs:
        with pytest.raises(UnavailableError):
            await blobs.put(TRACES[0])


@pytest.mark.usefixtures("any_release")
@pytest.mark.parametrize("is_worker", [False, True])
async def test_a_sound_caller_needs_only_three_stores(rig: BlobRig, is_worker: bool) -> None:
    rig.kill(*STORES[:2])
    async with rig.client(is_worker) as blobs:
        for data in TRACES:
            assert await blobs.get(await blobs.put(data)) == data


async def test_a_store_counts_nothing_for_a_caller_that_has_its_next_configuration(
    rig: BlobRig,
) -> None:
    """It would otherwise leave out the new machine, which may be one of the last three."""
    rig.kill(*STORES[:4])
    rig.farm.store.access = with_store1_elsewhere(rig.farm.store.access)
    rig.farm.save(rig.folder / "config")
    data = TRACES[0]
    async with remote_stores(with_store1_elsewhere(rig.farm.coordinator.access)) as stores:
        await stores[4].save(Key(blob_id(data)), seal(data, manifest_of(data)))


@pytest.mark.parametrize("tls", [False, True])
async def test_stores_wait_for_a_caller_that_is_slow_to_ask_another_for_a_large_blob(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, tls: bool
) -> None:
    """The third upload begins later than a caller would bear a silent store."""
    data = bytes(100 * 10**6)
    order, save = by_preference(STORES, blob_id(data)), RemoteStore.save

    async def save_late(store: RemoteStore, *arguments: Any) -> None:
        await asyncio.sleep(remote.SILENCE_S + 3 if store.name == order[3] else 0)
        await save(store, *arguments)

    monkeypatch.setattr(remote, "ADDRESSES_HEADER", "Ignored")
    monkeypatch.setattr(RemoteStore, "save", save_late)
    async with blob_servers(tmp_path, tls=tls) as rig, rig.client() as blobs:
        rig.kill(order[0], order[4])
        assert len(rig.copies(await blobs.put(data))) == COPIES


@pytest.mark.usefixtures("any_release")
async def test_a_deleted_blob_can_be_saved_again_while_a_store_with_its_tombstone_is_lost(
    rig: BlobRig,
) -> None:
    """The two stores that have no tombstone would wait for copies that cannot come."""
    async with rig.client() as blobs:
        deleted = blob_id(TRACES[0])
        await blobs.delete(deleted)
        rig.kill(by_preference(STORES, deleted)[0])
        assert await blobs.get(await blobs.put(TRACES[0])) == TRACES[0]

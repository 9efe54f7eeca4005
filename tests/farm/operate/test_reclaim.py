"""`winnow backup --reclaim` frees the room of what no record names, and of nothing else."""

import math
import shutil
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

import msgspec
import pytest

from bench.storage.rig import Rig, patiently, running_stores, until
from tests.farm.operate.test_backup_faults import a_trace, holders, submit, winnow
from tests.farm.operate.test_lost_blobs import has_bundle, send_bundle
from winnow.farm.operate import reclaim
from winnow.farm.operate.backup import back_up, path_in, restore
from winnow.farm.operate.reclaim import Reclaimed
from winnow.farm.packs.file import MAGIC as PACK_MAGIC
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.history import Logged
from winnow.farm.records.inventory import read_inventory
from winnow.farm.records.trace_registry import Saved, TraceRegistry
from winnow.farm.storage.access.interface import EMPTY
from winnow.farm.storage.blobs.client import StoredBlobs, connect_blobs
from winnow.trace import slim
from winnow.trace.errors import BadInputError

pytestmark = pytest.mark.anyio


@pytest.fixture
async def rig(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> AsyncIterator[Rig]:
    monkeypatch.setattr(reclaim, "UNCLAIMED_FOR_S", 0)
    async with running_stores(tmp_path / "farm") as running:
        await _take_the_inventory(running)
        yield running


async def _take_the_inventory(rig: Rig) -> None:
    """As a coordinator does when it starts."""
    async with rig.client() as storage:
        await patiently(partial(read_inventory, storage))


async def _put(rig: Rig, data: bytes) -> str:
    async with rig.client() as storage:
        return await patiently(partial(storage.blobs.put, data))


async def _get(rig: Rig, blob: str) -> bytes:
    async with rig.client() as storage:
        return await patiently(partial(storage.blobs.get, blob))


async def _reclaim(rig: Rig, saved: Path) -> Reclaimed:
    return (await reclaim.back_up_and_reclaim(rig.farm.config().store.access, saved))[1]


async def test_junk_leaves_the_stores_a_day_after_it_was_found_and_stays_in_the_backup(
    rig: Rig, tmp_path: Path
) -> None:
    saved, trace = tmp_path / "saved", (await submit(rig, a_trace(0), "key", False)).trace
    junk, abandoned = await _put(rig, b"junk"), await _put(rig, a_trace(1))
    pack, of_a_new_kind = await _put(rig, PACK_MAGIC), await _put(rig, b"of a later release")
    async with rig.client() as storage:
        entry = b"0a" + of_a_new_kind.encode()
        await patiently(partial(storage.ledger.append, "unheard-of", [entry], EMPTY, "id"))
    for _ in range(2):
        said = await winnow(rig, "backup", saved, "--reclaim")
        assert "Moved 0 " in said and "Another 3 must wait" in said

    assert (await _reclaim(rig, saved)).moved == 3
    await until(lambda: not any(holders(rig, blob) for blob in (junk, abandoned, pack)))
    assert all(len(holders(rig, blob)) >= 3 for blob in (trace, of_a_new_kind))
    assert path_in(saved, abandoned).read_bytes() == a_trace(1)
    await restore(rig.farm.config().store.access, saved, may_replace=True)
    assert not holders(rig, junk)


@pytest.mark.parametrize("moment", ["before", "after"])
async def test_a_trace_or_a_build_that_is_sent_again_as_it_is_reclaimed_is_kept(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, moment: str
) -> None:
    """They come just before the deletion is recorded, or just after that."""
    saved, archive = tmp_path / "saved", tmp_path / "archive"
    archive.write_bytes(b"a large build")
    trace, bundle = await _put(rig, a_trace(0)), await _put(rig, archive.read_bytes())
    await winnow(rig, "backup", saved, "--reclaim")
    mark, unsent = TraceRegistry._mark, {trace, bundle}

    async def send(blob: str) -> None:
        if blob in unsent:
            unsent.remove(blob)
            await (submit(rig, a_trace(0), "key") if blob == trace else send_bundle(rig, archive))

    async def mark_beside_a_sender(
        registry: TraceRegistry, blob: str, new: Saved, after: int
    ) -> int:
        if moment == "before":
            await send(blob)
        version = await mark(registry, blob, new, after)
        await send(blob)
        return version

    put_back = reclaim._Mover.put_back

    async def check_and_put_back(mover: reclaim._Mover, claimed: set[str]) -> None:
        # Neither must rest on being put back, since the command may be killed before that.
        assert await _get(rig, trace) == a_trace(0)
        assert await _get(rig, bundle) == archive.read_bytes()
        await put_back(mover, claimed)

    monkeypatch.setattr(TraceRegistry, "_mark", mark_beside_a_sender)
    monkeypatch.setattr(reclaim._Mover, "put_back", check_and_put_back)
    await _reclaim(rig, saved)
    assert not unsent and await has_bundle(rig, bundle)
    assert await _get(rig, bundle) == archive.read_bytes()


async def test_a_trace_that_a_ledger_acknowledged_before_it_was_taken_back_is_not_reclaimed(
    rig: Rig, tmp_path: Path
) -> None:
    access, saved = rig.farm.config().store.access, tmp_path / "saved"
    await submit(rig, a_trace(0), "first")
    await back_up(access, tmp_path / "early")
    forgotten = (await submit(rig, a_trace(1), "second")).trace
    await restore(access, tmp_path / "early", may_replace=True)
    await _take_the_inventory(rig)
    await _put(rig, b"junk")
    assert await _reclaim(rig, saved) == Reclaimed(moved=1, moved_bytes=4, spared=1)
    assert await _reclaim(rig, tmp_path / "another") == Reclaimed(spared=1)
    assert await _get(rig, forgotten) == a_trace(1)


async def test_a_blob_that_a_lost_ledger_acknowledged_stays(rig: Rig, tmp_path: Path) -> None:
    trace = (await submit(rig, a_trace(0), "key")).trace
    await rig.kill(*rig.stores)
    for store in rig.stores:
        shutil.rmtree(rig.farm.folder_of(store) / "ledger")
    rig.start(*rig.stores)
    await rig.whole(*rig.stores)
    for _ in range(2):
        assert await _reclaim(rig, tmp_path / "saved") == Reclaimed(spared=1)
    assert len(holders(rig, trace)) >= 3


async def test_nothing_is_reclaimed_from_a_bucket_since_it_outlives_a_ledger_that_is_reverted(
    tmp_path: Path,
) -> None:
    access = Rig(tmp_path / "farm").farm.config().store.access
    on_a_bucket = msgspec.structs.replace(access, has_bucket=True)
    with pytest.raises(BadInputError, match="nothing is reclaimed from a bucket"):
        await reclaim.back_up_and_reclaim(on_a_bucket, tmp_path / "saved")


async def test_a_log_that_a_worker_saves_again_as_it_is_reclaimed_keeps_its_copies(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its name reaches the ledger only after the command has ended."""
    log, disown = await _put(rig, b"a replay's log"), TraceRegistry.disown_unless_saved

    async def disown_beside_a_worker(registry: TraceRegistry, blob: str) -> bool:
        monkeypatch.setattr(reclaim, "UNCLAIMED_FOR_S", 3600)
        async with connect_blobs(rig.farm.config().new_worker_access()) as worker:
            await patiently(partial(worker.put, b"a replay's log"))
        return await disown(registry, blob)

    monkeypatch.setattr(TraceRegistry, "disown_unless_saved", disown_beside_a_worker)
    assert not (await _reclaim(rig, tmp_path / "saved")).moved
    assert reclaim.UNCLAIMED_FOR_S == 3600
    assert len(holders(rig, log)) >= 3 and await _get(rig, log) == b"a replay's log"


async def test_the_retention_spares_a_build_that_was_sent_again_after_an_interrupted_reclaim(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    saved, archive = tmp_path / "saved", tmp_path / "archive"
    archive.write_bytes(b"a large build")
    bundle = await _put(rig, archive.read_bytes())

    async def die(*_: object) -> None:
        raise InterruptedError

    with monkeypatch.context() as patched, pytest.raises(InterruptedError):
        patched.setattr(StoredBlobs, "drop_unclaimed", die)
        await _reclaim(rig, saved)
    await send_bundle(rig, archive)
    await _reclaim(rig, saved)
    async with rig.client() as storage:
        registry = TraceRegistry(storage, Catalog(storage.ledger))
        await patiently(partial(registry.sweep, math.inf))
    assert await has_bundle(rig, bundle)


async def test_a_restore_brings_the_files_of_a_slim_log_that_were_once_reclaimed(
    rig: Rig, tmp_path: Path
) -> None:
    access, files = rig.farm.config().store.access, await _put(rig, b"a build's files")
    assert (await _reclaim(rig, tmp_path / "earlier")).moved == 1
    await _put(rig, b"a build's files")
    log = await _put(rig, slim.MAGIC + bytes.fromhex(files) + bytes(4))
    records = {
        "search.job": msgspec.msgpack.encode((0.0, Logged(1, log))),
        "job.job": msgspec.json.encode({"job": "job", "replaying": {"times": 1}}),
    }
    async with rig.client() as storage:
        for name, record in records.items():
            await patiently(partial(storage.ledger.append, name, [record], EMPTY, name))
    await back_up(access, tmp_path / "saved")
    async with running_stores(tmp_path / "new") as new:
        restored = await restore(new.farm.config().store.access, tmp_path / "saved", True)
        assert not restored.missing and await _get(new, files) == b"a build's files"

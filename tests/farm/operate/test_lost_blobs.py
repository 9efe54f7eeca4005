"""`winnow stores` misses any blob that the ledger names, though no store knows that it had it."""

import contextlib
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

import msgspec
import pytest
import zstandard

from bench.storage.blob_rig import S3Server
from bench.storage.rig import STORES, Rig, patiently, running_stores
from tests.farm.operate.test_backup_faults import a_trace, copies_of, submit, winnow
from tests.farm.records.test_earlier_farms import farm_of
from winnow.farm.intake.desk import Frontend
from winnow.farm.operate import lost_blobs, named_blobs
from winnow.farm.operate.backup import back_up, restore
from winnow.farm.operate.lost_blobs import find_lost_blobs
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.history import Archived, Logged
from winnow.farm.storage.access.interface import EMPTY, DamagedError, UnavailableError
from winnow.farm.storage.blobs.bucket import BlobBucket
from winnow.farm.storage.blobs.sealed import first_line
from winnow.trace import slim
from winnow.trace.hashing import blob_id, manifest_of

pytestmark = pytest.mark.anyio


@pytest.fixture
async def rig(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> AsyncIterator[Rig]:
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    async with running_stores(tmp_path / "farm") as running:
        yield running


async def remove_while_stopped(rig: Rig, *blobs: str) -> None:
    await rig.kill(*STORES)
    for blob in blobs:
        for path in copies_of(rig, blob):
            path.unlink()
    await rig.up()
    await rig.whole(*STORES)


async def fill_as_saved(rig: Rig) -> None:
    farm = await farm_of("422eb5c")
    kept, versions = farm.storage.contents.blobs, dict[str, int]()
    async with rig.client() as storage:
        for data in kept.values():
            await patiently(partial(storage.blobs.put, data))
        for each in farm.storage.contents.appends:
            write = (each.log, each.entries, versions.get(each.log, EMPTY), f"id{each.version}")
            versions[each.log] = await patiently(partial(storage.ledger.append, *write))


async def test_results_logs_and_builds_that_vanished_while_their_stores_were_stopped_are_lost(
    rig: Rig, tmp_path: Path
) -> None:
    """The saved farm has kept only a night's book, and an archived history that names more logs."""
    farm, access = await farm_of("422eb5c"), rig.farm.config().store.access
    kept = farm.storage.contents.blobs
    await fill_as_saved(rig)
    named: set[str | None] = set()
    for job in farm.catalog.jobs():
        named |= {job.trace, job.result, job.explanation}
        named |= {job.night.book, *job.night.plans.values()} if job.night else set()
        named |= {attempt.log for attempt in (await farm.frontend.history(job)).attempts}

    said = await winnow(rig, "stores", "--wait", 60, status=3)
    assert {blob for blob in named if blob and blob not in said} <= kept.keys()
    assert not any(blob in said for blob in kept)
    lost = await find_lost_blobs(access)
    assert all(f"LOST: no store has blob {blob}" in said for blob in lost)

    (cache,) = tmp_path.glob("cache/winnow/archives-*")
    sound = cache.read_bytes()
    for spoilt in (sound[:4096] + sound[4096:].replace(b"a", b"b"), sound[:5000]):
        cache.write_bytes(spoilt)
        assert await find_lost_blobs(access) == lost

    await winnow(rig, "stores", "--wait", 60, "--give-up")
    await remove_while_stopped(rig, *kept)
    assert await find_lost_blobs(access) == sorted(kept)


async def test_all_that_is_lost_can_be_given_up_but_is_missed_again_once_it_was_saved_again(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(lost_blobs, "MOST_NAMED", 2)
    monkeypatch.setattr(lost_blobs, "APPENDS_AT_ONCE", 2)
    access = rig.farm.config().store.access
    traces = [(await submit(rig, a_trace(at), f"key{at}")).trace for at in range(5)]
    await remove_while_stopped(rig, *traces)
    assert await find_lost_blobs(access) == sorted(traces)[:2]
    assert await find_lost_blobs(access, give_up=True) == sorted(traces)
    assert await find_lost_blobs(access) == []

    await submit(rig, a_trace(0), "again")
    await remove_while_stopped(rig, traces[0])
    assert await find_lost_blobs(access) == traces[:1]


async def test_no_blob_is_given_up_while_an_old_machine_may_have_it(rig: Rig) -> None:
    trace = (await submit(rig, a_trace(0), "key")).trace
    config = rig.farm.config()
    config.replace_store("store1")
    config.save(rig.farm.config_folder)
    await remove_while_stopped(rig, trace)
    said = await winnow(rig, "stores", "--wait", 60, "--give-up", status=3)
    assert "old machine of store1" in said and "--give-up" not in said
    config.note_erased("store1")
    config.save(rig.farm.config_folder)
    assert "Given up" in await winnow(rig, "stores", "--wait", 60, "--give-up")


async def send_bundle(rig: Rig, archive: Path) -> None:
    async with rig.client() as storage:
        frontend = Frontend(storage, Catalog(storage.ledger))
        await patiently(partial(frontend.save_bundle, blob_id(archive), archive, "alice"))


async def has_bundle(rig: Rig, bundle: str) -> bool:
    async with rig.client() as storage:
        frontend = Frontend(storage, Catalog(storage.ledger))
        return await patiently(partial(frontend.has_bundle, bundle))


async def test_a_lost_bundle_must_be_sent_again_and_is_then_looked_for_again(
    rig: Rig, tmp_path: Path
) -> None:
    (archive := tmp_path / "archive").write_bytes(b"a large build")
    access, bundle = rig.farm.config().store.access, blob_id(archive)
    for _ in range(2):
        await send_bundle(rig, archive)
        assert await has_bundle(rig, bundle)
        await remove_while_stopped(rig, bundle)
        assert not await has_bundle(rig, bundle)
        assert await find_lost_blobs(access, give_up=True) == [bundle]


async def test_what_a_failed_upload_has_left_of_a_lost_bundle_does_not_pass_for_saved(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (archive := tmp_path / "archive").write_bytes(b"a large build")
    farm, bundle = await farm_of("422eb5c"), blob_id(archive)
    await farm.frontend.save_bundle(bundle, archive, "alice")
    del farm.storage.contents.blobs[bundle]
    put = farm.storage.blobs.put

    async def put_one_copy(source: Path) -> str:
        await put(source)
        raise UnavailableError("no storage quorum")

    with monkeypatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr(farm.storage.blobs, "put", put_one_copy)
        await farm.frontend.save_bundle(bundle, archive, "alice")
    assert not await farm.frontend.has_bundle(bundle)
    await farm.frontend.save_bundle(bundle, archive, "alice")
    assert await farm.frontend.has_bundle(bundle)


async def test_a_backup_and_its_restore_report_a_new_loss_but_not_one_that_was_given_up(
    rig: Rig, tmp_path: Path
) -> None:
    access = rig.farm.config().store.access
    old, new = [(await submit(rig, a_trace(at), f"key{at}")).trace for at in range(2)]
    await remove_while_stopped(rig, old)
    assert await find_lost_blobs(access, give_up=True) == [old]
    await remove_while_stopped(rig, new)
    assert (await back_up(access, tmp_path / "backup")).missing == [new]
    assert (await restore(access, tmp_path / "backup", may_replace=True)).missing == [new]


async def test_a_blob_that_was_given_up_is_looked_for_again_once_a_restore_has_put_it_back(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(named_blobs, "MOST_IN_AN_APPEND", 2)
    access, saved = rig.farm.config().store.access, tmp_path / "backup"
    traces = sorted([(await submit(rig, a_trace(at), f"key{at}")).trace for at in range(3)])
    await back_up(access, saved)
    for_good = (await submit(rig, a_trace(3), "in no backup")).trace
    await remove_while_stopped(rig, *traces, for_good)
    await find_lost_blobs(access, give_up=True)
    await back_up(access, saved)
    assert not (await restore(access, saved, may_replace=True)).missing
    await rig.whole(*STORES)
    await remove_while_stopped(rig, *traces)
    assert await find_lost_blobs(access) == traces
    assert await find_lost_blobs(access, give_up=True) == traces
    assert await find_lost_blobs(access) == []


async def test_a_blob_that_was_given_up_is_looked_for_again_once_the_farm_has_it(
    rig: Rig, tmp_path: Path
) -> None:
    access, saved = rig.farm.config().store.access, tmp_path / "backup"
    trace = (await submit(rig, a_trace(0), "first")).trace
    await remove_while_stopped(rig, trace)
    await find_lost_blobs(access, give_up=True)
    await back_up(access, saved)
    await submit(rig, a_trace(0), "again")
    await restore(access, saved, may_replace=True)
    await rig.whole(*STORES)
    await remove_while_stopped(rig, trace)
    assert await find_lost_blobs(access) == [trace]


async def test_a_blob_stays_given_up_while_the_farm_has_only_a_damaged_copy(
    rig: Rig, tmp_path: Path
) -> None:
    """An old disk has brought that copy back."""
    access, saved = rig.farm.config().store.access, tmp_path / "backup"
    trace = (await submit(rig, a_trace(0), "first")).trace
    damaged = Path(f"{copies_of(rig, trace)[0]}.damaged")
    await remove_while_stopped(rig, trace)
    await find_lost_blobs(access, give_up=True)
    await back_up(access, saved)
    damaged.write_bytes(b"rubbish")
    await restore(access, saved, may_replace=True)
    assert not (await back_up(access, tmp_path / "next")).damaged
    damaged.unlink()
    assert await find_lost_blobs(access) == []


async def test_a_backup_is_made_after_a_power_cut_from_which_a_store_does_not_return(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async with running_stores(tmp_path / "farm", voter_count=6) as six:
        trace = (await submit(six, a_trace(0), "key")).trace
        await six.kill(*six.stores)
        six.start(*STORES)
        await six.wait_for(lambda report: report.is_confirmed and report.takes_blobs, *STORES)
        monkeypatch.setattr("winnow.farm.operate.backup.PATIENCE_S", 8)
        transfer = await back_up(six.farm.config().store.access, tmp_path / "saved")
    assert not (transfer.missing or transfer.is_fully_listed)
    assert (tmp_path / "saved" / "blobs" / trace[:2] / trace).read_bytes() == a_trace(0)


async def test_a_restore_names_what_is_missing_from_an_archive_that_only_the_farm_has(
    rig: Rig, tmp_path: Path
) -> None:
    await fill_as_saved(rig)
    access = rig.farm.config().store.access
    missing = (await back_up(access, tmp_path / "saved")).missing
    assert (await restore(access, tmp_path / "saved" / "ledger.sqlite", True)).missing == missing


async def test_an_object_in_a_bucket_is_lost_from_a_failed_check_until_it_is_saved_again(
    tmp_path: Path,
) -> None:
    with contextlib.closing(S3Server(tmp_path / "s3")) as server:
        await server.start()
        farm = Rig(tmp_path / "farm").farm
        (config := farm.config()).use_bucket(server.bucket)
        config.save(farm.config_folder)
        async with running_stores(farm.folder) as rig, rig.client("reader") as storage:
            trace = (await submit(rig, a_trace(0), "key")).trace
            damaged = first_line(manifest_of(a_trace(0))) + a_trace(0)[::-1]
            bucket = BlobBucket(server.bucket, farm_id := config.store.access.farm_id)
            await bucket._store.put_async(f"{trace}.0.farm-{farm_id}", damaged)
            with pytest.raises(DamagedError):
                await storage.blobs.get(trace)
            assert await find_lost_blobs(config.store.access) == [trace]
            await storage.blobs.put(a_trace(0))
            assert await find_lost_blobs(config.store.access) == []


async def test_the_files_that_only_a_slim_log_names_are_missed_too(
    rig: Rig, tmp_path: Path
) -> None:
    """One job's history is still in the ledger, and the other's has been archived."""
    access, parts = rig.farm.config().store.access, {"open": "a" * 64, "ended": "b" * 64}
    async with rig.client() as storage:
        for job, part in parts.items():
            log = slim.MAGIC + bytes.fromhex(part) + bytes(4)
            entry = msgspec.msgpack.encode(
                (0.0, Logged(1, await patiently(partial(storage.blobs.put, log))))
            )
            if job == "ended":
                packed = zstandard.compress(msgspec.msgpack.encode([entry]))
                entry = msgspec.msgpack.encode((0.0, Archived(await storage.blobs.put(packed))))
            record = msgspec.json.encode({"job": job, "replaying": {"times": 1}})
            for name, written in ((f"search.{job}", entry), (f"job.{job}", record)):
                await patiently(partial(storage.ledger.append, name, [written], EMPTY, name))
    assert await find_lost_blobs(access) == [*parts.values()]
    assert (await back_up(access, tmp_path / "saved")).missing == [*parts.values()]
    assert (await restore(access, tmp_path / "saved", True)).missing == [*parts.values()]

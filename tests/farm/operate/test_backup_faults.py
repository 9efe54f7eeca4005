"""A backup that says it is done must be one, and must not harm the backup before it.

The stores are real. Traces are submitted through a coordinator's frontend in the test's process.
"""

import asyncio
import contextlib
import random
import shutil
import sqlite3
import subprocess
import time
from collections.abc import AsyncIterator, Iterator
from functools import partial
from pathlib import Path
from typing import Any
from unittest.mock import patch

import msgspec
import pytest

from bench.farm.rig import local_farm, wait_until
from bench.farm.standin import TARGET, TOPOLOGY, Planted, standin_trace
from bench.storage.rig import STORES, Rig, patiently, running_stores, until
from tests.farm.operate.test_backup import WINNOW, jobs_of
from tests.minimize.planted import Bug
from winnow.farm.config import Access, StoreAddress, Token
from winnow.farm.intake.desk import Frontend
from winnow.farm.intake.shapes import NightRequest
from winnow.farm.model.jobs import Receipt
from winnow.farm.operate import backup, credentials
from winnow.farm.operate.backup import back_up, restore
from winnow.farm.operate.lost_blobs import find_lost_blobs
from winnow.farm.records import roster
from winnow.farm.records.catalog import Catalog, append_settled
from winnow.farm.records.roster import Roster
from winnow.farm.records.tokens import TokenBook
from winnow.farm.records.trace_registry import Deleted
from winnow.farm.storage.access import calls
from winnow.farm.storage.access.calls import Write
from winnow.farm.storage.access.interface import EMPTY, UnavailableError
from winnow.farm.storage.access.restores import draw_base
from winnow.farm.storage.blobs import client
from winnow.farm.storage.blobs.client import StoredBlobs
from winnow.farm.storage.blobs.remote import Listing, by_preference
from winnow.farm.storage.ledger import copy, epochs
from winnow.farm.storage.machines.keys import REVOKED_LOG
from winnow.trace.errors import BadInputError
from winnow.trace.hashing import Manifest, blob_id, manifest_of

pytestmark = pytest.mark.anyio


@pytest.fixture
async def rig(tmp_path: Path) -> AsyncIterator[Rig]:
    async with running_stores(tmp_path / "farm") as running:
        yield running


@pytest.fixture
async def six(tmp_path: Path) -> AsyncIterator[Rig]:
    async with running_stores(tmp_path / "farm", voter_count=6) as running:
        yield running


async def winnow(rig: Rig, *arguments: object, status: int = 0) -> str:
    command = [WINNOW, *map(str, arguments), "--dir", str(rig.farm.folder)]
    done = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    assert done.returncode == status, done.stdout + done.stderr
    return done.stdout + done.stderr


def a_trace(number: int) -> bytes:
    filler = random.Random(number).randbytes(5_000)
    return standin_trace(Planted(Bug(5, ()), 1.0), "look", f"run{number}", filler)


async def submit(rig: Rig, data: bytes, key: str, minimize: bool = True) -> Receipt:
    async with rig.client() as storage:
        frontend = Frontend(storage, Catalog(storage.ledger))
        return await patiently(lambda: frontend.submit(data, key, minimize, "alice"))


async def lose_every_disk(rig: Rig) -> None:
    await rig.kill(*STORES)
    rig.wipe(*STORES)
    await rig.up()


def holders(rig: Rig, trace: str) -> set[str]:
    return {path.parents[2].name for path in copies_of(rig, trace)}


def copies_of(rig: Rig, trace: str) -> list[Path]:
    return [*rig.farm.folder.glob(f"nodes/*/blobs/*/{trace}.*[0-9]")]


async def expire(rig: Rig, trace: str) -> set[int]:
    """Has the retention delete a trace, and gives the generations that have tombstones."""
    async with rig.client() as storage:
        registry = Frontend(storage, Catalog(storage.ledger)).registry
        await patiently(lambda: registry.sweep(time.time() + 60))
        assert isinstance((await patiently(partial(registry.latest_mark, trace)))[0], Deleted)
    tombstones = rig.farm.folder.glob(f"nodes/*/blobs/*/{trace}.*.deleted")
    return {int(path.name.split(".")[1]) for path in tombstones}


async def read_after_deletions(rig: Rig, trace: str, generations: set[int]) -> bytes:
    """These deletions arrive late, or are the tombstones of an old disk whose clock was fast."""
    async with rig.client("reader") as storage:
        for generation in generations:
            await patiently(partial(storage.blobs.delete, trace, generation))
        assert holders(rig, trace)
        return await patiently(lambda: storage.blobs.get(trace))


@contextlib.contextmanager
def small_disk(folder: Path, size_bytes: int) -> Iterator[None]:
    folder.mkdir()
    mount = ["mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "tmpfs", str(folder)]
    if subprocess.run(mount, capture_output=True).returncode:
        pytest.skip("it needs the right to mount a small file system")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", str(folder)], check=True)


async def test_a_backup_of_an_empty_farm_does_not_destroy_the_backup_that_was_to_refill_it(
    rig: Rig, tmp_path: Path
) -> None:
    """All five disks are lost and replaced. The nightly backup runs before the restore does."""
    saved = tmp_path / "saved"
    for number in range(5):
        await submit(rig, a_trace(number), f"key{number}")
    await winnow(rig, "backup", saved)
    before = (saved / "ledger.sqlite").read_bytes()
    await lose_every_disk(rig)

    assert "writes that this farm lacks" in await winnow(rig, "backup", saved, status=2)
    assert (saved / "ledger.sqlite").read_bytes() == before
    await winnow(rig, "restore", saved, "--keep-secrets")
    await winnow(rig, "backup", saved)


async def test_a_backup_to_a_nearly_full_disk_leaves_a_ledger_that_can_be_restored(
    rig: Rig, tmp_path: Path
) -> None:
    """The disk has room for one more copy of the ledger and not for two, and then for none."""
    await submit(rig, a_trace(0), "key")
    async with rig.client() as storage:
        for number in range(20):
            entries = [random.Random(number).randbytes(100_000)]
            log = f"search.job{number}"
            await patiently(partial(storage.ledger.append, log, entries, EMPTY, log))
    disk, saved = tmp_path / "disk", tmp_path / "disk" / "saved"
    with small_disk(disk, 16 * 2**20):
        await winnow(rig, "backup", saved)
        before = (saved / "ledger.sqlite").read_bytes()
        (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - len(before) * 3 // 2))
        await winnow(rig, "backup", saved)
        await winnow(rig, "restore", saved, "--replace")

        before = (saved / "ledger.sqlite").read_bytes()
        (disk / "more").write_bytes(bytes(shutil.disk_usage(disk).free - len(before) // 2))
        assert "it needs room" in await winnow(rig, "backup", saved, status=2)
        assert (saved / "ledger.sqlite").read_bytes() == before
        await winnow(rig, "restore", saved, "--replace")


async def test_only_a_ledger_that_follows_from_the_saved_one_replaces_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each write supersedes the one before, so a later ledger has none of an earlier one's rows."""
    monkeypatch.setattr(copy, "COMPACTION_LAG", 1)

    async def ledger(farm: str, writes: int) -> Path:
        with contextlib.closing(copy.Copy(tmp_path / f"{farm}{writes}.sqlite")) as made:
            await made.open()
            made.apply([[Write("log", at, farm, (b"",), 1, EMPTY) for at in range(writes)]])
            made.apply([[Write("name", EMPTY, farm, (b"",), 1)]] if farm == "other" else [])
        return made.path

    saved = await ledger("own", 5)
    assert backup._may_replace(await ledger("own", 20), saved)
    with pytest.raises(BadInputError):
        backup._may_replace(await ledger("own", 4), saved)
    with pytest.raises(BadInputError):
        backup._may_replace(await ledger("own", 30), await ledger("other", 5))
    saved.write_bytes(saved.read_bytes()[:5000])
    assert not backup._may_replace(await ledger("own", 0), saved)


async def test_a_restore_names_the_traces_that_its_backup_lacks(rig: Rig, tmp_path: Path) -> None:
    """The backup's folder was copied to another place, and that copy was cut short."""
    saved = tmp_path / "saved"
    kept, *missing = [(await submit(rig, a_trace(at), f"key{at}")).trace for at in range(4)]
    await winnow(rig, "backup", saved)
    for trace in missing:
        (saved / "blobs" / trace[:2] / trace).unlink()
    await lose_every_disk(rig)

    said = await winnow(rig, "restore", saved, "--keep-secrets", status=3)
    assert all(trace in said for trace in missing)
    assert kept not in said


async def test_a_backup_names_an_acknowledged_trace_of_which_no_store_has_a_copy(
    rig: Rig, tmp_path: Path
) -> None:
    lost, kept = [(await submit(rig, a_trace(at), f"key{at}")).trace for at in range(2)]
    await rig.kill(*STORES)
    for path in rig.farm.folder.glob(f"nodes/*/blobs/*/{lost}*"):
        path.unlink()
    await rig.up()

    assert lost in await winnow(rig, "backup", tmp_path / "saved", status=3)
    assert (tmp_path / "saved" / "blobs" / kept[:2] / kept).exists()


async def test_a_backup_is_not_called_complete_while_silent_stores_have_the_only_copies(
    six: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """One disk is wiped under its running store, and two other stores do not answer.

    That is one bad disk. Nothing is lost, but the trace cannot be had just now.
    """
    trace = (await submit(six, a_trace(0), "key")).trace
    await six.whole(*six.stores)
    await until(lambda: len(holders(six, trace)) == 3)
    wiped, *silent = sorted(holders(six, trace))
    await six.kill(*silent)
    shutil.rmtree(six.farm.folder_of(wiped) / "blobs")
    async with six.client() as storage:
        await patiently(lambda: storage.ledger.read("job.*"))

    monkeypatch.setattr(backup, "PATIENCE_S", 5)
    with contextlib.suppress(UnavailableError):
        transfer = await back_up(six.farm.config().coordinator.access, tmp_path / "saved")
        assert transfer.missing == [trace]


async def test_a_restored_trace_is_not_deleted_by_the_tombstone_of_its_earlier_life(
    rig: Rig, tmp_path: Path
) -> None:
    """A retention deleted the trace while a store was rebooting, and it was submitted again.

    Later three disks are lost, which is what backups are for.
    """
    data, saved = a_trace(0), tmp_path / "saved"
    homes = by_preference(STORES, blob_id(data))[:3]
    await submit(rig, data, "first", minimize=False)
    await rig.kill(homes[0])
    async with rig.client() as storage:
        registry = Frontend(storage, Catalog(storage.ledger)).registry
        await patiently(lambda: registry.sweep(time.time() + 60))
    await rig.up()
    trace = (await submit(rig, data, "second")).trace
    await until(lambda: holders(rig, trace) == {*homes})
    await winnow(rig, "backup", saved)

    await rig.kill(*homes)
    rig.wipe(*homes)
    rig.start(*homes)
    await rig.wait_for(lambda report: report.takes_blobs and report.head is not None, *STORES)
    await winnow(rig, "restore", saved, "--replace")
    await rig.whole(*STORES)

    assert [*rig.farm.folder.glob(f"nodes/*/blobs/*/{trace}.0.deleted")]
    await until(lambda: not [*rig.farm.folder.glob(f"nodes/*/blobs/*/{trace}.0")])
    async with rig.client("reader") as storage:
        assert await patiently(lambda: storage.blobs.get(trace)) == data


async def test_the_retention_frees_a_trace_that_a_restore_saved_past_its_tombstone(
    rig: Rig, tmp_path: Path
) -> None:
    async def sweep() -> None:
        async with rig.client() as storage:
            registry = Frontend(storage, Catalog(storage.ledger)).registry
            await patiently(lambda: registry.sweep(time.time() + 60))

    trace = (await submit(rig, a_trace(0), "key", minimize=False)).trace
    await winnow(rig, "backup", tmp_path / "saved")
    await sweep()
    await winnow(rig, "restore", tmp_path / "saved", "--replace")
    await rig.whole(*STORES)
    assert holders(rig, trace)
    await sweep()
    await until(lambda: not holders(rig, trace), 60)


async def test_a_farm_that_has_only_listed_its_workers_is_unused(rig: Rig, tmp_path: Path) -> None:
    saved, access = tmp_path / "saved", rig.farm.config().coordinator.access
    await back_up(access, saved)

    async def list_a_worker() -> None:
        async with rig.client() as storage:
            version = (await patiently(partial(storage.ledger.read, roster.LOG))).version
            await patiently(partial(append_settled, storage.ledger, roster.LOG, b"{}", version))

    await list_a_worker()
    await restore(access, saved, may_replace=False)
    await submit(rig, a_trace(0), "key")
    await list_a_worker()
    with pytest.raises(BadInputError, match="--replace"):
        await restore(access, saved, may_replace=False)


async def test_a_job_that_comes_after_the_last_check_still_stops_a_restore(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    access, decree, receipts = rig.farm.config().store.access, epochs.decree, list[Receipt]()
    await back_up(access, tmp_path / "saved")

    async def decree_after_a_submission(*arguments: Any) -> epochs.EpochStarted:
        receipts.append(await submit(rig, a_trace(0), "key"))
        return await decree(*arguments)

    monkeypatch.setattr(epochs, "decree", decree_after_a_submission)
    with pytest.raises(BadInputError, match="add --replace"):
        await restore(access, tmp_path / "saved", may_replace=False)
    async with rig.client() as storage:
        assert (await patiently(partial(storage.ledger.read, f"job.{receipts[0].job}"))).appends


async def test_a_backup_passes_over_a_store_that_takes_part_and_is_behind(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The first store that is asked gives the copy that it had before the last submission."""
    access, snapshot = rig.farm.config().store.access, calls.Caller.snapshot
    await submit(rig, a_trace(0), "first")
    async with contextlib.aclosing(calls.Caller(access)) as caller:
        leader = caller.members.named(await rig.leader())
        stale = [frame async for frame in caller.snapshot(leader, EMPTY)]
    await submit(rig, a_trace(1), "second")
    version = max(each.head.version for each in (await rig.reports()).values() if each.head)
    asked: list[StoreAddress] = []

    async def lagging(caller: calls.Caller, store: StoreAddress, at: int) -> AsyncIterator[bytes]:
        asked.append(store)
        frames = stale if store == asked[0] else [it async for it in snapshot(caller, store, at)]
        for frame in frames:
            yield frame

    monkeypatch.setattr(calls.Caller, "snapshot", lagging)
    assert (await back_up(access, tmp_path / "saved")).version >= version


async def test_a_restore_does_not_take_a_farm_that_does_not_show_its_ledger_for_unused(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    saved, access = tmp_path / "saved", rig.farm.config().coordinator.access
    await back_up(access, saved)
    await submit(rig, a_trace(0), "key")
    monkeypatch.setattr(backup, "PATIENCE_S", 0.0)
    report = calls.Caller.report

    async def while_it_checks(caller: calls.Caller, store: StoreAddress) -> calls.Report | None:
        return (own := await report(caller, store)) and msgspec.structs.replace(own, head=None)

    with monkeypatch.context() as patches, pytest.raises(UnavailableError, match="--replace"):
        patches.setattr(calls.Caller, "report", while_it_checks)
        await restore(access, saved, may_replace=False)
    monkeypatch.setattr(calls, "PROTOCOL", calls.PROTOCOL + 1)
    for may_replace in (False, True):
        with pytest.raises(UnavailableError, match="every node must stop"):
            await restore(access, saved, may_replace)
    assert not [*rig.farm.folder.glob("nodes/*/ledger/set-aside-*")]


async def test_a_restore_does_not_bring_back_what_the_retention_had_deleted(
    rig: Rig, tmp_path: Path
) -> None:
    """The folder keeps every trace that it ever got, which may be more than any farm can hold."""
    saved = tmp_path / "saved"
    old = (await submit(rig, a_trace(0), "old", minimize=False)).trace
    needed = (await submit(rig, a_trace(1), "needed")).trace
    access = rig.farm.config().coordinator.access
    await back_up(access, saved)
    async with rig.client() as storage:
        registry = Frontend(storage, Catalog(storage.ledger)).registry
        await patiently(lambda: registry.sweep(time.time() + 60))
    await back_up(access, saved)
    await lose_every_disk(rig)

    assert not (await restore(access, saved, may_replace=False, keeps_secrets=True)).missing
    assert holders(rig, needed) and not holders(rig, old)
    assert (saved / "blobs" / old[:2] / old).exists()


async def test_a_restore_puts_back_what_the_farm_deletes_until_it_is_replaced(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The farm's retention still goes by the ledger that is about to be replaced."""
    saved, access, decree = tmp_path / "saved", rig.farm.config().coordinator.access, epochs.decree
    receipt = await submit(rig, a_trace(0), "key")
    await back_up(access, saved)
    deleted: set[int] = set()

    async def sweep_first(access: Access, ledger: copy.Copy) -> epochs.EpochStarted:
        async with rig.client() as storage:
            frontend = Frontend(storage, Catalog(storage.ledger))
            await patiently(lambda: frontend.cancel(str(receipt.job), "alice"))
        deleted.update(await expire(rig, receipt.trace))
        return await decree(access, ledger)

    monkeypatch.setattr(epochs, "decree", sweep_first)
    assert not (await restore(access, saved, may_replace=True)).missing
    async with rig.client("reader") as storage:
        assert await patiently(lambda: storage.blobs.get(receipt.trace)) == a_trace(0)
    assert await read_after_deletions(rig, receipt.trace, deleted) == a_trace(0)


async def test_a_backup_gets_through_with_one_store_down_though_a_blob_is_deleted_meanwhile(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A night deletes the counts of each shift within seconds of their saving, all night long."""
    stream = StoredBlobs.stream
    trace = (await submit(rig, a_trace(0), "key")).trace
    async with rig.client() as storage:
        lesson = await patiently(lambda: storage.blobs.put(b"a lesson"))
        await rig.whole(*STORES)
        await rig.kill("store5")

        async def stream_late(self: StoredBlobs, wanted: str) -> AsyncIterator[bytes]:
            if wanted == lesson:
                await storage.blobs.delete(lesson)
            async for chunk in stream(self, wanted):
                yield chunk

        monkeypatch.setattr(StoredBlobs, "stream", stream_late)
        transfer = await back_up(rig.farm.config().coordinator.access, tmp_path / "saved")
    assert not transfer.missing
    assert (tmp_path / "saved" / "blobs" / trace[:2] / trace).exists()


def test_a_night_that_was_backed_up_as_it_ran_is_restored_with_the_runs_that_it_had_made(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The night saves its book twice while the backup is between the ledger and the blobs."""
    saved, stream = tmp_path / "saved", StoredBlobs.stream
    with local_farm(workers=0, coordinators=1) as rig, rig.standins(3):
        job = rig.client.start_night(NightRequest(TARGET, {"only": TOPOLOGY}, 3600, seed=1)).job

        def books() -> set[str | None]:
            night = rig.client.status(job).night
            assert night is not None
            return {night.book, night.earlier_book}

        wait_until(lambda: rig.client.night(job).coverage.runs, 120)
        runs_before = rig.client.night(job).coverage.runs
        books_then: set[str | None] = set()

        def is_kept(book: str | None) -> bool:
            return bool([*rig.farm.folder.glob(f"nodes/*/blobs/*/{book}.0")])

        async def stream_late(self: StoredBlobs, wanted: str) -> AsyncIterator[bytes]:
            if not books_then:
                books_then.update(books())
                wait_until(lambda: not any(map(is_kept, books_then)), 300)
            async for chunk in stream(self, wanted):
                yield chunk

        with monkeypatch.context() as slow:
            slow.setattr(StoredBlobs, "stream", stream_late)
            assert not asyncio.run(back_up(rig.farm.config().coordinator.access, saved)).missing

    with local_farm(workers=0, coordinators=1) as rig:
        access = rig.farm.config().coordinator.access
        assert not asyncio.run(restore(access, saved, may_replace=True)).missing
        wait_until(lambda: job in jobs_of(rig), 120)
        assert rig.client.night(job).coverage.runs >= runs_before


@pytest.mark.parametrize(("empty", "unknown"), [(3, "store1"), (4, "store5")])
async def test_a_farm_is_not_taken_for_unused_while_the_stores_with_its_jobs_are_away(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, empty: int, unknown: str
) -> None:
    def is_ready(report: calls.Report) -> bool:
        return bool(report.head) or empty < access.quorum  # so few do not open their ledgers

    access, saved = rig.farm.config().store.access, tmp_path / "saved"
    await back_up(access, saved)
    await submit(rig, a_trace(0), "key")
    await rig.kill(*STORES)
    rig.wipe(*STORES[:empty])
    rig.start(*STORES[:empty])
    async with contextlib.aclosing(calls.Caller(access)) as caller, asyncio.timeout(60):
        while sum(map(is_ready, (await caller.reports(access.voters)).values())) < empty:
            await asyncio.sleep(0.2)
    monkeypatch.setattr(backup, "PATIENCE_S", 2.0)
    with pytest.raises(UnavailableError, match=f"{unknown} does not show"):
        await restore(access, saved, may_replace=False)


async def test_a_restore_from_a_killed_stores_own_file_has_its_last_writes(
    rig: Rig, tmp_path: Path
) -> None:
    await submit(rig, a_trace(0), "key")
    saved = tmp_path / "saved"
    version = (await back_up(rig.farm.config().store.access, saved)).version
    ledgers = [rig.farm.folder / "nodes" / name / "ledger" for name in STORES]
    await rig.kill(*STORES)
    kept = [shutil.copytree(each, tmp_path / each.parent.name) for each in ledgers]
    files = [next(each.glob("farm-*.sqlite")) for each in kept]
    drafts = [tmp_path / f"draft{number}" for number in range(len(files))]
    assert max(head.version for head in map(backup.copy_ledger, files, drafts)) == version


async def test_a_backup_is_not_put_beside_the_journal_of_another_ledger(
    rig: Rig, tmp_path: Path
) -> None:
    """A restore would apply that journal to it, and so go back to an earlier state."""
    saved, access = tmp_path / "saved", rig.farm.config().store.access
    await back_up(access, saved)
    (saved / "ledger.sqlite-wal").write_bytes(b"")
    await back_up(access, saved)
    (saved / "ledger.sqlite-wal").write_bytes(b"the journal of a store's own file")
    with pytest.raises(BadInputError, match="another folder"):
        await back_up(access, saved)


async def test_a_restored_trace_is_out_of_reach_of_a_tombstone_on_a_disk_that_returns(
    rig: Rig, tmp_path: Path
) -> None:
    """The trace may have been deleted after the backup, at a date that a wrong clock gave."""
    saved, access = tmp_path / "saved", rig.farm.config().store.access
    trace = (await submit(rig, a_trace(0), "key", minimize=False)).trace
    await back_up(access, saved)
    await lose_every_disk(rig)
    await restore(access, saved, may_replace=False, keeps_secrets=True)
    async with rig.client() as storage:
        await patiently(lambda: storage.blobs.delete(trace, 0))
        assert await patiently(lambda: storage.blobs.get(trace)) == a_trace(0)
        registry = Frontend(storage, Catalog(storage.ledger)).registry
        await patiently(lambda: registry.sweep(time.time() + 60))
    await until(lambda: not holders(rig, trace))


@pytest.mark.parametrize("second", ["first", "later"])
async def test_no_old_tombstone_reaches_a_trace_on_a_farm_that_is_restored_twice(
    rig: Rig, tmp_path: Path, second: str
) -> None:
    """The second restore is of the same backup, or of one that knows of the first restore."""
    access = rig.farm.config().store.access
    trace = (await submit(rig, a_trace(0), "key", minimize=False)).trace
    await back_up(access, tmp_path / "first")
    await lose_every_disk(rig)
    await restore(access, tmp_path / "first", may_replace=False, keeps_secrets=True)
    await back_up(access, tmp_path / "later")
    deleted = await expire(rig, trace)
    await until(lambda: not holders(rig, trace))
    await lose_every_disk(rig)
    await restore(access, tmp_path / second, may_replace=False, keeps_secrets=True)
    assert await read_after_deletions(rig, trace, deleted) == a_trace(0)


async def test_no_old_tombstone_reaches_a_trace_that_is_submitted_again_after_a_restore(
    rig: Rig, tmp_path: Path
) -> None:
    """The backup is older than the trace, so the restored ledger knows nothing of its deletion."""
    saved, access = tmp_path / "saved", rig.farm.config().store.access
    await back_up(access, saved)
    trace = (await submit(rig, a_trace(0), "key", minimize=False)).trace
    deleted = await expire(rig, trace)
    await lose_every_disk(rig)
    await restore(access, saved, may_replace=False, keeps_secrets=True)
    await submit(rig, a_trace(0), "key", minimize=False)
    assert await read_after_deletions(rig, trace, deleted) == a_trace(0)
    await expire(rig, trace)
    await until(lambda: not holders(rig, trace))


async def test_a_restore_does_not_leave_the_farm_with_each_trace_twice(
    rig: Rig, tmp_path: Path
) -> None:
    saved, access = tmp_path / "saved", rig.farm.config().store.access
    trace = (await submit(rig, a_trace(0), "key")).trace
    await back_up(access, saved)
    before = {path.name for path in copies_of(rig, trace)}
    await restore(access, saved, may_replace=True)
    await until(lambda: not before & {path.name for path in copies_of(rig, trace)})
    assert await read_after_deletions(rig, trace, set()) == a_trace(0)


async def test_a_restore_keeps_the_farms_copies_if_the_backups_file_changes_as_it_is_read(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its medium is failing, or somebody is copying over it."""
    saved, access = tmp_path / "saved", rig.farm.config().store.access
    trace = (await submit(rig, a_trace(0), "key", minimize=False)).trace
    await back_up(access, saved)
    before = copies_of(rig, trace)

    def spoil_afterwards(path: Path) -> Manifest:
        manifest = manifest_of(path)
        path.write_bytes(bytes(manifest.size_bytes))
        return manifest

    for reader in (backup, client):
        monkeypatch.setattr(reader, "manifest_of", spoil_afterwards)
    transfer = await restore(access, saved, may_replace=True)
    assert await read_after_deletions(rig, trace, set()) == a_trace(0)
    assert transfer.damaged == [trace]
    assert {path.name for path in copies_of(rig, trace)} == {path.name for path in before}


async def test_the_stores_are_not_whole_if_a_trace_vanished_while_they_were_stopped(
    rig: Rig,
) -> None:
    """No store has any record of its copies then, but the ledger names the trace."""
    expired = (await submit(rig, a_trace(0), "expired", minimize=False)).trace
    await expire(rig, expired)
    await until(lambda: not holders(rig, expired))
    kept, lost = [(await submit(rig, a_trace(each), f"key{each}")).trace for each in (1, 2)]
    await rig.kill(*STORES)
    copies = copies_of(rig, lost)
    for path in (*copies, *rig.farm.folder.glob("nodes/*/blobs/*/*.deleted")):
        path.unlink()
    await rig.up()
    await rig.whole(*STORES)
    said = await winnow(rig, "stores", "--wait", 60, status=3)
    assert f"LOST: no store has blob {lost}" in said
    assert kept not in said
    assert expired not in said
    # It says how to give the trace up, or else no rolling upgrade could ever be made again.
    assert "--give-up" in said
    assert lost in await winnow(rig, "stores", "--wait", 60, "--give-up")
    await winnow(rig, "stores", "--wait", 60)


async def test_a_trace_that_the_retention_deletes_meanwhile_is_not_called_lost(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A bucket keeps no tombstones, so these are hidden."""
    trace = (await submit(rig, a_trace(0), "key", minimize=False)).trace

    async def sweep_first(blobs: StoredBlobs, prefix: str) -> Listing:
        monkeypatch.undo()
        await expire(rig, trace)
        await until(lambda: not holders(rig, trace))
        return Listing()

    monkeypatch.setattr(StoredBlobs, "listing", sweep_first)
    assert await find_lost_blobs(rig.farm.config().store.access) == []
    assert not holders(rig, trace)


async def test_the_retention_frees_later_generations_and_earlier_bases_but_no_unknown_base(
    rig: Rig, tmp_path: Path
) -> None:
    """The second restore has only a ledger, so the trace stays under the base of the first."""
    saved, access = tmp_path / "saved", rig.farm.config().store.access
    trace = (await submit(rig, a_trace(0), "key", minimize=False)).trace
    for source in (saved, saved / "ledger.sqlite"):
        await back_up(access, saved)
        await restore(access, source, may_replace=True)
        await rig.whole(*STORES)
    of_a_restore_under_way = draw_base()
    async with rig.client() as storage:
        past_a_tombstone = (await patiently(storage.bases))[-1] + 2
        for generation in (past_a_tombstone, of_a_restore_under_way):
            await patiently(partial(storage.blobs.put, a_trace(0), generation))
    await expire(rig, trace)
    left = {f".{of_a_restore_under_way}"}
    await until(lambda: {path.suffix for path in copies_of(rig, trace)} == left)


async def test_a_restored_ledger_does_not_take_a_fresh_trace_for_an_old_one(
    rig: Rig, tmp_path: Path
) -> None:
    """The trace was submitted again, and the backup knows only of the first time."""
    saved, access = tmp_path / "saved", rig.farm.config().store.access
    trace = (await submit(rig, a_trace(0), "first", minimize=False)).trace
    await back_up(access, saved)
    between_unix_s = time.time()
    await asyncio.sleep(1)  # a decree is dated in whole seconds
    await submit(rig, a_trace(0), "again", minimize=False)
    await restore(access, saved, may_replace=True)
    async with rig.client("sweeper") as storage:
        registry = Frontend(storage, Catalog(storage.ledger)).registry
        assert await patiently(lambda: registry.sweep(between_unix_s)) == 0
        assert await patiently(lambda: storage.blobs.get(trace)) == a_trace(0)
    await expire(rig, trace)


async def test_a_ledger_that_lost_its_last_writes_takes_no_fresh_trace_for_an_old_one(
    rig: Rig,
) -> None:
    """The trace was submitted again, and only four disks that are then lost know of that."""
    trace = (await submit(rig, a_trace(0), "first", minimize=False)).trace
    await rig.whole(*STORES)
    await rig.kill("store5")
    between_unix_s = time.time()
    await asyncio.sleep(1)  # a decree is dated in whole seconds
    await submit(rig, a_trace(0), "again", minimize=False)
    await rig.kill(*STORES[:4])
    for name in STORES[:4]:
        shutil.rmtree(rig.farm.folder_of(name) / "ledger")
    rig.start(*STORES)
    await rig.wait_for(lambda report: "waiting for an operator" in report.detail, *STORES)
    await winnow(rig, "stores", "--go-on")
    await rig.whole(*STORES)
    async with rig.client("sweeper") as storage:
        registry = Frontend(storage, Catalog(storage.ledger)).registry
        assert await patiently(lambda: registry.sweep(between_unix_s)) == 0
        assert await patiently(lambda: storage.blobs.get(trace)) == a_trace(0)
    await expire(rig, trace)


async def test_the_retention_frees_a_trace_after_a_restore_was_undone(
    rig: Rig, tmp_path: Path
) -> None:
    """The ledger that the restore has set aside knows nothing of the generations that it saved."""
    saved, access = tmp_path / "saved", rig.farm.config().store.access
    trace = (await submit(rig, a_trace(0), "key", minimize=False)).trace
    await back_up(access, saved)
    await submit(rig, a_trace(1), "later", minimize=False)
    await restore(access, saved, may_replace=True)
    await rig.whole(*STORES)
    set_aside = next(rig.farm.folder.glob("nodes/*/ledger/set-aside-*.sqlite"))
    await restore(access, set_aside, may_replace=True)
    await rig.whole(*STORES)
    assert await read_after_deletions(rig, trace, set()) == a_trace(0)
    await expire(rig, trace)
    await until(lambda: not holders(rig, trace))


@pytest.mark.parametrize("option", [("--wait", 1), ("--give-up",)])
async def test_an_operators_word_does_not_pass_over_another_option(
    rig: Rig, option: tuple[object, ...]
) -> None:
    """Its status 0 would say that all the stores are whole."""
    await rig.kill("store4", "store5")
    assert "--go-on" in await winnow(rig, "stores", "--go-on", *option, status=2)


@pytest.mark.parametrize("has_quorum", [True, False])
async def test_a_machine_that_was_revoked_after_the_backup_stays_revoked(
    rig: Rig, tmp_path: Path, has_quorum: bool
) -> None:
    saved, access = tmp_path / "saved", rig.farm.config().store.access
    async with rig.client() as storage:
        await patiently(partial(Roster(storage.ledger).revoke, "w1-aaaaaa"))
        await back_up(access, saved)
        await patiently(partial(Roster(storage.ledger).revoke, "w1-bbbbbb"))
    if not has_quorum:
        await rig.kill(*STORES)
        rig.start(*STORES[:4])
        await rig.wait_for(lambda report: "waiting for store5" in report.detail, *STORES[:4])
    await restore(access, saved, may_replace=True)
    async with rig.client("later") as storage:
        page = await patiently(partial(storage.ledger.read, REVOKED_LOG))
    assert list(page.entries) == [b"w1-aaaaaa", b"w1-bbbbbb"]


@pytest.mark.parametrize("is_the_same_farm", [True, False])
async def test_a_backup_that_does_not_name_its_farm_needs_new_secrets_only_on_that_farm(
    rig: Rig, tmp_path: Path, is_the_same_farm: bool
) -> None:
    saved, access = tmp_path / "saved", rig.farm.config().store.access
    await submit(rig, a_trace(0), "key")
    await back_up(access, saved)
    (saved / "secrets.sha256").unlink()  # as in a backup of 984b4db8
    if is_the_same_farm:
        await lose_every_disk(rig)
        with pytest.raises(BadInputError, match="--rotate-secrets"):
            await restore(access, saved, may_replace=True)
    else:
        async with running_stores(tmp_path / "another") as another:
            assert not (await restore(another.farm.config().store.access, saved, False)).missing


async def test_secrets_that_were_rotated_before_the_ledger_was_lost_are_doubted_too(
    rig: Rig, tmp_path: Path
) -> None:
    saved, config = tmp_path / "saved", rig.farm.config()
    async with rig.client() as storage:
        await patiently(partial(Roster(storage.ledger).revoke, "w1-aaaaaa"))
        await back_up(config.store.access, saved)
    await rig.kill(*STORES)
    config.renew_secrets()
    config.save(rig.farm.config_folder)
    await lose_every_disk(rig)
    for _ in range(2):
        with pytest.raises(BadInputError, match="--rotate-secrets"):
            await restore(config.store.access, saved, may_replace=True)
    assert not (await restore(config.store.access, saved, True, keeps_secrets=True)).missing


@pytest.mark.parametrize("trouble", ["none", "no room for the farm's ledger", "every disk is lost"])
async def test_a_token_that_was_revoked_after_the_backup_stays_revoked(
    rig: Rig, tmp_path: Path, trouble: str
) -> None:
    saved, config = tmp_path / "saved", rig.farm.config()
    async with rig.client() as storage:
        book = TokenBook(storage.ledger, config.coordinator.tokens)
        await patiently(partial(book.make, Token("stolen", "submit", "its secret"), "admin"))
        await back_up(config.store.access, saved)
        await patiently(partial(book.revoke, "stolen", "admin"))
    if trouble == "every disk is lost":
        await lose_every_disk(rig)
        async with rig.client("anew") as storage:  # as coordinators write to a new ledger
            await patiently(partial(storage.ledger.append, "roster", [b"{}"], EMPTY, "anew"))
        with pytest.raises(BadInputError, match="--rotate-secrets"):
            await restore(config.store.access, saved, may_replace=True)
        await rig.kill(*STORES)
        config.renew_secrets()
        config.save(rig.farm.config_folder)
        await rig.up()
    elif trouble != "none":
        is_full = sqlite3.OperationalError("database or disk is full")
        with (
            patch.object(credentials, "send", side_effect=is_full),
            pytest.raises(BadInputError, match="disk is full"),
        ):
            await restore(config.store.access, saved, may_replace=True)
    await restore(config.store.access, saved, may_replace=True)
    async with rig.client("later") as storage:
        book = TokenBook(storage.ledger, config.coordinator.tokens)
        await patiently(book.refresh)
    assert book.by_secret("its secret") is None
    assert book.by_secret(config.token("admin")) is not None


async def test_an_operator_who_took_over_after_the_backup_is_not_locked_out_by_a_restore(
    rig: Rig, tmp_path: Path
) -> None:
    saved, config = tmp_path / "saved", rig.farm.config()
    await submit(rig, a_trace(0), "key")
    await back_up(config.store.access, saved)
    async with rig.client() as storage:
        book = TokenBook(storage.ledger, config.coordinator.tokens)
        for old, new in [("admin", "alice"), ("alice", "bob")]:
            await patiently(partial(book.make, Token(new, "admin", f"{new}'s secret"), old))
            await patiently(partial(book.revoke, old, new, key="once"))
    for number in range(2):
        await restore(config.store.access, saved, may_replace=True)
        async with rig.client(f"later{number}") as storage:
            book = TokenBook(storage.ledger, config.coordinator.tokens)
            await patiently(book.refresh)
        assert [each.name for each in book.holders() if each.is_operator] == ["bob"]


async def test_a_restore_does_not_make_do_with_the_revocations_of_a_store_that_lags(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    saved, access = tmp_path / "saved", rig.farm.config().store.access
    await submit(rig, a_trace(0), "key")
    await back_up(access, saved)
    earlier = (await rig.whole(*STORES))["store5"]
    await submit(rig, a_trace(1), "later")
    reports, snapshot = calls.Caller.reports, calls.Caller.snapshot

    async def with_a_laggard(*arguments: Any) -> dict[str, calls.Report]:
        return await reports(*arguments) | {"store5": earlier}

    def only_the_shorter_fits(caller: calls.Caller, store: StoreAddress, *others: Any) -> Any:
        if store.name != "store5":
            raise UnavailableError("the longer ledger does not get through")
        return snapshot(caller, store, *others)

    monkeypatch.setattr(calls.Caller, "reports", with_a_laggard)
    monkeypatch.setattr(calls.Caller, "snapshot", only_the_shorter_fits)
    monkeypatch.setattr(backup, "patiently", lambda act: act())
    with pytest.raises(UnavailableError, match="revocations cannot be read"):
        await restore(access, saved, may_replace=True)

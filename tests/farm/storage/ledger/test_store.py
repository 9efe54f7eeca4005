"""Stores that die, freeze, fill up, and come back with the wrong disk."""

import asyncio
import contextlib
import os
import shutil
import signal
from collections.abc import AsyncIterator
from pathlib import Path

import pytest
from msgspec import structs

from bench.storage.rig import STORES, Rig, flip_bit, patiently, until
from chaos.machine import pids_of
from tests.farm.storage.ledger.saving import (
    ENTRIES,
    assert_saved,
    assert_saved_without,
    entries_of,
    save_things,
)
from winnow.farm.config import COPIES
from winnow.farm.operate.configure import STORE_FILE
from winnow.farm.runtime.tasks import stop
from winnow.farm.storage.access.calls import LedgerCall, Read, Reply
from winnow.farm.storage.access.clock import FarmClock
from winnow.farm.storage.access.interface import EMPTY, UnavailableError, UnknownOutcomeError
from winnow.farm.storage.blobs.remote import by_preference, remote_stores
from winnow.farm.storage.blobs.sealed import Key
from winnow.farm.storage.ledger import bus_server, disk
from winnow.farm.storage.ledger.copy import verify
from winnow.farm.storage.ledger.follower import Follower, FollowerReceipt, LeaderOrder
from winnow.farm.storage.ledger.store import serve

pytestmark = pytest.mark.anyio


async def test_a_wiped_store_waits_for_a_quorum_and_outlives_its_sources(six: Rig) -> None:
    await six.kill("store4", "store5")
    blob_id = await save_things(six)
    await six.kill("store1", "store6")
    six.wipe("store1")
    six.start("store1")
    await six.wait_for(
        lambda report: "waiting for store4, store5, store6" in report.detail, "store1"
    )
    assert not six.server_pids("store1")

    six.start("store4", "store5", "store6")
    await six.whole(*six.stores)
    await six.kill("store2", "store3")
    await assert_saved(six, blob_id)


async def test_a_store_returns_to_a_running_epoch_only_through_four_others(six: Rig) -> None:
    six.back_up("store1")
    blob_id = await save_things(six)
    await six.kill("store1")
    six.restore("store1")
    six.signal(signal.SIGSTOP, "store4", "store5", "store6")
    await six.wait_for(lambda report: not report.is_confirmed, "store2", "store3")
    six.start("store1")
    await six.wait_for(
        lambda report: "waiting for store4, store5, store6" in report.detail, "store1"
    )
    assert not (await six.reports())["store1"].is_sure

    six.signal(signal.SIGCONT, "store4", "store5", "store6")
    head = (await six.whole(*six.stores))["store1"].head
    follower = max(set(six.stores) - {await six.leader()})
    await six.kill(follower)
    six.start(follower)
    assert (await six.whole(*six.stores))[follower].head == head, "It needed a new epoch."
    await six.kill("store2")
    await assert_saved(six, blob_id)


async def test_a_disk_wiped_under_a_running_store_is_refilled(rig: Rig) -> None:
    blob_id = await save_things(rig)
    victim = by_preference(STORES, blob_id)[0]
    shutil.move(rig.farm.folder_of(victim), rig.farm.folder / "nodes" / "wiped")
    await until(lambda: rig.holds(victim, ENTRIES[-1]))
    await until(lambda: any(rig.farm.folder_of(victim).glob(f"blobs/??/{blob_id}.0")))


async def test_damage_under_two_running_stores_is_never_read_and_is_mended(six: Rig) -> None:
    await save_things(six)
    await six.whole(*six.stores)
    victims = [await six.leader()]
    victims += [name for name in six.stores if name not in victims][:1]
    for name in victims:
        await until(lambda name=name: six.holds(name, ENTRIES[-1]))  # type: ignore[misc]
        six.corrupt(name, ENTRIES[-1])
    while not all(six.holds(name, ENTRIES[-1]) for name in victims):
        assert await entries_of(six) == ENTRIES
    await six.whole(*six.stores)
    await six.kill(*[name for name in six.stores if name not in victims][:2])
    assert await entries_of(six) == ENTRIES


async def test_a_store_that_restarts_with_a_damaged_blob_is_whole_only_once_that_is_mended(
    rig: Rig,
) -> None:
    blob_id = await save_things(rig)
    await rig.whole(*STORES)
    victim, *others = by_preference(STORES, blob_id)[:COPIES]
    await rig.kill(victim)
    (path,) = rig.farm.folder_of(victim).glob(f"blobs/*/{blob_id}*")
    flip_bit(path, path.stat().st_size - 1)
    rig.start(victim)
    await rig.whole(*STORES)
    await assert_saved_without(rig, blob_id, *others)


async def test_a_blob_that_is_lost_is_reported_until_it_is_put_again(rig: Rig) -> None:
    blob_id = await save_things(rig)
    await rig.whole(*STORES)
    await rig.kill(*STORES)
    for path in rig.farm.folder.glob(f"nodes/*/blobs/*/{blob_id}*"):
        flip_bit(path, path.stat().st_size - 1)
    await rig.up()
    holder = by_preference(STORES, blob_id)[0]
    await rig.wait_for(lambda report: "every copy of 1 of its blobs" in report.detail, holder)
    await save_things(rig, "again")
    await rig.wait_for(lambda report: report.is_whole and not report.detail, *STORES)
    await assert_saved(rig, blob_id)


async def test_a_damaged_copy_is_never_the_most_advanced(six: Rig) -> None:
    await six.kill("store4", "store5")
    blob_id = await save_things(six)
    await six.kill(*six.stores)
    for name in ("store1", "store2"):
        six.corrupt(name, ENTRIES[3])
    await six.up()
    await assert_saved(six, blob_id)


async def test_a_verdict_damaged_everywhere_is_never_read_as_no_verdict_yet(rig: Rig) -> None:
    await save_things(rig)
    await until(lambda: all(rig.holds(name, ENTRIES[-1]) for name in STORES))
    await rig.stop(*STORES)
    for name in STORES:
        rig.corrupt(name, ENTRIES[-1])
    rig.start(*STORES)
    await rig.wait_for(lambda report: "waiting for an operator" in report.detail, *STORES)
    async with rig.client() as storage:
        with pytest.raises(UnavailableError):
            await storage.ledger.read("job")


async def test_a_leader_that_wakes_up_deposed_gives_no_stale_read(rig: Rig) -> None:
    sleeper = await rig.leader()
    rig.signal(signal.SIGSTOP, sleeper)
    await save_things(rig)
    async with rig.client() as storage:
        (store,) = [each for each in storage.caller.access.stores if each.name == sleeper]
        call = LedgerCall(requests=(Read("job", EMPTY, None),))
        rig.signal(signal.SIGCONT, sleeper)
        for _ in range(50):
            reply = await patiently(lambda: storage.caller.ask(store, "call", call, Reply, 10))
            assert len(reply.answers[0].found) == len(ENTRIES)


async def test_a_child_that_is_killed_alone_is_started_again(six: Rig) -> None:
    blob_id = await save_things(six)
    killed = six.children("store2")
    for pid in killed:
        os.kill(pid, signal.SIGKILL)
    await until(lambda: len(set(six.children("store2")) - set(killed)) == 2)
    await six.whole(*six.stores)
    await six.kill("store1", "store3")
    await assert_saved(six, blob_id)


async def test_a_sixth_store_holds_blobs_and_no_ledger(rig: Rig) -> None:
    blob_id = await save_things(rig)
    await rig.add_store()
    await rig.whole(*STORES, "store6")
    assert not rig.server_pids("store6")
    await assert_saved_without(rig, blob_id, "store1", "store2")


async def test_without_a_quorum_a_write_is_unknown_or_refused_and_its_id_settles_it(
    rig: Rig,
) -> None:
    async with rig.client() as storage:
        await storage.require_writable()
        rig.signal(signal.SIGSTOP, *STORES[:3])
        with pytest.raises(UnknownOutcomeError):
            await storage.ledger.append("job", [b"perhaps"], EMPTY, write_id="key")
        with pytest.raises(UnavailableError, match="no storage quorum"):
            await storage.require_writable()
        with pytest.raises(UnavailableError, match="no storage quorum"):
            await storage.ledger.read("job")
        with pytest.raises(UnavailableError, match="no store within reach"):
            await storage.blobs.get("0" * 64)
        assert "no storage quorum" in str(storage.health().refusal)

        rig.signal(signal.SIGCONT, *STORES[:3])
        await patiently(lambda: storage.ledger.append("job", [b"perhaps"], EMPTY, write_id="key"))
        assert (await patiently(lambda: storage.ledger.read("job"))).entries == [b"perhaps"]


async def test_the_bus_leaves_a_frozen_store(rig: Rig) -> None:
    heard: list[bytes] = []
    await rig.kill("store4", "store5")
    async with rig.client("sender") as sender, rig.client("listener") as listener:
        await listener.bus.subscribe("winnow.roll", heard.append)
        rig.start("store4", "store5")
        await rig.serving(*STORES)
        # Both are on one of the first three, so one of these rounds freezes each one's store.
        for frozen in STORES[:3]:
            rig.signal(signal.SIGSTOP, frozen)
            while frozen.encode() not in heard:
                await sender.bus.publish("winnow.roll", frozen.encode())
                await asyncio.sleep(0.1)
            rig.signal(signal.SIGCONT, frozen)


async def test_filling_disks_refuse_new_work_once_too_few_have_room(rig: Rig) -> None:
    config, free_bytes = rig.farm.config(), shutil.disk_usage(rig.farm.folder).free
    config.store.reserve_bytes = 3 * free_bytes // 2
    config.save(rig.farm.config_folder)
    async with rig.client() as storage:
        for name in STORES[:3]:
            await patiently(storage.require_writable)
            await rig.stop(name)
            rig.start(name)
            await rig.serving(name)
        await until(lambda: "nearly full" in str(storage.health().refusal))
        with pytest.raises(UnavailableError, match="the disk of store1 is nearly full"):
            await storage.require_writable()
    # Open jobs go on.
    await assert_saved(rig, await save_things(rig))


@contextlib.asynccontextmanager
async def _restarted_in_this_process(rig: Rig, name: str) -> AsyncIterator[None]:
    await rig.stop(name)
    umask = os.umask(0o077)
    config = rig.farm.config_folder / STORE_FILE
    launcher = asyncio.create_task(serve(config, name, rig.farm.folder_of(name)))
    try:
        yield
    finally:
        await stop(launcher)
        os.umask(umask)


async def test_a_store_whose_disk_is_full_has_no_vote_until_there_is_room(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(disk, "LEAST_FREE_BYTES", 2**62)
    async with _restarted_in_this_process(rig, "store3"):
        await rig.wait_for(lambda report: report.detail == "its disk is full", "store3")
        blob_id = await save_things(rig)
        assert (await rig.reports())["store3"].state == "waiting"
        monkeypatch.undo()
        await rig.whole(*STORES)
        await assert_saved(rig, blob_id)


async def test_a_server_that_hangs_alone_is_started_afresh(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(bus_server, "SILENT_S", 3.0)
    async with _restarted_in_this_process(rig, "store3"):
        await rig.whole("store3")
        (server,) = [pid for pid in pids_of(os.getpid(), "nats") if _parent_of(pid) == os.getpid()]
        os.kill(server, signal.SIGSTOP)
        await until(lambda: not Path(f"/proc/{server}").exists())
        reports = await rig.whole(*STORES)
        assert {report.head and report.head.epoch.number for report in reports.values()} == {1}


async def test_a_sound_copy_that_three_others_contradict_is_set_aside_and_shown(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    obey = Follower.obey

    def disagree(follower: Follower, order: LeaderOrder) -> FollowerReceipt:
        if order.has_diverged:
            monkeypatch.undo()
        receipt = obey(follower, order)
        return structs.replace(receipt, hashes=dict.fromkeys(receipt.hashes, b"another"))

    await save_things(rig)
    async with _restarted_in_this_process(rig, "store3"):
        held = (await rig.whole("store3"))["store3"].head
        monkeypatch.setattr(Follower, "obey", disagree)
        await rig.wait_for(lambda report: report.detail.startswith("SET ASIDE"), "store3")
        await rig.whole(*STORES)
    (kept,) = rig.farm.folder_of("store3").glob("ledger/set-aside-*.sqlite")
    assert verify(kept) == held


def _parent_of(pid: int) -> int:
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


async def test_the_operator_s_own_server_is_the_one_that_runs(rig: Rig, tmp_path: Path) -> None:
    config = rig.farm.config()
    packaged = Path(f"/proc/{rig.server_pids('store1')[0]}/exe").resolve()
    own = Path(shutil.copy(packaged, tmp_path / "own-server"))
    config.store.nats_server = str(own)
    config.save(rig.farm.config_folder)
    await rig.stop("store1")
    rig.start("store1")
    await rig.serving("store1")
    assert Path(f"/proc/{rig.server_pids('store1')[0]}/exe").resolve() == own.resolve()
    own.unlink()


async def test_a_tombstone_is_dated_no_later_than_the_farm_s_time(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Or a store whose clock was fast would later delete what had been saved since."""
    monkeypatch.setattr(FarmClock, "unix_s", lambda _: 1e9)
    async with rig.client() as storage:
        key = Key(await storage.blobs.put(b"trace"))
        await storage.blobs.delete(key.blob_id)
        async with remote_stores(storage.caller.access) as stores:
            told = [await store.deletions([key]) for store in stores]
    assert {each[key].unix_s for each in told if each} == {1e9}

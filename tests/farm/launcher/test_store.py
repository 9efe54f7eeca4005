"""Stores that die, freeze, fill up, and come back with the wrong disk."""

import asyncio
import shutil
import signal
from pathlib import Path

import pytest
from msgspec import structs

from bench.storage.rig import STORES, Rig, leader_of, patiently, until
from winnow.farm.operate.configure import save_farm
from winnow.farm.operate.readiness import hear_from_stores
from winnow.farm.store.interface import EMPTY, Storage, UnavailableError, UnknownOutcomeError
from winnow.farm.store.lease import Lease

pytestmark = pytest.mark.anyio

ENTRIES = [b"entry %d" % number for number in range(30)]
BLOB = b"a trace" * 500_000


async def save_things(storage: Storage) -> str:
    lease = Lease(storage.ledger, "job", EMPTY)
    for entry in ENTRIES:
        await lease.append([entry])
    return await patiently(lambda: storage.blobs.put(BLOB))


async def assert_saved(storage: Storage, blob_id: str) -> None:
    assert (await patiently(lambda: storage.ledger.read("job"))).entries == ENTRIES
    assert await patiently(lambda: storage.blobs.get(blob_id)) == BLOB


async def test_old_disks_wait_at_a_cold_start_for_the_one_store_with_the_last_writes(
    rig: Rig,
) -> None:
    """Left to NATS, the four that lack the writes would elect a leader, and undo them."""
    rig.back_up("store1", "store2")
    await asyncio.sleep(1)
    await rig.kill("store4", "store5")
    async with rig.client() as storage:
        blob_id = await save_things(storage)
    await rig.kill(*STORES)
    rig.restore("store1", "store2")

    rig.start("store1", "store2", "store4", "store5")
    await rig.wait_for(lambda report: "disk is old" in report.detail, "store1", "store2")
    await rig.wait_for(lambda report: "good disks" in report.detail, "store4", "store5")
    assert not any(map(rig.server_pids, STORES))

    rig.start("store3")
    await rig.serving(*STORES)
    await rig.kill("store3", "store4")
    async with rig.client() as storage:
        await assert_saved(storage, blob_id)


async def test_a_coordinator_gives_away_old_disks_that_no_store_can(rig: Rig) -> None:
    await rig.kill("store4", "store5")
    await asyncio.sleep(0.5)
    rig.back_up("store1", "store2")
    async with rig.client("coordinator") as storage:
        await save_things(storage)
        await asyncio.sleep(1)
        await rig.kill(*STORES)
        rig.restore("store1", "store2")
        rig.start("store1", "store2", "store4", "store5")
        await rig.wait_for(lambda report: "disk is old" in report.detail, "store1", "store2")


async def test_a_coordinator_with_an_empty_folder_vouches_for_nobody(rig: Rig) -> None:
    await rig.kill("store4", "store5")
    await asyncio.sleep(0.5)
    rig.back_up("store1")
    async with rig.client("coordinator") as storage:
        blob_id = await save_things(storage)
    await rig.kill(*STORES)
    rig.restore("store1")
    rig.wipe("store2", "coordinator")
    async with rig.client("coordinator") as storage:
        rig.start("store1", "store2", "store4", "store5")
        await rig.wait_for(lambda report: "only the silent" in report.detail, "store1", "store4")
        rig.start("store3")
        await assert_saved(storage, blob_id)


async def test_an_operator_who_vouches_wrongly_does_not_cost_the_last_good_disk(rig: Rig) -> None:
    trio = ("store1", "store4", "store5")
    await rig.kill("store4", "store5")
    await asyncio.sleep(0.5)
    rig.back_up("store1")
    async with rig.client() as storage:
        await save_things(storage)
        await asyncio.sleep(1)
    await rig.kill(*STORES)
    rig.restore("store1")
    rig.start(*trio)
    await rig.wait_for(lambda report: "only the silent" in report.detail, *trio)
    await hear_from_stores(rig.farm.config().store.access, wait_s=3, vouch=True)
    await rig.serving(*trio)

    rig.start("store3")
    await rig.wait_for(lambda report: "store1 went back in time" in report.detail, "store3")
    assert rig.holds("store3", ENTRIES[-1])


async def test_a_coordinator_refuses_a_quorum_that_has_gone_back_in_time(rig: Rig) -> None:
    await rig.kill(*STORES)
    rig.back_up(*STORES)
    await rig.up()
    async with rig.client("coordinator") as storage:
        await save_things(storage)
        await asyncio.sleep(1)
    await rig.kill(*STORES)
    rig.restore(*STORES)
    await rig.up()
    async with rig.client("coordinator") as storage:
        for _ in range(2 * len(ENTRIES)):
            with pytest.raises(UnavailableError, match="gone back in time"):
                await storage.ledger.read("job")


async def test_three_stores_come_back_from_a_power_cut_without_the_other_two(rig: Rig) -> None:
    async with rig.client() as storage:
        blob_id = await save_things(storage)
        await rig.kill(*STORES)
        rig.start("store1", "store3", "store5")
        await assert_saved(storage, blob_id)


async def test_a_coordinator_that_lost_power_too_vouches_from_its_disk(rig: Rig) -> None:
    async with rig.client() as storage:
        blob_id = await save_things(storage)
        await asyncio.sleep(1)
    await rig.kill(*STORES)
    rig.start("store1", "store3", "store5")
    async with rig.client() as storage:
        await assert_saved(storage, blob_id)


async def test_what_a_power_cut_does_to_unsynced_blocks_is_not_taken_for_damage(rig: Rig) -> None:
    """NATS syncs its Raft logs at every write, but its streams only at a snapshot."""
    await rig.stop(*STORES)
    synced_bytes = {block: block.stat().st_size for name in STORES for block in rig.blocks(name)}
    await rig.up()
    async with rig.client() as storage:
        blob_id = await save_things(storage)
        await rig.kill(*STORES)
        for block, size_bytes in synced_bytes.items():
            with block.open("r+b") as stream:
                stream.seek(size_bytes)
                stream.write(bytes(min(block.stat().st_size - size_bytes, 40)))
        await rig.up()
        await assert_saved(storage, blob_id)
    assert not any("damaged" in rig.farm.log_of(name).read_text() for name in STORES)


async def test_a_wiped_store_waits_for_a_quorum_and_outlives_its_sources(rig: Rig) -> None:
    async with rig.client() as storage:
        await rig.kill("store4", "store5")
        blob_id = await save_things(storage)
        await rig.kill("store1")
        rig.wipe("store1")
        rig.start("store1")
        await rig.wait_for(lambda report: "disk is empty" in report.detail, "store1")
        assert not rig.server_pids("store1")

        rig.start("store4", "store5")
        await rig.serving(*STORES)
        await rig.kill("store2", "store3")
        await assert_saved(storage, blob_id)


async def test_a_disk_wiped_under_a_running_store_is_refilled(rig: Rig) -> None:
    async with rig.client() as storage:
        await save_things(storage)
    shutil.move(rig.farm.folder_of("store2"), rig.farm.folder / "nodes" / "wiped")
    await until(lambda: rig.holds("store2", ENTRIES[-1]) and rig.holds("store2", BLOB[:70]))


async def test_a_leader_that_wakes_up_deposed_gives_no_stale_read(rig: Rig) -> None:
    async with rig.client("writer") as writer, rig.client("reader") as reader:
        stream = reader.groups[0].streams[0]
        sleeper = await leader_of(stream)
        rig.signal(signal.SIGSTOP, sleeper)
        await save_things(writer)
        # From here on the reader's first choice is the sleeper, whenever it is connected.
        for link in stream.links:
            link.let_down_at_s = 0 if link.name == sleeper else float("inf")
        rig.signal(signal.SIGCONT, sleeper)
        for _ in range(50):
            assert (await patiently(lambda: reader.ledger.read("job"))).entries == ENTRIES
            await asyncio.sleep(0.02)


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
        with pytest.raises(UnavailableError, match="no storage quorum"):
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


async def test_a_filling_disk_first_refuses_new_work_and_then_stops_its_server(rig: Rig) -> None:
    config, free_bytes = rig.farm.config(), shutil.disk_usage(rig.farm.folder).free

    async def restart_with_reserve(reserve_bytes: int) -> None:
        store = structs.replace(config.store, reserve_bytes=reserve_bytes)
        save_farm(structs.replace(config, store=store), rig.farm.config_folder)
        await rig.stop("store3")
        rig.start("store3")

    async with rig.client() as storage:
        await restart_with_reserve(2 * free_bytes)
        await rig.serving("store3")
        await until(lambda: storage.health().refusal is not None)
        with pytest.raises(UnavailableError, match="the disk of store3 is nearly full"):
            await storage.require_writable()
        blob_id = await save_things(storage)

        await restart_with_reserve(100 * free_bytes)
        await rig.wait_for(lambda report: report.detail == "its disk is full", "store3")
        assert not rig.server_pids("store3")
        await assert_saved(storage, blob_id)


async def test_the_operator_s_own_server_is_the_one_that_runs(rig: Rig, tmp_path: Path) -> None:
    config = rig.farm.config()
    packaged = Path(f"/proc/{rig.server_pids('store1')[0]}/exe").resolve()
    own = Path(shutil.copy(packaged, tmp_path / "own-server"))
    store = structs.replace(config.store, nats_server=str(own))
    save_farm(structs.replace(config, store=store), rig.farm.config_folder)
    await rig.stop("store1")
    rig.start("store1")
    await rig.serving("store1")
    assert Path(f"/proc/{rig.server_pids('store1')[0]}/exe").resolve() == own.resolve()
    own.unlink()

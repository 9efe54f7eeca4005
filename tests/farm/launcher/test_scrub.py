"""Flipped bits. NATS reads a damaged message as missing, and mends nothing."""

import asyncio
import contextlib
import functools
import itertools
import random
import re

import pytest

from bench.storage.rig import STORES, Rig, patiently, until
from winnow.farm.launcher.watch import NEWEST_BLOCKS_EVERY_S
from winnow.farm.store.blobs import good_copy, shelf_of
from winnow.farm.store.interface import EMPTY, DamagedError, NoSuchBlobError, Storage
from winnow.farm.store.links import NoAnswerError
from winnow.trace import hashing

pytestmark = pytest.mark.anyio


async def save_verdicts(storage: Storage) -> None:
    for job in ("early", "hurt", "late"):
        version = await storage.ledger.append(f"job.{job}", [b"attempt"], EMPTY)
        await storage.ledger.append(f"job.{job}", [f"verdict of {job}".encode()], version)


async def stop_once_all_hold(rig: Rig, *markers: bytes) -> None:
    await until(lambda: all(rig.holds(name, marker) for name in STORES for marker in markers))
    await rig.stop(*STORES)


async def test_a_verdict_damaged_on_two_stores_is_still_read_and_is_mended(rig: Rig) -> None:
    async with rig.client() as storage:
        await save_verdicts(storage)
        await stop_once_all_hold(rig, b"verdict of late")
        for name in STORES[:2]:
            rig.corrupt(name, b"verdict of hurt")
        rig.start(*STORES)
        for _ in range(30):
            page = await patiently(lambda: storage.ledger.read("job.hurt"))
            assert page.entries == [b"attempt", b"verdict of hurt"]
        await until(lambda: all(rig.holds(name, b"verdict of hurt") for name in STORES))


async def test_a_verdict_damaged_everywhere_is_never_read_as_no_verdict_yet(rig: Rig) -> None:
    async with rig.client() as storage:
        await save_verdicts(storage)
        await stop_once_all_hold(rig, b"verdict of late")
        for name in STORES:
            rig.corrupt(name, b"verdict of hurt")
        rig.start(*STORES)
        for _ in range(10):
            with pytest.raises(DamagedError):
                await patiently(lambda: storage.ledger.read("job.hurt"))


async def test_a_blob_with_a_different_chunk_damaged_on_every_store_is_mended(rig: Rig) -> None:
    data = random.Random(1).randbytes(5 * hashing.CHUNK_BYTES)
    markers = [data[index * hashing.CHUNK_BYTES :][:32] for index in range(5)]
    async with rig.client() as storage:
        blob_id = await storage.blobs.put(data)
        await stop_once_all_hold(rig, *markers)
        for name, marker in zip(STORES, markers, strict=True):
            rig.corrupt(name, marker)
        rig.start(*STORES)
        await rig.serving(*STORES)
        assert await patiently(lambda: storage.blobs.get(blob_id)) == data
        await until(lambda: all(map(rig.holds, STORES, markers)))

        shelf = shelf_of(storage.groups[0], blob_id)
        for link, name in itertools.product(shelf.links, hashing.manifest_of(data).chunks):
            while True:
                with contextlib.suppress(NoAnswerError):
                    if await good_copy(shelf, link, f"{shelf.name}.{blob_id}.{name}"):
                        break
                await asyncio.sleep(0.1)


async def test_a_chunk_damaged_everywhere_is_reported_and_can_be_put_again(rig: Rig) -> None:
    data = random.Random(2).randbytes(1000)
    async with rig.client() as storage:
        blob_id = await storage.blobs.put(data)
        await stop_once_all_hold(rig, data[:32], b'[1000,["')
        for name in STORES:
            rig.corrupt(name, data[:32])
        await rig.up()
        with pytest.raises(DamagedError):
            await patiently(lambda: storage.blobs.get(blob_id))
        await patiently(lambda: storage.blobs.put(data))
        assert await storage.blobs.get(blob_id) == data


async def test_a_replica_that_a_crash_has_cut_short_never_leads_the_others_to_delete(
    rig: Rig,
) -> None:
    """NATS cuts a block at a bad checksum, and then tells followers that the rest was deleted."""
    contents = [b"trace number %03d" % number for number in range(40)]
    async with rig.client() as storage:
        blob_ids = [await storage.blobs.put(data) for data in contents]
        # A clean stop takes a snapshot. Before that, NATS would mend the blocks from its Raft log.
        await stop_once_all_hold(rig, *contents)
        await rig.up()
        for shelf in storage.groups[0].shelves:
            await patiently(shelf.wait_for_all)
        await rig.kill("store4", "store5")
        for data in contents:
            later = functools.partial(storage.blobs.put, data + b" again")
            await patiently(later)
        await rig.kill(*STORES)
        rig.corrupt("store1", contents[0])
        rig.wipe("store2")

        rig.start(*STORES)
        await rig.serving(*STORES)
        assert "dropped damaged messages" in rig.farm.log_of("store1").read_text()
        await rig.kill("store3", "store4", "store5")
        assert [await storage.blobs.get(blob_id) for blob_id in blob_ids] == contents


async def test_damage_under_a_running_server_is_found_though_it_reads_from_memory(rig: Rig) -> None:
    async with rig.client() as storage:
        await save_verdicts(storage)
        await until(lambda: rig.holds("store2", b"verdict of late"))
        await asyncio.sleep(2 * NEWEST_BLOCKS_EVERY_S)
        rig.corrupt("store2", b"ledger.log.job.hurt")
        spoilt = b"medger.log.job.hurt"
        while rig.holds("store2", spoilt) or not rig.holds("store2", b"verdict of late"):
            assert len((await patiently(lambda: storage.ledger.read("job.hurt"))).entries) == 2
            await asyncio.sleep(0.1)


async def test_what_retention_deleted_is_neither_mended_nor_taken_for_damage(rig: Rig) -> None:
    async with rig.client() as storage:
        blob_ids = [await storage.blobs.put(b"trace %d" % number * 9999) for number in range(20)]
        await rig.stop("store5")
        for blob_id in blob_ids[::2]:
            await patiently(functools.partial(storage.blobs.delete, blob_id))
        await rig.kill(*STORES)
        await rig.up()
        await rig.serving(*STORES)
        await asyncio.sleep(3)  # each store begins a scrub as soon as it serves
        for blob_id in blob_ids[::2]:
            with pytest.raises(NoSuchBlobError):
                await storage.blobs.get(blob_id)
        for blob_id in blob_ids[1::2]:
            await storage.blobs.get(blob_id)
    logs = "".join(rig.farm.log_of(name).read_text() for name in STORES)
    assert not re.search("mended|afresh|damaged", logs)

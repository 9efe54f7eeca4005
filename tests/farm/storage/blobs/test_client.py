"""Blobs on five real blob servers."""

import asyncio
import contextlib
import gc
import random
import shutil
import signal
import socket
from collections.abc import AsyncIterator
from http import HTTPStatus
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

import aiohttp
import pytest
from msgspec import structs

from bench.storage.blob_rig import STORES, BlobRig, blob_servers, stocks_of
from bench.storage.rig import flip_bit, until
from winnow.farm.config import Access, StoreAddress
from winnow.farm.storage.access.interface import DamagedError, NoSuchBlobError, UnavailableError
from winnow.farm.storage.blobs import client, remote
from winnow.farm.storage.blobs.client import connect_blobs
from winnow.farm.storage.blobs.hedging import first_answers
from winnow.farm.storage.blobs.placement import homes_of
from winnow.farm.storage.blobs.remote import (
    CallFailedError,
    RemoteStore,
    by_preference,
    remote_stores,
)
from winnow.farm.storage.blobs.sealed import Key, WrongBytesError, seal
from winnow.trace.hashing import CHUNK_BYTES, Manifest, blob_id, manifest_of

pytestmark = pytest.mark.anyio

LARGE = random.Random(1).randbytes(3 * CHUNK_BYTES + 5)
ORDER = by_preference(STORES, blob_id(LARGE))


@pytest.fixture
async def rig(tmp_path: Path) -> AsyncIterator[BlobRig]:
    async with blob_servers(tmp_path) as running:
        yield running


@pytest.fixture
async def six(tmp_path: Path) -> AsyncIterator[BlobRig]:
    async with blob_servers(tmp_path, stores=6) as running:
        yield running


async def test_blobs_of_any_size_come_back_over_tls(tmp_path: Path) -> None:
    async with blob_servers(tmp_path, tls=True) as rig, rig.client(worker=True) as blobs:
        saved = set()
        for data in (b"", b"\n", bytes(CHUNK_BYTES), LARGE):
            (tmp_path / "file").write_bytes(data)
            saved.add(name := await blobs.put(tmp_path / "file"))
            assert name == blob_id(data) == await blobs.put(data)
            assert await blobs.get(name) == data
            assert await blobs.size_bytes(name) == len(data)
            assert len(rig.copies(name)) >= 3
        async with rig.client() as coordinator:
            assert {name async for name in coordinator.list()} == saved


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
async def test_work_goes_on_without_two_stores(six: BlobRig, fault: int) -> None:
    zones = {store.name: store.zone for store in six.farm.store.access.stores}
    lost = homes_of(blob_id(LARGE), zones, zones)[:2]
    async with six.client() as blobs:
        earlier = await blobs.put(b"earlier")
        six.signal(fault, *lost)
        assert len(six.copies(await blobs.put(LARGE)).keys() - lost) >= 3
        assert await blobs.get(earlier) == b"earlier"
        await blobs.require_room()
    async with six.client() as unwarned:
        assert await unwarned.get(blob_id(LARGE)) == LARGE


async def test_a_store_that_is_gone_stays_distrusted_with_no_transfer_to_find_that_out(
    rig: BlobRig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(client, "DISTRUST_S", 0.1)  # which sets only how often it tries
    rig.signal(signal.SIGKILL, ORDER[0])
    async with rig.client(worker=True) as blobs:
        (gone,) = (store for store in blobs._stores if store.name == ORDER[0])
        gone.distrust()
        until_s = gone._distrusted_until_s
        trying = asyncio.create_task(blobs.keep_trying_the_distrusted())
        await until(lambda: gone._distrusted_until_s > until_s, 30)
        trying.cancel()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="four of five voters must answer")
async def test_three_of_five_stores_are_enough_for_a_worker(rig: BlobRig) -> None:
    rig.kill(*STORES[:2])
    async with rig.client(worker=True) as blobs:
        assert await blobs.are_in_reach()


async def test_a_worker_can_tell_whether_enough_stores_are_within_its_reach(six: BlobRig) -> None:
    async with six.client(worker=True) as blobs:
        six.kill(*STORES[:2])
        assert await blobs.are_in_reach()
        six.signal(signal.SIGSTOP, STORES[2])
        assert not await blobs.are_in_reach()


@contextlib.asynccontextmanager
async def losing_large_packets(
    store: StoreAddress, way: str, after_bytes: int = 0, closes: bool = False
) -> AsyncIterator[StoreAddress]:
    """Gives another address of the store, at which a connection stalls at its first full packet
    once it has carried `after_bytes`. With `closes`, it is closed instead.
    """

    async def pass_on(source: asyncio.StreamReader, sink: asyncio.StreamWriter, at: str) -> None:
        with contextlib.closing(sink), contextlib.suppress(ConnectionError):
            is_stalled, carried_bytes = False, 0
            while data := await source.read(2**16):
                carried_bytes += len(data)
                is_stalled |= at == way and len(data) > 1400 and carried_bytes > after_bytes
                if is_stalled and closes:
                    return
                sink.write(b"" if is_stalled else data)

    async def join(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        answers, onward = await asyncio.open_connection(store.host, store.blob_port)
        await asyncio.gather(pass_on(reader, onward, "up"), pass_on(answers, writer, "down"))

    async with await asyncio.start_server(join, "127.0.0.9", store.blob_port):
        yield structs.replace(store, host="127.0.0.9")


@pytest.mark.parametrize("way", ["up", "down", "neither"])
async def test_stores_are_out_of_reach_if_every_transfer_stalls(rig: BlobRig, way: str) -> None:
    """Small requests still get their answers, as on a path with a wrong MTU."""
    access = rig.farm.worker.access
    async with rig.client(worker=True) as blobs:
        await blobs.put(b"the stores have let this machine in")
    async with contextlib.AsyncExitStack() as stack:
        paths = (losing_large_packets(store, way) for store in access.stores)
        stores = tuple([await stack.enter_async_context(path) for path in paths])
        async with connect_blobs(structs.replace(access, stores=stores)) as blobs:
            assert await blobs.are_in_reach() == (way == "neither")


@pytest.mark.parametrize("way", ["up", "down"])
async def test_stores_are_out_of_reach_if_transfers_stall_only_after_100_kb(
    rig: BlobRig, monkeypatch: pytest.MonkeyPatch, way: str
) -> None:
    """That shows only once a transfer has failed. It ends when the path is mended."""
    access, carried = rig.farm.worker.access, LARGE[:500_000]
    async with rig.client(worker=True) as blobs:
        saved = await blobs.put(carried)
        sound = blobs._stores
        for module in (client, remote):
            monkeypatch.setattr(module, "SILENCE_S", 1.0)
        async with contextlib.AsyncExitStack() as stack:
            paths = (losing_large_packets(store, way, 100_000) for store in access.stores)
            stores = tuple([await stack.enter_async_context(path) for path in paths])
            async with connect_blobs(structs.replace(access, stores=stores)) as stalling:
                with pytest.raises(UnavailableError):
                    await (stalling.put(carried) if way == "up" else stalling.get(saved))
                for _ in range(2):
                    assert not await stalling.are_in_reach()
                monkeypatch.undo()
                stalling._stores = sound
                assert await stalling.are_in_reach()


async def test_stores_are_out_of_reach_if_downloads_stall_only_after_a_whole_chunk(
    rig: BlobRig, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Such a download ends at last, but only after a long wait for each of its chunks."""
    access = rig.farm.worker.access
    async with rig.client(worker=True) as blobs:
        saved, sound = await blobs.put(LARGE), blobs._stores
        for module in (client, remote):
            monkeypatch.setattr(module, "SILENCE_S", 1.0)
        async with contextlib.AsyncExitStack() as stack:
            paths = (losing_large_packets(store, "down", 1_200_000) for store in access.stores)
            stores = tuple([await stack.enter_async_context(path) for path in paths])
            async with connect_blobs(structs.replace(access, stores=stores)) as stalling:
                with contextlib.suppress(UnavailableError):
                    await stalling.get(saved)
                for _ in range(2):
                    assert not await stalling.are_in_reach()
                monkeypatch.undo()
                stalling._stores = sound
                assert await stalling.are_in_reach()


async def test_stores_are_in_reach_if_connections_are_closed_after_a_whole_chunk(
    rig: BlobRig,
) -> None:
    """A download goes on at once over another connection, and loses no time."""
    access = rig.farm.worker.access
    async with rig.client(worker=True) as blobs:
        saved = await blobs.put(LARGE)
    async with contextlib.AsyncExitStack() as stack:
        paths = (losing_large_packets(store, "down", 1_200_000, True) for store in access.stores)
        stores = tuple([await stack.enter_async_context(path) for path in paths])
        async with connect_blobs(structs.replace(access, stores=stores)) as blobs:
            assert await blobs.get(saved) == LARGE
            # It may first use up the connections that the download has left open.
            assert any([await blobs.are_in_reach() for _ in range(3)])


async def test_a_link_that_is_only_slow_is_not_taken_for_one_that_stalls(
    rig: BlobRig, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The rehearsal of a transfer lasts for twice as long as a store may be silent."""
    access = rig.farm.coordinator.access
    store = access.stores[0]

    async def trickle(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with contextlib.closing(sink), contextlib.suppress(ConnectionError):
            while data := await source.read(10_000):
                sink.write(data)
                await asyncio.sleep(len(data) / 100_000)

    async def join(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        answers, onward = await asyncio.open_connection(store.host, store.blob_port)
        await asyncio.gather(trickle(reader, onward), trickle(answers, writer))

    monkeypatch.setattr(remote, "SILENCE_S", 4.0)
    slow = structs.replace(access, stores=(structs.replace(store, host="127.0.0.9"),))
    async with (
        await asyncio.start_server(join, "127.0.0.9", store.blob_port),
        remote_stores(slow) as (far,),
    ):
        await asyncio.gather(far.rehearse(800_000, 0), far.rehearse(0, 800_000))


async def test_nothing_is_acknowledged_on_two_copies(rig: BlobRig) -> None:
    rig.kill(*STORES[:3])
    async with rig.client() as blobs:
        with pytest.raises(UnavailableError, match="quorum"):
            await blobs.put(LARGE)
        with pytest.raises(UnavailableError, match="quorum"):
            await blobs.require_room()


async def test_one_server_at_three_addresses_is_one_copy(rig: BlobRig) -> None:
    access = rig.farm.coordinator.access
    same = tuple(
        structs.replace(each, blob_port=access.stores[0].blob_port) for each in access.stores
    )
    async with connect_blobs(structs.replace(access, stores=same)) as blobs:
        with pytest.raises(UnavailableError):
            await blobs.put(LARGE)


async def test_a_blob_out_of_reach_is_unavailable_and_never_absent(rig: BlobRig) -> None:
    async with rig.client() as blobs:
        for unknown in ("0" * 64, "", "../etc"):
            with pytest.raises(NoSuchBlobError):
                await blobs.get(unknown)
        name = await blobs.put(LARGE)
        holders = sorted(rig.copies(name))
        rig.kill(*holders)
        for wiped in holders[:2]:
            shutil.rmtree(rig.folder / wiped)
        await rig.start(*holders[:2])
        with pytest.raises(UnavailableError):
            await blobs.get(name)
        await rig.start(holders[2])
        assert await blobs.get(name) == LARGE


async def test_a_damaged_copy_is_read_round_and_then_replaced(rig: BlobRig) -> None:
    async with rig.client() as blobs:
        copies = rig.copies(name := await blobs.put(LARGE))
        good = copies[ORDER[2]].read_bytes()
        flip_bit(copies[ORDER[0]], 2 * CHUNK_BYTES)
        flip_bit(copies[ORDER[1]], 10)
        assert await blobs.get(name) == LARGE
    await until(lambda: all(copies[each].exists() for each in ORDER[:3]))
    assert {copies[each].read_bytes() for each in ORDER[:3]} == {good}


async def test_a_blob_with_no_good_copy_is_damaged_and_not_absent(rig: BlobRig) -> None:
    async with rig.client() as blobs:
        for path in rig.copies(name := await blobs.put(LARGE)).values():
            flip_bit(path, CHUNK_BYTES)
        for _ in range(2):
            with pytest.raises(DamagedError):
                await blobs.get(name)
        assert await blobs.get(await blobs.put(LARGE)) == LARGE


async def test_a_blob_with_a_different_chunk_damaged_in_every_copy_is_read_and_mended(
    rig: BlobRig,
) -> None:
    async with rig.client() as blobs:
        name = await blobs.put(LARGE)
    copies = rig.copies(name)
    sound = copies[ORDER[0]].read_bytes()
    rig.kill(*STORES)
    for chunk, path in enumerate(copies.values()):
        flip_bit(path, len(sound) - len(LARGE) + chunk * CHUNK_BYTES)
    await rig.start(*STORES)
    async with rig.client() as blobs:
        assert await blobs.get(name) == LARGE

    def are_mended() -> bool:
        with contextlib.suppress(FileNotFoundError):
            return all(copies[store].read_bytes() == sound for store in ORDER[:3])
        return False

    await until(are_mended)


async def test_a_workers_password_can_neither_hide_nor_spoil_a_blob(rig: BlobRig) -> None:
    async with rig.client() as blobs, remote_stores(rig.farm.worker.access) as stores:
        key = Key(await blobs.put(LARGE))
        other = LARGE[:-1] + b"?"
        for store in stores:
            for forged in (seal(other, manifest_of(other)), seal(other, manifest_of(LARGE))):
                with pytest.raises(CallFailedError):
                    await store.save(key, forged)
            for call in (store.delete(key), store.listing("00"), store.confirm(key)):
                with pytest.raises(CallFailedError, match="does not allow"):
                    await call
        assert await blobs.get(key.blob_id) == LARGE
    stranger = structs.replace(rig.farm.worker.access, password="guess")
    async with connect_blobs(stranger) as blobs:
        with pytest.raises(UnavailableError, match="does not allow"):
            await blobs.get(key.blob_id)


async def test_two_empty_disks_are_filled_unasked(rig: BlobRig) -> None:
    async with rig.client() as blobs:
        names = await asyncio.gather(*(blobs.put(b"trace %d" % number) for number in range(40)))
    for wiped in (STORES[:2], STORES[2:4]):
        rig.kill(*wiped)
        for name in wiped:
            shutil.rmtree(rig.folder / name)
        await rig.start(*wiped)
        await until(lambda: all(len(rig.copies(name)) >= 3 for name in names))


async def test_an_old_disk_neither_revives_a_deleted_blob_nor_kills_its_next_generation(
    rig: BlobRig,
) -> None:
    async with rig.client() as blobs:
        gone, again = await blobs.put(LARGE), await blobs.put(b"again")
        away = sorted(set(rig.copies(gone)) & set(rig.copies(again)))[:1]
        rig.kill(*away)
        await blobs.delete(gone)
        await blobs.delete(again)
        # As after a restore of the ledger, which then knows nothing of the deletion.
        await blobs.put(b"again")
        await rig.start(*away)
        await until(lambda: not rig.copies(gone))
        await blobs.delete(again, generation=0)
        await until(lambda: not list(rig.folder.glob(f"store*/blobs/*/{again}.0")))
        assert await blobs.get(again) == b"again"
        assert [name async for name in blobs.list()] == [again]


async def test_a_sixth_store_takes_its_share(rig: BlobRig) -> None:
    async with rig.client() as blobs:
        names = await asyncio.gather(*(blobs.put(b"trace %d" % number) for number in range(40)))
    rig.add_store()
    await rig.start("store6")
    # Only the new store has heard of itself. The others must not lose anything by that.
    await until(lambda: any("store6" in rig.copies(name) for name in names))
    rig.kill(*STORES)
    await rig.start(*STORES)
    six = [*STORES, "store6"]
    await until(
        lambda: all(set(rig.copies(name)) == set(by_preference(six, name)[:3]) for name in names)
    )


async def test_a_node_that_has_not_heard_of_a_new_store_is_not_told_that_a_blob_is_absent(
    rig: BlobRig,
) -> None:
    """The new store may have the only copy, if the two other holders were wiped."""
    async with rig.client() as behind:
        rig.add_store()
        rig.kill(*STORES)
        await rig.start(*STORES)
        with pytest.raises(UnavailableError, match="store6"):
            await behind.get(blob_id(LARGE))


async def test_full_disks_refuse_and_lose_nothing(rig: BlobRig) -> None:
    async with rig.client() as blobs:
        name = await blobs.put(LARGE)
        rig.kill(*STORES[:3])
        rig.farm = structs.replace(
            rig.farm, store=structs.replace(rig.farm.store, reserve_bytes=2**60)
        )
        await rig.start(*STORES[:3])
        with pytest.raises(UnavailableError, match="nearly full"):
            await blobs.require_room()
        with pytest.raises(UnavailableError, match="nearly full"):
            await blobs.put(b"one more")
        assert await blobs.get(name) == LARGE


async def test_stores_that_are_down_to_their_reserve_get_blobs_only_if_no_others_will_do(
    rig: BlobRig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(client, "HEDGE_S", 60.0)
    full, roomy = STORES[:2], STORES[2:]
    rig.kill(*full)
    reserve_bytes = 3 * shutil.disk_usage(tmp_path).free // 2
    rig.farm = structs.replace(
        rig.farm, store=structs.replace(rig.farm.store, reserve_bytes=reserve_bytes)
    )
    await rig.start(*full)
    async with rig.client() as blobs:
        await stocks_of(blobs)
        names = [await blobs.put(b"trace %d" % number) for number in range(10)]
        assert all({*rig.copies(name)} == {*roomy} for name in names)
        rig.kill(roomy[0])
        assert {*rig.copies(await blobs.put(b"a replay's log"))} & {*full}


async def test_a_list_is_refused_while_a_silent_store_may_have_the_only_copy(rig: BlobRig) -> None:
    """Three stores answer, but two of them have just lost their disks. A backup rests on this."""
    async with rig.client() as blobs:
        name = await blobs.put(LARGE)
        while not all(stock.is_checked for stock in (await stocks_of(blobs)).values()):
            await asyncio.sleep(0.1)
    holders = sorted(rig.copies(name))
    rig.kill(*holders)
    for wiped in holders[1:]:
        shutil.rmtree(rig.folder / wiped)
    await rig.start(*holders[1:])
    async with rig.client() as blobs:
        with pytest.raises(UnavailableError):
            _ = [each async for each in blobs.list()]
    await rig.start(holders[0])
    async with rig.client() as blobs:
        assert [each async for each in blobs.list()] == [name]


async def test_a_store_that_dies_at_the_end_of_an_upload_leaves_no_stray_error(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Its connection is closing, and the upload's task has not yet been told."""
    transports: list[asyncio.Transport] = []
    errors: list[object] = []
    start = aiohttp.ClientResponse.start

    async def note_transport(response: aiohttp.ClientResponse, connection: Any) -> Any:
        transports.append(connection.transport)
        return await start(response, connection)

    async def seal_and_close(source: bytes, manifest: Manifest) -> AsyncIterator[bytes]:
        async for piece in seal(source, manifest):
            yield piece
        await until(lambda: bool(transports))
        transports[0].abort()

    monkeypatch.setattr(aiohttp.ClientResponse, "start", note_transport)
    monkeypatch.setattr(client, "seal", seal_and_close)
    asyncio.get_running_loop().set_exception_handler(lambda _, error: errors.append(error))
    with socket.create_server(("127.0.0.1", 0)) as server:
        store = StoreAddress("store1", "127.0.0.1", 0, 0, 0, server.getsockname()[1])
        async with client.connect_blobs(Access("farm", (store,), "worker", "key")) as blobs:
            with pytest.raises(UnavailableError):
                await blobs.put(b"trace")
    await asyncio.sleep(0.1)
    gc.collect()
    assert not errors


async def test_a_store_that_has_turned_a_worker_away_is_asked_again_while_two_are_frozen() -> None:
    """After a partition it lets no worker in until it has read which machines are revoked."""
    stores = [
        cast(
            RemoteStore,
            SimpleNamespace(
                name=name,
                zone="",
                is_distrusted=False,
                distrust=lambda: None,
                usual_s=0,
                note_answer_after=lambda _: None,
            ),
        )
        for name in STORES
    ]
    refusals = iter(range(3))

    async def call(store: RemoteStore) -> str:
        if store.name in STORES[:2]:
            await asyncio.Future()
        if store.name == STORES[2] and next(refusals, None) is not None:
            raise CallFailedError(store.name, "it cannot read the ledger", HTTPStatus.FORBIDDEN)
        return store.name

    async with asyncio.timeout(10):
        assert set(await first_answers(stores, call, 3, hedge_s=0.01)) == set(STORES[2:])


async def test_no_copy_is_dropped_for_a_blob_that_was_not_saved_in_its_place(
    rig: BlobRig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    path = tmp_path / "file"
    path.write_bytes(b"trace")

    def spoil_afterwards(source: Path) -> Manifest:
        manifest = manifest_of(source)
        path.write_bytes(b"tracy")
        return manifest

    async with rig.client() as blobs:
        own, other = Key(await blobs.put(b"trace")), Key(await blobs.put(b"other"))
        monkeypatch.setattr(client, "manifest_of", spoil_afterwards)
        with pytest.raises(UnavailableError):
            await blobs.put_in_place_of([own], path, Key(own.blob_id, 7))
        with pytest.raises(WrongBytesError):
            await blobs.put_in_place_of([own], path, Key(own.blob_id, 7))
        assert await blobs.generations(own.blob_id) == {0}

        monkeypatch.undo()
        path.write_bytes(b"trace")
        await blobs.put_in_place_of([other, Key(own.blob_id, 7)], path, Key(own.blob_id, 7))
        assert await blobs.generations(own.blob_id) == {0, 7}
        assert await blobs.generations(other.blob_id) == {0}


async def test_a_store_that_was_away_during_a_restore_does_not_double_its_blobs(
    rig: BlobRig, tmp_path: Path
) -> None:
    (path := tmp_path / "file").write_bytes(LARGE)
    async with rig.client() as blobs:
        earlier = Key(await blobs.put(LARGE))
        await until(lambda: ORDER[0] in rig.copies(earlier.blob_id))
        its_copy = rig.copies(earlier.blob_id)[ORDER[0]]
        rig.kill(ORDER[0])
        await blobs.put_in_place_of([earlier], path, Key(earlier.blob_id, 7))
    await rig.start(ORDER[0])
    await until(lambda: not its_copy.exists())
    assert {each.suffix for each in its_copy.parent.glob(f"{earlier.blob_id}.?")} <= {".7"}

"""What one worker's machine can take of real blob servers, and what is left for users."""

import asyncio
import contextlib
import os
import random
import time
from collections import namedtuple
from collections.abc import AsyncIterator
from pathlib import Path
from types import SimpleNamespace

import pytest
from aiohttp.test_utils import TestServer
from msgspec.structs import replace

from bench.storage.blob_rig import stocks_of
from bench.storage.rig import until
from winnow.farm.config import Access, BucketConfig
from winnow.farm.messages import Taken
from winnow.farm.model.jobs import Receipt
from winnow.farm.operate.configure import Farm, new_farm
from winnow.farm.operate.readiness import all_whole
from winnow.farm.storage.access.calls import Report
from winnow.farm.storage.access.interface import UnavailableError
from winnow.farm.storage.access.members import Members
from winnow.farm.storage.blobs import server as blob_server
from winnow.farm.storage.blobs.client import StoredBlobs, connect_blobs
from winnow.farm.storage.blobs.folder import BlobFolder
from winnow.farm.storage.blobs.server import SAVES_AT_ONCE, BlobServer
from winnow.farm.storage.ledger.blob_supervisor import BlobSupervisor
from winnow.farm.storage.machines import gatekeeper, shares
from winnow.farm.storage.machines.gatekeeper import Gatekeeper, NotAdmittedError
from winnow.farm.worker.outbox import Outbox
from winnow.trace.hashing import digest, manifest_of

pytestmark = pytest.mark.anyio

DISK_BYTES, RESERVE_BYTES = 40 * 2**20, 8 * 2**20
Usage = namedtuple("Usage", "free")


class OneStore:
    """With a small disk. It stands for all, as it would if it had a bucket."""

    def __init__(self, farm: Farm, port: int, server: BlobServer | None = None) -> None:
        self.server = server
        self.farm = farm
        self.port = port

    def client(self, access: Access) -> contextlib.AbstractAsyncContextManager[StoredBlobs]:
        address = replace(access.stores[0], blob_port=self.port)
        return connect_blobs(replace(access, stores=(address,), has_bucket=True, voter_count=5))

    def new_machine(self) -> Access:
        return self.farm.new_worker_access()

    @contextlib.asynccontextmanager
    async def idle_uploads(self, access: Access, count: int) -> AsyncIterator[None]:
        head = f"PUT /store1/copies/{'0' * 64}.0 HTTP/1.1\r\nHost: x\r\nContent-Length: 999\r\n"
        writers = [(await asyncio.open_connection("127.0.0.1", self.port))[1] for _ in range(count)]
        for writer in writers:
            writer.write(f"{head}Authorization: Bearer {access.password}\r\n\r\n[".encode())
        await asyncio.sleep(0.5)
        try:
            yield
        finally:
            for writer in writers:
                writer.close()


@pytest.fixture
async def store(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> AsyncIterator[OneStore]:
    def usage(_: Path) -> Usage:
        return Usage(DISK_BYTES - sum(path.stat().st_size for path in tmp_path.glob("??/*")))

    monkeypatch.setattr("shutil.disk_usage", usage)
    monkeypatch.setattr(gatekeeper, "LIST_LASTS_S", float("inf"))  # there is no ledger to read
    monkeypatch.setattr(
        "winnow.farm.storage.blobs.server.SILENCE_S", 1000
    )  # so a few bytes keep a slot
    farm = new_farm()
    config = replace(farm.store, reserve_bytes=RESERVE_BYTES)
    judge = Gatekeeper(config.access, config.access.stores[0])
    server = BlobServer(config, "store1", BlobFolder(tmp_path, RESERVE_BYTES), judge)
    server.members = lambda: Members(config.access.stores[:1])
    async with TestServer(server.application()) as serving:
        assert serving.port is not None
        yield OneStore(farm, serving.port, server)


async def test_idle_uploads_of_one_machine_hold_up_neither_users_nor_other_machines(
    store: OneStore,
) -> None:
    async with store.idle_uploads(store.new_machine(), 3 * SAVES_AT_ONCE):
        for access in (store.farm.coordinator.access, store.new_machine()):
            async with store.client(access) as blobs:
                assert await blobs.get(await blobs.put(b"a trace")) == b"a trace"


async def test_junk_leaves_room_for_users_and_other_machines_and_its_machine_is_named(
    store: OneStore,
) -> None:
    greedy = store.new_machine()
    async with store.client(greedy) as blobs:
        with pytest.raises(UnavailableError, match="has filled 10% of its room"):
            while True:
                await blobs.put(os.urandom(2**18))
    async with store.client(store.farm.coordinator.access) as blobs:
        await blobs.require_room()
        (stock,) = (await stocks_of(blobs)).values()
    assert stock.free_bytes > 0.85 * DISK_BYTES
    assert [greedy.password.startswith(name) for name in stock.greedy] == [True]
    async with store.client(store.new_machine()) as blobs:
        await blobs.put(b"a log")


async def test_an_upload_that_is_under_way_ends_when_its_machine_is_revoked(
    store: OneStore, monkeypatch: pytest.MonkeyPatch
) -> None:
    def refuse(*_: object) -> str:
        raise NotAdmittedError("it has been revoked")

    line = manifest_of(b"junk").encode()
    reader, writer = await asyncio.open_connection("127.0.0.1", store.port)
    head = f"PUT /store1/copies/{digest(line)}.0 HTTP/1.1\r\nContent-Length: {len(line) + 5}\r\n"
    head += f"Host: x\r\nAuthorization: Bearer {store.new_machine().password}\r\n\r\n"
    with contextlib.closing(writer):
        writer.write(head.encode() + line)
        await asyncio.sleep(0.5)
        monkeypatch.setattr(Gatekeeper, "admit", refuse)
        writer.write(b"\njunk")
        assert b" 403 " in await reader.readline()


def test_a_quota_comes_back_within_a_day(monkeypatch: pytest.MonkeyPatch) -> None:
    quotas = shares.DiskQuotas()
    with quotas.charging("greedy", 150, room_bytes=1000):
        pass
    assert quotas.used_up() == ("greedy",)
    tomorrow_s = time.monotonic() + shares.DAY_S
    with monkeypatch.context() as later:
        later.setattr("time.monotonic", lambda: tomorrow_s)
        assert quotas.used_up() == ()


async def use_up_the_quota(blobs: StoredBlobs) -> None:
    with pytest.raises(UnavailableError, match="has filled"):
        for number in range(1000):  # a busy night's logs
            await blobs.put(random.Random(number).randbytes(100_000))


async def test_a_failing_trace_gets_in_once_the_quota_has_had_time_to_come_back(
    store: OneStore, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The outbox tries again and again, and a hundredth of a day passes between its tries."""
    trace, tries = random.Random(1).randbytes(2**20 + 50_000), 0
    put = StoredBlobs.put

    async def put_later(self: StoredBlobs, source: bytes | Path) -> str:
        nonlocal tries
        tries += 1
        return await put(self, source)

    async def offer(campaign: str, saved: str) -> Taken:
        return Taken(Receipt(saved, "its job"))

    clock = SimpleNamespace(monotonic=lambda: tries * shares.DAY_S / 100)
    monkeypatch.setattr(shares, "time", clock)
    monkeypatch.setattr("winnow.farm.worker.outbox.RETRY_S", 0.01)
    async with store.client(store.new_machine()) as blobs:
        await use_up_the_quota(blobs)
        monkeypatch.setattr(StoredBlobs, "put", put_later)
        outbox = Outbox(tmp_path / "outbox", blobs, offer)
        delivering = asyncio.create_task(outbox.deliver())
        sending = asyncio.create_task(outbox.send("campaign", trace))
        try:
            await until(lambda: sending.done() or tries > 27)
            assert tries <= 27 and sending.result() is not None
        finally:
            for task in (delivering, sending):
                task.cancel()
            await asyncio.wait([delivering, sending])


async def test_a_store_that_has_a_copy_confirms_it_though_the_quota_is_used_up(
    store: OneStore,
) -> None:
    """So three stores whose quotas come back at different moments all confirm it in the end."""
    async with store.client(store.new_machine()) as blobs:
        await blobs.put(b"a trace")
        await use_up_the_quota(blobs)
        await blobs.put(b"a trace")


def test_an_upload_that_fails_is_not_charged_and_a_huge_one_is_not_let_in() -> None:
    quotas = shares.DiskQuotas()
    with pytest.raises(TimeoutError), quotas.charging("slow", 150, room_bytes=1000):
        raise TimeoutError
    with pytest.raises(OSError, match="has filled"), quotas.charging("huge", 2**30, 2**33):
        pass
    assert quotas.used_up(0.01) == ()


async def test_a_restart_does_not_forgive_a_machine_what_it_has_written(tmp_path: Path) -> None:
    quotas = shares.DiskQuotas(tmp_path / "quotas")
    saving = asyncio.create_task(quotas.keep_saving())
    with quotas.charging("greedy", 150, room_bytes=1000):
        pass
    await until((tmp_path / "quotas").exists)
    saving.cancel()
    assert shares.DiskQuotas(tmp_path / "quotas").used_up() == ("greedy",)


async def test_a_farm_with_a_bucket_has_a_quota_too(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(gatekeeper, "LIST_LASTS_S", float("inf"))
    monkeypatch.setattr(blob_server, "BUCKET_ROOM_BYTES", 2**22)
    farm = new_farm()
    farm.use_bucket(BucketConfig("s3://winnow"))
    judge = Gatekeeper(farm.store.access, farm.store.access.stores[0])
    server = BlobServer(farm.store, "store1", BlobFolder(tmp_path, 0), judge)
    async with TestServer(server.application()) as serving:
        store = OneStore(farm, serving.port or 0)
        async with store.client(store.new_machine()) as blobs:
            await use_up_the_quota(blobs)


async def test_a_store_whose_own_slots_are_stuck_is_not_whole(
    store: OneStore, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    access = store.farm.coordinator.access
    supervisor = BlobSupervisor(access, tmp_path, "store1", tmp_path)
    async with store.idle_uploads(access, SAVES_AT_ONCE), store.client(access) as blobs:
        # On a stalled machine the uploads may begin only now, and are then not stuck yet.
        assert store.server is not None
        if not store.server._saves.is_jammed(0.1):
            await asyncio.sleep(0.5)
        monkeypatch.setattr("winnow.farm.storage.blobs.server.SILENCE_S", 0.1)
        (supervisor.stock,) = (await stocks_of(blobs)).values()
    assert "can take no trace" in supervisor.complaint()


@pytest.mark.parametrize(
    ("full", "free_bytes", "is_whole"), [(2, 0, True), (3, 0, False), (3, 1, True), (4, 1, False)]
)
def test_a_farm_that_has_no_room_for_a_trace_is_not_whole(
    full: int, free_bytes: int, is_whole: bool
) -> None:
    access = new_farm().store.access
    reports = {
        each.name: Report(
            each.name, "serving", "", free_bytes if number < full else 2, 2, is_whole=True
        )
        for number, each in enumerate(access.stores)
    }
    assert all_whole(access, reports) is is_whole


def test_a_store_that_has_not_read_which_machines_are_revoked_lets_none_in() -> None:
    farm = new_farm()
    farm.worker.access = farm.new_worker_access()
    judge = Gatekeeper(farm.store.access, farm.store.access.stores[0])
    with pytest.raises(gatekeeper.NotAdmittedError, match="cannot read in the ledger"):
        judge.admit(farm.worker.access.password)

"""What the interface promises, of real stores and of the imitation alike."""

import asyncio
import random
import uuid
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from bench.storage.rig import running_stores
from tests.farm.storage.access.memory import Contents, MemoryStorage
from winnow.farm.storage.access.interface import (
    EMPTY,
    MAX_APPEND_BYTES,
    ConflictError,
    NoSuchBlobError,
    Storage,
)
from winnow.farm.storage.access.lease import DeposedError, Lease
from winnow.trace import hashing

pytestmark = pytest.mark.anyio

Clients = tuple[Storage, Storage]


@pytest.fixture(scope="module", params=["memory", "real"])
async def clients(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> AsyncIterator[Clients]:
    if request.param == "memory":
        contents = Contents()
        yield MemoryStorage(contents), MemoryStorage(contents)
        return
    async with (
        running_stores(tmp_path_factory.mktemp("farm")) as rig,
        rig.client("one") as one,
        rig.client("other") as other,
    ):
        yield one, other


@pytest.fixture
def log() -> str:
    return f"log{uuid.uuid4().hex}"


async def test_a_read_sees_what_another_client_has_just_appended(
    clients: Clients, log: str
) -> None:
    writer, reader = clients
    version = EMPTY
    for number in range(50):
        before = version
        version = await writer.ledger.append(log, [b"%d" % number, b""], before)
        page = await reader.ledger.read(log, after=before)
        assert (page.entries, page.version) == ([b"%d" % number, b""], version)


async def test_of_rivals_for_one_version_exactly_one_wins(clients: Clients, log: str) -> None:
    outcomes = await asyncio.gather(
        *(clients[number % 2].ledger.append(log, [b"%d" % number], EMPTY) for number in range(10)),
        return_exceptions=True,
    )
    (winner,) = [number for number, outcome in enumerate(outcomes) if isinstance(outcome, int)]
    assert sum(isinstance(outcome, ConflictError) for outcome in outcomes) == 9
    assert (await clients[0].ledger.read(log)).entries == [b"%d" % winner]


async def test_a_version_that_the_log_never_had_is_a_conflict(clients: Clients, log: str) -> None:
    version = await clients[0].ledger.append(log, [b"first"], EMPTY)
    with pytest.raises(ConflictError):
        await clients[0].ledger.append(log, [b"second"], version + 1000)


async def test_repeating_a_write_id_adds_nothing(clients: Clients, log: str) -> None:
    ledger = clients[0].ledger
    version = await ledger.append(log, [b"once"], EMPTY, write_id="mine")
    await ledger.append(log, [b"later"], version)
    assert await ledger.append(log, [b"once"], EMPTY, write_id="mine") == version
    assert (await ledger.read(log)).entries == [b"once", b"later"]


async def test_a_pattern_is_read_in_pages_in_the_order_of_writing(
    clients: Clients, log: str
) -> None:
    ledger = clients[0].ledger
    await ledger.append(f"{log}.too.deep", [b"no"], EMPTY)
    for number in range(7):
        await ledger.append(f"{log}.{6 - number}", [b"%d" % number], EMPTY)
    first = await ledger.read(f"{log}.*", limit=4)
    second = await ledger.read(f"{log}.*", first.version, limit=4)
    assert first.entries + second.entries == [b"%d" % number for number in range(7)]
    assert [append.log for append in second.appends] == [f"{log}.2", f"{log}.1", f"{log}.0"]


async def test_a_star_may_stand_for_the_end_of_a_word(clients: Clients, log: str) -> None:
    for word in ("abz", "a", "ab.deep", "ab", "ac", "ab0"):
        await clients[0].ledger.append(f"{log}.{word}", [word.encode()], EMPTY)
    assert (await clients[0].ledger.read(f"{log}.ab*")).entries == [b"abz", b"ab", b"ab0"]


async def test_a_log_larger_than_a_batch_is_read_whole(clients: Clients, log: str) -> None:
    entries = [bytes([number]) * MAX_APPEND_BYTES for number in range(5)]
    version = EMPTY
    for entry in entries:
        version = await clients[0].ledger.append(log, [entry], version)
    assert (await clients[1].ledger.read(log)).entries == entries


@pytest.mark.parametrize("name", ["", "a..b", "a b", "a.>", "a\r\nPUB b"])
async def test_a_name_that_would_mean_something_to_nats_is_refused(
    clients: Clients, name: str
) -> None:
    with pytest.raises(ValueError, match="letters, digits"):
        await clients[0].ledger.read(name)
    with pytest.raises(ValueError, match="letters, digits"):
        await clients[0].ledger.append(name, [b""], EMPTY)


async def test_a_deposed_holder_can_write_nothing(clients: Clients, log: str) -> None:
    sleeper = await Lease.take(clients[0].ledger, log, EMPTY, b"sleeper")
    heir = await Lease.take(clients[1].ledger, log, sleeper.version, b"heir")
    for _ in range(2):
        with pytest.raises(DeposedError):
            await sleeper.append([b"late"])
    await heir.append([b"work"])
    assert (await clients[0].ledger.read(log)).entries == [b"sleeper", b"heir", b"work"]


@pytest.mark.parametrize("size_bytes", [0, 1, hashing.CHUNK_BYTES, 5 * hashing.CHUNK_BYTES + 3])
async def test_a_blob_comes_back_byte_for_byte(
    clients: Clients, tmp_path: Path, size_bytes: int
) -> None:
    data = random.Random(size_bytes).randbytes(size_bytes)
    (tmp_path / "file").write_bytes(data)
    blob_id = await clients[0].blobs.put(tmp_path / "file")
    assert blob_id == hashing.blob_id(data) == await clients[1].blobs.put(data)
    assert await clients[1].blobs.get(blob_id) == data
    assert await clients[1].blobs.size_bytes(blob_id) == size_bytes


async def test_deleting_a_blob_spares_another_with_the_same_chunks(clients: Clients) -> None:
    blobs, shared = clients[0].blobs, bytes(3 * hashing.CHUNK_BYTES)
    doomed, spared = await blobs.put(shared + b"doomed"), await blobs.put(shared + b"spared")
    await blobs.delete(doomed)
    assert await blobs.get(spared) == shared + b"spared"
    assert await blobs.put(shared + b"doomed") == doomed
    assert await blobs.get(doomed) == shared + b"doomed"


async def test_a_deleted_blob_is_gone_at_once(clients: Clients) -> None:
    for number in range(10):
        blob_id = await clients[0].blobs.put(b"short-lived %d" % number)
        await clients[0].blobs.delete(blob_id)
        with pytest.raises(NoSuchBlobError):
            await clients[1].blobs.get(blob_id)


@pytest.mark.parametrize("blob_id", ["0" * 64, "", "*", "../etc"])
async def test_an_unknown_blob_is_said_to_be_absent(clients: Clients, blob_id: str) -> None:
    with pytest.raises(NoSuchBlobError):
        await clients[0].blobs.get(blob_id)


async def test_the_bus_carries_messages_between_clients(clients: Clients, log: str) -> None:
    heard: list[bytes] = []
    await clients[1].bus.subscribe(f"winnow.{log}", heard.append)
    while not heard:
        await clients[0].bus.publish(f"winnow.{log}", b"hello")
        await asyncio.sleep(0.05)
    assert heard[0] == b"hello"

"""Blobs in a real S3 server."""

import asyncio
import contextlib
import random
import signal
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec import structs

from bench.storage.blob_rig import STORES, BlobRig, S3Server, blob_servers
from bench.storage.rig import patiently, until
from tests.farm.storage.blobs.test_wholeness import until_it_says
from winnow.farm.config import BucketConfig
from winnow.farm.runtime.tasks import stop
from winnow.farm.storage.access.interface import DamagedError, NoSuchBlobError, UnavailableError
from winnow.farm.storage.blobs.bucket import PART_BYTES, BlobBucket
from winnow.farm.storage.blobs.bucket_names import name_of
from winnow.farm.storage.blobs.remote import CallFailedError, remote_stores
from winnow.farm.storage.blobs.sealed import Key, first_line, seal
from winnow.trace.hashing import CHUNK_BYTES, blob_id, manifest_of

pytestmark = pytest.mark.anyio

LARGE = random.Random(1).randbytes(2 * PART_BYTES + 5)


async def test_a_bucket_keeps_blobs_through_its_outages(tmp_path: Path) -> None:
    """One story, since the server takes ten seconds to start."""
    with contextlib.closing(S3Server(tmp_path / "s3")) as server:
        await server.start()
        async with blob_servers(tmp_path, server.bucket) as rig, rig.client() as blobs:
            saved = {await blobs.put(data): data for data in (LARGE, b"", b"small")}
            large = Key(next(iter(saved)))
            assert not rig.copies(large.blob_id)
            assert server.bucket.secret_key not in (tmp_path / "config/worker.json").read_text()
            assert await blobs.size_bytes(large.blob_id) == len(LARGE)
            assert {name async for name in blobs.list()} == set(saved)

            # A worker cannot overwrite a blob, even one that goes up in parts.
            async with remote_stores(rig.farm.worker.access) as stores:
                with pytest.raises(CallFailedError):
                    await stores[0].save(large, seal(LARGE[:-1] + b"?", manifest_of(LARGE)))
            bucket = BlobBucket(server.bucket, rig.farm.store.access.farm_id)
            _, *rest = [piece async for piece in bucket.read(large.blob_id, first=3)]
            assert b"".join(rest) == LARGE[3 * CHUNK_BYTES :]

            # A late deletion spares the next generation.
            again = await blobs.put(b"again")
            await blobs.put(b"again", generation=1)
            await blobs.delete(again, generation=0)
            assert await blobs.get(again) == b"again"
            await blobs.delete(again, generation=1)

            # Damage in the bucket is found, and a bucket that is missing is not an empty one.
            await bucket.save(Key(again), seal(b"agony", manifest_of(b"again")))
            with pytest.raises(DamagedError):
                await blobs.get(again)
            with pytest.raises(UnavailableError):
                await BlobBucket(structs.replace(server.bucket, url="s3://other"), "a").confirm(
                    large
                )

            # Any one store speaks for the bucket.
            rig.kill(*STORES[:2])
            with pytest.raises(NoSuchBlobError):
                await blobs.get("0" * 64)

            for fault in (signal.SIGSTOP, signal.SIGKILL):
                server.signal(fault)
                calls = (blobs.get(large.blob_id), blobs.put(b"new"), blobs.require_room())
                outcomes = await asyncio.gather(*calls, return_exceptions=True)
                assert all(isinstance(outcome, UnavailableError) for outcome in outcomes)
            server.close()
            await server.start()
            for name, data in saved.items():
                assert await patiently(lambda: blobs.get(name)) == data  # noqa: B023


async def test_a_damaged_object_does_not_hide_a_sound_one_of_another_generation(
    tmp_path: Path,
) -> None:
    """On a farm that has been restored, a second submission does not overwrite a worker's copy."""
    data = LARGE[: 3 * CHUNK_BYTES]
    name, sealed = blob_id(data), first_line(manifest_of(data)) + data
    with contextlib.closing(S3Server(tmp_path / "s3")) as server:
        await server.start()
        async with blob_servers(tmp_path, server.bucket) as rig, rig.client() as blobs:
            bucket = BlobBucket(server.bucket, farm_id := rig.farm.store.access.farm_id)
            await blobs.put(data, generation=7)
            for damaged in (b"?" + sealed[1:], sealed[:-1] + b"?", sealed[: 2 * CHUNK_BYTES]):
                for generation in (0, 1):
                    await bucket._store.put_async(name_of(Key(name, generation), farm_id), damaged)
                assert await blobs.get(name) == data
                _, *rest = [piece async for piece in bucket.read(name, first=2)]
                assert rest == [data[2 * CHUNK_BYTES :]]


async def _save(bucket: BlobBucket, data: bytes) -> Key:
    await bucket.save(key := Key(blob_id(data)), seal(data, manifest_of(data)))
    return key


async def _has(bucket: BlobBucket, key: Key) -> bool:
    try:
        await bucket.confirm(key)
    except NoSuchBlobError:
        return False
    return True


async def test_no_deletion_takes_an_object_that_another_farm_may_rely_on(tmp_path: Path) -> None:
    with contextlib.closing(S3Server(tmp_path / "s3")) as server:
        await server.start()
        ours, theirs = BlobBucket(server.bucket, "ours"), BlobBucket(server.bucket, "theirs")

        own = await _save(ours, b"only ours")
        await ours.delete(own)
        assert not await ours._sizes_from(own.blob_id), "its room is free"

        both, _ = await _save(ours, b"sent to both"), await _save(theirs, b"sent to both")
        read = await _save(ours, b"ours, and read by the other")
        assert not (await theirs.listing(read.blob_id)).copies and await _has(theirs, read)
        old = Key(blob_id(b"of the last release"))
        sealed = first_line(manifest_of(b"of the last release")) + b"of the last release"
        await ours._store.put_async(str(old), sealed)
        assert await _has(ours, old) and (await ours.listing(old.blob_id)).copies == {str(old)}
        for key in (both, read, old):
            await ours.delete(key)
            assert await _has(theirs, key) and not await _has(ours, key)
            assert not (await ours.listing(key.blob_id)).copies
        assert await _has(ours, await _save(ours, b"of the last release"))

        ours.note_earlier_readers(True)
        during = await _save(ours, b"saved during an upgrade")
        assert {*await ours._sizes_from(during.blob_id)} == {str(during), name_of(during, "ours")}


@contextlib.asynccontextmanager
async def on_a_stand_in(
    folder: Path, refuses: Callable[[web.BaseRequest], Awaitable[bool]]
) -> AsyncIterator[BlobRig]:
    """This bucket is always empty, and can change its mind at once."""

    async def answer(request: web.BaseRequest) -> web.Response:
        if request.method == "GET":
            return web.Response(text="<ListBucketResult></ListBucketResult>")
        return web.Response(status=403 if await refuses(request) else 200, headers={"ETag": '"0"'})

    async with RawTestServer(answer) as server:
        bucket = BucketConfig("s3://winnow/farm", str(server.make_url("")), "here", "key", "secret")
        async with blob_servers(folder, bucket) as rig:
            yield rig


async def test_no_store_is_whole_while_the_bucket_refuses_writes(tmp_path: Path) -> None:
    may_write = True

    async def refuses(request: web.BaseRequest) -> bool:
        return not may_write

    async with on_a_stand_in(tmp_path, refuses) as rig, rig.client() as blobs:
        await until_it_says(rig, "", *STORES)
        may_write = False
        with pytest.raises(UnavailableError):
            await blobs.put(b"trace")
        await until_it_says(rig, "it can take no trace", *STORES)
        may_write = True
        await until_it_says(rig, "", *STORES)


async def test_no_store_has_room_while_the_bucket_refuses_every_write(tmp_path: Path) -> None:
    async def refuses(request: web.BaseRequest) -> bool:
        return True

    async with on_a_stand_in(tmp_path, refuses) as rig, rig.client() as blobs:
        await until_it_says(rig, "it can take no trace", *STORES)
        (outcome,) = await asyncio.gather(blobs.require_room(), return_exceptions=True)
    assert isinstance(outcome, UnavailableError)


@pytest.mark.parametrize("limit", ["no overwriting", "no object over 1 MiB"])
async def test_a_bucket_that_takes_new_small_traces_has_room_whatever_else_it_refuses(
    tmp_path: Path, limit: str
) -> None:
    written = set[str]()

    async def refuses(request: web.BaseRequest) -> bool:
        size_bytes = sum([len(piece) async for piece in request.content.iter_any()])
        is_overwriting = request.method == "PUT" and request.path in written
        written.add(request.path)
        return is_overwriting if limit == "no overwriting" else size_bytes > 2**20

    async with on_a_stand_in(tmp_path, refuses) as rig, rig.client() as blobs:
        await until_it_says(rig, "", *STORES)
        with pytest.raises(UnavailableError):
            for _ in range(2):
                await blobs.put(bytes(2**21))
        await until_it_says(rig, "it can take no trace", *STORES)
        await blobs.require_room()
        await blobs.put(b"a small trace")


async def test_a_bucket_whose_quota_is_used_up_has_no_room_until_that_is_raised(
    tmp_path: Path,
) -> None:
    room_bytes = 0

    async def refuses(request: web.BaseRequest) -> bool:
        return len(await request.read()) > room_bytes

    async with on_a_stand_in(tmp_path, refuses) as rig, rig.client() as blobs:
        with pytest.raises(UnavailableError):
            await blobs.put(b"trace")
        await until_it_says(rig, "it can take no trace", *STORES)
        with pytest.raises(UnavailableError, match="the bucket fails"):
            await blobs.require_room()
        room_bytes = 10_000
        await patiently(blobs.require_room)


async def test_a_cancelled_upload_leaves_no_parts_in_the_bucket() -> None:
    methods: list[str] = []

    async def answer(request: web.BaseRequest) -> web.Response:
        async for _ in request.content.iter_any():
            pass
        methods.append(request.method)
        begun = "<Result><UploadId>1</UploadId></Result>" if request.method == "POST" else ""
        return web.Response(text=begun, headers={"ETag": '"0"'})

    async def stalling() -> AsyncIterator[bytes]:
        yield LARGE
        await asyncio.Event().wait()

    async with RawTestServer(answer) as server:
        config = BucketConfig("s3://winnow/farm", str(server.make_url("")), "here", "key", "secret")
        saving = asyncio.create_task(BlobBucket(config, "a").save(Key(blob_id(LARGE)), stalling()))
        await until(lambda: "PUT" in methods)
        await stop(saving)
    assert methods[-1] == "DELETE"


async def test_a_blob_can_be_restored_to_a_bucket_that_refuses_deletions(tmp_path: Path) -> None:
    (path := tmp_path / "file").write_bytes(b"trace")
    earlier, written = Key(blob_id(b"trace")), set()

    async def refuses(request: web.BaseRequest) -> bool:
        if request.method == "PUT":
            written.add(Path(request.path).name.partition(".farm-")[0])
        return request.method != "PUT"

    async with on_a_stand_in(tmp_path, refuses) as rig, rig.client() as blobs:
        await blobs.put_in_place_of([earlier], path, Key(earlier.blob_id, 7))
    # The copy that stays is the one that is read, and it may have been damaged.
    assert written >= {str(earlier), f"{earlier.blob_id}.7"}


async def test_no_store_is_whole_once_the_bucket_has_refused_a_trace_for_its_size(
    tmp_path: Path,
) -> None:
    """A bucket whose quota is used up still takes empty files."""
    room_bytes, size_of = 1000, {}

    async def refuses(request: web.BaseRequest) -> bool:
        if (size_bytes := len(await request.read())) <= room_bytes:
            size_of[request.path] = size_bytes
        return size_bytes > room_bytes

    async with on_a_stand_in(tmp_path, refuses) as rig, rig.client() as blobs:
        await until_it_says(rig, "", *STORES)
        with pytest.raises(UnavailableError):
            await blobs.put(bytes(5000))
        await until_it_says(rig, "it can take no trace", *STORES)
        room_bytes = 10_000
        await until_it_says(rig, "", *STORES)
        await until(lambda: not any(size_of.values()))  # the trials take no room afterwards


async def test_a_bucket_that_asks_to_slow_down_is_not_taken_for_one_that_fails() -> None:
    refusals = [
        web.Response(status=503, text="<Error><Code>SlowDown</Code></Error>") for _ in range(4)
    ]
    saved: list[bytes] = []

    async def answer(request: web.BaseRequest) -> web.Response:
        body = await request.read()
        if refusals:
            return refusals.pop()
        saved.append(body)
        return web.Response(headers={"ETag": '"0"'})

    async with RawTestServer(answer) as server:
        config = BucketConfig("s3://winnow/farm", str(server.make_url("")), "here", "key", "secret")
        await BlobBucket(config, "a").save(Key(blob_id(b"log")), seal(b"log", manifest_of(b"log")))
    assert saved == [first_line(manifest_of(b"log")) + b"log"]

"""Blobs in an S3 bucket, for those who already run Ceph, Swift, SeaweedFS or a cloud.

The stores then keep no copies, so the promise that an acknowledged trace is never lost rests on the
bucket. Blobs still pass through a store, which checks them on the way. So no worker holds the
bucket's keys, with which it could overwrite or delete any trace. bucket_names.py says how farms
that share a bucket keep out of each other's way.
"""

import asyncio
import contextlib
import datetime
import math
import random
import secrets
from collections.abc import (
    AsyncGenerator,
    AsyncIterable,
    AsyncIterator,
    Awaitable,
    Callable,
    Iterator,
)
from functools import partial
from typing import TypeVar

from obstore.exceptions import BaseError
from obstore.store import S3Store

from winnow.farm.config import BucketConfig
from winnow.farm.storage.access.interface import DamagedError, NoSuchBlobError, UnavailableError
from winnow.farm.storage.blobs.bucket_names import DAMAGED, DELETED, BucketContents, name_of
from winnow.farm.storage.blobs.remote import Listing, Stock
from winnow.farm.storage.blobs.sealed import Key, SealedReader, WrongBytesError, first_line, joined
from winnow.trace.hashing import CHUNK_BYTES

# A smaller blob is uploaded in one request, and a larger one in parts of this size. S3 wants at
# least 5 MiB in each part.
PART_BYTES = 8 * 2**20
# Our callers try again by themselves, and would rather hear of an outage soon.
RETRY = datetime.timedelta(seconds=2)
# A request fails once nothing has come for the first of these times. A download goes at the pace of
# its reader, so the limit on a whole request must be far longer.
SILENCE, LONGEST_REQUEST = datetime.timedelta(seconds=30), datetime.timedelta(days=1)
# A bucket that asks us to slow down is working, so a request is repeated after about these pauses.
SLOW_DOWN_PAUSES_S = (0.5, 1.0, 2.0, 4.0)
# A bucket that answers may still refuse writes, so each store writes an empty file this often. When
# a blob has been refused, it tries a file of that size at once, and again until that is taken.
TRY_WRITING_EVERY_S = 15.0
TRY_AGAIN_S = 1.0
TRY_AGAIN_BYTES_PER_S = 1e6
# A bucket may refuse only large objects, or only overwriting. So it counts as full only while it
# refuses a new object of at most this size too.
SMALL_TRACE_BYTES = 2**16
ABORT_S = 3.0  # how long a cancelled upload waits for the bucket to drop its parts

_NO_TRACE = "it can take no trace"

Answer = TypeVar("Answer")


class BlobBucket:
    """Keeps a blob server's copies in an S3 bucket. Its methods are those of BlobFolder."""

    is_nearly_full = False  # All stores share the bucket, so no other is a better choice.

    def __init__(self, bucket: BucketConfig, farm_id: str) -> None:
        self._farm_id = farm_id
        settings = {
            "endpoint": bucket.endpoint,
            "region": bucket.region,
            "access_key_id": bucket.access_key,
            "secret_access_key": bucket.secret_key,
        }
        self._store = S3Store.from_url(
            bucket.url,
            # What is not given comes from the usual AWS_ variables, or from the machine's role.
            config={name: value for name, value in settings.items() if value},  # type: ignore[arg-type]
            client_options={
                "allow_http": bucket.endpoint.startswith("http://"),
                "read_timeout": SILENCE,
                "timeout": LONGEST_REQUEST,
            },
            retry_config={"max_retries": 2, "retry_timeout": RETRY},
        )
        self._fault = "it has not yet written to the bucket"
        self._is_full = False
        self._has_doubt = asyncio.Event()
        self._refused_bytes = 0  # of the last blob that was refused, up to one part
        self._has_earlier_readers = False

    def note_earlier_readers(self, are_there: bool) -> None:
        """While there are some, each blob is also saved under the name that they look for."""
        self._has_earlier_readers = are_there

    async def keep_trying_to_write(self, store: str) -> None:
        """Finds out whether the bucket takes writes, which `stock` then tells."""
        name = f"written-by-{store}"
        while True:
            is_news = self._has_doubt.is_set() or not self._fault.startswith(_NO_TRACE)
            self._has_doubt.clear()
            size_bytes, self._refused_bytes = self._refused_bytes, 0
            try:
                # The empty file comes last, to give the room back.
                for trial in (bytes(size_bytes), b"") if size_bytes else (b"",):
                    with _outages():
                        await self._store.put_async(name, trial, use_multipart=False)
                self._fault, self._is_full = "", False
            except UnavailableError as error:
                if is_news or self._is_full:
                    self._is_full = not await self._takes_a_new_object(name, size_bytes)
                self._refused_bytes = self._refused_bytes or size_bytes
                size = f" of {size_bytes:,} bytes" if size_bytes else ""
                self._fault = f"{_NO_TRACE}{size}, since {error}"
            await asyncio.sleep(max(TRY_AGAIN_S, size_bytes / TRY_AGAIN_BYTES_PER_S))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(0 if self._fault else TRY_WRITING_EVERY_S):
                    await self._has_doubt.wait()

    async def require_to_be_let_in(self) -> None:
        """Raises UnavailableError unless our keys may list, write and read, as a store must."""
        name = "written-to-try-the-keys"
        with _outages():
            await self._sizes_from(name)
            await self._store.put_async(name, b"", use_multipart=False)
            await self._store.get_async(name)

    async def _takes_a_new_object(self, start: str, size_bytes: int) -> bool:
        name, trial = f"{start}-{secrets.token_hex(8)}", bytes(min(size_bytes, SMALL_TRACE_BYTES))
        try:
            await _slowing_down(partial(self._store.put_async, name, trial, use_multipart=False))
        except (BaseError, FileNotFoundError):
            return False
        with contextlib.suppress(BaseError, FileNotFoundError):
            await self._store.delete_async(name)
        return True

    async def save(self, key: Key, checked: AsyncIterable[bytes]) -> None:
        """Uploads a blob.

        If a piece fails its check, the upload is abandoned and replaces nothing.
        """
        name, pieces, start = name_of(key, self._farm_id), aiter(checked), bytearray()
        async for piece in pieces:
            start += piece
            if len(start) >= PART_BYTES:
                break
        try:
            with _outages():
                if len(start) < PART_BYTES:
                    put = partial(self._store.put_async, name, bytes(start), use_multipart=False)
                    await _slowing_down(put)
                else:
                    await self._put_in_parts(name, joined(bytes(start), pieces))
                if self._has_earlier_readers:
                    await _slowing_down(partial(self._store.copy_async, name, str(key)))
        except UnavailableError:
            self._refused_bytes = min(len(start), PART_BYTES)
            self._has_doubt.set()
            raise

    async def _put_in_parts(self, name: str, pieces: AsyncIterator[bytes]) -> None:
        """A bucket keeps the parts of an upload until that is aborted. The library aborts one whose
        source fails, but not one that is cancelled, so a cancellation makes the source fail.

        A part that is under way can outlast the abort. So parts go one at a time, and the library
        then takes no further piece until the last part is done.
        """
        cancelled = asyncio.get_running_loop().create_future()
        source = _failing_after(cancelled, pieces)
        upload = asyncio.ensure_future(
            self._store.put_async(name, source, chunk_size=PART_BYTES, max_concurrency=1)
        )
        try:
            await asyncio.shield(upload)
        except asyncio.CancelledError:
            cancelled.set_result(None)
            with contextlib.suppress(Exception):
                async with asyncio.timeout(ABORT_S):
                    await asyncio.shield(upload)
            raise

    async def read(self, blob_id: str, first: int = 0) -> AsyncGenerator[bytes, None]:
        """Where one generation of the blob is damaged, it goes on with the next."""
        manifest, damage = None, None
        with _outages():
            async for name, size_bytes in self._copies_of(blob_id):
                try:
                    reader = SealedReader(blob_id, self._pieces_of(name, 0, size_bytes))
                    is_at_the_start = manifest is None
                    if manifest is None:
                        manifest = await reader.manifest()
                        yield first_line(manifest)
                    if first or not is_at_the_start:
                        offset = len(first_line(manifest)) + first * CHUNK_BYTES
                        reader = SealedReader(blob_id, self._pieces_of(name, offset, size_bytes))
                    async for chunk in reader.chunks(manifest, first):
                        yield chunk
                        first += 1
                    return
                except WrongBytesError as error:
                    damage = error
                    with contextlib.suppress(BaseError):
                        await self._store.put_async(name + DAMAGED, b"", use_multipart=False)
        if damage is None:
            raise NoSuchBlobError("the bucket does not have it")
        raise DamagedError(f"the bucket's copy is damaged: {damage}") from damage

    async def confirm(self, key: Key) -> None:
        async for _ in self.read(key.blob_id):
            pass

    async def delete(self, key: Key, unix_s: float = math.inf, heir: int | None = None) -> None:
        name = name_of(key, self._farm_id)
        with _outages():
            contents = await self._contents(key.blob_id)
            await self._store.delete_async(name)
            if contents.foreign or any(copy.key == key for copy in contents.shared):
                with contextlib.suppress(BaseError):  # a full bucket must still be able to delete
                    await self._store.put_async(name + DELETED, b"", use_multipart=False)

    async def listing(self, prefix: str) -> Listing:
        with _outages():
            copies = (await self._contents(prefix)).lasting
        sound = frozenset(str(copy.key) for copy in copies if not copy.was_damaged)
        return Listing(sound, damaged=frozenset(str(copy.key) for copy in copies) - sound)

    async def stock(self, revisions: bool) -> Stock:
        with _outages():
            await self._sizes_from("probe")
        return Stock(free_bytes=0, has_room=not self._is_full, lacking=0, fault=self._fault)

    async def _copies_of(self, blob_id: str) -> AsyncIterator[tuple[str, int]]:
        """The name and the size of each copy. The usual one comes first, with no listing.

        A farm may come to rely on whatever it has read, as when it takes the place of one that was
        lost. So it reads another farm's object only by making a copy of its own.
        """
        usual = name_of(Key(blob_id), self._farm_id)
        tried = None
        with contextlib.suppress(FileNotFoundError):
            tried = usual, (await self._store.head_async(usual))["size"]
        if tried is not None:
            yield tried
        # A listing fails if the whole bucket is missing, so that is not mistaken for a missing
        # blob.
        contents = await self._contents(blob_id)
        for copy in contents.lasting:
            if (copy.name, copy.size_bytes) != tried:
                yield copy.name, copy.size_bytes
        for copy in () if contents.lasting else contents.foreign:
            await self._store.copy_async(copy.name, usual)
            yield usual, copy.size_bytes

    async def _contents(self, start: str) -> BucketContents:
        return BucketContents(await self._sizes_from(start), self._farm_id)

    async def _sizes_from(self, start: str) -> dict[str, int]:
        """The objects whose names begin with `start`, each with its size in bytes."""
        sizes: dict[str, int] = {}
        async for page in self._store.list(offset=start):
            for found in page:
                if not found["path"].startswith(start):
                    return sizes
                sizes[found["path"]] = found["size"]
        return sizes

    async def _pieces_of(self, name: str, offset: int, size_bytes: int) -> AsyncIterator[bytes]:
        if offset >= size_bytes:  # the bucket's refusal would look like an outage
            return
        found = await _slowing_down(
            lambda: self._store.get_async(name, options={"range": {"offset": offset}})
        )
        async for piece in found.stream(min_chunk_size=CHUNK_BYTES):
            yield bytes(piece)


async def _failing_after(
    cancelled: asyncio.Future[None], pieces: AsyncIterator[bytes]
) -> AsyncIterator[bytes]:
    while True:
        reading = asyncio.ensure_future(anext(pieces, None))
        await asyncio.wait((reading, cancelled), return_when=asyncio.FIRST_COMPLETED)
        if reading.cancel():
            yield b""  # for which the library awaits the part that is under way
            raise ConnectionAbortedError("the upload was cancelled")
        if (piece := reading.result()) is None:
            return
        yield piece


async def _slowing_down(request: Callable[[], Awaitable[Answer]]) -> Answer:
    for pause_s in SLOW_DOWN_PAUSES_S:
        try:
            return await request()
        except BaseError as error:
            if "<Code>SlowDown</Code>" not in str(error):
                raise
        await asyncio.sleep(pause_s * random.uniform(0.5, 1.5))
    return await request()


@contextlib.contextmanager
def _outages() -> Iterator[None]:
    try:
        yield
    except (BaseError, FileNotFoundError) as error:
        raise UnavailableError(f"the bucket fails: {str(error).splitlines()[0]}") from error

"""Saves a blob on three stores, and reads it from any.

A put goes to the blob's three homes at once, one in each zone (see placement.py). If one fails or
is slow, another store is asked as well, of the same zone if it can be. The put returns once three
have synced the blob, in two zones at least. A read asks one store, and then the next. It checks
every chunk against the id, so it needs no quorum: bytes with the right hash cannot be stale.

Only "there is no such blob" needs every store's word, since the silent one may have the last copy.
"""

import asyncio
import contextlib
import math
import random
from collections.abc import (
    AsyncGenerator,
    AsyncIterable,
    AsyncIterator,
    Awaitable,
    Callable,
    Iterable,
    Mapping,
    Sequence,
)
from functools import partial
from http import HTTPStatus
from pathlib import Path

from winnow.farm.config import COPIES, Access
from winnow.farm.storage.access.interface import DamagedError, NoSuchBlobError, UnavailableError
from winnow.farm.storage.access.members import Members
from winnow.farm.storage.blobs.hedging import HEDGE_S, Answer, TooFewAnswersError, first_answers
from winnow.farm.storage.blobs.membership import on_the_present_stores, vouched_for
from winnow.farm.storage.blobs.remote import (
    DISTRUST_S,
    LONG_AGO_UNIX_S,
    PATIENCE_S,
    PREFIXES,
    SILENCE_S,
    CallFailedError,
    KnownStores,
    Listing,
    RemoteStore,
    by_preference,
    remote_stores,
)
from winnow.farm.storage.blobs.sealed import (
    HASHED_AT_ONCE_BYTES,
    Key,
    SealedReader,
    WrongBytesError,
    first_line,
    seal,
)
from winnow.trace.hashing import CHUNK_BYTES, Manifest, digest, is_blob_id, manifest_of

FOLLOW_EVERY_S = 60.0
# New work is promised its refusal within 5 s, however many stores have to be asked in turn.
REFUSE_WITHIN_S = 4.3
# A download goes on from the chunk at which it stalled. So a path that carries this much between
# two stalls is only as bad as a slow link.
MOST_REHEARSED_BYTES = 16 * CHUNK_BYTES
# An upload also gets time for its size. It is slow, and the next store is asked too, once it has
# taken longer than it would at the first rate. It is given up at the second.
USUAL_BYTES_PER_S = 30e6
SLOWEST_BYTES_PER_S = 1e6


class _TooSlowError(Exception):
    """A store took too long over one chunk, and another should be tried."""


async def _next_within(chunks: AsyncIterator[bytes], limit_s: float | None) -> bytes:
    try:
        async with asyncio.timeout(limit_s) as limit:
            return await anext(chunks)
    except TimeoutError:
        if limit.expired():
            raise _TooSlowError from None
        raise


class StoredBlobs:
    """Saves and reads blobs on the farm's stores.

    `copies` is how many stores must save each blob: 3, or 1 if the stores only pass blobs on to an
    S3 bucket.
    """

    def __init__(self, stores: Sequence[RemoteStore], copies: int) -> None:
        self._stores = stores
        self._copies = copies
        # It does not matter which machine passes a blob on to a bucket.
        self._counting = on_the_present_stores if copies == 1 else vouched_for
        # Gives the farm's time, where that is known. No tombstone is dated later.
        self.unix_s: Callable[[], float] = lambda: math.inf
        # Whether a listing may rest on stores that cannot show that they have lost no copy.
        self.trusts_unchecked_stores = False
        # The largest upload and download that got no answer, until as much has got through.
        self._stalled_up_bytes = self._stalled_down_bytes = 0

    @property
    def members(self) -> Members:
        """The farm's stores, as far as their answers have shown them."""
        return self._stores.members if isinstance(self._stores, KnownStores) else Members()

    async def keep_following(self) -> None:
        """Keeps `members` up to date on a node that makes no other calls, as an idle worker."""
        while True:
            await asyncio.sleep(FOLLOW_EVERY_S * random.uniform(0.5, 1.5))
            with contextlib.suppress(CallFailedError):
                await random.choice(self._stores).ask_for_members()

    async def keep_trying_the_distrusted(self) -> None:
        """An echo that fails renews the distrust, so no transfer need wait to find that out."""
        while True:
            await asyncio.sleep(DISTRUST_S / 2)
            distrusted = (store for store in self._stores if store.is_distrusted)
            await asyncio.gather(*(store.echo() for store in distrusted), return_exceptions=True)

    async def put(self, source: bytes | Path, generation: int = 0) -> str:
        is_small = isinstance(source, bytes) and len(source) <= HASHED_AT_ONCE_BYTES
        manifest = manifest_of(source) if is_small else await asyncio.to_thread(manifest_of, source)
        key = Key(digest(manifest.encode()), generation)
        return (await self._save_past_tombstones(key, source, manifest)).blob_id

    async def put_in_place_of(self, earlier: Iterable[Key], source: Path, key: Key) -> None:
        """Saves a file under `key`, and then frees the room of that blob's `earlier` generations.

        Raises WrongBytesError, and changes nothing, if the file is not that blob. The stores check
        what they get against the id, so nothing goes unless that very blob has been synced anew.
        """
        try:
            manifest = await asyncio.to_thread(manifest_of, source)
        except OSError as error:
            raise WrongBytesError(f"{source} cannot be read: {error}") from error
        if digest(manifest.encode()) != key.blob_id:
            raise WrongBytesError(f"{source} is not blob {key.blob_id}")
        saved = await self._save_past_tombstones(key, source, manifest)
        for spare in earlier:
            if spare.blob_id == saved.blob_id and spare != saved:
                try:
                    # The blob is still wanted, so these tombstones have no date, and remove no copy
                    # elsewhere. Such a copy becomes one more of the generation that was saved.
                    await self._bury(spare, LONG_AGO_UNIX_S, heir=saved.generation)
                except UnavailableError:
                    # A copy that stays may be the one that a bucket gives out, so it must be sound.
                    with contextlib.suppress(UnavailableError):
                        await self._save(spare, source, manifest)

    async def get(self, blob_id: str) -> bytes:
        return b"".join([chunk async for chunk in self.stream(blob_id)])

    async def stream(self, blob_id: str) -> AsyncIterator[bytes]:
        async with contextlib.aclosing(self.stream_sealed(blob_id)) as pieces:
            await anext(pieces)
            async for chunk in pieces:
                yield chunk

    async def stream_sealed(self, blob_id: str, may_leave: int = 0) -> AsyncGenerator[bytes, None]:
        """Streams a file as a store keeps it: a line with its chunks' hashes, then its bytes.

        If a store fails on the way, the next one goes on from the same chunk. So it does if a store
        is only slow over a chunk, but no more than `may_leave` times.
        """
        given, failures, size_bytes, has_begun = 0, 0, 0, False
        while True:
            try:
                async with self._open(blob_id, given) as (manifest, reader):
                    size_bytes = manifest.size_bytes
                    if not has_begun:
                        has_begun = True
                        yield first_line(manifest)
                    chunks = reader.chunks(manifest, given)
                    while given < len(manifest.chunks):
                        yield await _next_within(chunks, PATIENCE_S if may_leave else None)
                        given, failures = given + 1, 0
                    return
            except _TooSlowError:
                may_leave -= 1
            except (CallFailedError, WrongBytesError) as error:
                failures += 1
                if isinstance(error, CallFailedError):
                    stalled_bytes = min(size_bytes, MOST_REHEARSED_BYTES)
                    self._stalled_down_bytes = max(self._stalled_down_bytes, stalled_bytes)
                if failures > len(self._stores):
                    raise UnavailableError(f"blob {blob_id} cannot be read: {error}") from error

    async def size_bytes(self, blob_id: str) -> int:
        async with self._open(blob_id, first=2**31) as (manifest, _):
            return manifest.size_bytes

    async def delete(self, blob_id: str, generation: int = 0) -> None:
        """Deletes a blob on three stores, each of which keeps a tombstone for it.

        Any other store that has a copy drops it when it sees those tombstones.
        """
        await self._bury(Key(blob_id, generation), self.unix_s())

    async def mark_unclaimed(self, key: Key, unix_s: int) -> int | None:
        """Marks each copy that has no mark yet, and gives the time of the latest mark.

        Gives None if there is no copy that this farm could delete.
        """
        marks = await self._on_each(key, lambda store: store.mark_unclaimed(key, unix_s))
        return max(filter(None, marks), default=None)

    async def drop_unclaimed(self, key: Key, since_unix_s: int) -> bool:
        """Deletes the copies that have been marked since then. Returns whether none is left.

        Each store decides for its own copy, so an upload keeps all three of those that it made.
        """
        return all(await self._on_each(key, lambda store: store.drop_unclaimed(key, since_unix_s)))

    async def _on_each(
        self, key: Key, call: Callable[[RemoteStore], Awaitable[Answer]]
    ) -> Sequence[Answer]:
        """Makes the call on every store that may have a copy, and gives the answers that came."""
        answers: list[Answer] = []

        async def ask(store: RemoteStore) -> None:
            with contextlib.suppress(CallFailedError):
                answers.append(await call(store))

        await asyncio.gather(*(ask(store) for store in self._stores if not store.is_distrusted))
        if len(self._stores) - len(answers) >= COPIES:
            raise UnavailableError(f"too few stores answer about blob {key.blob_id}")
        return answers

    async def _bury(self, key: Key, unix_s: float, heir: int | None = None) -> None:
        try:
            await self._on_enough(key.blob_id, lambda store: store.delete(key, unix_s, heir))
        except UnavailableError as error:
            raise UnavailableError(f"blob {key.blob_id} cannot be deleted now: {error}") from error

    async def _on_enough(
        self,
        blob_id: str,
        call: Callable[[RemoteStore], Awaitable[Answer]],
        hedge_s: float = HEDGE_S,
        needs_room: bool = False,
    ) -> Sequence[Answer]:
        """Makes the call on as many of the farm's stores as must have a copy of this blob."""

        async def ask() -> Sequence[Answer]:
            try:
                stores = self._in_order(blob_id)
                return await first_answers(stores, call, self._copies, hedge_s, needs_room)
            except TooFewAnswersError as error:
                raise UnavailableError(self._too_few(error)) from error

        return await self._counting(self._stores, ask)

    async def list(self) -> AsyncIterator[str]:
        """Gives the id of every blob, or raises UnavailableError if the list could lack some."""
        for prefix in PREFIXES:
            for blob_id in await self._ids_under(prefix):
                yield blob_id

    async def keys_by_id(self) -> Mapping[str, Sequence[Key]]:
        """The keys of every blob. It fails as `list` does."""
        keys: dict[str, tuple[Key, ...]] = {}
        for prefix in PREFIXES:
            for key in await self.keys_under(prefix):
                keys[key.blob_id] = (*keys.get(key.blob_id, ()), key)
        return keys

    async def is_listed(self, blob_id: str) -> bool:
        """Whether `list` would give this blob. It needs no answer from every store either."""
        return blob_id in await self._ids_under(blob_id[:2])

    async def generations(self, blob_id: str) -> set[int]:
        keys = await self.keys_under(blob_id[:2])
        return {key.generation for key in keys if key.blob_id == blob_id}

    async def require_room(self) -> None:
        """Raises UnavailableError unless enough stores answer and have room for new traces."""

        async def ask(store: RemoteStore) -> None:
            stock = await store.stock()
            if stock.write_error:
                raise CallFailedError(store.name, f"it cannot make a file ({stock.write_error})")
            if not stock.has_room and self._copies == 1:
                raise CallFailedError(store.name, stock.fault)
            if not stock.has_room:
                free = f"{stock.free_bytes // 2**20} MiB free"
                reason = f"its disk is nearly full ({free}): make room, or set a retention"
                raise CallFailedError(store.name, reason)

        try:
            async with asyncio.timeout(REFUSE_WITHIN_S):
                await self._on_enough("", ask)
        except TimeoutError:
            raise UnavailableError("no storage quorum: too few stores answer in time") from None

    async def are_in_reach(self) -> bool:
        """A path may carry an echo and stall later. So once a transfer has got no answer, the
        stores are in reach only if as many bytes get through.
        """
        stalled = self._stalled_up_bytes, self._stalled_down_bytes
        if not await self._enough_answer(lambda store: store.echo(), HEDGE_S):
            return False
        if any(stalled):
            hedge_s = HEDGE_S + sum(stalled) / USUAL_BYTES_PER_S
            if not await self._enough_answer(lambda store: store.rehearse(*stalled), hedge_s):
                return False
            if (self._stalled_up_bytes, self._stalled_down_bytes) == stalled:
                self._stalled_up_bytes = self._stalled_down_bytes = 0
        return True

    async def _enough_answer(
        self, call: Callable[[RemoteStore], Awaitable[None]], hedge_s: float
    ) -> bool:
        async def ask(store: RemoteStore) -> None:
            try:
                await call(store)
            except CallFailedError as failure:
                if failure.status is None:  # a refusal is an answer too
                    raise

        try:
            await self._on_enough("", ask, hedge_s)
        except UnavailableError as error:
            # Stores that turn this machine away do not give their lists, but they are in reach.
            cause = error.__cause__
            return isinstance(cause, TooFewAnswersError) and any(cause.statuses)
        return True

    def _in_order(self, blob_id: str) -> Sequence[RemoteStore]:
        by_name = {store.name: store for store in self._stores}
        return [by_name[name] for name in by_preference(by_name, blob_id)]

    async def _save_past_tombstones(
        self, key: Key, source: bytes | Path, manifest: Manifest
    ) -> Key:
        while not await self._save(key, source, manifest):
            key = Key(key.blob_id, key.generation + 1)
        return key

    async def _save(self, key: Key, source: bytes | Path, manifest: Manifest) -> bool:
        size_bytes = len(first_line(manifest)) + manifest.size_bytes
        return await self.save_sealed(key, partial(seal, source, manifest), size_bytes)

    async def save_sealed(
        self, key: Key, sealed: Callable[[], AsyncIterable[bytes]], size_bytes: int
    ) -> bool:
        """Uploads a file, in the form in which a store keeps it, to as many as must have a copy.

        Returns False if a file with this key was deleted before. The caller must then save it under
        the next generation number.
        """

        async def save_on(store: RemoteStore) -> bool:
            try:
                async with asyncio.timeout(SILENCE_S + size_bytes / SLOWEST_BYTES_PER_S):
                    await store.save(key, sealed(), size_bytes)
            except TimeoutError:
                raise CallFailedError(store.name, "it does not take the bytes") from None
            except CallFailedError as failure:
                if failure.status == HTTPStatus.CONFLICT:
                    return False
                raise
            return True

        hedge_s = HEDGE_S + size_bytes / USUAL_BYTES_PER_S
        try:
            return all(await self._on_enough(key.blob_id, save_on, hedge_s, needs_room=True))
        except UnavailableError as error:
            cause, spare = error.__cause__, len(self._stores) - self._copies
            if isinstance(cause, TooFewAnswersError) and cause.statuses.count(None) > spare:
                self._stalled_up_bytes = max(self._stalled_up_bytes, size_bytes)
            raise  # some copies may have been made, but nothing refers to them yet

    def _too_few(self, error: TooFewAnswersError) -> str:
        if self._copies == 1:
            return f"no store can save to the bucket ({error})"
        return f"no storage quorum: fewer than {self._copies} stores can save a trace ({error})"

    @contextlib.asynccontextmanager
    async def _open(self, blob_id: str, first: int) -> AsyncIterator[tuple[Manifest, SealedReader]]:
        if not is_blob_id(blob_id):
            raise NoSuchBlobError(f"{blob_id!r} is not a blob's id")
        async with contextlib.AsyncExitStack() as opened:

            async def open_at(store: RemoteStore) -> tuple[RemoteStore, Manifest, SealedReader]:
                async with contextlib.AsyncExitStack() as this_one:
                    pieces: AsyncIterable[bytes]
                    pieces = await this_one.enter_async_context(store.read(blob_id, first))
                    reader = SealedReader(blob_id, pieces)
                    try:
                        manifest = await reader.manifest()
                    except WrongBytesError as error:
                        raise CallFailedError(store.name, str(error)) from error
                    opened.push_async_exit(this_one.pop_all())
                    return store, manifest, reader

            find = partial(self._find, blob_id, open_at)
            store, manifest, reader = await on_the_present_stores(self._stores, find)
            try:
                yield manifest, reader
            except (WrongBytesError, _TooSlowError):
                store.distrust()
                raise

    async def _find(self, blob_id: str, ask: Callable[[RemoteStore], Awaitable[Answer]]) -> Answer:
        stores = self._in_order(blob_id)
        try:
            return (await first_answers(stores, ask, 1))[0]
        except TooFewAnswersError as error:
            self._require_all_say_no(blob_id, error)
        # Every store said that it has no copy. But repair may have moved the copy meanwhile, from a
        # store that was asked later to one that was asked earlier. But the holder that comes first
        # in the order never drops its copy, so a second search from the back cannot miss it.
        failures = []
        for store in reversed(stores if self._copies > 1 else ()):
            try:
                return await ask(store)
            except CallFailedError as failure:
                failures.append(failure)
                self._require_all_say_no(blob_id, TooFewAnswersError(failures))
        raise NoSuchBlobError(f"there is no blob {blob_id}")

    def _require_all_say_no(self, blob_id: str, error: TooFewAnswersError) -> None:
        """Returns only if every store that failed said that it has no copy of the blob.

        Otherwise the blob is out of reach or damaged, and must not be reported as absent.
        """
        statuses = set(error.statuses)
        if self._copies == 1 and statuses & {HTTPStatus.NOT_FOUND, HTTPStatus.GONE}:
            statuses &= {HTTPStatus.NOT_FOUND, HTTPStatus.GONE}  # all stores use the same bucket
        if statuses - {HTTPStatus.NOT_FOUND, HTTPStatus.GONE}:
            raise UnavailableError(f"no store within reach has blob {blob_id} ({error})")
        if HTTPStatus.GONE in statuses:
            raise DamagedError(f"every copy of blob {blob_id} is damaged")

    async def _ids_under(self, prefix: str) -> Sequence[str]:
        return sorted({key.blob_id for key in await self.keys_under(prefix)})

    async def keys_under(self, prefix: str) -> Sequence[Key]:
        """The keys of the blobs whose ids begin with `prefix`. It fails as `list` does."""
        listing = await self.listing(prefix)
        return [*filter(None, map(Key.parse, listing.copies))]

    async def listing(self, prefix: str) -> Listing:
        """The stores' listings as one, whose copies are all those that have no tombstone.

        Those of them of which no store has a sound copy are in `damaged` too.
        """
        return await on_the_present_stores(self._stores, partial(self._listing, prefix))

    async def _listing(self, prefix: str) -> Listing:
        # Stores that have lately failed are left out at first. They are waited for only if the
        # others' lists are not enough.
        trusted = [store for store in self._stores if not store.is_distrusted]
        everyone = 1 if self._copies == 1 else len(self._stores)
        for stores in (trusted[:everyone], self._stores):
            answers = await asyncio.gather(
                *(store.listing(prefix) for store in stores), return_exceptions=True
            )
            listings = [answer for answer in answers if isinstance(answer, Listing)]
            # With no more than two stores silent or refilling, one of the others has each blob.
            checked = [each for each in listings if each.is_checked or self.trusts_unchecked_stores]
            doubtful = len(self._stores) - len(checked)
            if len(listings) >= everyone or doubtful < COPIES:
                break
        else:
            raise UnavailableError(
                f"no full list of the blobs can be had: {doubtful} stores are silent or not whole"
            )
        copies = set[str]().union(*(listing.copies | listing.damaged for listing in listings))
        tombstones = frozenset[str]().union(*(listing.tombstones for listing in listings))
        damaged = copies.difference(tombstones, *(listing.copies for listing in listings))
        return Listing(frozenset(copies - tombstones), tombstones, frozenset(damaged))


@contextlib.asynccontextmanager
async def connect_blobs(access: Access) -> AsyncIterator[StoredBlobs]:
    """Gives a client for the stores' blobs. It connects later, so absent stores are no error here.

    With a worker's key, the stores allow only saving and reading.
    """
    async with remote_stores(access) as stores:
        yield StoredBlobs(stores, 1 if access.has_bucket else COPIES)

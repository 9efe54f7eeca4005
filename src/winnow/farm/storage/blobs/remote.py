"""A client for one store's blob server, with one method for each of its HTTP calls.

A caller goes by the stores' record of the members (see access/members.py). If an answer shows that
the store has another version of it, the caller first fetches that. So it follows replacements and
additions, and the answer of a machine that was replaced counts as none.
"""

import asyncio
import contextlib
import functools
import math
import ssl
import time
from collections.abc import AsyncIterable, AsyncIterator, Iterable, Mapping, Sequence
from http import HTTPStatus
from typing import Any

import aiohttp
import msgspec
from msgspec import Struct

from winnow.farm.config import Access, StoreAddress, host_and_port
from winnow.farm.storage.access.members import HeardMembers, Members
from winnow.farm.storage.blobs.sealed import Key
from winnow.trace.hashing import CHUNK_BYTES, digest

CONNECT_S = 3.0
# A call fails after this long without a byte. A busy disk can take several seconds over one sync.
SILENCE_S = 15.0
# Asking how a store is needs no sync, so it gets less time. That lets a coordinator find out
# quickly that stores are gone, and refuse new work.
STOCK_S = 3.0
# A store that is this much slower than it should be is passed over, if another can do the same.
PATIENCE_S = 3.0
# For this long after a call to a store has failed, the other stores are asked before it.
DISTRUST_S = 10.0
# A store that is being removed goes back to work this long after the command has stopped.
LEAVING_LASTS_S = 10.0
# Stores compare their lists of blobs in sixteen parts, by the first digit of the blobs' ids.
PREFIXES = tuple("0123456789abcdef")
# An echo takes several packets, even jumbo frames, since a path may lose only the large ones.
ECHO_BYTES = 2**14
# Larger than a chunk, so that reading one does not stop and start the socket.
READ_BUFFER_BYTES = 2**20
# A deletion whose date is not known counts as older than every copy, so it removes none.
LONG_AGO_UNIX_S = 0.0
# Every answer has the identity of the store that gave it, and a hash of its list of the stores.
IDENTITY_HEADER = "Winnow-Store"
MEMBERS_HEADER = "Winnow-Members"
NEARLY_FULL_HEADER = "Winnow-Nearly-Full"  # on the answers of a store that is down to its reserve


class CallFailedError(Exception):
    """A call to one store failed, or got no answer. The store may still have acted on it."""

    def __init__(self, store: str, reason: str, status: int | None = None) -> None:
        super().__init__(f"{store}: {reason}")
        self.store = store
        self.status = status  # None if it gave no answer


class Listing(Struct, frozen=True):
    """The files that one store has for the blobs whose ids begin with one prefix.

    Stores compare these lists to find missing copies. A tombstone marks a copy that was deleted on
    purpose.
    """

    copies: frozenset[str] = frozenset()
    tombstones: frozenset[str] = frozenset()
    damaged: frozenset[str] = frozenset()
    # As in Stock. A store that is not yet checked may have lost copies that no other store lists.
    is_checked: bool = False
    # The store can neither read nor replace the copies whose names begin with one of these.
    unusable: tuple[str, ...] = ()
    is_leaving: bool = False  # It is being removed, so its copies must be made elsewhere too.


class Deletion(Struct, frozen=True, array_like=True):
    """When a file was deleted, by the clock of a store that has its tombstone."""

    unix_s: float
    age_s: float
    # The generation under which a restore has saved the blob anew, if that is why this one went.
    heir: int | None = None


class Stock(Struct, frozen=True):
    """What a blob server says about itself: its free room, and whether it has all its copies."""

    free_bytes: int
    has_room: bool  # for new traces and campaigns. Open jobs may use some of the reserve too
    # Only if asked for: for each prefix in use, a number that changes whenever its listing does.
    revisions: dict[str, int] = {}
    # How many copies it should have and lacks, as of its last comparison with the other stores.
    # None before the first comparison.
    lacking: int | None = None
    # The stores that did not answer in that comparison. They may have blobs that it should have
    # too.
    unheard: tuple[str, ...] = ()
    scarce: int = 0  # blobs that it may have lost, and of which there are not yet three copies
    lost: int = 0  # blobs of which every copy is damaged or gone, its own among them
    is_checked: bool = False  # it has read all its copies since it started, and none is scarce
    is_jammed: bool = False  # a new trace would wait for a slot, and none has come free for long
    greedy: tuple[str, ...] = ()  # the workers' machines that have all but used up their quotas
    # A folder or a file that it cannot use, or why it cannot write to the bucket, with the error.
    fault: str = ""
    awaits_a_handover: bool = False  # from the machine that it has replaced (see handover.py)
    is_refilling: bool = False  # it began with an empty disk (see refill.py)
    began_with: tuple[str, ...] = ()  # as in `Refill`
    awaited: tuple[str, ...] = ()  # the stores whose old machines may have a blob's only copies
    zones: dict[str, str] = {}  # by store, as they were in its last comparison
    write_error: str = ""  # why it cannot make a file on its disk

    @property
    def takes_uploads(self) -> bool:
        return not (self.is_jammed or self.write_error)


class RemoteStore:
    """One store's blob server. Every call raises CallFailedError unless it succeeds."""

    zone = ""  # as in a farm that has no zones
    is_nearly_full = False  # as of its last answer
    _usual_s = _timed_s = 0.0

    def __init__(self, known: "KnownStores", address: StoreAddress) -> None:
        self.name = address.name
        self._known = known
        self._members_hash = ""  # of the list that was last fetched from it
        self.point_at(address)

    def point_at(self, address: StoreAddress) -> None:
        self.zone = address.zone
        # When the latest call was sent that it answered with the caller's record of the members.
        self.agreed_s = -math.inf
        # The name is in the path, so that one server at two addresses cannot count as two copies.
        place = host_and_port(address.host, address.blob_port)
        self._url = f"{self._known.scheme}://{place}/{address.name}"
        self._distrusted_until_s = 0.0

    @property
    def is_distrusted(self) -> bool:
        return time.monotonic() < self._distrusted_until_s

    @property
    def usual_s(self) -> float:
        """How long its answers have lately taken, or 0 if there have been none for a while."""
        return self._usual_s if time.monotonic() - self._timed_s < DISTRUST_S else 0.0

    def note_answer_after(self, seconds: float) -> None:
        self._usual_s, self._timed_s = (self.usual_s + seconds) / 2, time.monotonic()

    def distrust(self) -> None:
        self._distrusted_until_s = time.monotonic() + DISTRUST_S

    async def save(self, key: Key, sealed: AsyncIterable[bytes], size_bytes: int = 0) -> None:
        """Uploads a file, with its chunks' hashes in front, and returns once the store has synced
        it.

        The call fails with the status CONFLICT if the file with this key has been deleted.
        `size_bytes` is the length of `sealed`, if that is known.
        """
        # Without a length, aiohttp writes a closing mark, and does not catch a failure of that.
        headers = {"Content-Length": str(size_bytes)} if size_bytes else {}
        async with self._call("PUT", f"copies/{key}", data=sealed, headers=headers):
            pass

    @contextlib.asynccontextmanager
    async def read(self, blob_id: str, first: int = 0) -> AsyncIterator[AsyncIterable[bytes]]:
        """Downloads a file: its list of chunk hashes, and then its chunks from number `first` on.

        The call fails with the status GONE if the store's copy is damaged.
        """
        async with self._call("GET", f"blobs/{blob_id}", params={"first": first}) as response:
            yield response.content.iter_any()

    async def read_small(self, keys: Sequence[Key]) -> dict[Key, bytes]:
        """Downloads, in one call, those of the named files that the store has and that are small.

        The caller must check them against their ids.
        """
        async with self._call("POST", "small", data=msgspec.msgpack.encode(keys)) as response:
            return dict(msgspec.msgpack.decode(await response.read(), type=list[tuple[Key, bytes]]))

    async def confirm(self, key: Key) -> None:
        """Has the store check its copy of a file, and returns only if that is sound and synced to
        disk.
        """
        async with self._call("POST", f"copies/{key}/confirm"):
            pass

    async def delete(self, key: Key, unix_s: float = math.inf, heir: int | None = None) -> None:
        query = {"unix_s": repr(unix_s), "heir": "" if heir is None else str(heir)}
        async with self._call("DELETE", f"copies/{key}", params=query):
            pass

    async def mark_unclaimed(self, key: Key, unix_s: int) -> int | None:
        """Marks the store's copy as unclaimed, unless it is marked. Any later save ends the mark.

        Gives the time of the mark, or None if the store has no copy that it could delete.
        """
        async with self._call("PUT", f"copies/{key}/unclaimed/{unix_s}") as response:
            marked_unix_s: int | None = msgspec.json.decode(await response.read(), type=int | None)
            return marked_unix_s

    async def drop_unclaimed(self, key: Key, since_unix_s: int) -> bool:
        """Deletes the copy if it has been marked since then. Returns whether none is left."""
        async with self._call("DELETE", f"copies/{key}/unclaimed/{since_unix_s}") as response:
            return msgspec.json.decode(await response.read(), type=bool)

    async def deletions(self, keys: Sequence[Key]) -> dict[Key, Deletion]:
        """When each of these files was deleted, of those for which it has a tombstone."""
        async with self._call("POST", "deletions", data=msgspec.msgpack.encode(keys)) as response:
            found = msgspec.msgpack.decode(await response.read(), type=list[tuple[Key, Deletion]])
            return dict(found)

    async def listing(self, prefix: str) -> Listing:
        async with self._call("GET", f"listings/{prefix}") as response:
            return msgspec.json.decode(await response.read(), type=Listing)

    async def stock(self, revisions: bool = False) -> Stock:
        path, timeout = "stock?revisions" if revisions else "stock", aiohttp.ClientTimeout(STOCK_S)
        async with self._call("GET", path, timeout=timeout) as response:
            return msgspec.json.decode(await response.read(), type=Stock)

    async def ask_for_members(self) -> None:
        """Merges the store's list of the farm's stores into the caller's."""
        async with self._call("GET", "members") as response:
            await response.read()

    async def announce_a_handover(self, has_ended: bool = False) -> None:
        path = "handover?ended" if has_ended else "handover"
        async with self._call("POST", path, timeout=aiohttp.ClientTimeout(STOCK_S)):
            pass

    async def announce_its_removal(self) -> None:
        """For the next LEAVING_LASTS_S, the store takes no copy, and is no blob's home."""
        async with self._call("POST", "leaving", timeout=aiohttp.ClientTimeout(STOCK_S)):
            pass

    async def echo(self) -> None:
        """Sends some bytes to the store and back, as a transfer would, but touches no disk."""
        timeout = aiohttp.ClientTimeout(STOCK_S)
        async with self._call("POST", "echo", data=bytes(ECHO_BYTES), timeout=timeout) as response:
            await response.read()

    async def rehearse(self, up_bytes: int, down_bytes: int) -> None:
        """Sends so many zeros to the store, and gets so many back. It touches no disk.

        The store answers each piece that it gets with a byte. The call fails only if nothing comes
        for SILENCE_S, so a slow link passes, however long it takes.
        """
        # A store sends one chunk at most, and the calls that follow each other share a connection.
        await self._rehearse_a_chunk(up_bytes, min(down_bytes, CHUNK_BYTES))
        for start in range(CHUNK_BYTES, down_bytes, CHUNK_BYTES):
            await self._rehearse_a_chunk(0, min(down_bytes - start, CHUNK_BYTES))

    async def _rehearse_a_chunk(self, up_bytes: int, down_bytes: int) -> None:
        """If the connection is closed, it goes on over another one, as a download does at once."""
        try:
            await self._rehearse_once(up_bytes, down_bytes)
        except CallFailedError as failure:
            if failure.__cause__ is None or isinstance(failure.__cause__, TimeoutError):
                raise
            await self._rehearse_once(up_bytes, down_bytes)

    async def _rehearse_once(self, up_bytes: int, down_bytes: int) -> None:
        async def zeros() -> AsyncIterator[bytes]:
            for start in range(0, up_bytes, ECHO_BYTES):
                yield bytes(min(ECHO_BYTES, up_bytes - start))

        options = {"params": {"bytes": down_bytes}, "headers": {"Content-Length": str(up_bytes)}}
        clock = asyncio.get_running_loop().time
        try:
            async with (
                asyncio.timeout(SILENCE_S) as silence,
                self._call("POST", "rehearsal", data=zeros(), **options) as response,
            ):
                async for _ in response.content.iter_any():
                    silence.reschedule(clock() + SILENCE_S)
        except TimeoutError:
            raise CallFailedError(self.name, "transfers stall") from None

    @contextlib.asynccontextmanager
    async def _call(
        self, method: str, path: str, **options: Any
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        sent_s, url = time.monotonic(), self._url
        try:
            async with self._known.http.request(method, f"{url}/{path}", **options) as response:
                if response.status != HTTPStatus.FORBIDDEN:
                    await self._require_a_member(url, response.headers)
                    self.is_nearly_full = NEARLY_FULL_HEADER in response.headers
                    if response.headers[MEMBERS_HEADER] == self._known.members_hash:
                        self.agreed_s = max(self.agreed_s, sent_s)
                if response.status != HTTPStatus.OK:
                    raise CallFailedError(self.name, await response.text(), response.status)
                yield response
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
            self.distrust()
            raise CallFailedError(self.name, str(error) or "it does not answer") from error

    async def _require_a_member(self, url: str, headers: Mapping[str, str]) -> None:
        """Learns what the machine that has answered knows, and fails if it is not this store."""
        if (theirs := headers.get(MEMBERS_HEADER)) is None:
            raise CallFailedError(self.name, "what answers there is no store of this release")
        if theirs == self._known.members_hash != self._members_hash:
            self._known.learn(self._known.members)  # so far that may have been only the file's list
            self._members_hash = theirs
        elif theirs != self._members_hash:
            async with self._known.http.get(f"{url}/members", raise_for_status=True) as response:
                self._known.learn(msgspec.json.decode(await response.read(), type=Members))
            self._members_hash = theirs
        if not self._known.members.includes(headers[IDENTITY_HEADER]):
            raise CallFailedError(self.name, "the machine that answers has been replaced")


class KnownStores(list[RemoteStore]):
    """A client for each of the farm's stores. The list follows their record of the members."""

    def __init__(self, access: Access, http: aiohttp.ClientSession) -> None:
        self.http = http
        self._heard = HeardMembers(access)
        self.scheme = "https" if access.authority else "http"
        self.members = Members.of(access)
        self.members_hash = hash_of(self.members)
        super().__init__(RemoteStore(self, address) for address in access.stores)

    def learn(self, members: Members) -> None:
        before, clients = self.members.stores, {store.name: store for store in self}
        self.members = self._heard.add(members)
        self.members_hash = hash_of(self.members)
        for address in self.members.stores:
            if address.name not in clients:
                clients[address.name] = RemoteStore(self, address)
            elif address not in before:
                clients[address.name].point_at(address)
        self[:] = (clients[address.name] for address in self.members.stores)


@functools.lru_cache(maxsize=1)
def hash_of(members: Members) -> str:
    """It leaves the addresses out, since two nodes may reach one store by different ones."""
    stores = [(store.identity, store.zone, store.zone_revision) for store in members.stores]
    return digest(f"{members.voter_count} {stores}".encode())[:16]


@contextlib.asynccontextmanager
async def remote_stores(access: Access) -> AsyncIterator[KnownStores]:
    tls = ssl.create_default_context(cadata=access.authority) if access.authority else True
    async with aiohttp.ClientSession(
        # No limit, or calls to a frozen store would use up the connections to the others.
        connector=aiohttp.TCPConnector(ssl=tls, limit=0),
        headers={"Authorization": f"Bearer {access.password}"},
        timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_S, sock_read=SILENCE_S),
        read_bufsize=READ_BUFFER_BYTES,
    ) as http:
        yield KnownStores(access, http)


def by_preference(stores: Iterable[str], blob_id: str) -> list[str]:
    """Orders the stores for one blob. placement.py says which of them get its copies.

    This is rendezvous hashing. A new store takes its place in the order and leaves the others as
    they were. So few blobs have to move, and a node that has not yet heard of the new store still
    agrees on the order of the rest.
    """
    return sorted(stores, key=lambda store: digest(f"{store} {blob_id}".encode()))

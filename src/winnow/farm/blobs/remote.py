"""The calls that one store's blob server answers, as its callers see them."""

import contextlib
import ssl
import time
from collections.abc import AsyncIterable, AsyncIterator, Iterable
from http import HTTPStatus
from typing import Any

import aiohttp
import msgspec
from msgspec import Struct

from winnow.farm.blobs.sealed import Key
from winnow.farm.config import Access, StoreAddress
from winnow.trace.hashing import digest

CONNECT_S = 3.0
# Of silence. A busy disk can take several seconds over one sync.
SILENCE_S = 15.0
# Taking stock waits for no sync, and is how a refusal finds out quickly that a store is gone.
STOCK_S = 3.0
# For so long after a failure, a store is asked last.
DISTRUST_S = 10.0
# Stores compare their blobs in parts, by the first digit of the ids.
PREFIXES = tuple("0123456789abcdef")
# Larger than a chunk, so that reading one does not stop and start the socket.
READ_BUFFER_BYTES = 2**20


class CallFailedError(Exception):
    """One store did not do what was asked, or did not say so."""

    def __init__(self, store: str, reason: str, status: int | None = None) -> None:
        super().__init__(f"{store}: {reason}")
        self.status = status  # None if it gave no answer


class Listing(Struct, frozen=True):
    """What one store has under one prefix, as the text of each Key."""

    copies: frozenset[str] = frozenset()
    tombstones: frozenset[str] = frozenset()
    damaged: frozenset[str] = frozenset()
    is_checked: bool = False  # as in Stock. If not, it may have lost copies that nobody else lists


class Stock(Struct, frozen=True):
    """How one store's blobs are."""

    free_bytes: int
    has_room: bool  # for new traces and campaigns. Open jobs may use some of the reserve too
    # If asked for: for each prefix in use, a number that changes whenever its listing does.
    revisions: dict[str, int] = {}
    # As of the last pass of repair: copies that it should have and has not. None before the first.
    lacking: int | None = None
    unheard: tuple[str, ...] = ()  # in that pass. They may have copies that it should have too
    scarce: int = 0  # blobs that it may have lost, and of which there are not yet three copies
    lost: int = 0  # blobs of which every copy is damaged, its own among them
    is_checked: bool = False  # it has read all its copies since it started, and none is scarce
    is_jammed: bool = False  # a new trace would wait for a slot, and none has come free for long
    greedy: tuple[str, ...] = ()  # the workers' machines that have all but used up their quotas


class RemoteStore:
    def __init__(self, access: Access, address: StoreAddress, http: aiohttp.ClientSession) -> None:
        self.name = address.name
        self._http = http
        host = f"[{address.host}]" if ":" in address.host else address.host
        # The name is in the path, so that one server at two addresses cannot count as two copies.
        scheme = "https" if access.authority else "http"
        self._url = f"{scheme}://{host}:{address.blob_port}/{address.name}"
        self._distrusted_until_s = 0.0

    @property
    def is_distrusted(self) -> bool:
        return time.monotonic() < self._distrusted_until_s

    def distrust(self) -> None:
        self._distrusted_until_s = time.monotonic() + DISTRUST_S

    async def save(self, key: Key, sealed: AsyncIterable[bytes]) -> None:
        """Returns once the copy is synced. CONFLICT means that this generation was deleted."""
        async with self._call("PUT", f"copies/{key}", data=sealed):
            pass

    @contextlib.asynccontextmanager
    async def read(self, blob_id: str, first: int = 0) -> AsyncIterator[AsyncIterable[bytes]]:
        """The manifest, and the chunks from `first` on. GONE means that its copy is damaged."""
        async with self._call("GET", f"blobs/{blob_id}", params={"first": first}) as response:
            yield response.content.iter_any()

    async def confirm(self, key: Key) -> None:
        """Returns only if the store has just read its whole copy, found it right, and synced it."""
        async with self._call("POST", f"copies/{key}/confirm"):
            pass

    async def delete(self, key: Key) -> None:
        async with self._call("DELETE", f"copies/{key}"):
            pass

    async def listing(self, prefix: str) -> Listing:
        async with self._call("GET", f"listings/{prefix}") as response:
            return msgspec.json.decode(await response.read(), type=Listing)

    async def stock(self, revisions: bool = False) -> Stock:
        path, timeout = "stock?revisions" if revisions else "stock", aiohttp.ClientTimeout(STOCK_S)
        async with self._call("GET", path, timeout=timeout) as response:
            return msgspec.json.decode(await response.read(), type=Stock)

    @contextlib.asynccontextmanager
    async def _call(
        self, method: str, path: str, **options: Any
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        try:
            async with self._http.request(method, f"{self._url}/{path}", **options) as response:
                if response.status != HTTPStatus.OK:
                    raise CallFailedError(self.name, await response.text(), response.status)
                yield response
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
            self.distrust()
            raise CallFailedError(self.name, str(error) or "it does not answer") from error


@contextlib.asynccontextmanager
async def remote_stores(access: Access) -> AsyncIterator[list[RemoteStore]]:
    tls = ssl.create_default_context(cadata=access.authority) if access.authority else True
    async with aiohttp.ClientSession(
        # No limit, or calls to a frozen store would use up the connections to the others.
        connector=aiohttp.TCPConnector(ssl=tls, limit=0),
        headers={"Authorization": f"Bearer {access.password}"},
        timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_S, sock_read=SILENCE_S),
        read_bufsize=READ_BUFFER_BYTES,
    ) as http:
        yield [RemoteStore(access, address, http) for address in access.stores]


def by_preference(stores: Iterable[str], blob_id: str) -> list[str]:
    """Where a blob belongs, best first (rendezvous hashing).

    A new store takes its place in this order and leaves the others as they were. So few blobs have
    to move, and nodes that have not heard of it yet still agree on who comes before whom.
    """
    return sorted(stores, key=lambda store: digest(f"{store} {blob_id}".encode()))

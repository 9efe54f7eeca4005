"""What is said to a store about the ledger, over HTTP, and how to say it."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncGenerator, AsyncIterator, Iterator, Sequence
from typing import Literal, TypeVar

import aiohttp
import msgspec
from msgspec import Struct

from winnow.farm.config import Access, StoreAddress, host_and_port
from winnow.farm.store.interface import StoreError, UnavailableError, UnknownOutcomeError

REPORT_S = 1.5
# How long a long exchange, such as a snapshot, may go without a byte.
SILENCE_S = 10.0

Answered = TypeVar("Answered")


class Epoch(Struct, frozen=True, order=True):
    """One run of the NATS cluster, from a cold start until it loses its quorum for good."""

    # Rises only at an operator's word or a restore, which may drop writes. It outranks the rest.
    decree: int = 0
    number: int = 0
    token: str = ""  # names the try that started it, and its NATS cluster


class Head(Struct, frozen=True):
    """How far one copy of the ledger has got."""

    epoch: Epoch = Epoch()
    version: int = 0  # of the last append
    digest: str = "0"  # of every append that it holds


class Write(Struct, frozen=True, tag=True):
    """An append, as it is asked for and as it is stored."""

    log: str
    after: int
    write_id: str
    entries: tuple[bytes, ...]
    format: int  # of the entries: see `ledger.RECORD_FORMAT`
    keep_up_to: int | None = None


class Read(Struct, frozen=True, tag=True):
    logs: str
    after: int
    limit: int | None


class Answer(Struct, frozen=True):
    version: int | None = None  # to a write: the log's new one, or None if it had moved on
    found: tuple[tuple[int, bytes], ...] = ()  # to a read: versions and encoded Writes
    has_more: bool = False  # the read was cut short for its size


class LedgerCall(Struct, frozen=True):
    """With no requests, it only proves that there is a quorum."""

    decree: int | None = None  # under which the caller learnt what it knows, if it knows anything
    requests: tuple[Write | Read, ...] = ()


class Reply(Struct, frozen=True):
    head: Head
    answers: tuple[Answer, ...]


class Report(Struct, frozen=True):
    """What a store says of itself."""

    name: str
    state: Literal["waiting", "catching-up", "serving"]  # while waiting, its NATS is not running
    detail: str = ""
    free_bytes: int = 0
    reserve_bytes: int = 0
    head: Head | None = None  # None if its copy is damaged, or not yet checked
    in_touch: bool = False  # it hears enough other stores for a quorum
    is_confirmed: bool = False  # just now, two others had the same content at the same point
    is_whole: bool = False  # it is confirmed, and nothing else is amiss either
    is_fenced: bool = False  # someone is starting an epoch
    leads: bool = False
    takes_blobs: bool = False  # its blob server answers, and so does the bucket if there is one
    unix_s: float | None = None  # by its own clock

    @property
    def nearly_full(self) -> bool:
        return self.free_bytes < self.reserve_bytes

    @property
    def is_serving(self) -> bool:
        return self.state == "serving" and self.in_touch

    @property
    def shown_state(self) -> str:
        """To its operator, a store that runs but lacks a quorum is waiting for the others."""
        return "waiting" if self.state == "serving" and not self.is_serving else self.state


class ReplacedError(StoreError):
    """An operator's word or a restore has replaced the ledger that the caller knew."""


class MismatchError(StoreError):
    """A snapshot, added to a copy, did not give the content of its source."""


# Any other failure of a call leaves open whether the store acted on it.
STATUS_OF: dict[type[StoreError], int] = {
    MismatchError: 409,
    ReplacedError: 410,
    UnavailableError: 503,
    UnknownOutcomeError: 504,
}


class Caller:
    def __init__(self, access: Access) -> None:
        self.access = access
        trust = ssl.create_default_context(cadata=access.authority) if access.authority else True
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=trust),
            headers={"Authorization": f"Bearer {access.ledger_secret}"},
            timeout=aiohttp.ClientTimeout(sock_connect=SILENCE_S),
        )

    async def aclose(self) -> None:
        await self._session.close()

    async def ask(
        self, store: StoreAddress, path: str, body: object, kind: type[Answered], within_s: float
    ) -> Answered:
        """`body` is a record, or the frames of a snapshot."""
        data = body if isinstance(body, AsyncIterator) else msgspec.msgpack.encode(body)
        with _translated(store):
            async with asyncio.timeout(within_s), self._post(store, path, data) as response:
                return msgspec.msgpack.decode(await response.read(), type=kind)

    async def report(self, store: StoreAddress) -> Report | None:
        with contextlib.suppress(StoreError):
            return await self.ask(store, "report", None, Report, REPORT_S)
        return None

    async def reports(self, stores: Sequence[StoreAddress]) -> dict[str, Report]:
        """Of those that answer."""
        reports = await asyncio.gather(*map(self.report, stores))
        return {report.name: report for report in reports if report is not None}

    async def snapshot(self, store: StoreAddress, after: int) -> AsyncGenerator[bytes, None]:
        """The frames of that store's copy, above a version (see `launcher.copy`)."""
        with _translated(store):
            async with contextlib.AsyncExitStack() as stack:
                async with asyncio.timeout(SILENCE_S):
                    asking = self._post(store, "snapshot", msgspec.msgpack.encode(after))
                    response = await stack.enter_async_context(asking)
                async for frame in frames_in(response.content):
                    yield frame

    @contextlib.asynccontextmanager
    async def _post(
        self, store: StoreAddress, path: str, data: object
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        scheme = "https" if self.access.authority else "http"
        url = f"{scheme}://{host_and_port(store.host, store.ledger_port)}/{path}"
        async with self._session.post(url, data=data) as response:
            if not response.ok:
                kinds = {status: kind for kind, status in STATUS_OF.items()}
                raise kinds.get(response.status, UnknownOutcomeError)(await response.text())
            yield response


@contextlib.contextmanager
def _translated(store: StoreAddress) -> Iterator[None]:
    try:
        yield
    except aiohttp.ClientConnectorError as error:
        raise UnavailableError(f"{store.name} cannot be reached") from error
    except (aiohttp.ClientError, OSError, EOFError) as error:
        raise UnknownOutcomeError(f"{store.name} did not answer in time") from error


def framed(record: object) -> bytes:
    body = msgspec.msgpack.encode(record)
    return len(body).to_bytes(4) + body


async def frames_in(stream: aiohttp.StreamReader) -> AsyncGenerator[bytes, None]:
    """Each with its length in front, so that it can be passed on as it is."""
    while True:
        async with asyncio.timeout(SILENCE_S):
            if not (first := await stream.read(1)):
                return
            length = first + await stream.readexactly(3)
            frame = length + await stream.readexactly(int.from_bytes(length))
        yield frame

"""The HTTP requests and answers with which nodes use a store's replicated log, and their client."""

import asyncio
import contextlib
import ssl
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterator, Sequence
from typing import Literal, TypeVar

import aiohttp
import msgspec
from msgspec import Struct

from winnow.farm.config import Access, StoreAddress, host_and_port
from winnow.farm.runtime.tasks import AnyCoroutine, never_ending
from winnow.farm.runtime.ticks import next_tick
from winnow.farm.storage.access.interface import StoreError, UnavailableError, UnknownOutcomeError
from winnow.farm.storage.access.members import HeardMembers, Members
from winnow.farm.storage.access.websockets import OVER_WEBSOCKETS, WebSocketPool

REPORT_S = 1.5
# A process that was itself held up for this long while it waited for reports may have missed some,
# so it asks again. It asks only a few times, since its machine may stay overloaded.
HELD_UP_S = 0.5
MOST_ASKINGS = 3
# How long a long exchange, such as a snapshot, may go without a byte.
SILENCE_S = 10.0

# Raise this for any change after which old and new stores cannot work together, such as one to what
# they say to each other. A farm must then be stopped for its upgrade, and `winnow stores` says so.
# RECIPES.md says which changes need no new number.
PROTOCOL = 6
# Every call carries the protocol, and the identity of the machine for which it is meant.
PROTOCOL_HEADER, STORE_HEADER = "Winnow-Protocol", "Winnow-Store"
OTHER_RELEASE = (
    "it runs a release of Winnow that cannot work with this one, so every node must stop before"
    " any is upgraded (see docs/operations.md, Upgrading)"
)

Answered = TypeVar("Answered")


class Epoch(Struct, frozen=True, order=True):
    """A period in which one store leads a fixed list of voters (see storage/ledger/epochs.py).

    Epochs are ordered by their fields, and a copy of the replicated log from a later epoch always
    wins.
    """

    # Rises only when an operator tells the farm to go on without some stores, or restores a backup.
    # Both may drop writes, so this outranks the other fields.
    decree: int = 0
    number: int = 0
    token: str = ""  # random; names the attempt that started it
    # The identities of its voters. The default is what they were before epochs had this field.
    voters: tuple[str, ...] = tuple(f"store{number}/0/" for number in range(1, 6))

    @property
    def voter_count(self) -> int:
        return len(self.voters)


class Head(Struct, frozen=True):
    """How far one store's copy of the replicated log has got, with a hash of its content."""

    epoch: Epoch = Epoch()
    version: int = 0  # of the last append
    digest: str = "0"  # of every append that it holds


class Write(Struct, frozen=True, tag=True):
    """A request to append entries to a named log, if that is still at version `after`.

    The same record is sent to a store, and kept there.
    """

    log: str
    after: int
    write_id: str
    entries: tuple[bytes, ...]
    format: int  # of the entries: see `ledger.RECORD_FORMAT`
    keep_up_to: int | None = None


class Read(Struct, frozen=True, tag=True):
    """Asks for the appends above version `after`, in the logs whose names match `logs`."""

    logs: str
    after: int
    limit: int | None


class Answer(Struct, frozen=True):
    """A store's answer to one Write or one Read."""

    version: int | None = None  # to a write: the log's new one, or None if it had moved on
    found: tuple[tuple[int, bytes], ...] = ()  # to a read: versions and encoded Writes
    has_more: bool = False  # the read was cut short for its size


class LedgerCall(Struct, frozen=True):
    """Writes and reads of the replicated log that a store is to commit together.

    A call with no requests is committed all the same, so it proves that there is a quorum.
    """

    # The decree of the epoch that last answered this caller. The call is refused if there has been
    # a later one, since what the caller remembers may be gone.
    decree: int | None = None
    requests: tuple[Write | Read, ...] = ()
    is_passed_on: bool = False  # by a follower to its leader


class Batch(Struct, frozen=True, array_like=True):
    """The calls that an epoch's leader commits together."""

    sequence: int  # its place in the epoch, from 1
    key: str  # tells it from any other that is proposed for that place
    calls: bytes  # the requests of each call, encoded
    left_out: frozenset[str] = frozenset()  # see storage/ledger/left_out.py


class Reply(Struct, frozen=True):
    """A store's answers to the writes and reads of one call, and how far its log had then got."""

    head: Head
    answers: tuple[Answer, ...]


class Report(Struct, frozen=True):
    """A store's answer when it is asked how it is."""

    name: str
    state: Literal["waiting", "catching-up", "serving"]  # while waiting, it is in doubt
    detail: str = ""
    free_bytes: int = 0
    reserve_bytes: int = 0
    head: Head | None = None  # None if its copy is damaged, or not yet checked
    in_touch: bool = False  # it hears enough other stores for a quorum
    is_confirmed: bool = False  # just now, a quorum had the same content at the same point
    is_whole: bool = False  # it is confirmed, and has all its blobs
    is_fenced: bool = False  # someone is starting an epoch
    leads: bool = False
    takes_blobs: bool = False  # its blob server takes uploads, and any bucket answers
    unix_s: float | None = None  # by its own clock
    protocol: int = 0
    is_unfit: bool = False  # it cannot write its copy, so it has no vote
    is_unread: bool = False  # it has not been able to read it, though the copy may be sound
    identity: str = ""  # of the machine that answers
    process: str = ""  # random; tells it from another machine that runs with the same file
    members: Members = Members()  # as far as it knows
    leader: str = ""  # of the epoch in which it takes part
    blames: str = ""  # a leader that has not committed what this store waited for
    is_sure: bool = False  # see storage/ledger/quorum.py
    hears: frozenset[str] = frozenset()  # the voters that it is in touch with
    write_s: float = 0.0  # how long its disk has lately taken for a write to the ledger
    left_out: frozenset[str] = frozenset()  # by the last batch that it has applied

    @property
    def nearly_full(self) -> bool:
        return self.free_bytes < self.reserve_bytes

    @property
    def is_serving(self) -> bool:
        return self.state == "serving" and self.in_touch

    @property
    def shown_state(self) -> str:
        """The state for the operator, to whom a store that runs without a quorum is `waiting`."""
        return "waiting" if self.state == "serving" and not self.is_serving else self.state


class ReplacedError(StoreError):
    """The farm's records were replaced, by `winnow stores --go-on` or by restoring a backup.

    What the caller remembers of them may no longer be true.
    """


class MismatchError(StoreError):
    """A store refuses the log data that another sent it, since the two copies would not end up
    equal.
    """


class UnfitError(UnavailableError):
    """A store cannot take a step of a cold start, since its disk is full or fails."""


# The HTTP status of each error. After any other failure of a call, the store may or may not have
# acted on it.
STATUS_OF: dict[type[StoreError], int] = {
    MismatchError: 409,
    ReplacedError: 410,
    UnavailableError: 503,
    UnknownOutcomeError: 504,
    UnfitError: 507,
}


class Caller:
    """An HTTP client for the port on which stores serve the farm's replicated log."""

    def __init__(self, access: Access) -> None:
        # These two follow what the stores report, whatever the configuration says.
        self.access = access
        self.members = Members.of(access)
        self.is_a_store = False  # no other caller's list is sent to the stores
        self.declared_sole: tuple[str, ...] = ()  # `winnow stores` passes on the operator's word
        self._heard = HeardMembers(access)
        self._last_heard = Members()
        self._serving: set[StoreAddress] = set()  # as of their last reports
        trust = ssl.create_default_context(cadata=access.authority) if access.authority else True
        self._session = aiohttp.ClientSession(
            # No limit, since each store's idle WebSockets would count against it.
            connector=aiohttp.TCPConnector(ssl=trust, limit=0),
            headers={
                "Authorization": f"Bearer {access.ledger_secret}",
                PROTOCOL_HEADER: str(PROTOCOL),
            },
            timeout=aiohttp.ClientTimeout(sock_connect=SILENCE_S),
        )
        self._websockets = WebSocketPool(self._session)

    async def aclose(self) -> None:
        await self._websockets.aclose()
        await self._session.close()

    def learn(self, members: Members) -> None:
        if members not in (Members(), self._last_heard):
            self.members, self._last_heard = self._heard.add(members), members
            self.access = self.members.applied_to(self.access)

    async def for_each_store(self, duty: Callable[[str], AnyCoroutine]) -> None:
        """Runs `duty` with the name of each store, and of any that is added, until cancelled."""
        names: set[str] = set()
        async with asyncio.TaskGroup() as tasks:
            while True:
                for name in {store.name for store in self.members.stores} - names:
                    names.add(name)
                    tasks.create_task(never_ending(duty(name)))
                await next_tick(0.5)

    async def ask(
        self, store: StoreAddress, path: str, body: object, kind: type[Answered], within_s: float
    ) -> Answered:
        """Posts to one store, and decodes its answer as `kind`. Raises a StoreError if that fails.

        `body` is a record, or an iterator over the frames of a snapshot.
        """
        data = body if isinstance(body, AsyncIterator) else msgspec.msgpack.encode(body)
        with _translated(store):
            async with asyncio.timeout(within_s):
                return msgspec.msgpack.decode(await self._exchange(store, path, data), type=kind)

    async def report(self, store: StoreAddress) -> Report | None:
        """Asks a store how it is, and learns its list of the farm's stores.

        Gives None if it does not answer, or if the machine that answers has been replaced. A store
        of another protocol is reported as waiting, with that as the reason.
        """
        told = self.members if self.is_a_store else Members(sole=self.declared_sole)
        try:
            async with asyncio.timeout(REPORT_S):
                report = await self._ask_for_a_report(store, told)
        except (StoreError, TimeoutError):
            return None
        if report.protocol != PROTOCOL:
            return Report(store.name, "waiting", OTHER_RELEASE, report.free_bytes, is_unread=True)
        self.learn(report.members)
        return report if report.identity == self._in_place_of(store).identity else None

    async def _ask_for_a_report(self, store: StoreAddress, told: Members) -> Report:
        """Any machine answers over HTTP. Only the listed one, of this protocol, takes a WebSocket,
        which costs far less. So that is used for as long as the store serves.
        """
        report = None
        if store in self._serving:
            self._serving.remove(store)
            with contextlib.suppress(StoreError):
                report = await self.ask(store, "status", told, Report, REPORT_S)
        report = report or await self.ask(store, "report", told, Report, REPORT_S)
        if report.is_serving and (report.identity, report.protocol) == (store.identity, PROTOCOL):
            self._serving.add(store)
        return report

    def _in_place_of(self, store: StoreAddress) -> StoreAddress:
        return next((each for each in self.members.stores if each.name == store.name), store)

    async def reports(self, stores: Sequence[StoreAddress]) -> dict[str, Report]:
        """Asks these stores how they are, and gives the reports of those that answer, by name.

        A pause of this process is not taken for their silence. It asks all of them again then,
        since the reports from before the pause are out of date. It also asks again if it has learnt
        that a silent store was replaced.
        """
        for _ in range(MOST_ASKINGS):
            held_up = asyncio.create_task(_until_held_up())
            try:
                reports = await asyncio.gather(*map(self.report, stores))
                asked, stores = list(stores), [*map(self._in_place_of, stores)]
                if None not in reports or (asked == stores and not held_up.done()):
                    break
            finally:
                held_up.cancel()
        return {report.name: report for report in reports if report is not None}

    async def snapshot(self, store: StoreAddress, after: int) -> AsyncGenerator[bytes, None]:
        """Downloads the part of a store's replicated log above version `after` (see
        storage/ledger/copy.py).
        """
        with _translated(store):
            async with contextlib.AsyncExitStack() as stack:
                async with asyncio.timeout(SILENCE_S):
                    asking = self._post(store, "snapshot", msgspec.msgpack.encode(after))
                    response = await stack.enter_async_context(asking)
                async for frame in frames_in(response.content):
                    yield frame

    async def _exchange(self, store: StoreAddress, path: str, data: object) -> bytes:
        if path in OVER_WEBSOCKETS and isinstance(data, bytes):
            headers = {STORE_HEADER: store.identity}
            return await self._websockets.call(self._url_of(store, path), headers, data)
        async with self._post(store, path, data) as response:
            return await response.read()

    def _url_of(self, store: StoreAddress, path: str) -> str:
        scheme = "https" if self.access.authority else "http"
        return f"{scheme}://{host_and_port(store.host, store.ledger_port)}/{path}"

    @contextlib.asynccontextmanager
    async def _post(
        self, store: StoreAddress, path: str, data: object
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        async with self._session.post(
            self._url_of(store, path), data=data, headers={STORE_HEADER: store.identity}
        ) as response:
            if not response.ok:
                kinds = {status: kind for kind, status in STATUS_OF.items()}
                raise kinds.get(response.status, UnknownOutcomeError)(await response.text())
            yield response


async def members_in_use(access: Access) -> Members:
    """The list that the running stores go by, without what only this file has.

    It is empty if none of them answers. A machine that the file lists too keeps its address.
    """
    async with contextlib.aclosing(Caller(access)) as caller:
        return caller.members if await caller.reports(access.voters) else Members()


async def as_in_use(access: Access) -> Access:
    """Leaves out the file's changes to the stores, if they are not in the stores' record yet."""
    members = await members_in_use(access)
    return members.applied_to(access) if members.stores else access


async def _until_held_up() -> None:
    """Returns once this process has been late in waking up by HELD_UP_S in all."""
    late_s, nap_s = 0.0, 0.1
    while late_s < HELD_UP_S:
        due_s = time.monotonic() + nap_s
        await asyncio.sleep(nap_s)
        late_s += time.monotonic() - due_s


@contextlib.contextmanager
def _translated(store: StoreAddress) -> Iterator[None]:
    try:
        yield
    except aiohttp.ClientConnectorError as error:
        raise UnavailableError(f"{store.name} cannot be reached") from error
    except (aiohttp.ClientError, OSError, EOFError) as error:
        raise UnknownOutcomeError(f"{store.name} did not answer in time") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise UnknownOutcomeError(f"the answer of {store.name} makes no sense") from error


def framed(record: object) -> bytes:
    """Encodes a record with its length in front, for a stream that copies the log
    between stores.
    """
    body = msgspec.msgpack.encode(record)
    return len(body).to_bytes(4) + body


async def frames_in(stream: aiohttp.StreamReader) -> AsyncGenerator[bytes, None]:
    """Splits an HTTP body into the length-prefixed records that `framed` made.

    Each keeps its length in front, so it can be passed on as it is.
    """
    while True:
        async with asyncio.timeout(SILENCE_S):
            if not (first := await stream.read(1)):
                return
            length = first + await stream.readexactly(3)
            frame = length + await stream.readexactly(int.from_bytes(length))
        yield frame

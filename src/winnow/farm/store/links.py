"""Connections to stores. Each stays with one store, so that we know whose answer we hold."""

import asyncio
import collections
import contextlib
import functools
import itertools
import logging
import random
import ssl
import time
import uuid
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import Literal, TypeVar

import nats.errors
from nats.aio.client import Client
from nats.aio.msg import Msg
from nats.protocol.parser import AWAITING_MSG_PAYLOAD, Parser

from winnow.farm.config import Access, StoreAddress

# Each has its own connections and routes, so fetching blobs cannot hold up the ledger.
Account = Literal["ledger", "blobs", "bus", "system"]

REDIAL_S = 0.3
CONNECT_S = 3
# A store that is in the middle of an answer gets this many times as long as one that is silent.
PATIENCE_WITH_SENDERS = 4

logger = logging.getLogger(__name__)
Answer = TypeVar("Answer")


class NoAnswerError(Exception):
    """One store did not give what was asked, though it may have acted."""


class NotDeliveredError(NoAnswerError):
    """The request certainly reached nobody."""


class _Parser(Parser):
    heard_at_s = 0.0

    async def parse(self, data: bytes = b"") -> None:
        self.heard_at_s = time.monotonic()
        await super().parse(data)


class _Client(Client):
    def __init__(self) -> None:
        super().__init__()
        self._ps: _Parser = _Parser(self)

    def is_receiving(self, within_s: float) -> bool:
        is_midway = self._ps.state == AWAITING_MSG_PAYLOAD
        return is_midway and time.monotonic() - self._ps.heard_at_s < within_s

    async def _close(self, status: int, do_cbs: bool = True) -> None:
        # nats-py flushes even a connection that is lost, and then never gets to its cleaning up.
        if not self.is_connected:
            self._pending, self._pending_data_size = [], 0
        await super()._close(status, do_cbs)


def host_and_port(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


async def dial(access: Access, store: StoreAddress, account: Account, ping_s: int) -> _Client:
    """A connection that is never redialled, and whose writes never block."""

    async def note(error: Exception) -> None:
        refused = "authorization" in str(error).lower() or "permissions" in str(error).lower()
        logger.log(logging.WARNING if refused else logging.DEBUG, "%s: %r", store.name, error)

    tls = ssl.create_default_context(cadata=access.authority) if access.authority else None
    client = _Client()
    try:
        await client.connect(
            f"nats://{host_and_port(store.host, store.client_port)}",
            user=f"{access.role}-{account}",
            password=access.password,
            tls=tls,
            tls_handshake_first=tls is not None,
            error_cb=note,
            allow_reconnect=False,
            max_reconnect_attempts=1,
            reconnect_time_wait=0,
            connect_timeout=CONNECT_S,
            ping_interval=ping_s,
            pending_size=0,
        )
    except BaseException as error:
        await hang_up(client)
        if isinstance(error, ssl.SSLError | nats.errors.AuthorizationError):
            logger.warning("%s: %s", store.name, error)
        if isinstance(error, OSError | nats.errors.Error):
            raise NotDeliveredError(f"{store.name} cannot be reached") from error
        raise
    return client


async def hang_up(client: Client) -> None:
    # Closing flushes, which a frozen store would hold up for ever.
    with contextlib.suppress(OSError, nats.errors.Error):
        async with asyncio.timeout(0.5):
            await client.close()


class _Request:
    def __init__(self, is_last: Callable[[Msg], bool]) -> None:
        self.replies: list[Msg] = []
        self.is_answered: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._is_last = is_last

    def take(self, reply: Msg | None) -> None:
        """None means that the connection is lost."""
        if self.is_answered.done():
            return
        if reply is not None:
            self.replies.append(reply)
        if reply is None or status_of(reply) == "503" or self._is_last(reply):
            self.is_answered.set_result(reply is not None)


class Link:
    """Requests to one store. Dials when first used, and from then on whenever the line is lost."""

    def __init__(self, access: Access, store: StoreAddress, account: Account) -> None:
        self.name = store.name
        self.let_down_at_s = 0.0  # when it last failed us, or was slow
        # There are many workers, and none of them has to notice a lost quorum quickly.
        ping_s = 10 if access.role == "worker" else 1
        self._dial = functools.partial(dial, access, store, account, ping_s)
        self._client: _Client | None = None
        self._keeper: asyncio.Task[None] | None = None
        self._is_closed = False
        self._tried = asyncio.Event()
        self._inbox = f"_INBOX.{uuid.uuid4().hex}"
        self._numbers = itertools.count()
        self._open: dict[str, _Request] = {}

    @property
    def known_down(self) -> bool:
        return self._tried.is_set() and not (self._client and self._client.is_connected)

    def is_receiving(self, within_s: float) -> bool:
        """Whether part of a message has come, the last of it so recently."""
        return self._client is not None and self._client.is_receiving(within_s)

    async def close(self) -> None:
        self._is_closed = True
        self._tried.set()
        if self._keeper is not None:
            await stop(self._keeper)

    async def tell(self, subject: str) -> None:
        await self._send(subject, b"", "", None)

    async def ask(
        self, subject: str, data: bytes, timeout_s: float, headers: dict[str, str] | None = None
    ) -> Msg:
        (reply,) = await self.ask_until(lambda _: True, subject, data, timeout_s, headers)
        return reply

    async def ask_until(
        self,
        is_last: Callable[[Msg], bool],
        subject: str,
        data: bytes,
        timeout_s: float,
        headers: dict[str, str] | None = None,
    ) -> list[Msg]:
        """Every reply to one request, the last included."""
        inbox = f"{self._inbox}.{next(self._numbers)}"
        request = self._open[inbox] = _Request(is_last)
        try:
            async with asyncio.timeout(timeout_s):
                await self._send(subject, data, inbox, headers)
                if not await request.is_answered:
                    raise NoAnswerError(f"the connection to {self.name} was lost")
            if status_of(request.replies[-1]) == "503":
                raise NotDeliveredError(f"nobody at {self.name} takes {subject}")
            return request.replies
        except TimeoutError:
            raise NoAnswerError(f"{self.name} did not answer in time") from None
        finally:
            del self._open[inbox]

    async def _send(
        self, subject: str, data: bytes, inbox: str, headers: dict[str, str] | None
    ) -> None:
        if self._keeper is None and not self._is_closed:
            self._keeper = asyncio.create_task(self._keep())
        await self._tried.wait()
        if self._client is None or not self._client.is_connected:
            raise NotDeliveredError(f"{self.name} cannot be reached")
        await self._client.publish(subject, data, reply=inbox, headers=headers)

    async def _keep(self) -> None:
        while True:
            with contextlib.suppress(NotDeliveredError, nats.errors.Error):
                await self._hold(await self._dial())
            self._tried.set()
            await asyncio.sleep(REDIAL_S * random.uniform(0.5, 1.5))

    async def _hold(self, client: _Client) -> None:
        try:
            await client.subscribe(f"{self._inbox}.*", cb=self._receive)
            self._client = client
            self._tried.set()
            while client.is_connected:
                await asyncio.sleep(REDIAL_S)
        finally:
            self._client = None
            for request in self._open.values():
                request.take(None)
            await hang_up(client)

    async def _receive(self, message: Msg) -> None:
        if (request := self._open.get(message.subject)) is not None:
            request.take(message)


def status_of(reply: Msg) -> str | None:
    return reply.headers.get("Status") if reply.headers else None


def by_promise(links: Sequence[Link]) -> list[Link]:
    """The links that may be up, shuffled to spread the load, with recent let-downs last."""
    long_ago_s = time.monotonic() - 10
    hopeful = [link for link in links if not link.known_down]
    random.shuffle(hopeful)
    return sorted(hopeful, key=lambda link: max(link.let_down_at_s, long_ago_s))


async def first_answers(
    links: Sequence[Link], ask: Callable[[Link], Awaitable[Answer]], needed: int, hedge_s: float
) -> list[Answer]:
    """Asks as few stores as it can, and one more for each that fails or is slow.

    Gives fewer answers than needed only once every store has been tried.
    """
    spare: Iterator[Link] = iter(by_promise(links))
    running: dict[asyncio.Future[Answer], Link] = {}
    waits: collections.Counter[Link] = collections.Counter()  # each of `hedge_s`
    answers: list[Answer] = []

    def start(count: int) -> None:
        for link in itertools.islice(spare, count):
            running[asyncio.ensure_future(ask(link))] = link

    def is_on_its_way(link: Link) -> bool:
        # In a crowd every answer is slow, and asking twice would make them all slower.
        return link.is_receiving(hedge_s) and waits[link] < PATIENCE_WITH_SENDERS

    start(needed)
    try:
        while running and len(answers) < needed:
            done, _ = await asyncio.wait(running, timeout=hedge_s, return_when="FIRST_COMPLETED")
            if not done:
                for link in running.values():
                    link.let_down_at_s = time.monotonic()
                    waits[link] += 1
                on_their_way = sum(map(is_on_its_way, running.values()))
                start(max(needed - len(answers) - on_their_way, 0))
            for task in done:
                link = running.pop(task)
                try:
                    answers.append(task.result())
                except NoAnswerError:
                    link.let_down_at_s = time.monotonic()
                    start(1)
    finally:
        abandon(list(running))
    return answers


async def stop(task: asyncio.Task[None]) -> None:
    """Cancels until it takes: nats-py swallows a cancellation that comes at the wrong moment."""
    while not task.done():
        task.cancel()
        await asyncio.wait([task], timeout=1)


def abandon(tasks: Sequence[asyncio.Future[Answer]]) -> None:
    """Cancels tasks whose outcome, a failure too, no longer matters."""
    for task in tasks:
        task.cancel()
        task.add_done_callback(lambda ended: ended.cancelled() or ended.exception())

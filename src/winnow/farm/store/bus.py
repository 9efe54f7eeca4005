"""Messages between coordinators and workers, through any one of the first five stores."""

import asyncio
import contextlib
import itertools
import logging
import random
import ssl
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar, cast

import nats.errors
from nats.aio.client import Client
from nats.aio.msg import Msg

from winnow.farm.config import Access, StoreAddress, host_and_port

# A launcher sends this to its own store's clients while that store is in touch with a majority.
# Pings would not do: a store that is cut off from the others answers them, and delivers nothing.
BEACON = "beacon"
BEACON_EVERY_S = 0.5
SILENCE_S = 2.5

MAX_UNSENT_BYTES = 16 * 2**20
CONNECT_S = 3

Call = TypeVar("Call", bound=Callable[..., Awaitable[object]])

logger = logging.getLogger(__name__)


class StoreBus:
    def __init__(self, access: Access) -> None:
        self._access = access
        self._client: Client | None = None
        self._listeners: list[tuple[str, Callable[[Msg], Awaitable[None]]]] = []
        self._silent_s = 0.0
        self.connected = asyncio.Event()

    async def publish(self, subject: str, data: bytes) -> None:
        client = self._client
        if client and client.is_connected and client.pending_data_size < MAX_UNSENT_BYTES:
            await client.publish(subject, data)

    async def subscribe(self, subject: str, receive: Callable[[bytes], None]) -> None:
        await self._subscribe(subject, lambda message: receive(message.data))

    async def hear_machines(self, subject: str, receive: Callable[[str, bytes], None]) -> None:
        await self._subscribe(
            f"{subject}.*", lambda message: receive(message.subject.split(".")[-1], message.data)
        )

    async def _subscribe(self, subject: str, receive: Callable[[Msg], None]) -> None:
        async def listener(message: Msg) -> None:
            try:
                receive(message)
            except Exception:
                logger.exception("a message on %s could not be handled", subject)

        self._listeners.append((subject, listener))
        if self._client is not None and self._client.is_connected:
            await self._client.subscribe(subject, cb=listener)

    async def run(self) -> None:
        stores = list(self._access.voters)
        random.shuffle(stores)
        for store in itertools.cycle(stores):
            try:
                async with asyncio.timeout(SILENCE_S / 2):
                    client = await dial(self._access, store, "bus")
                await self._listen(client)
            except (OSError, nats.errors.Error) as error:
                if "authorization" in str(error).lower():
                    logger.warning("%s does not let this node in (its log says why)", store.name)
                    await asyncio.sleep(BEACON_EVERY_S)
            await asyncio.sleep(0.05)

    async def _listen(self, client: Client) -> None:
        async def hear_beacon(_: Msg) -> None:
            self._silent_s = 0.0

        try:
            self._client = client
            for subject, listener in [(BEACON, hear_beacon), *self._listeners]:
                await client.subscribe(subject, cb=listener)
            self.connected.set()
            # Counted, not read off a clock, so that a stall of our own is not blamed on the store.
            self._silent_s = 0.0
            while client.is_connected and self._silent_s < SILENCE_S:
                await asyncio.sleep(BEACON_EVERY_S)
                self._silent_s += BEACON_EVERY_S
        finally:
            self._client = None
            await hang_up(client)


def _heeding_cancellation(call: Call) -> Call:
    """nats-py swallows a cancellation that comes at the wrong moment, and so a timeout too.

    It catches some itself, and loses others in the `asyncio.wait_for` of Python 3.11.
    """

    async def heeding(*arguments: object, **options: object) -> object:
        task = asyncio.current_task()
        assert task is not None
        cancellations = task.cancelling()
        try:
            return await call(*arguments, **options)
        finally:
            if task.cancelling() > cancellations:
                raise asyncio.CancelledError

    return cast(Call, heeding)


class _Client(Client):
    async def _close(self, status: int, do_cbs: bool = True) -> None:
        # nats-py flushes even a connection that is lost, and then never gets to its cleaning up.
        if not self.is_connected:
            self._pending, self._pending_data_size = [], 0
        await super()._close(status, do_cbs)

    # Of the calls that we make, these are the parts that can lose one.
    _connect_to_server = _heeding_cancellation(Client._connect_to_server)
    _process_connect_init = _heeding_cancellation(Client._process_connect_init)
    close = _heeding_cancellation(Client.close)
    request = _heeding_cancellation(Client.request)
    _flush_pending = _heeding_cancellation(Client._flush_pending)


async def dial(access: Access, store: StoreAddress, account: str, redial: bool = False) -> Client:
    """A connection to one store's NATS server. Its writes never block.

    With `redial`, it keeps trying, now and whenever the connection is lost.
    """

    async def note(error: Exception) -> None:
        refused = "authorization" in str(error).lower() or "permissions" in str(error).lower()
        is_news = refused or isinstance(error, ssl.SSLError)
        logger.log(logging.WARNING if is_news else logging.DEBUG, "%s: %r", store.name, error)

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
            allow_reconnect=redial,
            max_reconnect_attempts=-1 if redial else 1,
            reconnect_time_wait=0.05 if redial else 0,  # type: ignore[arg-type]
            connect_timeout=CONNECT_S,
            ping_interval=60,
            pending_size=0,
        )
    except BaseException:
        await hang_up(client)
        raise
    return client


async def hang_up(client: Client) -> None:
    # Closing flushes, which a frozen store would hold up for ever.
    with contextlib.suppress(OSError, nats.errors.Error):
        async with asyncio.timeout(0.5):
            await client.close()


async def stop(task: asyncio.Task[Any]) -> None:
    """Cancels until it takes: a task may be slow to clean up, or may miss the first time."""
    while not task.done():
        task.cancel()
        await asyncio.wait([task], timeout=1)

"""Messages between coordinators and workers, through any one of the voting stores."""

import asyncio
import contextlib
import logging
import random
import ssl
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar, cast

import nats.errors
from nats.aio.client import Client
from nats.aio.msg import Msg

from winnow.farm.config import Access, StoreAddress, host_and_port
from winnow.farm.storage.access import floods

# A store sends this to the nodes that are connected to it, for as long as it is in touch with a
# majority of the stores. A node moves to another store after SILENCE_S without one. Pings would not
# do: a store that is cut off from the others answers them, and delivers nothing.
BEACON = "beacon"
BEACON_EVERY_S = 0.5
SILENCE_S = 2.5

MAX_UNSENT_BYTES = 16 * 2**20
# A store gives up a login after this long.
LOGIN_S = 5
# A node that has waited this long for a login asks the next store too, in case the first is frozen.
HEDGE_LOGIN_S = SILENCE_S / 2
# Each time that no store has let a node in, it pauses for twice as long, up to the second figure.
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.05, 1.0

# uvloop raises RuntimeError when nats-py writes to a connection that the server has just reset.
CONNECTION_ERRORS = (OSError, RuntimeError, nats.errors.Error)

Call = TypeVar("Call", bound=Callable[..., Awaitable[object]])

logger = logging.getLogger(__name__)
# nats-py turns TLS on in a way that makes asyncio give this warning whenever a connection ends.
logging.getLogger("asyncio").addFilter(lambda record: "from eof_received()" not in str(record.msg))


class StoreBus:
    """A node's connection to the NATS bus. Messages are dropped while it has none."""

    def __init__(self, access: Access) -> None:
        # Gives the voters as far as this node knows, which may be ahead of its configuration.
        self.voters: Callable[[], tuple[StoreAddress, ...]] = lambda: access.voters
        self._access = access
        self._client: Client | None = None
        self._listeners: list[tuple[str, Callable[[Msg], Awaitable[None]]]] = []
        self._silent_s = 0.0
        self._is_dropping = False
        self._budgets = floods.MessageBudgets()
        self._flooding: set[str] = set()  # the machines that the stores are yet to be told of
        self.connected = asyncio.Event()

    async def publish(self, subject: str, data: bytes) -> None:
        if (client := self._client) is None or not client.is_connected:
            return
        if client.pending_data_size >= MAX_UNSENT_BYTES:
            if not self._is_dropping:
                logger.warning("messages are being dropped, since its store takes them too slowly")
            self._is_dropping = True
            return
        self._is_dropping = False
        try:
            await client.publish(subject, data)
        except nats.errors.MaxPayloadError:
            logger.error("a message of %d bytes on %s is too large to send", len(data), subject)
        except CONNECTION_ERRORS as error:
            logger.debug("a message on %s is dropped: %r", subject, error)

    async def subscribe(self, subject: str, receive: Callable[[bytes], None]) -> None:
        await self._subscribe(subject, lambda message: receive(message.data))

    async def hear_machines(self, subject: str, receive: Callable[[str, bytes], None]) -> None:
        def hear(message: Msg) -> None:
            machine = message.subject.split(".")[-1]
            if self._budgets.allows(machine, len(message.data)):
                receive(machine, message.data)
            else:
                self._flooding.add(machine)

        await self._subscribe(f"{subject}.*", hear)

    async def _subscribe(self, subject: str, receive: Callable[[Msg], None]) -> None:
        async def listener(message: Msg) -> None:
            try:
                receive(message)
            except Exception:
                logger.exception("a message on %s could not be handled", subject)

        self._listeners.append((subject, listener))
        if self._client is not None and self._client.is_connected:
            # If the connection is lost just now, the next one subscribes to everything.
            with contextlib.suppress(*CONNECTION_ERRORS):
                await self._client.subscribe(subject, cb=listener)

    async def run(self) -> None:
        """Stays connected to one store, and moves on when that one fails or is cut off."""
        pause_s, tried_s = FIRST_PAUSE_S, dict[StoreAddress, float]()
        while True:
            # Once every store has failed, they may be overloaded, and are asked one at a time.
            hedge_s = HEDGE_LOGIN_S if pause_s == FIRST_PAUSE_S else None
            if (client := await self._log_in_anywhere(tried_s, hedge_s)) is None:
                pause_s = min(2 * pause_s, LONGEST_PAUSE_S)
            else:
                pause_s = FIRST_PAUSE_S
                try:
                    await self._listen(client)
                except Exception as error:
                    logger.warning("the connection to the bus has failed: %r", error)
            await _pause_for_about(pause_s)

    async def _log_in_anywhere(
        self, tried_s: dict[StoreAddress, float], hedge_s: float | None
    ) -> Client | None:
        """Asks each store once, those that were tried longest ago first, until one lets it in.

        A slow login is kept while the next is tried, so that the store's work on it is not wasted.
        """
        stores = random.sample(self.voters(), len(self.voters()))
        stores.sort(key=lambda store: tried_s.get(store, 0.0))
        logins: set[asyncio.Task[Client | None]] = set()
        try:
            while stores or logins:
                if stores:
                    tried_s[stores[0]] = time.monotonic()
                    logins.add(asyncio.create_task(self._log_in(stores.pop(0))))
                ended, _ = await asyncio.wait(
                    logins, timeout=hedge_s, return_when="FIRST_COMPLETED"
                )
                for login in ended:
                    logins.remove(login)
                    if (client := login.result()) is not None:
                        return client
            return None
        finally:
            for login in logins:
                login.cancel()
            for spare in await asyncio.gather(*logins, return_exceptions=True):
                if isinstance(spare, Client):
                    await hang_up(spare)

    async def _log_in(self, store: StoreAddress) -> Client | None:
        try:
            async with asyncio.timeout(LOGIN_S):
                return await dial(self._access, store, "bus")
        except Exception as error:
            # What nats-py raises at a greeting that is cut short or garbled is anyone's guess.
            if not isinstance(error, CONNECTION_ERRORS):
                logger.warning("the connection to %s has failed: %r", store.name, error)
            if is_refused := "authorization" in str(error).lower():
                logger.warning("%s does not let this node in (its log says why)", store.name)
        await _pause_for_about(BEACON_EVERY_S if is_refused else FIRST_PAUSE_S)
        return None

    async def _listen(self, client: Client) -> None:
        async def hear_beacon(_: Msg) -> None:
            self._silent_s = 0.0
            self._budgets.note_any_message()

        try:
            self._client = client
            for subject, listener in [(BEACON, hear_beacon), *self._listeners]:
                await client.subscribe(subject, cb=listener)
            self.connected.set()
            # The silence is counted in steps and not read off a clock, so that a pause of this node
            # is not blamed on the store.
            self._silent_s = 0.0
            while client.is_connected and self._silent_s < SILENCE_S:
                await asyncio.sleep(BEACON_EVERY_S)
                self._silent_s += BEACON_EVERY_S
                flooding, self._flooding = self._flooding, set()
                for machine in flooding:
                    logger.warning("%s sends too many messages, and is disconnected", machine)
                    await self.publish(floods.SUBJECT, machine.encode())
        finally:
            self._client = None
            await hang_up(client)


async def _pause_for_about(seconds: float) -> None:
    """The jitter keeps nodes that have lost the same store from coming back in step."""
    await asyncio.sleep(seconds * random.uniform(0.5, 1.5))


def _heeding_cancellation(call: Call) -> Call:
    """Wraps a method of nats-py so that it cannot swallow the cancellation of its task.

    nats-py catches some cancellations itself, and loses others in the `asyncio.wait_for` of Python
    3.11. A timeout around such a call would then never take effect.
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

    # Of the calls that Winnow makes, these are the ones that can swallow a cancellation.
    _connect_to_server = _heeding_cancellation(Client._connect_to_server)
    _process_connect_init = _heeding_cancellation(Client._process_connect_init)
    close = _heeding_cancellation(Client.close)
    request = _heeding_cancellation(Client.request)
    _flush_pending = _heeding_cancellation(Client._flush_pending)


async def dial(access: Access, store: StoreAddress, account: str, redial: bool = False) -> Client:
    """Connects to one store's NATS server, as a user of this NATS account.

    Writes to the connection never block. With `redial`, it keeps trying, now and whenever the
    connection is lost.
    """

    async def note(error: Exception) -> None:
        refused = "authorization" in str(error).lower() or "permissions" in str(error).lower()
        is_news = refused or isinstance(error, ssl.SSLError | nats.errors.SlowConsumerError)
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
            connect_timeout=LOGIN_S,
            ping_interval=60,
            pending_size=0,
        )
    except BaseException:
        await hang_up(client)
        raise
    return client


async def hang_up(client: Client) -> None:
    """Closes a NATS connection. It gives up after half a second, in case the store is frozen."""
    # Closing sends what is still unsent, which a frozen store would hold up for ever.
    with contextlib.suppress(*CONNECTION_ERRORS):
        async with asyncio.timeout(0.5):
            await client.close()

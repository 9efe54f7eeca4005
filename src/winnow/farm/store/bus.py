"""Messages between coordinators and workers, through any one store of the first group."""

import asyncio
import contextlib
import itertools
import logging
import random
from collections.abc import Awaitable, Callable

import nats.errors
from nats.aio.client import Client
from nats.aio.msg import Msg

from winnow.farm.config import Access
from winnow.farm.store.links import NotDeliveredError, dial, hang_up

# A launcher sends this to its own store's clients while that store is in touch with a majority.
# Pings would not do: a store that is cut off from the others answers them, and delivers nothing.
BEACON = "beacon"
BEACON_EVERY_S = 0.5
SILENCE_S = 2.5

MAX_UNSENT_BYTES = 16 * 2**20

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
        async def listener(message: Msg) -> None:
            try:
                receive(message.data)
            except Exception:
                logger.exception("a message on %s could not be handled", subject)

        self._listeners.append((subject, listener))
        if self._client is not None and self._client.is_connected:
            await self._client.subscribe(subject, cb=listener)

    async def run(self) -> None:
        stores = [store for store in self._access.stores if store.group == 0]
        random.shuffle(stores)
        for store in itertools.cycle(stores):
            with contextlib.suppress(NotDeliveredError, TimeoutError, nats.errors.Error):
                async with asyncio.timeout(SILENCE_S / 2):
                    client = await dial(self._access, store, "bus", ping_s=60)
                await self._listen(client)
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

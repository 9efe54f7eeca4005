"""Keeps a voter's NATS server running, which carries the messages of coordinators and workers."""

import asyncio
import contextlib
import logging
import math
import time
from functools import partial

import msgspec
import nats.errors
from nats.aio.client import Client
from nats.aio.msg import Msg

from winnow.farm.config import StoreConfig
from winnow.farm.runtime.tasks import never_ending
from winnow.farm.runtime.ticks import next_tick
from winnow.farm.storage.access.bus import BEACON, BEACON_EVERY_S, dial, hang_up
from winnow.farm.storage.access.calls import Caller
from winnow.farm.storage.ledger import server
from winnow.farm.storage.ledger.greeter import Greeter
from winnow.farm.storage.ledger.place import StorePlace
from winnow.farm.storage.ledger.routes import (
    ACCOUNTS,
    FIRST_PATIENCE_S,
    GONE_S,
    PROBE,
    Probe,
    Routes,
)

PROBE_EVERY_S, PROBE_WHILE_WELL_EVERY_S = 0.25, 0.5
# A server that passes no message on for this long is started afresh.
SILENT_S = 30.0

logger = logging.getLogger(__name__)


class _RestartError(Exception):
    """The NATS server must be stopped."""


class BusServer:
    def __init__(
        self, config: StoreConfig, place: StorePlace, caller: Caller, greeter: Greeter
    ) -> None:
        self.has_ever_answered = False
        self._config = config
        self._place = place
        self._caller = caller
        self._greeter = greeter
        self._routes = Routes(place.own.name)
        self._echoed_at_s = -math.inf  # when the server last passed our own probe back
        # This doubles with each restart that does not help, as when a firewall is to blame.
        self._patience_s = FIRST_PATIENCE_S

    def complaint(self) -> str:
        now_s = time.monotonic()
        if now_s - self._echoed_at_s > GONE_S:
            return "its NATS server does not answer"
        lacking = {peer for peer, _ in self._routes.missing(now_s)}
        lacking |= self._greeter.in_touch.difference(self._routes.running(now_s))
        return f"its NATS server lacks a route to {min(lacking)}" if lacking else ""

    async def run(self) -> None:
        while True:
            await next_tick(0.05 if self._place.is_a_voter else PROBE_EVERY_S)
            # A machine that was replaced never becomes sure, so it cannot disturb its successor.
            if not (self._greeter.is_sure and self._place.is_a_voter):
                continue
            try:
                await self._run_the_server()
            except* (_RestartError, OSError, nats.errors.Error) as errors:
                logger.warning("its NATS server is stopped: %s", errors.exceptions[0])
            await asyncio.sleep(PROBE_EVERY_S)

    async def _run_the_server(self) -> None:
        own, voters = self._place.own, self._caller.members.voters
        self._routes, self._echoed_at_s = Routes(own.name), -math.inf
        async with (
            server.running(self._config, own, voters) as process,
            contextlib.AsyncExitStack() as connections,
            asyncio.TaskGroup() as tasks,
        ):
            tasks.create_task(never_ending(self._serve(connections, tasks)))
            tasks.create_task(never_ending(self._watch()))
            raise _RestartError(f"it exited with status {await process.wait()}")

    async def _serve(
        self, connections: contextlib.AsyncExitStack, tasks: asyncio.TaskGroup
    ) -> None:
        clients = {}
        for account in ACCOUNTS:
            clients[account] = await dial(
                self._config.access, self._place.own, account, redial=True
            )
            connections.push_async_callback(hang_up, clients[account])
            tasks.create_task(never_ending(self._keep_probing(account, clients[account])))
        while True:
            if self._greeter.has_a_quorum and self._routes.may_carry_the_bus(
                self._greeter.in_touch, time.monotonic()
            ):
                with contextlib.suppress(nats.errors.Error):
                    await clients["bus"].publish(BEACON)
            await next_tick(BEACON_EVERY_S)

    async def _keep_probing(self, account: str, client: Client) -> None:
        await client.subscribe(PROBE, cb=partial(self._on_probe, account))
        while True:
            with contextlib.suppress(nats.errors.Error):
                probe = self._routes.probe(time.monotonic())
                await client.publish(PROBE, msgspec.msgpack.encode(probe))
            await next_tick(PROBE_EVERY_S if self.complaint() else PROBE_WHILE_WELL_EVERY_S)

    async def _on_probe(self, account: str, message: Msg) -> None:
        probe = msgspec.msgpack.decode(message.data, type=Probe)
        self._routes.hear(account, probe, time.monotonic())
        if probe.store == self._place.own.name and account == "bus":
            self._echoed_at_s, self.has_ever_answered = time.monotonic(), True

    async def _watch(self) -> None:
        """Seconds are counted and not read off a clock, so that a pause of this machine is not
        blamed on the server.
        """
        silent_s = lacking_s = 0
        while True:
            echoed_at_s = self._echoed_at_s
            await next_tick(1)
            if self._place.objection:
                raise _RestartError(self._place.objection)
            silent_s = silent_s + 1 if echoed_at_s == self._echoed_at_s else 0
            if silent_s > SILENT_S:
                raise _RestartError("it does not answer")
            missing = self._routes.missing(time.monotonic())
            lacking_s = lacking_s + 1 if missing else 0
            if not self.complaint():
                self._patience_s = FIRST_PATIENCE_S
            elif lacking_s >= self._patience_s and self._routes.is_the_one_to_restart(
                time.monotonic()
            ):
                self._patience_s *= 2
                raise _RestartError(f"it has lost a route to {missing[0][0]}")

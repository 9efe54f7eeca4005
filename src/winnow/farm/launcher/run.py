"""Runs a store's NATS server once, with the checks that stop it when the store's data is
in doubt.
"""

import asyncio
import contextlib
import logging
import time
from functools import partial
from pathlib import Path

import msgspec
import nats.errors
from msgspec import structs
from nats.aio.client import Client
from nats.aio.msg import Msg

from winnow.farm.config import QUORUM, StoreConfig
from winnow.farm.launcher import server
from winnow.farm.launcher.addresses import StoreAddresses
from winnow.farm.launcher.copy import Copy, DamagedCopyError, check
from winnow.farm.launcher.replica import CONFIRMED_FOR_S, DivergedError, Replica
from winnow.farm.launcher.routes import ACCOUNTS, FIRST_PATIENCE_S, PROBE, Patience, Probe, Routes
from winnow.farm.launcher.witnesses import Founding
from winnow.farm.store.bus import BEACON, BEACON_EVERY_S, dial, hang_up
from winnow.farm.store.calls import Caller, Epoch, Report
from winnow.farm.tasks import never_ending

WATCH_EVERY_S = 0.25
# The stores that start an epoch are its founders. Each tries to create the ledger's stream this
# much later than the one before, so that any one of them can fail.
FOUNDERS_STAGGER_S = 2.0
# How long a founder waits for all the others before it creates the stream with three. The stream
# gets more replicas as the others come.
STRAGGLERS_S = 5.0
# A server that stays behind or silent for this long, though the others commit, is started afresh.
BEHIND_S = 30.0
# The copy is read back from the disk over and over, in at most this share of the time.
SCRUB_SHARE = 0.02
SCRUB_EVERY_S = 2.0
ADDRESSES_EVERY_S = 0.5

logger = logging.getLogger(__name__)


class LeaveError(Exception):
    """Something is wrong with a store, so it must stop its NATS server, and rejoin as after a
    restart.
    """


class ServerRun:
    """Runs a store's NATS server once, with the code that applies its commits, until
    either fails.
    """

    def __init__(
        self,
        config: StoreConfig,
        addresses: StoreAddresses,
        copy: Copy,
        caller: Caller,
        founders: tuple[str, ...],
        patience: Patience,
    ) -> None:
        """`founders` names the stores that make a cold start of the NATS cluster together.

        It is empty for a store that rejoins a cluster that is running.
        """
        assert copy.head is not None
        self._config = config
        self._addresses = addresses
        self._address = address = addresses.own
        self._copy = copy
        self._caller = caller
        self._founders = founders
        self._founding = Founding(time.monotonic(), len(founders)) if founders else None
        self._patience = patience
        self._routes = Routes(address.name)
        self._others = [store for store in config.access.voters if store != address]
        self._epoch = copy.head.epoch
        self.replica: Replica | None = None
        self._current_at_s: float | None = None  # when its server last had all that the copy had
        self._leads = False

    @property
    def is_confirmed(self) -> bool:
        return self.replica is not None and self.replica.is_confirmed

    @property
    def is_in_touch(self) -> bool:
        """Whether two others answer it. Unlike `is_confirmed`, that holds during elections too."""
        return self.is_confirmed or (self.replica is not None and self.replica.reach >= QUORUM)

    def is_unbroken_in(self, epoch: Epoch) -> bool:
        """Whether the store has run in that epoch without a break, so that it has all that it has
        ever vouched for.
        """
        return epoch == self._epoch and self.replica is not None and self.replica.is_unbroken

    def describe(self, report: Report) -> Report:
        """Adds to the store's health report whether it has a majority in reach and is up
        to date.
        """
        in_touch = self.replica is not None and self.replica.reach >= QUORUM
        detail = ""
        if not in_touch:
            detail = f"it is in touch with fewer than {QUORUM} stores"
        elif not self.is_confirmed:
            detail = "it has not just compared its copy with two others"
        elif time.monotonic() - (self._current_at_s or 0.0) > CONFIRMED_FOR_S:
            detail = "its NATS server is behind"
        elif missing := self._routes.missing(time.monotonic()):
            detail = f"its NATS server lacks a route to {missing[0][0]}"
        return structs.replace(
            report,
            state="catching-up" if self._current_at_s is None else "serving",
            detail=detail or report.detail,
            in_touch=in_touch,
            is_confirmed=self.is_confirmed,
            is_whole=report.is_whole and not detail,
            leads=self._leads and self.is_confirmed,
        )

    async def run(self, scratch: Path) -> None:
        """Runs the NATS server until something fails, and raises that once the server is gone."""
        peers = self._founders or [store.name for store in self._config.access.voters]
        try:
            async with (
                server.running(self._config, self._address, self._epoch, peers, scratch) as process,
                contextlib.AsyncExitStack() as connections,
                # All the tasks are in one group. If one fails, the replica stops too, and with it
                # the pulses that keep the watchdog content.
                asyncio.TaskGroup() as tasks,
            ):
                tasks.create_task(never_ending(self._serve(connections, tasks)))
                tasks.create_task(never_ending(self._keep_scrubbing()))
                tasks.create_task(never_ending(self._leave_an_old_epoch()))
                tasks.create_task(never_ending(self._leave_if_replaced()))
                tasks.create_task(never_ending(self._leave_a_hung_server()))
                tasks.create_task(never_ending(self._leave_for_want_of_a_route()))
                raise LeaveError(f"its NATS server exited with status {await process.wait()}")
        except* (DivergedError, DamagedCopyError) as errors:
            # A copy that differs from three others but passes its own check may be the right one,
            # so it is kept for the operator.
            with contextlib.suppress(DamagedCopyError):
                if errors.subgroup(DivergedError) and (await check(self._copy.path)).head:
                    await self._copy.set_aside()
            # The copy is quarantined in any case. It may look sound again later, and must never be
            # taken for the most advanced one at the start of an epoch.
            self._copy.condemn()
            logger.warning("its copy is damaged, and will be fetched afresh: %r", errors)
            raise LeaveError("its copy of the ledger is damaged") from None

    async def _serve(
        self, connections: contextlib.AsyncExitStack, tasks: asyncio.TaskGroup
    ) -> None:
        clients = []
        for account in ACCOUNTS:
            clients.append(await dial(self._config.access, self._address, account, redial=True))
            connections.push_async_callback(hang_up, clients[-1])
            tasks.create_task(never_ending(self._keep_probing(account, clients[-1])))
        ledger, system, bus = clients
        replica = Replica(self._addresses, self._copy, ledger, self._caller, self._founding)
        self.replica = replica
        await replica.start(tasks)
        tasks.create_task(self._found_the_stream(replica, ledger))
        tasks.create_task(never_ending(self._watch_the_server(replica, ledger, system)))
        while True:
            if replica.reach >= QUORUM and self._routes.may_carry_the_bus(time.monotonic()):
                with contextlib.suppress(nats.errors.Error):
                    await bus.publish(BEACON)
            await asyncio.sleep(BEACON_EVERY_S)

    async def _keep_probing(self, account: str, client: Client) -> None:
        await client.subscribe(PROBE, cb=partial(self._on_probe, account))
        while True:
            with contextlib.suppress(nats.errors.Error):
                probe = self._routes.probe(time.monotonic())
                await client.publish(PROBE, msgspec.msgpack.encode(probe))
            await asyncio.sleep(WATCH_EVERY_S)

    async def _on_probe(self, account: str, message: Msg) -> None:
        probe = msgspec.msgpack.decode(message.data, type=Probe)
        self._routes.hear(account, probe, time.monotonic())

    async def _found_the_stream(self, replica: Replica, ledger: Client) -> None:
        if not self._founders:
            return
        await asyncio.sleep(FOUNDERS_STAGGER_S * self._founders.index(self._address.name))
        patient_until_s = time.monotonic() + STRAGGLERS_S
        while not self._copy.sequence:
            wanted = len(self._founders) if time.monotonic() < patient_until_s else QUORUM
            reach = replica.reach
            if reach >= wanted and await server.set_up_stream(ledger, "CREATE", reach):
                return
            await asyncio.sleep(0.1)

    async def _watch_the_server(self, replica: Replica, ledger: Client, system: Client) -> None:
        behind_s = 0.0
        while True:
            applied = self._copy.sequence
            await asyncio.sleep(WATCH_EVERY_S)
            standing = await server.standing(system, self._address.name)
            self._leads = standing is not None and standing.leader == self._address.name
            # A store that returns is not yet serving while any other takes it for a stranger.
            unmet = set(self._routes.running(time.monotonic())) - {
                *replica.heard,
                *replica.unheeded,
            }
            if not replica.is_confirmed or (unmet and self._current_at_s is None):
                continue
            if standing is not None and standing.sequence >= applied:
                if self._current_at_s is None:
                    logger.info("caught up, and serving")
                self._current_at_s, behind_s = time.monotonic(), 0.0
            elif (behind_s := behind_s + WATCH_EVERY_S) > BEHIND_S and replica.reach > QUORUM:
                raise LeaveError("its NATS server does not catch up")
            # NATS places replicas only on servers that it has met, so an epoch that was started
            # without some has fewer than five until they come.
            if standing is not None and self._leads and standing.replicas <= len(replica.heard):
                await server.set_up_stream(ledger, "UPDATE", standing.replicas + 1)

    async def _keep_scrubbing(self) -> None:
        """Checks this store's file of the ledger for damage, over and over.

        The pause between checks is based on CPU time, so that a stalled disk does not put the next
        one far off.
        """
        while True:
            held = self._copy.head
            found, cpu_s = await check(self._copy.path, pulses=False)
            if not await self._copy.is_in_place():
                raise LeaveError("its disk was replaced")
            if held is not None and (found is None or found.version < held.version):
                raise LeaveError("its disk has gone back in time")
            await asyncio.sleep(max(SCRUB_EVERY_S, cpu_s / SCRUB_SHARE))

    async def _leave_a_hung_server(self) -> None:
        """Stops a NATS server that has passed no message on for BEHIND_S.

        It does so only while three other stores commit, since the store needs them in order to
        rejoin. Seconds are counted and not read off a clock, so a pause of this machine is not
        blamed on the server.
        """
        silent_s, echoes = 0, 0
        while True:
            await asyncio.sleep(1)
            before, echoes = echoes, self.replica.echoes if self.replica else 0
            reports = await self._caller.reports(self._others) if echoes == before else {}
            others_commit = sum(report.is_confirmed for report in reports.values()) >= QUORUM
            silent_s = silent_s + 1 if others_commit else 0
            if silent_s > BEHIND_S:
                raise LeaveError("its NATS server does not answer")

    async def _leave_for_want_of_a_route(self) -> None:
        """Stops a NATS server that has lost a route for good. Its successor gets new ones."""
        lacking_s = 0
        while True:
            await asyncio.sleep(1)
            missing = self._routes.missing(time.monotonic())
            lacking_s = lacking_s + 1 if missing else 0
            if not missing and self.is_confirmed:
                self._patience.seconds = FIRST_PATIENCE_S
            if lacking_s < self._patience.seconds:
                continue
            reports = await self._caller.reports(self._config.access.voters)
            confirmed = [name for name, report in reports.items() if report.is_confirmed]
            if self._routes.is_the_one_to_restart(confirmed, time.monotonic()):
                self._patience.seconds *= 2
                raise LeaveError(f"its NATS server has lost a route to {missing[0][0]}")

    async def _leave_if_replaced(self) -> None:
        """Stops this store's NATS server once the others list another machine in its place."""
        while True:
            await self._addresses.save()
            reports = await self._caller.reports(self._others)
            if objection := await self._addresses.judge(reports, self.is_in_touch):
                raise LeaveError(objection)
            await asyncio.sleep(ADDRESSES_EVERY_S)

    async def _leave_an_old_epoch(self) -> None:
        """Stops this store's NATS server if the others have started a new cluster while it was
        away.
        """
        while True:
            await asyncio.sleep(1)
            reports = (
                {} if self.is_confirmed else await self._caller.reports(self._config.access.voters)
            )
            for name, report in reports.items():
                if report.is_confirmed and report.head and report.head.epoch > self._epoch:
                    raise LeaveError(f"{name} has gone on in a later epoch")

"""One store's life: wait to be admitted, run the server, and begin again if it has to stop."""

import asyncio
import contextlib
import logging
import os
import signal
import time
from pathlib import Path
from typing import TypeVar

from msgspec import structs

from winnow.farm.config import QUORUM, StoreAddress, StoreConfig, load_config
from winnow.farm.launcher import admission
from winnow.farm.launcher.admission import Way
from winnow.farm.launcher.disk import EVERYTHING, Disk
from winnow.farm.launcher.server import Monitor, find_binary, running_server, stream_settings
from winnow.farm.launcher.watch import StopServerError, Watch
from winnow.farm.operate.ports import require_free
from winnow.farm.store.interface import StoreError
from winnow.farm.store.links import Link
from winnow.farm.store.roll_call import Report, RollCall
from winnow.farm.store.streams import Group
from winnow.trace.errors import BadInputError

# How old a disk can be and still pass for new is about three times this.
STAMP_EVERY_S = 0.1
# The server stops at this share of the reserve, since NATS does not come through ENOSPC unharmed.
LAST_SHARE_OF_RESERVE = 1 / 8
# A replica that fails twice within this time is fetched afresh.
FORGIVE_S = 600.0

logger = logging.getLogger(__name__)
Failure = TypeVar("Failure", bound=BaseException)


class Store:
    def __init__(self, config: StoreConfig, address: StoreAddress, folder: Path) -> None:
        self._config = config
        self._address = address
        self._disk = Disk(folder, config.access.farm_id, address.name)
        self._group = Group(config.access, address.group)
        peers = [store for store in self._group.stores if store != address]
        self._roll_call = RollCall(config.access, peers, self._disk.stamps, self._report)
        self._system = Link(config.access, address, "system")
        self._watch: Watch | None = None
        self._waiting_for = "starting"
        self._free_bytes = self._disk.free_bytes()
        self._last_stop: StopServerError | None = None
        self._to_rebuild: str | None = None

    async def run(self) -> None:
        self._disk.load()
        host = self._config.listen or self._address.host
        # The roll call's port is also what keeps a second launcher off this store.
        require_free(host, self._address)
        await self._roll_call.open(host, self._address.roll_call_port)
        calling = asyncio.create_task(self._roll_call.run(STAMP_EVERY_S))
        try:
            while True:
                try:
                    await self._be_admitted()
                    await self._serve()
                except* StopServerError as stops:
                    self._note_stop(_first(stops))
                except* OSError as errors:
                    self._wait_for(f"its disk fails: {_first(errors)}")
                await asyncio.sleep(0.5)
        finally:
            calling.cancel()
            await asyncio.gather(self._group.close(), self._system.close())

    def _others(self) -> list[Report]:
        return list(self._roll_call.reports().values())

    def _report(self) -> Report:
        report = Report(
            self._address.name,
            "waiting",
            self._waiting_for,
            intact=self._disk.intact,
            free_bytes=self._free_bytes,
            nearly_full=self._free_bytes < self._config.reserve_bytes,
        )
        if (watch := self._watch) is None:
            return report
        return structs.replace(
            report,
            state="serving" if watch.caught_up else "catching-up",
            detail="its replica of the ledger is damaged" if watch.ledger == "damaged" else "",
            in_touch=watch.in_touch,
            positions={name: replica.last_sequence for name, replica in watch.replicas.items()},
            ledger=watch.ledger,
            ledger_lost=watch.ledger_lost,
        )

    def _wait_for(self, reason: str) -> None:
        if reason != self._waiting_for:
            logger.info("waiting: %s", reason)
        self._waiting_for = reason

    def _note_stop(self, stop: StopServerError) -> None:
        logger.warning("the server was stopped: %s", stop)
        failed_before = self._last_stop is not None and self._last_stop.suspect == stop.suspect
        self._to_rebuild = stop.suspect if stop.damaged or failed_before else None
        self._last_stop = stop

    async def _be_admitted(self) -> None:
        self._disk.load()
        began_s = time.monotonic()
        while True:
            if self._disk.was_replaced():
                raise StopServerError("its disk was replaced")
            if await self._has_room(spare=2):
                await self._disk.remember()
                decision = admission.decide(
                    intact=self._disk.intact,
                    blank=self._disk.blank,
                    others=self._others(),
                    waited_s=time.monotonic() - began_s,
                )
                if decision.way is Way.OWN_DISK:
                    logger.info("admitted on its own disk: %s", decision.reason)
                    break
                self._wait_for(decision.reason)
                if decision.way is Way.THROUGH_OTHERS and await self._commit_through_others():
                    logger.info("admitted through the others")
                    self._rebuild_if_due()
                    break
            else:
                self._wait_for("its disk is full")
                began_s = time.monotonic()
            await asyncio.sleep(STAMP_EVERY_S)
        if self._disk.was_replaced():
            raise StopServerError("its disk was replaced")
        await self._disk.stamp()

    async def _commit_through_others(self) -> bool:
        """One write to every Raft group: each stream's, and the one that holds their settings."""
        shelf = self._group.shelves[0]
        mark = {"metadata": {"admitted": f"{self._address.name} {time.time_ns()}"}}
        outcomes = await asyncio.gather(
            shelf.manage("UPDATE", stream_settings(shelf.name) | mark),
            *(stream.barrier() for stream in self._group.streams),
            return_exceptions=True,
        )
        for outcome in outcomes:
            if isinstance(outcome, BaseException) and not isinstance(outcome, StoreError):
                raise outcome
        return not any(isinstance(outcome, StoreError) for outcome in outcomes)

    def _rebuild_if_due(self) -> None:
        """Only just after a write through the others, which proves that three hold everything."""
        serving = sum(other.state == "serving" for other in self._others())
        if self._to_rebuild is not None and serving >= QUORUM:
            logger.warning("setting aside %s, to fetch it afresh", self._to_rebuild)
            self._disk.set_aside(self._to_rebuild)
            self._to_rebuild = self._last_stop = None

    async def _has_room(self, spare: int) -> bool:
        self._free_bytes = self._disk.free_bytes()
        if self._free_bytes < self._config.reserve_bytes:
            await self._disk.drop_set_aside()
        return self._free_bytes >= self._config.reserve_bytes * LAST_SHARE_OF_RESERVE * spare

    async def _serve(self) -> None:
        watch = Watch(
            self._address.name, self._group, Monitor(self._system), self._disk, self._others
        )
        try:
            async with (
                running_server(self._config, self._address, self._disk.folder) as server,
                asyncio.TaskGroup() as tasks,
            ):
                self._watch = watch
                tasks.create_task(watch.run())
                tasks.create_task(self._keep_stamping(server))
                status = await server.wait()
                # A server that gives up by itself may have met a file that it cannot read.
                suspect = EVERYTHING if status > 0 and not watch.caught_up else None
                raise StopServerError(f"it exited with status {status}", suspect)
        finally:
            self._watch = None
            if watch.caught_up and time.monotonic() - watch.began_s > FORGIVE_S:
                self._last_stop = None

    async def _keep_stamping(self, server: asyncio.subprocess.Process) -> None:
        try:
            while await self._has_room(spare=1):
                if self._disk.was_replaced():
                    server.kill()
                    raise StopServerError("its disk was replaced")
                await self._disk.stamp()
                await asyncio.sleep(STAMP_EVERY_S)
        except OSError:
            server.kill()
            raise
        raise StopServerError("its disk is full")


def _first(group: BaseExceptionGroup[Failure]) -> Failure:
    first = group.exceptions[0]
    return _first(first) if isinstance(first, BaseExceptionGroup) else first


def run_store(config_path: Path, name: str, folder: Path) -> None:
    """Returns after SIGTERM or SIGINT."""
    config = load_config(config_path, StoreConfig)
    addresses = {store.name: store for store in config.access.stores}
    if name not in addresses:
        raise BadInputError(f"{config_path}: no store is named {name} ({', '.join(addresses)} are)")
    find_binary(config)
    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {name}: %(message)s")
    os.umask(0o077)

    async def run_until_told() -> None:
        running = asyncio.create_task(Store(config, addresses[name], folder.absolute()).run())
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, running.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await running

    asyncio.run(run_until_told())

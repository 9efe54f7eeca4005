"""One store's life: wait to be admitted, run the server, and begin again if it has to stop."""

import asyncio
import contextlib
import logging
import os
import signal
import sys
import time
from asyncio.subprocess import Process
from pathlib import Path
from typing import TypeVar

from msgspec import structs

from winnow.farm.config import REPLICAS, StoreAddress, StoreConfig, load_config
from winnow.farm.launcher import admission, blocks, raft_log, standing, unfinished
from winnow.farm.launcher.admission import Decision, Way
from winnow.farm.launcher.balance import keep_balancing
from winnow.farm.launcher.disk import EVERYTHING, Disk
from winnow.farm.launcher.recovery import Recovery
from winnow.farm.launcher.server import (
    HURRIED_STOP_S,
    Monitor,
    Replica,
    find_binary,
    kill,
    server_in_farm,
    server_on_its_own,
    stop,
    stream_settings,
)
from winnow.farm.launcher.watch import DeadEndError, StopServerError, Watch, ledger_with_holes
from winnow.farm.operate.ports import require_free
from winnow.farm.store.interface import StoreError
from winnow.farm.store.links import Link, NoAnswerError
from winnow.farm.store.roll_call import Report, RollCall
from winnow.farm.store.streams import Group
from winnow.trace.errors import BadInputError

# How old a disk can be and still pass for new is about three times this.
STAMP_EVERY_S = 0.1
# The server stops at this share of the reserve, since NATS does not come through ENOSPC unharmed.
LAST_SHARE_OF_RESERVE = 1 / 8
# A replica that fails twice within this time is fetched afresh.
FORGIVE_S = 600.0
# How long a server on its own may take to open its Raft logs. A damaged one never opens.
RAFT_LOGS_S = 5.0
# How long a dead end must last before the server is restarted for it. Any follower may seem to have
# one for a moment after an election.
DEAD_END_S = 1.0

_FULL = Decision(Way.WAIT, "its disk is full")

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
        self._monitor = Monitor(self._system)
        self._bus = Link(config.access, address, "bus")
        self._watch: Watch | None = None
        self._waiting_for = "starting"
        self._free_bytes = self._disk.free_bytes()
        self._has_stamped = False
        self._dead_end_s = DEAD_END_S
        self._stopped_for_dead_end = False
        self._last_suspect: str | None = None
        self._failed_twice: set[str] = set()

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
                    await self._inspect()
                    await self._drop_dead_ends()
                    await asyncio.to_thread(self._sync_what_the_last_server_left)
                    await self._serve()
                except* StopServerError as stops:
                    self._note_stop(_first(stops))
                except* OSError as errors:
                    self._wait_for(f"its disk fails: {_first(errors)}")
                await asyncio.sleep(0.5)
        finally:
            calling.cancel()
            await asyncio.gather(self._group.close(), self._system.close(), self._bus.close())

    def _others(self) -> list[Report]:
        return list(self._roll_call.reports().values())

    def _report(self) -> Report:
        report = Report(
            self._address.name,
            "waiting",
            self._waiting_for,
            intact=self._disk.intact,
            leaps=self._disk.leaps,
            damaged=tuple(sorted(self._disk.damaged)),
            free_bytes=self._free_bytes,
            reserve_bytes=self._config.reserve_bytes,
        )
        if (watch := self._watch) is None:
            return report
        return structs.replace(
            report,
            state="serving" if watch.caught_up else "catching-up",
            detail=watch.complaint(),
            in_touch=watch.in_touch,
            positions={name: replica.last_sequence for name, replica in watch.replicas.items()},
            applied_terms=watch.applied_terms,
            behind=watch.behind,
            wants_restart=watch.reason_to_restart is not None,
            leads=watch.leads,
            ledger_lost=watch.ledger_lost,
        )

    def _wait_for(self, reason: str) -> None:
        if reason != self._waiting_for:
            logger.info("waiting: %s", reason)
        self._waiting_for = reason

    def _note_stop(self, cause: StopServerError) -> None:
        logger.warning("the server was stopped: %s", cause)
        self._stopped_for_dead_end = isinstance(cause, DeadEndError)
        if self._stopped_for_dead_end:
            # If it cannot be dropped, restarts must not keep the other streams down.
            self._dead_end_s *= 4
        if cause.suspect is not None and cause.suspect == self._last_suspect:
            self._failed_twice.add(cause.suspect)
        self._last_suspect = cause.suspect

    async def _be_admitted(self) -> None:
        self._disk.load()
        self._wait_for("calling the roll")
        began_s = time.monotonic()
        if self._stopped_for_dead_end:
            # A write through the others may be waiting for this very store.
            began_s -= admission.THROUGH_OTHERS_S
        while True:
            self._require_same_disk()
            decision = await self._decide(waited_s=time.monotonic() - began_s)
            if decision.way is Way.OWN_DISK:
                logger.info("admitted on its own disk: %s", decision.reason)
                break
            self._wait_for(decision.reason)
            if decision.way is Way.THROUGH_OTHERS and await self._commit_through_others():
                logger.info("admitted through the others")
                self._set_aside_damaged()
                break
            if decision is _FULL:
                began_s = time.monotonic()
            await asyncio.sleep(STAMP_EVERY_S)
        self._require_same_disk()
        is_anyone_silent = len(self._others()) < REPLICAS - 1
        await self._disk.stamp(on_trust=decision.way is Way.OWN_DISK and is_anyone_silent)
        self._has_stamped = True

    async def _decide(self, waited_s: float) -> Decision:
        if not await self._has_room(spare=2):
            return _FULL
        await self._disk.remember()
        if names := admission.gone_back(self._others(), self._disk.stamps_when_running):
            return Decision(
                Way.WAIT,
                f"{', '.join(names)} went back in time while it was away, so it may have the only"
                " copy of acknowledged writes (see docs/operations.md, A store that returns)",
            )
        return admission.decide(
            intact=self._disk.intact,
            blank=self._disk.blank,
            vouched=self._roll_call.is_vouched_for(self._address.name),
            others=self._others(),
            waited_s=waited_s,
            has_stamped=self._has_stamped,
        )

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

    def _set_aside_damaged(self) -> None:
        """Only just after a write through the others, which proves that three hold everything."""
        self._disk.damaged |= self._failed_twice
        if self._disk.damaged:
            logger.warning("setting aside %s, to fetch afresh", ", ".join(self._disk.damaged))
            self._failed_twice.clear()
            self._last_suspect = None
        self._disk.set_aside_damaged()

    async def _has_room(self, spare: int) -> bool:
        self._free_bytes = self._disk.free_bytes()
        if self._free_bytes < self._config.reserve_bytes:
            await self._disk.drop_set_aside()
        return self._free_bytes >= self._config.reserve_bytes * LAST_SHARE_OF_RESERVE * spare

    async def _inspect(self) -> None:
        """Lets the server read its disk where it can do no harm (see `recovery`)."""
        disk = self._disk
        if not (disk.folder / "jetstream").exists():
            return
        self._wait_for("its server is reading its disk")
        await self._trim_unfinished()
        if not disk.raft_groups:
            return
        await asyncio.to_thread(self._sync_what_the_last_server_left)
        recovery = await asyncio.to_thread(Recovery, disk)
        alone = server_on_its_own(self._config, self._address, disk.folder)
        try:
            async with alone as (server, company):
                await self._replicas_once_listening(server)
                disk.note_dropped(await asyncio.to_thread(recovery.streams_with_losses))
                await disk.remember()
                async with company:
                    replicas = await self._replicas_once_settled(server)
                    disk.note_dropped(ledger_with_holes(replicas))
                    disk.note_dropped(await asyncio.to_thread(recovery.raft_logs_with_losses))
                    await disk.remember()
        finally:
            await asyncio.to_thread(recovery.close)
        for name, replica in replicas.items():
            if replica.raft_group is None:
                # This counts as its first failure, which halves the wait for a refill.
                self._last_suspect = name
        if disk.has_forgotten:
            raise StopServerError(f"it dropped damaged messages of {', '.join(disk.damaged)}")

    async def _trim_unfinished(self) -> None:
        disk = self._disk
        for stream in (each.name for each in self._group.streams):
            folder, synced = disk.stream_folder(stream), disk.synced.get(stream, 0)
            if group := disk.raft_groups.get(stream):
                snapshot = blocks.snapshot_sequence(disk.raft_folder(group))
            elif len(blocks.blocks_in(folder)) > 1:
                # A refill that went down before its server had found time to report on it.
                snapshot = sys.maxsize
            else:
                continue
            trim = await asyncio.to_thread(unfinished.plan_trim, folder, stream, snapshot, synced)
            if trim is not None:
                logger.info("it was still fetching %s, and has up to %d", stream, trim.last_kept)
                disk.synced[stream] = min(synced, trim.last_kept)
                await disk.remember()
                await asyncio.to_thread(disk.cut_back, stream, trim.spoilt)

    def _sync_what_the_last_server_left(self) -> None:
        disk = self._disk
        for stream in (each.name for each in self._group.streams):
            unfinished.sync_blocks(disk.stream_folder(stream), disk.synced.get(stream, 0))
        for folder in disk.raft_folders().values():
            unfinished.sync_blocks(folder)

    async def _replicas_once_listening(self, server: Process) -> dict[str, Replica]:
        while server.returncode is None:
            with contextlib.suppress(NoAnswerError):
                return await self._monitor.replicas()
            await asyncio.sleep(0.05)
        raise _exited(server.returncode, while_starting=True)

    async def _replicas_once_settled(self, server: Process) -> dict[str, Replica]:
        """When the Raft logs are open, and have mended what they can."""
        deadline_s = time.monotonic() + RAFT_LOGS_S
        while True:
            await asyncio.sleep(0.05)
            replicas = await self._replicas_once_listening(server)
            opened = {name for name, replica in replicas.items() if replica.raft_group}
            is_settled = opened >= self._disk.raft_groups.keys() and not ledger_with_holes(replicas)
            if is_settled or time.monotonic() > deadline_s:
                return replicas

    async def _drop_dead_ends(self) -> None:
        """See `standing`. Judged by the files, which the inspection has just checked.

        What the running server said will not do: it may have caught up just before it stopped.
        """
        for stream, group in self._disk.raft_groups.items():
            folder = self._disk.raft_folder(group)
            last = await asyncio.to_thread(raft_log.last_entry, folder)
            if last is None:
                continue
            kept = max(last.committed, raft_log.snapshot(folder).index)
            # NATS ignores the vote of an empty log.
            if kept and standing.is_dead_end(stream, last.term, last.index - kept, self._others()):
                logger.warning("dropping entries %d to %d of %s", kept + 1, last.index, stream)
                await asyncio.to_thread(raft_log.cut_after, folder, kept)

    async def _serve(self) -> None:
        watch = Watch(
            self._bus, self._group, self._monitor, self._disk, self._others, self._dead_end_s
        )
        async with server_in_farm(self._config, self._address, self._disk.folder) as server:
            self._watch = watch
            try:
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._keep_stamping(server))
                    tasks.create_task(watch.run())
                    tasks.create_task(keep_balancing(self._group, self._report, self._others))
                    raise _exited(await server.wait(), while_starting=not watch.caught_up)
            except* DeadEndError:
                self._watch = None
                self._wait_for("its server is stopping")
                await stop(server, HURRIED_STOP_S)
                raise
            finally:
                self._watch = None
                self._wait_for("its server is stopping")
                if watch.caught_up:
                    self._dead_end_s = DEAD_END_S
                if watch.caught_up and time.monotonic() - watch.began_s > FORGIVE_S:
                    self._last_suspect = None
                if self._disk.has_forgotten or self._disk.was_replaced():
                    kill(server)
                if not self._disk.was_replaced():
                    await self._disk.remember()

    async def _keep_stamping(self, server: Process) -> None:
        try:
            while await self._has_room(spare=1):
                self._require_same_disk()
                await self._disk.stamp()
                await asyncio.sleep(STAMP_EVERY_S)
        except OSError:
            kill(server)
            raise
        raise StopServerError("its disk is full")

    def _require_same_disk(self) -> None:
        if self._disk.was_replaced():
            raise StopServerError("its disk was replaced")


def _exited(status: int, while_starting: bool) -> StopServerError:
    # A server that gives up by itself may have met a file that it cannot read.
    suspect = EVERYTHING if status > 0 and while_starting else None
    return StopServerError(f"it exited with status {status}", suspect)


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

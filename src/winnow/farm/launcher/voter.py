"""Decides when one of the five stores that hold the replicated log may vote on writes.

A store that starts cannot know whether its disk is the one that it had. It never tries to. It may
begin to vote in two ways, and in both it first catches up with a copy that is known to lack
nothing:

- It rejoins the stores that are running. Three others commit a fresh write while its own server is
  down, so they hold all that it ever acknowledged, and every election from then on includes one of
  them.
- It is there when the stores make a cold start together (see `epochs`).
"""

import asyncio
import contextlib
import logging
import random
import shutil
import signal
import sqlite3
import time
from collections.abc import AsyncIterator, Mapping
from functools import partial
from pathlib import Path

from msgspec import Struct, structs

from winnow.farm.config import QUORUM, StoreAddress, StoreConfig
from winnow.farm.launcher import epochs
from winnow.farm.launcher.addresses import StoreAddresses
from winnow.farm.launcher.copy import Copy, send
from winnow.farm.launcher.epochs import Fence, Fenced, Start
from winnow.farm.launcher.replica import MisledError
from winnow.farm.launcher.routes import Patience
from winnow.farm.launcher.run import ADDRESSES_EVERY_S, LeaveError, ServerRun
from winnow.farm.launcher.watchdog import in_a_thread, pulse
from winnow.farm.launcher.witnesses import WentBackError
from winnow.farm.store.calls import (
    OTHER_RELEASE,
    Caller,
    Epoch,
    Head,
    LedgerCall,
    ReplacedError,
    Reply,
    Report,
    UnfitError,
)
from winnow.farm.store.interface import StoreError, UnavailableError
from winnow.farm.tasks import start_watched, stop
from winnow.trace.errors import BadInputError

LOOK_EVERY_S = 0.2
RETURN_S = 4.0
# After each step of starting an epoch, a store waits this long for the next before it tries to
# return to a running epoch by itself.
FENCE_S = 5.0
# With all five there, a cluster that commits nothing for this long is replaced by a new one. An
# election takes 4 to 9 s, and may have to be repeated.
STALL_S = 20.0
# Without all five, three that are in touch with each other replace theirs after this long. It is
# shorter, since writes must resume within 30 s of the loss of two machines.
MAJORITY_STALL_S = 15.0
# A store with less free room than this does not begin to vote, since it would only fail again.
LEAST_FREE_BYTES = 16 * 2**20

_CHECKING = "it is checking its disk"
_STARTING = "a new epoch is being started"
_FULL = "its disk is full"

logger = logging.getLogger(__name__)


class _Unfitness(Struct, frozen=True):
    """Why a store cannot write its copy of the ledger, and what it could read of that."""

    reason: str
    head: Head | None = None
    reserved: Epoch = Epoch()
    is_unread: bool = False


class Voter:
    """Decides when a store may safely vote on writes to the replicated log, and runs NATS then."""

    def __init__(
        self, config: StoreConfig, addresses: StoreAddresses, folder: Path, caller: Caller
    ) -> None:
        self._config = config
        self._address = addresses.own
        self._folder = folder
        self._caller = caller
        self._voters = config.access.voters
        self.copy = Copy(folder / "ledger" / f"farm-{config.access.farm_id}.sqlite")
        if set(self.copy.path.parent.glob("farm-*.sqlite")) - {self.copy.path}:
            raise BadInputError(f"{folder} holds the ledger of another farm")
        self._life: asyncio.Task[None] | None = None
        self._run: ServerRun | None = None
        self._waiting_for = _CHECKING
        self._unfitness: _Unfitness | None = None
        self._fence: Fence | None = None
        self._fenced_until_s = 0.0
        self._step = asyncio.Lock()
        self._addresses = addresses
        self._new_run = partial(
            ServerRun, config, self._addresses, self.copy, caller, patience=Patience()
        )

    async def run(self) -> None:
        self._life = start_watched(self._live())
        try:
            await self._keep_convening()
        finally:
            await stop(self._life)
            self.copy.close()

    async def keep_checking_its_place(self) -> None:
        """Asks the others while the ledger is not running, which may be for want of a good disk."""
        others = [store for store in self._voters if store != self._address]
        while True:
            if self._run is None or not self._addresses.is_judged:
                await self._addresses.judge(await self._caller.reports(others))
            await asyncio.sleep(ADDRESSES_EVERY_S)

    def describe(self, report: Report) -> Report:
        """Adds to the store's health report the state of its replicated log, or why it may not yet
        vote.
        """
        is_fenced = self._step.locked() or time.monotonic() < self._fenced_until_s
        report = structs.replace(report, head=self.copy.head, is_fenced=is_fenced)
        if not report.detail and (names := self.copy.set_aside_names()):
            detail = f"SET ASIDE: ledger/{names[-1]} has writes that the other stores lack"
            report = structs.replace(report, detail=detail)
        if self._run is not None:
            return self._run.describe(report)
        waiting = {"state": "waiting", "detail": self._waiting_for}
        if unfit := self._unfitness:
            waiting["detail"] = unfit.reason
            report = structs.replace(
                report, head=unfit.head, is_unfit=True, is_unread=unfit.is_unread
            )
        return structs.replace(report, **waiting, in_touch=False, is_whole=False)

    async def call(self, call: LedgerCall) -> Reply:
        run, head = self._run, self.copy.head
        if run is None or run.replica is None or head is None:
            raise UnavailableError(f"{self._address.name} is waiting: {self._waiting_for}")
        if call.decree is not None and call.decree < head.epoch.decree:
            raise ReplacedError("the ledger was replaced at an operator's word, or by a restore")
        return await run.replica.call(list(call.requests))

    async def fence(self, fence: Fence) -> Fenced:
        name = self._address.name
        if objection := self._addresses.objection:
            raise UnavailableError(f"{name} takes no part, since {objection}")
        if fence.running_in is not None:
            if self._run is None or not self._run.is_unbroken_in(fence.running_in):
                raise UnavailableError(f"{name} is no longer running in that epoch")
        elif not fence.is_decreed:
            first = self._voters[0].name  # no other store starts an epoch of all five
            if not (fence.heeds_addresses or self._addresses.may_be_of_an_earlier_release(first)):
                raise UnavailableError(f"{name} lists another machine as {first}")
            report = self.describe(Report(name, "waiting"))
            if report.is_confirmed or report.is_fenced:
                raise UnavailableError(f"{name} has no need of a new epoch")
        async with self._between_lives():
            self._fence = fence
            # A copy that has been in use until now was checked all along.
            if fence.running_in is None:
                await self._open_the_copy()
            elif self.copy.head is None:
                raise UnavailableError(f"{name} is no longer running in that epoch")
            hears = tuple(await self._caller.reports(self._voters)) if fence.is_decreed else ()
            if unfit := self._unfitness:
                return Fenced(unfit.head, unfit.reserved, hears, time.time(), True, unfit.is_unread)
            return Fenced(self.copy.head, self.copy.reserved(), hears, time.time())

    async def reserve(self, epoch: Epoch) -> None:
        async with self._between_lives(epoch):
            self.copy.reserve(epoch)

    async def adopt(self, epoch: Epoch, frames: AsyncIterator[bytes]) -> None:
        async with self._between_lives(epoch):
            try:
                await self.copy.take(frames, epoch, is_new=True)
            except (sqlite3.Error, OSError):
                async for _ in frames:  # since the sender reads the answer only at the end
                    pulse()
                raise

    async def start(self, start: Start) -> None:
        async with self._between_lives(start.epoch):
            self._fence = None  # so that a repeated request cannot start the server again
            logger.info("starting epoch %d with %s", start.epoch.number, ", ".join(start.founders))
            self._run = self._new_run(start.founders)

    @contextlib.asynccontextmanager
    async def _between_lives(self, epoch: Epoch | None = None) -> AsyncIterator[None]:
        """Keeps the store from voting during one step of a cold start, and lets it go on
        afterwards.

        If `epoch` is given, the step is refused unless the store was told to stop voting by that
        same attempt at a cold start.
        """
        async with self._step:
            if epoch is not None and (self._fence is None or self._fence.token != epoch.token):
                raise UnavailableError(f"{self._address.name} is not fenced for that epoch")
            assert self._life is not None
            await stop(self._life)
            pulse()
            self._run = None
            self._wait_for(_STARTING)
            try:
                if epoch is not None and (unfit := self._unfitness):
                    raise UnfitError(f"{self._address.name} cannot do it: {unfit.reason}")
                yield
            except (sqlite3.Error, OSError) as error:
                raise UnfitError(f"{self._address.name} cannot do it: {error!r}") from error
            finally:
                self._fenced_until_s = time.monotonic() + FENCE_S
                self._life = start_watched(self._live())

    async def _live(self) -> None:
        """Rejoins the running stores, votes on writes until something fails, and then
        begins again.
        """
        if self._run is None:
            await asyncio.sleep(self._fenced_until_s - time.monotonic())
        while True:
            try:
                self._run = self._run or await self._return()
                await self._run.run(self._folder / "nats")
            except* WentBackError as reasons:
                # Its blob server has gone back too, so the watchdog must start everything afresh.
                self._wait_for(f"it may have gone back in time: {_first(reasons)}")
                signal.raise_signal(signal.SIGTERM)
            except* (LeaveError, MisledError) as reasons:
                self._wait_for(str(_first(reasons)))
            except* Exception as errors:
                # Whatever went wrong, it is safe to return as after a restart, which begins by
                # checking the disk.
                logger.exception("the ledger has failed here")
                self._wait_for(f"it has failed: {_first(errors)!r}")
            self._run = None
            await in_a_thread(self.copy.close)
            await asyncio.sleep(LOOK_EVERY_S)

    async def _return(self) -> ServerRun:
        """Waits until other stores are committing, and then catches up with one of them."""
        while True:
            pulse()
            if self._is_full() or not await self.copy.is_in_place():
                await self._open_the_copy()
            if self._unfitness is not None:
                self._wait_for(self._unfitness.reason)
                await asyncio.sleep(1)
                while self._is_full() and self._unfitness.head is not None:
                    pulse()
                    await asyncio.sleep(LOOK_EVERY_S)
                continue
            reports = await self._caller.reports(self._voters)
            confirmed = [each for each in self._voters if _is_confirmed(reports, each)]
            if objection := await self._addresses.judge(reports):
                self._wait_for(objection)
            elif not confirmed:
                self._wait_for(self._why_it_waits(reports))
            else:
                self._fence = None
                try:
                    await self._catch_up_with(random.choice(confirmed))
                    return self._new_run(founders=())
                except StoreError as error:
                    self._wait_for(f"it cannot return yet: {error}")
            await asyncio.sleep(LOOK_EVERY_S)

    def _is_full(self) -> bool:
        return free_bytes(self._folder) < LEAST_FREE_BYTES

    async def _open_the_copy(self) -> None:
        """Opens the store's copy of the ledger, or else finds out what can be known without."""
        reason = _FULL
        if not self._is_full():
            try:
                await self.copy.open()
            except (sqlite3.Error, OSError) as error:
                reason = f"it cannot open its ledger: {error}"
            else:
                self._unfitness = None
                return
        await in_a_thread(self.copy.close)
        try:
            self._unfitness = _Unfitness(reason, *await self.copy.peek())
        except (sqlite3.Error, OSError):
            self._unfitness = _Unfitness(reason, is_unread=True)

    async def _catch_up_with(self, source: StoreAddress) -> None:
        fresh = await self._caller.ask(source, "call", LedgerCall(), Reply, RETURN_S)
        self._wait_for(f"it is fetching the ledger from {source.name}")
        take = partial(self.copy.take, epoch=fresh.head.epoch, at_least=fresh.head.version)
        await send(partial(self._caller.snapshot, source), self.copy.head, take)

    def _why_it_waits(self, reports: Mapping[str, Report]) -> str:
        if others := [name for name, each in reports.items() if each.detail == OTHER_RELEASE]:
            return f"{others[0]} will not do: {OTHER_RELEASE}"
        if epochs.has_voting_quorum(reports):
            return f"it may not vote until {QUORUM} other stores have committed a fresh write"
        # A store that is still checking its disk has no head yet, and must not be reported as
        # damaged. It checks again when it is fenced.
        if any(each.is_fenced and each.head is None for each in reports.values()):
            return _STARTING
        checked = {
            name: each for name, each in reports.items() if each.head or each.detail != _CHECKING
        }
        if reason := epochs.obstacle_among([store.name for store in self._voters], checked):
            return f"{reason} (see docs/operations.md, When the farm waits)"
        return f"{self._voters[0].name} is about to start a new epoch"

    def _wait_for(self, reason: str) -> None:
        if reason != self._waiting_for:
            logger.info("waiting: %s", reason)
        self._waiting_for = reason

    async def _keep_convening(self) -> None:
        """Starts a new epoch whenever no store can commit, and this one is the first of those that
        may start it.
        """
        stalled: list[str] = []
        stalled_since_s = time.monotonic()
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            is_well = self._run is not None and self._run.is_confirmed
            may_convene = self._run is not None or self._address == self._voters[0]
            reports = (
                await self._caller.reports(self._voters) if may_convene and not is_well else {}
            )
            before, (stalled, patience_s) = stalled, self._who_is_stalled(reports)
            if stalled != before:
                stalled_since_s = time.monotonic()
            is_due = time.monotonic() - stalled_since_s >= patience_s
            if is_due and stalled[:1] == [self._address.name]:
                is_in_touch = self._run is not None and self._run.is_in_touch
                if not await self._addresses.judge(reports, is_in_touch):
                    await self._convene(stalled, reports[self._address.name].head)
                stalled = []

    def _who_is_stalled(self, reports: Mapping[str, Report]) -> tuple[list[str], float]:
        """The stores that may start a new epoch, and how long they must first have been so."""
        names = [store.name for store in self._voters]
        if any(each.is_confirmed or each.is_fenced for each in reports.values()):
            return [], 0.0
        if epochs.obstacle_among(names, reports):
            return epochs.stalled_majority(reports), MAJORITY_STALL_S
        # An unfit store waits whatever the others do, so it says nothing about their chances.
        is_anyone_waiting = any(
            each.state == "waiting" and not each.is_unfit for each in reports.values()
        )
        is_hopeless = is_anyone_waiting and not epochs.has_voting_quorum(reports)
        return names, 0.0 if is_hopeless else STALL_S

    async def _convene(self, names: list[str], head: Head | None) -> None:
        stores = [store for store in self._voters if store.name in names]
        running_in = head.epoch if head and len(stores) < len(self._voters) else None
        try:
            started = await epochs.start_epoch(self._caller, stores, False, running_in=running_in)
            logger.info("epoch %d starts from %s", started.epoch.number, started.source)
        except StoreError as error:
            logger.warning("no epoch could be started: %s", error)


def free_bytes(folder: Path) -> int:
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    return shutil.disk_usage(folder).free


def _first(error: BaseException) -> BaseException:
    return _first(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error


def _is_confirmed(reports: Mapping[str, Report], store: StoreAddress) -> bool:
    return store.name in reports and reports[store.name].is_confirmed

"""Decides when one of the stores that hold the ledger may vote on writes.

A store that starts cannot know whether its disk is the one that it had. It never tries to. It may
begin to vote in two ways, and in both it first catches up with a copy that is known to lack
nothing:

- It returns to a running epoch. A quorum commits a fresh batch without it, so they hold all that it
  ever acknowledged.
- It is there when a new epoch is started (see epochs.py).
"""

import asyncio
import contextlib
import logging
import random
import sqlite3
import time
from collections.abc import AsyncIterator, Callable, Mapping
from functools import partial

from msgspec import structs

from winnow.farm.config import StoreAddress
from winnow.farm.runtime.tasks import never_ending, start_watched, stop
from winnow.farm.runtime.ticks import next_tick
from winnow.farm.storage.access.calls import (
    OTHER_RELEASE,
    Batch,
    Caller,
    Epoch,
    Head,
    LedgerCall,
    ReplacedError,
    Reply,
    Report,
    UnfitError,
)
from winnow.farm.storage.access.interface import StoreError, UnavailableError
from winnow.farm.storage.ledger.copy import DamagedCopyError, send
from winnow.farm.storage.ledger.disk import Disk, DiskChangedError
from winnow.farm.storage.ledger.epochs import Fence, Fenced, Start
from winnow.farm.storage.ledger.follower import (
    DivergedError,
    Follower,
    FollowerReceipt,
    LeaderOrder,
    LeftBehindError,
)
from winnow.farm.storage.ledger.greeter import Greeter
from winnow.farm.storage.ledger.leader import Leader
from winnow.farm.storage.ledger.place import StorePlace
from winnow.farm.storage.ledger.quorum import obstacle, why_not_admitted
from winnow.farm.storage.ledger.watchdog import pulse
from winnow.farm.storage.ledger.witnesses import WentBackError

LOOK_EVERY_S = 0.2
LOOK_WHILE_WELL_EVERY_S = 0.25
RETURN_S = 4.0
# After each step of starting an epoch, a store waits this long for the next before it tries to
# return to a running epoch by itself, or lets another store start one.
FENCE_S = 3.0

_STARTING = "a new epoch is being started"

logger = logging.getLogger(__name__)


class Voter:
    """One store's part in the ledger: it leads an epoch, follows its leader, or waits."""

    def __init__(
        self, place: StorePlace, disk: Disk, caller: Caller, on_going_back: Callable[[], None]
    ) -> None:
        self.copy = disk.copy
        self.greeter = Greeter(place.own, caller)
        self.role: Leader | Follower | None = None
        self._name = place.own.name
        self._place = place
        self._disk = disk
        self._caller = caller
        self._on_going_back = on_going_back
        self._life: asyncio.Task[None] | None = None
        self._waiting_for = "it is checking its disk"
        self._has_served = False  # since it last had to catch up
        self._held: Batch | None = None  # when it last stopped leading or following
        self._fence: Fence | None = None
        self._fenced_until_s = 0.0
        self._step = asyncio.Lock()

    async def run(self) -> None:
        self._life = self._life or start_watched(self._live())
        try:
            await self.greeter.run()
        finally:
            await stop(self._life)
            self.copy.close()

    def describe(self, report: Report) -> Report:
        """Adds the state of the store's ledger to its report, or why it may not vote."""
        role, is_sure = self.role, self.greeter.is_sure
        is_fenced = self._step.locked() or time.monotonic() < self._fenced_until_s
        is_confirmed = role is not None and role.is_confirmed
        complaint = ""
        if role is None:
            complaint = self._disk.complaint or self._waiting_for
        elif not self.greeter.has_a_quorum:
            complaint = f"it is in touch with fewer than {self._caller.members.quorum} stores"
        elif not (is_confirmed and self._has_served):
            complaint = "it has not just compared its copy with those of a quorum"
        return structs.replace(
            self._disk.describe(structs.replace(report, detail=complaint or report.detail)),
            state=(report.state if self._has_served else "catching-up") if is_sure else "waiting",
            in_touch=is_confirmed or self.greeter.has_a_quorum,
            is_confirmed=is_confirmed,
            is_whole=report.is_whole and not complaint,
            is_fenced=is_fenced,
            leads=is_confirmed and isinstance(role, Leader),
            leader=role.leader if role else "",
            blames=self._blamed_leader(),
            is_sure=is_sure,
            hears=self.greeter.in_touch,
            left_out=self.greeter.left_out.names,
        )

    def _blamed_leader(self) -> str:
        role = self.role
        return role.leader if isinstance(role, Follower) and role.blames_the_leader else ""

    @property
    def is_under_a_decree(self) -> bool:
        """Whether an operator has fenced the store, for an epoch that has not started yet."""
        return self._fence is not None and self._fence.is_decreed

    async def call(self, call: LedgerCall) -> Reply:
        if self.role is None:
            raise UnavailableError(f"{self._name} is waiting: {self._waiting_for}")
        if call.decree is not None and call.decree < self.role.epoch.decree:
            raise ReplacedError("the ledger was replaced at an operator's word, or by a restore")
        return await self.role.call(call)

    async def obey(self, order: LeaderOrder) -> FollowerReceipt:
        if not isinstance(self.role, Follower):
            raise UnavailableError(f"{self._name} follows no leader")
        return self.role.obey(order)

    async def admit(self, store: StoreAddress) -> Reply:
        if not isinstance(self.role, Leader):
            raise UnavailableError(f"{self._name} does not lead")
        self._require_listed(store)
        voters, members = self.role.epoch.voters, self._caller.members
        fit = [name for name, report in self._place.reports.items() if not report.is_unfit]
        if store.identity not in voters and (reason := why_not_admitted(members, voters, fit)):
            raise UnavailableError(f"{reason} (see docs/operations.md, Replacing a machine)")
        return await self.role.admit(store)

    async def fence(self, fence: Fence) -> Fenced:
        self._caller.learn(fence.members)
        members = self._caller.members
        if members.voters_identities != fence.members.voters_identities:
            raise UnavailableError(f"{self._name} knows of a later list of stores")
        if fence.convener is not None:
            self._require_listed(fence.convener)
            if self.describe(Report(self._name, "waiting")).is_fenced:
                raise UnavailableError(f"another store is starting an epoch with {self._name}")
        blamed = self._blamed_leader()
        async with self._between_lives():
            self._fence = fence
            await self._make_the_disk_ready()
            reaches = len(await self._caller.reports(members.voters)) if fence.is_decreed else 0
            report = self.describe(Report(self._name, "waiting", unix_s=time.time()))
            report = structs.replace(report, blames=blamed)
            return Fenced(report, self._disk.reserved(), reaches, self._held)

    async def reserve(self, epoch: Epoch) -> None:
        async with self._between_lives(epoch):
            await self._place.save()
            self.copy.reserve(epoch)

    async def adopt(self, epoch: Epoch, frames: AsyncIterator[bytes]) -> None:
        async with self._between_lives(epoch):
            try:
                await self.copy.take(frames, epoch, is_new=True)
            except (sqlite3.Error, OSError):
                async for _ in frames:  # since the sender reads the answer only at the end
                    pulse()
                raise
            if self._fence is not None and self._fence.is_decreed:
                self._held = None

    async def start(self, start: Start) -> None:
        async with self._between_lives(start.epoch):
            assert self._fence is not None
            # The fence is forgotten, so that a repeated request cannot start the epoch again.
            listed, self._fence = self._fence.members, None
            self._held = Batch(1, "", start.unfinished) if start.unfinished else None
            if self.copy.head is None or self.copy.head.epoch != start.epoch:
                raise UnavailableError(f"{self._name} has not got the copy of that epoch")
            members = self._caller.members
            if members.voters_identities != listed.voters_identities:
                raise UnavailableError(f"{self._name} knows of a later list of stores")
            logger.info("starting epoch %d under %s", start.epoch.number, start.leader)
            if self._name not in start.sure or not self.greeter.is_sure:
                self._has_served = False
                self.greeter.become_sure(start.epoch, 0)
            if start.leader == self._name:
                logger.info("leads epoch %d", start.epoch.number)
                self.role = Leader(members, self.copy, self._caller, self.greeter, start.unfinished)
            else:
                self.role = Follower(start.leader, self.copy, self._caller, self.greeter)

    def _require_listed(self, store: StoreAddress) -> None:
        if not self._caller.members.lists(store):
            raise UnavailableError(_lists_another(self._name, store.name))

    @contextlib.asynccontextmanager
    async def _between_lives(self, epoch: Epoch | None = None) -> AsyncIterator[None]:
        """Keeps the store from voting during one step of starting an epoch.

        If `epoch` is given, the step is refused unless the store was fenced by that same try.
        """
        async with self._step:
            if epoch is not None and (self._fence is None or self._fence.token != epoch.token):
                raise UnavailableError(f"{self._name} is not fenced for that epoch")
            if self._life is not None:
                await stop(self._life)
            pulse()
            self._leave_the_role()
            self._wait_for(_STARTING)
            try:
                if epoch is not None and self._disk.complaint:
                    raise UnfitError(f"{self._name} cannot do it: {self._disk.complaint}")
                yield
            except (sqlite3.Error, OSError) as error:
                raise UnfitError(f"{self._name} cannot do it: {error!r}") from error
            finally:
                self._fenced_until_s = time.monotonic() + FENCE_S
                self._life = start_watched(self._live())

    def _leave_the_role(self) -> None:
        # An epoch that has got no batch to this store leaves it what it was started with.
        if self.role is not None and (self.role.held or self.copy.sequence):
            self._held = self.role.held
        self.role = None

    def _doubt(self) -> None:
        self.greeter.doubt()
        self._has_served = False

    async def _make_the_disk_ready(self, may_check_again: bool = True) -> None:
        if not await self._disk.make_ready(may_check_again):
            self._doubt()
            self._held = None

    async def _live(self) -> None:
        """Returns to the running epoch, votes until something fails, and then begins again."""
        if self.role is None:
            await asyncio.sleep(self._fenced_until_s - time.monotonic())
        while True:
            try:
                self.role = role = self.role or await self._return()
                async with asyncio.TaskGroup() as tasks:
                    for duty in (role.run(), self._disk.keep_scrubbing(), self._watch(role)):
                        tasks.create_task(never_ending(duty))
            except Exception as error:
                self._leave_the_role()
                await self._recover_from(_first(error))

    async def _recover_from(self, error: BaseException) -> None:
        if isinstance(error, LeftBehindError):
            self._has_served = False
            self._wait_for(str(error))
            return
        self._doubt()
        if isinstance(error, WentBackError):
            self._wait_for(f"it may have gone back in time: {error}")
            self._on_going_back()
            return
        self._held = None  # in case that batch is what has made it fail
        if isinstance(error, DivergedError | DamagedCopyError):
            self._wait_for("its copy of the ledger is damaged")
            await self._disk.quarantine(error)
        elif isinstance(error, DiskChangedError):
            self._wait_for(str(error))
        else:
            logger.error("the ledger has failed here", exc_info=error)
            self._wait_for(f"it has failed: {error!r}")
        # Whatever went wrong, it is safe to return as after a restart, by checking the disk first.
        await self._disk.close()
        await asyncio.sleep(LOOK_EVERY_S)

    async def _watch(self, role: Leader | Follower) -> None:
        """Raises once the store can no longer take part in this epoch."""
        while True:
            if not self.greeter.is_sure:
                raise self.greeter.went_back or WentBackError("it is in doubt")
            if self._place.objection:
                raise LeftBehindError(self._place.objection)
            for name, report in self._place.reports.items():
                if report.is_confirmed and report.head and report.head.epoch > role.epoch:
                    raise LeftBehindError(f"{name} has gone on in a later epoch")
            if not self._has_served and role.is_confirmed and self.greeter.has_met_all:
                self._has_served = True
                logger.info("caught up, and serving")
            await next_tick(LOOK_WHILE_WELL_EVERY_S if self._has_served else LOOK_EVERY_S / 2)

    async def _return(self) -> Follower:
        """Waits until other stores are committing, and then catches up with one of them."""
        while True:
            pulse()
            if not self._place.is_a_voter:
                self._doubt()
                self._wait_for(self._place.objection or "it holds only blobs")
            else:
                await self._make_the_disk_ready(may_check_again=False)
            if self._disk.complaint:
                self._wait_for(self._disk.complaint)
                await self._disk.wait_for_room()
            elif self._place.is_a_voter:
                try:
                    return await self._catch_up(await self._find_the_leader())
                except StoreError as error:
                    self._wait_for(str(error))
            await asyncio.sleep(LOOK_EVERY_S)

    async def _find_the_leader(self) -> StoreAddress:
        """Does not wait for silent stores, since this one is missing from the quorum meanwhile."""
        reports = {}
        askings = [
            asyncio.create_task(self._caller.report(it)) for it in self._caller.members.voters
        ]
        try:
            for asking in asyncio.as_completed(askings):
                if (report := await asking) is not None:
                    reports[report.name] = report
                    if report.leads:
                        return self._caller.members.named(report.name)
        finally:
            for each in askings:
                each.cancel()
        raise UnavailableError(self._why_it_waits(dict(sorted(reports.items()))))

    async def _catch_up(self, leader: StoreAddress) -> Follower:
        fresh = (await self._caller.ask(leader, "admit", self._place.own, Reply, RETURN_S)).head
        self._fence = self._held = None
        source = await self._source_of(fresh, leader)
        self._wait_for(f"it is fetching the ledger from {source.name}")
        self.copy.sequence = 0  # Each epoch counts its batches afresh.
        take = partial(self.copy.take, epoch=fresh.epoch, at_least=fresh.version)
        await self._place.save()
        await send(partial(self._caller.snapshot, source), self.copy.head, take)
        if not self.greeter.is_sure:
            self._has_served = False
            self.greeter.become_sure(fresh.epoch, self.copy.sequence)
        return Follower(leader.name, self.copy, self._caller, self.greeter)

    async def _source_of(self, fresh: Head, leader: StoreAddress) -> StoreAddress:
        """Picks a store that has got that far. The leader always has, but it is the busiest."""
        names = [name for name, each in self._place.reports.items() if each.is_confirmed]
        source = self._caller.members.named(random.choice(names)) if names else leader
        report = await self._caller.report(source)
        head = report.head if report else None
        return (
            source
            if head and head.epoch == fresh.epoch and head.version >= fresh.version
            else leader
        )

    def _why_it_waits(self, reports: Mapping[str, Report]) -> str:
        if others := [name for name, each in reports.items() if each.detail == OTHER_RELEASE]:
            return f"{others[0]} will not do: {OTHER_RELEASE}"
        for name, report in reports.items():
            if report.is_confirmed and not report.members.lists(self._place.own):
                return _lists_another(name, self._name)
            if report.is_confirmed:
                return f"it cannot reach {report.leader}, which leads the others"
        if any(each.is_fenced for each in reports.values()):
            return _STARTING
        if reason := obstacle(self._caller.members, reports):
            return f"{reason} (see docs/operations.md, When the farm waits)"
        return "a new epoch is about to start"

    def _wait_for(self, reason: str) -> None:
        if reason != self._waiting_for:
            logger.info("waiting: %s", reason)
        self._waiting_for = reason


def _lists_another(lister: str, name: str) -> str:
    return f"{lister} lists another machine as {name} (see docs/operations.md, Replacing a machine)"


def _first(error: BaseException) -> BaseException:
    return _first(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error

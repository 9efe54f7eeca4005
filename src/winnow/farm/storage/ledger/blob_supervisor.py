"""Keeps a store's blob server running, and polls its health.

That server holds traces and other files. It runs whether or not the store is taking part in the
replicated log, but not on a machine that was replaced, where nobody would look for an upload. Such
a machine hands its copies over to the present stores instead.
"""

import asyncio
import contextlib
import logging
import os
import sys
from asyncio.subprocess import Process
from collections.abc import Callable
from pathlib import Path

import msgspec

from winnow.farm.config import Access
from winnow.farm.runtime.ticks import next_tick
from winnow.farm.storage.access.members import Members
from winnow.farm.storage.blobs.folder import BlobFolder
from winnow.farm.storage.blobs.handover import announce_the_end, hand_over
from winnow.farm.storage.blobs.membership import MEMBERS_VARIABLE
from winnow.farm.storage.blobs.refill import Refill
from winnow.farm.storage.blobs.remote import CallFailedError, Stock, remote_stores
from winnow.farm.storage.ledger.watchdog import STUCK_S, child, work_of

ASK_EVERY_S = 0.5
ANSWER_S = 3.0
RESTART_S = 0.5

logger = logging.getLogger(__name__)


class BlobSupervisor:
    """Starts a store's blob server, and starts it again when it exits or hangs."""

    def __init__(self, access: Access, config_path: Path, name: str, folder: Path) -> None:
        self.members: Callable[[], Members] = lambda: Members.of(access)
        self._access = access
        self._folder = folder
        self._name = name
        self._command = [sys.executable, "-P", "-m", "winnow.farm.storage.blobs", "--name", name]
        self._command += ["--config", str(config_path), "--dir", str(folder)]
        self.stock: Stock | None = None
        self._silence = "its blob server is starting"
        self._process: Process | None = None

    def complaint(self) -> str:
        """Why this store cannot yet be counted on to hold all its stored files, or "" if it can."""
        if self.stock is None:
            return self._silence
        if self.stock.is_jammed:
            return "it can take no trace, since the uploads that it has begun do not end"
        if error := self.stock.write_error:
            return f"it can take no trace, since it cannot make a file in blobs/ ({error})"
        if self._access.has_bucket:
            return self.stock.fault
        if self.stock.fault:
            return f"it cannot use {self.stock.fault} in blobs/: check its file system"
        if self.stock.awaited:
            return (
                f"some blobs may be only on the old machine of {' or '.join(self.stock.awaited)}:"
                " let it run, or declare it erased (see docs/operations.md, Replacing a machine)"
            )
        if lost := self.stock.lost:
            return f"LOST: every copy of {lost:,} of its blobs is damaged or gone (see its log)"
        zones = {(store.name, store.zone) for store in self.members().stores}
        has_new_zones = any(self.stock.zones.get(name, zone) != zone for name, zone in zones)
        if self.stock.lacking is None or has_new_zones:
            return "it is comparing its blobs with the other stores'"
        if self.stock.lacking:
            return f"it lacks {self.stock.lacking:,} of its blobs"
        if self.stock.unheard:
            return f"it may lack blobs that only {' or '.join(self.stock.unheard)} has"
        if self.stock.scarce:
            return "some blobs that it may have held do not have three copies yet"
        if self.stock.awaits_a_handover:
            return "an old machine may still be handing over blobs (see that machine's log)"
        if not self.stock.is_checked or self.stock.is_refilling:
            return "it is reading its blobs back, to check them"
        return ""

    def warning(self) -> str:
        """A warning for the operator about a machine's used-up disk quota, or else ""."""
        if self.stock is None or not self.stock.greedy:
            return ""
        return f"OVER QUOTA: the workers of {', '.join(self.stock.greedy)} write too much"

    async def keep_running(
        self, may_run: Callable[[], bool], is_replaced: Callable[[], bool] = lambda: False
    ) -> None:
        while True:
            self.stock, has_copies = None, not self._access.has_bucket
            while not may_run():
                if has_copies and is_replaced():
                    await self._hand_over()
                    has_copies = False
                await asyncio.sleep(ASK_EVERY_S / 10)
            environment = os.environ | {
                MEMBERS_VARIABLE: msgspec.json.encode(self.members()).decode()
            }
            async with child(self._command, environment=environment) as self._process:
                await self._outlast(self._process, may_run)
            logger.warning("the blob server ended with status %s", self._process.returncode)
            await asyncio.sleep(RESTART_S)

    async def _hand_over(self) -> None:
        members, root = self.members(), self._folder / "blobs"
        own = Members.of(self._access).named(self._name)
        # It cannot speak for a machine that came after it, or for one whose blobs it never got.
        is_the_last = not members.has_moved_from(own) and any(
            it.name == own.name and it.incarnation <= own.incarnation + 1 for it in members.stores
        )
        had_all = is_the_last and not Refill(root, members).is_under_way
        async with remote_stores(members.applied_to(self._access)) as stores:
            stores.learn(members)
            folder = BlobFolder(root, 0)
            await hand_over(self._name, folder, stores)
            if had_all and not folder.unusable:
                await announce_the_end(self._name, stores)

    def restart(self) -> None:
        """Ends the blob server, so that its successor takes stock of the disk afresh."""
        self.stock = None
        if self._process is not None:
            with contextlib.suppress(ProcessLookupError):
                self._process.kill()

    async def _outlast(self, process: Process, may_run: Callable[[], bool]) -> None:
        """Returns once the blob server has exited, must stop, or has not answered for STUCK_S.

        One that has never answered is still starting, and may take as long as it keeps working.
        """
        silent_s, has_answered, work = 0.0, False, work_of(process.pid)
        while process.returncode is None and silent_s < STUCK_S and may_run():
            await next_tick(ASK_EVERY_S)
            has_answered |= self.stock is not None
            before, work = work, [] if has_answered else work_of(process.pid)
            is_well = self.stock is not None if has_answered else work != before
            silent_s = 0.0 if is_well else silent_s + ASK_EVERY_S

    async def keep_asking(self) -> None:
        async with remote_stores(self._access) as stores:
            (own,) = (store for store in stores if store.name == self._name)
            while True:
                before = self.complaint()
                try:
                    async with asyncio.timeout(ANSWER_S):
                        self.stock = await own.stock()
                except (CallFailedError, TimeoutError) as error:
                    self.stock = None
                    self._silence = f"its blob server fails: {str(error) or 'it does not answer'}"
                is_counting = self.stock is not None and self.stock.lacking and self.complaint()
                if self.complaint() != before and not is_counting:
                    logger.info("%s", self.complaint() or "it has all its blobs")
                await next_tick(ASK_EVERY_S / 5 if self.complaint() else ASK_EVERY_S)

"""Opens and checks a store's copy of the ledger, on a disk that may be full, swapped or failing."""

import asyncio
import contextlib
import logging
import math
import shutil
import sqlite3
import time
from pathlib import Path

from msgspec import Struct, structs

from winnow.farm.runtime.ticks import next_tick
from winnow.farm.storage.access.calls import Epoch, Head, Report
from winnow.farm.storage.ledger.copy import Copy, DamagedCopyError, check
from winnow.farm.storage.ledger.watchdog import in_a_thread, pulse
from winnow.trace.errors import BadInputError

# A store with less free room than this does not begin to vote, since it would only fail again.
LEAST_FREE_BYTES = 16 * 2**20
# The copy is read back from the disk over and over, in at most this share of the time.
SCRUB_SHARE = 0.02
SCRUB_EVERY_S = 2.0
# A copy that has lain unused for this long is checked again before an epoch starts with it.
UNUSED_S = 15.0

logger = logging.getLogger(__name__)


class DiskChangedError(Exception):
    """The disk under a running store no longer has what the store has written to it."""


class _Unfitness(Struct, frozen=True):
    """Why a store cannot write its copy of the ledger, and what it could read of that."""

    reason: str
    head: Head | None = None
    reserved: Epoch = Epoch()
    is_unread: bool = False


class Disk:
    def __init__(self, folder: Path, farm_id: str) -> None:
        self.copy = Copy(folder / "ledger" / f"farm-{farm_id}.sqlite")
        if set(self.copy.path.parent.glob("farm-*.sqlite")) - {self.copy.path}:
            raise BadInputError(f"{folder} holds the ledger of another farm")
        self._folder = folder
        self._unfitness: _Unfitness | None = None
        self._is_checked = False  # Until it is, a copy without a head is not known to be damaged.
        self._used_at_s = -math.inf

    @property
    def complaint(self) -> str:
        """Why the copy cannot be written, or "" if it can."""
        return self._unfitness.reason if self._unfitness else ""

    def reserved(self) -> Epoch:
        return self._unfitness.reserved if self._unfitness else self.copy.reserved()

    def describe(self, report: Report) -> Report:
        if unfit := self._unfitness:
            return structs.replace(
                report, head=unfit.head, is_unfit=True, is_unread=unfit.is_unread
            )
        if not report.detail and (names := self.copy.set_aside_names()):
            detail = f"SET ASIDE: ledger/{names[-1]} has writes that the other stores lack"
            report = structs.replace(report, detail=detail)
        return structs.replace(
            report, head=self.copy.head, is_unread=not self._is_checked, write_s=self.copy.write_s
        )

    async def make_ready(self, may_check_again: bool = True) -> bool:
        """Opens the copy if need be. Returns whether it is still what the store last had."""
        is_stale = may_check_again and time.monotonic() - self._used_at_s > UNUSED_S
        if not is_stale and not self._is_full() and await self.copy.is_in_place():
            return True
        before = self.copy.head
        await self._open()
        self._is_checked, self._used_at_s = True, time.monotonic()
        return before is not None and before == self.copy.head

    async def wait_for_room(self) -> None:
        await asyncio.sleep(1)
        while self._is_full() and self._unfitness and self._unfitness.head is not None:
            pulse()
            await asyncio.sleep(0.2)

    async def close(self) -> None:
        self._is_checked = False
        await in_a_thread(self.copy.close)

    async def keep_scrubbing(self) -> None:
        """Checks the copy for damage, over and over.

        The pause between checks is based on CPU time, so that a stalled disk does not put the next
        one far off.
        """
        try:
            while True:
                held = self.copy.head
                found, cpu_s = await check(self.copy.path, pulses=False)
                if not await self.copy.is_in_place():
                    raise DiskChangedError("its disk was replaced")
                if held is not None and (found is None or found.version < held.version):
                    raise DiskChangedError("its disk has gone back in time")
                await asyncio.sleep(max(cpu_s / SCRUB_SHARE - SCRUB_EVERY_S, 0))
                await next_tick(SCRUB_EVERY_S)
        finally:
            self._used_at_s = time.monotonic()

    async def quarantine(self, reason: BaseException) -> None:
        """Puts the copy out of use for good, since it may look sound again later."""
        logger.warning("its copy is damaged, and will be fetched afresh: %r", reason)
        try:
            # One that differs from the others but passes its own check may be the right one.
            with contextlib.suppress(DamagedCopyError, sqlite3.Error, OSError):
                if not isinstance(reason, DamagedCopyError) and (await check(self.copy.path)).head:
                    await self.copy.set_aside()
        finally:
            with contextlib.suppress(OSError):
                self.copy.condemn()

    def _is_full(self) -> bool:
        return free_bytes(self._folder) < LEAST_FREE_BYTES

    async def _open(self) -> None:
        """Opens the copy, or else finds out what can be known without."""
        reason, self._is_checked = "its disk is full", False
        if not self._is_full():
            try:
                await self.copy.open()
            except (sqlite3.Error, OSError) as error:
                reason = f"it cannot open its ledger: {error}"
            else:
                self._unfitness = None
                return
        await self.close()
        try:
            self._unfitness = _Unfitness(reason, *await self.copy.peek())
        except (sqlite3.Error, OSError):
            self._unfitness = _Unfitness(reason, is_unread=True)


def free_bytes(folder: Path) -> int:
    with contextlib.suppress(OSError):
        return shutil.disk_usage(folder).free
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    return shutil.disk_usage(folder).free

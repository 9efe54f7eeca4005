"""Connects a coordinator or a worker to the real stores, for their log, files and messaging."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from pathlib import Path

from msgspec.structs import replace

from winnow.farm.config import Access
from winnow.farm.runtime.tasks import keep_running, start_watched, stop
from winnow.farm.runtime.ticks import next_tick
from winnow.farm.storage.access.bus import StoreBus
from winnow.farm.storage.access.calls import Caller
from winnow.farm.storage.access.interface import Health, StoreError, UnavailableError
from winnow.farm.storage.access.ledger import ReplicatedLedger
from winnow.farm.storage.access.monitor import StoreMonitor
from winnow.farm.storage.access.restores import read_bases
from winnow.farm.storage.blobs.client import StoredBlobs, connect_blobs

# The stores replace a silent leader within a few seconds, but may need a second try.
ELECTION_S = 12.0
TRY_THE_BLOBS_EVERY_S = 1.0


class ReplicatedStorage:
    """A node's access to the replicated log, the stored files and the messaging of real stores.

    It implements `Storage` of interface.py.
    """

    def __init__(self, caller: Caller, blobs: StoredBlobs, folder: Path) -> None:
        self.caller = caller
        self.monitor = StoreMonitor(caller, folder)
        self.ledger = ReplicatedLedger(caller, self.monitor)
        self.blobs = blobs
        blobs.unix_s = self.ledger.unix_s
        self.bus = StoreBus(caller.access)
        # A worker may not ask for reports, so it hears of changes only from the blob servers.
        self.bus.voters = lambda: (caller if caller.access.ledger_secret else blobs).members.voters
        self._bases: list[int] = []
        self._lack_of_blobs: str | None = None

    def health(self) -> Health:
        health = self.monitor.health()
        return replace(health, refusal=health.refusal or self._lack_of_blobs)

    async def keep_trying_the_blobs(self) -> None:
        """The stores' reports come over another port, and do not show that blobs are in reach."""
        while True:
            was_explained = self.monitor.health().refusal
            try:
                await self.blobs.require_room()
                self._lack_of_blobs = None
            except StoreError as error:
                is_explained = was_explained or self.monitor.health().refusal
                self._lack_of_blobs = None if is_explained else str(error)
            await next_tick(TRY_THE_BLOBS_EVERY_S)

    async def bases(self) -> list[int]:
        # They change only with a restore, and that ends every client of the ledger.
        self._bases = self._bases or await read_bases(self.ledger)
        return self._bases

    async def require_writable(self) -> None:
        if reason := self.monitor.lack_of_room():
            raise UnavailableError(reason)
        deadline_s = time.monotonic() + ELECTION_S
        while True:
            try:
                await self.ledger.barrier()
            except UnavailableError:
                if self.health().refusal or time.monotonic() > deadline_s:
                    raise
                await asyncio.sleep(0.1)
            else:
                return await self.blobs.require_room()


@contextlib.asynccontextmanager
async def connect(access: Access, folder: Path) -> AsyncIterator[ReplicatedStorage]:
    """Gives the farm's storage. It keeps trying to reach the stores, so absent ones are no error.

    `folder` is the node's own. A worker may use only messaging and stored files, and may not delete
    those.
    """
    async with contextlib.aclosing(Caller(access)) as caller, connect_blobs(access) as blobs:
        storage = ReplicatedStorage(caller, blobs, folder)
        for_ledger = [storage.ledger.run(), storage.monitor.run()] if access.ledger_secret else []
        for_blobs = blobs.keep_following(), blobs.keep_trying_the_distrusted()
        running = start_watched(keep_running(storage.bus.run(), *for_blobs, *for_ledger))
        try:
            # Waits briefly for the stores. On a healthy farm the node's first message is then not
            # lost, and it does not begin by reporting that there is no quorum.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(0.5):
                    await storage.bus.connected.wait()
                    while access.ledger_secret and storage.health().refusal:
                        await asyncio.sleep(0.01)
            yield storage
        finally:
            await stop(running)

"""Storage on real stores."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from pathlib import Path

from winnow.farm.blobs.client import StoredBlobs, connect_blobs
from winnow.farm.config import Access
from winnow.farm.store.bus import StoreBus, stop
from winnow.farm.store.calls import Caller
from winnow.farm.store.interface import Health, UnavailableError
from winnow.farm.store.ledger import ReplicatedLedger
from winnow.farm.store.monitor import StoreMonitor

# NATS waits 4 to 9 s for a silent leader before it elects another.
ELECTION_S = 12.0


class ReplicatedStorage:
    def __init__(self, caller: Caller, blobs: StoredBlobs, folder: Path) -> None:
        self.caller = caller
        self.monitor = StoreMonitor(caller, folder)
        self.ledger = ReplicatedLedger(caller, self.monitor)
        self.blobs = blobs
        self.bus = StoreBus(caller.access)

    def health(self) -> Health:
        return self.monitor.health()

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
    """Never fails for want of stores: it keeps dialling. `folder` is the node's own.

    A worker may use only the bus and the blobs, and may not delete.
    """
    async with contextlib.aclosing(Caller(access)) as caller, connect_blobs(access) as blobs:
        storage = ReplicatedStorage(caller, blobs, folder)
        tasks = [asyncio.create_task(storage.bus.run()), asyncio.create_task(storage.ledger.run())]
        if access.ledger_secret:
            tasks.append(asyncio.create_task(storage.monitor.run()))
        try:
            # So that on a healthy farm the first message is not lost, nor the first health bad.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(0.5):
                    await storage.bus.connected.wait()
                    while access.ledger_secret and storage.health().refusal:
                        await asyncio.sleep(0.01)
            yield storage
        finally:
            await asyncio.gather(*map(stop, tasks))

"""Storage on real stores."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from pathlib import Path

from winnow.farm.config import Access
from winnow.farm.store.blobs import ReplicatedBlobs
from winnow.farm.store.bus import StoreBus
from winnow.farm.store.interface import Health, UnavailableError
from winnow.farm.store.ledger import ReplicatedLedger
from winnow.farm.store.links import stop
from winnow.farm.store.placement import UNFIT_GROUPS, Hearsay, keep_telling_workers
from winnow.farm.store.streams import RETRY_S, Group
from winnow.farm.store.witness import Witness

# NATS waits 4 to 9 s for a silent leader before it elects another.
ELECTION_S = 12.0


class ReplicatedStorage:
    def __init__(self, access: Access, folder: Path) -> None:
        numbers = sorted({store.group for store in access.stores})
        self.groups = [Group(access, number) for number in numbers]
        self.witness = Witness(access, folder)
        assert self.groups[0].ledger is not None
        self._ledger_stream = self.groups[0].ledger
        self.ledger = ReplicatedLedger(self._ledger_stream, self.witness)
        self.hearsay = Hearsay()
        adviser = self.witness if access.roll_call_secret else self.hearsay
        self.blobs = ReplicatedBlobs(self.groups, adviser.unfit_groups)
        self.bus = StoreBus(access)

    def health(self) -> Health:
        return self.witness.health()

    async def require_writable(self) -> None:
        if reason := self.witness.lack_of_room():
            raise UnavailableError(reason)
        deadline_s = time.monotonic() + ELECTION_S
        while True:
            try:
                await self.ledger.barrier()
                return
            except UnavailableError:
                if self.health().refusal or time.monotonic() > deadline_s:
                    raise
                self._ledger_stream.require_reach()
            await asyncio.sleep(RETRY_S)


@contextlib.asynccontextmanager
async def connect(access: Access, folder: Path) -> AsyncIterator[ReplicatedStorage]:
    """Never fails for want of stores: it keeps dialling. `folder` is the node's own.

    A worker may use only the bus and the blobs, and may not delete.
    """
    storage = ReplicatedStorage(access, folder)
    tasks = [asyncio.create_task(storage.bus.run())]
    if access.roll_call_secret:
        tasks.append(asyncio.create_task(storage.witness.run()))
        if len(storage.groups) > 1:
            tasks.append(asyncio.create_task(keep_telling_workers(storage.witness, storage.bus)))
    else:
        await storage.bus.subscribe(UNFIT_GROUPS, storage.hearsay.hear)
    try:
        # So that on a healthy farm the first message is not lost, nor the first health bad.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0.5):
                await storage.bus.connected.wait()
                while access.roll_call_secret and storage.health().refusal:
                    await asyncio.sleep(0.01)
        yield storage
    finally:
        await asyncio.gather(*map(stop, tasks), *(group.close() for group in storage.groups))

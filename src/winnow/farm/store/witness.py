"""What a coordinator knows of the stores: how they are, and how far they had got.

The second is kept on its own disk. So if a whole quorum of stores goes back in time together,
there is still someone to notice.
"""

import asyncio
import logging
from pathlib import Path

from msgspec import Struct, structs

from winnow.farm.config import QUORUM, REPLICAS, Access
from winnow.farm.store.interface import DamagedError, Health, StoreHealth, UnavailableError
from winnow.farm.store.memo import MemoFile
from winnow.farm.store.roll_call import RollCall
from winnow.farm.store.streams import LEDGER

CALL_EVERY_S = 0.25
# While another group takes the blobs, the ledger may grow into this much of the reserve.
LEDGERS_SHARE_OF_RESERVE = 0.5

logger = logging.getLogger(__name__)


class _Memory(Struct):
    stamps: dict[str, int] = {}
    ledger_floor: int = 0
    gone_back: bool = False
    seen_serving: frozenset[str] = frozenset()


class Witness:
    def __init__(self, access: Access, folder: Path) -> None:
        self._stores = access.stores
        self._groups = {store.group for store in access.stores}
        self._path = folder / f"witness-{access.farm_id}"
        self._file = MemoFile(self._path, _Memory)
        self._memory = self._file.load() or _Memory()
        self._roll_call = RollCall(access, access.stores, self._memory.stamps)
        self._roll_call.vouches |= self._memory.seen_serving

    async def run(self) -> None:
        await self._roll_call.open()
        await asyncio.gather(self._roll_call.run(CALL_EVERY_S), self._keep_saving())

    def ledger_floor(self) -> int:
        """The highest sequence number seen. Whatever is committed from now on must be above it."""
        if self._memory.gone_back:
            raise UnavailableError(self._gone_back())
        return self._memory.ledger_floor

    def saw_commit(self, sequence: int, floor_before: int) -> None:
        if sequence <= floor_before:
            # For good, since new writes would soon carry the sequence numbers past the floor.
            self._memory.gone_back = True
            raise UnavailableError(self._gone_back())
        self._memory.ledger_floor = max(self._memory.ledger_floor, sequence)

    def knows_of_damage(self) -> bool:
        return any(LEDGER in report.damaged for report in self._roll_call.reports().values())

    def require_nothing_lost(self, after: int) -> None:
        for report in self._roll_call.reports().values():
            if report.ledger_lost > after:
                raise DamagedError(
                    f"no store has a good copy of message {report.ledger_lost} of the ledger"
                    " (see docs/operations.md, Salvage)"
                )

    def lack_of_room(self) -> str | None:
        """Why there is no room for new campaigns and traces, if there is none."""
        blobs_can_go_elsewhere = self._groups - {0} - self.unfit_groups()
        return self._lack_of_room(0, LEDGERS_SHARE_OF_RESERVE if blobs_can_go_elsewhere else 0)

    def hears_stores(self) -> bool:
        return bool(self._roll_call.reports())

    def unfit_groups(self) -> set[int]:
        """Those that should not be given new blobs."""
        return {
            group
            for group in self._groups
            if self._lack_of_room(group) or self._lack_of_quorum(group)
        }

    def _lack_of_room(self, group: int, usable_share_of_reserve: float = 0) -> str | None:
        reports = self._roll_call.reports()
        for store in self._stores:
            if store.group != group or (report := reports.get(store.name)) is None:
                continue
            if report.free_bytes < report.reserve_bytes * (1 - usable_share_of_reserve):
                return (
                    f"the disk of {store.name} is nearly full ({report.free_bytes // 2**20} MiB"
                    " free): make room, or set a retention"
                )
        return None

    def _lack_of_quorum(self, group: int) -> str | None:
        serving = self._roll_call.serving()
        count = sum(store.name in serving for store in self._stores if store.group == group)
        if count >= QUORUM:
            return None
        return (
            f"no storage quorum: {count} of {REPLICAS} stores are serving, and {QUORUM} are needed"
        )

    def health(self) -> Health:
        reports = self._roll_call.reports()
        stores = tuple(
            StoreHealth(report.name, report.state, report.detail, report.free_bytes)
            if (report := reports.get(store.name))
            else StoreHealth(store.name, "unreachable")
            for store in self._stores
        )
        if self._memory.gone_back:
            return Health(self._gone_back(), stores)
        return Health(self.lack_of_room() or self._lack_of_quorum(0), stores)

    def _gone_back(self) -> str:
        return (
            "the stores have gone back in time: they have forgotten writes that they acknowledged"
            f" (see docs/operations.md, Salvage; the evidence is in {self._path})"
        )

    async def _keep_saving(self) -> None:
        saved = _Memory()
        while True:
            await asyncio.sleep(CALL_EVERY_S)
            memory = self._memory
            # Stamps that it has only been told of prove nothing: the teller may be behind.
            self._roll_call.vouches |= self._roll_call.serving().keys()
            seen_serving = frozenset(self._roll_call.vouches)
            snapshot = structs.replace(
                memory, stamps=dict(memory.stamps), seen_serving=seen_serving
            )
            if snapshot == saved:
                continue
            try:
                await asyncio.to_thread(self._file.save, snapshot)
                saved = snapshot
            except OSError as error:
                logger.warning("%s cannot be written: %s", self._path, error)
                await asyncio.sleep(10)

"""Makes up for lost copies, and finds damaged ones. Every store does this for itself.

A store compares its listing with the others', and then, for each blob:

    any store has a tombstone for it                       it drops its copy
    it is one of the blob's first three, and has no copy   it fetches one
    three stores that come before it have good copies      it drops its copy

Say a blob's order of stores is 4, 1, 5, 2, 3, and 1 loses its disk. While 1 is away, 2 is one of
the first three, and fetches the blob. When 1 is back it fetches the blob too, and 2 drops it again.
The same rules fill a new store.

No copy is ever dropped on the word of a store that comes later in the order. So the first three
copies of a blob always stay, however many stores act at once and whatever each of them believes.
"""

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Mapping, Sequence

from msgspec import Struct

from winnow.farm.blobs.client import StoredBlobs
from winnow.farm.blobs.folder import FOLDERS, BlobFolder, WasDeletedError
from winnow.farm.blobs.remote import (
    PREFIXES,
    CallFailedError,
    Listing,
    RemoteStore,
    Stock,
    by_preference,
)
from winnow.farm.blobs.sealed import Key, WrongBytesError, checked
from winnow.farm.config import COPIES
from winnow.farm.store.interface import DamagedError, StoreError

# A store that is silent for less than this is waited for. A reboot should not move its whole disk.
ABSENCE_S = 120.0
PASS_EVERY_S = 2.0
# A put reaches its three stores at different moments, and a pass may fall between them. So a store
# that was whole has this long to fetch what it finds lacking, before it says that it is not.
ON_THE_WAY_S = 2.0
# Comparing listings may take this share of the time. Fetching is not held back.
COMPARING_SHARE = 0.05
# Most blobs are small, and the time to fetch one goes on round trips and on syncing it.
FETCHES_AT_ONCE = 16
# A damaged copy counts as a bad disk until it is found, so all are read over and over: in this
# share of the time, and no more often than this.
SCRUB_SHARE = 0.05
SCRUB_EVERY_S = 20.0

logger = logging.getLogger(__name__)


class RepairPlan(Struct):
    """What one store should do about one prefix. With each key go the stores to ask."""

    deleted: list[Key] = []
    lacking: dict[Key, list[str]] = {}
    surplus: dict[Key, list[str]] = {}
    scarce: set[Key] = set()  # it has no copy, and fewer than three others have
    broken: set[Key] = set()  # its copy is damaged, and no other store has a good one


def plan_repair(own: str, listings: Mapping[str, Listing], takers: Sequence[str]) -> RepairPlan:
    """`takers` are the stores that should have their share: with room, and not long absent."""
    plan = RepairPlan()
    tombstones = set[str]().union(*(listing.tombstones for listing in listings.values()))
    for name in set[str]().union(*(listing.copies for listing in listings.values())):
        if (key := Key.parse(name)) is None:
            continue
        holders = [store for store, listing in listings.items() if name in listing.copies]
        if name in tombstones:
            if own in holders:
                plan.deleted.append(key)
        elif own not in holders:
            if len(holders) < COPIES:
                plan.scarce.add(key)
            if own in by_preference({*takers, *holders}, key.blob_id)[:COPIES]:
                plan.lacking[key] = holders
        elif len(holders) > COPIES:
            first = by_preference(holders, key.blob_id)[:COPIES]
            if own not in first:
                plan.surplus[key] = first
    for name in listings[own].damaged - tombstones:
        if (key := Key.parse(name)) and not any(name in each.copies for each in listings.values()):
            plan.broken.add(key)
    return plan


class Repairer:
    def __init__(self, own: str, folder: BlobFolder, stores: Sequence[RemoteStore]) -> None:
        self._lacking: int | None = None
        self._on_the_way_until_s = 0.0
        self.unheard: tuple[str, ...] = ()
        # A store may have stood in for a slow one, so what it lost need not be its own share. These
        # have been short of copies ever since it started or found damage. None until all are heard.
        self.scarce: set[Key] | None = None
        self._beyond_repair: set[Key] = set()
        self.lost: dict[str, int] = {}  # by prefix: its damaged copies that nobody can mend
        self._has_scrubbed = False
        self._damage_seen_to = 0
        self._own = own
        self._folder = folder
        self._stores = {store.name: store for store in stores}
        self._heard_s = dict.fromkeys(self._stores, time.monotonic())
        # For each prefix that needed nothing, all that this finding rested on.
        self._settled: dict[str, object] = {}
        self._comparing_s = 0.0  # of CPU, in the latest pass
        self._fetching = asyncio.Semaphore(FETCHES_AT_ONCE)

    @property
    def lacking(self) -> int | None:
        """Copies that it should have and has not, as of the last pass. None before the first."""
        return 0 if time.monotonic() < self._on_the_way_until_s else self._lacking

    @property
    def is_checked(self) -> bool:
        """It has read every copy since it started, and whatever it had lost is made up for."""
        return self._has_scrubbed and not self._has_new_damage and self.scarce == set()

    @property
    def _has_new_damage(self) -> bool:
        return self._damage_seen_to != self._folder.damage_found

    async def run(self) -> None:
        while True:
            self._comparing_s = 0.0
            try:
                await self.repair_once()
            except (OSError, CallFailedError) as error:
                logger.warning("repair must wait: %s", error)
            await self._rest(self._comparing_s / COMPARING_SHARE)

    async def _rest(self, rest_s: float) -> None:
        """Cut short by damage, or by a store that returns, perhaps with some blobs' only copies."""
        until_s = time.monotonic() + rest_s
        await asyncio.sleep(PASS_EVERY_S)
        while time.monotonic() < until_s and not self._has_new_damage:
            if self.unheard and (await self._ask_all()).keys() & self.unheard:
                return
            await asyncio.sleep(PASS_EVERY_S)

    async def repair_once(self) -> None:
        if self._has_new_damage:
            self.scarce, self._damage_seen_to = None, self._folder.damage_found
        stocks = await self._ask_all()
        if self._own not in stocks:
            return
        plans = [plan for prefix in PREFIXES if (plan := await self._compare(prefix, stocks))]
        if self._lacking == 0 and self.is_checked and not self.unheard:
            self._on_the_way_until_s = time.monotonic() + ON_THE_WAY_S
        # All at once, and only now: until here, it could not have said that it lacks nothing.
        self.unheard = tuple(name for name in self._stores if name not in stocks)
        self._lacking = lacked = sum(len(plan.lacking) for plan in plans)
        if not self.unheard:
            scarce = set[Key]().union(*(plan.scarce for plan in plans))
            self.scarce = scarce if self.scarce is None else scarce & self.scarce
        for plan in plans:
            fetched = await self._carry_out(plan)
            self._lacking -= fetched
        if lacked:
            logger.info("fetched %d of the %d blobs that it lacked", lacked - self._lacking, lacked)

    async def _compare(self, prefix: str, stocks: Mapping[str, Stock]) -> RepairPlan | None:
        """None if there is nothing to do."""
        takers = [
            name
            for name, heard_s in self._heard_s.items()
            if (stocks[name].has_room if name in stocks else time.monotonic() - heard_s < ABSENCE_S)
        ]
        revisions = {name: stock.revisions.get(prefix) for name, stock in stocks.items()}
        if not any(revisions.values()) or self._settled.get(prefix) == (revisions, takers):
            return None
        listings = {name: await self._stores[name].listing(prefix) for name in stocks}

        def compare() -> RepairPlan:
            began_s = time.thread_time()
            plan = plan_repair(self._own, listings, takers)
            self._comparing_s += time.thread_time() - began_s
            return plan

        plan = await asyncio.to_thread(compare)
        if self.scarce == set():
            plan.scarce.clear()  # others' absence is no reason to compare again and again
        self.lost[prefix] = len(plan.broken & self._beyond_repair)
        plan.broken -= self._beyond_repair
        if plan != RepairPlan():
            return plan
        self._settled[prefix] = (revisions, takers)
        return None

    async def scrub(self) -> None:
        """Reading a damaged copy takes it off the listing, and repair then does the rest."""
        # In a random order, so that a store that restarts often still gets round to every prefix.
        while True:
            for prefix in random.sample(FOLDERS, len(FOLDERS)):
                began_s = time.monotonic()
                with contextlib.suppress(OSError):
                    await self.scrub_once(prefix)
                busy_s = time.monotonic() - began_s
                rest_s = max(SCRUB_EVERY_S / len(FOLDERS), busy_s / SCRUB_SHARE)
                # The first pass takes half of the time, since the store is not whole before it.
                await asyncio.sleep(rest_s if self._has_scrubbed else busy_s)
            self._has_scrubbed = True

    async def scrub_once(self, prefix: str) -> None:
        await self._folder.scrub(prefix)
        await asyncio.to_thread(self._folder.forget_old_tombstones, prefix)

    async def _ask_all(self) -> dict[str, Stock]:
        stocks = {}

        async def ask(store: RemoteStore) -> None:
            with contextlib.suppress(CallFailedError):
                stocks[store.name] = await store.stock(revisions=True)
                self._heard_s[store.name] = time.monotonic()

        await asyncio.gather(*map(ask, self._stores.values()))
        return stocks

    async def _carry_out(self, plan: RepairPlan) -> int:
        """Gives the number of blobs that it fetched."""
        for key in plan.deleted:
            await self._folder.delete(key)
        fetches = (self._fetch(key, holders) for key, holders in plan.lacking.items())
        successes = sum(await asyncio.gather(*fetches))
        for key in plan.broken if not self.unheard else ():
            await self._piece_together(key)
        for key, first in plan.surplus.items():
            # A listing shows that a file is there, but not that it is sound.
            with contextlib.suppress(CallFailedError):
                for name in first:
                    await self._stores[name].confirm(key)
                await asyncio.to_thread(self._folder.drop, key)
        return successes

    async def _piece_together(self, key: Key) -> None:
        """Each copy may be bad in another chunk. A reader takes each chunk where it is good."""
        blobs = StoredBlobs([*self._stores.values()], COPIES)
        try:
            await self._folder.save(key, blobs.stream_sealed(key.blob_id))
        except DamagedError:
            logger.error("%s is lost: a part of it is damaged in every copy", key)
            self._beyond_repair.add(key)
        except (StoreError, WasDeletedError) as error:
            logger.warning("%s cannot be pieced together yet: %s", key, error)

    async def _fetch(self, key: Key, holders: Sequence[str]) -> bool:
        async with self._fetching:
            stores = [self._stores[name] for name in random.sample(holders, len(holders))]
            for store in sorted(stores, key=lambda store: store.is_distrusted):
                with contextlib.suppress(
                    CallFailedError, WrongBytesError, WasDeletedError, OSError
                ):
                    async with store.read(key.blob_id) as pieces:
                        await self._folder.save(key, checked(key.blob_id, pieces))
                    if self.scarce:
                        self.scarce.discard(key)
                    return True
        return False

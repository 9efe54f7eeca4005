"""Makes up for lost copies, and finds damaged ones. Every store does this for itself.

In each *pass* a store compares its listing with the others', and fetches what placement.py says
that it lacks. No other store can hold that up:

    one that is silent                 is left out of the pass
    one that is slow to list           is waited for, since it may have a blob's only copy, but
                                       meanwhile what the others list is fetched
    one that is slow to give a copy    is passed over for another holder (fetching.py). If there is
                                       none, it is treated like one that is slow to list
    one that is slow to confirm        delays only the removal of spare copies (removal.py)
"""

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Mapping, Sequence

from winnow.farm.config import COPIES
from winnow.farm.runtime.tasks import keep_running
from winnow.farm.runtime.ticks import next_tick
from winnow.farm.storage.access.interface import DamagedError, StoreError
from winnow.farm.storage.blobs.client import StoredBlobs
from winnow.farm.storage.blobs.fetching import Fetcher
from winnow.farm.storage.blobs.folder import FOLDERS, BlobFolder, WasDeletedError
from winnow.farm.storage.blobs.listings import Lister
from winnow.farm.storage.blobs.membership import on_the_present_stores
from winnow.farm.storage.blobs.placement import RepairPlan, plan_repair, take_roll
from winnow.farm.storage.blobs.remote import PREFIXES, CallFailedError, RemoteStore, Stock
from winnow.farm.storage.blobs.removal import Remover
from winnow.farm.storage.blobs.sealed import Key

# The copies of a silent store are made again elsewhere only after this long, so that a reboot does
# not move its whole disk.
ABSENCE_S = 120.0
PASS_EVERY_S = 2.0
# An upload reaches its three stores at different moments, and a comparison may fall between them.
# So a store that had all its copies gets this long to fetch a missing one before it reports that it
# lacks any.
ON_THE_WAY_S = 2.0
# The most of its time that a store spends on comparing listings. Fetching has no such limit.
COMPARING_SHARE = 0.05
# Each listing costs about this much besides, since the store also serves one to each of the others.
LISTING_COSTS_S = 0.001
# Each upload changes a listing, and has its three copies already. So while a store that is whole
# gets more uploads a second than the first figure, it rests for longer by the second.
BUSY_UPLOADS_PER_S, PUT_OFF_FOR_S = 3, 20.0
# A pass fetches for this long, or for as long as it would have rested, and then compares anew.
FETCH_FOR_S = 10.0
# A damaged copy is as bad as a lost one until it is found, so a store reads all its copies over and
# over. That takes at most this share of its time, and one round lasts at least this long.
SCRUB_SHARE = 0.05
SCRUB_EVERY_S = 20.0
WATCH_EVERY_S = 0.5

logger = logging.getLogger(__name__)


class Repairer:
    """Keeps one store's copies complete: fetches what it lacks, and checks what it has."""

    def __init__(self, own: str, folder: BlobFolder, stores: Sequence[RemoteStore]) -> None:
        self._lacking: int | None = None
        self._on_the_way_until_s = 0.0
        self.uploads = 0  # how many the server has begun so far
        self.unheard: tuple[str, ...] = ()
        self.zones: dict[str, str] = {}  # by which `lacking` was worked out
        # The blobs that have had fewer than three copies ever since this store started or found
        # damage. It may have held any of them in place of a slow store, and lost it. None until all
        # the stores have answered.
        self.scarce: set[Key] | None = None
        # When each blob that could not be pieced together is tried again. Read errors may pass.
        self._beyond_repair: dict[Key, float] = {}
        # By prefix: how many of its copies are damaged or gone, and cannot be mended by anybody.
        self.lost: dict[str, int] = {}
        # By prefix: the names from `take_roll`, in one string each, which takes half of the room.
        self._rolls: dict[str, str] = {}
        self._mourned: set[str] = set()  # the vanished files that its log has named
        self._has_scrubbed = False
        self._damage_seen_to = 0
        self._own = own
        self._folder = folder
        self._stores = {store.name: store for store in stores}  # with any that have been removed
        self._heard_s = dict.fromkeys(self._stores, time.monotonic())
        # For each prefix that needed no repair, the revisions and the stores that this was worked
        # out from. It is not compared again until one of those changes.
        self._settled: dict[str, object] = {}
        self._comparing_s = 0.0  # of CPU, in the latest pass
        self._known = stores  # this list follows the farm's members
        self._lister = Lister()  # of the latest pass
        self._fetcher = Fetcher(folder, self._stores)
        self.remover = Remover(folder, self._stores)

    @property
    def lacking(self) -> int | None:
        """How many files this store lacked when it last compared itself with the others.

        None before then.
        """
        return 0 if time.monotonic() < self._on_the_way_until_s else self._lacking

    @property
    def is_checked(self) -> bool:
        """Whether this store has checked all its files since it started, and any that it lost are
        restored.
        """
        is_readable = self._has_scrubbed and not self._folder.unusable
        return is_readable and not self._has_new_damage and self.scarce == set()

    @property
    def _is_whole(self) -> bool:
        return self._lacking == 0 and self.is_checked and not self.unheard

    @property
    def _has_new_damage(self) -> bool:
        return self._damage_seen_to != self._folder.losses

    async def keep_whole(self) -> None:
        await keep_running(
            self._repair(),
            self._fetch_past_slow_stores(),
            self.remover.keep_removing(),
            self.scrub(),
            self._watch(),
            self._retry_unusable(),
        )

    async def _repair(self) -> None:
        while True:
            self._comparing_s, began_s = 0.0, time.monotonic()
            try:
                await self.repair_once()
            except (OSError, CallFailedError) as error:
                logger.warning("repair must wait: %s", error)
                self._lacking = None  # what an earlier pass found shows nothing about now
            await self._rest(began_s + self._comparing_s / COMPARING_SHARE)

    async def _rest(self, until_s: float) -> None:
        """Waits before this store next compares its files with the other stores'.

        The wait ends early if damage is found, or if a silent store returns, since that may have
        the only copies of some blobs.
        """
        while True:
            before = self.uploads
            await next_tick(PASS_EVERY_S)
            is_busy = self.uploads - before > BUSY_UPLOADS_PER_S * PASS_EVERY_S
            is_due = time.monotonic() >= until_s + PUT_OFF_FOR_S * (is_busy and self._is_whole)
            if is_due or self._has_new_damage or self._zones() != self.zones:
                return
            if self.unheard and (await self._ask_all()).keys() & self.unheard:
                return

    async def repair_once(self) -> None:
        """Compares this store's blobs with the others', fetches those that it lacks, and tells
        the remover which it need not keep.
        """
        if self._has_new_damage:
            self.scarce, self._damage_seen_to = None, self._folder.losses
            self._settled.clear()
        stocks, self._lister = await self._ask_all(), Lister()
        zones = self._zones()
        plans = [plan for prefix in PREFIXES if (plan := await self._compare(prefix, stocks))]
        self._heard_s |= dict.fromkeys(stocks, time.monotonic())
        if zones != self.zones:
            self.zones, self._on_the_way_until_s = zones, 0.0
        elif self._is_whole:
            self._on_the_way_until_s = time.monotonic() + ON_THE_WAY_S
        # These are set together, and only after every prefix has been compared. Otherwise the store
        # could report that it lacks nothing too early.
        self.unheard = tuple(store.name for store in self._known if store.name not in stocks)
        lacked = sum(len(plan.lacking) + len(plan.broken) for plan in plans)
        self._lacking = lacked
        if not self.unheard:
            scarce = set[Key]().union(*(plan.scarce for plan in plans))
            self.scarce = scarce if self.scarce is None else scarce & self.scarce
        until_s = time.monotonic() + max(FETCH_FOR_S, self._comparing_s / COMPARING_SHARE)
        lacking = {key: holders for plan in plans for key, holders in plan.lacking.items()}
        fetched = await self._fetcher.fetch(lacking, until_s)
        self._lacking -= len(fetched)
        if self.scarce:
            self.scarce -= fetched
        for key in (key for plan in plans for key in plan.broken):
            if not self.unheard and time.monotonic() <= until_s:
                await self._piece_together(key)
        if lacked:
            logger.info("fetched %d of the %d blobs that it lacked", len(fetched), lacked)

    async def _fetch_past_slow_stores(self) -> None:
        """While a pass waits for a slow store, fetches what the other stores list."""
        fetcher = Fetcher(self._folder, self._stores)  # the pass may be using all its own slots
        while True:
            await next_tick(PASS_EVERY_S)
            slow = self._lister.slow_stores()
            slow |= self._fetcher.awaited_since(time.monotonic() - FETCH_FOR_S)
            if not slow or self._own in slow:
                continue
            stocks = await self._ask_all()
            takers, zones = self._takers(stocks), self._zones()
            prompt = stocks.keys() - slow
            for prefix in PREFIXES:
                listings = await Lister().ask((self._stores[name] for name in prompt), prefix)
                prompt = set(listings)
                if self._own not in prompt:
                    break
                plan = await asyncio.to_thread(plan_repair, self._own, listings, takers, zones)
                await fetcher.fetch(plan.lacking, time.monotonic() + FETCH_FOR_S)

    def _zones(self) -> dict[str, str]:
        return {store.name: store.zone for store in self._known}

    def _takers(self, stocks: Mapping[str, Stock]) -> list[str]:
        """The stores that have room for copies, and have not been silent for long."""
        return [
            name
            for name, heard_s in self._heard_s.items()
            if (stocks[name].has_room if name in stocks else time.monotonic() - heard_s < ABSENCE_S)
        ]

    async def _compare(self, prefix: str, stocks: dict[str, Stock]) -> RepairPlan | None:
        """Compares the stores' lists of the files whose ids begin with `prefix`.

        Returns what this store should fetch or remove, or None if nothing needs doing. A store that
        cannot give its list is taken out of `stocks`, and is as good as silent for this pass.
        """
        if self._own not in stocks:
            raise CallFailedError(self._own, "it does not answer its own calls")
        takers, zones = self._takers(stocks), self._zones()
        revisions = {name: stock.revisions.get(prefix) for name, stock in stocks.items()}
        if not any(revisions.values()) and not self._rolls.get(prefix):
            self.lost.pop(prefix, None)
            return None
        if self._settled.get(prefix) == (revisions, takers, zones):
            return None
        listings = await self._lister.ask((self._stores[name] for name in stocks), prefix)
        if failed := stocks.keys() - listings.keys():
            for name in failed:
                del stocks[name]
            return await self._compare(prefix, stocks)

        def compare() -> tuple[RepairPlan, set[str]]:
            began_s = time.thread_time()
            plan = plan_repair(self._own, listings, takers, zones)
            held, gone = take_roll(self._own, listings, {*self._rolls.get(prefix, "").split()})
            self._rolls[prefix] = " ".join(held | gone)
            self._comparing_s += time.thread_time() - began_s + LISTING_COSTS_S * len(listings)
            return plan, gone

        plan, gone = await asyncio.to_thread(compare)
        if len(listings) < len(self._known) or any(each.unusable for each in listings.values()):
            gone = set()  # they may be where nobody can look just now
        for name in sorted(gone - self._mourned):
            logger.error("%s is lost: every copy of it has vanished", name)
        self._mourned |= gone
        if self.scarce == set():
            # blobs that are scarce because of other stores need no further comparing here
            plan.scarce.clear()
        hopeless = plan.broken & self._beyond_repair.keys()
        self.lost[prefix] = len(hopeless) + len(gone)
        plan.broken -= {key for key in hopeless if time.monotonic() < self._beyond_repair[key]}
        if plan.deleted or plan.surplus:
            self.remover.plans[prefix] = plan
        else:
            self.remover.plans.pop(prefix, None)
        if plan != RepairPlan():
            return plan
        if not hopeless:
            self._settled[prefix] = (revisions, takers, zones)
        return None

    async def scrub(self) -> None:
        """Checks all this store's files against their hashes, over and over.

        A damaged file is taken off the store's list, so that repair fetches it again.
        """
        # The order is random, so that a store that restarts often still gets to every folder. It is
        # the same in each round, so that no folder has to wait for longer than one round.
        folders = random.sample(FOLDERS, len(FOLDERS))
        owed_s = 0.0  # short rests are taken together, since each waking has its cost
        while True:
            for prefix in folders:
                cost_s = await self._folder.scrub(prefix)
                rest_s = max(SCRUB_EVERY_S / len(FOLDERS), cost_s / SCRUB_SHARE)
                # The first round takes half of the time, since the store is not whole before it.
                owed_s += rest_s if self._has_scrubbed else cost_s
                pause_s = owed_s if owed_s >= SCRUB_EVERY_S / 10 or not self._has_scrubbed else 0.0
                owed_s -= pause_s
                await asyncio.sleep(pause_s)
            self._has_scrubbed = True

    async def _retry_unusable(self) -> None:
        """An error may pass, and the scrub's next round could be hours away."""
        while True:
            prefixes = {name[:2] for name in self._folder.unusable}
            cost_s = sum([await self._folder.scrub(prefix) for prefix in prefixes])
            await asyncio.sleep(max(PASS_EVERY_S, cost_s / SCRUB_SHARE))

    async def _watch(self) -> None:
        """Notices vanished files at once, since the rest between comparisons can be long."""
        while True:
            await asyncio.to_thread(self._folder.look_for_outside_changes)
            await next_tick(WATCH_EVERY_S)

    async def _ask_all(self) -> dict[str, Stock]:
        stocks = {}

        async def ask(store: RemoteStore) -> None:
            with contextlib.suppress(CallFailedError):
                stocks[store.name] = await store.stock(revisions=True)

        await on_the_present_stores(self._known, lambda: asyncio.gather(*map(ask, self._known)))
        self._stores |= {store.name: store for store in self._known}
        now_s = time.monotonic()
        self._heard_s = {store.name: self._heard_s.get(store.name, now_s) for store in self._known}
        return {name: stock for name, stock in stocks.items() if name in self._heard_s}

    async def _piece_together(self, key: Key) -> None:
        """Mends a blob that is damaged on every store, by taking each chunk where it is good."""
        blobs = StoredBlobs([*self._known], COPIES)
        began_s = time.monotonic()
        try:
            await self._folder.save(key, blobs.stream_sealed(key.blob_id))
            self._beyond_repair.pop(key, None)
        except DamagedError:
            if key not in self._beyond_repair:
                logger.error("%s is lost: a part of it is damaged in every copy", key)
            rest_s = max(SCRUB_EVERY_S, (time.monotonic() - began_s) / SCRUB_SHARE)
            self._beyond_repair[key] = time.monotonic() + rest_s
        except (StoreError, WasDeletedError, OSError) as error:
            logger.warning("%s cannot be pieced together yet: %s", key, error)

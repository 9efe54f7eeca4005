"""Makes up for lost copies, and finds damaged ones. Every store does this for itself.

A store compares its listing with the others', and then, for each blob:

    any store has a tombstone that is newer than its copy  it drops its copy
    it is one of the blob's first three, and has no copy   it fetches one
    three stores that come before it have good copies      it drops its copy

Say a blob's order of stores is 4, 1, 5, 2, 3, and 1 loses its disk. While 1 is away, 2 is one of
the first three, and fetches the blob. When 1 is back it fetches the blob too, and 2 drops it again.
The same rules fill a new store. A store that cannot use one of its files or folders is passed over
for the blobs that belong there, so that the next store makes the third copy. So is a store that has
not yet been told of a new one, for the blobs that only the new one has, and one of an
earlier release, for the blobs that a restore has saved.

No copy is ever dropped on the word of a store that comes later in the order. So the first three
copies of a blob always stay, however many stores act at once and whatever each of them believes.
"""

import asyncio
import contextlib
import logging
import random
import time
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence

from msgspec import Struct

from winnow.farm.blobs.client import StoredBlobs
from winnow.farm.blobs.folder import FOLDERS, BlobFolder, WasDeletedError
from winnow.farm.blobs.remote import (
    PREFIXES,
    CallFailedError,
    Deletion,
    Listing,
    RemoteStore,
    Stock,
    by_preference,
)
from winnow.farm.blobs.sealed import FIRST_LONG_GENERATION, Key, WrongBytesError, checked
from winnow.farm.config import COPIES
from winnow.farm.store.interface import DamagedError, StoreError
from winnow.farm.tasks import keep_running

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
# Few, since each takes one of the threads that also save users' traces.
FETCHES_AT_ONCE = 4
# Most blobs are small, and the time to fetch one alone goes on waiting: for the other store, for
# threads and for the disk. So they are fetched this many at a time, with one wait for all of them.
BATCH_SIZE = 64
# A damaged copy is as bad as a lost one until it is found, so a store reads all its copies over and
# over. That takes at most this share of its time, and one round lasts at least this long.
SCRUB_SHARE = 0.05
SCRUB_EVERY_S = 20.0
WATCH_EVERY_S = 0.5
# The most tombstones of one prefix that a pass acts on, since their names must fit in a request.
DELETIONS_AT_ONCE = 5000

logger = logging.getLogger(__name__)


class RepairPlan(Struct):
    """The copies that one store should fetch or remove, of the files whose ids share a first digit.

    It removes those in `deleted`, for which the stores that are listed with each have tombstones.
    It fetches those in `lacking` from the stores that are listed with each. It removes those in
    `surplus` once the stores that are listed with each have confirmed their own copies.
    """

    deleted: dict[Key, list[str]] = {}
    lacking: dict[Key, list[str]] = {}
    surplus: dict[Key, list[str]] = {}
    scarce: set[Key] = set()  # it has no copy, and fewer than three others have
    broken: set[Key] = set()  # its copy is damaged, and no other store has a good one
    stranded: set[Key] = set()  # fewer than three stores are new enough to hold it


def plan_repair(
    own: str,
    listings: Mapping[str, Listing],
    takers: Sequence[str],
    behind: Mapping[str, set[str]] | None = None,
    outdated: Collection[str] = (),
) -> RepairPlan:
    """Works out which files the store named `own` should fetch or remove, from what each store has.

    `takers` are the stores on which copies can be placed: those that have room, and have not been
    silent for long. `behind` has the stores that know only some of the others, each with those.
    The stores in `outdated` may be unable to see a long generation.
    """
    plan = RepairPlan()
    tombstones = set[str]().union(*(listing.tombstones for listing in listings.values()))
    for name in (listings[own].copies | listings[own].damaged) & tombstones:
        if key := Key.parse(name):
            plan.deleted[key] = [at for at, each in listings.items() if name in each.tombstones]
    ailing = {store: listing.unusable for store, listing in listings.items() if listing.unusable}
    for name in set[str]().union(*(listing.copies for listing in listings.values())) - tombstones:
        if (key := Key.parse(name)) is None:
            continue
        holders = [store for store, listing in listings.items() if name in listing.copies]
        blind = {*outdated} - {*holders} if key.generation >= FIRST_LONG_GENERATION else set()
        if blind and len({*takers, *holders} - blind) < COPIES:
            plan.stranded.add(key)
        if own not in holders:
            if len(holders) < COPIES:
                plan.scarce.add(key)
            unable = {store for store, starts in ailing.items() if name.startswith(starts)}
            unable |= {at for at, known in (behind or {}).items() if known.isdisjoint(holders)}
            if own in by_preference({*takers, *holders} - unable - blind, key.blob_id)[:COPIES]:
                plan.lacking[key] = holders
        elif len(holders) > COPIES:
            first = by_preference(holders, key.blob_id)[:COPIES]
            if own not in first:
                plan.surplus[key] = first
    for name in listings[own].damaged - tombstones:
        if (key := Key.parse(name)) and not any(name in each.copies for each in listings.values()):
            plan.broken.add(key)
    return plan


def take_roll(
    own: str, listings: Mapping[str, Listing], before: set[str]
) -> tuple[set[str], set[str]]:
    """Gives the files that the store `own` answers for, and those of `before` that have vanished.

    A blob that has vanished from every store is in no listing, so each store remembers its copies.
    It does so only once it has seen three, since an upload that broke off was never acknowledged.
    """
    holders = Counter(name for listing in listings.values() for name in listing.copies)
    held = {name for name in listings[own].copies if name in before or holders[name] >= COPIES}
    gone = before.difference(holders, *(listing.tombstones for listing in listings.values()))
    if gone:  # any other generation of the blob will do, and a damaged one is reported as such
        found = set(holders).union(*(listing.damaged for listing in listings.values()))
        blob_ids = {name.partition(".")[0] for name in found}
        gone = {name for name in gone if name.partition(".")[0] not in blob_ids}
    return held, gone


class Repairer:
    """Keeps one store's copies complete: fetches what it lacks, and checks what it has."""

    def __init__(self, own: str, folder: BlobFolder, stores: Sequence[RemoteStore]) -> None:
        self._lacking: int | None = None
        self._on_the_way_until_s = 0.0
        self.unheard: tuple[str, ...] = ()
        # The blobs that have had fewer than three copies ever since this store started or found
        # damage. It may have held any of them in place of a slow store, and lost it. None until all
        # the stores have answered.
        self.scarce: set[Key] | None = None
        # It cannot find those out, since another store knows of more stores than it does.
        self.is_behind = False
        self._beyond_repair: set[Key] = set()
        # By prefix: how many of its copies are damaged or gone, and cannot be mended by anybody.
        self.lost: dict[str, int] = {}
        # By prefix: the names from `take_roll`, in one string each, which takes half of the room.
        self._rolls: dict[str, str] = {}
        self._mourned: set[str] = set()  # the vanished files that its log has named
        self._has_scrubbed = False
        self._damage_seen_to = 0
        self._own = own
        self._folder = folder
        self._stores = {store.name: store for store in stores}
        self._heard_s = dict.fromkeys(self._stores, time.monotonic())
        # For each prefix that needed no repair, the revisions and the stores that this was worked
        # out from. It is not compared again until one of those changes.
        self._settled: dict[str, object] = {}
        self._comparing_s = 0.0  # of CPU, in the latest pass
        self._fetching = asyncio.Semaphore(FETCHES_AT_ONCE)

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
    def _has_new_damage(self) -> bool:
        return self._damage_seen_to != self._folder.losses

    async def keep_whole(self) -> None:
        await keep_running(self._repair(), self.scrub(), self._watch(), self._retry_unusable())

    async def _repair(self) -> None:
        while True:
            self._comparing_s = 0.0
            try:
                await self.repair_once()
            except (OSError, CallFailedError) as error:
                logger.warning("repair must wait: %s", error)
                self._lacking = None  # what an earlier pass found shows nothing about now
            await self._rest(self._comparing_s / COMPARING_SHARE)

    async def _rest(self, rest_s: float) -> None:
        """Waits before this store next compares its files with the other stores'.

        The wait ends early if damage is found, or if a silent store returns, since that may have
        the only copies of some blobs.
        """
        until_s = time.monotonic() + rest_s
        await asyncio.sleep(PASS_EVERY_S)
        while time.monotonic() < until_s and not self._has_new_damage:
            if self.unheard and (await self._ask_all()).keys() & self.unheard:
                return
            await asyncio.sleep(PASS_EVERY_S)

    async def repair_once(self) -> None:
        """Compares this store's blobs with the others', and fetches or drops copies to match."""
        if self._has_new_damage:
            self.scarce, self._damage_seen_to = None, self._folder.losses
            self._settled.clear()
        stocks = await self._ask_all()
        plans = [plan for prefix in PREFIXES if (plan := await self._compare(prefix, stocks))]
        self._heard_s |= dict.fromkeys(stocks, time.monotonic())
        if self._lacking == 0 and self.is_checked and not self.unheard:
            self._on_the_way_until_s = time.monotonic() + ON_THE_WAY_S
        # These are set together, and only after every prefix has been compared. Otherwise the store
        # could report that it lacks nothing too early.
        self.unheard = tuple(name for name in self._stores if name not in stocks)
        lacked = sum(len(plan.lacking) + len(plan.broken) for plan in plans)
        self._lacking = before = lacked + sum(len(plan.stranded) for plan in plans)
        most_known = max(stock.stores_known for stock in stocks.values())
        self.is_behind = self.scarce is None and most_known > len(self._stores)
        if not (self.unheard or self.is_behind):
            scarce = set[Key]().union(*(plan.scarce for plan in plans))
            self.scarce = scarce if self.scarce is None else scarce & self.scarce
        for plan in plans:
            fetched = await self._carry_out(plan)
            self._lacking -= fetched
        if lacked:
            logger.info("fetched %d of the %d blobs that it lacked", before - self._lacking, lacked)

    async def _compare(self, prefix: str, stocks: dict[str, Stock]) -> RepairPlan | None:
        """Compares the stores' lists of the files whose ids begin with `prefix`.

        Returns what this store should fetch or remove, or None if nothing needs doing. A store that
        cannot give its list is taken out of `stocks`, and is as good as silent for this pass.
        """
        if self._own not in stocks:
            raise CallFailedError(self._own, "it does not answer its own calls")
        takers = [
            name
            for name, heard_s in self._heard_s.items()
            if (stocks[name].has_room if name in stocks else time.monotonic() - heard_s < ABSENCE_S)
        ]
        behind = {
            name: set([*self._stores][: stock.stores_known])
            for name, stock in stocks.items()
            if 0 < stock.stores_known < len(self._stores)
        }
        outdated = {name for name, stock in stocks.items() if not stock.sees_long_generations}
        revisions = {name: stock.revisions.get(prefix) for name, stock in stocks.items()}
        if not any(revisions.values()) and not self._rolls.get(prefix):
            self.lost.pop(prefix, None)
            return None
        if self._settled.get(prefix) == (revisions, takers, behind, outdated):
            return None
        listings = {}
        for name in stocks:
            try:
                listings[name] = await self._stores[name].listing(prefix)
            except CallFailedError as error:
                logger.warning("repair goes on without %s", error)
                del stocks[name]
                return await self._compare(prefix, stocks)

        def compare() -> tuple[RepairPlan, set[str]]:
            began_s = time.thread_time()
            plan = plan_repair(self._own, listings, takers, behind, outdated)
            held, gone = take_roll(self._own, listings, {*self._rolls.get(prefix, "").split()})
            self._rolls[prefix] = " ".join(held | gone)
            self._comparing_s += time.thread_time() - began_s
            return plan, gone

        plan, gone = await asyncio.to_thread(compare)
        if len(listings) < len(self._stores) or any(each.unusable for each in listings.values()):
            gone = set()  # they may be where nobody can look just now
        for name in sorted(gone - self._mourned):
            logger.error("%s is lost: every copy of it has vanished", name)
        self._mourned |= gone
        if self.scarce == set():
            # blobs that are scarce because of other stores need no further comparing here
            plan.scarce.clear()
        self.lost[prefix] = len(plan.broken & self._beyond_repair) + len(gone)
        plan.broken -= self._beyond_repair
        if plan != RepairPlan():
            return plan
        self._settled[prefix] = (revisions, takers, behind, outdated)
        return None

    async def scrub(self) -> None:
        """Checks all this store's files against their hashes, over and over.

        A damaged file is taken off the store's list, so that repair fetches it again.
        """
        # The order is random, so that a store that restarts often still gets to every folder. It is
        # the same in each round, so that no folder has to wait for longer than one round.
        folders = random.sample(FOLDERS, len(FOLDERS))
        while True:
            for prefix in folders:
                cost_s = await self._folder.scrub(prefix)
                rest_s = max(SCRUB_EVERY_S / len(FOLDERS), cost_s / SCRUB_SHARE)
                # The first round takes half of the time, since the store is not whole before it.
                await asyncio.sleep(rest_s if self._has_scrubbed else cost_s)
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
            await asyncio.sleep(WATCH_EVERY_S)

    async def _ask_all(self) -> dict[str, Stock]:
        stocks = {}

        async def ask(store: RemoteStore) -> None:
            with contextlib.suppress(CallFailedError):
                stocks[store.name] = await store.stock(revisions=True)

        await asyncio.gather(*map(ask, self._stores.values()))
        return stocks

    async def _carry_out(self, plan: RepairPlan) -> int:
        """Deletes, fetches and drops copies as planned. Gives the number that it fetched."""
        await self._follow_deletions(plan.deleted)
        fetched = await self._fetch_all(plan.lacking)
        if self.scarce:
            self.scarce -= fetched
        for key in plan.broken if not self.unheard else ():
            await self._piece_together(key)
        for key, first in plan.surplus.items():
            # A listing shows that a file is there, but not that it is sound.
            with contextlib.suppress(CallFailedError, OSError):
                for name in first:
                    await self._stores[name].confirm(key)
                await asyncio.to_thread(self._folder.drop, key)
        return len(fetched)

    async def _follow_deletions(self, deleted: Mapping[Key, list[str]]) -> None:
        """Removes the copies that are older than every tombstone that the stores have for them."""
        keys = random.sample([*deleted], min(len(deleted), DELETIONS_AT_ONCE))
        told: dict[str, dict[Key, Deletion]] = defaultdict(dict)
        told_s: dict[str, float] = {}
        for name in {name for key in keys for name in deleted[key]}:
            with contextlib.suppress(CallFailedError):
                told[name] = await self._stores[name].deletions(keys)
                told_s[name] = time.monotonic()

        def follow(key: Key) -> None:
            now_s = time.monotonic()
            unix_s = min(told[name][key].unix_s for name in deleted[key])
            age_s = max(told[name][key].age_s + now_s - told_s[name] for name in deleted[key])
            heir, *others = {told[name][key].heir for name in deleted[key]}
            self._folder.follow_deletion(key, Deletion(unix_s, age_s, None if others else heir))

        for key in keys:
            if all(key in told[name] for name in deleted[key]):
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(follow, key)

    async def _piece_together(self, key: Key) -> None:
        """Mends a blob that is damaged on every store, by taking each chunk where it is good."""
        blobs = StoredBlobs([*self._stores.values()], COPIES)
        try:
            await self._folder.save(key, blobs.stream_sealed(key.blob_id))
        except DamagedError:
            logger.error("%s is lost: a part of it is damaged in every copy", key)
            self._beyond_repair.add(key)
        except (StoreError, WasDeletedError, OSError) as error:
            logger.warning("%s cannot be pieced together yet: %s", key, error)

    async def _fetch_all(self, lacking: Mapping[Key, list[str]]) -> set[Key]:
        """Fetches the files that this store lacks, and returns the keys of those that it got.

        Small files come many to a call. Whatever is still missing after that is fetched one by one.
        """
        by_source = defaultdict(list)
        for key in sorted(lacking):
            by_source[self._best_first(lacking[key])[0]].append(key)
        batches = (
            self._fetch_batch(source, keys[start : start + BATCH_SIZE])
            for source, keys in by_source.items()
            for start in range(0, len(keys), BATCH_SIZE)
        )
        fetched = set[Key]().union(*await asyncio.gather(*batches))
        singles = (self._fetch_one(key, lacking[key]) for key in lacking.keys() - fetched)
        return fetched.union(*await asyncio.gather(*singles))

    def _best_first(self, holders: Sequence[str]) -> list[RemoteStore]:
        """Orders stores at random to spread the load, with those that have lately failed last."""
        stores = [self._stores[name] for name in random.sample(holders, len(holders))]
        return sorted(stores, key=lambda store: store.is_distrusted)

    async def _fetch_batch(self, source: RemoteStore, keys: list[Key]) -> set[Key]:
        async with self._fetching:
            with contextlib.suppress(CallFailedError, OSError):
                if not source.is_distrusted:
                    copies = await source.read_small(keys)
                    return await asyncio.to_thread(self._folder.save_small, copies)
        return set()

    async def _fetch_one(self, key: Key, holders: Sequence[str]) -> set[Key]:
        async with self._fetching:
            for store in self._best_first(holders):
                with contextlib.suppress(
                    CallFailedError, WrongBytesError, WasDeletedError, OSError
                ):
                    async with store.read(key.blob_id) as pieces:
                        await self._folder.save(key, checked(key.blob_id, pieces))
                    return {key}
        return set()

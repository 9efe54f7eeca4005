"""Decides where each blob's copies belong, and so what one store should fetch or remove.

Each blob has its own order of the stores. Its *homes* are the first three, except that no zone gets
a second copy while another has none. Say that the order is a2, a1, c1, b2, b1, c2, where the letter
is the zone. The homes are a2, c1 and b2. If c1 has been silent for long, c2 stands in for it. If
all of zone c has, a1 does, and the blob still has three machines. When c1 is back it fetches the
blob, and its stand-in drops it. For each blob:

    any store has a tombstone that is newer than its copy  a store drops its copy
    it is one of the homes, and has no copy                it fetches one
    three other holders are better homes than it is        it drops its copy

The same rules fill a new store. A store that cannot use one of its files or folders is passed over
for the blobs that belong there. One that is being removed gives its copies, but is no blob's home.
"""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from msgspec import Struct

from winnow.farm.config import COPIES
from winnow.farm.storage.blobs.remote import Listing, by_preference
from winnow.farm.storage.blobs.sealed import Key


def homes_of(blob_id: str, stores: Iterable[str], zones: Mapping[str, str]) -> list[str]:
    """The three of these stores on which a blob belongs. `zones` has the zone of each store."""
    seen: Counter[str | None] = Counter()
    place_in_zone = {}
    for store in by_preference(stores, blob_id):
        place_in_zone[store] = seen[zones.get(store)]
        seen[zones.get(store)] += 1
    return sorted(place_in_zone, key=place_in_zone.__getitem__)[:COPIES]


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


def plan_repair(
    own: str,
    listings: Mapping[str, Listing],
    takers: Sequence[str],
    zones: Mapping[str, str] | None = None,
) -> RepairPlan:
    """Works out which files the store named `own` should fetch or remove, from what each store has.

    `takers` are the stores on which copies can be placed: those that have room, and have not been
    silent for long.
    """
    plan, zones = RepairPlan(), zones or {}
    tombstones = set[str]().union(*(listing.tombstones for listing in listings.values()))
    for name in (listings[own].copies | listings[own].damaged) & tombstones:
        if key := Key.parse(name):
            plan.deleted[key] = [at for at, each in listings.items() if name in each.tombstones]
    ailing = {store: listing.unusable for store, listing in listings.items() if listing.unusable}
    leaving = {store for store, listing in listings.items() if listing.is_leaving}
    for name in set[str]().union(*(listing.copies for listing in listings.values())) - tombstones:
        if (key := Key.parse(name)) is None:
            continue
        holders = [store for store, listing in listings.items() if name in listing.copies]
        if own not in holders:
            if len(holders) < COPIES:
                plan.scarce.add(key)
            unable = {store for store, starts in ailing.items() if name.startswith(starts)}
            if own in homes_of(key.blob_id, {*takers, *holders} - unable - leaving, zones):
                plan.lacking[key] = holders
        elif len(holders) > COPIES and own not in leaving:
            homes = homes_of(key.blob_id, {*holders} - leaving, zones)
            if own not in homes:
                plan.surplus[key] = homes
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

"""Takes a store that holds only blobs out of a running farm, once its copies are elsewhere.

1. The store is told, again and again, that it is leaving. It takes no more copies, and the others
   fetch what it has (storage/blobs/placement.py). If this command stops, it goes back to work.
2. Three other stores must list each of its copies.
3. The stores that answer must have each blob that the ledger names. That is all that can be known
   of a store that is silent, or that cannot read some of its folders.
4. The voters enter the removal in their record of the members, for good.
5. The command ends only once every blob has three copies on the stores that stay. That covers the
   blobs of a silent store, and any that it took while it had forgotten that it was leaving.

The store deletes nothing. If it runs again, it hands over any blob of which the farm has fewer than
three copies, as a replaced machine does.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable

from winnow.farm.config import COPIES, Access, StoreAddress
from winnow.farm.operate.lost_blobs import find_lost_blobs
from winnow.farm.runtime.tasks import start_watched, stop
from winnow.farm.storage.access.calls import REPORT_S, Caller, Report
from winnow.farm.storage.access.interface import StoreError, UnavailableError
from winnow.farm.storage.access.members import Members
from winnow.farm.storage.blobs.listings import Lister
from winnow.farm.storage.blobs.remote import (
    PREFIXES,
    CallFailedError,
    RemoteStore,
    remote_stores,
)
from winnow.farm.storage.blobs.repair import ABSENCE_S

ASK_EVERY_S = 1.0
# The others may first wait for a silent store, before they make its share of the copies too.
STANDSTILL_S = ABSENCE_S + 60.0


async def remove_store(access: Access, name: str, tell: Callable[[int], None]) -> None:
    """Raises a StoreError if the store cannot be taken out now, and is safe to call again.

    `tell` gets the number of the store's blobs that still lack copies, whenever that changes.
    """
    async with contextlib.aclosing(Caller(access)) as caller:
        _require_a_quorum(caller, len(await caller.reports(access.voters)))
        async with contextlib.AsyncExitStack() as stack:
            stores = await stack.enter_async_context(remote_stores(caller.access))
            leaving = next((store for store in stores if store.name == name), None)
            others = [store for store in stores if store.name != name]
            if leaving is not None and not access.has_bucket:
                if await _announce_to(leaving):
                    stack.push_async_callback(stop, start_watched(_keep_announcing(leaving)))
                    await _wait_for_copies([leaving], others, f"{name} stays", tell)
                await _require_all_named_blobs(caller.access, name)
            await _enter_in_the_record(caller, name)
            if not access.has_bucket:
                answering = [store for store in others if not store.is_distrusted] or others
                fate = f"{name} is out of the farm, but its disk must be kept"
                await _wait_for_copies(answering, others, fate, tell)


async def _announce_to(leaving: RemoteStore) -> bool:
    """Returns whether it answers."""
    try:
        await leaving.announce_its_removal()
    except CallFailedError as failure:
        if failure.status is not None:
            raise UnavailableError(f"it cannot be removed yet ({failure})") from failure
        return False
    return True


async def _keep_announcing(leaving: RemoteStore) -> None:
    while True:
        await asyncio.sleep(ASK_EVERY_S)
        with contextlib.suppress(CallFailedError):
            await leaving.announce_its_removal()


async def _wait_for_copies(
    sources: list[RemoteStore], others: list[RemoteStore], fate: str, tell: Callable[[int], None]
) -> None:
    """Returns once three of the `others` have each blob that the `sources` have now."""
    wanted = {prefix: await _copies_on(sources, prefix, fate) for prefix in PREFIXES}
    last_count, changed_s = 0, time.monotonic()
    while scarce := [
        it for start in PREFIXES for it in await _scarce(start, wanted[start], others)
    ]:
        if len(scarce) != last_count:
            last_count, changed_s = len(scarce), time.monotonic()
            tell(last_count)
        takers = {store.name for store in others if not store.is_nearly_full}
        reason = f"{fate}, since {last_count:,} blobs lack copies on the other stores"
        if any(len(holders | takers) < COPIES for holders in scarce):
            raise UnavailableError(f"{reason}, and too few other stores have room for them")
        if time.monotonic() - changed_s > STANDSTILL_S:
            raise UnavailableError(f"{reason}, and do not get them (see `winnow stores`)")
        await asyncio.sleep(ASK_EVERY_S)


async def _copies_on(stores: list[RemoteStore], prefix: str, fate: str) -> set[str]:
    if not (listings := await Lister().ask(stores, prefix)):
        raise UnavailableError(f"{fate}, since {stores[0].name} has stopped answering")
    return set[str]().union(*(it.copies for it in listings.values()))


async def _scarce(prefix: str, wanted: set[str], others: list[RemoteStore]) -> list[set[str]]:
    """Takes the copies that are safe out of `wanted`, and gives the holders of each of the rest."""
    if not wanted:
        return []
    listings = await Lister().ask((store for store in others if not store.is_distrusted), prefix)
    staying = {name: listing for name, listing in listings.items() if not listing.is_leaving}
    wanted.difference_update(*(it.tombstones for it in listings.values()))
    holders = {copy: {name for name, it in staying.items() if copy in it.copies} for copy in wanted}
    wanted -= {copy for copy, names in holders.items() if len(names) >= COPIES}
    return [holders[copy] for copy in wanted]


async def _require_all_named_blobs(access: Access, name: str) -> None:
    try:
        lost = await find_lost_blobs(access)
    except UnavailableError as error:
        raise UnavailableError(f"{name} stays, since it may have an only copy: {error}") from error
    if lost:
        raise UnavailableError(f"{name} stays while blobs are LOST (see `winnow stores`)")


async def _enter_in_the_record(caller: Caller, name: str) -> None:
    """The voters pass it on to the other stores."""

    async def has_entered(voter: StoreAddress) -> bool:
        with contextlib.suppress(StoreError):
            report = await caller.ask(voter, "report", Members(removed=(name,)), Report, REPORT_S)
            return name in report.members.removed
        return False

    _require_a_quorum(caller, sum(await asyncio.gather(*map(has_entered, caller.members.voters))))


def _require_a_quorum(caller: Caller, count: int) -> None:
    if count < caller.members.quorum:
        raise UnavailableError(
            f"a store is removed from a running farm, and only {count} of the"
            f" {caller.members.quorum} voters that it takes have answered"
        )

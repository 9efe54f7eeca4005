"""How the stores start a new *epoch*: when they have no leader, or their list of voters changes.

quorum.py says which stores may do that. Say that the power comes back, and the copies are:

    store1  epoch 4, version 900      store4  epoch 4, version 610  (it had been down)
    store2  epoch 4, version 650      store5  epoch 4, version 610  (so had this)
            (a restored old disk)     store3  empty                 store6  gone for good

1. Fence. Each store stops voting, and says where its copy is. That is final: the old epoch can
   confirm nothing more. A store refuses if it knows of a later list of voters.
2. Reserve. Each saves the list of voters, and notes that epoch 5 is taken. If this try fails, the
   next one gets 6, so a disk that is left over from this one can never outrank the epoch that ran.
3. Adopt. Each takes the most advanced copy, store1's, and saves it as that of epoch 5; but only if
   store1 still has what it had when it was fenced.
4. Start. Once all have, one of them begins to lead, and the others to follow.

Any store does this by itself (see convener.py). An operator's order or a restore does the same with
any quorum, and raises the epoch's *decree*, the number by which epochs are ranked first, so that no
disk that was absent can ever outrank it.

A store whose disk is full or fails is fenced and heard like the others, and is then left out of the
steps that it cannot take, so long as a quorum remains. If one is only slow, the others try again
without it, unless they need it.
"""

import asyncio
import collections
import contextlib
import math
import secrets
import statistics
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import TypeVar

from msgspec import Struct, structs

from winnow.farm.config import Access, StoreAddress
from winnow.farm.runtime.tasks import stop
from winnow.farm.storage.access.calls import (
    OTHER_RELEASE,
    Batch,
    Caller,
    Epoch,
    Head,
    Report,
    UnfitError,
    framed,
)
from winnow.farm.storage.access.interface import ConflictError, UnavailableError
from winnow.farm.storage.access.members import Members
from winnow.farm.storage.ledger.copy import Copy, Snapshots, only_at, send
from winnow.farm.storage.ledger.quorum import (
    contacts_of,
    former_voters,
    is_a_poor_leader,
    most_advanced,
    obstacle,
    sure_among,
    why_not_admitted,
)

# A step has no time limit, since it may have to copy the whole ledger. A store that has stopped
# working on its step is given up after a few reports that say so, and one that is stuck in it is
# killed by its watchdog.
STEP_S = math.inf
SILENT_REPORTS = 3
# An epoch that changes the voters skips so many numbers. Machines that were wrongly declared erased
# may start epochs under the old list, and none of those must outrank it.
NUMBERS_OF_A_LIST = 10**6

Result = TypeVar("Result")


class Fence(Struct, frozen=True):
    """Tells a store to stop voting, so that an epoch can be started with these members."""

    token: str
    members: Members
    convener: StoreAddress | None  # the store that is starting it, or None for an operator

    @property
    def is_decreed(self) -> bool:
        return self.convener is None


class Fenced(Struct, frozen=True):
    """A store's answer once it has stopped voting."""

    report: Report
    reserved: Epoch
    reaches: int = 0  # how many voters answer it. It finds that out only for an operator
    held: Batch | None = None  # which it was about to apply


class Start(Struct, frozen=True):
    epoch: Epoch
    leader: str
    sure: frozenset[str]  # the stores that need not meet each other anew
    unfinished: bytes = b""  # the calls that the leader is to commit first


class EpochStarted(Struct, frozen=True):
    epoch: Epoch
    source: str | None  # the store whose copy was taken; None for a backup
    heads: dict[str, Head | None]  # as they were when they were fenced


def leader_among(fenced: Mapping[str, Fenced], convener: StoreAddress | None) -> str:
    """Picks a store that reaches the most others, since an operator may span a partition."""
    reports = {name: each.report for name, each in fenced.items()}

    def merit(name: str) -> tuple[int, bool, int, bool]:
        is_convener = convener is not None and name == convener.name
        contacts = len(contacts_of(name, reports))
        return fenced[name].reaches, not is_a_poor_leader(name, reports), contacts, is_convener

    return max(fenced, key=merit)


def unfinished_after(best: Head, fenced: Mapping[str, Fenced]) -> bytes:
    """The calls of the batch that an absent store may have applied after the best copy's last.

    Nobody was told its outcome, so it could be dropped. But that store would then have a write that
    the others lack, and would have to set its whole ledger aside.
    """
    held = [each.held for each in fenced.values() if each.held and each.report.head == best]
    return max(held, key=lambda batch: batch.sequence).calls if held else b""


def require_this_release(reports: Mapping[str, Report]) -> None:
    if others := [name for name, report in reports.items() if report.detail == OTHER_RELEASE]:
        raise UnavailableError(f"{others[0]} will not do: {OTHER_RELEASE}")


async def decree(
    access: Access, backup: Copy | None = None, up_to_version: float = math.inf
) -> EpochStarted:
    """Restarts the replicated log on an operator's order, with whichever stores answer.

    It starts from `backup` if that is given, and otherwise from the most up-to-date copy that those
    stores have. It raises ConflictError, and replaces nothing, if one is past `up_to_version`.
    """
    async with contextlib.aclosing(Caller(access)) as caller:
        await caller.reports(access.voters)  # The stores may know of later voters than the file.
        reports = await caller.reports(caller.members.voters)
        require_this_release(reports)
        fit = [caller.members.named(name) for name, each in reports.items() if not each.is_unfit]
        return await start_epoch(caller, fit, backup=backup, up_to_version=up_to_version)


async def start_epoch(
    caller: Caller,
    stores: Sequence[StoreAddress],
    convener: StoreAddress | None = None,
    backup: Copy | None = None,
    up_to_version: float = math.inf,
) -> EpochStarted:
    """Starts an epoch on these stores, from their most advanced copy or else from `backup`.

    Without a `convener` it is an operator's order. It raises a StoreError if any step fails, and it
    is always safe to try again.
    """
    members = caller.members
    if len(stores) < members.quorum or not all(map(members.lists, stores)):
        raise UnavailableError(
            f"only {len(stores)} stores answer and can write, and an epoch needs {members.quorum}:"
            " start others, with empty disks if need be"
        )
    names, fence = [store.name for store in stores], Fence(secrets.token_hex(4), members, convener)
    fencing = (caller.ask(store, "fence", fence, Fenced, STEP_S) for store in stores)
    fenced = dict(zip(names, await _from_each(caller, stores, fencing), strict=True))
    reports = {name: each.report for name, each in fenced.items()}
    if not fence.is_decreed and (reason := obstacle(members, reports)):
        raise UnavailableError(reason)
    if any(each.head and each.head.version > up_to_version for each in reports.values()):
        raise ConflictError("the ledger has been written to meanwhile")

    heads = {name: each.head for name, each in reports.items() if not each.is_unfit}
    former = former_voters(heads)
    refusal = why_not_admitted(members, former, heads, fence.is_decreed)
    if refusal and any(store.identity not in former for store in stores):
        raise UnavailableError(refusal)
    epoch = _epoch_after(fenced, fence, former if refusal else members.voters_identities)
    if former and epoch.voters != former:
        epoch = structs.replace(epoch, number=epoch.number + NUMBERS_OF_A_LIST)
    best = None if backup else most_advanced(heads)
    source: Snapshots
    unfinished = b""
    if backup is not None:
        source = backup.snapshot
    elif best is not None and (best_head := heads[best]) is not None:
        source = only_at(best_head, partial(caller.snapshot, members.named(best)))
        unfinished = b"" if fence.is_decreed else unfinished_after(best_head, fenced)
    else:
        raise UnavailableError("no store has a sound copy of the ledger: restore a backup")

    async def adopt(store: StoreAddress) -> None:
        async def hand_over(frames: AsyncIterator[bytes]) -> None:
            async with _after(framed(epoch), frames) as body:
                await caller.ask(store, "adopt", body, bool, STEP_S)

        await send(source, reports[store.name].head, hand_over)

    async def reserve(store: StoreAddress) -> None:
        await caller.ask(store, "reserve", epoch, bool, STEP_S)

    # An unfit store is asked too. Its refusal proves that it has not voted since it was fenced.
    stores = await _those_that_can(caller, stores, reserve)
    savers = [store.name for store in stores]
    if not refusal and (reason := why_not_admitted(members, former, savers, fence.is_decreed)):
        raise UnavailableError(reason)
    stores = await _those_that_can(caller, stores, adopt)
    leader = leader_among({store.name: fenced[store.name] for store in stores}, convener)
    sure = frozenset(() if fence.is_decreed else sure_among(reports))
    start = Start(epoch, leader, sure, unfinished)
    await _from_each(
        caller, stores, (caller.ask(store, "start", start, bool, STEP_S) for store in stores)
    )
    return EpochStarted(epoch, best, heads)


def _epoch_after(fenced: Mapping[str, Fenced], fence: Fence, voters: tuple[str, ...]) -> Epoch:
    reports = [each.report for each in fenced.values()]
    taken = [each.reserved for each in fenced.values()]
    taken += [report.head.epoch for report in reports if report.head]
    in_force = max(each.decree for each in taken)
    if fence.is_decreed:
        # A new decree is the current time, since an absent disk may have a decree that these stores
        # know nothing of. The time is the stores' median, since a decree that one clock had dated a
        # year ahead would outrank all later ones.
        farm_time = int(statistics.median_low(report.unix_s or 0 for report in reports))
        in_force = max(in_force + 1, farm_time)
    number = max(each.number for each in taken) + 1
    return Epoch(in_force, number, fence.token, voters)


async def _those_that_can(
    caller: Caller, stores: Sequence[StoreAddress], step: Callable[[StoreAddress], Awaitable[None]]
) -> list[StoreAddress]:
    """Has each store take a step, and leaves out those whose disks do not let them."""

    async def complaint_of(store: StoreAddress) -> str:
        try:
            await step(store)
        except UnfitError as error:
            return str(error)
        return ""

    complaints = await _from_each(caller, stores, map(complaint_of, stores))
    able = [store for store, complaint in zip(stores, complaints, strict=True) if not complaint]
    if len(able) < caller.members.quorum:
        raise UnavailableError("; ".join(filter(None, complaints)))
    return able


async def _from_each(
    caller: Caller, stores: Sequence[StoreAddress], steps: Iterable[Awaitable[Result]]
) -> list[Result]:
    """Waits for each store to finish one step, and fails if one stops working on it."""
    tasks = [asyncio.ensure_future(step) for step in steps]
    silences: collections.Counter[str] = collections.Counter()
    try:
        while (await asyncio.wait(tasks, timeout=1))[1]:
            reports = await caller.reports(stores)
            for store, task in zip(stores, tasks, strict=True):
                # A store that has rebooted answers again, but has forgotten the step. It is then no
                # longer fenced.
                is_at_it = store.name in reports and reports[store.name].is_fenced
                is_silent = not is_at_it and not task.done()
                silences[store.name] = silences[store.name] + 1 if is_silent else 0
                if silences[store.name] >= SILENT_REPORTS:
                    raise UnavailableError(f"{store.name} has stopped answering")
        return [task.result() for task in tasks]
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


@contextlib.asynccontextmanager
async def _after(first: bytes, rest: AsyncIterator[bytes]) -> AsyncIterator[AsyncIterator[bytes]]:
    """Gives `first` and then `rest` as the body of a request, and stops its reader at the end.

    aiohttp reads a body in a task that outlives a failed call, and `rest` cannot be closed while
    that task reads it.
    """
    readers = set()

    async def frames() -> AsyncIterator[bytes]:
        readers.add(asyncio.current_task())
        yield first
        async for frame in rest:
            yield frame

    try:
        yield frames()
    finally:
        for reader in filter(None, readers - {asyncio.current_task()}):
            await stop(reader)

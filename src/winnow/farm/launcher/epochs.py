"""How the stores restart the replicated log when no majority is running that they could rejoin.

Each such cold start begins a new *epoch*. An acknowledged write is on three disks, of which two may
since have gone bad. Only by hearing all five can anyone be sure to hear the third. Say that the
power comes back, and the copies are:

    store1  epoch 4, version 900      store4  epoch 4, version 610  (it had been down)
    store2  epoch 4, version 650      store5  epoch 4, version 610  (so had this)
            (a restored old disk)     store3  empty

Four of them could elect a leader, and lose 250 writes. So nobody votes yet:

1. Fence. Each store stops its NATS server if it has one, checks its copy, and says where it is.
   That is final: the old epoch can confirm nothing more.
2. Reserve. Each notes that epoch 5 is taken. If this try fails, the next one gets 6 and ranks no
   lower, so a disk that is left over from this one can never outrank the epoch that did run.
3. Adopt. Each takes the most advanced copy, store1's, and saves it as that of epoch 5; but only if
   store1 still has what it had when it was fenced.
4. Start. Once all have, they start a new NATS cluster, which no server of epoch 4 can join.

The first store does this by itself. An operator's order or a restore does the same with as few as
three stores, and raises the epoch's *decree*, the number by which epochs are ranked first, so that
no disk that was absent can ever outrank it.

A store whose disk is full or fails is fenced and heard like the others, and is then left out of the
steps that it cannot take, so long as three remain.

Three stores that are still running need not wait for all five, since none of them can have an old
disk, and one of any three has each acknowledged write. So if their NATS cluster gets nothing done,
they take the same steps among themselves.
"""

import asyncio
import collections
import contextlib
import itertools
import math
import secrets
import statistics
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import TypeVar

from msgspec import Struct

from winnow.farm.config import QUORUM, REPLICAS, Access, StoreAddress
from winnow.farm.launcher.copy import Copy, Snapshots, only_at, send
from winnow.farm.store.calls import OTHER_RELEASE, Caller, Epoch, Head, Report, UnfitError, framed
from winnow.farm.store.interface import UnavailableError
from winnow.farm.tasks import stop

# A step has no time limit, since it may have to copy the whole ledger. A store that has stopped
# working on its step is given up after a few reports that say so, and one that is stuck in it is
# killed by its watchdog.
STEP_S = math.inf
SILENT_REPORTS = 4

Result = TypeVar("Result")


class Fence(Struct, frozen=True):
    """Tells a store to stop voting on writes, so that the stores can safely make a new
    cold start.
    """

    token: str
    is_decreed: bool
    # If this is given, only a store that is still running in that epoch may answer.
    running_in: Epoch | None = None
    # A store that was replaced would not have sent this. Earlier releases do not say.
    heeds_addresses: bool = False


class Fenced(Struct, frozen=True):
    """A store's answer when it is told to stop voting: how far its copy of the log has
    finally got.
    """

    head: Head | None
    reserved: Epoch
    # The stores that it can reach. It finds that out only if an operator started the epoch.
    hears: tuple[str, ...] = ()
    unix_s: float = 0.0  # by its own clock
    is_unfit: bool = False  # these two are as in a Report
    is_unread: bool = False


class Start(Struct, frozen=True):
    """Tells a store to start a new NATS cluster for the replicated log, with the stores in
    `founders`.
    """

    epoch: Epoch
    founders: tuple[str, ...]


class EpochStarted(Struct, frozen=True):
    epoch: Epoch
    source: str | None  # the store whose copy was taken; None for a backup
    heads: dict[str, Head | None]  # as they were when they were fenced


def obstacle(voters: Sequence[str], heads: Mapping[str, Head | None]) -> str | None:
    """Why the stores may not restart the replicated log without an operator, or None if they may.

    They may not while a store is absent or too many disks are bad, since the latest writes could
    then be lost. `heads` says how far the log has got on each store that answers.
    """
    if absent := [name for name in voters if name not in heads]:
        return (
            f"no quorum is running, so all {REPLICAS} stores are needed to tell which has the last"
            f" writes: waiting for {', '.join(absent)}"
        )
    bad = [name for name, head in heads.items() if head in (None, Head())]
    is_new_farm = all(head is not None and not head.version for head in heads.values())
    if len(bad) > REPLICAS - QUORUM and not is_new_farm:
        return (
            f"the disks of {', '.join(bad)} are empty or damaged, and they may have been the only"
            " ones with the last writes: waiting for an operator"
        )
    return None


def obstacle_among(voters: Sequence[str], answers: Mapping[str, Report | Fenced]) -> str | None:
    """Like `obstacle`, but it also takes account of stores that cannot use their disks."""
    heads = {name: each.head for name, each in answers.items() if not each.is_unread}
    if reason := obstacle(voters, heads):
        return reason
    fit = {name: head for name, head in heads.items() if not answers[name].is_unfit}
    unfit, best = ", ".join(name for name in heads if name not in fit), most_advanced(heads)
    if len(fit) < QUORUM:
        return f"{QUORUM} stores must be able to write: waiting for {unfit}"
    if best is not None and heads[best] not in fit.values():
        return f"only a store that cannot write has the last writes: waiting for {best}"
    return None


def stalled_majority(reports: Mapping[str, Report]) -> list[str]:
    """The stores that may start an epoch among themselves, if they go on committing nothing.

    There are three or more, or none. They are in touch, and have the same copy.
    """
    running = {name: each.head for name, each in reports.items() if each.in_touch}
    is_majority = len(running) >= QUORUM and len(set(running.values())) == 1
    return list(running) if is_majority else []


def most_advanced(heads: Mapping[str, Head | None]) -> str | None:
    """Names the store that has the most up-to-date copy of the replicated log.

    That is the copy from the latest cold start (epoch), with the highest version. If several such
    copies differ in content, it picks the content that most stores have.
    """
    held = {name: head for name, head in heads.items() if head is not None}
    holders = collections.Counter(held.values())

    def rank(name: str) -> tuple[Epoch, int, int]:
        return held[name].epoch, held[name].version, holders[held[name]]

    return max(held, key=rank, default=None)


def founders_among(fenced: Mapping[str, Fenced]) -> tuple[str, ...]:
    """The largest group of these stores that can all reach each other, to start a new NATS cluster.

    An operator may reach both sides of a partition, and a new cluster elects no leader until all
    the stores that start it have met.
    """
    for size in range(len(fenced), QUORUM - 1, -1):
        for group in itertools.combinations(fenced, size):
            if all(set(group) <= set(fenced[name].hears) for name in group):
                return group
    return tuple(fenced)


def has_voting_quorum(reports: Mapping[str, Report]) -> bool:
    """Whether three stores, a majority, are serving the replicated log since its latest cold start.

    A store that is still catching up does not count, since it may need the others to finish.
    """
    epochs = {name: report.head.epoch for name, report in reports.items() if report.head}
    latest = max(epochs.values(), default=None)
    voting = [
        name for name in epochs if epochs[name] == latest and reports[name].state == "serving"
    ]
    return len(voting) >= QUORUM


def require_this_release(reports: Mapping[str, Report]) -> None:
    if others := [name for name, report in reports.items() if report.detail == OTHER_RELEASE]:
        raise UnavailableError(f"{others[0]} will not do: {OTHER_RELEASE}")


async def decree(access: Access, backup: Copy | None = None) -> EpochStarted:
    """Restarts the replicated log on an operator's order, with whichever stores answer.

    It starts from `backup` if that is given, and otherwise from the most up-to-date copy that those
    stores have.
    """
    async with contextlib.aclosing(Caller(access)) as caller:
        reports = await caller.reports(access.voters)
        require_this_release(reports)
        fit = [name for name, report in reports.items() if not report.is_unfit]
        # It would refuse its fence, by which time the others had stopped. And to leave it out would
        # drop its last writes, should it be the rightful machine after all.
        if name := next((name for name in fit if reports[name].stays_out), None):
            raise UnavailableError(
                f"{name} takes no part, since {reports[name].detail}: give every store the same"
                f" list of stores as this command has, or stop {name} to go on without it"
            )
        present = [store for store in access.voters if store.name in fit]
        return await start_epoch(caller, present, is_decreed=True, backup=backup)


async def start_epoch(
    caller: Caller,
    stores: Sequence[StoreAddress],
    is_decreed: bool,
    backup: Copy | None = None,
    running_in: Epoch | None = None,
) -> EpochStarted:
    """Makes a cold start of the replicated log on these stores.

    It stops them voting, reserves a number for the new start (the epoch), gives each the most
    up-to-date copy or else `backup`, and starts a new NATS cluster. It raises a StoreError if any
    step fails, and it is always safe to try again. With `running_in`, all these stores must still
    be running in that epoch, and the absent ones are not waited for.
    """
    if len(stores) < QUORUM:
        raise UnavailableError(
            f"only {len(stores)} stores answer and can write, and an epoch needs {QUORUM}: start"
            " others, with empty disks if need be"
        )
    names, token = tuple(store.name for store in stores), secrets.token_hex(4)

    fence = Fence(token, is_decreed, running_in, heeds_addresses=True)
    fencing = (caller.ask(store, "fence", fence, Fenced, STEP_S) for store in stores)
    fenced = dict(zip(names, await _from_each(caller, stores, fencing), strict=True))
    voters = [store.name for store in caller.access.voters]
    if not is_decreed and running_in is None and (reason := obstacle_among(voters, fenced)):
        raise UnavailableError(reason)

    heads = {name: each.head for name, each in fenced.items() if not each.is_unfit}
    taken = [each.reserved for each in fenced.values()]
    taken += [each.head.epoch for each in fenced.values() if each.head]
    latest = max(each.decree for each in taken)
    # A new decree is the current time, since an absent disk may have a decree that these stores
    # know nothing of. The time is the stores' median, since a decree that one clock had dated a
    # year ahead would outrank all later ones.
    farm_time = int(statistics.median_low(each.unix_s for each in fenced.values()))
    in_force = max(latest + 1, farm_time) if is_decreed else latest
    epoch = Epoch(in_force, max(each.number for each in taken) + 1, token)
    best = None if backup else most_advanced(heads)
    source: Snapshots
    if backup is not None:
        source = backup.snapshot
    elif best is not None and (best_head := heads[best]) is not None:
        source = only_at(best_head, partial(caller.snapshot, stores[names.index(best)]))
    else:
        raise UnavailableError("no store has a sound copy of the ledger: restore a backup")

    async def adopt(store: StoreAddress) -> None:
        async def hand_over(frames: AsyncIterator[bytes]) -> None:
            async with _after(framed(epoch), frames) as body:
                await caller.ask(store, "adopt", body, bool, STEP_S)

        await send(source, fenced[store.name].head, hand_over)

    async def reserve(store: StoreAddress) -> None:
        await caller.ask(store, "reserve", epoch, bool, STEP_S)

    # An unfit store is asked too. Its refusal proves that it has not voted since it was fenced.
    stores = await _those_that_can(caller, stores, reserve)
    stores = await _those_that_can(caller, stores, adopt)
    # Only the founders are started now. The other stores return to the epoch once they can reach
    # it, like any store that was away.
    ready = {store.name: fenced[store.name] for store in stores}
    start = Start(epoch, founders_among(ready) if is_decreed else tuple(ready))
    stores = [store for store in stores if store.name in start.founders]
    await _from_each(
        caller, stores, (caller.ask(store, "start", start, bool, STEP_S) for store in stores)
    )
    return EpochStarted(epoch, best, heads)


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
    if len(able) < QUORUM:
        raise UnavailableError("; ".join(filter(None, complaints)))
    return able


async def _from_each(
    caller: Caller, stores: Sequence[StoreAddress], steps: Iterable[Awaitable[Result]]
) -> list[Result]:
    """Waits for each store to finish one step of a cold start, and fails if one stops working on
    it.
    """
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

"""Counts a blob's copies on behalf of a caller that may take a replaced machine for a store.

Say that store1 has moved from host a to host b, and a comes back with a coordinator, the old
configuration, and a release that does not know to stay out. That coordinator saves a trace on a,
store2 and store3. Nobody will ever look for it on a, so the farm would have only two copies.

So each upload says at which addresses its caller lists the stores. If those are not the ones that
this store lists, or the caller's release is too old to say, this store answers only once two of the
others that it lists have the blob too. To the coordinator on a, store2 and store3 then look slow.
It sends the trace to store4 as well, as callers of every release do, and then all three answer.
"""

import asyncio
import contextlib
from collections.abc import Sequence
from pathlib import Path

from winnow.farm.blobs.folder import WasDeletedError
from winnow.farm.blobs.remote import CallFailedError, RemoteStore, address_hashes, by_preference
from winnow.farm.blobs.sealed import Key
from winnow.farm.config import COPIES, AnyConfig, StoreAddress, load_config
from winnow.farm.machines.shares import Slots
from winnow.farm.store.interface import UnavailableError
from winnow.trace.errors import BadInputError

# These are not the slots for saving, or two busy stores could each wait for one of the other's.
COUNTS_AT_ONCE = 64
# The larger a blob, the later its caller asks a further store, and the longer that upload takes. So
# the wait for the other copies also gets the time that the blob would take at this rate.
WAIT_S = 12.0
WAIT_BYTES_PER_S = 5e6
# A store that lacks the blob is asked again after a pause, which doubles up to the second figure.
# Those that come late in the blob's order seldom get it, so they begin with the longest pause.
FIRST_PAUSE_S = 0.02
LONGEST_PAUSE_S = 0.4


class CopyCounter:
    """Holds back one store's answer to an upload, if its caller cannot be relied on to count."""

    def __init__(
        self, others: Sequence[RemoteStore], listed: Sequence[StoreAddress], config_path: Path
    ) -> None:
        self._others = {store.name: store for store in others}
        self._listed = listed
        self._config_path = config_path
        self._slots = Slots(COUNTS_AT_ONCE)

    async def make_sure_of(
        self, key: Key, size_bytes: int, callers_hashes: list[str], machine: str | None
    ) -> None:
        """Returns once this store may acknowledge the copy that it has just saved."""
        if callers_hashes and await self._are_right(callers_hashes):
            return
        wait_s = WAIT_S + size_bytes / WAIT_BYTES_PER_S
        try:
            async with asyncio.timeout(wait_s), self._slots.taken_by(machine):
                if not await self._wait_for_copies(key):
                    raise WasDeletedError(f"{key} was deleted")
        except TimeoutError:
            raise UnavailableError(
                "too few of the stores that it lists have got a copy, and the caller has an earlier"
                " release or other addresses for them"
            ) from None

    async def _are_right(self, hashes: list[str]) -> bool:
        """The caller may already have a configuration with which this store is yet to restart."""
        if _agree(hashes, self._listed):
            return True
        with contextlib.suppress(BadInputError, ValueError):  # someone may be editing it
            config = await asyncio.to_thread(load_config, self._config_path, AnyConfig)
            return _agree(hashes, config.access.stores)
        return False

    async def _wait_for_copies(self, key: Key) -> bool:
        """Returns False if another store has a tombstone for it, so that they may never come."""
        async with asyncio.TaskGroup() as tasks:
            waits = []
            for rank, name in enumerate(by_preference(self._others, key.blob_id)):
                pause_s = FIRST_PAUSE_S if rank < COPIES - 1 else LONGEST_PAUSE_S
                waits.append(tasks.create_task(_wait_for_a_copy(self._others[name], key, pause_s)))
            arrivals = asyncio.as_completed(waits)
            are_there = True
            for _ in range(COPIES - 1):
                are_there = are_there and await next(arrivals)
            for wait in waits:
                wait.cancel()
        return are_there


async def _wait_for_a_copy(store: RemoteStore, key: Key, pause_s: float) -> bool:
    may_have_a_tombstone = True
    while True:
        await asyncio.sleep(pause_s)
        with contextlib.suppress(CallFailedError):
            await store.confirm(key)
            return True
        if may_have_a_tombstone and pause_s == LONGEST_PAUSE_S:
            with contextlib.suppress(CallFailedError):
                if await store.deletions([key]):
                    return False
                may_have_a_tombstone = False
        pause_s = min(2 * pause_s, LONGEST_PAUSE_S)


def _agree(hashes: list[str], listed: Sequence[StoreAddress]) -> bool:
    """Stores are added at the end of the list, so either list may be the longer one."""
    return all(theirs == ours for theirs, ours in zip(hashes, address_hashes(listed), strict=False))

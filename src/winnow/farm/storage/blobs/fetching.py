"""Fetches the copies that a store lacks, from whichever of their holders gives them first."""

import asyncio
import contextlib
import random
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence

from winnow.farm.config import COPIES
from winnow.farm.storage.access.interface import StoreError
from winnow.farm.storage.blobs.client import StoredBlobs
from winnow.farm.storage.blobs.folder import BlobFolder, WasDeletedError
from winnow.farm.storage.blobs.hedging import TooFewAnswersError, first_answers
from winnow.farm.storage.blobs.remote import PATIENCE_S, RemoteStore
from winnow.farm.storage.blobs.sealed import Key

# Few, since each takes one of the threads that also save users' traces.
FETCHES_AT_ONCE = 4
# Most blobs are small, and the time to fetch one alone goes on waiting: for the other store, for
# threads and for the disk. So they are fetched this many at a time, with one wait for all of them.
BATCH_SIZE = 64

Batch = tuple[list[RemoteStore], list[Key]]  # some files, after the stores that hold all of them


class Fetcher:
    def __init__(self, folder: BlobFolder, stores: Mapping[str, RemoteStore]) -> None:
        self._folder = folder
        self._stores = stores
        self._slots = asyncio.Semaphore(FETCHES_AT_ONCE)
        self._under_way: dict[Key, tuple[float, Sequence[RemoteStore]]] = {}

    def awaited_since(self, time_s: float) -> set[str]:
        """The holders of the files whose fetches began before then, and have not ended."""
        late = (holders for began_s, holders in self._under_way.values() if began_s < time_s)
        return {store.name for holders in late for store in holders}

    async def fetch(self, lacking: Mapping[Key, list[str]], until_s: float) -> set[Key]:
        """Fetches each file from the stores that are listed with it, and gives those that it got.

        No fetch begins after `until_s` on the monotonic clock. The files that only a slow store has
        come last, so they can delay neither the others nor the next comparison.
        """
        batches = self._batches(lacking)
        batches.sort(key=lambda batch: all(store.is_distrusted for store in batch[0]))
        waiting, fetched = iter(batches), set[Key]()

        async def work() -> None:
            for holders, keys in waiting:
                fetched.update(await self._fetch_small(holders, keys, until_s))
                rest = (self._fetch_one(holders, key, until_s) for key in {*keys} - fetched)
                fetched.update(*await asyncio.gather(*rest))
                if time.monotonic() > until_s:
                    return

        await asyncio.gather(*(work() for _ in range(FETCHES_AT_ONCE)))
        return fetched

    def _batches(self, lacking: Mapping[Key, list[str]]) -> list[Batch]:
        by_holders = defaultdict(list)
        for key in sorted(lacking):
            by_holders[frozenset(lacking[key])].append(key)
        # Each batch asks its holders in a random order, which spreads the load.
        return [
            (
                random.sample([self._stores[name] for name in holders], len(holders)),
                keys[start : start + BATCH_SIZE],
            )
            for holders, keys in by_holders.items()
            for start in range(0, len(keys), BATCH_SIZE)
        ]

    async def _fetch_small(
        self, holders: Sequence[RemoteStore], keys: list[Key], until_s: float
    ) -> set[Key]:
        async with self._slots:
            with contextlib.suppress(TooFewAnswersError, OSError):
                if time.monotonic() <= until_s:
                    copies, *_ = await first_answers(
                        holders, lambda store: store.read_small(keys), 1, PATIENCE_S
                    )
                    return await asyncio.to_thread(self._folder.save_small, copies)
        return set()

    async def _fetch_one(
        self, holders: Sequence[RemoteStore], key: Key, until_s: float
    ) -> set[Key]:
        async with self._slots:
            with contextlib.suppress(StoreError, WasDeletedError, OSError):
                if time.monotonic() <= until_s:
                    sealed = StoredBlobs(holders, COPIES).stream_sealed(
                        key.blob_id, len(holders) - 1
                    )
                    self._under_way[key] = time.monotonic(), holders
                    try:
                        await self._folder.save(key, sealed)
                    finally:
                        del self._under_way[key]
                    return {key}
        return set()

"""Removes one store's copies of deleted blobs, and its spare copies of others.

This only frees room, and needs the word of particular stores, which may be silent. So it runs
beside the passes that fetch missing copies, and they never wait for it.

A spare copy goes only once three other stores have confirmed theirs. From before it asks them, the
store refuses to confirm its own. So of all the stores that drop a blob, the last to begin was
answered by three that keep it, however many act at once and whatever zones each believes in.
"""

import asyncio
import contextlib
import random
import time
from collections import defaultdict
from collections.abc import Mapping

from winnow.farm.runtime.ticks import next_tick
from winnow.farm.storage.blobs.folder import BlobFolder
from winnow.farm.storage.blobs.placement import RepairPlan
from winnow.farm.storage.blobs.remote import CallFailedError, Deletion, RemoteStore
from winnow.farm.storage.blobs.sealed import Key

# The most tombstones of one prefix that are acted on at once, since they must fit in a request.
DELETIONS_AT_ONCE = 5000
LOOK_EVERY_S = 0.5


class Remover:
    def __init__(self, folder: BlobFolder, stores: Mapping[str, RemoteStore]) -> None:
        # By prefix, the latest plan whose removals have not been begun.
        self.plans: dict[str, RepairPlan] = {}
        self._folder = folder
        self._stores = stores

    async def keep_removing(self) -> None:
        while True:
            await self.remove_planned()
            await next_tick(LOOK_EVERY_S)

    async def remove_planned(self) -> None:
        while self.plans:
            plan = self.plans.pop(next(iter(self.plans)))
            await self._follow_deletions(plan.deleted)
            await self._drop(plan.surplus)

    async def _drop(self, surplus: Mapping[Key, list[str]]) -> None:
        silent: set[str] = set()
        for key, homes in surplus.items():
            if not silent.isdisjoint(homes):
                continue
            try:
                with self._folder.giving_up(key), contextlib.suppress(OSError):
                    # A listing shows that a file is there, but not that it is sound.
                    for name in homes:
                        await self._stores[name].confirm(key)
                    await asyncio.to_thread(self._folder.drop, key)
            except CallFailedError as failure:
                if failure.status is None:
                    silent.add(failure.store)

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

"""Asks the stores for their listings during one pass of repair, and notices those that are slow."""

import asyncio
import logging
import statistics
import time
from collections import defaultdict
from collections.abc import Iterable

from winnow.farm.storage.blobs.remote import PATIENCE_S, CallFailedError, Listing, RemoteStore

logger = logging.getLogger(__name__)


class Lister:
    def __init__(self) -> None:
        self._spent_s: dict[str, float] = defaultdict(float)  # by store, on calls that have ended
        self._began_s: dict[str, float] = {}  # by store, of the call that is under way

    async def ask(self, stores: Iterable[RemoteStore], prefix: str) -> dict[str, Listing]:
        """Gives the listing of each store that can give one."""

        async def ask_one(store: RemoteStore) -> dict[str, Listing]:
            self._began_s[store.name] = time.monotonic()
            try:
                return {store.name: await store.listing(prefix)}
            except CallFailedError as error:
                logger.warning("repair goes on without %s", error)
                return {}
            finally:
                self._spent_s[store.name] += time.monotonic() - self._began_s.pop(store.name)

        answers = await asyncio.gather(*map(ask_one, stores))
        return {name: listing for answer in answers for name, listing in answer.items()}

    def slow_stores(self) -> set[str]:
        """The stores that are being waited for, and have taken far longer than most so far.

        A fixed limit would not do, since every listing takes long on a large farm.
        """
        now_s, spent_s = time.monotonic(), dict(self._spent_s)
        for name, began_s in self._began_s.items():
            spent_s[name] = spent_s.get(name, 0.0) + now_s - began_s
        limit_s = PATIENCE_S + 2 * statistics.median_low(spent_s.values() or [0.0])
        return {name for name in self._began_s if spent_s[name] > limit_s}

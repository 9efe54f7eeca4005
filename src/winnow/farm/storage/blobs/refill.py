"""Knows whether a blob's only copies may be on replaced machines that are not running.

A store that starts with an empty disk is *refilling* until every blob that it may have held has
three copies again. While two stores at most are refilling, the others have each blob, and nobody
waits for an old machine, which is usually gone. With three, a blob may be on none of the stores:

    store1   refilling, in place of a machine that is stopped
    store2   refilling, in place of a machine that is stopped
    store3   refilling, after the loss of its disk

No comparison can show that. So all three go on refilling, and do not say of any blob that they have
no copy, until an old machine has handed over its blobs, or both are declared erased.
A new farm does not wait for a machine that was replaced before its first start.
"""

import asyncio
import contextlib
from collections.abc import Callable
from pathlib import Path

from winnow.farm.config import COPIES
from winnow.farm.runtime.service import write_private
from winnow.farm.storage.access.members import Members
from winnow.farm.storage.blobs.remote import CallFailedError, KnownStores, RemoteStore, Stock

LOOK_EVERY_S = 0.25


class Refill:
    def __init__(self, root: Path, members: Members) -> None:
        """`root` is the store's blobs/. A file there keeps the state over a restart."""
        self._marker = root / "refilling"
        names = set[str]()
        with contextlib.suppress(OSError):
            names = {path.name for path in root.iterdir()} - {"lost+found"}
        self.is_under_way = not names or self._marker.name in names
        self.awaited: tuple[str, ...] = ()  # the stores for whose old machines it waits
        self._may_be_one_of_three = True
        # The identities of the replacements that were members when this store began.
        self.began_with = tuple(it.issued_identity for it in members.stores if it.is_a_replacement)
        if names:
            self.began_with = ()
            with contextlib.suppress(OSError):
                self.began_with = tuple(self._marker.read_text(errors="replace").split())
        else:
            with contextlib.suppress(OSError):  # such a disk takes no copy either, and stays empty
                root.mkdir(parents=True, exist_ok=True)
                write_private(self._marker, " ".join(self.began_with).encode())

    def may_miss_blobs(self, members: Members) -> bool:
        has_old_machines = any(map(members.has_an_old_machine, members.stores))
        return self.is_under_way and self._may_be_one_of_three and has_old_machines

    def end(self) -> None:
        self.is_under_way = False
        with contextlib.suppress(OSError):
            self._marker.unlink()

    async def run(
        self,
        name: str,
        stores: KnownStores,
        members: Callable[[], Members],
        is_checked: Callable[[], bool],
    ) -> None:
        """Ends the refill when it may. `is_checked` is as in `Repairer`."""
        while self.is_under_way:
            if any(map(members().has_an_old_machine, stores.members.stores)):
                await self._ask_the_others(name, stores)
            if is_checked() and not self.may_miss_blobs(stores.members):
                self.end()
            await asyncio.sleep(LOOK_EVERY_S)
        self.awaited = ()
        await asyncio.Event().wait()

    async def _ask_the_others(self, name: str, stores: KnownStores) -> None:
        stocks: dict[str, Stock] = {}

        async def ask(store: RemoteStore) -> None:
            with contextlib.suppress(CallFailedError):
                stocks[store.name] = await store.stock()

        await asyncio.gather(*map(ask, stores))
        members = stores.members
        replaced = {store.name for store in members.stores if members.has_an_old_machine(store)}
        empty = {store for store in stocks if stocks[store].is_refilling}
        silent = {store.name for store in members.stores} - stocks.keys()
        self.awaited = tuple(sorted(empty & replaced)) if len(empty) >= COPIES else ()
        doubtful = empty | silent
        self._may_be_one_of_three = len(doubtful) >= COPIES and bool(doubtful & replaced)
        # The other stores of a new farm wait for the replaced ones, so each of those sees this.
        own = members.named(name).issued_identity
        as_new = {it for it in empty if own in stocks[it].began_with}
        if name in replaced and {store.name for store in members.voters} - replaced <= as_new:
            self.end()

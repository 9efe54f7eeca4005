"""Group commit: work that arrives while the disk is busy is done together, in one turn of a thread.

Nothing waits for a group to fill. An item that finds a thread free is a group by itself.
"""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial
from typing import Generic, TypeVar

# A group syncs its files in turn, so a disk that is slow to answer needs several to keep it busy.
GROUPS_AT_ONCE = 4
ITEMS_IN_A_GROUP = 32

Item = TypeVar("Item")


class GroupCommit(Generic[Item]):
    def __init__(self, work: Callable[[Sequence[Item]], None]) -> None:
        """`work` blocks. If it raises, every item of its group fails with that error."""
        self._work = work
        self._waiting: dict[asyncio.Future[None], Item] = {}
        self._running = 0

    async def do(self, item: Item) -> None:
        done: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiting[done] = item
        try:
            self._start_a_group()
            await done
        finally:
            self._waiting.pop(done, None)

    def _start_a_group(self) -> None:
        if self._waiting and self._running < GROUPS_AT_ONCE:
            waiters = [*self._waiting][:ITEMS_IN_A_GROUP]
            items = [self._waiting.pop(waiter) for waiter in waiters]
            working = asyncio.get_running_loop().run_in_executor(None, self._work, items)
            working.add_done_callback(partial(self._finish, waiters))
            self._running += 1

    def _finish(self, waiters: list[asyncio.Future[None]], working: asyncio.Future[None]) -> None:
        self._running -= 1
        error = working.exception()
        for waiter in (each for each in waiters if not each.cancelled()):
            if error is None:
                waiter.set_result(None)
            else:
                waiter.set_exception(error)
        self._start_a_group()

"""Lends the cores of a machine's idle workers to the replays that its other workers run.

`winnow worker --each-core` pins each worker to a core, so that no replay can starve another. But a
controller's replicas start much sooner on three cores than on one, and near the end of a night most
cores have nothing to do. So each idle core is lent to just one busy worker, and goes back within a
quarter of a second when its own worker gets a task.
"""

import asyncio
import math
import os
import time
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from winnow.farm.runtime.tasks import start_watched
from winnow.testbed.system.reaper import descendants

LOOK_EVERY_S = 0.25
# A core is lent only after this long without a task, since on a busy farm the next one comes at
# once.
IDLE_AFTER_S = 1.0


def share_of(core: int, is_busy: Mapping[int, bool]) -> set[int]:
    """The cores on which a busy core's replay may run: its own, and its part of the idle ones."""
    busy = sorted({core, *(each for each in is_busy if is_busy[each])})
    idle = sorted(set(is_busy) - set(busy))
    return {core, *idle[busy.index(core) :: len(busy)]}


class Cores:
    """Knows which of an agent's cores are busy.

    A task's `own` cores are its worker's and then its helpers'. An unpinned worker has none.
    """

    def __init__(self, by_worker: Mapping[str, int]) -> None:
        self._by_worker = by_worker
        self._busy_until_s = dict.fromkeys(by_worker.values(), -math.inf)

    def of(self, *workers: str) -> list[int]:
        return [self._by_worker[each] for each in workers if each in self._by_worker]

    @contextmanager
    def busy(self, own: Sequence[int]) -> Iterator[None]:
        self._busy_until_s |= dict.fromkeys(own, math.inf)
        try:
            yield
        finally:
            self._busy_until_s |= dict.fromkeys(own, time.monotonic() + IDLE_AFTER_S)

    @contextmanager
    def lent_to(self, own: Sequence[int], pid: int | None) -> Iterator[None]:
        """Lets this process and its descendants run on idle cores too, until the block ends."""
        if pid is None or not own:
            yield
            return
        lending = start_watched(self._keep_lending(own, pid))
        try:
            yield
        finally:
            lending.cancel()
            pin(pid, own)

    async def _keep_lending(self, own: Sequence[int], pid: int) -> None:
        given = before = set(own)
        while True:
            now_s = time.monotonic()
            is_busy = {core: now_s < until_s for core, until_s in self._busy_until_s.items()}
            share = share_of(own[0], is_busy).union(own)
            # The cores are set twice after each change, since the first time may miss a thread that
            # is just starting.
            if not share == given == before:
                pin(pid, share)
            given, before = share, given
            await asyncio.sleep(LOOK_EVERY_S)


def pin(pid: int, cores: Collection[int]) -> None:
    for process in (pid, *descendants(pid)):
        with suppress(OSError):  # it has ended
            for thread in Path(f"/proc/{process}/task").iterdir():
                with suppress(OSError):
                    os.sched_setaffinity(int(thread.name), cores)

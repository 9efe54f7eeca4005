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
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

from winnow.farm.tasks import start_watched
from winnow.testbed.processes.reaper import descendants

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
    """Knows which cores of an agent's workers are busy. An unpinned worker's `core` is None."""

    def __init__(self, cores: Iterable[int]) -> None:
        self._busy_until_s = dict.fromkeys(cores, -math.inf)

    def own_among(self, cores: Iterable[int]) -> int | None:
        return next((core for core in cores if core in self._busy_until_s), None)

    @contextmanager
    def busy(self, core: int | None) -> Iterator[None]:
        if core is None:
            yield
            return
        self._busy_until_s[core] = math.inf
        try:
            yield
        finally:
            self._busy_until_s[core] = time.monotonic() + IDLE_AFTER_S

    @contextmanager
    def lent_to(self, core: int | None, pid: int | None) -> Iterator[None]:
        """Lets this process and its descendants run on idle cores too, until the block ends."""
        if pid is None or core is None:
            yield
            return
        lending = start_watched(self._keep_lending(core, pid))
        try:
            yield
        finally:
            lending.cancel()
            pin(pid, {core})

    async def _keep_lending(self, core: int, pid: int) -> None:
        given = before = {core}
        while True:
            now_s = time.monotonic()
            share = share_of(core, {it: now_s < at_s for it, at_s in self._busy_until_s.items()})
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

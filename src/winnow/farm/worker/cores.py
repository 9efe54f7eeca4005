"""Lends the cores of a machine's idle workers to the replays that its other workers run.

`winnow worker --each-core` pins each worker to a core, so that no replay can starve another. But a
controller's replicas start much sooner on three cores than on one, and near the end of a night most
cores have nothing to do. So the workers share a folder, with a file for each core that says whether
it is busy. Each idle core is lent to just one busy worker, and goes back within a quarter of a
second when its own worker gets a task.
"""

import asyncio
import os
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

from winnow.farm.tasks import start_watched
from winnow.testbed.processes.reaper import descendants

# The name of the shared folder, which lies beside the workers' own folders.
CORES_FOLDER = "cores"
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
    """Tells the machine's other workers whether this one is busy, and borrows their idle cores.

    It does nothing in a worker that was not started with `--each-core`.
    """

    def __init__(self, workers_folder: Path) -> None:
        self._folder = workers_folder.parent / CORES_FOLDER
        self._core, *others = os.sched_getaffinity(0)
        self._takes_part = not others and self._folder.is_dir()
        self._going_idle: asyncio.TimerHandle | None = None
        self._say("idle")

    @contextmanager
    def busy(self) -> Iterator[None]:
        if self._going_idle:
            self._going_idle.cancel()
        self._say("busy")
        try:
            yield
        finally:
            loop = asyncio.get_running_loop()
            self._going_idle = loop.call_later(IDLE_AFTER_S, self._say, "idle")

    @contextmanager
    def lent_to(self, pid: int | None) -> Iterator[None]:
        """Lets this process and its descendants run on idle cores too, until the block ends."""
        if pid is None or not self._takes_part:
            yield
            return
        lending = start_watched(self._keep_lending(pid))
        try:
            yield
        finally:
            lending.cancel()
            _pin(pid, {self._core})

    async def _keep_lending(self, pid: int) -> None:
        given = before = {self._core}
        while True:
            share = share_of(self._core, self._states())
            # The cores are set twice after each change, since the first time may miss a thread that
            # is just starting.
            if not share == given == before:
                _pin(pid, share)
            given, before = share, given
            await asyncio.sleep(LOOK_EVERY_S)

    def _states(self) -> dict[int, bool]:
        with suppress(OSError):
            return {int(each.name): each.read_text() != "idle" for each in self._folder.iterdir()}
        return {}

    def _say(self, state: str) -> None:
        if self._takes_part:
            with suppress(OSError):
                (self._folder / str(self._core)).write_text(state)


def _pin(pid: int, cores: set[int]) -> None:
    for process in (pid, *descendants(pid)):
        with suppress(OSError):  # it has ended
            for thread in Path(f"/proc/{process}/task").iterdir():
                with suppress(OSError):
                    os.sched_setaffinity(int(thread.name), cores)

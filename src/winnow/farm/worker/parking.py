"""Keeps the sandboxed children that a machine's workers have left, until their jobs come back.

A new child costs a third of a second of CPU, and must then load its job's trace. So a worker that
turns to another job *parks* its child, and any worker of the machine that next serves the first job
takes that child over. A child still never serves two jobs.
"""

import asyncio
import time
from dataclasses import dataclass

from winnow.farm.runtime.tasks import start_watched
from winnow.farm.worker.child_handle import ChildHandle
from winnow.testbed.system.idleness import used_cpu_s
from winnow.testbed.system.reaper import descendants
from winnow.trace.targets.target import Target

PARKED_FOR_EACH_WORKER = 2
PARKED_FOR_S = 30.0
LOOK_EVERY_S = 0.5
# A job may have left something running in its child, which must not slow the replays of others.
MOST_CPU_S = 0.1

Subject = tuple[str, str | None]  # a trace, and the build that replaces its own


@dataclass(eq=False)
class JobChild:
    handle: ChildHandle
    job: str
    subject: Subject | None = None  # that it may have loaded
    loaded: Target | None = None  # the build of the trace that it has loaded

    def serves(self, job: str, subject: Subject | None) -> bool:
        """After a restore, a job can have the id of one that was dropped, and another `subject`."""
        is_same = self.job == job and len({self.subject, subject} - {None}) < 2
        return is_same and self.handle.is_usable

    def cpu_s(self) -> float:
        pid = self.handle.pid
        return used_cpu_s([pid, *descendants(pid)] if pid else [])


class Parking:
    def __init__(self, workers: int) -> None:
        self._room = PARKED_FOR_EACH_WORKER * workers
        self._parked: dict[JobChild, asyncio.Event] = {}  # the oldest first. Set it to evict one
        self._keepers: set[asyncio.Task[None]] = set()

    def park(self, child: JobChild) -> None:
        self._parked[child] = asyncio.Event()
        keeper = start_watched(self._keep(child, self._parked[child]))
        self._keepers.add(keeper)
        keeper.add_done_callback(self._keepers.remove)
        for is_over in list(self._parked.values())[: -self._room]:
            is_over.set()

    def take(self, job: str, subject: Subject | None) -> JobChild | None:
        for child, is_over in reversed(self._parked.items()):
            if not is_over.is_set() and child.serves(job, subject):
                self._parked.pop(child).set()
                return child
        return None

    async def close(self) -> None:
        for is_over in self._parked.values():
            is_over.set()
        await asyncio.gather(*self._keepers)

    async def _keep(self, child: JobChild, is_over: asyncio.Event) -> None:
        """Kills a parked child once it is old, busy or evicted, unless it has been taken."""
        until_s, most_cpu_s = time.monotonic() + PARKED_FOR_S, child.cpu_s() + MOST_CPU_S
        while not is_over.is_set():
            try:
                async with asyncio.timeout(LOOK_EVERY_S):
                    await is_over.wait()
            except TimeoutError:
                if time.monotonic() > until_s or child.cpu_s() > most_cpu_s:
                    is_over.set()
        if self._parked.get(child) is is_over:
            del self._parked[child]
            await child.handle.close()

"""Measures how many cores are idle, and so how many replays this machine has room for.

How much CPU a replay takes is not known beforehand. One that skips idle time may keep two cores
busy, or half of one. One in real time works as its controller starts, and then mostly sleeps. So
the cores are looked at once a second:

    running   idle cores   slots until the next look
       2         1.9         3
       3         0.6         3
       4         0.1         3
"""

import math
import os
import time
from pathlib import Path

from winnow.minimize.scheduler import NEEDED_WIDTH

LOOK_AT_CORES_S = 1.0
# So much of a core stays idle. On a single core, a replay thus never starts amid another's inputs.
_SLACK = 0.15


class CoreMeter:
    """Measures how many of the cores that this process may use are idle."""

    def __init__(self, shortest_s: float = LOOK_AT_CORES_S) -> None:
        self._names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        self.cores = len(self._names)
        self._shortest_s = shortest_s
        self._last = time.monotonic(), self._busy_s()

    def _busy_s(self) -> float:
        rows = (row.split() for row in Path("/proc/stat").read_text().splitlines())
        own = (row for row in rows if row[0] in self._names)
        # The columns are user, nice, system, idle, iowait, irq, softirq and steal.
        ticks = sum(int(row[at]) for row in own for at in (1, 2, 3, 6, 7, 8))
        return ticks / os.sysconf("SC_CLK_TCK")

    def idle_cores(self) -> float | None:
        """Since its last answer. It gives None if that is too short a time to tell."""
        (then_s, busy_then_s), now_s = self._last, time.monotonic()
        if now_s - then_s < self._shortest_s:
            return None
        self._last = now_s, self._busy_s()
        return self.cores - (self._last[1] - busy_then_s) / (now_s - then_s)


def slots_for(idle_cores: float, cores: int, running: int, in_real_time: int) -> int:
    """How many replays may run in all. Each that skips idle time is counted as a core at least.

    A search has little use for many more replays than it asks for on a small machine.
    """
    most = min(cores, NEEDED_WIDTH - 1) + in_real_time
    return min(running + math.floor(idle_cores - _SLACK), most)

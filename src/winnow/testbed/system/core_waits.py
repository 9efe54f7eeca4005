"""Measures for how long Winnow's loop was kept from its sockets by work, or by a wait for a core.

The loop also waits for the answers of helper programs, such as the timekeeper, so theirs count too.
What is left of a stall is time in which Winnow was stopped, or the machine was.
"""

import threading
import time
from collections.abc import Callable
from pathlib import Path

_READ_EVERY_S = 0.03


class _AwaitedThread:
    def __init__(self, number: int, awaited_s: Callable[[], float]) -> None:
        self._statistics = Path(f"/proc/{number}/task/{number}/schedstat")
        self._awaited_s = awaited_s
        self._totals_s = _read(self._statistics), awaited_s()

    def take(self) -> float:
        """For how long it can have held Winnow up since the last call."""
        busy_s, awaited_s = self._totals_s
        self._totals_s = _read(self._statistics) or busy_s, self._awaited_s()
        return min(self._totals_s[0] - busy_s, self._totals_s[1] - awaited_s)


class CoreWaits:
    def __init__(self) -> None:
        self._threads: list[_AwaitedThread] = []
        self._read_at_s = 0.0
        self.include(threading.get_native_id())

    def include(self, thread: int, awaited_s: Callable[[], float] = time.monotonic) -> None:
        """For a helper that also works unasked, `awaited_s` gives Winnow's total wait for it."""
        self._threads.append(_AwaitedThread(thread, awaited_s))

    def within(self, began_s: float, real_s: float) -> float:
        """How much of the spell from `began_s` until now is explained. Reading that takes time, so
        it is not done soon after a reading, when the spell must be short anyway.
        """
        if real_s - self._read_at_s < _READ_EVERY_S:
            return 0.0
        before_s, self._read_at_s = began_s - self._read_at_s, real_s
        return sum(max(each.take() - before_s, 0.0) for each in self._threads)


def _read(statistics: Path) -> float:
    try:
        return sum(map(int, statistics.read_bytes().split()[:2])) / 1e9
    except OSError:  # not every kernel keeps these statistics
        return 0.0

"""Measures for how long Winnow's loop was kept from its sockets by work, or by a wait for a core.

The loop also waits for the answers of helper programs, such as the timekeeper, so theirs count too.
What is left of a stall is time in which Winnow was stopped, or the machine was.
"""

import threading
from pathlib import Path

_READ_EVERY_S = 0.03


class CoreWaits:
    def __init__(self) -> None:
        self._totals_s: dict[Path, float] = {}
        self._read_at_s = 0.0
        self.include(threading.get_native_id())

    def include(self, thread: int) -> None:
        statistics = Path(f"/proc/{thread}/task/{thread}/schedstat")
        self._totals_s[statistics] = _read(statistics)

    def take(self, real_s: float) -> float:
        """Returns the time that no earlier call has returned. Reading it takes time, so a call that
        soon follows a reading leaves it to a later one.
        """
        if real_s - self._read_at_s < _READ_EVERY_S:
            return 0.0
        before_s, self._read_at_s = self._totals_s, real_s
        self._totals_s = {each: _read(each) or before_s[each] for each in before_s}
        return sum(self._totals_s.values()) - sum(before_s.values())


def _read(statistics: Path) -> float:
    try:
        return sum(map(int, statistics.read_bytes().split()[:2])) / 1e9
    except OSError:  # not every kernel keeps these statistics
        return 0.0

"""Measures for how long Winnow's loop was ready to run, and had to wait for a core."""

import threading
from pathlib import Path

_READ_EVERY_S = 0.03


class CoreWaits:
    def __init__(self) -> None:
        self._statistics = Path(f"/proc/self/task/{threading.get_native_id()}/schedstat")
        self._read_at_s, self._total_s = 0.0, self._read()

    def take(self, real_s: float) -> float:
        """Returns the wait that no earlier call has returned. Reading it takes time, so a call that
        soon follows a reading leaves it to a later one.
        """
        if real_s - self._read_at_s < _READ_EVERY_S:
            return 0.0
        before_s, self._total_s, self._read_at_s = self._total_s, self._read(), real_s
        return self._total_s - before_s

    def _read(self) -> float:
        try:
            return int(self._statistics.read_bytes().split()[1]) / 1e9
        except (OSError, IndexError):  # not every kernel keeps these statistics
            return 0.0

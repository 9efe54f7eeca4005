"""The farm's time: the median of the clocks of the stores that hold the ledger.

Every time that a coordinator writes down or acts on comes from here, and never from its own wall
clock. Say that the stores' clocks read 12:00, 12:00, 12:01, 12:01 and a year later. The farm's time
is then 12:01. The median of three or more always lies between two right readings if only one is
wrong, so no one machine can make a trace old, or end a night's fuzzing early.
"""

import asyncio
import statistics
import time

LEAST_CLOCKS = 3
# Less than this is the drift of a machine without NTP, and not worth telling the operator of.
NOTABLE_ERROR_S = 60.0


class FarmClock:
    def __init__(self) -> None:
        self.is_set = asyncio.Event()  # three stores have told their time
        # What to add to our monotonic clock to get each store's time. A store that falls silent
        # keeps its vote, so that two wrong clocks do not become a majority while two are away.
        self._offsets_s: dict[str, float] = {}

    def hear(self, store: str, unix_s: float, asked_s: float, answered_s: float) -> None:
        """Notes that a store's clock read `unix_s` between our asking and its answer.

        Those two times are by our monotonic clock. The store's offset is moved only as far as this
        reading proves, so a slow answer does not shift it.
        """
        least_s, most_s = unix_s - answered_s, unix_s - asked_s
        self._offsets_s[store] = min(max(self._offsets_s.get(store, least_s), least_s), most_s)
        if len(self._offsets_s) >= LEAST_CLOCKS:
            self.is_set.set()

    def unix_s(self) -> float:
        """The farm's time, which is the median of the stores' clocks.

        Until three stores have told their time, it is this machine's own. Nothing is sent to the
        replicated log until then, so that time is never written down.
        """
        if not self.is_set.is_set():
            return time.time()
        return time.monotonic() + statistics.median_low(self._offsets_s.values())

    def complaint_about(self, store: str) -> str:
        """Says how far off a store's clock is, or gives "" if it is nearly right."""
        if store not in self._offsets_s or not self.is_set.is_set():
            return ""
        error_s = time.monotonic() + self._offsets_s[store] - self.unix_s()
        if abs(error_s) < NOTABLE_ERROR_S:
            return ""
        return f"its clock is {abs(error_s):,.0f} s {'fast' if error_s > 0 else 'slow'}"

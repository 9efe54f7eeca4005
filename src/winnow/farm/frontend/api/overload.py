"""Tells a coordinator that it has itself been too slow to hear the stores.

A store counts as absent once its last answer is two seconds old. If the coordinator's event loop
was held up for much of that time, the answers may be lying unread, and the silence proves nothing.
"""

import asyncio
import collections
import time

from winnow.farm.runtime.ticks import until_next_tick_s

TICK_S = 0.1
# A coordinator is overloaded if its loop has lost this much time, in delays that a user would
# notice, within the window. The window outlasts the wait for the stores and their next reports.
WINDOW_S = 4.0
MOST_LOST_S = 1.0
LEAST_DELAY_S = 0.1


class OverloadWatch:
    def __init__(self) -> None:
        self._due_s = float("inf")
        self._delays: collections.deque[tuple[float, float]] = collections.deque(
            maxlen=round(WINDOW_S / LEAST_DELAY_S)
        )

    async def run(self) -> None:
        while True:
            pause_s = until_next_tick_s(TICK_S)
            self._due_s = time.monotonic() + pause_s
            await asyncio.sleep(pause_s)
            if (now_s := time.monotonic()) - self._due_s > LEAST_DELAY_S:
                self._delays.append((now_s, now_s - self._due_s))

    @property
    def is_overloaded(self) -> bool:
        now_s = time.monotonic()
        lost_s = sum(delay_s for end_s, delay_s in self._delays if now_s - end_s < WINDOW_S)
        return lost_s + max(now_s - self._due_s, 0) > MOST_LOST_S

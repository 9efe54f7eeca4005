"""Spreads one client's concurrent uploads over the farm's coordinators.

A coordinator takes uploads on one core. An upload goes to the client's usual coordinator unless
that has another of them under way. It then goes to the one with the fewest, of those that have just
answered. So a coordinator that is frozen or cut off gets no more uploads after a moment.
"""

import math
import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress

ANSWER_COUNTS_S = 1.0
# An upload that knows of no other coordinator waits this long for those that are being asked.
WAIT_FOR_ANSWERS_S = 0.1


class Spreader:
    def __init__(self, urls: Sequence[str], require_ready: Callable[[str], object]) -> None:
        self._urls = random.sample(urls, len(urls))
        self._require_ready = require_ready
        self._news = threading.Condition()
        self._under_way = Counter[str]()
        self._answered_s = dict.fromkeys(urls, -math.inf)
        self._asked_s = dict.fromkeys(urls, -math.inf)

    @contextmanager
    def upload(self, usual: str) -> Iterator[str]:
        """Gives the coordinator to which the upload in this block should go."""
        with self._news:
            url = self._least_busy(usual) if self._under_way[usual] else usual
            self._under_way[url] += 1
        answered_s = -math.inf
        try:
            yield url
            answered_s = time.monotonic()
        finally:
            with self._news:
                self._under_way[url] -= 1
                self._answered_s[url] = answered_s

    def _least_busy(self, usual: str) -> str:
        def ready() -> list[str]:
            since_s = time.monotonic() - ANSWER_COUNTS_S
            return [url for url in others if self._answered_s[url] > since_s]

        others, now_s = [url for url in self._urls if url != usual], time.monotonic()
        for url in others:
            if now_s - max(self._asked_s[url], self._answered_s[url]) > ANSWER_COUNTS_S:
                self._asked_s[url] = now_s
                threading.Thread(target=self._ask, args=(url,), daemon=True).start()
        asked_s = max((self._asked_s[url] for url in others), default=-math.inf)
        self._news.wait_for(ready, max(asked_s + WAIT_FOR_ANSWERS_S - now_s, 0))
        return min([usual, *ready()], key=self._under_way.__getitem__)

    def _ask(self, url: str) -> None:
        with suppress(Exception):  # whatever is wrong with it, it gets no upload
            self._require_ready(url)
            with self._news:
                self._answered_s[url] = time.monotonic()
                self._news.notify_all()

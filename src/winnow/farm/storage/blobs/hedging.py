"""Makes one call on several stores, and asks further ones in place of those that fail or lag."""

import asyncio
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from http import HTTPStatus
from statistics import median_low
from typing import TypeVar

from winnow.farm.config import COPIES
from winnow.farm.storage.blobs.remote import CallFailedError, RemoteStore

# A store that has not answered after this long keeps its call, and the next one is asked too.
HEDGE_S = 1.0
# While most stores are slow, further calls would only add to their load. So the wait grows by this
# many times their usual answer's time, but by no more than the second figure.
TIMES_THE_USUAL, LONGEST_EXTRA_S = 3, 4.0

Answer = TypeVar("Answer")


class TooFewAnswersError(Exception):
    """Every store has been asked, and too few of the calls succeeded."""

    def __init__(self, failures: Sequence[CallFailedError]) -> None:
        super().__init__("; ".join(map(str, failures)))
        self.statuses = [failure.status for failure in failures]


async def first_answers(
    stores: Sequence[RemoteStore],
    call: Callable[[RemoteStore], Awaitable[Answer]],
    wanted: int,
    hedge_s: float = HEDGE_S,
    needs_room: bool = False,
) -> list[Answer]:
    """Makes a call on `wanted` stores, and gives the first answers, `wanted` of them or more.

    It takes the stores in their order, but spreads the calls over the zones, and leaves those that
    have lately failed to the last. For each store that fails, or has not answered within `hedge_s`,
    another is called as well. A store that was cut off turns workers away until it has reread which
    machines are revoked, so it is asked again for as long as slower stores are being waited for.

    A call that `needs_room` goes to a store that is down to its reserve only if the others will not
    do, since a voter needs that room for the ledger.
    """
    waiting = [*stores]
    answered: list[RemoteStore] = []
    running: dict[asyncio.Future[Answer], RemoteStore] = {}
    answers: list[Answer] = []
    failures: dict[str, CallFailedError] = {}
    turned_away: list[RemoteStore] = []
    usual_s = median_low([store.usual_s for store in stores] or [0.0])
    hedge_s += min(TIMES_THE_USUAL * usual_s, LONGEST_EXTRA_S)

    async def timed_call(store: RemoteStore) -> Answer:
        began_s, answer = time.monotonic(), await call(store)
        store.note_answer_after(time.monotonic() - began_s)
        return answer

    def ask_more(count: int) -> None:
        for _ in range(min(count, len(waiting))):
            hoped_for = [store for store in running.values() if not store.is_distrusted]
            calls = Counter(store.zone for store in answered + hoped_for)
            ranks = [
                (store.is_distrusted, needs_room and store.is_nearly_full, calls[store.zone])
                for store in waiting
            ]
            store = waiting.pop(ranks.index(min(ranks)))
            running[asyncio.ensure_future(timed_call(store))] = store

    try:
        ask_more(wanted)
        while not _are_enough(answered, wanted, stores):
            ask_more(0 if running else 1)
            if not running:
                raise TooFewAnswersError([*failures.values()])
            ended, _ = await asyncio.wait(running, timeout=hedge_s, return_when="FIRST_COMPLETED")
            if not ended:
                for store in running.values():
                    store.distrust()
                waiting += turned_away
                turned_away.clear()
                # Two may be frozen at once, and the second should not cost another wait.
                ask_more(max(wanted - len(answers), COPIES - 1))
            for task in ended:
                store = running.pop(task)
                try:
                    answers.append(task.result())
                    answered.append(store)
                except CallFailedError as failure:
                    failures[store.name] = failure
                    if failure.status == HTTPStatus.FORBIDDEN:
                        turned_away.append(store)
                    ask_more(1)
        return answers
    finally:
        for task in running:
            task.cancel()
        await asyncio.gather(*running, return_exceptions=True)


def _are_enough(
    answered: Sequence[RemoteStore], wanted: int, stores: Sequence[RemoteStore]
) -> bool:
    """Several copies must not all be in one zone, unless so few stores are outside that zone that
    the loss of two machines would then stop the farm.
    """
    if len(answered) < wanted:
        return False
    zones = {store.zone for store in answered}
    outside = sum(store.zone not in zones for store in stores)
    return wanted == 1 or len(zones) > 1 or outside < COPIES

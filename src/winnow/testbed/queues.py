"""Keeps each channel in order while some of its messages wait. No I/O."""

from collections import deque
from collections.abc import Callable, Hashable
from dataclasses import dataclass

from winnow.testbed.policy import Channel, Orders
from winnow.trace.events import Fate


@dataclass(slots=True)
class _Waiting:
    position: int
    reason: Hashable | None  # None if it only waits for those in front of it
    is_doomed: bool = False


class Queues:
    """A message waits for a reason, until that is lifted, and all behind it wait too."""

    def __init__(self, on_freed: Callable[[int], None] = lambda position: None) -> None:
        self.orders = Orders()
        self._on_freed = on_freed
        self._queues: dict[Channel, deque[_Waiting]] = {}
        self._waiting_for: dict[Hashable, list[tuple[Channel, _Waiting]]] = {}

    def admit(self, position: int, channel: Channel, reason: Hashable | None = None) -> Fate:
        if reason is None and channel not in self._queues:
            if not self.orders.outcomes:
                return Fate.DELIVERED
            # Messages that were freed earlier have not gone yet, and must not be overtaken.
            self.orders.outcomes.append((position, Fate.DELIVERED))
            return Fate.HELD
        waiting = _Waiting(position, reason)
        self._queues.setdefault(channel, deque()).append(waiting)
        if reason is not None:
            self._waiting_for.setdefault(reason, []).append((channel, waiting))
        return Fate.HELD

    def is_blocked(self, channel: Channel) -> bool:
        return channel in self._queues

    def lift(self, *reasons: Hashable, lose: bool = False) -> None:
        """What waited for these reasons goes on, oldest first, or with `lose` is lost."""
        lifted = [each for reason in reasons for each in self._waiting_for.pop(reason, ())]
        freed: list[_Waiting] = []
        for _, waiting in lifted:
            waiting.reason, waiting.is_doomed = None, lose
        for channel, _ in lifted:
            freed += self._take_front(channel)
        freed.sort(key=lambda waiting: waiting.position)
        self.orders.outcomes += [
            (each.position, Fate.LOST if each.is_doomed else Fate.DELIVERED) for each in freed
        ]
        for waiting in freed:
            self._on_freed(waiting.position)

    def _take_front(self, channel: Channel) -> list[_Waiting]:
        queue = self._queues.get(channel)
        front = []
        while queue and queue[0].reason is None:
            front.append(queue.popleft())
        if not queue:
            self._queues.pop(channel, None)
        return front

    def closed(self, channel: Channel) -> None:
        self._queues.pop(channel, None)

"""Holds messages back, without ever letting one overtake another on its channel. No I/O."""

from collections import deque
from collections.abc import Callable, Hashable, Iterable
from dataclasses import dataclass

from winnow.testbed.gate.watching import SentMessage
from winnow.testbed.policy import Channel, Orders
from winnow.trace.events import Fate


@dataclass(slots=True, eq=False)
class _QueuedMessage:
    message: SentMessage
    reasons: set[Hashable]  # empty if it only waits for those in front of it
    is_doomed: bool = False


class Queues:
    """A queue of waiting messages for each channel.

    A message may be held for several reasons, such as a `hold` input, or a rule that another event
    must come first. It is delivered once all of those are lifted and no earlier message on its
    channel is waiting.
    """

    def __init__(self, on_delivery: Callable[[SentMessage], None]) -> None:
        self.orders = Orders()
        self._on_delivery = on_delivery
        self._queues: dict[Channel, deque[_QueuedMessage]] = {}
        self._by_position: dict[int, _QueuedMessage] = {}
        self._by_reason: dict[Hashable, list[_QueuedMessage]] = {}

    def admit(self, message: SentMessage, reasons: Iterable[Hashable]) -> Fate:
        """Takes a message that has just been sent, and returns whether it is delivered or held.

        It is held if any `reasons` are given, or if an earlier message on its channel is still
        waiting.
        """
        if not reasons and message.channel not in self._queues:
            self._on_delivery(message)
            if not self.orders.outcomes:
                return Fate.DELIVERED
            # Messages that were freed earlier have not gone yet, and must not be overtaken.
            self.orders.outcomes.append((message.position, Fate.DELIVERED))
            return Fate.HELD
        waiting = self._by_position[message.position] = _QueuedMessage(message, set())
        self._queues.setdefault(message.channel, deque()).append(waiting)
        for reason in reasons:
            self.add_reason(message, reason)
        return Fate.HELD

    def add_reason(self, message: SentMessage, reason: Hashable) -> None:
        """Gives a message that is already waiting one more reason to wait."""
        waiting = self._by_position[message.position]
        waiting.reasons.add(reason)
        self._by_reason.setdefault(reason, []).append(waiting)

    def doom(self, message: SentMessage) -> None:
        """Marks a waiting message to be dropped when it reaches the front of its queue."""
        self._by_position[message.position].is_doomed = True

    def waiting_but_for(self, kind: type) -> list[SentMessage]:
        """The messages that are being held back, oldest first.

        One that is held for a reason of the class `kind` is left out, and so are all that are
        queued behind it on its channel.
        """
        messages = []
        for queue in self._queues.values():
            for waiting in queue:
                if any(isinstance(each, kind) for each in waiting.reasons):
                    break
                messages.append(waiting.message)
        return sorted(messages, key=lambda each: each.position)

    def lift(self, reasons: Iterable[Hashable]) -> None:
        """Stops holding messages back for these reasons.

        Those that then have nothing left to wait for are delivered, in the order in which they were
        sent.
        """
        freed: list[SentMessage] = []
        for reason in reasons:
            for waiting in self._by_reason.pop(reason, ()):
                waiting.reasons.discard(reason)
                freed += self._take_front(waiting.message.channel)
        for message in sorted(freed, key=lambda each: each.position):
            is_doomed = self._by_position.pop(message.position).is_doomed
            self.orders.outcomes.append(
                (message.position, Fate.LOST if is_doomed else Fate.DELIVERED)
            )
            if not is_doomed:
                self._on_delivery(message)

    def _take_front(self, channel: Channel) -> list[SentMessage]:
        queue = self._queues.get(channel)
        front = []
        while queue and not queue[0].reasons:
            front.append(queue.popleft().message)
        if not queue:
            self._queues.pop(channel, None)
        return front

    def closed(self, channel: Channel) -> None:
        for waiting in self._queues.pop(channel, ()):
            del self._by_position[waiting.message.position]

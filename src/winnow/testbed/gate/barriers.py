"""The orderings that keep a message back: until a line is in, or another message is. No I/O."""

from collections import defaultdict
from dataclasses import dataclass
from typing import Literal, NamedTuple

from winnow.testbed.gate.queues import Queues
from winnow.testbed.gate.watching import ANY_GROUP, SelectorMatcher, SentMessage, has_lapsed
from winnow.testbed.policy import Moment

# How long a controller that stays busy may take over one thing before it is given the next. Any
# longer, and the heartbeats that wait behind a held message would be missed.
_LONGEST_BUSY_S = 0.05


class OrderingKey(NamedTuple):
    """Where an ordering stands in the scenario."""

    line: int  # counted from 0, settles included
    place: int | Literal["wait", "after"]  # an index into the line's `order`, or one of its keys


@dataclass(eq=False)
class Barrier:
    key: OrderingKey
    then: SelectorMatcher
    first: SelectorMatcher | None  # None if it waits for the line that carries it
    within_s: float
    holding_since: Moment | None = None
    met_at_s: float | None = None


class Barriers:
    def __init__(self) -> None:
        self.queues = Queues(self._delivered)
        self._now = Moment()
        self._standing: list[Barrier] = []
        self._by_then: dict[int, list[Barrier]] = defaultdict(list)
        self._by_first: dict[int, list[Barrier]] = defaultdict(list)
        self.binding: set[OrderingKey] = set()
        self.lapsed: list[OrderingKey] = []

    @property
    def is_releasing(self) -> bool:
        """Whether a message may go, and only waits for the controller to finish with the last."""
        return any(each.holding_since and each.met_at_s is not None for each in self._standing)

    def set_up(self, barrier: Barrier, in_flight: list[SentMessage]) -> None:
        self._standing.append(barrier)
        self._by_then[barrier.then.group].append(barrier)
        if barrier.first:
            self._by_first[barrier.first.group].append(barrier)
        for message in in_flight:
            if self._stops(barrier, message):
                self.queues.add_reason(message, barrier)

    def stopping(self, message: SentMessage, group: int) -> list[Barrier]:
        if not self._standing:
            return []
        near = self._by_then[group] + self._by_then[ANY_GROUP]
        return [each for each in near if self._stops(each, message)]

    def _stops(self, barrier: Barrier, message: SentMessage) -> bool:
        if not barrier.then.names(message):
            return False
        barrier.holding_since = barrier.holding_since or self._now
        self.binding.add(barrier.key)
        return True

    def _delivered(self, message: SentMessage) -> None:
        if self._standing:
            for barrier in self._by_first[message.group] + self._by_first[ANY_GROUP]:
                if barrier.met_at_s is None and barrier.first and barrier.first.names(message):
                    barrier.met_at_s = self._now.now_s

    def line_is_in(self, line: int) -> None:
        met = [each for each in self._standing if each.first is None and each.key.line == line]
        for barrier in met:
            barrier.met_at_s = self._now.now_s
        self._take_down([each for each in met if not each.holding_since])

    def tick(self, now: Moment) -> None:
        self._now = now
        met = [each for each in self._standing if self._may_come_down(each)]
        if met:
            self._take_down(met)
            return
        # One at a time, since the message that it frees may be what the next one waits for.
        for barrier in self._standing:
            since = barrier.holding_since if barrier.met_at_s is None else None
            if since and has_lapsed(barrier.within_s, since, now):
                self.lapsed.append(barrier.key)
                self._take_down([barrier])
                return

    def _may_come_down(self, barrier: Barrier) -> bool:
        """Writing to two sockets in order does not make a replica read them in order."""
        if barrier.met_at_s is None:
            return False
        is_overdue = self._now.now_s - barrier.met_at_s >= _LONGEST_BUSY_S
        return self._now.is_still or is_overdue or not barrier.holding_since

    def take_all_down(self) -> None:
        self._take_down(self._standing)

    def _take_down(self, barriers: list[Barrier]) -> None:
        self._standing = [each for each in self._standing if each not in barriers]
        for barrier in barriers:
            self._by_then[barrier.then.group].remove(barrier)
            if barrier.first:
                self._by_first[barrier.first.group].remove(barrier)
        self.queues.lift(barriers)

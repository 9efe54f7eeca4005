"""Enforces the rules of a scenario that hold a message back, either until an input has been applied
or until another message has been delivered.
"""

from dataclasses import dataclass
from typing import Literal, NamedTuple

from winnow.testbed.gate.queues import Queues
from winnow.testbed.gate.watching import ANY_GROUP, SelectorMatcher, SentMessage, has_lapsed
from winnow.testbed.policy import Moment

# How long a controller that stays busy may take over one thing before it is given the next. Any
# longer, and the heartbeats that wait behind a held message would be missed.
_LONGEST_BUSY_S = 0.05


class OrderingKey(NamedTuple):
    """Identifies one of a scenario's rules about the order of events, by the line of the scenario
    on which it is written and its place on that line.
    """

    line: int  # counted from 0, settles included
    place: int | Literal["wait", "after"]  # an index into the line's `order`, or one of its keys


@dataclass(eq=False)
class Barrier:
    """A rule of the scenario while it is in force.

    It holds back every message that matches `then`, until a message that matches `first` is
    delivered or, with no `first`, until its input is applied.
    """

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
        self.standing: list[Barrier] = []
        # Most messages concern no barrier, and are to find that out at once.
        self._near: dict[str, list[Barrier]] = {}  # those that may hold a group of messages
        self._racing: list[Barrier] = []  # those that wait for a message
        self.binding: set[OrderingKey] = set()
        self.lapsed: list[OrderingKey] = []

    @property
    def is_releasing(self) -> bool:
        """Whether a held message is about to be delivered, as soon as the controller is idle."""
        return any(each.holding_since and each.met_at_s is not None for each in self.standing)

    def set_up(self, barrier: Barrier, in_flight: list[SentMessage]) -> None:
        self._let_stand([*self.standing, barrier])
        for message in in_flight:
            if self._stops(barrier, message):
                self.queues.add_reason(message, barrier)

    def _let_stand(self, barriers: list[Barrier]) -> None:
        self.standing, self._near = barriers, {}
        self._racing = [each for each in barriers if each.first]

    def stopping(self, message: SentMessage) -> list[Barrier]:
        if (near := self._near.get(message.group)) is None:
            groups = message.group, ANY_GROUP
            near = [each for each in self.standing if each.then.group in groups]
            self._near[message.group] = near
        return near and [each for each in near if self._stops(each, message)]

    def _stops(self, barrier: Barrier, message: SentMessage) -> bool:
        if not barrier.then.names(message):
            return False
        # If another ordering has held it already, that time counts too, or the limits would add up.
        message.held_since = message.held_since or self._now
        barrier.holding_since = barrier.holding_since or message.held_since
        self.binding.add(barrier.key)
        return True

    def _delivered(self, message: SentMessage) -> None:
        for barrier in self._racing:
            if barrier.met_at_s is None and barrier.first and barrier.first.names(message):
                barrier.met_at_s = self._now.now_s

    def line_is_in(self, line: int, has_taken_effect: bool) -> None:
        """Notes that a step of the scenario has been applied, so that the messages which were held
        back for it may go.

        An input that runs a command takes effect only at its end, so messages that are already held
        stay held while it runs.
        """
        met = [each for each in self.standing if each.first is None and each.key.line == line]
        for barrier in met if has_taken_effect else ():
            barrier.met_at_s = self._now.now_s
        self._take_down([each for each in met if not each.holding_since])

    def tick(self, now: Moment) -> None:
        self._now = now
        met = [each for each in self.standing if self._may_come_down(each)]
        if met:
            self._take_down(met)
            return
        # One at a time, since the message that it frees may be what the next one waits for.
        for barrier in self.standing:
            since = barrier.holding_since if barrier.met_at_s is None else None
            if since and has_lapsed(barrier.within_s, since, now):
                self.lapsed.append(barrier.key)
                self._take_down([barrier])
                return

    def _may_come_down(self, barrier: Barrier) -> bool:
        """Whether the messages that this barrier holds may go: the event that they waited for has
        come, and the controller has had time to act on it.

        A replica does not read two sockets in the order in which they were written. So a held
        message is delivered only once the controller has gone idle after the one that had to come
        first.
        """
        if barrier.met_at_s is None:
            return False
        is_overdue = self._now.now_s - barrier.met_at_s >= _LONGEST_BUSY_S
        return self._now.is_still or is_overdue or not barrier.holding_since

    def take_all_down(self) -> None:
        self._take_down(self.standing)

    def _take_down(self, barriers: list[Barrier]) -> None:
        self._let_stand([each for each in self.standing if each not in barriers])
        self.queues.lift(barriers)

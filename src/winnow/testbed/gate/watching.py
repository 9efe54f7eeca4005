"""Watches a run for an event that a scenario is waiting for, such as "a FLOW_MOD to switch 7", and
says when to give up waiting.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Hashable, Sequence
from dataclasses import dataclass
from operator import attrgetter

from msgspec import Struct

from winnow.testbed.policy import Channel, Moment
from winnow.trace.events import StateChange
from winnow.trace.scenarios.lines import WAVE_S, Selector
from winnow.trace.scenarios.selecting import names_peers, selects, selects_message

# Events are filed by their southbound type, or under one of these, so that looking for one
# costs nothing for the thousands that are of other types.
ANY_GROUP, PEER_GROUP, _STATE_GROUP = "any", "peer", "state"

# A controller that is never idle would be waited for without end. So an ordering is also given up
# after this many times its limit, and a little more, however busy the controller is.
_BUSY_FACTOR = 3
_BUSY_EXTRA_S = 0.05


class SentMessage(Struct, eq=False):
    position: int
    time_s: float
    channel: Channel
    data: bytes
    label: str
    group: str
    held_since: Moment | None = None  # when an ordering first held it back

    @property
    def ends(self) -> Hashable:
        """The key under which this message is counted, when a scenario waits for the nth message of
        some kind. It is normally the sender and the receiver.

        A client may move from one server to another, so all the servers that it calls count as one.
        """
        channel, route = self.channel, self.channel.route
        if route and route.sender != route.receiver:
            return channel.dest if route.is_reply else channel.source, route.is_reply
        return channel.source, channel.dest

    def fits(self, selector: Selector) -> bool:
        channel = self.channel
        return selects_message(
            selector, channel.source, channel.dest, self.data, channel.route, self.label
        )


@dataclass(slots=True, eq=False)
class LoggedState:
    position: int
    time_s: float
    change: StateChange
    group = _STATE_GROUP

    @property
    def ends(self) -> Hashable:
        return self.change.replica

    def fits(self, selector: Selector) -> bool:
        return selects(selector, self.change)


LiveEvent = SentMessage | LoggedState


def group_of(selector: Selector) -> str:
    if selector.state is not None:
        return _STATE_GROUP
    if selector.type is not None:
        return selector.type
    return PEER_GROUP if names_peers(selector) else ANY_GROUP


class SelectorMatcher:
    """Is shown the events of a run in their order, and says which of them match one pattern.

    A pattern with `nth` matches only from the nth such event on, so this keeps count of them.
    """

    def __init__(self, selector: Selector) -> None:
        self.selector = selector
        self.group = group_of(selector)
        self._waves: dict[Hashable, tuple[int, float]] = {}  # how many, and when the last was seen

    def names(self, event: LiveEvent) -> bool:
        if not event.fits(self.selector):
            return False
        if self.selector.nth is None:
            return True
        count, last_s = self._waves.get(event.ends, (0, float("-inf")))
        count += event.time_s - last_s > WAVE_S
        self._waves[event.ends] = count, event.time_s
        return count >= self.selector.nth


class EventLog:
    """The recent messages and state changes of a run, filed by their type so that they are quick to
    search. Older ones are forgotten each time that a wait for a quiet network begins.
    """

    def __init__(self) -> None:
        self._groups: dict[str, list[LiveEvent]] = defaultdict(list)
        self._all = self._groups[ANY_GROUP]

    def add(self, event: LiveEvent) -> None:
        self._groups[event.group].append(event)
        self._all.append(event)

    def of(self, group: str) -> Sequence[LiveEvent]:
        """The events of one type. The list that is returned goes on growing as more events come."""
        return self._groups[group]

    def forget_before(self, position: int) -> None:
        for events in self._groups.values():
            del events[: bisect_left(events, position, key=attrgetter("position"))]


def has_lapsed(within_s: float, began: Moment, now: Moment) -> bool:
    """Whether a wait for an event, which started at `began`, has reached its limit of `within_s`.

    Only the time in which the controller is idle counts, so that one which is busy or short of CPU
    is given longer. If it is never idle, the wait ends after about three times the limit.
    """
    if now.is_still and now.idle_s - began.idle_s >= within_s:
        return True
    return now.now_s - began.now_s >= _BUSY_FACTOR * within_s + _BUSY_EXTRA_S

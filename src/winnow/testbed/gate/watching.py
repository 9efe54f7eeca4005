"""Finds the event that a selector names among those of the run, and says when to give up."""

from collections import defaultdict
from collections.abc import Hashable, Sequence
from dataclasses import dataclass

from winnow.testbed.policy import Channel, Moment
from winnow.trace.events import StateChange
from winnow.trace.scenarios.lines import WAVE_S, Selector
from winnow.trace.scenarios.openflow_types import TYPE_NUMBERS
from winnow.trace.scenarios.selecting import names_peers, selects, selects_message

# Events are filed by their OpenFlow type's number, or under one of these, so that looking for one
# costs nothing for the thousands that are of other types.
ANY_GROUP, _PEER_GROUP, _STATE_GROUP = -1, -2, -3

# A controller that is never idle stops the idle clock, so real time sets a bound too.
_BUSY_FACTOR = 3
_BUSY_EXTRA_S = 0.05


@dataclass(slots=True, eq=False)
class SentMessage:
    position: int
    time_s: float
    channel: Channel
    data: bytes
    label: str

    @property
    def group(self) -> int:
        is_openflow = self.channel.source >= 0 or self.channel.dest >= 0
        return self.data[1] if is_openflow else _PEER_GROUP

    @property
    def ends(self) -> Hashable:
        """Its waves are counted between these. To a client, all servers of a port are one."""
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


def group_of(selector: Selector) -> int:
    if selector.state is not None:
        return _STATE_GROUP
    if selector.type is not None:
        return TYPE_NUMBERS.get(selector.type, ANY_GROUP)
    return _PEER_GROUP if names_peers(selector) else ANY_GROUP


class SelectorMatcher:
    """Is shown events in their order, and says which the selector names, minding its `nth`."""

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
    """The events since the last settle began."""

    def __init__(self) -> None:
        self._groups: dict[int, list[LiveEvent]] = defaultdict(list)

    def add(self, event: LiveEvent, group: int) -> None:
        self._groups[group].append(event)
        self._groups[ANY_GROUP].append(event)

    def of(self, group: int) -> Sequence[LiveEvent]:
        """It grows as events come."""
        return self._groups[group]

    def forget_before(self, position: int) -> None:
        for events in self._groups.values():
            events[:] = [each for each in events if each.position >= position]


def has_lapsed(within_s: float, began: Moment, now: Moment) -> bool:
    """Time counts while the controller is idle, so that a busy or starved one is waited for."""
    if now.is_still and now.idle_s - began.idle_s >= within_s:
        return True
    return now.now_s - began.now_s >= _BUSY_FACTOR * within_s + _BUSY_EXTRA_S

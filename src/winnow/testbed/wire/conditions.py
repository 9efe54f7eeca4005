"""Keeps track of the partitions and slow channels in force, and of the messages that they delay.

A delayed message is recorded, and shown to the code that enforces a scenario's order of events,
only once it has got through. So a replay needs to know nothing about these delays: it applies the
same input, and the same messages come late.

A partition treats two kinds of stream differently:

    partition replica 0;  0 sends A, B;  heal;  0 sends C

    lossy (lines, say)        replica 1 gets C          A and B are recorded as lost
    reliable (opaque, HTTP)   replica 1 gets A, B, C    as TCP would, by sending A and B again
"""

from collections import deque
from collections.abc import Iterator, Set
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from winnow.testbed.policy import Channel
from winnow.trace.scenarios.kinds import lifts, undo_of
from winnow.trace.scenarios.lines import Line

# A stalled connection is reset once this much is waiting on it. Real TCP gives up too, after a
# time.
_MAX_STALLED_BYTES = 16 << 20


class InTransit(NamedTuple):
    sent_s: float
    data: bytes
    cause: int
    label: str


@dataclass
class _Backlog:
    messages: deque[InTransit] = field(default_factory=deque)
    size_bytes: int = 0


class Conditions:
    def __init__(self) -> None:
        # The faults that are in force. The key of each is the recovery that would end only that
        # one.
        self._cuts: dict[Line | None, Line] = {}
        self._delays: dict[Line | None, Line] = {}
        self._backlogs: dict[Channel, _Backlog] = {}

    @property
    def are_any(self) -> bool:
        return bool(self._cuts or self._delays or self._backlogs)

    @property
    def is_any_cut(self) -> bool:
        return bool(self._cuts)

    @property
    def is_slow(self) -> bool:
        return bool(self._delays)

    @property
    def narrow_cuts(self) -> list[Line]:
        """The partitions that leave some of their replica's channels or processes alone."""
        return [it for it in self._cuts.values() if (it.channel, it.process) != (None, None)]

    def impose(self, failure: Line) -> bool:
        """Puts a `partition` or a `channel-slow` in force. Returns False if it was in force
        already.
        """
        in_force = self._delays if failure.do == "channel-slow" else self._cuts
        key = undo_of(replace(failure, alias=None))
        before, in_force[key] = in_force.get(key), failure
        return before is None or before.delay_s != failure.delay_s

    def lift(self, recovery: Line) -> bool:
        """Ends every fault that a `heal` or `channel-restore` covers, and returns whether there was
        one. A plain `heal` ends all the partitions of its replica.
        """
        in_force = self._delays if recovery.do == "channel-restore" else self._cuts
        ended = [key for key, failure in in_force.items() if lifts(recovery, failure)]
        for key in ended:
            del in_force[key]
        return bool(ended)

    def is_cut(self, channel: Channel) -> bool:
        return any(affects(line, channel) for line in self._cuts.values())

    def is_stalled(self, channel: Channel) -> bool:
        return channel.reset is not None and self.is_cut(channel)

    def loses(self, channel: Channel) -> bool:
        return bool(self._cuts) and channel.reset is None and self.is_cut(channel)

    def is_cut_off(self, replica: int) -> bool:
        """Whether a partition separates the replica from all its peers, or its processes from each
        other.
        """
        cuts = self._cuts.values()
        return any(line.replica == replica and line.peer in (None, replica) for line in cuts)

    def is_cut_at_all(self, replica: int) -> bool:
        return any(replica in (line.replica, line.peer) for line in self._cuts.values())

    def side_of(self, replica: int, among: Set[int]) -> set[int]:
        """This replica, and those of the others with which it is still linked: directly or not, in
        either direction, and on any channel.
        """

        def are_apart(one: int, other: int) -> bool:
            return self.silences(one, "", other) and self.silences(other, "", one)

        side = {replica}
        while more := {new for new in among - side for it in side if not are_apart(it, new)}:
            side |= more
        return side

    def cut_from(self, replica: int) -> set[int]:
        """The machines that share a partition between a pair with this one."""
        pairs = [(it.replica, it.peer) for it in self._cuts.values()]
        ends = {end for pair in pairs if replica in pair for end in pair if isinstance(end, int)}
        return ends - {replica}

    def silences(self, machine: int, process: str, listener: int) -> bool:
        """Whether a partition keeps all that this process sends from reaching another machine."""
        for line in self._cuts.values():
            if line.replica == machine and line.peer in (None, listener):
                is_this_way = line.way != "in" and line.process in (None, process)
            elif line.replica == listener and line.peer in (None, machine):
                is_this_way = line.way != "out" and line.process in (None, process)
            else:
                continue
            if is_this_way and line.channel is None:
                return True
        return False

    def most_connected(self, replicas: frozenset[int]) -> int:
        """The size of the largest group of these replicas in which no partition separates
        any two.
        """
        for line in self._cuts.values():
            if line.replica in replicas and line.peer in replicas:
                ends = (line.replica, line.peer)
                return max(self.most_connected(replicas - {end}) for end in ends)
        return len(replicas)

    def delays(self, channel: Channel) -> bool:
        """Whether a slow channel or a partition would delay a message that is sent on this channel
        now.
        """
        return self.is_in_transit(channel) or (self.is_slow and self._delay_s(channel) > 0)

    def detain(self, channel: Channel, message: InTransit) -> None:
        """Keeps a message that a slow channel or a partition delays, until `arrivals` gives it
        back.
        """
        backlog = self._backlogs.setdefault(channel, _Backlog())
        backlog.messages.append(message)
        backlog.size_bytes += len(message.data)
        if backlog.size_bytes > _MAX_STALLED_BYTES and channel.reset:
            channel.reset()

    def is_in_transit(self, channel: Channel) -> bool:
        """Whether a partition or a slow channel is still delaying something on this channel.

        While it is, the receiver must not be told that the sender has closed the connection.
        """
        return channel in self._backlogs or self.is_stalled(channel)

    def arrivals(self, now_s: float) -> Iterator[tuple[Channel, InTransit]]:
        """Yields the delayed messages that get through by now. The caller may send messages and
        close channels between two of them.
        """
        for channel, backlog in list(self._backlogs.items()):
            if self.is_stalled(channel):
                continue
            sent_by_s = now_s - self._delay_s(channel)
            while backlog.messages and backlog.messages[0].sent_s <= sent_by_s:
                message = backlog.messages.popleft()
                backlog.size_bytes -= len(message.data)
                yield channel, message
            if not backlog.messages:
                self._backlogs.pop(channel, None)

    def closed(self, channel: Channel) -> None:
        if backlog := self._backlogs.pop(channel, None):
            backlog.messages.clear()

    def _delay_s(self, channel: Channel) -> float:
        slow = (line for line in self._delays.values() if affects(line, channel))
        return max((line.delay_s or 0.0 for line in slow), default=0.0)


def affects(line: Line, channel: Channel) -> bool:
    """Whether a partition, reset or slowdown applies to this direction of this connection."""
    route = channel.route
    if (line.switch is None) == (route is None):
        return False
    sender, receiver = (route.sender, route.receiver) if route else ("", "")
    views = (
        ("out", channel.source, sender, channel.dest),
        ("in", channel.dest, receiver, channel.source),
    )
    return line.channel in (None, route and route.channel) and any(
        line.way in (None, way)
        and line.replica == ~near
        and line.process in (None, process)
        and _is_far_end(line, far)
        for way, near, process, far in views
    )


def _is_far_end(line: Line, node: int) -> bool:
    if line.switch is not None:
        return node == line.switch
    if line.peer is not None:
        return ~node == line.peer
    # A replica that is cut off as a whole is still one machine, whose processes reach each other.
    return ~node != line.replica or (line.process, line.channel) != (None, None)

"""The connections between the switches and one replica, and what they show of its health.

A subclass makes those connections, as its protocol has it. OpenFlow's is in dialing.py.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import islice
from math import inf
from typing import ClassVar

from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import class_of
from winnow.testbed.openflow.half_open import HalfOpenConnections
from winnow.testbed.openflow.phases import ReplicaHealth, Sign
from winnow.testbed.policy import Channel
from winnow.testbed.system.poller import OpenWire, Wire
from winnow.testbed.wire.exchange import Exchange
from winnow.trace.events import Connection


@dataclass(eq=False)
class ControlPort(ABC):
    replica: int
    exchange: Exchange
    open_wire: OpenWire
    longest_backoff_s: ClassVar[float] = 0.0  # for which a replica may put its next call off

    def __post_init__(self) -> None:
        self.poller = self.exchange.poller
        self._connections: dict[int, ControlConnection] = {}
        self._wanted: set[int] = set()
        self.health = ReplicaHealth()
        self.half_open = HalfOpenConnections(self.exchange)
        self._probed: list[ControlConnection] = []  # those on which the probe may still be unread
        self._unprobed: list[ControlConnection] = []  # those on which it is yet to be sent
        self._at_once = 0
        self._unread_since_s: dict[ControlConnection, float] = {}
        self._longest_unread_s = 0.0  # at the latest look
        self._next_look_s = 0.0
        self._last_served_s = -inf  # when a connection that it had in use last closed
        self.last_opened_s = 0.0
        self.is_standing_by = False  # whether it did so at the latest probe
        self.has_spoken = False  # whether it has sent any message of its protocol in this run

    @property
    @abstractmethod
    def has_any(self) -> bool:
        """Whether the replica has a connection, or lacks one by nothing but its own choice."""

    @property
    @abstractmethod
    def may_be_loading(self) -> bool:
        """Whether the replica could speak to a switch after a restart, but has not done so yet."""

    @property
    @abstractmethod
    def has_been_reached(self) -> bool:
        """Whether the replica has come far enough, since it started, for the run to go on."""

    @property
    @abstractmethod
    def why_unreached(self) -> tuple[str, str]:
        """What a replica that has not been reached has failed to do, and how to mend that."""

    @property
    def is_flapping(self) -> bool:
        """Whether the replica accepts the switches' connections but keeps closing them again."""
        return False

    @property
    def leaves_calls_waiting(self) -> bool:
        """Whether the switches' calls are neither accepted nor refused."""
        return False

    @abstractmethod
    def want(self, switch: int) -> None:
        """From now on the switch and the replica can reach each other."""

    @abstractmethod
    def cut(self, switch: int, *, reset: bool = False) -> None:
        """Closes a switch's connection, and allows no other until the next `want`."""

    @abstractmethod
    def hang_up(self, switch: int) -> None:
        """Resets a switch's connection, which can then be made again."""

    @abstractmethod
    def tend(self, now_s: float) -> None:
        """Does whatever is due. It is called in each iteration of the loop."""

    def noticed_by_s(self, timeout_s: float) -> float:
        """When the replica has had the time to replace each connection that a fault has ended, if
        its timeouts are `timeout_s` at most.
        """
        return self.half_open.noticed_by_s(timeout_s)

    def abandon(self, switch: int) -> None:
        """Cuts a switch off as `cut` does, but does not let the replica know."""
        if connection := self._connections.get(switch):
            connection.is_abandoned = True
        self.cut(switch)

    def cut_all(self) -> None:
        self.half_open.end_all()
        for switch in list(self._wanted):
            self.cut(switch, reset=True)
            self.poller.keep_up()
        self.health.saw(Sign.ENDS)

    @property
    def has_greeted_only(self) -> bool:
        """Whether the replica has spoken to a switch, but has read nothing at all from it."""
        spoken_on = (each for each in self._connections.values() if each.has_spoken)
        return any(each.was_never_read for each in islice(spoken_on, 1))

    def _is_in_use(self, connection: "ControlConnection") -> bool:
        return connection.has_spoken and not (
            self.health.may_greet_only and connection.was_never_read
        )

    def _in_use(self) -> Iterator["ControlConnection"]:
        return filter(self._is_in_use, self._connections.values())

    @property
    def is_serving(self) -> bool:
        return any(self._in_use())

    @property
    def is_mute(self) -> bool:
        """Whether the replica has connections, and has spoken on none of them."""
        connections = self._connections.values()
        return bool(connections) and not any(each.has_spoken for each in connections)

    @property
    def served_until_s(self) -> float:
        """When the replica last had a switch's connection in use. It is infinite while it has."""
        return inf if self.is_serving else self._last_served_s

    def probe(self, at_once: int | None, may_be_waiting: bool) -> None:
        """Sends an echo request on each connection that the replica has taken into use. Up to
        `at_once` go now, and the next ones when those have been read.

        A replica that is deadlocked looks just like one that has finished its work, since both are
        asleep. Only the one that has finished reads the request. It need not answer.

        If it has taken none into use, its new connections are watched instead, unless it
        `may_be_waiting` for another machine. A standby is sent nothing, since the switches'
        greetings wait there already.
        """
        self._unprobed = list(self._in_use())
        self.is_standing_by = self.health.may_stand_by and not self._unprobed
        if not (self._unprobed or may_be_waiting):
            self._unprobed = list(self._connections.values())
        self._at_once = at_once or len(self._unprobed)
        self._probe_the_next()

    def _probe_the_next(self) -> None:
        self._probed = self._unprobed[: self._at_once]
        del self._unprobed[: self._at_once]
        for connection in self._probed:
            if connection.is_open and not self.is_standing_by:
                connection.write_probe()

    @property
    def probes_to_send(self) -> int:
        return len(self._unprobed)

    def has_read_probe(self) -> bool:
        while self._probed and not self._probed[-1].is_unread:
            self._probed.pop()
            if not self._probed:
                self._probe_the_next()
        return not self._probed

    def suspect(self) -> None:
        """Notes that the probe has been unread for all of `grace`. See `has_lost_unread`."""
        for connection in self._probed:
            if connection.is_unread:
                connection.mark()
                self._unread_since_s[connection], self._longest_unread_s = -inf, inf

    def has_lost_unread(self, grace_s: float, may_read: bool) -> bool:
        """Whether the replica had left its messages unread for `grace_s`, and they are now gone.

        A restart ends a deadlock, which the probe at the end of the run then cannot find. So this
        is asked after each settle, and now and then in between. `may_read` says that no fault
        hinders the replica.
        """
        now_s, earlier = self.poller.now_s, self._unread_since_s
        if self._longest_unread_s >= grace_s:
            if not any(each.is_open for each in earlier):
                return True
            if not may_read:  # a later fault does not excuse it
                return False
        watched = (each for each in earlier if may_read and each.is_open and self._is_in_use(each))
        stuck = {each: earlier[each] for each in watched if each.is_still_unread}
        if may_read and now_s >= self._next_look_s:  # to ask of every connection takes a while
            self._next_look_s = now_s + grace_s / 2
            for each in self._in_use():
                if each not in stuck and each.is_unread:
                    each.mark()
                    stuck[each] = now_s
        self._unread_since_s = stuck
        self._longest_unread_s = now_s - min(self._unread_since_s.values(), default=now_s)
        return False

    def forget_what_was_read(self) -> None:
        """Clears a replica that has read everything since the last look. Once it has been killed,
        that can no longer be found out.
        """
        earlier = self._unread_since_s
        if any(it.is_open for it in earlier) and not any(it.is_still_unread for it in earlier):
            self._unread_since_s, self._longest_unread_s = {}, 0.0

    def is_connected(self, switch: int) -> bool:
        return switch in self._connections

    def has_left_unread(self, switch: int) -> bool:
        return switch in self._connections and self._connections[switch].is_unread

    def _open(self, switch: int, connection: "ControlConnection") -> None:
        self.last_opened_s = self.poller.now_s
        self._connections[switch] = connection
        position = self._record(switch, is_open=True)
        self.exchange.network.connect(switch, self.replica)
        self.exchange.send_from_switches(position)

    def _close(self, switch: int, reset: bool) -> None:
        if connection := self._connections.pop(switch, None):
            if self._is_in_use(connection):
                self._last_served_s = self.poller.now_s
            connection.close(reset)
            self._record(switch, is_open=False)
            self.exchange.network.disconnect(switch, self.replica)

    def _record(self, switch: int, is_open: bool) -> int:
        exchange = self.exchange
        exchange.quiet.worked()
        return exchange.recording.add(Connection(exchange.now_us, switch, self.replica, is_open))


class ControlConnection(ABC):
    """One switch's connection with one replica."""

    def __init__(self, port: ControlPort, switch: int, write: Callable[[bytes], None]) -> None:
        self._port = port
        self._switch = switch
        self.is_open = True
        self.is_abandoned = False  # its sockets stay open after `close`
        self.has_spoken = False
        self._marked: tuple[Wire, int] | None = None
        self._to_switch = Channel(~port.replica, switch, self._hand_to_switch)
        self._to_controller = Channel(switch, ~port.replica, write)
        port.exchange.to_controller[switch, port.replica] = self._to_controller

    @property
    @abstractmethod
    def watched(self) -> Wire | None:
        """A socket from which a healthy replica must read."""

    @abstractmethod
    def write_probe(self) -> None:
        """Gives the replica something to read, which is no part of the run."""

    @abstractmethod
    def _give_up_wires(self) -> list[Wire]:
        """Returns its sockets as it closes."""

    @property
    def is_unread(self) -> bool:
        return self.is_open and (wire := self.watched) is not None and wire.is_unread

    def mark(self) -> None:
        self._marked = (wire, wire.sent_bytes) if (wire := self.watched) else None

    @property
    def is_still_unread(self) -> bool:
        """Whether something from before `mark` is unread. A busy replica always has newer ones."""
        if not (self.is_open and self._marked):
            return False
        wire, marked_bytes = self._marked
        return wire is self.watched and wire.has_left_unread(marked_bytes)

    @property
    def was_never_read(self) -> bool:
        return (wire := self.watched) is not None and wire.was_never_read

    def _note_speaking(self) -> None:
        self.has_spoken = True
        self._port.health.saw(Sign.SPEAKS)

    def _hand_to_switch(self, message: bytes) -> None:
        port = self._port
        if port.half_open.switches and class_of(message) is MessageClass.WRITE:
            port.half_open.switches.discard(self._switch)
        port.exchange.network.receive(self._switch, port.replica, message, port.poller.now_s)

    def close(self, reset: bool) -> None:
        exchange = self._port.exchange
        del exchange.to_controller[self._switch, self._port.replica]
        exchange.close(self._to_switch)
        exchange.close(self._to_controller)
        self.is_open, self._marked = False, None
        for wire in self._give_up_wires():
            if self.is_abandoned:
                wire.acknowledge()  # or the replica's socket would not show its keepalive timer
                self._port.half_open.add(self._switch, wire)
            else:
                wire.close(reset=reset)
        # These and the wires refer back to this object, and only a full garbage collection would
        # free such a cycle. A run makes none, because it would hold the controller's heartbeats up.
        if not self.is_abandoned:
            del self._to_switch, self._to_controller

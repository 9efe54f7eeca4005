"""The OpenFlow connections between the switches and one replica."""

from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice
from math import inf
from socket import socket

from winnow.fabric.openflow.wire import VERSION, is_of_another_version
from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import SOUTHBOUND, class_of
from winnow.testbed.errors import StartError
from winnow.testbed.openflow.half_open import HalfOpenConnections
from winnow.testbed.openflow.phases import Phase, ReplicaHealth, Sign
from winnow.testbed.policy import Channel
from winnow.testbed.system.dialing import Dial
from winnow.testbed.system.poller import OpenWire
from winnow.testbed.wire.exchange import Exchange
from winnow.trace.events import Connection

_ANOTHER_VERSION = (
    "does not offer OpenFlow 1.3, the only version that Winnow's switches speak (turn 1.3 on in "
    "the controller's settings)"
)
_RETRY_S = 0.003
_FLAPS, _FLAPS_WITHIN_S = 4, 1.0  # so many hang-ups for each switch, within so long
_REDIAL_S = 0.05
# The ECHO_REQUEST of `probe` and its reply are no part of the run, so neither is recorded.
_PROBE, _PROBE_REPLY = (bytes((VERSION, kind, 0, 8)) + b"WNNW" for kind in (2, 3))


@dataclass(eq=False)
class ControlPort:
    """Dials one replica for each switch that should be connected to it, and dials again whenever a
    connection is lost.
    """

    replica: int
    listener: Dial
    exchange: Exchange
    open_wire: OpenWire

    def __post_init__(self) -> None:
        self.poller = self.exchange.poller
        self._dial_at_s = 0.0
        self._connections: dict[int, _Connection] = {}
        self._waiting: dict[int, None] = {}
        self._hung_up: deque[tuple[float, int]] = deque()
        self._hang_ups_s: deque[float] = deque()  # the times of the latest ones
        self._wanted: set[int] = set()
        self.health = ReplicaHealth()
        self.half_open = HalfOpenConnections(self.exchange)
        self._probed: list[_Connection] = []  # those on which the probe may still be unread
        self._unprobed: list[_Connection] = []  # those on which it is yet to be sent
        self._at_once = 0
        self._unread_since_s: dict[_Connection, float] = {}
        self._longest_unread_s = 0.0  # at the latest look
        self._next_look_s = 0.0
        self._last_served_s = -inf  # when a connection that it had in use last closed
        self.last_opened_s = 0.0
        self.is_standing_by = False  # whether it did so at the latest probe
        self.has_spoken = False  # whether it has sent any OpenFlow 1.3 message in this run

    @property
    def has_any(self) -> bool:
        return bool(self._connections or self.half_open.switches) or not self._wanted

    @property
    def may_be_loading(self) -> bool:
        """Whether the replica listens again after a restart, but has not spoken to a switch yet."""
        return self.health.phase is Phase.LOADING and bool(self._connections)

    @property
    def is_flapping(self) -> bool:
        """Whether the replica accepts the switches' connections but keeps closing them again."""
        is_often = len(self._hang_ups_s) >= _FLAPS * len(self._wanted) > 0
        return is_often and self.poller.now_s - self._hang_ups_s[0] < _FLAPS_WITHIN_S

    @property
    def has_been_reached(self) -> bool:
        """Whether the replica has accepted a connection since it started, or no switch
        wants one.
        """
        return self.health.has_listened or not self._wanted

    def want(self, switch: int) -> None:
        self._wanted.add(switch)
        if switch not in self._connections:
            self._waiting[switch] = None

    def cut(self, switch: int, *, reset: bool = False) -> None:
        self._wanted.discard(switch)
        self._waiting.pop(switch, None)
        self._close(switch, reset)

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
        self.listener.cancel()
        self.health.saw(Sign.ENDS)

    @property
    def has_greeted_only(self) -> bool:
        """Whether the replica has spoken to a switch, but has read nothing at all from it."""
        spoken_on = (each for each in self._connections.values() if each.has_spoken)
        return any(each.was_never_read for each in islice(spoken_on, 1))

    def _is_in_use(self, connection: "_Connection") -> bool:
        return connection.has_spoken and not (
            self.health.may_greet_only and connection.was_never_read
        )

    def _in_use(self) -> Iterator["_Connection"]:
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
        """Sends an ECHO_REQUEST on each connection that the replica has taken into use. Up to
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

    def hang_up(self, switch: int) -> None:
        """Resets a switch's connection. The switch dials again a moment later."""
        self._close(switch, reset=True)
        self._hung_up.append((self.poller.now_s + _REDIAL_S, switch))
        if switch not in self.half_open.switches:
            self._hang_ups_s.append(self.poller.now_s)
        while len(self._hang_ups_s) > _FLAPS * len(self._wanted):
            self._hang_ups_s.popleft()

    def dial(self, now_s: float) -> None:
        """Connects the switches that are waiting. After one refusal the others are not tried for a
        moment, so a replica that is not listening yet costs little.
        """
        self.half_open.tend(now_s)
        while self._hung_up and self._hung_up[0][0] <= now_s:
            _, switch = self._hung_up.popleft()
            if switch in self._wanted:
                self.want(switch)
        while self._waiting and now_s >= self._dial_at_s:
            connection = self.listener.attempt(now_s)
            if connection is None:
                self._dial_at_s = now_s + _RETRY_S
                return
            self._open(next(iter(self._waiting)), connection)
            self.poller.keep_up()

    def _open(self, switch: int, connection: socket) -> None:
        del self._waiting[switch]
        self.health.saw(Sign.ACCEPTS)
        self.last_opened_s = self.poller.now_s
        self._connections[switch] = _Connection(self, switch, connection)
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


class _Connection:
    """One switch's TCP connection to one replica."""

    def __init__(self, port: ControlPort, switch: int, connection: socket) -> None:
        self._port = port
        self._switch = switch
        self._unframed = b""
        self.is_open = True
        self._is_greeted = False  # the latest message was a HELLO
        self.is_abandoned = False  # its socket stays open after `close`
        self.has_spoken = False
        self._marked_bytes = 0
        self._unanswered_probes = 0
        self._probed_bytes = 0  # all that was written up to the end of the latest probe
        self._wire = port.open_wire(connection, self._read, self._end)
        self._to_switch = Channel(~port.replica, switch, self._hand_to_switch)
        to_controller = Channel(switch, ~port.replica, self._wire.write)
        port.exchange.to_controller[switch, port.replica] = to_controller

    def write_probe(self) -> None:
        self._wire.write(_PROBE)
        self._unanswered_probes += 1
        self._probed_bytes = self._wire.written_bytes

    @property
    def is_unread(self) -> bool:
        return self.is_open and self._wire.is_unread

    def mark(self) -> None:
        self._marked_bytes = self._wire.sent_bytes

    @property
    def is_still_unread(self) -> bool:
        """Whether something from before `mark` is unread. A busy replica always has newer ones."""
        return self.is_open and self._wire.has_left_unread(self._marked_bytes)

    @property
    def was_never_read(self) -> bool:
        return self._wire.was_never_read

    def _end(self) -> None:
        if self.is_abandoned:
            self._port.half_open.end(self._wire)
        else:
            self._port.hang_up(self._switch)

    def _read(self, data: bytes) -> None:
        port = self._port
        if self.is_abandoned:
            port.half_open.note_write(self._wire)
            return
        if not self.has_spoken:
            self.has_spoken = True
            port.health.saw(Sign.SPEAKS)
        messages, rest = SOUTHBOUND.split(self._unframed + data)
        for message in messages:
            if not port.has_spoken and is_of_another_version(message, self._is_greeted):
                raise StartError(f"replica {port.replica} {_ANOTHER_VERSION}")
            self._is_greeted = not port.has_spoken and SOUTHBOUND.type_of(message) == "HELLO"
            port.has_spoken |= message[0] == VERSION
            if message != _PROBE_REPLY:
                port.exchange.send(self._to_switch, message)
            elif self._unanswered_probes:
                self._unanswered_probes -= 1
                if not self._unanswered_probes:
                    self._wire.note_read(self._probed_bytes)
        if rest is None:
            port.exchange.recording.warn(
                f"replica {port.replica} sent bytes that are no OpenFlow message (their length "
                "field is under 8), so the switch closed the connection"
            )
            port.hang_up(self._switch)
        else:
            self._unframed = rest

    def _hand_to_switch(self, message: bytes) -> None:
        port = self._port
        if port.half_open.switches and class_of(message) is MessageClass.WRITE:
            port.half_open.switches.discard(self._switch)
        port.exchange.network.receive(self._switch, port.replica, message, port.poller.now_s)

    def close(self, reset: bool) -> None:
        exchange = self._port.exchange
        to_controller = exchange.to_controller.pop((self._switch, self._port.replica))
        exchange.close(self._to_switch)
        exchange.close(to_controller)
        self.is_open = False
        if self.is_abandoned:
            self._wire.acknowledge()  # or the replica's socket would not show its keepalive timer
            self._port.half_open.add(self._switch, self._wire)
            return
        self._wire.close(reset=reset)
        # These two refer back to this object, and only a full garbage collection would free such a
        # cycle. A run makes none, because it would hold the controller's heartbeats up.
        del self._wire, self._to_switch

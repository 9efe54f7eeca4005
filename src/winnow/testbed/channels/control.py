"""The OpenFlow connections between the switches and one replica."""

from collections import deque
from socket import socket

from winnow.fabric.network import Network
from winnow.fabric.openflow.wire import VERSION
from winnow.testbed.channels.dialing import Dial
from winnow.testbed.channels.poller import OpenWire, Poller
from winnow.testbed.exchange import Exchange
from winnow.testbed.framing.splitters import split_openflow
from winnow.testbed.policy import Channel
from winnow.testbed.recording import Recording
from winnow.testbed.settling.quiet import Quiet
from winnow.trace.events import Connection

_RETRY_S = 0.003
_FLAPS, _FLAPS_WITHIN_S = 4, 1.0  # for each switch
_REDIAL_S = 0.05


class ControlPort:
    """Keeps every switch that should be connected to the replica connected."""

    def __init__(
        self,
        replica: int,
        port: int,
        poller: Poller,
        exchange: Exchange,
        network: Network,
        recording: Recording,
        quiet: Quiet,
        open_wire: OpenWire,
    ) -> None:
        self.open_wire = open_wire
        self.replica = replica
        self.poller = poller
        self.exchange = exchange
        self.network = network
        self.recording = recording
        self._quiet = quiet
        self._dial = Dial(port)
        self._dial_at_s = 0.0
        self._connections: dict[int, _Connection] = {}
        self._waiting: dict[int, None] = {}
        self._hung_up: deque[tuple[float, int]] = deque()
        self._hang_ups_s: deque[float] = deque()  # the latest
        self._wanted: set[int] = set()
        self._has_answered = False
        self.last_opened_s = 0.0
        self.has_spoken = False  # in OpenFlow 1.3, at any time in the run

    @property
    def has_any(self) -> bool:
        return bool(self._connections) or not self._wanted

    @property
    def is_flapping(self) -> bool:
        """The switches connect, but are thrown off again and again."""
        is_often = len(self._hang_ups_s) >= _FLAPS * len(self._wanted) > 0
        return is_often and self.poller.now_s - self._hang_ups_s[0] < _FLAPS_WITHIN_S

    @property
    def has_been_reached(self) -> bool:
        """Whether the replica has listened since its last start, or no switch is calling."""
        return self._has_answered or not self._wanted

    def want(self, switch: int) -> None:
        self._wanted.add(switch)
        if switch not in self._connections:
            self._waiting[switch] = None

    def cut(self, switch: int, *, reset: bool = False) -> None:
        self._wanted.discard(switch)
        self._waiting.pop(switch, None)
        self._close(switch, reset)

    def cut_all(self) -> None:
        for switch in list(self._wanted):
            self.cut(switch, reset=True)
            self.poller.keep_up()
        self._dial.cancel()
        self._has_answered = False

    def is_connected(self, switch: int) -> bool:
        return switch in self._connections

    def hang_up(self, switch: int) -> None:
        """The connection has been closed, or made useless. The switch will dial again."""
        self._close(switch, reset=True)
        self._hung_up.append((self.poller.now_s + _REDIAL_S, switch))
        self._hang_ups_s.append(self.poller.now_s)
        while len(self._hang_ups_s) > _FLAPS * len(self._wanted):
            self._hang_ups_s.popleft()

    def dial(self, now_s: float) -> None:
        """One refusal holds back the rest, so a replica that is not up yet costs little."""
        while self._hung_up and self._hung_up[0][0] <= now_s:
            _, switch = self._hung_up.popleft()
            if switch in self._wanted:
                self.want(switch)
        while self._waiting and now_s >= self._dial_at_s:
            connection = self._dial.attempt(now_s)
            if connection is None:
                self._dial_at_s = now_s + _RETRY_S
                return
            self._open(next(iter(self._waiting)), connection)
            self.poller.keep_up()

    def _open(self, switch: int, connection: socket) -> None:
        del self._waiting[switch]
        self._has_answered = True
        self.last_opened_s = self.poller.now_s
        self._connections[switch] = _Connection(self, switch, connection)
        position = self.recording.add(Connection(self.exchange.now_us, switch, self.replica, True))
        self._quiet.worked()
        self.network.connect(switch, self.replica)
        self.exchange.send_from_switches(position)

    def _close(self, switch: int, reset: bool) -> None:
        connection = self._connections.pop(switch, None)
        if connection is None:
            return
        connection.close(reset)
        self.recording.add(Connection(self.exchange.now_us, switch, self.replica, False))
        self._quiet.worked()
        self.network.disconnect(switch, self.replica)


class _Connection:
    def __init__(self, port: ControlPort, switch: int, connection: socket) -> None:
        self._port = port
        self._switch = switch
        self._unframed = b""
        self._wire = port.open_wire(connection, self._read, lambda: port.hang_up(switch))
        self._to_switch = Channel(~port.replica, switch, self._hand_to_switch)
        self._to_controller = Channel(switch, ~port.replica, self._wire.write)
        port.exchange.to_controller[switch, port.replica] = self._to_controller

    def _read(self, data: bytes) -> None:
        port = self._port
        messages, rest = split_openflow(self._unframed + data)
        for message in messages:
            port.has_spoken |= message[0] == VERSION
            port.exchange.send(self._to_switch, message)
        if rest is None:
            port.recording.warn(
                f"replica {port.replica} sent bytes that are no OpenFlow message (their length "
                "field is under 8), so the switch closed the connection"
            )
            port.hang_up(self._switch)
        else:
            self._unframed = rest

    def _hand_to_switch(self, message: bytes) -> None:
        port = self._port
        port.network.receive(self._switch, port.replica, message, port.poller.now_s)

    def close(self, reset: bool) -> None:
        exchange = self._port.exchange
        del exchange.to_controller[self._switch, self._port.replica]
        exchange.close(self._to_switch)
        exchange.close(self._to_controller)
        self._wire.close(reset=reset)
        # They refer back to this, and a run makes no full collection that would free the cycle.
        del self._wire, self._to_switch, self._to_controller

"""The OpenFlow connections between the switches and one replica, which the switches make."""

from collections import deque
from dataclasses import dataclass
from socket import socket

from winnow.fabric.openflow.wire import VERSION, is_of_another_version
from winnow.protocols.openflow import split_messages, type_of
from winnow.testbed.errors import StartError
from winnow.testbed.openflow.control import ControlConnection, ControlPort
from winnow.testbed.openflow.phases import Phase, Sign
from winnow.testbed.system.dialing import Dial
from winnow.testbed.system.poller import Wire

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
class OpenFlowPort(ControlPort):
    """Dials one replica for each switch that should be connected to it, and dials again whenever a
    connection is lost.
    """

    listener: Dial

    def __post_init__(self) -> None:
        super().__post_init__()
        self._dial_at_s = 0.0
        self._waiting: dict[int, None] = {}
        self._hung_up: deque[tuple[float, int]] = deque()
        self._hang_ups_s: deque[float] = deque()  # the times of the latest ones

    @property
    def has_any(self) -> bool:
        return bool(self._connections or self.half_open.switches) or not self._wanted

    @property
    def may_be_loading(self) -> bool:
        """Whether the replica listens again after a restart, but has not spoken to a switch yet."""
        return self.health.phase is Phase.LOADING and bool(self._connections)

    @property
    def is_flapping(self) -> bool:
        is_often = len(self._hang_ups_s) >= _FLAPS * len(self._wanted) > 0
        return is_often and self.poller.now_s - self._hang_ups_s[0] < _FLAPS_WITHIN_S

    @property
    def has_been_reached(self) -> bool:
        """Whether the replica has accepted a connection since it started, or no switch
        wants one.
        """
        return self.health.has_listened or not self._wanted

    @property
    def why_unreached(self) -> tuple[str, str]:
        return "accepted no OpenFlow connection", "It must listen at 127.0.0.1 on {openflow_port}"

    @property
    def leaves_calls_waiting(self) -> bool:
        return self.has_been_reached and not (self.has_any or self.listener.was_refused)

    def want(self, switch: int) -> None:
        self._wanted.add(switch)
        if switch not in self._connections:
            self._waiting[switch] = None

    def cut(self, switch: int, *, reset: bool = False) -> None:
        self._wanted.discard(switch)
        self._waiting.pop(switch, None)
        self._close(switch, reset)

    def cut_all(self) -> None:
        super().cut_all()
        self.listener.cancel()

    def hang_up(self, switch: int) -> None:
        """Resets a switch's connection. The switch dials again a moment later."""
        self._close(switch, reset=True)
        self._hung_up.append((self.poller.now_s + _REDIAL_S, switch))
        if switch not in self.half_open.switches:
            self._hang_ups_s.append(self.poller.now_s)
        while len(self._hang_ups_s) > _FLAPS * len(self._wanted):
            self._hang_ups_s.popleft()

    def tend(self, now_s: float) -> None:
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
            switch = next(iter(self._waiting))
            del self._waiting[switch]
            self.health.saw(Sign.ACCEPTS)
            self._open(switch, _Connection(self, switch, connection))
            self.poller.keep_up()


class _Connection(ControlConnection):
    """One switch's TCP connection to one replica."""

    def __init__(self, port: ControlPort, switch: int, connection: socket) -> None:
        self._unframed = b""
        self._is_greeted = False  # the latest message was a HELLO
        self._unanswered_probes = 0
        self._probed_bytes = 0  # all that was written up to the end of the latest probe
        self._wire = port.open_wire(connection, self._read, self._end)
        super().__init__(port, switch, self._wire.write)

    @property
    def watched(self) -> Wire:
        return self._wire

    def write_probe(self) -> None:
        self._wire.write(_PROBE)
        self._unanswered_probes += 1
        self._probed_bytes = self._wire.written_bytes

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
            self._note_speaking()
        messages, rest = split_messages(self._unframed + data)
        for message in messages:
            if not port.has_spoken and is_of_another_version(message, self._is_greeted):
                raise StartError(f"replica {port.replica} {_ANOTHER_VERSION}")
            self._is_greeted = not port.has_spoken and type_of(message) == "HELLO"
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

    def _give_up_wires(self) -> list[Wire]:
        wires = [self._wire]
        if not self.is_abandoned:
            del self._wire
        return wires

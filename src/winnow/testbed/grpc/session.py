"""All the gRPC connections between one replica and one switch, which count as one connection.

Some clients call gNMI and P4Runtime over one TCP connection, and others over two. In either case
the messages pass the exchange in one order, so a `hold` keeps back all that follow, and a fault
ends every connection.
"""

from collections import defaultdict
from collections.abc import Callable
from functools import partial
from itertools import count
from socket import socket

from winnow.fabric.grpc.status import CallError, Code
from winnow.fabric.grpc.switch import GrpcSwitch
from winnow.protocols.grpc_calls import P4RUNTIME, CallMessage, decode
from winnow.protocols.grpc_definitions import rpc
from winnow.protocols.southbound import type_of
from winnow.testbed.grpc.server import (
    CallEnded,
    GrpcServer,
    NotGrpcError,
    Refused,
    Request,
)
from winnow.testbed.openflow.control import ControlConnection, ControlPort
from winnow.testbed.system.poller import Wire

# After a message of any other type, the switch ends the call.
_STREAMED = {"ARBITRATION_REPLY", "PACKET_IN", "STREAM_ERROR"}
_STREAMED |= {"GNMI_SUBSCRIBE_REPLY", "GNMI_SAMPLE", "GNMI_UPDATE", "PORT_STATUS"}
_NOT_GRPC = (
    "replica {} sent a switch bytes that are not gRPC, so the switch closed the connection: {} "
    "(if it calls with TLS, set `tls = true` under [p4runtime] or [gnmi])"
)


class _Transport:
    """One TCP connection."""

    wire: Wire

    def __init__(self, numbers: "count[int]") -> None:
        self.server = GrpcServer()
        self.calls: dict[int, int] = defaultdict(numbers.__next__)  # by their HTTP/2 streams
        self.refused: set[int] = set()  # the streams that the switch has ended with an error


class Session(ControlConnection):
    def __init__(
        self, port: ControlPort, switch: int, on_streams: Callable[[set[str]], None]
    ) -> None:
        """`on_streams` gets the streaming methods that have been called, whenever one is new."""
        self._on_streams, self._streaming = on_streams, set[str]()
        super().__init__(port, switch, self._hand_to_controller)
        device = port.exchange.network.switches[switch]
        assert isinstance(device, GrpcSwitch)
        self._device = device
        self._transports: list[_Transport] = []
        self._numbers = count(1)
        self._streams: dict[int, tuple[_Transport, int]] = {}  # by the number of each call
        for channel in (self._to_switch, self._to_controller):
            channel.reset = partial(port.hang_up, switch)
            channel.can_skip = lambda message: type_of(message) in P4RUNTIME.losable

    def add(self, connection: socket) -> None:
        transport = _Transport(self._numbers)
        ends = partial(self._read, transport), partial(self._end, transport)
        transport.wire = self._port.open_wire(connection, *ends)
        transport.wire.write(transport.server.take_output())
        self._transports.append(transport)

    @property
    def _listening(self) -> _Transport | None:
        """A client need not read from a connection on which it has no call open."""
        return next((transport for transport in self._transports if transport.calls), None)

    @property
    def watched(self) -> Wire | None:
        return transport.wire if (transport := self._listening) else None

    def write_probe(self) -> None:
        if transport := self._listening:
            transport.server.ping()
            transport.wire.write(transport.server.take_output())

    def _read(self, transport: _Transport, data: bytes) -> None:
        port = self._port
        if self.is_abandoned:
            port.half_open.note_write(transport.wire)
            return
        try:
            happened = transport.server.receive(data)
        except NotGrpcError as error:
            port.exchange.recording.warn(_NOT_GRPC.format(port.replica, error))
            self._end(transport)
            return
        transport.refused.clear()  # the server drops what comes later on an ended stream
        for each in happened:
            if self.is_open:  # to drop a message may have reset the connection
                self._follow(transport, each)
        if self.is_open and (output := transport.server.take_output()):
            transport.wire.write(output)

    def _follow(self, transport: _Transport, event: Request | CallEnded | Refused) -> None:
        method, warn = self._device.methods.get(event.path), self._port.exchange.recording.warn
        if event.stream in transport.refused:
            return  # it came in the same read as the request that ended its call
        if isinstance(event, Refused):
            warn(f"a switch refused a call of {event.path[:100]}: {event.why}")
        elif method is None:
            warn(text := f"the switches do not serve {event.path[:100]}")
            self._port.exchange.network.note_unserved(text)
            transport.server.finish(event.stream, CallError(Code.UNIMPLEMENTED, text).as_status())
        elif isinstance(event, Request):
            if method.end and event.path not in self._streaming:
                self._streaming.add(event.path)
                self._on_streams(self._streaming)
            call = transport.calls[event.stream]
            self._streams[call] = transport, event.stream
            self._send(self._device.as_event(method, call, event.body))
        elif event.stream not in transport.calls:
            empty = CallError(Code.INTERNAL, "the call has no request").as_status()
            transport.server.finish(event.stream, None if method.end else empty)
        # A subscription goes on after its client has said all that it has to say.
        elif method.end == "STREAM_END" or (method.end and event.is_cancelled):
            self._send(CallMessage(method.end, transport.calls[event.stream]))

    def _send(self, message: CallMessage) -> None:
        self._port.has_spoken = True
        if not self.has_spoken:
            self._note_speaking()
        self._port.exchange.send(self._to_switch, message.encode())

    def _hand_to_controller(self, data: bytes) -> None:
        message = decode(data)
        if message.call not in self._streams:
            return
        transport, stream = self._streams[message.call]
        if message.type not in ("ERROR", "STREAM_END", "GNMI_END"):
            transport.server.send(stream, message.body)
        if message.type not in _STREAMED and message.subtype != "part":
            status = rpc.Status.FromString(message.body) if message.type == "ERROR" else None
            transport.server.finish(stream, status)
            transport.refused.update([] if status is None else [stream])
            del self._streams[message.call], transport.calls[stream]
        transport.wire.write(transport.server.take_output())

    def _end(self, transport: _Transport) -> None:
        if self.is_abandoned:
            self._port.half_open.end(transport.wire)
        elif self._transports == [transport]:
            self._port.hang_up(self._switch)
            self._port.tend(self._port.poller.now_s)
        elif transport in self._transports:
            self._transports.remove(transport)
            transport.wire.close(reset=True)
            for each in transport.server.open_calls():
                if self.is_open:
                    self._follow(transport, each)

    def _give_up_wires(self) -> list[Wire]:
        wires = [transport.wire for transport in self._transports]
        self._transports.clear()
        self._streams.clear()
        return wires

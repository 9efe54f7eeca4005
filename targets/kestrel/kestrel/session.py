"""One switch's connection: framing, and requests that are repeated until they are answered."""

import random
import socket
from collections.abc import Callable
from enum import Enum, auto
from typing import NamedTuple, Protocol

from kestrel import openflow
from kestrel.log import log
from kestrel.openflow import HEADER, Role, Type
from kestrel.reactor import Reactor, Stream, Timer

# A request is soon taken for lost, unless it is one of a crowd, whose answers take their time.
_RETRY_S = (0.08, 0.12)
_RETRY_S_FOR_EACH_OPEN_REQUEST = 0.001
_GREETING_DELAY_S = (0.001, 0.015)  # spreads out a crowd of new connections
_MORE_PARTS = 1


class Topic(Enum):
    """A session has one open request at most on each topic. A newer one replaces it."""

    FEATURES = auto()
    ROLE = auto()
    PORTS = auto()
    TABLES = auto()  # a barrier or a dump


class _Request(NamedTuple):
    topic: Topic
    on_reply: Callable[[bytes], None]
    retry: Timer
    parts: list[bytes]


class SessionListener(Protocol):
    open_xids: set[int]  # of all sessions

    def identified(self, session: "Session") -> None: ...
    def port_reported(self, session: "Session", port: int, is_up: bool) -> None: ...
    def frame_received(self, session: "Session", port: int, frame: bytes) -> None: ...
    def closed(self, session: "Session") -> None: ...


class Session:
    def __init__(
        self, reactor: Reactor, connection: socket.socket, listener: SessionListener
    ) -> None:
        self.switch = -1  # until the switch has said
        self.ports: dict[int, bool] = {}  # whether each is up; empty until the handshake has ended
        self.role: Role | None = None  # as the switch last confirmed it
        self.stream = Stream(reactor, connection, self._read, self._on_close)
        self._reactor = reactor
        self._listener = listener
        self._requests: dict[int, _Request] = {}
        reactor.later(
            _GREETING_DELAY_S,
            lambda: self._ask(Topic.FEATURES, Type.FEATURES_REQUEST, b"", self._on_features),
        )

    def is_waiting_for(self, topic: Topic) -> bool:
        return any(request.topic is topic for request in self._requests.values())

    def ask_role(self, role: Role, generation: int, then: Callable[[], None]) -> None:
        def on_reply(_: bytes) -> None:
            self.role = role
            then()

        self._ask(Topic.ROLE, Type.ROLE_REQUEST, openflow.role_request(role, generation), on_reply)

    def ask_ports(self, then: Callable[[dict[int, bool]], None]) -> None:
        request = openflow.ports_request()
        self._ask(
            Topic.PORTS,
            Type.MULTIPART_REQUEST,
            request,
            lambda body: then(openflow.parse_ports(body)),
        )

    def ask_flows(self, then: Callable[[openflow.Flows], None]) -> None:
        request = openflow.flows_request()
        self._ask(
            Topic.TABLES,
            Type.MULTIPART_REQUEST,
            request,
            lambda body: then(openflow.parse_flows(body)),
        )

    def ask_barrier(self, then: Callable[[], None]) -> None:
        self._ask(Topic.TABLES, Type.BARRIER_REQUEST, b"", lambda _: then())

    def abandon(self, topic: Topic) -> None:
        for xid, request in list(self._requests.items()):
            if request.topic is topic:
                self._close_request(xid)

    def abandon_retries(self, topic: Topic) -> None:
        for request in self._requests.values():
            if request.topic is topic:
                request.retry.cancel()

    def _ask(
        self, topic: Topic, kind: Type, body: bytes, on_reply: Callable[[bytes], None]
    ) -> None:
        self.abandon(topic)
        # Every try has the same xid, so that a reply which is merely slow still counts.
        xid = random.getrandbits(32)

        def send() -> None:
            if topic is Topic.FEATURES:
                self.stream.write(openflow.message(Type.HELLO))  # it may be this that was lost
            self.stream.write(openflow.message(kind, body, xid))
            queue_s = len(self._listener.open_xids) * _RETRY_S_FOR_EACH_OPEN_REQUEST
            retry = self._reactor.later((_RETRY_S[0] + queue_s, _RETRY_S[1] + queue_s), send)
            self._requests[xid] = _Request(topic, on_reply, retry, [])

        if self.stream.is_open:
            self._listener.open_xids.add(xid)
            send()

    def _close_request(self, xid: int) -> _Request:
        self._listener.open_xids.discard(xid)
        request = self._requests.pop(xid)
        request.retry.cancel()
        return request

    def _read(self, data: bytes) -> int:
        start = 0
        while len(data) - start >= HEADER.size and self.stream.is_open:
            _, kind, size, xid = HEADER.unpack_from(data, start)
            if size < HEADER.size:
                self.stream.close()
            elif start + size > len(data):
                break
            else:
                self._handle(kind, xid, data[start + HEADER.size : start + size])
                start += size
        return start

    def _handle(self, kind: int, xid: int, body: bytes) -> None:
        match kind:
            case Type.MULTIPART_REPLY if xid in self._requests:
                parts = self._requests[xid].parts
                parts.append(body[8:])
                if not body[3] & _MORE_PARTS:
                    self._answered(xid, b"".join(parts))
            case Type.FEATURES_REPLY | Type.ROLE_REPLY | Type.BARRIER_REPLY:
                self._answered(xid, body)
            case Type.PORT_STATUS if self.ports:
                for port, is_up in openflow.parse_ports(body[8:]).items():
                    self._listener.port_reported(self, port, is_up)
            case Type.PACKET_IN if self.ports:
                self._listener.frame_received(self, *openflow.parse_packet_in(body))
            case Type.ECHO_REQUEST:
                self.stream.write(openflow.message(Type.ECHO_REPLY, body, xid))
            case Type.ERROR:
                log(f"switch {self.switch} refused a message: error {body[:4].hex(':', 2)}")
                if xid in self._requests and self._requests[xid].topic is Topic.ROLE:
                    self.abandon(Topic.ROLE)  # there is a newer leader, so asking again is useless

    def _answered(self, xid: int, body: bytes) -> None:
        if xid in self._requests:
            self._close_request(xid).on_reply(body)

    def _on_features(self, body: bytes) -> None:
        self.switch = int.from_bytes(body[:8])
        self._listener.identified(self)

    def _on_close(self) -> None:
        for topic in Topic:
            self.abandon(topic)
        self._listener.closed(self)

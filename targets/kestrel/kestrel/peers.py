"""Messages between replicas: one JSON object a line, sent at most once."""

import json
import socket
from collections.abc import Callable
from typing import Any

from kestrel.reactor import Reactor, Stream

Message = dict[str, Any]

_MOST_BACKLOG_BYTES = 1 << 20


class Peers:
    def __init__(self, reactor: Reactor, own_id: int, addresses: list[str]) -> None:
        self.own_id = own_id
        self.others = [peer for peer in range(len(addresses)) if peer != own_id]
        self.majority = len(addresses) // 2 + 1
        self._reactor = reactor
        self._addresses = addresses
        self._outgoing: dict[int, Stream] = {}

    def listen(self, port: int, on_message: Callable[[Message], None]) -> None:
        def read(data: bytes) -> int:
            *lines, rest = data.split(b"\n")
            for line in lines:
                on_message(json.loads(line))
            return len(data) - len(rest)

        self._reactor.listen(
            port, lambda connection: Stream(self._reactor, connection, read, lambda: None)
        )

    def send(self, peer: int, kind: str, **fields: object) -> None:
        stream = self._outgoing.get(peer)
        if not stream or not stream.is_open:
            stream = self._outgoing[peer] = self._dial(peer)
        if stream.backlog_bytes < _MOST_BACKLOG_BYTES:
            message = {"type": kind, "from": self.own_id, **fields}
            stream.write(json.dumps(message, separators=(",", ":")).encode() + b"\n")

    def broadcast(self, kind: str, **fields: object) -> None:
        for peer in self.others:
            self.send(peer, kind, **fields)

    def _dial(self, peer: int) -> Stream:
        host, _, port = self._addresses[peer].rpartition(":")
        connection = socket.socket()
        connection.setblocking(False)
        connection.connect_ex((host, int(port)))
        return Stream(self._reactor, connection, len, lambda: None)

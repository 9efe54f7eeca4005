"""Messages between replicas. There is no log and no leader: the newest fact wins."""

import contextlib
import socket
import struct
import threading
from collections.abc import Callable
from typing import BinaryIO, NamedTuple

from heron.settings import Settings


class Fact(NamedTuple):
    """A `beat` (values: the digest), a switch's dead `port`s, or where a `host` is."""

    kind: str
    subject: int
    stamp_us: int
    values: tuple[int, ...]


def encode(fact: Fact, wire: str) -> bytes:
    if wire == "lines":
        words = (fact.kind, fact.subject, fact.stamp_us, *fact.values)
        return " ".join(map(str, words)).encode() + b"\n"
    body = fact.kind.encode() + struct.pack(
        f"!QQ{len(fact.values)}I", fact.subject, fact.stamp_us, *fact.values
    )
    return (len(body).to_bytes(4) if wire == "u32" else len(body).to_bytes(2, "little")) + body


def read(stream: BinaryIO, wire: str) -> Fact:
    """Raises ValueError or struct.error at the end of the stream."""
    if wire == "lines":
        kind, subject, stamp_us, *words = stream.readline().decode().split()
        return Fact(kind, int(subject), int(stamp_us), tuple(map(int, words)))
    if wire == "u32":
        body = stream.read(int.from_bytes(stream.read(4)))
    else:
        body = stream.read(int.from_bytes(stream.read(2), "little"))
    number, stamp, *values = struct.unpack(f"!QQ{(len(body) - 20) // 4}I", body[4:])
    return Fact(body[:4].decode(), number, stamp, tuple(values))


class Gossip:
    """Dials each other replica to talk, and accepts its call to listen."""

    def __init__(self, settings: Settings, on_fact: Callable[[Fact], None]) -> None:
        self._settings = settings
        self._on_fact = on_fact
        self._addresses = dict(enumerate(settings.peers.split(",")))
        del self._addresses[settings.replica]
        self._sockets: dict[int, socket.socket] = {}

    def serve(self) -> None:
        listener = socket.create_server(("127.0.0.1", self._settings.peer_port))
        while True:
            threading.Thread(target=self._listen, args=(listener.accept()[0],)).start()

    def _listen(self, connection: socket.socket) -> None:
        with connection, contextlib.suppress(OSError, ValueError, struct.error):
            stream = connection.makefile("rb")
            while True:
                self._on_fact(read(stream, self._settings.wire))

    def tell(self, peer: int, facts: list[Fact]) -> None:
        try:
            if peer not in self._sockets:
                host, port = self._addresses[peer].split(":")
                self._sockets[peer] = socket.create_connection((host, int(port)), timeout=0.2)
            for fact in facts:
                self._sockets[peer].sendall(encode(fact, self._settings.wire))
        except OSError:
            self._sockets.pop(peer, None)

    def tell_all(self, fact: Fact) -> None:
        for peer in self._addresses:
            self.tell(peer, [fact])

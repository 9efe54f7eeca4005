"""Bounds how many connections a server has, and for how long each may do nothing.

A connection is a stranger's until a request on it has shown a credential, and then its owner's. An
owner is a path, such as ("routing", "ci") for a team and one of its tokens. Two rules hold:

1. A connection is closed when its deadline passes. It has none while the server is working for it.
2. When the server is full, a new connection takes the place of the oldest one of whoever has most.

Say that a server has room for 512, and one token keeps 490 open:

    strangers 2     routing 500 (ci 490, alice 10)     storage 10

The next caller then costs `ci` its oldest connection, and nobody else anything.
"""

import asyncio
import math
import resource
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import cast

from winnow.farm.runtime.ticks import next_tick

Owner = tuple[str, ...]
STRANGER: Owner = ("",)

FIRST_REQUEST_S = 15  # which includes the TLS handshake
NEXT_REQUEST_S = 45  # longer than any of the farm's own clients keeps an idle connection
MOST_STRANGERS = 2048
CHECK_EVERY_S = 2.5


class Connections:
    def __init__(self, most: int) -> None:
        # A quarter of the descriptors is for those who wait to be accepted, and another for files.
        self._most = min(most, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2)
        self._all = _Group()
        # This is counted and not read off a clock, so that a server's pause is no client's fault.
        self.now_s = 0.0

    async def keep_deadlines(self) -> None:
        while True:
            await next_tick(CHECK_EVERY_S)
            self.now_s += CHECK_EVERY_S
            for connection in [each for each in self._all.members if each.is_overdue]:
                connection.drop()

    def admit(self, accepted: socket.socket, protocol: asyncio.Protocol) -> "AcceptedConnection":
        strangers = self._all.groups.get(STRANGER[0])
        if strangers and len(strangers.members) >= MOST_STRANGERS:
            strangers.most_dispensable().drop()
        elif len(self._all.members) >= self._most:
            self._all.most_dispensable().drop()
        connection = AcceptedConnection(self, accepted, protocol)
        self._all.add(connection, STRANGER)
        return connection

    def move(self, connection: "AcceptedConnection", owner: Owner | None) -> None:
        """Gives an open connection to another owner, or forgets it if that is None."""
        if connection in self._all.members:
            self._all.remove(connection, connection.owner)
            if owner is not None:
                connection.owner = owner
                self._all.add(connection, owner)


class _Group:
    """The connections of all owners whose paths begin alike, the oldest first."""

    def __init__(self) -> None:
        self.members: dict[AcceptedConnection, None] = {}
        self.groups: dict[str, _Group] = {}

    def add(self, connection: "AcceptedConnection", path: Owner) -> None:
        self.members[connection] = None
        if path:
            self.groups.setdefault(path[0], _Group()).add(connection, path[1:])

    def remove(self, connection: "AcceptedConnection", path: Owner) -> None:
        del self.members[connection]
        if path:
            self.groups[path[0]].remove(connection, path[1:])
            if not self.groups[path[0]].members:
                del self.groups[path[0]]

    def most_dispensable(self) -> "AcceptedConnection":
        if not self.groups:
            return next(iter(self.members))
        return max(self.groups.values(), key=lambda each: len(each.members)).most_dispensable()


class AcceptedConnection(asyncio.Protocol):
    """Stands between a transport and the server's own protocol, to which it passes everything."""

    def __init__(
        self, table: Connections, accepted: socket.socket, protocol: asyncio.Protocol
    ) -> None:
        self.owner = STRANGER
        self._due_s = table.now_s + FIRST_REQUEST_S
        self._requests = 0
        self._table = table
        self._protocol = protocol
        self._accepted = accepted
        self._transport: asyncio.Transport | None = None  # once its handshake is over

    def belongs_to(self, owner: Owner) -> None:
        if owner != self.owner:
            self._table.move(self, owner)

    @property
    def is_overdue(self) -> bool:
        return self._due_s < self._table.now_s

    @contextmanager
    def being_served(self) -> Iterator[None]:
        """Lifts the deadline. The server must itself give up on a request whose body stalls."""
        self._requests += 1  # the next may begin while this one is cleared away
        self._renew()
        try:
            yield
        finally:
            self._requests -= 1
            self._renew()

    @contextmanager
    def awaiting_the_client(self, most_s: float) -> Iterator[None]:
        self._due_s = self._table.now_s + most_s
        try:
            yield
        finally:
            self._renew()

    def _renew(self) -> None:
        self._due_s = math.inf if self._requests else self._table.now_s + NEXT_REQUEST_S

    def drop(self) -> None:
        self._table.move(self, None)
        if self._transport is not None:
            self._transport.abort()
        else:
            with suppress(OSError):
                self._accepted.shutdown(socket.SHUT_RDWR)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._protocol.connection_made(transport)

    def connection_lost(self, error: Exception | None) -> None:
        self._table.move(self, None)
        if self._transport is not None:
            self._protocol.connection_lost(error)

    def data_received(self, data: bytes) -> None:
        self._protocol.data_received(data)

    def eof_received(self) -> bool | None:
        return self._protocol.eof_received()

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

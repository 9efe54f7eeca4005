"""Accepts a server's connections so that a crowd of new clients cannot bring it to a standstill.

A TLS handshake takes milliseconds of CPU, and a client waits a few seconds for it. If thousands
were served in their order, each would have left by its turn, and no handshake would be of any use.
So the newest goes first, and one that has hung up gets none. Only one begins in each turn of the
event loop, which leaves time for the clients that are already in.

A client that brings an ordinary trace says so in its first TLS message. Those that do not have a
line of their own, so that a question for a status is not buried under a crowd of uploads.
"""

import asyncio
import resource
import select
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress

from winnow.farm.config import BULK_PROTOCOL
from winnow.farm.runtime.connections import Connections

BACKLOG = 2048
HELLO_BYTES = 4096
# If no connection can be accepted, as for want of descriptors, they wait in the kernel this long.
REST_S = 0.1


class Acceptor:
    def __init__(
        self,
        listener: socket.socket,
        new_protocol: Callable[[], asyncio.Protocol],
        tls: ssl.SSLContext | None,
        connections: Connections,
    ) -> None:
        self._connections = connections
        self._listener = listener
        self._new_protocol = new_protocol
        self._tls = tls
        # Each line has its connections by their descriptors, the oldest first.
        self._waiting: dict[int, socket.socket] = {}
        self._hurried: dict[int, socket.socket] = {}
        self._most_waiting = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4
        self._handshakes: set[asyncio.Task[None]] = set()

    async def run(self) -> None:
        """It closes the listener as it ends."""
        self._listener.setblocking(False)
        silent = select.epoll()  # has each waiting connection until its first message has come
        try:
            while True:
                await self._accept_all(silent)
                for descriptor, _ in silent.poll(0):
                    silent.unregister(descriptor)
                    if self._is_in_a_hurry(self._waiting[descriptor]):
                        self._hurried[descriptor] = self._waiting.pop(descriptor)
                for line in (self._hurried, self._waiting):
                    self._begin_the_newest(line, silent)
                await asyncio.sleep(0)
        finally:
            silent.close()
            for each in (self._listener, *self._waiting.values(), *self._hurried.values()):
                each.close()

    @property
    def _count(self) -> int:
        return len(self._waiting) + len(self._hurried)

    async def _accept_all(self, silent: select.epoll) -> None:
        def add(connection: socket.socket) -> None:
            self._waiting[connection.fileno()] = connection
            if self._tls is not None:
                silent.register(connection, select.EPOLLIN)

        try:
            if not self._count:
                add((await asyncio.get_running_loop().sock_accept(self._listener))[0])
            while self._count < self._most_waiting:
                add(self._listener.accept()[0])
        except OSError:
            if not self._count:
                await asyncio.sleep(REST_S)

    def _is_in_a_hurry(self, connection: socket.socket) -> bool:
        with suppress(OSError):
            hello = connection.recv(HELLO_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
            return bool(hello) and BULK_PROTOCOL.encode() not in hello
        return False

    def _begin_the_newest(self, line: dict[int, socket.socket], silent: select.epoll) -> None:
        def taken(descriptor: int) -> socket.socket:
            with suppress(FileNotFoundError):
                silent.unregister(descriptor)
            return line.pop(descriptor)

        while line and self._has_left(line[oldest := next(iter(line))]):
            taken(oldest).close()
        if line:
            task = asyncio.create_task(self._begin(taken(next(reversed(line)))))
            self._handshakes.add(task)
            task.add_done_callback(self._handshakes.remove)

    def _has_left(self, connection: socket.socket) -> bool:
        """Without TLS, a client may have sent all its request, and still await the answer."""
        poll = select.poll()
        poll.register(connection, select.POLLRDHUP)
        return self._tls is not None and bool(poll.poll(0))

    async def _begin(self, connection: socket.socket) -> None:
        if self._has_left(connection):
            connection.close()
            return
        loop = asyncio.get_running_loop()
        admitted = self._connections.admit(connection, self._new_protocol())
        try:
            await loop.connect_accepted_socket(lambda: admitted, connection, ssl=self._tls)
        except OSError:
            self._connections.move(admitted, None)

"""Accepts a server's connections so that a crowd of new clients cannot bring it to a standstill.

A TLS handshake takes milliseconds of CPU, and a client waits a few seconds for it. If thousands
were served in their order, each would have left by its turn, and no handshake would be of any use.
So the newest goes first, and one that has hung up gets none. Only one begins in each turn of the
event loop, which leaves time for the clients that are already in.
"""

import asyncio
import resource
import select
import socket
import ssl
from collections import deque
from collections.abc import Callable
from contextlib import suppress

# If no connection can be accepted, as for want of descriptors, they wait in the kernel this long.
REST_S = 0.1


class Acceptor:
    def __init__(
        self,
        listener: socket.socket,
        new_protocol: Callable[[], asyncio.Protocol],
        tls: ssl.SSLContext | None,
    ) -> None:
        self._listener = listener
        self._new_protocol = new_protocol
        self._tls = tls
        self._waiting = deque[socket.socket]()  # the oldest first
        self._most_waiting = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4
        self._handshakes: set[asyncio.Task[None]] = set()

    async def run(self) -> None:
        """It closes the listener as it ends."""
        self._listener.setblocking(False)
        try:
            while True:
                await self._accept_all()
                while self._waiting and self._has_left(self._waiting[0]):
                    self._waiting.popleft().close()
                if self._waiting:
                    task = asyncio.create_task(self._begin(self._waiting.pop()))
                    self._handshakes.add(task)
                    task.add_done_callback(self._handshakes.remove)
                await asyncio.sleep(0)
        finally:
            for each in (self._listener, *self._waiting):
                each.close()

    async def _accept_all(self) -> None:
        try:
            if not self._waiting:
                first, _ = await asyncio.get_running_loop().sock_accept(self._listener)
                self._waiting.append(first)
            while len(self._waiting) < self._most_waiting:
                self._waiting.append(self._listener.accept()[0])
        except OSError:
            if not self._waiting:
                await asyncio.sleep(REST_S)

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
        with suppress(OSError):
            await loop.connect_accepted_socket(self._new_protocol, connection, ssl=self._tls)

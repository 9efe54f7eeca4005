"""Connects to a port of one of the target's processes, without ever blocking."""

import errno
import socket
from collections.abc import Sequence
from contextlib import suppress
from itertools import cycle

from winnow.testbed.system.netlink import Address
from winnow.testbed.system.stacks import Stack

# A connection that takes longer is begun afresh, as the kernel would retry only after a second.
_GIVE_UP_S = 0.02


class Dial:
    """Makes connections to one port. Within one machine a connection is complete as soon as
    `connect` returns, unless the listener's queue is full.
    """

    def __init__(
        self, stack: Stack, hosts: Sequence[str], port: int, source: Address | None = None
    ) -> None:
        """The `hosts` are tried in turn. The call comes from `source`, as far as that is free."""
        self.stack, self._source = stack, source
        self._addresses = cycle([(host, port) for host in hosts])
        self._address = next(self._addresses)
        self._socket: socket.socket | None = None
        self._is_calling, self._began_s = False, 0.0
        self.was_refused = False  # at the latest attempt

    def attempt(self, now_s: float) -> socket.socket | None:
        """Returns a connected socket, or None if the caller should try again later."""
        self._socket = self._socket or self._make_socket()
        if not self._is_calling:
            self._is_calling, self._began_s = True, now_s
            self._socket.connect_ex(self._address)
        status = self._socket.connect_ex(self._address)
        is_connected = status in (0, errno.EISCONN)
        # A call to a closed port in the ephemeral range can be given that very port as its own.
        has_met_itself = is_connected and self._socket.getsockname() == self._address
        self.was_refused = status == errno.ECONNREFUSED or has_met_itself
        if is_connected and not has_met_itself:
            connection, self._socket, self._is_calling = self._socket, None, False
            return connection
        if status == errno.ECONNREFUSED:
            self._is_calling = False  # the same socket can call again, which spares the keeper
        elif status != errno.EALREADY or now_s - self._began_s > _GIVE_UP_S:
            self.cancel()
        if not self._is_calling:
            self._address = next(self._addresses)
        if status == errno.EADDRNOTAVAIL and self._source and self._source[1]:
            self._source = (self._source[0], 0)  # an earlier connection has the same two ends
            return self.attempt(now_s)
        return None

    def _make_socket(self) -> socket.socket:
        caller = self.stack.make_caller()
        if self._source:
            caller.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            bind_like(caller, self._source)
        return caller

    def cancel(self) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket, self._is_calling = None, False


def bind_like(unbound: socket.socket, source: Address) -> None:
    """Gives a socket this address, with another port if that one is taken."""
    for address in (source, (source[0], 0)):
        with suppress(OSError):
            unbound.bind(address)
            return

"""Connects to a port of the controller's on loopback, without ever blocking."""

import errno
import socket

from winnow.testbed.channels.ports import LOOPBACK

# A connection that takes longer is begun afresh, as the kernel would retry only after a second.
_GIVE_UP_S = 0.02


class Dial:
    """Makes connections to one port. On loopback a connection is complete as soon as `connect`
    returns, unless the listener's queue is full.
    """

    def __init__(self, port: int) -> None:
        self._address = (LOOPBACK, port)
        self._socket: socket.socket | None = None
        self._began_s = 0.0
        self.was_refused = False  # at the latest attempt

    def attempt(self, now_s: float) -> socket.socket | None:
        """Returns a connected socket, or None if the caller should try again later."""
        if self._socket is None:
            self._socket = socket.socket(socket.AF_INET, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
            self._began_s = now_s
            self._socket.connect_ex(self._address)
        status = self._socket.connect_ex(self._address)
        self.was_refused = status == errno.ECONNREFUSED
        if status in (0, errno.EISCONN):
            connection, self._socket = self._socket, None
            return connection
        if status != errno.EALREADY or now_s - self._began_s > _GIVE_UP_S:
            self.cancel()
        return None

    def cancel(self) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket = None

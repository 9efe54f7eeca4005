"""Asks the kernel about the other end of one of Winnow's connections: whether it has read what it
was sent, and which process holds it.
"""

import os
import socket
from collections.abc import Iterator
from contextlib import suppress

from winnow.testbed.system.netlink import SocketDetails
from winnow.testbed.system.stacks import MACHINES_STACK, StackSocket

_GONE = SocketDetails(unread_bytes=0, inode=0)


def far_end(connection: socket.socket) -> SocketDetails:
    """The socket at the other end. All is 0 if that is closed, or the kernel will not say."""
    stack = connection.stack if isinstance(connection, StackSocket) else MACHINES_STACK
    try:
        return (
            stack.far_stack.find_socket(connection.getpeername(), connection.getsockname()) or _GONE
        )
    except OSError:
        return _GONE


def sockets_of(pid: int) -> Iterator[str]:
    """Yields the inode number of each socket that a process has open.

    The names of its other open files are yielded too, and do no harm to a caller that looks for an
    inode.
    """
    with suppress(OSError), os.scandir(f"/proc/{pid}/fd") as descriptors:
        for descriptor in descriptors:
            with suppress(OSError):
                yield os.readlink(descriptor).removeprefix("socket:[").rstrip("]")  # noqa: PTH115

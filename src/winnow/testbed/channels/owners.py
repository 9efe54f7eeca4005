"""Asks the kernel about the other end of a loopback connection: which process holds it, and whether
that has read what it was sent.

Winnow's proxy usually knows which process is calling it by the connection's source address, since
each process is given its own. Asking is the fallback for a connection that was given none. It fails
if the caller has already sent its message and closed the socket, which is why it is not the first
choice.
"""

import os
import socket
import struct
from collections.abc import Iterator
from contextlib import suppress

# See sock_diag(7).
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _REQUEST = 4, 20, 1
_HEADER = struct.Struct("=IHH8x")
_ANY_STATE, _ANY_COOKIE = b"\xff" * 4, b"\xff" * 8
_UNREAD_AT, _INODE_AT = _HEADER.size + 56, _HEADER.size + 68


def far_inode(connection: socket.socket) -> int:
    """The inode of the socket at the other end, or 0 if that is closed or the kernel will
    not say.
    """
    return _far_number(connection, _INODE_AT)


def far_unread_bytes(connection: socket.socket) -> int:
    """How many bytes wait to be read at the other end, or 0 if the kernel will not say."""
    return _far_number(connection, _UNREAD_AT)


def _far_number(connection: socket.socket, offset: int) -> int:
    try:
        (far_host, far_port), (host, port) = connection.getpeername(), connection.getsockname()
        hosts = socket.inet_aton(far_host), socket.inet_aton(host)
        query = bytes((socket.AF_INET, socket.IPPROTO_TCP, 0, 0)) + _ANY_STATE
        query += struct.pack(">HH16s16s4x", far_port, port, *hosts) + _ANY_COOKIE
        with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as kernel:
            size = _HEADER.size + len(query)
            kernel.send(_HEADER.pack(size, _SOCK_DIAG_BY_FAMILY, _REQUEST) + query)
            answer = kernel.recv(1024, socket.MSG_DONTWAIT)
    except OSError:
        return 0
    is_found = _HEADER.unpack_from(answer)[1] == _SOCK_DIAG_BY_FAMILY
    return int(struct.unpack_from("=I", answer, offset)[0]) if is_found else 0


def sockets_of(pid: int) -> Iterator[str]:
    """Yields the inode number of each socket that a process has open.

    The names of its other open files are yielded too, and do no harm to a caller that looks for an
    inode.
    """
    return (inode for _, inode in descriptors_of(pid))


def descriptors_of(pid: int) -> Iterator[tuple[int, str]]:
    """Yields the same, each with the number by which the process knows it."""
    with suppress(OSError), os.scandir(f"/proc/{pid}/fd") as descriptors:
        for descriptor in descriptors:
            with suppress(OSError):
                what = os.readlink(descriptor)  # noqa: PTH115
                yield int(descriptor.name), what.removeprefix("socket:[").rstrip("]")


def is_udp_in(pid: int, descriptor: int) -> bool:
    try:
        return os.getxattr(f"/proc/{pid}/fd/{descriptor}", "system.sockprotoname")[:3] == b"UDP"
    except OSError:
        return False

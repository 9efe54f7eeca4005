"""The few netlink messages by which Winnow sets a network up, and asks what its sockets are doing.

They are sent on sockets that the keeper has made, since Winnow itself is in another namespace. A
library would open its own, and `ip` would cost a process for each step. See rtnetlink(7) and
sock_diag(7).
"""

import ctypes
import errno
import fcntl
import os
import socket
import struct
from contextlib import suppress
from math import inf
from typing import NamedTuple

SOCK_DIAG = 4
LOOPBACK_INDEX = 1

Address = tuple[str, int]

_HEADER = struct.Struct("=IHH8x")  # length, type and flags
_REQUEST, ACKNOWLEDGE, DUMP, CREATE = 0x1, 0x4, 0x300, 0x400
_ERROR, _DONE = 2, 3
_NEW_LINK, _GET_LINK, _NEW_ADDRESS, _NEW_ROUTE, _SOCKETS_BY_FAMILY = 16, 18, 20, 24, 20
_DELETE_ADDRESS = 21
_MAC, _NAME, _MTU, _LINK_INFO, _OF_FAMILIES, _NAMESPACE = 1, 3, 4, 18, 26, 28
_KIND, _DATA, _PEER = 1, 2, 1
_PEER_ADDRESS, _LOCAL_ADDRESS, _DESTINATION, _INTERFACE = 1, 2, 1, 4
_IPV4_SETTINGS, _IGNORE_ROUTES_WITH_LINKDOWN, _IPV6_ADDRESS_MODE, _NO_OWN_ADDRESS = 1, 29, 8, 1
_UP, _NO_ARP, _LARGEST_MTU = 0x1, 0x80, 0xFFFF
_ETHTOOL, _SET_CHECKSUM_OFFLOAD = 0x8946, 0x17
_KEEPALIVE, _REPEATS = 2, (1, 4)  # among the timers of a socket
_LOCAL_TABLE, _STATIC, _SCOPE_LINK, _SCOPE_HOST, _UNICAST, _LOCAL = 255, 4, 253, 254, 1, 2
_ANY_STATE, _ANY_COOKIE = 0xFFFFFFFF, b"\xff" * 8
_ESTABLISHED, _LISTEN = 1, 10
# The state of a socket that waits for callers: TCP_LISTEN, and for UDP, TCP_CLOSE.
_WAITING_STATES = {socket.IPPROTO_TCP: 1 << _LISTEN, socket.IPPROTO_UDP: 1 << 7}


class SocketDetails(NamedTuple):
    unread_bytes: int
    inode: int
    keepalive_in_s: float = inf  # until it next probes its peer, if it has SO_KEEPALIVE
    is_repeating: bool = False  # it waits for a timer, to send something again


class TcpSocket(NamedTuple):
    port: int  # its own
    is_listener: bool
    inode: int


class FarEnd(NamedTuple):
    interface: int
    name: str


def ask(kernel: socket.socket, kind: int, flags: int, body: bytes) -> list[bytes]:
    """Sends one request, and returns the bodies of the answers. The kernel answers at once."""
    kernel.send(_HEADER.pack(_HEADER.size + len(body), kind, _REQUEST | flags) + body)
    answers: list[bytes] = []
    while True:
        data, at = kernel.recv(1 << 15), 0
        while at < len(data):
            length, kind, _ = _HEADER.unpack_from(data, at)
            if kind in (_ERROR, _DONE):
                if code := -struct.unpack_from("=i", data, at + _HEADER.size)[0]:
                    raise OSError(code, os.strerror(code))
                return answers
            answers.append(data[at + _HEADER.size : at + length])
            at += length + -length % 4
        if not flags:
            return answers


def attribute(kind: int, value: bytes | int) -> bytes:
    data = struct.pack("=I", value) if isinstance(value, int) else value
    return struct.pack("=HH", 4 + len(data), kind) + data + bytes(-len(data) % 4)


def _link(index: int, flags: int = 0) -> bytes:
    return struct.pack("=4xiII", index, flags, flags)


def bring_up(kernel: socket.socket, index: int) -> None:
    ask(kernel, _NEW_LINK, ACKNOWLEDGE, _link(index, _UP))


def take_down(kernel: socket.socket, index: int) -> None:
    ask(kernel, _NEW_LINK, ACKNOWLEDGE, struct.pack("=4xiII", index, 0, _UP))


def _set_for_family(kernel: socket.socket, index: int, family: int, settings: bytes) -> None:
    of_family = attribute(_OF_FAMILIES, attribute(family, settings))
    try:
        ask(kernel, _NEW_LINK, ACKNOWLEDGE, _link(index) + of_family)
    except OSError as error:
        if error.errno != errno.EAFNOSUPPORT:
            raise


def make_transparent(kernel: socket.socket, index: int) -> None:
    """Lets an interface take frames of any size, and keeps it from sending any of its own."""
    ask(kernel, _NEW_LINK, ACKNOWLEDGE, _link(index, _NO_ARP) + attribute(_MTU, _LARGEST_MTU))
    settings = attribute(_IPV6_ADDRESS_MODE, bytes([_NO_OWN_ADDRESS]))
    _set_for_family(kernel, index, socket.AF_INET6, settings)


def ignore_routes_without_carrier(kernel: socket.socket, index: int) -> None:
    settings = attribute(_IPV4_SETTINGS, attribute(_IGNORE_ROUTES_WITH_LINKDOWN, 1))
    _set_for_family(kernel, index, socket.AF_INET, settings)


def await_carrier(kernel: socket.socket, index: int) -> None:
    """The kernel notices a little later that a link's other end is up, unless it is asked."""
    ask(kernel, _GET_LINK, 0, _link(index))


def add_cable(
    kernel: socket.socket, index: int, name: str, far_namespace: int, far: FarEnd | None = None
) -> None:
    """Makes a veth pair. By default both ends get this index and name, each in its namespace."""
    far = far or FarEnd(index, name)
    end = _link(index) + attribute(_NAME, name.encode() + b"\0")
    far_end = _link(far.interface) + attribute(_NAME, far.name.encode() + b"\0")
    far_end += attribute(_NAMESPACE, far_namespace)
    peer = attribute(_PEER, far_end)
    details = attribute(_KIND, b"veth") + attribute(_DATA, peer)
    ask(kernel, _NEW_LINK, ACKNOWLEDGE | CREATE, end + attribute(_LINK_INFO, details))


def add_address(kernel: socket.socket, index: int, host: str, prefix_bits: int) -> None:
    head = struct.pack("=BB2xI", socket.AF_INET, prefix_bits, index)
    address = attribute(_LOCAL_ADDRESS, socket.inet_aton(host))
    ask(kernel, _NEW_ADDRESS, ACKNOWLEDGE | CREATE, head + address)


def set_peer(kernel: socket.socket, index: int, own: str, peer: str, exists: bool) -> None:
    """Adds or removes an address that has one host at the other end of its link."""
    body = struct.pack("=BB2xI", socket.AF_INET, 32, index)
    body += attribute(_LOCAL_ADDRESS, socket.inet_aton(own))
    body += attribute(_PEER_ADDRESS, socket.inet_aton(peer))
    if exists:
        ask(kernel, _NEW_ADDRESS, ACKNOWLEDGE | CREATE, body)
    else:
        ask(kernel, _DELETE_ADDRESS, ACKNOWLEDGE, body)


def set_ipv6_address(
    kernel: socket.socket, index: int, own: bytes, bits: int, exists: bool
) -> None:
    body = struct.pack("=BB2xI", socket.AF_INET6, bits, index) + attribute(_LOCAL_ADDRESS, own)
    if exists:
        ask(kernel, _NEW_ADDRESS, ACKNOWLEDGE | CREATE, body)
    else:
        with suppress(OSError):  # it has gone already if the router has shut the interface
            ask(kernel, _DELETE_ADDRESS, ACKNOWLEDGE, body)


def set_mac_address(kernel: socket.socket, index: int, mac: bytes) -> None:
    ask(kernel, _NEW_LINK, ACKNOWLEDGE, _link(index) + attribute(_MAC, mac))


def switch_off_offloads(kernel: socket.socket, name: str) -> None:
    """Makes an interface send frames as a wire carries them: with checksums, and cut to size."""
    command = ctypes.create_string_buffer(struct.pack("=II", _SET_CHECKSUM_OFFLOAD, 0))
    fcntl.ioctl(kernel, _ETHTOOL, struct.pack("16sP16x", name.encode(), ctypes.addressof(command)))


def add_route(kernel: socket.socket, index: int, host: str, prefix_bits: int, is_own: bool) -> None:
    """Says that these addresses are the namespace's own, or else that they lie beyond this link."""
    scope, kind = (_SCOPE_HOST, _LOCAL) if is_own else (_SCOPE_LINK, _UNICAST)
    head = struct.pack("=BB2x4B4x", socket.AF_INET, prefix_bits, _LOCAL_TABLE, _STATIC, scope, kind)
    where = attribute(_DESTINATION, socket.inet_aton(host)) + attribute(_INTERFACE, index)
    ask(kernel, _NEW_ROUTE, ACKNOWLEDGE | CREATE, head + where)


def find_socket(kernel: socket.socket, own: Address, peer: Address) -> SocketDetails:
    """The TCP socket that would get a packet from `peer` to `own`. That is the listener if there is
    no such connection. Raises FileNotFoundError if there is none.
    """
    family = socket.AF_INET6 if ":" in own[0] else socket.AF_INET
    query = struct.pack("=BB2xI", family, socket.IPPROTO_TCP, _ANY_STATE)
    hosts = socket.inet_pton(family, own[0]), socket.inet_pton(family, peer[0])
    query += struct.pack(">HH16s16s4x", own[1], peer[1], *hosts) + _ANY_COOKIE
    (answer,) = ask(kernel, _SOCKETS_BY_FAMILY, 0, query)
    timer, expires_ms, unread_bytes, inode = struct.unpack_from("=2xB49xII8xI", answer)
    keepalive_in_s = expires_ms / 1000 if timer == _KEEPALIVE else inf
    return SocketDetails(unread_bytes, inode, keepalive_in_s, timer in _REPEATS)


def waiting_ports(kernel: socket.socket, protocol: int, *families: int) -> set[int]:
    """The ports on which some socket of this protocol waits for callers."""
    return bound_ports(kernel, protocol, _WAITING_STATES[protocol], *families)


def bound_ports(
    kernel: socket.socket, protocol: int, states: int = _ANY_STATE, *families: int
) -> set[int]:
    return {int.from_bytes(each[4:6]) for each in _sockets(kernel, protocol, states, *families)}


def tcp_sockets(kernel: socket.socket) -> list[TcpSocket]:
    """All that listen or are connected."""
    return [
        TcpSocket(int.from_bytes(it[4:6]), it[1] == _LISTEN, struct.unpack_from("=I", it, 68)[0])
        for it in _sockets(kernel, socket.IPPROTO_TCP, 1 << _LISTEN | 1 << _ESTABLISHED)
    ]


def _sockets(kernel: socket.socket, protocol: int, states: int, *families: int) -> list[bytes]:
    found = []
    for family in families or (socket.AF_INET, socket.AF_INET6):
        query = struct.pack("=BB2xI48x", family, protocol, states)
        found += ask(kernel, _SOCKETS_BY_FAMILY, DUMP, query)
    return found

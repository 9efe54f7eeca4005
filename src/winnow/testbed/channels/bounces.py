"""Notices the datagrams that a process sends to a port on which nobody in its network listens.

Its sender may never learn of that, so the kernel's "port unreachable" is the only sign.
"""

import socket
from collections.abc import Iterator
from contextlib import suppress

from winnow.testbed.system.netlink import Address
from winnow.testbed.system.stacks import PrivateStack

_PORT_UNREACHABLE = bytes((3, 3))
_ICMP_HEADER_BYTES = 8
_READS_AT_ONCE = 256


class Bounces:
    def __init__(self, stack: PrivateStack) -> None:
        self.socket = stack.make_special(socket.AF_INET, socket.IPPROTO_ICMP)

    def addresses(self) -> Iterator[Address]:
        """Yields where the datagrams that have bounced since the last call were sent to."""
        with suppress(OSError):
            for _ in range(_READS_AT_ONCE):
                notice = _payload_of(self.socket.recv(256))
                if notice.startswith(_PORT_UNREACHABLE):
                    quoted = notice[_ICMP_HEADER_BYTES:]
                    yield socket.inet_ntoa(quoted[16:20]), int.from_bytes(_payload_of(quoted)[2:4])


def _payload_of(ip_packet: bytes) -> bytes:
    return ip_packet[4 * (ip_packet[0] & 0xF) :]

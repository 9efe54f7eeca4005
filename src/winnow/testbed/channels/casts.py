"""Notes the ports to which a process sends the datagrams that Winnow does not carry: multicast,
broadcast and IPv6.

It takes a packet socket, since a raw one gets a multicast only if its sender has joined the group.
"""

import socket
import struct
from contextlib import suppress
from threading import Thread

from winnow.testbed.channels.doors import attach_filter
from winnow.testbed.system.stacks import PrivateStack

_IPV4, _IPV6, _ANY_ETHERTYPE = 0x0800, 0x86DD, 3
_OF_PACKET_SOCKETS, _STATISTICS = 263, 6
_PROTOCOL_AT, _DESTINATION_AT, _NEXT_HEADER_AT = 9, 16, 6
_IPV6_HEADERS_BYTES = {socket.IPPROTO_UDP: 40, socket.IPPROTO_FRAGMENT: 48}
_HEAD_BYTES = 64
_READS_AT_ONCE = 4096  # more than the socket holds
# Classic BPF, as in linux/filter.h.
_LOAD_WORD, _LOAD_BYTE, _IF_EQUAL, _IF_AT_LEAST, _KEEP_BYTES = 0x20, 0x30, 0x15, 0x35, 0x06
_ETHERTYPE = 0xFFFFF000
_UNCARRIED_DATAGRAMS = (
    (_LOAD_WORD, 0, 0, _ETHERTYPE),
    (_IF_EQUAL, 0, 3, _IPV6),
    (_LOAD_BYTE, 0, 0, _NEXT_HEADER_AT),
    (_IF_EQUAL, 8, 0, socket.IPPROTO_UDP),
    (_IF_EQUAL, 7, 8, socket.IPPROTO_FRAGMENT),
    (_IF_EQUAL, 0, 7, _IPV4),
    (_LOAD_BYTE, 0, 0, _PROTOCOL_AT),
    (_IF_EQUAL, 0, 5, socket.IPPROTO_UDP),
    (_LOAD_BYTE, 0, 0, _DESTINATION_AT),
    (_IF_AT_LEAST, 2, 0, 224),
    (_LOAD_BYTE, 0, 0, _DESTINATION_AT + 3),
    (_IF_EQUAL, 0, 1, 255),
    (_KEEP_BYTES, 0, 0, _HEAD_BYTES),
    (_KEEP_BYTES, 0, 0, 0),
)


class Casts:
    def __init__(self, stack: PrivateStack) -> None:
        protocol = socket.htons(_ANY_ETHERTYPE)
        self.socket = stack.make_special(socket.AF_PACKET, protocol, socket.SOCK_DGRAM)
        attach_filter(self.socket, _UNCARRIED_DATAGRAMS)
        self._ports: set[int] = set()
        self._has_lost_any = False

    def read(self) -> None:
        with suppress(OSError):
            for _ in range(_READS_AT_ONCE):
                packet = self.socket.recv(_HEAD_BYTES)
                if packet[0] >> 4 == 4:
                    udp_at = 4 * (packet[0] & 0xF)
                else:
                    udp_at = _IPV6_HEADERS_BYTES.get(packet[_NEXT_HEADER_AT], _HEAD_BYTES)
                self._ports.add(int.from_bytes(packet[udp_at + 2 : udp_at + 4]))

    def ports(self) -> tuple[set[int], bool]:
        """Those that have been sent to, and whether there may have been others."""
        self.read()
        _, lost = struct.unpack("II", self.socket.getsockopt(_OF_PACKET_SOCKETS, _STATISTICS, 8))
        self._has_lost_any |= lost > 0
        return self._ports, self._has_lost_any

    def close(self) -> None:
        """The kernel takes some 35 ms to close a packet socket, which the run need not wait for."""
        Thread(target=self.socket.close).start()

"""Notices what a router sends on its links that Winnow does not carry, such as OSPF's multicast, a
session with a router further away, or one with a password. A correct daemon may fail without it.
"""

import socket
from collections.abc import Collection

from winnow.testbed.channels.doors import attach_filter
from winnow.testbed.system.stacks import PrivateStack

_IPV4, _IPV6, _ARP, _ANY_ETHERTYPE = 0x0800, 0x86DD, 0x0806, 3
_ASKER_AT, _ASKED_FOR_AT = 14, 24  # in ARP
# Classic BPF, as in linux/filter.h.
_LOAD_WORD, _LOAD_BYTE, _LOAD_HALF_AFTER, _FIND_HEADERS_END = 0x20, 0x30, 0x48, 0xB1
_LOAD_WORD_AFTER, _LOAD_BYTE_AFTER, _IF_ANY_BIT = 0x40, 0x50, 0x45
_REMEMBER, _XOR_REMEMBERED, _IF_EQUAL, _KEEP_BYTES = 0x07, 0xAC, 0x15, 0x06
_ETHERTYPE, _PACKET_TYPE = 0xFFFFF000, 0xFFFFF004
_PROTOCOL_AT, _SOURCE_AT, _DESTINATION_AT, _NEXT_HEADER_AT = 9, 12, 16, 6
# Linux puts a signature first among TCP's options: two pads and MD5's, or else that of TCP-AO.
_OPTIONS_AT, _PADDED_MD5_OPTION, _AO_OPTION = 20, 0x01011312, 29
_FLAGS_AT, _SYN = 13, 0x02
_HEAD_BYTES = 64
_IGNORE, _KEEP = (_KEEP_BYTES, 0, 0, 0), (_KEEP_BYTES, 0, 0, _HEAD_BYTES)

_Program = list[tuple[int, int, int, int]]


def _ignoring(load: int, at: int, values: Collection[int]) -> _Program:
    tests = (step for value in values for step in ((_IF_EQUAL, 0, 1, value), _IGNORE))
    return [(load, 0, 0, at), *tests]


def _keeping_signed_calls() -> _Program:
    return [
        (_LOAD_BYTE, 0, 0, _PROTOCOL_AT),
        (_IF_EQUAL, 0, 7, socket.IPPROTO_TCP),
        (_LOAD_BYTE_AFTER, 0, 0, _FLAGS_AT),
        (_IF_ANY_BIT, 0, 5, _SYN),
        (_LOAD_WORD_AFTER, 0, 0, _OPTIONS_AT),
        (_IF_EQUAL, 2, 0, _PADDED_MD5_OPTION),
        (_LOAD_BYTE_AFTER, 0, 0, _OPTIONS_AT),
        (_IF_EQUAL, 0, 1, _AO_OPTION),
        _KEEP,
    ]


def _ignoring_arp_within_a_link() -> _Program:
    """A router may announce itself, or ask for its neighbour before Winnow has told it again."""
    of_arp = [
        (_LOAD_WORD, 0, 0, _ASKER_AT),
        (_REMEMBER, 0, 0, 0),
        (_LOAD_WORD, 0, 0, _ASKED_FOR_AT),
        (_XOR_REMEMBERED, 0, 0, 0),
        (_IF_ANY_BIT, 0, 1, 0xFFFFFFFE),
        _KEEP,
        _IGNORE,
    ]
    return [(_LOAD_WORD, 0, 0, _ETHERTYPE), (_IF_EQUAL, 0, len(of_arp), _ARP), *of_arp]


def _all_but_the_carried(ports: Collection[int]) -> _Program:
    """What kernels say by themselves, in ICMP and its like, is ignored too."""
    of_ipv6 = _ignoring(
        _LOAD_BYTE, _NEXT_HEADER_AT, (socket.IPPROTO_HOPOPTS, socket.IPPROTO_ICMPV6)
    )
    return [
        *_ignoring(_LOAD_WORD, _PACKET_TYPE, [socket.PACKET_OUTGOING]),
        *_ignoring_arp_within_a_link(),
        (_LOAD_WORD, 0, 0, _ETHERTYPE),
        (_IF_EQUAL, len(of_ipv6) + 2, 0, _IPV4),
        (_IF_EQUAL, 0, len(of_ipv6), _IPV6),
        *of_ipv6,
        _KEEP,
        *_ignoring(_LOAD_BYTE, _PROTOCOL_AT, (socket.IPPROTO_ICMP, socket.IPPROTO_IGMP)),
        # The addresses of a link's two ends differ only in their last bit.
        (_LOAD_WORD, 0, 0, _SOURCE_AT),
        (_REMEMBER, 0, 0, 0),
        (_LOAD_WORD, 0, 0, _DESTINATION_AT),
        (_XOR_REMEMBERED, 0, 0, 0),
        (_IF_EQUAL, 1, 0, 1),
        _KEEP,
        (_FIND_HEADERS_END, 0, 0, 0),
        *_keeping_signed_calls(),
        *_ignoring(_LOAD_HALF_AFTER, 0, ports),
        *_ignoring(_LOAD_HALF_AFTER, 2, ports),
        _KEEP,
    ]


class UncarriedWatch:
    def __init__(self, outside: PrivateStack, declared_ports: Collection[int]) -> None:
        self.socket = outside.make_special(
            socket.AF_PACKET, socket.htons(_ANY_ETHERTYPE), socket.SOCK_DGRAM
        )
        attach_filter(self.socket, _all_but_the_carried(declared_ports))

    def describe_next(self) -> str:
        """Call it when the socket is ready."""
        packet, (interface, ethertype, *_) = self.socket.recvfrom(_HEAD_BYTES)
        if ethertype == _ARP:
            return f"an ARP request for {socket.inet_ntoa(packet[_ASKED_FOR_AT:][:4])}"
        if ethertype != _IPV4:
            return f"{'IPv6' if ethertype == _IPV6 else 'a frame that is not IP'} on {interface}"
        protocol, dest = packet[_PROTOCOL_AT], socket.inet_ntoa(packet[_DESTINATION_AT:][:4])
        if protocol not in (socket.IPPROTO_TCP, socket.IPPROTO_UDP):
            return f"IP protocol {protocol} to {dest}"
        segment = packet[4 * (packet[0] & 0xF) :]
        signatures = _PADDED_MD5_OPTION.to_bytes(4), _AO_OPTION.to_bytes(1)
        is_signed = protocol == socket.IPPROTO_TCP and segment.startswith(signatures, _OPTIONS_AT)
        what = "a call with a TCP password" if is_signed else "a packet"
        return f"{what} to {dest}:{int.from_bytes(segment[2:4])}"

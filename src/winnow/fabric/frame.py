"""Ethernet frames. A frame is parsed once, when it enters the network. Switches then change only
its parsed fields, and it is turned back into bytes only to be sent to a controller in a packet-in.
"""

import zlib
from collections.abc import Iterator
from functools import cache
from struct import pack

from msgspec import Struct

from winnow.fabric.openflow import fields
from winnow.fabric.openflow.fields import VLAN_DEI, VLAN_PCP, VLAN_TPID, VLAN_VID, Field
from winnow.fabric.openflow.wire import cached_if_short
from winnow.trace.targets.reach import PLAIN_TRAFFIC, is_of_ipv6

ETHERNET_HEADER_BYTES = 14
MAX_VLAN_TAGS = 8
_MIN_FRAME_BYTES = 60
_MARK_AT = 54  # where the payload of a TCP segment begins
_TAG_MASK = VLAN_VID.mask | VLAN_PCP.mask | VLAN_DEI.mask | VLAN_TPID.mask
_ADDRESSES = (fields.ETH_SRC, fields.IPV4_SRC, fields.ETH_DST, fields.IPV4_DST)
_SOURCE_PORT = 49152
_TCP_SYN = 2
_ECHO_REQUEST = 8
_BROADCAST = b"\xff" * 6
_ARP_REQUEST, _ARP_REPLY = 1, 2
_ARP_TYPE = fields.ETHERTYPE_ARP.to_bytes(2)
_ARP_MARK = slice(20, 42)  # the operation and the four addresses


class _Shape:
    """The layout of one protocol header, such as IPv4's.

    It is made from the header's fields in order, and a plain number among them skips so many bits.
    """

    def __init__(self, *parts: Field | int) -> None:
        self.shifts: dict[Field, int] = {}  # how many bits of the header follow each field
        bits = 0
        for part in reversed(parts):
            if isinstance(part, Field):
                self.shifts[part] = bits
            bits += part.bits if isinstance(part, Field) else part
        self.size_bytes = bits // 8


_ETHERNET = _Shape(fields.ETH_DST, fields.ETH_SRC, fields.ETH_TYPE)
_TRAFFIC_CLASS = (fields.IP_DSCP, fields.IP_ECN)
_NETWORK_SHAPES = {
    fields.ETHERTYPE_ARP: _Shape(
        48, fields.ARP_OP, fields.ARP_SHA, fields.ARP_SPA, fields.ARP_THA, fields.ARP_TPA
    ),
    fields.ETHERTYPE_IPV4: _Shape(
        8, *_TRAFFIC_CLASS, 48, fields.IP_TTL, fields.IP_PROTO, 16, fields.IPV4_SRC, fields.IPV4_DST
    ),
    fields.ETHERTYPE_IPV6: _Shape(
        *(4, *_TRAFFIC_CLASS, fields.IPV6_FLABEL, 16, fields.IP_PROTO, fields.IP_TTL),
        *(fields.IPV6_SRC, fields.IPV6_DST),
    ),
    **dict.fromkeys(
        fields.ETHERTYPES_MPLS, _Shape(fields.MPLS_LABEL, fields.MPLS_TC, fields.MPLS_BOS, 8)
    ),
}
_TRANSPORT_SHAPES = {
    fields.PROTO_TCP: _Shape(fields.TCP_SRC, fields.TCP_DST, 128),
    fields.PROTO_UDP: _Shape(fields.UDP_SRC, fields.UDP_DST, 32),
    fields.PROTO_SCTP: _Shape(fields.SCTP_SRC, fields.SCTP_DST, 64),
    fields.PROTO_ICMP: _Shape(fields.ICMPV4_TYPE, fields.ICMPV4_CODE, 16),
    fields.PROTO_ICMPV6: _Shape(fields.ICMPV6_TYPE, fields.ICMPV6_CODE, 16),
}
_CHECKSUM_OFFSETS = {
    fields.PROTO_TCP: 16,
    fields.PROTO_UDP: 6,
    fields.PROTO_ICMP: 2,
    fields.PROTO_ICMPV6: 2,
}
_NEIGHBOUR_DISCOVERY_TYPES = (b"\x87", b"\x88")
_NEIGHBOUR_TARGET = _Shape(64, fields.IPV6_ND_TARGET)
_NEIGHBOUR_OPTIONS = {
    b"\x01\x01": _Shape(16, fields.IPV6_ND_SLL),
    b"\x02\x01": _Shape(16, fields.IPV6_ND_TLL),
}


class Frame(Struct, frozen=True, gc=False, cache_hash=True):
    headers: int  # the current header fields and outermost VLAN tag, packed as in fields.py
    inner_tags: bytes  # any VLAN tags beneath the outermost one
    original: bytes  # the frame's bytes when it entered the network, without VLAN tags

    @property
    def is_tagged(self) -> bool:
        return bool(self.headers & VLAN_TPID.mask)

    @property
    def vlan(self) -> int | None:
        """The VLAN id of the outermost tag, or None if the frame is untagged."""
        return VLAN_VID.read(self.headers) & 0xFFF if self.is_tagged else None

    @property
    def size_bytes(self) -> int:
        return len(self.original) + len(self.inner_tags) + 4 * self.is_tagged

    @property
    def mark(self) -> bytes:
        """The bytes by which a host's frame is known again, though its headers were rewritten."""
        if self.original.startswith(_ARP_TYPE, 12):
            return self.original[_ARP_MARK]
        return self.original[_MARK_AT:_MIN_FRAME_BYTES]

    def marked_as(self, name: str) -> "Frame":
        """Returns a copy of an `ipv4_frame` with a hash of this name at the end of its payload. The
        mark's words add up to zero, so the frame's checksums stay right.
        """
        digest = zlib.crc32(name.encode()).to_bytes(4)
        original = self.original[:_MARK_AT] + digest + _checksum(digest)
        return Frame(self.headers, self.inner_tags, original)

    def with_field(self, field: Field, value: int) -> "Frame":
        """Returns a copy with the field set, or the frame itself if it has no such header."""
        exists = self.is_tagged if field is VLAN_VID else field.exists_in(self.headers)
        if not exists:
            return self
        return Frame(field.write(self.headers, value), self.inner_tags, self.original)

    def with_tag_pushed(self, ethertype: int) -> "Frame":
        """Returns a copy with a new outermost VLAN tag, which has the id of the tag beneath it."""
        headers = VLAN_TPID.write(self.headers, ethertype) | fields.VLAN_PRESENT << VLAN_VID.shift
        return Frame(headers, self._tags(), self.original)

    def in_vlan(self, vlan: int | None) -> "Frame":
        if vlan is None:
            return self
        return self.with_tag_pushed(0x8100).with_field(VLAN_VID, vlan | fields.VLAN_PRESENT)

    def with_tag_popped(self) -> "Frame":
        return _tagged(self.headers & ~_TAG_MASK, self.inner_tags, self.original)

    def to_bytes(self) -> bytes:
        if parse_frame(self.original).headers == self.headers & ~_TAG_MASK:
            return self.original[:12] + self._tags() + self.original[12:]
        data = bytearray(self.original)
        for place, shape in _layers(self.original):
            header = int.from_bytes(data[place])
            for field, shift in shape.shifts.items():
                header = header & ~(field.ones << shift) | field.read(self.headers) << shift
            data[place] = header.to_bytes(shape.size_bytes)
        if data[ETHERNET_HEADER_BYTES:] != self.original[ETHERNET_HEADER_BYTES:]:
            _mend_checksums(self.original, data)
        return bytes(data[:12] + self._tags() + data[12:])

    def _tags(self) -> bytes:
        if not self.is_tagged:
            return b""
        control = VLAN_PCP.read(self.headers) << 13 | VLAN_DEI.read(self.headers) << 12
        control |= VLAN_VID.read(self.headers) & 0xFFF
        return pack("!HH", VLAN_TPID.read(self.headers), control) + self.inner_tags


@cached_if_short
def parse_frame(data: bytes) -> Frame:
    """Parses any bytes as an Ethernet frame. The fields of a header that is cut short are zero."""
    end = 12
    while int.from_bytes(data[end : end + 2]) in fields.ETHERTYPES_VLAN and len(data) >= end + 6:
        end += 4
    untagged = data[:12] + data[end:]
    headers = 0
    for place, shape in _layers(untagged):
        header = int.from_bytes(untagged[place])
        for field, shift in shape.shifts.items():
            headers |= (header >> shift & field.ones) << field.shift
    return _tagged(headers, data[12:end], untagged)


def ipv4_frame(
    source_mac: bytes, source_ip: bytes, mac: bytes, ip: bytes, traffic: str = PLAIN_TRAFFIC
) -> Frame:
    """Builds the frame that one host sends another: a minimal UDP datagram, TCP SYN or ping.

    One with DSCP 1 stands for a packet of IPv6, which only the routers' probes really send.
    """
    # The checker needs one for each pair of hosts, and to parse each would take longer than this.
    headers = _headers_without_addresses(traffic)
    for field, address in zip(_ADDRESSES, (source_mac, source_ip, mac, ip), strict=True):
        headers |= int.from_bytes(address) << field.shift
    return Frame(headers, b"", _ipv4_bytes(source_mac, source_ip, mac, ip, traffic))


@cache
def _headers_without_addresses(traffic: str) -> int:
    return parse_frame(_ipv4_bytes(bytes(6), bytes(4), bytes(6), bytes(4), traffic)).headers


def _ipv4_bytes(source_mac: bytes, source_ip: bytes, mac: bytes, ip: bytes, traffic: str) -> bytes:
    protocol, segment = _segment(traffic, source_ip + ip)
    start = pack("!BBHIBB", 0x45, 4 * is_of_ipv6(traffic), 20 + len(segment), 0, 64, protocol)
    packet = start + _checksum(start + source_ip + ip) + source_ip + ip + segment
    return mac + source_mac + fields.ETHERTYPE_IPV4.to_bytes(2) + packet


def _segment(traffic: str, addresses: bytes) -> tuple[int, bytes]:
    size_bytes = _MIN_FRAME_BYTES - ETHERNET_HEADER_BYTES - 20
    name, _, port = traffic.replace("6:", ":").partition(":")
    if name == "udp":  # UDP allows a checksum of zero, so none is computed
        udp = pack("!HHH", _SOURCE_PORT, int(port), size_bytes)
        return fields.PROTO_UDP, udp.ljust(size_bytes, b"\0")
    if name == "tcp":
        protocol = fields.PROTO_TCP
        start = pack("!HH8xBBH", _SOURCE_PORT, int(port), 0x50, _TCP_SYN, 0xFFFF)
        covered = addresses + pack("!HH", protocol, size_bytes) + start
    else:
        protocol = fields.PROTO_ICMP
        covered = start = bytes((_ECHO_REQUEST, 0))
    return protocol, (start + _checksum(covered)).ljust(size_bytes, b"\0")


def _checksum(words: bytes) -> bytes:
    return (-int.from_bytes(words) % 0xFFFF).to_bytes(2)


def gratuitous_arp(mac: bytes, ip: bytes) -> Frame:
    return arp_request(mac, ip, ip)


def arp_request(mac: bytes, ip: bytes, wanted_ip: bytes) -> Frame:
    return _arp(_BROADCAST, _ARP_REQUEST, mac, ip, bytes(6) + wanted_ip)


def arp_reply(frame: Frame, mac: bytes, ip: bytes) -> Frame | None:
    """Builds the reply of the host with this MAC and IP address to an ARP request. Returns None
    unless the frame is an untagged request for that address from another host.
    """

    def read(field: Field) -> bytes:
        return field.read(frame.headers).to_bytes(field.size_bytes)

    if fields.ARP_OP.read(frame.headers) != _ARP_REQUEST or read(fields.ARP_TPA) != ip:
        return None
    asker = read(fields.ARP_SHA)
    if frame.is_tagged or asker == mac or read(fields.ETH_DST) not in (mac, _BROADCAST):
        return None
    return _arp(asker, _ARP_REPLY, mac, ip, asker + read(fields.ARP_SPA))


def _arp(to: bytes, operation: int, mac: bytes, ip: bytes, target: bytes) -> Frame:
    start = pack("!HHHBBH", fields.ETHERTYPE_ARP, 1, fields.ETHERTYPE_IPV4, 6, 4, operation)
    return parse_frame((to + mac + start + mac + ip + target).ljust(_MIN_FRAME_BYTES, b"\0"))


def _tagged(headers: int, tags: bytes, original: bytes) -> Frame:
    if tags:
        control = int.from_bytes(tags[2:4])
        headers |= int.from_bytes(tags[:2]) << VLAN_TPID.shift
        headers |= (control & 0xFFF | fields.VLAN_PRESENT) << VLAN_VID.shift
        headers |= (control >> 12 & 1) << VLAN_DEI.shift
        headers |= control >> 13 << VLAN_PCP.shift
    return Frame(headers, tags[4:], original)


def _layers(data: bytes) -> Iterator[tuple[slice, _Shape]]:
    """Yields the position and the layout of each complete header in an untagged frame."""
    for offset, shape in _announced_layers(data):
        if offset + shape.size_bytes > len(data):
            return
        yield slice(offset, offset + shape.size_bytes), shape


def _announced_layers(data: bytes) -> Iterator[tuple[int, _Shape]]:
    """Yields the offset and layout of each header that a frame claims to have, going by its
    ethertype and IP protocol. The frame may be too short to hold them.
    """
    yield 0, _ETHERNET
    network = _NETWORK_SHAPES.get(int.from_bytes(data[12:14]))
    if network is None:
        return
    yield ETHERNET_HEADER_BYTES, network
    protocol, offset = _transport_of(data)
    if protocol not in _TRANSPORT_SHAPES:
        return
    yield offset, _TRANSPORT_SHAPES[protocol]
    if protocol == fields.PROTO_ICMPV6 and data[offset : offset + 1] in _NEIGHBOUR_DISCOVERY_TYPES:
        yield offset, _NEIGHBOUR_TARGET
        option = _NEIGHBOUR_OPTIONS.get(data[offset + 24 : offset + 26])
        if option is not None:
            yield offset + 24, option


def _transport_of(data: bytes) -> tuple[int | None, int]:
    """The protocol number and the offset of the header that follows the frame's IP header."""
    ethertype = int.from_bytes(data[12:14])
    if ethertype == fields.ETHERTYPE_IPV6:
        return data[20], ETHERNET_HEADER_BYTES + 40
    if ethertype == fields.ETHERTYPE_IPV4:
        header_bytes = (data[14] & 0xF) * 4
        is_later_fragment = int.from_bytes(data[20:22]) & 0x1FFF
        if header_bytes >= 20 and not is_later_fragment:
            return data[23], ETHERNET_HEADER_BYTES + header_bytes
    return None, 0


def _mend_checksums(before: bytes, after: bytearray) -> None:
    """Updates the IP and transport checksums after header fields were rewritten. Each is adjusted
    by the difference (RFC 1624), as a real switch does it, so a wrong checksum stays wrong.
    """

    def change(start: int, end: int) -> int:
        # Modulo 0xFFFF, a big-endian number equals the sum of its 16-bit words.
        return int.from_bytes(after[start:end]) - int.from_bytes(before[start:end])

    def adjusted(offset: int, by: int) -> int:
        checksum = int.from_bytes(before[offset : offset + 2])
        return (checksum - by) % 0xFFFF if by else checksum

    is_ipv4 = int.from_bytes(before[12:14]) == fields.ETHERTYPE_IPV4
    if is_ipv4:
        after[24:26] = adjusted(24, change(14, 34)).to_bytes(2)
    protocol, start = _transport_of(before)
    if protocol not in _CHECKSUM_OFFSETS or start + _TRANSPORT_SHAPES[protocol].size_bytes > len(
        before
    ):
        return
    offset = start + _CHECKSUM_OFFSETS[protocol]
    addresses = change(26, 34) if is_ipv4 else change(22, 54)
    covered = change(start, start + 4) + (0 if protocol == fields.PROTO_ICMP else addresses)
    checksum = adjusted(offset, covered)
    if protocol == fields.PROTO_UDP:
        # Zero means that the sender computed none.
        checksum = (checksum or 0xFFFF) if any(before[offset : offset + 2]) else 0
    after[offset : offset + 2] = checksum.to_bytes(2)

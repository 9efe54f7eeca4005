"""Ethernet frames: parsed once on entering the network, and written back only for a packet-in."""

from collections.abc import Iterator
from functools import lru_cache
from struct import pack

from msgspec import Struct

from winnow.fabric.openflow import fields
from winnow.fabric.openflow.fields import (
    VLAN_DEI,
    VLAN_PCP,
    VLAN_PRESENT,
    VLAN_TPID,
    VLAN_VID,
    Field,
)
from winnow.trace.targets.reach import PLAIN_TRAFFIC

ETHERNET_HEADER_BYTES = 14
MAX_VLAN_TAGS = 8
_MIN_FRAME_BYTES = 60
_LONGEST_CACHED_BYTES = 256
_TAG_MASK = VLAN_VID.mask | VLAN_PCP.mask | VLAN_DEI.mask | VLAN_TPID.mask
_SOURCE_PORT = 49152
_TCP_SYN = 2
_ECHO_REQUEST = 8
_BROADCAST = b"\xff" * 6
_ARP_REQUEST, _ARP_REPLY = 1, 2

# For each header: its length, and each field with the number of header bits up to its end.
_Shape = tuple[int, tuple[tuple[Field, int], ...]]
_ETHERNET: _Shape = (14, ((fields.ETH_DST, 48), (fields.ETH_SRC, 96), (fields.ETH_TYPE, 112)))
_ARP: _Shape = (
    28,
    (
        (fields.ARP_OP, 64),
        (fields.ARP_SHA, 112),
        (fields.ARP_SPA, 144),
        (fields.ARP_THA, 192),
        (fields.ARP_TPA, 224),
    ),
)
_IPV4: _Shape = (
    20,
    (
        (fields.IP_DSCP, 14),
        (fields.IP_ECN, 16),
        (fields.IP_TTL, 72),
        (fields.IP_PROTO, 80),
        (fields.IPV4_SRC, 128),
        (fields.IPV4_DST, 160),
    ),
)
_IPV6: _Shape = (
    40,
    (
        (fields.IP_DSCP, 10),
        (fields.IP_ECN, 12),
        (fields.IPV6_FLABEL, 32),
        (fields.IP_PROTO, 56),
        (fields.IP_TTL, 64),
        (fields.IPV6_SRC, 192),
        (fields.IPV6_DST, 320),
    ),
)
_MPLS: _Shape = (4, ((fields.MPLS_LABEL, 20), (fields.MPLS_TC, 23), (fields.MPLS_BOS, 24)))
_NETWORK_SHAPES = {
    fields.ETHERTYPE_ARP: _ARP,
    fields.ETHERTYPE_IPV4: _IPV4,
    fields.ETHERTYPE_IPV6: _IPV6,
    **dict.fromkeys(fields.ETHERTYPES_MPLS, _MPLS),
}
_TRANSPORT_SHAPES: dict[int, _Shape] = {
    fields.PROTO_TCP: (20, ((fields.TCP_SRC, 16), (fields.TCP_DST, 32))),
    fields.PROTO_UDP: (8, ((fields.UDP_SRC, 16), (fields.UDP_DST, 32))),
    fields.PROTO_SCTP: (12, ((fields.SCTP_SRC, 16), (fields.SCTP_DST, 32))),
    fields.PROTO_ICMP: (4, ((fields.ICMPV4_TYPE, 8), (fields.ICMPV4_CODE, 16))),
    fields.PROTO_ICMPV6: (4, ((fields.ICMPV6_TYPE, 8), (fields.ICMPV6_CODE, 16))),
}
_CHECKSUM_OFFSETS = {
    fields.PROTO_TCP: 16,
    fields.PROTO_UDP: 6,
    fields.PROTO_ICMP: 2,
    fields.PROTO_ICMPV6: 2,
}
_NEIGHBOUR_DISCOVERY_TYPES = (b"\x87", b"\x88")
_NEIGHBOUR_TARGET: _Shape = (24, ((fields.IPV6_ND_TARGET, 192),))
_NEIGHBOUR_OPTIONS: dict[bytes, _Shape] = {
    b"\x01\x01": (8, ((fields.IPV6_ND_SLL, 64),)),
    b"\x02\x01": (8, ((fields.IPV6_ND_TLL, 64),)),
}


class Frame(Struct, frozen=True, gc=False, cache_hash=True):
    headers: int  # as they are now, packed as in fields.py, with the outermost VLAN tag
    inner_tags: bytes  # the VLAN tags beneath that one
    original: bytes  # as it entered the network, less its VLAN tags

    @property
    def is_tagged(self) -> bool:
        return bool(self.headers & VLAN_TPID.mask)

    @property
    def vlan(self) -> int | None:
        """That of the outermost tag."""
        return VLAN_VID.read(self.headers) & 0xFFF if self.is_tagged else None

    @property
    def size_bytes(self) -> int:
        return len(self.original) + len(self.inner_tags) + 4 * self.is_tagged

    def with_field(self, field: Field, value: int) -> "Frame":
        """Setting a field of a header that the frame lacks does nothing."""
        exists = self.is_tagged if field is VLAN_VID else field.exists_in(self.headers)
        if not exists:
            return self
        return Frame(field.write(self.headers, value), self.inner_tags, self.original)

    def with_tag_pushed(self, ethertype: int) -> "Frame":
        """The new tag starts as a copy of the one beneath it."""
        headers = VLAN_TPID.write(self.headers, ethertype) | VLAN_PRESENT << VLAN_VID.shift
        return Frame(headers, self._tags(), self.original)

    def in_vlan(self, vlan: int | None) -> "Frame":
        if vlan is None:
            return self
        return self.with_tag_pushed(0x8100).with_field(VLAN_VID, vlan | VLAN_PRESENT)

    def with_tag_popped(self) -> "Frame":
        return _tagged(self.headers & ~_TAG_MASK, self.inner_tags, self.original)

    def to_bytes(self) -> bytes:
        if parse_frame(self.original).headers == self.headers & ~_TAG_MASK:
            return self.original[:12] + self._tags() + self.original[12:]
        data = bytearray(self.original)
        for offset, (size_bytes, places) in _layers(self.original):
            header = int.from_bytes(data[offset : offset + size_bytes])
            for field, end_bit in places:
                shift = size_bytes * 8 - end_bit
                header = header & ~(field.ones << shift) | field.read(self.headers) << shift
            data[offset : offset + size_bytes] = header.to_bytes(size_bytes)
        if data[ETHERNET_HEADER_BYTES:] != self.original[ETHERNET_HEADER_BYTES:]:
            _mend_checksums(self.original, data)
        return bytes(data[:12] + self._tags() + data[12:])

    def _tags(self) -> bytes:
        if not self.is_tagged:
            return b""
        control = VLAN_PCP.read(self.headers) << 13 | VLAN_DEI.read(self.headers) << 12
        control |= VLAN_VID.read(self.headers) & 0xFFF
        return pack("!HH", VLAN_TPID.read(self.headers), control) + self.inner_tags


def parse_frame(data: bytes) -> Frame:
    """Any bytes will do: the fields of a header that is cut short are zero."""
    return _parse_short(data) if len(data) <= _LONGEST_CACHED_BYTES else _parse(data)


def _parse(data: bytes) -> Frame:
    end = 12
    while int.from_bytes(data[end : end + 2]) in fields.ETHERTYPES_VLAN and len(data) >= end + 6:
        end += 4
    untagged = data[:12] + data[end:]
    headers = 0
    for offset, (size_bytes, places) in _layers(untagged):
        header = int.from_bytes(untagged[offset : offset + size_bytes])
        for field, end_bit in places:
            headers |= (header >> size_bytes * 8 - end_bit & field.ones) << field.shift
    return _tagged(headers, data[12:end], untagged)


# Controllers send the same probes round after round.
_parse_short = lru_cache(maxsize=8192)(_parse)


def ipv4_frame(
    source_mac: bytes, source_ip: bytes, mac: bytes, ip: bytes, traffic: str = PLAIN_TRAFFIC
) -> Frame:
    """What one host sends another: the smallest UDP datagram, TCP SYN or ping."""
    protocol, segment = _segment(traffic, source_ip + ip)
    start = pack("!BBHIBB", 0x45, 0, 20 + len(segment), 0, 64, protocol)
    packet = start + _checksum(start + source_ip + ip) + source_ip + ip + segment
    return parse_frame(mac + source_mac + fields.ETHERTYPE_IPV4.to_bytes(2) + packet)


def _segment(traffic: str, addresses: bytes) -> tuple[int, bytes]:
    size_bytes = _MIN_FRAME_BYTES - ETHERNET_HEADER_BYTES - 20
    name, _, port = traffic.partition(":")
    if name == "udp":  # which may go without a checksum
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
    return _arp(_BROADCAST, _ARP_REQUEST, mac, ip, bytes(6) + ip)


def arp_reply(frame: Frame, mac: bytes, ip: bytes) -> Frame | None:
    """A host's answer, if the frame is another's untagged ARP request for its address."""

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
        headers |= (control & 0xFFF | VLAN_PRESENT) << VLAN_VID.shift
        headers |= (control >> 12 & 1) << VLAN_DEI.shift
        headers |= control >> 13 << VLAN_PCP.shift
    return Frame(headers, tags[4:], original)


def _layers(data: bytes) -> Iterator[tuple[int, _Shape]]:
    """The offset and the shape of each whole header of an untagged frame."""
    for offset, shape in _announced_layers(data):
        if offset + shape[0] > len(data):
            return
        yield offset, shape


def _announced_layers(data: bytes) -> Iterator[tuple[int, _Shape]]:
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
    """The protocol and the offset of the header that follows a whole IP header."""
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
    """Adjust each checksum by what changed (RFC 1624), so that a wrong one stays wrong."""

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
    if protocol not in _CHECKSUM_OFFSETS or start + _TRANSPORT_SHAPES[protocol][0] > len(before):
        return
    offset = start + _CHECKSUM_OFFSETS[protocol]
    addresses = change(26, 34) if is_ipv4 else change(22, 54)
    covered = change(start, start + 4) + (0 if protocol == fields.PROTO_ICMP else addresses)
    checksum = adjusted(offset, covered)
    if protocol == fields.PROTO_UDP:
        # Zero means that the sender computed none.
        checksum = (checksum or 0xFFFF) if any(before[offset : offset + 2]) else 0
    after[offset : offset + 2] = checksum.to_bytes(2)

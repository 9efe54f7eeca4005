"""Takes the Ethernet frames on a link between routers apart, and puts them together again.

A packet library takes some hundred microseconds for a frame, and this is done for every one.
"""

import struct
from socket import IPPROTO_ICMPV6, IPPROTO_TCP, IPPROTO_UDP
from typing import NamedTuple

IPV4, IPV6, ARP = b"\x08\x00", b"\x86\xdd", b"\x08\x06"
FIN, SYN, RESET, PUSH, ACK = 0x01, 0x02, 0x04, 0x08, 0x10
HIGHEST_TTL = 255

_VLAN_TAGS = (b"\x81\x00", b"\x88\xa8")
_FRAGMENT = 44  # IPv6's number for that header
_CHECKSUM_AT = {IPPROTO_TCP: 16, IPPROTO_UDP: 6, IPPROTO_ICMPV6: 2}
_TCP = struct.Struct("!HHIIBBH2xH")
_END_OF_OPTIONS, _PADDING = 0, 1
_SOLICITATION, _ADVERTISEMENT = b"\x87", b"\x88"
_SOLICITED_AND_OVERRIDING = b"\x60\0\0\0"


def contents_at(frame: bytes) -> int:
    """Where the Ethernet header ends, with its VLAN tags. Its last two bytes are the ethertype."""
    at = 14
    while frame[at - 2 : at] in _VLAN_TAGS:
        at += 4
    return at


def _checksum(data: bytes) -> bytes:
    """As in RFC 1071."""
    return (-int.from_bytes(data + bytes(len(data) % 2)) % 0xFFFF).to_bytes(2)


class Packet(NamedTuple):
    """An IPv4 or IPv6 packet."""

    head: bytes  # all that comes before it in its frame
    header: bytes
    protocol: int
    source: bytes
    dest: bytes
    payload: bytes

    @property
    def ports(self) -> tuple[int, int]:
        return int.from_bytes(self.payload[:2]), int.from_bytes(self.payload[2:4])

    def frame_with(self, payload: bytes) -> bytes:
        """Makes a frame with these headers, and mends its lengths and checksums."""
        header, addresses = self.header, self.source + self.dest
        if at := _CHECKSUM_AT.get(self.protocol):
            before, after = payload[:at], payload[at + 2 :]
            summed = addresses + struct.pack("!HH", self.protocol, len(payload)) + before + after
            checksum = _checksum(summed)
            is_no_checksum = self.protocol == IPPROTO_UDP and not any(checksum)
            payload = before + (b"\xff\xff" if is_no_checksum else checksum) + after
        if len(self.source) == 16:
            header = header[:4] + len(payload).to_bytes(2) + header[6:8] + addresses
        else:
            before = header[:2] + (len(header) + len(payload)).to_bytes(2) + header[4:10]
            after = addresses + header[20:]
            header = before + _checksum(before + after) + after
        return self.head + header + payload

    def as_new(self) -> "Packet":
        """The same with the highest TTL, and without the fields that differ from copy to copy."""
        header, ttl = self.header, bytes([HIGHEST_TTL])
        if len(self.source) == 16:
            return self._replace(header=b"\x60" + bytes(3) + header[4:7] + ttl + header[8:])
        return self._replace(header=header[:4] + bytes(2) + header[6:8] + ttl + header[9:])

    def turned_round(self) -> "Packet":
        """The headers of an answer from the next hop."""
        head = self.head[6:12] + self.head[:6] + self.head[12:]
        return self.as_new()._replace(head=head, source=self.dest, dest=self.source)


def ipv6_frame(head: bytes, protocol: int, source: bytes, dest: bytes, payload: bytes) -> bytes:
    """`head` is an Ethernet header with its VLAN tags, but without its ethertype."""
    header = b"\x60" + bytes(5) + bytes([protocol, HIGHEST_TTL])
    return Packet(head + IPV6, header, protocol, source, dest, b"").frame_with(payload)


def packet_in(frame: bytes) -> Packet | None:
    at = contents_at(frame)
    return packet_at(frame, at) if frame[at - 2 : at] in (IPV4, IPV6) else None


def packet_at(frame: bytes, at: int) -> Packet | None:
    """None if no whole IP packet begins there. A fragment has IPv6's protocol number for one."""
    head, rest = frame[:at], frame[at:]
    if len(rest) >= 20 and rest[0] >> 4 == 4:
        size, end = 4 * (rest[0] & 0xF), int.from_bytes(rest[2:4])
        protocol = _FRAGMENT if int.from_bytes(rest[6:8]) & 0x3FFF else rest[9]
        source, dest = rest[12:16], rest[16:20]
    elif len(rest) >= 40 and rest[0] >> 4 == 6:
        size, end = 40, 40 + int.from_bytes(rest[4:6])
        protocol, source, dest = rest[6], rest[8:24], rest[24:40]
    else:
        return None
    shortest = {IPPROTO_TCP: _TCP.size, IPPROTO_UDP: 8}.get(protocol, 0)
    if not 20 <= size <= end - shortest or end > len(rest):
        return None
    return Packet(head, rest[:size], protocol, source, dest, rest[size:end])


class Segment(NamedTuple):
    """One of TCP."""

    ports: tuple[int, int]
    sequence: int
    acknowledged: int
    flags: int
    window: int
    urgent: int = 0
    options: bytes = b""
    data: bytes = b""

    @classmethod
    def parse(cls, payload: bytes) -> "Segment":
        source, dest, sequence, acknowledged, words, flags, window, urgent = _TCP.unpack_from(
            payload
        )
        size = max(4 * (words >> 4), _TCP.size)
        options, data = payload[_TCP.size : size], payload[size:]
        return cls((source, dest), sequence, acknowledged, flags, window, urgent, options, data)

    def packed(self) -> bytes:
        words = (_TCP.size + len(self.options)) // 4
        numbers = self.sequence % 2**32, self.acknowledged % 2**32
        header = _TCP.pack(*self.ports, *numbers, words << 4, self.flags, self.window, self.urgent)
        return header + self.options + self.data

    def options_by_kind(self) -> dict[int, bytes]:
        """Each with its kind and its length."""
        found, rest = {}, self.options
        while len(rest) > 1 and rest[0] != _END_OF_OPTIONS:
            size = 1 if rest[0] == _PADDING else max(rest[1], 2)
            found[rest[0]], rest = rest[:size], rest[size:]
        return found


class Discovery(NamedTuple):
    """A message of ARP, or of IPv6's neighbour discovery."""

    is_question: bool
    address: bytes  # that it asks or answers for


def solicitation(head: bytes, source: bytes, wanted: bytes) -> bytes:
    """Asks who has an IPv6 address. `head` is as for `ipv6_frame`, with any addressee."""
    group = b"\xff\x02" + bytes(9) + b"\x01\xff" + wanted[-3:]
    message = _SOLICITATION + bytes(7) + wanted + b"\x01\x01" + head[6:12]
    return ipv6_frame(b"\x33\x33" + group[-4:] + head[6:], IPPROTO_ICMPV6, source, group, message)


def advertisement(question: Packet, mac: bytes, address: bytes) -> bytes:
    message = _ADVERTISEMENT + bytes(3) + _SOLICITED_AND_OVERRIDING + address + b"\x02\x01" + mac
    head = question.head[6:12] + mac + question.head[12:-2]
    return ipv6_frame(head, IPPROTO_ICMPV6, address, question.source, message)


def sender_in(frame: bytes) -> tuple[bytes, bytes]:
    """The MAC and IP addresses of the sender of a message of ARP or neighbour discovery."""
    if packet := packet_in(frame):
        return frame[6:12], packet.source
    message = frame[contents_at(frame) :]
    return message[8:14], message[14:18]


def discovery_in(frame: bytes, packet: Packet | None) -> Discovery | None:
    if packet:
        kind = packet.payload[:1]
        if packet.protocol == IPPROTO_ICMPV6 and kind in (_SOLICITATION, _ADVERTISEMENT):
            return Discovery(kind == _SOLICITATION, packet.payload[8:24])
        return None
    at = contents_at(frame)
    if frame[at - 2 : at] != ARP:
        return None
    sender, asked_for = frame[at + 14 : at + 18], frame[at + 24 : at + 28]
    is_question = frame[at + 6 : at + 8] == b"\0\1" and sender != asked_for
    return Discovery(is_question, asked_for if is_question else sender)

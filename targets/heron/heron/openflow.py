"""The little of OpenFlow 1.3 that Heron speaks."""

import struct
from collections.abc import Iterator
from typing import NamedTuple

HELLO, ERROR, ECHO_REQUEST, ECHO_REPLY, FEATURES_REQUEST, FEATURES_REPLY = 0, 1, 2, 3, 5, 6
PACKET_IN, PORT_STATUS, PACKET_OUT, FLOW_MOD, GROUP_MOD = 10, 12, 13, 14, 15
MULTIPART_REQUEST, MULTIPART_REPLY, BARRIER_REQUEST, BARRIER_REPLY = 18, 19, 20, 21
ROLE_REQUEST, ROLE_REPLY = 24, 25
FLOW_STATS, PORT_DESC = 1, 13
MASTER = 2
ADD, MODIFY, DELETE_STRICT = 0, 1, 4
IS_SLAVE = struct.pack("!HH", 1, 10)
ANY = 0xFFFFFFFF
CONTROLLER = 0xFFFFFFFD
COOKIE = 0x4E50
ETH_DST, ETH_SRC, ETH_TYPE = 3, 4, 5
HEADER = struct.Struct("!BBHI")


class Slot(NamedTuple):
    """What identifies a flow entry."""

    table: int
    priority: int
    fields: frozenset[bytes]


def field(number: int, value: bytes) -> bytes:
    return struct.pack("!HBB", 0x8000, number << 1, len(value)) + value


def output(port: int) -> bytes:
    return struct.pack("!HHIH6x", 0, 16, port, 0xFFFF)


def to_group(group: int) -> bytes:
    return struct.pack("!HHI", 22, 8, group)


def apply(action: bytes) -> bytes:
    return struct.pack("!HH4x", 4, 8 + len(action)) + action


def goto(table: int) -> bytes:
    return struct.pack("!HHB3x", 1, 8, table)


def match(fields: frozenset[bytes]) -> bytes:
    packed = b"".join(sorted(fields))
    return struct.pack("!HH", 1, 4 + len(packed)) + packed + bytes(-(4 + len(packed)) % 8)


def parse_match(data: bytes) -> tuple[frozenset[bytes], bytes]:
    """The fields of the match that `data` starts with, and what follows it."""
    length = int.from_bytes(data[2:4])
    fields, offset = set(), 4
    while offset < length:
        end = offset + 4 + data[offset + 3]
        fields.add(data[offset:end])
        offset = end
    return frozenset(fields), data[length + -length % 8 :]


def flow_mod(command: int, slot: Slot, instructions: bytes = b"") -> bytes:
    fixed = (COOKIE, 0, slot.table, command, 0, 0, slot.priority, ANY, ANY, ANY, 0)
    return struct.pack("!QQBBHHHIIIH2x", *fixed) + match(slot.fields) + instructions


def group_mod(command: int, port: int, action: bytes) -> bytes:
    bucket = struct.pack("!HHII4x", 16 + len(action), 0, ANY, ANY) + action
    return struct.pack("!HBxI", command, 2, port) + bucket


def multipart(kind: int) -> bytes:
    request = struct.pack("!HH4x", kind, 0)
    if kind == FLOW_STATS:
        request += struct.pack("!B3xII4xQQ", 0xFF, ANY, ANY, 0, 0) + match(frozenset())
    return request


def empty_packet_out() -> bytes:
    """Does nothing, but a switch refuses it from a slave."""
    return struct.pack("!IIH6x", ANY, CONTROLLER, 0) + bytes(12) + b"\x88\xb5" + bytes(46)


def parse_flows(data: bytes) -> Iterator[tuple[Slot, bytes]]:
    while data:
        length, table, priority = struct.unpack_from("!HBx8xH", data)
        fields, instructions = parse_match(data[48:length])
        yield Slot(table, priority, fields), instructions
        data = data[length:]


def describes_ports(kind: int, body: bytes) -> bool:
    return kind == PORT_STATUS or (kind == MULTIPART_REPLY and body[1] == PORT_DESC)


def parse_ports(data: bytes) -> Iterator[tuple[int, bool]]:
    """Each port's number, and whether it is down."""
    for offset in range(0, len(data), 64):
        number, state = struct.unpack_from("!I32xI", data, offset)
        yield number, bool(state & 1)


def parse_packet_in(body: bytes) -> tuple[int, bytes]:
    """The ingress port, and the frame."""
    fields, rest = parse_match(body[16:])
    in_port = next(int.from_bytes(each[4:]) for each in fields if each[2] == 0)
    return in_port, rest[2:]

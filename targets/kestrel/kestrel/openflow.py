"""The part of OpenFlow 1.3 that Kestrel speaks."""

import random
import struct
from collections.abc import Iterable, Iterator
from enum import IntEnum
from typing import NamedTuple

HEADER = struct.Struct("!BBHI")
VERSION = 4

IN_PORT = 0xFFFFFFF8
CONTROLLER = 0xFFFFFFFD
_ANY = 0xFFFFFFFF
_NO_BUFFER = 0xFFFFFFFF
_WHOLE_FRAME = 0xFFFF
_ALL_TABLES = 0xFF

_PORT = struct.Struct("!I28xII24x")
_FLOW_MOD = struct.Struct("!QQBBHHHIIIH2x")
_FLOW_STATS = struct.Struct("!HBx8xH34x")
_IN_PORT_FIELD = bytes.fromhex("80000004")
_ETH_DST_FIELD = bytes.fromhex("80000606")


class Type(IntEnum):
    HELLO = 0
    ERROR = 1
    ECHO_REQUEST = 2
    ECHO_REPLY = 3
    FEATURES_REQUEST = 5
    FEATURES_REPLY = 6
    PACKET_IN = 10
    PORT_STATUS = 12
    PACKET_OUT = 13
    FLOW_MOD = 14
    MULTIPART_REQUEST = 18
    MULTIPART_REPLY = 19
    BARRIER_REQUEST = 20
    BARRIER_REPLY = 21
    ROLE_REQUEST = 24
    ROLE_REPLY = 25


class Role(IntEnum):
    MASTER = 2
    SLAVE = 3


class Command(IntEnum):
    ADD = 0
    DELETE_STRICT = 4


class FlowKey(NamedTuple):
    table: int
    priority: int
    fields: tuple[bytes, ...]  # OXM fields, sorted


Flows = dict[FlowKey, bytes]  # a switch's entries, with the instructions of each


def message(kind: Type, body: bytes = b"", xid: int | None = None) -> bytes:
    xid = random.getrandbits(32) if xid is None else xid
    return HEADER.pack(VERSION, kind, HEADER.size + len(body), xid) + body


def in_port(port: int) -> bytes:
    return _IN_PORT_FIELD + port.to_bytes(4)


def eth_dst(mac: bytes) -> bytes:
    return _ETH_DST_FIELD + mac


def output(port: int) -> bytes:
    return struct.pack("!HH4x", 4, 24) + _output_action(port)


def goto_table(table: int) -> bytes:
    return struct.pack("!HHB3x", 1, 8, table)


def flow_mod(command: Command, key: FlowKey, instructions: bytes = b"") -> bytes:
    cookie = random.getrandbits(63) if command is Command.ADD else 0
    fixed = _FLOW_MOD.pack(
        cookie, 0, key.table, command, 0, 0, key.priority, _NO_BUFFER, _ANY, _ANY, 0
    )
    return message(Type.FLOW_MOD, fixed + _match(key.fields) + instructions)


def packet_out(ports: Iterable[int], frame: bytes) -> bytes:
    actions = b"".join(map(_output_action, ports))
    fixed = struct.pack("!IIH6x", _NO_BUFFER, CONTROLLER, len(actions))
    return message(Type.PACKET_OUT, fixed + actions + frame)


def role_request(role: Role, generation: int) -> bytes:
    return struct.pack("!I4xQ", role, generation)


def ports_request() -> bytes:
    return struct.pack("!HH4x", 13, 0)


def flows_request() -> bytes:
    return struct.pack("!HH4xB3xII4xQQ", 1, 0, _ALL_TABLES, _ANY, _ANY, 0, 0) + _match(())


def parse_ports(data: bytes) -> dict[int, bool]:
    """Whether each port is up."""
    return {port: not (config | state) & 1 for port, config, state in _PORT.iter_unpack(data)}


def parse_flows(data: bytes) -> Flows:
    flows: Flows = {}
    start = 0
    while start < len(data):
        size, table, priority = _FLOW_STATS.unpack_from(data, start)
        fields, end = _parse_match(data, start + _FLOW_STATS.size)
        flows[FlowKey(table, priority, fields)] = data[end : start + size]
        start += size
    return flows


def parse_packet_in(body: bytes) -> tuple[int, bytes]:
    """The port that the frame came in by, and the frame."""
    fields, end = _parse_match(body, 16)
    port = next(field[4:] for field in fields if field.startswith(_IN_PORT_FIELD))
    return int.from_bytes(port), body[end + 2 :]


def _output_action(port: int) -> bytes:
    return struct.pack("!HHIH6x", 0, 16, port, _WHOLE_FRAME if port == CONTROLLER else 0)


def _match(fields: tuple[bytes, ...]) -> bytes:
    joined = b"".join(fields)
    size = 4 + len(joined)
    return struct.pack("!HH", 1, size) + joined + bytes(-size % 8)


def _parse_match(data: bytes, start: int) -> tuple[tuple[bytes, ...], int]:
    size = int.from_bytes(data[start + 2 : start + 4])
    return tuple(sorted(_fields(data[start + 4 : start + size]))), start + size + -size % 8


def _fields(data: bytes) -> Iterator[bytes]:
    while data:
        size = 4 + data[3]
        yield data[:size]
        data = data[size:]

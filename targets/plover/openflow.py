"""The little of OpenFlow 1.3 that Plover needs, and its routes."""

import struct
from collections.abc import Iterator
from typing import Any

HELLO, ECHO_REQUEST, ECHO_REPLY, FEATURES_REQUEST, FEATURES_REPLY = 0, 2, 3, 5, 6
PACKET_IN, PORT_STATUS, FLOW_MOD, MULTIPART_REQUEST, MULTIPART_REPLY = 10, 12, 14, 18, 19
ROLE_REQUEST = 24
FLOWS, PORTS = 1, 13
_ANY, _CONTROLLER = 0xFFFFFFFF, 0xFFFFFFFD
_IS_ARP = struct.pack("!IH", 0x80000A02, 0x0806)

Table = dict[bytes, int]  # the output port for each match


def message(kind: int, body: bytes = b"") -> bytes:
    return struct.pack("!BBHI", 4, kind, 8 + len(body), 0) + body


def _match(fields: bytes) -> bytes:
    return struct.pack("!HH", 1, 4 + len(fields)) + fields + bytes(-(4 + len(fields)) % 8)


ASK_FOR_PORTS = message(MULTIPART_REQUEST, struct.pack("!H6x", PORTS))
ASK_FOR_FLOWS = message(
    MULTIPART_REQUEST, struct.pack("!H6xB3xII20x", FLOWS, 0, _ANY, _ANY) + _match(b"")
)


def claim(generation: int) -> bytes:
    return message(ROLE_REQUEST, struct.pack("!I4xQ", 2, generation))


def flow_mod(fields: bytes, port: int | None) -> bytes:
    """Adds an entry whose cookie is its port, or deletes the entry."""
    command, priority = 4 if port is None else 0, 2 if fields == _IS_ARP else 1
    head = struct.pack("!Q9xB4xHIII4x", port or 0, command, priority, _ANY, _ANY, _ANY)
    output = struct.pack("!HH4xHHIH6x", 4, 24, 0, 16, port, 0xFFFF) if port else b""
    return message(FLOW_MOD, head + _match(fields) + output)


def table_in(entries: bytes) -> Table:
    table = {}
    while entries:
        length, cookie, match_length = struct.unpack_from("!H22xQ18xH", entries)
        table[entries[52 : 48 + match_length]], entries = cookie, entries[length:]
    return table


def ports_in(descriptions: bytes) -> Iterator[tuple[int, bool]]:
    for number, state in struct.iter_unpack("!I32xI24x", descriptions):
        yield number, not state & 1


def arrival_in(packet_in: bytes) -> tuple[str, int]:
    """The sender's address, and the port by which its frame came in."""
    length, port = struct.unpack_from("!18xH4xI", packet_in)
    return packet_in[18 + length + -length % 8 :][6:12].hex(":"), port


def routes(
    topology: dict[str, Any], live: set[tuple[int, int]], places: dict[str, tuple[int, int]]
) -> dict[int, Table]:
    """A shortest path from each host to each other one of its tenant."""
    ends = [((it["a"], it["a_port"]), (it["b"], it["b_port"])) for it in topology["links"]]
    links = [link for a, b in ends if {a, b} <= live for link in ((a, b), (b, a))]
    tables: dict[int, Table] = {each: {_IS_ARP: _CONTROLLER} for each in topology["switches"]}
    for host in topology["hosts"]:
        tree = [places.get(host["mac"], (host["switch"], host["port"]))]
        for switch, _ in tree:
            tree += [far for near, far in links if near[0] == switch and far[0] not in dict(tree)]
        for sender in topology["hosts"]:
            if sender is not host and sender["tenant"] == host["tenant"]:
                to, by = (bytes.fromhex(it["mac"].replace(":", "")) for it in (host, sender))
                for switch, port in tree:
                    tables[switch][struct.pack("!I6sI6s", 0x80000606, to, 0x80000806, by)] = port
    return tables

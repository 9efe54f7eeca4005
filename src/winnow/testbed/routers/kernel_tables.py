"""Reads a router's interfaces, addresses, routes and neighbours from its kernel, by netlink.

None of this decides where a packet goes, since probes show that. It explains what they show, and
says how many are needed.
"""

import errno
import socket
import struct
import sys
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

from winnow.testbed.system.netlink import ACKNOWLEDGE, CREATE, DUMP, ask, attribute

MAIN_TABLE = 254

_GET_LINK, _GET_ADDRESS, _GET_ROUTE, _GET_NEXT_HOP, _GET_NEIGHBOUR_TABLE = 18, 22, 26, 106, 66
_NEW_NEIGHBOUR, _DELETE_NEIGHBOUR, _GET_NEIGHBOUR = 28, 29, 30
_MESSAGE_HEADER_BYTES, _KIND_OF_ATTRIBUTE = 16, 0x3FFF
_LINK = struct.Struct("=4xiI4x")  # its index and its flags
_MAC, _MASTER, _LINK_INFO, _KIND, _UP = 1, 10, 18, 1, 0x1
_QUEUE, _XDP, _XDP_MODE = 6, 43, 2
_KINDS_DATA, _WITH_TIMERS = 2, {"bridge": (5, 1), "bond": (1, 4)}  # `stp_state 1`, `mode 802.3ad`
_ADDRESS, _PEER_ADDRESS, _LOCAL_ADDRESS = struct.Struct("=4xi"), 1, 2
_ROUTE = struct.Struct("=BBxxBxxBI")  # the family, the prefix's length, the table, the kind, flags
_DESTINATION, _INTERFACE, _METRIC, _NEXT_HOPS, _TABLE, _NEXT_HOP_ID = 1, 4, 6, 9, 15, 30
_NEXT_HOP = struct.Struct("=2xBBi")  # its flags, its weight less one, and its interface
_UNICAST, _DEAD = 1, 0x1
_OBJECTS_ID, _OBJECTS_GROUP, _OBJECTS_INTERFACE = 1, 2, 5
_NEIGHBOUR = struct.Struct("=B3xiHBx")  # the family, the interface, the state and the flags
_IS_FIXED, _IS_NOT_COLLECTED, _EXCLUSIVE = 0x80 | 0x40, 0x10, 0x200
_INCOMPLETE = 0x01
_TABLES_COUNTS, _OVERFLOWS = 7, struct.Struct("=80xQ")
_ADDRESS_BYTES = {socket.AF_INET: 4, socket.AF_INET6: 16}
# Of links, neighbours, tc, addresses, routes and rules of IPv4 and IPv6, settings and next hops.
_NEWS = 0x1 | 0x4 | 0x8 | 0x10 | 0x40 | 0x80 | 0x100 | 0x400 | 1 << 23 | 1 << 31


class Interface(NamedTuple):
    is_up: bool
    mac: bytes
    kind: str  # such as "bridge"
    master: int
    has_timers: bool  # it runs STP or LACP
    has_a_queue: bool  # of tc, which may shape its traffic
    has_a_program: bool  # of XDP


class NextHop(NamedTuple):
    interface: int
    weight: int = 1


class TableRoute(NamedTuple):
    table: int
    prefix: bytes
    prefix_bits: int
    metric: int
    hops: list[NextHop]  # none if it discards what it matches

    def covers(self, address: bytes) -> bool:
        differences = int.from_bytes(address) ^ int.from_bytes(self.prefix)
        is_alike = len(address) == len(self.prefix)
        return is_alike and not differences >> 8 * len(address) - self.prefix_bits


def parts_of(data: bytes) -> Iterator[bytes]:
    """Cuts a list of attributes or of next hops, each of which begins with its length."""
    while data and (length := struct.unpack_from("=H", data)[0]):
        yield data[:length]
        data = data[length + -length % 4 :]


def attributes_in(data: bytes) -> dict[int, bytes]:
    return {struct.unpack_from("=2xH", it)[0] & _KIND_OF_ATTRIBUTE: it[4:] for it in parts_of(data)}


def _number(details: dict[int, bytes], kind: int) -> int:
    return int.from_bytes(details.get(kind, b""), sys.byteorder)


def _of_both_families(kernel: socket.socket, kind: int, head_bytes: int) -> Iterator[bytes]:
    """To ask for all families at once would wait for a lock that the whole machine shares."""
    for family in _ADDRESS_BYTES:
        answers = ask(kernel, kind, DUMP, bytes([family]).ljust(head_bytes, b"\0"))
        yield from (each for each in answers if each[0] == family)


def subscribe(kernel: socket.socket) -> None:
    kernel.bind((0, _NEWS))


def has_news(kernel: socket.socket) -> bool:
    """Empties a socket that has subscribed. What the kernel has learned by ARP is no news."""
    has_any = False
    while True:
        try:
            message = kernel.recv(_MESSAGE_HEADER_BYTES + _NEIGHBOUR.size)
        except BlockingIOError:
            return has_any
        except OSError:  # there was too much to keep
            return True
        if _NEW_NEIGHBOUR <= struct.unpack_from("=4xH", message)[0] <= _GET_NEIGHBOUR:
            family, _, state, _ = _NEIGHBOUR.unpack_from(message, _MESSAGE_HEADER_BYTES)
            has_any |= family not in _ADDRESS_BYTES or bool(state & _IS_FIXED)
        else:
            has_any = True


def interfaces(kernel: socket.socket) -> dict[int, Interface]:
    found = {}
    for link in ask(kernel, _GET_LINK, DUMP, bytes(_LINK.size)):
        index, flags = _LINK.unpack_from(link)
        details = attributes_in(link[_LINK.size :])
        info = attributes_in(details.get(_LINK_INFO, b""))
        kind = info.get(_KIND, b"")[:-1].decode()
        setting, timed_value = _WITH_TIMERS.get(kind, (0, -1))
        has_timers = _number(attributes_in(info.get(_KINDS_DATA, b"")), setting) == timed_value
        mac, master = details.get(_MAC, b""), _number(details, _MASTER)
        has_a_queue = details.get(_QUEUE) not in (b"noqueue\0", b"noop\0")
        has_a_program = bool(_number(attributes_in(details.get(_XDP, b"")), _XDP_MODE))
        found[index] = Interface(
            bool(flags & _UP), mac, kind, master, has_timers, has_a_queue, has_a_program
        )
    return found


def addresses(kernel: socket.socket) -> set[tuple[int, bytes]]:
    """Each comes after the index of its interface."""
    found = set()
    for address in _of_both_families(kernel, _GET_ADDRESS, _ADDRESS.size):
        details = attributes_in(address[_ADDRESS.size :])
        own = details.get(_LOCAL_ADDRESS) or details.get(_PEER_ADDRESS, b"")
        found.add((_ADDRESS.unpack_from(address)[0], own))
    return found


def live_routes(kernel: socket.socket) -> list[TableRoute]:
    """The routes of all tables, without the next hops that the kernel would skip."""
    objects, routes = _next_hop_objects(kernel), []
    for route in _of_both_families(kernel, _GET_ROUTE, _ROUTE.size):
        family, prefix_bits, table, kind, flags = _ROUTE.unpack_from(route)
        details = attributes_in(route[_ROUTE.size :])
        hops = _live_hops(details, flags, objects) if kind == _UNICAST else []
        if hops or kind != _UNICAST:
            prefix = details.get(_DESTINATION, bytes(_ADDRESS_BYTES[family]))
            table = _number(details, _TABLE) or table
            routes.append(TableRoute(table, prefix, prefix_bits, _number(details, _METRIC), hops))
    return routes


def _live_hops(
    details: dict[int, bytes], flags: int, objects: dict[int, list[NextHop]]
) -> list[NextHop]:
    if _NEXT_HOPS in details:
        hops = map(_NEXT_HOP.unpack_from, parts_of(details[_NEXT_HOPS]))
        return [
            NextHop(index, weight + 1) for its_flags, weight, index in hops if not its_flags & _DEAD
        ]
    only = NextHop(_number(details, _INTERFACE))
    return [] if flags & _DEAD else objects.get(_number(details, _NEXT_HOP_ID), [only])


def _next_hop_objects(kernel: socket.socket) -> dict[int, list[NextHop]]:
    """The hops of each next-hop object or group, by its id."""
    try:
        answers = ask(kernel, _GET_NEXT_HOP, DUMP, bytes(8))
    except OSError as error:
        if error.errno == errno.EOPNOTSUPP:
            return {}  # they came with Linux 5.3
        raise
    objects = {_number(it, _OBJECTS_ID): it for it in (attributes_in(at[8:]) for at in answers)}

    def hops_of(number: int) -> list[NextHop]:
        group = struct.iter_unpack("=IB3x", objects[number].get(_OBJECTS_GROUP, b""))
        return [
            NextHop(_number(objects.get(member, {}), _OBJECTS_INTERFACE), weight + 1)
            for member, weight in list(group) or [(number, 0)]
        ]

    return {number: hops_of(number) for number in objects}


def forget_neighbours(kernel: socket.socket, index: int) -> None:
    """Removes those of one interface that the kernel has learned, or is still asking for."""
    for entry in ask(kernel, _GET_NEIGHBOUR, DUMP, bytes(_NEIGHBOUR.size)):
        family, its_index, state, _ = _NEIGHBOUR.unpack_from(entry)
        if its_index == index and family in _ADDRESS_BYTES and not state & _IS_FIXED:
            address = attributes_in(entry[_NEIGHBOUR.size :])[_DESTINATION]
            body = _NEIGHBOUR.pack(family, index, 0, 0) + attribute(_DESTINATION, address)
            with suppress(FileNotFoundError):
                ask(kernel, _DELETE_NEIGHBOUR, ACKNOWLEDGE, body)


def is_asking_for_a_neighbour(kernel: socket.socket, index: int) -> bool:
    entries = map(_NEIGHBOUR.unpack_from, ask(kernel, _GET_NEIGHBOUR, DUMP, bytes(_NEIGHBOUR.size)))
    return any(its_index == index and state == _INCOMPLETE for _, its_index, state, _ in entries)


def make_room_for_neighbour(kernel: socket.socket, index: int, host: str) -> None:
    """Adds an empty entry, which ARP will fill. All of a machine's namespaces share 1,024 ordinary
    entries, and one of this kind is not counted among them.
    """
    body = _NEIGHBOUR.pack(socket.AF_INET, index, 0, _IS_NOT_COLLECTED)
    body += attribute(_DESTINATION, socket.inet_aton(host))
    with suppress(FileExistsError):  # the router has made its own
        ask(kernel, _NEW_NEIGHBOUR, ACKNOWLEDGE | CREATE | _EXCLUSIVE, body)


def neighbour_overflows(kernel: socket.socket) -> int:
    """How often the machine has dropped a packet for lack of room for a neighbour."""
    tables = (attributes_in(it[4:]) for it in ask(kernel, _GET_NEIGHBOUR_TABLE, DUMP, bytes(4)))
    counts = (table.get(_TABLES_COUNTS, b"") for table in tables)
    return sum(_OVERFLOWS.unpack_from(it)[0] for it in counts if len(it) >= _OVERFLOWS.size)

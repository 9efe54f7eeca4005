"""The few netlink messages by which Winnow sets a network up, and asks what its sockets are doing.

They are sent on sockets that the keeper has made, since Winnow itself is in another namespace. A
library would open its own, and `ip` would cost a process for each step. See rtnetlink(7) and
sock_diag(7).
"""

import errno
import os
import socket
import struct
import sys
from collections.abc import Iterator
from contextlib import suppress
from ipaddress import ip_address
from math import inf
from typing import NamedTuple

SOCK_DIAG = 4
LOOPBACK_INDEX = 1

Address = tuple[str, int]
_Hop = tuple[int, bytes]  # an interface, and any gateway

_HEADER = struct.Struct("=IHH8x")  # length, type and flags
_REQUEST, _ACKNOWLEDGE, _DUMP, _CREATE = 0x1, 0x4, 0x300, 0x400
_ERROR, _DONE = 2, 3
_NEW_LINK, _GET_LINK, _NEW_ADDRESS, _NEW_ROUTE, _SOCKETS_BY_FAMILY = 16, 18, 20, 24, 20
_DELETE_ADDRESS, _GET_ROUTE, _GET_RULE = 21, 26, 34
_NEW_NEIGHBOUR, _GET_NEIGHBOUR, _REPLACE, _PERMANENT, _NEIGHBOURS_MAC = 28, 30, 0x100, 0x80, 2
_NEIGHBOUR = struct.Struct("=B3xiH2x")  # the family, the interface and the state
_DELETE_LINK, _GATEWAY, _MASTER, _GROUP, _CABLES = 17, 5, 10, 27, 1
_NAME, _LINK_INFO, _NAMESPACE, _KIND, _DATA, _PEER = 3, 18, 28, 1, 2, 1
_LOCAL_ADDRESS, _DESTINATION, _INTERFACE = 2, 1, 4
_PEER_ADDRESS, _METRIC, _NEXT_HOPS, _NEXT_HOP_ID = 1, 6, 9, 30
_MAC, _OF_FAMILIES, _IPV4_SETTINGS, _IPV6_ADDRESS_MODE = 1, 26, 1, 8
_IGNORE_ROUTES_WITH_LINKDOWN, _NO_OWN_ADDRESS = 29, 1
_UP, _NO_ARP, _CARRIER = 0x1, 0x80, 0x10000
_GET_NEXT_HOP, _OBJECTS_ID, _OBJECTS_GROUP, _OBJECTS_INTERFACE = 106, 1, 2, 5
_GET_SETTINGS, _SETTINGS_OF, _IGNORES_LINKDOWN, _ALL_INTERFACES = 82, 1, 6, 0xFFFFFFFF
_FORWARDS, _OBJECTS_GATEWAY = 2, 6
SHARED_MAC = bytes.fromhex("02574e4e5700")
_NEWS_OF_LINKS_NEIGHBOURS_AND_ROUTES = 0x1 | 0x4 | 0x40 | 1 << 31
_ROUTE = struct.Struct("=xBxxBBxBI")  # the prefix's length, the table, the author, the kind, flags
_NEXT_HOP = struct.Struct("=HBxi")  # its length, its flags and its interface
_TYPE_OF_SERVICE_AT = 3  # in a route
_MAIN_TABLE, _BY_THE_KERNEL = 254, 2
_RULES_PRIORITY, _SUPPRESSED_BITS, _RULES_TABLE, _BY_VRF, _RULES_AUTHOR = 6, 14, 15, 19, 21
_LOOK_UP, _USUAL_TABLES = 1, (255, 254, 253)  # the local, the main and the default one
_KEEPALIVE = 2  # among the timers of a socket
_LOCAL_TABLE, _STATIC, _SCOPE_LINK, _SCOPE_HOST, _UNICAST, _LOCAL = 255, 4, 253, 254, 1, 2
_ANY_STATE, _ANY_COOKIE = 0xFFFFFFFF, b"\xff" * 8
# The state of a socket that waits for callers: TCP_LISTEN, and for UDP, TCP_CLOSE.
_WAITING_STATES = {socket.IPPROTO_TCP: 1 << 10, socket.IPPROTO_UDP: 1 << 7}


class SocketDetails(NamedTuple):
    unread_bytes: int
    inode: int
    keepalive_in_s: float = inf  # until it next probes its peer, if it has SO_KEEPALIVE


class NextHop(NamedTuple):
    route: tuple[int, int, int]  # by its prefix, the prefix's length and its metric
    interface: int
    gateway: str  # or "" if it has none


class ArpEntry(NamedTuple):
    interface: int
    host: str
    mac: bytes


def _ask(kernel: socket.socket, kind: int, flags: int, body: bytes) -> list[bytes]:
    """Sends one request, and returns the bodies of the answers. The kernel answers at once."""
    kernel.send(_HEADER.pack(_HEADER.size + len(body), kind, _REQUEST | flags) + body)
    answers: list[bytes] = []
    while True:
        data, at = kernel.recv(1 << 15), 0
        while at < len(data):
            length, kind, _ = _HEADER.unpack_from(data, at)
            if kind in (_ERROR, _DONE):
                if code := -struct.unpack_from("=i", data, at + _HEADER.size)[0]:
                    raise OSError(code, os.strerror(code))
                return answers
            answers.append(data[at + _HEADER.size : at + length])
            at += length + -length % 4
        if not flags:
            return answers


def _attribute(kind: int, value: bytes | int) -> bytes:
    data = struct.pack("=I", value) if isinstance(value, int) else value
    return struct.pack("=HH", 4 + len(data), kind) + data + bytes(-len(data) % 4)


def _link(index: int, flags: int = 0) -> bytes:
    return struct.pack("=4xiII", index, flags, flags)


def bring_up(kernel: socket.socket, index: int) -> None:
    _ask(kernel, _NEW_LINK, _ACKNOWLEDGE, _link(index, _UP))


def take_down(kernel: socket.socket, index: int) -> None:
    _ask(kernel, _NEW_LINK, _ACKNOWLEDGE, struct.pack("=4xiII", index, 0, _UP))


def free_of_timers(kernel: socket.socket, index: int, *, has_arp: bool) -> None:
    """Keeps one end of a link that will fail from waiting for the kernel's timers, which run in
    real time. It needs no ARP if both ends have one MAC address, and gets no IPv6 address. While it
    has no carrier, a call fails at once, where it would otherwise repeat its SYN.
    """
    of_ipv4 = _attribute(_IPV4_SETTINGS, _attribute(_IGNORE_ROUTES_WITH_LINKDOWN, 1))
    of_ipv6 = _attribute(_IPV6_ADDRESS_MODE, bytes([_NO_OWN_ADDRESS]))
    end = _link(index, 0 if has_arp else _NO_ARP) + _attribute(_MAC, SHARED_MAC)
    for family, settings in ((socket.AF_INET, of_ipv4), (socket.AF_INET6, of_ipv6)):
        try:
            of_family = _attribute(_OF_FAMILIES, _attribute(family, settings))
            _ask(kernel, _NEW_LINK, _ACKNOWLEDGE, end + of_family)
        except OSError as error:
            if error.errno != errno.EAFNOSUPPORT:
                raise


def await_carrier(kernel: socket.socket, index: int) -> None:
    """The kernel notices a little later that a link's other end is up, unless it is asked."""
    _ask(kernel, _GET_LINK, 0, _link(index))


def add_cable(kernel: socket.socket, index: int, name: str, far_namespace: int) -> None:
    """Makes a veth pair. Both ends get this index and name, each in its own namespace."""
    end = _link(index) + _attribute(_NAME, name.encode() + b"\0")
    far_end = end + _attribute(_NAMESPACE, far_namespace) + _attribute(_GROUP, _CABLES)
    peer = _attribute(_PEER, far_end)
    details = _attribute(_KIND, b"veth") + _attribute(_DATA, peer)
    _ask(kernel, _NEW_LINK, _ACKNOWLEDGE | _CREATE, end + _attribute(_LINK_INFO, details))


def add_address(kernel: socket.socket, index: int, host: str, prefix_bits: int) -> None:
    head = struct.pack("=BB2xI", socket.AF_INET, prefix_bits, index)
    address = _attribute(_LOCAL_ADDRESS, socket.inet_aton(host))
    _ask(kernel, _NEW_ADDRESS, _ACKNOWLEDGE | _CREATE, head + address)


def set_peer(kernel: socket.socket, index: int, own: str, peer: str, exists: bool) -> None:
    """Adds or removes an address that has one host at the other end of its link."""
    body = struct.pack("=BB2xI", socket.AF_INET, 32, index)
    body += _attribute(_LOCAL_ADDRESS, socket.inet_aton(own))
    body += _attribute(_PEER_ADDRESS, socket.inet_aton(peer))
    if exists:
        _ask(kernel, _NEW_ADDRESS, _ACKNOWLEDGE | _CREATE, body)
    else:
        _ask(kernel, _DELETE_ADDRESS, _ACKNOWLEDGE, body)


def subscribe_to_routes(kernel: socket.socket) -> None:
    """Makes the socket readable whenever the IPv4 routes of its namespace may have changed."""
    kernel.bind((0, _NEWS_OF_LINKS_NEIGHBOURS_AND_ROUTES))


def _all_routes(kernel: socket.socket) -> list[bytes]:
    return _ask(kernel, _GET_ROUTE, _DUMP, struct.pack("=B11x", socket.AF_INET))


def _parts(data: bytes) -> Iterator[bytes]:
    """Cuts a list of attributes or of next hops, each of which begins with its length."""
    while data and (length := struct.unpack_from("=H", data)[0]):
        yield data[:length]
        data = data[length + -length % 4 :]


def _attributes_in(data: bytes) -> dict[int, bytes]:
    return {struct.unpack_from("=2xH", it)[0]: it[4:] for it in _parts(data)}


def _details_of(route_or_rule: bytes) -> dict[int, bytes]:
    return _attributes_in(route_or_rule[_ROUTE.size :])


def live_routes(kernel: socket.socket) -> Iterator[tuple[int, int, int, list[int]]]:
    """Yields the prefix, its length, the metric and the interfaces of each route that the main
    table would use. A route that discards its traffic has no interface.
    """
    has_carrier, objects = carriers(kernel), _next_hop_objects(kernel)
    # `free_of_timers` has the kernel skip a hop with no carrier, but a stock kernel would use it.
    skips_linkdown = _skips_hops_without_a_carrier(kernel)
    for route in _all_routes(kernel):
        prefix_bits, table, author, kind, _ = _ROUTE.unpack_from(route)
        if table != _MAIN_TABLE:
            continue
        details = _details_of(route)
        hops = [interface for interface, _ in _hops_of(details, objects)]
        # The kernel's own routes are for the hosts, which Winnow attaches.
        needs_carrier = skips_linkdown or author == _BY_THE_KERNEL
        live = [it for it in hops if it in has_carrier and (has_carrier[it] or not needs_carrier)]
        if live or kind != _UNICAST:
            prefix = int.from_bytes(details.get(_DESTINATION, b""))
            yield prefix, prefix_bits, _number(details, _METRIC), live if kind == _UNICAST else []


def _number(details: dict[int, bytes], kind: int) -> int:
    return int.from_bytes(details.get(kind, b""), sys.byteorder)


def _hops_of(details: dict[int, bytes], objects: dict[int, list[_Hop]]) -> list[_Hop]:
    hops = [
        (_NEXT_HOP.unpack_from(it)[2], _attributes_in(it[_NEXT_HOP.size :]).get(_GATEWAY, b""))
        for it in _parts(details.get(_NEXT_HOPS, b""))
    ]
    only = _number(details, _INTERFACE), details.get(_GATEWAY, b"")
    return hops or objects.get(_number(details, _NEXT_HOP_ID), [only])


def next_hops(kernel: socket.socket) -> Iterator[NextHop]:
    """Yields the next hops of all the routes of the main table."""
    objects = _next_hop_objects(kernel)
    for route in _all_routes(kernel):
        prefix_bits, table, *_ = _ROUTE.unpack_from(route)
        details = _details_of(route)
        prefix, metric = int.from_bytes(details.get(_DESTINATION, b"")), _number(details, _METRIC)
        for index, packed in _hops_of(details, objects) if table == _MAIN_TABLE else ():
            gateway = str(ip_address(packed)) if packed else ""
            yield NextHop((prefix, prefix_bits, metric), index, gateway)


def mac_addresses(kernel: socket.socket) -> dict[int, bytes]:
    return {
        struct.unpack_from("=4xi", link)[0]: _attributes_in(link[len(_link(0)) :]).get(_MAC, b"")
        for link in _ask(kernel, _GET_LINK, _DUMP, _link(0))
    }


def set_mac_address(kernel: socket.socket, index: int, mac: bytes) -> None:
    _ask(kernel, _NEW_LINK, _ACKNOWLEDGE, _link(index) + _attribute(_MAC, mac))


def fixed_neighbours(kernel: socket.socket) -> set[ArpEntry]:
    found = set()
    for entry in _ask(kernel, _GET_NEIGHBOUR, _DUMP, _NEIGHBOUR.pack(socket.AF_INET, 0, 0)):
        _, index, state = _NEIGHBOUR.unpack_from(entry)
        details = _attributes_in(entry[_NEIGHBOUR.size :])
        if state & _PERMANENT:
            host = socket.inet_ntoa(details[_DESTINATION])
            found.add(ArpEntry(index, host, details.get(_NEIGHBOURS_MAC, b"")))
    return found


def fix_neighbour(kernel: socket.socket, neighbour: ArpEntry) -> None:
    """Tells the kernel a MAC address, so that it never asks for that by ARP."""
    body = _NEIGHBOUR.pack(socket.AF_INET, neighbour.interface, _PERMANENT)
    body += _attribute(_DESTINATION, socket.inet_aton(neighbour.host))
    body += _attribute(_NEIGHBOURS_MAC, neighbour.mac)
    _ask(kernel, _NEW_NEIGHBOUR, _ACKNOWLEDGE | _CREATE | _REPLACE, body)


def live_interfaces_without_arp(kernel: socket.socket) -> set[int]:
    links = flags_of_interfaces(kernel).items()
    return {index for index, flags in links if flags & _UP and flags & _NO_ARP}


def flags_of_interfaces(kernel: socket.socket) -> dict[int, int]:
    return dict(struct.unpack_from("=4xiI", it) for it in _ask(kernel, _GET_LINK, _DUMP, _link(0)))


def delete_cables(kernel: socket.socket) -> None:
    """Deletes the pairs whose far ends are here. A request for each would take much longer."""
    with suppress(OSError):  # there are none
        _ask(kernel, _DELETE_LINK, _ACKNOWLEDGE, _link(0) + _attribute(_GROUP, _CABLES))


def carriers(kernel: socket.socket) -> dict[int, bool]:
    """For each interface that is up, whether it has a carrier."""
    links = flags_of_interfaces(kernel).items()
    return {index: bool(flags & _CARRIER) for index, flags in links if flags & _UP}


def _skips_hops_without_a_carrier(kernel: socket.socket) -> bool:
    """Whether net.ipv4.conf.all.ignore_routes_with_linkdown is set."""
    query = struct.pack("=B3x", socket.AF_INET) + _attribute(_SETTINGS_OF, _ALL_INTERFACES)
    (settings,) = _ask(kernel, _GET_SETTINGS, 0, query)
    return bool(_number(_attributes_in(settings[4:]), _IGNORES_LINKDOWN))


def interfaces_that_do_not_forward(kernel: socket.socket) -> set[int]:
    answers = _ask(kernel, _GET_SETTINGS, _DUMP, struct.pack("=B3x", socket.AF_INET))
    settings = (_attributes_in(each[4:]) for each in answers)
    return {_number(it, _SETTINGS_OF) for it in settings if not _number(it, _FORWARDS)}


def _next_hop_objects(kernel: socket.socket) -> dict[int, list[_Hop]]:
    """The hops of each next-hop object or group, by its id."""
    try:
        answers = _ask(kernel, _GET_NEXT_HOP, _DUMP, bytes(8))
    except OSError as error:
        if error.errno == errno.EOPNOTSUPP:
            return {}  # they came with Linux 5.3
        raise
    objects = {_number(it, _OBJECTS_ID): it for it in (_attributes_in(at[8:]) for at in answers)}

    def members_of(number: int) -> list[int]:
        group = objects[number].get(_OBJECTS_GROUP, b"")
        return [member for (member,) in struct.iter_unpack("=I4x", group)] or [number]

    def hop_of(number: int) -> _Hop:
        details = objects.get(number, {})
        return _number(details, _OBJECTS_INTERFACE), details.get(_OBJECTS_GATEWAY, b"")

    return {number: list(map(hop_of, members_of(number))) for number in objects}


def detour_from_the_main_table(kernel: socket.socket) -> str:
    """Names what may forward IPv4 otherwise than the main table says, if the namespace has any."""
    links = _ask(kernel, _GET_LINK, _DUMP, _link(0))
    if any(_MASTER in _attributes_in(link[len(_link(0)) :]) for link in links):
        return "a port in a bridge, a bond or a VRF"
    routes = _all_routes(kernel)
    if any(route[_TYPE_OF_SERVICE_AT] for route in routes):
        return "a route for one type of service"
    heads = map(_ROUTE.unpack_from, routes)
    if any(table == _LOCAL_TABLE and author != _BY_THE_KERNEL for _, table, author, *_ in heads):
        return "routes of its own in the local table"
    try:
        rules = _ask(kernel, _GET_RULE, _DUMP, struct.pack("=B11x", socket.AF_INET))
    except OSError as error:
        if error.errno in (errno.EAFNOSUPPORT, errno.EOPNOTSUPP):
            return ""  # this kernel was built with one table only
        raise
    if any(_BY_VRF in _details_of(rule) for rule in rules):
        return "a VRF"
    if tuple(map(_table_for_all_traffic, rules)) != _USUAL_TABLES:
        return "policy rules"
    return ""


def _table_for_all_traffic(rule: bytes) -> int | None:
    """None if the rule selects some traffic, or does anything but look it up in a table."""
    selectors, table, action, flags = struct.unpack_from("=x3sB2xBI", rule)
    details = _details_of(rule)
    suppresses = details.pop(_SUPPRESSED_BITS, b"").strip(b"\xff")
    selects = any(selectors) or details.keys() - {_RULES_PRIORITY, _RULES_TABLE, _RULES_AUTHOR}
    return None if selects or suppresses or flags or action != _LOOK_UP else table


def live_interfaces(kernel: socket.socket) -> Iterator[tuple[int, str, str]]:
    """Yields the index, the name and the kind, such as "vxlan", of each virtual one that is up."""
    for link in _ask(kernel, _GET_LINK, _DUMP, _link(0)):
        index, flags = struct.unpack_from("=4xiI", link)
        details = _attributes_in(link[len(_link(0)) :])
        kind = _attributes_in(details.get(_LINK_INFO, b"")).get(_KIND)
        if kind and flags & _UP:
            yield index, details[_NAME][:-1].decode(errors="replace"), kind[:-1].decode()


def add_route(kernel: socket.socket, index: int, host: str, prefix_bits: int, is_own: bool) -> None:
    """Says that these addresses are the namespace's own, or else that they lie beyond this link."""
    scope, kind = (_SCOPE_HOST, _LOCAL) if is_own else (_SCOPE_LINK, _UNICAST)
    head = struct.pack("=BB2x4B4x", socket.AF_INET, prefix_bits, _LOCAL_TABLE, _STATIC, scope, kind)
    where = _attribute(_DESTINATION, socket.inet_aton(host)) + _attribute(_INTERFACE, index)
    _ask(kernel, _NEW_ROUTE, _ACKNOWLEDGE | _CREATE, head + where)


def find_socket(kernel: socket.socket, own: Address, peer: Address) -> SocketDetails:
    """The TCP socket that would get a packet from `peer` to `own`. That is the listener if there is
    no such connection. Raises FileNotFoundError if there is none.
    """
    query = struct.pack("=BB2xI", socket.AF_INET, socket.IPPROTO_TCP, _ANY_STATE)
    hosts = socket.inet_aton(own[0]), socket.inet_aton(peer[0])
    query += struct.pack(">HH16s16s4x", own[1], peer[1], *hosts) + _ANY_COOKIE
    (answer,) = _ask(kernel, _SOCKETS_BY_FAMILY, 0, query)
    timer, expires_ms, unread_bytes, inode = struct.unpack_from("=2xB49xII8xI", answer)
    return SocketDetails(unread_bytes, inode, expires_ms / 1000 if timer == _KEEPALIVE else inf)


def waiting_ports(kernel: socket.socket, protocol: int, *families: int) -> set[int]:
    """The ports on which some socket of this protocol waits for callers."""
    return bound_ports(kernel, protocol, _WAITING_STATES[protocol], *families)


def bound_ports(
    kernel: socket.socket, protocol: int, states: int = _ANY_STATE, *families: int
) -> set[int]:
    ports = set()
    for family in families or (socket.AF_INET, socket.AF_INET6):
        query = struct.pack("=BB2xI48x", family, protocol, states)
        answers = _ask(kernel, _SOCKETS_BY_FAMILY, _DUMP, query)
        ports |= {int.from_bytes(each[4:6]) for each in answers}
    return ports

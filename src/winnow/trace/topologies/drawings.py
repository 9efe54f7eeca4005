"""Turns a *drawing*, which is named nodes and the cables between them, into a topology.

Other tools describe a network so. Winnow needs numbers, and keeps those that the drawing has:

    "s7":"eth2" -- "s9"      switch 7, port 2, to switch 9, port 1
    "h1" -- "s9"             host h1 on switch 9, port 2
"""

import re
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import count
from typing import Any, NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from winnow.trace.flaws import FlawError
from winnow.trace.topologies.datapath_ids import datapath_id
from winnow.trace.topologies.generators import numbered_host
from winnow.trace.topologies.topology import EdgePort, Lab, LabHost, LabRouter, Link, Topology

_LAST_NUMBER = re.compile(r"(?<![0-9])[0-9]{1,9}\Z")


class CableEnd(NamedTuple):
    node: str
    interface: str = ""


@dataclass
class Drawing:
    nodes: dict[str, dict[str, Any]] = field(default_factory=dict)  # each with its attributes
    cables: list[tuple[CableEnd, CableEnd]] = field(default_factory=list)
    lab_hosts: tuple[LabHost, ...] | None = None  # if it is a lab, whose names are then kept

    def join(self, one: CableEnd, other: CableEnd) -> None:
        for end in (one, other):
            self.nodes.setdefault(end.node, {})
        if one.node != other.node:  # a cable from a node to itself is on no path
            self.cables.append((one, other))

    def is_host(self, node: str) -> bool:
        roles = {str(self.nodes[node].get(key, "")).lower() for key in ("kind", "type", "role")}
        return "host" in roles or ("switch" not in roles and bool(re.fullmatch(r"h[0-9]+", node)))


def topology_of(drawing: Drawing) -> Topology:
    switches = _switch_numbers(drawing)
    ports = iter(_port_numbers([end for cable in drawing.cables for end in cable]))
    links = []
    places: dict[str, list[EdgePort]] = {it: [] for it in drawing.nodes if it not in switches}
    interfaces: dict[str, dict[str, str]] = {name: {} for name in drawing.nodes}
    for cable in drawing.cables:
        ends = [(end.node, next(ports)) for end in cable]
        for end, (_, port) in zip(cable, ends, strict=True):
            interfaces[end.node][str(port)] = end.interface
        (near, near_port), (far, far_port) = sorted(ends, key=lambda end: end[0] in places)
        if near in places:
            raise FlawError((), f"a cable joins the hosts {near} and {far} (put a switch between)")
        if far in places:
            places[far].append(EdgePort(switches[near], near_port))
        else:
            links.append(Link(switches[near], near_port, switches[far], far_port))
    hosts = []
    for number, (name, its_ports) in enumerate(places.items(), start=1):
        if not its_ports:
            raise FlawError((), f"the host {name} has no cable (join it to a switch)")
        host = numbered_host(
            number, its_ports[0], str(drawing.nodes[name].get("tenant", "default"))
        )
        given = {key: str(it) for key, it in drawing.nodes[name].items() if key in ("mac", "ip")}
        hosts.append(replace(host, name=name, other_ports=tuple(its_ports[1:]) or UNSET, **given))
    routers = tuple(LabRouter(switches[name], name, interfaces[name]) for name in switches)
    lab = UNSET if drawing.lab_hosts is None else Lab(routers, drawing.lab_hosts)
    return Topology(tuple(switches.values()), tuple(links), tuple(hosts), lab=lab)


def _switch_numbers(drawing: Drawing) -> dict[str, int]:
    """A switch has its `dpid`. The others have the numbers that end their names, if those all
    differ and none is 0. Otherwise they are counted from 1, in the order of the file.
    """
    names = [name for name in drawing.nodes if not drawing.is_host(name)]
    given = {name: _dpid_of(name, drawing) for name in names if "dpid" in drawing.nodes[name]}
    numbers = {name: given.get(name, _number_ending(name)) for name in names}
    if len({*numbers.values()} - {0}) == len(names):
        return numbers
    taken = set(given.values())
    free = (number for number in count(1) if number not in taken)
    return {name: given[name] if name in given else next(free) for name in names}


def _dpid_of(name: str, drawing: Drawing) -> int:
    number = datapath_id(drawing.nodes[name]["dpid"])
    if isinstance(number, int) or re.fullmatch("[0-9]", str(number)):
        return int(number)
    remedy = 'write it in hexadecimal, as in "0x1a"'
    raise FlawError((), f'the dpid of {name}, "{number}", is not clear ({remedy})')


def _port_numbers(ends: list[CableEnd]) -> list[int]:
    """A port has the number that ends its interface's name, or else the first one that is free."""
    taken: dict[str, set[int]] = defaultdict(lambda: {0})
    numbers = []
    for node, interface in ends:
        wanted = _number_ending(interface)
        numbers.append(0 if wanted in taken[node] else wanted)
        taken[node].add(wanted)
    candidates = {node: count(1) for node in taken}
    return [
        number or next(each for each in candidates[node] if each not in taken[node])
        for (node, _), number in zip(ends, numbers, strict=True)
    ]


def _number_ending(name: str) -> int:
    found = _LAST_NUMBER.search(name)
    return int(found[0]) if found else 0

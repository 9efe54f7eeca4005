"""What the operator has told us: the wiring, the hosts and their tenants."""

import json
import socket
from pathlib import Path
from typing import NamedTuple

Link = tuple[int, int]  # the lower switch first


class Place(NamedTuple):
    switch: int
    port: int

    def __str__(self) -> str:
        return f"{self.switch}:{self.port}"


class Host(NamedTuple):
    name: str
    mac: bytes
    ip: bytes
    tenant: str
    home: Place


def link_between(one: int, other: int) -> Link:
    return (one, other) if one < other else (other, one)


def link_name(link: Link) -> str:
    return f"{link[0]}-{link[1]}"


class Inventory:
    def __init__(self, path: Path) -> None:
        topology = json.loads(path.read_bytes())
        self.switches: list[int] = topology["switches"]
        self.links: list[Link] = []
        self.port_towards: dict[int, dict[int, int]] = {switch: {} for switch in self.switches}
        self.neighbour_at: dict[int, dict[int, int]] = {switch: {} for switch in self.switches}
        for link in topology.get("links", ()):
            self.links.append(link_between(link["a"], link["b"]))
            for near, far in ("ab", "ba"):
                self.port_towards[link[near]][link[far]] = link[f"{near}_port"]
                self.neighbour_at[link[near]][link[f"{near}_port"]] = link[far]

        self.hosts: dict[str, Host] = {}
        self.members: dict[str, list[Host]] = {}
        for fields in topology.get("hosts", ()):
            host = Host(
                fields["name"],
                bytes.fromhex(fields["mac"].replace(":", "")),
                socket.inet_aton(fields["ip"]),
                fields.get("tenant", "default"),
                Place(fields["switch"], fields["port"]),
            )
            self.hosts[host.name] = host
            self.members.setdefault(host.tenant, []).append(host)
        self.host_with_mac = {host.mac: host for host in self.hosts.values()}

        places = [host.home for host in self.hosts.values()]
        places += [Place(**spare) for spare in topology.get("spare_ports", ())]
        self.edge_ports: dict[int, list[int]] = {}
        for place in places:
            self.edge_ports.setdefault(place.switch, []).append(place.port)

    def links_of(self, switch: int) -> list[Link]:
        return [link_between(switch, neighbour) for neighbour in self.port_towards[switch]]

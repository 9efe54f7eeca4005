"""What the leader knows of the network, and the entries that each switch should have.

`l2` holds a shortest path to each host. `acl` sends the controller all ARP, and lets a frame in at
an edge port only if it is between two hosts of one tenant.
"""

import asyncio
import json
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from petrel.cluster import Cluster

_ARP = 0x0806
_PUNT_PRIORITY, _PERMIT_PRIORITY, _DENY_PRIORITY = 30, 20, 10


class Key(NamedTuple):
    table: str
    priority: int
    match: tuple[tuple[str, int], ...]  # sorted by the names of the fields


class Action(NamedTuple):
    name: str
    arguments: tuple[tuple[str, int], ...] = ()


Entries = dict[Key, Action]


class Fabric:
    def __init__(self, topology_file: Path, cluster: Cluster) -> None:
        topology = json.loads(topology_file.read_text())
        self._cluster, cluster.on_agreed = cluster, self._changed
        self._links = topology["links"]
        self.hosts = {host["mac"]: host for host in topology["hosts"]}
        self._trunks = {(link[end], link[f"{end}_port"]) for link in self._links for end in "ab"}
        self._ports: dict[int, dict[int, bool]] = defaultdict(dict)  # as each switch last said
        self._ways: dict[int, dict[int, int]] = {}
        # Each is set when that switch's entries may have to change.
        self.wakeups: dict[int, asyncio.Event] = defaultdict(asyncio.Event)

    def is_edge(self, switch: int, port: int) -> bool:
        return (switch, port) not in self._trunks

    def note_ports(self, switch: int, ports: dict[int, bool]) -> None:
        if self._ports[switch] != ports:
            self._ports[switch] = ports
            self._changed()

    def _changed(self) -> None:
        self._ways.clear()
        for wakeup in self.wakeups.values():
            wakeup.set()

    def entries_for(self, switch: int) -> Entries:
        entries = {Key("acl", _PUNT_PRIORITY, (("ether_type", _ARP),)): Action("punt")}
        entries[Key("acl", _DENY_PRIORITY, ())] = Action("drop")
        for port in self._ports[switch]:
            if not self.is_edge(switch, port):
                entries[Key("acl", _PERMIT_PRIORITY, (("ingress_port", port),))] = Action(
                    "NoAction"
                )
        for (home, port), mac in self._places().items():
            if way := port if home == switch else self._ways_to(home).get(switch):
                key = Key("l2", 0, (("dst_addr", _number(mac)),))
                entries[key] = Action("set_egress", (("port", way),))
            for other, fellow in self.hosts.items() if home == switch else ():
                if other != mac and fellow["tenant"] == self.hosts[mac]["tenant"]:
                    pair = ("dst_addr", _number(other)), ("src_addr", _number(mac))
                    entries[Key("acl", _PERMIT_PRIORITY, pair)] = Action("NoAction")
        return entries

    def _places(self) -> dict[tuple[int, int], str]:
        """The host that was last seen at each port."""
        seen = self._cluster.agreed
        unmoved = (host for mac, host in self.hosts.items() if mac not in seen)
        places = {(host["switch"], host["port"]): host["mac"] for host in unmoved}
        return places | {(seen[it].switch, seen[it].port): it for it in sorted(seen, key=seen.get)}

    def _ways_to(self, home: int) -> dict[int, int]:
        """The port by which each other switch is nearest to this one."""
        if home not in self._ways:
            neighbours = defaultdict(list)
            for link in self._links:
                if all(self._ports[link[end]].get(link[f"{end}_port"], True) for end in "ab"):
                    neighbours[link["a"]].append((link["b"], link["b_port"]))
                    neighbours[link["b"]].append((link["a"], link["a_port"]))
            ways, reached = {home: 0}, [home]
            for switch in reached:
                for neighbour, port in neighbours[switch]:
                    if neighbour not in ways:
                        ways[neighbour] = port
                        reached.append(neighbour)
            self._ways[home] = ways
        return self._ways[home]


def _number(mac: str) -> int:
    return int(mac.replace(":", ""), 16)

"""From the facts to each switch's two tables: guards between tenants, then forwarding."""

import json
import random
from pathlib import Path
from typing import NamedTuple

from heron import openflow
from heron.openflow import Slot

Place = tuple[int, int]


class Host(NamedTuple):
    mac: bytes
    tenant: str
    home: Place


class Map:
    def __init__(self, path: Path, random_paths: bool) -> None:
        document = json.loads(path.read_text())
        self.cables: dict[int, dict[int, Place]] = {each: {} for each in document["switches"]}
        for link in document["links"]:
            self.cables[link["a"]][link["a_port"]] = (link["b"], link["b_port"])
            self.cables[link["b"]][link["b_port"]] = (link["a"], link["a_port"])
        self.hosts = [
            Host(
                bytes.fromhex(host["mac"].replace(":", "")),
                host["tenant"],
                (host["switch"], host["port"]),
            )
            for host in document["hosts"]
        ]
        self._preference = sorted(self.cables)
        if random_paths:
            random.shuffle(self._preference)
        self._rank = {switch: rank for rank, switch in enumerate(self._preference)}

    def tree(self, root: int, dead: set[Place]) -> dict[int, int]:
        """For each switch that can reach `root`, the port that leads there."""
        toward, frontier = {root: 0}, [root]
        while frontier:
            reached = []
            for switch in sorted(frontier, key=self._rank.__getitem__):
                for port, far in self.cables[switch].items():
                    if far[0] not in toward and far not in dead and (switch, port) not in dead:
                        toward[far[0]] = far[1]
                        reached.append(far[0])
            frontier = reached
        return toward

    def tables(
        self, switch: int, places: list[Place], trees: dict[int, dict[int, int]], open_to: set[int]
    ) -> dict[Slot, bytes]:
        """The hosts in `open_to` get no guards."""
        arp = frozenset({openflow.field(openflow.ETH_TYPE, b"\x08\x06")})
        flows = {
            Slot(0, 200, arp): openflow.apply(openflow.output(openflow.CONTROLLER)),
            Slot(0, 0, frozenset()): openflow.goto(1),
        }
        for number, (host, (root, port)) in enumerate(zip(self.hosts, places, strict=True)):
            destination = openflow.field(openflow.ETH_DST, host.mac)
            route = Slot(1, 10, frozenset({destination}))
            if root != switch:
                if switch in trees[root]:
                    flows[route] = openflow.apply(openflow.to_group(trees[root][switch]))
                continue
            flows[route] = openflow.apply(openflow.output(port))
            for other in self.hosts:
                if other.tenant != host.tenant and number not in open_to:
                    source = openflow.field(openflow.ETH_SRC, other.mac)
                    flows[Slot(0, 100, frozenset({source, destination}))] = b""
        return flows

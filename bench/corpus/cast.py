"""The hosts, switches and ports on which a cause is played."""

import random
from typing import NamedTuple

from winnow.trace.topologies.topology import EdgePort, Host, Topology


class Cast(NamedTuple):
    host: Host
    uplink: int  # a neighbour of the host's switch
    stranger: Host  # of another tenant, on another switch
    spares: tuple[EdgePort, ...]  # three, each on a switch of its own

    @property
    def home(self) -> int:
        return self.host.switch

    @property
    def link_name(self) -> str:
        return f"{min(self.home, self.uplink)}-{max(self.home, self.uplink)}"


def choose_cast(topology: Topology, rng: random.Random) -> Cast:
    host = rng.choice(topology.hosts)
    strangers = [
        other
        for other in topology.hosts
        if other.tenant != host.tenant and other.switch != host.switch
    ]
    spares = {spare.switch: spare for spare in topology.spare_ports if spare.switch != host.switch}
    return Cast(
        host,
        rng.choice(neighbours_of(topology)[host.switch]),
        rng.choice(strangers),
        tuple(rng.sample(list(spares.values()), 3)),
    )


def neighbours_of(topology: Topology) -> dict[int, list[int]]:
    neighbours: dict[int, list[int]] = {switch: [] for switch in topology.switches}
    for link in topology.links:
        neighbours[link.a].append(link.b)
        neighbours[link.b].append(link.a)
    return neighbours

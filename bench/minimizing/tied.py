"""Causes for the model of `hard.py` that lie far apart, but are tied to the harm or to each other.

The harm is always the same: frames are sent onto the last link of a route, which has failed.
"""

import random
from collections.abc import Callable

import networkx

from winnow.trace.scenarios.lines import Line
from winnow.trace.topologies.topology import Topology

Burst = list[Line]


class Route:
    """Two hosts, and the switches that a frame crosses from one to the other."""

    def __init__(self, topology: Topology, rng: random.Random) -> None:
        self.rng, self._topology = rng, topology
        self._graph = networkx.Graph((link.a, link.b) for link in topology.links)
        self.path: list[int] = []
        while len(self.path) < 3:
            self.sender, self.addressee = rng.sample(topology.hosts, 2)
            ends = self.sender.switch, self.addressee.switch
            self.path = rng.choice(sorted(networkx.all_shortest_paths(self._graph, *ends)))
        self.uplink, self.home = self.path[-2:]

    @property
    def failure(self) -> Line:
        return Line("link-down", a=self.uplink, b=self.home)

    def beside(self, switch: int) -> int:
        return self.rng.choice(sorted(self._graph[switch]))

    def anywhere(self) -> int:
        return self.rng.choice(self._topology.switches)

    def move(self, host: str) -> Burst:
        spare = self.rng.choice(self._topology.spare_ports)
        return [Line("host-move", host=host, switch=spare.switch, port=spare.port)]


def flap(one: int, other: int) -> Burst:
    return [Line("link-down", a=one, b=other), Line("link-up", a=one, b=other)]


def reboot(switch: int) -> Burst:
    return [Line("switch-down", switch=switch), Line("switch-up", switch=switch)]


def restart(replica: int) -> Burst:
    return [Line("controller-crash", replica=replica), Line("controller-start", replica=replica)]


def at_one_switch(route: Route) -> list[Burst]:
    home = route.home
    channel = [Line(do, switch=home, replica=0) for do in ("channel-down", "channel-up")]
    return [reboot(home), channel, flap(home, route.beside(home))]


def across_a_failover(route: Route) -> list[Burst]:
    return [flap(route.uplink, route.home), restart(0), route.move(route.addressee.name)]


def along_a_chain(route: Route) -> list[Burst]:
    near = route.beside(route.uplink)
    far = route.beside(near)
    return [reboot(far), flap(far, near), flap(near, route.uplink)]


def on_the_path(route: Route) -> list[Burst]:
    one, other = (route.rng.choice(route.path[:-2]) for _ in range(2))
    return [reboot(one), flap(other, route.beside(other)), route.move(route.sender.name)]


def an_old_race(route: Route) -> list[Burst]:
    """Something happened anywhere, in one burst with a reboot of the switch that is hurt."""
    return [[*reboot(route.anywhere()), *reboot(route.home)], route.move(route.addressee.name)]


# Each gives the bursts that come before the link's failure, spread over the whole trace.
TIED: dict[str, Callable[[Route], list[Burst]]] = {
    "one-switch": at_one_switch,
    "failover": across_a_failover,
    "chain": along_a_chain,
    "on-the-path": on_the_path,
    "old-race": an_old_race,
}

"""Chooses the links, switches and hosts on which faults fall.

On a large network, a link that is picked blindly seldom carries traffic, and two such picks are
never related. So faults that are planned together fall in one *scene*: a few spots along the route
that the switches' tables give between two hosts just now.

    h1 - 9 - 5 - 1 - 7 - 12 - h3       spot 0: switch 5, link 5-1, host h3
             |                         spot 1: switch 1, link 1-7, host h1    one hop further
             2                         spot 2: switch 2, link 2-5             the detour
                                       spot 3: switch 12, link 12-7, host h3  the edge

Spot 4 is anywhere on the route as it is when the spot is first used, which may be the mended one.
Spot 5 belongs to another scene.
"""

import random
from collections.abc import Callable, Sequence
from itertools import pairwise
from typing import NamedTuple

from winnow.trace.topologies.topology import EdgePort, Topology

SPOTS = 6

# The switches that a frame from one host to another enters, in order.
RouteFinder = Callable[[str, str], Sequence[int]]

_BUSY_HOSTS = 3  # these few get half of all moves in a run, so that their history grows long
_BUSY_SHARE = 0.5
_BLIND_SHARE = 0.1  # so many faults fall anywhere, since an unused link may become a detour


class Spot(NamedTuple):
    switch: int | None  # None if the target brings its own switches
    neighbour: int | None  # at the other end of its link
    host: str | None


class Terrain:
    """The network as the fuzzer sees it: its links, and where each host is plugged in just now."""

    def __init__(self, chance: random.Random, topology: Topology, find_route: RouteFinder) -> None:
        self.chance = chance
        self.places = {host.name: EdgePort(host.switch, host.port) for host in topology.hosts}
        # The other ports of each host that has several. Such a host is never moved.
        self.bonded = {host.name: host.other_ports for host in topology.hosts if host.other_ports}
        self.former_places: dict[str, EdgePort] = {}
        spare_ports = [EdgePort(spare.switch, spare.port) for spare in topology.spare_ports]
        standing_by = {port for ports in self.bonded.values() for port in ports}
        spare_ports = [port for port in spare_ports if port not in standing_by]
        self.edge_ports = list(dict.fromkeys([*self.places.values(), *spare_ports]))
        self._find_route = find_route
        self.switches = topology.switches
        self._tenants = {host.name: host.tenant for host in topology.hosts}
        self._neighbours: dict[int, list[int]] = {switch: [] for switch in topology.switches}
        self._ports_between: dict[tuple[int, int], list[int]] = {}
        for link in topology.links:
            self._ports_between.setdefault((link.a, link.b), []).append(link.a_port)
            self._ports_between.setdefault((link.b, link.a), []).append(link.b_port)
            self._neighbours[link.a].append(link.b)
            self._neighbours[link.b].append(link.a)
        self._busy = chance.sample(list(self.places), min(len(self.places), _BUSY_HOSTS))

    def pick_port(self, host: str, chance: random.Random) -> EdgePort:
        others = self.bonded.get(host)
        return chance.choice((self.places[host], *others)) if others else self.places[host]

    def ports_between(self, switch: int, neighbour: int) -> list[int]:
        return self._ports_between.get((switch, neighbour), [])

    def move(self, host: str, place: EdgePort) -> None:
        self.former_places[host], self.places[host] = self.places[host], place

    def pick_host(self) -> str | None:
        hosts = self._busy if self.chance.random() < _BUSY_SHARE else list(self.places)
        return self.chance.choice(hosts) if hosts else None

    def pick_fellow(self, host: str | None) -> str | None:
        """Draws another host for this one to talk to, mostly of the same tenant."""
        others = [name for name in self.places if name != host]
        fellows = [name for name in others if self._tenants[name] == self._tenants.get(host or "")]
        hosts = fellows if fellows and self.chance.random() < 0.9 else others
        return self.chance.choice(hosts) if hosts else None

    def pick_neighbour(self, switch: int, but_for: Sequence[int | None] = ()) -> int | None:
        neighbours = self._neighbours[switch]
        others = [each for each in neighbours if each not in but_for] or neighbours
        return self.chance.choice(others) if others else None

    def route(self, sender: str | None, addressee: str | None) -> list[int]:
        """The switches that a frame between these hosts passes, for faults to be aimed at.

        Now and then it returns any one switch instead, so that unused links get faults too.
        """
        if sender is None or addressee is None or self.chance.random() < _BLIND_SHARE:
            return [self.chance.choice(self.switches)]
        route, end = list(self._find_route(sender, addressee)), self.places[addressee].switch
        is_linked = all(b in self._neighbours[a] for a, b in pairwise(route))
        # A controller that floods, or sets routes up on demand, has none in its tables.
        is_whole = bool(route) and route[-1] == end and is_linked
        return route if is_whole else self._shortest_route(self.places[sender].switch, end)

    def _shortest_route(self, start: int, end: int) -> list[int]:
        distances, queue = {end: 0}, [end]
        for switch in queue:
            for neighbour in self._neighbours[switch]:
                if neighbour not in distances:
                    distances[neighbour] = distances[switch] + 1
                    queue.append(neighbour)
        route = [start]
        while distance := distances.get(route[-1]):
            closer = [hop for hop in self._neighbours[route[-1]] if distances[hop] < distance]
            route.append(self.chance.choice(closer))
        return route


class Scene:
    """A few places on and beside the route between two hosts, for faults that should interact."""

    def __init__(self, terrain: Terrain) -> None:
        self._terrain = terrain
        self._host = terrain.pick_host()
        self._fellow = terrain.pick_fellow(self._host)
        nowhere = dict.fromkeys(range(SPOTS), Spot(None, None, None))
        self._spots = self._first_spots() if terrain.switches else nowhere

    def _first_spots(self) -> dict[int, Spot]:
        terrain = self._terrain
        route = terrain.route(self._fellow, self._host)
        hop = terrain.chance.randrange(len(route))
        first = self._spot_on(route, hop, self._host)
        further = route[hop] if first.neighbour is None else first.neighbour
        beyond = next(iter(route[hop + 2 :]), terrain.pick_neighbour(further, [first.switch]))
        detour = terrain.pick_neighbour(route[hop], [*route, first.neighbour])
        return {
            0: first,
            1: Spot(further, beyond, self._fellow or self._host),
            2: first if detour is None else Spot(detour, first.switch, terrain.pick_host()),
            3: self._spot_on(route, len(route) - 1, self._host),
        }

    @property
    def switches(self) -> list[int]:
        return [spot.switch for spot in self._spots.values() if spot.switch is not None]

    def spot(self, number: int) -> Spot:
        number %= SPOTS
        if number == 4 and number not in self._spots:
            route = self._terrain.route(self._fellow, self._host)
            hop = self._terrain.chance.randrange(len(route))
            self._spots[number] = self._spot_on(route, hop, self._host)
        elif number not in self._spots:
            self._spots[number] = Scene(self._terrain).spot(0)
        return self._spots[number]

    def follow_move(self, number: int, host: str, switch: int) -> None:
        """Moves one of the places at which faults are aimed along with its host, so that the next
        fault there meets the host's new route.
        """
        self._spots[number % SPOTS] = self._spot_on([switch], 0, host)

    def _spot_on(self, route: list[int], hop: int, host: str | None) -> Spot:
        along = route[hop + 1 : hop + 2] or route[max(hop - 1, 0) : hop]
        return Spot(
            route[hop], along[0] if along else self._terrain.pick_neighbour(route[hop]), host
        )

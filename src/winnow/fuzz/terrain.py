"""Where faults fall.

On a large network, a link that is picked blindly seldom carries traffic, and two such picks are
never related. So most picks come from the shortest paths between hosts, a few places are far busier
than the rest, and the faults of one burst tend to lie next to each other.
"""

import itertools
import random
from collections.abc import Sequence
from typing import Generic, TypeVar

from winnow.trace.topology import EdgePort, Topology

LinkEnds = tuple[int, int]  # the lower switch first
Place = TypeVar("Place")

_BUSY_COUNT = 4
_BUSY_SHARE = 0.5
_CARRYING_SHARE = 0.4
_NEARBY_SHARE = 0.5
_SAMPLED_SENDERS = 16


class _Pool(Generic[Place]):
    def __init__(self, chance: random.Random, places: Sequence[Place]) -> None:
        self._chance = chance
        self._places = places
        self._carrying = places
        self._busy: list[Place] = []

    def refresh(self, carrying: Sequence[Place]) -> None:
        """`carrying` names a place once for each path that crosses it."""
        self._carrying = carrying or self._places
        if self._busy:
            # The busiest place stays for the whole run, so that its history grows long.
            del self._busy[self._chance.randrange(1, _BUSY_COUNT)]
        while self._places and len(self._busy) < _BUSY_COUNT:
            self._busy.append(self._chance.choice(self._carrying))

    def pick(self) -> Place:
        draw = self._chance.random()
        if draw < _BUSY_SHARE:
            return self._chance.choices(self._busy, weights=range(_BUSY_COUNT, 0, -1))[0]
        is_carrying = draw < _BUSY_SHARE + _CARRYING_SHARE
        return self._chance.choice(self._carrying if is_carrying else self._places)


class Terrain:
    """Picks links, switches and hosts. `near` is a switch that the burst has already touched."""

    def __init__(self, chance: random.Random, topology: Topology) -> None:
        self._chance = chance
        self.places = {host.name: EdgePort(host.switch, host.port) for host in topology.hosts}
        spare_ports = [EdgePort(spare.switch, spare.port) for spare in topology.spare_ports]
        self.edge_ports = list(dict.fromkeys([*self.places.values(), *spare_ports]))
        self._tenants = {host.name: host.tenant for host in topology.hosts}
        self._neighbours: dict[int, list[int]] = {switch: [] for switch in topology.switches}
        for link in topology.links:
            self._neighbours[link.a].append(link.b)
            self._neighbours[link.b].append(link.a)
        self._links = _Pool(chance, [_ends(link.a, link.b) for link in topology.links])
        self._switches = _Pool(chance, topology.switches)
        self._hosts = _Pool(chance, list(self.places))
        self._carrying_at: dict[int, list[int]] = {}

    def survey(self) -> None:
        """Works out afresh where traffic flows, since hosts move, and shifts the busy places."""
        paths = self._sample_paths()
        links = [_ends(*hop) for path in paths for hop in itertools.pairwise(path)]
        self._carrying_at = {}
        for a, b in links:
            self._carrying_at.setdefault(a, []).append(b)
            self._carrying_at.setdefault(b, []).append(a)
        self._links.refresh(links)
        self._switches.refresh([switch for path in paths for switch in path])
        self._hosts.refresh(())

    def pick_link(self, near: int | None) -> LinkEnds:
        if near is not None and self._neighbours[near] and self._stays_near():
            return _ends(near, self._pick_neighbour(near))
        return self._links.pick()

    def pick_switch(self, near: int | None) -> int:
        if near is not None and self._stays_near():
            is_itself = not self._neighbours[near] or self._chance.random() < 0.6
            return near if is_itself else self._pick_neighbour(near)
        return self._switches.pick()

    def pick_host(self, near: int | None) -> str:
        there = [name for name, place in self.places.items() if place.switch == near]
        return self._chance.choice(there) if there and self._stays_near() else self._hosts.pick()

    def pick_addressee(self, sender: str) -> str:
        others = [name for name in self.places if name != sender]
        fellows = [name for name in others if self._tenants[name] == self._tenants[sender]]
        return self._chance.choice(fellows if fellows and self._chance.random() < 0.8 else others)

    def _stays_near(self) -> bool:
        return self._chance.random() < _NEARBY_SHARE

    def _pick_neighbour(self, switch: int) -> int:
        carrying = self._carrying_at.get(switch)
        is_carrying = self._chance.random() < 0.7
        return self._chance.choice(
            carrying if carrying and is_carrying else self._neighbours[switch]
        )

    def _sample_paths(self) -> list[list[int]]:
        names = list(self.places)
        paths = []
        for sender in self._chance.sample(names, min(len(names), _SAMPLED_SENDERS)):
            distances = self._distances_from(self.places[sender].switch)
            fellows = [name for name in names if self._tenants[name] == self._tenants[sender]]
            for name in self._chance.sample(fellows, min(len(fellows), _SAMPLED_SENDERS)):
                if name != sender and self.places[name].switch in distances:
                    paths.append(self._descend(self.places[name].switch, distances))
        return paths

    def _distances_from(self, start: int) -> dict[int, int]:
        distances = {start: 0}
        queue = [start]
        for switch in queue:
            for neighbour in self._neighbours[switch]:
                if neighbour not in distances:
                    distances[neighbour] = distances[switch] + 1
                    queue.append(neighbour)
        return distances

    def _descend(self, start: int, distances: dict[int, int]) -> list[int]:
        path = [start]
        while distance := distances[path[-1]]:
            closer = [hop for hop in self._neighbours[path[-1]] if distances[hop] < distance]
            path.append(self._chance.choice(closer))
        return path


def _ends(a: int, b: int) -> LinkEnds:
    return min(a, b), max(a, b)

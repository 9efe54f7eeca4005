"""Shortest-path trees, one for each host. Runs on the planner's thread.

A tree joins the host to every switch that has a port granted to its tenant. Routes are sticky,
but each such switch spreads its routes evenly over its equal next hops, at random.
"""

import random
from collections import Counter
from collections.abc import Iterable, Iterator

from kestrel.inventory import Inventory
from kestrel.openflow import CONTROLLER
from kestrel.store import Changes, Presence, Store, route_key

Route = dict[int, int]  # the port by which each switch sends

# A set of switches is an integer with a bit for each, so that a whole ring is one value.
SwitchSet = int


class Graph:
    """The links that may be used."""

    def __init__(self, inventory: Inventory) -> None:
        self._switches = inventory.switches
        self._bit = {switch: 1 << index for index, switch in enumerate(inventory.switches)}
        self._wired = {
            switch: self.set_of(neighbours) for switch, neighbours in inventory.port_towards.items()
        }
        self._live: dict[int, SwitchSet] = {}
        self._offline: set[int] = set()

    def update(self, store: Store) -> None:
        self._offline = store.offline_switches()
        online = ~self.set_of(self._offline)
        self._live = {switch: wired & online for switch, wired in self._wired.items()}
        for one, other in store.unusable_links():
            self._live[one] &= ~self._bit[other]
            self._live[other] &= ~self._bit[one]

    def rings_around(self, centre: int, wanted: Iterable[int]) -> list[SwitchSet]:
        """The switches at each distance from the centre, out to the farthest wanted one."""
        if centre in self._offline:
            return []
        rings = [self._bit[centre]]
        missing = self.set_of(wanted) & ~rings[0]
        seen = rings[0]
        while missing and rings[-1]:
            reached = 0
            for switch in self.members(rings[-1]):
                reached |= self._live[switch]
            rings.append(reached & ~seen)
            seen |= reached
            missing &= ~reached
        return rings

    def distance(self, switch: int, rings: list[SwitchSet]) -> int | None:
        bit = self._bit[switch]
        return next((distance for distance, ring in enumerate(rings) if ring & bit), None)

    def neighbours_in(self, switch: int, ring: SwitchSet) -> list[int]:
        return list(self.members(self._live[switch] & ring))

    def set_of(self, switches: Iterable[int]) -> SwitchSet:
        return sum(self._bit[switch] for switch in set(switches))

    def members(self, switches: SwitchSet) -> Iterator[int]:
        while switches:
            index = switches.bit_length() - 1
            switches ^= 1 << index
            yield self._switches[index]


class Router:
    def __init__(self, inventory: Inventory) -> None:
        self._inventory = inventory
        self._graph = Graph(inventory)
        self._load: Counter[tuple[int, int]] = Counter()  # routes that leave by a switch's port
        self._ingresses: set[int] = set()

    def plan(self, store: Store) -> Changes:
        """The routes that must change for the state in this store."""
        self._graph.update(store)
        sources: dict[str, set[int]] = {tenant: set() for tenant in self._inventory.members}
        for place, tenant in store.grants().items():
            sources[tenant].add(place.switch)
        self._ingresses = set().union(*sources.values())
        old_routes = {name: store.route(name) for name in self._inventory.hosts}
        self._load = Counter(hop for route in old_routes.values() for hop in route.items())

        changes: Changes = {}
        for name in set(self._inventory.hosts):
            old = old_routes[name]
            self._load.subtract(old.items())
            new = self._tree(store, name, sources[self._inventory.hosts[name].tenant], old)
            self._load.update(new.items())
            if new != old:
                changes[route_key(name)] = list(new.items()) or None
        return changes

    def path(self, start: int, end: int) -> Route:
        """A shortest path in the graph of the last plan, without its last switch."""
        rings = self._graph.rings_around(end, [start])
        path: Route = {}
        self._extend(path, start, rings[: self._graph.distance(start, rings) or 0], {})
        return path

    def _tree(self, store: Store, host: str, sources: set[int], old: Route) -> Route:
        location = store.location(host)
        if location.presence == Presence.RETIRED:
            return {}
        rings = self._graph.rings_around(location.switch, sources) if location.is_present else []
        tree = {location.switch: location.port} if rings else {}
        for source in sources:
            distance = self._graph.distance(source, rings)
            if distance is None:
                tree[source] = CONTROLLER
            else:
                self._extend(tree, source, rings[:distance], old)
        return tree

    def _extend(self, tree: Route, switch: int, rings: list[SwitchSet], old: Route) -> None:
        """Leads from the switch inwards through the rings, until it meets the tree."""
        for ring in reversed(rings):
            if switch in tree:
                return
            port_towards = self._inventory.port_towards[switch]
            ports = [port_towards[hop] for hop in self._graph.neighbours_in(switch, ring)]
            if switch in self._ingresses:
                lightest = min(self._load[switch, port] for port in ports)
                ports = [port for port in ports if self._load[switch, port] == lightest]
            tree[switch] = old[switch] if old.get(switch) in ports else random.choice(ports)
            switch = self._inventory.neighbour_at[switch][tree[switch]]

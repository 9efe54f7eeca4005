"""Picks a few switches of the topology on which a shortened trace is likely to fail as before.

Say that frames are sent onto link 7-3 after it has failed:

    h1 - 7 ----- 3 - 11 - h2      the route that is kept, through the dead link
         |       |
         4 ----- 8                a way round, without which nothing could be blamed

The way round is made longer than the route wherever the topology allows it. A controller that picks
among equal paths at random then has no choice, and the link is in use in every replay. So the
smaller network often reproduces the bug more reliably, and needs no input that only steered a path.
Where equal paths cannot be avoided, as between the leaves of two spines, more hosts are kept, so
that one of their routes takes the link.
"""

import re
from collections.abc import Collection, Iterable, Sequence
from copy import copy
from functools import lru_cache
from itertools import pairwise, product

from winnow.minimize.clues.guesses import switches_of_place
from winnow.replay.derive.absent import addresses_of
from winnow.trace.scenarios.kinds import plain_kind_of
from winnow.trace.scenarios.lines import Line, Selector
from winnow.trace.topologies.topology import Host, HostStart, Topology
from winnow.trace.violation import Witness

Graph = dict[int, frozenset[int]]
Tenants = tuple[frozenset[int], ...]  # the switches of each tenant's hosts

# In a fat tree of 400 switches, 16 equal paths must be closed one by one.
_MOST_WAYS_ROUND = 40
# A host that moves often needs a few ports to go round. `moves.py` sends the rest there.
_MOVES_KEPT_IN_PLACE = 3
_SOME_HOSTS = 5
_MOST_ROUTES = 12


class SwitchPicker:
    def __init__(self, topology: Topology, witness: Witness) -> None:
        self._topology = topology
        self._witness = witness
        self._home_of = {host.name: host.switch for host in topology.hosts}
        linked: dict[int, set[int]] = {switch: set() for switch in topology.switches}
        for link in topology.links:
            linked[link.a].add(link.b)
            linked[link.b].add(link.a)
        self._graph: Graph = {switch: frozenset(others) for switch, others in linked.items()}
        self._place = [each for each in switches_of_place(witness.place) if each in self._graph]
        self._routes = lru_cache(maxsize=256)(self._find_routes)
        self._best_route = lru_cache(maxsize=256)(self._find_best_route)
        self._is_forced = lru_cache(maxsize=1024)(self._has_a_longer_way_round)

    def with_hosts_at(self, starts: Collection[HostStart]) -> "SwitchPicker":
        picker = copy(self)  # the graph is dear to make, and is shared
        picker._topology = self._topology.with_hosts_at(starts)
        picker._home_of = self._home_of | {each.host: each.switch for each in starts}
        return picker

    def neighbours(self, switch: int) -> list[int]:
        return sorted(self._graph.get(switch, ()))

    def fewest(self, lines: Sequence[Line]) -> set[int]:
        """Picks the smallest network for replaying these inputs: the switches that they name or
        that the violation needs, and enough others to connect those.
        """
        moves = [line for line in lines if line.do == "host-move"]
        named = {switch for line in lines for switch in self._named_by(line)}
        named |= self._known(line.switch for line in moves[-_MOVES_KEPT_IN_PLACE:])
        if route := self._dead_route(lines):
            named |= {*route}
        else:
            named |= self._known(self._home_of.get(host) for host in self._witness.hosts)
            is_a_port = self._witness.place.startswith("port")  # one that a move may have chosen
            named |= set() if is_a_port else {*self._place}
        return self._joined(named, lines)

    def as_recorded(self, lines: Sequence[Line]) -> set[int]:
        """Picks a small network that stays close to the recording.

        It has the switches that `fewest` picks, those that the failing frame crossed, and those to
        which the inputs move a host.
        """
        named = self.fewest(lines) | self._known(line.switch for line in lines) | {*self._place}
        named |= self._known(hop.switch for hop in self._witness.path)
        # A crash names no hosts, but a controller with nothing to route has little to get wrong.
        hosts = self._witness.hosts or [each.name for each in self._topology.hosts[:_SOME_HOSTS]]
        named |= self._known(self._home_of.get(host) for host in hosts)
        return self._joined(named, lines)

    def with_neighbours(self, lines: Sequence[Line]) -> set[int]:
        inner = self.as_recorded(lines)
        return inner.union(*map(self.neighbours, inner))

    def with_spares(self, kept: set[int], lines: Sequence[Line]) -> set[int]:
        """Adds switches, so that the faults among these inputs take the last neighbour from no
        switch that has another in the whole network, and do not take the last switch.
        """
        sound, kept = self._without_faults(lines), set(kept)
        for switch in sorted(kept):
            if not sound[switch] and self._graph[switch].isdisjoint(kept):
                kept.update(self.neighbours(switch)[:1])
        for switch in sorted(kept):
            has_lost_one = not kept.isdisjoint(self._graph[switch] - sound[switch])
            if has_lost_one and sound[switch].isdisjoint(kept):
                kept.update(sorted(sound[switch])[:1])
        return kept

    def _named_by(self, line: Line) -> set[int]:
        named = [line.a, line.b, None if line.do == "host-move" else line.switch]
        named += [line.selector.switch if line.selector else None]
        named += [self._home_of.get(host) for host in (line.host, line.to) if host]
        for selector in (line.selector, line.after):
            if selector and (selector.hex or selector.contains):
                named += [it.switch for it in self._topology.hosts if _mentions(selector, it)]
        return self._known(named)

    def _known(self, switches: Iterable[int | None]) -> set[int]:
        return {each for each in switches if each is not None and each in self._graph}

    def _dead_route(self, lines: Sequence[Line]) -> list[int]:
        """A short route between two hosts of a tenant that crosses the dead link or switch.

        One that has a longer way round is preferred. With an equally short one, a controller may
        wrongly believe in the link and still never use it, so that the harm does not show.
        """
        if not self._place or self._witness.kind not in ("dead-link", "dead-switch"):
            return []
        return self._best_route(self._tenants(lines), tuple(_in_force(lines)))

    def _tenants(self, lines: Sequence[Line]) -> Tenants:
        moved_to = {line.host: line.switch for line in lines if line.do == "host-move"}
        tenants: dict[str, set[int]] = {}
        for host in self._topology.hosts:
            tenants.setdefault(host.tenant, set()).add(moved_to.get(host.name) or host.switch)
        return tuple(map(frozenset, tenants.values()))

    def _find_best_route(self, tenants: Tenants, faults: tuple[Line, ...]) -> list[int]:
        routes = self._routes(tenants)
        forced = (each for each in routes if self._is_forced(tuple(each), self._near(each, faults)))
        return next(forced, routes[0] if routes else [])

    def _near(self, route: list[int], faults: tuple[Line, ...]) -> tuple[Line, ...]:
        """The faults at or beside a route. Others hardly change the way round it, so without them
        the answer for one cut of a long trace holds for most other cuts too.
        """
        near = _beside(self._graph, route).union(route)
        return tuple(it for it in faults if not near.isdisjoint((it.a, it.b, it.switch)))

    def _has_a_longer_way_round(self, route: tuple[int, ...], faults: tuple[Line, ...]) -> bool:
        return len(self._way_round(self._without_faults(faults), [*route])) > len(route)

    def _find_routes(self, tenants: Tenants) -> list[list[int]]:
        routes = []
        ends = self._place[0], self._place[-1]
        for tenant, (first, last) in product(tenants, (ends, ends[::-1])):
            homes = tenant - {first} if first == last else tenant
            before = _shortest(self._graph, first, homes, closed={last} - {first})
            for _ in range(_SOME_HOSTS if before else 0):
                after = _shortest(self._graph, last, homes - {*before}, closed={*before} - {last})
                if not after:
                    break
                routes.append(list(dict.fromkeys([*reversed(before), *after])))
                homes -= {*after}
        return sorted(routes, key=len)[:_MOST_ROUTES]

    def _joined(self, named: set[int], lines: Sequence[Line]) -> set[int]:
        """Returns the `named` switches, with enough others added to keep them connected in spite of
        the link and switch failures among the inputs.
        """
        route = self._dead_route(lines)
        # A way round a switch that only reboots could be as short as the route, and replace it.
        sound = self._without_faults(_in_force(lines) if route else lines)
        kept = named | self._way_round(sound, route) or {min(self._graph)}
        # Links that never fail are used first. Switches that are still apart are joined by any
        # link.
        for graph in (sound, self._graph):
            apart = {each for each in kept if graph[each]}
            while apart:
                island = _island(graph, min(apart), kept)
                bridge = _shortest(graph, min(island), apart - island, free=island)
                kept.update(bridge)
                apart -= set() if bridge else island
        return kept | self._further_homes(route, kept, lines) if len(route) > 2 else kept

    def _further_homes(self, route: list[int], kept: set[int], lines: Sequence[Line]) -> set[int]:
        """The switches of further hosts that could take the place of one end of the dead route:
        one if a controller has two equally short ways to choose from, and two for each further one.
        """
        small = {each: self._graph[each] & kept for each in kept}
        ways = max(
            sum(0 < len(_shortest(small, it, {far}, {near})) < len(route) for it in small[near])
            for near, far in ((route[0], route[-1]), (route[-1], route[0]))
        )
        ends = (route[0], route[1]), (route[-1], route[-2])
        beside = _beside(self._graph, (inner for end, inner in ends if end not in self._place))
        tenant = max(self._tenants(lines), key=lambda each: len(each & {route[0], route[-1]}))
        homes = sorted((tenant & beside) - {*route}, key=lambda each: (each not in kept, each))
        return {*homes[: max(2 * ways - 3, 0)]}

    def _without_faults(self, lines: Sequence[Line]) -> Graph:
        graph = dict(self._graph)
        cut = [(line.a, line.b) for line in lines if plain_kind_of(line) == "link-down"]
        for switch in self._known(
            line.switch for line in lines if plain_kind_of(line) == "switch-down"
        ):
            cut += [(switch, other) for other in graph[switch]]
        for one, other in cut:
            if one in graph and other in graph:
                graph[one], graph[other] = graph[one] - {other}, graph[other] - {one}
        return graph

    def _way_round(self, sound: Graph, route: list[int]) -> set[int]:
        if not route:
            return set()
        closed: set[int] = set()
        shortest = way = _shortest(sound, route[0], {route[-1]})
        for _ in range(_MOST_WAYS_ROUND):
            others = [each for each in way if each not in route]
            if len(way) > len(route):
                return set(way)
            if not others:
                break
            closed.add(others[len(others) // 2])
            way = _shortest(sound, route[0], {route[-1]}, closed)
        return set(shortest)


@lru_cache(maxsize=1 << 14)
def _mentions(selector: Selector, host: Host) -> bool:
    """Whether the selector matches only messages that have this host's name or address in them."""
    words = re.findall(r"[\w:.-]*\w", selector.contains or "")
    data = bytes.fromhex(selector.hex or "")
    is_in_the_data = any(address in data for address in addresses_of(host))
    return is_in_the_data or not {host.name, host.mac, host.ip}.isdisjoint(words)


def _in_force(lines: Sequence[Line]) -> list[Line]:
    """Returns the failures of links and switches that none of the inputs has undone."""
    last = {
        (line.switch, frozenset((line.a, line.b))): line
        for line in lines
        if plain_kind_of(line) in ("link-down", "link-up", "switch-down", "switch-up")
    }
    return [line for line in last.values() if not line.do.endswith("-up")]


def _shortest(
    graph: Graph,
    start: int,
    ends: Collection[int],
    closed: Collection[int] = (),
    free: Collection[int] = (),
) -> list[int]:
    """The shortest path from `start` or any `free` switch to one of `ends`. Empty if none is."""
    starts = [start, *sorted(free)]
    # Whole levels are taken at once, which is several times as fast as one switch after another.
    levels, seen = [{*starts}], {*starts, *closed}
    while levels[-1] and levels[-1].isdisjoint(ends):
        levels.append(_beside(graph, levels[-1]) - seen)
        seen |= levels[-1]
    if not levels[-1]:
        return []
    levels[-1].intersection_update(ends)
    for nearer, further in reversed([*pairwise(levels)]):
        nearer.intersection_update(_beside(graph, further))
    way = [next(each for each in starts if each in levels[0])]
    for level in levels[1:]:
        way.append(min(level.intersection(graph[way[-1]])))
    return way


def _beside(graph: Graph, switches: Iterable[int]) -> set[int]:
    return set().union(*map(graph.__getitem__, switches))


def _island(graph: Graph, start: int, among: Collection[int]) -> set[int]:
    island, waiting = {start}, [start]
    while waiting:
        reached = graph[waiting.pop()].intersection(among) - island
        island |= reached
        waiting += reached
    return island

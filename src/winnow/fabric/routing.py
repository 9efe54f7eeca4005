"""A network whose switches are real routers, and forward by their kernels' routes. No I/O.

A route may have several next hops, and a kernel picks one by a hash of the flow. Some flow between
two hosts takes each, so a frame is followed along the worst:

    router 3 has  10.0.0.5/32 by ports 1 and 2
    port 1 leads to the host, and port 2 to a router with no route     the frame leaves by port 2
"""

from collections.abc import Callable, Sequence
from enum import IntEnum
from ipaddress import IPv4Address
from typing import NamedTuple

from winnow.fabric.checking.paths import Paths
from winnow.fabric.device import Effects, Forwarding, Rule
from winnow.fabric.frame import Frame
from winnow.fabric.network import Network
from winnow.fabric.openflow.actions import OUTPUT, Action, Instructions
from winnow.fabric.openflow.fields import IPV4_DST
from winnow.fabric.openflow.match import Match
from winnow.trace.targets.reach import ReachRule
from winnow.trace.targets.target import Switches
from winnow.trace.topologies.topology import Topology


class KernelRoute(NamedTuple):
    prefix: int
    prefix_bits: int
    metric: int
    ports: tuple[int, ...]  # none if it discards what it matches

    @property
    def mask(self) -> int:
        return -1 << 32 - self.prefix_bits & IPV4_DST.ones

    def as_rule(self) -> Rule:
        """The entry that would do the same in a switch, for evidence and for users' invariants."""
        match = Match(IPV4_DST.write(0, self.prefix), IPV4_DST.write(0, self.mask), b"")
        outputs = tuple(Action(OUTPUT, port) for port in self.ports)
        actions = Instructions(None, outputs, False, (), None, None, self.ports, (), b"")
        return Rule(0, self.prefix_bits, match, actions)


def by_preference(routes: Sequence[KernelRoute]) -> list[KernelRoute]:
    return sorted(routes, key=lambda it: (-it.prefix_bits, it.metric))


def route_to(address: int, preferred_first: Sequence[KernelRoute]) -> KernelRoute | None:
    return next((it for it in preferred_first if address & it.mask == it.prefix), None)


class _Fate(IntEnum):
    ARRIVES = 0
    IS_LOST = 1
    LOOPS = 2


class _Choice(NamedTuple):
    fate: _Fate
    port: int | None = None
    rule: Rule | None = None


class RoutedNetwork(Network):
    def __init__(self, topology: Topology, read_routes: Callable[[int], list[KernelRoute]]) -> None:
        self._read_routes = read_routes
        self._routes: dict[int, list[KernelRoute]] = {}  # of each router, the preferred first
        self._choices: dict[tuple[int, int], _Choice] = {}  # by router and destination
        self._chosen_at_revision = -1
        self.shut_ports: dict[int, set[int]] = {switch: set() for switch in topology.switches}
        self._addresses = {each.name: int(IPv4Address(each.ip)) for each in topology.hosts}
        super().__init__(topology, 1, Switches(), lambda number, *_: _Router(number, self))

    @property
    def rewirings(self) -> int:
        """Grows with each change to the links, switches and hosts, and not with those to routes."""
        return self.revision - self.changes

    def note_routes(self, switch: int) -> None:
        """Notes that a router's routes may have changed. They are read once they are needed."""
        self.changes += 1
        self.revision += 1
        self._routes.pop(switch, None)

    def note_shut_ports(self, switch: int, ports: set[int]) -> None:
        """Takes the ports whose interfaces the router itself has taken down."""
        self.revision += ports != self.shut_ports[switch]
        self.shut_ports[switch] = ports

    def has_carrier(self, switch: int, port: int) -> bool:
        ends = filter(None, ((switch, port), self.wiring.far_ends[switch][port]))
        is_shut = any(its_port in self.shut_ports[router] for router, its_port in ends)
        return self.wiring.is_port_up(switch, port) and not is_shut

    def expect(self, rules: Sequence[ReachRule], traffic: Sequence[str]) -> None:
        super().expect(rules, traffic)
        self.paths = _WorstPaths(self)

    def routes_of(self, switch: int) -> list[KernelRoute]:
        if switch not in self._routes:
            self._routes[switch] = by_preference(self._read_routes(switch))
        return self._routes[switch]

    def choice_at(self, switch: int, address: int) -> _Choice:
        if self._chosen_at_revision != self.revision:
            self._choices, self._chosen_at_revision = {}, self.revision
        if (switch, address) not in self._choices:
            self._choices[switch, address] = _Choice(_Fate.LOOPS)  # if the search comes back here
            self._choices[switch, address] = self._choose(switch, address)
        return self._choices[switch, address]

    def _choose(self, switch: int, address: int) -> _Choice:
        route = route_to(address, self.routes_of(switch))
        if route is None:
            return _Choice(_Fate.IS_LOST)
        ways = ((self._fate_beyond(switch, port, address), port) for port in route.ports)
        fate, port = max(ways, default=(_Fate.IS_LOST, None))
        return _Choice(fate, port, route.as_rule())

    def _fate_beyond(self, switch: int, port: int, address: int) -> _Fate:
        wiring = self.wiring
        if not self.has_carrier(switch, port):
            return _Fate.IS_LOST
        if far_end := wiring.far_ends[switch][port]:
            return self.choice_at(far_end[0], address).fate
        host = wiring.host_at.get((switch, port))
        return _Fate.ARRIVES if host and self._addresses[host.name] == address else _Fate.IS_LOST


class _WorstPaths(Paths):
    """Any change, anywhere, can make another next hop the worst. So no step outlasts one."""

    def __init__(self, network: RoutedNetwork) -> None:
        super().__init__(network.wiring, network.switches, network.reachability)
        self._network, self._revision = network, -1

    def refresh(self, *, past_loops: bool) -> None:
        if self._revision != self._network.revision:
            self._revision = self._network.revision
            for switch in self._network.switches:
                self.note_switch(switch)
        super().refresh(past_loops=past_loops)


class _Router:
    """A router as a device. Its kernel learns of its ports from the testbed, and it has no
    controller, so it only has to say where frames would go.
    """

    def __init__(self, number: int, network: RoutedNetwork) -> None:
        self._number, self._network = number, network

    def probe(self, in_port: int, frame: Frame) -> Forwarding:
        if in_port in self._network.shut_ports[self._number]:
            return Forwarding(dropped="disabled-port")
        _, port, rule = self._network.choice_at(self._number, IPV4_DST.read(frame.headers))
        exits = [] if port is None else [(port, frame)]
        dropped = "" if exits else "drop-entry" if rule else "no-entry"
        return Forwarding(exits, dropped=dropped, rule=rule, hashes_or_readdresses=True)

    def tell_apart(self, lookups: list[tuple[int, int]], destinations: Sequence[int]) -> set[int]:
        return set(destinations)

    def rules(self) -> list[Rule]:
        return [route.as_rule() for route in self._network.routes_of(self._number)]

    def _ignore(self, *_: object, **__: object) -> Effects:
        return Effects()

    reboot = connect = disconnect = receive = set_port = take_frame = expire = _ignore

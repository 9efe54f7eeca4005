"""A network whose switches are real routers. Their kernels say where a frame goes. No I/O.

A kernel picks one of a route's next hops by a hash of the flow. Some flow between two hosts takes
each, so a frame is followed along the worst:

    router 3 sends some flows to 10.0.0.5 out of port 1, and some out of port 2
    port 1 leads to the host, and port 2 to a router that drops them      the frame leaves by port 2

A router's routes only explain a loss. They never decide whether there is one.
"""

from collections.abc import Callable, Mapping, Sequence
from functools import cached_property
from ipaddress import IPv4Address
from itertools import permutations
from typing import NamedTuple

from winnow.fabric.checking.paths import Paths
from winnow.fabric.checking.walk import Arrival, Walk
from winnow.fabric.device import Effects, Forwarding, Rule
from winnow.fabric.frame import Frame
from winnow.fabric.network import Network
from winnow.fabric.openflow.actions import OUTPUT, Action, Instructions
from winnow.fabric.openflow.fields import ETH_DST, IP_DSCP, IPV4_DST, IPV6_DST
from winnow.fabric.openflow.match import Match
from winnow.trace.targets.reach import ReachRule
from winnow.trace.targets.target import Switches
from winnow.trace.topologies.topology import Topology

# What a router sends on of one flow: each copy with its port. A bridge may make several.
Copies = tuple[tuple[int, Frame], ...]


class KernelRoute(NamedTuple):
    prefix: int
    prefix_bits: int
    metric: int
    ports: tuple[int, ...]  # none if it discards what it matches, or leads into another device
    address_bytes: int = 4

    @property
    def mask(self) -> int:
        bits = 8 * self.address_bytes
        return -1 << bits - self.prefix_bits & (1 << bits) - 1

    def covers(self, address: bytes) -> bool:
        is_alike = len(address) == self.address_bytes
        return is_alike and int.from_bytes(address) & self.mask == self.prefix

    def as_rule(self) -> Rule:
        """The entry that would do the same in a switch, for evidence and for users' invariants."""
        field = IPV4_DST if self.address_bytes == 4 else IPV6_DST
        match = Match(field.write(0, self.prefix), field.write(0, self.mask), b"")
        outputs = tuple(Action(OUTPUT, port) for port in self.ports)
        actions = Instructions(None, outputs, False, (), None, None, self.ports, (), b"")
        return Rule(0, self.prefix_bits, match, actions)


def addressee_of(frame: Frame) -> str:
    """The address to which a host has sent the frame, whatever the routers have made of it."""
    return str(IPv4Address(IPV4_DST.read(frame.headers)))


class _Fate(NamedTuple):
    loops: bool = False
    arrives: bool = False
    strays: bool = False  # to another host than its addressee


class RoutedNetwork(Network):
    # The testbed sets these two, once it has made the routers' kernels.
    read_routes: Callable[[int], list[KernelRoute]]
    forward: Callable[[int, int, Frame], list[Copies]]  # the ways in which a frame's flows go

    has_forwarders = False  # programs, which forward by tables that Winnow cannot read

    def __init__(self, topology: Topology, ipv6: Mapping[str, bytes] | None = None) -> None:
        """`ipv6` has each host's address of that kind, by its other one, if any is needed."""
        self.ipv6 = ipv6 or {}
        self._routes: dict[int, list[KernelRoute]] = {}  # of each router, the preferred first
        self._ways: dict[int, dict[Arrival, list[Copies]]] = {it: {} for it in topology.switches}
        self._worst: dict[Arrival, tuple[_Fate, Copies]] = {}
        self._worst_at_revision = -1
        # Where a kernel has dropped a frame in spite of its route, as of the latest check.
        self.unexplained_losses: set[Arrival] = set()
        # The frames that their hosts could not send, and whether a lab has named the gateway.
        self.without_gateway: dict[Arrival, bool] = {}
        self.without_a_hosts_route: set[Arrival] = set()
        self._kernels_revisions = 0
        self.shut_ports: dict[int, set[int]] = {switch: set() for switch in topology.switches}
        self._addresses = {each.name: int(IPv4Address(each.ip)) for each in topology.hosts}
        super().__init__(topology, 1, Switches(), lambda number, *_: _Router(number, self))

    @property
    def rewirings(self) -> int:
        """Grows with each change to the links, switches and hosts, and not with those to routes."""
        return self.revision - self._kernels_revisions

    def note_routes(self, switch: int) -> None:
        """Notes that a router's kernel has changed."""
        self.changes += 1
        self._routes.pop(switch, None)
        self.forget_ways([switch])

    def forget_ways(self, switches: Sequence[int]) -> None:
        """Has these routers asked again. A kernel does not announce a new filter, for one."""
        self.revision += 1
        self._kernels_revisions += 1
        for switch in switches:
            self._ways[switch].clear()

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
        vars(self).pop("to_be_blocked", None)

    @cached_property
    def to_be_blocked(self) -> set[int]:
        """The headers of the frames that must not arrive."""
        return {
            self.wiring.frame_between(*pair, traffic).headers
            for pair in permutations(self.wiring.hosts, 2)
            for traffic in self.reachability.traffic
            if self.reachability.expected(*pair, traffic) == "block"
        }

    def routes_of(self, switch: int) -> list[KernelRoute]:
        if switch not in self._routes:
            routes = [] if self.has_forwarders else self.read_routes(switch)
            self._routes[switch] = sorted(routes, key=lambda it: (-it.prefix_bits, it.metric))
        return self._routes[switch]

    def route_for(self, switch: int, frame: Frame) -> KernelRoute | None:
        address = self.destination_of(frame)
        return next((each for each in self.routes_of(switch) if each.covers(address)), None)

    def destination_of(self, frame: Frame) -> bytes:
        """The address that its probe has, which may be of IPv6."""
        if IP_DSCP.read(frame.headers):
            return self.ipv6[addressee_of(frame)]
        return IPV4_DST.read(frame.headers).to_bytes(4)

    def _ways_of(self, arrival: Arrival) -> list[Copies]:
        """A loss is not remembered, since a change to a neighbour may end it."""
        known = self._ways[arrival[0]]
        ways = known.get(arrival) or self.forward(*arrival)
        if all(ways):
            known[arrival] = ways
        return ways

    def worst_way(self, arrival: Arrival) -> tuple[_Fate, Copies]:
        if self._worst_at_revision != self.revision:
            self._worst, self._worst_at_revision = {}, self.revision
            self.unexplained_losses.clear()
        if arrival not in self._worst:
            self._worst[arrival] = _Fate(loops=True), ()  # if the search comes back here
            is_forbidden, fates = arrival[2].headers in self.to_be_blocked, []
            for copies in self._ways_of(arrival):
                beyond = [self._fate_beyond(arrival[0], *copy) for copy in copies]
                fates.append((_Fate(*map(any, zip(*beyond, strict=True))), copies))
            self._worst[arrival] = max(
                fates,
                key=lambda it: (
                    (it[0].loops, it[0].arrives == is_forbidden, it[0].strays),
                    [port for port, _ in it[1]],  # so that it does not depend on the kernel's hash
                ),
            )
        return self._worst[arrival]

    def _fate_beyond(self, switch: int, port: int, frame: Frame) -> _Fate:
        if not self.has_carrier(switch, port) or (switch, port) in self.wiring.silent_ends:
            return _Fate()
        if far_end := self.wiring.far_ends[switch][port]:
            return self.worst_way((*far_end, frame))[0]
        if not (host := self.wiring.host_at.get((switch, port))):
            return _Fate()
        is_addressee = self._addresses[host.name] == IPV4_DST.read(frame.headers)
        return _Fate(arrives=is_addressee, strays=not is_addressee)

    def all_arrivals(self, start: Arrival) -> list[Arrival]:
        """Wherever some flow of a frame has entered a router, as far as that is remembered."""
        arrivals = {start: None}
        for arrival in (pending := [start]):
            for port, frame in (
                it for way in self._ways[arrival[0]].get(arrival, ()) for it in way
            ):
                far_end = self.wiring.far_ends[arrival[0]][port]
                if far_end and (onward := (*far_end, frame)) not in arrivals:
                    arrivals[onward] = None
                    pending.append(onward)
        return list(arrivals)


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

    def _all_arrivals(self, walk: Walk, addressee: str) -> Sequence[Arrival]:
        trail = walk.reached[addressee][0]
        while trail.before:
            trail = trail.before
        return self._network.all_arrivals(trail.arrival)


class _Router:
    """A router as a device. Its kernel learns of its ports from the testbed, and it has no
    controller, so it only has to say where frames go.
    """

    def __init__(self, number: int, network: RoutedNetwork) -> None:
        self._number, self._network = number, network

    def probe(self, in_port: int, frame: Frame) -> Forwarding:
        network = self._network
        if in_port in network.shut_ports[self._number]:
            return Forwarding(dropped="disabled-port")
        exits, dropped = list(network.worst_way((self._number, in_port, frame))[1]), ""
        if (self._number, in_port, frame) in network.without_a_hosts_route:
            return Forwarding(dropped="no-host-route")
        route = network.route_for(self._number, frame)
        is_named = network.without_gateway.get((self._number, in_port, frame))
        if not exits and is_named is not None and (route or is_named):
            dropped = "no-gateway"
        elif not exits:
            exits = [(port, frame) for port in self._dead_ends_of(route)[-1:]]
        if network.has_forwarders and not (exits or dropped):
            dropped = "kept-by-forwarder"
        if not (exits or dropped):
            dropped = "no-entry" if not route else "not-forwarded" if route.ports else "drop-entry"
        is_unexplained = dropped in ("not-forwarded", "kept-by-forwarder", "no-gateway")
        if is_unexplained and frame.headers not in network.to_be_blocked:
            network.unexplained_losses.add((self._number, in_port, frame))
        exits = [(port, self._as_it_leaves(port, copy)) for port, copy in exits]
        rule = route.as_rule() if route else None
        return Forwarding(exits, dropped=dropped, rule=rule, hashes_or_readdresses=True)

    def _as_it_leaves(self, port: int, copy: Frame) -> Frame:
        """Between routers a frame keeps its sender's headers. A host looks at the real address."""
        is_for_a_host = (self._number, port) in self._network.wiring.host_at
        return (
            copy.with_field(ETH_DST, int.from_bytes(copy.original[:6])) if is_for_a_host else copy
        )

    def _dead_ends_of(self, route: KernelRoute | None) -> list[int]:
        """Nothing comes out of a port with no carrier, or of one where nobody answers ARP."""
        network, wiring = self._network, self._network.wiring
        return [
            port
            for port in (route.ports if route else ())
            if not network.has_carrier(self._number, port)
            or not (wiring.far_ends[self._number][port] or (self._number, port) in wiring.host_at)
        ]

    def tell_apart(self, lookups: list[tuple[int, int]], destinations: Sequence[int]) -> set[int]:
        return set(destinations)

    def rules(self) -> list[Rule]:
        return [route.as_rule() for route in self._network.routes_of(self._number)]

    def _ignore(self, *_: object, **__: object) -> Effects:
        return Effects()

    reboot = connect = disconnect = receive = set_port = take_frame = expire = _ignore

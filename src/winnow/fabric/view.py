"""What a user's own invariant may look at. See docs/invariants.md."""

from msgspec import Struct

from winnow.fabric.checking.walk import Arrival, walk
from winnow.fabric.network import Network
from winnow.fabric.switches.pipeline import Forwarding
from winnow.fabric.wiring import LinkEnds
from winnow.trace.targets.reach import BROADCAST, PLAIN_TRAFFIC
from winnow.trace.topologies.topology import Host
from winnow.trace.violation import Hop


class Flow(Struct, frozen=True):
    """One entry of a flow table."""

    table: int
    priority: int
    match: dict[str, str]  # {"eth_type": "0x800", "ipv4_dst": "10.0.0.0/255.0.0.0"}
    actions: str  # "push_vlan:0x8100,output:3"
    out_ports: tuple[int, ...]


class Route(Struct, frozen=True):
    """What becomes of one IPv4 frame, with all its copies."""

    hops: tuple[Hop, ...]  # every port entered; in order, unless the frame is copied
    reached: tuple[str, ...]  # hosts
    to_controller: bool
    loops: bool

    @property
    def switches(self) -> tuple[int, ...]:
        return tuple(hop.switch for hop in self.hops)


class NetworkView:
    """The network as it is now. Nothing here changes it."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._wiring = network.wiring

    @property
    def switches(self) -> tuple[int, ...]:
        """Those that are up."""
        return tuple(filter(self._wiring.is_up, self._network.topology.switches))

    @property
    def links(self) -> tuple[LinkEnds, ...]:
        """Those that are up between live switches, each with the lower switch first."""
        return tuple(
            (switch, neighbour)
            for switch in self.switches
            for neighbour in self._wiring.port_towards[switch]
            if switch < neighbour and self._wiring.carries(switch, neighbour)
        )

    @property
    def hosts(self) -> dict[str, Host]:
        """By name, each where it is plugged in now."""
        return dict(self._wiring.hosts)

    def master_of(self, switch: int) -> int | None:
        return self._network.master_of(switch)

    def joined(self, one_host: str, other_host: str) -> bool:
        """Whether live links and switches lead from one to the other."""
        hosts = self._wiring.hosts
        return self._wiring.joined_hosts(hosts[one_host], hosts[other_host])

    def tables(self, switch: int) -> list[Flow]:
        """A switch's entries, by table and then from the highest priority down."""
        rules = self._network.switches[switch].rules()
        rules.sort(key=lambda rule: (rule.table, -rule.priority, rule.match.mask, rule.match.value))
        return [
            Flow(
                rule.table,
                rule.priority,
                rule.match.by_field(),
                str(rule.instructions),
                rule.instructions.out_ports,
            )
            for rule in rules
        ]

    def follow(self, sender: str, addressee: str, traffic: str = PLAIN_TRAFFIC) -> Route:
        hops = []

        def probe(arrival: Arrival) -> Forwarding:
            switch, in_port, frame = arrival
            hops.append(Hop(switch, in_port))
            return self._network.switches[switch].probe(in_port, frame)

        wiring = self._wiring
        frame = wiring.frame_between(sender, addressee, traffic)
        is_routed = traffic != BROADCAST and wiring.is_routed(sender, addressee)
        result = walk(
            wiring, wiring.hosts[sender], frame, probe, is_routed=is_routed, past_loops=True
        )
        return Route(
            tuple(hops), tuple(result.reached), result.to_controller, result.loop is not None
        )

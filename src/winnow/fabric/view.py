"""The read-only view of the network that a user's own invariant is given. See
docs/invariants.md.
"""

from msgspec import Struct

from winnow.fabric.checking.walk import Arrival, walk
from winnow.fabric.network import Network
from winnow.fabric.switches.pipeline import Forwarding
from winnow.fabric.switches.tables import Rule
from winnow.fabric.wiring import LinkEnds
from winnow.trace.targets.reach import PLAIN_TRAFFIC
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
    """What becomes of one IPv4 frame, and of all the copies that switches make of it."""

    hops: tuple[Hop, ...]  # every port entered; in order, unless the frame is copied
    reached: tuple[str, ...]  # the names of the hosts that accepted a copy
    to_controller: bool
    loops: bool

    @property
    def switches(self) -> tuple[int, ...]:
        return tuple(hop.switch for hop in self.hops)


class NetworkView:
    """Shows the network as it is at this moment. No method changes the network."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._wiring = network.wiring

    @property
    def switches(self) -> tuple[int, ...]:
        """The switches that are up."""
        return tuple(filter(self._wiring.is_up, self._network.topology.switches))

    @property
    def links(self) -> tuple[LinkEnds, ...]:
        """The links that are up between live switches, each with its lower-numbered switch
        first.
        """
        return tuple(
            (switch, neighbour)
            for switch in self.switches
            for neighbour in self._wiring.port_towards[switch]
            if switch < neighbour and self._wiring.carries(switch, neighbour)
        )

    @property
    def hosts(self) -> dict[str, Host]:
        """The hosts by name, each with the switch and port that it is plugged into now."""
        return dict(self._wiring.hosts)

    def master_of(self, switch: int) -> int | None:
        return self._network.master_of(switch)

    def joined(self, one_host: str, other_host: str) -> bool:
        """Whether live links and switches lead from one host to the other."""
        return self._wiring.joined_hosts(one_host, other_host)

    def tables(self, switch: int) -> list[Flow]:
        """A switch's flow entries, sorted by table and then from the highest priority down."""
        rules = self._network.switches[switch].rules()
        rules.sort(key=lambda rule: (rule.table, -rule.priority, rule.match.mask, rule.match.value))
        return [_flow_of(rule) for rule in rules]

    def follow(self, sender: str, addressee: str, traffic: str = PLAIN_TRAFFIC) -> Route:
        """Works out where a frame from one host to another would go, without sending it."""
        hops = []

        def probe(arrival: Arrival) -> Forwarding:
            switch, in_port, frame = arrival
            hops.append(Hop(switch, in_port))
            return self._network.switches[switch].probe(in_port, frame)

        result = walk(self._wiring, sender, addressee, traffic, probe)
        return Route(tuple(hops), tuple(result.reached), result.to_controller, bool(result.loop))


def _flow_of(rule: Rule) -> Flow:
    match, actions = rule.match.by_field(), rule.instructions
    return Flow(rule.table, rule.priority, match, str(actions), actions.out_ports)

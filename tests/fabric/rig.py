"""A small network with two replicas connected, for tests to drive by hand."""

from tests.fabric.messages import HELLO, Value, apply, flow_mod, match, output
from winnow.fabric.checking.invariants import Checker
from winnow.fabric.network import Network
from winnow.fabric.openflow.describe import describe_message
from winnow.fabric.view import NetworkView
from winnow.trace.targets.target import Switches
from winnow.trace.topologies.topology import EdgePort, Host, Link, Topology

EDGE, SPARE = 9, 8
IPV4 = 0x0800
MACS = {"red1": 0x020000000001, "red2": 0x020000000002, "blue3": 0x020000000003}

# A triangle with a tail at switch 3. A port is numbered after the switch that it leads to.
TOPOLOGY = Topology(
    switches=(1, 2, 3, 4),
    links=(Link(1, 2, 2, 1), Link(1, 3, 3, 1), Link(2, 3, 3, 2), Link(3, 4, 4, 3)),
    hosts=(
        Host("red1", "02:00:00:00:00:01", "10.0.0.1", 1, EDGE, "red"),
        Host("red2", "02:00:00:00:00:02", "10.0.0.2", 2, EDGE, "red"),
        Host("blue3", "02:00:00:00:00:03", "10.0.0.3", 3, EDGE, "blue"),
    ),
    spare_ports=(EdgePort(2, SPARE), EdgePort(4, SPARE)),
)
LIMITS = Switches(tables=8, table_size=2000)


class Rig:
    def __init__(self, topology: Topology = TOPOLOGY) -> None:
        self.network = Network(topology, 2, LIMITS)
        self.view = NetworkView(self.network)
        self.checker = Checker(self.network, ["blackhole", "isolation", "loop"], {})
        for switch in topology.switches:
            self.connect(switch)

    def connect(self, switch: int) -> None:
        for replica in (0, 1):
            self.network.connect(switch, replica)
            self.network.receive(switch, replica, HELLO, 0.0)
        self.network.outbox.clear()

    def send(self, *messages: bytes, switch: int = 1, replica: int = 0, now_s: float = 0.0) -> None:
        for message in messages:
            self.network.receive(switch, replica, message, now_s)

    def ask(self, message: bytes, *, switch: int = 1, now_s: float = 0.0) -> list[bytes]:
        self.network.outbox.clear()
        self.send(message, switch=switch, now_s=now_s)
        return [data for _, replica, data in self.network.outbox if replica == 0]

    def heard(self, replica: int = 0) -> list[str]:
        """What one replica was sent since the last call, as "switch: message"."""
        sent = self.network.outbox
        lines = [
            f"{switch}: {describe_message(data)}" for switch, to, data in sent if to == replica
        ]
        sent[:] = [item for item in sent if item[1] != replica]
        return lines

    def route(self, host: str, switch: int, *actions: bytes, **fields: Value) -> None:
        self.send(flow_mod(match(eth_dst=MACS[host], **fields), apply(*actions)), switch=switch)

    def join_the_red_hosts(self) -> None:
        self.send(flow_mod(match(eth_src=MACS["blue3"]), priority=99), switch=3)
        self.route("red2", 1, output(2))
        self.route("red2", 2, output(EDGE))
        self.route("red1", 2, output(1))
        self.route("red1", 1, output(EDGE))

    def faults(self) -> list[tuple[str, str, str]]:
        violation = self.checker.check()
        if violation is None:
            return []
        return [(violation.invariant, each.kind, each.place) for each in violation.witnesses]

"""What the emulated network costs: building it, each kind of message, and checking it.

python -m bench.fabric [TOPOLOGY] [SEED]
"""

import resource
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import pairwise, permutations
from random import Random
from statistics import median

import networkx

from tests.fabric import messages as of
from winnow.fabric.checking.invariants import Checker
from winnow.fabric.checking.paths import Paths
from winnow.fabric.network import Network
from winnow.fabric.view import NetworkView
from winnow.fabric.wiring import link_between
from winnow.trace.targets.target import Switches
from winnow.trace.topologies.topology import Host, Topology
from winnow.trace.topologies.topology_file import load_topology

INVARIANTS = ("loop", "isolation", "blackhole")
FAILURES = 60


@contextmanager
def timed(costs_s: list[float]) -> Iterator[None]:
    start_s = time.process_time()
    yield
    costs_s.append(time.process_time() - start_s)


def report(what: str, costs_s: list[float]) -> None:
    print(f"{what:52} median {median(costs_s) * 1e3:9.3f} ms  worst {max(costs_s) * 1e3:9.3f} ms")


def mac(host: Host) -> int:
    return int(host.mac.replace(":", ""), 16)


class Bench:
    """A network, and just enough of a controller to route it."""

    def __init__(self, topology: Topology, random: Random) -> None:
        self.topology = topology
        self.random = random
        self.network = Network(topology, 3, Switches())
        self.checker = Checker(self.network, INVARIANTS, {})
        self.graph: networkx.Graph[int] = networkx.Graph()
        self.graph.add_edges_from(
            (link.a, link.b) for link in random.sample(topology.links, len(topology.links))
        )
        for switch in topology.switches:
            for replica in range(3):
                self.network.connect(switch, replica)
                self.network.receive(switch, replica, of.HELLO, 0.0)

    def send(self, messages: list[tuple[int, bytes]]) -> None:
        receive, outbox = self.network.receive, self.network.outbox
        for switch, message in messages:
            receive(switch, 0, message, 0.0)
            outbox.clear()

    def routes(self) -> list[tuple[int, bytes]]:
        """Shortest paths to every host from every switch. Other tenants are stopped at the door."""
        flow_mods = []
        for host in self.topology.hosts:
            towards = self.network.wiring.port_towards
            ports = {
                switch: towards[switch][nearer]
                for switch, nearer in networkx.bfs_predecessors(self.graph, host.switch)
            }
            ports[host.switch] = host.port
            to_host = of.match(eth_dst=mac(host))
            for switch, port in ports.items():
                flow_mods.append((switch, of.flow_mod(to_host, of.apply(of.output(port)))))
            for other in self.topology.hosts:
                if other.tenant != host.tenant:
                    stranger = of.match(in_port=other.port, eth_dst=mac(host))
                    flow_mods.append((other.switch, of.flow_mod(stranger, priority=20)))
        return flow_mods

    def spread(self) -> None:
        """As `routes`, with a select group wherever there are several shortest paths."""
        self.send(self.routes())
        for number, host in enumerate(self.topology.hosts, 1):
            hops = networkx.single_source_shortest_path_length(self.graph, host.switch)
            for switch in hops:
                nearer = [each for each in self.graph[switch] if hops[each] < hops[switch]]
                if len(nearer) > 1:
                    ports = [self.network.wiring.port_towards[switch][each] for each in nearer]
                    buckets = [of.bucket(of.output(it), weight=1, port=it) for it in ports]
                    group = of.group_mod(number, of.GROUP_SELECT, *buckets)
                    entry = of.flow_mod(of.match(eth_dst=mac(host)), of.apply(of.group(number)))
                    self.send([(switch, group), (switch, entry)])

    def flood(self, links: "networkx.Graph[int]") -> None:
        for switch in self.topology.switches:
            ports = [self.network.wiring.port_towards[switch][other] for other in links[switch]]
            ports += [host.port for host in self.topology.hosts if host.switch == switch]
            self.send([(switch, of.flow_mod(instructions=of.apply(*map(of.output, ports))))])

    def link_in_use(self) -> tuple[int, int]:
        view = NetworkView(self.network)
        routes = (view.follow(*pair) for pair in permutations(view.hosts, 2))
        used = {link_between(*ends) for route in routes for ends in pairwise(route.switches)}
        return self.random.choice(sorted(used))

    def check_from_scratch(self) -> None:
        incremental = self.network.paths
        self.network.paths = Paths(
            self.network.wiring, self.network.switches, self.network.reachability
        )
        assert Checker(self.network, INVARIANTS, {}).check() == self.checker.check()
        self.network.paths = incremental


def measure_messages(bench: Bench) -> None:
    def everywhere(message: bytes) -> list[tuple[int, bytes]]:
        return [(switch, message) for switch in bench.topology.switches] * 10

    routes = bench.routes()
    batches = {
        "FLOW_MOD, a new entry": routes,
        "FLOW_MOD, an identical entry": routes,
        "BARRIER_REQUEST": everywhere(of.BARRIER),
        "ECHO_REQUEST": everywhere(of.message(2)),
        "ROLE_REQUEST": everywhere(of.role_request(of.MASTER, 1)),
        "MULTIPART_REQUEST, ports": everywhere(of.multipart(13)),
        f"MULTIPART_REQUEST, flows ({len(bench.topology.hosts)} or more)": everywhere(
            of.flow_statistics()
        ),
        "PACKET_OUT, over one link": everywhere(of.packet_out(of.LLDP, of.output(1))),
    }
    for name, batch in batches.items():
        costs_s: list[float] = []
        with timed(costs_s):
            bench.send(batch)
        print(f"{name:52} {costs_s[0] / len(batch) * 1e6:6.1f} us each")


def measure_checks(bench: Bench) -> None:
    first: list[float] = []
    idle: list[float] = []
    broken: list[float] = []
    mended: list[float] = []
    scratch: list[float] = []
    with timed(first):
        assert bench.checker.check() is None
    for _ in range(FAILURES):
        link = bench.link_in_use()
        bench.network.set_link(*link, False, 0.0)
        with timed(broken):
            bench.checker.check()
        bench.graph.remove_edge(*link)
        bench.send(bench.routes())
        with timed(mended):
            assert bench.checker.check() is None
        with timed(idle):
            bench.checker.check()
        with timed(scratch):
            bench.check_from_scratch()
    report("first check", first)
    report("check, nothing changed", idle)
    report("check, a link in use has failed", broken)
    report("check, after the rerouting", mended)
    report("the same check from scratch", scratch)


def measure_flooding(name: str, bench: Bench, links: "networkx.Graph[int]") -> None:
    bench.flood(links)
    first: list[float] = []
    broken: list[float] = []
    with timed(first):
        assert bench.checker.check() is not None  # every tenant hears every other
    for a, b in bench.random.sample(list(links.edges), 3):
        bench.network.set_link(a, b, False, 0.0)
        with timed(broken):
            bench.checker.check()
    report(f"flooding {name}: first check", first)
    report(f"flooding {name}: check, a link has failed", broken)
    print(f"peak memory so far: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024} MB")


def measure_spreading(bench: Bench) -> None:
    bench.spread()
    first: list[float] = []
    broken: list[float] = []
    with timed(first):
        assert bench.checker.check() is None
    for _ in range(5):
        bench.network.set_link(*bench.link_in_use(), False, 0.0)
        with timed(broken):
            bench.checker.check()
    report("equal-cost paths: first check", first)
    report("equal-cost paths: check, a link has failed", broken)


def main(spec: str = "fat-tree:400", seed: str = "") -> None:
    seed = seed or str(time.time_ns())
    topology, random = load_topology(spec), Random(seed)
    print(f"{spec}: {len(topology.links)} links, {len(topology.hosts)} hosts, seed {seed}")
    builds: list[float] = []
    for _ in range(5):
        with timed(builds):
            Network(topology, 3, Switches())
    report("build the network", builds)
    bench = Bench(topology, random)
    measure_messages(bench)
    measure_checks(bench)
    measure_spreading(Bench(topology, random))
    graph = Bench(topology, random).graph
    measure_flooding("every link", Bench(topology, random), graph)
    measure_flooding("a tree", Bench(topology, random), networkx.minimum_spanning_tree(graph))


if __name__ == "__main__":
    main(*sys.argv[1:])

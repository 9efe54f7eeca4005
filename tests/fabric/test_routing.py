"""`loop` and `blackhole`, judged on stand-ins for kernels, whose routes are given by hand."""

from ipaddress import IPv4Address, IPv4Network

from winnow.fabric.checking.invariants import Checker
from winnow.fabric.frame import Frame
from winnow.fabric.routing import Copies, KernelRoute, RoutedNetwork, addressee_of
from winnow.trace.topologies.topology import Host, Link, Topology

# h1 - 1 < 2, 3 > 4 - h4, where each port has the number of what it leads to, and 9 leads to a host.
DIAMOND = Topology(
    (1, 2, 3, 4),
    tuple(Link(a, b, b, a) for a, b in ((1, 2), (1, 3), (2, 4), (3, 4))),
    tuple(Host(f"h{at}", f"02:00:00:00:00:0{at}", f"10.0.0.{at}", at, 9) for at in (1, 4)),
)
H1, H4 = "10.0.0.1/32", "10.0.0.4/32"


def route(prefix: str, *ports: int, metric: int = 20) -> KernelRoute:
    network = IPv4Network(prefix)
    return KernelRoute(int(network.network_address), network.prefixlen, metric, ports)


class Fabric:
    def __init__(self) -> None:
        self.routes = {
            1: [route(H1, 9), route(H4, 2, 3)],
            2: [route(H1, 1), route(H4, 4)],
            3: [route(H1, 1), route(H4, 4)],
            4: [route(H1, 2, 3), route(H4, 9)],
        }
        self.filtering: set[int] = set()
        self.network = RoutedNetwork(DIAMOND)
        self.network.read_routes, self.network.forward = self.routes.__getitem__, self._forward
        self._checker = Checker(self.network, ("loop", "blackhole"), {})
        assert self.harm() is None

    def _forward(self, switch: int, _: int, frame: Frame) -> list[Copies]:
        address = int(IPv4Address(addressee_of(frame)))
        routes = self.network.routes_of(switch)
        ports = next((it.ports for it in routes if address & it.mask == it.prefix), ())
        return [((port, frame),) for port in ports if switch not in self.filtering] or [()]

    def give(self, switch: int, *routes: KernelRoute) -> None:
        self.routes[switch][1:] = routes
        self.network.note_routes(switch)

    def harm(self) -> tuple[str, str, str] | None:
        found = self._checker.check()
        if found is None:
            return None
        return found.invariant, found.witnesses[0].kind, found.witnesses[0].place


def test_one_bad_next_hop_among_good_ones_is_a_blackhole_whichever_it_is() -> None:
    for switch in (2, 3):
        fabric = Fabric()
        fabric.give(switch)
        assert fabric.harm() == ("blackhole", "no-entry", f"switch {switch}")


def test_a_kernel_that_drops_what_it_has_a_route_for_is_a_blackhole() -> None:
    fabric = Fabric()
    fabric.filtering.add(3)
    fabric.network.forget_ways([3])
    assert fabric.harm() == ("blackhole", "not-forwarded", "switch 3")


def test_a_loop_on_one_of_two_next_hops_is_a_loop() -> None:
    fabric = Fabric()
    fabric.give(2, route(H4, 1, 4))
    assert fabric.harm() == ("loop", "loop", "switches 1, 2")


def test_a_router_that_no_route_leads_through_needs_no_route() -> None:
    fabric = Fabric()
    fabric.give(2)
    fabric.give(1, route(H4, 3))
    assert fabric.harm() is None


def test_a_route_onto_a_failed_link_is_a_blackhole() -> None:
    fabric = Fabric()
    fabric.network.set_link(2, 4, False, 0.0)
    assert fabric.harm() == ("blackhole", "dead-link", "link 2-4")


def test_the_longest_prefix_wins_and_then_the_lowest_metric() -> None:
    fabric = Fabric()
    fabric.give(2, route("0.0.0.0/0", metric=0), route("10.0.0.4/30", 4))
    assert fabric.harm() is None
    fabric.give(2, route(H4, 4), route(H4, metric=1))
    assert fabric.harm() == ("blackhole", "drop-entry", "switch 2")

"""Puts each change to the routes that lead to hosts among a router's output. No I/O.

    kernel: 10.0.0.4/32 by eth1 and eth2
    kernel: 10.0.0.4/32 is gone

So a trace keeps them beside the daemons' lines, and a report shows when each came.
"""

from collections.abc import Iterable, Iterator
from ipaddress import ip_address

from winnow.fabric.routing import KernelRoute
from winnow.testbed.routers.plan import RouterPlan
from winnow.trace.flaws import listing
from winnow.trace.topologies.topology import Topology

# Every change makes Winnow read a whole table, and a trace keeps only its last 2,000 lines.
MOST_LOGGED_ROUTERS = 32


class RouteLog:
    def __init__(self, topology: Topology, ipv6: Iterable[bytes]) -> None:
        self._hosts = [*(ip_address(each.ip).packed for each in topology.hosts), *ipv6]
        self._known: dict[int, dict[str, str]] = {switch: {} for switch in topology.switches}

    def changes(self, plan: RouterPlan, routes: Iterable[KernelRoute]) -> Iterator[str]:
        """Takes a router's main table."""
        interfaces = {end.port: end.interface for end in plan.ends}
        before, now = self._known[plan.switch], dict[str, str]()
        for route in sorted(routes, key=lambda each: each.metric):
            if any(map(route.covers, self._hosts)):
                ways = listing(map(interfaces.get, route.ports)) if route.ports else "no port"
                prefix = str(ip_address(route.prefix.to_bytes(route.address_bytes)))
                now.setdefault(f"{prefix}/{route.prefix_bits}", f"by {ways}")
        self._known[plan.switch] = now
        for prefix, way in (dict.fromkeys(before, "is gone") | now).items():
            if way != before.get(prefix):
                yield f"kernel: {prefix} {way}"

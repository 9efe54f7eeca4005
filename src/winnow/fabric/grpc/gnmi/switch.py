"""A device that is managed over gNMI alone, and forwards IPv4 by its static routes.

A next hop names an interface, or is DROP. While that interface is down the next hop is withdrawn,
and so is a route that has none left. Of the others, those with the lowest preference and metric
share the flows. A frame keeps its headers, even its TTL, so that a loop shows as one.
"""

from collections import defaultdict
from ipaddress import ip_network
from zlib import crc32

from winnow.fabric.device import Forwarding
from winnow.fabric.frame import Frame
from winnow.fabric.grpc.gnmi.model import INTERFACES_AND_ROUTES, port_named
from winnow.fabric.grpc.gnmi.paths import Leaves, Path, Value
from winnow.fabric.grpc.switch import GrpcSwitch
from winnow.fabric.openflow.fields import IPV4_DST, IPV4_SRC
from winnow.fabric.openflow.match import Match
from winnow.fabric.routing import KernelRoute
from winnow.fabric.switches.tables import FlowEntry, Tables

_STATIC_AT, _NEXT_HOP_AT = 5, 7  # the places of those elements in a path
_DISCARD = 0  # in place of a port
_NO_INTERFACE = (
    "a static route has a next hop that names no interface, and the devices have no addresses by "
    "which to find one"
)


class GnmiSwitch(GrpcSwitch):
    schema = INTERFACES_AND_ROUTES
    _routes: frozenset[KernelRoute] = frozenset()
    _tables = Tables(1, 0)
    _next_hops: dict[Match, tuple[int, ...]]  # of each entry of the table

    @property
    def tables(self) -> Tables:
        return self._tables

    def probe(self, in_port: int, frame: Frame) -> Forwarding:
        headers = frame.headers | in_port
        if in_port in self._shut:
            return Forwarding(dropped="disabled-port")
        if not IPV4_DST.exists_in(headers):
            return Forwarding(dropped="no-entry")
        entry = self._tables.by_id[0].lookup(headers)
        if not entry:
            return Forwarding(dropped="no-entry", lookups=[(0, headers)])
        ways = [
            Forwarding([(port, frame)], rule=entry.rule)
            if port != _DISCARD
            else Forwarding(dropped="drop-entry", rule=entry.rule)
            for port in self._next_hops[entry.rule.match]
        ]
        flow = IPV4_SRC.read(headers) << 32 | IPV4_DST.read(headers)
        result = ways.pop(crc32(flow.to_bytes(8)) % len(ways))
        result.lookups, result.other_ways = [(0, headers)], tuple(ways)
        result.hashes_or_readdresses = result.floods_or_groups = bool(ways)
        return result

    def _configure(self, config: Leaves) -> None:
        super()._configure(config)
        if (routes := self._live_routes()) != self._routes:
            self._routes, self._tables = routes, Tables(1, len(routes))
            self._next_hops = {}
            self._effects.edited_otherwise = True
            for route in sorted(routes):
                ports = tuple(port for port in route.ports if port != _DISCARD)
                rule = route._replace(ports=ports).as_rule()
                self._next_hops[rule.match] = route.ports
                self._tables.by_id[0].put(FlowEntry(rule, 0, 0, 0, 0, 0.0, 0.0))

    def _live_routes(self) -> frozenset[KernelRoute]:
        next_hops: dict[Path, dict[str, Value]] = defaultdict(dict)
        for path, value in self.config.items():
            if len(path) > _NEXT_HOP_AT + 1:
                next_hops[path[: _NEXT_HOP_AT + 1]][path[-1].name] = value
        usable: dict[str, list[tuple[int, int, int]]] = defaultdict(list)
        for path, leaves in next_hops.items():
            prefix = path[_STATIC_AT].keys[0][1]
            if ":" not in prefix and (port := self._port_of(leaves)) is not None:
                usable[prefix].append(
                    (int(leaves.get("preference", 0)), int(leaves.get("metric", 0)), port)
                )
        routes = []
        for prefix, hops in usable.items():
            network, best = ip_network(prefix), min(hops)[:2]
            ports = tuple(sorted({each[2] for each in hops if each[:2] == best}))
            routes.append(KernelRoute(int(network.network_address), network.prefixlen, 0, ports))
        return frozenset(routes)

    def _port_of(self, next_hop: dict[str, Value]) -> int | None:
        if str(next_hop.get("next-hop")).endswith("DROP"):
            return _DISCARD
        if "interface" in next_hop:
            port = port_named(next_hop["interface"])
            return port if port and self._ports.get(port) else None
        if "next-hop" in next_hop:
            self._effects.warning, self._effects.is_unfaithful = _NO_INTERFACE, True
        return None

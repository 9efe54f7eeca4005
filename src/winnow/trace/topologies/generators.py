"""Generates a topology from a name and a size, such as `fat-tree:400`.

The same text always gives the same topology, with exactly that many switches, numbered from 1.
"""

import itertools
import math
import re
from collections import Counter
from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from winnow.trace.errors import BadInputError
from winnow.trace.flaws import suggestion
from winnow.trace.topologies.topology import EdgePort, Host, Link, Subnet, Topology

MAX_SWITCHES = 10_000
MAX_MESH_SWITCHES = 400
MAX_HOSTS = 10_000
HOSTS_OPTION = re.compile("hosts=[0-9]{1,9}|tagged|routed")

_TENANTS = ("red", "blue", "green", "gold")
_FIRST_VLAN = 100
_GATEWAY_MAC = "0e:00:00:00:00:01"
_MOST_UPLINKS = 4
_FEWEST_FOR_THREE_TIERS = 12


class _Wiring(NamedTuple):
    pairs: list[tuple[int, int]]
    edges: Sequence[int]  # the switches that hosts may plug into


def _ring(size: int) -> _Wiring:
    switches = range(1, size + 1)
    closing = [(size, 1)] if size > 2 else []
    return _Wiring([*itertools.pairwise(switches), *closing], switches)


def _mesh(size: int) -> _Wiring:
    switches = range(1, size + 1)
    return _Wiring(list(itertools.combinations(switches, 2)), switches)


def _tree(size: int) -> _Wiring:
    """A binary tree of switches. It has no cycle, so it suits a controller that floods."""
    leaves = range(size // 2 + 1, size + 1)
    return _Wiring([(child // 2, child) for child in range(2, size + 1)], leaves)


def _leaf_spine(size: int) -> _Wiring:
    spine_count = min(size // 2, 2 if size <= 40 else _MOST_UPLINKS)
    leaves = range(spine_count + 1, size + 1)
    spines = range(1, spine_count + 1)
    return _Wiring([(spine, leaf) for leaf in leaves for spine in spines], leaves)


def _fat_tree(size: int) -> _Wiring:
    """A three-tier network: core switches, and pods of aggregation and edge switches.

    20 and 80 switches give the textbook trees for switches of 4 and 8 ports. Larger networks keep
    four uplinks for each switch and have wider pods, as real fabrics do.
    """
    if size < _FEWEST_FOR_THREE_TIERS:
        return _leaf_spine(size)
    uplinks = min(_MOST_UPLINKS, round(math.sqrt(size / 5)))
    in_pods = size - uplinks**2
    pod_count = min(in_pods // (2 * uplinks), max(2 * uplinks, math.isqrt(2 * in_pods // 3)))
    bounds = [uplinks**2 + 1 + pod * in_pods // pod_count for pod in range(pod_count + 1)]
    pairs: list[tuple[int, int]] = []
    edges: list[int] = []
    for first, end in itertools.pairwise(bounds):
        pod_edges = range(first + uplinks, end)
        for plane in range(uplinks):
            cores = range(plane * uplinks + 1, (plane + 1) * uplinks + 1)
            pairs += [(core, first + plane) for core in cores]
            pairs += [(first + plane, edge) for edge in pod_edges]
        edges += pod_edges
    return _Wiring(pairs, edges)


GENERATORS: dict[str, Callable[[int], _Wiring]] = {
    "fat-tree": _fat_tree,
    "leaf-spine": _leaf_spine,
    "ring": _ring,
    "mesh": _mesh,
    "tree": _tree,
}


def generate(spec: str) -> Topology:
    """Makes the topology for `NAME:SWITCHES`, which `,hosts=N`, `,tagged` and `,routed` may
    follow.
    """
    name, _, sizes = spec.partition(":")
    if name not in GENERATORS:
        remedy = suggestion(name, GENERATORS)
        raise BadInputError(f'{spec}: there is no such file, and no generator "{name}" ({remedy})')
    size, *options = sizes.split(",")
    if not (re.fullmatch("[0-9]{1,9}", size) and all(map(HOSTS_OPTION.fullmatch, options))):
        raise BadInputError(
            f"{spec}: give the count of switches, as in {name}:16 or {name}:16,hosts=8,tagged"
        )
    largest = MAX_MESH_SWITCHES if name == "mesh" else MAX_SWITCHES
    if not 1 <= int(size) <= largest:
        raise BadInputError(f"{spec}: choose between 1 and {largest} switches")
    wiring, switches = GENERATORS[name](int(size)), range(1, int(size) + 1)
    ports = {switch: itertools.count(1) for switch in switches}
    links = tuple(Link(a, next(ports[a]), b, next(ports[b])) for a, b in wiring.pairs)
    return with_hosts(Topology(tuple(switches), links), wiring.edges, options, spec)


def with_hosts(bare: Topology, edges: Sequence[int], options: list[str], spec: str) -> Topology:
    """Plugs hosts into these edge switches, as options such as "hosts=8" and "tagged" ask."""
    counts = [int(each.removeprefix("hosts=")) for each in options if each.startswith("hosts=")]
    host_count = counts[-1] if counts else max(4, min(32, len(edges)))
    if host_count > MAX_HOSTS:
        raise BadInputError(f"{spec}: choose at most {MAX_HOSTS} hosts")
    topology = _plug_in_hosts(bare, edges, host_count)
    topology = _with_tags(topology) if "tagged" in options else topology
    return _with_subnets(topology) if "routed" in options else topology


def _with_tags(topology: Topology) -> Topology:
    """Gives each tenant a VLAN, and makes every second host of that tenant tag its frames
    with it.
    """
    seen: Counter[str] = Counter()
    hosts = []
    for host in topology.hosts:
        seen[host.tenant] += 1
        vlan = _FIRST_VLAN + _TENANTS.index(host.tenant)
        hosts.append(replace(host, vlan=vlan) if seen[host.tenant] % 2 else host)
    return replace(topology, hosts=tuple(hosts))


def _with_subnets(topology: Topology) -> Topology:
    """Moves each tenant's hosts into a subnet of their own: 10.1.0.0/16, 10.2.0.0/16 and so on."""
    starts = {host.tenant: f"10.{_TENANTS.index(host.tenant) + 1}" for host in topology.hosts}
    hosts = tuple(
        replace(host, ip=starts[host.tenant] + host.ip.removeprefix("10.0"))
        for host in topology.hosts
    )
    subnets = tuple(Subnet(f"{start}.0.0/16", _GATEWAY_MAC) for start in starts.values())
    return replace(topology, hosts=hosts, subnets=subnets)


def _plug_in_hosts(bare: Topology, edges: Sequence[int], host_count: int) -> Topology:
    used = [end for link in bare.links for end in ((link.a, link.a_port), (link.b, link.b_port))]
    used += ((spare.switch, spare.port) for spare in bare.spare_ports)
    ports_used = Counter(dict(sorted(used)))  # the highest on each switch

    def next_port(switch: int) -> int:
        ports_used[switch] += 1
        return ports_used[switch]

    # Hosts and spare ports alternate along the edge, so both are spread over the whole network.
    places = [edges[index * len(edges) // (2 * host_count)] for index in range(2 * host_count)]
    tenants = _TENANTS[: max(2, host_count // 8) if host_count >= 4 else 1]
    hosts = tuple(
        numbered_host(
            number, EdgePort(switch, next_port(switch)), tenants[(number - 1) % len(tenants)]
        )
        for number, switch in enumerate(places[::2], start=1)
    )
    spare_ports = tuple(EdgePort(switch, next_port(switch)) for switch in places[1::2])
    return replace(bare, hosts=hosts, spare_ports=bare.spare_ports + spare_ports)


def numbered_host(number: int, place: EdgePort, tenant: str) -> Host:
    mac = f"02:00:00:00:{number >> 8:02x}:{number & 0xFF:02x}"
    subnet, last_byte = divmod(number - 1, 250)
    ip = f"10.0.{subnet}.{last_byte + 1}"
    return Host(f"h{number}", mac, ip, place.switch, place.port, tenant)

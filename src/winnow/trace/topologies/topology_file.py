"""Reads, checks and writes the topology file."""

import ipaddress
import json
import re
from pathlib import Path

import msgspec

from winnow.trace.errors import BadInputError
from winnow.trace.flaws import FlawError, Keys, convert, read_text, suggestion
from winnow.trace.positions import json_line
from winnow.trace.targets.reach import check_traffic
from winnow.trace.topologies.generators import GENERATORS, generate
from winnow.trace.topologies.topology import Host, Topology

MAX_PORT = 0xFFFFFF00  # OFPP_MAX
MAX_DATAPATH_ID = 2**64 - 1
NO_TOPOLOGY = "none"  # for a target that brings its own switches
MAX_VLAN = 4094


def load_topology(spec: str) -> Topology:
    """From a file's path, or from a generator such as `fat-tree:400`."""
    if spec == NO_TOPOLOGY:
        return Topology(switches=())
    path = Path(spec)
    if not path.exists() and (spec in GENERATORS or re.match(r"[\w-]+:", spec)):
        return generate(spec)
    text = read_text(path, "topology")
    try:
        document = json.loads(text)
    except json.JSONDecodeError as error:
        raise BadInputError(
            f"{path}:{error.lineno}: this is not JSON: {error.msg.lower()} "
            f"(mend the syntax at column {error.colno})"
        ) from error
    except (ValueError, RecursionError) as error:
        raise BadInputError(f"{path}:1: this JSON is too deep or long for a topology") from error
    try:
        topology = convert(document, Topology)
        check_topology(topology)
        if not topology.switches:
            raise FlawError(("switches",), "there are no switches (list at least one)")
    except FlawError as flaw:
        raise BadInputError(f"{path}:{json_line(text, flaw.keys)}: {flaw}") from flaw
    return topology


def format_topology(topology: Topology) -> str:
    """The topology file, with a line for each link, host and spare port.

    Controllers read it, and may refuse a key that they do not know. So tags, subnets and rules
    appear only if there are any.
    """
    parts = [f'"switches": {json.dumps(topology.switches)}']
    extras = [key for key in ("subnets", "reach") if getattr(topology, key)]
    for key in ("links", "hosts", "spare_ports", *extras):
        rows = [
            "\n  " + json.dumps({name: value for name, value in row.items() if value is not None})
            for row in msgspec.to_builtins(getattr(topology, key))
        ]
        parts.append(f'"{key}": [{",".join(rows)}]')
    return "{" + ",\n ".join(parts) + "}"


def check_topology(topology: Topology) -> None:
    """Raises FlawError unless a network can be built from this."""
    ports = _Ports(topology.switches)
    linked: set[frozenset[int]] = set()
    for index, link in enumerate(topology.links):
        keys: Keys = ("links", index)
        if link.a == link.b:
            raise FlawError(keys, f"this link joins switch {link.a} to itself (change one end)")
        if (ends := frozenset((link.a, link.b))) in linked:
            raise FlawError(
                keys, f"switches {link.a} and {link.b} already share a link (remove one of the two)"
            )
        linked.add(ends)
        ports.take(link.a, link.a_port, f"the link to switch {link.b}", keys)
        ports.take(link.b, link.b_port, f"the link to switch {link.a}", keys)
    # A spare port may be one that a host starts on, so these are checked before the hosts.
    for index, spare in enumerate(topology.spare_ports):
        ports.check_free(spare.switch, spare.port, ("spare_ports", index))
    taken: set[tuple[str, str]] = set()
    for index, host in enumerate(topology.hosts):
        keys = ("hosts", index)
        _check_addresses(host, keys)
        for key, value in (("name", host.name), ("mac", host.mac.lower())):
            if (key, value) in taken:
                raise FlawError(
                    (*keys, key), f'two hosts have the {key} "{value}" (give each its own)'
                )
            taken.add((key, value))
        ports.take(host.switch, host.port, f"host {host.name}", keys)
    _check_subnets(topology)
    _check_rules(topology)


def _check_subnets(topology: Topology) -> None:
    networks: list[ipaddress.IPv4Network] = []
    for index, subnet in enumerate(topology.subnets):
        keys = ("subnets", index, "prefix")
        try:
            network = ipaddress.IPv4Network(subnet.prefix)
        except ValueError as error:
            raise FlawError(
                keys, f'"{subnet.prefix}" is no IPv4 prefix (write it like 10.0.1.0/24)'
            ) from error
        if any(network.overlaps(other) for other in networks):
            raise FlawError(keys, f"{network} overlaps an earlier subnet (keep them apart)")
        networks.append(network)
        _check_mac(subnet.gateway_mac, ("subnets", index, "gateway_mac"))


def _check_rules(topology: Topology) -> None:
    names = topology.names_for_hosts()
    for index, rule in enumerate(topology.reach):
        for key, name in (("from", rule.sender), ("to", rule.to)):
            if name not in names:
                remedy = suggestion(name, sorted(names))
                raise FlawError(("reach", index, key), f'"{name}" is no host or tenant ({remedy})')
        if rule.traffic is not None:
            check_traffic(rule.traffic, ("reach", index, "traffic"))


def _check_mac(mac: str, keys: Keys) -> None:
    if not re.fullmatch(r"[0-9a-fA-F]{2}(:[0-9a-fA-F]{2}){5}", mac):
        raise FlawError(keys, f'"{mac}" is no MAC address (write it like 02:00:00:00:00:01)')


def _check_addresses(host: Host, keys: Keys) -> None:
    _check_mac(host.mac, (*keys, "mac"))
    if host.vlan is not None and not 1 <= host.vlan <= MAX_VLAN:
        raise FlawError((*keys, "vlan"), f"{host.vlan} is no VLAN id (use 1 to {MAX_VLAN})")
    try:
        ipaddress.IPv4Address(host.ip)
    except ValueError as error:
        raise FlawError(
            (*keys, "ip"), f'"{host.ip}" is no IPv4 address (write it like 10.0.0.1)'
        ) from error


class _Ports:
    """What is plugged into each port of each switch."""

    def __init__(self, switches: tuple[int, ...]) -> None:
        self._users: dict[int, dict[int, str]] = {}
        for index, switch in enumerate(switches):
            keys = ("switches", index)
            if not 0 <= switch <= MAX_DATAPATH_ID:
                raise FlawError(keys, f"{switch} is no datapath id (use 0 to 2^64 - 1)")
            if switch in self._users:
                raise FlawError(keys, f"switch {switch} is listed twice (remove one)")
            self._users[switch] = {}

    def check_free(self, switch: int, port: int, keys: Keys) -> None:
        if switch not in self._users:
            raise FlawError(keys, f'there is no switch {switch} (add it to "switches")')
        if not 1 <= port <= MAX_PORT:
            raise FlawError(keys, f"{port} is no port number (use 1 to {MAX_PORT})")
        users = self._users[switch]
        if port in users:
            raise FlawError(
                keys,
                f"port {port} of switch {switch} is taken by {users[port]} "
                f"(use another, such as {max(users) + 1})",
            )

    def take(self, switch: int, port: int, user: str, keys: Keys) -> None:
        self.check_free(switch, port, keys)
        self._users[switch][port] = user

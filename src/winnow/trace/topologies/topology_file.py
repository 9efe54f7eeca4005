"""Reads, checks and writes the topology file."""

import ipaddress
import json
import os
import re
import unicodedata
from itertools import pairwise
from pathlib import Path

import msgspec
from msgspec.structs import replace

from winnow.trace.errors import BadInputError
from winnow.trace.flaws import FlawError, Keys, check_choice, convert, listing, read_text
from winnow.trace.positions import json_line
from winnow.trace.targets.reach import check_traffic
from winnow.trace.topologies.datapath_ids import with_plain_numbers
from winnow.trace.topologies.drawings import topology_of
from winnow.trace.topologies.generators import GENERATORS, HOSTS_OPTION, generate, with_hosts
from winnow.trace.topologies.mininet import SHAPES, generate_as_mininet
from winnow.trace.topologies.other_formats import READERS
from winnow.trace.topologies.topology import Lab, Topology, joined_rows

NO_TOPOLOGY = "none"  # for a target that brings its own switches


def load_topology(spec: str) -> Topology:
    """Reads a topology from the file at this path, or generates one, as for `fat-tree:400`. The
    path of a file that has no hosts may be followed by a generator's options, such as `,hosts=8`.
    """
    if spec == NO_TOPOLOGY:
        return Topology(switches=())
    name, options = spec, list[str]()
    while not _exists(name) and "," in name and HOSTS_OPTION.fullmatch(name.rpartition(",")[2]):
        name, _, option = name.rpartition(",")
        options.insert(0, option)
    if not _exists(name):
        if spec in GENERATORS or re.match(r"[\w-]+:", spec):
            return generate(spec)
        if spec in SHAPES or re.match(r"[\w-]+,", spec):
            return generate_as_mininet(spec)
        if _exists(file := name.partition(",")[0]):
            raise BadInputError(f"{spec}: write the options of a file like {file},hosts=8,tagged")
    topology = _read(Path(name))
    if options and (topology.hosts or topology.subnets):
        raise BadInputError(f"{spec}: this file has hosts or subnets already (give just its path)")
    if options:
        topology = with_hosts(topology, topology.switches, options, spec)
        _check_drawn(topology, spec)
    return topology


def _exists(name: str) -> bool:
    return os.path.exists(name)  # noqa: PTH110 - Path.exists raises on a long name


def _read(path: Path) -> Topology:
    text, ending = read_text(path, "topology"), path.suffix.lower()
    if text.lstrip().startswith("{") or ending in ("", ".json"):
        return _read_json(path, text)
    if ending not in READERS:
        kind = "scripts, such as Mininet's," if ending == ".py" else f"{ending} files"
        endings = listing([".json", *READERS], "or")
        raise BadInputError(f"{path}: {kind} are not read as topologies (use {endings})")
    try:
        topology = topology_of(READERS[ending](text))
    except FlawError as flaw:
        raise BadInputError(f"{path}: {flaw}") from flaw
    _check_drawn(topology, str(path))
    return topology


def _check_drawn(topology: Topology, source: str) -> None:
    """Checks a topology that was not read from Winnow's own format, as if it had been."""
    try:
        _checked(json.loads(format_topology(topology)))
    except FlawError as flaw:
        raise BadInputError(f"{source}: {flaw}") from flaw


def _read_json(path: Path, text: str) -> Topology:
    try:
        document = with_plain_numbers(json.loads(text))
    except json.JSONDecodeError as error:
        what = f"this is not JSON: {error.msg.lower()} (mend the syntax at column {error.colno})"
        raise BadInputError(f"{path}:{error.lineno}: {what}") from error
    except (ValueError, RecursionError) as error:
        raise BadInputError(f"{path}:1: this JSON is too deep or long for a topology") from error
    try:
        return _checked(document)
    except FlawError as flaw:
        raise BadInputError(f"{path}:{json_line(text, flaw.keys)}: {flaw}") from flaw


def _checked(document: object) -> Topology:
    written = convert(document, Topology)
    topology = replace(written, hosts=joined_rows(written.host_rows))
    try:
        check_topology(topology)
    except FlawError as flaw:
        if flaw.keys[0] == "hosts":  # the file counts rows, and not hosts
            first_row = topology.hosts[int(flaw.keys[1])].rows[0]
            flaw.keys = ("hosts", written.host_rows.index(first_row), *flaw.keys[2:])
        raise
    _check_tenants(written)
    if not topology.switches:
        raise FlawError(("switches",), "there are no switches (list at least one)")
    return topology


def format_topology(topology: Topology) -> str:
    """Returns the text of a topology file, with one line for each link, host and spare port.

    Controllers read this file, and may refuse a key that they do not know. So VLANs, subnets and
    reachability rules are written only if the topology has any.
    """
    topology = replace(topology, hosts=tuple(topology.host_rows))
    parts = [f'"switches": {json.dumps(topology.switches)}']
    extras = [key for key in ("subnets", "reach") if getattr(topology, key)]
    for key in ("links", "hosts", "spare_ports", *extras):
        rows = [
            "\n  " + json.dumps({name: value for name, value in row.items() if value is not None})
            for row in msgspec.to_builtins(getattr(topology, key))
        ]
        parts.append(f'"{key}": [{",".join(rows)}]')
    if topology.lab:
        parts.append(f'"lab": {json.dumps(msgspec.to_builtins(topology.lab))}')
    return "{" + ",\n ".join(parts) + "}"


def check_topology(topology: Topology) -> None:
    """Raises FlawError unless the switches, links, hosts, subnets and rules fit together."""
    users: dict[int, dict[int, str]] = {}  # what is plugged into each port of each switch

    def plug_in(switch: int, port: int, user: str | None, keys: Keys) -> None:
        if switch not in users:
            raise FlawError(keys, f'there is no switch {switch} (add it to "switches")')
        if port in users[switch]:
            what = f"port {port} of switch {switch} is taken by {users[switch][port]}"
            raise FlawError(keys, f"{what} (use another, such as {max(users[switch]) + 1})")
        if user is not None:
            users[switch][port] = user

    for index, switch in enumerate(topology.switches):
        keys: Keys = ("switches", index)
        if not 0 <= switch < 2**64:
            raise FlawError(keys, f"{switch} is no datapath id (use 0 to 2^64 - 1)")
        if switch in users:
            raise FlawError(keys, f"switch {switch} is listed twice (remove one)")
        users[switch] = {}
    for index, link in enumerate(topology.links):
        keys = ("links", index)
        if link.a == link.b:
            raise FlawError(keys, f"this link joins switch {link.a} to itself (change one end)")
        plug_in(link.a, link.a_port, f"the link to switch {link.b}", keys)
        plug_in(link.b, link.b_port, f"the link to switch {link.a}", keys)
    # A spare port may be one that a host starts on, so these are checked before the hosts.
    for index, spare in enumerate(topology.spare_ports):
        plug_in(spare.switch, spare.port, None, ("spare_ports", index))
    for index, host in enumerate(topology.hosts):
        for row in host.rows:
            plug_in(row.switch, row.port, f"host {host.name}", ("hosts", index))
    _check_addresses(topology)
    _check_lab(topology.lab or Lab())
    names = dict.fromkeys(sorted(topology.names_for_hosts()))
    for index, rule in enumerate(topology.reach):
        check_choice(rule.sender, names, "{} is no host or tenant", ("reach", index, "from"))
        check_choice(rule.to, names, "{} is no host or tenant", ("reach", index, "to"))
        check_traffic(rule.traffic, ("reach", index, "traffic"))


def _check_lab(lab: Lab) -> None:
    for index, host in enumerate(lab.hosts):
        try:
            ipaddress.IPv6Address(host.ipv6 or 0)
            for prefix, gateway in host.routes.items():
                type(ipaddress.ip_network(prefix).network_address)(gateway or 0)
        except ValueError as error:
            what = f"an address or a route of host {host.name} is wrong: {error} (mend it)"
            raise FlawError(("lab", "hosts", index), what) from error


def _check_tenants(topology: Topology) -> None:
    """Refuses two tenants whose names look the same, since no frame between them would be required.

    Only a file is checked for that. A stored trace keeps the tenants with which it was recorded.
    """
    spellings: dict[str, str] = {}
    for index, host in enumerate(topology.hosts):
        folded = unicodedata.normalize("NFKC", host.tenant).casefold()
        visible = "".join(each for each in folded if each.isprintable() and each != " ")
        if (first := spellings.setdefault(visible, host.tenant)) != host.tenant:
            raise FlawError(
                ("hosts", index, "tenant"),
                f"the tenants {json.dumps(first)} and {json.dumps(host.tenant)} differ only in "
                "spaces, case or invisible characters (spell them alike, or rename one)",
            )


def _check_addresses(topology: Topology) -> None:
    taken: dict[tuple[str, str], str] = {}
    for index, host in enumerate(topology.hosts):
        try:
            ipaddress.IPv4Address(host.ip)
        except ValueError as error:
            what = f'"{host.ip}" is no IPv4 address (write it like 10.0.0.1)'
            if ":" in host.ip:
                what = "IPv6 hosts are not supported (give each an address like 10.0.0.1)"
            raise FlawError(("hosts", index, "ip"), what) from error
        for key, value in (("name", host.name), ("mac", host.mac.lower())):
            if (key, value) in taken:
                what = f'two hosts have the {key} "{value}" (give each its own)'
                if key == "name":
                    what += (
                        '; the rows of a host on several ports differ only in "switch" and "port"'
                    )
                else:
                    what += (
                        f"; they are {json.dumps(taken[key, value])} and {json.dumps(host.name)}"
                    )
                raise FlawError(("hosts", index, key), what)
            taken[key, value] = host.name
    networks: list[tuple[ipaddress.IPv4Network, int]] = []
    for index, subnet in enumerate(topology.subnets):
        keys = ("subnets", index, "prefix")
        try:
            network = ipaddress.IPv4Network(subnet.prefix)
        except ValueError as error:
            what = f'"{subnet.prefix}" is no IPv4 prefix (write it like 10.0.1.0/24)'
            raise FlawError(keys, what) from error
        networks.append((network, index))
    # Two prefixes overlap only if one holds the other. In order, the next one then overlaps too.
    for one, other in pairwise(sorted(networks)):
        if one[0].overlaps(other[0]):
            network, index = one if one[1] > other[1] else other
            what = f"{network} overlaps an earlier subnet (keep them apart)"
            raise FlawError(("subnets", index, "prefix"), what)

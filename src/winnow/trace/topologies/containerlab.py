"""Reads a containerlab file: its nodes with the settings that they inherit, and its links.

A lab does not say which nodes forward, nor what address a host has. The first is guessed, and the
second is read from the `ip` and `route` commands under its `exec`. Labels can decide both:

    pc1: {kind: linux, labels: {role: host, ip: 192.168.11.2/24, gateway: 192.168.11.1}}
"""

import logging
import re
from collections import Counter
from ipaddress import ip_address, ip_interface, ip_network
from itertools import starmap
from typing import Any, NamedTuple

from msgspec import UNSET, Struct

from winnow.trace.flaws import FlawError, convert, listing
from winnow.trace.topologies.drawings import CableEnd, Drawing
from winnow.trace.topologies.topology import LabHost

_OF_NETLAB = (
    "this is a topology for netlab (convert it with `netlab create --provider clab`, and give the "
    "clab.yml that this writes)"
)
_OF_THE_MACHINE = {"host", "mgmt-net", "macvlan"}  # the ends of links that are no nodes
_WITH_A_DEFAULT = re.compile(r"\$\{\w+:?[-=]([^{}]*)\}")
_ADDRESS = re.compile(
    r"\bip +(?:-[46] +)?a\w* +(?:a\w*|replace) +(?:dev +(?P<first>\S+) +)?"
    r"(?P<address>[\da-fA-F.:]+(/\d+)?)(?: [^;&|]*?\bdev +(?P<last>[\w.-]+))?"
)
_ROUTE = re.compile(
    r"\bip +(?:-[46] +)?r\w* +(?:a\w*|replace|change) +(?P<prefix>default|[\da-fA-F.:/]+) [^;&|]*?"
    r"\bvia +(?P<gateway>[\da-fA-F]*[.:][\da-fA-F.:]+)"
)
_ROUTE_TO_A_LINK = re.compile(
    r"\bip +(?:-[46] +)?r\w* +(?:a\w*|replace) +(?P<prefix>[\da-fA-F]*[.:][\da-fA-F.:/]+) +dev +"
    r"(?P<interface>[\w.-]+) *(?:$|[;&|'\"])"
)
_DISCARDING_ROUTE = re.compile(
    r"\bip +(?:-[46] +)?r\w* +(?:a\w*|replace) +(?:blackhole|unreachable|prohibit) +"
    r"(?P<prefix>[\da-fA-F]*[.:][\da-fA-F.:/]+) *(?:$|[;&|'\"])"
)
_OLD_ROUTE = re.compile(
    r"\broute +(?:-[46] +|-A +inet6? +)?add +(?:-net +|-host +)?"
    r"(?P<prefix>default|[\da-fA-F.:/]+)(?: +netmask +(?P<mask>[\d.]+))? +"
    r"gw +(?P<gateway>[\da-fA-F]*[.:][\da-fA-F.:]+)"
)
# The commands that leave a host's routes alone, or only remove the management network's.
_WITHOUT_ROUTES = re.compile(
    r"(sleep|tail|true|echo|ping6?|sysctl|ethtool|tc|ip +(-[46] +)?[aln]\w*)( |$)"
    r"|(ip +(-[46] +)?r\w*|route) +del\w* +default|(\S*/)?(b?a)?sh( +-\w*c)?$|$"
)
_Settings = dict[str, Any]


class _LabEnd(Struct):
    node: str
    interface: str = ""


class _LabLink(Struct):
    endpoints: tuple[str | _LabEnd, ...] = ()
    endpoint: _LabEnd | None = None  # of a link that leads out of the lab
    type: str = ""


class _LabTopology(Struct):
    nodes: dict[str, _Settings | None]
    links: tuple[_LabLink, ...] | None = None
    defaults: _Settings | None = None
    kinds: dict[str, _Settings | None] | None = None
    groups: dict[str, _Settings | None] | None = None


class _LabDocument(Struct):
    topology: _LabTopology
    name: str | None = None
    mgmt: _Settings | None = None


class LabNode(Struct, rename="kebab"):
    """The settings of a node that Winnow can use."""

    kind: str = ""
    labels: _Settings = {}
    image: str = ""
    entrypoint: str = ""
    cmd: str = ""
    binds: list[str] = []
    exec: list[str] = []
    env: dict[str, str | None] = {}
    sysctls: dict[str, str] = {}
    mgmt_ipv4: str = ""
    startup_config: str = ""
    daemons: list[str] = []
    others: _Settings = {}  # all the rest

    @property
    def has_a_routing_daemon(self) -> bool:
        return any(re.search(r":/etc/frr\b|bird\S*\.conf|:/etc/bird\b", it) for it in self.binds)


class LabFile(NamedTuple):
    name: str
    nodes: dict[str, LabNode]
    cables: list[tuple[CableEnd, CableEnd]]
    loose_ends: list[CableEnd]  # whose links lead to no other node
    management_subnet: str

    def drawing(self) -> Drawing:
        drawing = Drawing({name: dict(node.labels) for name, node in self.nodes.items()})
        for cable in self.cables:
            drawing.join(*cable)
        _guess_roles(drawing, self.nodes)
        hosts = (self._address(name, drawing) for name in filter(drawing.is_host, self.nodes))
        drawing.lab_hosts = tuple(filter(None, hosts))
        return drawing

    def _address(self, name: str, drawing: Drawing) -> LabHost | None:
        """Gives a host the address that its labels name, or its commands add to a link."""
        labels, script = drawing.nodes[name], ";".join(self.nodes[name].exec)
        interfaces = {end.interface for cable in self.cables for end in cable if end.node == name}
        added = (it for it in _ADDRESS.finditer(script) if interfaces & {it["first"], it["last"]})
        written = [
            *(str(labels[it]) for it in ("ip", "ipv6") if labels.get(it)),
            *(it["address"] for it in added),
        ]
        routes = [(it["prefix"], it["gateway"]) for it in _ROUTE.finditer(script)]
        routes += [
            ("/".join(filter(None, it.group("prefix", "mask"))), it["gateway"])
            for it in _OLD_ROUTE.finditer(script)
        ]
        routes += [
            (it["prefix"], "::" if ":" in it["prefix"] else "0.0.0.0")
            for it in _DISCARDING_ROUTE.finditer(script)
        ]
        routes += [("default", str(labels["gateway"]))] if "gateway" in labels else []
        direct = (it for it in _ROUTE_TO_A_LINK.finditer(script) if it["interface"] in interfaces)
        try:
            own = {each.version: each for each in map(ip_interface, reversed(written))}
            subnets = [ip_interface(each).network for each in written if "/" in each]
            subnets += (ip_network(each["prefix"], strict=False) for each in direct)
            table = dict(starmap(_route, routes))
        except ValueError as error:
            what = f"an address or a route of {name} cannot be read: {error}"
            raise FlawError((), f"{what} (mend it)") from error
        if 4 not in own:
            return None
        labels["ip"] = str(own[4].ip)
        table |= dict.fromkeys(map(str, subnets), "")
        unread = "" if "gateway" in labels else _unread_command(self.nodes[name])
        return LabHost(name, table, str(own[6].ip) if 6 in own else "", unread or UNSET)


def _unread_command(node: LabNode) -> str:
    """Names the first program of a host that may set a route which is not read. Its arguments may
    be secrets.
    """
    script = ";".join((f"{node.entrypoint} {node.cmd}", *node.exec))
    read = (_ROUTE, _OLD_ROUTE, _ROUTE_TO_A_LINK, _DISCARDING_ROUTE)
    for command in map(str.strip, re.split(r"[;&|'\"\n]", script)):
        is_read = any(each.search(command) for each in read)
        if not (is_read or _WITHOUT_ROUTES.match(command)):
            return " ".join(command.split()[:2])
    return ""


def _route(prefix: str, gateway: str) -> tuple[str, str]:
    anywhere = "::/0" if ":" in gateway else "0.0.0.0/0"
    network = ip_network(anywhere if prefix == "default" else prefix, strict=False)
    return str(network), str(ip_address(gateway))


def without_addresses(hosts: list[str]) -> str:
    return (
        f"the lab gives no IPv4 address to the untagged link of the host {listing(hosts)} (give "
        "each a label such as `ip: 192.168.1.2/24`, or `role: router` if it forwards)"
    )


def read_lab(text: str) -> LabFile:
    """A variable such as ${TAG:-latest} gets its default. Its real value may be a secret."""
    import yaml  # type: ignore[import-untyped]

    from winnow.trace.topologies.yaml_text import load_as_text

    try:
        document = load_as_text(_WITH_A_DEFAULT.sub(r"\1", text))
    except (yaml.YAMLError, ValueError, RecursionError) as error:
        detail = " ".join(str(error).split())[:300]
        remedy = "fill the template in first" if "{{" in text else "mend the syntax"
        raise FlawError((), f"this is not YAML: {detail} ({remedy})") from error
    if isinstance(document, dict) and "nodes" in document and "topology" not in document:
        raise FlawError((), _OF_NETLAB)
    try:
        file = convert(document, _LabDocument)
    except FlawError as flaw:
        raise FlawError((), f"this is no containerlab topology: {flaw}") from flaw
    nodes = {name: _node_of(file.topology, name) for name in file.topology.nodes}
    subnet = str((file.mgmt or {}).get("ipv4-subnet") or "")
    lab = LabFile(file.name or "", nodes, [], [], subnet)
    for link in file.topology.links or ():
        ends = [_end_of(end) for end in link.endpoints]
        if unknown := {end.node for end in ends} - nodes.keys() - _OF_THE_MACHINE:
            raise FlawError((), f'a link names "{min(unknown)}", which is no node (add it)')
        if len(ends) not in (0, 2):
            raise FlawError((), f"a link of {ends[0].node} has {len(ends)} endpoints (give it two)")
        inside = [
            it for it in ends or map(_end_of, filter(None, [link.endpoint])) if it.node in nodes
        ]
        if len({end.node for end in inside}) == 2:
            lab.cables.append((inside[0], inside[1]))
        else:
            lab.loose_ends.extend(inside)
    return lab


def _end_of(end: str | _LabEnd) -> CableEnd:
    if isinstance(end, str):
        return CableEnd(*map(str.strip, end.split(":", 1)))
    return CableEnd(end.node, end.interface)


def _node_of(topology: _LabTopology, name: str) -> LabNode:
    """A node inherits from its group, then from its kind, and then from the defaults."""
    own, defaults = topology.nodes[name] or {}, topology.defaults or {}
    group = (topology.groups or {}).get(str(own.get("group") or defaults.get("group"))) or {}
    kind = str(own.get("kind") or group.get("kind") or defaults.get("kind") or "")
    if not re.fullmatch(r"[\w-]*", kind, re.ASCII):
        raise FlawError((), f'the kind of {name}, "{kind}", is no kind of node (mend it)')
    settings: _Settings = {}
    for layer in (defaults, (topology.kinds or {}).get(kind) or {}, group, own):
        for key, value in layer.items():
            earlier = settings.get(key)
            if isinstance(earlier, dict) and isinstance(value, dict):
                settings[key] = earlier | value
            elif key in ("binds", "exec") and isinstance(earlier, list) and isinstance(value, list):
                settings[key] = earlier + value
            elif value is not None:
                settings[key] = value
    known = {*LabNode.__struct_encode_fields__} - {"others"}
    others = {str(key): value for key, value in settings.items() if key not in known}
    try:
        node = convert(settings | {"kind": kind.lower(), "others": others}, LabNode)
    except FlawError as flaw:
        raise FlawError((), f"the node {name}: {flaw}") from flaw
    node.labels = dict(node.labels)
    if re.fullmatch("[1-9][0-9]{0,19}", str(node.labels.get("dpid"))):
        node.labels["dpid"] = int(node.labels["dpid"])
    if str(node.labels.get("role")).lower() == "router":
        node.labels["role"] = "switch"
    return node


def _guess_roles(drawing: Drawing, nodes: dict[str, LabNode]) -> None:
    """One of the kind `linux` with a single cable is taken for a host, and every guess is reported,
    unless the node's labels, its name or the files of a routing daemon decide it.
    """
    cables = Counter(end.node for cable in drawing.cables for end in cable)
    open_nodes = [
        name
        for name, labels in drawing.nodes.items()
        if not (drawing.is_host(name) or "dpid" in labels or nodes[name].has_a_routing_daemon)
        and str(labels.get("role")).lower() != "switch"
        and nodes[name].kind not in ("frr", "frrouting")
    ]
    leaves = {name for name in open_nodes if nodes[name].kind == "linux" and cables[name] == 1}
    for cable in drawing.cables:
        if len(hosts := leaves & {end.node for end in cable}) == 1:
            drawing.nodes[hosts.pop()]["role"] = "host"
    # Any other kind is a network's operating system, unless it is misspelt.
    guessed = [it for it in open_nodes if nodes[it].kind in ("linux", "") or cables[it] == 1]
    for role, is_host in (("host", True), ("switch", False)):
        if names := [name for name in guessed if drawing.is_host(name) == is_host]:
            logging.getLogger(__name__).warning(
                "Note: the lab gives no role to %s, so each is taken for a %s (to decide that, "
                "give a node the label `role: host`, or `role: router`, which is a switch).",
                listing(names),
                role,
            )

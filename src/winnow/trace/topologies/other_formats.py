"""Reads the topology files of other tools: GraphML, GML, DOT and containerlab's YAML.

Their libraries take a while to load, so each is imported only when its format is read.
"""

import logging
import re
import warnings
from collections import Counter
from collections.abc import Callable, Iterable
from itertools import product, starmap
from typing import Any

from msgspec import Struct

from winnow.trace.flaws import FlawError, convert, listing
from winnow.trace.topologies.drawings import CableEnd, Drawing

Cable = tuple[CableEnd, CableEnd]


def _unreadable(format_name: str, error: Exception) -> FlawError:
    detail = " ".join(str(error).split())[:300]
    return FlawError((), f"this is not {format_name}: {detail} (mend the syntax)")


def _drawing_of(nodes: dict[str, Any], cables: Iterable[Cable], is_directed: bool) -> Drawing:
    """In a directed graph, an arrow and the one that points back are one cable."""
    drawing, unanswered = Drawing(nodes), Counter[Cable]()
    for one, other in cables:
        if is_directed and unanswered[other, one]:
            unanswered[other, one] -= 1
        else:
            unanswered[one, other] += 1
            drawing.join(one, other)
    return drawing


def _by_networkx(format_name: str, parse: Callable[[], Any]) -> Drawing:
    try:
        graph = parse()
    except Exception as error:  # its parsers raise many kinds, such as KeyError for a missing field
        raise _unreadable(format_name, error) from error
    defaults = graph.graph.get("node_default", {}) if format_name == "GraphML" else {}
    labels = {node: str(label or "") for node, label in graph.nodes(data="label")}
    is_labelled = format_name == "GML" and len({*labels.values()} - {""}) == len(labels)
    names = labels if is_labelled else {node: str(node) for node in graph}
    nodes = {names[node]: defaults | attributes for node, attributes in graph.nodes(data=True)}
    cables = []
    for one, other, edge in graph.edges(data=True):
        ports = edge.get("ports_by_node", {})
        near, far = (CableEnd(names[node], ports.get(node, "")) for node in (one, other))
        cables.append((near, far))
    return _drawing_of(nodes, cables, graph.is_directed())


def _read_graphml(text: str) -> Drawing:
    from xml.etree.ElementTree import fromstring, tostring

    from networkx import parse_graphml

    def parse() -> Any:
        # Parallel edges that share an id would replace each other, so each gets a new one.
        document = fromstring(text.strip())
        edges = document.findall(".//{*}edge")
        for number, edge in enumerate(edges):
            edge.set("id", str(number))
        graph: Any = parse_graphml(tostring(document, "unicode"), force_multigraph=True)
        for _, _, number, attributes in graph.edges(keys=True, data=True):  # NetworkX drops ports
            edge = edges[number]
            ends = ("source", "target")
            attributes["ports_by_node"] = {edge.get(it): edge.get(f"{it}port", "") for it in ends}
        return graph

    with warnings.catch_warnings(action="ignore"):
        return _by_networkx("GraphML", parse)


def _read_gml(text: str) -> Drawing:
    from networkx import parse_gml

    # Files with parallel edges, such as those of the Internet Topology Zoo, seldom declare them.
    declared = re.sub(r"(?m)^\s*graph\s*\[", r"\g<0> multigraph 1 ", text, count=1)
    return _by_networkx("GML", lambda: parse_gml(declared, label="id"))


def _read_dot(text: str) -> Drawing:
    from pydot.dot_parser import GraphParser
    from pyparsing import ParseBaseException

    try:
        graph, *others = GraphParser.parser.parse_string(text, parse_all=True)
    except (ParseBaseException, RecursionError) as error:
        raise _unreadable("DOT", error) from error
    if others:
        raise FlawError((), "this file has several graphs (keep one)")
    content = _DotContent()
    content.read(graph.obj_dict, {})
    cables = content.cables
    if graph.get_strict():  # it has at most one edge between two nodes
        ports: dict[frozenset[str], dict[str, str]] = {}
        for cable in cables:
            known = ports.setdefault(frozenset(end.node for end in cable), {})
            known |= {end.node: end.interface or known.get(end.node, "") for end in cable}
        ends = ([*starmap(CableEnd, each.items())] for each in ports.values())
        cables = [(each[0], each[-1]) for each in ends]
    return _drawing_of(content.nodes, cables, graph.get_type() == "digraph")


class _DotContent:
    def __init__(self) -> None:
        self.nodes: dict[str, dict[str, str]] = {}
        self.cables: list[Cable] = []

    def read(self, graph: Any, defaults: dict[str, str]) -> list[CableEnd]:
        """Takes in a graph, a subgraph or the name of one node, and returns its nodes. A node gets
        the `defaults` that are in force where it is first named.
        """
        if isinstance(graph, str):
            end = _dot_end(graph)
            self.nodes.setdefault(end.node, dict(defaults))
            return [end]
        ends: list[CableEnd] = []
        groups = (group for key in ("nodes", "edges", "subgraphs") for group in graph[key].values())
        for part in sorted((it for group in groups for it in group), key=lambda it: it["sequence"]):
            attributes = {key: str(value).strip('"') for key, value in part["attributes"].items()}
            if part["type"] == "edge":  # a side may be a group, as in `a -- {b c}`
                near, far = (self.read(point, defaults) for point in part["points"])
                tails, heads = (
                    [CableEnd(node, port or attributes.get(key, "")) for node, port in side]
                    for side, key in ((near, "tailport"), (far, "headport"))
                )
                self.cables += product(tails, heads)
                ends += near + far
            elif part["type"] != "node":
                ends += self.read(part, defaults)
            elif part["name"].lower() == "node":
                defaults = defaults | attributes
            elif part["name"].lower() not in ("edge", "graph"):
                ends += self.read(part["name"], defaults)
                self.nodes[ends[-1].node] |= attributes
        return [CableEnd(node) for node in dict.fromkeys(end.node for end in ends)]


def _dot_end(written: str) -> CableEnd:
    return CableEnd(*(word.strip('"') for word in re.findall(r'"[^"]*"|[^:]+', written)[:2]))


class _LabEnd(Struct):
    node: str
    interface: str = ""


class _LabLink(Struct):
    endpoints: tuple[str | _LabEnd, ...] = ()  # a link to the lab's machine has none


class _LabNode(Struct):
    kind: str = ""
    group: str = ""
    labels: dict[str, Any] = {}


class _LabTopology(Struct):
    nodes: dict[str, _LabNode | None]
    links: tuple[_LabLink, ...] | None = None
    defaults: _LabNode | None = None
    kinds: dict[str, _LabNode | None] | None = None
    groups: dict[str, _LabNode | None] | None = None

    def settings_of(self, name: str) -> _LabNode:
        """A node inherits from its group, then from its kind, and then from the defaults."""
        own, defaults = self.nodes[name] or _LabNode(), self.defaults or _LabNode()
        group = (self.groups or {}).get(own.group or defaults.group) or _LabNode()
        kind = own.kind or group.kind or defaults.kind
        of_kind = (self.kinds or {}).get(kind) or _LabNode()
        labels = defaults.labels | of_kind.labels | group.labels | own.labels
        if re.fullmatch("[1-9][0-9]{0,19}", str(labels.get("dpid"))):
            labels["dpid"] = int(labels["dpid"])
        if not re.fullmatch(r"[\w-]*", kind, re.ASCII):
            raise FlawError((), f'the kind of {name}, "{kind}", is no kind of node (mend it)')
        return _LabNode(kind.lower(), labels=labels)


class _Lab(Struct):
    topology: _LabTopology


_OF_NETLAB = (
    "this is a topology for netlab (convert it with `netlab create --provider clab`, and give the "
    "clab.yml that this writes)"
)


def _is_netlabs(document: object) -> bool:
    return isinstance(document, dict) and "nodes" in document and "topology" not in document


def _read_containerlab(text: str) -> Drawing:
    import yaml  # type: ignore[import-untyped]

    from winnow.trace.topologies.yaml_text import load_as_text

    try:
        document = load_as_text(text)
        lab = None if _is_netlabs(document) else convert(document, _Lab).topology
    except (yaml.YAMLError, ValueError, RecursionError) as error:
        raise _unreadable("YAML", error) from error
    except FlawError as flaw:
        raise FlawError((), f"this is no containerlab topology: {flaw}") from flaw
    if lab is None:
        raise FlawError((), _OF_NETLAB)
    nodes = {name: lab.settings_of(name) for name in lab.nodes}
    drawing = Drawing({name: dict(node.labels) for name, node in nodes.items()})
    for link in lab.links or ():
        ends = [_lab_end(end) for end in link.endpoints]
        outside = {end.node for end in ends} - nodes.keys()
        if unknown := outside - {"host", "mgmt-net", "macvlan"}:
            raise FlawError((), f'a link names "{min(unknown)}", which is no node (add it)')
        if len(ends) not in (0, 2):
            raise FlawError((), f"a link of {ends[0].node} has {len(ends)} endpoints (give it two)")
        if ends and not outside:
            drawing.join(*ends)
    _guess_roles(drawing, {name: node.kind for name, node in nodes.items()})
    return drawing


def _guess_roles(drawing: Drawing, kinds: dict[str, str]) -> None:
    """A lab does not say which nodes forward. One of the kind `linux` with a single cable is taken
    for a host, and every guess is reported, unless the node's labels or its name decide it.
    """
    cables = Counter(end.node for cable in drawing.cables for end in cable)
    open_nodes = [
        name
        for name, labels in drawing.nodes.items()
        if not (drawing.is_host(name) or "dpid" in labels)
        and str(labels.get("role")).lower() != "switch"
    ]
    leaves = {name for name in open_nodes if kinds[name] == "linux" and cables[name] == 1}
    for cable in drawing.cables:
        if len(hosts := leaves & {end.node for end in cable}) == 1:
            drawing.nodes[hosts.pop()]["role"] = "host"
    # Any other kind is a network's operating system, unless it is misspelt.
    guessed = [it for it in open_nodes if kinds[it] in ("linux", "") or cables[it] == 1]
    for role, is_host in (("host", True), ("switch", False)):
        if names := [name for name in guessed if drawing.is_host(name) == is_host]:
            logging.getLogger(__name__).warning(
                "Note: the lab gives no role to %s, so each is taken for a %s (to decide that, "
                "give a node the label `role: host` or `role: switch`).",
                listing(names),
                role,
            )


def _lab_end(end: str | _LabEnd) -> CableEnd:
    return (
        CableEnd(*end.split(":", 1)) if isinstance(end, str) else CableEnd(end.node, end.interface)
    )


# By the ending of a file's name.
READERS: dict[str, Callable[[str], Drawing]] = {
    ".graphml": _read_graphml,
    ".xml": _read_graphml,
    ".gml": _read_gml,
    ".dot": _read_dot,
    ".gv": _read_dot,
    ".yml": _read_containerlab,
    ".yaml": _read_containerlab,
}

"""Reads the topology files of other tools: GraphML, GML, DOT and containerlab's YAML.

Their libraries take a while to load, so each is imported only when its format is read.
"""

import re
import warnings
from collections import Counter
from collections.abc import Callable, Iterable
from itertools import product, starmap
from typing import Any

from winnow.trace.flaws import FlawError
from winnow.trace.topologies.containerlab import read_lab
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


# By the ending of a file's name.
READERS: dict[str, Callable[[str], Drawing]] = {
    ".graphml": _read_graphml,
    ".xml": _read_graphml,
    ".gml": _read_gml,
    ".dot": _read_dot,
    ".gv": _read_dot,
    ".yml": lambda text: read_lab(text).drawing(),
    ".yaml": lambda text: read_lab(text).drawing(),
}

"""Lays out the part of a network that a bug involves, with its faults and its broken path."""

import math
from collections import defaultdict
from contextlib import suppress
from itertools import pairwise
from statistics import fmean

import networkx as nx
from msgspec import Struct

from winnow.report.listing import nodes_of
from winnow.report.why.happenings import ToldRun
from winnow.trace.events import Input
from winnow.trace.scenarios.kinds import plain_kind_of
from winnow.trace.topologies.topology import Topology
from winnow.trace.violation import Witness

WIDTH = 560
# Switches that nothing names are drawn only while there are fewer than this.
_MOST_SWITCHES = 16
_MOST_NEIGHBOURS = 2
_LAYER_HEIGHT = 124
_HOST_DROP = 70
_HOST_SPACING = 44
_MARGIN = 34

Point = tuple[float, float]


class SwitchMark(Struct, frozen=True):
    number: int
    at: Point
    steps: list[int]  # of the inputs that name it
    is_down: bool
    is_at_fault: bool


class LinkMark(Struct, frozen=True):
    ends: tuple[Point, Point]
    steps: list[int]
    is_down: bool


class HostMark(Struct, frozen=True):
    name: str
    at: Point
    plugged_at: Point
    steps: list[int]
    has_left: bool  # it was here, and has moved on


class Sketch(Struct, frozen=True):
    height: float
    switches: list[SwitchMark]
    links: list[LinkMark]
    hosts: list[HostMark]
    path: list[tuple[Point, Point]]  # that the frame takes
    ends_at: Point | None  # where it is lost, or arrives wrongly
    hidden_switches: int


class _Faults:
    """Works out which links and switches the inputs left down, and where they left the hosts.

    `steps` gives, for each link or switch, the page's numbers of the inputs that touched it.
    """

    def __init__(self, topology: Topology, inputs: list[Input], first_shown: int) -> None:
        self.down: set[frozenset[int]] = set()  # a link by its two ends, and a switch by itself
        self.steps: dict[frozenset[int], list[int]] = defaultdict(list)
        self.switch_of = {host.name: host.switch for host in topology.hosts}
        self.visits: dict[tuple[str, int], list[int]] = {}
        for step, record in enumerate(inputs, 1 - first_shown):
            line = record.line
            part = frozenset(node for node in nodes_of(record) if node >= 0)
            if plain_kind_of(line) in ("link-down", "switch-down"):
                self.down.add(part)
            elif line.do in ("link-up", "switch-up"):
                self.down.discard(part)
            if line.do == "host-move" and line.host in self.switch_of and line.switch is not None:
                if step > 0:
                    self.visits.setdefault((line.host, self.switch_of[line.host]), [])
                    self.visits.setdefault((line.host, line.switch), []).append(step)
                self.switch_of[line.host] = line.switch
            elif step > 0 and part:
                self.steps[part].append(step)

    def of(self, *switches: int) -> tuple[list[int], bool]:
        """Returns the page's numbers of the inputs that touched a switch, or the link between two,
        and whether that switch or link is down at the end.
        """
        return self.steps.get(frozenset(switches), []), frozenset(switches) in self.down


def sketch_of(run: ToldRun, inputs: list[Input], first_shown: int) -> Sketch | None:
    """Lays out the drawing of the network for a bug's page: its switches, links, hosts and broken
    path.

    Returns None if the controller comes with real switches, so that there is no emulated network.
    """
    topology, witness, at_fault = (
        run.trace.header.topology,
        run.suspects.witness,
        run.suspects.named,
    )
    if not topology.switches:
        return None
    faults = _Faults(topology, inputs, first_shown)
    for name in witness.hosts:
        if name in faults.switch_of:
            faults.visits.setdefault((name, faults.switch_of[name]), [])

    graph: nx.Graph[int] = nx.Graph((link.a, link.b) for link in topology.links)
    graph.add_nodes_from(topology.switches)
    named = [*at_fault, *(hop.switch for hop in witness.path)]
    named += [switch for _, switch in faults.visits]
    named += [switch for part in faults.steps for switch in sorted(part)]
    part = graph.subgraph(_chosen(graph, [each for each in named if each in graph]))
    points, is_round = _laid_out(graph, part, topology)
    hosts = _host_marks(faults, points, is_round)
    path, ends_at = _path_of(witness, at_fault, points, hosts)
    switches, links = [], []
    for number, point in points.items():
        is_at_fault = at_fault == [number] and not witness.path
        switches.append(SwitchMark(number, point, *faults.of(number), is_at_fault))
    for one, other in part.edges:
        links.append(LinkMark((points[one], points[other]), *faults.of(one, other)))
    lowest = max((y for _, y in (*points.values(), *(host.at for host in hosts))), default=0)
    return Sketch(_MARGIN + lowest, switches, links, hosts, path, ends_at, len(graph) - len(part))


def _chosen(graph: "nx.Graph[int]", named: list[int]) -> list[int]:
    """Chooses the switches to draw.

    First come those that the bug names, and then, while there is room, those that join them and
    their neighbours.
    """
    if len(graph) <= _MOST_SWITCHES // 2:
        return list(graph)
    named = list(dict.fromkeys(named or list(graph)[:1]))[: 2 * _MOST_SWITCHES]
    chosen = dict.fromkeys(named)
    for one, other in pairwise(named):
        if len(chosen) < _MOST_SWITCHES and not nx.has_path(graph.subgraph(chosen), one, other):
            with suppress(nx.NetworkXNoPath):
                chosen |= dict.fromkeys(nx.shortest_path(graph, one, other)[:_MOST_SWITCHES])
    beside = {each for switch in named for each in graph[switch] if each not in chosen}
    closest = sorted(beside, key=lambda each: (-len(chosen.keys() & graph[each].keys()), each))
    room = min(_MOST_NEIGHBOURS, _MOST_SWITCHES // 3 - len(chosen))
    return [*chosen, *closest[: max(room, 0)]]


def _laid_out(
    graph: "nx.Graph[int]", part: "nx.Graph[int]", topology: Topology
) -> tuple[dict[int, Point], bool]:
    """Places the switches in tiers, with the hosts' switches at the bottom, or in a circle if the
    network has no tiers. Also says whether it chose the circle.
    """
    tier_of = _tiers(graph, topology)
    points: dict[int, Point] = {}
    if any(tier_of[one] == tier_of[other] for one, other in part.edges):
        radius, order = 60 + 7 * len(part), list(nx.dfs_preorder_nodes(part))
        centre, arc = _MARGIN + _HOST_DROP + radius, 2 * math.pi / len(order)
        for at, switch in enumerate(order):
            across, up = radius * math.sin(at * arc), radius * math.cos(at * arc)
            points[switch] = (WIDTH / 2 + across, centre - up)
        return points, True
    tiers = sorted({tier_of[switch] for switch in part})

    def pull(switch: int) -> tuple[float, int]:
        below = [points[each][0] for each in part[switch] if each in points]
        return (fmean(below) if below else WIDTH / 2), switch

    for height, tier in enumerate(tiers):
        row = sorted((switch for switch in part if tier_of[switch] == tier), key=pull)
        y = _MARGIN + (len(tiers) - 1 - height) * _LAYER_HEIGHT
        points |= {switch: (WIDTH * (at + 0.5) / len(row), y) for at, switch in enumerate(row)}
    return points, False


def _tiers(graph: "nx.Graph[int]", topology: Topology) -> dict[int, int]:
    """Gives each switch its tier, which is its distance in links from the nearest edge switch.

    An edge switch is one that has the same neighbours as some switch with hosts.
    """
    with_ports = {host.switch for host in topology.hosts}
    with_ports |= {port.switch for port in topology.spare_ports}
    uplinks = {frozenset(graph[switch]) for switch in with_ports}
    edge = [switch for switch in graph if frozenset(graph[switch]) in uplinks]
    tier_of = dict.fromkeys(graph, 0)
    for tier, switches in enumerate(nx.bfs_layers(graph, edge)):
        tier_of |= dict.fromkeys(switches, tier)
    return tier_of


def _host_marks(faults: _Faults, points: dict[int, Point], is_round: bool) -> list[HostMark]:
    marks = []
    centre_x, centre_y = (fmean(point[axis] for point in points.values()) for axis in (0, 1))
    for switch, (x, y) in points.items():
        names = [name for name, at in faults.visits if at == switch]
        angle = math.atan2(x - centre_x, y - centre_y) if is_round else 0.0
        for index, name in enumerate(names):
            offset = (index - (len(names) - 1) / 2) * _HOST_SPACING
            at = (
                x + _HOST_DROP * math.sin(angle) + offset * math.cos(angle),
                y + _HOST_DROP * math.cos(angle) - offset * math.sin(angle),
            )
            has_left = faults.switch_of[name] != switch
            marks.append(HostMark(name, at, (x, y), faults.visits[name, switch], has_left))
    return marks


def _path_of(
    witness: Witness, at_fault: list[int], points: dict[int, Point], hosts: list[HostMark]
) -> tuple[list[tuple[Point, Point]], Point | None]:
    hops = [hop.switch for hop in witness.path]
    if not hops or not points.keys() >= set(hops):
        return [], None
    host_at = {host.name: host.at for host in hosts if not host.has_left}
    stops = [host_at[name] for name in witness.hosts[:1] if name in host_at]
    stops += [points[switch] for switch in hops]
    last_x, last_y = stops[-1]
    reached = [host_at[name] for name in witness.hosts[-1:] if name in host_at]
    beyond = [points[each] for each in at_fault if each != hops[-1] and each in points]
    if witness.kind in ("dead-link", "dead-switch") and beyond:
        stops.append(((last_x + beyond[0][0]) / 2, (last_y + beyond[0][1]) / 2))
    elif witness.kind in ("leak", "wrong-host") and reached:
        stops += reached
    elif witness.place.startswith("port"):
        stops.append((last_x + 0.62 * _HOST_DROP, last_y + 0.62 * _HOST_DROP))
    arrows = list(dict.fromkeys(pair for pair in pairwise(stops) if pair[0] != pair[1]))
    return arrows, None if witness.kind == "loop" else stops[-1]

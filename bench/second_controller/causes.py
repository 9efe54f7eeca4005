"""The shortest scenario for each of Heron's bugs, on any topology that has room for it."""

import itertools
from collections.abc import Callable

import networkx

from winnow.trace.topologies.topology import EdgePort, Topology

Line = dict[str, object]
SETTLE: Line = {"do": "settle"}
REPLICAS = 3


class Stage:
    """The first host, its tenant's other hosts, and the routes that Heron gives them."""

    def __init__(self, topology: Topology) -> None:
        self.topology = topology
        self.graph = networkx.Graph((link.a, link.b) for link in topology.links)
        self.host, *others = topology.hosts
        self.peers = [host for host in others if host.tenant == self.host.tenant]
        self.stranger = next(host for host in others if host.tenant != self.host.tenant)
        self.spares = [spare for spare in topology.spare_ports if spare.switch != self.host.switch]
        first_hop = self.path(self.peers[0].switch, self.host.switch)[:2]
        self.used_link: Line = dict(zip("ab", first_hop, strict=True))

    def path(self, start: int, root: int) -> list[int]:
        distance = networkx.single_source_shortest_path_length(self.graph, root)
        path = [start]
        while path[-1] != root:
            path.append(min(self.graph[path[-1]], key=lambda hop: (distance[hop], hop)))
        return path

    def move(self, switch: int, port: int) -> Line:
        return {"do": "host-move", "host": self.host.name, "switch": switch, "port": port}


def cached_trees(stage: Stage) -> list[list[Line]]:
    move = stage.move(stage.spares[0].switch, stage.spares[0].port)
    cut = {"do": "link-down", **stage.used_link, "wait": 0.05}
    return [[{**move, "host": stage.stranger.name, "wait": 0.4}, cut]]


def retired_group(stage: Stage) -> list[list[Line]]:
    return [[{"do": "link-down", **stage.used_link}], [{"do": "link-up", **stage.used_link}]]


def late_sweep(stage: Stage) -> list[list[Line]]:
    away = stage.move(stage.spares[0].switch, stage.spares[0].port)
    back = stage.move(stage.host.switch, stage.host.port)
    return [[away, SETTLE, back, {"do": "settle", "wait": 1.6}]]


def single_claim(stage: Stage) -> list[list[Line]]:
    claim = {"switch": stage.host.switch, "direction": "to-switch", "type": "ROLE_REQUEST"}
    return [[{"do": "drop", **claim}, {"do": "controller-crash", "replica": "master", "as": "old"}]]


def torn_write(stage: Stage) -> list[list[Line]]:
    switch = stage.used_link["a"]
    write = {"switch": switch, "direction": "to-switch", "type": "FLOW_MOD"}
    cut = {"do": "link-down", **stage.used_link}
    reboot = {"do": "switch-down", "switch": switch, "after": write}
    return [[{"do": "hold", **write, "wait": 0.3}, cut, reboot]]


def thin_digest(stage: Stage) -> list[list[Line]]:
    """The master of a peer's switch misses the move, and steers frames to the old place."""
    old = stage.host.switch
    for spare, peer in itertools.product(stage.spares, stage.peers):
        teller, deaf = spare.switch % REPLICAS, peer.switch % REPLICAS
        stale_route = stage.path(peer.switch, old)
        at = peer.switch
        for _ in stage.topology.switches:
            if at == spare.switch or (at == old and at % REPLICAS == deaf):
                break
            at = stage.path(at, old if at % REPLICAS == deaf else spare.switch)[1]
        if teller != deaf and at != spare.switch and spare.switch not in stale_route:
            drop = {"do": "drop", "from": teller, "to": deaf, "contains": "host", "wait": 0.8}
            return [[drop, stage.move(spare.switch, spare.port)]]
    raise LookupError("no move on this topology is hurt by one lost message")


def spent_guards(stage: Stage) -> list[list[Line]]:
    reload: Line = {"do": "run", "replica": "master", "command": ["touch", "{state_dir}/reload"]}
    switch = {"switch": stage.host.switch}
    return [[reload], [{"do": "switch-down", **switch}], [{"do": "switch-up", **switch}]]


def early_move(stage: Stage) -> list[list[Line]]:
    crash = {"do": "controller-crash", "replica": "backup", "wait": 1.0}
    noticed = {"state": "members"}
    move = stage.move(stage.spares[0].switch, stage.spares[0].port)
    return [[crash, {**move, "after": noticed}]]


def stale_barrier(stage: Stage) -> list[list[Line]]:
    """The host passes through a peer's switch, whose stale entry then takes its frames."""
    at_peers = {peer.switch for peer in stage.peers}
    first = next((spare for spare in stage.spares if spare.switch in at_peers), None)
    if first is None:
        raise LookupError("no spare port on this topology is at a peer's switch")
    second = next(spare for spare in stage.spares if spare.switch != first.switch)
    reply = {"switch": first.switch, "direction": "to-controller", "type": "BARRIER_REPLY"}
    hold = {"do": "hold", **reply, "wait": 0.3}
    onward = {**stage.move(second.switch, second.port), "after": reply}
    release = {"do": "release", "switch": first.switch, "wait": 0.25}
    return [[hold, stage.move(first.switch, first.port), onward, release]]


def _vacant(stage: Stage) -> EdgePort:
    """A spare port of a switch that has no host."""
    homes = {host.switch for host in stage.topology.hosts}
    return next(spare for spare in stage.spares if spare.switch not in homes)


def far_retired_group(stage: Stage) -> list[list[Line]]:
    """The emptied group does no harm until a host moves behind it."""
    spare = _vacant(stage)
    link = dict(zip("ab", stage.path(spare.switch, stage.peers[-1].switch), strict=False))
    arrival = stage.move(spare.switch, spare.port)
    return [[{"do": "link-down", **link}], [{"do": "link-up", **link}], [arrival]]


def far_spent_guards(stage: Stage) -> list[list[Line]]:
    spare = _vacant(stage)
    (reload,), *reboot = spent_guards(stage)
    there = [[{**line, "switch": spare.switch}] for (line,) in reboot]
    return [[stage.move(spare.switch, spare.port)], [reload], *there]


# Longer causes, for traces in which their bursts lie far apart.
FAR_CAUSES: dict[str, Callable[[Stage], list[list[Line]]]] = {
    "retired-group": far_retired_group,
    "spent-guards": far_spent_guards,
}

# Each gives the bursts of its cause. Noise may come between two bursts, never inside one.
CAUSES: dict[str, Callable[[Stage], list[list[Line]]]] = {
    "cached-trees": cached_trees,
    "retired-group": retired_group,
    "late-sweep": late_sweep,
    "single-claim": single_claim,
    "torn-write": torn_write,
    "thin-digest": thin_digest,
    "spent-guards": spent_guards,
    "early-move": early_move,
    "stale-barrier": stale_barrier,
}

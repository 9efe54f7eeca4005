"""Incremental checking gives the answers of checking from scratch, for far less work."""

from collections import Counter
from collections.abc import Iterator
from itertools import permutations
from random import Random
from unittest.mock import patch

import networkx
import pytest

from tests.fabric import messages as of
from tests.fabric.messages import apply, flow_mod, match, output
from tests.fabric.rig import EDGE, MACS, SPARE, TOPOLOGY, Rig
from winnow.fabric.checking import paths
from winnow.fabric.checking.invariants import Checker
from winnow.fabric.checking.paths import Paths
from winnow.fabric.checking.walk import Arrival
from winnow.fabric.frame import Frame
from winnow.fabric.network import Network
from winnow.fabric.switches.pipeline import Forwarding
from winnow.fabric.switches.switch import Switch
from winnow.trace.topologies.topology import Host
from winnow.trace.topologies.topology_file import load_topology
from winnow.trace.violation import Violation

NAMES = ("loop", "isolation", "blackhole")
NEVER = 10**9


def disturb(rig: Rig, random: Random, now_s: float) -> None:
    """One random change, of any kind that can alter a frame's way."""
    network, choose = rig.network, random.choice
    switch = choose(TOPOLOGY.switches)
    ports = list(network.wiring.far_ends[switch])
    kind = random.random()
    if kind < 0.06:
        link = choose(TOPOLOGY.links)
        network.set_link(link.a, link.b, random.random() < 0.7, now_s)
    elif kind < 0.12:
        if network.set_switch(switch, random.random() < 0.85, now_s):
            rig.connect(switch)
    elif kind < 0.16:
        network.move_host(choose(list(MACS)), switch, choose((EDGE, SPARE)), now_s)
    elif kind < 0.2:
        network.expire(now_s)
    elif kind < 0.23:
        port, bit = choose(ports), choose((1, 4, 32, 64))
        address = bytes((10, 0, 0, switch, 0, port))
        rig.send(of.port_mod(port, address, choose((0, 0, 0, bit)), 0xFF), switch=switch)
    elif kind < 0.3:
        exits = random.sample(ports, 2)
        group_type = choose((of.GROUP_ALL, of.GROUP_SELECT, of.GROUP_FAILOVER))
        weight = int(group_type == of.GROUP_SELECT and switch != 4)
        buckets = [of.bucket(output(port), weight=weight, port=port) for port in exits]
        command = choose((0, 0, 1, 1, 2))
        rig.send(of.group_mod(1, group_type, *buckets, command=command), switch=switch)
    else:
        rig.send(random_flow_mod(random, ports), switch=switch, now_s=now_s)


def random_flow_mod(random: Random, ports: list[int]) -> bytes:
    choose = random.choice
    macs = list(MACS.values())
    matches = (
        of.ANYTHING,
        match(in_port=choose(ports)),
        match(eth_dst=choose(macs)),
        match(eth_src=(choose((0, 1)), 1)),
        match(vlan_vid=0),
        match(metadata=1),
    )
    rewrite = choose((b"", b"", b"", of.POP_VLAN, of.set_field("eth_dst", choose(macs))))
    rewrite = of.POP_VLAN + of.PUSH_VLAN if random.random() < 0.1 else rewrite
    exits = [output(port) for port in (*ports, *ports, of.FLOOD, of.IN_PORT, of.CONTROLLER)]
    actions = rewrite + choose([*exits, of.group(1), of.group(1)])
    table = choose((0, 0, 1))
    onward = choose((b"", of.write_metadata(1, 1) + of.goto(1))) if table == 0 else b""
    return flow_mod(
        match(vlan_vid=(0x1000, 0x1000)) if rewrite.startswith(of.POP_VLAN) else choose(matches),
        choose((apply, apply, of.write))(actions) + onward,
        command=choose((of.ADD,) * 10 + (of.MODIFY, of.DELETE, of.DELETE_STRICT)),
        table=table,
        priority=choose((1, 2, 3)),
        hard_s=choose((0, 0, 30)),
    )


def verdicts(network: Network) -> list[Violation | None]:
    return [Checker(network, [name], {}).check() for name in NAMES]


def outcomes(kept: Paths) -> dict[object, object]:
    """Where every copy of every frame ended and by which path, also if that breaks no invariant."""
    found: dict[object, object] = {}
    for sender, journeys in kept._journeys.items():
        for journey in journeys:
            walk = journey.walk
            assert walk is not None
            endings = filter(None, (walk.loss, walk.loop, *walk.leaks, *walk.refused.values()))
            found[sender, journey.addressee, journey.source.traffic] = (
                {host: trail.hops() for host, (trail, _) in walk.reached.items()},
                [(each.kind, each.place, each.trail.hops()) for each in endings],
                walk.to_controller,
            )
    return found


def verdicts_from_scratch(network: Network) -> list[Violation | None]:
    incremental, network.paths = (
        network.paths,
        Paths(network.wiring, network.switches, network.reachability),
    )
    with patch.object(paths, "_MIN_STEPS_TO_LEAD", NEVER):
        fresh = verdicts(network)
    assert outcomes(network.paths) == outcomes(incremental)
    network.paths = incremental
    return fresh


def violated_by_definition(network: Network) -> set[str]:
    """The invariants as they are worded, with a graph library and none of the checker's code."""
    wiring = network.wiring
    live: networkx.Graph[int] = networkx.Graph([(link.a, link.b) for link in TOPOLOGY.links])
    live.remove_edges_from(wiring.down_links)
    live.remove_nodes_from(wiring.down_switches)
    violated = set()
    frames: list[tuple[Host, Host | None, Frame]] = [
        (sender, addressee, wiring.frame_between(sender.name, addressee.name))
        for sender, addressee in permutations(wiring.hosts.values(), 2)
    ]
    for name in network.real_frames.stray_arps:
        frames.append((wiring.hosts[name], None, wiring.announcement_of(name)))
    for sender, addressee, sent in frames:
        if sender.switch not in live:
            continue
        for reached, to_controller, ways in flows_of(network, live, sender, sent):
            if any(host.tenant != sender.tenant for host in reached):
                violated.add("isolation")
            if addressee is None:  # only `isolation` judges an ARP frame, as it was really sent
                break
            if not networkx.is_directed_acyclic_graph(ways):
                violated.add("loop")
            joined = addressee.switch in networkx.node_connected_component(live, sender.switch)
            arrived = addressee in reached or to_controller
            if sender.tenant == addressee.tenant and joined and not arrived:
                violated.add("blackhole")
    return violated


def flows_of(
    network: Network, live: "networkx.Graph[int]", sender: Host, sent: Frame
) -> "Iterator[tuple[list[Host], bool, networkx.DiGraph[Arrival]]]":
    """Where a frame's copies go for each choice of buckets, beginning with that of the hash."""
    hosts = network.wiring.hosts.values()
    choices: list[tuple[int, ...]] = [()]  # of a way at each arrival in turn
    for chosen in choices:
        arrivals = [(sender.switch, sender.port, sent)]
        ways: networkx.DiGraph[Arrival] = networkx.DiGraph()
        reached, to_controller = [], False
        for at, arrival in enumerate(arrivals):
            switch, in_port, frame = arrival
            forwarding = network.switches[switch].probe(in_port, frame)
            if at < len(chosen):
                forwarding = (forwarding, *forwarding.other_ways)[chosen[at]]
            else:
                so_far = chosen + (0,) * (at - len(chosen))
                choices += ((*so_far, 1 + way) for way in range(len(forwarding.other_ways)))
            to_controller |= forwarding.to_controller
            for port, copy in forwarding.exits:
                reached += [host for host in hosts if (host.switch, host.port) == (switch, port)]
                if live.has_edge(switch, port):  # a port is numbered after its neighbour
                    ways.add_edge(arrival, (port, switch, copy))
                    if (port, switch, copy) not in arrivals:
                        arrivals.append((port, switch, copy))
        yield reached, to_controller, ways


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("steps_to_lead", [1, 3, NEVER])
def test_incremental_checking_agrees_with_checking_from_scratch(
    seed: int, steps_to_lead: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(paths, "_MIN_STEPS_TO_LEAD", steps_to_lead)  # no walk is long here
    rig, random = Rig(), Random(seed)
    checkers = [Checker(rig.network, [name], {}) for name in NAMES]
    rounds = 3000
    seen: Counter[str] = Counter()
    for now_s in range(rounds):
        for _ in range(random.choice((1, 1, 2, 8))):
            disturb(rig, random, now_s)
        incremental = [checker.check() for checker in checkers]
        assert incremental == verdicts_from_scratch(rig.network)
        violated = {violation.invariant for violation in incremental if violation}
        assert violated == violated_by_definition(rig.network)
        seen.update(violated)
    assert all(0 < seen[name] < rounds for name in NAMES), seen


@pytest.mark.parametrize("seed", range(4))
def test_an_imagined_frame_reaches_the_hosts_that_a_real_one_does(seed: int) -> None:
    rig, random = Rig(), Random(seed)
    for now_s in range(2000):
        disturb(rig, random, now_s)
        sender, addressee = random.sample(list(MACS), 2)
        route = rig.view.follow(sender, addressee)
        rig.network.frames_received.clear()
        rig.network.host_send(sender, addressee, now_s)
        assert set(route.reached) == set(rig.network.frames_received)


@pytest.fixture
def probes(monkeypatch: pytest.MonkeyPatch) -> list[int]:
    """The ingress port of each probe of any switch."""
    ports: list[int] = []
    real_probe = Switch.probe

    def probe(switch: Switch, in_port: int, frame: Frame) -> Forwarding:
        ports.append(in_port)
        return real_probe(switch, in_port, frame)

    monkeypatch.setattr(Switch, "probe", probe)
    return ports


def test_a_flood_is_followed_once_for_each_sender(probes: list[int]) -> None:
    topology = load_topology("ring:40,hosts=16")
    rig = Rig(topology)
    rig.checker = Checker(rig.network, ["loop", "blackhole"], {})
    rig.network.set_link(1, 2, False, 0.0)
    for switch in topology.switches:
        rig.send(flow_mod(instructions=apply(output(of.FLOOD))), switch=switch)
    assert (rig.faults(), len(probes)) == ([], 16 * 40)
    for victim in topology.hosts:
        to_victim = match(eth_dst=int(victim.mac.replace(":", ""), 16))
        rig.send(flow_mod(to_victim, priority=20), switch=victim.switch)
        assert rig.faults() == [("blackhole", "drop-entry", f"switch {victim.switch}")]
        rig.send(flow_mod(to_victim, command=of.DELETE), switch=victim.switch)
        assert rig.faults() == []


def test_only_the_steps_that_an_edit_could_alter_are_redone(probes: list[int]) -> None:
    rig = Rig()
    rig.join_the_red_hosts()
    rig.checker.check()
    probes.clear()
    rig.send(flow_mod(match(eth_dst=0xBAD)), flow_mod(table=1))
    rig.network.set_link(1, 3, False, 0.0)
    assert (rig.faults(), probes) == ([], [])
    rig.route("red2", 1, output(2), output(3))
    assert (rig.faults(), probes) == ([], [EDGE])


def test_more_edits_than_are_worth_sorting_out_are_still_seen() -> None:
    rig = Rig()
    rig.join_the_red_hosts()
    assert rig.faults() == []
    rig.send(*(flow_mod(match(eth_dst=number)) for number in range(1500)))
    rig.route("red2", 1)
    assert rig.faults() == [("blackhole", "drop-entry", "switch 1")]

from pathlib import Path

import networkx as nx
import pytest

from tests.minimize.toy import failure, make_target
from tests.open_bugs import open_bug
from winnow import api
from winnow.minimize.clues.network import SwitchPicker
from winnow.trace.events import Input
from winnow.trace.scenarios.lines import Line, Selector
from winnow.trace.topologies.topology import Topology
from winnow.trace.topologies.topology_file import load_topology
from winnow.trace.violation import Witness

FAT_TREE = load_topology("fat-tree:400")


def graph_of(topology: Topology) -> "nx.Graph[int]":
    return nx.Graph((link.a, link.b) for link in topology.links)


def uplinks() -> list[tuple[int, int]]:
    graph, edge = graph_of(FAT_TREE), FAT_TREE.hosts[0].switch
    return [(above, edge) for above in graph[edge]]


@pytest.mark.parametrize(("a", "b"), uplinks())
def test_a_dead_link_lies_on_every_shortest_path_and_there_is_a_way_round(a: int, b: int) -> None:
    network = SwitchPicker(FAT_TREE, Witness("dead-link", f"link {min(a, b)}-{max(a, b)}", ""))
    small = FAT_TREE.restricted_to(frozenset(network.fewest([Line("link-down", a=a, b=b)])))
    assert len(small.switches) <= 8
    first = FAT_TREE.hosts[0]
    peer = next(host for host in small.hosts if host.tenant == first.tenant and host != first)
    graph = graph_of(small)
    assert all(path[1] == a for path in nx.all_shortest_paths(graph, b, peer.switch))
    graph.remove_edge(a, b)
    assert nx.has_path(graph, b, peer.switch)


def test_no_fault_among_the_inputs_cuts_the_small_network_in_two() -> None:
    sender, addressee = FAT_TREE.hosts[0], FAT_TREE.hosts[4]
    (above, edge), (rebooted, _), *_ = uplinks()
    lines = [Line("link-down", a=above, b=edge), Line("switch-down", switch=rebooted)]
    witness = Witness("no-entry", f"switch {edge}", "", (sender.name, addressee.name))
    graph = graph_of(
        FAT_TREE.restricted_to(frozenset(SwitchPicker(FAT_TREE, witness).fewest(lines)))
    )
    assert nx.is_connected(graph)
    graph.remove_edge(above, edge)
    graph.remove_node(rebooted)
    assert nx.has_path(graph, sender.switch, addressee.switch)


def test_the_route_over_a_dead_link_starts_where_the_inputs_have_put_a_host() -> None:
    spare = FAT_TREE.spare_ports[-1]
    above = min(graph_of(FAT_TREE)[spare.switch])
    move = Line("host-move", host=FAT_TREE.hosts[0].name, switch=spare.switch, port=spare.port)
    network = SwitchPicker(FAT_TREE, Witness("dead-link", f"link {above}-{spare.switch}", ""))
    kept = network.fewest([move, Line("link-down", a=above, b=spare.switch)])
    graph = graph_of(FAT_TREE.restricted_to(frozenset(kept)))
    peers = [each for each in FAT_TREE.hosts[1:] if each.tenant == FAT_TREE.hosts[0].tenant]
    homes = [each.switch for each in peers if each.switch in kept]
    paths = [path for home in homes for path in nx.all_shortest_paths(graph, spare.switch, home)]
    assert paths and all(path[1] == above for path in paths)


@pytest.mark.parametrize("reboots", [False, True])
@pytest.mark.parametrize(("a", "b"), [(9, 11), (10, 12), (13, 15)])
def test_a_dead_link_inside_a_pod_gets_a_longer_way_round(a: int, b: int, reboots: bool) -> None:
    """With an equal one, a controller whose routes are sticky never goes back to the link."""
    topology = load_topology("fat-tree:16")
    lines = [Line("switch-down", switch=a), Line("switch-up", switch=a)] * reboots
    network = SwitchPicker(topology, Witness("dead-link", f"link {a}-{b}", ""))
    small = topology.restricted_to(frozenset(network.fewest([*lines, Line("link-down", a=a, b=b)])))
    whole, broken = graph_of(small), graph_of(small)
    broken.remove_edge(a, b)
    assert any(
        nx.shortest_path_length(broken, one.switch, other.switch)
        > nx.shortest_path_length(whole, one.switch, other.switch)
        for one in small.hosts
        for other in small.hosts
        if one.tenant == other.tenant
    )


def test_a_small_network_keeps_the_host_whose_address_a_drop_looks_for() -> None:
    host, network = FAT_TREE.hosts[-1], SwitchPicker(FAT_TREE, Witness("loop", "switch 1", ""))
    assert host.switch not in network.fewest([Line("drop", selector=Selector(contains="update"))])
    for selector in (Selector(hex=host.mac.replace(":", "")), Selector(contains=f'/{host.name}"')):
        assert host.switch in network.fewest([Line("drop", selector=selector)])


@pytest.mark.parametrize("spines", [2, 3, 4])
def test_a_link_with_equal_ways_round_gets_more_routes_than_there_are_ways(spines: int) -> None:
    """A controller that picks one of them at random would otherwise often leave the link unused."""
    topology = load_topology("leaf-spine:400")
    host, graph = topology.hosts[0], graph_of(topology)
    dead, *others = sorted(graph[host.switch])[:spines]
    bare = sorted(set(graph[dead]) - {each.switch for each in topology.hosts})
    lines = [Line("link-down", a=spine, b=leaf) for spine, leaf in zip(others, bare, strict=False)]
    network = SwitchPicker(topology, Witness("dead-link", f"link {dead}-{host.switch}", ""))
    kept = network.fewest([*lines, Line("link-down", a=dead, b=host.switch)])
    homes = {each.switch for each in topology.hosts if each.tenant == host.tenant} & kept
    assert len(homes - {host.switch}) == 2 * spines - 2


@pytest.mark.xfail(strict=True, reason="nothing outside shows how many switches a controller needs")
def test_a_crashs_result_is_not_one_that_only_its_small_network_causes(tmp_path: Path) -> None:
    code = "def react(switch): assert len(names) > 10 and switch != 3"
    result = api.minimize(failure(tmp_path, make_target(tmp_path / "toy", code), 2, "mesh:16"))
    assert len(result.header.topology.switches) > 10


@open_bug("a cut may leave out the repairs between faults of the network")
def test_a_result_piles_up_no_faults_that_were_apart(tmp_path: Path) -> None:
    """The build forgets repairs. A correct one would complain only of two dead links at once."""
    code = "def react(switch): len(down) > 2 and print('CRITICAL cut in two', flush=True)"
    target = make_target(tmp_path, code) / "target.toml"
    target.write_text(target.read_text() + 'never = ["CRITICAL"]\n')
    steps = ((do, a) for a in (1, 5) for do in ("link-down", "link-up"))
    settle: dict[str, object] = {"do": "settle"}
    lines = [each for do, a in steps for each in ({"do": do, "a": a, "b": a + 1}, settle)]
    result = api.minimize(api.record(tmp_path, "ring:8", lines))
    kinds = [each.line.do for each in result.records if isinstance(each, Input)]
    assert "link-up" in kinds or kinds.count("link-down") < 2

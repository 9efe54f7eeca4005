from collections import Counter

import networkx
import pytest

from winnow.trace.errors import BadInputError
from winnow.trace.topologies.generators import GENERATORS, generate
from winnow.trace.topologies.topology import Topology
from winnow.trace.topologies.topology_file import check_topology


def graph_of(topology: Topology) -> "networkx.Graph[int]":
    graph: networkx.Graph[int] = networkx.Graph()
    graph.add_nodes_from(topology.switches)
    graph.add_edges_from((link.a, link.b) for link in topology.links)
    return graph


@pytest.mark.parametrize("name", GENERATORS)
def test_every_size_gives_exactly_that_many_switches_all_joined(name: str) -> None:
    for size in [*range(1, 70), 100, 399, 400] if name != "mesh" else range(1, 30):
        topology = generate(f"{name}:{size}")
        check_topology(topology)
        assert len(topology.switches) == size
        graph = graph_of(topology)
        assert networkx.is_connected(graph)
        if name == "tree":
            assert networkx.is_tree(graph)
        elif size >= 4:
            assert networkx.is_biconnected(graph)


@pytest.mark.parametrize(("size", "ports"), [(20, 4), (80, 8)])
def test_the_textbook_sizes_give_the_textbook_fat_tree(size: int, ports: int) -> None:
    degrees = Counter(degree for _, degree in graph_of(generate(f"fat-tree:{size}")).degree)
    assert degrees == {ports: 3 * ports**2 // 4, ports // 2: ports**2 // 2}


@pytest.mark.parametrize("name", ["fat-tree", "leaf-spine"])
def test_a_full_size_network_has_hosts_in_several_tenants_and_a_realistic_link_count(
    name: str,
) -> None:
    topology = generate(f"{name}:400")
    assert len({host.switch for host in topology.hosts}) == len(topology.spare_ports) == 32
    assert set(Counter(host.tenant for host in topology.hosts).values()) == {8}
    assert 1200 < len(topology.links) < 2000


def test_any_count_of_hosts_has_distinct_addresses() -> None:
    topology = generate("ring:5,hosts=700")
    check_topology(topology)
    assert len({host.ip for host in topology.hosts}) == 700


@pytest.mark.parametrize(
    ("spec", "remedy"),
    [
        ("fattree:4", 'did you mean "fat-tree"'),
        ("ring", "as in ring:16"),
        ("ring:-1", "as in ring:16"),
        ("ring:0", "between 1 and"),
        ("mesh:5000", "between 1 and 400"),
        ("ring:4,hosts=99999", "at most"),
    ],
)
def test_a_wrong_generator_gets_a_remedy(spec: str, remedy: str) -> None:
    with pytest.raises(BadInputError, match=remedy):
        generate(spec)

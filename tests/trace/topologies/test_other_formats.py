"""Topologies as people have them: in other tools' formats, and with what real networks have."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from tests.testbed.faults.routers import AS_A_VERDICT, SETTLE, router, run, verdict_of
from winnow.fuzz.campaign import fuzz
from winnow.trace.errors import BadInputError
from winnow.trace.flaws import FlawError
from winnow.trace.scenarios.lines import Line
from winnow.trace.scenarios.scenario import parse_line
from winnow.trace.topologies.topology import EdgePort, Link, Topology
from winnow.trace.topologies.topology_file import format_topology, load_topology

TWO_LINKS = Topology((1, 2), (Link(1, 1, 2, 1), Link(1, 2, 2, 2)))
GRAPHML = """<?xml version="1.0" encoding="utf-8"?>
<graphml xmlns="http://graphml.graphdrawing.org/xmlns">
<key attr.name="key" attr.type="int" for="edge" id="d1"/><graph edgedefault="undirected">
<node id="0"/><node id="1"/>
<edge source="0" target="1"><data key="d1">0</data></edge>
<edge source="0" target="1"><data key="d1">1</data></edge>
</graph></graphml>"""
GML = """Creator "by hand"
graph [
  node [ id 0 label "Zürich" ] node [ id 1 label "Zürich" ]
  edge [ source 0 target 1 ] edge [ source 0 target 1 ] edge [ source 1 target 1 ]
]"""
LAB = """name: lab
topology:
  defaults: {kind: linux}
  nodes:
    east:
    west: {image: frr}
  links:
    - endpoints: ["east:eth1", "west:e1-1"]
    - endpoints: ["east:eth9", "host:tap"]
    - type: veth
      endpoints: [{node: east, interface: eth2}, {node: west, interface: e2-1}]
"""
DRAWINGS = {
    "zoo.graphml": GRAPHML,
    "zoo.GML": GML,
    "declared.gml": GML.replace("graph [", "graph [ multigraph 1"),
    "lab.clab.yml": LAB,
    "ports.dot": 'graph lab {\n// uplinks\n"east":"swp1" -- "west":swp1\neast:swp2 -- west\n}\n',
    "nested.gv": "graph { node [shape=box]; subgraph cluster_a { a -- b } a -- { b } }",
    "arrows.dot": "digraph { a -> b -> a; a -> b }",
}
BONDED = "graph { s1 -- s2; s1 -- s2; s2 -- s3 -- s1; h1 -- s1; h1 -- s3; h2 -- s2 }"


def written(folder: Path, name: str, text: str) -> str:
    (folder / name).write_bytes(text.encode())
    return str(folder / name)


@pytest.mark.parametrize("name", DRAWINGS)
def test_each_format_gives_the_same_network_however_it_is_saved(tmp_path: Path, name: str) -> None:
    for text in (DRAWINGS[name], "\ufeff" + DRAWINGS[name].replace("\n", "\r\n")):
        topology = load_topology(written(tmp_path, name, text))
        assert replace(topology, lab=UNSET) == TWO_LINKS
        names = topology.lab and [each.name for each in topology.lab.routers]
        assert names == (["east", "west"] if name.endswith("yml") else UNSET)


@pytest.mark.parametrize("name", [name for name in DRAWINGS if not name.endswith("yml")])
def test_a_drawing_that_is_cut_short_is_refused(tmp_path: Path, name: str) -> None:
    for length in range(0, len(DRAWINGS[name].strip()), 7):
        with pytest.raises(BadInputError, match=name):
            load_topology(written(tmp_path, name, DRAWINGS[name][:length]))


def test_a_drawing_keeps_its_numbers_and_its_hosts(tmp_path: Path) -> None:
    text = 'graph { db [role=host, tenant=red]; x [dpid="0x1a"]; s7:eth4 -- x; db -- s7 }'
    topology = load_topology(written(tmp_path, "net.dot", text))
    assert (topology.switches, topology.links) == ((26, 7), (Link(7, 4, 26, 1),))
    assert [(it.name, it.switch, it.port, it.tenant) for it in topology.hosts] == [
        ("db", 7, 1, "red")
    ]


def test_a_dot_node_has_the_defaults_of_where_it_is_first_named(tmp_path: Path) -> None:
    text = """graph { node [role=host]; ann; { node [tenant=red]; bob } cy
        node [role=switch]; {ann bob cy} -- s1 -- s2 }"""
    topology = load_topology(written(tmp_path, "net.dot", text))
    tenants = {host.name: host.tenant for host in topology.hosts}
    assert (topology.switches, tenants) == (
        (1, 2),
        {"ann": "default", "bob": "red", "cy": "default"},
    )


def test_a_graphml_node_has_the_defaults_of_its_keys(tmp_path: Path) -> None:
    text = """<graphml xmlns="http://graphml.graphdrawing.org/xmlns">
        <key id="t" for="node" attr.name="tenant" attr.type="string"><default>red</default></key>
        <graph edgedefault="undirected"><node id="s1"/><node id="h1"/>
        <edge source="s1" target="h1"/></graph></graphml>"""
    assert load_topology(written(tmp_path, "net.graphml", text)).hosts[0].tenant == "red"


def test_a_strict_dot_graph_has_no_parallel_links(tmp_path: Path) -> None:
    text = "strict graph { s1 -- s2; s2 -- s1 }"
    assert len(load_topology(written(tmp_path, "net.dot", text)).links) == 1


def test_a_labs_linux_node_with_one_cable_is_a_host(tmp_path: Path) -> None:
    text = (
        LAB.replace("    east:\n", "    east:\n    pc:\n")
        + '    - endpoints: ["pc:eth1", "west:e7"]'
    )
    (host,) = load_topology(written(tmp_path, "lab.yaml", text)).hosts
    assert (host.name, host.switch, host.port) == ("pc", 2, 7)


def test_only_a_file_with_no_hosts_gets_them_from_its_options(tmp_path: Path) -> None:
    topology = load_topology(written(tmp_path, "a,b.gml", GML) + ",hosts=2")
    assert [(host.switch, host.port) for host in topology.hosts] == [(1, 3), (2, 3)]
    with pytest.raises(BadInputError, match="has hosts"):
        load_topology(written(tmp_path, "net.dot", BONDED) + ",hosts=2")


def test_mininets_tree_has_mininets_numbers() -> None:
    tree = load_topology("tree,depth=2,fanout=2")
    assert tree == load_topology("tree,2,2") == load_topology("tree,depth=2")
    assert tree.links == (Link(1, 1, 2, 3), Link(1, 2, 3, 3))
    assert [(it.switch, it.port) for it in tree.hosts] == [(2, 1), (2, 2), (3, 1), (3, 2)]
    assert load_topology("linear,3").links == (Link(2, 2, 1, 2), Link(3, 2, 2, 3))


@pytest.mark.parametrize(
    ("spec", "complaint"),
    [
        ("torus,3,3", '"torus" is not supported'),
        ("tree,deep=2", "tree,depth=2,fanout=2"),
        ("tree,depth=0", "above 0"),
        ("tree,30,30", "at most"),
        ("tree,999999,1", "too deep"),
    ],
)
def test_a_mistake_in_mininets_words_is_named(spec: str, complaint: str) -> None:
    with pytest.raises(BadInputError, match=complaint):
        load_topology(spec)


HOST = {"name": "a", "mac": "02:00:00:00:00:01", "ip": "2001:db8::1", "switch": 1, "port": 1}


@pytest.mark.parametrize(
    ("name", "text", "complaint"),
    [
        ("net.py", "from mininet.topo import Topo", "scripts, such as Mininet's, are not read"),
        ("net.csv", "a,b", ".csv files are not read"),
        ("net.yaml", "services: {}", "no containerlab topology"),
        ("net.yml", "nodes: [east, west]\nlinks: [east-west]", "netlab create"),
        ("net.yml", "topology: {nodes: {east: {kind: linux.}}}", "the kind of east"),
        ("net.yaml", LAB.replace('"east:eth1', '"eats:eth1'), '"eats", which is no node'),
        ("net.dot", "graph { h1 -- h2 }", "joins the hosts h1 and h2"),
        ("net.dot", 'graph { h1 [mac="x"]; h1 -- s1 }', "is no MAC address"),
        (
            "net.json",
            json.dumps({"switches": [1], "hosts": [HOST]}),
            "IPv6 hosts are not supported",
        ),
    ],
)
def test_what_is_not_supported_is_named(
    tmp_path: Path, name: str, text: str, complaint: str
) -> None:
    with pytest.raises(BadInputError, match=complaint):
        load_topology(written(tmp_path, name, text))


def test_switches_may_be_written_in_hexadecimal_or_with_a_decimal_point(tmp_path: Path) -> None:
    switches = [1.0, "0x1a", "of:000000000000001b", "0000000000000020", "ff:00:00:00:00:00:00:01"]
    topology = load_topology(written(tmp_path, "net.json", json.dumps({"switches": switches})))
    assert topology.switches == (1, 26, 27, 32, 0xFF00000000000001)
    assert parse_line('{"do": "link-down", "a": 1.0, "b": "0x1a"}') == Line("link-down", a=1, b=26)


@pytest.mark.parametrize("text", ["[", '[{"do": "settle"}]', '[{"do": "settle"},'])
def test_a_scenario_that_is_a_json_array_is_called_one(text: str) -> None:
    with pytest.raises(FlawError, match="this is a JSON array"):
        parse_line(text)


def test_a_host_on_two_ports_has_a_row_for_each_and_outlives_either_switch(tmp_path: Path) -> None:
    topology = load_topology(written(tmp_path, "net.dot", BONDED))
    assert topology.hosts[0].other_ports == (EdgePort(3, 3),)
    text = format_topology(topology)
    assert [row["name"] for row in json.loads(text)["hosts"]] == ["h1", "h1", "h2"]
    assert load_topology(written(tmp_path, "net.json", text)) == topology
    assert topology.restricted_to(frozenset({2, 3})).hosts[0] == topology.hosts[0].rows[1]


@pytest.mark.parametrize(
    "fault",
    [{"do": "link-down", "a": 2, "b": 1, "a_port": 1}, {"do": "port-down", "switch": 1, "port": 4}],
)
def test_a_controller_must_use_the_link_or_port_that_is_left(tmp_path: Path, fault: object) -> None:
    network = written(tmp_path, "net.dot", BONDED)
    assert verdict_of(run(tmp_path, router(), fault, topology=network)) == "clean"
    assert (
        verdict_of(run(tmp_path, router("ignores-ports"), fault, topology=network)) == "blackhole"
    )


def test_fuzzing_parallel_links_and_bonds_blames_no_correct_controller(tmp_path: Path) -> None:
    topology = load_topology(written(tmp_path, "net.dot", BONDED))
    summary = fuzz(router(), topology, 1, 2000, None, AS_A_VERDICT)
    assert (summary.violation, summary.unjudged) == (None, "")


def test_an_accent_is_escaped_under_an_ascii_locale(tmp_path: Path) -> None:
    run(tmp_path, replace(router(), name="Zürich"), SETTLE)
    env = {**os.environ, "LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    command = [sys.executable, "-m", "winnow", "show", str(tmp_path / "run.trace")]
    assert rb"Z\xfcrich" in subprocess.check_output(command, env=env)
    assert "Zürich" in json.loads(subprocess.check_output([*command, "--json"], env=env)).values()


HOST_AT_PORT_5_OF_SWITCH_16 = {
    "inherited.yml": """topology:
  groups: {servers: {kind: Linux, labels: {role: server}}}
  kinds: {bridge: {labels: {dpid: 0000000000000010}}}
  nodes: {leaf: {kind: bridge}, pc: {group: servers}}
  links: [{endpoints: ["leaf:eth5", "pc:eth1"]}]""",
    "attributes.dot": "strict graph { s16 -- h1 [tailport=5]; h1 -- s16 }",
    "ports.graphml": """<graphml xmlns="http://graphml.graphdrawing.org/xmlns"><graph>
<node id="h1"/><node id="s16"/><edge source="s16" sourceport="5" target="h1"/></graph></graphml>""",
    "labels.gml": """graph [ node [ id 0 label "s16" ] node [ id 1 label "s2" ]
node [ id 2 label "h1" ] %s edge [ source 0 target 2 ] ]"""
    % (4 * "edge [ source 0 target 1 ] "),
}


@pytest.mark.parametrize("name", HOST_AT_PORT_5_OF_SWITCH_16)
def test_a_drawing_keeps_its_hosts_numbers_and_ports_however_it_gives_them(
    tmp_path: Path, name: str
) -> None:
    (host,) = load_topology(written(tmp_path, name, HOST_AT_PORT_5_OF_SWITCH_16[name])).hosts
    assert (host.switch, host.port) == (16, 5)


def test_a_labs_node_with_one_cable_is_a_switch_if_it_has_a_dpid(tmp_path: Path) -> None:
    lab = HOST_AT_PORT_5_OF_SWITCH_16["inherited.yml"].replace("role: server", "dpid: 12")
    assert load_topology(written(tmp_path, "lab.yml", lab)).switches == (16, 12)


def test_each_node_of_a_lab_whose_role_is_guessed_is_named(
    tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    (path := tmp_path / "lab.yml").write_text("""
topology:
  defaults: {kind: linux}
  nodes: {core: {labels: {role: switch}}, edge: {kind: srl}, stub: , bonded: , typo: {kind: linx}}
  links:
    - endpoints: ["core:eth1", "edge:eth1"]
    - endpoints: ["core:eth2", "stub:eth1"]
    - endpoints: ["core:eth3", "bonded:eth1"]
    - endpoints: ["edge:eth2", "bonded:eth2"]
    - endpoints: ["edge:eth3", "typo:eth1"]
""")
    load_topology(str(path))
    hosts, switches = caplog.messages
    assert "to stub, so each is taken for a host" in hosts
    assert "to bonded and typo, so each is taken for a switch" in switches

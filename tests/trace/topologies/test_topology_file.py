import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from winnow.trace.errors import BadInputError
from winnow.trace.targets.reach import ReachRule
from winnow.trace.topologies.topology import EdgePort, Link
from winnow.trace.topologies.topology_file import format_topology, load_topology

TEXT = """\
{"switches": [1, 2, 3],
 "links": [{"a": 1, "a_port": 1, "b": 2, "b_port": 1},
           {"a": 2, "a_port": 3, "b": 3, "b_port": 1}],
 "hosts": [
  {"name": "h1", "mac": "02:00:00:00:00:01", "ip": "10.0.0.1", "switch": 1, "port": 2},
  {"name": "h2", "mac": "02:00:00:00:00:02", "ip": "10.0.0.2", "switch": 3, "port": 2,
   "tenant": "red"}],
 "spare_ports": [{"switch": 2, "port": 2}]}
"""


def test_a_topology_file_is_read(tmp_path: Path) -> None:
    (tmp_path / "net.json").write_text(TEXT)
    topology = load_topology(str(tmp_path / "net.json"))
    assert topology.links[1] == Link(2, 3, 3, 1)
    assert [host.tenant for host in topology.hosts] == ["default", "red"]
    assert topology.spare_ports == (EdgePort(2, 2),)


@pytest.mark.parametrize("spec", ["fat-tree:20", "ring:1,hosts=0"])
def test_a_printed_topology_reads_back_the_same(tmp_path: Path, spec: str) -> None:
    (tmp_path / "net.json").write_text(format_topology(load_topology(spec)))
    assert load_topology(str(tmp_path / "net.json")) == load_topology(spec)


@pytest.mark.parametrize(
    ("right", "wrong", "line", "complaint"),
    [
        ("[1, 2, 3]", "[1, 2, 3, 2]", 1, "switch 2 is listed twice"),
        ("[1, 2, 3]", "[1, 2, 3, -4]", 1, "no datapath id"),
        ('"b": 3,', '"b": 4,', 3, 'no switch 4 (add it to "switches")'),
        ('"b": 3,', '"b": 1,', 3, "port 1 of switch 1 is taken"),
        ('"b": 3,', '"b": 2,', 3, "to itself"),
        ('"b": 3,', '"b": "3",', 3, '"links[1].b" must be a whole number, not text'),
        ('"b": 3,', "", 3, 'the key "b" is missing'),
        ('"b": 3,', '"b": 3', 3, "this is not JSON"),
        ('"a_port": 3', '"a_port": 1', 3, "taken by the link to switch 1 (use another, such as 2)"),
        ('"a_port": 3', '"a_port": 0', 3, "no port number"),
        ('"tenant"', '"tennant"', 7, 'did you mean "tenant"'),
        ('"h2"', '"h1"', 6, 'two hosts have the name "h1"'),
        (":00:02", ":00:01", 6, "two hosts have the mac"),
        (":00:02", ":02", 6, "no MAC address"),
        ("10.0.0.2", "10.0.2", 6, "no IPv4 address"),
        ('2, "port": 2', '2, "port": 3', 8, "taken by the link to switch 3"),
        (TEXT, "[]", 1, "must be a table"),
        (TEXT, "[" * 100_000, 1, "too deep"),
        (TEXT, '{"switches": []}', 1, "no switches"),
    ],
    ids=lambda value: str(value)[:20],
)
def test_a_mistake_gets_its_line_and_a_remedy(
    tmp_path: Path, right: str, wrong: str, line: int, complaint: str
) -> None:
    path = tmp_path / "net.json"
    path.write_text(TEXT.replace(right, wrong))
    with pytest.raises(BadInputError) as caught:
        load_topology(str(path))
    assert str(caught.value).startswith(f"{path}:{line}: ")
    assert complaint in str(caught.value)


def test_a_missing_file_is_not_taken_for_a_generator() -> None:
    with pytest.raises(BadInputError, match=r"net\.json: cannot read this topology file"):
        load_topology("net.json")


def test_tags_subnets_and_rules_are_written_only_where_there_are_any(tmp_path: Path) -> None:
    plain = json.loads(format_topology(load_topology("ring:4")))
    assert list(plain) == ["switches", "links", "hosts", "spare_ports"]
    assert list(plain["hosts"][0]) == ["name", "mac", "ip", "switch", "port", "tenant"]
    rule = ReachRule(sender="h4", to="red", traffic="icmp", expect="reach")
    rich = replace(load_topology("ring:4,tagged,routed"), reach=(rule,))
    (tmp_path / "rich.json").write_text(format_topology(rich))
    assert load_topology(str(tmp_path / "rich.json")) == rich
    assert not rich.restricted_to(frozenset((1, 2, 3))).reach


@pytest.mark.parametrize(
    ("addition", "complaint"),
    [
        ({"reach": [{"from": "h9", "expect": "block"}]}, '"h9" is no host or tenant'),
        ({"reach": [{"traffic": "tcp", "expect": "block"}]}, '"tcp" is no kind of traffic'),
        (
            {"subnets": [{"prefix": "10.0.0.1/24", "gateway_mac": "0e:00:00:00:00:01"}]},
            "is no IPv4 prefix",
        ),
        ({"subnets": [{"prefix": "10.0.0.0/24", "gateway_mac": ""}]}, "is no MAC address"),
    ],
)
def test_a_faulty_rule_or_subnet_is_refused(
    tmp_path: Path, addition: dict[str, object], complaint: str
) -> None:
    path = tmp_path / "topology.json"
    path.write_text(json.dumps(json.loads(format_topology(load_topology("ring:4"))) | addition))
    with pytest.raises(BadInputError, match=complaint):
        load_topology(str(path))


@pytest.mark.parametrize("other", ["office ", "Office", "\u00a0office", "office\u200b", "off ice"])
def test_a_tenant_that_only_looks_like_another_is_refused(tmp_path: Path, other: str) -> None:
    hosts = [
        {"name": f"h{port}", "mac": f"02:00:00:00:00:0{port}", "ip": f"10.0.0.{port}"}
        | {"switch": 1, "port": port, "tenant": tenant}
        for port, tenant in ((1, "office"), (2, other))
    ]
    (tmp_path / "network.json").write_text(json.dumps({"switches": [1], "hosts": hosts}))
    with pytest.raises(BadInputError, match=r'network\.json:1: the tenants "office" and '):
        load_topology(str(tmp_path / "network.json"))

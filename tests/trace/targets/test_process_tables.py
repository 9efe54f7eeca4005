from pathlib import Path

import pytest

from winnow.trace.errors import BadInputError
from winnow.trace.scenarios.scenario import load_scenario
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology import Topology

TEXT = """\
replicas = 2
[machines]
chassis = 2
[lists]
cluster = "r{replica}={raft_address}"
[[process]]
name = "store"
command = ["store", "{raft_port}", "{peer_port}", "{cluster}"]
ports = { raft = { framing = "length", width = 2 } }
ready = { port = "raft" }
[[process]]
name = "main"
needs = ["store"]
command = ["main", "{openflow_port}", "{raft_address}"]
[[process]]
name = "agent"
on = "chassis"
command = ["agent", "{raft_addresses}"]
"""


def load(folder: Path, text: str) -> Target:
    (folder / "target.toml").write_text(text)
    return load_target(folder)


def test_a_port_belongs_to_the_process_that_is_given_it(tmp_path: Path) -> None:
    layout = Layout(load(tmp_path, TEXT))
    assert (layout.controller, layout.owners["peer"].name) == ("main", "store")
    assert [each.name for each in layout.processes_on(3)] == ["agent"]


@pytest.mark.parametrize(
    ("right", "wrong", "complaint"),
    [
        ("chassis = 2", "chassis = 2\ngateway = 1", ':4: no process runs on "gateway"'),
        ("={raft_address}", "={state_dir}", ":5: a list cannot use {state_dir}"),
        ('"length"', '"lenght"', ':9: port "raft": .*did you mean "length"'),
        ('"length"', '"lines"', ":9: only `framing"),
        ('port = "raft"', 'port = "rafts"', ':10: it has no port "rafts"'),
        ('name = "main"', 'name = "store"', ':12: the name "store" is taken'),
        ('["store"]', '["main"]', ':13: "main" would wait for itself'),
        ('["store"]', '["agents"]', ':13: there is no process "agents"'),
        ('"{raft_address}"]', '"{raft_adress}"]', ":14: unknown placeholder"),
        (
            '[[process]]\nname = "agent"',
            '[process.env]\nA = "{b}"\n[[process]]\nname = "agent"',
            ":16: unknown",
        ),
        ('on = "chassis"', 'on = "host"', ':17: there is no "host" under'),
        ("{raft_addresses}", "{raft_address}", ':18: its machine has no port "raft"'),
    ],
)
def test_a_mistake_is_reported_at_its_line(
    tmp_path: Path, right: str, wrong: str, complaint: str
) -> None:
    with pytest.raises(BadInputError, match=complaint):
        load(tmp_path, TEXT.replace(right, wrong))


@pytest.mark.parametrize(
    ("line", "complaint"),
    [
        ('{"do": "controller-crash", "replica": 2, "process": "store"}', 'no process "store"'),
        ('{"do": "partition", "replica": 0, "channel": "rafts"}', 'no port "rafts"'),
        ('{"do": "partition", "replica": 0, "peer": 4}', "no replica 4"),
        ('{"do": "channel-reset", "replica": 2, "switch": 1}', "no switch connects"),
    ],
)
def test_a_scenario_names_only_what_the_target_has(
    tmp_path: Path, line: str, complaint: str
) -> None:
    (tmp_path / "inputs").write_text(line)
    with pytest.raises(BadInputError, match=complaint):
        load_scenario(tmp_path / "inputs", Topology((1,)), 2, target=load(tmp_path, TEXT))

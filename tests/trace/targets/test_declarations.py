from pathlib import Path

import pytest

from winnow.trace.errors import BadInputError
from winnow.trace.scenarios.scenario import load_scenario
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

START = """command = ["controller"]
[[state]]
name = "root"
pattern = 'root is (?P<root>.*)'
"""
DENY = """[[input]]
name = "deny"
arguments = { service = [22, 23] }
command = ["{here}/acl.sh", "{host}", "{service}", "{{service}}"]
undo = ["true"]
"""


def target_with(folder: Path, tables: str) -> Target:
    (folder / "acl.sh").touch()
    (folder / "target.toml").write_text(START + tables)
    return load_target(folder)


def test_a_line_fills_in_the_command_and_its_script_travels(tmp_path: Path) -> None:
    target = target_with(tmp_path, DENY)
    scenario = tmp_path / "inputs.jsonl"
    scenario.write_text('{"do": "apply", "name": "deny", "host": "h2", "with": {"service": 80}}')
    (line,) = load_scenario(scenario, load_topology("ring:4"), 1, target=target)
    assert target.inputs[0].command_for(line) == ("{here}/acl.sh", "h2", "80", "{{service}}")
    assert [file.path for file in target.files] == ["acl.sh"]


@pytest.mark.parametrize(
    ("tables", "complaint"),
    [
        (DENY.replace('"{service}"', '"{servise}"'), r":8: unknown placeholder \{servise\}"),
        (DENY.replace("22, 23", ""), '"service" has no values'),
        (DENY + DENY, '"deny" is taken'),
        (DENY + 'on = "chassis"', 'nothing runs on "chassis"'),
        (DENY + 'reach = [{ traffic = "{service}", expect = "block" }]', "no kind of traffic"),
        ('[[invariant]]\nname = "loop"\nstate = "root"', '"loop" is taken'),
        ('[[invariant]]\nname = "idle"', "either a `command` or a `state`"),
        ('[[invariant]]\nname = "one"\nstate = "rot"', 'there is no state "rot"'),
        ('[[invariant]]\nname = "one"\nstate = "root"\nper = ["vlan"]', 'no group "vlan"'),
        ('[[invariant]]\nname = "one"\nstate = "root"\nper = ["root"]', "left to agree on"),
    ],
)
def test_a_faulty_declaration_is_refused(tmp_path: Path, tables: str, complaint: str) -> None:
    with pytest.raises(BadInputError, match=complaint):
        target_with(tmp_path, tables)


@pytest.mark.parametrize(
    ("line", "complaint"),
    [
        ('{"do": "apply", "name": "dney"}', r'no \[\[input\]\] "dney"'),
        ('{"do": "invoke", "name": "deny"}', 'use "do": "apply"'),
        ('{"do": "undo", "name": "deny", "host": "h1"}', 'takes "host" and "service" under "with"'),
    ],
)
def test_a_line_must_fit_its_declaration(tmp_path: Path, line: str, complaint: str) -> None:
    target = target_with(tmp_path, DENY)
    (tmp_path / "inputs.jsonl").write_text(line)
    with pytest.raises(BadInputError, match=complaint):
        load_scenario(tmp_path / "inputs.jsonl", load_topology("ring:4"), 1, target=target)

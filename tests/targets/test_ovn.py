"""OVN from Debian's packages: its invariants hold and can fail, and a real crash shrinks."""

import re
import shutil
from pathlib import Path

import pytest

from tests.cli.test_commands import as_json, winnow
from winnow.testbed.processes.clock import find_libfaketime

OVN = Path(__file__).parents[2] / "targets" / "ovn"
EVERY_INPUT = (OVN / "scenarios" / "every-input.jsonl").read_text().splitlines()
THREE_VMS = EVERY_INPUT[:4]

pytestmark = pytest.mark.skipif(
    not (find_libfaketime() and shutil.which("ovn-northd") and shutil.which("ovn-controller")),
    reason="faketime, ovn-central and ovn-host are not all installed",
)


def violation_of(folder: Path, lines: list[str], *options: str, target: Path = OVN) -> str:
    (folder / "inputs").write_text("\n".join(lines))
    words = ("record", target, "-t", "none", "-s", folder / "inputs", "-o", folder / "run.trace")
    violation = as_json(*words, *options, status=1)["violation"]
    return f"{violation['invariant']}: {violation['witnesses'][0]['text']}"


def test_the_invariants_hold_through_every_input_and_two_reboots() -> None:
    winnow("record", OVN, "-t", "none", "-s", OVN / "scenarios" / "every-input.jsonl")


def test_a_flow_that_ovn_did_not_write_breaks_reach(tmp_path: Path) -> None:
    target = shutil.copytree(OVN, tmp_path / "ovn") / "target.toml"
    target.write_text(target.read_text().replace("grace = 15.0", "grace = 3.0"))
    tamper = '["ovs-ofctl", "-OOpenFlow15", "add-flow", "br-int", "priority=999,udp,actions=drop"]'
    lines = [*THREE_VMS, f'{{"do": "run", "replica": 4, "command": {tamper}}}']
    said = violation_of(tmp_path, lines, target=target)
    assert said.startswith("reach") and said.endswith("is allowed, and is lost")


def test_a_new_tunnel_key_leaves_flows_that_a_recompute_removes(tmp_path: Path) -> None:
    new_key = '{"do": "invoke", "name": "network-key", "with": {"net": 1, "key": 1}}'
    assert "a recompute removes flows" in violation_of(tmp_path, [*THREE_VMS, new_key])


def test_the_crash_on_a_freed_datapath_is_dug_out_of_other_inputs(tmp_path: Path) -> None:
    cause = (OVN / "scenarios" / "freed-datapath.jsonl").read_text().splitlines()
    # Not a router: to take a switch off one makes the chassis recompute, which mends the damage.
    noise = [line for line in EVERY_INPUT[1:15] if not re.search("route|gateway|container", line)]
    said = violation_of(tmp_path, [*noise, *cause], "--env", "UNCHECKED=recompute")
    assert said.startswith("crash: process ovn-controller") and "signal 11" in said
    out = tmp_path / "minimal.trace"
    winnow("minimize", tmp_path / "run.trace", "-o", out)
    assert as_json("verify", out)["inputs"] <= 6

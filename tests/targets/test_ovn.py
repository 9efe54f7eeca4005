"""OVN from Debian's packages: its invariants hold and can fail, and a real crash shrinks."""

import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.cli.test_commands import as_json
from tests.runner.costs import batch_of, read_table

OVN = Path(__file__).parents[2] / "targets" / "ovn"
DATABASE = OVN / "database.toml"
EVERY_INPUT = (OVN / "scenarios" / "every-input.jsonl").read_text().splitlines()
THREE_VMS = EVERY_INPUT[:4]
# A run's last settle sits out all of `grace` before it tries the invariants' commands.
NOT_THE_END = ['{"do": "settle"}', EVERY_INPUT[0]]
DROP_NORTHBOUND = "ovs-appctl -t {state_dir}/nb.ctl ovsdb-server/remove-db OVN_Northbound"

pytestmark = pytest.mark.skipif(
    not (shutil.which("ovn-northd") and shutil.which("ovn-controller")),
    reason="ovn-central and ovn-host are not both installed",
)


def violation_of(folder: Path, lines: list[str], *options: str, target: Path = OVN) -> str:
    (folder / "inputs").write_text("\n".join([*lines, *NOT_THE_END]))
    words = ("record", target, "-t", "none", "-s", folder / "inputs", "-o", folder / "run.trace")
    violation = as_json(*words, *options, status=1)["violation"]
    return f"{violation['invariant']}: {violation['witnesses'][0]['text']}"


def test_the_invariants_hold_through_every_input_and_two_reboots() -> None:
    outcome = as_json("record", OVN, "-t", "none", "-s", OVN / "scenarios" / "every-input.jsonl")
    assert outcome["violation"] is None


def test_members_may_be_replaced_amid_faults_without_an_alarm(tmp_path: Path) -> None:
    def for_both_members(script: str) -> list[str]:
        commands = {
            replica: f"id=$(ovsdb-tool db-sid $(cat central{replica}/{db}.file)); db={db}; {script}"
            for replica, db in ((1, "nb"), (2, "sb"))
        }
        return [
            json.dumps({"do": "run", "replica": replica, "command": ["sh", "-c", command]})
            for replica, command in commands.items()
        ]

    lines = [
        *for_both_members("echo $id > $db.first-id"),
        *(OVN / "scenarios" / "every-operation.jsonl").read_text().splitlines(),
        '{"do": "settle"}',
        *for_both_members('test "$id" != "$(cat $db.first-id)"'),
    ]
    (tmp_path / "inputs").write_text("\n".join(lines))
    outcome = as_json("record", OVN, "-t", "none", "-s", tmp_path / "inputs")
    assert outcome["violation"] is None
    assert [each for each in outcome["warnings"] if "exited" in each] == []


def test_a_member_that_is_replaced_without_being_removed_is_noticed(tmp_path: Path) -> None:
    target = shutil.copytree(OVN, tmp_path / "ovn") / "target.toml"
    target.write_text(re.sub(r"grace = \S+", "grace = 6.0", target.read_text()))
    renewal = ["sh", "-c", f"{DROP_NORTHBOUND} && sh database.sh renew nb 2"]
    lines = [json.dumps({"do": "run", "replica": 2, "command": renewal})]
    said = violation_of(tmp_path, lines, "--env", "UNCHECKED=leaders,northd", target=target)
    assert "OVN_Northbound still counts a member that has left" in said


@pytest.mark.parametrize(
    ("invariant", "machines", "command"),
    [
        ("leaders", (0, 1, 2), DROP_NORTHBOUND),
        ("northd", (0, 1, 2), "ovn-appctl -t {state_dir}/northd.ctl pause"),
        ("members", (2,), DROP_NORTHBOUND),
        ("sync", (4,), "ovn-appctl -t ovn-controller debug/pause"),
        ("reach", (4,), "ovs-ofctl -OOpenFlow15 add-flow br-int priority=999,udp,actions=drop"),
    ],
    ids=lambda value: value if str(value).isalpha() else "",
)
def test_each_invariant_notices_damage_that_is_done_behind_its_back(
    tmp_path: Path, invariant: str, machines: tuple[int, ...], command: str
) -> None:
    target = shutil.copytree(OVN, tmp_path / "ovn") / "target.toml"
    target.write_text(target.read_text().replace("grace = 60.0", "grace = 6.0"))
    damage = [{"do": "run", "replica": each, "command": command.split()} for each in machines]
    others = {"leaders", "northd", "members", "sync", "reach", "recompute"} - {invariant}
    lines = [*THREE_VMS, *map(json.dumps, damage)]
    said = violation_of(tmp_path, lines, "--env", f"UNCHECKED={','.join(others)}", target=target)
    assert said.startswith(f"{invariant}: ")


def test_a_new_tunnel_key_leaves_flows_that_a_recompute_removes(tmp_path: Path) -> None:
    new_key = '{"do": "invoke", "name": "network-key", "with": {"net": 1, "key": 1}}'
    assert "a recompute removes flows" in violation_of(tmp_path, [*THREE_VMS, new_key])


_SEARCH = "tests/targets/test_ovn.py::test_the_crash_on_a_freed_datapath_is_dug_out_of_other_inputs"
_ITS_CORES = min(len(os.sched_getaffinity(0)), batch_of(_SEARCH, read_table()).cost.cores)


@pytest.mark.timeout(600 if _ITS_CORES >= 4 else 1800)
def test_the_crash_on_a_freed_datapath_is_dug_out_of_other_inputs(tmp_path: Path) -> None:
    """The search is held to a number of replays, since each takes about 8 s of CPU time."""
    cause = (OVN / "scenarios" / "freed-datapath.jsonl").read_text().splitlines()
    noise = [line for line in EVERY_INPUT if re.search("security|compact|deny|disable", line)]
    unchecked = ("--env", "UNCHECKED=recompute,reach")
    said = violation_of(tmp_path, [*noise, *cause], *unchecked)
    assert said.startswith("crash: process ovn-controller") and "signal 11" in said
    out = tmp_path / "minimal.trace"
    assert as_json("minimize", tmp_path / "run.trace", "-o", out, "--jobs", "2")["replays"] <= 250
    assert as_json("verify", out)["inputs"] <= 6


def test_the_database_alone_keeps_its_writes_through_a_change_of_members_and_a_crash(
    tmp_path: Path,
) -> None:
    lines = [
        {"do": "invoke", "name": "write", "replica": 1},
        {"do": "apply", "name": "kick", "replica": 1},
        {"do": "settle"},
        # One of two members is down now, so no leader is owed.
        {"do": "controller-crash", "replica": 2},
        {"do": "settle"},
        {"do": "controller-start", "replica": 2},
        {"do": "undo", "name": "kick", "replica": 1},
        {"do": "settle"},
        {"do": "run", "replica": 0, "command": ["test", "-s", "nb.confirmed"]},
    ]
    (tmp_path / "inputs").write_text("\n".join(map(json.dumps, lines)))
    outcome = as_json("record", DATABASE, "-t", "none", "-s", tmp_path / "inputs")
    assert outcome["violation"] is None
    assert [each for each in outcome["warnings"] if "exited" in each] == []


@pytest.mark.parametrize(
    ("invariant", "machines", "command"),
    [("available", (0, 1), DROP_NORTHBOUND), ("data", (0,), "echo never-written >> nb.confirmed")],
    ids=["available", "data"],
)
def test_the_invariants_of_the_database_alone_notice_damage(
    tmp_path: Path, invariant: str, machines: tuple[int, ...], command: str
) -> None:
    damage = [{"do": "run", "replica": each, "command": ["sh", "-c", command]} for each in machines]
    (tmp_path / "inputs").write_text("\n".join(map(json.dumps, damage)))
    outcome = as_json("record", DATABASE, "-t", "none", "-s", tmp_path / "inputs", status=1)
    assert outcome["violation"]["invariant"] == invariant


@pytest.mark.parametrize(
    ("scenario", "invariant"),
    [("raft-compact-while-joining", "crash"), ("raft-restart-while-joining", "members")],
)
def test_a_known_bug_of_the_database_shows_only_without_its_workaround(
    scenario: str, invariant: str
) -> None:
    words = ("record", DATABASE, "-t", "none", "-s", OVN / "scenarios" / f"{scenario}.jsonl")
    without = as_json(*words, "--env", "WORKAROUNDS=no", status=1)
    assert without["violation"]["invariant"] == invariant
    assert as_json(*words)["violation"] is None


def test_the_database_stays_out_of_service_after_its_disks_were_full() -> None:
    words = ("record", DATABASE, "-t", "none", "-s", OVN / "scenarios" / "raft-full-disks.jsonl")
    assert as_json(*words, status=1)["violation"]["invariant"] == "available"


def test_the_check_of_a_recompute_does_not_pass_without_an_answer(tmp_path: Path) -> None:
    code = f"import sys; sys.path.append({str(OVN)!r}); import check; check._RECOMPUTE_S = 0"
    command = [sys.executable, "-B", "-c", f"{code}; check.recompute()"]
    env = {"WORKAROUNDS": "yes", "OVN_NB_DB": "unix:none", "OVN_SB_DB": "unix:none"}
    assert subprocess.run(command, cwd=tmp_path, env=env, check=False).returncode == 126

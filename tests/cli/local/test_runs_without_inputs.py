"""`record` and `fuzz` pass a controller only if their inputs have reached it."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest
import typer

from tests.cli.test_commands import as_json
from tests.night.toys import toy_target
from winnow.cli.local import runs
from winnow.fuzz.campaign import fuzz
from winnow.testbed.recording import Recording
from winnow.trace.file import read_trace
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

MISSING = '[[input]]\nname = "deny"\ncommand = ["no-such"]\n'


@pytest.mark.parametrize("limit", ["--seconds=0.001", "--events=1"])
def test_faults_go_in_though_the_start_up_has_used_up_the_limit(tmp_path: Path, limit: str) -> None:
    assert as_json("fuzz", toy_target(tmp_path / "toy", grace_s=2), "-t", "ring:4", limit)["inputs"]


@pytest.mark.parametrize("events", [0, 1])
def test_a_campaign_makes_faults_unless_it_asks_for_no_event(tmp_path: Path, events: int) -> None:
    target = load_target(toy_target(tmp_path / "toy"))
    assert bool(fuzz(target, load_topology("ring:4"), 1, events, None).inputs) == bool(events)


def test_a_run_has_no_verdict_if_the_start_up_has_filled_its_trace(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Recording, "has_room", False)
    with pytest.raises(typer.Exit) as ending:
        runs.fuzz(toy_target(tmp_path / "toy"), "ring:4")
    assert ending.value.exit_code == 4


def test_a_run_has_no_verdict_if_an_inputs_program_is_missing(tmp_path: Path) -> None:
    settings = toy_target(tmp_path / "toy", grace_s=2) / "target.toml"
    settings.write_text(settings.read_text() + MISSING)
    words = "-t", "ring:4", "--seed=1", "--events=100", "--weight=invoke=1000"
    assert "could not be run" in as_json("fuzz", settings, *words, status=4)["unjudged"]


def test_pytest_fails_a_scenario_if_an_inputs_program_is_missing(tmp_path: Path) -> None:
    settings = toy_target(tmp_path / "toy", grace_s=2) / "target.toml"
    settings.write_text(settings.read_text() + MISSING)
    (tmp_path / "pytest.ini").write_text("[pytest]\nwinnow_target = toy\nwinnow_topology = ring:4")
    (tmp_path / "deny.scenario.jsonl").write_text('{"do": "invoke", "name": "deny"}')
    command = [sys.executable, "-m", "pytest", "deny.scenario.jsonl"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert done.returncode == 1 and "could not be run" in done.stdout


@pytest.mark.parametrize("script", ["no-such", "no-such || exit 1"])
def test_a_scenario_whose_own_command_never_works_has_no_verdict(
    tmp_path: Path, script: str
) -> None:
    scenario = tmp_path / "reload.jsonl"
    scenario.write_text(json.dumps({"do": "run", "replica": 0, "command": ["sh", "-c", script]}))
    target = toy_target(tmp_path / "toy", grace_s=2)
    assert (
        "no-such" in as_json("record", target, "-t", "ring:4", "-s", scenario, status=4)["unjudged"]
    )


def recorded(tmp_path: Path, tables: str, *lines: dict[str, object], status: int) -> dict[str, Any]:
    """Records a toy whose target has these tables too, and checks that its trace says the same."""
    settings, scenario = toy_target(tmp_path / "toy", grace_s=2) / "target.toml", tmp_path / "lines"
    settings.write_text(settings.read_text() + tables)
    scenario.write_text("\n".join(map(json.dumps, lines)))
    trace = tmp_path / "run.trace"
    told: dict[str, Any] = as_json(
        "record", settings, "-t", "ring:4", "-s", scenario, "-o", trace, status=status
    )
    assert read_trace(trace).summary.outcome.reason == told["reason"]
    return told


@pytest.mark.parametrize(
    ("declaration", "status", "reason"),
    [("", 4, "input-failed"), ("refusable = true", 0, "invariants-held")],
)
def test_an_input_may_fail_every_time_only_if_it_is_declared_refusable(
    tmp_path: Path, declaration: str, status: int, reason: str
) -> None:
    table = MISSING.replace("no-such", "false") + declaration
    told = recorded(tmp_path, table, {"do": "invoke", "name": "deny"}, status=status)
    assert told["reason"] == reason


def test_an_input_may_fail_while_the_controller_is_cut_off_from_a_switch(tmp_path: Path) -> None:
    down, up = ({"do": f"channel-{way}", "switch": 1, "replica": 0} for way in ("down", "up"))
    table = MISSING.replace("no-such", "false")
    assert recorded(tmp_path, table, down, {"do": "invoke", "name": "deny"}, up, status=0)[
        "warnings"
    ]


def test_an_empty_scenario_does_not_pass(tmp_path: Path) -> None:
    told = recorded(tmp_path, "", status=4)
    assert (told["outcome"], told["reason"]) == ("unknown", "nothing-judged")


def test_a_scenario_of_one_settle_judges_the_start(tmp_path: Path) -> None:
    assert recorded(tmp_path, "", {"do": "settle"}, status=0)["outcome"] == "clean"


def test_a_run_does_not_pass_if_an_invariants_state_was_never_seen(tmp_path: Path) -> None:
    tables = """
[[state]]
name = "leader"
pattern = 'never said (?P<leader>.)'
[[invariant]]
name = "agree"
state = "leader"
"""
    told = recorded(tmp_path, tables, {"do": "link-down", "a": 1, "b": 2}, status=4)
    assert told["reason"] == "nothing-judged" and '"agree"' in told["unjudged"]


def test_a_run_does_not_pass_if_no_invariant_applied_after_any_input(tmp_path: Path) -> None:
    tables = '[[invariant]]\nname = "fine"\ncommand = ["true"]'
    told = recorded(tmp_path, tables, {"do": "controller-crash", "replica": 0}, status=4)
    assert told["reason"] == "nothing-judged"

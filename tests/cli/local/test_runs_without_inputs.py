"""`record` and `fuzz` pass a controller only if their inputs have reached it."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
import typer

from tests.cli.test_commands import as_json
from tests.night.toys import toy_target
from winnow.cli.local import runs
from winnow.fuzz.campaign import fuzz
from winnow.testbed.recording import Recording
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

MISSING = '[[input]]\nname = "deny"\ncommand = ["no-such"]\n'


@pytest.mark.parametrize("limit", ["--seconds=0.001", "--events=1"])
def test_faults_go_in_though_the_start_up_has_used_up_the_limit(tmp_path: Path, limit: str) -> None:
    assert as_json("fuzz", toy_target(tmp_path / "toy", grace_s=2), "-t", "ring:4", limit)["inputs"]


@pytest.mark.parametrize("events", [0, 1])
def test_so_they_do_in_a_campaign_unless_it_asks_for_no_event(tmp_path: Path, events: int) -> None:
    target = load_target(toy_target(tmp_path / "toy"))
    assert bool(fuzz(target, load_topology("ring:4"), 1, events, None).inputs) == bool(events)


def test_a_run_has_no_verdict_if_the_start_up_has_filled_its_trace(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Recording, "has_room", False)
    with pytest.raises(typer.Exit) as ending:
        runs.fuzz(toy_target(tmp_path / "toy"), "ring:4")
    assert ending.value.exit_code == 4


def test_nor_has_it_if_an_inputs_program_is_missing(tmp_path: Path) -> None:
    settings = toy_target(tmp_path / "toy", grace_s=2) / "target.toml"
    settings.write_text(settings.read_text() + MISSING)
    words = "-t", "ring:4", "--seed=1", "--events=100", "--weight=invoke=1000"
    assert "could not be run" in as_json("fuzz", settings, *words, status=4)["unjudged"]


def test_and_pytest_fails_a_scenario_with_such_an_input(tmp_path: Path) -> None:
    settings = toy_target(tmp_path / "toy", grace_s=2) / "target.toml"
    settings.write_text(settings.read_text() + MISSING)
    (tmp_path / "pytest.ini").write_text("[pytest]\nwinnow_target = toy\nwinnow_topology = ring:4")
    (tmp_path / "deny.scenario.jsonl").write_text('{"do": "invoke", "name": "deny"}')
    command = [sys.executable, "-m", "pytest", "deny.scenario.jsonl"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert done.returncode == 1 and "could not be run" in done.stdout


_REFUSED = pytest.mark.xfail(strict=True, reason="that looks like an input which is refused")


@pytest.mark.parametrize("script", ["no-such", pytest.param("no-such || exit 1", marks=_REFUSED)])
def test_nor_has_a_scenario_whose_own_command_never_works(tmp_path: Path, script: str) -> None:
    scenario = tmp_path / "reload.jsonl"
    scenario.write_text(json.dumps({"do": "run", "replica": 0, "command": ["sh", "-c", script]}))
    target = toy_target(tmp_path / "toy", grace_s=2)
    assert (
        "no-such" in as_json("record", target, "-t", "ring:4", "-s", scenario, status=4)["unjudged"]
    )

"""The controller on os-ken and etcd. The first run on a machine installs its libraries."""

import json
import shutil
from collections.abc import Iterable
from pathlib import Path

import pytest
from msgspec.structs import replace

from bench.second_controller.causes import Line
from bench.second_controller.on_etcd import PLOTS, OspreyCase
from bench.second_controller.trial import Trial
from tests.cli.test_commands import as_json
from winnow.trace.targets.target_file import load_target

OSPREY = Path(__file__).parents[2] / "targets" / "osprey"
BUGS = {
    "late-watch": "blackhole",
    "stale-reply": "blackhole",
    "inherited-key": "one-master",
    "early-repair": "crash",
}

pytestmark = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd-server is not installed")


def mastership_at_home() -> list[Line]:
    """Makes each switch's home replica its master, as the triggers and the plots take it to be.

    Osprey waits only half a second for a replica to start, which a busy machine often exceeds.
    A replica that loses a switch for a while goes to the end of that switch's queue.
    """
    return list(map(json.loads, (OSPREY / "masters-at-home.jsonl").read_text().splitlines()))


def write_scenario(bugs: Iterable[str], path: Path) -> Path:
    lines = [json.dumps(line) + "\n" for line in mastership_at_home()]
    lines += [(OSPREY / "triggers" / f"{bug}.jsonl").read_text() for bug in bugs]
    path.write_text("".join(lines))
    return path


class CaseAtHome(OspreyCase):
    def scenario(self) -> list[Line]:
        return [*mastership_at_home(), *super().scenario()]


def test_the_two_target_files_differ_only_in_their_bugs() -> None:
    clean, buggy = load_target(OSPREY), load_target(OSPREY / "buggy.toml")
    assert replace(buggy, env=clean.env) == clean


@pytest.mark.parametrize("bug", BUGS)
def test_a_trigger_fires_its_bug(bug: str, tmp_path: Path) -> None:
    notes = tmp_path / "notes"
    scenario = ("-t", "leaf-spine:8", "-s", write_scenario([bug], tmp_path / "one.jsonl"))
    switches = ("--env", f"OSPREY_BUGS={bug}", "--env", f"OSPREY_NOTES={notes}")
    result = as_json("record", OSPREY, *scenario, *switches, status=1)
    assert result["violation"]["invariant"] == BUGS[bug]
    assert {json.loads(line)["bug"] for line in notes.read_text().splitlines()} == {bug}


def test_with_no_bug_on_it_survives_every_trigger(tmp_path: Path) -> None:
    scenario = write_scenario(BUGS, tmp_path / "all.jsonl")
    assert as_json("record", OSPREY, "-t", "leaf-spine:8", "-s", scenario)["violation"] is None


@pytest.mark.parametrize("bug", PLOTS)
def test_a_cause_in_parts_shows_only_after_its_last_part(bug: str, tmp_path: Path) -> None:
    case = CaseAtHome(bug, "leaf-spine:8", noise_inputs=6, seed=1, has_close_noise=True)
    trial, inputs = Trial(case, tmp_path), sum(line["do"] != "settle" for line in case.scenario())
    assert trial.recording()["invariant"] == BUGS[bug]
    assert trial.ask("show", trial.trace)["violation"]["after_input"] == inputs - 1

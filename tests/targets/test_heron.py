"""Winnow on a controller that is nothing like the one that it was tuned on."""

from pathlib import Path

import pytest

from bench.second_controller.cases import Case
from bench.second_controller.trial import Trial

OPAQUE, BINARY, TEXT = 0, 1, 2  # the seeds that choose these wire formats


@pytest.mark.parametrize(
    ("bug", "seed", "invariant"),
    [
        ("torn-write", OPAQUE, "crash"),
        ("single-claim", BINARY, "one-master"),
        ("spent-guards", TEXT, "isolation"),
    ],
)
def test_a_bug_comes_back_unless_it_is_mended(
    bug: str, seed: int, invariant: str, tmp_path: Path
) -> None:
    trial = Trial(Case(bug, "ring:8", noise_inputs=0, seed=seed), tmp_path)
    assert trial.recording()["invariant"] == invariant
    assert trial.ask("replay", trial.trace)["reproduced"] == 1
    assert trial.ask("replay", trial.trace, "--target", trial.mended)["reproduced"] == 0


def test_a_lost_message_between_two_shares_is_exported_so_that_it_is_lost_again(
    tmp_path: Path,
) -> None:
    trial = Trial(Case("thin-digest", "fat-tree:20", noise_inputs=6, seed=BINARY), tmp_path)
    assert trial.recording()["invariant"] == "blackhole"
    lines = trial.ask("export", trial.trace, "--format", "scenario")["lines"]
    assert [line["id"] for line in lines if "id" in line] == ["cause-1", "cause-2"]

    scenario = tmp_path / "exported.jsonl"
    trial.winnow("export", trial.trace, "--format", "scenario", "-o", scenario)
    assert trial.record(trial.buggy, scenario, trial.trace)["violation"]["invariant"] == "blackhole"


def test_its_heartbeats_are_learned_with_no_set_up(tmp_path: Path) -> None:
    trial = Trial(Case("late-sweep", "ring:8", noise_inputs=0, seed=TEXT), tmp_path)
    checked = trial.ask("check", trial.mended, "--topology", "ring:8")
    assert checked["ok"]
    assert any("/" in form for form in checked["periodic"])

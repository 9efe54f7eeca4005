"""Winnow on a controller that is nothing like the one that it was tuned on."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from bench.second_controller.cases import HERON, Case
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


def test_herons_heartbeats_are_learned_with_no_set_up(tmp_path: Path) -> None:
    trial = Trial(Case("late-sweep", "ring:8", noise_inputs=0, seed=TEXT), tmp_path)
    checked = trial.ask("check", trial.mended, "--topology", "ring:8")
    assert checked["ok"]
    assert any("/" in form for form in checked["periodic"])


_REPLICA = """
import time
from heron.gossip import Fact
from heron.replica import Replica
from heron.settings import parse

replica = Replica(parse())
announce_at_home = lambda: replica._host_seen(1, 3, bytes(6) + bytes.fromhex("020000000001"))
moved_away = lambda: Fact("host", 0, time.time_ns() // 1000, (2, 4))
"""
_READS_LATE = "time.sleep(0.1); replica._heard(moved_away()); announce_at_home()"
_HEARS_LATE = (
    "late = moved_away(); time.sleep(0.001); replica._ticked_s = time.monotonic() + 60; "
    "announce_at_home(); replica._heard(late)"
)


@pytest.mark.parametrize(
    ("story", "place"),
    [(_READS_LATE, (2, 4)), (_HEARS_LATE, (1, 3))],
    ids=["an announcement waits out a pause", "the gossip of a move comes after the host's return"],
)
def test_old_news_does_not_put_a_host_back_where_it_was(
    tmp_path: Path, story: str, place: tuple[int, int]
) -> None:
    """In a real run that depends on which of its threads wakes first, so this calls them itself."""
    host = {"mac": "02:00:00:00:00:01", "tenant": "red", "switch": 1, "port": 3}
    network = tmp_path / "network.json"
    network.write_text(json.dumps({"switches": [1, 2], "links": [], "hosts": [host]}))
    program = f"{_REPLICA}{story}; print(replica._place(0))"
    command = [sys.executable, "-c", program, "--heartbeat-s=0.04"]
    command += ["--replica=0", "--openflow-port=1", "--peer-port=1", "--peers=127.0.0.1:1"]
    command += [f"--topology={network}", f"--state-dir={tmp_path}"]
    assert subprocess.check_output(command, cwd=HERON, text=True) == f"{place}\n"

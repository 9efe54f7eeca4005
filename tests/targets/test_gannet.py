"""The controller in Java, on ZooKeeper. The first run on a machine compiles it."""

import json
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from bench.found.subjects import SUBJECTS, UNKNOWN
from tests.cli.test_commands import as_json
from winnow.trace.targets.target_file import load_target

GANNET = Path(__file__).parents[2] / "targets" / "gannet"
SUBJECT = SUBJECTS["gannet"]

pytestmark = pytest.mark.skipif(
    not (shutil.which("javac") and Path("/usr/share/java/zookeeper.jar").exists()),
    reason="default-jdk-headless and libzookeeper-java are not installed",
)


def record_trigger(trigger: str, bugs: str, notes: Path) -> dict[str, Any]:
    scenario = ("-t", "leaf-spine:8", "-s", str(GANNET / "triggers" / f"{trigger}.jsonl"))
    switches = ("--env", f"GANNET_BUGS={bugs}", "--env", f"GANNET_NOTES={notes}")
    winnow = Path(sys.executable).with_name("winnow")
    ended = subprocess.run(
        [winnow, "record", GANNET, *scenario, *switches, "--json"], capture_output=True, text=True
    )
    assert ended.returncode in (0, 1), ended.stderr
    return dict(json.loads(ended.stdout))


def test_the_two_target_files_differ_only_in_their_bugs() -> None:
    clean, buggy = load_target(GANNET), load_target(GANNET / "buggy.toml")
    assert replace(buggy, env=clean.env) == clean


def test_a_trace_carries_every_source_file() -> None:
    sources = {str(path.relative_to(GANNET)) for path in GANNET.rglob("*.java")}
    assert sources <= {file.path for file in load_target(GANNET).files}


@pytest.mark.parametrize("bug", SUBJECT.bugs)
def test_a_trigger_fails_with_its_bug_on_and_passes_with_it_off(bug: str, tmp_path: Path) -> None:
    buggy_notes, sound_notes = tmp_path / "buggy", tmp_path / "sound"
    with ThreadPoolExecutor() as pool:
        buggy = pool.submit(record_trigger, bug, bug, buggy_notes)
        sound = pool.submit(record_trigger, bug, "", sound_notes)
    invariant = SUBJECT.bugs[bug].invariant
    assert (buggy.result()["violation"] or {}).get("invariant") == invariant
    assert SUBJECT.culprit(0, invariant, buggy_notes) == bug
    assert sound.result()["violation"] is None
    assert SUBJECT.culprit(0, invariant, sound_notes) == UNKNOWN


def test_a_replica_whose_node_has_been_lost_queues_again(tmp_path: Path) -> None:
    """ZooKeeper 3.8.0 was once seen to lose the nodes of a live session. Here they are deleted."""
    shell = "java @jvm.options org.apache.zookeeper.ZooKeeperMain -server 127.0.0.1:{client_port}"
    queue = "/gannet/latches/switch-8"
    waiting = f"{shell} ls {queue} | grep -oE '[0-9a-f-]{{36}}-[0-9]+' | sort -t- -k6r | head -2"
    deletion = f"for node in $({waiting}); do {shell} delete {queue}/$node; done"
    lines = [
        {"do": "channel-down", "switch": 8, "replica": 0},
        {"do": "channel-down", "switch": 8, "replica": 1},
        {"do": "channel-up", "switch": 8, "replica": 0, "wait": 2},
        {"do": "channel-up", "switch": 8, "replica": 1},
        {"do": "run", "replica": 0, "command": ["sh", "-c", deletion], "wait": 2},
        {"do": "controller-crash", "replica": 2, "process": "controller"},
        {"do": "settle", "wait": 15},
    ]
    (tmp_path / "inputs").write_text("\n".join(map(json.dumps, lines)))
    outcome = as_json("record", GANNET, "-t", "leaf-spine:8", "-s", tmp_path / "inputs")
    assert outcome["violation"] is None

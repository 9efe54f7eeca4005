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

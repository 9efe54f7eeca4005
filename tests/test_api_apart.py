"""What the caller of `winnow.api` has imported, or does in other threads, changes no verdict."""

import gc
import multiprocessing
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest

from tests.fixes.toy_builds import SCENARIO, crash_trace, toy_build
from winnow import api

RULES = """
import os, sys
sys.path.insert(0, os.path.dirname(__file__))
import own_limits

def holds(network):
    return own_limits.COMPLAINT
"""


def _judged_build(folder: Path, complaint: str | None) -> Path:
    settings = toy_build(folder) / "target.toml"
    (folder / "rules.py").write_text(RULES)
    (folder / "own_limits.py").write_text(f"COMPLAINT = {complaint!r}")
    text = settings.read_text().replace('["crash"]', '["rules.py:holds"]')
    settings.write_text(text.replace('["toy.py"]', '["*.py"]'))
    return folder


def test_a_module_of_the_caller_does_not_stand_in_for_the_judges(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setitem(sys.modules, "own_limits", SimpleNamespace(COMPLAINT=None))
    run = api.record(_judged_build(tmp_path / "strict", "too many"), "ring:4", SCENARIO)
    assert run.summary.violation and api.replay(run).reproduced == 1


def test_runs_in_threads_keep_their_own_judges_and_leave_the_caller_as_it_was(
    tmp_path: Path,
) -> None:
    builds = [_judged_build(tmp_path / f"{it}", it) for it in ("too many", None)]
    before = os.fstat(1).st_ino, sys.stdout, gc.get_threshold()
    with ThreadPoolExecutor(2) as threads:
        runs = [*threads.map(lambda build: api.record(build, "ring:4", SCENARIO), builds * 3)]
    assert [bool(each.summary.violation) for each in runs] == [True, False] * 3
    assert (os.fstat(1).st_ino, sys.stdout, gc.get_threshold()) == before


def test_a_trace_can_be_replayed_in_a_pool_of_processes(tmp_path: Path) -> None:
    trace = crash_trace(toy_build(tmp_path / "bad", "crash"), tmp_path / "run.trace")
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        assert pool.apply(api.replay, [trace]).reproduced == 1


def test_no_module_is_taken_from_the_current_folder(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "secrets.py").write_text("raise SystemExit('the wrong module')")
    monkeypatch.chdir(tmp_path)
    trace = crash_trace(toy_build(tmp_path / "bad", "crash"), tmp_path / "run.trace")
    assert len(api.inputs_of(api.minimize(trace, jobs=2))) == 1


def test_pytest_fails_for_a_scenario_whose_own_topology_is_a_link_to_nowhere(
    tmp_path: Path,
) -> None:
    toy_build(tmp_path / "build")
    (tmp_path / "pytest.ini").write_text(
        "[pytest]\nwinnow_target = build\nwinnow_topology = ring:4"
    )
    (tmp_path / "cut.scenario.jsonl").write_text('{"do": "link-down", "a": 1, "b": 2}')
    (tmp_path / "cut.topology.json").symlink_to("gone")
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider"]
    told = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True).stdout
    assert "1 failed" in told and "cut.topology.json" in told

"""The Python API, and the pytest plugin on top of it."""

import json
import signal
import subprocess
import sys
from functools import partial
from pathlib import Path
from typing import Any

import pytest

from tests.fixes.scripted import DOWN, build
from tests.fixes.toy_builds import SCENARIO, crash_trace, toy_build
from winnow import api


def test_a_failure_is_found_minimized_and_replayed_on_a_mended_build(tmp_path: Path) -> None:
    bad, good = toy_build(tmp_path / "bad", "crash"), toy_build(tmp_path / "good")
    found = api.fuzz(api.load_target(bad, build="v1"), "ring:4", seed=1, events=5000)
    assert (found.summary.violation is not None, found.header.target.label) == (True, "v1")
    result = api.minimize(api.record(bad, "ring:4", SCENARIO), tmp_path / "minimal.trace", jobs=2)
    assert result == api.read_trace(tmp_path / "minimal.trace")
    assert len(api.inputs_of(result)) == 1
    assert api.replay(result, times=2).reproduced == 2
    assert api.replay(tmp_path / "minimal.trace", target=good).counts.clean == 1


def test_a_mistake_is_told_with_its_line(tmp_path: Path) -> None:
    lines: list[dict[str, object]] = [*SCENARIO, {"do": "link-down", "a": 1, "b": 3}]
    with pytest.raises(api.BadInputError, match="scenario:4: there is no link"):
        api.record(toy_build(tmp_path / "good"), "ring:4", lines)


@pytest.mark.parametrize(
    "scenario",
    [['{"do": "settle"}'], {"do": "settle"}, [{"do": "settle", "id": Path("a")}], None],
    ids=["texts", "one line alone", "a path in a line", "none"],
)
def test_a_scenario_that_is_no_list_of_json_objects_is_refused(
    scenario: Any, tmp_path: Path
) -> None:
    with pytest.raises(api.BadInputError, match="give a list of dictionaries"):
        api.record(toy_build(tmp_path / "good"), "ring:4", scenario)


@pytest.mark.parametrize("name", ["bug.trace", "fixed-bugs/bug.trace"])
def test_pytest_fails_for_a_result_that_is_a_link_to_nowhere(tmp_path: Path, name: str) -> None:
    toy_build(tmp_path / "build")
    (tmp_path / "pytest.ini").write_text("[pytest]\nwinnow_target = build\n")
    (tmp_path / "test_own.py").write_text("def test_own(): pass")
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).symlink_to("../blobs/gone")
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider"]
    told = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True).stdout
    assert "1 failed, 1 passed" in told
    assert "bug.trace: cannot read this trace" in told


def test_pytest_fails_for_a_link_to_nowhere_that_may_have_been_a_folder_of_results(
    tmp_path: Path,
) -> None:
    toy_build(tmp_path / "build")
    (tmp_path / "pytest.ini").write_text("[pytest]\nwinnow_target = build\n")
    (tmp_path / "test_own.py").write_text("def test_own(): pass")
    folders = ("bugs", "bugs-1.2", "bugs-1.x", "bugs.old")
    for name in (*folders, "ignored", "venv", ".#test_own", "compile_commands.json"):
        (tmp_path / name).symlink_to("../gone")
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", "--ignore=ignored"]
    told = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True).stdout
    assert "4 failed, 1 passed" in told and "bugs: this link leads nowhere" in told


def test_pytest_fails_a_scenario_whose_command_failed(tmp_path: Path) -> None:
    """The reload that it was written to test never took place."""
    toy_build(tmp_path / "build")
    (tmp_path / "pytest.ini").write_text(
        "[pytest]\nwinnow_target = build\nwinnow_topology = ring:4"
    )
    reload = {"do": "run", "replica": 0, "command": ["sh", "{here}/renamed.sh"]}
    (tmp_path / "reload.scenario.jsonl").write_text(json.dumps(reload))
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider"]
    told = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True).stdout
    assert "1 failed" in told and "the command of input 0 failed" in told


def test_pytest_fails_a_scenario_in_which_no_input_was_ever_judged(tmp_path: Path) -> None:
    """No invariant but `crash` is checked while a channel is down."""
    build(tmp_path / "build", "pass")
    (tmp_path / "pytest.ini").write_text(
        "[pytest]\nwinnow_target = build\nwinnow_topology = ring:4"
    )
    cut, down = '{"do": "channel-down", "switch": 4, "replica": 0}', json.dumps(DOWN)
    (tmp_path / "blind.scenario.jsonl").write_text(f"{cut}\n{down}")
    (tmp_path / "seen.scenario.jsonl").write_text(f'{down}\n{{"do": "settle"}}\n{cut}')
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider"]
    told = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True).stdout
    assert "1 failed, 1 passed" in told and "FAILED blind" in told, told


def test_pytest_finds_the_target_from_its_settings_file_whatever_the_rootdir(
    tmp_path: Path,
) -> None:
    (suite := tmp_path / "suite").mkdir()
    build(tmp_path / "build", "pass")
    build(suite / "build", "crash()")
    (suite / "pytest.ini").write_text("[pytest]\nwinnow_target = build\nwinnow_topology = ring:4")
    (suite / "down.scenario.jsonl").write_text(json.dumps(DOWN))
    command = [sys.executable, "-m", "pytest", "-p", "no:cacheprovider", "suite", "--rootdir=."]
    told = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True).stdout
    assert "1 failed" in told and "no such port" in told, told


def test_pytest_runs_results_and_scenarios_once_a_target_is_named(tmp_path: Path) -> None:
    def outcome(*options: str) -> str:
        command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", *options]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True).stdout

    crash_trace(toy_build(tmp_path / "bad", "crash"), tmp_path / "crash.trace")
    toy_build(tmp_path / "good")
    (tmp_path / "cut.scenario.jsonl").write_text("\n".join(map(json.dumps, SCENARIO)))
    (tmp_path / "other.jsonl").write_text("not a scenario")
    assert "no tests ran" in outcome()

    (tmp_path / "test_own.py").write_text("def test_own(winnow_target): assert winnow_target.files")
    settings = "winnow_target = good\nwinnow_topology = ring:4\nwinnow_replays = 2"
    (tmp_path / "pytest.ini").write_text(f"[pytest]\n{settings}\n")
    assert "3 passed" in outcome()
    told = outcome("--winnow-target", "bad", "-m", "winnow")
    for words in ("2 failed, 1 deselected", "The bug is back", "crash after input 1", "no port 1"):
        assert words in told


def test_an_older_result_is_not_returned_to_a_caller_that_ignores_its_children(
    tmp_path: Path,
) -> None:
    """Such a caller is told that every child has exited with 0."""
    older = crash_trace(toy_build(tmp_path / "bad", "crash"), tmp_path / "older.trace")
    (tmp_path / "junk").write_text("no trace")
    before = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        with pytest.raises(RuntimeError, match="this is not a trace"):
            api.minimize(tmp_path / "junk", older)
    finally:
        signal.signal(signal.SIGCHLD, before)


@pytest.mark.parametrize(
    ("name", "value"),
    [("jobs", -1), ("times", 0), ("seed", "x"), ("seed", 2**70), ("env", {"N": 3})],
)
def test_a_bad_argument_is_refused_by_its_name(name: str, value: Any) -> None:
    replay, fuzz = partial(api.replay, "a.trace"), partial(api.fuzz, "a.toml", "ring:4")
    calls: dict[str, Any] = {"seed": fuzz, "env": partial(api.load_target, "a.toml")}
    with pytest.raises(api.BadInputError, match=f"^{name}: "):
        calls.get(name, replay)(**{name: value})

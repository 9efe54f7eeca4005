"""The GitHub Action's own step, run as action.yml gives it, on a real git repository."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
import yaml  # type: ignore[import-untyped]

from tests.cli.test_commands import WINNOW, as_json
from tests.fixes.scripted import DOWN, UP, build, record
from tests.fixes.test_commits import (
    BAD,
    BUILD,
    commit,
    git,
    move_a_link_to_a_bad_build,
    trace,  # noqa: F401 (a fixture)
)
from tests.night import toy
from tests.night.toys import record_cuts, toy_target

ROOT = Path(__file__).parents[2]
ACTION = yaml.safe_load((ROOT / "action.yml").read_text())
_EVENT_BASE = "${{ github.event.pull_request.base.sha }}"


def run_action(
    folder: Path, action: Path = ROOT, event_base: str = "", /, **given: str
) -> tuple[int, str]:
    """Gives the exit status and the job's summary."""
    inputs = {name: each.get("default") for name, each in ACTION["inputs"].items()}
    inputs |= {"target": "controller/target.toml", "topology": "ring:4", "build-command": BUILD}
    inputs |= {name.replace("_", "-"): value for name, value in given.items()}
    (step,) = (each for each in ACTION["runs"]["steps"] if "env" in each)
    env = {
        name: re.sub(r"\$\{\{ inputs\.(\S+) }}", lambda match: inputs[match[1]], value)
        for name, value in step["env"].items()
    }
    if event_base:  # HEAD is then GitHub's merge for a pull request
        env = {name: text.replace(_EVENT_BASE, event_base) for name, text in env.items()}
        env |= {"GITHUB_EVENT_NAME": "pull_request", "GITHUB_SHA": git("rev-parse", "HEAD")}
    env |= {"GITHUB_ACTION_PATH": str(action), "RUNNER_TEMP": str(folder)}
    env |= {"GITHUB_STEP_SUMMARY": str(folder / "summary")}
    subprocess.run(BUILD, shell=True, check=True)
    ended = subprocess.run(["bash", "-e", "-c", step["run"]], env=os.environ | env, check=False)
    return ended.returncode, (folder / "summary").read_text()


def action_that_finds(folder: Path) -> Path:
    """A copy of the action whose fuzzer prints the folder's found.json, and exits with 1."""
    action = folder / "action"
    shutil.copytree(ROOT / "deploy/github", action / "deploy/github")
    stand_in = action / ".venv/bin/winnow"
    stand_in.parent.mkdir(parents=True)
    stand_in.write_text(
        f'#!/bin/sh\n[ "$1" = fuzz ] || exec {WINNOW} "$@"\ncat {folder}/found.json\nexit 1\n'
    )
    stand_in.chmod(0o755)
    return action


def test_a_change_that_brings_a_fixed_bug_back_fails(trace: Path, tmp_path: Path) -> None:  # noqa: F811
    commit("culprit", BAD)
    status, summary = run_action(tmp_path, fixed_bugs=str(trace), minutes="0", base="v1")
    assert (status, summary) == (1, "- **A bug that was fixed is back.**\n")


@pytest.mark.usefixtures("trace")
def test_a_sound_change_passes(tmp_path: Path) -> None:
    commit("sound")
    status, summary = run_action(tmp_path, minutes="0.5", base="v1")
    assert (status, "found nothing" in summary) == (0, True)


def test_what_the_fuzzer_found_before_it_died_is_kept(trace: Path, tmp_path: Path) -> None:  # noqa: F811
    action = action_that_finds(tmp_path)
    (action / ".venv/bin/winnow").write_text(
        f'#!/bin/sh\n[ "$1" = fuzz ] || exec {WINNOW} "$@"\nwhile [ "$1" != -o ]; do shift; done\n'
        f'mkdir -p "$2/failures" && cp {trace} "$2/failures/one.trace"\nexit 2\n'
    )
    assert run_action(tmp_path, action, base="v1")[0] == 1
    assert (tmp_path / "winnow/one.trace").read_bytes() == trace.read_bytes()


@pytest.mark.usefixtures("trace")
@pytest.mark.parametrize("is_in_base", [False, True])
def test_a_new_bug_fails_only_the_change_that_brought_it(tmp_path: Path, is_in_base: bool) -> None:
    culprit = commit("culprit", BAD)
    commit("innocent")
    status, summary = run_action(tmp_path, minutes="0.5", base=culprit if is_in_base else "v1")
    words = "the base has too" if is_in_base else f"came in with commit {culprit}"
    assert (status, words in summary) == (0 if is_in_base else 1, True), summary
    assert ("The base has every one of" in summary) == is_in_base
    assert [*(tmp_path / "winnow").glob("*.html")]


@pytest.mark.usefixtures("trace")
def test_a_new_bug_that_is_listed_under_one_of_the_base_fails_the_change(tmp_path: Path) -> None:
    """A stand-in for the fuzzer files two failures as one bug. The base has only the first."""
    shutil.copy(toy.__file__, "controller/toy.py")
    head = toy_target(tmp_path / "head", BAD)
    shutil.copy(head / "target.toml", "controller")
    base, culprit = commit("has-one-bug", "second-link"), commit("has-two", BAD)
    known = record_cuts(head, tmp_path / "known.trace", (1, 2), (3, 4))
    new = record_cuts(head, tmp_path / "new.trace", (1, 2))
    found = {"bugs": [{"bug": "one", "trace": str(known), "failures": 2}], "complaints": []}
    (tmp_path / "found.json").write_text(json.dumps(found | {"failures": [str(known), str(new)]}))
    status, summary = run_action(tmp_path, action_that_finds(tmp_path), base=base)
    assert "the base has too: one.html" in summary
    assert (status, f"came in with commit {culprit}: new.html" in summary) == (1, True), summary


def test_the_base_is_judged_by_its_own_links(trace: Path, tmp_path: Path) -> None:  # noqa: F811
    """No bug is listed, so that the failure is first replayed on the base."""
    base, culprit = move_a_link_to_a_bad_build()
    (tmp_path / "found.json").write_text(json.dumps({"bugs": [], "failures": [str(trace)]}))
    given = {"base": base, "target": "current/target.toml", "build_command": "true"}
    status, summary = run_action(tmp_path, action_that_finds(tmp_path), **given)
    assert (status, f"came in with commit {culprit}" in summary) == (1, True), summary


def test_a_failure_fails_the_change_if_git_cannot_read_the_checkout(
    trace: Path,  # noqa: F811
    tmp_path: Path,
) -> None:
    commit("culprit", BAD)
    found = {"bugs": [{"bug": "one", "trace": str(trace)}], "failures": [str(trace)]}
    (tmp_path / "found.json").write_text(json.dumps(found))
    shutil.rmtree(".git")
    status, summary = run_action(tmp_path, action_that_finds(tmp_path), base="v1")
    assert (status, "could not be traced" in summary) == (1, True), summary


@pytest.mark.usefixtures("trace")
def test_the_trace_that_is_kept_replays_once_the_runner_is_gone(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    target = toy_target(tmp_path / "toy", BAD) / "target.toml"
    target.write_text('bundle = "dist"' + target.read_text().replace("{here}", "{bundle}"))
    (target.parent / "dist").mkdir()
    (target.parent / "toy.py").rename(target.parent / "dist/toy.py")
    monkeypatch.setenv("WINNOW_INSTALLS", str(tmp_path / "runner"))
    failure = str(record_cuts(target, tmp_path / "failure.trace", (1, 2)))
    found = {"bugs": [{"bug": "one", "trace": failure}], "failures": [failure]}
    (tmp_path / "found.json").write_text(json.dumps(found))
    assert run_action(tmp_path, action_that_finds(tmp_path), base="")[0] == 1
    monkeypatch.setenv("WINNOW_INSTALLS", str(tmp_path / "developer"))
    assert as_json("replay", tmp_path / "winnow/one.trace", status=1)["reproduced"] == 1


@pytest.mark.usefixtures("trace")
def test_a_fuzzer_that_dies_with_no_answer_fails_the_change(tmp_path: Path) -> None:
    status, summary = run_action(tmp_path, action_that_finds(tmp_path), base="v1")
    assert (status, "could not judge" in summary) == (4, True), summary


@pytest.mark.usefixtures("trace")
@pytest.mark.parametrize("how", ["installed", "bundled", "started by a carried program"])
def test_a_new_bug_fails_the_change_though_its_target_runs_an_installed_program(
    tmp_path: Path, how: str
) -> None:
    """An earlier step of the job has installed the change's program, outside the repository."""
    installed, target = tmp_path / "built/installed.py", Path("controller/target.toml")
    installed.parent.mkdir()
    settings = (toy_target(tmp_path / "toy") / "target.toml").read_text()
    if how == "bundled":
        settings = settings.replace("{here}/toy.py", "{bundle}/installed.py")
        settings = f'bundle = "{installed.parent}"\n{settings}'
    elif how != "installed":
        launcher = f"import os, sys; os.execl(*2 * [sys.executable], '{installed}', *sys.argv[1:])"
        Path("controller/launcher.py").write_text(launcher)
        settings = settings.replace("{here}/toy.py", "{here}/launcher.py")
    target.write_text(settings.replace("{here}/toy.py", str(installed)))
    source = Path(toy.__file__).read_text()
    Path("program.py").write_text(source)
    base = commit("sound")
    Path("program.py").write_text(f"__import__('os').environ['MODE'] = {BAD!r}\n{source}")
    commit("culprit")
    shutil.copy("program.py", installed)
    new = record_cuts(target, tmp_path / "new.trace", (1, 2))
    found = {"bugs": [{"bug": "one", "trace": str(new)}], "failures": [str(new)]}
    (tmp_path / "found.json").write_text(json.dumps(found))
    status, summary = run_action(tmp_path, action_that_finds(tmp_path), base=base, build_command="")
    assert (status, "may be new" in summary) == (1, True), summary


@pytest.mark.usefixtures("trace")
def test_an_old_bug_fails_no_change_to_a_controller_that_its_target_carries(tmp_path: Path) -> None:
    """Its target is at the top and has no name, and nothing shows that two builds are alike."""
    text = (toy_target(tmp_path / "toy", BAD) / "target.toml").read_text()
    text = re.sub(r"^name = .*\n", "", text, count=1, flags=re.MULTILINE)
    Path("target.toml").write_text(text.replace('["toy.py"]', '["toy.py", "library"]'))
    shutil.copy(toy.__file__, "toy.py")
    Path("library").write_bytes(b"\0old")
    base = commit("has-the-bug")
    Path("library").write_bytes(b"\0new")
    commit("innocent")
    old = record_cuts(Path("target.toml"), tmp_path / "old.trace", (1, 2))
    found = {"bugs": [{"bug": "one", "trace": str(old)}], "failures": [str(old)]}
    (tmp_path / "found.json").write_text(json.dumps(found))
    given = {"base": base, "build_command": "true", "target": "target.toml"}
    status, summary = run_action(tmp_path, action_that_finds(tmp_path), **given)
    assert (status, "the base has too" in summary) == (0, True), summary


def test_an_old_bug_does_not_fail_a_change_whose_base_has_moved_on(
    trace: Path,  # noqa: F811
    tmp_path: Path,
) -> None:
    fork = commit("culprit", BAD)
    base = commit("moved-on")
    git("switch", "--create", "change", fork)
    commit("innocent")
    found = {"bugs": [{"bug": "one", "trace": str(trace)}], "failures": [str(trace)]}
    (tmp_path / "found.json").write_text(json.dumps(found))
    status, summary = run_action(tmp_path, action_that_finds(tmp_path), base=base)
    assert (status, "the base has too" in summary) == (0, True), summary


@pytest.mark.parametrize("mode_of_base", [BAD, "sound"])
def test_a_change_that_has_merged_its_base_is_judged_by_what_the_base_has_now(
    trace: Path,  # noqa: F811
    tmp_path: Path,
    mode_of_base: str,
) -> None:
    """It set out from a commit with the bug, which the base may have fixed since."""
    fork = commit("culprit", BAD)
    base = commit("moved-on", mode_of_base)
    git("switch", "--create", "change", fork)
    commit("before-the-merge")
    git("merge", "--no-edit", "--strategy", "ours", base)
    found = {"bugs": [{"bug": "one", "trace": str(trace)}], "failures": [str(trace)]}
    (tmp_path / "found.json").write_text(json.dumps(found))
    status, summary = run_action(tmp_path, action_that_finds(tmp_path), base=base)
    is_old = mode_of_base == BAD
    assert (status, "the base has too" in summary) == (0 if is_old else 1, is_old), summary


@pytest.mark.parametrize("base_has_it", [False, True])
def test_a_change_is_judged_against_the_commit_that_it_was_merged_into(
    trace: Path,  # noqa: F811
    tmp_path: Path,
    base_has_it: bool,
) -> None:
    """The event names an earlier commit of the base branch, of which the opposite holds."""
    named = commit("named", "sound" if base_has_it else BAD)
    commit("moved-on", BAD if base_has_it else "sound")
    git("switch", "--create", "change", named)
    commit("the-change")
    git("switch", "--detach", "main")
    git("merge", "--no-commit", "--no-ff", "change")
    commit("the-merge", BAD)
    found = {"bugs": [{"bug": "one", "trace": str(trace)}], "failures": [str(trace)]}
    (tmp_path / "found.json").write_text(json.dumps(found))
    status, summary = run_action(tmp_path, action_that_finds(tmp_path), named)
    assert (status, "the base has too" in summary) == (int(not base_has_it), base_has_it), summary


def test_the_builds_of_earlier_commits_get_the_workflows_own_variables(
    trace: Path,  # noqa: F811
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    base = commit("culprit", BAD)
    commit("the-change")
    found = {"bugs": [{"bug": "one", "trace": str(trace)}], "failures": [str(trace)]}
    (tmp_path / "found.json").write_text(json.dumps(found))
    monkeypatch.setenv("TARGET", "ours")
    command = f'test "$TARGET,${{BASE-}}${{TOPOLOGY-}}${{MINUTES-}}" = ours, && {BUILD}'
    action = action_that_finds(tmp_path)
    status, summary = run_action(tmp_path, action, base=base, build_command=command)
    assert (status, "the base has too" in summary) == (0, True), summary


def test_the_guide_names_only_the_actions_own_inputs() -> None:
    workflow = re.search(r"```yaml\n(.*?)```", (ROOT / "docs/github.md").read_text(), re.DOTALL)
    assert workflow is not None
    steps = yaml.safe_load(workflow[1])["jobs"]["winnow"]["steps"]
    assert set(steps[-1]["with"]) <= set(ACTION["inputs"])


@pytest.mark.usefixtures("trace")
@pytest.mark.parametrize(
    ("react", "start"),
    [("crash()", "pass"), ("pass", "asyncio.get_running_loop().call_later(4, crash)")],
    ids=["sooner", "later"],
)
def test_a_like_crash_of_the_base_at_another_time_excuses_nothing(
    tmp_path: Path, react: str, start: str
) -> None:
    def committed(react: str, start: str) -> str:
        build(Path("scripted"), react, start)
        git("add", "scripted")
        git("commit", "--message", "a build")
        return git("rev-parse", "HEAD")

    at_the_second = "if len(changed_at) == 2: crash()"
    base, _ = committed(react, start), committed(at_the_second, "pass")
    failure = str(record(build(tmp_path / "head", at_the_second), DOWN, {"do": "settle"}, UP))
    (tmp_path / "found.json").write_text(json.dumps({"bugs": [], "failures": [failure]}))
    given = {"base": base, "target": "scripted/target.toml", "build_command": "true"}
    status, summary = run_action(tmp_path, action_that_finds(tmp_path), **given)
    assert (status, "may be new" in summary) == (1, True), summary


@pytest.mark.usefixtures("trace")
def test_an_old_bug_fails_no_change_though_its_recording_went_on_past_its_cause(
    tmp_path: Path,
) -> None:
    """The first input breaks both builds, but the change takes so long to die that more go in."""
    build(Path("scripted"), "crash()")
    base = commit("has-the-bug")
    slowly = "asyncio.get_running_loop().call_later(0.2, crash)"
    head = build(Path("scripted"), slowly, tables="quiet = 0.5", grace=2)
    commit("innocent")
    failure = str(record(head, DOWN, UP | {"wait": 0.1}, out=tmp_path / "old.trace"))
    (tmp_path / "found.json").write_text(json.dumps({"bugs": [], "failures": [failure]}))
    given = {"base": base, "target": "scripted/target.toml", "build_command": "true"}
    status, summary = run_action(tmp_path, action_that_finds(tmp_path), **given)
    assert (status, "The base has every one of" in summary) == (0, True), summary


@pytest.mark.usefixtures("trace")
def test_a_long_failure_is_minimized_before_it_is_bisected(
    tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    culprit = commit("culprit", BAD)
    noise: list[dict[str, object]] = [{"do": "host-send", "host": "h1", "to": "h3"}] * 15
    failure = str(record(tmp_path / "old", *noise, DOWN))
    (tmp_path / "found.json").write_text(json.dumps({"bugs": [], "failures": [failure]}))
    status, summary = run_action(tmp_path, action_that_finds(tmp_path), base="v1")
    assert (status, f"came in with commit {culprit}" in summary) == (1, True), summary
    replayed = re.findall(r"^(.*trace).*, new build: ", capfd.readouterr().err, re.MULTILINE)
    assert set(replayed) == {"minimal trace"}

"""`winnow bisect` over a git repository, whose build step writes the controller's mode."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.cli.test_commands import as_json, winnow
from tests.fixes.toy_builds import crash_trace, toy_build

BAD = "crash"
BUILD = """test -s mode && sed -i "s/^MODE = .*/MODE = \\"$(cat mode)\\"/" controller/target.toml"""


def git(*words: str) -> str:
    identity = ["-c", "user.name=test", "-c", "user.email=test@example.org"]
    return subprocess.check_output(["git", *identity, *words], text=True).strip()


def commit(subject: str, mode: str | None = None) -> str:
    Path(subject).touch()
    if mode is not None:
        Path("mode").write_text(mode)
    git("add", "--all")
    git("commit", "--message", subject)
    return git("rev-parse", "HEAD")


@pytest.fixture
def trace(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Leaves the test in a repository with one commit, which is sound and has the tag v1."""
    (tmp_path / "repository").mkdir()
    monkeypatch.chdir(tmp_path / "repository")
    git("init", "--initial-branch", "main")
    toy_build(Path("controller"))
    git("tag", "v1", commit("first", "sound"))
    return crash_trace(toy_build(tmp_path / "old", BAD), tmp_path / "failure.trace")


def test_the_commit_is_named_though_it_came_with_a_merge_and_another_does_not_build(
    trace: Path,
) -> None:
    git("switch", "--create", "feature")
    commit("does-not-build", "")
    commit("builds-again", "sound")
    culprit = commit("culprit", BAD)
    commit("after-it")
    git("switch", "main")
    commit("beside-it")
    git("merge", "--no-edit", "feature")
    last = commit("last")
    Path("mode").write_text("not committed")
    found = as_json("bisect", trace, "--good", "v1", "--bad", "main", "--build-command", BUILD)
    assert found["first_bad"] == culprit
    assert (git("rev-parse", "HEAD"), Path("mode").read_text()) == (last, "not committed")


def test_a_commit_that_does_not_build_stays_a_suspect(trace: Path) -> None:
    suspects = [commit("does-not-build", ""), commit("has-the-bug", BAD)]
    found = as_json("bisect", trace, "--good", "v1", "--build-command", BUILD, status=4)
    assert (found["first_bad"], found["suspects"]) == (None, suspects)


def test_even_if_winnow_was_started_by_a_program_that_ignores_its_children(trace: Path) -> None:
    """That is inherited, and makes every command seem to have exited with 0."""
    suspects = [commit("does-not-build", ""), commit("has-the-bug", BAD)]
    command = [sys.executable, "-m", "winnow", "bisect", str(trace), "--good", "v1", "--json"]
    command += ["--build-command", BUILD]
    done = subprocess.run(["env", "--ignore-signal=CHLD", *command], capture_output=True)
    assert (done.returncode, json.loads(done.stdout).get("suspects")) == (4, suspects)


def test_a_commit_that_is_wrongly_called_good_blames_no_later_one(trace: Path) -> None:
    called_good = commit("has-the-bug", BAD)
    commit("innocent")
    done = winnow("bisect", trace, "--good", called_good, "--build-command", BUILD)
    assert (done.returncode, "already in the oldest build" in done.stdout) == (4, True)


def test_a_revision_that_does_not_exist_is_bad_input(trace: Path) -> None:
    assert "is no commit" in as_json("bisect", trace, "--good", "v2", status=2)["error"]

"""`winnow bisect` over a git repository, whose build step writes the controller's mode."""

import json
import os
import select
import subprocess
import sys
from contextlib import suppress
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


def test_a_failed_build_is_noticed_though_winnows_parent_ignores_its_children(trace: Path) -> None:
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


def test_the_limit_of_time_ends_a_build_and_its_children(trace: Path, tmp_path: Path) -> None:
    commit("has-the-bug", BAD)
    build = f"sleep 100000 & echo $! > {tmp_path}/pid; wait"
    words = "--good", "v1", "--build-command", build, "--max-seconds", "3"
    (probe,) = as_json("bisect", trace, *words, status=4)["probes"]
    assert probe["reason"] == "the time ran out before it was built"
    with suppress(FileNotFoundError, ProcessLookupError):
        child = os.pidfd_open(int((tmp_path / "pid").read_text()))
        assert select.select([child], [], [], 60)[0]
        os.close(child)


def test_the_limit_of_time_ends_an_install(trace: Path) -> None:
    target = Path("controller/target.toml")
    target.write_text(f'install = ["sleep", "100000"]\n{target.read_text()}')
    found = as_json("fixed", trace, "--target", target, "--max-seconds", "2", status=4)
    assert found["verdict"] == "inconclusive"


def test_a_revision_that_does_not_exist_is_bad_input(trace: Path) -> None:
    assert "is no commit" in as_json("bisect", trace, "--good", "v2", status=2)["error"]


def generate_the_target_file() -> str:
    """Commits a Makefile that writes the target file, with the mode in it, and runs it."""
    git("mv", "controller/target.toml", "template")
    Path(".gitignore").write_text("target.toml\n")
    recipe = """test -s mode && sed "s/^MODE = .*/MODE = \\"$$(cat mode)\\"/" $< > $@"""
    Path("Makefile").write_text(f"controller/target.toml: template\n\t{recipe}\n")
    return commit("rule")


def test_each_commit_has_the_target_file_that_its_own_build_makes(trace: Path) -> None:
    good, culprit = generate_the_target_file(), commit("culprit", BAD)
    subprocess.run("make", check=True)
    words = ("--good", good, "--target", "controller", "--build-command", "make")
    assert as_json("bisect", trace, *words)["first_bad"] == culprit


def test_a_commit_whose_build_makes_no_target_file_is_not_judged_by_todays(trace: Path) -> None:
    good = generate_the_target_file()
    suspects = [commit("does-not-build", ""), commit("has-the-bug", BAD)]
    subprocess.run("make", check=True)
    words = ("--good", good, "--target", "controller", "--build-command", "make")
    assert as_json("bisect", trace, *words, status=4)["suspects"] == suspects


def test_a_build_that_needs_the_target_file_still_gets_todays(trace: Path) -> None:
    git("rm", "--cached", "controller/target.toml")
    Path(".gitignore").write_text("target.toml\n")
    good, culprit = commit("untracked"), commit("culprit", BAD)
    words = ("--good", good, "--target", "controller", "--build-command", BUILD)
    assert as_json("bisect", trace, *words)["first_bad"] == culprit


def move_a_link_to_a_bad_build() -> tuple[str, str]:
    toy_build(Path("next"), BAD)
    Path("current").symlink_to("controller")
    good = commit("linked")
    Path("current").unlink()
    Path("current").symlink_to("next")
    return good, commit("culprit")


def test_the_path_of_the_target_file_follows_each_commits_own_links(trace: Path) -> None:
    good, culprit = move_a_link_to_a_bad_build()
    assert as_json("bisect", trace, "--good", good, "--target", "current")["first_bad"] == culprit


@pytest.mark.parametrize("is_tracked", [False, True])
def test_the_target_files_path_follows_todays_links_if_a_commits_leave_its_clone(
    trace: Path, is_tracked: bool
) -> None:
    Path(".gitignore").write_text("" if is_tracked else "current\n")
    Path("current").symlink_to(Path("controller").absolute())
    good, culprit = commit("linked"), commit("culprit", BAD)
    words = ("--good", good, "--target", "current", "--build-command", BUILD)
    assert as_json("bisect", trace, *words)["first_bad"] == culprit


@pytest.mark.parametrize(
    ("command", "is_doubted"),
    [("mkdir build", True), ("cp controller/toy.py {bundle}", False), ("true", False)],
)
def test_a_bundle_in_todays_tree_is_doubted_if_the_build_leaves_it_alone(
    trace: Path, command: str, is_doubted: bool
) -> None:
    bundle, target = Path("build").absolute(), Path("controller/target.toml")
    bundle.mkdir()
    (bundle / "toy.py").write_bytes(Path("controller/toy.py").read_bytes())
    Path(".gitignore").write_text("build\n")
    text = target.read_text().replace("{here}", "{bundle}").replace('MODE = ""', f'MODE = "{BAD}"')
    target.write_text(f'bundle = "{bundle}"{text}')
    good = commit("bundled")
    commit("program.c")
    words = ("--good", good, "--build-command", command.format(bundle=bundle))
    found = as_json("bisect", trace, *words, status=4)
    assert (found["suspects"], bool(found["doubt"])) == ([good], is_doubted)

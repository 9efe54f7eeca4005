"""`winnow bisect --good` blames no innocent commit, and leaves the user's work as it is."""

import json
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from bench.farm.rig import wait_until
from tests.cli.test_commands import winnow
from tests.fixes.scripted import DOWN, build, record
from tests.fixes.test_commits import git
from winnow.fixes.commits import Repository
from winnow.trace.errors import BadInputError

BISECT = ("--good", "v1", "--confidence", "0.75")


def commit(subject: str, react: str | None = None) -> str:
    """With no `react`, it only adds an empty file."""
    Path(subject).touch()
    if react:
        build(Path("controller"), react)
    git("add", "--all")
    git("commit", "--message", subject)
    return git("rev-parse", "HEAD")


@pytest.fixture
def trace(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Leaves the test in an empty repository."""
    (tmp_path / "repository").mkdir()
    monkeypatch.chdir(tmp_path / "repository")
    git("init", "--initial-branch", "main")
    return record(build(tmp_path / "old", "crash()"), DOWN)


def first_bad(trace: Path, *words: str) -> object:
    return json.loads(winnow("bisect", trace, *BISECT, "--json", *words).stdout)["first_bad"]


def test_a_good_tag_on_a_release_branch_blames_no_innocent_commit(trace: Path) -> None:
    commit("first", "pass")
    commit("culprit", "crash()")
    git("switch", "--create", "release")
    git("tag", "v1", commit("hotfix-on-the-release-only", "pass"))
    git("switch", "main")
    commit("only-adds-an-empty-file")
    commit("last")
    assert first_bad(trace) is None


def test_the_commit_is_found_in_any_branch_of_a_merge_of_several(trace: Path) -> None:
    git("tag", "v1", commit("first", "pass"))
    git("switch", "--create", "notes")
    commit("only-adds-an-empty-file")
    git("switch", "--create", "feature", "main")
    culprit = commit("culprit", "crash()")
    git("switch", "main")
    git("merge", "--no-ff", "--no-edit", "notes", "feature")
    assert first_bad(trace) == culprit


def test_a_merge_that_undoes_a_fix_blames_no_innocent_commit_of_its_branch(trace: Path) -> None:
    commit("first", "crash()")
    git("branch", "feature")
    git("tag", "v1", commit("fix", "pass"))
    git("switch", "feature")
    commit("only-adds-an-empty-file")
    commit("more")
    git("switch", "main")
    git("merge", "--no-commit", "feature")
    merge = commit("merge-that-loses-the-fix", "crash()")
    assert first_bad(trace) == merge


def test_each_commit_is_built_with_its_own_submodules(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The build fetches the library only if it is missing, as a Makefile does."""
    for name in ("library", "product"):
        git("init", str(tmp_path / name))
    monkeypatch.chdir(tmp_path / "library")
    commit("sound")
    monkeypatch.chdir(tmp_path / "product")
    git("-c", "protocol.file.allow=always", "submodule", "add", str(tmp_path / "library"))
    good = commit("base")
    monkeypatch.chdir("library")
    commit("bug")
    git("push", "origin", "HEAD:refs/heads/newer")
    monkeypatch.chdir("..")
    bad = commit("takes-a-newer-library")
    repository = Repository(Path.cwd(), tmp_path / "scratch")
    fetch = "test -e library/sound || git -c protocol.file.allow=always submodule update --init"
    built = (repository.build(each, Path("target.toml"), fetch).parent for each in (bad, good))
    assert [(clone / "library" / "bug").exists() for clone in built] == [True, False]


def test_what_a_later_commit_built_is_not_judged_as_part_of_an_earlier_one(trace: Path) -> None:
    """The build copies each plug-in to an ignored folder. The bug came with a new plug-in."""
    run_them = """
        folder = os.path.dirname(__file__) + "/built"
        for name in os.listdir(folder):
            exec(open(f"{folder}/{name}").read())
    """
    build(Path("controller"), run_them, top='files = ["built"]')
    Path(".gitignore").write_text("built/\n")
    Path("plugins").mkdir()
    Path("plugins/routing.py").write_text("pass")
    git("tag", "v1", commit("first"))
    commit("second")
    Path("plugins/damping.py").write_text("crash()")
    culprit = commit("culprit")
    commit("last")
    make = "mkdir -p controller/built && cp plugins/*.py controller/built"
    subprocess.run(make, shell=True, check=True)
    assert first_bad(trace, "--build-command", make) == culprit


@pytest.fixture
def culprit(trace: Path) -> str:
    """Makes three commits, and gives the second, which has the bug."""
    git("tag", "v1", commit("first", "pass"))
    culprit = commit("culprit", "crash()")
    commit("notes")
    return culprit


def begin_some_work() -> dict[str, object]:
    Path("notes").write_text("staged")
    git("add", "notes")
    Path("notes").write_text("a day's work, not yet committed")
    Path("draft").write_text("a new file, not yet added")
    return state_of_the_work()


def state_of_the_work() -> dict[str, object]:
    return {
        "branch": git("rev-parse", "--abbrev-ref", "HEAD"),
        "staged": git("diff", "--cached", "--name-status"),
        **{name: Path(name).exists() and Path(name).read_text() for name in ("notes", "draft")},
    }


def first_bad_by_an_alias(trace: Path, *more: str) -> object:
    """git sets GIT_DIR for an alias that runs in a submodule or in a linked work tree."""
    alias = f"alias.find-bug=!{shlex.quote(sys.executable)} -m winnow bisect"
    words = ["git", "-c", alias, "find-bug", str(trace), *BISECT, "--json", *more]
    return json.loads(subprocess.run(words, capture_output=True, check=False).stdout)["first_bad"]


def test_in_a_submodule_it_deletes_no_uncommitted_work(
    trace: Path, culprit: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "product").mkdir()
    monkeypatch.chdir(tmp_path / "product")
    git("init")
    git("-c", "protocol.file.allow=always", "submodule", "add", "../repository", "part")
    monkeypatch.chdir("part")
    before = begin_some_work()
    found = first_bad_by_an_alias(trace, "--build-command", "git reset --hard")
    assert (state_of_the_work(), found) == (before, culprit)


def test_in_a_linked_work_tree_it_keeps_the_branch_and_the_index(
    trace: Path, culprit: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    git("worktree", "add", "-b", "work", str(tmp_path / "linked"))
    monkeypatch.chdir(tmp_path / "linked")
    before = begin_some_work()
    found = first_bad_by_an_alias(trace)
    assert (state_of_the_work(), found) == (before, culprit)


def test_with_the_index_named_in_the_environment_it_keeps_what_is_staged(
    trace: Path, culprit: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    before = begin_some_work()
    monkeypatch.setenv("GIT_INDEX_FILE", str(Path(".git/index").absolute()))
    found = first_bad(trace)
    assert (state_of_the_work(), found) == (before, culprit)


def test_a_good_commit_on_a_merged_branch_hides_the_commits_before_it(trace: Path) -> None:
    commit("first", "pass")
    git("switch", "--create", "feature")
    commit("an-earlier-culprit", "crash()")
    for subject in "abcd":
        commit(subject)
    git("tag", "v1", commit("fix", "pass"))
    culprit = commit("culprit", "crash()")
    git("switch", "main")
    git("merge", "--no-ff", "--no-edit", "feature")
    assert first_bad(trace) == culprit


@pytest.mark.usefixtures("trace")
def test_a_commit_from_before_the_target_file_was_moved_keeps_its_own(tmp_path: Path) -> None:
    first, own = commit("first", "pass"), Path("controller/target.toml").read_text()
    git("mv", "controller/target.toml", "controller/moved.toml")
    Path("controller/moved.toml").write_text(own.replace("[env]", '[env]\nFEATURE = "on"'))
    commit("moves-it")
    built = Repository(Path.cwd(), tmp_path).build(first, Path("controller/moved.toml"), None)
    assert built.read_text() == own


@pytest.mark.usefixtures("trace")
def test_a_build_runs_under_bash_and_may_leave_a_daemon_behind(tmp_path: Path) -> None:
    first, ended = commit("first", "pass"), tmp_path / "ended"
    waiting = f"for _ in {{1..200}}; do [[ -e {tmp_path}/go ]] || sleep 0.1; done"
    command = f"({waiting}; touch {ended}) & source /dev/null"
    Repository(Path.cwd(), tmp_path).build(first, Path("controller/target.toml"), command)
    assert not ended.exists()
    (tmp_path / "go").touch()
    wait_until(ended.exists, 30)


@pytest.mark.usefixtures("trace")
def test_a_commit_message_may_be_in_another_encoding(tmp_path: Path) -> None:
    git("config", "i18n.commitEncoding", "ISO-8859-1")
    (tmp_path / "message").write_bytes(b"caf\xe9")
    git("commit", "--quiet", "--allow-empty", "--file", str(tmp_path / "message"))
    assert Repository(Path.cwd(), tmp_path).describe("HEAD").endswith("(caf\xe9)")


@pytest.mark.usefixtures("trace")
def test_no_commit_is_judged_by_another_controllers_deleted_target_file(tmp_path: Path) -> None:
    demo = build(Path("demo"), "pass") / "target.toml"
    demo.write_text(demo.read_text().replace('"toy"', '"demo"'))
    first = commit("first")
    git("rm", "-r", "demo")
    commit("adds-the-target", "pass")
    with pytest.raises(BadInputError, match="may or may not have been demo"):
        Repository(Path.cwd(), tmp_path).build(first, Path("controller/target.toml"), None)


@pytest.mark.usefixtures("trace")
def test_a_target_file_that_stood_beside_todays_was_not_moved_there(tmp_path: Path) -> None:
    build(Path("demo"), "pass")
    first, _ = commit("first"), commit("adds-the-target", "pass")
    git("rm", "-r", "demo")
    commit("drops-the-demo")
    built = Repository(Path.cwd(), tmp_path).build(first, Path("controller/target.toml"), None)
    assert built.parent.name == "controller"

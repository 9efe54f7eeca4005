"""A run gets its build as it was frozen, and the rest of the machine as the user has it."""

import json
import shutil
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.testbed.toys import LINK_DOWN, SETTLE, all_of, run, toy
from winnow.builds import bundles, view
from winnow.builds.layers import Layer
from winnow.builds.store import COPY_ROOM_VARIABLE, INSTALLS_VARIABLE
from winnow.builds.trees import ProvidedTree
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.replay.stepping import SteppingReplayer
from winnow.testbed.clock import skipping
from winnow.testbed.clock.skipping import REAL_TIME_VARIABLE
from winnow.testbed.errors import ControllerError
from winnow.testbed.options import Options
from winnow.testbed.processes.installs import install, tree_of
from winnow.testbed.system.namespaces import Namespaces, NamespacesDeniedError
from winnow.trace.errors import BadInputError
from winnow.trace.events import StateChange, Trace
from winnow.trace.outcome import Reason
from winnow.trace.targets.build import build_of
from winnow.trace.targets.target import StatePattern, Target, TargetFile
from winnow.trace.targets.target_file import load_target

KILL = {"do": "run", "replica": 0, "command": ["kill", "-HUP", "{pid}"]}


@pytest.fixture
def project(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.setenv(INSTALLS_VARIABLE, str(tmp_path / "in,st:alls"))
    for name in (".git", "dist", "lib"):
        (tmp_path / "project" / name).mkdir(parents=True)
        (tmp_path / "project" / name / "word").write_text("old\n")
    return tmp_path / "project"


@pytest.fixture(params=["allowed", "denied"])
def with_and_without_namespaces(
    request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch
) -> None:
    def deny() -> Namespaces:
        raise NamespacesDeniedError("this system denies user namespaces")

    if request.param == "denied":
        monkeypatch.setattr(Namespaces, "open", deny)


@pytest.fixture(params=["small", "large"])
def of_either_size(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    """A build that is too large to copy gets an overlay."""
    if request.param == "large":
        monkeypatch.setenv(COPY_ROOM_VARIABLE, "0")


def _target(project: Path, script: str, part: str = "bundle", **env: str) -> Target:
    """The toy, started by a script in that part of its build. The script's folder is $OWN."""
    (project / "dist/start").write_text(f'OWN=$(dirname "$0")\n{script}\nexec "$@"')
    keys, folder = {
        "bundle": ('bundle = "dist"', "{bundle}"),
        "files": ('files = ["dist"]', "{here}/dist"),
        "install": (
            'install = ["cp", "{here}/dist/start", "{here}/dist/word", "{installed}"]',
            "{installed}",
        ),
    }[part]
    (project / "toy.py").write_bytes(toy().files[0].content)
    command = json.dumps(["sh", "-e", f"{folder}/start", *toy().command])
    (project / "target.toml").write_text(f'name = "toy"\ncommand = {command}\n{keys}')
    said = (StatePattern("said", r"said (?P<words>.*)"),)
    return replace(load_target(project), states=said, check=toy().check, env=env)


def _said(trace: Trace) -> list[str]:
    return [dict(each.groups)["words"] for each in all_of(trace, StateChange)]


@pytest.mark.parametrize("part", ["bundle", "files", "install"])
def test_a_trace_keeps_its_build_when_the_working_tree_changes(project: Path, part: str) -> None:
    recorded = run(project.parent, _target(project, "echo said $(cat $OWN/word)", part), LINK_DOWN)
    (project / "dist/word").write_text("new\n")
    again = run(project.parent, recorded.header.target, LINK_DOWN)
    assert _said(recorded) == _said(again) == ["old"]


@pytest.mark.parametrize(
    "change",
    ["echo new > lib/word", "rm lib/word", "ln -sfn next current", "mv next/word lib/older-word"],
)
def test_a_replay_on_a_changed_working_tree_is_no_miss(project: Path, change: str) -> None:
    layout = "mkdir next; echo new > next/word; ln -s lib current"
    subprocess.run(["sh", "-ec", layout], cwd=project, check=True)
    script = f"""[ "$(cat {project}/current/*word)" != old ] || set -- timeout 3 "$@" """
    recorded = run(project.parent, _target(project, script), LINK_DOWN, SETTLE | {"wait": 4})
    assert Replayer(recorded).attempt().outcome == "reproduced"
    subprocess.run(["sh", "-ec", change], cwd=project, check=True)
    attempt = Replayer(recorded).attempt()
    assert (attempt.outcome, attempt.cause) == ("inconclusive", Reason.LATER_CODE)


@pytest.mark.parametrize(
    ("before", "change"),
    [
        ("rm -r .git", "echo true > lib/bug.sh"),
        ("rm -r .git", "rm lib/bug.sh"),
        ("rm -r .git", "echo 'shift 2' > lib/fix.sh"),
        ("true", "rm -r .git lib"),
    ],
    ids=["an edit with no repository", "a removal", "a new file", "a machine that lacks it all"],
)
def test_a_replay_on_other_code_is_no_miss_though_no_repository_is_there(
    project: Path, before: str, change: str
) -> None:
    (project / "lib/bug.sh").write_text('set -- timeout 3 "$@"\n')
    subprocess.run(["sh", "-ec", before], cwd=project, check=True)
    script = f'eval "$(cat {project}/lib/bug.sh {project}/lib/fix.sh 2> /dev/null)"'
    recorded = run(project.parent, _target(project, script), LINK_DOWN, SETTLE | {"wait": 4})
    subprocess.run(["sh", "-ec", change], cwd=project, check=True)
    attempt = Replayer(recorded).attempt()
    assert (attempt.outcome, attempt.cause) == ("inconclusive", Reason.LATER_CODE)


def test_a_program_that_a_machine_has_elsewhere_on_its_path_takes_no_verdict(project: Path) -> None:
    (tools := project.with_name("tools")).mkdir()
    shutil.copy("/bin/cat", tools)
    script = f'PATH={tools}:$PATH env cat $OWN/word; [ -z "$BUG" ] || set -- timeout 3 "$@"'
    target = _target(project, script, BUG="on")
    recorded = run(project.parent, target, LINK_DOWN | {"wait": 4}).header.target
    assert recorded.unfrozen
    shutil.rmtree(tools)
    again = run(project.parent, replace(recorded, env={}), LINK_DOWN)
    assert again.summary.outcome.ending == "clean"


def test_a_debugger_can_attach_to_a_stepped_replay_that_reads_the_working_tree(
    project: Path,
) -> None:
    script = f"""cat {project}/lib/word; grep TracerPid /proc/$$/status > {project}/tracer
        set -- timeout 3 "$@" """
    recorded = run(project.parent, _target(project, script), LINK_DOWN, SETTLE | {"wait": 4})
    assert recorded.header.target.unfrozen
    SteppingReplayer(recorded, None, Mock()).attempt()
    assert (project / "tracer").read_text().split() == ["TracerPid:", "0"]


@pytest.mark.parametrize("changed", ["lib/word", "dist/word", "lib/another-word"])
@pytest.mark.parametrize("part", ["bundle", "files", "install"])
def test_a_trace_never_passes_on_later_code_that_it_reaches_by_an_absolute_path(
    project: Path, part: str, changed: str
) -> None:
    # It crashes unless some word is new.
    script = f"""echo started >> {project}/lib/log; cat {project}/lib/log
        grep -q new $OWN/word {project}/*/*word || set -- timeout 3 "$@" """
    recorded = run(project.parent, _target(project, script, part), LINK_DOWN | {"wait": 4})
    assert recorded.summary.violation
    (project / changed).write_text("new\n")
    again = run(project.parent, recorded.header.target, LINK_DOWN | {"wait": 4})
    assert again.summary.outcome.reason is Reason.LATER_CODE
    assert f"read {project / changed}, which has changed" in again.summary.unjudged


def test_an_edit_that_no_run_reads_takes_no_verdict_from_a_trace(project: Path) -> None:
    script = f"""echo started >> {project}/lib/log; cat {project}/lib/log {project}/lib/word
        [ -z "$BUG" ] || set -- timeout 3 "$@" """
    target = _target(project, script, BUG="on")
    recorded = run(project.parent, target, LINK_DOWN | {"wait": 4}).header.target
    assert recorded.unfrozen and build_of(recorded) == build_of(target)
    (project / "lib/notes").write_text("new\n")
    (project / "lib/word").write_text("old\n")
    again = run(project.parent, replace(recorded, env={}), LINK_DOWN)
    assert again.summary.outcome.ending == "clean"


@pytest.mark.parametrize("part", ["bundle", "files", "install"])
def test_a_controller_finds_what_is_in_its_working_tree(project: Path, part: str) -> None:
    target = _target(project, f"echo said $(cat {project}/lib/*)", part)
    assert _said(run(project.parent, target, LINK_DOWN)) == ["old"]


@pytest.mark.parametrize("part", ["bundle", "files", "install"])
def test_a_controller_can_keep_a_log_in_its_working_tree(project: Path, part: str) -> None:
    target = _target(project, f"echo started >> {project}/lib/log", part)
    assert run(project.parent, target, LINK_DOWN).summary.violation is None
    assert (project / "lib/log").read_text() == "started\n"


def test_a_target_is_the_same_in_any_working_tree(project: Path) -> None:
    target = _target(project, "")
    assert _target(project.rename(project.with_name("other")), "") == target


@pytest.mark.parametrize("moved", ["$OWN/sub", "$PROJECT/lib/word"])
@pytest.mark.usefixtures("of_either_size")
def test_a_controller_can_rename_in_its_build_as_in_any_folder(project: Path, moved: str) -> None:
    (project / "dist/sub").mkdir()
    (project / "dist/sub/word").touch()
    rename = f"'{sys.executable}' -c 'import os, sys; os.rename(*sys.argv[1:])'"
    script = f"{rename} {moved} $OWN/moved && echo said done"
    target = _target(project, script, PROJECT=str(project))
    assert _said(run(project.parent, target, LINK_DOWN)) == ["done"]


def _in_python(code: str) -> str:
    return f"'{sys.executable}' -c \"import os; {code}\""


@pytest.mark.parametrize("part", ["bundle", "install"])
@pytest.mark.usefixtures("of_either_size")
def test_a_rename_out_of_the_build_by_a_link_lasts_for_that_run_alone(
    project: Path, part: str
) -> None:
    rename = _in_python("os.rename('current/word', 'taken')")
    script = f"ln -s $OWN current; {rename}; test ! -e $OWN/word; echo said $(cat taken)"
    assert _said(run(project.parent, target := _target(project, script, part), LINK_DOWN)) == [
        "old"
    ]
    assert tree_of(target).layers[0].damaged_files("urgent") == []


def test_a_failure_of_a_build_that_renames_comes_back_in_real_time(
    project: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = _in_python("os.rename('$OWN/word', 'taken')") + '; set -- timeout 3 "$@"'
    recorded = run(project.parent, _target(project, script), LINK_DOWN, SETTLE | {"wait": 4})
    monkeypatch.setenv(REAL_TIME_VARIABLE, "1")
    assert Replayer(recorded).attempt().outcome == "reproduced"


def test_a_rename_of_a_missing_file_into_the_build_fails_as_in_any_folder(project: Path) -> None:
    rename = _in_python("os.rename('none', '$OWN/word')")
    script = f"echo said $({rename} 2>&1 | grep -o '^[A-Za-z]*Error') $(cat $OWN/word)"
    assert _said(run(project.parent, _target(project, script), LINK_DOWN)) == [
        "FileNotFoundError old"
    ]


@pytest.mark.parametrize(
    ("making", "taken", "error"),
    [
        ("mkdir", "sub", "Directory not empty"),
        ("touch", "sub", "Is a directory"),
        ("mkdir", "word", "Not a directory"),
    ],
)
def test_a_rename_to_a_name_that_the_build_has_fails_as_in_any_folder_and_takes_no_verdict(
    project: Path, making: str, taken: str, error: str
) -> None:
    (project / "dist/sub").mkdir()
    (project / "dist/sub/word").touch()
    rename = _in_python(f"os.rename('new', '$OWN/{taken}')")
    script = f"""{making} new; echo said $({rename} 2>&1 | grep -o '{error}'; ls -d new; ls -A $OWN)
        set -- timeout 3 "$@" """
    recorded = run(project.parent, _target(project, script), LINK_DOWN | {"wait": 4})
    assert _said(recorded) == [f"{error} new start sub word"] and recorded.summary.violation


def test_a_reader_always_finds_a_whole_file_where_a_rename_replaces_one_in_the_build(
    project: Path,
) -> None:
    rename = _in_python("[os.rename(f'new{it}', '$OWN/word') for it in range(20)]")
    script = f"""for it in $(seq 0 19); do echo new > new$it; done
        (until [ -e finished ]; do [ -s $OWN/word ] || : > torn; done) &
        {rename}; touch finished; wait; echo said $(cat $OWN/word; ls torn 2> /dev/null)"""
    assert _said(run(project.parent, _target(project, script), LINK_DOWN)) == ["new"]


@pytest.mark.parametrize("part", ["bundle", "install"])
@pytest.mark.usefixtures("of_either_size")
def test_what_a_controller_writes_in_its_build_lasts_for_that_run_alone(
    project: Path, part: str
) -> None:
    script = "echo said $(cat $OWN/word) >> $OWN/log; echo more >> $OWN/word"
    log = "{bundle}/log" if part == "bundle" else "{installed}/log"
    target = replace(_target(project, script, part), logs=(log,))
    restart = [{"do": f"controller-{what}", "replica": 0} for what in ("crash", "start")]
    for _ in range(2):
        assert _said(run(project.parent, target, *restart)) == ["old", "old more"]
    (layer,) = tree_of(target).layers
    assert not (layer.folder / "log").exists() and layer.damaged_files("urgent") == []


@pytest.mark.usefixtures("with_and_without_namespaces")
@pytest.mark.parametrize("part", ["bundle", "install"])
def test_a_changed_build_is_repaired_before_a_run(project: Path, part: str) -> None:
    target = _target(project, "echo said $(cat $OWN/word)", part)
    install(target)
    (tree_of(target).layers[0].folder / "word").write_text("odd\n")
    assert _said(run(project.parent, target, LINK_DOWN)) == ["old"]


@pytest.mark.usefixtures("with_and_without_namespaces")
@pytest.mark.parametrize("failure", ["exit 1", 'set -- timeout 3 "$@"'])
def test_a_failure_that_the_disks_silent_damage_has_caused_is_not_the_builds(
    project: Path, failure: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Layer, "_statuses", lambda _: "a disk's damage changes no ctime")
    monkeypatch.setattr(ProvidedTree, "_is_untouched", lambda *_: True)
    target = _target(project, f"grep -q old $OWN/word || {failure}")
    install(target)
    (tree_of(target).layers[0].folder / "word").write_text("odd\n")
    with pytest.raises(ControllerError, match="has now repaired it") as raised:
        run(project.parent, target, LINK_DOWN | {"wait": 4})
    assert raised.value.outcome.ending == "lost"
    assert run(project.parent, target, LINK_DOWN | {"wait": 4}).summary.violation is None


def test_a_repair_writes_through_no_link_that_was_left_in_the_build(project: Path) -> None:
    (project / "dist/sub").mkdir()
    (project / "dist/sub/word").write_text("own")
    install(target := _target(project, ""))
    folder = tree_of(target).layers[0].folder
    (folder / "sub").rename(folder / "aside")
    (folder / "sub").symlink_to(project / "lib")
    install(target)
    assert [(it / "word").read_text() for it in (folder / "sub", project / "lib")] == [
        "own",
        "old\n",
    ]


def test_a_bundle_whose_archive_is_damaged_is_refused_and_then_packed_again(project: Path) -> None:
    target = _target(project, "")
    assert target.bundle
    bundles.archive_of(target.bundle).write_bytes(b"junk")
    with pytest.raises(BadInputError, match="is damaged"):
        install(target)
    install(_target(project, ""))


def test_a_python_controller_finds_only_its_own_files_in_its_folders(tmp_path: Path) -> None:
    command = ("sh", "-c", 'echo said $(ls -A {here}/plugins); exec "$@"', "sh", *toy().command)
    files = (*toy().files, TargetFile("plugins/routes.py", b"pass"))
    said = (StatePattern("said", r"said (?P<words>.*)"),)
    target = replace(toy(), command=command, files=files, states=said)
    assert _said(run(tmp_path, target, LINK_DOWN)) == ["routes.py"]


@pytest.mark.usefixtures("of_either_size")
def test_a_log_behind_a_link_in_a_bundle_is_read_without_its_old_lines(project: Path) -> None:
    (project / "dist/data").mkdir()
    (project / "dist/data/log").write_text("said long ago\n")
    (project / "dist/logs").symlink_to("data")
    target = _target(project, 'echo said now >> "$OWN/logs/log"')
    for log in ("{bundle}/logs/log", "{bundle}/data/log"):
        assert _said(run(project, replace(target, logs=(log,)), SETTLE)) == ["now"]


def test_an_empty_folder_that_a_bundle_has_lost_is_put_back(project: Path) -> None:
    (project / "dist/spool").mkdir()
    target = _target(project, 'touch "$OWN/spool/job"; echo said done')
    install(target)
    assert target.bundle
    (bundles.unpacked_folder(target.bundle) / "spool").rmdir()
    assert _said(run(project, target, SETTLE)) == ["done"]


def test_another_build_gets_the_help_that_the_recorded_one_needed(project: Path) -> None:
    (project / "dist/sub").mkdir()
    rename = f"""cd "$OWN"; {sys.executable} -c "import os; os.rename('sub', 'moved')" """
    trace = run(project, _target(project, rename), KILL)
    other = _target(project, rename, CHANGED="yes")
    assert Replayer(trace, other).attempt(real_time=True).outcome == "reproduced"


def test_a_refused_link_that_the_controller_makes_up_for_costs_no_verdict(project: Path) -> None:
    target = _target(project, 'ln "$OWN/word" word || cp "$OWN/word" word')
    assert run(project, target, KILL).summary.outcome.ending == "violated"


@pytest.mark.parametrize(
    ("name", "real_time"),
    [("project/lib/word", False), ("project/lib/word", True), ("a.sh", False)],
)
@pytest.mark.usefixtures("calm_machine")
def test_a_recording_that_was_not_traced_does_not_pass_on_later_code(
    project: Path, name: str, real_time: bool
) -> None:
    (code := project.parent / name).write_text("old\n")
    script = f"""[ "$(cat {code})" != old ] || export MODE=crash"""
    target, untraced = _target(project, script), Options(real_time=True)
    recorded = run(project.parent, target, LINK_DOWN, options=untraced)
    assert recorded.summary.violation and not recorded.header.target.unfrozen
    code.write_text("new\n")
    attempt = Replayer(recorded, options=Options(real_time=real_time)).attempt()
    assert (attempt.outcome, attempt.cause) == ("inconclusive", Reason.LATER_CODE)


@pytest.mark.parametrize("is_recording_traced", [True, False])
@pytest.mark.usefixtures("calm_machine")
def test_a_trace_does_not_pass_on_later_code_where_nothing_can_be_traced(
    project: Path, is_recording_traced: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    target = _target(project, f"""[ "$(cat {project}/lib/word)" != old ] || export MODE=crash""")
    options = Options(real_time=not is_recording_traced)
    recorded = run(project.parent, target, LINK_DOWN, options=options)
    monkeypatch.setattr(skipping, "TIMEKEEPER", project / "missing")
    assert Replayer(recorded).attempt().outcome == "reproduced"
    assert Replayer(recorded).attempt(Subsequence(())).outcome == "missed"
    (project / "lib/word").write_text("new\n")
    assert Replayer(recorded).attempt().cause is Reason.LATER_CODE


@pytest.mark.parametrize("move", ["mv $OWN/word taken", "mv $(mktemp -p /dev/shm) job; rm job"])
def test_a_failure_counts_in_an_untraced_run_after_a_copy_has_made_up_for_a_rename(
    project: Path, move: str
) -> None:
    target = _target(project, f"{move}; export MODE=crash")
    assert run(project.parent, target, LINK_DOWN, options=Options(real_time=True)).summary.violation


@pytest.mark.usefixtures("of_either_size")
@pytest.mark.parametrize("manner", ["skipping", "a certificate", "--real-time", "no ptrace"])
def test_a_controller_can_rename_and_link_in_its_build_however_it_is_run(
    project: Path, manner: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    if manner == "no ptrace":
        monkeypatch.setattr(skipping, "TIMEKEEPER", project / "missing")
    monkeypatch.setenv(REAL_TIME_VARIABLE, str(int(manner == "--real-time")))
    code = "log = open('$OWN/word', 'a'); os.link(log.name, 'same'); os.rename(log.name, 'old')"
    target = _target(project, f"env -u LD_PRELOAD {_in_python(code)} 2> /dev/null; echo said done")
    options = Options(real_time=manner == "a certificate")
    assert _said(run(project.parent, target, LINK_DOWN, options=options)) == ["done"]


@pytest.mark.usefixtures("with_and_without_namespaces")
def test_no_run_changes_the_machines_copy_of_its_build(project: Path) -> None:
    target = _target(project, "echo said $(cat $OWN/word); echo new > $OWN/word")
    assert _said(run(project.parent, target, LINK_DOWN)) == ["old"]
    assert tree_of(target).layers[0].damaged_files("urgent") == []


def test_a_path_that_install_has_written_leads_to_the_runs_own_copy(project: Path) -> None:
    target = _target(
        project, "echo new > $(cat $OWN/path)/word; echo said $(cat $OWN/word)", "install"
    )
    script = "cp {here}/dist/start {installed}; echo {installed} > {installed}/path"
    target = replace(target, install=("sh", "-c", script))
    assert _said(run(project.parent, target, LINK_DOWN)) == ["new"]


def test_a_build_is_not_copied_to_where_no_program_may_run(
    project: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(view, "_is_noexec", lambda _folder: True)
    target = _target(project, "echo said $OWN")
    for options in (Options(), Options(real_time=True)):
        said = _said(run(project.parent, target, LINK_DOWN, options=options))
        assert said == [str(tree_of(target).layers[0].folder)]
    monkeypatch.setenv(REAL_TIME_VARIABLE, "1")
    with pytest.raises(ControllerError, match="without noexec"):
        run(project.parent, target, LINK_DOWN)

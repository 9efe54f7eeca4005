"""A build in which the bug is untouched, and only Winnow's view of it has changed, is not fixed."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.cli.test_commands import winnow
from tests.fixes.scripted import DOWN, UP, assert_not_fixed, build, check, record
from winnow import api
from winnow.trace.removal import remove_folder

ONE_LEADER = r"""
[[state]]
name = "leader"
pattern = 'leader is (?P<leader>\d+)'
[[invariant]]
name = "one-leader"
state = "leader"
"""


def split_brain(folder: Path, words: str = "leader is", tables: str = ONE_LEADER) -> Path:
    """After a port status, each of two replicas takes itself for the leader."""
    react, start = f"print('{words}', replica)", f"print('{words} 0')"
    return build(folder, react, start, replicas=2, tables=tables)


def test_rewording_the_log_line_that_an_invariant_rests_on_fixes_nothing(tmp_path: Path) -> None:
    trace = record(split_brain(tmp_path / "old"), DOWN)
    new = split_brain(tmp_path / "new", words="the leader is now")
    assert_not_fixed(trace, new, "the invariant judged nothing on the new build")


def test_a_laxer_pattern_in_the_new_target_file_fixes_nothing(tmp_path: Path) -> None:
    trace = record(split_brain(tmp_path / "old"), DOWN)
    new = split_brain(tmp_path / "new", tables=ONE_LEADER.replace(r"\d+", "0"))
    assert_not_fixed(trace, new, "the controller is the same, byte for byte")


def test_a_laxer_invariant_in_the_new_builds_bundle_fixes_nothing(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def bundled(name: str, script: str) -> Path:
        invariant = (
            '[[invariant]]\nname = "own"\ncommand = ["sh", "{bundle}/check.sh", "{state_dir}"]'
        )
        folder = build(
            tmp_path / name, "open(os.environ['STATE'] + '/harm', 'w')", tables=invariant
        )
        text = (folder / "target.toml").read_text().replace("[env]", '[env]\nSTATE = "{state_dir}"')
        (folder / "target.toml").write_text(f'bundle = "dist"\n{text}')
        (folder / "dist").mkdir()
        (folder / "dist/check.sh").write_text(script)
        return folder

    monkeypatch.setenv("WINNOW_INSTALLS", str(tmp_path / "installs"))
    trace = record(bundled("old", 'test ! -e "$1/harm" || { echo harm; exit 1; }'), DOWN)
    for unpacked in (tmp_path / "installs/bundles").glob("?" * 64):
        remove_folder(unpacked)
    assert api.replay(trace, target=bundled("new", "true")).reproduced == 1


@pytest.mark.parametrize(
    ("variable", "command"),
    [
        ('PATH = "{bundle}:/usr/bin:/bin"', ["check-harm"]),
        ('CHECK = "{bundle}/check-harm"', ["sh", "-c", "$CHECK"]),
        ('PATH = "{here}:/usr/bin:/bin"', ["check-harm"]),
        ("", ["./check-harm"]),
        ('CHECK = "{here}/check-harm"', ["sh", "-c", "$CHECK"]),
    ],
)
def test_a_laxer_script_fixes_nothing_however_the_invariants_command_finds_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, variable: str, command: list[str]
) -> None:
    def with_script(name: str, script: str) -> Path:
        invariant = f'[[invariant]]\nname = "own"\ncommand = {json.dumps(command)}'
        folder = build(
            tmp_path / name, "open(os.environ['STATE'] + '/harm', 'w')", tables=invariant
        )
        env = f'[env]\nSTATE = "{{state_dir}}"\n{variable}'
        text = (folder / "target.toml").read_text().replace("[env]", env)
        (folder / "target.toml").write_text(f'bundle = "dist"\nfiles = ["check-harm"]\n{text}')
        (folder / "dist").mkdir()
        for path in (folder / "check-harm", folder / "dist/check-harm"):
            path.write_text(f"#!/bin/sh\n{script}\n")
            path.chmod(0o755)
        return folder

    monkeypatch.setenv("WINNOW_INSTALLS", str(tmp_path / "installs"))
    trace = record(with_script("old", 'test ! -e "$STATE/harm" || { echo harm; exit 1; }'), DOWN)
    for unpacked in (tmp_path / "installs/bundles").glob("?" * 64):
        remove_folder(unpacked)
    assert api.replay(trace, target=with_script("new", "true")).reproduced == 1


def test_a_laxer_limit_in_a_variable_that_an_invariant_reads_fixes_nothing(tmp_path: Path) -> None:
    def with_limit(name: str, limit: int) -> Path:
        script = 'test $(ls "$STATE" | grep -c harm) -le $LIMIT || (echo harm; exit 1)'
        invariant = f'[[invariant]]\nname = "own"\ncommand = {json.dumps(["sh", "-c", script])}'
        folder = build(
            tmp_path / name, "open(os.environ['STATE'] + '/harm', 'w')", tables=invariant
        )
        env = f'[env]\nSTATE = "{{state_dir}}"\nLIMIT = "{limit}"'
        target = folder / "target.toml"
        target.write_text(target.read_text().replace("[env]", env))
        return folder

    trace = record(with_limit("old", 0), DOWN)
    assert api.replay(trace, target=with_limit("new", 99)).reproduced == 1


def judged_by(folder: Path, script: str, react: str, **settings: str) -> Path:
    invariant = f'[[invariant]]\nname = "own"\ncommand = {json.dumps(["sh", "-c", script])}'
    return build(folder, react, tables=invariant, grace=2, **settings)


HARM = "open('harm', 'w')"


@pytest.mark.parametrize(
    ("script", "old", "new"),
    [
        ('test ! -e harm || test -n "$UNCHECKED"', {}, {"env": 'UNCHECKED = "yes"'}),
        (
            "test $(ls | grep -c harm) -le {limit}",
            {"top": 'lists.limit = "0"'},
            {"top": 'lists.limit = "9"'},
        ),
    ],
)
def test_a_new_variable_or_a_laxer_limit_in_a_list_fixes_nothing(
    tmp_path: Path, script: str, old: dict[str, str], new: dict[str, str]
) -> None:
    trace = record(judged_by(tmp_path / "old", script, HARM, **old), DOWN)
    assert api.replay(trace, target=judged_by(tmp_path / "new", script, HARM, **new)).reproduced


def test_moving_what_the_invariant_looks_at_together_with_its_variable_fixes_nothing(
    tmp_path: Path,
) -> None:
    script, react = 'test ! -e "$MARK"', "open(os.environ['MARK'], 'w')"
    trace = record(judged_by(tmp_path / "old", script, react, env='MARK = "{here}/harm"'), DOWN)
    new = judged_by(tmp_path / "new", script, react, env='MARK = "{state_dir}/harm"')
    assert api.replay(trace, target=new).reproduced


@pytest.mark.parametrize("script", ["test ! -e {here}/logs/today", "! grep -rqx harm ."])
def test_a_recorded_invariant_sees_what_the_new_build_writes_beside_its_files(
    tmp_path: Path, script: str
) -> None:
    react = "os.makedirs('logs', exist_ok=True); print('harm', file=open('logs/today', 'w'))"
    trace = record(judged_by(tmp_path / "old", script, react), DOWN)
    assert api.replay(trace, target=judged_by(tmp_path / "new", "true", react)).reproduced


def test_a_fix_may_change_the_controllers_own_variables_and_files(tmp_path: Path) -> None:
    script = "test -e started -a ! -e harm"
    react, start = f"os.environ['CAREFUL'] == 'yes' or {HARM}", "open('started', 'w')"
    old = judged_by(tmp_path / "old", script, react, start=start, env='CAREFUL = "no"')
    new = judged_by(tmp_path / "new", script, react, start=f"{start}; 1", env='CAREFUL = "yes"')
    counts = api.replay(record(old, DOWN), times=3, target=new).counts
    assert counts.clean and not (counts.reproduced or counts.other_violations)


def test_a_replay_on_another_build_keeps_its_first_judge_when_it_is_saved_and_sent_on(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def bundled(name: str, script: str) -> Path:
        folder = judged_by(tmp_path / name, "sh {bundle}/check.sh", HARM, top='bundle = "dist"')
        (folder / "dist").mkdir()
        (folder / "dist/check.sh").write_text(script)
        return folder

    monkeypatch.setenv("WINNOW_INSTALLS", str(tmp_path / "installs"))
    trace, whole = record(bundled("old", "test ! -e harm"), DOWN), tmp_path / "whole.trace"
    winnow("replay", trace, "--target", bundled("new", "true"), "--logs", tmp_path / "logs")
    winnow("export", tmp_path / "logs/replay-1.trace", "--format", "standalone", "-o", whole)
    monkeypatch.setenv("WINNOW_INSTALLS", str(tmp_path / "another-machine"))
    done = winnow("replay", whole)
    assert done.returncode == 1, done.stderr
    assert winnow("replay", whole, "--target", build(tmp_path / "third", HARM)).returncode == 1


def test_a_laxer_invariant_in_what_the_new_build_installs_fixes_nothing(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def installing(name: str, script: str) -> Path:
        command = ["sh", "{installed}/check.sh", "{state_dir}"]
        invariant = f'[[invariant]]\nname = "own"\ncommand = {json.dumps(command)}'
        folder = build(
            tmp_path / name, "open(os.environ['STATE'] + '/harm', 'w')", tables=invariant
        )
        text = (folder / "target.toml").read_text().replace("[env]", '[env]\nSTATE = "{state_dir}"')
        install = ["sh", "-c", f"echo '{script}' > {{installed}}/check.sh"]
        (folder / "target.toml").write_text(f"install = {json.dumps(install)}\n{text}")
        return folder

    monkeypatch.setenv("WINNOW_INSTALLS", str(tmp_path / "installs"))
    trace = record(installing("old", 'test ! -e "$1/harm" || { echo harm; exit 1; }'), DOWN)
    assert api.replay(trace, target=installing("new", "true")).reproduced == 1


def test_a_build_that_loses_its_majority_is_not_clean_and_members_is_the_recorded_script(
    tmp_path: Path,
) -> None:
    """No invariant but `crash` is checked without a majority of the members that have a vote."""

    def voting(name: str, script: str, voters: str) -> Path:
        invariant = '[[invariant]]\nname = "own"\ncommand = ["test", "!", "-e", "harm"]'
        tables = f'members = ["sh", "{{here}}/members.sh"]\n{invariant}'
        start = f"print('{voters}', file=open('voters', 'a'))"
        folder = build(tmp_path / name, HARM, load=start, replicas=3, grace=2, tables=tables)
        (folder / "members.sh").write_text(script)
        return folder

    crash = {"do": "controller-crash", "replica": 1}
    trace = record(voting("old", "head -1 voters", "0 1 2"), crash, DOWN)
    assert api.replay(trace, times=2, target=voting("lax", "echo 1", "0 1 2")).reproduced
    assert not api.replay(trace, target=voting("lost", "head -1 voters", "0 1")).counts.clean


def test_a_drop_that_catches_nothing_fixes_nothing_however_many_other_events_came(
    tmp_path: Path,
) -> None:
    """It crashes if a probe is not answered. The probe was a barrier, and is now an echo."""
    probing = """
        entry = 0, 0, 0, 0, 0, 0, len(changed_at), *[2**32 - 1] * 3, 0, 1, 4
        send(switch, 14, struct.pack("!QQBBHHHIIIH2xHH4x", *entry))
        if len(changed_at) == 7:
            send(switch, PROBE)
            asyncio.get_running_loop().call_later(0.1, lambda: PROBE + 1 in heard or crash())
    """
    old = build(tmp_path / "old", probing.replace("PROBE", "20"))
    new = build(tmp_path / "new", probing.replace("PROBE", "2"))
    after = {"after": {"switch": 1, "type": "FLOW_MOD"}}
    flaps = [DOWN, *[UP | after, DOWN | after] * 3]
    record(new, {"do": "drop", "switch": 1, "type": "ECHO_REPLY"}, *flaps)  # it has the bug
    trace = record(old, {"do": "drop", "switch": 1, "type": "BARRIER_REPLY"}, *flaps)
    assert_not_fixed(trace, new, "the drop caught nothing on the new build")


def test_pinning_the_hash_seed_in_the_new_target_file_fixes_nothing(tmp_path: Path) -> None:
    def parity(seed: str) -> int:
        words, env = [sys.executable, "-c", "print(hash('ticket') % 2)"], {"PYTHONHASHSEED": seed}
        return int(subprocess.check_output(words, env=env))

    unlucky, lucky = (next(s for s in range(1, 99) if parity(str(s)) == p) for p in (0, 1))
    lottery = "if hash('ticket') % 2 == 0:\n    crash()"
    opening = {"do": "settle", "seeds": [{"name": "PYTHONHASHSEED", "values": [unlucky]}]}
    trace = record(build(tmp_path / "old", lottery), opening, DOWN)
    new = build(tmp_path / "new", lottery, env=f'PYTHONHASHSEED = "{lucky}"')
    assert_not_fixed(trace, new, "the controller is the same, and never got the trace's seed")


def test_a_scenario_whose_invariant_judged_nothing_does_not_pass_under_pytest(
    tmp_path: Path,
) -> None:
    new, suite = split_brain(tmp_path / "new", words="the leader is now"), tmp_path / "suite"
    suite.mkdir()
    ini = f"[pytest]\nwinnow_target = {new}\nwinnow_topology = ring:4\n"
    (suite / "pytest.ini").write_text(ini)
    (suite / "split.scenario.jsonl").write_text(json.dumps(DOWN))
    words = [sys.executable, "-m", "pytest", "-p", "no:cacheprovider"]
    done = subprocess.run(words, cwd=suite, capture_output=True, text=True, check=False)
    assert (done.returncode, "judged nothing" in done.stdout) == (1, True), done.stdout


@pytest.mark.parametrize(("other", "status"), [("", 1), ("[[invariant]]\n{}", 0)])
def test_a_scenario_whose_faults_rule_out_its_only_invariant_does_not_pass(
    tmp_path: Path, other: str, status: int
) -> None:
    """If another invariant did judge it, the scenario passes with a warning."""
    tables = other.format('name = "other"\ncommand = ["true"]\n')
    tables += '[[invariant]]\nname = "whole"\nneeds = "all"\ncommand = ["true"]\n'
    new = build(tmp_path / "new", "pass", replicas=3, tables=tables, invariant="crash")
    (suite := tmp_path / "suite").mkdir()
    (suite / "pytest.ini").write_text(f"[pytest]\nwinnow_target = {new}\nwinnow_topology = ring:4")
    (suite / "down.scenario.jsonl").write_text('{"do": "controller-crash", "replica": 1}')
    words = [sys.executable, "-m", "pytest", "-p", "no:cacheprovider"]
    done = subprocess.run(words, cwd=suite, capture_output=True, text=True, check=False)
    assert (done.returncode, '"whole" judged nothing' in done.stdout) == (status, True), done.stdout


def test_a_fix_may_reword_its_log_if_its_target_file_follows(tmp_path: Path) -> None:
    trace = record(split_brain(tmp_path / "old"), DOWN)
    tables = ONE_LEADER.replace("leader is", "led by")
    new = build(tmp_path / "new", "pass", "print('led by 0')", replicas=2, tables=tables)
    assert check(trace, new).returncode == 0


def test_a_replay_whose_invariant_judged_nothing_is_no_miss(tmp_path: Path) -> None:
    trace = record(split_brain(tmp_path / "old"), DOWN)
    new = split_brain(tmp_path / "new", words="the leader is now")
    assert winnow("replay", trace, "--target", new).returncode == 4
    summary = api.replay(trace, target=new)
    with pytest.raises(api.BadInputError, match="judged nothing"):
        assert not summary.reproduced


def test_the_apis_own_example_does_not_pass_a_build_that_cannot_start(tmp_path: Path) -> None:
    trace = record(build(tmp_path / "old", "crash()"), DOWN)
    new = build(tmp_path / "new", "crash()", load="sys.exit('no such option: --frobnicate')")
    with pytest.raises(api.BadInputError, match="frobnicate"):
        api.replay(trace, times=5, target=new)


@pytest.mark.parametrize(("is_real", "status"), [(False, 4), (True, 1)])
def test_a_failure_that_needs_its_steering_seed_neither_fails_a_build_nor_passes_it(
    tmp_path: Path, is_real: bool, status: int
) -> None:
    code = f"if {is_real} or 'WINNOW_STEERING' in os.environ:\n    crash()"
    opening = {"do": "settle", "seeds": [{"name": "WINNOW_STEERING", "values": [5]}]}
    trace = record(unchanged := build(tmp_path / "old", code), opening, DOWN)
    checked = check(trace, unchanged)
    assert checked.returncode == status, checked.stdout
    assert is_real or "steering seed" in checked.stdout

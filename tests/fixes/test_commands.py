"""`fixed`, `bisect` and `replay --step`, on the sample controller."""

import json
import shutil
import subprocess
import time
from pathlib import Path
from xml.etree import ElementTree

import pytest

from tests.cli.test_commands import KESTREL, WINNOW, as_json
from tests.fixes.toy_builds import crash_trace, toy_build
from tests.testbed.toys import all_of
from winnow import api
from winnow.trace.events import Input, Message, Settle
from winnow.trace.file import read_trace

BUG = "assumed-master"


def build(folder: Path, bugs: str) -> Path:
    shutil.copytree(KESTREL, folder)
    source = (KESTREL / "buggy.toml").read_text()
    (folder / "target.toml").write_text(source.replace('"all"', f'"{bugs}"'))
    return folder


@pytest.fixture(scope="module")
def trace(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("fixes")
    scenario, out = KESTREL / "triggers" / f"{BUG}.jsonl", folder / "failure.trace"
    target = build(folder / "old", BUG)
    as_json("record", target, "-t", "leaf-spine:16", "--scenario", scenario, "-o", out, status=1)
    return out


def test_a_mended_build_is_fixed_and_junit_says_so(trace: Path, tmp_path: Path) -> None:
    junit = tmp_path / "fix.xml"
    result = as_json(
        "fixed", trace, "--target", KESTREL, "--times", "5", "-j", "2", "--junit", junit
    )
    hits = {each["new"]["reproduced"] for each in result["comparisons"]}
    assert (result["verdict"], hits) == ("fixed", {0})
    assert ElementTree.parse(junit).getroot().attrib.items() >= {("tests", "1"), ("failures", "0")}


def test_the_same_build_is_still_there(trace: Path) -> None:
    arguments = ("--target", trace.with_name("old"), "--times", "5", "-j", "2")
    assert as_json("fixed", trace, *arguments, status=1)["verdict"] == "still-there"


def test_bisection_names_the_build_that_brought_the_bug_in(trace: Path, tmp_path: Path) -> None:
    builds = [build(tmp_path / str(at), bugs) for at, bugs in enumerate(("", "", BUG, BUG))]
    assert as_json("bisect", trace, *builds, "-j", "2")["first_bad"] == str(builds[2])


def stepping(trace: Path, *arguments: str) -> subprocess.Popen[str]:
    command = [WINNOW, "replay", str(trace), "--step", "--json", *arguments]
    pipe = subprocess.PIPE
    return subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True)


def test_a_stepped_replay_in_real_time_keeps_its_controller_going_while_it_is_stopped(
    trace: Path, tmp_path: Path
) -> None:
    process = stepping(trace, "--logs", str(tmp_path), "--real-time")
    assert process.stderr is not None
    next(line for line in process.stderr if line.startswith("Next is input 0"))
    time.sleep(2)  # many times the controller's election timeout
    output, told = process.communicate("tables 3\nreplicas\npath h1 h3\nnext\ncontinue\n")
    assert json.loads(output)["reproduced"] == 1
    for words in ("priority=", ", the master", "it reaches h3", "Next is input 1", "has no master"):
        assert words in told

    log = read_trace(tmp_path / "replay-1.trace")
    stopped_us, went_on_us = all_of(log, Settle)[0].time_us, all_of(log, Input)[0].time_us
    beats = [each for each in all_of(log, Message) if stopped_us < each.time_us < went_on_us]
    assert sum(max(each.source, each.dest) < 0 for each in beats) > 20


def test_a_stepped_replay_is_never_a_miss(trace: Path) -> None:
    output, _ = stepping(trace, "--target", str(KESTREL)).communicate("")
    assert (json.loads(output)["missed"], json.loads(output)["inconclusive"]) == (0, 1)


def test_a_build_is_judged_by_the_recorded_invariants_whatever_its_file_says(
    trace: Path, tmp_path: Path
) -> None:
    lax = build(tmp_path / "lax", BUG) / "target.toml"
    lax.write_text(lax.read_text().partition("[check]")[0] + '[check]\ninvariants = ["crash"]\n')
    arguments = ("--target", lax, "--times", "5")
    assert as_json("fixed", trace, *arguments, "-j", "2", status=1)["verdict"] == "still-there"
    assert as_json("replay", trace, "--target", lax, "--times", "2", status=1)["reproduced"]


def test_another_controller_is_refused(trace: Path) -> None:
    other = KESTREL.with_name("heron") / "heron.toml"
    for command in (("fixed", trace, "--target"), ("replay", trace, "--target"), ("bisect", trace)):
        assert "is not a build of" in as_json(*command, other, status=2)["error"]


def test_a_build_that_has_lost_an_inputs_script_is_not_fixed(tmp_path: Path) -> None:
    old, new = toy_build(tmp_path / "old"), toy_build(tmp_path / "new")
    (old / "reload.sh").write_text('kill -SEGV "$1"; sleep 5')  # so the crash cuts it short
    target = old / "target.toml"
    target.write_text(target.read_text().replace('["toy.py"]', '["toy.py", "reload.sh"]'))
    reload = {"do": "run", "replica": 0, "command": ["sh", "{here}/reload.sh", "{pid}"]}
    always_fails = {"do": "run", "replica": 0, "command": ["false"]}
    trace = tmp_path / "reload.trace"
    assert api.record(old, "ring:4", [always_fails, reload], trace).summary.violation
    (attempt,) = as_json("replay", trace, "--target", new, status=4)["attempts"]
    assert "the command of input 1 failed" in attempt["reason"]


def test_a_longer_warm_up_does_not_fix_a_bug_of_the_first_moments(tmp_path: Path) -> None:
    old, new = toy_build(tmp_path / "old", "young"), toy_build(tmp_path / "new", "young")
    target = new / "target.toml"
    target.write_text(target.read_text().replace("[env]", "warmup = 1.1\n[env]"))
    trace = crash_trace(old, tmp_path / "young.trace")
    check = as_json("fixed", trace, "--target", new, "--times", "5", "-j", "4", status=4)
    assert "the old build reproduced it in only 0" in check["reason"]

    (bug,) = as_json("regress", new, tmp_path, "--times", "2", status=4)["bugs"]
    assert "the old build reproduced it in only 0" in bug["reason"]
    assert as_json("bisect", trace, new, old, "-j", "4", status=4)["first_bad"] is None


def test_a_longer_warm_up_is_no_doubt_of_a_bug_that_it_does_not_hide(tmp_path: Path) -> None:
    old, new = toy_build(tmp_path / "old", "young"), toy_build(tmp_path / "new", "")
    target = new / "target.toml"
    target.write_text(target.read_text().replace("[env]", "warmup = 0.01\n[env]"))
    crash_trace(old, tmp_path / "young.trace")
    (bug,) = as_json("regress", new, tmp_path, "--times", "2")["bugs"]
    assert bug["verdict"] == "clean"

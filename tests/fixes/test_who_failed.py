"""A verdict is about the build that ran, and no new violation of that build passes."""

import json
import subprocess
import sys
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.cli.test_commands import as_json
from tests.fixes.scripted import DOWN, UP, build, quickly_checked, record
from winnow import api
from winnow.fixes.bisecting import bisect
from winnow.fixes.checking import Assurance
from winnow.fixes.clearing import check_build
from winnow.fixes.replaying import FailingTrace, LocalReplays
from winnow.minimize.local.work_folder import WorkFolder
from winnow.trace import standalone
from winnow.trace.errors import BadInputError
from winnow.trace.file import read_trace
from winnow.trace.targets.target_file import load_target

UPGRADE: dict[str, object] = {"do": "controller-upgrade", "replica": 0}


def upgrading(old: Path, new: Path, *lines: dict[str, object], status: int = 1) -> Path:
    scenario, out = new / "scenario.jsonl", new / "failure.trace"
    scenario.write_text("\n".join(map(json.dumps, lines)))
    words = "--upgrade-from", old, "-t", "ring:4", "-s", scenario, "-o", out
    as_json("record", new, *words, status=status)
    return out


@pytest.fixture
def of_the_old_build(tmp_path: Path) -> Path:
    return upgrading(build(tmp_path / "v1", "crash()"), build(tmp_path / "v2", "pass"), DOWN)


def test_a_failure_before_any_upgrade_is_tried_on_the_build_itself(
    tmp_path: Path, of_the_old_build: Path
) -> None:
    assert quickly_checked(of_the_old_build, tmp_path / "v2").verdict == "fixed"
    assert quickly_checked(of_the_old_build, tmp_path / "v1").verdict == "still-there"


def test_a_replay_in_which_the_build_never_ran_does_not_blame_it(
    tmp_path: Path, of_the_old_build: Path
) -> None:
    trace = read_trace(of_the_old_build)
    stored = replace(trace, summary=replace(trace.summary, ran_only_old_build=False))
    assert api.replay(stored, target=tmp_path / "v2", times=1).counts.inconclusive == 1


def test_a_scenario_with_no_upgrade_does_not_pass_the_new_build(tmp_path: Path) -> None:
    upgrading(build(tmp_path / "v1", "pass"), build(tmp_path / "v2", "crash()"), DOWN, status=4)


def test_an_upgrade_with_no_old_build_does_not_pass_for_one(tmp_path: Path) -> None:
    outcome = api.record(build(tmp_path, "pass"), "ring:4", [UPGRADE]).summary.outcome
    assert not outcome.is_judged and "--upgrade-from" in outcome.detail


@pytest.mark.parametrize(("react", "verdict"), [("pass", "fixed"), ("crash()", "still-there")])
def test_an_original_in_which_a_replica_failed_before_its_own_upgrade_is_tried_on_the_build_itself(
    tmp_path: Path, react: str, verdict: str
) -> None:
    """The last build has lost the crash of the short trace, and may have kept the original's."""
    old = build(tmp_path / "v1", "if replica == 0: crash()", replicas=3)
    new = build(tmp_path / "v2", "pass", replicas=3)
    short = FailingTrace("result", upgrading(old, new, DOWN).read_bytes())
    lines = UPGRADE | {"replica": 1}, {"do": "settle", "wait": 4}, DOWN
    original = FailingTrace("original", upgrading(old, new, *lines).read_bytes())
    late = f"if replica == 0 and time.monotonic() - sys.began > 3.5: {react}"
    last = build(tmp_path / "v3", late, "sys.began = time.monotonic()", replicas=3)
    report = check_build([short, original], load_target(last), LocalReplays(1), Assurance(0.5))
    assert report.verdict == verdict, report.reason


def test_a_trace_that_cannot_be_replayed_counts_though_an_upgrade_is_undone(tmp_path: Path) -> None:
    old = build(tmp_path / "v1", "if replica == 0: crash()", replicas=3)
    new = build(tmp_path / "v2", "pass", replicas=3)

    def traces() -> Iterator[FailingTrace]:
        yield FailingTrace("result", upgrading(old, new, DOWN).read_bytes())
        lines = UPGRADE | {"replica": 1}, {"do": "settle", "wait": 1}, DOWN
        yield FailingTrace("original", upgrading(old, new, *lines).read_bytes())
        raise BadInputError("a further result is gone")

    report = check_build(traces(), load_target(new), LocalReplays(1), Assurance(0.5))
    assert (report.verdict, report.reason) == ("inconclusive", "a further result is gone")


def test_the_shortest_fuzzing_run_upgrades_a_replica(tmp_path: Path) -> None:
    old, new, out = build(tmp_path / "v1", "pass"), build(tmp_path / "v2", "..."), tmp_path / "out"
    for seed in "123":
        words = "-t", "ring:4", "--events", "1", "--seed", seed, "-o", out
        as_json("fuzz", new, "--upgrade-from", old, *words)
        inputs = (each for each in read_trace(out).records if isinstance(each, api.Input))
        assert any(each.line.do == "controller-upgrade" for each in inputs)


def test_an_error_that_has_moved_into_a_timers_thread_is_not_fixed(tmp_path: Path) -> None:
    old = build(tmp_path / "old", "crash('KeyError: 5')", invariant="exception")
    timer = "__import__('threading').Timer(3, lambda: {}[5]).start()"
    report = quickly_checked(
        record(old, DOWN), build(tmp_path / "new", timer, invariant="exception")
    )
    assert (report.verdict, "KeyError" in report.reason) == ("inconclusive", True)


def test_regress_finds_a_standalone_result_under_any_name(tmp_path: Path) -> None:
    bad, bugs = build(tmp_path / "bad", "crash()"), tmp_path / "bugs"
    data = record(bad, DOWN).read_bytes()
    bugs.mkdir()
    (bugs / "bug-17").write_bytes(standalone.MAGIC + len(data).to_bytes(8) + data)
    assert as_json("regress", bad, bugs, status=1)["back"] == 1


def test_the_logs_in_a_searchs_work_folder_are_not_taken_for_results(tmp_path: Path) -> None:
    bad, bugs = build(tmp_path / "bad", "crash()"), tmp_path / "bugs"
    data = record(bad, DOWN).read_bytes()
    (bugs / "search-logs").mkdir(parents=True)
    with closing(WorkFolder(bugs / "result.trace.work", "run")) as work:
        for path in (bugs / "search-logs" / "attempt-1.trace", work.log_path(1)):
            path.write_bytes(data)
    assert as_json("regress", bad, bugs, status=1)["back"] == 1
    command = [sys.executable, "-m", "pytest", "--co", "--verbosity=-1", f"--winnow-target={bad}"]
    listed = subprocess.run(command, cwd=bugs, capture_output=True, text=True, check=True).stdout
    assert listed.count("::stays-fixed") == 1


def test_a_replica_that_is_not_yet_upgraded_brings_no_blame_on_the_new_build(
    tmp_path: Path,
) -> None:
    old = build(tmp_path / "old", "replica and crash()", replicas=3)
    new = build(tmp_path / "new", "pass", replicas=3)
    trace = upgrading(old, new, UPGRADE, {"do": "settle"}, DOWN)
    report = quickly_checked(trace, new)
    assert (report.verdict, "fails so by itself" in report.reason) == ("inconclusive", True)
    assert quickly_checked(trace, old).verdict == "still-there"


def test_a_bug_that_only_the_upgraded_replica_has_is_still_there(tmp_path: Path) -> None:
    old, new = build(tmp_path / "old", "pass"), build(tmp_path / "new", "crash()")
    trace = upgrading(old, new, UPGRADE, {"do": "settle"}, DOWN)
    assert quickly_checked(trace, new).verdict == "still-there"


def test_bisection_blames_no_build_for_a_like_crash_that_comes_only_long_afterwards(
    tmp_path: Path,
) -> None:
    timer = "asyncio.get_running_loop().call_later(20, crash)"
    builds = [build(tmp_path / "v1", "pass", timer), build(tmp_path / "v2", "crash()", timer)]
    trace = record(builds[1], DOWN)
    found = bisect(2, lambda at: quickly_checked(trace, builds[at]))
    assert [(each.build, each.verdict) for each in found.probes] == [(1, "bad"), (0, "unknown")]
    assert found.suspects == [0, 1]


def test_a_scenario_does_not_pass_if_its_last_change_of_the_network_was_never_judged(
    tmp_path: Path,
) -> None:
    cut = {"do": "channel-down", "switch": 3, "replica": 0}
    target, scenario = build(tmp_path / "toy", "pass"), tmp_path / "scenario.jsonl"
    for last, ending in (([cut], "clean"), ([UP, cut], "unknown")):
        scenario.write_text("\n".join(map(json.dumps, [DOWN, {"do": "settle"}, *last])))
        assert api.record(target, "ring:4", scenario).summary.outcome.ending == ending

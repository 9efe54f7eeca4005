from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.testbed.toys import LINK_DOWN, SETTLE, flow_mods, run, toy
from winnow.testbed.errors import FloodError, StartError


def test_one_that_fails_to_start_is_shown_with_its_log(tmp_path: Path) -> None:
    with pytest.raises(StartError, match=r"(?s)status 1.*no such option: --frobnicate"):
        run(tmp_path, toy(MODE="broken"))
    assert [path.name for path in tmp_path.iterdir()] == ["scenario.jsonl"]


def test_a_command_that_is_not_there_is_named(tmp_path: Path) -> None:
    with pytest.raises(StartError, match="cannot run no-such-controller"):
        run(tmp_path, replace(toy(), command=("no-such-controller",)))


def test_one_that_never_listens_is_given_up(tmp_path: Path) -> None:
    with pytest.raises(StartError, match="accepted no OpenFlow connection"):
        run(tmp_path, toy(MODE="deaf", startup_s=1))


def test_a_violation_before_any_input_is_reported_as_that(tmp_path: Path) -> None:
    summary = run(tmp_path, toy(MODE="masterless", grace_s=0.5, startup_s=5), LINK_DOWN).summary
    assert summary.violation
    assert (summary.violation.after_input, summary.inputs) == (None, 0)


def test_a_crash_is_a_violation_that_quotes_the_error(tmp_path: Path) -> None:
    violation = run(tmp_path, toy(MODE="crash"), LINK_DOWN).summary.violation
    assert violation
    assert (violation.invariant, violation.witnesses[0].place) == ("crash", "ValueError: no port #")


def test_garbage_gets_a_warning(tmp_path: Path) -> None:
    summary = run(tmp_path, toy(MODE="garbage", grace_s=0.5, startup_s=5), LINK_DOWN).summary
    assert any("no OpenFlow message" in warning for warning in summary.warnings)


def test_a_flood_stops_the_run(tmp_path: Path) -> None:
    with pytest.raises(FloodError):
        run(tmp_path, toy(MODE="flood", startup_s=300))


def test_one_that_hangs_does_not_hang_the_run(tmp_path: Path) -> None:
    assert run(tmp_path, toy(MODE="hang"), LINK_DOWN, SETTLE, LINK_DOWN).summary.inputs == 2


def test_one_that_is_never_idle_still_settles(tmp_path: Path) -> None:
    trace = run(tmp_path, toy(MODE="spin", grace_s=1), LINK_DOWN)
    assert trace.summary.violation is None
    assert flow_mods(trace, 1)

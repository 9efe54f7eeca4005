"""Builds that still have their bug, and are called fixed. test_limits.py shows why."""

from pathlib import Path

import pytest

from tests.fixes.scripted import DOWN, build, quickly_checked, record
from tests.fixes.test_blinded import ONE_LEADER, split_brain
from winnow.fixes.reports import FixReport

pytestmark = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="each run looks like a true fix's"
)


def fail_if_fixed(report: FixReport) -> None:
    if report.verdict == "fixed":
        pytest.fail(report.reason)


def test_a_counter_that_now_overflows_at_a_hundred_is_not_fixed(tmp_path: Path) -> None:
    new = build(tmp_path / "new", "if len(changed_at) == 100:\n    crash()")
    fail_if_fixed(quickly_checked(record(build(tmp_path / "old", "crash()"), DOWN), new))


def test_rewording_only_the_log_line_that_follows_the_fault_fixes_nothing(tmp_path: Path) -> None:
    react = "print('now', replica)"
    new = build(tmp_path / "new", react, "print('leader is 0')", replicas=2, tables=ONE_LEADER)
    fail_if_fixed(quickly_checked(record(split_brain(tmp_path / "old"), DOWN), new))


def test_a_deadlock_behind_a_thread_that_goes_on_reading_is_not_fixed(tmp_path: Path) -> None:
    react = "import threading; lock = threading.Lock(); lock.acquire()\n"
    new = build(tmp_path / "new", f"{react}threading.Thread(target=lock.acquire).start()")
    fail_if_fixed(quickly_checked(record(build(tmp_path / "old", "crash()"), DOWN), new))

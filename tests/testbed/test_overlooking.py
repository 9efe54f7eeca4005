"""A violation that a long replay has passed stays passed, until it is really mended."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.testbed.toys import RING, toy
from winnow.testbed.recorder import record
from winnow.testbed.testbed import Testbed
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.violation import Violation, Witness

HOLE = Violation("blackhole", (Witness("no-entry", "switch 1", ""),))
MASTERLESS = Violation("one-master", (Witness("no-master", "switch 2", ""),))


def test_a_passed_violation_is_not_found_anew_after_another_has_stood_in_front_of_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    found = []

    def look(testbed: Testbed) -> Iterator[Line]:
        testbed.referee.overlook(HOLE)
        with monkeypatch.context() as patch:
            for now in (HOLE, MASTERLESS, HOLE, None, HOLE):
                patch.setattr(testbed.checker, "check", lambda now=now: now)
                found.append(testbed.referee.find_violation())
        yield SETTLE

    record(toy(), RING, look, tmp_path / "trace")
    assert found == [None, MASTERLESS, None, None, HOLE]

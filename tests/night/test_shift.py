from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.fuzz.test_campaign import TRUSTING
from winnow.fuzz.knowledge import Knowledge
from winnow.night.shift import Briefing, Shift
from winnow.trace.errors import BadInputError
from winnow.trace.file import read_trace
from winnow.trace.topologies.generators import generate


def test_runs_side_by_side_hand_back_one_lesson_and_leave_no_clean_trace(tmp_path: Path) -> None:
    shift = Shift(TRUSTING, generate("ring:4"), 300, Briefing(2, side_by_side=2), Knowledge())
    lesson, failing = shift.work(1, tmp_path)
    assert (failing, list(tmp_path.iterdir())) == ([], [])
    assert lesson.runs + lesson.unjudged >= 2 and lesson.cpu_s > 0


def test_a_failure_ends_the_whole_shift_so_that_it_is_handed_in_at_once(tmp_path: Path) -> None:
    target, briefing = replace(TRUSTING, fuzz_weights={}), Briefing(3600, side_by_side=2)
    _, failing = Shift(target, generate("ring:6"), 10**6, briefing, Knowledge()).work(1, tmp_path)
    assert failing and all(read_trace(path).summary.violation for path in failing)


def test_a_controller_that_cannot_start_is_a_complaint_and_no_clean_shift(tmp_path: Path) -> None:
    target = replace(TRUSTING, command=("sh", "-c", "echo no licence; exit 2"))
    with pytest.raises(BadInputError, match="no licence"):
        Shift(target, generate("ring:4"), 300, Briefing(60), Knowledge()).work(1, tmp_path)

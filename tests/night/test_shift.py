from itertools import islice
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.fuzz.test_campaign import TRUSTING
from winnow.fuzz.knowledge import Knowledge
from winnow.night.shift import Shift
from winnow.trace.errors import BadInputError
from winnow.trace.file import parse_trace
from winnow.trace.targets.target import TargetFile
from winnow.trace.topologies.generators import generate


def test_a_clean_shift_makes_run_after_run_until_its_time_is_up(tmp_path: Path) -> None:
    shift = Shift(TRUSTING, generate("ring:4"), 300, 4, Knowledge())
    assert not any(shift.work(1, tmp_path / "run"))
    assert shift.counts.runs + shift.counts.unjudged >= 2 and shift.counts.seconds >= 4


def test_each_failure_is_handed_over_at_once_and_the_shift_goes_on(tmp_path: Path) -> None:
    target, knowledge = replace(TRUSTING, fuzz_weights={}), Knowledge()
    shift = Shift(target, generate("ring:6"), 10**6, 3600, knowledge, workers=100)
    traces = [
        parse_trace(each) for each in islice(filter(None, shift.work(1, tmp_path / "run")), 3)
    ]
    assert all(trace.summary.violation for trace in traces)
    assert len({trace.header.seed for trace in traces}) == 3
    assert knowledge.failures_with and knowledge.failures == 300


def test_a_violation_before_the_first_input_ends_the_shift(tmp_path: Path) -> None:
    check = replace(TRUSTING.check, invariants=("never.py:holds",), startup_s=2.0)
    files = (*TRUSTING.files, TargetFile("never.py", b"def holds(view): return 'it is broken'"))
    target = replace(TRUSTING, check=check, files=files)
    shift = Shift(target, generate("ring:4"), 300, 3600, Knowledge())
    assert len(list(shift.work(1, tmp_path / "run"))) == shift.counts.failed_at_start == 1


def test_a_controller_that_cannot_start_is_a_complaint_and_no_clean_shift(tmp_path: Path) -> None:
    target = replace(TRUSTING, command=("sh", "-c", "echo no licence; exit 2"))
    with pytest.raises(BadInputError, match="no licence"):
        list(Shift(target, generate("ring:4"), 300, 60, Knowledge()).work(1, tmp_path / "run"))

from itertools import islice
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.fuzz.test_campaign import TRUSTING
from tests.night.toys import toy_target
from winnow.fuzz.knowledge import Knowledge
from winnow.night.shift import Shift
from winnow.testbed.errors import StartError
from winnow.testbed.run import Run
from winnow.testbed.settling.strain import Strain
from winnow.trace.file import parse_trace
from winnow.trace.outcome import Reason, Trouble
from winnow.trace.targets.target import TargetFile
from winnow.trace.targets.target_file import load_target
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
    shift = Shift(target, generate("ring:4"), 300, 60, Knowledge())
    assert list(shift.work(1, tmp_path / "run")) == [None]
    assert not shift.counts.runs and "no licence" in shift.counts.why_unjudged


def test_a_nights_run_is_watched_until_grace_is_over(tmp_path: Path) -> None:
    """The controller crashes 19 s after the last change of a port, within its `grace` of 20 s."""
    target = load_target(toy_target(tmp_path / "toy", "late", grace_s=20))
    others = "switch-down channel-down channel-reset channel-slow host-move host-send port-down"
    target = replace(target, fuzz_weights=target.fuzz_weights | dict.fromkeys(others.split(), 0))
    for seed in range(4):
        shift = Shift(target, generate("ring:4"), 20, 3600, Knowledge(), is_one_run=True)
        (failure,) = shift.work(seed, tmp_path / "run")
        assert failure or not shift.counts.runs


def test_a_run_gets_inputs_though_its_start_up_outlasts_the_shift(tmp_path: Path) -> None:
    target = load_target(toy_target(tmp_path / "toy"))
    shift = Shift(target, generate("ring:4"), 10**6, 0, Knowledge())
    assert list(shift.work(1, tmp_path / "run")) == [None]
    assert shift.counts.knowledge.inputs and not shift.counts.without_input


def test_one_start_that_fails_among_many_is_counted_against_the_controller(tmp_path: Path) -> None:
    target = load_target(toy_target(tmp_path / "toy", "fickle"))
    shift = Shift(target, generate("ring:4"), 100, 3600, Knowledge())
    assert list(islice(shift.work(1, tmp_path / "run"), 4)) == [None] * 4
    assert shift.counts.unfinished == 1 and "a race at the start" in shift.counts.why_unfinished


def test_an_exit_at_the_start_counts_against_the_controller_on_a_busy_machine_too(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Strain, "trouble", Trouble(Reason.OVERLOADED, "the machine is overloaded"))
    target = load_target(toy_target(tmp_path / "toy", "fickle"))
    shift = Shift(target, generate("ring:4"), 100, 3600, Knowledge())
    assert list(islice(shift.work(1, tmp_path / "run"), 4)) == [None] * 4
    assert shift.counts.unfinished == 1


def test_a_replica_that_cannot_start_again_in_mid_run_has_not_failed_at_the_start(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def wipe(*_: object) -> None:
        raise StartError("`prepare` has failed")

    monkeypatch.setattr(Run, "apply", wipe)
    monkeypatch.setattr(Strain, "trouble", None)
    shift = Shift(TRUSTING, generate("ring:4"), 10**6, 0, Knowledge())
    assert list(shift.work(1, tmp_path / "run")) == [None]
    assert (shift.counts.unfinished, shift.latest.outcome.is_at_start) == (1, False)


def test_a_shift_that_is_carried_on_begins_with_the_seed_of_its_next_run(tmp_path: Path) -> None:
    def seeds(runs_made: int, count: int) -> list[int | None]:
        shift, trace = Shift(TRUSTING, generate("ring:4"), 50, 3600, Knowledge()), tmp_path / "run"
        runs = islice(shift.work(1, trace, runs_made), count)
        return [parse_trace(trace.read_bytes()).header.seed for _ in runs]

    assert seeds(0, 2)[1:] == seeds(1, 1)

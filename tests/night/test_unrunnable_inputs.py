"""Fuzzing proves nothing of an input whose command could never be run."""

from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from tests.farm.test_night_complaints import SOUND, report_of
from tests.night.toys import toy_target
from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.nights.complaints import complaints_about, remarks_on
from winnow.farm.worker import child
from winnow.farm.worker.child_requests import RunFuzzer
from winnow.fuzz.knowledge import Knowledge
from winnow.night.counts import ShiftCounts
from winnow.night.shift import Shift
from winnow.testbed.recorder import record
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.declarations import DeclaredInput
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

RING = load_topology("ring:4")


def _target(folder: Path, *command: str, **settings: Any) -> Target:
    toy = load_target(toy_target(folder / "toy"))
    weights = {**toy.fuzz_weights, "invoke": 1000.0}
    return replace(toy, inputs=(DeclaredInput("deny", command, **settings),), fuzz_weights=weights)


def _counts(folder: Path, *command: str, **settings: Any) -> ShiftCounts:
    shift = Shift(
        _target(folder, *command, **settings), RING, 100, 3600, Knowledge(), is_one_run=True
    )
    assert list(shift.work(1, folder / "run")) == [None]
    return replace(SOUND, commands=shift.counts.commands)  # however busy this machine is


def test_a_night_is_not_clean_if_an_inputs_program_is_on_no_worker(tmp_path: Path) -> None:
    lacking = _counts(tmp_path, "no-such-program")
    (complaint,) = complaints_about(report_of(lacking, SOUND))
    assert 'invoke "deny" could not be run' in complaint
    sound = replace(SOUND, commands={'invoke "deny"': "worked"})
    assert not complaints_about(report_of(lacking, sound, lacking))


def test_a_refusable_input_that_is_always_refused_only_gets_a_remark(tmp_path: Path) -> None:
    report = report_of(_counts(tmp_path, "false", refusable=True))
    assert not complaints_about(report)
    assert 'The command of invoke "deny" failed every time.' in remarks_on(report)


def test_nothing_is_said_of_one_that_could_not_be_run_while_its_replica_was_down(
    tmp_path: Path,
) -> None:
    lines = Line("controller-crash", replica=0), Line("invoke", name="deny")
    target = _target(tmp_path, "/proc/{pid}/exe", "--version")
    summary = record(target, RING, lambda _testbed: iter(lines), None)
    assert summary.failed_inputs and not summary.commands


def test_a_campaign_is_not_clean_on_a_worker_that_lacks_the_program(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(child, "_expect_a_burst", lambda _events: True)
    plan = CampaignPlan(_target(tmp_path, "no-such-program"), RING)
    answer = child.Child(tmp_path)._answer(RunFuzzer(plan, 1, 100))
    assert answer.outcome.detail or "could not be run" in (answer.complaint or "")


def test_a_night_is_not_clean_if_a_script_hides_that_its_program_is_missing(tmp_path: Path) -> None:
    assert complaints_about(report_of(_counts(tmp_path, "sh", "-c", "no-such-program || exit 1")))

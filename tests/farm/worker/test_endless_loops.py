"""A run in which the controller hung must not be made again until it passes."""

import dataclasses
from pathlib import Path
from typing import Any

import pytest

from tests.minimize.toy import make_target
from tests.night.hanging import never_restarted
from winnow.farm.jobs import CampaignPlan
from winnow.farm.worker import child, child_requests
from winnow.testbed.run import Run
from winnow.testbed.settling.spinning import SpinWatch
from winnow.testbed.settling.strain import Strain
from winnow.trace.file import read_trace
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology


def test_an_endless_loop_that_a_restart_has_ended_is_not_put_down_to_the_machine(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    code = """
    def bear_resets(self, *given, recv=socket.socket.recv):
        try:
            return recv(self, *given)
        except OSError:
            return b""
    socket.socket.recv = bear_resets

    def react(switch):
        if not os.path.exists("spun"):
            open("spun", "w").close()
            while True:
                pass
    """
    weights = "[fuzz]\nweights = { drop = 0, hold = 0, controller-pause = 0, partition = 0 }\n"
    settings = make_target(tmp_path / "toy", code) / "target.toml"
    settings.write_text(settings.read_text() + weights)
    monkeypatch.setattr(Strain, "trouble", "")  # however busy this machine is
    monkeypatch.setattr(child, "_expect_a_burst", lambda _events: True)
    plan = CampaignPlan(load_target(settings), load_topology("ring:4"))
    worker = child.Child(tmp_path)
    answer = worker._answer(child_requests.RunFuzzer(plan, 1, 600))
    assert answer.unjudged and not answer.file
    assert not answer.is_machines_doing, answer.unjudged
    assert read_trace(worker._file).summary.is_controllers_doing  # so a timed night counts it too


def test_nor_is_one_that_outlasts_a_pause_of_the_machine(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    code = """
    def react(switch):
        while True:
            pass
    """
    weights = "drop = 0, hold = 0, controller-crash = 0, controller-pause = 0, partition = 0"
    settings = make_target(tmp_path / "toy", code) / "target.toml"
    settings.write_text(f"{settings.read_text()}[fuzz]\nweights = {{ {weights} }}\n")
    stop = Run.stop

    def stop_as_if_once_frozen(self: Run) -> Strain:
        strain = stop(self)
        stalls = strain.stalls._replace(frozen_s=3.0)
        return dataclasses.replace(strain, stalls=stalls, is_controller_starved=False)

    monkeypatch.setattr(Run, "stop", stop_as_if_once_frozen)
    monkeypatch.setattr(child, "_expect_a_burst", lambda _events: True)
    plan = CampaignPlan(load_target(settings), load_topology("ring:4"))
    answer = child.Child(tmp_path)._answer(child_requests.RunFuzzer(plan, 1, 100))
    assert answer.unjudged and not answer.is_machines_doing, answer.unjudged


@pytest.mark.parametrize("is_crowded", [True, False])
def test_a_busy_spell_that_passes_is_made_again_if_others_have_crowded_its_machine(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_crowded: bool
) -> None:
    """A replica that waits for a core looks just as busy as this one."""
    seen, are_idle = tmp_path / "seen", SpinWatch.are_idle
    code = f"""
    def react(switch):
        while not os.path.exists({str(seen)!r}):
            pass
    """

    def end_the_spell_once_it_is_seen(self: SpinWatch, *arguments: Any) -> bool:
        if self.doubt:
            seen.touch()
        return are_idle(self, *arguments)

    monkeypatch.setattr(SpinWatch, "are_idle", end_the_spell_once_it_is_seen)
    plan = CampaignPlan(never_restarted(tmp_path, code), load_topology("ring:4"))
    monkeypatch.setattr(Strain, "is_by_others", is_crowded)
    monkeypatch.setattr(child, "_expect_a_burst", lambda _events: True)
    answer = child.Child(tmp_path)._answer(child_requests.RunFuzzer(plan, 1, 100))
    assert answer.unjudged and answer.is_machines_doing == is_crowded, answer.unjudged

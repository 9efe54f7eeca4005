"""Whole runs on the skipping clock."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.fabric.messages import flow_mod
from tests.testbed.toys import LINK_DOWN, RING, SETTLE, all_of, flow_mods, run, toy
from winnow.replay.driver import Replayer
from winnow.testbed.clock.skipping import REAL_TIME_VARIABLE
from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Input, StateChange
from winnow.trace.file import read_trace
from winnow.trace.scenarios.lines import Line

AFTER_REROUTING = SETTLE | {"after": {"state": "rerouted"}}


def test_work_takes_its_real_time_and_a_long_timer_takes_none(tmp_path: Path) -> None:
    trace = run(tmp_path, toy(grace_s=600, WORK="0.3", DELAY="60"), LINK_DOWN, AFTER_REROUTING)
    assert flow_mods(trace, 1) or flow_mods(trace, 2)
    took_s = (all_of(trace, StateChange)[0].time_us - all_of(trace, Input)[0].time_us) / 1e6
    real_s = trace.summary.seconds - trace.summary.skipped_s
    assert 60 <= took_s < 60.1 + real_s and real_s > 0.3
    assert trace.summary.clock == "skipping" and trace.summary.skipped_s > 30


def test_a_paused_replica_and_a_command_hold_no_skip_up(tmp_path: Path) -> None:
    pause, resume = ({"do": f"controller-{each}", "replica": 1} for each in ("pause", "resume"))
    command = {"do": "run", "replica": 0, "command": ["sleep", "20"]}
    trace = run(tmp_path, toy(3), pause, command, resume | {"wait": 20})
    assert not (trace.summary.violation or trace.summary.failed_inputs)
    assert trace.summary.seconds > 40 and trace.summary.skipped_s > 20


def test_in_real_time_nothing_is_skipped(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    assert run(tmp_path, toy(grace_s=0.5), options=Options(real_time=True)).summary.clock == "real"
    replayer, log = Replayer(read_trace(tmp_path / "run.trace")), tmp_path / "log"
    assert replayer.attempt(log=log).skipped_s == read_trace(log).summary.skipped_s > 0
    assert replayer.attempt(real_time=True).skipped_s == 0
    monkeypatch.setenv(REAL_TIME_VARIABLE, "1")
    assert replayer.attempt().skipped_s == 0


def test_no_skip_goes_past_the_timeout_of_a_flow(monkeypatch: pytest.MonkeyPatch) -> None:
    """Two that are due a few milliseconds apart would otherwise expire together, in any order."""
    overshoots_s: list[float] = []

    def lines(testbed: Testbed) -> Iterator[Line]:
        pass_time = testbed.clock.pass_time

        def watched(longest_s: float, longest_real_s: float, may_skip: bool) -> bool:
            overshoots_s.append(longest_s - max(testbed.network.next_expiry_s - testbed.now_s, 0))
            return pass_time(longest_s, longest_real_s, may_skip)

        monkeypatch.setattr(testbed.clock, "pass_time", watched)
        testbed.network.receive(1, 0, flow_mod(hard_s=3), testbed.now_s)
        yield Line("settle", wait_s=4)
        assert not testbed.network.switches[1].rules()

    record(toy(), RING, lines, None)
    assert max(overshoots_s) <= 0

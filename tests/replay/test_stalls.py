"""Which stalls of Winnow's own loop cost a replay its outcome."""

import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest
import typer

from tests.testbed.toys import LINK_DOWN, run, toy
from winnow.cli.local.replay import replay
from winnow.replay.attempt import Attempt
from winnow.replay.driver import Replayer
from winnow.replay.rival import on_one_core
from winnow.testbed import deployment
from winnow.testbed.processes.crash import crash_violation
from winnow.testbed.run import Run
from winnow.testbed.settling.strain import Strain
from winnow.testbed.system import core_waits
from winnow.testbed.system.poller import Poller
from winnow.trace.file import encode_trace
from winnow.trace.violation import Violation


@pytest.fixture
def busy_loops() -> Iterator[None]:
    """Leaves this process about a tenth of one core."""
    with on_one_core():
        loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(9)]
        yield
    for loop in loops:
        loop.kill()
        loop.wait()


def wait_for_the_core(seconds: float) -> None:
    until_s = time.monotonic() + seconds
    while time.monotonic() < until_s:
        os.sched_yield()


@pytest.mark.usefixtures("busy_loops")
@pytest.mark.parametrize(
    ("stall", "has_had_heartbeats", "is_frozen"),
    [(wait_for_the_core, False, False), (wait_for_the_core, True, True), (time.sleep, False, True)],
)
def test_a_wait_for_the_core_is_a_freeze_only_if_winnow_carries_heartbeats(
    stall: Callable[[float], None], has_had_heartbeats: bool, is_frozen: bool
) -> None:
    """A stop is one in any case. Replicas may make a new connection for each heartbeat."""
    with closing(Poller()) as poller:
        connection: Any = object()
        poller.urgent.update({connection: None} if has_had_heartbeats else {})
        poller.wait(0)
        poller.urgent.clear()
        stall(0.4)
        poller.wait(0)
        assert poller.stalls.lagged_s and bool(poller.stalls.frozen_s) == is_frozen


@pytest.mark.usefixtures("busy_loops")
def test_a_wait_for_the_core_during_the_start_up_is_only_a_lag_though_heartbeats_were_late() -> (
    None
):
    with closing(Poller()) as poller:
        connection: Any = object()
        poller.urgent[connection], poller.is_starting_up = None, True
        poller.wait(0)
        wait_for_the_core(0.4)
        poller.wait(0)
        assert poller.stalls.lagged_s and not poller.stalls.frozen_s


@pytest.mark.usefixtures("busy_loops")
def test_a_wait_for_a_helper_that_waits_for_the_core_is_only_a_lag() -> None:
    """So it is when the controller keeps the timekeeper from answering."""
    work = "import time\nwhile time.process_time() < 0.1: pass\nprint(flush=True)\ninput()"
    with (
        subprocess.Popen([sys.executable, "-S", "-c", work], stdin=-1, stdout=-1) as helper,
        closing(Poller()) as poller,
    ):
        assert helper.stdout
        poller.core_waits.include(helper.pid)
        helper.stdout.readline()
        poller.wait(0)
        helper.kill()
        assert poller.stalls.lagged_s and not poller.stalls.frozen_s


def test_only_work_that_winnow_waited_for_within_a_stall_explains_it(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    busy_s = {"1": 1.0, "2": 1.0}
    monkeypatch.setattr(core_waits, "_read", lambda path: busy_s.get(path.parent.name, 1.0))
    monkeypatch.setattr("threading.get_native_id", lambda: 1)
    waits = core_waits.CoreWaits()
    waits.include(2, awaited_s=lambda: 0.0)
    busy_s["1"] += 0.025  # before the stall
    busy_s["2"] += 0.3  # for the controller, while Winnow was stopped
    assert waits.within(0.025, 0.325) == pytest.approx(0)


def test_replay_does_not_pass_if_its_only_violation_came_in_a_frozen_replay(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    path, apply, attempt = tmp_path / "failure.trace", Run.apply, Replayer.attempt
    path.write_bytes(encode_trace(run(tmp_path, toy(MODE="crash"), LINK_DOWN)))

    def apply_after_a_freeze(*given: Any) -> None:
        time.sleep(0.3)
        apply(*given)

    def fail_only_once(replayer: Replayer, kept: None, log: Path) -> Attempt:
        return attempt(replayer, kept, log) if "1" in log.name else Attempt("missed", "")

    monkeypatch.setattr(Run, "apply", apply_after_a_freeze)
    monkeypatch.setattr(Replayer, "attempt", fail_only_once)
    with pytest.raises(typer.Exit) as ending:
        replay(path, times=2, jobs=1)
    assert ending.value.exit_code == 4
    assert "may have caused what it saw: crash" in capsys.readouterr().err


def test_the_time_that_a_crash_takes_to_read_is_no_freeze_unless_the_run_goes_on(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    reading_s, stop = 2.0, Run.stop
    frozen_s: list[float] = []

    def read_slowly(*given: Any) -> Violation:
        time.sleep(reading_s)
        return crash_violation(*given)

    def go_on_and_stop(ended: Run) -> Strain:
        testbed = ended.testbed
        for goes_on in () if frozen_s else (False, True):
            if goes_on:
                testbed.restart_the_crashed()
            testbed.poller.wait(0)
            frozen_s.append(testbed.upsetting_stalls.frozen_s)
        return stop(ended)

    monkeypatch.setattr(deployment, "crash_violation", read_slowly)
    monkeypatch.setattr(Run, "stop", go_on_and_stop)
    run(tmp_path, toy(MODE="crash"), LINK_DOWN)
    assert frozen_s[0] < reading_s <= frozen_s[1]

import subprocess
import sys
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.testbed.toys import LINK_DOWN, SETTLE, all_of, flow_mods, run, toy
from winnow.testbed.processes.clock import FastClock, find_libfaketime
from winnow.trace.events import Input, StateChange

pytestmark = pytest.mark.skipif(not find_libfaketime(), reason="faketime is not installed")


def test_a_long_timer_fires_early_on_a_faster_clock(tmp_path: Path) -> None:
    waiting = SETTLE | {"after": {"state": "rerouted"}}
    target = toy(grace_s=30, DELAY="60")
    trace = run(tmp_path, replace(target, speed=100), LINK_DOWN, waiting)
    assert flow_mods(trace, 1) or flow_mods(trace, 2)


def test_a_replica_that_starts_late_has_the_time_that_the_others_have() -> None:
    command = [*FastClock(10, None).prefix(now_s=1000), sys.executable, "-c"]
    told = subprocess.check_output([*command, "import time; print(time.time())"])
    assert float(told) - time.time() == pytest.approx(9000, abs=500)


def test_a_killed_replica_leaves_no_shared_memory_behind(tmp_path: Path) -> None:
    run(tmp_path, replace(toy(PIDS=str(tmp_path / "pids")), speed=2))
    pid = (tmp_path / "pids").read_text().split()[0]
    assert not list(Path("/dev/shm").glob(f"*faketime*_{pid}"))


def test_a_clock_that_races_only_when_idle_charges_work_at_its_real_length(tmp_path: Path) -> None:
    """Half a second of work, and then a timer of 20 s. Always fast, the work would cost 50 s."""
    waiting = SETTLE | {"after": {"state": "rerouted"}}
    target = replace(toy(grace_s=30, WORK="0.5", DELAY="20"), speed=100, speed_when="idle")
    trace = run(tmp_path, target, LINK_DOWN, waiting)
    failed_us = all_of(trace, Input)[0].time_us
    its_own_s = 100 * (all_of(trace, StateChange)[0].time_us - failed_us) / 1e6
    assert 20 <= its_own_s < 50

"""What counts as idle time when Winnow is slow to look, as it is on a busy machine."""

import time
from itertools import pairwise
from pathlib import Path

import pytest

from tests.minimize.toy import make_target
from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.testbed.testbed import Testbed
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

_LATE_S = 0.01
_TICKS = """
import threading
def tick():
    while True: time.sleep(0.004)
threading.Thread(target=tick).start()
"""


def idle_gains_s(folder: Path, code: str, is_traced: bool) -> list[float]:
    """What the idle clock gains in each of many iterations that all come late, in rising order."""
    readings_s: list[float] = []

    def look_late(testbed: Testbed) -> list[Line]:
        for _ in range(40):
            testbed.quiet.restart()  # so that Winnow itself chooses the shortest wait
            time.sleep(_LATE_S)
            testbed.run_once()
            readings_s.append(testbed.quiet.idle_clock_s)
        return []

    target = load_target(make_target(folder, f"{code}\ndef react(_): pass") / "target.toml")
    options = Options(real_time=True, orders_timers=is_traced)
    record(target, load_topology("ring:4"), look_late, None, options)
    return sorted(later - earlier for earlier, later in pairwise(readings_s))


@pytest.mark.parametrize("is_traced", [False, True])
def test_a_late_look_makes_no_settle_longer_if_the_controller_has_slept_through(
    tmp_path: Path, is_traced: bool
) -> None:
    assert idle_gains_s(tmp_path, "", is_traced)[20] >= _LATE_S


def test_the_time_before_a_late_look_is_not_idle_if_the_controller_has_run(tmp_path: Path) -> None:
    assert idle_gains_s(tmp_path, _TICKS, is_traced=False)[20] < _LATE_S / 2

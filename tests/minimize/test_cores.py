import os
import time

import pytest

from winnow.minimize.local.cores import CoreMeter, slots_for


@pytest.mark.parametrize(("idle_cores", "slots"), [(0.1, 1), (0.6, 2), (1.9, 3)])
def test_a_further_replay_starts_only_on_a_core_that_is_idle(idle_cores: float, slots: int) -> None:
    assert slots_for(idle_cores, cores=4, running=2, in_real_time=0) == slots


def test_a_single_core_is_never_lent_for_being_idle() -> None:
    assert slots_for(1.0, cores=1, running=1, in_real_time=1) == 1


def test_only_replays_in_real_time_may_outnumber_the_cores() -> None:
    assert [slots_for(3.5, 4, running=4, in_real_time=count) for count in (0, 4)] == [4, 7]


def test_a_core_that_this_process_keeps_busy_is_not_counted_as_idle() -> None:
    meter = CoreMeter(shortest_s=0.5)
    until_s = time.monotonic() + 0.5
    while time.monotonic() < until_s:
        pass
    idle_cores = meter.idle_cores()
    assert idle_cores is not None and idle_cores < len(os.sched_getaffinity(0)) - 0.5

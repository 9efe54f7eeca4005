"""One process's monotonic clock runs faster or slower than the shared one."""

import os
import sys
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

from tests.testbed.clock.bench import Bench
from tests.testbed.clock.test_timekeeper import LONG_S, WAITS, WAYS_TO_WAIT
from winnow.testbed.clock.skipping import TIME_OF_DAY
from winnow.testbed.pacing.speeds import speeds_for
from winnow.testbed.policy import TimerOrder
from winnow.testbed.processes.process import Process
from winnow.testbed.system.addresses import ProcessId

# These go by the time of day, by the time since the boot, or by a timeout of the kernel's sockets.
ON_THE_SHARED_CLOCK = (
    "posix_timer",
    "counting_ticks",
    "socket_timeout",
    "exchanges_that_nagle_holds_back",
)


@pytest.fixture
def bench() -> Iterator[Bench]:
    with closing(Bench()) as bench:
        yield bench


def start(bench: Bench, *arguments: str, owner: str = "one") -> Process:
    command = (sys.executable, *arguments)
    return Process(command, os.environ, Path(), bench.poller, bench.clock, owner=owner)


@pytest.mark.parametrize("way", [each for each in WAYS_TO_WAIT if each not in ON_THE_SHARED_CLOCK])
def test_a_wait_ends_on_time_by_a_clock_that_is_slowed_in_the_middle_of_it(
    bench: Bench, way: str
) -> None:
    bench.clock.start()
    process = start(bench, str(WAITS), way, str(LONG_S))  # it sleeps as long before its wait
    while bench.poller.tick() < 1.25 * LONG_S:
        bench.clock.pass_time(0.05, 0.002, may_skip=True)
        bench.poller.serve(bench.poller.wait(0))
    bench.clock.set_speeds({"one": 0.5})
    waited_s = float(bench.finish(process))
    assert LONG_S - 0.001 <= waited_s <= LONG_S + 0.1 + bench.poller.real_s
    assert bench.poller.tick() > 2.5 * LONG_S


def test_only_its_owners_monotonic_clock_is_fast_and_never_the_time_of_day(bench: Bench) -> None:
    code = """import time
began = time.monotonic(), time.time()
time.sleep(80)
print(round(time.monotonic() - began[0], -1), round(time.time() - began[1], -1))"""
    bench.clock.start()
    bench.clock.set_speeds({"one": 8})
    fast, normal = start(bench, "-c", code), start(bench, "-c", code, owner="another")
    assert (bench.finish(fast), bench.finish(normal)) == ("80.0 10.0", "80.0 80.0")


def test_in_real_time_a_speed_holds_and_nothing_is_skipped(bench: Bench) -> None:
    bench.clock.start(real_time=True, sets_speeds=True)
    bench.clock.set_speeds({"one": 0.1})
    process = start(bench, "-c", "import time; time.sleep(0.1)")
    while process.exit_status is None:
        bench.clock.pass_time(0.05, 0.002, may_skip=True)
        bench.poller.serve(bench.poller.wait(0))
    assert bench.poller.real_s >= 1 and bench.poller.skipped_s == 0


def test_a_clock_never_goes_backwards_while_its_speed_changes(bench: Bench) -> None:
    code = """import time
last = 0
for _ in range(2_000_000):
    now = time.monotonic_ns()
    assert now >= last
    last = now"""
    bench.clock.start()
    process = start(bench, "-c", code)
    while process.exit_status is None:
        for speed in (8, 0.125):
            bench.clock.set_speeds({"one": speed})
        bench.poller.serve(bench.poller.wait(0))
    bench.finish(process)


def test_a_leaders_clock_is_left_alone_and_no_clock_is_fast_while_there_is_work() -> None:
    leader, winner, rival = everyone = [ProcessId(number, "etcd") for number in range(3)]
    orders = [TimerOrder("etcd", None, winner=1, is_due=True)]
    assert speeds_for(orders, everyone, leader.__eq__, True, gained_s={winner: -1}) == {winner: 8}
    assert speeds_for(orders, everyone, leader.__eq__, is_idle=False) == {rival: 1 / 8}


def test_an_overdue_restart_slows_every_clock_alike_and_only_while_there_is_work() -> None:
    everyone, orders = [ProcessId(0, "etcd"), ProcessId(1, "app")], [TimerOrder("*", None, 1, True)]
    assert speeds_for(orders, everyone, bool, is_idle=False) == dict.fromkeys(
        [*everyone, TIME_OF_DAY], 1 / 8
    )
    assert speeds_for(orders, everyone, bool, is_idle=True) == {}

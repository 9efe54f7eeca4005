"""When the time of day jumps, what waits for a time of day moves with it, and nothing else does."""

import os
import sys
from contextlib import closing
from pathlib import Path

import pytest

from tests.testbed.clock.bench import Bench
from winnow.testbed.processes.process import Process

# Each of these waits for `due`, which is an hour from now.
_PROGRAM = """
import ctypes, os, signal, time
libc, end_s = ctypes.CDLL(None), int(time.time()) + 3600
due, setting = (ctypes.c_long * 2)(end_s, 0), (ctypes.c_long * 4)(0, 0, end_s, 0)
libc.sem_init(semaphore := ctypes.create_string_buffer(64), 0, 0)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
began_s = time.monotonic()
print("waiting")
{wait}
print(time.monotonic() - began_s)
"""
WAITS = {
    "semaphore": "libc.sem_timedwait(semaphore, due)",
    "sleep": "libc.clock_nanosleep(0, 1, due, None)",
    "timerfd": "libc.timerfd_settime(fd := libc.timerfd_create(0, 0), 1, setting, None); "
    "os.read(fd, 8)",
    "timer": "libc.timer_create(0, None, ctypes.byref(timer := ctypes.c_void_p())); "
    "libc.timer_settime(timer, 1, setting, None); signal.sigwait([signal.SIGALRM])",
}


def waited_s(wait: str, jump_s: float, real_time: bool = False) -> float:
    with closing(Bench()) as bench:
        clock, poller = bench.clock, bench.poller
        clock.start(real_time=real_time, sets_speeds=True)
        command = [sys.executable, "-Suc", _PROGRAM.format(wait=wait)]
        process = Process(command, os.environ, Path(), poller, clock, owner="a")
        while not (process.tail and process.probe.is_idle()):
            poller.serve(poller.wait(0.05))
        clock.shift_time_of_day(["a"], jump_s)
        while process.exit_status is None:
            assert poller.real_s < 60, "it is still waiting"
            if clock.is_skipping:
                clock.pass_time(20, 0.002, may_skip=True)
            poller.serve(poller.wait(0 if clock.is_skipping else 0.01))
        process.wait()
        return float(process.tail[-1])


@pytest.mark.parametrize("wait", WAITS)
def test_a_wait_for_a_time_of_day_lasts_longer_if_the_clock_is_set_back(wait: str) -> None:
    assert waited_s(WAITS[wait], -1800) == pytest.approx(5400, abs=100)


@pytest.mark.parametrize("wait", WAITS)
def test_it_ends_at_once_if_the_clock_jumps_past_its_time_also_in_real_time(wait: str) -> None:
    assert waited_s(WAITS[wait], 7200, real_time=True) < 60


def test_a_wait_for_a_length_of_time_keeps_it() -> None:
    assert waited_s("time.sleep(3600)", -1800) == pytest.approx(3600, abs=100)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the timekeeper drops that flag")
def test_a_jump_cancels_a_timerfd_that_has_asked_for_that() -> None:
    sets = "libc.timerfd_settime(fd := libc.timerfd_create(0, 0), 3, setting, None)"
    assert waited_s(f"{sets}; libc.read(fd, semaphore, 8)", -1800) < 100

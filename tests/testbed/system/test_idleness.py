import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import closing

import pytest

from winnow.testbed.system.idleness import IdleProbe

# A thread for each of 400 switches, a quick ticker, and one thread that spins when told to.
CROWD = """
import sys, threading, time
def spin_when_told():
    sys.stdin.readline()
    while True:
        pass
for _ in range(400):
    threading.Thread(target=threading.Event().wait).start()
threading.Thread(target=spin_when_told).start()
print(flush=True)
while True:
    time.sleep(0.001)
"""


@pytest.fixture
def crowd() -> Iterator[subprocess.Popen[bytes]]:
    command = [sys.executable, "-c", CROWD]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout
        process.stdout.readline()
        yield process
        process.kill()


def looks(is_idle: Callable[[], bool], count: int) -> Iterator[bool]:
    for _ in range(count):
        time.sleep(0.002)
        yield is_idle()


def test_a_crowd_of_sleeping_threads_is_idle_though_a_ticker_keeps_moving_its_clock(
    crowd: subprocess.Popen[bytes],
) -> None:
    with closing(IdleProbe(crowd.pid)) as probe:
        assert any(all(looks(probe.is_idle, 3)) for _ in range(2000))


def test_one_busy_thread_is_found_in_a_crowd(crowd: subprocess.Popen[bytes]) -> None:
    assert crowd.stdin
    with closing(IdleProbe(crowd.pid)) as probe:
        assert any(looks(probe.is_idle, 5000))
        crowd.stdin.write(b"\n")
        crowd.stdin.flush()
        # Now and then the spinner sleeps for an instant, to pass the interpreter's lock on.
        assert sum(looks(lambda: probe.is_idle(heard=1), 100)) < 25

"""The shortest sleeps are left to the kernel."""

import sys

from tests.testbed.clock.bench import Bench

_USLEEP = "import ctypes; usleep = ctypes.CDLL(None).usleep\n"


def test_no_time_is_skipped_past_a_thread_that_naps(bench: Bench) -> None:
    naps = "began = time.monotonic()\nfor _ in range(50): usleep(100)\n"
    code = f"import time\n{_USLEEP}{naps}print(time.monotonic() - began, flush=True)"
    process = bench.start(sys.executable, "-c", code)
    while process.exit_status is None:
        bench.clock.pass_time(3600, 0.002, may_skip=True)
        bench.poller.serve(bench.poller.wait(0))
    assert 0.005 <= float(process.tail[-1]) < 3600


def test_a_thread_that_only_polls_counts_as_asleep(bench: Bench) -> None:
    code = f"{_USLEEP}print('polling', flush=True)\nwhile True: usleep(100)"
    process = bench.start(sys.executable, "-c", code)
    while not process.tail:
        bench.clock.pass_time(0.01, 0.01, may_skip=False)
        bench.poller.serve(bench.poller.wait(0))
    assert any(bench.clock.pass_time(0.01, 0.01, may_skip=False) for _ in range(3000))
    process.end()

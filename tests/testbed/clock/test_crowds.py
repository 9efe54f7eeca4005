import sys
from contextlib import closing

from tests.testbed.clock.bench import Bench

CROWD = """
import threading, time
for _ in range(1000):
    threading.Thread(target=threading.Event().wait, daemon=True).start()
for _ in range(50_000):
    time.sleep(0.0003)
"""


def test_skipping_is_given_up_where_looking_costs_more_than_it_saves() -> None:
    with closing(Bench()) as bench:
        bench.clock.start()
        crowd = bench.start(sys.executable, "-c", CROWD)
        while bench.clock.is_skipping and crowd.exit_status is None:
            bench.clock.pass_time(0.05, 0.002, may_skip=True)
            bench.poller.serve(bench.poller.wait(0))
        crowd.kill()
    assert "skipping loses time" in bench.clock.obstacle

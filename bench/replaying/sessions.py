"""Counts the replays on one core that are thrown away, while their session is busy on other cores.

    python -m bench.replaying.sessions failure.trace --repeats 3

Linux divides a session's share of the CPU among all the cores on which that session has work, while
each process of a controller has a session to itself. Nothing else runs on the replay's core.
"""

import argparse
import os
import subprocess
import sys
from functools import partial
from pathlib import Path

from bench.replaying.seats import in_processes
from winnow.replay.driver import Replayer
from winnow.trace.file import read_trace


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("trace", type=Path)
    parser.add_argument("--loops", type=int, default=16, help="busy ones, on the last core")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--own-session", action="store_true", help="for each replay")
    arguments = parser.parse_args()
    *seats, last = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [last])
    command = [sys.executable, "-c", "while True: pass"]
    loops = [subprocess.Popen(command) for _ in range(arguments.loops)]
    try:
        os.sched_setaffinity(0, seats)
        tasks = [partial(_replay, arguments.trace)] * arguments.repeats
        for row in in_processes(tasks, len(seats), pins=True, own_session=arguments.own_session):
            print(row, flush=True)
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()


def _replay(trace: Path) -> str:
    attempt = Replayer(read_trace(trace)).attempt()
    fate = f"thrown away: {attempt.reason}" if attempt.is_spoilt else attempt.outcome
    return f"{attempt.seconds:.0f} s, {fate}"


if __name__ == "__main__":
    main()

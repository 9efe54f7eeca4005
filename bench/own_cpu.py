"""Winnow's own CPU time in a replay, which is all but the controller's.

    python -m bench.own_cpu out/corpus --seed 2001
    cd ../old && PYTHONPATH=. .venv/bin/python -P ../new/bench/own_cpu.py out/corpus --seed 2001

It replays all of a full-size failure of Kestrel's once, and then only the inputs that cause a small
one, many times. Every replay should reproduce the failure. Run it on one core, with `taskset`.
"""

import argparse
import json
import os
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from bench.corpus import make_case
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.driver import Replayer
from winnow.trace.file import read_trace

_children_s: dict[str, float] = defaultdict(float)


class _CountedProcess(subprocess.Popen[bytes]):
    """Notes its CPU time, without that of its children, before the kernel forgets it."""

    def poll(self) -> int | None:
        return self.returncode  # only `wait` may collect it

    def wait(self, timeout: float | None = None) -> int:
        if self.returncode is None:
            os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOWAIT)
            nanoseconds = int(Path(f"/proc/{self.pid}/schedstat").read_text().split()[0])
            name = "timekeeper" if "serve" in str(self.args) else "reapers"
            _children_s[name] += nanoseconds / 1e9
        return super().wait(timeout)


def measure(replay: Callable[[], list[Attempt]], unit_s: float) -> dict[str, float]:
    _children_s.clear()
    began_s = time.process_time()
    attempts = replay()
    own_s = {"python": time.process_time() - began_s, **_children_s}
    own_s["own"] = sum(own_s.values())
    own_s["with_controller"] = sum(each.cpu_s for each in attempts)
    own_s["real"] = sum(each.seconds for each in attempts)
    hits = sum(each.outcome == "reproduced" for each in attempts)
    row = {name: round(seconds / unit_s, 1) for name, seconds in own_s.items()}
    return row | {"replays": len(attempts), "reproduced": hits}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="of the cases, which are recorded if need be")
    parser.add_argument("--bug", default="lost-update")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--small-replays", type=int, default=20)
    parser.add_argument("--only", choices=["small", "long"])
    args = parser.parse_args()
    small, full = (make_case(args.bug, args.seed, size, args.folder) for size in ("small", "full"))
    subprocess.Popen = _CountedProcess  # type: ignore[misc, assignment]

    if args.only != "long":
        replayer, cause = Replayer(read_trace(small.path)), Subsequence(small.cause)
        times = range(args.small_replays)
        row = measure(lambda: [replayer.attempt(cause) for _ in times], len(times) / 1e3)
        print("ms for a small replay:", json.dumps(row))
    if args.only != "small":
        replayer = Replayer(read_trace(full.path))
        row = measure(lambda: [replayer.attempt()], full.events / 1e6)
        print(f"µs for each of {full.events} events:", json.dumps(row))


if __name__ == "__main__":
    main()

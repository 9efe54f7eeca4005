"""Winnow's own CPU time in a replay, which is all but the controller's.

    python -m bench.own_cpu out/corpus --seed 2001
    cd ../old && PYTHONPATH=. .venv/bin/python -P ../new/bench/own_cpu.py out/corpus --seed 2001

It replays the cause of a small failure of Kestrel's many times ("small"), the cause of a full-size
one on all its switches ("wide"), and all of that one ("long"). Every replay should reproduce the
failure. Then it fuzzes a correct target on 400 switches. Run it on one core, with `taskset`.
"""

import argparse
import json
import operator
import os
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from bench.corpus import Case, make_case
from winnow.fuzz.campaign import fuzz
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.driver import Replayer
from winnow.testbed.options import Options
from winnow.trace.file import read_trace
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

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


def of_the_cause(case: Case, replays: int) -> dict[str, float]:
    replayer, cause = Replayer(read_trace(case.path)), Subsequence(case.cause)
    return measure(lambda: [replayer.attempt(cause) for _ in range(replays)], replays / 1e3)


def of_fuzzing(target: Path, seed: int) -> dict[str, float]:
    _children_s.clear()
    before = os.times()
    topology, options = load_topology("fat-tree:400"), Options(watches_out_grace=True)
    summary = fuzz(load_target(target), topology, seed, 90_000, None, options)
    user_s, system_s, *of_children_s, _ = map(operator.sub, os.times(), before)
    own_s = {"python": user_s + system_s, **_children_s}
    own_s |= {"own": sum(own_s.values()), "with_controller": own_s["python"] + sum(of_children_s)}
    return {name: round(1e6 * seconds / summary.events, 1) for name, seconds in own_s.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="of the cases, which are recorded if need be")
    parser.add_argument("--bug", default="lost-update")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--small-replays", type=int, default=20)
    parser.add_argument("--only", choices=["small", "wide", "long", "fuzz"])
    parser.add_argument("--fuzzed", type=Path, default=Path("targets/kestrel/target.toml"))
    args = parser.parse_args()
    small, full = (make_case(args.bug, args.seed, size, args.folder) for size in ("small", "full"))
    subprocess.Popen = _CountedProcess  # type: ignore[misc, assignment]

    for size, case in (("small", small), ("wide", full)):
        if args.only in (None, size):
            print(f"ms for a {size} replay:", json.dumps(of_the_cause(case, args.small_replays)))
    if args.only in (None, "long"):
        replayer = Replayer(read_trace(full.path))
        row = measure(lambda: [replayer.attempt()], full.events / 1e6)
        print(f"µs for each of {full.events} events:", json.dumps(row))
    if args.only in (None, "fuzz"):
        print("µs for each fuzzed event:", json.dumps(of_fuzzing(args.fuzzed, args.seed)))


if __name__ == "__main__":
    main()

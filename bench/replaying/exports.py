"""Exports each race's bare cause with its fences kept, and counts the runs that trigger the bug.

    python -m bench.replaying.exports --seeds 1-10

A search keeps a fence only when a miss happens to speak for it, so its results try few of them.
"""

import argparse
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from bench.corpus import BUGS, SIZES, make_case
from winnow.replay.attempt import Subsequence
from winnow.replay.causality import Kind
from winnow.replay.driver import Replayer
from winnow.report.scenario import scenario_of
from winnow.testbed.recorder import record
from winnow.trace.file import read_trace

_RUNS = 5
_TRIES_FOR_A_HIT = 3


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    races = [bug.name for bug in BUGS.values() if bug.is_race]
    parser.add_argument("--bug", nargs="+", choices=BUGS, default=races)
    parser.add_argument("--seeds", default="1-10", help="FIRST-LAST")
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--corpus", type=Path, default=Path("out/corpus"))
    arguments = parser.parse_args()
    first, last = map(int, arguments.seeds.split("-"))
    bugs = [bug for _ in range(first, last + 1) for bug in arguments.bug]
    seeds = [seed for seed in range(first, last + 1) for _ in arguments.bug]
    measure = partial(_triggered, size=arguments.size, corpus=arguments.corpus)
    counts = defaultdict(list)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for bug, count in zip(bugs, pool.map(measure, bugs, seeds), strict=True):
            counts[bug].append("-" if count is None else count)
    print(f"Runs of {_RUNS} that triggered, seed by seed (-: the replay had no hit to export)")
    for bug, row in counts.items():
        print(f"{bug:16}", *row)


def _triggered(bug: str, seed: int, size: str, corpus: Path) -> int | None:
    case = make_case(bug, seed, size, corpus)
    trace = read_trace(case.path)
    target, topology = trace.header.target, trace.header.topology
    replayer = Replayer(trace)
    in_force = replayer.planner.plan(Subsequence(case.cause), topology).ordering_ids
    kept = tuple(each for each in in_force if each % len(Kind) in (Kind.TRIGGER, Kind.FENCE))
    with tempfile.TemporaryDirectory() as scratch:
        log = Path(scratch) / "log"
        attempts = (
            replayer.attempt(Subsequence(case.cause, orderings=kept), log)
            for _ in range(_TRIES_FOR_A_HIT)
        )
        if not any(each.outcome == "reproduced" for each in attempts):
            return None
        lines = scenario_of(read_trace(log))
    violations = (record(target, topology, lines, None).violation for _ in range(_RUNS))
    return sum(each is not None and each.invariant == BUGS[bug].invariant for each in violations)


if __name__ == "__main__":
    main()

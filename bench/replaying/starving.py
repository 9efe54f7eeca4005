"""Replays a cause without its first input, on one core beside busy loops. No hit can be true.

    python -m bench.replaying.starving --loops 1 3 5 --repeats 20

The cause is that of `rollback-order`, less its partition: starvation can stand in for one.
"""

import argparse
import os
import subprocess
import sys
from collections import Counter
from functools import partial
from pathlib import Path

from bench.alternatives.humble_controllers import humbled
from bench.alternatives.visible_effects import BothWays, Judgements
from bench.corpus import SIZES, Case, make_case
from bench.replaying.seats import in_processes
from winnow.replay.attempt import Subsequence
from winnow.testbed.options import Options
from winnow.trace.file import read_trace


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--loops", type=int, nargs="+", default=[1, 3, 5])
    parser.add_argument("--repeats", type=int, default=20)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--size", choices=SIZES, default="full")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--shared-session", action="store_true", help="which starves Winnow more")
    parser.add_argument("--humble", action="store_true", help="the controller gets a low priority")
    parser.add_argument("--corpus", type=Path, default=Path("out/corpus"))
    arguments = parser.parse_args()
    case = make_case("rollback-order", arguments.seed, arguments.size, arguments.corpus)
    options = humbled(Options()) if arguments.humble else Options()
    print(
        "| Loops | Replays | The crash came | False hits | Called missed "
        "| False hits if only a visible effect voids one |"
    )
    print("|---" * 6 + "|")
    for loops in arguments.loops:
        tasks = [partial(_starved, case, loops, options)] * arguments.repeats
        own_session = not arguments.shared_session
        rows = list(in_processes(tasks, arguments.jobs, pins=True, own_session=own_session))
        outcomes = Counter(row.outcome for row in rows)
        cells = (
            loops,
            len(rows),
            sum(row.has_come for row in rows),
            outcomes["reproduced"],
            outcomes["missed"],
            sum(row.is_hit_unless_visible for row in rows),
        )
        print("| " + " | ".join(map(str, cells)) + " |", flush=True)


def _starved(case: Case, loops: int, options: Options) -> Judgements:
    replayer = BothWays(read_trace(case.path), options=options)
    command = [sys.executable, "-c", "while True: pass"]
    rivals = [subprocess.Popen(command, start_new_session=True) for _ in range(loops)]
    try:
        return replayer.judgements(Subsequence(case.cause[1:]))
    finally:
        for rival in rivals:
            rival.kill()
            rival.wait()


if __name__ == "__main__":
    main()

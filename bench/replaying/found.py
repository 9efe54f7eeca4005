"""Replays traces that the fuzzer found by itself, whose causes nobody arranged.

    python -m bench.replaying.found --seeds 1 2 3 --replays 10

These are harder than the corpus: a cause may rest on luck in timing, or on the chosen path.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

from bench.alternatives.replay_by_timing import replay_by_timing
from bench.corpus import BUGS, kestrel
from winnow.fuzz.campaign import fuzz
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.testbed.options import Options
from winnow.trace.file import read_trace
from winnow.trace.sameness import same_violation
from winnow.trace.topology_file import load_topology


def find_and_replay(arguments: argparse.Namespace, bug_and_seed: tuple[str, int]) -> str:
    bug, seed = bug_and_seed
    path = arguments.folder / f"{bug}-{seed}.trace"
    if not path.exists():
        fuzz(kestrel([bug]), load_topology(arguments.topology), seed, arguments.events, path)
    trace = read_trace(path)
    recorded = trace.summary.violation
    if recorded is None:
        return f"{bug} {seed}: not found"
    replayer = Replayer(trace)
    whole, steps = Subsequence(replayer.planner.numbers), replayer.planner.steps
    gated = timed = 0
    for _ in range(arguments.replays):
        attempt = replayer.attempt(whole, path.with_suffix(".log"))
        gated += attempt.outcome == "reproduced"
        if attempt.outcome != "reproduced" and attempt.has_run:
            path.with_suffix(".log").replace(path.with_suffix(".miss"))
        if arguments.timing:
            seen = replay_by_timing(trace, steps, whole, Options())
            timed += seen is not None and same_violation(recorded, seen)
    beside = f", by timing {timed}" if arguments.timing else ""
    return (
        f"{bug} {seed}: {trace.summary.inputs} inputs, gated {gated}{beside} of {arguments.replays}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--bug", nargs="+", choices=BUGS, default=list(BUGS))
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--topology", default="fat-tree:20")
    parser.add_argument("--events", type=int, default=60_000)
    parser.add_argument("--replays", type=int, default=5)
    parser.add_argument("--timing", action="store_true", help="replay by timing alone, too")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--folder", type=Path, default=Path("out/found"))
    arguments = parser.parse_args()
    arguments.folder.mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(arguments.jobs) as processes:
        wanted = product(arguments.bug, arguments.seeds)
        for line in processes.map(partial(find_and_replay, arguments), wanted):
            print(line, flush=True)


if __name__ == "__main__":
    main()

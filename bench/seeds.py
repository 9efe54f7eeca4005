"""What recording the controller's seeds gains on a bug that hangs on one, and costs on another.

    python -m bench.seeds out/seeds --bugs rollback-order lost-update --seeds 2001 2002 2003 2004

Each case is minimized on one core, and its result is replayed 20 times. To compare with another
build, give it the same folder, and its own command with --winnow.
"""

import argparse
import json
import os
import shlex
import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from queue import SimpleQueue

from bench.corpus import make_case
from winnow.trace.file import read_trace


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--bugs", nargs="+", default=["rollback-order"])
    parser.add_argument("--seeds", nargs="+", type=int, required=True)
    parser.add_argument("--winnow", type=shlex.split, default=["winnow"])
    arguments = parser.parse_args()
    free_cores: SimpleQueue[int] = SimpleQueue()
    for core in os.sched_getaffinity(0):
        free_cores.put(core)

    def measure(trace: Path) -> str:
        core = free_cores.get()
        try:
            return _row(["taskset", "-c", str(core), *arguments.winnow], trace)
        finally:
            free_cores.put(core)

    cases = product(arguments.bugs, arguments.seeds)
    traces = [make_case(bug, seed, "small", arguments.folder).path for bug, seed in cases]
    with ThreadPoolExecutor(free_cores.qsize()) as pool:
        for row in pool.map(measure, traces):
            print(row, flush=True)


def _row(winnow: list[str], trace: Path) -> str:
    def run(*words: object) -> dict[str, float]:
        done = subprocess.run([*winnow, *map(str, words), "--json"], capture_output=True)
        return dict(json.loads(done.stdout))

    result = trace.with_suffix(f".{os.getpid()}.trace")
    search = run("minimize", trace, "-o", result, "--jobs", 1, "--max-seconds", 600)
    if not result.exists():
        return f"{trace.stem}: no result"
    back = run("replay", result, "--times", 20)["reproduced"]
    names_a_seed = b"PYTHONHASHSEED" in read_trace(result).attachments["replay-plan"]
    return (
        f"{trace.stem}: {search['inputs']} inputs, {search['orderings']} orderings, "
        f"{'a' if names_a_seed else 'no'} seed; {search['replays']} replays in "
        f"{search['seconds']:.0f} s; back in {back} of 20"
    )


if __name__ == "__main__":
    main()

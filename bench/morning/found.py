"""Lets the fuzzer find a night's failures, and minimizes every one, with no farm.

python -m bench.morning.found -o found --first-seed 1000 --count 100 --jobs 6

Each run has one bug on, so it is known what each finding is. What is already in the folder is kept.
"""

import argparse
import json
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import cycle
from pathlib import Path

from bench.corpus import kestrel
from bench.morning.night import minimize_once
from bench.second_controller.cases import Case
from winnow.fuzz.campaign import fuzz
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

# The bugs that the fuzzer finds within a minute or two. The commonest come twice or more.
MIXES = {
    "kestrel": [
        "half-handshake", "lost-update", "assumed-master", "takeover-gap", "half-handshake",
        "lost-update", "stuck-handover", "damping-expiry", "half-handshake", "lost-update",
        "rollback-order", "tenth-move",
    ],
    "heron": [
        "cached-trees", "retired-group", "single-claim", "torn-write", "thin-digest",
        "late-sweep", "early-move", "stale-barrier",
    ],
}  # fmt: skip


def _target(arguments: argparse.Namespace, bug: str, seed: int) -> Target:
    if arguments.controller == "kestrel":
        return kestrel([bug])
    with tempfile.TemporaryDirectory() as folder:
        case = Case(bug, arguments.topology, noise_inputs=0, seed=seed)
        return load_target(case.write_target(Path(folder), [bug]))


def _find(arguments: argparse.Namespace, seed_and_bug: tuple[int, str]) -> str:
    seed, bug = seed_and_bug
    trace = arguments.out / f"{bug}-{seed}.winnow"
    label = trace.with_suffix(".json")
    if not label.exists():
        topology = load_topology(arguments.topology)
        summary = fuzz(_target(arguments, bug, seed), topology, seed, arguments.events, trace)
        if summary.violation is None:
            trace.unlink()
        label.write_text(json.dumps({"bug": bug, "seconds": summary.seconds}))
    if not trace.exists():
        return f"{trace.name}: not found"
    return minimize_once(trace, "--max-seconds", str(arguments.max_seconds))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-o", "--out", type=Path, required=True, help="a folder")
    parser.add_argument("--controller", choices=MIXES, default="kestrel")
    parser.add_argument("--bugs", nargs="+", help="default: those that the fuzzer finds soon")
    parser.add_argument("--topology", default="fat-tree:16")
    parser.add_argument("--events", type=int, default=60_000, help="in each run, at most")
    parser.add_argument("--max-seconds", type=float, default=240, help="for each search")
    parser.add_argument("--first-seed", type=int, default=1000)
    parser.add_argument("--count", type=int, default=100, help="runs of the fuzzer")
    parser.add_argument("--jobs", type=int, default=1, help="runs at a time")
    arguments = parser.parse_args()
    arguments.out.mkdir(parents=True, exist_ok=True)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    runs = zip(seeds, cycle(arguments.bugs or MIXES[arguments.controller]))
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for line in pool.map(partial(_find, arguments), runs):
            print(line, flush=True)


if __name__ == "__main__":
    main()

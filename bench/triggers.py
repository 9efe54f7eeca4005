"""How often each planted bug's bare trigger fires, and how often variations of it do.

It should never fire with the bug off (and the nine others on), less one input, or, if it is a
race, settled between its inputs.
"timed" shows how hard a race is: each `after` is replaced by the time that it took in a recording.

python -m bench.triggers --runs 20 --topology fat-tree:400 --jobs 4
"""

import argparse
import os
import random
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from bench.corpus import BUGS, trigger
from bench.corpus.trials import (
    by_recorded_timing,
    each_less_one_input,
    run_trial,
    settled_between_inputs,
)
from winnow.trace.scenarios.lines import Line
from winnow.trace.topologies.topology_file import load_topology

VARIATIONS = ("whole", "bug-off", "less-one", "settled", "timed")


def fires(bug: str, variation: str, spec: str, seed: int) -> list[bool]:
    topology = load_topology(spec)
    lines = trigger(bug, topology, seed)

    def is_this_bug(scenario: list[Line]) -> bool:
        return run_trial([bug], topology, scenario) == (BUGS[bug].invariant, {bug})

    def is_unclean(bugs: list[str], scenario: list[Line]) -> bool:
        return any(run_trial(bugs, topology, scenario))

    match variation:
        case "whole":
            return [is_this_bug(lines)]
        case "bug-off":
            return [is_unclean([other for other in BUGS if other != bug], lines)]
        case "less-one":
            return [is_unclean([bug], scenario) for scenario in each_less_one_input(lines)]
        case "settled" if BUGS[bug].is_race:
            return [is_unclean([bug], settled_between_inputs(lines))]
        case "timed" if BUGS[bug].is_race:
            return [is_this_bug(by_recorded_timing(bug, topology, lines))]
    return []


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bug", choices=BUGS, nargs="+", default=list(BUGS))
    parser.add_argument("--variation", choices=VARIATIONS, nargs="+", default=VARIATIONS)
    parser.add_argument("--topology", default="leaf-spine:16")
    parser.add_argument("--runs", type=int, default=10)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--first-seed", type=int, default=random.randrange(10**6))
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)

    print(f"{arguments.topology}, seeds from {seeds[0]}; runs that fired:")
    print(f"{'':18}", *(f"{variation:>9}" for variation in arguments.variation))
    with ProcessPoolExecutor(arguments.jobs) as pool:
        futures = {
            (bug, variation): [
                pool.submit(fires, bug, variation, arguments.topology, seed) for seed in seeds
            ]
            for bug in arguments.bug
            for variation in arguments.variation
        }
        for bug in arguments.bug:
            cells = []
            for variation in arguments.variation:
                tally = Counter(hit for run in futures[bug, variation] for hit in run.result())
                cells.append(f"{tally[True]}/{tally.total()}" if tally else "-")
            print(f"{bug:18}", *(f"{cell:>9}" for cell in cells), flush=True)
    print(f"load {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")


if __name__ == "__main__":
    main()

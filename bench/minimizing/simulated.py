"""The wait and the work of the search against planted bugs, in simulated time, by its slots."""

import argparse
import random
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from statistics import mean, median

from tests.minimize.planted import Bug, Run

KINDS = ("plain", "race", "timer", "flaky", "ten")
INPUTS = 300


def _plant(kind: str, seed: int) -> Bug:
    cause = random.Random(seed).sample(range(INPUTS), 10 if kind == "ten" else 3)
    return Bug(
        INPUTS,
        (frozenset(cause),),
        rate=0.65 if kind == "flaky" else 1.0,
        races=(frozenset([3 * cause[0]]),) if kind == "race" else (),
        timer_s=min(0.5, 0.01 * (max(cause) - min(cause))) if kind == "timer" else 0.0,
    )


def _search(kind: str, slots: int, seed: int) -> tuple[float, int, bool]:
    bug = _plant(kind, seed)
    run = Run(bug, seed, slots)
    ledger = run.until().ledger
    is_exact = ledger.best is not None and set(ledger.best.subsequence.inputs) == bug.causes[0]
    return run.now_s, ledger.replays, is_exact


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--slots", type=int, nargs="+", default=[4, 15, 60])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--runs", type=int, default=40)
    arguments = parser.parse_args()
    seeds = range(arguments.seed, arguments.seed + arguments.runs)
    print("bug    slots   wait, median (worst)   replays, mean   exact")
    with ProcessPoolExecutor(4) as pool:
        for kind in KINDS:
            for slots in arguments.slots:
                outcomes = pool.map(partial(_search, kind, slots), seeds)
                waits_s, replays, exact = zip(*outcomes, strict=True)
                print(
                    f"{kind:<7}{slots:>5}{median(waits_s):>13.1f} s ({max(waits_s):>3.0f})"
                    f"{mean(replays):>18.0f}{sum(exact):>6}/{len(seeds)}"
                )


if __name__ == "__main__":
    main()

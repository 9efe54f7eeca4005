"""The wait and the work of the search against planted bugs, in simulated time, by its slots."""

import argparse
import os
import random
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from statistics import mean
from typing import Any, NamedTuple

from msgspec.structs import replace

from tests.minimize.planted import Bug, Run
from winnow.minimize.entries import Ended
from winnow.minimize.outline import Outline

DECOYS = 25


class HintedBug(Bug):
    """Its cause is among a few dozen suspects, as it is when the guesses work."""

    def outline(self) -> Outline:
        outline, chance = super().outline(), random.Random(min(self.causes[0]))
        suspects = self.causes[0].union(chance.sample(range(self.inputs), DECOYS))
        inputs = tuple(
            replace(each, suspicion=chance.uniform(0.04, 0.3))
            if each.number in suspects
            else replace(each, suspicion=0.5 / self.inputs)
            for each in outline.inputs
        )
        return replace(outline, inputs=inputs)


def _bug(make: type[Bug], inputs: int, size: int, seed: int, races: int = 0, **traits: Any) -> Bug:
    cause = random.Random(seed).sample(range(inputs), size)
    raced = tuple(frozenset([3 * number]) for number in cause[:races])
    if traits.pop("has_helper", False):
        traits["helper"] = next(each ^ 2 for each in cause if each ^ 2 not in cause)
    return make(inputs, (frozenset(cause),), races=raced, **traits)


KINDS: dict[str, Callable[[int], Bug]] = {
    "3, hinted": partial(_bug, HintedBug, 200, 3),
    "8, hinted": partial(_bug, HintedBug, 200, 8),
    "a race": partial(_bug, HintedBug, 200, 3, races=1),
    "two races": partial(_bug, HintedBug, 200, 3, races=2),
    "a race, 85%": partial(_bug, HintedBug, 200, 3, races=1, chance_of_a_free_race=0.85),
    "a helper": partial(_bug, HintedBug, 200, 3, has_helper=True, chance_of_a_free_race=0.4),
    "a helper, 85%": partial(
        _bug, Bug, 60, 3, has_helper=True, chance_of_a_free_race=0.3, rate=0.85
    ),
    "a timer": lambda seed: Bug(1000, (frozenset([100 + seed % 50, 900]),), timer_s=3.0),
    "4 of 1,000": partial(_bug, Bug, 1000, 4),
    "10 of 300": partial(_bug, Bug, 300, 10),
    "46 of 66": partial(_bug, Bug, 66, 46),
    "90%": partial(_bug, Bug, 200, 4, rate=0.9),
    "70%": partial(_bug, Bug, 200, 4, rate=0.7),
    "50%": partial(_bug, Bug, 200, 4, rate=0.5),
    "30%": partial(_bug, Bug, 200, 4, rate=0.3),
    "15%": partial(_bug, Bug, 40, 2, rate=0.15),
}


class Outcome(NamedTuple):
    wait_s: float
    work_s: float
    replays: int
    cpu_s: float  # of the search itself, and of the stand-in
    is_certified: bool
    is_exact: bool
    has_best_rate: bool
    orderings: int


def _search(kind: str, slots: int, seed: int) -> Outcome:
    bug, began_s = KINDS[kind](seed), time.process_time()
    run = Run(bug, seed, slots)
    ledger = run.until().ledger
    best, cpu_s = ledger.best, time.process_time() - began_s
    work_s = sum(entry.attempt.seconds for entry in run.log if isinstance(entry, Ended))
    cause = bug.causes[0] | {bug.helper} - {None}
    return Outcome(
        *(run.now_s, work_s, ledger.replays, cpu_s),
        is_certified=best is not None,
        is_exact=best is not None and set(best.subsequence.inputs) == cause,
        has_best_rate=best is not None and bug.true_rate(best.subsequence) == bug.rate,
        orderings=best.orderings if best else 0,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--slots", type=int, nargs="+", default=[4, 15, 40])
    parser.add_argument("--seed", type=int, default=100)
    parser.add_argument("--runs", type=int, default=20)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=list(KINDS))
    arguments = parser.parse_args()
    seeds = range(arguments.seed, arguments.seed + arguments.runs)
    print("Means, and then counts of certified results: all, exact, and with the best rate.")
    print("bug           slots  wait (worst)  work  replays  ms each  orderings  results")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for kind in arguments.kinds:
            for slots in arguments.slots:
                outcomes = pool.map(partial(_search, kind, slots), seeds)
                waits_s, work_s, replays, cpu_s, *results, orderings = zip(*outcomes, strict=True)
                print(
                    f"{kind:<14}{slots:>5}{mean(waits_s):>6.0f} ({max(waits_s):>4.0f})"
                    f"{mean(work_s):>7.0f}{mean(replays):>9.0f}"
                    f"{1000 * sum(cpu_s) / sum(replays):>9.1f}{mean(orderings):>11.1f}",
                    *(f"{sum(each):>4}" for each in results),
                    flush=True,
                )


if __name__ == "__main__":
    main()

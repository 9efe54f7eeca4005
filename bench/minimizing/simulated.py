"""The wait and the work of the search against planted bugs, in simulated time, by its slots."""

import argparse
import random
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from statistics import mean

from msgspec.structs import replace

from bench.alternatives.timid_cuts import make_cuts_timid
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


# Each with its count of inputs, the size of its cause, and its rate.
KINDS = {
    "3, hinted": (HintedBug, 200, 3, 1.0),
    "8, hinted": (HintedBug, 200, 8, 1.0),
    "3, flaky": (HintedBug, 200, 3, 0.65),
    "4 of 1,000": (Bug, 1000, 4, 1.0),
    "10 of 300": (Bug, 300, 10, 1.0),
}


def _search(kind: str, slots: int, seed: int) -> tuple[float, float, bool]:
    make, inputs, size, rate = KINDS[kind]
    cause = frozenset(random.Random(seed).sample(range(inputs), size))
    run = Run(make(inputs, (cause,), rate=rate), seed, slots)
    best = run.until().ledger.best
    work_s = sum(entry.attempt.seconds for entry in run.log if isinstance(entry, Ended))
    return run.now_s, work_s, best is not None and set(best.subsequence.inputs) == cause


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--slots", type=int, nargs="+", default=[4, 15, 40])
    parser.add_argument("--seed", type=int, default=100)
    parser.add_argument("--runs", type=int, default=20)
    parser.add_argument("--timid", action="store_true", help="the design that lost")
    arguments = parser.parse_args()
    seeds = range(arguments.seed, arguments.seed + arguments.runs)
    print("inputs needed  slots  wait, mean (worst)  replay-seconds  exact")
    with ProcessPoolExecutor(4, initializer=make_cuts_timid if arguments.timid else None) as pool:
        for kind in KINDS:
            for slots in arguments.slots:
                outcomes = pool.map(partial(_search, kind, slots), seeds)
                waits_s, work_s, exact = zip(*outcomes, strict=True)
                print(
                    f"{kind:<15}{slots:>5}{mean(waits_s):>12.0f} s ({max(waits_s):>3.0f})"
                    f"{mean(work_s):>16.0f}{sum(exact):>4}/{len(seeds)}"
                )


if __name__ == "__main__":
    main()

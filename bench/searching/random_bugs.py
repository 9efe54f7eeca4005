"""Runs the real search against planted bugs with random traits, and counts what is wrong with it.

    python -m bench.searching.random_bugs --seed 31001 --runs 1000

Each bug draws its rate, a race, a helping input, its start-up and whether rounds mislead. Each
search draws its slots, and may be restarted. Most of these bugs are harder than real ones.
"""

import argparse
import os
import random
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from statistics import mean

from bench.searching.model import SkippingRun, true_rate
from tests.minimize.planted import Bug
from winnow.minimize.search import Limits

MOST_REPLAYS = 3000
CLAIMS = "no input can go", "its first round needs each input", "with fewer inputs"


def run_for(seed: int) -> SkippingRun:
    draw = random.Random(seed)
    count = draw.choice([6, 10, 30])
    *cause, helper = draw.sample(range(count), draw.choice([2, 3, 4, 5]))
    set_up = frozenset([min(cause)] if len(cause) > 1 else [])
    bug = Bug(
        count,
        (frozenset(cause),),
        rate=draw.choice([1, 1, 0.95, 0.8, 0.5, 0.2]),
        startup_s=draw.choice([1.0, 15.0]),
        round_s=draw.choice([None, 1.0, 1.0, 1.0]),
        helper=draw.choice([None, helper]),
        chance_of_a_free_race=draw.choice([0.2, 0.5, 0.8]),
        races=draw.choice([(), (frozenset([3 * cause[0]]),)]),
        inconclusive_rate=draw.choice([0, 0, 0.1]),
        done_by_a_round=draw.choice([frozenset(), frozenset(), set_up]),
    )
    slots, limits = draw.choice([1, 4, 15]), Limits(topology=False, is_local=draw.random() < 0.5)
    return SkippingRun(bug, seed, slots, limits, restart_chance=draw.choice([0, 0, 0.005]))


def flaws_of(seed: int) -> tuple[int, list[str]]:
    """Returns the replays of one search, and what is to be counted of its result."""
    run = run_for(seed)
    ledger, bug = run.until(lambda search: search.ledger.replays > MOST_REPLAYS).ledger, run.bug
    if not (ledger.best and ledger.finished):
        why = "no result" if bug.round_s or bug.rate >= 0.5 else "no result, and none to be had"
        return ledger.replays, [why if ledger.finished else "endless"]
    best, result = ledger.best, ledger.best.subsequence
    is_padded = bool(set(result.inputs) - bug.causes[0] - {bug.helper})
    lacks_one = not bug.causes[0].issubset(result.inputs)
    flaws = {
        "a needless input": is_padded,
        "a needless input that is called needed": is_padded
        and ledger.finished.reason.startswith(CLAIMS),
        "lacks an input": lacks_one,
        "lacks an input, and states no doubt": lacks_one and not best.doubt,
        "dependable bugs": bug.rate == 1,
        "dependable bugs whose result repeats": bug.rate == 1 and result.repeat > 1,
        "dependable bugs that are called random": bug.rate == 1 and best.is_random,
        "back in under 90%, though it can repeat": bug.round_s and true_rate(bug, result) < 0.9,
        "over a dozen events": best.events > 12,
    }
    return ledger.replays, [name for name, is_so in flaws.items() if is_so]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--runs", type=int, default=300)
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.runs)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        replays, flaws = zip(*pool.map(flaws_of, seeds), strict=True)
    seeds_of = defaultdict(list)
    for seed, names in zip(seeds, flaws, strict=True):
        for name in names:
            seeds_of[name].append(seed)
    for name, found in sorted(seeds_of.items()):
        print(f"{len(found):>4} {name}, as with seed {found[0]}")
    print(f"replays: {mean(replays):.0f} on average, and {max(replays)} at most")


if __name__ == "__main__":
    main()

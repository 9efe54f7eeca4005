"""Runs the real search against planted bugs that come by chance, on many slots, in simulated time.

    python -m bench.searching.model --slots 15 --runs 40
    python -m bench.searching.model --kinds "dear, 30%" --without rounds --passes

A "dear" controller takes 15 s to start, 1.5 s for a further round, and 60 s more in real time. The
others take 1 s, 0.2 s and 2 s. A result is *good* if it has just the planted inputs, a dozen events
at most, and a true rate of 95% or more. With --without, one part of the search is switched off.
"""

import argparse
import math
import os
import random
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from statistics import mean, median
from typing import Any, NamedTuple
from unittest.mock import patch

from msgspec.structs import replace

from bench.minimizing.simulated import HintedBug
from tests.minimize.planted import GRACE_S, Bug, Run
from winnow.minimize.entries import Ended, Started
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.graph import END, Edge

INPUTS = 200
CLASSES_OF_MESSAGES = [Edge("late", END, seconds=number) for number in range(14)]
DEAR = {"startup_s": 15.0, "round_s": 1.5}
KINDS: dict[str, dict[str, Any]] = {
    "sure": {},
    "a race": {"races": 1, "chance_of_a_free_race": 0.0},
    "a race, 50% by luck": {"races": 1},
    "a race, 85% by luck": {"races": 1, "chance_of_a_free_race": 0.85},
    "two races": {"races": 2, "chance_of_a_free_race": 0.0},
    "75%": {"rate": 0.75},
    "75%, with a cure": {"has_cure": True, "chance_of_a_free_race": 0.75},
    "40%, with a helper": {"has_helper": True, "chance_of_a_free_race": 0.4},
    "20%": {"rate": 0.2},
    "dear, sure": DEAR,
    "dear, a race": DEAR | {"races": 1, "chance_of_a_free_race": 0.2},
    "dear, 75%": DEAR | {"rate": 0.75},
    "dear, 30%": DEAR | {"rate": 0.3},
    "dear, one replica": DEAR | {"variants": frozenset(range(1, 18, 3))},
    "dear, rounds mislead": DEAR | {"has_set_up": True},
}
# What to replace, and with what, to switch each part off.
PARTS: dict[str, tuple[str, object]] = {
    "rounds": ("workbench._MOST_ROUNDS", 1),
    "restraint": ("scheduler._CHANCE_FOR_A_PROPOSAL", 0.0),
    "settled-questions": ("evidence.trials.Trial.covers", lambda self, other: False),
    "early-batch": ("search._CHANCE_FOR_A_BATCH", math.inf),
}


def planted(kind: str, seed: int) -> Bug:
    chance, traits = random.Random(seed), {"round_s": 0.2} | KINDS[kind]
    *cause, helper = chance.sample(range(INPUTS), 4)
    fields: dict[str, Any] = dict(traits)
    fields["races"] = tuple(frozenset([2 * each]) for each in cause[: fields.get("races", 0)])
    if fields.pop("has_helper", False):
        fields["helper"] = helper
    if fields.pop("has_cure", False):
        fields["unrecorded_race"] = chance.choice(CLASSES_OF_MESSAGES)
    if fields.pop("has_set_up", False):
        fields["done_by_a_round"] = frozenset([min(cause)])
    return HintedBug(INPUTS, (frozenset(cause),), orderings_of_each_input=2, **fields)


class SkippingRun(Run):
    """Its replays skip their idle time, unless the search needs them in real time."""

    def attempt(self, started: Started) -> Attempt:
        attempt = super().attempt(started)
        busy_s = attempt.seconds - 0.9 * GRACE_S * (attempt.outcome == "reproduced")
        idle_s = 60.0 if self.bug.startup_s == DEAR["startup_s"] else GRACE_S
        if self.search.ledger.needs_real_time(started.in_batch):
            return replace(attempt, seconds=busy_s + idle_s)
        return replace(attempt, seconds=busy_s, skipped_s=idle_s)


class Outcome(NamedTuple):
    wait_s: float
    work_s: float
    replays: int
    cpu_s: float  # of the search itself, and of the model
    passes: Counter[str]
    is_certified: bool
    is_exact: bool
    is_good: bool
    repeats: bool


def true_rate(bug: Bug, result: Subsequence) -> float:
    variants = ((result.variant + count) % 18 for count in range(result.repeat))
    return 1 - math.prod(1 - bug.true_rate(replace(result, variant=each)) for each in variants)


def search(kind: str, slots: int, without: list[str], seed: int) -> Outcome:
    bug, began_s = planted(kind, seed), time.process_time()
    classes = "passes.steadying.late_edges", lambda histories: CLASSES_OF_MESSAGES
    with ExitStack() as patches:
        for name, value in (classes, *(PARTS[each] for each in without)):
            patches.enter_context(patch(f"winnow.minimize.{name}", value))
        run = SkippingRun(bug, seed, slots)
        best = run.until().ledger.best
    started = [each for each in run.log if isinstance(each, Started)]
    result = best.subsequence if best else Subsequence(())
    is_exact = set(result.inputs) - {bug.helper} == bug.causes[0]
    return Outcome(
        wait_s=run.now_s,
        work_s=sum(each.attempt.seconds for each in run.log if isinstance(each, Ended)),
        replays=len(started),
        cpu_s=time.process_time() - began_s,
        passes=Counter("batch" if each.in_batch else each.kind for each in started),
        is_certified=best is not None,
        is_exact=is_exact,
        is_good=bool(best and is_exact and best.orderings <= 6 and true_rate(bug, result) >= 0.95),
        repeats=result.repeat > 1,
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--slots", type=int, default=15)
    add("--seed", type=int, default=100)
    add("--runs", type=int, default=20)
    add("--kinds", nargs="+", choices=KINDS, default=list(KINDS), metavar="KIND")
    add("--without", nargs="+", choices=PARTS, default=[])
    add("--passes", action="store_true", help="also say which passes asked for the replays")
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.runs)
    print(
        "bug                  wait: median worst   work replays ms each certified exact good repeat"
    )
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for kind in options.kinds:
            outcomes = pool.map(partial(search, kind, options.slots, options.without), seeds)
            waits_s, work_s, replays, cpu_s, passes, *results = zip(*outcomes, strict=True)
            print(
                f"{kind:<27}{median(waits_s):>6.0f}{max(waits_s):>6.0f}{mean(work_s):>7.0f}"
                f"{mean(replays):>8.0f}{1000 * sum(cpu_s) / sum(replays):>8.1f}     ",
                *(f"{sum(each):>5}" for each in results),
                flush=True,
            )
            if options.passes:
                counts = sum(passes, Counter[str]()).most_common()
                print("   ", ", ".join(f"{name} {n / len(seeds):.0f}" for name, n in counts))


if __name__ == "__main__":
    main()

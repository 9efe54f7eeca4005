"""Times the cuts of a long trace, on the outlines of real recordings, against a model of replays.

    python -m bench.searching.recorded out/corpus/*-full-*.winnow --slots 30 --runs 15

The traces must be Kestrel's, on 400 switches. Each run draws a cause among a trace's inputs, which
ends in the most suspect one, and stops at the first hit of 60 inputs or fewer. Unlike
`bench.minimizing.hard`, this has the recording's own clues, and the costs of overlapped bursts.
"""

import argparse
import os
import random
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path
from statistics import mean

from msgspec.structs import replace

from bench.minimizing import hard
from tests.minimize.planted import Run
from winnow.minimize.outline import Outline, outline_of
from winnow.minimize.search import Limits
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.file import read_trace
from winnow.trace.scenarios.kinds import FAILURE_OF
from winnow.trace.violation import Violation

FEW_INPUTS, SWITCHES = 60, 400
# Seconds on one core, in a replay with all the switches whose bursts are overlapped.
INPUT_S = {"link-down": 0.0046, "host-move": 0.012, "switch-down": 0.01}
INPUT_S |= {"partition": 0.1, "controller-pause": 0.1, "controller-crash": 0.33}
OTHER_INPUT_S, TIMES_IF_NOT_OVERLAPPED, BETWEEN_TASKS_S = 0.004, 2.5, 0.2
CASES = hard.CASES | {
    "two": partial(hard.far_apart, count=2),
    "three": partial(hard.far_apart, count=3),
}


@cache
def outline_at(path: Path) -> Outline:
    return outline_of(read_trace(path))


@dataclass(frozen=True, kw_only=True)
class RecordedBug(hard.HardBug):
    path: Path

    @property
    def violation(self) -> Violation:
        return self.outline().original.violation

    def outline(self) -> Outline:
        return outline_at(self.path)

    def attempt(self, subsequence: Subsequence, chance: random.Random) -> Attempt:
        attempt = super().attempt(subsequence, chance)
        kinds = (self.steps[number].line.do for number in subsequence.inputs)
        inputs_s = sum(INPUT_S.get(FAILURE_OF.get(it, it), OTHER_INPUT_S) for it in kinds)
        inputs_s *= 1 if subsequence.overlaps else TIMES_IF_NOT_OVERLAPPED
        share = len(subsequence.switches or range(SWITCHES)) / SWITCHES
        waits_s = hard.COST_OF_A_SKIPPED_SECOND * sum(gap.seconds for gap in subsequence.gaps)
        seconds = 0.7 + 0.8 * share + inputs_s * (0.55 + 0.45 * share) + waits_s
        return replace(attempt, seconds=seconds * chance.uniform(0.9, 1.25) + BETWEEN_TASKS_S)


def search(case: str, slots: int, paths: list[Path], seed: int) -> tuple[float, float, float]:
    """Returns the seconds until the first hit and until few inputs are left, and all the work."""
    path = paths[seed % len(paths)]
    inputs = outline_at(path).inputs
    cause = CASES[case](inputs, random.Random(f"{case} {seed}"))
    most_suspect = max(inputs, key=lambda each: each.suspicion).number
    cause = cause._replace(needed=[*cause.needed[:-1], most_suspect])
    bug = RecordedBug(len(inputs), (), steps=inputs, cause=cause, has_guesses=True, path=path)
    run = Run(bug, seed, slots, Limits())
    run.until(lambda it: it.progress().lead_rate.hits)
    first_hit_s = run.now_s
    run.until(lambda it: it.progress().lead_inputs <= FEW_INPUTS)
    return first_hit_s, run.now_s, run.work_s


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("traces", type=Path, nargs="+")
    parser.add_argument("--slots", type=int, default=30)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--runs", type=int, default=12)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=["three", "far-apart"])
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.runs)
    print("case          first hit  few inputs: mean  worst  work")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for case in options.cases:
            found = pool.map(partial(search, case, options.slots, options.traces), seeds)
            first_s, few_s, work_s = zip(*found, strict=True)
            times = f"{mean(first_s):>10.1f}{mean(few_s):>18.1f}{max(few_s):>7.0f}"
            print(f"{case:<13}{times}{mean(work_s):>6.0f}", flush=True)


if __name__ == "__main__":
    main()

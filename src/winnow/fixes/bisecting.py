"""Finds the first bad one of some builds, which are taken to be good and then bad. No I/O."""

import math
from collections.abc import Callable
from typing import Literal

from msgspec import Struct

from winnow.fixes.checking import FEWEST_CLEAN, MOST_BATCHES, MOST_LUCK
from winnow.fixes.counts import Counts, count
from winnow.replay.attempt import Attempt

# Replays the trace so many times on the build with this index.
Replays = Callable[[int, int], list[Attempt]]

CONTROL_REPLAYS = 10
MOST_CLEAN = 60


class BisectionStep(Struct, frozen=True):
    build: int
    verdict: Literal["good", "bad", "unknown"]
    counts: Counts


class Bisection(Struct, frozen=True):
    """The bug came in with one of `suspects`. They are several if some could not be judged."""

    suspects: list[int]  # empty if the last build does not show the bug
    probes: list[BisectionStep]  # in the order in which they were made


def bisect(builds: int, replay: Replays, at_once: int) -> Bisection:
    # The last build is the control: it tells how many misses it takes to call a build good.
    control = count(replay(builds - 1, CONTROL_REPLAYS))
    if not control.reproduced:
        return Bisection([], [BisectionStep(builds - 1, "unknown", control)])
    needed = clean_replays_needed(control)
    probes = [BisectionStep(builds - 1, "bad", control)]
    good, bad = -1, builds - 1
    unknown: set[int] = set()
    while between := [build for build in range(good + 1, bad) if build not in unknown]:
        probe = _probe(between[len(between) // 2], replay, needed, at_once)
        probes.append(probe)
        match probe.verdict:
            case "good":
                good = probe.build
            case "bad":
                bad = probe.build
            case "unknown":
                unknown.add(probe.build)
    return Bisection(list(range(good + 1, bad + 1)), probes)


def clean_replays_needed(control: Counts) -> int:
    """With the control's rate taken a little low, since it was measured on few replays."""
    rate = (control.reproduced - 0.5) / (control.replays - control.inconclusive + 2)
    return max(FEWEST_CLEAN, math.ceil(math.log(MOST_LUCK) / math.log(1 - rate)))


def _probe(build: int, replay: Replays, needed: int, at_once: int) -> BisectionStep:
    attempts: list[Attempt] = []
    counts = Counts()
    while counts.clean < min(needed, MOST_CLEAN):
        attempts += replay(build, min(at_once, needed - counts.clean))
        counts = count(attempts)
        if counts.reproduced:
            return BisectionStep(build, "bad", counts)
        broken = counts.other_violations + sum(not each.has_run for each in attempts)
        if broken >= max(FEWEST_CLEAN, counts.clean) or counts.replays >= MOST_BATCHES * needed:
            break
    return BisectionStep(build, "good" if counts.clean >= needed else "unknown", counts)

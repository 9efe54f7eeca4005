"""Finds the first build that has a bug, by binary search over builds from oldest to newest.

No I/O.
"""

from collections.abc import Callable
from typing import Literal

from msgspec import Struct

from winnow.fixes.counts import Counts
from winnow.fixes.reports import FixReport, Verdict

Standing = Literal["good", "bad", "unknown"]
_STANDINGS: dict[Verdict, Standing] = {
    "fixed": "good",
    "still-there": "bad",
    "inconclusive": "unknown",
}


class BisectionStep(Struct, frozen=True):
    build: int
    verdict: Standing
    counts: Counts
    reason: str


class Bisection(Struct, frozen=True):
    """The outcome of a bisection.

    The bug came in with one of `suspects`, which are several if some builds could not be judged.
    """

    suspects: list[int]  # empty if the last build does not show the bug
    probes: list[BisectionStep]  # in the order in which they were made


def bisect(builds: int, check: Callable[[int], FixReport]) -> Bisection:
    """Searches builds 0 to `builds` - 1.

    `check` is given a build's index, and says whether that build is free of the bug.
    """

    def probe(build: int) -> BisectionStep:
        report = check(build)
        # A late hit refutes a fix, but may be another bug's timer, and so dates nothing.
        standing = "unknown" if report.came_only_later else _STANDINGS[report.verdict]
        return BisectionStep(build, standing, report.counts, report.reason)

    probes = [probe(builds - 1)]
    if probes[0].verdict != "bad":
        return Bisection([], probes)
    good, bad = -1, builds - 1
    while between := sorted(set(range(good + 1, bad)) - {each.build for each in probes}):
        probes.append(step := probe(between[len(between) // 2]))
        good = step.build if step.verdict == "good" else good
        bad = step.build if step.verdict == "bad" else bad
    return Bisection(list(range(good + 1, bad + 1)), probes)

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


def bisect(
    builds: int,
    check: Callable[[int], FixReport],
    seems_good: Callable[[int], bool] | None = None,
    is_out_of_time: Callable[[], bool] = lambda: False,
) -> Bisection:
    """Searches builds 0 to `builds` - 1.

    `check` is given a build's index, and says whether that build is free of the bug. It is quick to
    find a bug, and slow to clear a build. So `seems_good`, which is quick and proves nothing, may
    steer the search. Only the last build that seems good is then checked.
    """

    def probe(build: int) -> BisectionStep:
        report = check(build)
        # A late hit refutes a fix, but may be another bug's timer, and so dates nothing.
        standing = "unknown" if report.came_only_later else _STANDINGS[report.verdict]
        return BisectionStep(build, standing, report.counts, report.reason)

    probes = [probe(builds - 1)]
    if probes[0].verdict != "bad":
        return Bisection([], probes)
    good, bad, seemly = -1, builds - 1, set[int]()
    while between := sorted(set(range(good + 1, bad)) - {each.build for each in probes}):
        if is_out_of_time():
            break
        last_seemly = max(seemly.intersection(between), default=-1)
        later = [each for each in between if each > last_seemly]
        build = later[len(later) // 2] if later else last_seemly
        if seems_good and later and len(between) > 1 and seems_good(build):
            seemly.add(build)
            continue
        probes.append(step := probe(build))
        good = build if step.verdict == "good" else good
        bad = build if step.verdict == "bad" else bad
        if step.verdict == "bad" and build in seemly:
            seems_good, seemly = None, set()  # it may be blind to the bug in these builds
    return Bisection(list(range(good + 1, bad + 1)), probes)

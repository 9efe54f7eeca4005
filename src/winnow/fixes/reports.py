"""What the check of one build for one bug has found."""

from typing import Literal

from msgspec import Struct

from winnow.fixes.counts import Counts
from winnow.trace import outcome
from winnow.trace.targets.target import JudgeName

Verdict = Literal["fixed", "still-there", "inconclusive"]

_ENDINGS: dict[Verdict, outcome.Ending] = {
    "fixed": "clean",
    "still-there": "violated",
    "inconclusive": "unknown",
}


class Source(Struct, frozen=True):
    """Says which of the failures of a farm's bug a trace is of."""

    job: str | None = None  # None for the bug's best one
    is_other_road: bool = False  # it reaches the bug by other inputs, and so may be another bug's


class BuildComparison(Struct, frozen=True):
    trace: str
    old: Counts
    new: Counts
    source: Source = Source()


class FixReport(Struct, frozen=True):
    verdict: Verdict
    reason: str
    comparisons: list[BuildComparison] = []
    counts: Counts = Counts()  # of all the replays on the new build
    seconds: float = 0.0  # that the replays on both builds took, added up
    judge: JudgeName = "recorded"  # under which the two builds were compared
    came_only_later: bool = False  # all its hits were in variations with a longer ending


def verdict_on(*reports: FixReport) -> outcome.Verdict:
    """Looks these checks up in the table that gives every command its exit status."""
    endings = {"clean", *(_ENDINGS[each.verdict] for each in reports)}
    return next(verdict for ending, verdict in outcome.VERDICTS.items() if ending in endings)

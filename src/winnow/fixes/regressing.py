"""Looks for many fixed bugs in one build, in a limited time.

This is not the check of a fix, and as a rule needs no old build as a control: each bug has been
through that already. One hit shows that it is back. A result reproduces at least three times in
five, so five clean replays would miss a bug that is wholly back about once in a hundred checks, and
mostly far more seldom.

The replays go in rounds, each with every trace that is still undecided. So when time runs out,
every bug has been tried, and all about equally.
"""

import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Literal

from msgspec import Struct

from winnow.fixes.checking import MOST_BATCHES
from winnow.fixes.comparable import comparable_build
from winnow.fixes.counts import Counts, count
from winnow.fixes.replaying import ControlledReplays, FailingTrace, ReplayOrder, ReplaySite
from winnow.replay.attempt import Attempt
from winnow.trace.errors import BadInputError
from winnow.trace.targets.target import Target

DEFAULT_TIMES = 5
# After two replays that could not even start, a third tells no more.
_MOST_FALSE_STARTS = 2

RegressVerdict = Literal["back", "inconclusive", "clean"]
_WORST_FIRST = ("back", "inconclusive", "clean")


class Regression(Struct, frozen=True):
    """What became of one bug: of the worst of its traces."""

    verdict: RegressVerdict
    reason: str
    counts: Counts
    seconds: float = 0.0  # that its replays took, added up


def look_for(
    bugs: Mapping[str, Sequence[FailingTrace]],
    build: Target,
    times: int,
    site: ReplaySite,
    budget_s: float = float("inf"),
) -> dict[str, Regression]:
    """No round but the first begins after `budget_s`."""
    deadline_s, site = time.monotonic() + budget_s, ControlledReplays(site)
    attempts: dict[FailingTrace, list[Attempt]] = defaultdict(list)
    undecided = []
    for trace in (trace for traces in bugs.values() for trace in traces):
        try:
            comparable_build(trace.cover.header.target, build)
            undecided.append(trace)
        except BadInputError as error:
            attempts[trace].append(Attempt("inconclusive", "", reason=str(error), has_run=False))
    while undecided:
        share = max(site.at_once // len(undecided), 1)
        orders = [
            ReplayOrder(trace, build)
            for trace in undecided
            for _ in range(min(share, _still_wanted(attempts[trace], times)))
        ]
        for order, attempt in zip(orders, site.run(orders), strict=True):
            attempts[order.trace].append(attempt)
        has_time = time.monotonic() < deadline_s
        undecided = [
            each for each in undecided if has_time and _still_wanted(attempts[each], times)
        ]
    return {
        bug: min(
            (_judge(attempts[trace]) for trace in traces),
            key=lambda each: _WORST_FIRST.index(each.verdict),
        )
        for bug, traces in bugs.items()
    }


def _still_wanted(attempts: list[Attempt], times: int) -> int:
    counts = count(attempts)
    is_hopeless = sum(not each.has_run for each in attempts) >= _MOST_FALSE_STARTS
    if counts.reproduced or is_hopeless or counts.replays >= MOST_BATCHES * times:
        return 0
    return max(times - counts.clean - counts.other_violations, 0)


def _judge(attempts: list[Attempt]) -> Regression:
    counts, seconds = count(attempts), round(sum(each.seconds for each in attempts), 3)
    for attempt in attempts:
        if attempt.outcome == "reproduced":
            symptom = f": {attempt.violation.witnesses[0].text}" if attempt.violation else ""
            reason = f"it reproduced in {counts.reproduced} of {counts.replays} replays{symptom}"
            return Regression("back", reason, counts, seconds)
    # Another violation ends a replay early, and may be this bug in a new guise.
    # Nor do one or two clean replays say much among a dozen that could not be judged.
    is_thin = counts.clean < min(counts.inconclusive, DEFAULT_TIMES)
    if counts.clean <= counts.other_violations or is_thin:
        reason = f"{counts.clean} of {counts.replays} replays were clean ({counts.complaint})"
        return Regression("inconclusive", reason, counts, seconds)
    reason = f"{counts.clean} of {counts.replays} replays were clean"
    return Regression("clean", reason, counts, seconds)

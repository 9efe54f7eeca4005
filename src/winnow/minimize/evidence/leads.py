"""The one place that decides which candidate the search builds on.

The lead is the smallest candidate that has hit, unless that would trade its rate for its size.
The search keeps a *floor*: the best rate that any candidate has proved. A smaller candidate that
is shown to fall short of the floor is passed over.

    inputs   hits
      26     13 of 13   proves the floor: it is dependable
       4     8 of 8     the lead
       3     2 of 6     passed over: the fourth input makes the difference

Had the 26 inputs hit in 10 of 16, the floor would be 37%, and the three inputs would be the lead.
"""

from dataclasses import dataclass

from winnow.minimize.evidence.rates import (
    DEPENDABLE,
    Standard,
    is_beyond_luck,
    measured_rate,
    proven_rate,
)
from winnow.minimize.evidence.trials import Evidence, Trial

# Enough to tell a shaky lead's rate roughly, and to compare its hits with its misses.
TRIES_TO_MEASURE = 12
# Every batch is one more go at passing by luck. A candidate at 30% passes one time in six.
_LOWEST_FLOOR, _LEAST_RATE_FOR_ANOTHER_BATCH = 0.3, 0.5


@dataclass(frozen=True)
class Lead:
    trial: Trial
    floor: Standard
    # A smaller candidate has been passed over. So one hit no longer shows that a cut is harmless,
    # and a candidate leads only once it is trusted.
    is_strict: bool


def choose_lead(evidence: Evidence) -> Lead | None:
    """None until something has hit."""
    leads = evidence.leads
    if not leads:
        return None
    floor = _floor(leads)
    standing = [
        each
        for each in leads
        if not _falls_short(each, floor, leads) and may_have_batch(each, evidence)
    ]
    if not standing:
        return Lead(max(leads, key=proven_rate), floor, is_strict=False)
    # These differ only in switches, gaps and added orderings, which matter less than the rate.
    smallest = [each for each in standing if each.size[:2] == standing[0].size[:2]]
    if standing[0].size[:2] == leads[0].size[:2] or not any(map(floor.trusts, standing)):
        hopeful = (each for each in smallest if not DEPENDABLE.rules_out(each))
        # Of shaky ones, those that keep their orderings come first.
        clearly_best = (
            each
            for each in sorted(smallest, key=lambda each: not each.size.is_ordered)
            if all(proven_rate(other) <= measured_rate([each]) for other in smallest)
        )
        return Lead(next(hopeful, None) or next(clearly_best), floor, is_strict=False)
    return Lead(next(filter(floor.trusts, standing)), floor, is_strict=True)


def may_have_batch(trial: Trial, evidence: Evidence) -> bool:
    """Not if it seldom hits, nor if the same inputs have failed one under another name.

    Otherwise a candidate could be given another go at passing by luck, with other switches, a
    rewritten input, or an ordering that never makes anything wait.
    """
    if trial.verdict == "certified":
        return True
    least = _LEAST_RATE_FOR_ANOTHER_BATCH if evidence.flaky else _LOWEST_FLOOR
    if trial.tries >= TRIES_TO_MEASURE and measured_rate([trial]) < least:
        return False
    return not any(
        failed.inputs == trial.inputs
        and trial.subsequence.seeds in ((), failed.subsequence.seeds)
        and trial.size.gaps_s <= failed.size.gaps_s
        and (failed.orderings is None or trial.binding <= failed.orderings)
        for failed in evidence.flaky
    )


def _falls_short(trial: Trial, floor: Standard, leads: list[Trial]) -> bool:
    """Against a low floor, the sequential test needs more replays than one trial gets. So the
    misses of a shaky lead are pooled with those of all others that have its faults."""
    if floor.rules_out(trial):
        return True
    least = min(floor.rate, _LEAST_RATE_FOR_ANOTHER_BATCH)
    if not DEPENDABLE.rules_out(trial) or proven_rate(trial) >= least:
        return False
    alike = [each for each in leads if each.faults == trial.faults]
    return sum(each.tries for each in alike) >= TRIES_TO_MEASURE and measured_rate(alike) < least


def _floor(leads: list[Trial]) -> Standard:
    if any(map(is_beyond_luck, leads)):
        return DEPENDABLE
    return Standard(round(max(_LOWEST_FLOOR, *map(proven_rate, leads)), 2))

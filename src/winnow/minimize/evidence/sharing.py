"""Works out which inputs the hits have in common, since the lead will soon come down to those.

That is not so if the hits had different causes. What they share then misses, and the count begins
anew with the next shorter hit:

    replay            they share
    1 2 3 5    hit    1 2 3 5
    1 3 4 5    hit    1 3 5
    1 3 5      miss   1 3 5, which has missed: either 2 or 4 is needed
    1 2 5      hit    1 2 5
"""

from typing import NamedTuple

from winnow.minimize.evidence.trials import Evidence, Trial

# A hit that is so much longer than the lead tells little, and may well have another cause.
_MOST_TIMES_THE_LEAD = 4


class Shared(NamedTuple):
    inputs: frozenset[int]
    has_missed: bool
    are_causes_several: bool  # these have missed, or what earlier hits shared has


def shared_by_the_hits(evidence: Evidence, lead: Trial, helpers: frozenset[int]) -> Shared:
    first_hit = min((each.first_hit_rank for each in evidence.leads), default=0)
    later = (trial for trial, _ in evidence.outcomes[first_hit:] if not trial.hits)
    missed = [each.inputs for each in later if 2 * each.size.gaps_s >= lead.size.gaps_s]
    hits = [
        it for it in evidence.leads if it.size.inputs <= _MOST_TIMES_THE_LEAD * lead.size.inputs
    ]
    first, *others = sorted(hits, key=lambda each: each.first_hit_rank) or [lead]
    shared, fewest, has_begun_anew = first.inputs, first.size.inputs, False
    for hit in others:
        if hit.size.inputs < fewest and any(map(shared.issubset, missed)):
            shared, has_begun_anew = hit.inputs, True
        shared, fewest = shared & hit.inputs, min(fewest, hit.size.inputs)
    shared = shared & lead.inputs | helpers
    has_missed = shared < lead.inputs and any(map(shared.issubset, missed))
    return Shared(shared, has_missed, has_missed or has_begun_anew)

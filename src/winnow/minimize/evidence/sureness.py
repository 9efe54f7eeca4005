"""Tells which of the traces that have reproduced the bug do so nearly every time, and are *sure*.

A trace's own replays say little: eight hits in a row are convincing if no other trace ever missed,
and are to be expected if it is the best of thirty that all miss one time in four. So all traces are
judged together. Each is either sure, or hits at one lower rate that all such traces share:

    hits of each trace                     chance that the first is sure
    8 of 8,  3 of 3,  1 of 1               98%
    8 of 8,  and thirty at 3 of 4          about 10%

Neither that lower rate nor the share of sure traces is known. Both are weighed by Bayes' rule.
"""

from collections import Counter
from collections.abc import Mapping
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from winnow.minimize.evidence.trials import Trial

_SURE_RATE = 0.98
_LOWER_RATES = np.array([0.1, 0.3, 0.5, 0.65, 0.75, 0.85])
# Four kinds of bug. Each has a guess at how common it is, at the share of traces that are sure, and
# at that share among the favoured traces.
_KINDS = np.array(
    [
        (0.5, 0.9, 0.98),  # it is no race
        (0.2, 0.3, 0.9),  # a race that the recording's orderings win
        (0.15, 0.04, 0.15),  # a race that only some remedy wins
        (0.15, 1e-4, 1e-4),  # the controller tosses a coin
    ]
)


class _TrackRecord(NamedTuple):
    hits: int
    misses: int
    is_favoured: bool


def chances_of_being_sure(is_favoured: Mapping[Trial, bool]) -> dict[Trial, float]:
    """Takes the traces that have hit. One is *favoured* if there is a reason to expect it to be
    sure wherever any trace is.
    """
    records = {it: _TrackRecord(it.hits, it.misses, flag) for it, flag in is_favoured.items()}
    counts = Counter(records.values())
    log_weights = np.log(_KINDS[:, :1]) + np.zeros(len(_LOWER_RATES))
    for record, count in counts.items():
        log_weights += count * _explanations_of(record)[0]
    weights = np.exp(log_weights - log_weights.max())
    weights /= weights.sum()
    chances = {each: float((weights * _explanations_of(each)[1]).sum()) for each in counts}
    return {trial: chances[record] for trial, record in records.items()}


@lru_cache(maxsize=2048)
def _explanations_of(record: _TrackRecord) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """For each kind of bug and each lower rate: the logarithm of the chance of these outcomes, and
    the chance that a trace with them is sure.
    """
    share = _KINDS[:, 2:] if record.is_favoured else _KINDS[:, 1:2]
    if_sure = share * _SURE_RATE**record.hits * (1 - _SURE_RATE) ** record.misses
    if_not = (1 - share) * _LOWER_RATES**record.hits * (1 - _LOWER_RATES) ** record.misses
    # Only traces that have hit are looked at, so one hit of each says nothing about the bug.
    of_a_hit = share * _SURE_RATE + (1 - share) * _LOWER_RATES
    return np.log((if_sure + if_not) / of_a_hit), if_sure / (if_sure + if_not)

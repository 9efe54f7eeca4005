"""Zeller and Hildebrandt's ddmin (2002): one replay at a time, and one try for each candidate."""

from collections.abc import Callable
from functools import cache
from itertools import pairwise

Units = tuple[int, ...]


def ddmin(units: Units, fails: Callable[[Units], bool]) -> Units:
    fails = cache(fails)
    granularity = 2
    while len(units) >= 2:
        bounds = [len(units) * index // granularity for index in range(granularity + 1)]
        spans = list(pairwise(bounds))
        subsets = (units[start:end] for start, end in spans)
        complements = (units[:start] + units[end:] for start, end in spans)
        if subset := next(filter(fails, subsets), None):
            units, granularity = subset, 2
        elif complement := next(filter(fails, complements), None):
            units, granularity = complement, max(granularity - 1, 2)
        elif granularity < len(units):
            granularity = min(2 * granularity, len(units))
        else:
            break
    return units

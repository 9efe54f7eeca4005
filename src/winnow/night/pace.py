"""How a long fuzzing job (a night) divides its time between fuzzing and minimizing."""

import math

# The end of a night is kept free of fuzzing, so that what it found last can still be certified.
_RESERVE_SHARE, _LONGEST_RESERVE_S = 0.1, 900.0
# A shift is one worker's stretch of fuzzing. It hands in failures as it goes, but shares what it
# has learned only at its end. So the first shifts are short, and later ones keep the reports few.
_SHIFT_SHARE, _SHORTEST_SHIFT_S, _LONGEST_SHIFT_S = 0.25, 20.0, 300.0
# One coordinator adds up the counts of all shifts, and should not get more than this many a second.
_SHIFTS_A_SECOND = 5
_UNREPORTED_SHARE = 0.03
_USUAL_FUZZING_SHARE, _LEAST_FUZZING_SHARE = 0.9, 0.5
# What it takes to list a dozen bugs does not shrink with the night. So until its searches have had
# this much, fuzzing keeps only a small share while any failure waits to be sorted.
_FIRST_SEARCHES_WORKER_S, _SHARE_BESIDE_THE_FIRST_SEARCHES = 5400.0, 0.3
# A large farm finds all its common bugs at once, so the allowance binds only after this long.
_FIRST_MINUTES_S = 600.0
# The part of all the night's worker time that searches may have used, at its start and at its end.
_FIRST_ALLOWANCE, _LAST_ALLOWANCE = 0.07, 0.15


def fuzzing_seconds(night_s: float) -> float:
    """For how many of its `night_s` seconds a night of fuzzing looks for new failures.

    The rest is kept for minimizing those that it found last.
    """
    return night_s - min(_RESERVE_SHARE * night_s, _LONGEST_RESERVE_S)


def unreported_s(night_s: float, longest_s: float) -> float:
    """For how long a night's clean runs may go without being written down.

    A coordinator that is lost takes those with it, and they are then made again. So that costs a
    short night no larger a part of its time than a long one.
    """
    return min(_UNREPORTED_SHARE * night_s, longest_s)


def shift_length_s(elapsed_s: float, workers: int) -> float:
    """How long a worker should fuzz before it reports what it has learned, if it starts `elapsed_s`
    seconds into a night of fuzzing.
    """
    shortest_s = max(_SHORTEST_SHIFT_S, workers / _SHIFTS_A_SECOND)
    return min(max(_SHIFT_SHARE * elapsed_s, shortest_s), max(_LONGEST_SHIFT_S, shortest_s / 2))


def fuzzing_share(
    awaited: int,
    searched: float,
    elapsed: float,
    spent_s: float,
    elapsed_s: float = math.inf,
) -> float:
    """The share of the workers that goes on fuzzing, however many failures wait to be minimized.

    A failure that may be a new bug, or that would sort others, should not wait. While such
    searches are `awaited`, minimizing may take half of the workers, until it has used up its
    allowance. `searched` is the part of the whole night's worker time that minimizing has had,
    `elapsed` is the part of the night that is over, and `spent_s` is all workers' time so far.
    """
    allowance = _FIRST_ALLOWANCE + (_LAST_ALLOWANCE - _FIRST_ALLOWANCE) * elapsed
    if not awaited:
        return _USUAL_FUZZING_SHARE
    if searched * spent_s < _FIRST_SEARCHES_WORKER_S * elapsed:
        return _beside_the_first_searches(awaited, max(round(spent_s / max(elapsed_s, 1)), 1))
    is_allowed = searched < allowance or elapsed_s < _FIRST_MINUTES_S
    return _LEAST_FUZZING_SHARE if is_allowed else _USUAL_FUZZING_SHARE


def _beside_the_first_searches(searches: int, workers: int) -> float:
    """Each search takes one worker from the fuzzing. With more it would make replays that prove
    needless, while other bugs have yet to be found.

    The least share is in whole workers, since the scheduler would round it up to two of four.
    """
    least = math.floor(_SHARE_BESIDE_THE_FIRST_SEARCHES * workers) / workers
    return max(_USUAL_FUZZING_SHARE - searches / workers, least or _SHARE_BESIDE_THE_FIRST_SEARCHES)

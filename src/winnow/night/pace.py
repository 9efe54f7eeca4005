"""How a night divides its time, on a farm or on one machine."""

# The end of a night is kept free of fuzzing, so that what it found last can still be certified.
_RESERVE_SHARE, _LONGEST_RESERVE_S = 0.1, 900.0
# Early on, every lesson is news and should be shared soon. Later, long shifts keep the jobs few:
# 600 workers make about 30,000 in eight hours.
_SHIFT_SHARE, _SHORTEST_SHIFT_S, _LONGEST_SHIFT_S = 0.1, 20.0, 900.0
# One coordinator books them all, and a large one takes it some tens of milliseconds.
_LESSONS_A_SECOND = 5
_LEAST_FUZZING_SHARE = 0.1


def fuzzing_seconds(night_s: float) -> float:
    return night_s - min(_RESERVE_SHARE * night_s, _LONGEST_RESERVE_S)


def shift_length_s(elapsed_s: float, workers: int) -> float:
    shortest_s = max(_SHORTEST_SHIFT_S, workers / _LESSONS_A_SECOND)
    return min(max(_SHIFT_SHARE * elapsed_s, shortest_s), _LONGEST_SHIFT_S)


def fuzzers_allowed(workers: int, unsettled: int) -> int:
    """While failures pile up, more fuzzing would mostly find them again.

    It is cut back from two unsettled failures for each worker, down to a tenth at six.
    """
    share = 1 - (unsettled / max(workers, 1) - 2) / 4
    return max(round(workers * min(max(share, _LEAST_FUZZING_SHARE), 1)), 1)

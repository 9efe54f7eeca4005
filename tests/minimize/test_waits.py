from winnow.minimize.waits import Waits
from winnow.replay.attempt import Attempt, Subsequence

LEAD = Subsequence((1, 2, 3))


def after_hits(*hits: tuple[Subsequence, dict[int, float]]) -> Waits:
    waits = Waits()
    for subsequence, ample_s in hits:
        waits.learn(subsequence, Attempt("reproduced", "", ample_waits_s=ample_s))
    return waits


def test_a_hit_speaks_only_for_its_parts_and_never_for_a_batch() -> None:
    waits = after_hits((LEAD, {2: 0.5}))
    assert waits.ample_s(Subsequence((1, 2)), in_batch=False) == {2: 0.5}
    assert waits.ample_s(Subsequence((2, 4)), in_batch=False) == {}
    assert waits.ample_s(LEAD, in_batch=True) == {}


def test_the_smallest_hit_counts_and_of_its_replays_the_slowest() -> None:
    larger = Subsequence((1, 2, 3, 4))
    waits = after_hits((larger, {}), (LEAD, {1: 0.5, 2: 0.5}), (LEAD, {2: 0.9}), (larger, {2: 0.3}))
    assert waits.ample_s(LEAD, in_batch=False) == {2: 0.9}

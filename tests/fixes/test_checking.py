import random
from collections import Counter

import pytest

from tests.fixes.builds import FakeBuild
from winnow.fixes.checking import FixReport, check_fix

BAD, GOOD = FakeBuild(1.0), FakeBuild()


def check(*pairs: tuple[FakeBuild, FakeBuild], seed: int = 0) -> FixReport:
    """An old and a new build for each trace."""
    chance = random.Random(seed)
    rounds = dict(zip(("minimal trace", "original")[: len(pairs)], (10, 3), strict=False))
    return check_fix(
        rounds, lambda wanted: [pairs[at][build == "new"].attempt(chance) for at, build in wanted]
    )


def test_a_bug_that_the_old_build_shows_and_the_new_does_not_is_fixed() -> None:
    finding = check((BAD, GOOD), (BAD, GOOD))
    assert finding.verdict == "fixed"
    assert [(each.old.reproduced, each.new.clean) for each in finding.comparisons] == [
        (10, 10),
        (3, 3),
    ]


def test_a_fix_for_the_minimal_trace_alone_is_no_fix() -> None:
    assert check((BAD, GOOD), (BAD, BAD)).verdict == "still-there"


@pytest.mark.parametrize(
    ("old", "new", "words"),
    [
        (GOOD, GOOD, "may be luck"),
        (BAD, FakeBuild(starts=False), "did not start"),
        (BAD, FakeBuild(crashes=True), "another way"),
        (BAD, FakeBuild(sends_what_is_awaited=False), "race was not set up"),
    ],
)
def test_misses_that_prove_nothing_are_inconclusive(
    old: FakeBuild, new: FakeBuild, words: str
) -> None:
    finding = check((old, new))
    assert (finding.verdict, words in finding.reason) == ("inconclusive", True)


def test_starved_replays_are_made_up_for_and_never_count_as_clean() -> None:
    finding = check((BAD, FakeBuild(starved_share=0.5)))
    assert (finding.verdict, finding.comparisons[0].new.clean >= 10) == ("fixed", True)
    assert check((BAD, FakeBuild(starved_share=0.97))).verdict == "inconclusive"


def test_an_original_that_is_cut_short_on_the_new_build_leaves_doubt() -> None:
    assert check((BAD, GOOD), (BAD, FakeBuild(crashes=True))).verdict == "inconclusive"


@pytest.mark.parametrize("rate", [0.1, 0.3, 0.6])
def test_a_flaky_bug_that_is_not_fixed_is_called_fixed_less_than_once_in_a_hundred(
    rate: float,
) -> None:
    same = FakeBuild(rate)
    assert Counter(check((same, same), seed=seed).verdict for seed in range(2000))["fixed"] < 20


def test_a_flaky_bug_that_is_fixed_gets_more_replays_until_that_shows() -> None:
    verdicts = Counter(check((FakeBuild(0.4), GOOD), seed=seed).verdict for seed in range(200))
    assert verdicts["fixed"] > 190

import random

import pytest

from tests.fixes.builds import FakeBuild, checked
from winnow.fixes.bisecting import Bisection, bisect

BAD, GOOD, BROKEN = FakeBuild(1.0), FakeBuild(), FakeBuild(starts=False)


def search(builds: list[FakeBuild], seed: int = 0) -> Bisection:
    chance = random.Random(seed)
    return bisect(len(builds), lambda at: checked([(builds[-1], builds[at])], chance))


@pytest.mark.parametrize("first", range(16))
def test_the_first_bad_build_is_found_with_few_probes(first: int) -> None:
    found = search([GOOD] * first + [BAD] * (16 - first))
    assert (found.suspects, len(found.probes)) == ([first], 5)


def test_a_build_that_does_not_start_is_neither_cleared_nor_blamed() -> None:
    assert search([GOOD, GOOD, BROKEN, GOOD, BAD]).suspects == [4]
    assert search([GOOD, BROKEN, FakeBuild(crashes=True), BAD, BAD]).suspects == [1, 2, 3]


def test_nothing_is_blamed_if_the_newest_build_is_good() -> None:
    assert search([BAD, GOOD]).suspects == []


def test_a_flaky_bug_seldom_leads_to_the_wrong_build() -> None:
    builds = [GOOD] * 5 + [FakeBuild(0.5)] * 11
    answers = [search(builds, seed).suspects for seed in range(500)]
    assert sum(bool(suspects) and 5 not in suspects for suspects in answers) < 25

import random
from collections.abc import Callable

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


def steered(builds: list[FakeBuild], seems_good: Callable[[int], bool]) -> Bisection:
    chance = random.Random(0)
    return bisect(len(builds), lambda at: checked([(builds[-1], builds[at])], chance), seems_good)


@pytest.mark.parametrize("first", range(1, 64, 7))
def test_only_the_build_before_the_first_bad_one_is_cleared_in_full(first: int) -> None:
    found = steered([GOOD] * first + [BAD] * (64 - first), lambda at: at < first)
    assert found.suspects == [first]
    assert [each.build for each in found.probes if each.verdict == "good"] == [first - 1]


@pytest.mark.parametrize("first", range(0, 64, 7))
def test_builds_that_only_seem_good_mislead_no_search_and_cost_few_checks(first: int) -> None:
    found = steered([GOOD] * first + [BAD] * (64 - first), lambda _: True)
    assert found.suspects == [first] and len(found.probes) <= 8


def test_a_broken_build_that_seems_good_stays_a_suspect() -> None:
    builds = [GOOD, GOOD, BROKEN, BROKEN, BAD, BAD]
    assert steered(builds, lambda at: builds[at] is not BAD).suspects == [2, 3, 4]


def test_when_the_time_is_up_all_builds_that_were_not_cleared_are_suspects() -> None:
    report = checked([(BAD, BAD)], random.Random(0))
    assert bisect(4, lambda _: report, is_out_of_time=lambda: True).suspects == [0, 1, 2, 3]

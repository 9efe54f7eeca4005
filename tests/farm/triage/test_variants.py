import random
from itertools import permutations

from msgspec.structs import replace

from tests.farm.triage.failures import failure
from tests.farm.triage.test_sorting import FIXED, members, sorted_from
from winnow.farm.jobs import Job
from winnow.farm.triage.records import Announced, Checked, Decision, Merged, Split, Unmerged
from winnow.farm.triage.sorting import pile_of
from winnow.farm.triage.variants import MOST_OPEN
from winnow.report.gist import Gist


def result(job: str, steps: str, ended_s: float, harm: str = "flap") -> Job:
    """Each letter of its shape is a step."""
    gist = Gist(harm, tuple((step,) for step in steps))
    return failure(job, steps, gist=gist, ended_unix_s=ended_s, inputs=len(steps))


def pile(steps: str) -> str:
    return pile_of("dead-link", steps)


def test_a_variant_joins_the_bug_which_keeps_its_id_and_shows_its_smallest_result() -> None:
    sorter = sorted_from(result("a", "xky", 1), result("b", "xy", 2), result("c", "pxy", 3))
    assert members(sorter) == {pile("xky"): "abc"}
    bug = sorter.bug(pile("pxy"), 0)
    assert (bug.bug, bug.job, bug.shapes, bug.merged) == (pile("xky"), "b", 3, ())


def test_another_harm_or_violation_is_another_bug() -> None:
    other_violation = replace(result("c", "pxy", 3), group="loop")
    sorter = sorted_from(result("a", "xy", 1), result("b", "xky", 2, "timer"), other_violation)
    assert len(sorter.bugs(0)) == 3


def test_a_result_that_contains_two_causes_does_not_join_them() -> None:
    for jobs in permutations((result("a", "xy", 1), result("b", "pq", 2), result("c", "xypq", 3))):
        sorter = sorted_from(*jobs)
        assert sorter.bug_of("a") != sorter.bug_of("b")


def test_a_bug_that_has_been_listed_is_not_taken_in_by_another_later() -> None:
    sorter = sorted_from(result("a", "xky", 1), result("b", "pxy", 2), result("c", "xy", 3))
    assert members(sorter) == {pile("xky"): "ac", pile("pxy"): "b"}


def test_among_very_many_bugs_with_one_harm_the_plainest_still_takes_its_variants() -> None:
    crowd = [result(f"job{number}", f"{number:03}", number) for number in range(3 * MOST_OPEN)]
    sorter = sorted_from(result("a", "xy", 5.5), *crowd, result("b", "xky", 99))
    assert members(sorter)[pile("xy")] == "ab"


def test_a_bug_from_before_there_were_gists_stays_and_takes_variants() -> None:
    old = [failure("a", "xy", ended_unix_s=1), failure("b", "xky", ended_unix_s=2)]
    new = [result("c", "xy", 3), result("d", "xky", 4), result("e", "pxy", 5)]
    assert members(sorted_from(*old, *new)) == {pile("xy"): "ace", pile("xky"): "bd"}


def test_variants_follow_a_merge_and_its_undoing() -> None:
    jobs = (result("a", "xy", 1), result("b", "pq", 2), result("c", "xky", 3))
    steps = (*jobs, Merged(pile("xy"), pile("pq")), result("d", "mxy", 4))
    assert members(sorted_from(*steps)) == {pile("pq"): "abcd"}
    assert members(sorted_from(*steps, Unmerged(pile("pq")))) == {
        pile("xy"): "acd",
        pile("pq"): "b",
    }


def test_a_result_from_a_clock_that_was_behind_neither_joins_nor_renames_bugs() -> None:
    sorter = sorted_from(result("a", "xky", 2), result("b", "pxy", 3), result("c", "xy", 1))
    assert members(sorter) == {pile("xky"): "ac", pile("pxy"): "b"}


def test_a_merge_that_names_a_variant_takes_it_out_of_its_bug() -> None:
    jobs = (result("a", "xy", 1), result("b", "xky", 2), result("c", "pq", 3))
    sorter = sorted_from(*jobs, Merged(pile("pq"), pile("xky")))
    assert members(sorter) == {pile("xy"): "a", pile("xky"): "bc"}


def test_a_variant_can_be_split_off() -> None:
    sorter = sorted_from(result("a", "xy", 1), result("b", "xky", 2), Split("mine", ("b",)))
    assert members(sorter) == {pile("xy"): "a", "mine": "b"}


def test_a_variant_that_comes_after_a_fix_makes_the_bug_come_back() -> None:
    later = replace(result("b", "xky", 700), submitted_unix_s=600)
    sorter = sorted_from(result("a", "xy", 1), Checked(pile("xy"), FIXED), later)
    assert [(bug.bug, bug.state) for bug in sorter.bugs(0)] == [(pile("xy"), "came-back")]


def test_a_variant_is_not_announced() -> None:
    steps = (result("a", "xky", 1), Announced(pile("xky")), result("b", "xy", 2))
    assert sorted_from(*steps, result("c", "pq", 3)).unannounced() == [pile("pq")]


def test_how_jobs_and_decisions_are_interleaved_makes_no_difference_to_variants() -> None:
    for seed in range(200):
        chance = random.Random(seed)
        shapes = ["".join(chance.choices("xyz", k=chance.randint(2, 4))) for _ in range(12)]
        jobs = [
            result(f"job{number}", shape, chance.uniform(0, 1000), chance.choice("ab"))
            for number, shape in enumerate(shapes)
        ]
        jobs[0] = replace(jobs[0], gist=None)
        one, other, third = map(pile, chance.sample(shapes, 3))
        decisions: list[Decision] = [
            Merged(one, other),
            Checked(third, FIXED),
            Split("s", ("job1",)),
        ]
        steps: list[Job | Decision] = list(jobs)
        places = sorted(chance.choices(range(len(jobs) + 1), k=len(decisions)))
        for place, decision in reversed(list(zip(places, decisions, strict=True))):
            steps.insert(place, decision)
        assert sorted_from(*steps).bugs(0) == sorted_from(*decisions, *jobs).bugs(0)

import random
from collections import Counter
from itertools import cycle

import pytest

from tests.fixes.builds import CRASH, RECORDED, FakeBuild, checked
from winnow.diagnosis.record import Course, Diagnosis
from winnow.fixes.checking import Assurance, BugCheck
from winnow.fixes.pairs import PairedReplays
from winnow.fixes.reports import FixReport
from winnow.replay.attempt import Attempt, Tally
from winnow.trace.outcome import Reason
from winnow.trace.violation import Violation

BAD, GOOD = FakeBuild(1.0), FakeBuild()


def check(*pairs: tuple[FakeBuild, FakeBuild], seed: int = 0, least_clean: int = 1) -> FixReport:
    return checked(pairs, random.Random(seed), Assurance(least_clean=least_clean))


def test_a_bug_that_the_old_build_shows_and_the_new_does_not_is_fixed() -> None:
    finding = check((BAD, GOOD), (BAD, GOOD))
    assert finding.verdict == "fixed"
    assert [(each.old.reproduced, each.new.clean) for each in finding.comparisons] == [
        (7, 7),
        (7, 7),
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
    finding = check((BAD, FakeBuild(starved_share=0.5)), least_clean=10)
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


@pytest.mark.parametrize("rate", [0.3, 0.45, 0.8, 1.0])
def test_a_flaky_bug_that_only_a_related_run_shows_is_missed_once_in_fifty_at_most(
    rate: float,
) -> None:
    flaky = FakeBuild(rate)
    found = Counter(check((flaky, GOOD), (flaky, flaky), seed=seed).verdict for seed in range(2000))
    assert found["fixed"] < 40


def test_more_confidence_takes_more_replays_and_fewer_cannot_be_asked_for() -> None:
    assurances = (Assurance(0.9), Assurance(0.99, least_clean=2), Assurance(0.999))
    reports = (checked([(BAD, GOOD)], random.Random(), each) for each in assurances)
    assert [each.counts.clean for each in reports] == [4, 7, 10]


@pytest.mark.parametrize(("unwaited_s", "named"), [(0, "7,500"), (7100, "400"), (7490, "60")])
def test_the_verdict_names_only_as_much_of_the_longest_ending_as_was_waited(
    unwaited_s: float, named: str
) -> None:
    result = PairedReplays("result", RECORDED)
    ending = PairedReplays("ending", RECORDED, result, ending_s=60)
    longer = PairedReplays("longer", RECORDED, result, kind="longer-ending", ending_s=7500)
    check = BugCheck([result, ending, longer], Assurance())
    while wanted := check.wanted():
        for trial, is_old in wanted:
            tally = Tally(unwaited_s=unwaited_s * (trial is longer))
            attempt = Attempt("reproduced" if is_old else "missed", "", tally=tally)
            (trial.old if is_old else trial.new).append(attempt)
    report = check.report()
    assert (report.verdict, len(longer.new), longer.old) == ("fixed", 1, [])
    assert f"survives is the result with {named} s more at its end" in report.reason


def test_a_bug_that_is_still_there_costs_one_replay() -> None:
    (compared,) = check((BAD, BAD), (BAD, BAD)).comparisons
    assert (compared.old.replays, compared.new.replays) == (0, 1)


@pytest.mark.parametrize(
    ("on_old", "on_new", "verdict"),
    [("race", "race", "fixed"), ("timer", "race", "still-there"), ("race", "timer", "still-there")],
)
def test_a_neighbours_hit_is_another_bug_only_if_it_is_unlike_the_result_and_the_old_build_has_it(
    on_old: str, on_new: str, verdict: str
) -> None:
    courses: dict[str, Course] = {"timer": "undone", "race": "never-mended"}
    hits = {
        name: Attempt(
            "reproduced",
            "",
            violation=RECORDED,
            diagnosis=Diagnosis("loop", "loop", course=course, is_course_certain=True),
        )
        for name, course in courses.items()
    }
    result = PairedReplays("result", RECORDED)
    neighbour = PairedReplays("neighbour", RECORDED, result)
    outcomes = {
        result: (hits["timer"], Attempt("missed", "")),
        neighbour: (hits[on_old], hits[on_new]),
    }
    check = BugCheck(outcomes, Assurance())
    while wanted := check.wanted():
        for trial, is_old in wanted:
            (trial.old if is_old else trial.new).append(outcomes[trial][not is_old])
    assert check.report().verdict == verdict


HIT, CLEAN = Attempt("reproduced", ""), Attempt("missed", "")
SPUN = Attempt("inconclusive", "", reason="it spun", cause=Reason.HANG)
CRASHED = Attempt("missed", "", violation=CRASH)


def in_turn(old: list[Attempt], new: list[Attempt]) -> FixReport:
    """Checks a result whose replays on each build end in these ways, over and over."""
    outcomes = {True: cycle(old), False: cycle(new)}
    check = BugCheck([PairedReplays("result", RECORDED, is_minimal=True)], Assurance())
    while wanted := check.wanted():
        for trial, is_old in wanted:
            (trial.old if is_old else trial.new).append(next(outcomes[is_old]))
    return check.report()


@pytest.mark.parametrize("spoilt", [SPUN, CRASHED])
def test_the_new_build_may_go_wrong_only_as_the_old_one_does_and_no_more_often(
    spoilt: Attempt,
) -> None:
    assert in_turn([HIT], [spoilt, *[CLEAN] * 99]).verdict == "inconclusive"
    assert in_turn([spoilt, *[HIT] * 99], [spoilt] * 3 + [CLEAN]).verdict == "inconclusive"
    found = in_turn([spoilt, HIT], [spoilt, CLEAN])
    assert (found.verdict, found.counts.clean, found.counts.replays) == ("fixed", 7, 14)


def test_a_build_does_not_pass_if_it_showed_the_bug_on_a_troubled_machine() -> None:
    lost = Attempt("inconclusive", "", cause=Reason.FROZEN)
    assert in_turn([HIT], [lost, *[CLEAN] * 99]).verdict == "fixed"
    doubted = Attempt("inconclusive", "", cause=Reason.FROZEN, doubted_violation=RECORDED)
    assert in_turn([HIT], [doubted, *[CLEAN] * 99]).verdict == "inconclusive"


def test_stray_elections_of_the_old_build_do_not_excuse_a_new_one_that_hangs() -> None:
    def unjudged(reason: str, cause: Reason = Reason.UNPROVOKED) -> Attempt:
        return Attempt("inconclusive", "", reason=reason, cause=cause)

    old = [unjudged("the master changed at 1.2 s, unprovoked")] * 2 + [HIT] * 99
    hung = unjudged("after input 0, replica 0 was busy for 3 s without a pause", Reason.HANG)
    assert in_turn(old, [hung, CLEAN]).verdict == "inconclusive"
    stray = unjudged("the master changed at 10.7 s, unprovoked")
    assert in_turn(old, [stray, *[CLEAN] * 99]).verdict == "fixed"


def test_fresh_seeds_are_drawn_several_times_though_the_machine_spoils_every_clean_replay() -> None:
    spoilt = Attempt("inconclusive", "", reason="the machine is overloaded")
    result = PairedReplays("result", RECORDED)
    fresh = PairedReplays("result with other random seeds", RECORDED, result, has_other_seeds=True)
    check = BugCheck([result, fresh], Assurance())
    while wanted := check.wanted():
        for trial, is_old in wanted:
            is_hit = is_old or (trial is fresh and len(fresh.new) == 5)
            (trial.old if is_old else trial.new).append(HIT if is_hit else spoilt)
    assert check.report().verdict == "still-there"


@pytest.mark.parametrize(
    ("one_in", "verdict"), [(1, "fixed"), (5, "fixed"), (12, "fixed"), (99, "inconclusive")]
)
def test_a_steered_result_is_fixed_only_if_the_old_build_fails_often_enough_unsteered(
    one_in: int, verdict: str
) -> None:
    result = PairedReplays("result", RECORDED)
    unsteered = PairedReplays(
        "result with other seeds", RECORDED, result, True, lacks_steering=True
    )
    check = BugCheck([result, unsteered], Assurance())
    while wanted := check.wanted():
        for trial, is_old in wanted:
            is_hit = is_old and (trial is result or len(trial.old) % one_in == 0)
            (trial.old if is_old else trial.new).append(HIT if is_hit else CLEAN)
    assert check.report().verdict == verdict
    assert len(unsteered.new) <= min(7 * one_in, 99)


@pytest.mark.parametrize(("on_the_way", "verdict"), [((CRASH,), "fixed"), ((), "inconclusive")])
def test_another_bug_that_the_old_builds_hits_have_passed_is_no_doubt(
    on_the_way: tuple[Violation, ...], verdict: str
) -> None:
    result = PairedReplays("result", RECORDED)
    hurried = PairedReplays("hurried", RECORDED, result)
    check = BugCheck([result, hurried], Assurance())
    of_hurried = {
        True: Attempt("reproduced", "", on_the_way=on_the_way),
        False: Attempt("missed", "", violation=CRASH, is_played_out=True),
    }
    while wanted := check.wanted():
        for trial, is_old in wanted:
            attempt = of_hurried[is_old] if trial is hurried else HIT if is_old else CLEAN
            (trial.old if is_old else trial.new).append(attempt)
    assert check.report().verdict == verdict


def test_each_ordering_of_a_result_must_meet_its_message() -> None:
    hit = Attempt("reproduced", "", tally=Tally(matched=1, orderings_met=("1.after", "2.0")))
    clean = Attempt("missed", "", tally=Tally(matched=1, orderings_met=("1.after",)))
    assert "race was not set up" in in_turn([hit], [clean]).reason

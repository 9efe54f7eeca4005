"""Changes that move a bug out of its result's way, on a real controller, are not called fixes."""

from collections.abc import Mapping, Sequence
from pathlib import Path

import pytest
from msgspec.structs import replace

from bench.second_controller.cases import Case
from tests.testbed.toys import toy
from winnow import api
from winnow.fixes.checking import Assurance, BugCheck
from winnow.fixes.clearing import check_build
from winnow.fixes.neighbourhood import neighbours_of
from winnow.fixes.pairs import PairedReplays
from winnow.fixes.replaying import FailingTrace, LocalReplays, ReplayOrder
from winnow.fixes.reports import FixReport
from winnow.replay.history import Habits
from winnow.replay.plan import ReplayPlan
from winnow.testbed.gate.player import Cue
from winnow.trace.file import encode_trace
from winnow.trace.scenarios.lines import SETTLE, Line, Ordering, Selector
from winnow.trace.targets.target import TargetFile

DOWN, UP = ({"do": do, "a": 1, "b": 2} for do in ("link-down", "link-up"))
REST = {"do": "settle"}


def _check(
    scenario: Sequence[Mapping[str, object]], old: dict[str, str], new: dict[str, str]
) -> FixReport:
    target = replace(toy(grace_s=0.4), env=old)
    trace = FailingTrace("trace", encode_trace(api.record(target, "ring:4", scenario)))
    return check_build([trace], replace(target, env=new), LocalReplays(2), Assurance(0.9))


def _crashing_between(least_s: float, most_s: float) -> dict[str, str]:
    return {"MODE": "window", "WINDOW": f"{least_s} {most_s}"}


@pytest.mark.parametrize("delay_s", ["5", "100", "1000"])
def test_a_timer_that_fires_later_shows_at_a_longer_ending(delay_s: str) -> None:
    found = _check([DOWN], {"MODE": "resign", "DELAY": "0.1"}, {"MODE": "resign", "DELAY": delay_s})
    assert (found.verdict, "more at its end" in found.reason) == ("still-there", True)


@pytest.mark.parametrize(
    ("scenario", "old", "new", "words"),
    [
        ([DOWN, REST, {**UP, "wait": 0.4}], (0.3, 99), (1.4, 99), "times as long"),
        ([DOWN, {**UP, "wait": 0.6}], (0, 1), (0, 0.3), "0.25 times as long"),
        ([DOWN, UP], (0, 0.3), (0.05, 0.3), "more between the inputs"),
        ([DOWN, UP], (0, 0.3), (0.24, 0.38), "more between the inputs"),
        ([DOWN, UP], (0, 0.3), (0.6, 0.69), "more between the inputs"),
    ],
    ids=["a longer timer", "a narrower race", "a moved race", "moved far", "far and narrow"],
)
def test_a_window_that_has_moved_shows_at_other_waits(
    scenario: list[dict[str, object]], old: tuple[int, int], new: tuple[int, int], words: str
) -> None:
    found = _check(scenario, _crashing_between(*old), _crashing_between(*new))
    assert (found.verdict, words in found.reason) == ("still-there", True), found.reason


def test_a_bug_that_now_spares_a_young_controller_shows_at_a_later_start() -> None:
    found = _check([DOWN], {"MODE": "crash"}, {"MODE": "old"})
    assert (found.verdict, "before its first input" in found.reason) == ("still-there", True)


def test_a_bug_that_has_moved_to_other_seeds_shows_with_fresh_ones() -> None:
    old, new = (toy(grace_s=0.2, MODE="lottery", PARITY=parity) for parity in "01")
    runs = (api.record(old, "ring:4", [DOWN]) for _ in range(30))
    failing = FailingTrace(
        "trace", encode_trace(next(run for run in runs if run.summary.violation))
    )
    found = check_build([failing], new, LocalReplays(2), Assurance(0.9999))
    assert (found.verdict, "other random seeds" in found.reason) == ("still-there", True)


def test_another_bug_in_the_neighbourhood_is_told_of_and_not_taken_for_this_one() -> None:
    found = _check([DOWN], {"MODE": "crash"}, {"MODE": "resign", "DELAY": "2"})
    assert (found.verdict, "(one-master" in found.reason) == ("inconclusive", True)
    assert all(each.old.reproduced for each in found.comparisons), "skipping replays count too"


def test_another_bug_in_the_neighbourhood_does_not_hide_the_one_that_is_checked() -> None:
    found = _check([DOWN], {"MODE": "crash"}, {"MODE": "resign", "DELAY": "2", "THEN_CRASH": "3"})
    assert (found.verdict, "more at its end" in found.reason) == ("still-there", True)


def test_a_bug_whose_invariant_is_reported_first_does_not_hide_the_checked_one() -> None:
    rule = b"def bare(net): return 'No.' if net.tables(1) or net.master_of(1) is None else None"
    old = toy(grace_s=0.4)
    check = replace(old.check, invariants=("one-master", "rules.py:bare"))
    old = replace(old, check=check, files=(*old.files, TargetFile("rules.py", rule)))
    trace = FailingTrace("trace", encode_trace(api.record(old, "ring:4", [DOWN])))
    new = replace(old, env={"MODE": "resign", "DELAY": "2"})
    assert check_build([trace], new, LocalReplays(2), Assurance(0.9)).verdict == "still-there"


def test_a_build_in_which_the_dropped_message_has_another_name_is_not_fixed(tmp_path: Path) -> None:
    old = api.load_target(
        Case("thin-digest", "fat-tree:16", 0, 2).write_target(tmp_path, ["thin-digest"])
    )
    recorded = api.record(old, "fat-tree:16", Case("thin-digest", "fat-tree:16", 0, 2).scenario())
    renamed = (
        replace(each, content=each.content.replace(b'"host"', b'"node"')) for each in old.files
    )
    trace, new = FailingTrace("trace", encode_trace(recorded)), replace(old, files=tuple(renamed))
    assert recorded.summary.violation is not None
    check = BugCheck([pair := PairedReplays("trace", recorded.summary.violation)], Assurance(0.75))
    while wanted := check.wanted():
        for _, is_old in wanted:
            made = LocalReplays(1).run([ReplayOrder(trace, None if is_old else new)])
            (pair.old if is_old else pair.new).extend(made)
    assert "its race was not set up" in check.report().reason


def test_each_ordering_is_reversed_in_a_neighbour_of_its_own() -> None:
    update, ack = Selector(contains="update"), Selector(contains="ack")
    raced = Line("link-down", a=1, b=2, orderings=(Ordering(first=update), Ordering(then=ack)))
    cues = (Cue(Line("link-up", a=1, b=2), 0), Cue(raced, 1), Cue(SETTLE, is_last=True))
    plan = ReplayPlan(cues, (), Habits(0.01, 2.0, True, False), None)
    found = neighbours_of(plan)
    assert [found[f"with ordering {at} reversed"].plan.cues[1].line.orderings for at in (1, 2)] == [
        (Ordering(first=update), Ordering(then=ack), Ordering(then=update)),
        (Ordering(first=update), Ordering(first=ack)),
    ]


def test_an_election_spoils_no_neighbour_that_may_have_brought_it_about() -> None:
    held = Line("settle", orderings=(Ordering(then=Selector(contains="ack"), within_s=0.1),))
    cues = (Cue(Line("link-up", a=1, b=2), 0), Cue(held), Cue(SETTLE, is_last=True))
    plan = ReplayPlan(cues, (), Habits(0.01, 2.0, True, False), None, has_steady_master=True)
    steady = [words for words, each in neighbours_of(plan).items() if each.plan.has_steady_master]
    endings = ("60", "7,500")
    assert steady == [f"with {seconds} s more at its end" for seconds in endings]

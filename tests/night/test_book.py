import random
from collections import Counter

import pytest
from msgspec.structs import replace

from tests.minimize.test_causes import FLAP
from winnow.fuzz.knowledge import Knowledge, Pay, Reached
from winnow.night.book import Book, pack, unpack
from winnow.night.coverage import coverage_of
from winnow.night.shift import Lesson
from winnow.night.topologies import with_smaller
from winnow.trace.errors import BadInputError


def _lesson(*situations: str, gain: float = 1, cpu_s: float = 15, side_by_side: int = 1) -> Lesson:
    faults = {"link-down": 5, "partition master": 1}
    knowledge = Knowledge({name: Reached(times=1) for name in situations}, faults)
    return Lesson(
        "", knowledge, Pay(gain, 60), runs=1, seconds=60, cpu_s=cpu_s, side_by_side=side_by_side
    )


def test_effort_goes_where_it_pays_and_the_asked_topology_is_never_given_up() -> None:
    book, chance = Book.opened(["large", "small", "barren"]), random.Random(1)
    for topology, gain in (("large", 1), ("small", 50), ("barren", 0)):
        book.take_lesson(topology, _lesson(gain=gain))
    picks = Counter(book.pick_topology(chance) for _ in range(1000))
    assert picks["small"] > 750 and picks["large"] > 90 and picks["barren"] > 20


def test_runs_go_side_by_side_only_as_far_as_their_core_has_room() -> None:
    book = Book.opened(["idle", "busy", "untried"])
    book.take_lesson("idle", _lesson(cpu_s=15))
    book.take_lesson("busy", _lesson(cpu_s=60, side_by_side=2))
    assert [book.briefing(name, 20).side_by_side for name in book.topologies] == [3, 1, 1]


def test_a_bug_that_keeps_coming_is_let_through_less_often_but_never_not_at_all() -> None:
    book, shares = Book.opened(["ring"]), []
    for _ in range(20):
        book.take_failure("duplicate", FLAP, worker_s=10)
        book.steer_round([(FLAP, 0), (FLAP, 0)])
        shares += [trigger.share_let_through for trigger in book.triggers]
    assert shares == sorted(shares, reverse=True) and 0 < shares[-1] < 0.01 < shares[0]
    for _ in range(120):  # two hours in which it did not come
        book.take_lesson("ring", _lesson())
    book.steer_round([(FLAP, 0)])
    assert book.triggers[0].share_let_through > 0.2


def test_the_report_says_what_never_came_and_whether_news_had_stopped() -> None:
    earlier = Book.opened(["ring"])
    earlier.take_lesson("ring", _lesson("peers abort | after link-down"))
    book = Book.opened(["ring"], unpack(pack(earlier), Book))
    usual = (
        "link-down | in a quiet network",
        "partition master | in a quiet network",
        "link-down | while peers vote is held",
        "peers vote | after partition master",
        "peers append | after link-down",
        "hold peers vote | after partition master",
    )
    for _ in range(8):
        book.take_lesson("ring", _lesson(*usual))
    coverage = coverage_of(book, ["link-down", "partition", "switch-down", "hold"], ["leader"])
    assert coverage.never == [
        "a switch-down",
        "the state leader",
        "peers abort, which an earlier night saw",
        "a hold of peers append",
    ]
    assert [row.never for row in coverage.circumstances] == [[], ["partition master"]]
    assert (coverage.runs, coverage.situations, coverage.is_still_finding) == (8, 6, False)
    book.take_lesson("ring", _lesson("peers abort | after link-down"))
    assert coverage_of(book, [], []).is_still_finding


def test_a_damaged_lesson_is_refused() -> None:
    with pytest.raises(BadInputError):
        unpack(pack(_lesson())[:-3], Lesson)
    with pytest.raises(BadInputError):
        unpack(pack(Lesson(seconds=float("nan"))), Lesson)


def test_smaller_topologies_are_of_the_same_family() -> None:
    assert with_smaller(["leaf-spine:20,hosts=4", "lab.json"])[2:] == [
        "leaf-spine:6",
        "leaf-spine:12",
    ]


def test_a_night_whose_runs_mostly_had_no_verdict_is_no_good_news() -> None:
    coverage = replace(
        coverage_of(Book({}), [], []), runs=3, unjudged=97, why_unjudged="it was busy"
    )
    assert not coverage.is_telling
    assert any("97 had no verdict" in line and "busy" in line for line in coverage.in_words())

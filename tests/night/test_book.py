import pytest
from msgspec.structs import replace

from winnow.fuzz.knowledge import Knowledge
from winnow.night.book import Book, pack, unpack
from winnow.night.coverage import coverage_of
from winnow.night.shift import ShiftCounts
from winnow.night.topologies import with_smaller
from winnow.trace.errors import BadInputError


def _shift(*situations: str) -> ShiftCounts:
    knowledge = Knowledge(dict.fromkeys(situations, 1), {"link-down": 5, "partition master": 1})
    return ShiftCounts("", knowledge, runs=1, seconds=60)


def test_the_topologies_take_turns_but_for_those_on_which_no_input_can_be_tried() -> None:
    book = Book.opened(["large", "small", "unstartable", "broken"])
    assert [book.pick_topology(number) for number in range(4)] == list(book.topologies)
    assert [book.pick_topology(number) for number in range(70)].count("large") == 10
    for _ in range(2):
        book.take_shift("large", _shift())
        book.take_shift("unstartable", ShiftCounts())
        book.take_shift("broken", ShiftCounts(runs=1, failed_at_start=1))
    assert [book.pick_topology(number) for number in range(4)] == 2 * ["large", "small"]


def test_the_report_says_what_never_came_and_whether_news_had_stopped() -> None:
    book = Book.opened(["ring"])
    usual = (
        "link-down | in a quiet network",
        "partition master | in a quiet network",
        "link-down | while peers vote is held",
        "peers vote | after partition master",
        "peers append | after link-down",
        "hold peers vote | after partition master",
    )
    for _ in range(8):
        book.take_shift("ring", _shift(*usual))
    coverage = coverage_of(book, ["link-down", "partition", "switch-down", "hold"], ["leader"])
    assert coverage.never == [
        "a switch-down",
        "the state leader",
        "a hold of peers append",
    ]
    assert [row.never for row in coverage.circumstances] == [[], ["partition master"]]
    assert (coverage.runs, coverage.situations, coverage.is_still_finding) == (8, 6, False)
    book.take_shift("ring", _shift("peers abort | after link-down"))
    assert coverage_of(book, [], []).is_still_finding


def test_damaged_counts_are_refused() -> None:
    with pytest.raises(BadInputError):
        unpack(pack(_shift())[:-3], ShiftCounts)
    with pytest.raises(BadInputError):
        unpack(pack(ShiftCounts(seconds=float("nan"))), ShiftCounts)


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

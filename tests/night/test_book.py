import pytest

from winnow.fuzz.knowledge import Knowledge
from winnow.night.book import Book, pack, unpack
from winnow.night.counts import ShiftCounts
from winnow.night.coverage import coverage_of
from winnow.night.topologies import with_smaller
from winnow.trace.errors import BadInputError


def _shift(*situations: str) -> ShiftCounts:
    knowledge = Knowledge(dict.fromkeys(situations, 1), {"link-down": 5, "partition master": 1})
    return ShiftCounts("", knowledge, runs=1, seconds=60)


def test_the_topologies_take_turns_but_for_those_on_which_no_input_can_be_tried() -> None:
    book = Book.opened(["large", "small", "unstartable", "broken"])
    assert book.turns[1::2] == ("small", "unstartable", "broken")
    assert [book.pick_topology(number) for number in range(70)].count("large") == 40
    for _ in range(2):
        book.take_shift("large", _shift())
        book.take_shift("unstartable", ShiftCounts())
        book.take_shift("broken", ShiftCounts(runs=1, failed_at_start=1))
    assert [book.pick_topology(number) for number in range(6)] == 2 * ["large", "small", "large"]


@pytest.mark.parametrize("asked", [1, 2, 3])
@pytest.mark.parametrize("smaller", [0, 1, 3, 6])
def test_the_networks_that_were_asked_for_have_half_of_the_turns_however_soon_the_night_ends(
    asked: int, smaller: int
) -> None:
    large = [f"large {number}" for number in range(asked)]
    book = Book.opened([*large, *map(str, range(smaller))], asked=asked)
    assert {*book.turns} == {*book.topologies} and len({*map(book.turns.count, large)}) == 1
    for shifts in range(1, 40):
        assert 2 * sum(book.pick_topology(number) in large for number in range(shifts)) >= shifts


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
        "leaf-spine:6,hosts=4",
        "leaf-spine:12,hosts=4",
    ]
    assert with_smaller(["ring:9,tagged,routed"])[1:] == ["ring:6,tagged,routed"]


def _book_of_ever_new_situations(build: str, shifts: int) -> Book:
    book = Book.opened(["ring:4"])
    for shift in range(shifts):
        names = (f"output {build} {shift} {each} | after link-down" for each in range(1000))
        book.take_shift("ring:4", _shift(*names))
    return book


def test_a_night_that_finds_as_much_at_its_end_as_at_its_start_says_so() -> None:
    coverage = coverage_of(_book_of_ever_new_situations("v1", 80), ["link-down", "hold"], [])
    assert coverage.is_still_finding and coverage.is_full and not coverage.never
    assert "No more situations could be counted" in " ".join(coverage.in_words())


def test_what_old_builds_did_leaves_room_for_what_a_new_one_does() -> None:
    _book_of_ever_new_situations("v1", 40)
    assert coverage_of(_book_of_ever_new_situations("v2", 5)).situations == 5000

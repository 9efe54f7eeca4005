"""A night puts failed starts down to a machine only if chance cannot explain them."""

import random

import pytest
from msgspec.structs import replace

from winnow.night.book import Book
from winnow.night.coverage import coverage_of
from winnow.night.shift import ShiftCounts
from winnow.night.sickness import Starts, sick_machines


def test_a_machine_that_was_sick_for_a_while_is_told_apart() -> None:
    starts = {"a": Starts(1000, 9), "b": Starts(1000), "c": Starts(1000), "d": Starts(1000)}
    assert sick_machines({"small": starts}) == ["a"]


def test_a_topology_that_only_one_machine_has_had_shows_nothing_of_that_machine() -> None:
    small = {machine: Starts(100) for machine in "abcd"}
    assert not sick_machines({"small": small, "large": {"a": Starts(0, 50)}})


def test_a_build_that_fails_to_start_at_random_is_hardly_ever_excused() -> None:
    chance, excused = random.Random(1), 0
    for _ in range(3000):
        rate, runs = chance.choice([0.02, 0.1, 0.5]), chance.choice([5, 30, 100])
        failed = [sum(chance.random() < rate for _ in range(runs)) for _ in range(4)]
        starts = {str(at): Starts(runs - each, each) for at, each in enumerate(failed)}
        excused += bool(sick_machines({"only": starts}))
    assert excused <= 3


@pytest.mark.parametrize(("spoilt_shifts", "sick"), [(1, ()), (12, ("a",))])
def test_a_build_that_spoils_its_own_sandbox_once_is_not_put_down_to_that_machine(
    spoilt_shifts: int, sick: tuple[str, ...]
) -> None:
    """It has left a damaged file behind, so no later run of that shift can start."""
    book = Book.opened(["only"])
    spoilt = replace(ShiftCounts.of_unjudged(33, "it exited"), runs=5, unfinished_at_start=33)
    for number in range(20):
        book.take_shift("only", spoilt if number < spoilt_shifts else ShiftCounts(runs=40), "a")
        book.take_shift("only", ShiftCounts(runs=40), "b")
    coverage = coverage_of(book)
    assert (coverage.sick_machines, coverage.unfinished) == (sick, 0 if sick else 33)

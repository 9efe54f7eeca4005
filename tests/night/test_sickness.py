"""A night puts failed starts down to a machine only if chance cannot explain them."""

import random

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

"""How long a store must have known who is left out, and when the leader leaves a follower out."""

import pytest

from winnow.farm.storage.ledger.left_out import Lateness, LeftOut

PAIR = frozenset({"store5", "store6"})


def test_names_are_settled_only_after_five_seconds_without_a_break() -> None:
    left_out = LeftOut()
    for now_s in (0, 4):
        left_out.learn(PAIR, now_s)
    assert (left_out.settled(5), left_out.settled(5.1)) == (frozenset(), PAIR)
    left_out.learn(frozenset(), 6)
    left_out.learn(PAIR, 6.1)
    assert (left_out.settled(11), left_out.settled(11.2)) == (frozenset(), PAIR)


@pytest.mark.parametrize(
    ("quarters_of_seconds", "is_behind"),
    [
        ("LLLLLLLL", False),
        ("LLLLLLLLLL", True),
        ("L." * 50, False),
        ("LLL." * 6, True),  # a slow disk, which is on time just after each write
        ("L" * 400 + "....", True),
        ("L" * 400 + ".....", False),
    ],
)
def test_a_follower_is_behind_while_it_is_mostly_late(
    quarters_of_seconds: str, is_behind: bool
) -> None:
    lateness = Lateness()
    lateness.answered()
    for quarter in quarters_of_seconds:
        lateness.count(0.25, was_late=quarter == "L")
    assert lateness.is_behind == is_behind


def test_nobody_waits_for_a_follower_that_has_never_answered_or_that_refuses() -> None:
    lateness = Lateness()
    lateness.count(10, was_late=False)
    states = [lateness.is_behind]
    for event in (lateness.answered, lateness.refused, lateness.answered):
        event()
        states.append(lateness.is_behind)
    assert states == [True, False, True, True]

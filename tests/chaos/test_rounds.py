"""The check of a certificate allows the rounds and the added lines that it states, and no more."""

import pytest

from chaos.rounds import inputs_used
from winnow.replay.attempt import Extra, Subsequence
from winnow.trace.events import Input
from winnow.trace.scenarios.lines import Line
from winnow.trace.scenarios.rounds import number_in_earlier_round
from winnow.trace.topologies.topology import Topology

KEPT = 4, Line("link-down", a=1, b=2)
UNDOING = 5, Line("link-up", a=1, b=2)
ANOTHER_FAULT = 6, Line("link-down", a=1, b=3)
ANOTHER_RECOVERY = 7, Line("link-up", a=1, b=3)

Rounds = list[list[tuple[int, Line]]]


def used_in(
    rounds: Rounds, repeat: int, extras: tuple[Extra, ...] = (), is_hit: bool = True
) -> set[int]:
    """The last round has the recording's own numbers."""
    inputs = [
        Input(0, number_in_earlier_round(number, count % len(rounds)), line, None, True)
        for count, played in enumerate(rounds, 1)
        for number, line in played
    ]
    result = Subsequence((4,), repeat=repeat, extras=extras)
    return set(inputs_used(inputs, result, Topology((1, 2, 3)), is_hit))


def test_rounds_of_the_kept_inputs_and_their_undoing_use_no_other_input() -> None:
    assert used_in([[KEPT, UNDOING], [KEPT, UNDOING], [KEPT]], repeat=3) == {4}
    assert used_in([[KEPT, UNDOING]], repeat=3, is_hit=False) == {4}


@pytest.mark.parametrize(
    ("rounds", "repeat"),
    [
        pytest.param([[KEPT, UNDOING]], 1, id="undone with no repeat"),
        pytest.param([[KEPT], [KEPT]], 1, id="played again with no repeat"),
        pytest.param([[KEPT], [KEPT], [KEPT]], 2, id="a round too many"),
        pytest.param([[KEPT, ANOTHER_FAULT, UNDOING], [KEPT]], 2, id="in an earlier round"),
        pytest.param([[KEPT, UNDOING], [KEPT, ANOTHER_FAULT]], 2, id="in the last round"),
        pytest.param([[KEPT, ANOTHER_RECOVERY], [KEPT]], 2, id="another link's recovery"),
        pytest.param([[KEPT, UNDOING, UNDOING], [KEPT]], 2, id="undone twice"),
        pytest.param([[KEPT, UNDOING]], 2, id="the undoing brought the bug about"),
        pytest.param([[UNDOING, KEPT]], 2, id="a recovery before the fault"),
    ],
)
def test_an_input_that_a_repeat_does_not_explain_is_noticed(rounds: Rounds, repeat: int) -> None:
    assert used_in(rounds, repeat) > {4}


def test_an_added_line_is_allowed_once_and_only_if_the_certificate_lists_it() -> None:
    listed, other = (Extra(4, ANOTHER_FAULT[1]),), (Extra(4, Line("link-down", a=2, b=3)),)
    assert used_in([[KEPT, ANOTHER_FAULT]], 1, listed) == {4}
    assert used_in([[KEPT, ANOTHER_FAULT, ANOTHER_RECOVERY, UNDOING], [KEPT]], 2, listed) == {4}
    assert used_in([[KEPT, ANOTHER_FAULT, ANOTHER_FAULT]], 1, listed) > {4}
    assert used_in([[KEPT, ANOTHER_FAULT]], 1, other) > {4}

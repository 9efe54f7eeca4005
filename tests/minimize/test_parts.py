import pytest
from msgspec.structs import replace

from tests.minimize.planted import Bug
from winnow.minimize.outline import Outline
from winnow.minimize.pacing import Timeline
from winnow.minimize.parts import Clues
from winnow.replay.attempt import Subsequence
from winnow.trace.errors import BadInputError

# Inputs 1, 5 and 9 undo 0, 4 and 8.
OUTLINE = Bug(12, ()).outline()


def _clues(outline: Outline) -> Clues:
    return Clues(outline, Timeline(outline))


def test_a_recovery_is_paired_with_its_failure_only_if_the_lead_has_both() -> None:
    lead = _clues(OUTLINE).of_lead(Subsequence((0, 1, 2, 5, 8)))
    assert [pair.sorted() for pair in lead.pairs] == [(0, 1), (2,), (5,), (8,)]


@pytest.mark.parametrize("number", [-1, 10**10])
def test_a_hostile_number_is_refused_before_it_takes_memory(number: int) -> None:
    inputs = (*OUTLINE.inputs, replace(OUTLINE.inputs[-1], number=number))
    with pytest.raises(BadInputError, match="have numbers from"):
        _clues(replace(OUTLINE, inputs=inputs))

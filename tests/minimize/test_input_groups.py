import pytest
from msgspec.structs import replace

from tests.minimize.planted import Bug
from winnow.minimize.cutting.input_groups import InputFacts
from winnow.trace.errors import BadInputError

# Inputs 1, 5 and 9 undo 0, 4 and 8.
OUTLINE = Bug(12, ()).outline()


def test_a_recovery_is_paired_with_its_failure_only_if_the_lead_has_both() -> None:
    lead = InputFacts(OUTLINE).groups_of((0, 1, 2, 5, 8))
    assert [pair.sorted() for pair in lead.pairs] == [(0, 1), (2,), (5,), (8,)]


@pytest.mark.parametrize("number", [-1, 10**10])
def test_a_hostile_number_is_refused_before_it_takes_memory(number: int) -> None:
    inputs = (*OUTLINE.inputs, replace(OUTLINE.inputs[-1], number=number))
    with pytest.raises(BadInputError, match="have numbers from"):
        InputFacts(replace(OUTLINE, inputs=inputs))

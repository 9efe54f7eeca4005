"""A search first tries the inputs of a trace that are like those of a known result."""

from msgspec.structs import replace

from tests.minimize.planted import Bug
from winnow.diagnosis.record import Diagnosis
from winnow.minimize.outline import Outline
from winnow.minimize.passes.known import inputs_like
from winnow.minimize.search import Limits, Search

TRIGGER = "host-move", "switch-down"
STEPS = {
    2: ("switch-down", ("switch 4",), ()),
    6: ("switch-down", ("switch 7",), ()),
    10: ("switch-down", ("switch 9",), ()),
    14: ("host-move", ("host h1",), ("switch 7",)),
    18: ("host-move", ("host h2",), ("switch 9",)),
    22: ("switch-down", ("switch 7",), ()),
}


def _outline() -> Outline:
    outline = Bug(24, (frozenset((6, 14)),)).outline()
    inputs = [*outline.inputs]
    for at, (kind, touched, nearby) in STEPS.items():
        inputs[at] = replace(inputs[at], kind=kind, touched=touched, nearby=nearby)
    found = Diagnosis("blackhole", "no-entry", "host h1", history=(14,))
    return replace(outline, inputs=tuple(inputs), diagnosis=found)


def test_the_first_replay_has_the_known_kinds_of_input_that_led_up_to_the_harm() -> None:
    (first,) = Search(_outline(), Limits(known_triggers=(TRIGGER,))).plan(1).start
    assert first.subsequence.inputs == (6, 14)


def test_a_trace_with_too_few_inputs_of_a_kind_gives_no_such_guess() -> None:
    assert not inputs_like(_outline(), ("host-move",) * 3)

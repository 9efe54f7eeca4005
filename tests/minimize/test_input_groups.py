from msgspec.structs import replace

from tests.minimize.planted import Bug
from tests.report.examples import trace_of
from winnow.minimize.clues.history import read_steps
from winnow.minimize.cutting.input_groups import TIME, InputGroups
from winnow.minimize.outline import Outline
from winnow.minimize.passes.guessing import latest_changes
from winnow.minimize.search import Search
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Subsequence
from winnow.trace.events import Input
from winnow.trace.scenarios.lines import Line

# Inputs 1, 5 and 9 undo 0, 4 and 8.
OUTLINE = Bug(12, ()).outline()
LONG = Bug(60, ()).outline()


def groups_of(outline: Outline, inputs: tuple[int, ...]) -> InputGroups:
    bench = Workbench(outline, shrinks_topology=False)
    return bench.groups_of(bench.evidence.trial(Subsequence(inputs)))


def test_a_recovery_is_paired_with_its_failure_only_if_the_lead_has_both() -> None:
    lead = groups_of(OUTLINE, (0, 1, 2, 5, 8))
    assert lead.pairs.groups == [(0, 1), (2,), (5,), (8,), (TIME,)]


def test_a_hostile_number_takes_no_memory() -> None:
    inputs = (*OUTLINE.inputs, replace(OUTLINE.inputs[-1], number=10**15))
    assert Search(replace(OUTLINE, inputs=inputs)).plan(20).start


def test_the_targets_own_inputs_are_guessed_without_the_faults_between_them() -> None:
    change = Line("invoke", name="reload")
    inputs = [replace(each, line=change) if each.number % 2 else each for each in LONG.inputs]
    lead = groups_of(replace(LONG, inputs=tuple(inputs)), tuple(range(60)))
    assert latest_changes(lead) == [[*range(37, 60, 2)], [*range(1, 60, 2)]]
    assert not latest_changes(groups_of(LONG, tuple(range(60))))


def test_the_targets_own_input_acts_on_the_argument_that_most_inputs_take() -> None:
    lines = (
        Line("invoke", name="renumber", arguments=(("key", "7"), ("net", "1"))),
        Line("apply", name="network", arguments=(("net", "2"),)),
    )
    records = [Input(number, number, line, None, True) for number, line in enumerate(lines)]
    steps = read_steps(replace(trace_of(), records=records))
    assert [each.touched for each in steps] == [("net 1",), ("net 2",)]

"""Finds the events of a run whose order the bug depends on, so that a diagram can mark them."""

from collections import defaultdict

from winnow.report.orderings import marks_of
from winnow.report.why.happenings import ToldRun
from winnow.trace.events import Input

# Any more races between messages than this are a search that was cut short, and would mark all.
_MOST_MESSAGE_RACES = 3


def races_of(run: ToldRun) -> list[dict[int, str]]:
    """Finds the events of a run that take part in each race which the bug depends on.

    A race is a map from their positions in the trace to the remark that the page prints beside
    them.
    """
    records, steps = run.trace.records, run.steps
    around_inputs: dict[int, dict[int, str]] = defaultdict(dict)
    among_messages = []
    for mark in marks_of(run.trace):
        if mark.first is None or mark.then is None or min(mark.first, mark.then) < run.start:
            continue
        if not mark.is_kept:
            continue
        first, then = records[mark.first], records[mark.then]
        if isinstance(first, Input) and not isinstance(then, Input):
            remark = f"must not arrive before step {steps.get(first.number, 0)}"
            around_inputs[mark.first] |= {mark.first: "", mark.then: remark}
        elif isinstance(then, Input) and not isinstance(first, Input):
            remark = f"step {steps.get(then.number, 0)} comes just after this"
            around_inputs[mark.then] |= {mark.then: "", mark.first: remark}
        elif not isinstance(first, Input):
            second = "must arrive second"
            if mark.then < mark.first:
                second = "is sent first, but held back so that it arrives second"
            among_messages.append({mark.first: "must arrive first", mark.then: second})
    has_few = len(among_messages) <= _MOST_MESSAGE_RACES
    return [*(among_messages if has_few else ()), *around_inputs.values()]

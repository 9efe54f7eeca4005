"""Finds a result's orderings among the records of its run, so that a diagram can mark them."""

from collections import defaultdict
from collections.abc import Mapping

from winnow.report.orderings import marks_of
from winnow.report.why.happenings import ToldRun
from winnow.trace.events import Input

# Any more races between messages than this are a search that was cut short, and would mark all.
_MOST_MESSAGE_RACES = 3


def races_of(run: ToldRun, steps: Mapping[int, int]) -> list[dict[int, str]]:
    """Each race as the positions of its records, with a remark for those that are not inputs."""
    records = run.trace.records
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

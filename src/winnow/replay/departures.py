"""Explains why a replay did not reproduce the bug, by naming the first and the last input at which
it went differently from its recording.
"""

from winnow.replay.graph import START
from winnow.replay.plan import ReplayPlan
from winnow.replay.words import describe_cue, describe_event
from winnow.testbed.gate.gate import Gate
from winnow.trace.crashes import unshared_lines
from winnow.trace.violation import Violation
from winnow.trace.words import describe_violation


def explain_miss(plan: ReplayPlan, gate: Gate, other: Violation | None) -> str:
    lapsed, empty = set(gate.lapsed), set(gate.empty_traps)
    departures = []
    for placed in plan.edges:
        edge, cue = placed.edge, plan.cues[placed.cue]
        if (placed.cue, placed.place) in lapsed and edge.first and not edge.then:
            missing = describe_event(edge.first, cue.master, plan.habits)
            departures.append((placed.cue, f"went in without {missing}, which came before it"))
        elif (placed.cue, placed.place) in lapsed and edge.rule == "election":
            side = "came after" if edge.line == START else "was followed by"
            departures.append((placed.cue, f"{side} an election or a restart that went otherwise"))
    departures += [
        (index, "did not meet the message that it caught")
        for index, cue in enumerate(plan.cues)
        if cue.number in empty
    ]
    texts = [f"{_name(plan, index)} {what}" for index, what in sorted(departures)]
    parts = [f"another violation came: {describe_violation(other)}"] if other else []
    recorded = plan.violation
    if recorded and other and (lines := unshared_lines(recorded.witnesses[0], other.witnesses[0])):
        parts.append(f'only one of the two crashes said "{lines[0]}" (see `crash_name`)')
    if texts:
        parts.append(f"the run first left the recording when {texts[0]}")
    if len(texts) > 1:
        parts.append(f"it left it {len(texts)} times in all, last when {texts[-1]}")
    if not parts:
        return (
            "every awaited event came in its recorded order, so the run left the recording only "
            "after its last input, where the violation did not come"
        )
    return "; ".join(parts)


def _name(plan: ReplayPlan, index: int) -> str:
    cue = plan.cues[index]
    if cue.number is None:
        return "a settle"
    return f"input {cue.number} ({describe_cue(cue, plan.habits)})"

"""Replays on a slower clock than the recording's, to tell a bug from an artefact of the speed."""

from msgspec.structs import replace

from winnow.replay.derive.writing import with_edges
from winnow.replay.graph import END, Edge
from winnow.replay.plan import ReplayPlan
from winnow.trace.events import Connection, Input, Trace
from winnow.trace.targets.target import Target

# A shorter pause was aimed between two messages, and those come no later on a slower clock.
_SHORTEST_FOR_A_TIMER_S = 0.05


def at_speed(target: Target, speed: float) -> Target:
    """It gets as many of its own seconds to mend a violation as before."""
    ratio = max(target.speed / speed, 1.0)
    check = target.check
    check = replace(
        check,
        grace_s=check.grace_s * ratio,
        startup_s=check.startup_s * ratio,
        warmup_s=check.warmup_s * ratio,
    )
    return replace(target, speed=speed, check=check)


def slowed(plan: ReplayPlan, trace: Trace, ratio: float) -> ReplayPlan:
    """Lets as much time pass between inputs, on the controller's clock, as passed in the trace."""
    edges = [_stretched(each.edge, ratio) for each in plan.edges]
    aimed = {each.line for each in edges if each.rule == "aim"}
    latest_us = next((each.time_us for each in trace.records if isinstance(each, Connection)), 0)
    latest_us += round(1e6 * trace.header.target.check.warmup_s)
    latest: int | None = None
    for record in trace.records:
        if isinstance(record, Input):
            gap_s = (record.time_us - latest_us) / 1e6
            # An input that was aimed at an event must not be made late for it.
            if gap_s >= _SHORTEST_FOR_A_TIMER_S and record.number not in aimed:
                edges.append(Edge("pace", record.number, latest, seconds=gap_s * ratio))
            latest, latest_us = record.number, record.time_us
    burst_of, settles = {}, 0
    for cue in plan.cues:
        if cue.number is None:
            settles += 1
        else:
            burst_of[cue.number] = settles
    cues, placed = with_edges(list(plan.cues), edges, burst_of)
    return replace(plan, cues=tuple(cues), edges=tuple(placed))


def _stretched(edge: Edge, ratio: float) -> Edge:
    is_for_a_timer = edge.line == END or edge.seconds >= _SHORTEST_FOR_A_TIMER_S
    return replace(edge, seconds=edge.seconds * ratio) if is_for_a_timer else edge

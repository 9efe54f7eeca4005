"""Replays on a slower clock than the recording's, to tell a bug from an artefact of the speed."""

from msgspec.structs import replace

from winnow.replay.plan import Ending, Plan
from winnow.trace.events import Connection, Input, Trace
from winnow.trace.target import Target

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


def slowed(plan: Plan, trace: Trace, ratio: float) -> Plan:
    """Lets as much time pass between inputs, on the controller's clock, as passed in the trace."""
    gaps_s: dict[int | None, float] = {}
    latest_us = next((each.time_us for each in trace.records if isinstance(each, Connection)), 0)
    latest_us += round(1e6 * trace.header.target.check.warmup_s)
    for record in trace.records:
        if isinstance(record, Input):
            gap_s, latest_us = (record.time_us - latest_us) / 1e6, record.time_us
            # An input that was aimed at an event must not be made late for it.
            if gap_s >= _SHORTEST_FOR_A_TIMER_S and not record.line.after:
                gaps_s[record.number] = gap_s * ratio
    stages = (replace(each, gap_s=gaps_s.get(each.number, each.gap_s)) for each in plan.stages)
    after_inputs_s = {number: each * ratio for number, each in plan.ending.after_inputs_s.items()}
    ending = Ending(plan.ending.after_last_input_s * ratio, after_inputs_s)
    return replace(plan, stages=tuple(stages), ending=ending)

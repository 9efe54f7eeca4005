import struct

from msgspec.structs import replace

from tests.replay.stage import Send, plan_of, recording
from winnow.replay.graph import END
from winnow.replay.plan import ReplayPlan
from winnow.trace.events import Trace
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target import Check
from winnow.trace.violation import Violation, Witness

IDLE_TIMEOUT, DELETE = 0, 2


def waits_s(plan: ReplayPlan, line: int) -> float:
    edges = (each.edge for each in plan.edges)
    return max(
        (each.seconds for each in edges if each.line == line and not (each.first or each.then)),
        default=0.0,
    )


def crash_after_a_removal(reason: int) -> Trace:
    """A flow goes at the age of 20 s."""
    removal = Send(0.01, 1, ~0, struct.pack("!BBHIQHBBI24x", 4, 11, 48, 0, 0, 0, reason, 0, 20))
    lines = [Line("link-down", a=1, b=2), Line("link-up", a=1, b=2, wait_s=0.5)]
    trace = recording(lines, lambda line, rng: [removal] if line.do == "link-up" else [])
    violation = Violation("crash", (Witness("status 1", "", ""),))
    header = replace(trace.header, target=replace(trace.header.target, check=Check(grace_s=20)))
    return replace(trace, header=header, summary=replace(trace.summary, violation=violation))


def test_a_replay_waits_for_flows_to_expire_only_if_one_did_before_the_violation() -> None:
    assert waits_s(plan_of(crash_after_a_removal(IDLE_TIMEOUT), [0]), END) >= 20
    assert waits_s(plan_of(crash_after_a_removal(DELETE), [0]), END) < 0.1


def test_a_timer_that_fired_during_the_last_settle_is_waited_for() -> None:
    flow_mod = struct.pack("!BBHI48x", 4, 14, 56, 0)
    writes = [Send(delay_s, ~0, 1, flow_mod) for delay_s in (0.04, 0.08, 0.12)]
    trace = recording([Line("link-down", a=1, b=2)], lambda line, rng: writes)
    violation = Violation("blackhole", (Witness("no-entry", "switch 1", ""),))
    trace = replace(trace, summary=replace(trace.summary, violation=violation))
    assert waits_s(plan_of(trace), END) > 0.12

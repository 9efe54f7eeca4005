import struct

import pytest
from msgspec.structs import replace

from tests.replay.stage import Send, plan_of, recording
from winnow.replay.endings import ample_waits_s, shortened
from winnow.replay.plan import Ending
from winnow.replay.slowing import at_speed, slowed
from winnow.trace.events import Trace
from winnow.trace.lines import Line, Selector
from winnow.trace.violation import Violation, Witness

IDLE_TIMEOUT, DELETE = 0, 2


def crash_after_a_removal(reason: int) -> Trace:
    """At ten times the speed, a flow goes at the age of 20 s."""
    removal = Send(0.01, 1, ~0, struct.pack("!BBHIQHBBI24x", 4, 11, 48, 0, 0, 0, reason, 0, 20))
    lines = [Line("link-down", a=1, b=2), Line("link-up", a=1, b=2, wait_s=0.5)]
    trace = recording(lines, lambda line, rng: [removal] if line.do == "link-up" else [])
    violation = Violation("crash", (Witness("status 1", "", ""),))
    header = replace(trace.header, target=replace(trace.header.target, speed=10))
    return replace(trace, header=header, summary=replace(trace.summary, violation=violation))


def test_a_replay_waits_for_flows_to_expire_only_if_one_did_before_the_violation() -> None:
    assert plan_of(crash_after_a_removal(IDLE_TIMEOUT), [0]).ending.after_last_input_s >= 2
    assert plan_of(crash_after_a_removal(DELETE), [0]).ending.after_last_input_s < 0.1


def test_a_timer_that_fired_during_the_last_settle_is_waited_for() -> None:
    flow_mod = struct.pack("!BBHI48x", 4, 14, 56, 0)
    writes = [Send(delay_s, ~0, 1, flow_mod) for delay_s in (0.02, 0.04, 0.06)]
    trace = recording([Line("link-down", a=1, b=2)], lambda line, rng: writes)
    violation = Violation("blackhole", (Witness("no-entry", "switch 1", ""),))
    trace = replace(trace, summary=replace(trace.summary, violation=violation))
    assert plan_of(trace).ending.after_inputs_s[0] > 0.06


def test_a_hit_shortens_only_the_waits_that_were_many_times_too_long() -> None:
    ending = Ending(after_last_input_s=1.0, after_inputs_s={1: 4.0, 2: 1.5})
    ample_s = ample_waits_s(ending, took_s={0: 0.7, 1: 0.1, 2: 0.5}, grace_s=2.0)
    assert shortened(ending, ample_s) == Ending(1.0, {1: 0.55, 2: 1.5})


def test_at_real_speed_the_controller_gets_as_many_of_its_own_seconds() -> None:
    trace = crash_after_a_removal(IDLE_TIMEOUT)
    plan = plan_of(trace)
    slow = slowed(plan, trace, ratio=10)
    assert slow.stages[1].gap_s == pytest.approx(5, abs=0.1)
    assert slow.ending.after_last_input_s == 10 * plan.ending.after_last_input_s
    assert at_speed(trace.header.target, 1).check.grace_s == 20


def test_at_real_speed_an_input_still_goes_in_on_the_event_that_it_was_aimed_at() -> None:
    hello = Send(0.08, ~0, 1, struct.pack("!BBHI", 4, 0, 8, 0))
    lines = [Line("link-down", a=1, b=2), Line("link-up", a=1, b=2, after=Selector(type="HELLO"))]
    trace = recording(lines, lambda line, rng: [hello])
    assert slowed(plan_of(trace), trace, ratio=10).stages[1].gap_s == 0

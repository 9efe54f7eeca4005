"""The first guesses reach back along whatever is tied to the violation."""

import pytest
from msgspec.structs import replace

from bench.minimizing.hard import hard_bug
from bench.minimizing.slices import smallest_guess
from tests.fabric.messages import flow_mod, match
from tests.report.examples import trace_of
from winnow.minimize.outline import outline_of
from winnow.minimize.passes.guessing import first_guesses, wider_slices
from winnow.minimize.workbench import Workbench
from winnow.replay.derive.absent import addresses_of
from winnow.trace.events import NO_CAUSE, Fate, Input, Message, Record, Settle, Trace
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.violation import Hop

NOISE = 600


def long_trace(planted: dict[int, Line], writes: dict[int, int] | None = None) -> Trace:
    """Each input is a burst, and is a link's far from the harm unless it is planted. The last fails
    link 1-3. `writes` says after which inputs which switch gets an entry for the frame's addressee.
    """
    trace = trace_of(topology="leaf-spine:400")
    addressee = next(each for each in trace.header.topology.hosts if each.name == "h3")
    entry = flow_mod(match(eth_dst=int.from_bytes(addresses_of(addressee)[0])))
    records: list[Record] = []
    for number in range(NOISE + 1):
        one = 100 + number // 2 % 100
        noise = Line("link-up" if number % 2 else "link-down", a=one, b=one + 100 + number // 200)
        line = Line("link-down", a=1, b=3) if number == NOISE else planted.get(number, noise)
        records += [Settle(number, SETTLE, number, 0), Input(number, number, line, 0, True)]
        if writes and number in writes:
            records.append(Message(number, ~0, writes[number], entry, NO_CAUSE, Fate.DELIVERED))
    assert trace.summary.violation
    witness = replace(trace.summary.violation.witnesses[0], path=(Hop(9, 1), Hop(3, 3)))
    violation = replace(trace.summary.violation, witnesses=(witness,), after_input=NOISE)
    return replace(trace, records=records, summary=replace(trace.summary, violation=violation))


def narrowest_slice(trace: Trace) -> set[int]:
    bench = Workbench(outline_of(trace), shrinks_topology=False)
    return set(next(wider_slices(bench.groups_of(bench.lead))))


def flap(number: int, one: int, other: int) -> dict[int, Line]:
    down = Line("link-down", a=one, b=other)
    return {number: down, number + 1: replace(down, do="link-up")}


def test_a_slice_has_the_end_of_the_trace_and_no_old_input_that_is_tied_to_nothing() -> None:
    kept = narrowest_slice(long_trace(flap(10, 40, 41)))
    assert kept >= set(range(NOISE - 20, NOISE + 1))
    assert 10 not in kept


def test_a_slice_has_an_old_fault_on_the_path_of_the_frame() -> None:
    assert narrowest_slice(long_trace(flap(10, 9, 41))) >= {10, 11}


def test_a_slice_goes_on_from_a_suspect_input_to_what_else_that_touched() -> None:
    move = {100: Line("host-move", host="h3", switch=40, port=9)}
    earlier = {10: Line("host-move", host="h7", switch=40, port=9)}
    reboot = {4: Line("switch-down", switch=40), 5: Line("switch-up", switch=40)}
    assert narrowest_slice(long_trace(move | earlier | reboot)) >= {4, 5, 10, 100}


def test_a_slice_has_the_input_after_which_an_entry_on_the_path_was_last_written() -> None:
    kept = narrowest_slice(long_trace({}, writes={10: 9, 50: 9, 70: 40}))
    assert kept & {10, 50, 70} == {50}


def test_a_slice_has_the_faults_that_are_still_in_force() -> None:
    lasting = {10: Line("link-down", a=40, b=41), 11: Line("link-down", a=50, b=51)}
    assert narrowest_slice(long_trace(lasting)) >= {10, 11}


def test_a_failure_comes_with_its_recent_recovery() -> None:
    planted = {10: Line("link-down", a=40, b=41), NOISE - 3: Line("link-up", a=40, b=41)}
    assert narrowest_slice(long_trace(planted)) >= {10, NOISE - 3}


@pytest.mark.parametrize("case", ["failover", "on-the-path"])
def test_a_far_cause_that_is_tied_to_the_harm_is_guessed_on_a_small_network(case: str) -> None:
    bug = hard_bug(case, seed=1)
    inputs, switches = smallest_guess(bug.outline(), bug.cause.needed)
    assert inputs < bug.inputs / 3 and switches < 240


def test_a_fault_that_lasted_long_is_guessed_and_keeps_its_time() -> None:
    """Its timer ran long before the end, so the waits for the last inputs do not cover it."""
    trace = long_trace({10: Line("link-down", a=40, b=41), 90: Line("link-up", a=40, b=41)})
    records = [replace(each, time_us=100_000 * each.time_us) for each in trace.records]
    slow = replace(trace, records=records, summary=replace(trace.summary, seconds=62.0))
    bench = Workbench(outline_of(slow), shrinks_topology=False)
    guesses = (it for it in first_guesses(bench, bench.lead) if {10, 90} <= set(it.inputs))
    waits_s = (sum(gap.seconds for gap in it.gaps if 10 < gap.before <= 90) for it in guesses)
    assert max(waits_s) >= 2 * bench.outline.grace_s

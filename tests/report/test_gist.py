import msgspec
from msgspec.structs import replace

from tests.report.examples import trace_of
from winnow.report.gist import MOST_STEPS, Gist, gist_of
from winnow.testbed.processes.crash import crash_violation
from winnow.trace.events import NO_CAUSE, Caught, Fate, Input, Message, Record, Settle, Trace
from winnow.trace.lines import SETTLE, Line, Selector
from winnow.trace.violation import Violation, Witness

DOWN, UP = Line("link-down", a=1, b=3), Line("link-up", a=3, b=1)
ELSEWHERE = Line("link-down", a=2, b=4)
KILL, HOLD = Line("controller-crash", replica=0), Line("hold", selector=Selector(type="HELLO"))
REBOOT = (Line("switch-down", switch=3), Line("switch-up", switch=3))
REDIAL = (Line("channel-down", switch=3, replica=0), Line("channel-up", switch=3, replica=0))
FLOW_MOD, ROLE_REQUEST = bytes.fromhex("040e000800000007"), bytes.fromhex("0418000800000007")


def run(*lines: Line, violation: Violation | None = None, log: str = "") -> Trace:
    """By default, a frame is sent onto link 1-3. Traps catch a role request to switch 3."""
    records: list[Record] = []
    for number, line in enumerate(lines):
        time_us = 1000 * number
        if line is SETTLE:
            records.append(Settle(time_us, line, time_us, 0))
            continue
        records.append(Input(time_us, number, line, 0, True))
        if line.selector:
            message = Message(time_us, ~0, 3, ROLE_REQUEST, NO_CAUSE, Fate.LOST)
            records += [message, Caught(time_us, number, len(records))]
    trace = trace_of()
    summary = replace(trace.summary, violation=violation or trace.summary.violation)
    return replace(trace, records=records, summary=replace(summary, log_tails=("", log)))


def crash(*lines: Line, log: str) -> Trace:
    return run(*lines, violation=crash_violation(1, 1, log.splitlines()), log=log)


def traceback_through(caller: str) -> str:
    return (
        f'Traceback (most recent call last):\n  File "/a/b.py", line 3, in {caller}\n    check()\n'
        '  File "/a/b.py", line 9, in check\n    assert is_sound\nAssertionError: unsound\n'
    )


def is_variant(result: Trace, plainer: Trace) -> bool:
    one, other = gist_of(result), gist_of(plainer)
    assert one and other
    return one.is_variant_of(other)


def test_what_only_helped_three_steps_on_the_dead_link_makes_a_variant() -> None:
    plain, helped = run(DOWN, UP, DOWN), run(ELSEWHERE, DOWN, UP, KILL, HOLD, DOWN)
    assert is_variant(helped, plain)
    assert not is_variant(plain, helped)


def test_a_link_may_fail_with_its_switch() -> None:
    assert is_variant(run(*REBOOT, DOWN), run(DOWN, UP, DOWN))


def test_two_results_with_different_extras_are_not_variants_of_each_other() -> None:
    assert not is_variant(run(DOWN, UP, KILL, DOWN), run(DOWN, UP, ELSEWHERE, DOWN))
    assert not is_variant(run(DOWN, UP, KILL, DOWN), run(KILL, DOWN, UP, DOWN))


def test_more_steps_on_the_dead_link_make_another_bug() -> None:
    assert not is_variant(run(DOWN, UP, DOWN, UP, DOWN), run(DOWN, UP, DOWN))


def test_a_flap_of_the_dead_link_is_no_variant_of_a_failover() -> None:
    assert not is_variant(run(KILL, DOWN, UP, DOWN), run(KILL, DOWN))


def test_a_short_cause_hides_no_longer_one_and_only_holds_may_be_added_to_it() -> None:
    assert not is_variant(run(KILL, DOWN), run(DOWN))
    assert not is_variant(run(ELSEWHERE, KILL, DOWN), run(KILL, DOWN))
    assert is_variant(run(KILL, HOLD, DOWN), run(KILL, DOWN))


def test_a_race_is_not_confused_with_the_same_steps_at_leisure() -> None:
    assert not is_variant(run(DOWN, UP, SETTLE, KILL, DOWN), run(DOWN, UP, DOWN))
    assert not is_variant(run(DOWN, UP, KILL, DOWN), run(DOWN, UP, SETTLE, DOWN))


def test_harm_that_a_timer_does_is_not_confused_with_a_wrong_answer() -> None:
    def written_after(delay_us: int, *lines: Line) -> Trace:
        trace = run(*lines)
        write = Message(5000 + delay_us, ~0, 3, FLOW_MOD, NO_CAUSE, Fate.DELIVERED)
        return replace(trace, records=[*trace.records, write])

    helped = written_after(10_000, DOWN, UP, KILL, DOWN)
    assert is_variant(helped, written_after(20_000, DOWN, UP, DOWN))
    assert not is_variant(helped, written_after(900_000, DOWN, UP, DOWN))


def test_a_host_that_moves_on_is_not_confused_with_one_that_moves_back() -> None:
    def moves(*ports: int, holds: tuple[Line, ...] = ()) -> Trace:
        lines = (Line("host-move", host="h3", switch=home.switch, port=port) for port in ports)
        witness = Witness("no-entry", "switch 3", "", ("h1", "h3"))
        return run(*holds, *lines, violation=Violation("blackhole", (witness,)))

    home = next(host for host in trace_of().header.topology.hosts if host.name == "h3")
    assert is_variant(moves(90, 91, holds=(HOLD,)), moves(92, 93))
    assert not is_variant(moves(90, 91, holds=(HOLD,)), moves(90, home.port))


def test_a_switch_may_lose_its_master_by_a_reboot_or_with_its_channel() -> None:
    masterless = Violation("one-master", (Witness("no-master", "switch 3", ""),))
    drop = Line("drop", selector=Selector(type="ROLE_REQUEST"))
    assert is_variant(
        run(*REBOOT, drop, violation=masterless), run(*REDIAL, drop, violation=masterless)
    )


def test_a_crash_with_the_same_stack_is_a_variant_if_it_does_all_that_the_other_does() -> None:
    log = traceback_through("route")
    plain = crash(*REDIAL, DOWN, log=log)
    assert is_variant(crash(KILL, *REBOOT, log=log), plain)
    assert not is_variant(crash(KILL, DOWN, log=log), plain)


def test_a_check_that_fails_for_another_caller_is_another_bug() -> None:
    plain = crash(DOWN, log=traceback_through("route"))
    assert not is_variant(crash(KILL, DOWN, log=traceback_through("elect")), plain)


def test_a_crash_that_shows_no_stack_goes_by_its_shape() -> None:
    assert not is_variant(crash(KILL, DOWN, log="fatal\n"), crash(DOWN, log="fatal\n"))


def test_a_gist_fits_in_a_jobs_record_or_there_is_none() -> None:
    for lines in ([], [HOLD], [ELSEWHERE] * MOST_STEPS):
        gist = gist_of(run(*lines))
        assert msgspec.json.decode(msgspec.json.encode(gist), type=Gist) == gist
    assert gist_of(run(*[ELSEWHERE] * (MOST_STEPS + 1))) is None

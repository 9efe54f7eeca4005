from msgspec.structs import replace

from tests.report.examples import trace_of
from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.pattern import pattern_of as pattern_for
from winnow.diagnosis.pattern import pattern_of_result
from winnow.diagnosis.record import Diagnosis
from winnow.minimize.entries import Certificate, NumberedAttempt, Original
from winnow.replay.attempt import Attempt, Subsequence
from winnow.testbed.processes.crash import crash_violation
from winnow.trace.events import NO_CAUSE, Caught, Fate, Input, Message, Record, Settle, Trace
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.violation import Violation, Witness

DOWN, UP = Line("link-down", a=1, b=3), Line("link-up", a=3, b=1)
MOVE = Line("host-move", host="h3", switch=1, port=9)
ELSEWHERE = Line("link-down", a=2, b=4)
KILL, HOLD = Line("controller-crash", replica=0), Line("hold", selector=Selector(type="HELLO"))
REBOOT = (Line("switch-down", switch=3), Line("switch-up", switch=3))
REDIAL = (Line("channel-down", switch=3, replica=0), Line("channel-up", switch=3, replica=0))
ROLE_REQUEST = bytes.fromhex("0418000800000007")


def pattern_of(result: Trace) -> str:
    diagnosis = diagnose(result)
    assert diagnosis is not None
    return pattern_for(diagnosis)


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


def test_beside_three_steps_on_the_dead_link_only_a_fault_makes_a_difference() -> None:
    plain = pattern_of(run(DOWN, UP, DOWN))
    assert pattern_of(run(ELSEWHERE, DOWN, UP, HOLD, DOWN)) == plain
    assert pattern_of(run(DOWN, UP, KILL, DOWN)) != plain


def test_other_steps_on_the_dead_link_make_another_bug() -> None:
    causes = ((DOWN,), (KILL, DOWN), (DOWN, UP, DOWN), (DOWN, UP, DOWN, UP, DOWN))
    assert len({pattern_of(run(*each)) for each in causes}) == len(causes)


def test_holds_and_changes_that_only_steer_a_route_make_no_other_bug_of_a_fault() -> None:
    assert pattern_of(run(KILL, HOLD, DOWN)) == pattern_of(run(KILL, DOWN))
    assert pattern_of(run(ELSEWHERE, KILL, DOWN)) == pattern_of(run(KILL, DOWN))
    assert pattern_of(run(ELSEWHERE, DOWN)) != pattern_of(run(DOWN))


def test_a_reset_of_a_switchs_channel_has_the_pattern_of_a_redial_and_no_other_reset_has() -> None:
    reset = Line("channel-reset", switch=3, replica=0)
    assert pattern_of(run(reset, DOWN)) == pattern_of(run(*REDIAL, DOWN))
    assert pattern_of(run(replace(reset, switch=None), DOWN)) != pattern_of(run(*REDIAL, DOWN))


def test_a_stale_route_is_one_bug_however_it_ends_and_a_missing_one_is_another() -> None:
    def ending_in(kind: str) -> str:
        violation = Violation("blackhole", (Witness(kind, "", "", ("h1", "h3")),))
        return pattern_of(run(MOVE, violation=violation))

    assert ending_in("empty-port") == ending_in("wrong-host") != ending_in("no-entry")


def test_a_crash_goes_by_its_stack() -> None:
    plain = pattern_of(crash(*REDIAL, DOWN, log=traceback_through("route")))
    assert pattern_of(crash(KILL, *REBOOT, log=traceback_through("route"))) == plain
    assert pattern_of(crash(*REDIAL, DOWN, log=traceback_through("elect"))) != plain


def test_a_crash_that_shows_no_stack_goes_by_its_circumstances() -> None:
    assert pattern_of(crash(KILL, DOWN, log="fatal\n")) != pattern_of(crash(DOWN, log="fatal\n"))
    assert pattern_of(crash(DOWN, log="fatal\n")) != pattern_of(crash(MOVE, log="fatal\n"))


def test_crashes_with_one_error_and_no_stack_are_one_bug_only_after_the_same_inputs() -> None:
    def listed_as(*lines: Line, log: str) -> str:
        found = diagnose(crash(*lines, log=log))
        assert found is not None
        return pattern_of_result(found, ", ".join(line.do for line in lines))

    assert listed_as(DOWN, log="fatal\n") == listed_as(ELSEWHERE, log="fatal\n")
    assert listed_as(DOWN, log="fatal\n") != listed_as(DOWN, UP, log="fatal\n")
    with_stack = traceback_through("route")
    assert listed_as(DOWN, log=with_stack) == listed_as(DOWN, UP, log=with_stack)


def test_faults_with_one_effect_are_roads_to_one_bug() -> None:
    faults = KILL, replace(KILL, do="controller-pause"), replace(KILL, do="partition")
    assert len({pattern_of(run(fault, DOWN)) for fault in faults}) == 1


def test_a_fault_that_was_over_before_the_news_makes_another_bug() -> None:
    start = replace(KILL, do="controller-start")
    causes = (DOWN,), (KILL, start, SETTLE, DOWN), (KILL, start, DOWN), (KILL, DOWN)
    assert len({pattern_of(run(*each)) for each in causes}) == len(causes)


def test_even_a_timers_bug_is_another_bug_in_a_takeover() -> None:
    plain = Diagnosis("blackhole", "dead", "link 1-3", "link-down", course="undone")
    assert pattern_for(replace(plain, circumstances=("takeover",))) != pattern_for(plain)


def test_a_timer_that_fires_just_after_the_last_flap_is_known_by_what_the_controller_logs() -> None:
    said = ("link damped", "link up")
    late = Diagnosis("blackhole", "dead", "link 1-3", "link-down", (), "undone", said=said)
    soon = replace(late, course="answered-wrongly", repeats=5)
    assert pattern_for(late) == pattern_for(soon)
    assert pattern_for(late) != pattern_for(replace(soon, said=("link down", "link up")))


def test_a_race_on_one_link_during_a_takeover_is_not_listed_with_the_takeovers_own_bug() -> None:
    assert pattern_of(run(DOWN, UP, KILL, DOWN)) != pattern_of(run(KILL, DOWN))


def test_a_lost_role_request_is_one_bug_whatever_goes_wrong_on_the_unclaimed_switch() -> None:
    unclaimed = Diagnosis("one-master", "no-master", "switch 3", circumstances=("role-lost",))
    stale = replace(unclaimed, invariant="blackhole", harm="dead", news="link-down")
    much_later = replace(stale, circumstances=(), earlier=("role-lost",))
    assert pattern_for(unclaimed) == pattern_for(stale) == pattern_for(much_later)


def test_routes_that_ignore_the_wiring_are_one_bug_whichever_way_it_changed() -> None:
    fails = Diagnosis("blackhole", "dead", "link 1-3", "link-down", circumstances=("takeover",))
    returns = replace(fails, harm="no-entry", news="link-up", repeats=2)
    moves = replace(fails, harm="misrouted", news="host-move")
    assert pattern_for(fails) == pattern_for(returns) != pattern_for(moves)


def test_a_users_own_invariant_goes_by_its_complaint_and_the_last_change() -> None:
    def complaining(words: str, *names: str) -> str:
        lines = (Line("invoke", name=name) for name in names)
        return pattern_of(run(*lines, violation=Violation("own", (Witness("custom", words, ""),))))

    plain = complaining("flows are left", "add", "rekey")
    assert plain == complaining("flows are left", "route", "add", "rekey")
    assert plain != complaining("flows are left", "add", "move")
    assert plain != complaining("flows are missing", "add", "rekey")


def test_a_results_pattern_does_not_depend_on_the_round_in_which_it_failed() -> None:
    def pattern_after(*earlier: int) -> str:
        history = (*earlier, 7, 8)
        found = Diagnosis(
            "blackhole", "misrouted", "host h1", "host-move", history, repeats=len(history)
        )
        hit = NumberedAttempt(0, Attempt("reproduced", "", diagnosis=found))
        original = Original("", 9, 9, 4, Violation("blackhole", ()))
        return Certificate(Subsequence((7, 8), repeat=18), 0, (hit,), (), original).pattern

    assert pattern_after(10_000_007, 10_000_008, 10_000_009) == pattern_after()
    assert pattern_after(4, 5, 6) != pattern_after()


def test_a_frame_that_may_be_lost_for_two_reasons_is_one_bug_only_after_the_same_inputs() -> None:
    def entries(found: Diagnosis) -> int:
        return len({pattern_of_result(found, road) for road in ("one road", "another")})

    stale = Diagnosis("blackhole", "dead", "link 1-3", "link-down")
    race = replace(stale, circumstances=("same-thing-changing",))
    both = replace(stale, circumstances=("same-thing-changing", "takeover"))
    assert entries(race) == entries(replace(stale, circumstances=("takeover",))) == 1
    assert entries(both) == entries(replace(race, harm="no-entry")) == 2
    assert entries(replace(stale, circumstances=("replica-restart",), repeats=3)) == 2
    assert entries(replace(both, invariant="loop", harm="loop")) == 1

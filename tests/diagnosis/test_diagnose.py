import pytest
from msgspec.structs import replace

from tests.diagnosis.runs import (
    DOWN,
    ELSEWHERE,
    OVER_THE_LINK,
    ROUND_IT,
    SLAVE,
    UP,
    Run,
    after_a_failure,
)
from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.record import Diagnosis, difference
from winnow.diagnosis.wording import sentence_of
from winnow.trace.scenarios.lines import Action, Line
from winnow.trace.violation import Witness

NO_MASTER = Witness("no-master", "switch 3", "")


def race() -> Diagnosis:
    return after_a_failure().do(UP, DOWN).write(OVER_THE_LINK).on_the_dead_link()


def timer() -> Diagnosis:
    return after_a_failure().do(UP, DOWN).wait(1).write(OVER_THE_LINK).on_the_dead_link()


def takeover(fault: Action = "controller-crash") -> Diagnosis:
    run = Run().do(Line(fault, replica=0)).wait(0.4).do(DOWN)
    return run.role(3, replica=1, generation=2).on_the_dead_link()


def hidden(*words: str, after_s: float = 0) -> Diagnosis:
    """No route used the link until another change came."""
    run = after_a_failure().do(UP, DOWN).wait(after_s)
    for word in words:
        run.say(word).say("down", link="1-4")
    return run.settle().do(ELSEWHERE).write(OVER_THE_LINK).on_the_dead_link()


def test_three_mistakes_with_one_witness_get_three_sentences() -> None:
    assert [sentence_of(each) for each in (race(), timer(), takeover())] == [
        "A link that fails before its last change is handled is still written into the routes",
        "A link that fails is put back into the routes by a timer",
        "A link that fails during a takeover is never routed round",
    ]


def test_a_long_run_of_changes_that_is_never_answered_is_not_called_a_race() -> None:
    found = replace(race(), course="never-mended", repeats=10)
    assert sentence_of(found) == "A link that fails again and again is never routed round"


def test_a_result_that_needs_a_fault_of_one_process_has_a_trait_that_others_lack() -> None:
    store, agent = (replace(race(), processes=(name,)) for name in ("store", "agent"))
    assert store.signature == agent.signature and not store.traits <= agent.traits


def test_two_mistakes_differ_whichever_of_them_was_recorded() -> None:
    mistakes = race(), timer(), takeover()
    for recorded in mistakes:
        for seen in mistakes:
            assert bool(difference(recorded, seen)) == (seen != recorded)


@pytest.mark.parametrize("fault", ["controller-pause", "partition"])
def test_a_fault_is_known_by_its_effect(fault: Action) -> None:
    assert takeover(fault) == takeover("controller-crash")


def test_time_for_which_a_message_was_held_is_no_timer() -> None:
    held = after_a_failure().do(UP, DOWN).held_for(1).write(OVER_THE_LINK).on_the_dead_link()
    assert held == race()


def test_a_timer_that_fires_just_after_the_news_is_not_taken_for_a_race() -> None:
    run = after_a_failure().do(UP).wait(0.95).do(DOWN).wait(0.05).write(OVER_THE_LINK)
    recorded = run.on_the_dead_link()
    assert not recorded.is_course_certain
    assert not difference(recorded, timer()) and difference(recorded, race())


def test_harm_that_lay_hidden_says_nothing_of_when_it_was_done() -> None:
    assert (hidden().course, hidden().is_course_certain) == ("unclear", False)
    assert not any(difference(hidden(), seen) for seen in (timer(), race()))


def test_the_controllers_own_state_changes_tell_when_hidden_harm_was_done() -> None:
    run = after_a_failure().do(UP).say("damped").do(DOWN).wait(1).say("up")
    seen = run.write(OVER_THE_LINK).on_the_dead_link()
    assert seen.said == ("link damped", "link up")
    assert not difference(hidden("damped", "up", after_s=0.5), seen)
    assert difference(hidden("down", "up", after_s=0.5), seen)


def test_a_race_with_an_update_that_a_timer_set_off_is_not_that_timers_own_bug() -> None:
    """The words are the same, but in the race they come the moment that the link has failed."""

    def failing(after_s: float, said_after_s: float) -> Diagnosis:
        run = after_a_failure().do(UP).say("damped").settle().wait(after_s).do(DOWN)
        return run.wait(said_after_s).say("up").wait(0.7).write(OVER_THE_LINK).on_the_dead_link()

    in_a_race, by_the_timer = failing(0.995, 0.005), failing(0.1, 0.9)
    assert (in_a_race.course, in_a_race.said) == (by_the_timer.course, by_the_timer.said)
    assert "as in a race" in difference(in_a_race, by_the_timer)
    assert in_a_race.signature != by_the_timer.signature


def test_what_was_said_of_a_host_is_not_held_against_a_replay_in_which_it_never_moves() -> None:
    seen = Diagnosis("blackhole", "no-entry", "host h2", "link-up", course="answered-wrongly")
    assert not difference(replace(seen, history=(7,), said=("host", "host")), seen)


def test_a_reboot_at_either_end_is_a_change_to_the_link() -> None:
    reboot = Line("switch-down", switch=1), Line("switch-up", switch=1)
    found = Run().do(ELSEWHERE, reboot[0]).settle().do(reboot[1], DOWN).on_the_dead_link()
    assert found.history == (1, 2, 3)
    assert found.races == {"same-thing-changing"}


def test_a_slaves_write_is_refused_and_so_mends_nothing() -> None:
    run = Run().role(3, replica=1, role=SLAVE).do(DOWN).write(ROUND_IT, replica=1)
    assert run.on_the_dead_link().course == "never-mended"


def test_a_flow_that_times_out_is_a_timers_work() -> None:
    run = Run().do(DOWN).write(ROUND_IT, hard_s=1).settle()
    found = run.ending_in(Witness("no-entry", "switch 3", "", ("h1", "h3")))
    assert (found.news, found.course) == ("link-down", "undone")


def test_harm_that_is_older_than_many_bursts_is_followed_back_to_its_onset() -> None:
    run = Run().do(DOWN).settle()
    for _ in range(8):
        run.do(Line("host-send", host="h2", to="h4")).settle()
    found = run.on_the_dead_link()
    assert (found.course, found.is_course_certain) == ("never-mended", True)


def test_a_route_to_a_hosts_old_port_is_blamed_on_its_move_and_not_on_later_news() -> None:
    run = Run().do(Line("host-move", host="h3", switch=4, port=5), ELSEWHERE)
    found = run.ending_in(Witness("empty-port", "port 4:3", "", ("h1", "h3")))
    assert (found.subject, found.news, found.course) == ("host h3", "host-move", "never-mended")


def test_a_switch_with_no_master_goes_by_what_became_of_the_last_request() -> None:
    lost = Run().hang_up(3).lose_role_request(3).ending_in(NO_MASTER, "one-master")
    restart = Line("controller-crash", replica=0), Line("controller-start", replica=0)
    unasked = Run().do(*restart).hang_up(3).ending_in(NO_MASTER, "one-master")
    assert [sentence_of(each) for each in (lost, unasked)] == [
        "A switch is left with no master, because a lost role request is not repeated",
        "A switch that loses its master while a replica restarts is never claimed again",
    ]
    assert difference(lost, unasked)


def test_a_users_own_invariant_has_its_news_and_circumstance_without_any_tables() -> None:
    def change(name: str, port: str) -> Line:
        return Line("invoke", name=name, arguments=(("port", port),))

    run = Run().do(Line("partition", replica=1), change("bind", "lp7")).settle()
    run.do(change("rename", "lp2"))
    found = run.ending_in(Witness("custom", "lp# is not bound", "lp7 is not bound"), "bound")
    assert sentence_of(found) == (
        'The change "bind" while replicas are out of touch is followed by a violation of "bound"'
    )


def test_a_crash_is_named_by_its_error_and_its_innermost_function() -> None:
    stack = ("leader.py port_changed self.tell(link)", "switches.py announce_failure ports[end]")
    found = Diagnosis("crash", "KeyError: #", stack=stack)
    assert sentence_of(found) == "KeyError in announce_failure"
    of_a_process = replace(found, harm="agent: KeyError: # in announce_failure")
    assert sentence_of(of_a_process) == "KeyError in announce_failure"
    panic = Diagnosis("crash", "panic: index out of range", stack=("routes.go:71", "main.go:9"))
    assert sentence_of(panic) == "panic: index out of range in routes.go:71"


def test_an_upset_that_the_recording_lacked_near_its_harm_makes_another_mistake() -> None:
    def after_a_break(wait_s: float, *faults: Line) -> Diagnosis:
        run = Run().do(*faults).log("watch-broke")
        return run.wait(wait_s).settle().do(DOWN).on_the_dead_link()

    reset = Line("channel-reset", replica=1)
    upset, long_before = after_a_break(0, reset), after_a_break(5, reset)
    # What the recorded controller logged with no fault in sight is its ordinary work.
    assert not difference(after_a_break(5), upset)
    assert "watch-broke" in difference(long_before, upset)
    assert not difference(upset, long_before) and not difference(upset, upset)


def test_a_diagnosis_from_before_upsets_were_noted_agrees_with_a_new_one() -> None:
    new = Run().log("watch-broke").do(DOWN).on_the_dead_link()
    old = replace(new, upsets=None, news_input=None)
    assert old.agrees_with(new) and not difference(old, new)
    assert not old.agrees_with(race()) and not replace(new, upsets=()).agrees_with(new)


@pytest.mark.parametrize(("renewals", "is_a_takeover"), [(1, True), (3, False)])
def test_a_master_that_keeps_claiming_its_switches_anew_is_no_takeover(
    renewals: int, is_a_takeover: bool
) -> None:
    run = Run().do(DOWN)
    for generation in range(2, 2 + renewals):
        run.wait(1).role(3, replica=0, generation=generation)
    trace = run.trace(Witness("dead-link", "link 1-3", "", ("h1", "h3"), made_by=0))
    found = diagnose(replace(trace, header=replace(trace.header, follows_real_frames=True)))
    assert found and ("takeover" in found.circumstances) == is_a_takeover

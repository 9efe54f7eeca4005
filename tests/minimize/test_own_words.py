"""Which stretches of a trace the search tries first."""

from msgspec.structs import replace

from tests.replay.stage import answers, link_down, recording
from winnow.minimize.outline import outline_of
from winnow.minimize.passes.own_words import growing_sets
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.violation import Violation, Witness

LATER = replace(SETTLE, wait_s=2.0)
RESET = Line("channel-reset", replica=1)
PAUSE = Line("controller-pause", replica=1, process="store")


def sets_for(*lines: Line) -> list[tuple[int, ...]]:
    """The guesses for a trace that ends with frames sent on to the dead link 1-6."""
    trace = recording(lines, answers())
    violation = Violation("blackhole", (Witness("dead-link", "link 1-6", "It is down."),))
    failing = replace(trace, summary=replace(trace.summary, violation=violation))
    return growing_sets(outline_of(failing))


def test_the_first_guess_is_the_last_change_of_what_is_hurt_with_the_faults_around_it() -> None:
    assert sets_for(link_down(2), RESET, link_down(3), link_down(1)) == [(1, 3), (0, 1, 2, 3)]


def test_the_last_burst_comes_with_the_outage_that_it_fell_in() -> None:
    assert sets_for(PAUSE, link_down(2), LATER, link_down(3))[0] == (0, 2)


def test_the_recovery_of_a_replica_ends_the_outage_of_its_one_process() -> None:
    resume = Line("controller-resume", replica=1)
    assert sets_for(PAUSE, resume, LATER, link_down(1)) == [(2,), (0, 1, 2)]


def test_earlier_faults_of_replicas_are_tried_before_the_changes_among_them() -> None:
    assert sets_for(RESET, link_down(2), LATER, link_down(1)) == [(2,), (0, 2), (0, 1, 2)]


def test_a_hold_that_caught_nothing_is_in_no_guess_and_nor_is_its_release() -> None:
    hold = Line("hold", selector=Selector(contains="update"))
    assert sets_for(hold, link_down(1), replace(hold, do="release")) == [(1,)]

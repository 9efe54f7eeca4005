"""Plans that keep what the inputs were written to wait for, and derive nothing."""

import pytest
from msgspec.structs import replace

from tests.replay.stage import (
    BACKUP,
    GRACE_S,
    MASTER,
    TO_SWITCH,
    UPDATE,
    Send,
    answers,
    flow_mod,
    link_down,
    plan_of,
    recording,
    replayed,
)
from winnow.replay.attempt import Extra
from winnow.replay.graph import Edge
from winnow.replay.plan import ReplayPlan
from winnow.trace.scenarios.lines import SETTLE, Line, Selector

UPDATES = Selector(contains="update")
CONTROLLER = answers(Send(0.005, MASTER, 1, flow_mod(1)), Send(0.02, MASTER, BACKUP, UPDATE))
AIMED = [link_down(1), link_down(2, after=TO_SWITCH), link_down(3, wait_s=0.01)]


def line_of(plan: ReplayPlan, number: int) -> Line:
    return next(cue.line for cue in plan.cues if cue.number == number)


def test_a_written_plan_has_only_the_authors_waits_and_aims() -> None:
    trace = recording(AIMED, CONTROLLER)
    assert "before" in {each.edge.rule for each in plan_of(trace).edges}
    plan = plan_of(trace, style="written")
    assert [(each.edge.rule, each.edge.line) for each in plan.edges] == [("aim", 1), ("wait", 2)]
    assert (line_of(plan, 1).after, line_of(plan, 2).wait_s) == (TO_SWITCH, 0.01)


@pytest.mark.parametrize(("wait_s", "carried_s"), [(0.3, 0.3), (5.0, GRACE_S / 2)])
def test_the_wait_of_a_line_that_is_left_out_goes_to_the_next(
    wait_s: float, carried_s: float
) -> None:
    lines = [link_down(1), link_down(2, wait_s=wait_s), link_down(3, wait_s=0.1)]
    plan = plan_of(recording(lines, CONTROLLER), [0, 2], style="written")
    assert line_of(plan, 2).wait_s == pytest.approx(carried_s + 0.1, abs=0.005)


def test_an_aim_at_an_event_that_never_came_is_a_plain_wait() -> None:
    lines = [link_down(2), link_down(3, after=UPDATES, within_s=0.2)]
    line = line_of(plan_of(recording(lines, CONTROLLER), style="written"), 1)
    assert line.after is None
    assert line.wait_s == pytest.approx(0.2, abs=0.01)


def test_a_settle_keeps_its_wait_only_for_a_hold() -> None:
    lines = [Line("hold", selector=UPDATES), link_down(1), replace(SETTLE, wait_s=0.3)]
    trace = recording(lines, CONTROLLER)
    assert plan_of(trace, style="written").cues[2].line.wait_s == 0.3
    assert not plan_of(trace, [1], style="written").edges


def test_a_tight_plan_has_a_wait_in_place_of_a_brief_settle() -> None:
    lines = [link_down(1), SETTLE, link_down(2), replace(SETTLE, wait_s=0.8), link_down(3)]
    trace = recording(lines, CONTROLLER)
    tight, written = plan_of(trace, style="tight"), plan_of(trace, style="written")
    assert [cue.number for cue in tight.cues] == [0, 1, None, 2, None, None]
    assert [cue.number for cue in written.cues] == [0, None, 1, None, 2, None, None]
    assert line_of(tight, 1).wait_s == pytest.approx(0.05, abs=0.005)
    assert replayed(tight, CONTROLLER).input_s(2) < 0.2 < replayed(written, CONTROLLER).input_s(2)


@pytest.mark.parametrize("style", ["written", "tight"])
def test_a_plan_with_its_edges_listed_is_the_same_plan(style: str) -> None:
    trace = recording([*AIMED, SETTLE, link_down(4)], CONTROLLER)
    plan = plan_of(trace, style=style)
    assert plan_of(trace, style=style, orderings=tuple(each.edge for each in plan.edges)) == plan


def test_an_added_aim_takes_the_place_of_the_written_wait() -> None:
    aim = Edge("aim", 2, first=UPDATES, seconds=1.0)
    line = line_of(plan_of(recording(AIMED, CONTROLLER), style="written", added=(aim,)), 2)
    assert (line.after, line.wait_s) == (UPDATES, 0.0)


def test_an_ordering_still_counts_from_its_own_input_past_an_extra_line() -> None:
    plan = plan_of(recording(AIMED[:2], CONTROLLER), extras=(Extra(1, link_down(5)),))
    assert [cue.number for cue in plan.cues[:3]] == [0, 2, 1]
    assert [each.since for each in line_of(plan, 1).orderings] == [2]
    assert {plan.cues[each.cue].number for each in plan.edges} == {1}


def test_an_extra_line_goes_with_the_input_that_it_is_beside() -> None:
    plan = plan_of(recording(AIMED, CONTROLLER), [0], extras=(Extra(1, link_down(5)),))
    assert [cue.number for cue in plan.cues] == [0, None, None]

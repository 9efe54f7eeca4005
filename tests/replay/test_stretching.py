"""A replay takes no longer over anything than its recording did, whatever fails to come."""

import random

import pytest

from tests.replay.stage import (
    BACKUP,
    COMMAND_S,
    MASTER,
    QUIET_S,
    UPDATE,
    Controller,
    Send,
    answers,
    link_down,
    plan_of,
    recording,
    replayed,
)
from winnow.trace.scenarios.lines import Line, Selector

COMMAND = Line("run", replica=0, command=("reload",))
LINK_UP = Line("link-up", a=1, b=6, wait_s=0.3)


def update_at(delay_s: float, of: str) -> Controller:
    def controller(line: Line, rng: random.Random) -> list[Send]:
        return [Send(delay_s, MASTER, BACKUP, UPDATE)] if line.do == of else []

    return controller


@pytest.mark.parametrize("wait_s", [0.0, 0.2])
def test_the_time_that_a_command_takes_counts_once(wait_s: float) -> None:
    trace = recording([COMMAND, link_down(1, wait_s=wait_s)], answers())
    assert replayed(plan_of(trace), answers()).input_s(1) == pytest.approx(
        COMMAND_S + wait_s, abs=0.002
    )


def test_what_came_during_a_command_is_not_awaited_for_as_long_again() -> None:
    trace = recording([COMMAND, link_down(1)], update_at(COMMAND_S - 0.001, of="run"))
    assert replayed(plan_of(trace), answers()).input_s(1) < COMMAND_S + 2 * QUIET_S


def test_an_outage_lasts_no_longer_for_a_message_that_does_not_come() -> None:
    trace = recording([link_down(1), LINK_UP], update_at(0.29, of="link-down"))
    assert 0.3 <= replayed(plan_of(trace), answers()).input_s(1) < 0.3 + QUIET_S


def test_an_outage_in_which_a_master_was_elected_lasts_until_one_has_been() -> None:
    lines = [Line("partition", replica=0), Line("heal", replica=0, wait_s=0.3)]
    trace = recording(lines, update_at(0.29, of="partition"))
    assert replayed(plan_of(trace), update_at(0.4, of="partition")).heard == [0, UPDATE, 1]


def test_the_wait_of_an_aimed_line_counts_once() -> None:
    aimed = link_down(2, wait_s=0.5, after=Selector(contains="update"))
    trace = recording([link_down(1), aimed], answers(Send(0.52, MASTER, BACKUP, UPDATE)))
    assert replayed(plan_of(trace), answers()).input_s(1) < 0.9


def test_a_message_that_came_early_in_a_long_wait_is_no_ordering() -> None:
    trace = recording([link_down(1), LINK_UP], update_at(0.01, of="link-down"))
    assert [each.edge.rule for each in plan_of(trace).edges] == ["wait"]


def test_a_message_is_not_held_because_one_like_it_came_long_after_the_next_input() -> None:
    trace = recording([link_down(1), link_down(2, wait_s=0.05)], update_at(1.0, of="link-down"))
    assert replayed(plan_of(trace), answers(Send(0.01, MASTER, BACKUP, UPDATE))).heard == [
        0,
        UPDATE,
        1,
    ]

"""Far bursts go in together, and each thing still meets its inputs in their recorded order."""

import random
from collections.abc import Sequence
from itertools import combinations

import pytest
from msgspec.structs import replace

from tests.replay.stage import (
    BACKUP,
    GRACE_S,
    MASTER,
    TOPOLOGY,
    UPDATE,
    Send,
    plan_of,
    recording,
    replayed,
)
from winnow.replay.attempt import Gap, Subsequence
from winnow.replay.graph import Edge
from winnow.replay.plan import ReplayPlan
from winnow.trace.events import Trace
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.violation import Violation, Witness

UPDATES = Selector(contains="update")
# The last bursts stay as they are, and so do all that come shortly before the violation.
SEND = Line("host-send", host="h1", to="h2")
ENDING = [replace(SEND, wait_s=2 * GRACE_S), SEND, SEND, SEND]


def down(one: int, other: int, **fields: object) -> Line:
    return replace(Line("link-down", a=one, b=other), **fields)


def up(one: int, other: int, **fields: object) -> Line:
    return replace(Line("link-up", a=one, b=other), **fields)


def controller(line: Line, _: random.Random) -> list[Send]:
    return [Send(0.01, MASTER, BACKUP, UPDATE)]


def trace_with(*bursts: Line | Sequence[Line], ending: Sequence[Line] = ENDING) -> Trace:
    groups = ([each] if isinstance(each, Line) else each for each in (*bursts, *ending))
    trace = recording([line for group in groups for line in (*group, SETTLE)][:-1], controller)
    violation = Violation("blackhole", (Witness("dead-link", "link 5-6", ""),))
    return replace(trace, summary=replace(trace.summary, violation=violation))


def bursts_of(plan: ReplayPlan) -> list[list[int]]:
    """The numbers of the inputs between each two settles, but for those of the ending."""
    bursts: list[list[int]] = [[]]
    for cue in plan.cues:
        if cue.number is None:
            bursts.append([])
        else:
            bursts[-1].append(cue.number)
    return [each for each in bursts if each][: -len(ENDING)]


def overlapped(*bursts: Line | Sequence[Line]) -> list[list[int]]:
    return bursts_of(plan_of(trace_with(*bursts), overlaps=True))


def test_bursts_on_other_links_go_in_together_and_each_link_keeps_its_order() -> None:
    assert overlapped(down(1, 2), up(1, 2), down(1, 3), up(1, 3)) == [[0, 2], [1, 3]]


def test_nothing_is_moved_unless_the_search_asks_for_it() -> None:
    plan = plan_of(trace_with(down(1, 2), up(1, 2), down(1, 3), up(1, 3)))
    assert bursts_of(plan) == [[0], [1], [2], [3]]


def test_a_link_keeps_its_order_with_the_reboot_of_either_switch() -> None:
    reboot = Line("switch-down", switch=2), Line("switch-up", switch=2)
    assert overlapped(down(1, 2), *reboot, down(2, 3), down(3, 4)) == [[0, 4], [1], [2], [3]]


def test_a_host_moves_into_a_port_only_after_another_has_left_it() -> None:
    one, other = TOPOLOGY.hosts[2:4]
    away = Line("host-move", host=one.name, switch=one.switch, port=99)
    into = Line("host-move", host=other.name, switch=one.switch, port=one.port)
    assert overlapped(away, into) == [[0], [1]]


def test_a_race_on_one_thing_is_still_aimed_and_one_between_two_things_is_not() -> None:
    race = [down(1, 2), up(1, 2, after=UPDATES), down(3, 4, after=UPDATES)]
    plan = plan_of(trace_with(race, down(1, 3)), overlaps=True)
    assert replayed(plan, controller).heard[:5] == [2, 3, 0, UPDATE, UPDATE]
    assert [cue.number for cue in plan.cues if cue.line.after] == [1]


@pytest.mark.parametrize(
    "staying",
    [
        down(5, 6),  # the violation's place
        Line("controller-crash", replica=0),  # the master
        Line("drop", selector=UPDATES),
        Line("run", replica=1, command=("true",)),
    ],
)
def test_no_input_is_moved_past_a_burst_that_stays(staying: Line) -> None:
    bursts = overlapped(down(1, 2), down(1, 3), staying, down(1, 4), down(2, 3))
    assert bursts == [[0, 1], [2], [3, 4]]


def test_bursts_stay_if_a_timer_of_theirs_may_have_brought_the_violation() -> None:
    trace = trace_with(down(1, 2), down(1, 3), ending=[SEND] * 4)
    assert bursts_of(plan_of(trace, overlaps=True)) == [[0], [1]]


def test_a_backups_faults_go_in_beside_the_others_in_their_own_order() -> None:
    faults = (Line(do, replica=1) for do in ("controller-crash", "controller-start"))
    assert overlapped(down(1, 2), *faults, up(1, 2)) == [[0, 1], [2, 3]]


def test_the_waits_of_moved_inputs_still_pass_before_the_end() -> None:
    trace = trace_with(down(1, 2), down(1, 3))
    plan = plan_of(trace, overlaps=True, gaps=(Gap(0, 4.0), Gap(1, 5.0)))
    assert replayed(plan, controller).input_s(2) >= 9.0


def test_a_listed_wait_is_dropped_if_it_would_count_from_a_later_line() -> None:
    trace, pace = trace_with(down(1, 2), up(1, 2), down(1, 3)), Edge("pace", 2, 1, seconds=1.0)
    plan = plan_of(trace, overlaps=True, orderings=(pace,))
    assert (bursts_of(plan), plan.edges) == ([[0, 2], [1]], ())


@pytest.mark.parametrize("seed", range(5))
def test_each_kept_input_goes_in_once_and_after_the_earlier_ones_on_its_link(seed: int) -> None:
    chance, links = random.Random(seed), list(combinations(range(1, 7), 2))
    bursts = [
        [chance.choice((down, up))(*chance.choice(links)) for _ in range(chance.randint(1, 3))]
        for _ in range(40)
    ]
    lines = [line for burst in bursts for line in burst]
    kept = sorted(chance.sample(range(len(lines)), 2 * len(lines) // 3))
    plan = plan_of(trace_with(*bursts), [*kept, *range(len(lines), len(lines) + 4)], overlaps=True)
    played = [number for burst in bursts_of(plan) for number in burst]
    assert sorted(played) == kept != played
    for link in links:
        on_it = [number for number in played if (lines[number].a, lines[number].b) == link]
        assert on_it == sorted(on_it)


def test_an_overlapped_trace_is_counted_apart_from_the_one_in_its_recorded_order() -> None:
    assert Subsequence((1, 2)).identity() != Subsequence((1, 2), overlaps=True).identity()

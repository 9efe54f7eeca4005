"""What the gate makes of a scenario's orderings, and what holds whatever is replayed."""

import random
from collections import defaultdict
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from tests.replay.stage import (
    ACK,
    BACKUP,
    COMMAND_S,
    GRACE_S,
    MASTER,
    OTHER,
    QUIET_S,
    TICK_S,
    TO_SWITCH,
    TOPOLOGY,
    UPDATE,
    Send,
    answers,
    flow_mod,
    link_down,
    plan_of,
    played,
    recording,
    replayed,
)
from winnow.replay.graph import sorted_edges
from winnow.trace.errors import BadInputError
from winnow.trace.events import Input
from winnow.trace.scenarios.lines import SETTLE, Line, Ordering, Selector
from winnow.trace.scenarios.scenario import format_line, load_scenario

UPDATES, ACKS = Selector(contains="update"), Selector(contains="ack")


def test_a_line_waits_for_what_is_ordered_before_it_and_holds_what_is_ordered_after() -> None:
    controller = answers(Send(0.002, BACKUP, MASTER, ACK), Send(0.009, MASTER, OTHER, UPDATE))
    second = link_down(2, orderings=(Ordering(first=UPDATES), Ordering(then=ACKS)))
    assert played([link_down(1), second], controller).heard == [0, UPDATE, 1, ACK]


def test_a_message_that_waits_for_a_command_is_delivered_only_once_the_command_has_ended() -> None:
    controller = answers(Send(0.002, BACKUP, MASTER, ACK))
    command = Line("run", command=("true",), wait_s=0.01, orderings=(Ordering(then=ACKS),))
    stage = played([link_down(1), command], controller)
    assert stage.delivered_s[stage.sent_at(ACK)] >= stage.input_s(1) + COMMAND_S


def test_the_second_of_two_ordered_messages_waits_until_the_first_has_been_dealt_with() -> None:
    controller = answers(Send(0.002, BACKUP, MASTER, ACK), Send(0.009, OTHER, MASTER, UPDATE))
    stage = played([link_down(1, orderings=(Ordering(UPDATES, ACKS, since=0),))], controller)
    assert stage.heard == [0, UPDATE, ACK]
    assert stage.delivered_s[stage.sent_at(ACK)] > stage.delivered_s[stage.sent_at(UPDATE)]


def test_nth_counts_a_wave_once() -> None:
    sends = [Send(at_s, MASTER, BACKUP, UPDATE) for at_s in (0.002, 0.0025, 0.009)]
    second = link_down(2, orderings=(Ordering(then=replace(UPDATES, nth=2)),), wait_s=0.02)
    assert played([link_down(1), second], answers(*sends)).heard == [0, UPDATE, UPDATE, 1, UPDATE]


def test_a_message_that_was_held_across_a_line_counts_as_coming_after_it() -> None:
    lines = [
        link_down(1),
        link_down(2, wait_s=0.01, orderings=(Ordering(then=UPDATES),)),
        link_down(3, orderings=(Ordering(first=UPDATES),)),
    ]
    stage = played(lines, answers(Send(0.002, MASTER, BACKUP, UPDATE)))
    assert stage.heard == [0, 1, UPDATE, 2]
    assert not stage.gate.lapsed


def test_an_ordering_that_cannot_be_kept_is_given_up() -> None:
    orderings = (Ordering(UPDATES, ACKS, since=0, within_s=0.02),)
    lines = [link_down(1, orderings=orderings), link_down(2, after=UPDATES, within_s=0.05)]
    stage = played(lines, answers(Send(0.002, BACKUP, MASTER, ACK)))
    assert stage.heard == [0, ACK, 1]
    assert stage.input_s(1) == pytest.approx(0.05, abs=0.003)


def test_nothing_is_delivered_while_the_controller_reads_what_came_before_a_line() -> None:
    """The ack is due just while the gate waits for the controller to be idle."""
    update = Send(0.002, MASTER, BACKUP, UPDATE, answers=(Send(TICK_S / 2, BACKUP, MASTER, ACK),))
    stage = played([link_down(1), link_down(2, after=UPDATES)], answers(update))
    assert stage.sent_at(ACK) < stage.input_at(1)
    assert stage.heard == [0, UPDATE, 1, ACK]


@pytest.mark.parametrize("action", ["drop", "hold"])
def test_a_trap_still_catches_what_was_sent_while_the_lines_before_it_went_in(action: str) -> None:
    trap = replace(Line("drop", selector=UPDATES), do=action)
    lines = [link_down(1), link_down(2, after=ACKS), trap, link_down(3, wait_s=0.01)]
    update = Send(TICK_S / 2, MASTER, BACKUP, UPDATE)
    heard = played(lines, answers(Send(0.002, OTHER, MASTER, ACK, (update,)))).heard
    assert heard == [0, ACK, 1, 2, 3] + [UPDATE] * (action == "hold")


def test_lines_that_wait_for_nothing_go_in_at_one_instant() -> None:
    stage = played([link_down(1), link_down(2), link_down(3)], answers())
    assert stage.input_s(0) == stage.input_s(2)


def test_time_is_counted_from_a_line_of_an_earlier_burst() -> None:
    late = link_down(3, orderings=(Ordering(wait_s=0.5, since=4),))
    stage = played([link_down(1), SETTLE, link_down(2), SETTLE, late], answers())
    assert stage.input_s(2) - stage.input_s(0) == pytest.approx(0.5, abs=0.002)


@pytest.mark.parametrize(
    ("order", "complaint"),
    [
        ('{"then": {"contains": "ack"}, "since": 2}', "give 1 to 1"),
        ('{"then": {"state": "leader"}}', "cannot be held"),
        ('{"first": {"type": "FLOW_MOD", "subtype": "ad"}}', "add"),
        ('{"first": {"contains": "a"}, "wait": 1}', "not both"),
    ],
)
def test_an_ordering_that_means_nothing_is_refused(
    order: str, complaint: str, tmp_path: Path
) -> None:
    path = tmp_path / "scenario.jsonl"
    path.write_text(f'{format_line(link_down(1))}\n{{"do": "settle", "order": [{order}]}}\n')
    with pytest.raises(BadInputError, match=f":2: .*{complaint}"):
        load_scenario(path, TOPOLOGY, 3)


def jittery(line: Line, rng: random.Random) -> list[Send]:
    """Replicates and reroutes on separate timers, over a path of its own choosing."""
    if line.a is None:
        return []
    update_s, reroute_s = rng.uniform(0.002, 0.012), rng.uniform(0.002, 0.012)
    update = b"update link=%d term=%d\n" % (line.a, rng.randrange(10**6))
    sends = [
        Send(update_s, MASTER, peer, update, (Send(rng.uniform(0.001, 0.005), peer, MASTER, ACK),))
        for peer in (BACKUP, OTHER)
    ]
    for switch in rng.sample(range(1, 7), rng.randint(0, 4)):
        sends.append(Send(reroute_s, MASTER, switch, flow_mod(line.a, rng.getrandbits(64))))
    return sends


selectors = st.sampled_from(
    [TO_SWITCH, Selector(switch=2), UPDATES, Selector(sender=1), Selector()]
)
lines = st.builds(
    replace,
    st.one_of(
        st.builds(link_down, st.integers(1, 5)),
        st.builds(link_down, st.integers(1, 5)),
        st.builds(Line, st.sampled_from(["hold", "drop", "release"]), selector=selectors),
        st.just(SETTLE),
    ),
    wait_s=st.sampled_from([0.0, 0.0, 0.0, 0.004, 0.15]),
    after=st.none() | selectors,
    within_s=st.just(0.1),
)
scenarios = st.lists(lines, min_size=1, max_size=14)
seeds = st.integers(0, 10**6)
property_test = settings(max_examples=100, deadline=None)


def _some(count: int, rng: random.Random) -> list[int]:
    return [number for number in range(count) if rng.random() < 0.6]


@property_test
@given(scenarios, seeds)
def test_whatever_is_pruned_every_kept_input_goes_in_and_no_channel_is_reordered(
    scenario: list[Line], seed: int
) -> None:
    trace = recording(scenario, jittery, seed)
    kept = _some(trace.summary.inputs, random.Random(seed))
    stage = replayed(plan_of(trace, kept), jittery, seed + 1)
    assert [each.number for each in stage.records if isinstance(each, Input)] == kept
    assert not stage.held
    by_channel = defaultdict(list)
    for position in stage.delivered:
        by_channel[stage.message(position).source, stage.message(position).dest].append(position)
    assert all(positions == sorted(positions) for positions in by_channel.values())


@property_test
@given(scenarios, seeds)
def test_a_controller_that_says_nothing_cannot_deadlock_the_gate(
    scenario: list[Line], seed: int
) -> None:
    trace = recording(scenario, jittery, seed)
    assert replayed(plan_of(trace), answers()).now_s < GRACE_S * (len(scenario) + 1)


def test_two_orderings_that_hold_one_message_in_turn_do_not_add_up_their_limits() -> None:
    hold = Ordering(then=Selector(contains="update"), within_s=0.15)
    lines = [link_down(1), *(link_down(each, wait_s=0.14, orderings=(hold,)) for each in (2, 3))]
    stage = played(lines, answers(Send(0.001, MASTER, BACKUP, UPDATE)))
    assert max(stage.delivered_s.values()) < 0.16


@property_test
@given(scenarios, seeds)
def test_only_a_hold_keeps_a_message_back_long_enough_for_an_election(
    scenario: list[Line], seed: int
) -> None:
    trace = recording([each for each in scenario if each.do != "hold"], jittery, seed)
    stage = replayed(plan_of(trace), jittery, seed + 1)
    for position, time_s in stage.delivered_s.items():
        assert time_s - stage.message(position).time_us / 1e6 < GRACE_S / 8


@property_test
@given(scenarios, seeds)
def test_every_plan_can_be_written_as_a_scenario_whatever_is_cut_from_under_its_edges(
    tmp_path_factory: pytest.TempPathFactory, scenario: list[Line], seed: int
) -> None:
    trace, rng = recording(scenario, jittery, seed), random.Random(seed)
    whole = plan_of(trace)
    edges = sorted_edges(each.edge for each in whole.edges)
    assert {each.edge for each in plan_of(trace, orderings=edges).edges} == set(edges)
    path = tmp_path_factory.getbasetemp() / "plan.jsonl"
    for plan in (whole, plan_of(trace, _some(trace.summary.inputs, rng), orderings=edges)):
        written = [cue.line for cue in plan.cues]
        path.write_text("\n".join(map(format_line, written)))
        assert load_scenario(path, TOPOLOGY, 3) == written
        enforced = sum(
            len(each.orderings) + bool(each.wait_s) + bool(each.after) for each in written
        )
        assert enforced == len(plan.edges)


@property_test
@given(scenarios, seeds)
def test_with_no_orderings_nothing_waits(scenario: list[Line], seed: int) -> None:
    plan = plan_of(recording(scenario, jittery, seed), orderings=())
    assert not plan.edges
    assert not replayed(plan, jittery, seed + 1).gate.binding


@property_test
@given(st.lists(st.floats(0.001, QUIET_S - 0.002), min_size=6, max_size=6), st.floats(0, 0.04))
def test_an_input_never_goes_before_a_predecessor_that_can_still_appear(
    delays_s: list[float], wait_s: float
) -> None:
    """The controller's timers differ between the runs, by anything up to its batching delay."""
    news = [(MASTER, BACKUP, UPDATE), (BACKUP, OTHER, b"gossip\n"), (MASTER, 1, flow_mod(1))]
    recorded, live = (
        answers(*(Send(at, *each) for at, each in zip(some, news, strict=True)))
        for some in (delays_s[:3], delays_s[3:])
    )
    scenario = [link_down(1), link_down(2, wait_s=wait_s)]
    heard = played(scenario, recorded).heard
    again = replayed(plan_of(recording(scenario, recorded)), live).heard
    assert set(again[: again.index(1)]) >= set(heard[: heard.index(1)])

import random
import struct
from collections import defaultdict
from itertools import pairwise

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from tests.replay.stage import QUIET_S, TICK_S, Controller, Send, plan_of, recording, replayed
from winnow.trace.events import Fate, Input, Message, Settle
from winnow.trace.lines import SETTLE, Line, Selector

MASTER, BACKUP, OTHER = ~0, ~1, ~2
TO_SWITCH = Selector(direction="to-switch", type="FLOW_MOD")


def flow_mod(match: int, cookie: int = 0) -> bytes:
    return struct.pack("!BBHIQ32xQ", 4, 14, 56, 0, cookie, match)


def link_down(switch: int, **fields: object) -> Line:
    return replace(Line("link-down", a=switch, b=6), **fields)


def answers(*sends: Send, to: int = 1) -> Controller:
    """A controller that answers only the failure of one link."""
    return lambda line, rng: list(sends) if line.a == to else []


def jittery(line: Line, rng: random.Random) -> list[Send]:
    """Replicates and reroutes on separate timers, over a path of its own choosing."""
    if line.a is None:
        return []
    update_s, reroute_s = rng.uniform(0.002, 0.012), rng.uniform(0.002, 0.012)
    update = b"update link=%d term=%d\n" % (line.a, rng.randrange(10**6))
    sends = [Send(update_s, MASTER, peer, update) for peer in (BACKUP, OTHER)]
    sends += [
        Send(update_s + rng.uniform(0.001, 0.005), peer, MASTER, b"ack\n") for peer in (~1, ~2)
    ]
    for switch in rng.sample(range(1, 7), rng.randint(0, 4)):
        sends.append(Send(reroute_s, MASTER, switch, flow_mod(line.a, rng.getrandbits(64))))
    return sends


selectors = st.sampled_from(
    [TO_SWITCH, Selector(switch=2), Selector(contains="update"), Selector(sender=1), Selector()]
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
)
scenarios = st.lists(lines, min_size=1, max_size=14)
seeds = st.integers(0, 10**6)
property_test = settings(max_examples=150, deadline=None)


def _some(count: int, rng: random.Random) -> list[int]:
    return [number for number in range(count) if rng.random() < 0.6]


@property_test
@given(scenarios, seeds)
def test_whatever_is_pruned_every_kept_input_goes_in_and_no_channel_is_reordered(
    scenario: list[Line], seed: int
) -> None:
    trace = recording(scenario, jittery, seed)
    kept = _some(trace.summary.inputs, random.Random(seed))
    stage, _ = replayed(plan_of(trace, kept), jittery, seed + 1)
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
    _, gate = replayed(plan_of(trace), lambda line, rng: [])
    assert gate.is_finished


@property_test
@given(scenarios, seeds)
def test_pruning_never_adds_an_ordering(scenario: list[Line], seed: int) -> None:
    trace, rng = recording(scenario, jittery, seed), random.Random(seed)
    kept = list(range(trace.summary.inputs))
    before = set(plan_of(trace, kept).ordering_ids)
    while kept:
        kept.remove(rng.choice(kept))
        after = set(plan_of(trace, kept).ordering_ids)
        assert after <= before
        before = after


@property_test
@given(st.lists(st.floats(0.001, QUIET_S - 0.002), min_size=6, max_size=6), st.floats(0, 0.04))
def test_an_input_never_goes_before_a_predecessor_that_can_still_appear(
    delays_s: list[float], wait_s: float
) -> None:
    """The controller's timers differ between the runs, by anything up to its batching delay."""
    news = [(MASTER, BACKUP, b"update\n"), (BACKUP, OTHER, b"gossip\n"), (MASTER, 1, flow_mod(1))]

    def controller(delays_s: list[float]) -> Controller:
        return answers(*(Send(at, *each) for at, each in zip(delays_s, news, strict=True)))

    trace = recording([link_down(1), link_down(2, wait_s=wait_s)], controller(delays_s[:3]))
    second = [at for at, each in enumerate(trace.records) if isinstance(each, Input)][1]
    predecessors = [each.data for each in trace.records[:second] if isinstance(each, Message)]
    stage, _ = replayed(plan_of(trace), controller(delays_s[3:]))
    assert all(stage.sent_at(data) < stage.input_at(1) for data in predecessors)


@property_test
@given(scenarios, seeds)
def test_only_a_hold_keeps_a_message_back_for_long(scenario: list[Line], seed: int) -> None:
    trace = recording([each for each in scenario if each.do != "hold"], jittery, seed)
    stage, _ = replayed(plan_of(trace), jittery, seed + 1)
    for position, time_s in stage.delivered_s.items():
        assert time_s - stage.message(position).time_us / 1e6 < 2.5 * QUIET_S


def test_a_pruned_link_failure_costs_no_timeout() -> None:
    trace = recording([link_down(1), link_down(2, after=Selector(contains="update"))], jittery)
    stage, gate = replayed(plan_of(trace, [1]), jittery)
    assert stage.records[stage.input_at(1)].time_us == 0
    assert gate.tally.timed_out == gate.tally.skipped == 0


def test_what_had_not_happened_yet_is_held_until_the_input_is_in() -> None:
    def controller(reroute_s: float, update_s: float) -> Controller:
        return answers(
            Send(reroute_s, MASTER, 1, flow_mod(1)), Send(update_s, MASTER, BACKUP, b"update\n")
        )

    trace = recording([link_down(1), link_down(2, after=TO_SWITCH)], controller(0.005, 0.015))
    stage, _ = replayed(plan_of(trace), controller(0.015, 0.005))
    input_s = stage.records[stage.input_at(1)].time_us / 1e6
    assert stage.sent_at(b"update\n") < stage.sent_at(flow_mod(1)) < stage.input_at(1)
    assert stage.delivered_s[stage.sent_at(b"update\n")] >= input_s - 1e-6


def test_an_input_stays_right_behind_its_mark_though_it_must_wait_for_something_else() -> None:
    def controller(reroute_s: float, update_s: float) -> Controller:
        return answers(
            Send(reroute_s, MASTER, 1, flow_mod(1)), Send(update_s, MASTER, BACKUP, b"update\n")
        )

    trace = recording([link_down(1), link_down(2, after=TO_SWITCH)], controller(0.015, 0.005))
    stage, _ = replayed(plan_of(trace), controller(0.005, 0.015))
    input_s = stage.records[stage.input_at(1)].time_us / 1e6
    assert stage.sent_at(b"update\n") < stage.input_at(1)
    assert stage.delivered_s[stage.sent_at(flow_mod(1))] == pytest.approx(input_s)


def test_raced_messages_reach_their_receiver_in_the_recorded_order() -> None:
    def controller(backup_s: float, other_s: float) -> Controller:
        return answers(
            Send(backup_s, BACKUP, MASTER, b"yes\n"), Send(other_s, OTHER, MASTER, b"no\n")
        )

    stage, _ = replayed(
        plan_of(recording([link_down(1)], controller(0.004, 0.012))), controller(0.012, 0.004)
    )
    assert [stage.message(position).data for position in stage.delivered] == [b"yes\n", b"no\n"]


def test_a_drop_finds_its_message_in_a_shuffled_batch_with_other_cookies() -> None:
    def shuffling(line: Line, rng: random.Random) -> list[Send]:
        matches = rng.sample(range(8), 8) if line.a else []
        return [Send(0.005, MASTER, 1, flow_mod(each, rng.getrandbits(64))) for each in matches]

    trace = recording([Line("drop", selector=TO_SWITCH), link_down(1)], shuffling)
    (lost,) = [
        each for each in trace.records if isinstance(each, Message) and each.fate is Fate.LOST
    ]
    for seed in range(1, 10):
        stage, gate = replayed(plan_of(trace), shuffling, seed)
        matches = {stage.message(position).data[-1] for position in stage.delivered}
        assert set(range(8)) - matches == {lost.data[-1]}
        assert gate.tally.masked == 1


def test_the_order_that_a_pruned_hold_made_is_pruned_with_it() -> None:
    controller = answers(Send(0.004, BACKUP, MASTER, b"yes\n"), Send(0.012, OTHER, MASTER, b"no\n"))
    hold = Line("hold", selector=Selector(sender=1))
    trace = recording([hold, link_down(1), replace(SETTLE, wait_s=0.02)], controller)
    for kept, first in (([0, 1], b"no\n"), ([1], b"yes\n")):
        stage, _ = replayed(plan_of(trace, kept), controller)
        assert stage.message(stage.delivered[0]).data == first


def test_an_aimed_input_follows_the_controller_onto_another_path() -> None:
    aimed = link_down(2, after=replace(TO_SWITCH, switch=3))
    trace = recording([link_down(1), aimed], answers(Send(0.005, MASTER, 3, flow_mod(1))))
    stage, gate = replayed(plan_of(trace), answers(Send(0.005, MASTER, 4, flow_mod(1))))
    assert stage.sent_at(flow_mod(1)) < stage.input_at(1)
    assert (gate.tally.by_type, gate.tally.timed_out) == (1, 0)


def test_the_log_shows_a_wait_that_ended_without_its_event_as_time() -> None:
    scenario = [link_down(1), link_down(2, after=TO_SWITCH)]
    trace = recording(scenario, answers(Send(0.005, MASTER, 1, flow_mod(1))))
    stage, _ = replayed(plan_of(trace), answers())
    logged = stage.records[stage.input_at(1)]
    assert isinstance(logged, Input)
    assert logged.line.after is None
    assert logged.line.wait_s == pytest.approx(logged.time_us / 1e6)
    assert logged.line.wait_s > 0


def test_inputs_that_were_far_apart_stay_so_when_the_noise_between_them_goes() -> None:
    scenario = [link_down(1), SETTLE, link_down(2), replace(SETTLE, wait_s=1.0), link_down(3)]
    stage, _ = replayed(plan_of(recording(scenario, jittery), [0, 2]), jittery)
    first, second = (each.time_us for each in stage.records if isinstance(each, Input))
    assert second - first >= 1e6


def test_a_settle_stays_between_two_kept_inputs_and_no_more_than_one() -> None:
    scenario = [each for switch in range(1, 6) for each in (link_down(switch), SETTLE)]
    stage, _ = replayed(plan_of(recording(scenario, jittery), [0, 4]), jittery)
    steps = [type(each) for each in stage.records if isinstance(each, Input | Settle)]
    assert all(one is not other for one, other in pairwise(steps))


def test_an_input_waits_for_a_frame_that_the_controller_passes_on_hop_by_hop() -> None:
    def passing_on(hops: int) -> Controller:
        packet_in, packet_out = (struct.pack("!BBHI16x", 4, kind, 24, 0) for kind in (10, 13))
        sends = []
        for hop in range(1, hops + 1):
            sends += [Send(hop * TICK_S / 2, hop % 6 + 1, MASTER, packet_in)]
            sends += [Send(hop * TICK_S / 2, MASTER, hop % 6 + 1, packet_out)]
        return answers(*sends)

    trace = recording([link_down(1), link_down(2, wait_s=0.005)], passing_on(4))
    stage, _ = replayed(plan_of(trace), passing_on(80))
    assert all(position < stage.input_at(1) for position in stage.delivered)
    assert len(stage.delivered) == 160


def test_a_fence_is_never_named_by_a_hold_that_would_catch_what_the_input_follows() -> None:
    greeting, question = (struct.pack("!BBHI", 4, kind, 8, 0) for kind in (5, 7))
    controller = answers(
        Send(0.002, MASTER, 1, greeting),
        Send(0.006, BACKUP, 1, greeting),
        Send(0.007, MASTER, 1, question),
    )
    greeted = Selector(type="FEATURES_REQUEST", direction="to-switch", replica=0)
    trace = recording([link_down(1), link_down(2, after=greeted)], controller)
    fence = plan_of(trace).stages[1].fence
    assert fence is not None
    assert fence.next_up == Selector(
        direction="to-switch", type="GET_CONFIG_REQUEST", replica="master"
    )

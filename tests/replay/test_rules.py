"""One claim for each rule that makes edges. Each fails if its rule is taken out."""

import random
import struct
from itertools import pairwise

import pytest
from msgspec.structs import replace

from tests.replay.stage import (
    ACK,
    BACKUP,
    MASTER,
    TICK_S,
    TO_SWITCH,
    TOPOLOGY,
    UPDATE,
    Controller,
    Send,
    answers,
    flow_mod,
    link_down,
    openflow,
    plan_of,
    planner_of,
    played,
    recording,
    replayed,
    trace_of,
)
from winnow.replay.attempt import Extra, Subsequence
from winnow.trace.events import Fate, Input, Message, Settle
from winnow.trace.scenarios.lines import SETTLE, Line, Ordering, Selector
from winnow.trace.topologies.topology import Host, HostStart

UPDATES = Selector(contains="update")


def two_timers(reroute_s: float, update_s: float) -> Controller:
    return answers(Send(reroute_s, MASTER, 1, flow_mod(1)), Send(update_s, MASTER, BACKUP, UPDATE))


def test_aim_puts_an_input_in_on_the_very_event_that_it_was_aimed_at() -> None:
    """It is aimed at a poll, which no other rule would wait for."""
    poll = openflow("MULTIPART_REQUEST")
    scenario = [link_down(1), link_down(2, after=Selector(type="MULTIPART_REQUEST"))]
    trace = recording(scenario, answers(Send(0.005, MASTER, 3, poll)))
    assert replayed(plan_of(trace), answers(Send(0.3, MASTER, 4, poll))).heard == [0, poll, 1]


def test_after_makes_an_input_wait_for_what_had_happened() -> None:
    trace = recording([link_down(1), link_down(2, wait_s=0.008)], two_timers(0.05, 0.005))
    assert replayed(plan_of(trace), two_timers(0.05, 0.02)).heard == [0, UPDATE, 1, flow_mod(1)]


def test_before_holds_what_had_not_happened_yet() -> None:
    trace = recording([link_down(1), link_down(2, after=TO_SWITCH)], two_timers(0.005, 0.015))
    assert replayed(plan_of(trace), two_timers(0.015, 0.005)).heard == [0, flow_mod(1), 1, UPDATE]


def test_before_holds_the_second_wave_and_lets_the_first_through() -> None:
    def controller(second_s: float) -> Controller:
        updates = [Send(at_s, MASTER, BACKUP, UPDATE) for at_s in (0.002, second_s)]
        return answers(*updates, Send(0.01, MASTER, 1, flow_mod(1)))

    trace = recording([link_down(1), link_down(2, after=TO_SWITCH)], controller(0.02))
    heard = replayed(plan_of(trace), controller(0.006)).heard
    assert heard == [0, UPDATE, flow_mod(1), 1, UPDATE]


def test_an_aimed_input_is_not_made_late_by_a_message_that_does_not_come_again() -> None:
    trace = recording([link_down(1), link_down(2, after=TO_SWITCH)], two_timers(0.015, 0.005))
    stage = replayed(plan_of(trace), answers(Send(0.005, MASTER, 1, flow_mod(1))))
    assert stage.input_s(1) < 0.005 + 4 * TICK_S


def test_an_aimed_input_is_not_made_late_by_a_write_that_depends_on_the_path() -> None:
    trace = recording([link_down(1), link_down(2, after=UPDATES)], two_timers(0.002, 0.005))
    stage = replayed(plan_of(trace), answers(Send(0.005, MASTER, BACKUP, UPDATE)))
    assert stage.input_s(1) < 0.005 + 4 * TICK_S


def test_the_order_of_deliveries_to_a_replica_is_not_enforced() -> None:
    """It may have read them the other way round, and then that order is the one that is sound."""
    request = Send(0.004, MASTER, 1, openflow("BARRIER_REQUEST"))
    trace = recording([link_down(1)], answers(request, Send(0.005, BACKUP, MASTER, UPDATE)))
    assert not plan_of(trace).edges


def test_a_race_that_a_line_decided_itself_is_decided_so_again() -> None:
    """It holds a switch's report, of which no other rule knows."""
    report = openflow("PORT_STATUS")
    controller = answers(Send(0, 1, MASTER, report), Send(0.01, BACKUP, MASTER, UPDATE))
    race = Ordering(UPDATES, Selector(type="PORT_STATUS"), since=0, within_s=0.05)
    plan = plan_of(recording([link_down(1, orderings=(race,))], controller))
    assert replayed(plan, controller).heard == [0, UPDATE, report]


def test_the_reports_of_one_frame_are_read_as_they_were_answered() -> None:
    def controller(line: Line, rng: random.Random) -> list[Send]:
        reports = [Send(0, switch, MASTER, openflow("PACKET_IN")) for switch in (1, 2, 3)]
        return reports + [Send(0.002, MASTER, switch, flow_mod(1)) for switch in (3, 1, 2)]

    trace = recording([Line("host-send", host="h1", to="h2")], controller)
    stage = replayed(plan_of(trace), controller)
    assert [node for at in stage.delivered if (node := stage.message(at).source) >= 0] == [3, 1, 2]


def test_wait_keeps_a_silence() -> None:
    trace = recording([link_down(1), link_down(2, wait_s=0.07)], answers())
    assert replayed(plan_of(trace), answers()).input_s(1) >= 0.07


def test_wait_cuts_a_short_wait_down_to_the_time_that_the_controller_takes_to_read() -> None:
    trace = recording([link_down(1), link_down(2, wait_s=0.009)], two_timers(0.05, 0.012))
    stage = replayed(plan_of(trace), two_timers(0.05, 0.004))
    assert stage.input_s(1) > 0
    assert stage.input_at(1) < stage.sent_at(UPDATE)


def test_a_whole_replay_keeps_even_the_fuzzers_shortest_waits() -> None:
    trace = recording([link_down(1), link_down(2, wait_s=0.009)], answers())
    assert replayed(planner_of(trace).whole_plan(), answers()).input_s(1) >= 0.009


def test_wait_keeps_a_short_wait_that_a_person_wrote() -> None:
    trace = trace_of(played([link_down(1), link_down(2, wait_s=0.007)], answers()), "record")
    assert replayed(plan_of(trace), answers()).input_s(1) >= 0.007


def test_a_long_wait_outlives_the_inputs_beside_it() -> None:
    scenario = [link_down(1), SETTLE, link_down(2), replace(SETTLE, wait_s=1.0), link_down(3)]
    stage = replayed(plan_of(recording(scenario, answers()), [0, 2]), answers())
    assert stage.input_s(2) - stage.input_s(0) >= 1


def test_pace_keeps_bursts_as_far_apart_as_they_were_unless_something_between_is_pruned() -> None:
    scenario = [link_down(1), SETTLE, link_down(2), SETTLE, link_down(3)]
    trace = recording(scenario, answers(Send(0.2, MASTER, BACKUP, UPDATE)))
    assert replayed(plan_of(trace), answers()).input_s(1) > 0.2
    assert replayed(plan_of(trace, [0, 2]), answers()).input_s(2) < 0.05


def test_a_pruned_link_failure_costs_no_timeout() -> None:
    trace = recording([link_down(1), link_down(2, after=UPDATES)], two_timers(0.002, 0.005))
    assert not plan_of(trace, [1]).edges


def test_a_settle_stays_between_two_kept_inputs_and_no_more_than_one() -> None:
    scenario = [each for switch in range(1, 6) for each in (link_down(switch), SETTLE)]
    stage = replayed(plan_of(recording(scenario, answers()), [0, 4]), answers())
    steps = [type(each) for each in stage.records[:-1] if isinstance(each, Input | Settle)]
    assert all(one is not other for one, other in pairwise(steps))


def test_a_drop_finds_its_message_in_a_shuffled_batch_with_other_cookies() -> None:
    def shuffling(line: Line, rng: random.Random) -> list[Send]:
        matches = rng.sample(range(8), 8) if line.a else []
        return [Send(0.005, MASTER, 1, flow_mod(each, rng.getrandbits(64))) for each in matches]

    trace = recording([Line("drop", selector=TO_SWITCH), link_down(1)], shuffling)
    (lost,) = [
        each for each in trace.records if isinstance(each, Message) and each.fate is Fate.LOST
    ]
    for seed in range(1, 10):
        stage = replayed(plan_of(trace), shuffling, seed)
        matches = {stage.message(position).data[-1] for position in stage.delivered}
        assert set(range(8)) - matches == {lost.data[-1]}


@pytest.mark.parametrize("gone", ["sender", "addressee", "link"])
def test_a_drop_still_catches_a_flow_mod_once_what_its_victim_named_is_gone(gone: str) -> None:
    far, *near = sorted(TOPOLOGY.hosts, key=lambda host: host.switch in (1, 6))
    first, second, *_ = (host for host in near if host.switch != far.switch)
    (port,) = (link.a_port for link in TOPOLOGY.links if (link.a, link.b) == (1, far.switch))

    def entry(*hosts: Host, in_port: int = 99) -> bytes:
        fields = f"80000004{in_port:08x}" + "".join(f"80000606{host.mac}" for host in hosts)
        match = bytes.fromhex(fields.replace(":", ""))
        return flow_mod(0)[:48] + struct.pack("!HH", 1, 4 + len(match)) + match

    def writing(*entries: bytes) -> Controller:
        return answers(*(Send(0.005, MASTER, 1, each) for each in entries))

    victims = {"sender": entry(far, second), "addressee": entry(far)}
    victim = victims.get(gone) or entry(second, in_port=port)
    trace = recording([Line("drop", selector=TO_SWITCH), link_down(1)], writing(victim))
    plan = plan_of(trace, switches=tuple(it for it in TOPOLOGY.switches if it != far.switch))
    heard = replayed(plan, writing(entry(first), entry(second))).heard
    assert heard == [0, 1, entry(second if gone == "addressee" else first)]


def test_a_hold_lasts_until_the_crash_that_ended_the_recording() -> None:
    """The crash came during the settle's wait, so that line is not in the trace."""
    scenario = [Line("hold", selector=UPDATES), link_down(1), replace(SETTLE, wait_s=0.2)]
    trace = recording(scenario, two_timers(0.04, 0.005))
    crashed = replace(trace, records=[each for each in trace.records if each.time_us < 100_000])
    heard = replayed(plan_of(crashed), two_timers(0.06, 0.005)).heard
    assert heard == [0, 1, flow_mod(1), UPDATE]


def test_a_drop_that_caught_nothing_catches_nothing() -> None:
    trace = recording([Line("drop", selector=TO_SWITCH), link_down(1)], answers())
    assert flow_mod(1) in replayed(plan_of(trace), two_timers(0.002, 0.005)).heard


def test_the_order_that_a_pruned_hold_made_is_pruned_with_it() -> None:
    sends = [Send(at_s, MASTER, BACKUP, data) for at_s, data in ((0.002, ACK), (0.004, UPDATE))]
    hold = Line("hold", selector=Selector(sender=0))
    trace = recording([hold, link_down(1), link_down(2, wait_s=0.05)], answers(*sends))
    assert replayed(plan_of(trace), answers(*sends)).heard == [0, 1, 2, ACK, UPDATE]
    assert replayed(plan_of(trace, [1, 2]), answers(*sends)).heard == [1, ACK, UPDATE, 2]


def test_an_input_waits_for_a_frame_that_the_controller_passes_on_hop_by_hop() -> None:
    def passing_on(hops: int) -> Controller:
        sends = [Send(hop * TICK_S, MASTER, hop % 4 + 2, flow_mod(1)) for hop in range(1, hops + 1)]
        return answers(*sends)

    trace = recording([link_down(1), link_down(2, wait_s=0.005)], passing_on(4))
    stage = replayed(plan_of(trace), passing_on(8))
    assert all(position < stage.input_at(1) for position in range(2, 10))


def test_a_rewritten_input_keeps_its_number_and_its_edges() -> None:
    trace = recording([link_down(1), link_down(2, after=UPDATES)], two_timers(0.015, 0.005))
    reboot = Line("switch-down", switch=2)
    stage = replayed(plan_of(trace, rewrites=((1, reboot),)), two_timers(0.002, 0.009))
    assert stage.heard == [0, UPDATE, 1, flow_mod(1)]
    assert [each.line.do for each in stage.records if isinstance(each, Input)][-1] == "switch-down"


def test_all_that_changes_a_replay_is_in_its_identity() -> None:
    edge = plan_of(recording([link_down(1), link_down(2, wait_s=0.07)], answers())).edges[0].edge
    changes: dict[str, object] = {
        "inputs": (0,),
        "orderings": (),
        "switches": (1, 2),
        "added": (edge,),
        "starts": (HostStart("h1", 2, 9),),
        "seeds": (),
        "style": "written",
        "extras": (Extra(0, link_down(3)),),
        "variant": 1,
        "repeat": 2,
    }
    changes |= {"gaps": ((1, 1.0),), "rewrites": ((1, link_down(3)),), "overlaps": True}
    assert set(changes) == set(Subsequence.__struct_fields__)
    plain = Subsequence((0, 1))
    others = {replace(plain, **{name: value}).identity() for name, value in changes.items()}
    assert len(others - {plain.identity()}) == len(changes)

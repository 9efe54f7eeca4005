"""Orderings beside a store, whose leader is chance, and whose clients call any member."""

import random
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.replay.stage import (
    TOPOLOGY,
    Controller,
    Send,
    answers,
    link_down,
    plan_of,
    played,
    recording,
    replayed,
)
from winnow.replay.plan import ReplayPlan
from winnow.replay.words import describe_edge
from winnow.trace.errors import BadInputError
from winnow.trace.events import MessageRoute, Settle, StateChange, Trace
from winnow.trace.scenarios.lines import Line, Ordering, Selector
from winnow.trace.scenarios.scenario import format_line, load_scenario
from winnow.trace.targets.processes import ChannelSpec, ProcessSpec
from winnow.trace.targets.target import Target
from winnow.trace.words import describe_selector

LINES = ChannelSpec("lines")
STORE = ProcessSpec("store", ("true",), ports={"client": LINES, "raft": LINES})
TARGET = Target("made-up", ("true",), replicas=3, processes=(STORE,))
PUT, DONE, EVENT, VOTE = b"put\n", b"done\n", b"event\n", b"vote\n"


def call(at_s: float, data: bytes, server: int, *sequels: Send) -> Send:
    """From replica 0's controller."""
    route = MessageRoute("client", "controller", "store", server, is_reply=False)
    return Send(at_s, ~0, ~server, data, sequels, route)


def answer(at_s: float, data: bytes, server: int) -> Send:
    route = MessageRoute("client", "store", "controller", server, is_reply=True)
    return Send(at_s, ~server, ~0, data, route=route)


def among_members(at_s: float, data: bytes, sender: int, receiver: int) -> Send:
    route = MessageRoute("raft", "store", "store", 10 + sender, is_reply=False)
    return Send(at_s, ~sender, ~receiver, data, route=route)


def beside_a_store(trace: Trace) -> Trace:
    """Its controllers have no leader, so each stands for itself."""
    records = [
        replace(each, master=None) if hasattr(each, "master") else each for each in trace.records
    ]
    return replace(trace, header=replace(trace.header, target=TARGET), records=records)


def plan_for(lines: list[Line], controller: Controller) -> ReplayPlan:
    return plan_of(beside_a_store(recording(lines, controller)))


def test_an_input_falls_between_a_call_and_its_answer_whichever_server_is_called() -> None:
    def controller(server: int, call_s: float, answer_s: float) -> Controller:
        return answers(call(call_s, PUT, server, answer(answer_s, DONE, server)))

    plan = plan_for([link_down(1), link_down(2, wait_s=0.008)], controller(1, 0.005, 0.01))
    for server in range(3):
        stage = replayed(plan, controller(server, 0.02, 0.0001))
        assert stage.heard == [0, PUT, 1, DONE]
        assert not stage.gate.lapsed


def test_a_clients_calls_are_counted_together_though_it_moves_to_another_server() -> None:
    def controller(second_s: float) -> Controller:
        return answers(call(0.002, PUT, 1), call(second_s, PUT, 2))

    plan = plan_for([link_down(1), link_down(2, wait_s=0.012)], controller(0.008))
    stage = replayed(plan, controller(0.02))
    assert stage.heard == [0, PUT, PUT, 1]
    assert not stage.gate.lapsed


def test_an_answer_is_not_taken_for_its_call_within_one_replica() -> None:
    """The two have the same words, the same port and the same replica at both ends."""

    def controller(answer_s: float) -> Controller:
        return answers(call(0.002, PUT, 0, answer(answer_s, PUT, 0)))

    plan = plan_for([link_down(1), link_down(2, wait_s=0.008)], controller(0.01))
    assert replayed(plan, controller(0.0001)).heard == [0, PUT, 1, PUT]


def test_an_input_follows_a_vote_whoever_asks_for_it() -> None:
    def controller(at_s: float, candidate: int) -> Controller:
        noise = among_members(0.001, b"ping\n", candidate, 0)
        return answers(noise, among_members(at_s, VOTE, candidate, 0))

    plan = plan_for([link_down(1), link_down(2, wait_s=0.008)], controller(0.005, 1))
    stage = replayed(plan, controller(0.02, 2))
    assert stage.heard[-2:] == [VOTE, 1]
    assert not stage.gate.lapsed


def test_an_input_follows_a_change_of_state_at_whichever_member() -> None:
    trace = beside_a_store(recording([link_down(1), link_down(2, wait_s=0.008)], answers()))
    elected = StateChange(5000, 2, "store-leader", (), cause=0, process="store")
    records = sorted([*trace.records, elected], key=lambda each: each.time_us)
    assert isinstance(records[0], Settle)
    awaited = [each.edge.first for each in plan_of(replace(trace, records=records)).edges]
    assert awaited == [Selector(state="store-leader")]


def test_what_the_members_of_a_store_say_to_each_other_is_not_held_on_a_guess() -> None:
    def controller(line: Line, rng: random.Random) -> list[Send]:
        kinds = (VOTE, b"append\n", b"ack\n")
        return [among_members(0.004 * (at + 3), kinds[at], at, (at + 1) % 3) for at in range(3)]

    plan = plan_for([link_down(1), link_down(2, wait_s=0.008)], controller)
    assert not [each for each in plan.edges if each.edge.then]


def test_a_message_between_members_that_the_recording_kept_waiting_is_held_though_early() -> None:
    def controller(vote_s: float) -> Controller:
        return answers(among_members(vote_s, VOTE, 1, 0), among_members(0.04, b"ping\n", 2, 0))

    race = Ordering(Selector(contains="ping"), Selector(contains="vote"), since=0)
    plan = plan_for(
        [link_down(1), link_down(2, wait_s=0.025, orderings=(race,))], controller(0.026)
    )
    heard = replayed(plan, controller(0.001)).heard
    assert heard.index(VOTE) > heard.index(1)


def test_what_waited_behind_a_hold_between_two_members_is_not_held_at_all_members() -> None:
    controller = answers(among_members(0.002, b"ping\n", 1, 0), among_members(0.004, VOTE, 1, 0))
    ping = Selector(contains="ping")
    lines = [Line("hold", selector=ping), link_down(1), Line("release", selector=ping, wait_s=0.02)]
    assert not [each for each in plan_for(lines, controller).edges if each.edge.then]


def test_only_the_first_message_on_a_connection_is_held_since_the_others_wait_behind_it() -> None:
    sends = [answer(0.012, EVENT, 1), call(0.016, PUT, 1), answer(0.02, DONE, 1)]
    plan = plan_for([link_down(1), link_down(2, wait_s=0.008)], answers(*sends))
    (held,) = [each for each in plan.edges if each.edge.rule == "before"]
    assert describe_edge(plan, held) == (
        "link 2-6 goes down while store's \"event\" message to replica 0's controller "
        "is still on its way"
    )


def test_a_scenario_can_hold_an_answer_and_let_its_call_through(tmp_path: Path) -> None:
    path = tmp_path / "scenario.jsonl"
    path.write_text('{"do": "hold", "to": 0, "to_process": "controller"}\n')
    (hold,) = load_scenario(path, TOPOLOGY, 3, target=TARGET)
    assert format_line(hold) == path.read_text().strip()
    assert describe_selector(hold.selector or Selector()) == (
        "peer message to replica 0's controller"
    )
    controller = answers(call(0.002, PUT, 0, answer(0.002, DONE, 0)))
    heard = played([hold, link_down(1), link_down(2, wait_s=0.02)], controller).heard
    assert heard == [0, 1, PUT, 2, DONE]


def test_a_selector_that_names_no_process_of_the_target_is_refused(tmp_path: Path) -> None:
    path = tmp_path / "scenario.jsonl"
    path.write_text('{"do": "drop", "from_process": "stor"}\n')
    with pytest.raises(BadInputError, match=r'no process "stor".*store'):
        load_scenario(path, TOPOLOGY, 3, target=TARGET)

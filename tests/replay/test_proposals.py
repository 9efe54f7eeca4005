from tests.replay.stage import (
    ACK,
    BACKUP,
    MASTER,
    OTHER,
    UPDATE,
    Controller,
    Send,
    answers,
    flow_mod,
    link_down,
    plan_of,
    planner_of,
    played,
    replayed,
    trace_of,
)
from winnow.replay.attempt import Attempt
from winnow.replay.proposals import edges_of_hit, history_of, propose_edges
from winnow.replay.words import describe_edge
from winnow.trace.scenarios.lines import Selector

SCENARIO = [link_down(1), link_down(2, wait_s=0.01)]


def controller(update_s: float, ack_s: float | None, reroute_s: float = 0.03) -> Controller:
    sends = [Send(update_s, MASTER, OTHER, UPDATE), Send(reroute_s, MASTER, 1, flow_mod(1))]
    return answers(*sends, *([Send(ack_s, BACKUP, MASTER, ACK)] if ack_s else []))


ORIGINAL = trace_of(played(SCENARIO, controller(0.02, 0.002)))


def attempt_of(update_s: float, ack_s: float | None, reroute_s: float = 0.03) -> Attempt:
    stage = played(SCENARIO, controller(update_s, ack_s, reroute_s))
    habits, fingerprinter = plan_of(ORIGINAL).habits, planner_of(ORIGINAL).fingerprinter
    return Attempt("missed", "", history=history_of(stage.records, {}, fingerprinter, habits))


def test_a_hit_is_a_reference_for_the_next_replay() -> None:
    plan = plan_of(ORIGINAL, orderings=edges_of_hit(attempt_of(0.003, 0.02)))
    assert replayed(plan, controller(0.02, 0.002)).heard == [0, UPDATE, 1, ACK, flow_mod(1)]


def test_the_order_that_tells_hits_from_misses_is_proposed_first_and_named() -> None:
    hits = [attempt_of(0.003, 0.02), attempt_of(0.015, 0.012), attempt_of(0.003, 0.04, 0.002)]
    misses = [attempt_of(0.003, 0.005), attempt_of(0.015, 0.002), attempt_of(0.003, 0.008, 0.002)]
    best = propose_edges(hits, misses)[0]
    plan = plan_of(trace_of(played(SCENARIO, answers())), orderings=(), added=(best,))
    assert describe_edge(plan, plan.edges[0]) == (
        'link 2-6 goes down while the next "ack" message to the master is still on its way'
    )


def test_what_spoils_a_miss_is_held_though_no_hit_ever_shows_it() -> None:
    best = propose_edges([attempt_of(0.003, None)] * 2, [attempt_of(0.003, 0.005)] * 2)[0]
    assert (best.rule, best.then) == ("before", Selector(receiver=0, contains="ack"))


def test_nothing_is_proposed_if_no_hit_kept_its_history() -> None:
    assert not propose_edges([Attempt("reproduced", "")], [attempt_of(0.003, 0.005)])


def test_nothing_is_proposed_where_hits_and_misses_went_alike() -> None:
    assert not propose_edges([attempt_of(0.003, 0.02)], [attempt_of(0.004, 0.021)])

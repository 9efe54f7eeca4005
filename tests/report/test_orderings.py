"""An ordering of the plan is shown as the run had it, which is not always as it was planned."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from tests.diagnosis import runs
from tests.report.test_why import DOWN, UP, peer, run_of
from winnow.replay.graph import Edge
from winnow.replay.history import Habits
from winnow.replay.plan import PLAN, PlacedEdge, ReplayPlan
from winnow.report.orderings import orderings_in_words
from winnow.report.page.explanation import explain
from winnow.report.page.render import page_of
from winnow.testbed.gate.player import Cue
from winnow.trace.events import Caught, Fate, Outcome, Settle, Trace
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.violation import Witness
from winnow.trace.words import describe_selector

VOTE, ACK = Selector(contains="vote"), Selector(contains="ack")


def planned(run: Trace, edge: Edge) -> Trace:
    cues = (Cue(line=UP, number=0), Cue(line=DOWN, number=1))
    plan = ReplayPlan(cues, (PlacedEdge(edge, 1, "after"),), Habits(0.01, 1.0, True, False), None)
    return replace(run, attachments={**run.attachments, PLAN: msgpack.encode(plan)})


def test_a_message_that_came_after_the_step_is_not_marked_as_its_trigger() -> None:
    edge = Edge("after", 1, first=VOTE)
    runs = run_of(UP, peer("vote"), DOWN), run_of(UP, DOWN, peer("vote"))
    pages = [page_of(explain(planned(run, edge)), "") for run in runs]
    assert ["comes just after this" in page for page in pages] == [True, False]
    assert ["not so in the run that is shown" in page for page in pages] == [False, True]


def test_a_message_that_was_overtaken_is_said_to_be_held_back() -> None:
    run = run_of(UP, DOWN, replace(peer("ack"), fate=Fate.HELD), peer("vote"))
    run = replace(run, records=[*run.records, Outcome(500, 2, Fate.DELIVERED)])
    run = planned(run, Edge("race", 1, first=VOTE, then=ACK))
    assert "not so" not in orderings_in_words(run)[0]
    assert "is sent first, but held back" in page_of(explain(run), "")


def test_a_message_within_a_replica_is_not_from_it_to_itself() -> None:
    within = Selector(sender=2, receiver=2)
    assert describe_selector(within) == "peer message between the processes of replica 2"
    held = replace(peer("put"), source=~2, dest=~2, fate=Fate.HELD)
    run = run_of(Line("hold", selector=within), held, DOWN)
    run = replace(run, records=[*run.records[:2], Caught(200, 0, 1), *run.records[2:]])
    assert orderings_in_words(run) == [
        "link 1-3 goes down while a message within replica 2 is in flight"
    ]


def test_an_input_is_not_said_to_follow_a_message_that_never_came() -> None:
    """As when an earlier move was rewritten to another switch, and the recorded one stays quiet."""
    edge = Edge("aim", 1, first=VOTE)
    runs = run_of(UP, peer("vote"), DOWN), run_of(UP, peer("ack"), DOWN)
    told = [orderings_in_words(planned(run, edge))[0] for run in runs]
    assert ["not so in the run that is shown" in each for each in told] == [False, True]


def test_a_rule_that_counts_from_before_the_first_input_ignores_the_start_up() -> None:
    early, held = peer("ack"), replace(peer("ack"), fate=Fate.HELD)
    run = run_of(UP)
    records = [early, Settle(0, SETTLE, 0, 0), held, *run.records, Outcome(500, 2, Fate.DELIVERED)]
    edges = (PlacedEdge(Edge("before", 0, then=ACK), 0, "after"),)
    plan = ReplayPlan((Cue(line=UP, number=0),), edges, Habits(0.01, 1.0, True, False), None)
    run = replace(run, records=records, attachments={PLAN: msgpack.encode(plan)})
    assert "not so" not in orderings_in_words(run)[0]


def test_a_message_that_was_held_until_a_settle_is_said_to_be_late() -> None:
    cues = (Cue(line=UP, number=0), Cue(line=SETTLE))
    edges = (PlacedEdge(Edge("late", 0, then=ACK, seconds=0.3, is_at_settle=True), 1, "wait"),)
    plan = msgpack.encode(ReplayPlan(cues, edges, Habits(0.01, 1.0, True, False), None))
    runs = (run_of(UP, replace(peer("ack"), fate=fate)) for fate in (Fate.HELD, Fate.DELIVERED))
    told = [orderings_in_words(replace(run, attachments={PLAN: plan}))[0] for run in runs]
    assert ["not so in the run that is shown" in each for each in told] == [False, True]


@pytest.mark.parametrize(("kind", "when"), [("no-entry", "15 s"), ("command", "within 15 s")])
def test_a_command_tells_only_by_when_a_violation_had_come(kind: str, when: str) -> None:
    trace = runs.after_a_failure().trace(Witness(kind, "", ""))
    *records, last = trace.records
    assert isinstance(last, Settle)
    waited = replace(last, line=Line("settle", wait_s=15))
    header = replace(trace.header, made_by="replay")
    words = orderings_in_words(replace(trace, header=header, records=[*records, waited]))
    assert words == [f"the violation comes by itself, {when} after all is quiet"]

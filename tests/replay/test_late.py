"""The `late` edges. Each test fails if its rule is taken out."""

import struct

from msgspec.structs import replace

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
    openflow,
    plan_of,
    planner_of,
    recording,
    replayed,
)
from winnow.replay.derive.late import late_edges
from winnow.replay.history import Habits
from winnow.replay.proposals import history_of
from winnow.replay.words import describe_edge
from winnow.trace.events import Connection, Input, Settle, Trace
from winnow.trace.scenarios.lines import SETTLE
from winnow.trace.violation import Hop, Violation, Witness

REQUEST = openflow("BARRIER_REQUEST")
LOOP = Violation("loop", (Witness("loop", "switches 3, 4", "it loops", path=(Hop(3, 1),)),))
CRASH = Violation("crash", (Witness("status 1", "TypeError", "replica 0 exited"),))


def asks_and_hears(request_s: float, update_s: float) -> Controller:
    return answers(Send(request_s, MASTER, 3, REQUEST), Send(update_s, BACKUP, MASTER, UPDATE))


def test_the_answer_that_a_crashed_replica_was_waiting_for_comes_last() -> None:
    """The records have the request first, but the replica crashed before it read the answer."""
    trace = recording([link_down(1)], asks_and_hears(0.004, 0.004))
    records = [*trace.records[:-1], Connection(5000, 3, 0, is_open=False)]
    trace = replace(trace, records=records, summary=replace(trace.summary, violation=CRASH))
    assert replayed(plan_of(trace), asks_and_hears(0.002, 0.02)).heard == [0, UPDATE, REQUEST]


def entry_by(writer: int) -> bytes:
    """The same entry, with an instruction of the writer's own."""
    return flow_mod(1) + struct.pack("!q", writer)


def among_equals(trace: Trace) -> Trace:
    records = [
        replace(each, master=None) if isinstance(each, Input | Settle) else each
        for each in trace.records
    ]
    return replace(trace, records=records, summary=replace(trace.summary, violation=LOOP))


def writing(*writers: int) -> Controller:
    sends = (Send(0.005 * at, each, 3, entry_by(each)) for at, each in enumerate(writers, 1))
    return answers(*sends)


def test_the_replica_that_wrote_an_entry_last_does_so_again_however_often_each_writes() -> None:
    trace = among_equals(recording([link_down(1)], writing(BACKUP, OTHER, MASTER, BACKUP)))
    again = writing(MASTER, OTHER, BACKUP, MASTER, OTHER)
    assert replayed(plan_of(trace), again).heard[-1] == entry_by(BACKUP)


def test_writes_that_agree_or_that_were_overwritten_later_are_not_held() -> None:
    agreeing = answers(Send(0.005, MASTER, 3, flow_mod(1)), Send(0.01, OTHER, 3, flow_mod(1)))
    assert not planner_of(among_equals(recording([link_down(1)], agreeing)))._study.late

    def overwriting(line: object, rng: object) -> list[Send]:
        writers = (MASTER, OTHER) if line == link_down(1) else (BACKUP,)
        return [Send(0.005, each, 3, entry_by(each)) for each in writers]

    trace = among_equals(recording([link_down(1), SETTLE, link_down(2)], overwriting))
    assert not planner_of(trace)._study.late


def test_each_class_in_a_run_can_be_made_late_whoever_sends_it() -> None:
    trace = recording([link_down(1)], asks_and_hears(0.004, 0.01))
    habits = Habits(0.03, 2.0, has_leader=True, is_scripted=False)
    history = history_of(trace.records, {}, planner_of(trace).fingerprinter, habits)
    assert history is not None
    elsewhere = answers(
        Send(0.002, OTHER, 5, REQUEST), Send(0.003, OTHER, BACKUP, UPDATE), Send(0.02, ~0, ~1, ACK)
    )
    plans = [plan_of(trace, orderings=(), added=(edge,)) for edge in late_edges([history])]
    assert [replayed(plan, elsewhere).heard[-1] for plan in plans][-1] == REQUEST
    assert describe_edge(plans[-1], plans[-1].edges[0]) == (
        "the next BARRIER_REQUEST is late: the controller does all else first"
    )

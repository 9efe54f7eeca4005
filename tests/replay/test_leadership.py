import struct

from tests.replay.stage import TOPOLOGY, plan_of
from winnow.report.scenario import scenario_of
from winnow.trace.events import Fate, Header, Input, Message, Record, Settle, Summary, Trace
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.targets.target import Target

GRANTED = struct.pack("!BBHII4xQ", 4, 25, 24, 0, 2, 0)
SHARED, LED = (0, 0, 1, 2), (0, 0, 0, 0)
CUT = Line("link-down", a=1, b=2)


def trace_of(masters: tuple[int, ...], *steps: tuple[Line, int]) -> Trace:
    """Each line has the master just before it, and they are ten seconds apart."""
    records: list[Record] = [
        Message(0, switch, ~replica, GRANTED, 0, Fate.DELIVERED)
        for switch, replica in enumerate(masters, start=1)
    ]
    records.append(Settle(1, SETTLE, 0, 0))
    for number, (line, master) in enumerate(steps):
        records.append(Input(10_000_000 * (number + 1), number, line, master, True))
    header = Header("run", "record", 0.0, Target("made-up", ("true",), replicas=3), TOPOLOGY)
    return Trace(header, records, Summary(0, 0, 100.0, 0.0, 0.02))


def test_with_shares_a_new_master_of_the_most_switches_does_not_spoil_a_replay() -> None:
    assert not plan_of(trace_of(SHARED, (CUT, 0))).has_steady_master
    assert plan_of(trace_of(LED, (CUT, 0))).has_steady_master


def test_a_backup_with_a_share_of_its_own_is_exported_by_number() -> None:
    line = Line("partition", replica=2)
    assert scenario_of(trace_of(SHARED, (line, 0)))[0].replica == 2
    assert scenario_of(trace_of(LED, (line, 0)))[0].replica == "other"


def test_a_message_between_two_backups_is_exported_with_both_ends() -> None:
    line = Line("drop", selector=Selector(sender=2, receiver=1))
    assert scenario_of(trace_of(LED, (line, 0)))[0].selector == Selector(
        sender="other", receiver="backup"
    )

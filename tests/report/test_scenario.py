from typing import Literal

from winnow.report.scenario import scenario_of
from winnow.trace.events import (
    NO_CAUSE,
    Caught,
    Fate,
    Header,
    Input,
    Message,
    Record,
    Settle,
    Summary,
    Trace,
)
from winnow.trace.lines import SETTLE, Line, Selector
from winnow.trace.target import Target
from winnow.trace.topology_file import load_topology

DROP = Line("drop", selector=Selector(type="ROLE_REQUEST"))


def _trace(made_by: Literal["record", "replay"], *records: Record) -> Trace:
    target = Target("made-up", ("true",), replicas=3)
    header = Header("run", made_by, 0.0, target, load_topology("ring:4"))
    return Trace(header, [Settle(0, SETTLE, 0, 2), *records], Summary(0, 0, 1.0, 0.0, 0.02))


def test_a_drop_that_caught_the_masters_message_in_a_replay_is_exported_as_the_masters() -> None:
    lost = Message(2, ~2, 1, b"\x04\x18\x00\x08\0\0\0\0", NO_CAUSE, Fate.LOST)
    records = (Input(1, 0, DROP, 2, True), lost, Caught(2, 0, 2))
    narrowed = Selector(type="ROLE_REQUEST", replica="master")
    assert scenario_of(_trace("replay", *records))[0].selector == narrowed
    assert scenario_of(_trace("record", *records))[0] == DROP


def test_the_wait_for_a_last_timer_does_not_count_on_slow_settles() -> None:
    cut = Input(0, 0, Line("link-down", a=1, b=2), 2, True)
    slow = Settle(900_000, SETTLE, 0, 2)
    last = Settle(1_100_000, Line("settle", wait_s=0.2), 1_100_000, 2)
    assert scenario_of(_trace("replay", cut, slow, last))[-1].wait_s > 1.1


def test_a_recovery_names_the_replica_that_failed_and_not_the_new_master() -> None:
    crash, start = Line("controller-crash", replica=2), Line("controller-start", replica=2)
    trace = _trace("record", Input(1, 0, crash, 2, True), Input(2, 1, start, 0, True))
    first, second, last = scenario_of(trace)
    assert (first.replica, second.replica, last) == ("master", first.alias, SETTLE)
    assert [line.replica for line in scenario_of(trace, numbered=True)] == [2, 2, None]

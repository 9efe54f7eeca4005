from itertools import permutations
from types import SimpleNamespace
from typing import Any, Literal, cast

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from tests.replay.stage import answers, link_down, plan_of, recording
from winnow.replay.graph import END, Edge
from winnow.replay.plan import PLAN
from winnow.report.scenario import _by_their_roles, scenario_of
from winnow.testbed.gate.names import ScenarioNames
from winnow.testbed.gate.player import Cue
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
from winnow.trace.scenarios.lines import SETTLE, Line, Ordering, Selector
from winnow.trace.scenarios.selecting import selects
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology_file import load_topology

DROP = Line("drop", selector=Selector(type="ROLE_REQUEST"))


def _trace(made_by: Literal["record", "replay"], *records: Record) -> Trace:
    target = Target("made-up", ("true",), replicas=3)
    header = Header("run", made_by, 0.0, target, load_topology("ring:4"))
    return Trace(header, [Settle(0, SETTLE, 0, 2), *records], Summary(0, 0, 1.0, 0.0, 0.02))


def test_a_drop_that_caught_the_masters_message_in_a_replay_is_exported_as_the_masters() -> None:
    lost = Message(2, ~2, 1, b"\x04\x18\x00\x08\0\0\0\0", NO_CAUSE, Fate.LOST)
    records = (Input(1, 0, DROP, 2, True), lost, Caught(2, 0, 2))
    narrowed = Selector(1, "to-switch", "ROLE_REQUEST", replica="master")
    assert scenario_of(_trace("replay", *records))[0].selector == narrowed
    assert scenario_of(_trace("record", *records))[0] == DROP


def test_a_result_is_exported_as_the_plan_that_it_was_played_from() -> None:
    """In that run replica 2 stood for the recorded master, 0."""
    ack = Selector(receiver=0, contains="ack")
    edges = (Edge("before", 1, 0, then=ack, seconds=0.1), Edge("ending", END, 0, seconds=1.2))
    plan = plan_of(recording([link_down(1), link_down(2)], answers()), orderings=edges)
    played = msgpack.encode(replace(plan, casts={0: (2, 0, 1)}))
    result = replace(_trace("replay"), attachments={PLAN: played})
    _, second, _, last = scenario_of(result)
    assert second.orderings == (Ordering(then=replace(ack, receiver="master"), within_s=0.1),)
    assert last.orderings == (Ordering(wait_s=1.2, since=3),)
    assert scenario_of(result, numbered=True)[1].orderings[0].then == replace(ack, receiver=2)


def test_a_recovery_names_the_replica_that_failed_and_not_the_new_master() -> None:
    crash, start = Line("controller-crash", replica=2), Line("controller-start", replica=2)
    trace = _trace("record", Input(1, 0, crash, 2, True), Input(2, 1, start, 0, True))
    first, second, last = scenario_of(trace)
    assert (first.replica, second.replica, last) == ("master", first.alias, SETTLE)
    assert [line.replica for line in scenario_of(trace, numbered=True)] == [2, 2, None]


def test_a_results_replicas_are_named_by_what_they_were_in_its_own_run() -> None:
    """The recording had no master just then, and an election that was pruned changed the roles."""
    lines = [Line("channel-down", switch=1, replica=2), Line("channel-up", switch=1, replica=2)]
    plan = plan_of(recording(lines, answers()), orderings=())
    cues = tuple(replace(cue, master=None) for cue in plan.cues)
    played = msgpack.encode(replace(plan, cues=cues, casts={0: (0, 1, 2), 1: (2, 0, 1)}))
    log = _trace("replay", *(Input(1, at, line, 2, True) for at, line in enumerate(lines)))
    down, up, *_ = scenario_of(replace(log, attachments={PLAN: played}))
    assert (down.replica, up.replica) == ("master", down.alias)


def test_each_backup_is_exported_under_the_name_that_finds_it_again() -> None:
    for replica, name in ((0, "backup"), (1, "other")):
        crash = Input(1, 0, Line("controller-crash", replica=replica), 2, True)
        assert scenario_of(_trace("record", crash))[0].replica == name


def _faults_of(replicas: int, *numbers: int) -> list[Line]:
    """The export of resets of these replicas, while replica 2 is the master."""
    resets = (Line("channel-reset", replica=each) for each in numbers)
    trace = _trace("record", *(Input(at + 1, at, it, 2, True) for at, it in enumerate(resets)))
    target = replace(trace.header.target, replicas=replicas)
    return scenario_of(replace(trace, header=replace(trace.header, target=target)))


@pytest.mark.parametrize("master", range(5))
@pytest.mark.parametrize("replicas", [3, 5])
def test_an_export_hits_distinct_replicas_in_their_roles_whoever_is_master_next_time(
    replicas: int, master: int
) -> None:
    master %= replicas
    machines = [
        SimpleNamespace(number=it, is_running=True, is_alive=True) for it in range(replicas)
    ]
    network = SimpleNamespace(leading_replica=lambda: master)
    names = ScenarioNames()
    names.testbed = cast(Any, SimpleNamespace(replicas=machines, network=network, target=Target()))
    for numbers in permutations(range(replicas), 3):
        lines = _faults_of(replicas, *numbers)
        names.begin_round(0, master - lines[0].part.replica if lines[0].part else 0)
        hit = [names.take(Cue(line)).replica for line in lines if line.do != "settle"]
        assert len(set(hit)) == 3, (numbers, lines)
        assert [each == master for each in hit] == [each == 2 for each in numbers], (numbers, lines)


def test_a_drop_that_the_plan_has_disarmed_catches_nothing_in_its_export() -> None:
    plan = plan_of(recording([DROP, link_down(1)], answers()))
    assert not plan.cues[0].is_armed
    result = replace(_trace("replay"), attachments={PLAN: msgpack.encode(plan)})
    claim = Message(2, ~2, 1, b"\x04\x18\x00\x08\0\0\0\0", NO_CAUSE, Fate.DELIVERED)
    exported = scenario_of(result)[0].selector
    assert DROP.selector and selects(DROP.selector, claim)
    assert exported and not selects(exported, claim)


def test_the_last_master_is_known_though_no_line_had_named_it() -> None:
    down, pause = Line("switch-down", switch=1), Line("controller-pause", replica=0)
    header = replace(_trace("replay").header, target=Target(replicas=3))
    lines, part = _by_their_roles([Cue(down, 0, master=0), Cue(pause, 1)], header, has_leader=True)
    assert (lines[1].replica, part and part.replica) == (0, 0)

    masters = iter([2, None])
    network = SimpleNamespace(leading_replica=lambda: next(masters))
    machines = [SimpleNamespace(number=it, is_alive=True) for it in range(3)]
    names = ScenarioNames()
    names.testbed = cast(Any, SimpleNamespace(replicas=machines, network=network, target=Target()))
    names.look_around(Cue(down))
    assert names.number_of("master") == 2

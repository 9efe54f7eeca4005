"""A move that comes too soon after a fault is lost by any controller, and is not the bug."""

import signal
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from tests.minimize.toy import make_target
from winnow import api
from winnow.minimize.ledger import SearchLedger
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.replay.graph import Edge
from winnow.testbed.recorder import record
from winnow.testbed.testbed import Testbed
from winnow.trace.sameness import same_violation
from winnow.trace.scenarios.lines import Line, Selector
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology
from winnow.trace.violation import Violation

HERON = Path(__file__).parents[2] / "targets" / "heron" / "heron.toml"
SPARE = load_topology("ring:4").spare_ports[1]
MOVE = {"do": "host-move", "host": "h1", "switch": SPARE.switch, "port": SPARE.port}
PAUSE = {"do": "controller-pause", "replica": SPARE.switch % 3}  # that switch's master


def _as_if_heard(violation: Violation) -> Violation:
    witnesses = tuple(replace(each, is_unheard=False) for each in violation.witnesses)
    return replace(violation, witnesses=witnesses)


def test_an_unheard_move_is_no_hit_unless_the_recording_was_just_as_unfair() -> None:
    trace = api.record(HERON, "ring:4", [PAUSE, MOVE])
    unfair = trace.summary.violation
    assert unfair is not None and unfair.witnesses[0].is_unheard
    assert same_violation(unfair, unfair) and same_violation(unfair, _as_if_heard(unfair))
    assert Replayer(trace).attempt(Subsequence((0, 1))).outcome == "reproduced"

    fair = replace(trace, summary=replace(trace.summary, violation=_as_if_heard(unfair)))
    miss = Replayer(fair).attempt(Subsequence((0, 1)))
    assert (miss.outcome, SearchLedger().is_new_finding(miss)) == ("missed", False)


def test_a_move_after_the_takeover_is_heard() -> None:
    trace = api.record(HERON, "ring:4", [PAUSE, {"do": "settle", "wait": 1}, MOVE])
    assert trace.summary.violation is None


def test_a_move_that_a_dead_master_missed_is_not_one_that_a_cut_off_master_heard() -> None:
    cut_off, dead = (
        api.record(HERON, "ring:4", [PAUSE | {"do": fault}, MOVE]).summary.violation
        for fault in ("partition", "controller-crash")
    )
    assert cut_off is not None and dead is not None
    assert cut_off.witnesses[0].is_heard_by_minority
    assert not same_violation(cut_off, dead)


def test_a_move_is_not_held_against_a_controller_while_an_ordering_hurries_one_clock() -> None:
    """The drop stands in for the takeover that the fast replica may begin at that moment."""
    drop = {"do": "drop", "switch": SPARE.switch, "replica": PAUSE["replica"], "type": "PACKET_IN"}
    never = {"from": 0, "contains": "never sent"}
    hurry = {"first": never, "then": {"timers": "controller"}, "since": 0}
    plain, hurried = (
        api.record(HERON, "ring:4", [drop | {"order": order}, MOVE | {"wait": 0.01}])
        for order in ([], [hurry])
    )
    assert plain.summary.violation and not plain.summary.violation.witnesses[0].is_unheard
    assert hurried.summary.violation and hurried.summary.violation.witnesses[0].is_unheard


def test_a_move_that_is_lost_in_an_election_which_no_input_caused_is_marked() -> None:
    def lines(testbed: Testbed) -> Iterator[Line]:
        process = testbed.replicas[SPARE.switch % 3].main.process
        assert process
        process.send_signal(signal.SIGSTOP)  # as a machine may do, with no word to Winnow
        yield Line("host-move", host="h1", switch=SPARE.switch, port=SPARE.port)

    violation = record(load_target(HERON), load_topology("ring:4"), lines, None).violation
    assert violation and violation.witnesses[0].is_unheard
    assert not same_violation(_as_if_heard(violation), violation)


def test_a_move_that_is_lost_while_a_healed_replica_takes_its_switch_back_is_marked() -> None:
    """The dropped claim draws the handover out, so that the move surely falls into it."""
    claim = {"switch": SPARE.switch, "replica": PAUSE["replica"], "type": "ROLE_REQUEST"}
    lines: list[dict[str, object]] = [
        PAUSE | {"do": "partition"},
        {"do": "settle", "wait": 1.5},
        {"do": "drop"} | claim,
        {"do": "drop"} | claim,
        PAUSE | {"do": "heal"},
        MOVE | {"wait": 0.7},
    ]
    violation = api.record(HERON, "ring:4", lines).summary.violation
    assert violation and violation.witnesses[0].is_unheard
    assert not same_violation(_as_if_heard(violation), violation)


def test_a_move_that_overtakes_the_announcement_of_the_one_before_is_marked() -> None:
    """The hold stands in for a master that is a moment slower than that of the next switch."""
    other = load_topology("ring:4").spare_ports[2]
    slow = {"switch": SPARE.switch, "replica": PAUSE["replica"], "type": "PACKET_IN"}
    onward = MOVE | {"switch": other.switch, "port": other.port}
    release = {"do": "release", "after": {"switch": other.switch, "type": "FLOW_MOD"}}
    lines = [{"do": "hold"} | slow, MOVE, onward, release | slow]
    violation = api.record(HERON, "ring:4", lines).summary.violation
    assert violation and violation.witnesses[0].is_unheard
    assert not same_violation(_as_if_heard(violation), violation)


def test_a_shortened_trace_with_racing_moves_is_no_hit_though_it_has_the_bug(
    tmp_path: Path,
) -> None:
    """As a result, it would now and then fail on a correct build too."""
    code = """
        def on_connect(connection):
            to_controller = struct.pack("!HH4xHHIH6x", 4, 24, 0, 16, 2**32 - 3, 2**16 - 1)
            entry = struct.pack("!24xIII4xHH4x", *[2**32 - 1] * 3, 1, 4) + to_controller
            connection.sendall(message(14, entry))
        def react(switch):
            assert switch != 4
    """
    program = make_target(tmp_path, code) / "controller.py"
    answer = "        if kind == 10: time.sleep(0.1); on_connect(key.fileobj)\n"
    program.write_text(program.read_text() + answer)
    other = load_topology("ring:4").spare_ports[2]
    onward = MOVE | {
        "switch": other.switch,
        "port": other.port,
        "after": {"type": "FLOW_MOD"},
        "within": 5,
    }
    lines: list[dict[str, object]] = [MOVE, onward, {"do": "settle"}]
    lines.append({"do": "link-down", "a": 3, "b": 4})
    replayer = Replayer(api.record(tmp_path, "ring:4", lines))
    assert replayer.attempt(Subsequence((0, 1, 2))).outcome == "reproduced"
    assert replayer.attempt(Subsequence((1, 2), orderings=())).outcome == "reproduced"
    # A plan awaits the answer by itself, unless the move is aimed at another event.
    for orderings, count in ((), 0), ((Edge("wait", 2, seconds=0.01),), 2):
        fair = replayer.attempt(Subsequence((0, 1, 2), orderings=orderings))
        assert (fair.outcome, fair.orderings) == ("reproduced", count)
    report = Edge("aim", 1, first=Selector(type="PACKET_IN"), seconds=0.01)
    raced = replayer.attempt(Subsequence((0, 1, 2), orderings=(report,)))
    assert (raced.outcome, raced.violation) == ("missed", None)
    lines[1] = MOVE | {"switch": other.switch, "port": other.port}
    hasty = Replayer(api.record(tmp_path, "ring:4", lines))
    assert hasty.attempt(Subsequence((0, 1, 2), orderings=())).outcome == "reproduced"


def test_a_move_that_follows_the_answer_to_the_one_before_is_not_marked() -> None:
    """The drop stands in for a bug that forgets the second move."""
    other = load_topology("ring:4").spare_ports[2]
    lose = {"do": "drop", "switch": other.switch, "replica": other.switch % 3, "type": "PACKET_IN"}
    answer = {"switch": SPARE.switch, "type": "FLOW_MOD"}
    onward = MOVE | {"switch": other.switch, "port": other.port, "after": answer}
    violation = api.record(HERON, "ring:4", [lose, MOVE, onward]).summary.violation
    assert violation and not violation.witnesses[0].is_unheard

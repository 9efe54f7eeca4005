from pathlib import Path
from typing import Literal
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tests.testbed.toys import LINK_DOWN, SETTLE, TO_SWITCH_1, all_of, flow_mods, run, toy
from winnow.testbed.options import Options
from winnow.testbed.system.poller import Wire
from winnow.trace.events import Connection, Fate, Input, Message, Outcome, Settle, StateChange
from winnow.trace.output import output_of
from winnow.trace.targets.target import TargetFile

PORT_STATUS_BYTES = 80
LINK_UP = LINK_DOWN | {"do": "link-up"}


@pytest.mark.parametrize("processes", ["shared", "each"])
def test_a_run_records_inputs_messages_and_state_changes_with_their_causes(
    tmp_path: Path, processes: Literal["shared", "each"]
) -> None:
    trace = run(tmp_path, toy(3), LINK_DOWN, options=Options(processes))
    assert trace.summary.violation is None
    (flow_mod,) = flow_mods(trace, 1)
    port_status = trace.records[flow_mod.cause]
    assert isinstance(port_status, Message)
    assert isinstance(trace.records[port_status.cause], Input)
    assert {each.replica for each in all_of(trace, StateChange) if each.name == "heard"} == {1, 2}
    counted = sum(len(all_of(trace, kind)) for kind in (Message, StateChange, Input))
    assert trace.summary.events == counted


def test_each_line_of_output_is_kept_with_its_place_among_the_records(tmp_path: Path) -> None:
    trace = run(tmp_path, toy(), LINK_DOWN)
    line = next(each for each in output_of(trace) if each.text == "rerouted 1")
    assert trace.records[line.before] == all_of(trace, StateChange)[0]


def test_a_settle_waits_for_a_controller_that_is_computing(tmp_path: Path) -> None:
    trace = run(tmp_path, toy(WORK="0.3", grace_s=10), LINK_DOWN, SETTLE, LINK_UP)
    assert flow_mods(trace, 1)[0].time_us < all_of(trace, Input)[1].time_us


def test_a_settle_waits_for_a_batching_timer_even_after_it_has_learned(tmp_path: Path) -> None:
    trace = run(tmp_path, toy(DELAY="0.03"), *[LINK_DOWN, SETTLE, LINK_UP, SETTLE] * 10)
    settles = all_of(trace, Settle)[1:21]
    assert len(flow_mods(trace, 1)) == 20
    for flow_mod, settle in zip(flow_mods(trace, 1), settles, strict=True):
        assert flow_mod.time_us < settle.time_us


def test_a_settle_waits_for_what_comes_of_a_message_that_it_released(tmp_path: Path) -> None:
    """The time for which a message was held is no sign that the controller is done with it."""
    hold = {"do": "hold", "switch": 1, "direction": "to-controller", "type": "PORT_STATUS"}
    holds = hold, hold | {"switch": 2}
    trace = run(tmp_path, toy(DELAY="0.03"), *holds, LINK_DOWN, SETTLE | {"wait": 0.4}, LINK_UP)
    assert flow_mods(trace, 1)[0].time_us < all_of(trace, Settle)[1].time_us


def test_a_drop_loses_one_message_and_lapses_at_the_settle(tmp_path: Path) -> None:
    drop = {"do": "drop"} | TO_SWITCH_1
    trace = run(tmp_path, toy(), drop, LINK_DOWN, LINK_UP, SETTLE, drop, SETTLE, LINK_DOWN)
    fates = [each.fate for each in flow_mods(trace, 1)]
    assert fates == [Fate.LOST, Fate.DELIVERED, Fate.DELIVERED]


def test_a_hold_keeps_its_channel_in_order_until_a_release_that_fits(tmp_path: Path) -> None:
    trace = run(
        tmp_path,
        toy(),
        {"do": "hold"} | TO_SWITCH_1,
        LINK_DOWN,
        LINK_UP | {"after": TO_SWITCH_1},
        {"do": "release", "switch": 2, "after": TO_SWITCH_1},
        {"do": "release", "switch": 1, "wait": 0.05},
    )
    # A message to another switch may have waited too, for the instant in which a line went in.
    held = flow_mods(trace, 1)
    first, second = [each for each in all_of(trace, Outcome) if trace.records[each.message] in held]
    assert [trace.records[each.message] for each in (first, second)] == flow_mods(trace, 1)
    assert first.time_us >= all_of(trace, Input)[-1].time_us


def test_what_is_held_is_lost_when_its_sender_crashes(tmp_path: Path) -> None:
    crash = {"do": "controller-crash", "replica": "master", "after": TO_SWITCH_1}
    trace = run(tmp_path, toy(), {"do": "hold"} | TO_SWITCH_1, LINK_DOWN, crash)
    assert [each.fate for each in all_of(trace, Outcome)] == [Fate.LOST]


def test_a_partition_loses_messages_between_replicas_until_it_heals(tmp_path: Path) -> None:
    partition = {"do": "partition", "replica": "backup", "as": "cut"}
    heal = {"do": "heal", "replica": "cut"}
    trace = run(tmp_path, toy(3), partition, LINK_DOWN, SETTLE, heal, LINK_UP)
    fates = [each.fate for each in all_of(trace, Message) if (each.source, each.dest) == (~0, ~1)]
    assert fates == [Fate.LOST, Fate.LOST, Fate.DELIVERED, Fate.DELIVERED]


def test_a_paused_replica_does_its_work_when_it_resumes(tmp_path: Path) -> None:
    pause = {"do": "controller-pause", "replica": 0}
    trace = run(tmp_path, toy(), pause, LINK_DOWN, SETTLE, pause | {"do": "controller-resume"})
    assert flow_mods(trace, 1)[0].time_us > all_of(trace, Input)[-1].time_us


def test_switches_redial_a_replica_that_starts_again(tmp_path: Path) -> None:
    crash = {"do": "controller-crash", "replica": 0}
    trace = run(tmp_path, toy(), crash, crash | {"do": "controller-start"})
    assert trace.summary.violation is None
    assert sum(each.is_open for each in all_of(trace, Connection)) == 8


def test_an_input_that_changes_nothing_says_so(tmp_path: Path) -> None:
    trace = run(tmp_path, toy(), LINK_UP, {"do": "controller-start", "replica": 0})
    assert [each.changed for each in all_of(trace, Input)] == [False, False]


def test_a_lasting_violation_ends_the_run(tmp_path: Path) -> None:
    crash = {"do": "controller-crash", "replica": 0}
    trace = run(tmp_path, toy(3, grace_s=0.5), crash, SETTLE, LINK_DOWN)
    assert trace.summary.violation
    assert (trace.summary.violation.invariant, trace.summary.inputs) == ("one-master", 1)


@pytest.mark.parametrize(
    "excuse",
    [{"do": "controller-crash", "replica": 1}, {"do": "channel-down", "switch": 1, "replica": 1}],
)
def test_nothing_is_judged_without_a_majority_or_with_a_channel_down(
    tmp_path: Path, excuse: dict[str, object]
) -> None:
    trace = run(tmp_path, toy(3, grace_s=0.5), excuse, {"do": "controller-crash", "replica": 0})
    assert trace.summary.violation is None


def test_run_and_prepare_see_the_replicas_placeholders(tmp_path: Path) -> None:
    target = replace(toy(2), prepare=("sh", "-c", "echo {replica} > {state_dir}/id"))
    copy = ["cp", "{state_dir}/id", str(tmp_path / "id")]
    run(tmp_path, target, {"do": "run", "replica": 1, "command": copy})
    assert (tmp_path / "id").read_text() == "1\n"


def test_an_invariant_of_the_users_own_is_judged(tmp_path: Path) -> None:
    rule = b"def few(network):\n    return 'a flow' if network.tables(1) else None\n"
    target = toy(grace_s=0.5)
    target = replace(
        target,
        check=replace(target.check, invariants=("rules.py:few",)),
        files=(*target.files, TargetFile("rules.py", rule)),
    )
    violation = run(tmp_path, target, LINK_DOWN).summary.violation
    assert violation
    assert (violation.invariant, violation.after_input) == ("rules.py:few", 0)


def test_no_input_goes_in_before_the_warm_up_is_over(tmp_path: Path) -> None:
    target = replace(toy(), check=replace(toy().check, warmup_s=1.0))
    trace = run(tmp_path, target, LINK_DOWN)
    assert all_of(trace, Input)[0].time_us - all_of(trace, Connection)[0].time_us >= 1e6


def test_master_backup_and_other_are_three_replicas(tmp_path: Path) -> None:
    names = ("master", "backup", "other")
    cuts = [{"do": "channel-down", "switch": 1, "replica": name} for name in names]
    trace = run(tmp_path, toy(replicas=3), *cuts)
    assert [each.line.replica for each in all_of(trace, Input)] == [0, 1, 2]


def test_inputs_that_go_in_together_are_written_to_each_socket_at_once(tmp_path: Path) -> None:
    flush, sizes = Wire.flush, []

    def counting(wire: Wire) -> None:
        sizes.append(len(wire._unsent))
        flush(wire)

    with patch.object(Wire, "flush", counting):
        run(tmp_path, toy(), LINK_DOWN, LINK_UP, LINK_DOWN)
    assert sizes.count(3 * PORT_STATUS_BYTES) == 2

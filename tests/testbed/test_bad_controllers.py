import socket
from collections.abc import Iterator
from contextlib import ExitStack
from math import inf
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.testbed.toys import LINK_DOWN, RING, SETTLE, all_of, flow_mods, run, toy
from winnow.protocols.openflow import type_of
from winnow.replay.driver import Replayer
from winnow.testbed.errors import ControllerError, FloodError, StartError
from winnow.testbed.options import Options
from winnow.testbed.processes.workspace import Workspace
from winnow.testbed.recorder import record
from winnow.testbed.settling.strain import Strain, Usage
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Connection, Message, Settle
from winnow.trace.outcome import Reason
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.declarations import DeclaredInvariant
from winnow.trace.targets.target import Check

WATCHED = Options(watches_out_grace=True)
# While a replica is paused or down, the others are not probed before a fault.
PEER_OUT = {"do": "controller-pause", "replica": 2}


def test_one_that_fails_to_start_is_shown_with_its_log(tmp_path: Path) -> None:
    with pytest.raises(StartError, match=r"(?s)status 1.*no such option: --frobnicate"):
        run(tmp_path, toy(MODE="broken"))
    assert [path.name for path in tmp_path.iterdir()] == ["scenario.jsonl"]


def test_a_command_that_is_not_there_is_named(tmp_path: Path) -> None:
    with pytest.raises(StartError, match="cannot run no-such-controller"):
        run(tmp_path, replace(toy(), command=("no-such-controller",)))


def test_one_that_never_listens_is_given_up(tmp_path: Path) -> None:
    with pytest.raises(StartError, match="accepted no OpenFlow connection"):
        run(tmp_path, toy(MODE="deaf", startup_s=1))


def test_a_violation_before_any_input_is_reported_as_that(tmp_path: Path) -> None:
    summary = run(tmp_path, toy(MODE="masterless", grace_s=0.5, startup_s=5), LINK_DOWN).summary
    assert summary.violation
    assert (summary.violation.after_input, summary.inputs) == (None, 0)


def test_a_crash_is_a_violation_that_quotes_the_error(tmp_path: Path) -> None:
    violation = run(tmp_path, toy(MODE="crash"), LINK_DOWN).summary.violation
    assert violation
    assert (violation.invariant, violation.witnesses[0].place) == ("crash", "ValueError: no port #")


def test_garbage_gets_a_warning(tmp_path: Path) -> None:
    summary = run(tmp_path, toy(MODE="garbage", grace_s=0.5, startup_s=5), LINK_DOWN).summary
    assert any("no OpenFlow message" in warning for warning in summary.warnings)


def test_one_that_throws_every_switch_off_again_and_again_gets_no_verdict(tmp_path: Path) -> None:
    target = toy(MODE="garbage", grace_s=0.5, startup_s=3)
    only_crash = replace(target, check=replace(target.check, invariants=("crash",)))
    assert "could not stay connected" in run(tmp_path, only_crash, LINK_DOWN).summary.unjudged


def test_a_flood_stops_the_run(tmp_path: Path) -> None:
    with pytest.raises(FloodError):
        run(tmp_path, toy(MODE="flood", startup_s=300))


def test_one_that_hangs_does_not_hang_the_run(tmp_path: Path) -> None:
    assert run(tmp_path, toy(MODE="hang"), LINK_DOWN, SETTLE, LINK_DOWN).summary.inputs == 2


def test_one_that_is_never_idle_still_settles(tmp_path: Path) -> None:
    trace = run(tmp_path, toy(MODE="spin", grace_s=1), LINK_DOWN)
    assert (trace.summary.violation, trace.summary.unjudged) == (None, "")
    assert flow_mods(trace, 1)


@pytest.mark.parametrize("mode", ["toil", "tick"])
def test_a_settle_waits_for_work_that_outlasts_grace(mode: str, tmp_path: Path) -> None:
    violation = run(tmp_path, toy(MODE=mode, SECONDS="1", grace_s=0.5), LINK_DOWN).summary.violation
    assert violation
    assert violation.invariant == "one-master"


def test_one_that_never_catches_up_gets_no_verdict_nor_does_its_replay(tmp_path: Path) -> None:
    trace = run(tmp_path, toy(MODE="toil", SECONDS="600", grace_s=0.3), LINK_DOWN)
    assert trace.summary.violation is None
    assert trace.summary.unjudged.startswith("after input 0, the controller was")
    assert Replayer(trace).attempt().outcome == "inconclusive"


def test_one_that_keeps_up_and_never_stops_writing_is_judged(tmp_path: Path) -> None:
    summary = run(tmp_path, toy(MODE="tick", SECONDS="600", grace_s=0.5), LINK_DOWN).summary
    assert (summary.violation, summary.unjudged) == (None, "")
    assert any("never stops" in warning for warning in summary.warnings)


@pytest.mark.parametrize("mode", ["rude", "mute"])
def test_one_that_serves_no_switch_gets_no_verdict(mode: str, tmp_path: Path) -> None:
    target = replace(toy(MODE=mode), check=Check(("crash", "loop"), grace_s=0.3, startup_s=2))
    assert run(tmp_path, target, LINK_DOWN).summary.unjudged.startswith("at the start")


def test_a_run_does_not_end_while_a_switch_is_warming_up_again(tmp_path: Path) -> None:
    target = replace(toy(), check=Check(("crash",), warmup_s=0.5))
    reboot = [{"do": do, "switch": 1} for do in ("switch-down", "switch-up")]
    trace = run(tmp_path, target, *reboot)
    opened_us = max(each.time_us for each in all_of(trace, Connection) if each.is_open)
    assert all_of(trace, Settle)[-1].time_us - opened_us >= 499_000


def test_one_that_dies_gets_no_verdict_though_crash_is_no_invariant(tmp_path: Path) -> None:
    target = replace(toy(MODE="crash"), check=Check(("one-master",)))
    summary = run(tmp_path, target, LINK_DOWN).summary
    assert summary.violation is None
    assert "no majority left" in summary.unjudged


def test_one_that_is_lost_in_a_computation_gets_no_verdict(tmp_path: Path) -> None:
    assert run(tmp_path, toy(WORK="600", grace_s=0.3), LINK_DOWN).summary.unjudged


def test_a_run_that_ends_with_the_controller_down_says_so(tmp_path: Path) -> None:
    summary = run(tmp_path, toy(), {"do": "controller-crash", "replica": 0}).summary
    assert any("only `crash` was judged" in warning for warning in summary.warnings)


@pytest.mark.parametrize("mode", ["broken", "rude", "masterless"])
def test_a_replay_that_the_controller_spoils_says_whose_doing_that_is(
    mode: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    trace = run(tmp_path, toy(MODE="crash", grace_s=0.3), LINK_DOWN)
    replayer = Replayer(trace, toy(MODE=mode, grace_s=0.3, startup_s=2))
    monkeypatch.setattr(Usage, "is_crowded", False)  # whatever else runs on this machine
    with monkeypatch.context() as calm:
        calm.setattr(Strain, "_upset", None)
        calm.setattr("winnow.testbed.system.poller._STALL_S", inf)
        attempt = replayer.attempt()
    assert (attempt.outcome, attempt.is_unknown) == ("inconclusive", True)

    monkeypatch.setattr(Workspace, "is_disk_full", lambda _: True)
    attempt = replayer.attempt()
    assert attempt.is_spoilt and attempt.cause is Reason.DISK_FULL
    assert "is full" in attempt.reason


def test_an_invariant_that_judged_nothing_is_named_in_the_replays_outcome(tmp_path: Path) -> None:
    on_each_state = tuple(
        DeclaredInvariant(name=state, state=state, must="differ") for state in ("rerouted", "heard")
    )
    target = replace(toy(), check=Check(("crash",), 0.3, declared=on_each_state))
    trace = run(tmp_path, target, LINK_DOWN)
    assert trace.summary.idle_invariants == Replayer(trace).attempt().idle_invariants == ("heard",)


def test_one_that_is_deadlocked_at_the_end_gets_no_verdict(tmp_path: Path) -> None:
    summary = run(tmp_path, toy(MODE="hang", grace_s=0.3), LINK_DOWN, options=WATCHED).summary
    assert "replica 0 had stopped reading" in summary.unjudged


@pytest.mark.parametrize("mode", ["hang", ""], ids=["deadlocked", "only paused"])
def test_a_restart_does_not_wipe_out_a_deadlock(mode: str, tmp_path: Path) -> None:
    pause = [] if mode else [{"do": "controller-pause", "replica": 0}]
    unread = [LINK_DOWN, SETTLE, LINK_DOWN | {"do": "link-up"}, SETTLE, SETTLE | {"wait": 1}]
    restart = [{"do": f"controller-{do}", "replica": 0} for do in ("crash", "start")]
    target = toy(3, MODE=mode, grace_s=0.3)
    target = replace(target, check=replace(target.check, invariants=("crash",)))
    summary = run(tmp_path, target, PEER_OUT, *pause, *unread, *restart, options=WATCHED).summary
    assert ("had read nothing" in summary.unjudged) if mode else not summary.unjudged


@pytest.mark.parametrize("faults", [["crash"], ["pause", "crash"]], ids=["at once", "paused first"])
def test_a_restart_does_not_hide_a_long_deadlock_between_two_settles(
    tmp_path: Path, faults: list[str]
) -> None:
    target = toy(3, MODE="hang", grace_s=1)
    target = replace(target, check=replace(target.check, invariants=("crash",)))
    lines = [PEER_OUT, LINK_DOWN, SETTLE, LINK_DOWN | {"do": "link-up"}]
    lines += [{"do": f"controller-{do}", "replica": 0, "wait": 10} for do in faults]
    assert "had read nothing" in run(tmp_path, target, *lines, options=WATCHED).summary.unjudged


def test_a_restart_does_not_hide_a_deadlock_shorter_than_grace(tmp_path: Path) -> None:
    lines = [LINK_DOWN, SETTLE, LINK_DOWN | {"do": "link-up"}, SETTLE]
    lines += [{"do": f"controller-{do}", "replica": 0} for do in ("crash", "start")]
    assert run(tmp_path, toy(MODE="hang", grace_s=60), *lines, options=WATCHED).summary.unjudged


def test_the_probe_for_a_deadlock_spares_a_paused_replica_and_leaves_no_record(
    tmp_path: Path,
) -> None:
    pause = {"do": "controller-pause", "replica": 1}
    trace = run(tmp_path, toy(3), pause, LINK_DOWN, options=WATCHED)
    assert (trace.summary.violation, trace.summary.unjudged) == (None, "")
    assert not any(type_of(each.data) == "ECHO_REQUEST" for each in all_of(trace, Message))


def test_a_replica_that_never_listens_again_leaves_no_verdict(tmp_path: Path) -> None:
    crash, start = ({"do": f"controller-{do}", "replica": 1} for do in ("crash", "start"))
    summary = run(tmp_path, toy(3, MODE="once"), crash, SETTLE, start).summary
    assert "replica 1 accepted no OpenFlow connection" in summary.unjudged


def test_a_replica_that_is_paused_as_it_starts_still_gets_its_time(tmp_path: Path) -> None:
    lines = [{"do": f"controller-{do}", "replica": 1} for do in ("crash", "start", "pause")]
    resume = {"do": "controller-resume", "replica": 1, "wait": 31}
    assert not run(tmp_path, toy(3), *lines, SETTLE, resume).summary.unjudged


def test_a_port_that_another_program_takes_is_not_held_against_the_controller(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setenv("WINNOW_NETWORK", "shared")  # or else nobody could take it
    with ExitStack() as strangers:

        def lines(testbed: Testbed) -> Iterator[Line]:
            yield from (Line("controller-crash", replica=0), Line("settle"))
            main = testbed.replicas[0].main
            main.await_end()
            address = ("127.0.0.1", int(main.placeholders["peer_port"]))
            strangers.enter_context(socket.create_server(address))
            yield Line("controller-start", replica=0)

        with pytest.raises(ControllerError, match="another program") as raised:
            record(toy(), RING, lines, None)
    assert raised.value.outcome.ending == "lost"

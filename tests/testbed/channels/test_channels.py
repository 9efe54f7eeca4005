"""Faults on the connections between processes, as the processes themselves see them."""

from pathlib import Path

import pytest
import trustme
from msgspec.structs import replace

from tests.testbed.toys import LINK_DOWN, SETTLE, all_of, flow_mods, run, toy
from winnow.replay.driver import Replayer
from winnow.trace.events import Caught, Connection, Input, Message, StateChange, Trace
from winnow.trace.file import read_trace
from winnow.trace.outcome import Reason
from winnow.trace.targets.processes import ChannelSpec, OpenFlowSpec, ProcessSpec, Readiness
from winnow.trace.targets.target import StatePattern, Target, TargetFile

OWN_KEYS = "{tls_ca} {tls_cert} {tls_key}"
LINES, OPAQUE = ChannelSpec("lines"), ChannelSpec("opaque")
EVERY_PAIR = {(one, other) for one in range(3) for other in range(3) if one != other}


def counting(channel: ChannelSpec, **env: str) -> Target:
    target = toy(3)
    counter = ProcessSpec(
        "counter",
        ("{python}", "{here}/counter.py", "{replica}", "{count_addresses}"),
        env=env,
        ports={"count": channel},
        ready=Readiness(log="heard"),
    )
    states = (
        StatePattern("heard", r"heard (?P<sender>\d) say (?P<number>\d+)", "counter"),
        StatePattern("gap", "gap from"),
        StatePattern("peers", "peers are (?P<peers>.*)"),
    )
    program = TargetFile("counter.py", (Path(__file__).parents[1] / "counter.py").read_bytes())
    return replace(target, processes=(counter,), states=states, files=(*target.files, program))


def changes(trace: Trace, name: str) -> list[StateChange]:
    return [each for each in all_of(trace, StateChange) if each.name == name]


def heard_pairs(
    trace: Trace, since_us: int, until_us: float = float("inf")
) -> set[tuple[int, int]]:
    """Who was heard by whom, of what Winnow passed on in that time."""
    sent = {
        (~each.dest, line)
        for each in all_of(trace, Message)
        if each.route and each.route.channel == "count" and since_us < each.time_us < until_us
        for line in each.data.decode().splitlines()
    }
    heard = {
        (each.replica, " ".join(dict(each.groups).values())) for each in changes(trace, "heard")
    }
    return {(int(line[0]), receiver) for receiver, line in sent & heard}


def cut_and_heal(folder: Path, target: Target, **fields: object) -> Trace:
    cut = {"do": "partition", "replica": 0, "wait": 0.2, **fields}
    heal = {"do": "heal", "replica": 0, "wait": 0.5}
    return run(folder, target, cut, heal, SETTLE | {"wait": 0.3})


def unheard(trace: Trace) -> set[tuple[int, int]]:
    cut, heal = all_of(trace, Input)
    assert heard_pairs(trace, heal.time_us) == EVERY_PAIR
    return EVERY_PAIR - heard_pairs(trace, cut.time_us, heal.time_us)


@pytest.mark.parametrize(
    ("fields", "pairs"),
    [
        ({}, {(0, 1), (1, 0), (0, 2), (2, 0)}),
        ({"peer": 2}, {(0, 2), (2, 0)}),
        ({"way": "out"}, {(0, 1), (0, 2)}),
        ({"peer": 1, "way": "in", "process": "counter"}, {(1, 0)}),
        ({"channel": "peer"}, set()),
    ],
)
def test_a_partition_cuts_just_what_it_names(
    tmp_path: Path, fields: dict[str, object], pairs: set[tuple[int, int]]
) -> None:
    trace = cut_and_heal(tmp_path, counting(LINES), **fields)
    assert unheard(trace) == pairs
    assert len(changes(trace, "gap")) == len(pairs)
    assert len({each.groups for each in changes(trace, "peers")}) == 1


@pytest.mark.parametrize("channel", [OPAQUE, ChannelSpec("lines", reliable=True)])
def test_a_partition_stalls_a_reliable_stream_and_it_loses_no_byte(
    tmp_path: Path, channel: ChannelSpec
) -> None:
    trace = cut_and_heal(tmp_path, counting(channel), way="out")
    assert unheard(trace) == {(0, 1), (0, 2)}
    assert not changes(trace, "gap")


def test_what_is_sent_across_a_partition_is_lost_even_if_it_is_held_until_the_heal(
    tmp_path: Path,
) -> None:
    cut = {"do": "partition", "replica": 0, "peer": 1, "wait": 0.2}
    hold = {"do": "hold", "from": 0, "to": 1}
    heal = {"do": "heal", "replica": 0, "wait": 0.3}
    trace = run(tmp_path, counting(LINES), cut, hold, heal, SETTLE | {"wait": 0.3})
    cut_us, _, healed_us = (each.time_us for each in all_of(trace, Input))
    assert all_of(trace, Caught)
    assert (0, 1) not in heard_pairs(trace, cut_us, healed_us)


def test_a_heal_finds_its_peer_though_the_role_has_passed_to_another(tmp_path: Path) -> None:
    pair = {"replica": 0, "peer": "backup"}
    pause = {"do": "controller-pause", "replica": "backup"}
    trace = run(tmp_path, toy(3), {"do": "partition", **pair}, pause, {"do": "heal", **pair})
    cut, _, heal = all_of(trace, Input)
    assert heal.changed and heal.line.peer == cut.line.peer


def test_a_drop_resets_an_opaque_stream_and_leaves_no_hole_in_it(tmp_path: Path) -> None:
    drop = {"do": "drop", "from": 0, "to": 1, "channel": "count"}
    trace = run(tmp_path, counting(OPAQUE), drop, SETTLE | {"wait": 0.5})
    assert len(connections(trace, 0, 1)) == 2 and len(connections(trace, 0, 2)) == 1
    assert not changes(trace, "gap")


def connections(trace: Trace, sender: int, receiver: int) -> set[int]:
    between = (
        each for each in all_of(trace, Message) if (~each.source, ~each.dest) == (sender, receiver)
    )
    return {each.route.connection for each in between if each.route and not each.route.is_reply}


def test_a_caller_that_has_hung_up_already_is_still_known(tmp_path: Path) -> None:
    trace = cut_and_heal(tmp_path, counting(LINES, ONCE="1"), peer=1)
    assert unheard(trace) == {(0, 1), (1, 0)}
    assert not trace.summary.warnings


@pytest.mark.parametrize("channel", [LINES, OPAQUE, ChannelSpec("lines", tls=True)])
def test_a_caller_that_only_writes_gets_an_error_once_the_other_end_has_hung_up(
    tmp_path: Path, channel: ChannelSpec
) -> None:
    target = counting(channel, HANG_UP="1", TLS=OWN_KEYS if channel.tls else "")
    trace = run(tmp_path, target, SETTLE | {"wait": 1})
    assert all(len(connections(trace, *pair)) > 1 for pair in EVERY_PAIR)


def test_callers_are_known_where_the_network_is_shared(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("WINNOW_NETWORK", "shared")
    trace = cut_and_heal(tmp_path, counting(LINES, PORT="{count_port}"), peer=1)
    assert unheard(trace) == {(0, 1), (1, 0)}
    assert len({each.groups for each in changes(trace, "peers")}) == 1


def test_a_reset_ends_the_named_connections_and_no_others(tmp_path: Path) -> None:
    of_peers = {"do": "channel-reset", "replica": 1, "peer": 2}
    of_switch = {"do": "channel-reset", "replica": 1, "switch": 3}
    trace = run(
        tmp_path, counting(LINES), of_peers | {"wait": 0.2}, of_switch, SETTLE | {"wait": 0.5}
    )
    assert [len(connections(trace, *pair)) for pair in ((1, 2), (2, 1), (1, 0))] == [2, 2, 1]
    closed, opened = all_of(trace, Connection)[-2:]
    assert [(each.switch, each.is_open) for each in (closed, opened)] == [(3, False), (3, True)]


def test_a_slow_channel_makes_its_messages_late_and_loses_none(tmp_path: Path) -> None:
    slow = {"do": "channel-slow", "replica": 0, "switch": 1, "delay": 0.2}
    answered = {"switch": 1, "type": "FLOW_MOD"}
    restore = {"do": "channel-restore", "replica": 0, "after": answered}
    trace = run(tmp_path, toy(), slow, LINK_DOWN, restore)
    (late,), (prompt,) = flow_mods(trace, 1), flow_mods(trace, 2)
    assert late.time_us - all_of(trace, Input)[1].time_us > 400_000
    assert prompt.time_us < late.time_us


def test_with_the_keys_winnow_reads_and_cuts_what_goes_over_tls(tmp_path: Path) -> None:
    trace = cut_and_heal(tmp_path, counting(ChannelSpec("lines", tls=True), TLS=OWN_KEYS), peer=1)
    assert unheard(trace) == {(0, 1), (1, 0)}
    assert not trace.summary.warnings


def test_without_the_keys_tls_is_opaque_and_survives_a_partition(tmp_path: Path) -> None:
    trace = cut_and_heal(tmp_path, counting(OPAQUE, TLS=OWN_KEYS))
    assert len(connections(trace, 0, 1)) == 1 and not changes(trace, "gap")
    assert changes(trace, "heard")[-1].time_us > all_of(trace, Input)[-1].time_us


def test_switches_speak_openflow_over_tls_with_a_certificate_of_their_own(tmp_path: Path) -> None:
    target = replace(toy(TLS=OWN_KEYS), openflow=OpenFlowSpec(tls=True))
    reboot = [{"do": f"switch-{way}", "switch": 1} for way in ("down", "up")]
    trace = run(tmp_path, target, *reboot, SETTLE, LINK_DOWN)
    assert flow_mods(trace, 1) and trace.summary.violation is None
    assert not (trace.summary.warnings or trace.summary.unjudged)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a switch checks no certificate")
def test_a_controller_that_shows_the_switches_a_foreign_certificate_does_not_pass(
    tmp_path: Path,
) -> None:
    foreign = trustme.CA().issue_cert("localhost").private_key_and_cert_chain_pem.bytes()
    target = replace(toy(TLS="{tls_ca} {here}/foreign.pem"), openflow=OpenFlowSpec(tls=True))
    target = replace(target, files=(*target.files, TargetFile("foreign.pem", foreign)))
    assert run(tmp_path, target, LINK_DOWN).summary.outcome.ending != "clean"


def getting_ready(if_only: str) -> Target:
    script = f"{if_only} && echo up; touch {{data_dir}}/began; exec sleep 3600"
    once = ProcessSpec("once", ("sh", "-c", script), ready=Readiness(log="up"))
    counter = ProcessSpec("counter", ("sleep", "3600"), ports={"count": LINES})
    return replace(toy(3, 0.5), processes=(once, counter))


ONLY_ONCE = getting_ready("test ! -e {data_dir}/began")
RESTART = [{"do": f"controller-{do}", "replica": 1, "process": "once"} for do in ("crash", "start")]
GIVE_UP = [SETTLE, RESTART[0]]  # so that the run's end has no process to wait for


@pytest.mark.parametrize(
    ("fields", "is_healed", "is_excused"),
    [
        ({"channel": "peer"}, False, True),
        ({"channel": "peer"}, True, False),
        ({}, False, False),
        ({"channel": "count"}, False, False),  # which nobody calls
    ],
)
def test_half_a_partition_elsewhere_may_keep_a_restarted_process_from_getting_ready(
    tmp_path: Path, fields: dict[str, str], is_healed: bool, is_excused: bool
) -> None:
    """A member of a store may go on voting for a leader that it hears, but cannot follow."""
    heal = [{"do": "heal", "replica": 2}] if is_healed else []
    lines = [{"do": "partition", "replica": 2, **fields}, *RESTART, SETTLE, *heal, *GIVE_UP]
    assert bool(run(tmp_path, ONLY_ONCE, *lines).summary.unjudged) != is_excused


@pytest.mark.parametrize("is_excused", [False, True], ids=["only a socket", "datagrams"])
def test_half_a_partition_excuses_a_process_only_if_datagrams_use_the_channel_that_is_cut(
    tmp_path: Path, is_excused: bool
) -> None:
    program = f"""if True:
        import socket, time
        own = socket.socket(type=socket.SOCK_DGRAM)
        own.bind(("127.0.0.1", {{count_port}}))
        for address in "{{count_addresses}}".split(",") * {is_excused}:
            own.sendto(b"here", ("127.0.0.1", int(address.split(":")[1])))
        print("up", flush=True)
        time.sleep(3600)
    """
    once, counter = ONLY_ONCE.processes
    counter = replace(counter, command=("{python}", "-c", program), ready=once.ready)
    cut = {"do": "partition", "replica": 2, "channel": "count"}
    trace = run(tmp_path, replace(ONLY_ONCE, processes=(once, counter)), cut, *RESTART, *GIVE_UP)
    assert bool(trace.summary.unjudged) != is_excused


NARROW_CUT = {"do": "partition", "replica": 2, "channel": "peer"}


def test_a_run_that_ends_under_half_a_partition_passes_no_process_that_hangs_at_every_restart(
    tmp_path: Path,
) -> None:
    """Only healing the partition shows that it is not what the process waits for."""
    assert run(tmp_path, ONLY_ONCE, NARROW_CUT, *RESTART).summary.unjudged


@pytest.mark.parametrize("did_so", [True, False])
def test_a_build_that_hangs_at_every_restart_passes_no_replay_under_half_a_partition(
    tmp_path: Path, did_so: bool
) -> None:
    """`did_so` says whether the recorded build's process did not get ready either."""
    old = replace(ONLY_ONCE, label="old") if did_so else getting_ready("true")
    Replayer(run(tmp_path, old, NARROW_CUT, *RESTART), ONLY_ONCE).attempt(log=tmp_path / "log")
    assert read_trace(tmp_path / "log").summary.outcome.reason is Reason.NOT_READY


def test_a_process_that_only_waits_for_half_a_partition_to_heal_passes_and_so_does_its_fix(
    tmp_path: Path,
) -> None:
    """A counter is ready once it has heard another. The replay needs no word of that from the
    recording, which the trace of an earlier release does not have.
    """
    target = counting(LINES)
    others = [{"do": "partition", "replica": replica, "channel": "count"} for replica in (0, 2)]
    trace = run(tmp_path, target, *others, *(line | {"process": "counter"} for line in RESTART))
    assert not trace.summary.unjudged
    assert any("healed at the end" in each for each in trace.summary.warnings)
    earlier = replace(trace, summary=replace(trace.summary, warnings=()))
    Replayer(earlier, replace(target, label="new")).attempt(log=tmp_path / "log")
    assert not read_trace(tmp_path / "log").summary.unjudged

"""A real gRPC client on the testbed's P4Runtime switches, under the faults of a scenario."""

import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.testbed.toys import LINK_DOWN, SETTLE, all_of, run
from winnow.fixes.comparable import misfit
from winnow.protocols.southbound import full_type_of
from winnow.testbed.errors import ControllerError, StartError
from winnow.testbed.grpc.port import GrpcPort
from winnow.trace.errors import BadInputError
from winnow.trace.events import Caught, Connection, Fate, Input, Message, Outcome, Settle, Trace
from winnow.trace.targets.devices import P4RuntimeSpec
from winnow.trace.targets.target import Check, Target, TargetFile
from winnow.trace.targets.target_file import load_target

PETREL = Path(__file__).parents[3] / "targets" / "p4runtime"
PETRELS = load_target(PETREL).p4runtime or P4RuntimeSpec()
HOST_SENDS = {"do": "host-send", "host": "h1", "to": "h3"}


def toy(replicas: int = 1, **env: str) -> Target:
    return Target(
        name="toy",
        command=("{python}", "{here}/toy.py", "{replica}", "{device_addresses}", "{here}/p4info"),
        replicas=replicas,
        env=env,
        p4runtime=PETRELS,
        check=Check(("crash", "one-master")),
        files=(
            TargetFile("toy.py", Path(__file__).with_name("toy.py").read_bytes()),
            TargetFile("p4info", (PETREL / "petrel.p4info.txtpb").read_bytes()),
        ),
    )


def since_the_inputs(trace: Trace, switch: int = 1) -> list[str]:
    """What happened at one switch from the first input to the end of the last settle."""
    first, last = (
        trace.records.index(it) for it in (all_of(trace, Input)[0], all_of(trace, Settle)[-1])
    )
    told = []
    for each in trace.records[first:last]:
        if isinstance(each, Message) and switch in (each.source, each.dest):
            told.append(full_type_of(each.data) + " lost" * (each.fate is Fate.LOST))
        elif isinstance(each, Connection) and each.switch == switch:
            told.append("opens" if each.is_open else "closes")
    return told


def warnings_of(trace: Trace) -> list[str]:
    """All but the one that a busy machine causes."""
    return [each for each in trace.summary.warnings if not each.startswith("Winnow was frozen")]


def is_clean(trace: Trace) -> bool:
    return (trace.summary.violation, trace.summary.unjudged) == (None, "")


@pytest.mark.parametrize("network", ["private", "shared"])
def test_each_grpc_message_is_one_event_and_no_frame_of_http2_is(
    network: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("WINNOW_NETWORK", network)
    trace = run(tmp_path, toy(), LINK_DOWN)
    assert since_the_inputs(trace) == ["PORT_STATUS down", "WRITE_REQUEST insert", "WRITE_REPLY"]
    assert is_clean(trace) and not warnings_of(trace)


def test_a_held_write_is_answered_only_after_its_release(tmp_path: Path) -> None:
    write = {"switch": 1, "type": "WRITE_REQUEST"}
    trace = run(
        tmp_path, toy(), {"do": "hold", **write}, LINK_DOWN, {"do": "release", "after": write}
    )
    (caught,) = all_of(trace, Caught)
    (release,) = (it for it in all_of(trace, Outcome) if it.message == caught.message)
    (reply,) = (it for it in all_of(trace, Message) if it.cause == release.message)
    assert trace.records.index(reply) > trace.records.index(release)
    assert (release.fate, full_type_of(reply.data)) == (Fate.DELIVERED, "WRITE_REPLY")


def test_to_drop_a_write_resets_the_connection(tmp_path: Path) -> None:
    trace = run(tmp_path, toy(), {"do": "drop", "switch": 1, "type": "WRITE_REQUEST"}, LINK_DOWN)
    assert since_the_inputs(trace)[1:4] == ["WRITE_REQUEST insert lost", "closes", "opens"]
    assert is_clean(trace)


def test_to_drop_a_packet_leaves_the_connection_open(tmp_path: Path) -> None:
    trace = run(
        tmp_path, toy(), {"do": "drop", "type": "PACKET_IN"}, HOST_SENDS, SETTLE, HOST_SENDS
    )
    told = since_the_inputs(trace)
    assert told[0] == "PACKET_IN ipv4 lost"
    assert set(told[1:]) == {"PACKET_IN ipv4", "PACKET_OUT ipv4"}


def test_a_backup_is_told_when_the_primary_crashes_and_takes_over(tmp_path: Path) -> None:
    trace = run(tmp_path, toy(2), {"do": "controller-crash", "replica": "master"})
    # The dying process's two sockets close one at a time, and the first may end its call alone.
    told = [each for each in since_the_inputs(trace) if each not in ("STREAM_END", "GNMI_END")]
    assert told.count("closes") == 1
    told.remove("closes")
    assert told[:2] == ["ARBITRATION_REPLY vacant", "ARBITRATION_REQUEST master"]
    assert [each.master for each in all_of(trace, Settle)] == [0, 1]
    assert is_clean(trace)


@pytest.mark.parametrize("fault", ["switch-down", "switch-power-loss"])
def test_a_switch_that_fails_tells_no_backup_that_its_primary_is_gone(
    fault: str, tmp_path: Path
) -> None:
    trace = run(tmp_path, toy(2), {"do": fault, "switch": 1})
    assert since_the_inputs(trace) == ["closes", "closes"]


def test_grpcs_backoff_after_a_long_outage_is_no_violation(tmp_path: Path) -> None:
    # Its fifth call comes after 7.4 to 11.1 s, and the next 5.2 s later at the least.
    outages = [{"do": "switch-down", "switch": switch} for switch in (1, 2)]
    ends = [
        {"do": "switch-up", "switch": 1, "wait": 11.5},
        {"do": "switch-up", "switch": 2, "wait": 8},
    ]
    trace = run(tmp_path, toy(), *outages, *ends)
    last_call = [each for each in all_of(trace, Connection) if each.is_open][-1]
    assert last_call.switch == 2
    assert is_clean(trace)


def test_grace_does_not_begin_when_only_the_connection_for_gnmi_is_back(tmp_path: Path) -> None:
    trace = run(tmp_path, toy(LATE="arbitrate"), {"do": "channel-reset", "switch": 1, "replica": 0})
    told = since_the_inputs(trace)
    assert told.index("GNMI_SUBSCRIBE_REQUEST") < told.index("ARBITRATION_REQUEST master")
    assert is_clean(trace)


def test_a_switch_listens_again_though_a_copy_of_its_old_socket_is_still_open(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with ExitStack() as copies:
        want = GrpcPort.want

        def want_and_copy(port: GrpcPort, switch: int) -> None:
            want(port, switch)
            copies.callback(os.close, os.dup(port._listeners[switch].fileno()))

        monkeypatch.setattr(GrpcPort, "want", want_and_copy)
        reboot = ({"do": each, "switch": 1} for each in ("switch-down", "switch-up"))
        assert is_clean(run(tmp_path, toy(), *reboot))


def test_a_controller_that_never_calls_again_leaves_the_switch_without_a_master(
    tmp_path: Path,
) -> None:
    trace = run(tmp_path, toy(GIVES_UP=""), {"do": "channel-reset", "switch": 1, "replica": 0})
    assert trace.summary.violation and trace.summary.violation.invariant == "one-master"


def test_to_close_the_connection_for_gnmi_leaves_the_replica_master(tmp_path: Path) -> None:
    trace = run(tmp_path, toy(GIVES_UP=""), LINK_DOWN, SETTLE, {**LINK_DOWN, "do": "link-up"})
    assert since_the_inputs(trace)[3:] == ["GNMI_END", "GNMI_END"]
    assert is_clean(trace)


def test_compressed_writes_and_reads_beyond_the_clients_window_arrive_whole(tmp_path: Path) -> None:
    assert "read 4000" in run(tmp_path, toy(ENTRIES="4000"), SETTLE).summary.log_tails[0]


def test_a_controller_can_call_with_tls_and_verify_each_switch(tmp_path: Path) -> None:
    trace = run(
        tmp_path, replace(toy(CA="{tls_ca}"), p4runtime=replace(PETRELS, tls=True)), LINK_DOWN
    )
    assert is_clean(trace) and "WRITE_REPLY" in since_the_inputs(trace)


def test_a_method_that_the_switches_lack_is_refused_with_a_warning(tmp_path: Path) -> None:
    trace = run(tmp_path, toy(REBOOTS=""), LINK_DOWN)
    assert warnings_of(trace) == ["the switches do not serve /gnoi.system.System/Reboot"]
    assert "PORT_STATUS down" in since_the_inputs(trace)


@pytest.mark.parametrize("path", ["/gnoi.system.System/Reboot", "/gnmi.gNMI/Get"])
def test_a_controller_is_not_blamed_for_dying_of_a_call_that_is_not_served(
    tmp_path: Path, path: str
) -> None:
    with pytest.raises(ControllerError, match=r"only because .*(not serve|no /system)"):
        run(tmp_path, toy(DIES_AFTER=path), LINK_DOWN)


def test_a_crash_counts_after_a_refusal_that_the_controller_has_survived_before(
    tmp_path: Path,
) -> None:
    trace = run(tmp_path, toy(REBOOTS="", DIES_AFTER="/gnoi.system.System/Reboot"), LINK_DOWN)
    assert trace.summary.violation and trace.summary.violation.invariant == "crash"


@pytest.mark.parametrize(
    ("env", "advice"),
    [
        ({"MUTE": ""}, "It must call the switches at {device_addresses}"),
        ({"CA": "{tls_ca}"}, "set `tls = true` under [p4runtime]"),
    ],
)
def test_a_controller_that_cannot_work_gets_advice_and_no_verdict(
    env: dict[str, str], advice: str, tmp_path: Path
) -> None:
    with pytest.raises(StartError) as raised:
        run(tmp_path, toy(1, **env), SETTLE)
    assert advice in str(raised.value)


def test_an_unmapped_table_gives_no_verdict_on_forwarding_and_is_named(tmp_path: Path) -> None:
    target = replace(
        toy(), p4runtime=P4RuntimeSpec(), check=Check(("crash", "blackhole"), 0.5, 5.0)
    )
    summary = run(tmp_path, target, LINK_DOWN).summary
    assert summary.violation is None and 'nothing maps the table "l2"' in summary.unjudged


def test_without_the_extra_a_run_says_what_to_install(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("winnow.fabric.by_protocol._OF_THE_EXTRA", ("no-such-package",))
    with pytest.raises(BadInputError, match=r"winnow-farm\[grpc\]"):
        run(tmp_path, toy(), SETTLE)


@pytest.mark.parametrize(
    "spec",
    [replace(PETRELS, preloaded="{here}/p4info"), replace(PETRELS, actions={"drop": "flood"})],
)
def test_a_build_whose_switches_behave_otherwise_cannot_be_called_a_fix(
    spec: P4RuntimeSpec,
) -> None:
    assert misfit(toy(), replace(toy(), p4runtime=spec)) and not misfit(toy(), toy())


@pytest.mark.parametrize(
    "change",
    [
        {"tables": ("l2", "acl")},
        {"defaults": {"l2": "punt"}},
        {"first": {}},
        {"first": {"arp": "flood", "lldp": "drop"}},
        {"cpu_port": 3},
    ],
)
def test_a_build_whose_mapping_takes_a_frame_another_way_cannot_be_compared(
    change: dict[str, object],
) -> None:
    spec = replace(PETRELS, defaults={"l2": "drop"}, first={"arp": "flood"}, cpu_port=255)
    recorded = replace(toy(), p4runtime=spec)
    assert misfit(recorded, replace(recorded, p4runtime=replace(spec, **change)))
    grown = replace(spec, tables=("acl", "vlans", "l2"), defaults={"l2": "drop", "vlans": "drop"})
    assert not misfit(recorded, replace(recorded, p4runtime=grown))


def test_a_scenario_cannot_name_a_type_of_the_other_protocol(tmp_path: Path) -> None:
    with pytest.raises(BadInputError, match='no message type "FLOW_MOD"'):
        run(tmp_path, toy(), {"do": "hold", "type": "FLOW_MOD"})


@pytest.mark.parametrize(
    ("tables", "advice"),
    [("", "add the table"), ("[p4runtime]\n[openflow]\ntls = true", "does not go with")],
)
def test_a_target_file_that_mixes_the_protocols_is_refused(
    tables: str, advice: str, tmp_path: Path
) -> None:
    (tmp_path / "target.toml").write_text(f'command = ["true", "{{device_addresses}}"]\n{tables}')
    with pytest.raises(BadInputError, match=advice):
        load_target(tmp_path)


def test_an_openflow_run_loads_neither_protobuf_nor_h2() -> None:
    modules = "winnow.cli.main, winnow.testbed.recorder, winnow.report.listing"
    program = f"import sys, {modules}; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert not {"google.protobuf", "h2", "winnow.fabric.grpc"} & set(loaded)

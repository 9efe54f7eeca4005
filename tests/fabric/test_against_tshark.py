"""Wireshark's dissector reads every kind of message that a switch sends."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.fabric import messages as of
from tests.fabric.rig import Rig
from tests.fabric.traffic import Traffic

pytestmark = pytest.mark.skipif(not shutil.which("tshark"), reason="needs tshark (Debian: tshark)")

# Open vSwitch takes a mask on a port and Faucet sends them, but OpenFlow 1.3 and tshark know none.
MASKED_TCP_PORT = bytes.fromhex("80001b04")

ABOUT_THE_FRAME_INSIDE = ("Connection establish request", "Source MAC must not", "Duplicate IP")

Decoded = dict[str, list[str]]
FIELDS = (
    "openflow_v4.type",
    "openflow_v4.length",
    "openflow_v4.multipart_reply.type",
    "openflow_v4.switch_features.datapath_id",
    "openflow_v4.port.port_no",
    "openflow_v4.port.name",
    "openflow_v4.port.state.link_down",
    "openflow_v4.role_reply.generation_id",
    "openflow_v4.flow_stats.priority",
    "openflow_v4.flow_stats.duration_sec",
    "ip.dst",
    "ip.checksum.status",
    "_ws.expert.message",
    "_ws.malformed",
)


def decode(messages: list[bytes], folder: Path) -> list[Decoded]:
    dump, capture = folder / "dump.txt", folder / "capture.pcapng"
    dump.write_text("".join(f"000000 {message.hex(' ')}\n" for message in messages))
    subprocess.run(["text2pcap", "-q", "-T", "50000,6653", dump, capture], check=True)
    command = ["tshark", "-n", "-r", str(capture), "-T", "json", "-o", "ip.check_checksum:TRUE"]
    # The frames' payloads are zeros, which are no business of the DNS or HTTP dissectors.
    command += ["--disable-protocol", "dns", "--disable-protocol", "http"]
    command += ["-o", "tcp.analyze_sequence_numbers:FALSE"]
    for field in FIELDS:
        command += ["-e", field]
    packets = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)
    return [packet["_source"]["layers"] for packet in packets]


def all_that_a_switch_says() -> list[bytes]:
    rig, traffic = Rig(), Traffic(seed=1)
    rig.network.connect(1, 0)
    rig.send(of.HELLO, of.role_request(of.MASTER, 3), of.role_request(of.MASTER, 2))
    for _ in range(600):
        rig.send(traffic.command(), traffic.packet_out())
    rig.send(*of.REQUESTS, of.meter_mod(0, 1))
    rig.network.expire(1e6)
    rig.send(of.flow_mod(instructions=of.apply(of.output(of.CONTROLLER)), priority=999))
    rig.network.set_link(1, 2, False, 0.0)
    rig.network.move_host("red1", 1, 20, 0.0)
    rig.network.expect([], ["udp:9", "tcp:22", "icmp", "broadcast"])
    rig.network.host_send("red1", "red2", 0.0)
    return [message for _, replica, message in rig.network.outbox if replica == 0]


def test_tshark_decodes_all_that_a_switch_sends(tmp_path: Path) -> None:
    messages = all_that_a_switch_says()
    decoded = decode(messages, tmp_path)
    for message, packet in zip(messages, decoded, strict=True):
        assert packet["openflow_v4.length"][0] == str(len(message))
        assert "_ws.malformed" not in packet, message.hex()
        notes = set(packet.get("_ws.expert.message", []))
        notes -= {note for note in notes if note.startswith(ABOUT_THE_FRAME_INSIDE)}
        assert notes <= ({"Undecoded Data"} if MASKED_TCP_PORT in message else set())
        assert set(packet["ip.checksum.status"]) == {"1"}
    types = {int(packet["openflow_v4.type"][0]) for packet in decoded}
    assert types == {0, 1, 3, 6, 8, 10, 11, 12, 19, 21, 23, 25, 27}
    parts = [packet.get("openflow_v4.multipart_reply.type", []) for packet in decoded]
    assert {int(part) for found in parts for part in found} == set(range(14))


def test_tshark_reads_the_values_that_were_meant(tmp_path: Path) -> None:
    rig = Rig()
    rig.send(of.flow_mod(instructions=of.apply(of.output(of.CONTROLLER)), priority=77), switch=2)
    rig.send(of.FEATURES_REQUEST, of.role_request(of.MASTER, 42), switch=2)
    rig.send(of.flow_statistics(), switch=2, now_s=12.5)
    rig.network.set_link(2, 3, False, 0.0)
    rig.network.host_send("red2", "blue3", 0.0)
    sent = [data for switch, replica, data in rig.network.outbox if (switch, replica) == (2, 0)]
    features, role, flows, status, packet_in = decode(sent, tmp_path)
    assert int(features["openflow_v4.switch_features.datapath_id"][0], 0) == 2
    assert int(role["openflow_v4.role_reply.generation_id"][0], 0) == 42
    assert flows["openflow_v4.flow_stats.priority"] == ["77"]
    assert flows["openflow_v4.flow_stats.duration_sec"] == ["12"]
    assert status["openflow_v4.port.port_no"] == ["3"]
    assert status["openflow_v4.port.name"] == ["s2-eth3"]
    assert status["openflow_v4.port.state.link_down"] in (["1"], ["True"])
    assert packet_in["ip.dst"][-1] == "10.0.0.3"

"""The exports of a real run, read back by tshark and by the rules of Perfetto's format."""

import json
import shutil
import subprocess
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from tests.report.examples import BARRIER_REQUEST, trace_of
from tests.testbed.toys import LINK_DOWN, SETTLE, TO_SWITCH_1, all_of, run, toy
from winnow.cli.main import app
from winnow.trace.events import NO_CAUSE, Fate, Message, Trace
from winnow.trace.file import encode_trace

needs_tshark = pytest.mark.skipif(not shutil.which("tshark"), reason="tshark is not installed")


@pytest.fixture(scope="module")
def trace(tmp_path_factory: pytest.TempPathFactory) -> Trace:
    reboot = [{"do": "switch-down", "switch": 3}, SETTLE, {"do": "switch-up", "switch": 3}]
    lines = [{"do": "drop", **TO_SWITCH_1}, LINK_DOWN, SETTLE, *reboot, SETTLE]
    return run(tmp_path_factory.mktemp("run"), toy(replicas=2), *lines)


def exported(trace: Trace, kind: str, folder: Path) -> Path:
    source, out = folder / "run.trace", folder / kind
    source.write_bytes(encode_trace(trace))
    done = CliRunner().invoke(app, ["export", str(source), "--format", kind, "-o", str(out)])
    assert done.exit_code == 0, done.output
    return out


def tshark(capture: Path, wanted: str, field: str) -> list[str]:
    checks = ["-o", "tcp.check_checksum:TRUE", "-o", "ip.check_checksum:TRUE"]
    command = ["tshark", "-n", "-r", str(capture), *checks, "-Y", wanted, "-Tfields", "-e", field]
    done = subprocess.run(command, capture_output=True, text=True, check=True)
    return done.stdout.splitlines()


@needs_tshark
def test_tshark_decodes_every_openflow_message_and_finds_no_fault(
    trace: Trace, tmp_path: Path
) -> None:
    capture = exported(trace, "pcapng", tmp_path)
    sent = [each.data[1] for each in all_of(trace, Message) if max(each.source, each.dest) >= 0]
    assert [int(line) for line in tshark(capture, "openflow_v4", "openflow_v4.type")] == sent
    faults = "_ws.malformed || tcp.analysis.flags || _ws.expert.severity >= warning"
    assert tshark(capture, faults, "frame.number") == []


@needs_tshark
def test_the_inputs_and_what_was_lost_are_comments(trace: Trace, tmp_path: Path) -> None:
    comments = tshark(exported(trace, "pcapng", tmp_path), "frame.comment", "frame.comment")
    assert "input 1: link 1-2 goes down" in comments
    assert "lost: it never arrived" in comments


@needs_tshark
def test_the_largest_message_is_split_and_put_together_again(tmp_path: Path) -> None:
    trace = trace_of()
    echo = bytes.fromhex("0402ffff00000001").ljust(0xFFFF, b"x")
    messages = (
        Message(10**6, ~1, 3, data, NO_CAUSE, Fate.DELIVERED) for data in (echo, BARRIER_REQUEST)
    )
    trace = replace(trace, records=[*trace.records, *messages])
    types = tshark(exported(trace, "pcapng", tmp_path), "openflow_v4", "openflow_v4.type")
    assert types[-2:] == ["2", "20"]


def test_in_perfetto_each_delivery_is_a_flow_between_two_slices(
    trace: Trace, tmp_path: Path
) -> None:
    events = json.loads(exported(trace, "perfetto", tmp_path).read_text())["traceEvents"]
    slices = defaultdict(list)
    for event in events:
        if event["ph"] == "X":
            slices[event["tid"]].append((event["ts"], event["ts"] + event["dur"]))
    for track in slices.values():
        assert all(end <= start for (_, end), (start, _) in pairwise(track))

    starts = {event["id"]: event for event in events if event["ph"] == "s"}
    ends = [event for event in events if event["ph"] == "f"]
    assert len(ends) == Counter(each.fate for each in all_of(trace, Message))[Fate.DELIVERED]
    for end in ends:
        assert starts[end["id"]]["ts"] < end["ts"]
        for event in (starts[end["id"]], end):
            assert (event["ts"], event["ts"] + 1) in slices[event["tid"]]
    assert "input 1: link 1-2 goes down" in [event["name"] for event in events]

"""TCP between routers, with a small program in place of a daemon. Router 1 calls router 3, which
is two links away, so that router 2's kernel forwards the segments.
"""

import json
import shutil
import sys
from pathlib import Path
from zlib import crc32

import pytest
from msgspec.structs import replace

from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.trace.events import Message, Trace
from winnow.trace.file import read_trace
from winnow.trace.output import output_of
from winnow.trace.scenarios.scenario import load_scenario
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology import Link, Topology

pytestmark = pytest.mark.skipif(not shutil.which("ip"), reason="iproute2 is not installed")

LINE = Topology((1, 2, 3), (Link(1, 2, 2, 1), Link(2, 3, 3, 2)), ())
TARGET = """
[routers.files]
"start.sh" = '''
ip address add 192.0.2.{{ switch }}/32 dev lo
{%% for link in links if link.port < 9 %%}
ip route add {{ "192.0.2.%%d" | format(link.neighbour) if switch == 2 else "default" }} \\
  via {{ link.neighbour_address }}
{%% endfor %%}
exec %s -u $1/talk.py {{ switch }}
'''
"talk.py" = '''
import socket, sys, time, zlib
if sys.argv[1] == "3":
    server = socket.create_server(("", 179))
    print("listening")
    peer, _ = server.accept()
    try:
        for line in peer.makefile("rb"):
            print("heard", line[:8].strip().decode(), zlib.crc32(line))
        print("closed")
    except ConnectionResetError:
        print("reset")
elif sys.argv[1] == "1":
    print("listening")
    time.sleep(3)
    peer = socket.create_connection(("192.0.2.3", 179), source_address=("192.0.2.1", 0))
    for number in range(6):
        peer.sendall(b"%%-8d" %% number + bytes(range(32, 127)) * 1000 * number + b"\\n")
        time.sleep(2)
    peer.close()
else:
    print("listening")
time.sleep(1000)
'''

[[process]]
name = "talk"
command = ["sh", "{state_dir}/start.sh", "{state_dir}"]
ports = { talk = { port = 179, framing = "lines", reliable = true } }
ready = { log = "listening" }

[check]
invariants = ["crash"]
grace = 1
"""
LATER = {"do": "settle", "wait": 40}


def run(folder: Path, *lines: object, topology: Topology = LINE) -> Trace:
    (folder / "target.toml").write_text(TARGET % sys.executable)
    (scenario := folder / "scenario.jsonl").write_text("\n".join(map(json.dumps, lines)))
    target, out = load_target(folder), folder / "run.trace"
    record(target, topology, load_scenario(scenario, topology, 1, target=target), out, Options())
    return read_trace(out)


def heard_by_router_3(trace: Trace) -> list[str]:
    texts = (line.text for line in output_of(trace) if line.replica == 3)
    return [text.removeprefix("talk: ") for text in texts if not text.startswith("kernel: ")][1:]


def outage(begin_s: float, fault: dict[str, object], end: dict[str, object]) -> list[object]:
    return [{**fault, "wait": begin_s}, {**end, "wait": 5}]


FAR_LINK = {"a": 2, "b": 3}
FAULTS = {
    "none": [],
    "a silent first link": outage(
        3, {"do": "link-silent", "a": 1, "b": 2}, {"do": "link-up", "a": 1, "b": 2}
    ),
    "a silent link on the way": outage(
        3, {"do": "link-silent", **FAR_LINK}, {"do": "link-up", **FAR_LINK}
    ),
    "a lossy link on the way": outage(
        3, {"do": "link-lossy", "percent": 20, **FAR_LINK}, {"do": "link-up", **FAR_LINK}
    ),
    "lost acknowledgements": outage(
        3, {"do": "link-silent", "way": "in", **FAR_LINK}, {"do": "link-up", **FAR_LINK}
    ),
    "a call across a silent link": outage(
        0, {"do": "link-silent", **FAR_LINK}, {"do": "link-up", **FAR_LINK}
    ),
    "a call across a partition": outage(
        0, {"do": "partition", "replica": 3}, {"do": "heal", "replica": 3}
    ),
    "a reader that is paused": outage(
        3, {"do": "controller-pause", "replica": 3}, {"do": "controller-resume", "replica": 3}
    ),
    "a hold": outage(0, {"do": "hold", "from": 1, "to": 3}, {"do": "release", "from": 1}),
}


@pytest.mark.parametrize("fault", FAULTS.values(), ids=FAULTS)
def test_a_stream_arrives_whole_and_in_order_in_skipped_time(
    tmp_path: Path, fault: list[object]
) -> None:
    trace = run(tmp_path, *fault, LATER)
    messages = [each for each in trace.records if isinstance(each, Message)]
    assert [(~each.source, ~each.dest) for each in messages] == [(1, 3)] * 6
    expected = [f"heard {at} {crc32(each.data)}" for at, each in enumerate(messages)]
    assert heard_by_router_3(trace) == [*expected, "closed"]
    assert len(messages[-1].data) == 8 + 95 * 5000 + 1
    assert (trace.summary.warnings, trace.summary.why_real_time) == ((), "")


@pytest.mark.parametrize("wait_s", [0, 2.5])
def test_a_connection_between_loopbacks_takes_a_detour_when_its_link_fails(
    tmp_path: Path, wait_s: float
) -> None:
    """In the longer wait, router 1 sends a message into the dead link."""

    def reroute(router: int, neighbour: str) -> dict[str, object]:
        words = f"ip route replace 192.0.2.{4 - router} via {neighbour}"
        return {"do": "run", "replica": router, "command": words.split()}

    trace = run(
        tmp_path,
        reroute(1, "100.64.1.19"),
        reroute(3, "100.64.1.18"),
        {"do": "link-down", "a": 1, "b": 3, "wait": 4},
        reroute(1, "100.64.1.5") | {"wait": wait_s},
        reroute(3, "100.64.2.6"),
        LATER,
        topology=replace(LINE, links=(*LINE.links, Link(1, 9, 3, 9))),
    )
    heard = [each.split()[:2] for each in heard_by_router_3(trace)]
    assert heard == [*(["heard", str(at)] for at in range(6)), ["closed"]]


def test_a_connection_that_is_reset_ends_so_at_its_far_end(tmp_path: Path) -> None:
    reset = {"do": "channel-reset", "replica": 3, "wait": 3}
    trace = run(tmp_path, reset, {"do": "settle", "wait": 0.5})
    assert heard_by_router_3(trace)[-1] == "reset"


def test_the_peer_of_a_killed_process_sees_its_connection_close(tmp_path: Path) -> None:
    trace = run(tmp_path, {"do": "controller-crash", "replica": 1, "wait": 3}, LATER)
    assert heard_by_router_3(trace)[-1] == "closed"

"""Winnow sits only on TCP connections, so a partition does not stop datagrams."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.testbed.toys import LINK_DOWN, SETTLE, all_of, run, toy
from winnow.replay.driver import Replayer
from winnow.trace.events import StateChange, Trace
from winnow.trace.file import read_trace
from winnow.trace.targets.target import Target

PARTITION = {"do": "partition", "replica": 0}
# The toy's news goes over UDP, by the same addresses.
OVER_UDP = """
    class Listener(asyncio.DatagramProtocol):
        def datagram_received(self, data, _):
            print("heard", data.decode().strip())

    make = asyncio.get_running_loop().create_datagram_endpoint
    sender, _ = await make(Listener, ("127.0.0.1", peer_port))

    class Peer(str):
        def write(self, data):
            sender.sendto(data, ("127.0.0.1", int(self.split(":")[1])))

    peer_writers.extend(map(Peer, peers[1:]))
"""


def over_udp(keeps_tcp: bool = False, **env: str) -> Target:
    target = toy(3, 0.5, 30, **env)
    (file,) = target.files
    source = file.content.decode().replace("    tls = None\n", f"{OVER_UDP}    tls = None\n")
    if not keeps_tcp:
        source = source.replace("peers[1:] if replica == 0 else ()", "()")
    return replace(target, files=(replace(file, content=source.encode()),))


def why_unjudged(folder: Path, trace: Trace, build: Target) -> str:
    Replayer(trace, build).attempt(log=folder / "log")
    return read_trace(folder / "log").summary.unjudged


@pytest.mark.parametrize("target", [toy(3, 0.5), over_udp(), over_udp(keeps_tcp=True)])
def test_a_run_says_if_its_partition_lets_datagrams_through(tmp_path: Path, target: Target) -> None:
    summary = run(tmp_path, target, PARTITION, LINK_DOWN).summary
    assert not (summary.violation or summary.unjudged)
    assert any("UDP" in each for each in summary.warnings) == (target != toy(3, 0.5))


def test_a_build_is_not_cleared_because_it_has_moved_out_of_the_partitions_reach(
    tmp_path: Path,
) -> None:
    trace = run(tmp_path, toy(3, 0.5), LINK_DOWN, SETTLE, PARTITION)
    assert "UDP" in why_unjudged(tmp_path, trace, over_udp())
    assert "UDP" not in why_unjudged(tmp_path, trace, over_udp(keeps_tcp=True))


def test_but_one_that_was_always_out_of_it_is_judged(tmp_path: Path) -> None:
    trace = run(tmp_path, over_udp(MODE="crash"), PARTITION, LINK_DOWN)
    older = replace(trace, summary=replace(trace.summary, failed_inputs=()))
    assert not any("UDP" in why_unjudged(tmp_path, each, over_udp()) for each in (trace, older))


@pytest.mark.xfail(strict=True, reason="journal/bug-a-partition-lets-datagrams-through.md")
def test_a_partition_stops_datagrams_too(tmp_path: Path) -> None:
    trace = run(tmp_path, over_udp(), PARTITION, LINK_DOWN, {"do": "settle", "wait": 1})
    assert "heard" not in {each.name for each in all_of(trace, StateChange)}

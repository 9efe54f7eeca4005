"""Compares the two ways of telling which process has called a port.

    python -m bench.callers

Three replicas each make 1,000 connections to a peer, send a line on each, and hang up, at once or
after an answer. It prints how many calls Winnow put down to the right replica, and what one took.
"""

import os
import statistics
import tempfile
from pathlib import Path

from winnow.testbed.channels.choosing import NETWORK_VARIABLE
from winnow.testbed.recorder import record
from winnow.trace.events import Message, StateChange
from winnow.trace.file import read_trace
from winnow.trace.targets.processes import ChannelSpec, OpenFlowSpec, ProcessSpec, Readiness
from winnow.trace.targets.target import StatePattern, Target
from winnow.trace.topologies.topology import Topology

CALLS = 1000
CALLER = """
import socket, statistics, sys, threading, time
me, port, peers, waits, calls = sys.argv[1:]
server = socket.create_server(("127.0.0.1", int(port)), backlog=2000)
def serve():
    while True:
        with server.accept()[0] as connection:
            connection.recv(99)
            connection.sendall(b"ok\\n" if waits else b"")
threading.Thread(target=serve).start()
time.sleep(0.5)
address = ("127.0.0.1", int(peers.split(",")[int(me) - 1].split(":")[1]))
times = []
for _ in range(int(calls)):
    with socket.socket() as connection:
        began = time.perf_counter()
        connection.connect(address)
        times.append(time.perf_counter() - began)
        connection.sendall(me.encode() + b"\\n")
        waits and connection.recv(99)
    time.sleep(0.002)
print("connect took", statistics.median(times))
"""


def measure(network: str, waits: bool, out: Path) -> str:
    os.environ[NETWORK_VARIABLE] = network
    arguments = ("{replica}", "{peer_port}", "{peers}", "yes" * waits, str(CALLS))
    command = ("{python}", "-c", CALLER, *arguments)
    target = Target(
        name="callers",
        command=(),
        replicas=3,
        processes=(ProcessSpec("caller", command, ready=Readiness(log="connect took")),),
        peers=ChannelSpec("lines"),
        states=(StatePattern("took", r"connect took (?P<seconds>\S+)"),),
        openflow=OpenFlowSpec(own_switches=True),
    )
    record(target, Topology(switches=()), [], out)
    records = read_trace(out).records
    calls = [each for each in records if isinstance(each, Message) and each.data != b"ok\n"]
    known = sum(int(each.data) == ~each.source for each in calls)
    took_s = [float(each.groups[0][1]) for each in records if isinstance(each, StateChange)]
    return f"{known:,} of {len(calls):,} known, connect {statistics.median(took_s) * 1e6:.0f} us"


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        for waits in (True, False):
            for network in ("private", "shared") * 3:
                caller = "waits for an answer" if waits else "hangs up at once"
                print(f"{caller}, {network}: {measure(network, waits, Path(folder) / 'run.trace')}")


if __name__ == "__main__":
    main()

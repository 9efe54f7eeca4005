"""Shows that Winnow's faults on connections do nothing to etcd that a real network could not.

    python -m bench.etcd_under_faults [RUNS [FIRST_SEED]]

A writer on each of three replicas puts keys over gRPC as fast as it can, through random partitions,
drops, resets and slow channels. No member may exit, no connection may misfit its framing, and at
the end every member must hold every key whose write was acknowledged.
"""

import random
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from winnow.testbed.recorder import record
from winnow.trace.scenarios.kinds import undo_of
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology import Topology

FAULTS = 30
TARGET = """
replicas = 3
openflow.own_switches = true
lists.cluster = "r{replica}=http://{raft_address}"

[[process]]
name = "etcd"
command = ["etcd", "--name", "r{replica}", "--data-dir", "{data_dir}",
           "--initial-cluster", "{cluster}", "--pre-vote",
           "--heartbeat-interval", "30", "--election-timeout", "300",
           "--listen-peer-urls", "http://127.0.0.1:{raft_port}",
           "--initial-advertise-peer-urls", "http://{raft_address}",
           "--listen-client-urls", "http://127.0.0.1:{store_port}",
           "--advertise-client-urls", "http://{store_address}"]
ports = { raft = "FRAMING", store = "http2" }
ready = { log = "ready to serve client requests" }

[[process]]
name = "writer"
needs = ["etcd"]
command = ["sh", "-c", '''n=0; until [ -e FOLDER/stop ]; do n=$((n + 1)); key=k{replica}-$n
    etcdctl --endpoints {store_address} --command-timeout 1s put $key $(seq -s. 2000) &&
    echo $key >> FOLDER/acknowledged; done; exec sleep 3600''']
"""
READ_BACK = (
    "for try in 1 2 3 4; do etcdctl --endpoints 127.0.0.1:{store_port} get --prefix k --keys-only"
    " > FOLDER/held-{replica} && break; done"
)


def faults(chance: random.Random) -> Iterator[Line]:
    for _ in range(FAULTS):
        replica, peer = chance.sample(range(3), 2)
        fault = chance.choice(
            (
                Line("partition", replica=replica),
                Line("partition", replica=replica, peer=peer),
                Line("partition", replica=replica, way=chance.choice(("in", "out"))),
                Line("partition", replica=replica, channel="store"),
                Line("channel-slow", replica=replica, delay_s=chance.uniform(0.005, 0.2)),
                Line("channel-reset", replica=replica, process="etcd"),
                Line("drop", selector=Selector(sender=replica)),
            )
        )
        yield fault
        yield Line("release", selector=Selector(), wait_s=chance.uniform(0.05, 0.7))  # a wait
        if recovery := undo_of(fault):
            yield recovery


def run(seed: int, framing: str, folder: Path) -> str:
    text = TARGET.replace("FRAMING", framing).replace("FOLDER", str(folder))
    (folder / "target.toml").write_text(text)
    stop = Line("run", replica=0, command=("touch", f"{folder}/stop"))
    command = ("sh", "-c", READ_BACK.replace("FOLDER", str(folder)))
    reads = [Line("run", replica=replica, command=command, wait_s=1.5) for replica in range(3)]
    lines = [*faults(random.Random(seed)), stop, SETTLE, *reads]
    summary = record(load_target(folder), Topology(switches=()), lines, None)
    if summary.violation:
        return summary.violation.witnesses[0].text
    acknowledged = set((folder / "acknowledged").read_text().split())
    held = [set((folder / f"held-{replica}").read_text().split()) for replica in range(3)]
    missing = sum(len(acknowledged - keys) for keys in held)
    counts = f"{summary.events:,} events, {len(acknowledged):,} writes, {missing} missing"
    return "; ".join([counts, *summary.warnings])


def main(runs: int = 10, first_seed: int = 1) -> None:
    for seed in range(first_seed, first_seed + runs):
        framing = ("opaque", "http1")[seed % 2]
        with tempfile.TemporaryDirectory() as folder:
            print(f"seed {seed}, raft as {framing}: {run(seed, framing, Path(folder))}", flush=True)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))

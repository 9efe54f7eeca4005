"""Measures what real frames, the blame for flooded ones, and the watch on the log cost.

python -m bench.real_frames [TOPOLOGY [SEED]]
"""

import sys
import time
from itertools import permutations
from random import Random

import networkx

from bench.fabric import Bench, report, timed
from winnow.fabric.checking.invariants import Checker
from winnow.testbed.logs.log_watch import LogWatch
from winnow.testbed.system.addresses import ProcessId
from winnow.trace.targets.target import Check, Target
from winnow.trace.topologies.topology_file import load_topology

LINE = "2024-03-01 09:00:01,123 INFO [installer] replica 2 has written 17 entries to switch 311"


def measure_frames(bench: Bench) -> None:
    bench.send(bench.routes())
    first: list[float] = []
    with timed(first):
        assert bench.checker.check() is None
    report("routed: first check", first)
    costs_s: list[float] = []
    for sender, addressee in permutations(bench.topology.hosts, 2):
        if sender.tenant == addressee.tenant:
            with timed(costs_s):
                bench.network.host_send(sender.name, addressee.name, 0.0)
                assert bench.checker.check() is None
    report("routed: a real frame, and the check after it", costs_s)


def measure_blame(bench: Bench) -> None:
    tree = networkx.minimum_spanning_tree(bench.graph)
    bench.flood(tree)
    checker = Checker(bench.network, ["blackhole"], {})
    first: list[float] = []
    with timed(first):
        assert checker.check() is None
    report("flooded: first check", first)
    costs_s: list[float] = []
    for _ in range(5):
        ends = bench.random.sample(sorted({host.switch for host in bench.topology.hosts}), 2)
        one, other = networkx.shortest_path(tree, ends[0], ends[1])[:2]
        bench.network.set_link(one, other, False, 0.0)
        with timed(costs_s):
            assert checker.check()
        bench.network.set_link(one, other, True, 0.0)
    report("flooded: a check that finds a blackhole", costs_s)


def measure_log() -> None:
    watch, process = LogWatch(Target(check=Check(never=("CRITICAL",)))), ProcessId(0, "controller")
    costs_s: list[float] = []
    for _ in range(5):
        with timed(costs_s):
            for _ in range(1000):
                watch.saw(process, LINE)
                watch.may_have_missed(LINE)
    report("a thousand log lines", costs_s)


def main(spec: str = "fat-tree:400", seed: str = "") -> None:
    topology, random = load_topology(spec), Random(seed or time.time_ns())
    measure_frames(Bench(topology, random))
    measure_blame(Bench(topology, random))
    measure_log()


if __name__ == "__main__":
    main(*sys.argv[1:])

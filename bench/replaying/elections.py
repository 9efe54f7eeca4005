"""Measures how often an ordering decides an election, and whether it breaks a sound controller.

    python -m bench.replaying.elections --targets kestrel osprey --runs 20
    python -m bench.replaying.elections --targets osprey --real-time
    python -m bench.replaying.elections --targets osprey --unordered

Each run has the planted bugs off. It cuts the leader off five times, in ways drawn by chance, and
each time names the replica that is to succeed it. `--unordered` leaves it to chance.
"""

import argparse
import os
import random
import tempfile
from collections import Counter
from functools import partial
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from bench.found.subjects import TARGETS
from bench.replaying.seats import in_processes
from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.trace.events import Input, Message, StateChange
from winnow.trace.file import read_trace
from winnow.trace.scenarios.kinds import RECOVERY_OF
from winnow.trace.scenarios.lines import SETTLE, Line, Ordering, Selector
from winnow.trace.scenarios.selecting import selects
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

_ELECTIONS_IN_A_RUN = 5


class Electorate(NamedTuple):
    target_file: str
    process: str
    victory: Selector
    leader: str  # as a scenario calls it
    backups: tuple[str, str]
    timeout_s: float  # about the shortest that its election timer draws
    topology: str = "leaf-spine:8"


def _of_store(target_file: str, process: str, role: str, timeout_s: float) -> Electorate:
    backups = (f"backup of {role}", f"other of {role}")
    return Electorate(target_file, process, Selector(state=role), role, backups, timeout_s)


_CLAIM = Selector(direction="to-switch", type="ROLE_REQUEST", subtype="master")
ELECTORATES = {
    "kestrel": Electorate(
        "kestrel/target.toml", "controller", _CLAIM, "master", ("backup", "other"), 0.25
    ),
    "osprey": _of_store("osprey/target.toml", "etcd", "store-leader", 0.5),
    "gannet": _of_store("gannet/target.toml", "zookeeper", "store-leader", 0.2),
    "ovn": _of_store("ovn/target.toml", "sb", "sb-leader", 1.0)._replace(topology="none"),
}


def _scenario(electorate: Electorate, chance: random.Random, is_ordered: bool) -> list[Line]:
    """Before each fault, a line that does nothing gives the chosen winner a name."""
    lines = []
    for number in range(_ELECTIONS_IN_A_RUN):
        winner, old = f"winner-{number}", f"old-{number}"
        process = None if electorate.leader == "master" else electorate.process
        do = chance.choice(["controller-crash", "controller-pause", "partition"])
        fault = Line(do, replica=electorate.leader, process=process, alias=old)  # type: ignore[arg-type]
        won, timers = replace(electorate.victory, replica=winner), electorate.process
        ordering = Ordering(won, Selector(timers=timers), electorate.timeout_s, since=0)
        recovery = Line(RECOVERY_OF[fault.do], replica=old, process=process)
        lines += [
            Line("controller-resume", replica=chance.choice(electorate.backups), alias=winner),
            replace(fault, orderings=(ordering,) if is_ordered else ()),
            replace(recovery, after=electorate.victory),
            SETTLE,
            replace(SETTLE, wait_s=8 * electorate.timeout_s),
        ]
    return lines


def _run(name: str, seed: int, is_ordered: bool, real_time: bool) -> Counter[str]:
    electorate = ELECTORATES[name]
    target = load_target(TARGETS / electorate.target_file)
    lines = _scenario(electorate, random.Random(seed), is_ordered)
    with tempfile.TemporaryDirectory() as scratch:
        log = Path(scratch) / "log"
        options = Options(real_time=real_time, watches_out_grace=True)
        summary = record(target, load_topology(electorate.topology), lines, log, options)
        records = list(read_trace(log).records)
    counts = Counter(runs=1, violations=int(summary.violation is not None))
    chosen, fault_us = None, 0
    for each in records:
        if isinstance(each, Input) and each.number % 3 == 0:
            chosen, fault_us = each.line.replica, each.time_us
        elif chosen is not None and selects(electorate.victory, each):
            assert isinstance(each, Message | StateChange)
            winner = ~each.source if isinstance(each, Message) else each.replica
            took_ms = (each.time_us - fault_us) // 1000
            counts.update(elections=1, won=winner == chosen, total_ms=took_ms)
            chosen = None
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--targets", nargs="+", choices=ELECTORATES, default=["kestrel", "osprey"])
    parser.add_argument("--runs", type=int, default=8)
    parser.add_argument("--real-time", action="store_true")
    parser.add_argument("--unordered", action="store_true")
    arguments = parser.parse_args()
    for name in arguments.targets:
        tasks = [
            partial(_run, name, seed, not arguments.unordered, arguments.real_time)
            for seed in range(arguments.runs)
        ]
        cores = len(os.sched_getaffinity(0))
        counts = sum(in_processes(tasks, cores, pins=True, own_session=True), Counter[str]())
        print(
            f"{name}: the named replica won {counts['won']} of {counts['elections']} elections, "
            f"after {counts['total_ms'] / max(counts['elections'], 1):.0f} ms on average; "
            f"{counts['violations']} violations in {counts['runs']} runs"
        )


if __name__ == "__main__":
    main()

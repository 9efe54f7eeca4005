"""Tells bugs apart by what cures their harm.

    python -m bench.alternatives.cures out/night          from bench.nightly --keep-traces

Each result is run again, and once its harm is there, the run goes on with a cure: every switch
reconnects, the master is replaced, or all replicas restart. Which of these help says where the
controller keeps its wrong belief: in the switches, in one replica's memory, or on disk.
journal/one-entry-for-each-bug.md says how it did.
"""

import argparse
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from bench.diagnosis.grouping import bug_of, diagnosis_of, results_in
from winnow.diagnosis.pattern import pattern_of
from winnow.diagnosis.record import Diagnosis
from winnow.report.scenario import scenario_of
from winnow.testbed.recorder import record
from winnow.trace.events import Trace
from winnow.trace.file import read_trace
from winnow.trace.scenarios.lines import SETTLE, Line

_TRIES = 2

Cures = tuple[str, ...]
KEYS: dict[str, Callable[[Diagnosis, Cures], object]] = {
    "pattern": lambda found, cures: pattern_of(found),
    "pattern and cures": lambda found, cures: (pattern_of(found), cures),
    "invariant and cures": lambda found, cures: (found.invariant, cures),
    "invariant, sort of change and cures": lambda found, cures: (
        (found.invariant, found.news_family, cures)
    ),
}


def _cures_for(result: Trace) -> dict[str, list[Line]]:
    replicas, switches = range(result.header.target.replicas), result.header.topology.switches
    crashes = [Line("controller-crash", replica=each) for each in replicas]
    starts = [Line("controller-start", replica=each) for each in replicas]
    resets = [Line("channel-reset", replica=it, switch=at) for it in replicas for at in switches]
    failover = [*starts, Line("controller-crash", replica="master")]
    return {"reconnection": resets, "failover": failover, "restart": crashes + starts}


def _examine(path: Path) -> tuple[str, str, Diagnosis, Cures] | None:
    """None for a crash, and for a result whose scenario does not fail without a cure."""
    result = read_trace(path)
    found, target, lines = diagnosis_of(result), result.header.target, scenario_of(result)
    while lines[-1].do == "settle":  # it would judge the harm, and end the run
        lines.pop()

    def fails_after(cure: list[Line]) -> bool:
        waited = replace(cure[0], wait_s=1.5 * target.check.grace_s)
        scenario = [*lines, waited, *cure[1:], replace(SETTLE, wait_s=target.check.grace_s)]
        runs = (record(target, result.header.topology, scenario, None) for _ in range(_TRIES))
        return any(each.violation for each in runs)

    if found.invariant == "crash" or not fails_after([SETTLE]):
        return None
    cures = tuple(name for name, cure in _cures_for(result).items() if not fails_after(cure))
    print(f"{bug_of(path)}: {', '.join(cures) or 'nothing'}", flush=True)
    return target.name, bug_of(path) or "", found, cures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--jobs", type=int, default=4, help="results at a time")
    arguments = parser.parse_args()
    by_controller = defaultdict(list)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        paths = results_in(arguments.folders, range(10**6))
        for name, bug, found, cures in filter(None, pool.map(_examine, paths)):
            by_controller[name].append((bug, found, cures))
    for name, results in by_controller.items():
        print(f"\n{name}: {len(results)} results of {len({each[0] for each in results})} bugs")
        for way, key_of in KEYS.items():
            entries = defaultdict(set)
            for bug, found, cures in results:
                entries[key_of(found, cures)].add(bug)
            print(f"| {way} | {len(entries)} ({sum(len(it) > 1 for it in entries.values())}) |")


if __name__ == "__main__":
    main()

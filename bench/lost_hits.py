"""How often each planted bug's trigger fails in real time, and how often with idle time skipped.

    python -m bench.lost_hits targets/kestrel/buggy.toml leaf-spine:16 --runs 20

The two clocks take turns. Each run has a core of its own, and as many run at once as there are.
"""

import argparse
import multiprocessing
import os
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.trace.scenarios.scenario import load_scenario
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology


def fails(target_path: Path, topology_spec: str, trigger: Path, real_time: bool) -> bool:
    target, topology = load_target(target_path), load_topology(topology_spec)
    states = [state.name for state in target.states]
    lines = load_scenario(trigger, topology, target.replicas, states, target)
    options = Options(watches_out_grace=True, real_time=real_time)
    return record(target, topology, lines, None, options).violation is not None


def _take_a_core(cores: "multiprocessing.Queue[int]") -> None:
    os.sched_setaffinity(0, [cores.get()])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("target", type=Path)
    parser.add_argument("topology")
    parser.add_argument("--runs", type=int, default=20, help="of each trigger, on each clock")
    arguments = parser.parse_args()
    triggers = sorted(arguments.target.with_name("triggers").glob("*.jsonl"))
    runs = [(each, real_time) for each in triggers for real_time in (True, False)] * arguments.runs
    cores: multiprocessing.Queue[int] = multiprocessing.Queue()
    for core in (allowed := os.sched_getaffinity(0)):
        cores.put(core)
    with ProcessPoolExecutor(len(allowed), initializer=_take_a_core, initargs=(cores,)) as pool:
        run = partial(fails, arguments.target, arguments.topology)
        outcomes = pool.map(run, *zip(*runs, strict=True))
        hits = Counter(each for each, has_failed in zip(runs, outcomes, strict=True) if has_failed)
    for each in triggers:
        print(f"{each.stem}: real {hits[each, True]}, skipping {hits[each, False]}")
    print(f"of {arguments.runs} each")


if __name__ == "__main__":
    main()

"""Records, replays, minimizes and exports Heron's or Osprey's bugs, with a line for each case."""

import argparse
import concurrent.futures
import json
from pathlib import Path

from bench.second_controller.cases import Case
from bench.second_controller.causes import CAUSES
from bench.second_controller.on_etcd import PLOTS, OspreyCase
from bench.second_controller.trial import Trial


def main() -> None:
    steps = ["record", "replay", "minimize", "export"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bugs", nargs="+", choices=[*CAUSES, *PLOTS], default=list(CAUSES))
    parser.add_argument("--topologies", nargs="+", default=["leaf-spine:16"])
    parser.add_argument("--noise", type=int, default=300, help="inputs around the cause")
    parser.add_argument("--close", action="store_true", help="noise at the cause's own switches")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--steps", nargs="+", choices=steps, default=steps)
    parser.add_argument("--cases-at-once", type=int, default=2)
    parser.add_argument("--jobs", type=int, default=4, help="for each minimization")
    parser.add_argument("--folder", type=Path, default=Path("out/second-controller"))
    arguments = parser.parse_args()
    cases = [
        (OspreyCase if bug in PLOTS else Case)(
            bug, topology, arguments.noise, seed, arguments.close
        )
        for seed in arguments.seeds
        for topology in arguments.topologies
        for bug in arguments.bugs
    ]
    trials = [Trial(case, arguments.folder.resolve()) for case in cases]
    with concurrent.futures.ThreadPoolExecutor(arguments.cases_at_once) as pool:
        rows = [pool.submit(trial.run, arguments.steps, arguments.jobs) for trial in trials]
        for row in concurrent.futures.as_completed(rows):
            print(json.dumps(row.result()), flush=True)


main()

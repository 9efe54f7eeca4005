"""How long the fuzzer takes to find each of the sample controller's bugs, switched on alone.

    python -m bench.fuzzing --seeds 3 --jobs 12

A bug is found when a run ends in a violation and the controller has noted that this bug did harm.
A violation with no such note is a false alarm; the row "none" runs with every bug off.
"""

import argparse
import math
import os
import secrets
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from bench.corpus import BUGS, fired, kestrel, noting, read_notes
from winnow.fuzz.campaign import fuzz
from winnow.trace.events import Summary
from winnow.trace.topologies.topology_file import load_topology

NO_BUG = "none"


@dataclass(frozen=True)
class Trial:
    bug: str
    seed: int
    topology: str
    limit_s: float
    keep: Path | None


@dataclass(frozen=True)
class Result:
    trial: Trial
    summary: Summary
    has_fired: bool
    times_masked: int  # it fired, but a later input undid the harm before it was judged

    @property
    def is_found(self) -> bool:
        return self.summary.violation is not None and self.has_fired

    @property
    def is_false_alarm(self) -> bool:
        return self.summary.violation is not None and not self.has_fired


def run_trial(trial: Trial) -> Result:
    deadline_s = time.monotonic() + trial.limit_s
    with tempfile.TemporaryDirectory() as folder:
        notes = Path(folder) / "notes"
        summary = fuzz(
            kestrel([] if trial.bug == NO_BUG else [trial.bug]),
            load_topology(trial.topology),
            trial.seed,
            events=4_000_000,
            out=trial.keep and trial.keep / f"{trial.bug}-{trial.seed}.trace",
            options=noting(notes),
            on_burst=lambda _events: time.monotonic() < deadline_s,
        )
        times_masked = sum(note.what == "mended" for note in read_notes(notes))
        return Result(trial, summary, trial.bug in fired(notes), times_masked)


def print_table(results: list[Result]) -> None:
    print("| Bug | Found | Seconds, each seed | Median seconds | Median inputs | Masked |")
    print("|---|---|---|---|---|---|")
    for bug in dict.fromkeys(result.trial.bug for result in results):
        runs = [result for result in results if result.trial.bug == bug]
        seconds = [run.summary.seconds if run.is_found else math.inf for run in runs]
        inputs = [run.summary.inputs if run.is_found else math.inf for run in runs]
        cells = [
            bug,
            f"{sum(run.is_found for run in runs)} of {len(runs)}",
            ", ".join(map(_rounded, seconds)),
            _rounded(statistics.median(seconds)),
            _rounded(statistics.median(inputs)),
            str(sum(run.times_masked for run in runs)),
        ]
        print(f"| {' | '.join(cells)} |")
    found = {result.trial.bug for result in results if result.is_found}
    alarms = [result.trial for result in results if result.is_false_alarm]
    total_s = sum(result.summary.seconds for result in results)
    inputs_per_s = sum(result.summary.inputs for result in results) / total_s
    print(f"\n{len(found)} bugs found; {inputs_per_s:.0f} inputs/s over {total_s:.0f} s")
    print(f"false alarms: {', '.join(f'{trial.bug}-{trial.seed}' for trial in alarms) or 'none'}")


def _rounded(value: float) -> str:
    return "-" if value == math.inf else f"{value:.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bugs", nargs="+", choices=[*BUGS, NO_BUG], default=[*BUGS, NO_BUG])
    parser.add_argument("--topology", default="fat-tree:16")
    parser.add_argument("--seeds", type=int, default=3, help="runs for each bug")
    parser.add_argument("--first-seed", type=int, default=secrets.randbelow(10**6))
    parser.add_argument("--limit", type=float, default=300, help="seconds for each run")
    parser.add_argument("--jobs", type=int, default=max(1, (os.cpu_count() or 1) // 2))
    parser.add_argument("--keep", type=Path, help="a folder for the traces")
    arguments = parser.parse_args()
    if arguments.keep:
        arguments.keep.mkdir(parents=True, exist_ok=True)
    # No two runs share a seed, so one lucky sequence of faults cannot find several bugs.
    settings = (arguments.topology, arguments.limit, arguments.keep)
    trials = [
        Trial(bug, arguments.first_seed + index, *settings)
        for index, bug in enumerate(arguments.bugs * arguments.seeds)
    ]
    print(f"{arguments.topology}, seeds from {arguments.first_seed}, {arguments.limit:g} s a run")
    with ProcessPoolExecutor(arguments.jobs) as pool:
        print_table(list(pool.map(run_trial, trials)))
    print(f"load average {os.getloadavg()[1]:.0f} on {os.cpu_count()} cores")


if __name__ == "__main__":
    main()

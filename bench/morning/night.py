"""Makes a night's failing traces, very unevenly mixed, and minimizes every one.

python -m bench.morning.night -o night --jobs 6

All ten bugs are on in each recording. What is already in the folder is kept.
"""

import argparse
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from bench.corpus import SIZES, CorpusError, make_case

MIX = {
    "half-handshake": 80,
    "takeover-gap": 45,
    "lost-update": 25,
    "stuck-handover": 16,
    "assumed-master": 10,
    "leaked-grant": 8,
    "damping-expiry": 6,
    "stale-retirement": 5,
    "rollback-order": 3,
    "tenth-move": 2,
}


def result_path(trace: Path) -> Path:
    return trace.with_suffix(".result")


def minimize_once(trace: Path, *options: str) -> str:
    """What the command said is kept beside the trace, and shows that it need not run again."""
    result, told = result_path(trace), trace.with_suffix(".told")
    if not told.exists():
        command = [sys.executable, "-c", "from winnow.cli.main import main; main()", "minimize"]
        command += [str(trace), "-o", str(result), "--jobs", "2", "--json"]
        done = subprocess.run([*command, *options], capture_output=True, check=False)
        told.write_bytes(done.stdout)
    return f"{trace.name}: {told.read_text().strip()[:120]}"


def _make(case: tuple[int, str], size: str, folder: Path) -> str:
    seed, bug = case
    try:
        trace = make_case(bug, seed, size, folder, all_bugs=True).path
    except CorpusError as error:
        return str(error)
    return minimize_once(trace)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-o", "--out", type=Path, required=True, help="a folder")
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--first-seed", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=1, help="traces at a time")
    arguments = parser.parse_args()
    cases = sorted(
        (arguments.first_seed + index, bug) for bug, count in MIX.items() for index in range(count)
    )
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for line in pool.map(partial(_make, size=arguments.size, folder=arguments.out), cases):
            print(line, flush=True)


if __name__ == "__main__":
    main()

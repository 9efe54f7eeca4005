"""Makes failing traces of the sample controller, each with a known cause.

python -m bench.corpus --bug lost-update --seed 1 --size full -o corpus
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from bench.corpus import BUGS, SIZES, CorpusError, blind, make_case
from bench.corpus.far import PLOTS


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--bug", choices=[*BUGS, blind.NAME], nargs="+", help="default: each of ten"
    )
    parser.add_argument("--seed", type=int, nargs="+", default=[1])
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--all-bugs", action="store_true", help="record with all ten switched on")
    parser.add_argument("--far", action="store_true", help="with causes far apart: see far.py")
    parser.add_argument("--jobs", type=int, default=1, help="recordings at a time")
    parser.add_argument("-o", "--out", type=Path, required=True, help="a folder")
    arguments = parser.parse_args()

    failures = 0
    options = arguments.size, arguments.out, arguments.all_bugs, arguments.far
    with ProcessPoolExecutor(arguments.jobs) as pool:
        futures = [
            pool.submit(make_case, bug, seed, *options)
            for seed in arguments.seed
            for bug in arguments.bug or (PLOTS if arguments.far else BUGS)
        ]
        for future in as_completed(futures):
            try:
                case = future.result()
            except CorpusError as error:
                failures += 1
                print(error, file=sys.stderr)
                continue
            print(
                f"{case.path}: {case.inputs} inputs, {case.events} events, {case.seconds:.1f} s, "
                f"cause {list(case.cause)}, {case.retries} retries",
                *(f"  rejected: {reason}" for reason in case.rejected),
                sep="\n",
                flush=True,
            )
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())

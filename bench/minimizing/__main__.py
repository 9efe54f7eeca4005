"""Minimizes traces of the sample controller, and checks each result against its planted cause.

python -m bench.minimizing --size full --seed 11 12 13 --jobs 15 -o /tmp/minimizing
python -m bench.minimizing --search picire --cap 600 --seed 11 -o /tmp/minimizing

Each seed that 3 divides is recorded with all ten bugs switched on.
"""

import argparse
import shutil
from collections.abc import Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import median

from bench.alternatives.picire_ddmin import picire_ddmin
from bench.alternatives.textbook_ddmin import ddmin
from bench.corpus import BUGS, SIZES, make_case
from bench.minimizing.others import Rival, measure_other, measure_unguided
from bench.minimizing.ours import FURTHER_REPLAYS, SCENARIO_RUNS, Measured, measure


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--search", choices=("winnow", "unguided", "ddmin", "picire"), default="winnow"
    )
    parser.add_argument("--bug", choices=BUGS, nargs="+", default=list(BUGS), help="default: each")
    parser.add_argument("--seed", type=int, nargs="+", default=[11, 12, 13])
    parser.add_argument("--size", choices=SIZES, default="full")
    parser.add_argument("--jobs", type=int, default=15, help="replays at a time, in one search")
    parser.add_argument("--at-once", type=int, default=1, help="searches at a time")
    parser.add_argument("--cap", type=float, default=600, help="seconds, for the other searches")
    parser.add_argument("-o", "--out", type=Path, required=True, help="a folder")
    arguments = parser.parse_args()

    with ProcessPoolExecutor(arguments.jobs) as pool:
        recordings = [
            pool.submit(make_case, bug, seed, arguments.size, arguments.out, seed % 3 == 0)
            for seed in arguments.seed
            for bug in arguments.bug
        ]
    cases = [recording.result() for recording in recordings]
    folder = arguments.out / arguments.search
    # A search would carry on from what an earlier run left.
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()
    jobs, cap_s = arguments.jobs, arguments.cap
    others = {
        "unguided": partial(measure_unguided, jobs=jobs, cap_s=cap_s, folder=folder),
        "ddmin": partial(measure_other, minimizer=ddmin, cap_s=cap_s),
        "picire": partial(measure_other, minimizer=partial(picire_ddmin, jobs=jobs), cap_s=cap_s),
    }
    with ProcessPoolExecutor(arguments.at_once) as pool:
        if arguments.search == "winnow":
            _print_ours(pool.map(partial(measure, jobs=jobs, folder=folder), cases))
        else:
            _print_others(pool.map(others[arguments.search], cases))


def _print_ours(measured: Iterable[Measured]) -> None:
    print("bug, seed, surplus (* not the planted inputs), orderings, replays, wait s, command s,")
    print("further hits, of those by this bug, violations when fixed / of those by another bug,")
    print("scenario hits, switches")
    rows = []
    for row in measured:
        size = f"{row.surplus:+}{' ' if row.is_planted_cause else '*'} {row.orderings:2}"
        print(
            f"{row.bug:16} {row.seed:3} {size if row.is_certified else 'FAILED'} {row.replays:4} "
            f"{row.seconds:4.0f} {row.command_s:4.0f} {row.reproduced:3} {row.fired:2} "
            f"{row.violations_without_the_bug}/{row.by_other_bugs} {row.triggered} {row.switches}",
            flush=True,
        )
        rows.append(row)
    print(*_summary(rows), sep="\n")


def _summary(rows: list[Measured]) -> list[str]:
    good = [row for row in rows if row.is_certified]
    clean = sum(not row.violations_without_the_bug for row in good)
    lines = [f"certified {len(good)} of {len(rows)}, and clean without the bug {clean}"]
    if not good:
        return lines
    hits = [row.reproduced for row in good]
    return [
        *lines,
        f"surplus inputs {_spread([row.surplus for row in good])}",
        f"orderings {_spread([row.orderings for row in good])}",
        f"further replays {sum(hits) / (FURTHER_REPLAYS * len(hits)):.1%}, at worst {min(hits)}",
        f"scenarios that trigger in 4 of {SCENARIO_RUNS}: "
        f"{sum(row.triggered >= SCENARIO_RUNS - 1 for row in good)}",
        f"replays {_spread([row.replays for row in rows])}",
        f"wait s {_spread([row.seconds for row in rows])}",
    ]


def _print_others(measured: Iterable[Rival]) -> None:
    rows = []
    for row in measured:
        print(
            f"{row.bug:16} {row.seed:3} {row.inputs:4} inputs for {row.cause_inputs:2}, "
            f"{row.replays:4} replays, {row.seconds:4.0f} s{'' if row.is_finished else ', capped'}",
            flush=True,
        )
        rows.append(row)
    print(f"finished {sum(row.is_finished for row in rows)} of {len(rows)}")
    print(f"surplus inputs {_spread([row.inputs - row.cause_inputs for row in rows])}")
    print(f"replays {_spread([row.replays for row in rows])}")
    print(f"wait s {_spread([row.seconds for row in rows])}")


def _spread(values: Sequence[float]) -> str:
    return f"{median(values):.0f} in the median, {max(values):.0f} at worst"


if __name__ == "__main__":
    main()

"""Minimizes traces of the sample controller, and checks each result against its planted cause.

python -m bench.minimizing --size full --seed 11 12 13 --jobs 15 -o /tmp/minimizing
python -m bench.minimizing --search picire --cap 600 --seed 11 -o /tmp/minimizing

Each seed that 3 divides is recorded with all ten bugs switched on.
"""

import argparse
import shutil
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import median

import msgspec

from bench.alternatives.picire_ddmin import picire_ddmin
from bench.alternatives.textbook_ddmin import ddmin
from bench.corpus import BUGS, SIZES, Case, make_case
from bench.minimizing.others import Minimizer, Rival, measure_other
from bench.minimizing.ours import FURTHER_REPLAYS, SCENARIO_RUNS, Measured, measure


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--search", choices=("winnow", "ddmin", "picire"), default="winnow")
    parser.add_argument("--bug", choices=BUGS, nargs="+", default=list(BUGS), help="default: each")
    parser.add_argument("--seed", type=int, nargs="+", default=[11, 12, 13])
    parser.add_argument("--size", choices=SIZES, default="full")
    parser.add_argument("--jobs", type=int, default=15, help="replays at a time, in one search")
    parser.add_argument("--at-once", type=int, default=1, help="searches at a time")
    parser.add_argument("--cap", type=float, default=600, help="seconds for ddmin or picire")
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
    with ProcessPoolExecutor(arguments.at_once) as pool:
        if arguments.search == "winnow":
            rows = _ours(pool, cases, arguments.jobs, folder)
            (folder / "rows.json").write_bytes(msgspec.json.encode(rows))
        else:
            is_picire = arguments.search == "picire"
            minimizer = partial(picire_ddmin, jobs=arguments.jobs) if is_picire else ddmin
            _others(pool, cases, minimizer, arguments.cap)


def _ours(pool: ProcessPoolExecutor, cases: list[Case], jobs: int, folder: Path) -> list[Measured]:
    print("bug, seed, surplus (* not the planted inputs), orderings, replays, wait s, command s,")
    print("further hits, of those by this bug, violations when fixed, scenario hits, switches")
    rows = []
    for row in pool.map(partial(measure, jobs=jobs, folder=folder), cases):
        size = f"{row.surplus:+}{' ' if row.is_planted_cause else '*'} {row.orderings:2}"
        print(
            f"{row.bug:16} {row.seed:3} {size if row.is_certified else 'FAILED'} {row.replays:4} "
            f"{row.seconds:4.0f} {row.command_s:4.0f} {row.reproduced:3} {row.fired:2} "
            f"{row.violations_without_the_bug} {row.triggered} {row.switches}",
            flush=True,
        )
        rows.append(row)
    print(*summarize(rows), sep="\n")
    return rows


def summarize(rows: list[Measured]) -> list[str]:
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


def _others(
    pool: ProcessPoolExecutor, cases: list[Case], minimizer: Minimizer, cap_s: float
) -> None:
    rows: list[Rival] = []
    for row in pool.map(partial(measure_other, minimizer=minimizer, cap_s=cap_s), cases):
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

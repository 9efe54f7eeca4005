"""Runs coordinators and workers through many seeded crash schedules, in simulated time."""

import argparse
import logging
import sys
import traceback
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.farm.simulation.schedule import (
    Tally,
    run_flooded_schedule,
    run_leased_schedule,
    run_matching_schedule,
    run_schedule,
)

SCHEDULES = {
    "plain": run_schedule,
    "flooded": run_flooded_schedule,
    "leased": run_leased_schedule,
    "matching": run_matching_schedule,
}
OPTIONS = {
    "flooded": "with too little room",
    "leased": "on larger machines",
    "matching": "on many workers, with failures that may end as matches",
}


def _try(seed: int, kind: str) -> Tally | str:
    logging.disable(logging.WARNING)
    try:
        return SCHEDULES[kind](seed)
    except Exception:
        return f"seed {seed}: {traceback.format_exc(limit=-2)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--schedules", type=int, default=2000)
    parser.add_argument("--processes", type=int, default=4)
    for kind, words in OPTIONS.items():
        parser.add_argument(f"--{kind}", dest="kind", action="store_const", const=kind, help=words)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.schedules)
    with ProcessPoolExecutor(arguments.processes) as pool:
        outcomes = list(pool.map(partial(_try, kind=arguments.kind or "plain"), seeds, chunksize=4))
    tallies = [outcome for outcome in outcomes if isinstance(outcome, Tally)]
    failures = [outcome for outcome in outcomes if isinstance(outcome, str)]
    print(*failures, sep="\n")
    print(
        f"{len(seeds)} schedules, {len(failures)} failed. The others had "
        f"{sum(each.faults for each in tallies)} faults, "
        f"{sum(each.ranked for each in tallies)} jobs moved up or set aside, "
        f"{sum(each.matches for each in tallies)} matches, "
        f"{sum(each.takeovers for each in tallies)} takeovers and "
        f"{sum(each.replays for each in tallies)} replays."
    )
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()

"""Fuzzes the sample controller with no bug switched on. No seed may find a violation.

python -m bench.clean_seeds --jobs 8 -o failures
"""

import argparse
import os
import random
import sys
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from bench.corpus import kestrel
from winnow.fuzz.campaign import fuzz
from winnow.trace.events import Summary
from winnow.trace.topologies.topology_file import load_topology


class Campaign(NamedTuple):
    topology: str
    events: int
    seed: int


_AS_MANY_AS_IT_LIKES = 1000

FULL_SIZE = (("fat-tree:400", 175_000), ("leaf-spine:400", 175_000))
SMALLER = (
    ("leaf-spine:16", 20_000),
    ("fat-tree:20", 20_000),
    ("ring:8", 10_000),
    ("mesh:6", 10_000),
    ("fat-tree:100", 40_000),
    ("leaf-spine:100", 40_000),
)


def run(campaign: Campaign, folder: Path) -> Summary:
    trace = folder / f"seed-{campaign.seed}.winnow"
    topology = load_topology(campaign.topology)
    target = replace(kestrel(), fuzz_drops_per_burst=_AS_MANY_AS_IT_LIKES)
    summary = fuzz(target, topology, campaign.seed, campaign.events, trace)
    if not summary.violation:
        trace.unlink()
    return summary


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=100)
    parser.add_argument("--full", type=int, default=10, help="how many of them are at full size")
    parser.add_argument("--first-seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("-o", "--out", type=Path, required=True, help="a folder for failing traces")
    arguments = parser.parse_args()
    arguments.out.mkdir(parents=True, exist_ok=True)

    campaigns = []
    for index in range(arguments.seeds):
        sizes = FULL_SIZE if index < arguments.full else SMALLER
        campaigns.append(Campaign(*sizes[index % len(sizes)], arguments.first_seed + index))
    summaries = []
    with ProcessPoolExecutor(arguments.jobs) as pool:
        futures = {pool.submit(run, campaign, arguments.out): campaign for campaign in campaigns}
        for future in as_completed(futures):
            campaign, summary = futures[future], future.result()
            summaries.append(summary)
            outcome = summary.violation.witnesses[0].text if summary.violation else "clean"
            print(
                f"seed {campaign.seed}, {campaign.topology}: {summary.inputs} inputs, "
                f"{summary.events} events, {summary.seconds:.0f} s: {outcome}",
                flush=True,
            )
    clean = sum(summary.violation is None for summary in summaries)
    print(
        f"{clean} of {len(summaries)} seeds clean; {sum(each.inputs for each in summaries)} inputs;"
        f" load {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores"
    )
    return 0 if clean == len(summaries) else 1


if __name__ == "__main__":
    sys.exit(main())

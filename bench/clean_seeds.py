"""Fuzzes a correct controller as `winnow fuzz` does. No seed may find a violation, and at most 2%
may end with no verdict. The default is Kestrel, at sizes up to the full one.

python -m bench.clean_seeds --jobs 8 -o failures
python -m bench.clean_seeds --target targets/gannet -t leaf-spine:8 --events 5000 -o failures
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
from winnow.testbed.errors import ControllerError
from winnow.testbed.options import Options
from winnow.trace.outcome import OutcomeTally, RunOutcome
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology


class Campaign(NamedTuple):
    topology: str
    events: int
    seed: int


_AS_MANY_AS_IT_LIKES = 1000
_MOST_UNJUDGED = 0.02

FULL_SIZE = (("fat-tree:400", 175_000), ("leaf-spine:400", 175_000))
SMALLER = (
    ("leaf-spine:16", 20_000),
    ("fat-tree:20", 20_000),
    ("ring:8", 10_000),
    ("mesh:6", 10_000),
    ("fat-tree:100", 40_000),
    ("leaf-spine:100", 40_000),
)


def run(campaign: Campaign, path: Path | None, folder: Path) -> tuple[RunOutcome, int]:
    """Gives the outcome, and the count of inputs."""
    trace = folder / f"seed-{campaign.seed}.winnow"
    topology = load_topology(campaign.topology)
    sample = replace(kestrel(), fuzz_drops_per_burst=_AS_MANY_AS_IT_LIKES)
    target = load_target(path) if path else sample
    options = Options(watches_out_grace=True, stands_alone=True, settles_doubt=True)
    try:
        summary = fuzz(target, topology, campaign.seed, campaign.events, trace, options)
    except ControllerError as error:
        return error.outcome, 0
    if summary.outcome.ending == "clean":
        trace.unlink()
    return summary.outcome, summary.inputs


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--target", type=Path)
    parser.add_argument("-t", "--topology", default="leaf-spine:8", help="for --target")
    parser.add_argument("--events", type=int, default=5000, help="for --target")
    parser.add_argument("--seeds", type=int, default=100)
    parser.add_argument("--full", type=int, default=10, help="how many of them are at full size")
    parser.add_argument("--first-seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("-o", "--out", type=Path, required=True, help="a folder for failing traces")
    arguments = parser.parse_args()
    arguments.out.mkdir(parents=True, exist_ok=True)

    campaigns = []
    for index in range(arguments.seeds):
        sizes: tuple[tuple[str, int], ...] = FULL_SIZE if index < arguments.full else SMALLER
        sizes = ((arguments.topology, arguments.events),) if arguments.target else sizes
        campaigns.append(Campaign(*sizes[index % len(sizes)], arguments.first_seed + index))
    tally, all_inputs = OutcomeTally(), 0
    with ProcessPoolExecutor(arguments.jobs) as pool:
        futures = {pool.submit(run, it, arguments.target, arguments.out): it for it in campaigns}
        for future in as_completed(futures):
            campaign, (outcome, inputs) = futures[future], future.result()
            tally.add(outcome)
            all_inputs += inputs
            what = f"{inputs} inputs: {outcome.reason} {outcome.detail}"
            print(f"seed {campaign.seed}, {campaign.topology}: {what}", flush=True)
    unjudged = tally.total - tally.judged
    print(
        f"{tally.count('clean')} of {tally.total} seeds clean, and {unjudged} unjudged; "
        f"{all_inputs} inputs; load {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores"
    )
    return int(tally.count("violated") > 0 or unjudged > _MOST_UNJUDGED * tally.total)


if __name__ == "__main__":
    sys.exit(main())

"""Collects failures from the fuzzer as they come, and measures what Winnow makes of them.

    python -m bench.found collect out/found --seeds 1-60
    python -m bench.found replay out/found --times 3
    python -m bench.found minimize out/found
    python -m bench.found tables out/found

The first table counts the *good* results. One is good if it is certified, is of the recorded bug,
has a dozen events at most, comes back in 18 of 20 cold replays in real time, and never fails on the
correct build. Results that repeat their events are counted apart.

Failures as they come are mostly of the commonest bugs. `--each-bug N` draws equally from each
planted bug, and the subjects that end in -rare or -crash find the others sooner. An audit replays a
result on a build that has only the recorded bug on.

Every failure is kept, however hard. Each replay has one core, and as many run at once as there are
cores. Tune on one range of seeds, and report on another. To compare builds, give each its own
--winnow and --label. To use several machines, give each its --shard, and merge the folders.
"""

import argparse
import math
import random
import shlex
import sys
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from itertools import zip_longest
from pathlib import Path

from bench.found.lines import in_one_line
from bench.found.records import Fuzzed, failures_in
from bench.found.running import run_all
from bench.found.steps import FURTHER_REPLAYS, Bench
from bench.found.subjects import SUBJECTS, UNKNOWN
from bench.found.tables import Row, print_tables, rows_of


def main() -> None:
    arguments = _parse()
    settings = arguments.audits_per_core, arguments.fixed_build, arguments.without
    depth = arguments.quick, arguments.thorough, arguments.further
    bench = Bench(arguments.winnow, arguments.folder.resolve(), arguments.label, *settings, *depth)
    bench.folder.mkdir(parents=True, exist_ok=True)
    first, _, last = arguments.seeds.partition("-")
    seeds = range(int(first), int(last or first) + 1)
    failures = [
        each
        for each in failures_in(bench.folder)
        if each.subject in arguments.subjects
        and each.seed in seeds
        and (not arguments.bugs or each.bug in arguments.bugs)
    ]
    failures = [each for each in failures if not arguments.only or each.name in arguments.only]
    if arguments.count:
        failures = _first_of(failures, arguments.count)
    if arguments.each_bug:
        failures = _equally(failures, arguments.each_bug)
    if arguments.sample:
        failures = random.Random(0).sample(failures, min(arguments.sample, len(failures)))
    work: list[tuple[str, Callable[[], object]]]
    match arguments.step:
        case "collect":
            runs = [(name, seed) for seed in seeds for name in arguments.subjects]
            work = [(f"{name}-{seed}", partial(bench.fuzz, name, seed)) for name, seed in runs]
        case "replay":
            step = partial(bench.replay_whole, arguments.times)
            work = [(each.name, partial(step, each)) for each in failures]
        case "minimize":
            search = partial(_minimize, bench, shlex.split(arguments.options), arguments.audit)
            to_do = (each for each in failures if not bench.path(each, "search.json").exists())
            work = [(each.name, partial(search, each)) for each in to_do]
        case "audit":
            have = (each for each in failures if bench.handed_over(each))
            work = [(each.name, partial(bench.audit, each)) for each in have]
        case _:
            print_tables([row for row in rows_of(bench) if row.failure in failures])
            return
    shard, shards = map(int, arguments.shard.split("/"))
    sys.exit(run_all(work[shard::shards], arguments.cores_each, arguments.start_within))


def _parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("step", choices=("collect", "replay", "minimize", "audit", "tables"))
    add("folder", type=Path)
    add("--subjects", nargs="+", choices=SUBJECTS, default=list(SUBJECTS))
    add("--seeds", default="0-1000000", help="FIRST-LAST")
    add("--bugs", nargs="+", help="only the failures of these bugs, to look into them")
    add("--winnow", type=Path, default=Path(sys.executable).with_name("winnow"), help="a command")
    add("--label", default="new", help="the subfolder for this build's records")
    add("--times", type=int, default=3, help="replays of each whole trace")
    add("--options", default="", help="for `winnow minimize`: --options='--max-seconds 600'")
    add("--audit", action=argparse.BooleanOptionalAction, default=True, help="of each result")
    add("--audits-per-core", type=int, default=1, help="replays in real time mostly sleep")
    add("--quick", action="store_true", help="for tuning: audit by replays that skip idle time")
    add("--further", type=int, default=FURTHER_REPLAYS, help="replays of each result in an audit")
    add("--thorough", action="store_true", help="also audit the export, and with its bug alone off")
    add("--fixed-build", type=Path, help="an audit also replays with this folder first in PATH")
    add("--only", nargs="+", metavar="NAME", help="only these failures, such as heron-7")
    add("--count", type=int, help="only the first so many failures, at most a fifth of one bug")
    add("--each-bug", type=int, metavar="N", help="only the first N failures of each planted bug")
    add("--without", default="", metavar="KIND,KIND", help="kinds of candidate to leave out")
    add("--sample", type=int, help="only so many of the failures, drawn at random")
    add("--cores-each", type=int, default=1, help="cores for each failure")
    add("--start-within", type=float, default=math.inf, metavar="S", help="leave later steps out")
    add("--shard", default="0/1", help="I/N: this is machine I of N, counting from 0")
    arguments = parser.parse_args()
    if arguments.step == "collect" and arguments.seeds == parser.get_default("seeds"):
        parser.error("collect needs --seeds")
    return arguments


def _first_of(failures: list[Fuzzed], count: int) -> list[Fuzzed]:
    seen: Counter[str] = Counter()
    chosen = []
    for each in failures:
        seen[each.bug] += 1
        if seen[each.bug] <= count // 5:
            chosen.append(each)
    return chosen[:count]


def _equally(failures: list[Fuzzed], count: int) -> list[Fuzzed]:
    """Takes the bugs in turn, so that a run which is stopped early has drawn equally too."""
    by_bug = defaultdict(list)
    for each in failures:
        by_bug[each.bug].append(each)
    by_bug.pop(UNKNOWN, None)
    turns = zip_longest(*(alike[:count] for alike in by_bug.values()))
    return [each for turn in turns for each in turn if each]


def _minimize(bench: Bench, options: list[str], should_audit: bool, failure: Fuzzed) -> str:
    searched = bench.minimize(options, failure)
    audited = bench.audit(failure) if should_audit and searched.is_certified else None
    return in_one_line(Row(failure, None, searched, audited), bench.entries_of(failure))


if __name__ == "__main__":
    main()

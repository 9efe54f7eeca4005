"""Replays the corpus, whole and pruned, and says how often each bug came back.

    python -m bench.replaying run --size full --seeds 101-110 --repeats 5 --variant whole -o a.jsonl
    python -m bench.replaying report a.jsonl --plot a.png

A case is recorded under the same conditions as it is replayed. To use several machines, give each
its own --shard, and report on all their files.
"""

import argparse
import os
import random
from functools import partial
from pathlib import Path

import msgspec

from bench.corpus import BUGS, SIZES, kestrel, make_case
from bench.replaying.seats import in_processes
from bench.replaying.tables import costs, outcomes_table
from bench.replaying.trials import DESIGNS, VARIANTS, Result, Trial, run_trial


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run")
    run.add_argument("--bug", nargs="+", choices=BUGS, default=list(BUGS))
    run.add_argument("--size", nargs="+", choices=SIZES, default=["small"])
    run.add_argument("--design", nargs="+", choices=DESIGNS, default=["gate"])
    run.add_argument("--variant", nargs="+", choices=VARIANTS, default=VARIANTS)
    run.add_argument("--seeds", default="1-2", help="FIRST-LAST")
    run.add_argument("--repeats", type=int, default=1, help="replays of each case")
    run.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2))
    run.add_argument("--one-core", action="store_true", help="pin each run to a core of its own")
    run.add_argument("--own-session", action="store_true", help="for each run, as on a worker")
    run.add_argument("--shard", default="0/1", help="INDEX/COUNT")
    run.add_argument("--corpus", type=Path, default=Path("out/corpus"))
    run.add_argument("--keep-logs", type=Path, help="a folder for the logs of wrong answers")
    run.add_argument("-o", "--output", type=Path, required=True, help="added to, a line a trial")
    report = commands.add_parser("report")
    report.add_argument("files", nargs="+", type=Path)
    report.add_argument("--plot", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "run":
        _run(arguments)
        _report([arguments.output], None)
    else:
        _report(arguments.files, arguments.plot)


def _run(arguments: argparse.Namespace) -> None:
    first, last = map(int, arguments.seeds.split("-"))
    shard, shards = map(int, arguments.shard.split("/"))
    wanted = [
        (bug, seed, size)
        for size in arguments.size
        for seed in range(first, last + 1)
        for bug in arguments.bug
    ][shard::shards]
    if arguments.keep_logs:
        arguments.keep_logs.mkdir(parents=True, exist_ok=True)
    run_all = partial(
        in_processes,
        jobs=arguments.jobs,
        pins=arguments.one_core,
        own_session=arguments.own_session,
    )
    cases = list(run_all([partial(make_case, *each, arguments.corpus) for each in wanted]))
    tasks = [
        partial(run_trial, trial, case, arguments.keep_logs)
        for case in cases
        for design in arguments.design
        for variant in arguments.variant
        for repeat in range(arguments.repeats)
        for trial in [Trial(case.bug, case.size, case.seed, design, variant, repeat)]
    ]
    random.shuffle(tasks)
    with arguments.output.open("ab", buffering=0) as output:
        for result in run_all(tasks):
            output.write(msgspec.json.encode(result) + b"\n")


def _report(files: list[Path], picture: Path | None) -> None:
    decoder = msgspec.json.Decoder(Result)
    results = [result for file in files for result in decoder.decode_lines(file.read_bytes())]
    print(outcomes_table(results))
    print(costs(results, kestrel().check.grace_s))
    if picture:
        from bench.replaying.plot import plot

        plot(results, picture)


if __name__ == "__main__":
    main()

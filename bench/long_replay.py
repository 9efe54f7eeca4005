"""How long a replay of a whole long trace takes, as recorded and with its far bursts overlapped.

    python -m bench.long_replay out/corpus --seed 7301 --record
    python -m bench.long_replay out/corpus --cores 1 --ways recorded overlapped
    python -m bench.long_replay out/corpus --only 'heron*' --ways last --sharing 2

It has a trace for each bug of Kestrel's and of Heron's, which should all come back. Each replay has
`--cores` of its own, and as many run at once as there are cores for. `--sharing 2` stands for a
machine that is half as fast. The way "last" keeps only the cause and the last inputs, on all the
switches. To time another build, run this file from that checkout:
`PYTHONPATH=. .venv/bin/python -P ../new/bench/long_replay.py ...`.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing.queues import Queue
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from bench.corpus import BUGS, SIZES, CorpusError, make_case
from bench.corpus.far import PLOTS
from bench.second_controller.causes import CAUSES as HERONS_BUGS
from bench.second_controller.full_size import make_heron_case
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.trace.file import read_trace

_CASES = [*BUGS, *(f"{bug}-far" for bug in PLOTS), *HERONS_BUGS]
_LAST_INPUTS = 18


class Row(NamedTuple):
    trace: str
    way: str
    outcome: str
    real_s: float
    cpu_s: float
    python_s: float  # Winnow's own process


def record(options: argparse.Namespace, case: str) -> None:
    bug, is_far = case.removesuffix("-far"), case.endswith("-far")
    try:
        if bug in HERONS_BUGS:
            make_heron_case(bug, options.seed, options.herons_size, options.folder, is_far)
        else:
            make_case(bug, options.seed, "full", options.folder, is_far=is_far)
    except (CorpusError, LookupError) as error:
        print(f"no trace of {case}: {error}"[:200])


def replay(path: Path, way: str) -> Row:
    replayer = Replayer(read_trace(path))
    whole = Subsequence(replayer.planner.numbers)
    cause = json.loads(path.with_suffix(".json").read_bytes())["cause"]
    last = Subsequence(tuple(sorted({*cause, *whole.inputs[-_LAST_INPUTS:]})))
    ways = {"recorded": whole, "overlapped": replace(whole, overlaps=True), "last": last}
    began_s = time.process_time()
    attempt = replayer.attempt(ways[way])
    python_s = time.process_time() - began_s
    outcome = attempt.cause.value if attempt.cause else attempt.outcome
    return Row(path.stem, way, outcome, attempt.seconds, attempt.cpu_s, python_s)


def _take_cores(shares: "Queue[list[int]]") -> None:
    os.setsid()  # as on a worker, or the replicas would each get the share of all replays
    os.sched_setaffinity(0, shares.get())


def _pool(cores_each: int, sharing: int) -> ProcessPoolExecutor:
    cores, shares = sorted(os.sched_getaffinity(0)), multiprocessing.Queue()  # type: ignore[var-annotated]
    count = len(cores) // cores_each
    for at in [*range(count)] * sharing:
        shares.put(cores[at * cores_each : (at + 1) * cores_each])
    return ProcessPoolExecutor(count * sharing, initializer=_take_cores, initargs=(shares,))


def summaries(rows: list[Row]) -> Iterator[str]:
    for is_herons, way in dict.fromkeys((it.trace.startswith("heron"), it.way) for it in rows):
        some = [it for it in rows if (it.trace.startswith("heron"), it.way) == (is_herons, way)]
        real_s, cpu_s, python_s = zip(*(each[3:] for each in some), strict=True)
        others = [f"{it.trace} {it.outcome}" for it in some if it.outcome != "reproduced"]
        yield (
            f"{'Heron' if is_herons else 'Kestrel'}, {way}: {len(some) - len(others)} of "
            f"{len(some)} hit. Median {statistics.median(real_s):.1f} s ({min(real_s):.1f} to "
            f"{max(real_s):.1f}), CPU {statistics.median(cpu_s):.1f} s, Winnow's Python "
            f"{statistics.median(python_s):.1f} s. {', '.join(others)}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--record", action="store_true", help="make the traces, and replay none")
    parser.add_argument("--cases", nargs="+", default=_CASES, help="to record")
    parser.add_argument("--only", default="*", help="a pattern for the traces to replay")
    parser.add_argument("--herons-size", choices=SIZES, default="full")
    parser.add_argument("--ways", nargs="+", choices=("recorded", "overlapped", "last"))
    parser.add_argument("--cores", type=int, default=1, help="for each replay")
    parser.add_argument("--sharing", type=int, default=1, help="replays on the same cores")
    options = parser.parse_args()
    with _pool(options.cores, options.sharing) as pool:
        if options.record:
            list(pool.map(partial(record, options), options.cases))
            return
        paths = sorted(options.folder.glob(f"{options.only}.winnow"))
        ways = options.ways or ["recorded", "overlapped"]
        futures = [pool.submit(replay, path, way) for path in paths for way in ways]
        rows = [future.result() for future in futures]
    for row in rows:
        print(*row[:3], *(f"{seconds:.1f}" for seconds in row[3:]))
    print(*summaries(rows), sep="\n")


if __name__ == "__main__":
    main()

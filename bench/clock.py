"""What skipping idle time gains, against a checkout from before it.

    python -m bench.clock searches out/clock --old ../old --seeds 2001-2008 --subjects heron
    python -m bench.clock faults out/clock --old ../old --seeds 2001-2004
    python -m bench.clock tables out/clock

`searches`: the old build fuzzes until it fails, and both builds minimize that trace. `faults`: both
fuzz the controller with its bugs off. The two builds take turns on the same core, and either may
go first. With --cores 3, the new build has three cores, and the old one still has one.

For false alarms, and for the bugs that a night finds, run bench.hunting with WINNOW_REAL_TIME=1 and
without it.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from bench.found.subjects import SUBJECTS, TARGETS
from bench.hunting.hunts import Hunt

Row = dict[str, Any]


def run_winnow(tree: Path, cores: list[int], *words: object, watch: Callable[[], None]) -> Row:
    """What the command printed, with its real seconds and its CPU time."""
    command = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, "-m", "winnow"]
    command += [*map(str, words), "--json"]
    began_s = time.monotonic()
    with tempfile.TemporaryFile() as out:
        env = os.environ | {"PYTHONPATH": str(tree / "src")}
        process = subprocess.Popen(command, stdout=out, stderr=subprocess.DEVNULL, env=env)
        while not os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT | os.WNOHANG):
            time.sleep(0.1)
            watch()
        ticks = Path(f"/proc/{process.pid}/stat").read_text().split()[13:17]
        process.wait()
        out.seek(0)
        printed = json.loads(out.read() or "{}")
    own_s, children_s = (sum(map(int, pair)) / 100 for pair in (ticks[:2], ticks[2:]))
    real_s = time.monotonic() - began_s
    return {**printed, "real_s": real_s, "own_cpu_s": own_s, "cpu_s": own_s + children_s}


def search(tree: Path, cores: list[int], trace: Path, most_s: float) -> Row:
    batches_began_s: dict[str, float] = {}  # by subsequence
    with tempfile.TemporaryDirectory() as work:
        log, began_s = Path(work) / "entries.jsonl", time.monotonic()
        log.touch()
        with log.open() as entries:

            def watch() -> None:
                for line in entries:
                    if '"in_batch":true' in line and line.endswith("\n"):
                        subsequence = json.dumps(json.loads(line)["subsequence"])
                        batches_began_s.setdefault(subsequence, time.monotonic() - began_s)

            words = ("minimize", trace, "-o", Path(work) / "result", "--work", work)
            limits = ("--jobs", len(cores), "--max-seconds", most_s)
            row = run_winnow(tree, cores, *words, *limits, watch=watch)
        verdicts = log.read_text()
    return row | {
        "until_batch_s": max(batches_began_s.values(), default=row["real_s"]),
        "passed": verdicts.count('"verdict":"certified"'),
        "failed": verdicts.count('"verdict":"flaky"'),
    }


def compare(arguments: argparse.Namespace, name: str, seed: int) -> None:
    cores, subject = sorted(os.sched_getaffinity(0)), SUBJECTS[name]
    builds = [("old", arguments.old.resolve(), cores[:1]), ("new", TARGETS.parent, cores)]
    with tempfile.TemporaryDirectory() as scratch:
        trace = Path(scratch) / "failure.trace"
        target = subject.write_target(Path(scratch) / "target", seed)
        if arguments.step == "faults":
            target = Hunt(name, "new", seed, 0, Path(scratch), has_bugs=False).target_file([])

        def fuzz(tree: Path, cores: list[int], *limits: object) -> Row:
            is_shipped = target.is_relative_to(TARGETS)
            its_target = tree / "targets" / target.relative_to(TARGETS) if is_shipped else target
            words = ("fuzz", its_target, "-t", subject.topology, "--seed", seed, "-o", trace)
            return run_winnow(tree, cores, *words, *limits, watch=lambda: None)

        if arguments.traces:
            trace = arguments.traces / f"{name}-{seed}.trace"
        elif arguments.step == "searches":
            found = fuzz(*builds[0][1:], "--events", subject.events, "--seconds", 120)
            if not found.get("violation"):
                return
        for label, tree, its_cores in builds[:: 1 if seed % 2 else -1]:
            if arguments.step == "searches":
                row = search(tree, its_cores, trace, arguments.max_seconds)
            else:
                row = fuzz(tree, its_cores, "--seconds", 60)
            path = arguments.folder / f"{arguments.step}-{name}-{seed}-{label}.json"
            path.write_text(json.dumps(row))


def print_tables(folder: Path) -> None:
    pairs: dict[tuple[str, str], list[tuple[str, Row, Row]]] = defaultdict(list)
    for path in sorted(folder.rglob("*-old.json")):
        step, name, seed, _ = path.stem.split("-")
        if (other := path.with_name(f"{step}-{name}-{seed}-new.json")).exists():
            old, new = (json.loads(each.read_text()) for each in (path, other))
            pairs[step, name].append((seed, old, new))
    for (step, name), rows in pairs.items():
        print(f"\n{step}, {name}: old > new")
        (_print_searches if step == "searches" else _print_faults)(rows)


def _print_searches(rows: list[tuple[str, Row, Row]]) -> None:
    keys = ("until_batch_s", "real_s", "cpu_s", "replays", "inputs", "passed", "failed")
    for seed, old, new in rows:
        print(seed, *(f"{key} {old.get(key) or 0:.0f} > {new.get(key) or 0:.0f};" for key in keys))
    for side, label in ((1, "old"), (2, "new")):
        runs: list[Any] = [row[side] for row in rows]
        hits = [run["certificate"]["reproduced"] for run in runs if run.get("certificate")]
        failed = sum(run["failed"] for run in runs)
        print(f"{label}: {len(hits)} results, with {sum(hits)} hits; {failed} batches failed")
    both = [(old, new) for _, old, new in rows if old["passed"] and new["passed"]]
    for key in keys[:2] if both else ():
        ratio = statistics.geometric_mean(old[key] / new[key] for old, new in both)
        print(f"{key}: {ratio:.2f} times as fast, over the {len(both)} that both certified")


def _print_faults(rows: list[tuple[str, Row, Row]]) -> None:
    for side, label in ((1, "old"), (2, "new")):
        runs: list[Any] = [row[side] for row in rows]
        inputs, real_s, cpu_s, own_s = (
            sum(run.get(key, 0) for run in runs)
            for key in ("inputs", "real_s", "cpu_s", "own_cpu_s")
        )
        print(
            f"{label}: {inputs / real_s:.2f} inputs for each second of a core, "
            f"{inputs / cpu_s:.2f} for each of CPU; the core was {cpu_s / real_s:.0%} busy, and "
            f"Winnow's Python had {own_s / cpu_s:.0%} of that; "
            f"{sum(bool(run.get('violation')) for run in runs)} of {len(runs)} runs failed"
        )


def _take_cores(shares: "multiprocessing.Queue[list[int]]") -> None:
    os.sched_setaffinity(0, shares.get())


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("step", choices=("searches", "faults", "tables"))
    add("folder", type=Path)
    add("--old", type=Path, help="a checkout of efcab87")
    add("--seeds", default="2001-2004", help="FIRST-LAST")
    add("--subjects", nargs="+", default=["kestrel16", "heron", "faucet", "osprey"])
    add("--traces", type=Path, help="a folder of SUBJECT-SEED.trace that the old build made")
    add("--cores", type=int, default=1, help="for the new build")
    add("--max-seconds", type=float, default=1500, help="for one search")
    arguments = parser.parse_args()
    if arguments.step != "tables":
        arguments.folder.mkdir(parents=True, exist_ok=True)
        first, last = map(int, arguments.seeds.split("-"))
        cores, each = sorted(os.sched_getaffinity(0)), arguments.cores
        shares: multiprocessing.Queue[list[int]] = multiprocessing.Queue()
        for start in range(0, len(cores) - each + 1, each):
            shares.put(cores[start : start + each])
        runs = [(name, seed) for seed in range(first, last + 1) for name in arguments.subjects]
        workers = len(cores) // each
        with ProcessPoolExecutor(workers, initializer=_take_cores, initargs=(shares,)) as pool:
            list(pool.map(partial(compare, arguments), *zip(*runs, strict=True)))
    print_tables(arguments.folder)


if __name__ == "__main__":
    main()

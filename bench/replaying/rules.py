"""Measures what each rule of replay is worth, by leaving it out.

    python -m bench.found collect out/found --subjects kestrel16 heron osprey --seeds 1-40
    python -m bench.replaying.rules run out/found -o rules.jsonl
    python -m bench.replaying.rules report rules.jsonl

Whole traces are replayed, each on one core. The sample controller's `rollback-order` is switched
off, since it fires at random and would end some replays early whatever the rules.
"""

import argparse
import os
import random
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec
from msgspec import Struct

from bench.alternatives.replay_by_timing import TimedReplayer
from bench.corpus import without_bug
from bench.found.records import failures_in
from bench.found.subjects import SUBJECTS
from bench.replaying.seats import in_processes
from winnow.replay.derive import cuts, limits, planner, races, timers, writing
from winnow.replay.driver import Replayer
from winnow.replay.learn import profile
from winnow.trace.file import read_trace


def _without(*rules: planner.BurstRule) -> Callable[[], None]:
    return _setting(
        planner, "BURST_RULES", [each for each in planner.BURST_RULES if each not in rules]
    )


def _setting(module: object, name: str, value: object) -> Callable[[], None]:
    return partial(setattr, module, name, value)


# Each changes the modules of the process that it is called in.
CHANGES: dict[str, Callable[[], None]] = {
    "all rules": lambda: None,
    "no aim": _without(cuts.aim),
    "no after": _without(cuts.after),
    "no before": _without(cuts.before),
    "no races": _without(races.at_replicas, races.at_switches, races.among_reports),
    "no wait": _without(timers.wait),
    "no pace": _setting(timers, "between_bursts", lambda *_: ()),
    "no ending": _setting(timers, "ending", lambda *_: ()),
    "no sequels": _setting(profile, "learn_sequels", lambda *_: {}),
    "no learned delays": _setting(profile, "_learn_delays", lambda *_: {}),
    "traps as written": _setting(
        writing, "_trap_for", lambda window, *_: window.opener.line.selector
    ),
    "short waits kept": _setting(limits, "is_timers_work", lambda silence_s, _: silence_s > 0.002),
    "timing alone": lambda: None,
}


class Row(Struct, frozen=True):
    trace: str
    change: str
    outcome: str
    has_other_violation: bool
    seconds: float


def _replay(path: Path, change: str) -> Row:
    CHANGES[change]()
    trace = read_trace(path)
    target = trace.header.target
    if "KESTREL_BUGS" in target.env:
        target = without_bug(target, "rollback-order")
    replayer = (TimedReplayer if change == "timing alone" else Replayer)(trace, target)
    attempt = replayer.attempt()
    is_other = attempt.outcome == "missed" and attempt.violation is not None
    return Row(path.stem, change, attempt.outcome, is_other, round(attempt.seconds, 2))


def _run(arguments: argparse.Namespace) -> None:
    paths = []
    for failure in failures_in(arguments.folder):
        bug = SUBJECTS[failure.subject].bugs.get(failure.bug)
        if failure.inputs <= arguments.most_inputs and not (bug and bug.is_random):
            paths.append(arguments.folder / f"{failure.name}.trace")
    tasks = [partial(_replay, path, change) for path in paths for change in arguments.changes]
    tasks *= arguments.times
    random.shuffle(tasks)
    cores = len(os.sched_getaffinity(0))
    with arguments.output.open("ab", buffering=0) as output:
        for row in in_processes(tasks, cores, pins=True, own_session=True):
            output.write(msgspec.json.encode(row) + b"\n")


def _report(files: list[Path]) -> None:
    rows: dict[str, list[Row]] = defaultdict(list)
    for file in files:
        for row in msgspec.json.Decoder(Row).decode_lines(file.read_bytes()):
            rows[row.change].append(row)
    subjects = sorted({row.trace.rpartition("-")[0] for some in rows.values() for row in some})
    print("|", " | ".join(["", *subjects, "All", "Another violation", "Mean s"]), "|")
    print("|---" * (len(subjects) + 4) + "|")
    for change in (each for each in CHANGES if each in rows):
        groups = [
            [row for row in rows[change] if row.trace.startswith(f"{name}-")] for name in subjects
        ]
        hits = [
            f"{sum(row.outcome == 'reproduced' for row in some)}/{len(some)}"
            for some in (*groups, rows[change])
        ]
        others = sum(row.has_other_violation for row in rows[change])
        seconds = sum(row.seconds for row in rows[change]) / len(rows[change])
        print("|", " | ".join([change, *hits, str(others), f"{seconds:.1f}"]), "|")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run")
    run.add_argument("folder", type=Path)
    run.add_argument("--changes", nargs="+", choices=CHANGES, default=list(CHANGES))
    run.add_argument("--times", type=int, default=1)
    run.add_argument("--most-inputs", type=int, default=400, help="longer traces cost too much")
    run.add_argument("-o", "--output", type=Path, required=True, help="added to, a line a replay")
    commands.add_parser("report").add_argument("files", nargs="+", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "run":
        _run(arguments)
    _report(arguments.files if arguments.command == "report" else [arguments.output])


if __name__ == "__main__":
    main()

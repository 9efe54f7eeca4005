"""Measures what each rule of replay is worth, by leaving it out.

    python -m bench.replaying.rules run out/found --bugs lost-update torn-write -o rules.jsonl
    python -m bench.replaying.rules report rules.jsonl

The folder is one of `bench.found`. Most failures are no races, and come back whatever the rules, so
name the bugs that are. Each replay has one core.
"""

import argparse
import os
import random
import tempfile
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator
from functools import partial
from itertools import product
from math import inf
from pathlib import Path
from statistics import mean

import msgspec
from msgspec import Struct

from bench.alternatives.replay_by_timing import TimedReplayer
from bench.alternatives.steered_clients import SteeringReplayer
from bench.found.records import failures_in
from bench.replaying.seats import Answer, in_processes
from winnow.replay import study
from winnow.replay.attempt import Subsequence
from winnow.replay.derive import cuts, limits, planner, races, timers
from winnow.replay.derive.reading import BurstReader, Mark
from winnow.replay.driver import Replayer
from winnow.testbed.gate import gate
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Input
from winnow.trace.file import read_trace
from winnow.trace.scenarios.kinds import FAILURE_OF, RECOVERY_OF, subject_of

Pair = tuple[float, float]

_COLUMNS = (
    *("Controller", "Rules", "Came back", "Another violation", "Orderings", "Given up"),
    *("Bursts stretched by", "Outages much longer", "Mean s"),
)
# An outage is much longer than it was if it lasts so many times as long, and this time besides.
_MUCH, _A_LITTLE_S = 1.2, 0.05


def _without(*rules: planner.BurstRule) -> Callable[[], None]:
    return _setting(
        planner, "BURST_RULES", [each for each in planner.BURST_RULES if each not in rules]
    )


def _setting(module: object, name: str, value: object) -> Callable[[], None]:
    return partial(setattr, module, name, value)


def _be_hasty() -> None:
    """An input goes in without the controller having read the last, and is flushed at once."""
    tend = Testbed.tend
    _setting(gate, "_TIME_TO_READ_S", 0.0)()
    _setting(Testbed, "tend", lambda testbed, flushes=True: tend(testbed))()


def _without_time() -> None:
    _without(timers.wait)()
    for name in ("between_bursts", "ending"):
        _setting(timers, name, lambda *_: ())()


_leave_roles_out = _setting(planner, "with_roles", lambda cues, _: cues)
_RACE_RULES = (races.as_written, races.among_reports)

# Each changes the modules of the process that it is called in.
CHANGES: dict[str, Callable[[], None]] = {
    "all rules": lambda: None,
    "no aim": _without(cuts.aim),
    "no after": _without(cuts.after),
    "no before": _without(cuts.before),
    "no races": _without(*_RACE_RULES),
    "no written races": _without(races.as_written),
    "no races among reports": _without(races.among_reports),
    "no late": _setting(study, "unanswered", lambda *_: ()),
    "no elections": _setting(study, "elections", lambda *_: ()),
    "no wait": _without(timers.wait),
    "no pace": _setting(timers, "between_bursts", lambda *_: ()),
    "no ending": _setting(timers, "ending", lambda *_: ()),
    "drops as written": _setting(BurstReader, "_victim", lambda *_: None),
    "no counts": _setting(cuts, "_count", lambda *_: 0),
    "short waits kept": _setting(limits, "is_timers_work", lambda silence_s, _: silence_s > 0.002),
    # The rules stand in for one another, so they are also left out in groups.
    "no aim nor after": _without(cuts.aim, cuts.after),
    "no order": _without(cuts.aim, cuts.after, cuts.before, *_RACE_RULES),
    "no time": _without_time,
    "no waiting for idle": _be_hasty,
    "no orderings at all": _setting(planner.Planner, "_derive", lambda *_: ()),
    "no roles of stores": _leave_roles_out,
    "timing alone": lambda: None,
    "steered clients": _leave_roles_out,
}
_REPLAYERS = {"timing alone": TimedReplayer, "steered clients": SteeringReplayer}


class Row(Struct, frozen=True):
    trace: str
    change: str
    outcome: str
    has_other_violation: bool
    seconds: float
    orderings: int
    matched: int
    given_up: int
    # Each is a pair: the seconds in the recording, and those in the replay.
    spans: list[Pair]  # from the first input of a burst to its last
    outages: list[Pair]  # from a failure to its recovery, if no settle is between them


def _replay(path: Path, change: str, last_bursts: int | None) -> Row:
    CHANGES[change]()
    trace = read_trace(path)
    replayer = _REPLAYERS.get(change, Replayer)(trace)
    with tempfile.TemporaryDirectory() as scratch:
        log = Path(scratch) / "log"
        attempt = replayer.attempt(_ending_of(replayer, last_bursts) if last_bursts else None, log)
        replayed = read_trace(log).records if attempt.has_run else ()
        times_s = {each.number: each.time_us / 1e6 for each in replayed if type(each) is Input}
    bursts = [[mark for mark in burst if mark.number in times_s] for burst in replayer.study.bursts]

    def both_durations(first: Mark, last: Mark) -> Pair:
        replayed_s = times_s[last.number or 0] - times_s[first.number or 0]
        return round((last.time_us - first.time_us) / 1e6, 4), round(replayed_s, 4)

    return Row(
        path.stem,
        change,
        attempt.outcome,
        attempt.outcome == "missed" and attempt.violation is not None,
        round(attempt.seconds, 2),
        attempt.orderings,
        attempt.tally.matched,
        attempt.tally.given_up,
        [both_durations(burst[0], burst[-1]) for burst in bursts if burst[1:]],
        [both_durations(*ends) for burst in bursts for ends in _outages_in(burst)],
    )


def _outages_in(burst: list[Mark]) -> Iterator[tuple[Mark, Mark]]:
    failures: dict[Hashable, Mark] = {}
    for mark in burst:
        line = mark.record.line
        if line.do in RECOVERY_OF and line.selector is None:
            failures[subject_of(line)] = mark
        elif line.do in FAILURE_OF and subject_of(line) in failures:
            yield failures.pop(subject_of(line)), mark


def _ending_of(replayer: Replayer, count: int) -> Subsequence:
    """The last bursts, and what they need of the earlier: failures in force, and hosts' places."""
    bursts = [burst[:-1] for burst in replayer.study.bursts if burst[:-1]]
    standing: dict[Hashable, int | None] = {}
    for mark in (mark for burst in bursts[:-count] for mark in burst):
        line = mark.record.line
        if line.do == "host-move":
            standing[line.host] = mark.number
        elif line.do in RECOVERY_OF and line.selector is None:
            standing[subject_of(line)] = mark.number
        elif line.do in FAILURE_OF:
            standing.pop(subject_of(line), None)
    numbers = [*standing.values(), *(mark.number for burst in bursts[-count:] for mark in burst)]
    return Subsequence(tuple(sorted(each for each in numbers if each is not None)))


def _on_all_cores(tasks: list[Callable[[], Answer]]) -> Iterator[Answer]:
    return in_processes(tasks, len(os.sched_getaffinity(0)), pins=True, own_session=True)


def _run(arguments: argparse.Namespace) -> None:
    failures = [
        each
        for each in failures_in(arguments.folder)
        if (not arguments.bugs or each.bug in arguments.bugs)
        and (not arguments.subjects or each.subject in arguments.subjects)
        and each.inputs <= arguments.most_inputs
    ]
    traces = (arguments.folder / f"{each.name}.trace" for each in failures)
    runs = product(filter(Path.exists, traces), arguments.changes)
    tasks: list[Callable[[], Row]] = [partial(_replay, *run, arguments.last_bursts) for run in runs]
    tasks *= arguments.times
    shard, shards = map(int, arguments.shard.split("/"))
    random.Random(0).shuffle(tasks)
    tasks = tasks[shard::shards]
    with arguments.output.open("ab", buffering=0) as output:
        for row in _on_all_cores(tasks):
            output.write(msgspec.json.encode(row) + b"\n")


def _report(files: list[Path]) -> None:
    groups: dict[tuple[str, str], list[Row]] = defaultdict(list)
    for file in files:
        for row in msgspec.json.Decoder(Row).decode_lines(file.read_bytes()):
            groups[row.trace.rpartition("-")[0], row.change].append(row)
    print("|", " | ".join(_COLUMNS), "|")
    print("|---" * len(_COLUMNS) + "|")
    for subject, change in sorted(groups, key=lambda key: (key[0], list(CHANGES).index(key[1]))):
        rows = groups[subject, change]
        matched, given_up = sum(row.matched for row in rows), sum(row.given_up for row in rows)
        spans = [pair for row in rows for pair in row.spans]
        outages = [pair for row in rows for pair in row.outages]
        cells = [
            f"{sum(row.outcome == 'reproduced' for row in rows)}/{len(rows)}",
            f"{sum(row.has_other_violation for row in rows)}",
            f"{mean(row.orderings for row in rows):.0f}",
            f"{given_up / max(matched + given_up, 1):.0%}",
            f"{sum(new for _, new in spans) / max(sum(old for old, _ in spans), 0.001):.2f}",
            f"{sum(new > _MUCH * old + _A_LITTLE_S for old, new in outages)}/{len(outages)}",
            f"{mean(row.seconds for row in rows):.1f}",
        ]
        print("|", " | ".join([subject, change, *cells]), "|")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run")
    run.add_argument("folder", type=Path)
    run.add_argument("--changes", nargs="+", choices=CHANGES, default=list(CHANGES))
    run.add_argument("--times", type=int, default=1)
    run.add_argument("--last-bursts", type=int, help="replay only so many, which is far quicker")
    run.add_argument("--bugs", nargs="+")
    run.add_argument("--subjects", nargs="+")
    run.add_argument("--most-inputs", type=float, default=inf, help="leave longer traces out")
    run.add_argument("--shard", default="0/1", help="I/N: this is machine I of N, counting from 0")
    run.add_argument("-o", "--output", type=Path, required=True, help="added to, a line a replay")
    commands.add_parser("report").add_argument("files", nargs="+", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "run":
        _run(arguments)
    _report(arguments.files if arguments.command == "report" else [arguments.output])


if __name__ == "__main__":
    main()

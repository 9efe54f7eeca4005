"""Looks for a sound controller that fails only because its timers were ordered.

    python -m bench.replaying.soundness out/found --subjects kestrel16 osprey

The folder is one of `bench.found`. Each of its traces is replayed on the build with no bug on. That
is done once with no ordering of timers, as a control, and once with far more than a replay would
derive: besides those, every fifth input delays some process's timers or favours one replica's.
"""

import argparse
import os
import random
import tempfile
from collections import Counter
from functools import partial
from pathlib import Path

from bench.found.records import Fuzzed, failures_in
from bench.found.subjects import SUBJECTS, TARGETS, NotingSubject
from bench.replaying.seats import in_processes
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.replay.graph import Edge
from winnow.trace.file import read_trace
from winnow.trace.scenarios.lines import ALL_PROCESSES, Selector
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target
from winnow.trace.words import describe_violation


def _sound_target(failure: Fuzzed, scratch: Path) -> Target:
    subject = SUBJECTS[failure.subject]
    if isinstance(subject, NotingSubject) and subject.target_file.endswith("buggy.toml"):
        return load_target((TARGETS / subject.target_file).with_name("target.toml"))
    bug = list(subject.bugs)[failure.seed % len(subject.bugs)]  # the one that Heron has on
    return load_target(subject.write_target(scratch, failure.seed, without=bug))


def _at_random(line: int, target: Target, chance: random.Random) -> Edge:
    """Its winner never shows itself, so it is favoured for as long as an ordering allows."""
    timers = Selector(timers=chance.choice([*Layout(target).processes, ALL_PROCESSES]))
    never = Selector(sender=chance.randrange(target.replicas), contains="this is never sent")
    wait_s = chance.uniform(0, target.check.grace_s / 4)
    return Edge("election", line, None, chance.choice([never, never, None]), timers, wait_s)


def _replay(folder: Path, failure: Fuzzed, orders_timers: bool) -> tuple[str, str, int]:
    with tempfile.TemporaryDirectory() as scratch:
        target = _sound_target(failure, Path(scratch) / "target")
    replayer = Replayer(read_trace(folder / f"{failure.name}.trace"), target)
    numbers, chance = replayer.planner.numbers, random.Random(failure.seed)
    edges = [each.edge for each in replayer.whole_plan().edges]
    if orders_timers:
        edges += [_at_random(number, target, chance) for number in numbers[::5]]
    else:
        edges = [each for each in edges if each.rule != "election"]
    attempt = replayer.attempt(Subsequence(numbers, tuple(edges)))
    group = f"{failure.subject}, {'timers ordered' if orders_timers else 'control'}"
    outcome = attempt.outcome.replace("missed", "clean")
    if violation := attempt.violation:
        outcome = "moves that nobody heard" if violation.witnesses[0].is_unheard else "violations"
        print(f"{group}: {failure.name}: {outcome}: {describe_violation(violation)}", flush=True)
    return group, outcome, sum(each.rule == "election" for each in edges)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("--subjects", nargs="+", choices=SUBJECTS, default=list(SUBJECTS))
    parser.add_argument("--most-inputs", type=int, default=300, help="leave longer traces out")
    arguments = parser.parse_args()
    tasks = [
        partial(_replay, arguments.folder, failure, orders_timers)
        for failure in failures_in(arguments.folder)
        if failure.subject in arguments.subjects and 0 < failure.inputs <= arguments.most_inputs
        for orders_timers in (False, True)
    ]
    counts: dict[str, Counter[str]] = {}
    for group, outcome, edges in in_processes(tasks, len(os.sched_getaffinity(0)), True, True):
        counts.setdefault(group, Counter()).update({outcome: 1, "orderings of timers": edges})
    for group, counted in sorted(counts.items()):
        print(f"{group}: {dict(counted)}")


if __name__ == "__main__":
    main()

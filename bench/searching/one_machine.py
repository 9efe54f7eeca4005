"""Runs the real search as `winnow minimize --max-seconds` does, against planted bugs, in simulated
time. The controllers are slow to start, and the traces are as short as the fuzzer's are.

    python -m bench.searching.one_machine --runs 40

A result is *good* if it has a dozen events at most, and a true rate of 90% or more. It is *exact*
if it has just the planted inputs. A search with no result counts with its whole budget.
"""

import argparse
import os
import random
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from statistics import median
from typing import Any, NamedTuple
from unittest.mock import patch

from msgspec.structs import replace

from bench.searching.model import CLASSES_OF_MESSAGES, true_rate
from tests.minimize.planted import GRACE_S, Bug, Run
from winnow.minimize.entries import Ended, Entry, Lost, Reported, Started
from winnow.minimize.local.driver import with_room_for_lone_replays
from winnow.minimize.local.sleepers import Sleepers
from winnow.minimize.outline import Outline
from winnow.minimize.search import Limits, Search
from winnow.replay.attempt import Attempt

INPUTS, TICK_S, DEFAULT_JOBS = 60, 1.0, 4
STACKS: dict[str, dict[str, Any]] = {
    "etcd": {"startup_s": 8.0, "round_s": 1.5, "grace_s": 8.0},
    "JVM": {"startup_s": 12.0, "round_s": 2.0, "grace_s": 60.0},
}
BUGS: dict[str, dict[str, Any]] = {
    "sure": {},
    "a race": {"chance_of_a_free_race": 0.3},
    "90%": {"rate": 0.9},
    "70%": {"rate": 0.7},
    "40%": {"rate": 0.4},
}


@dataclass(frozen=True)
class SlowBug(Bug):
    grace_s: float = GRACE_S

    def outline(self) -> Outline:
        outline = super().outline()
        end_s = outline.end_s - GRACE_S + self.grace_s
        return replace(outline, grace_s=self.grace_s, end_s=end_s)


class LocalRun(Run):
    """Has the rules of the local driver: some replays run alone, and one that sleeps gives up its
    slot. Its replays skip their idle time, unless the search needs them in real time.
    """

    first_result_s: float | None = None

    def finish(self, jobs: int, budget_s: float | None) -> Search:
        search, ledger = self.search, self.search.ledger
        self._sleepers = Sleepers(search.outline.grace_s)
        while not ledger.finished:
            if budget_s is not None:
                search.mind_the_time(budget_s, budget_s - self.now_s, jobs)
            asleep = self._sleepers.asleep(ledger.running, self.now_s) * self.limits.overlaps
            plan = search.plan(jobs + len(asleep))
            for entry in (*plan.entries, *(Lost(number, "overtaken") for number in plan.stop)):
                self._record(entry)
            for ask in with_room_for_lone_replays(plan.start, ledger, asleep):
                self._record(ask.started(ledger.next_number))
            if not (plan.entries or plan.stop):
                self._await_an_answer()
        return search

    def _await_an_answer(self) -> None:
        running = self.search.ledger.running
        due_s = min(at_s for at_s, number, _ in self._answers if number in running)
        if due_s > self.now_s + TICK_S:
            self.now_s += TICK_S
        else:
            self._record(self._next_answer())

    def attempt(self, started: Started) -> Attempt:
        attempt, grace_s = super().attempt(started), self.search.outline.grace_s
        is_hit = attempt.outcome == "reproduced"
        busy_s, idle_s = attempt.seconds - GRACE_S * is_hit / 2, grace_s if is_hit else grace_s / 4
        if self.search.ledger.needs_real_time(started.in_batch):
            return replace(attempt, seconds=busy_s + idle_s)
        return replace(attempt, seconds=busy_s, skipped_s=idle_s)

    def _record(self, entry: Entry) -> None:
        super()._record(entry)
        if isinstance(entry, Started) and self.search.ledger.needs_real_time(entry.in_batch):
            self._sleepers.note_start(entry.number, entry.subsequence, self.now_s)
        elif isinstance(entry, Ended):
            self._sleepers.learn(entry.attempt)
        elif isinstance(entry, Reported) and self.first_result_s is None:
            self.first_result_s = self.now_s


def local_run(stack: str, kind: str, seed: int, overlaps: bool = False) -> LocalRun:
    """The cause is three of the last nine inputs, so that one of the first guesses has it."""
    cause = random.Random(seed).sample(range(INPUTS - 9, INPUTS), 3)
    races = (frozenset([cause[0]]),) * (kind == "a race")
    traits = STACKS[stack] | BUGS[kind]
    bug = SlowBug(INPUTS, (frozenset(cause),), orderings_of_each_input=1, races=races, **traits)
    limits = Limits(topology=False, is_local=True, overlaps=overlaps)
    return LocalRun(bug, seed, slots=64, limits=limits)


class Outcome(NamedTuple):
    first_result_s: float
    end_s: float
    is_certified: bool
    is_good: bool
    is_good_without_repeats: bool
    is_exact: bool


def search(stack: str, kind: str, jobs: int | None, budget_s: float, seed: int) -> Outcome:
    run = local_run(stack, kind, seed, overlaps=jobs is None)
    with patch("winnow.minimize.passes.steadying.late_edges", lambda _: CLASSES_OF_MESSAGES):
        best = run.finish(jobs or DEFAULT_JOBS, budget_s).ledger.best
    if best is None or run.first_result_s is None:
        return Outcome(budget_s, run.now_s, False, False, False, False)
    result = best.subsequence
    is_good = best.events <= 12 and true_rate(run.bug, result) >= 0.9
    is_exact = set(result.inputs) == run.bug.causes[0]
    is_plain = is_good and result.repeat == 1
    return Outcome(run.first_result_s, run.now_s, True, is_good, is_plain, is_exact)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, help="default: as the command has on eight cores")
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--seed", type=int, default=100)
    parser.add_argument("--runs", type=int, default=20)
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.runs)
    print("stack  bug     median: first result   end  certified  good  no repeats  exact")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for stack in STACKS:
            for kind in BUGS:
                one = partial(search, stack, kind, options.jobs, options.seconds)
                first_s, end_s, *results = zip(*pool.map(one, seeds), strict=True)
                counts = "".join(f"{sum(each):>9}" for each in results)
                times = f"{median(first_s):>20.0f}{median(end_s):>6.0f}"
                print(f"{stack:<7}{kind:<8}{times}{counts}", flush=True)


if __name__ == "__main__":
    main()

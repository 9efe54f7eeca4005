"""Times the search on bugs that defeat its guesses, against a model, for hundreds of seeds.

    python -m bench.minimizing.hard --runs 100 --slots 15

The inputs are the corpus's noise: some 2,000 on 400 switches. A case picks a cause among them, and
a replay hits if it has that cause. Its length comes from a table that was measured on Kestrel. Each
case is run with the guesses, and with every input as suspect as any other.
"""

import argparse
import os
import random
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import cache, partial
from statistics import mean, median, quantiles
from typing import NamedTuple

from msgspec.structs import replace

from bench.alternatives.no_guesses import without_guesses
from bench.corpus.cast import choose_cast
from bench.corpus.noise import Noise
from bench.minimizing.tied import TIED, Route
from tests.minimize.planted import Bug, Run
from winnow.minimize.clues.guesses import guess_suspicion
from winnow.minimize.clues.history import OutlinedInput, read_steps
from winnow.minimize.entries import Ended, Original
from winnow.minimize.outline import Outline
from winnow.minimize.search import Limits, Search
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.events import Header, Input, Record, Settle, Summary, Trace
from winnow.trace.scenarios.kinds import FAILURE_OF
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology_file import load_topology
from winnow.trace.violation import Hop, Violation, Witness

TOPOLOGY = load_topology("fat-tree:400")
INPUTS, GRACE_S = 2000, 2.0
# Real seconds on one core with all the switches. On very few, a third of each is left.
START_S, BURST_S, OTHER_INPUT_S = 2.0, 0.025, 0.005
INPUT_S = {"host-move": 0.015, "switch-down": 0.01, "partition": 0.1, "controller-crash": 0.33}
COST_OF_A_SKIPPED_SECOND = 0.1

Inputs = tuple[OutlinedInput, ...]


class Cause(NamedTuple):
    needed: list[int]
    counted: frozenset[int] = frozenset()  # any `count` of these are needed too
    least_count: int = 0
    rate: float = 1.0
    needs_all_switches: bool = False
    timer_s: float = 0.0  # between the first needed input and the last


def _of_kind(inputs: Inputs, *kinds: str) -> list[int]:
    return [each.number for each in inputs if each.line.do in kinds]


def far_apart(inputs: Inputs, rng: random.Random, count: int = 4) -> Cause:
    """The last input does the harm. The others have nothing in common with it or each other."""
    faults = _of_kind(inputs[:-1], "link-down", "host-move", "switch-down", "channel-down")
    return Cause([*rng.sample(faults, count - 1), inputs[-1].number])


def of_one_kind(inputs: Inputs, rng: random.Random) -> Cause:
    kind = rng.choice(["link-down", "host-move", "switch-down"])
    return Cause([*rng.sample(_of_kind(inputs[:-1], kind), 3), inputs[-1].number])


def on_another_host(inputs: Inputs, rng: random.Random) -> Cause:
    host = inputs[rng.choice(_of_kind(inputs, "host-move"))].line.host
    moves = [number for number in _of_kind(inputs, "host-move") if inputs[number].line.host == host]
    return Cause([*moves[:6], inputs[-1].number])


def long_ago(inputs: Inputs, rng: random.Random) -> Cause:
    first = rng.randrange(len(inputs) // 2)
    return Cause([*rng.sample(range(first, first + 6), 3), inputs[-1].number])


def after_any_restart(inputs: Inputs, rng: random.Random) -> Cause:
    crashes = frozenset(_of_kind(inputs, "controller-crash"))
    return far_apart(inputs, rng, count=2)._replace(counted=crashes, least_count=1)


def counter(inputs: Inputs, rng: random.Random) -> Cause:
    kind = rng.choice(["host-move", "switch-down"])
    return Cause([inputs[-1].number], frozenset(_of_kind(inputs[:-1], kind)), 24)


def at_the_end(inputs: Inputs, rng: random.Random) -> Cause:
    return Cause([*rng.sample(range(len(inputs) - 8, len(inputs) - 1), 2), inputs[-1].number])


CASES: dict[str, Callable[[Inputs, random.Random], Cause]] = {
    "at-the-end": at_the_end,
    "far-apart": far_apart,
    "one-kind": of_one_kind,
    "another-host": on_another_host,
    "long-ago": long_ago,
    "flaky": lambda *given: far_apart(*given)._replace(rate=0.7),
    "all-switches": lambda *given: far_apart(*given)._replace(needs_all_switches=True),
    "timer": lambda *given: far_apart(*given)._replace(timer_s=3.0),
    "eight": partial(far_apart, count=8),
    "any-restart": after_any_restart,
    "counter": counter,
}


def seconds_of(line: Line) -> float:
    return INPUT_S.get(FAILURE_OF.get(line.do, line.do), OTHER_INPUT_S)


@cache
def noise(seed: int, planted: tuple[tuple[Line, ...], ...] = ()) -> Inputs:
    """The planted bursts are spread evenly, with the last at the end. Their lines get ids."""
    rng = random.Random(seed)
    source, records, count = Noise(TOPOLOGY, choose_cast(TOPOLOGY, rng), rng), list[Record](), 0
    time_us, done = 0, 0
    while count < INPUTS or done < len(planted):
        if done < len(planted) and count >= INPUTS * (done + 0.2) / (len(planted) - 0.8):
            burst, done = [replace(line, id="cause") for line in planted[done]], done + 1
        else:
            burst = source.burst(is_heavy=rng.random() < 0.6)
        for line in burst:
            records.append(Input(time_us, count, line, changed=True, master=0))
            count, time_us = count + 1, time_us + round(1e6 * seconds_of(line))
        time_us += round(1e6 * BURST_S)
        records.append(Settle(time_us, SETTLE, time_us, 0))
    header = Header("model", "record", 0.0, Target(), TOPOLOGY)
    steps = read_steps(Trace(header, records, Summary(count, count, 0.0, 0.0, 0.0)))
    while steps[-1].line.do not in ("link-down", "switch-down", "host-move"):
        steps.pop()
    return tuple(replace(each, had_effect=True) for each in steps)


@dataclass(frozen=True, kw_only=True)
class HardBug(Bug):
    steps: Inputs
    cause: Cause
    has_guesses: bool
    witness: Witness | None = None  # if it says more than the place of the last input

    @property
    def violation(self) -> Violation:
        place = next(each for each in self.steps[-1].touched if not each.startswith("host"))
        witness = self.witness or Witness("dead-link", place, "", hosts=("h1", "h5"))
        return Violation("blackhole", (witness,), after_input=self.inputs - 1)

    def outline(self) -> Outline:
        suspicions = guess_suspicion([*self.steps], self.violation, TOPOLOGY)
        inputs = tuple(replace(each, suspicion=suspicions[each.number]) for each in self.steps)
        original = Original("model", self.inputs, 0, len(TOPOLOGY.switches), self.violation)
        outline = Outline(original, inputs, 1.0, inputs[-1].at_s + GRACE_S, GRACE_S, TOPOLOGY)
        return outline if self.has_guesses else without_guesses(outline)

    def true_rate(self, subsequence: Subsequence) -> float:
        cause, kept = self.cause, set(subsequence.inputs)
        between = range(min(cause.needed) + 1, max(cause.needed) + 1)
        apart_s = sum(it.seconds for it in subsequence.gaps if it.before in between)
        apart_s += self._busy_s([number for number in kept if number in between])
        has_inputs = kept >= {*cause.needed} and len(kept & cause.counted) >= cause.least_count
        has_network = not (cause.needs_all_switches and subsequence.switches)
        return cause.rate * (has_inputs and has_network and apart_s >= cause.timer_s)

    def _busy_s(self, numbers: Iterable[int]) -> float:
        steps = [self.steps[number] for number in numbers]
        return sum(seconds_of(it.line) for it in steps) + BURST_S * len({it.burst for it in steps})

    def attempt(self, subsequence: Subsequence, chance: random.Random) -> Attempt:
        seconds = START_S + self._busy_s(subsequence.inputs)
        share = len(subsequence.switches or TOPOLOGY.switches) / len(TOPOLOGY.switches)
        seconds *= (1 + 2 * share) / 3 * chance.uniform(0.8, 1.3)
        gaps_s = sum(gap.seconds for gap in subsequence.gaps)
        seconds += COST_OF_A_SKIPPED_SECOND * gaps_s
        missed = Attempt("missed", subsequence.identity(), seconds=seconds)
        if chance.random() >= self.true_rate(subsequence):
            return missed
        return replace(missed, outcome="reproduced", violation=self.violation, edges=())


class Outcome(NamedTuple):
    inputs_s: float  # until a replay with no needless input had hit
    wait_s: float
    work_s: float  # of all slots, with the replays that were stopped
    replays: int
    planning_s: float
    longest_plan_s: float
    is_exact: bool


def hard_bug(case: str, seed: int, has_guesses: bool = True) -> HardBug:
    if case in TIED:
        return _tied_bug(case, seed, has_guesses)
    steps = noise(seed)
    cause = CASES[case](steps, random.Random(f"{case} {seed}"))
    return HardBug(len(steps), (), steps=steps, cause=cause, has_guesses=has_guesses)


def _tied_bug(case: str, seed: int, has_guesses: bool) -> HardBug:
    route = Route(TOPOLOGY, random.Random(f"{case} {seed}"))
    steps = noise(seed, (*map(tuple, TIED[case](route)), (route.failure,)))
    cause = Cause([each.number for each in steps if each.line.id])
    hosts, path = (route.sender.name, route.addressee.name), (Hop(it, 0) for it in route.path[:-1])
    witness = Witness("dead-link", steps[-1].touched[0], "", hosts, tuple(path))
    return HardBug(
        len(steps), (), steps=steps, cause=cause, has_guesses=has_guesses, witness=witness
    )


def search_for(case: str, has_guesses: bool, slots: int, seed: int) -> Outcome:
    bug = hard_bug(case, seed, has_guesses)
    fewest = len(set(bug.cause.needed)) + bug.cause.least_count
    run, plans_s, sizes = Run(bug, seed, slots, Limits()), list[float](), dict[int, int]()
    plan = run.search.plan

    def timed_plan(slots: int) -> object:
        began_s = time.process_time()
        made = plan(slots)
        plans_s.append(time.process_time() - began_s)
        first = run.search.ledger.next_number
        sizes.update(enumerate((len(ask.subsequence.inputs) for ask in made.start), first))
        return made

    def has_the_inputs(_: Search) -> bool:
        last = run.log[-1] if run.log else None
        is_hit = isinstance(last, Ended) and last.attempt.outcome == "reproduced"
        return is_hit and isinstance(last, Ended) and sizes[last.number] == fewest

    run.search.plan = timed_plan  # type: ignore[assignment]
    run.until(has_the_inputs)
    inputs_s, ledger = run.now_s, run.until().ledger
    is_exact = ledger.best is not None and len(ledger.best.subsequence.inputs) == fewest
    counts = ledger.replays, sum(plans_s), max(plans_s)
    return Outcome(inputs_s, run.now_s, run.work_s, *counts, is_exact)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--slots", type=int, default=15)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--runs", type=int, default=20)
    parser.add_argument("--cases", nargs="+", choices=[*CASES, *TIED], default=[*CASES, *TIED])
    parser.add_argument("--guesses", nargs="+", choices=("on", "off"), default=["on", "off"])
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.runs)
    print("case     guesses  inputs at  done: median  90%  worst  work  replays  ms (worst)  exact")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for case in options.cases:
            for guesses in options.guesses:
                found = pool.map(partial(search_for, case, guesses == "on", options.slots), seeds)
                inputs_s, waits_s, work_s, replays, *planning, exact = zip(*found, strict=True)
                planning_s, longest_s = planning
                slow_s = quantiles(waits_s, n=10, method="inclusive")[-1]
                print(
                    f"{case:<13}{guesses:<4}{mean(inputs_s):>10.0f}{median(waits_s):>14.0f}"
                    f"{slow_s:>5.0f}{max(waits_s):>7.0f}{mean(work_s):>6.0f}{mean(replays):>9.0f}"
                    f"{1000 * sum(planning_s) / sum(replays):>9.1f} ({1000 * max(longest_s):>5.0f})"
                    f"{sum(exact):>7}",
                    flush=True,
                )


if __name__ == "__main__":
    main()

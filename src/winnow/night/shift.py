"""A *shift* is one worker's stretch of fuzzing: run after run, until its time is up.

A failure ends its run, but not the shift. The trace is handed over at once, and the next run starts
the controller afresh. That is the only recovery which leaves nothing of the failure behind, so each
trace holds one failure and can be replayed from a cold start.
"""

import math
import random
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from winnow.diagnosis.record import first_guess_in
from winnow.fuzz.campaign import fuzz
from winnow.fuzz.fuzzer import Fuzzer
from winnow.fuzz.knowledge import Knowledge
from winnow.night.counts import ShiftCounts
from winnow.testbed.errors import ControllerError
from winnow.testbed.options import Options
from winnow.trace.events import Summary
from winnow.trace.file import parse_cover
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology

# The shortest and the longest run, in multiples of the time that its start-up took. Short runs make
# short traces, which are quick to minimize. Long ones let counters and tables fill up.
_RUN_LENGTHS = (8, 64)
_LONGEST_NAME = 200


@dataclass
class Shift:
    target: Target
    topology: Topology
    events: int  # of one run, at most
    seconds: float
    knowledge: Knowledge  # what the night has learned so far. The shift adds to it
    is_one_run: bool = False  # if so, that run lasts until it has its events
    workers: int = 1  # that fuzz in this night
    on_violation: Callable[[], None] | None = None  # see `Options`
    counts: ShiftCounts = field(default_factory=ShiftCounts)
    is_over: bool = False
    latest: Summary = field(init=False)  # of the run that has just ended

    def work(self, seed: int, trace: Path, runs_made: int = 0) -> Iterator[bytes | None]:
        """Makes one fuzzing run after another until the time is up, writing each to the file
        `trace`. After each run it yields the trace's bytes if it failed, or else None.

        It ends early if its first run cannot be judged even before the first input. The seeds of
        the first `runs_made` runs are passed over, so that it can carry on an interrupted shift.
        """
        chance, counts, began_s = random.Random(seed), self.counts, time.monotonic()
        for _ in range(runs_made):
            chance.getrandbits(48)
        while not self.is_over:
            run_seed = chance.getrandbits(48)
            fuzzer = Fuzzer(run_seed, self.topology, self.target, self.knowledge)
            try:
                summary = self._run(fuzzer, run_seed, trace, began_s + self.seconds)
            except ControllerError as error:
                summary = Summary(0, 0, 0, 0, 0, obstacle=error.outcome)
            failure = trace.read_bytes() if summary.violation else None
            self.latest = summary
            if failure:
                fuzzer.learn_of_failure(first_guess_in(parse_cover(failure).attachments))
                # Other workers report only when their shifts end, so suppose that each has as many.
                self.knowledge.failures += max(self.workers - 1, 0)
            counts.add(_counts_of(summary, fuzzer))
            counts.seconds = time.monotonic() - began_s
            is_late = counts.seconds >= self.seconds
            is_futile = counts.failed_at_start > 0 or (
                summary.outcome.is_at_start and not counts.runs
            )
            self.is_over = is_late or self.is_one_run or is_futile
            yield failure

    def _run(self, fuzzer: Fuzzer, seed: int, trace: Path, end_s: float) -> Summary:
        length = math.exp(random.Random(f"length {seed}").uniform(*map(math.log, _RUN_LENGTHS)))
        began_s, is_first_burst = time.monotonic(), True

        def goes_on(_events: int) -> bool:
            nonlocal end_s, is_first_burst
            now_s = time.monotonic()
            if not is_first_burst:
                return now_s < end_s
            if not self.is_one_run:
                end_s = min(end_s, began_s + length * (now_s - began_s))
            is_first_burst = False
            return True  # however long the start-up took, since a run with no input shows nothing

        options = Options(
            watches_out_grace=True, keeps_unfinished=True, on_violation=self.on_violation
        )
        return fuzz(self.target, self.topology, seed, self.events, trace, options, goes_on, fuzzer)


def _counts_of(summary: Summary, fuzzer: Fuzzer) -> ShiftCounts:
    if summary.unjudged and not summary.violation:
        is_unfinished = summary.outcome.ending == "unknown"
        outcome = ShiftCounts.of_unjudged(1, summary.unjudged, is_unfinished=is_unfinished)
    else:
        outcome = ShiftCounts(
            runs=1,
            failed_at_start=int(summary.violation is not None and not summary.inputs),
            without_input=int(not summary.inputs),
            idle_invariants=tuple(name[:_LONGEST_NAME] for name in summary.idle_invariants),
        )
    outcome.commands = dict(summary.commands)
    steered_round = fuzzer.steering.left_out
    return replace(
        outcome, knowledge=fuzzer.learned, events=summary.events, steered_round=steered_round
    )

"""A *shift* is one worker's stretch of fuzzing: run after run, until its time is up.

A failure ends its run, but not the shift. The trace is handed over at once, and the next run starts
the controller afresh. That is the only recovery which leaves nothing of the failure behind, so each
trace holds one failure and can be replayed from a cold start.
"""

import math
import random
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from winnow.diagnosis.record import first_guess_in
from winnow.fuzz.campaign import fuzz
from winnow.fuzz.fuzzer import Fuzzer
from winnow.fuzz.knowledge import Amount, Count, Knowledge, Name
from winnow.trace.errors import BadInputError
from winnow.trace.events import Summary
from winnow.trace.file import parse_cover
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology

# The shortest and the longest run, in multiples of the time that its start-up took. Short runs make
# short traces, which are quick to minimize. Long ones let counters and tables fill up.
_RUN_LENGTHS = (8, 64)
_LONGEST_REASON = 1000


class ShiftCounts(Struct):
    """What one worker has done and learned in a stretch of fuzzing, or the sum of many of those."""

    name: Name = ""  # of the shift's job
    knowledge: Knowledge = msgspec.field(default_factory=Knowledge)
    runs: Count = 0  # that came to a verdict
    failed_at_start: Count = 0  # of those: the ones that had a violation before their first input
    events: Count = 0
    steered_round: Count = 0  # inputs that were left out for the sake of a known mistake
    seconds: Amount = 0.0
    unjudged: Count = 0  # runs that ended with no violation, and yet prove nothing
    why_unjudged: Annotated[str, Meta(max_length=_LONGEST_REASON)] = ""

    def add(self, other: "ShiftCounts") -> None:
        self.knowledge.absorb(other.knowledge)
        self.why_unjudged = other.why_unjudged or self.why_unjudged
        for name in self.__struct_fields__:
            if isinstance(amount := getattr(other, name), int | float):
                setattr(self, name, getattr(self, name) + amount)


@dataclass
class Shift:
    target: Target
    topology: Topology
    events: int  # of one run, at most
    seconds: float
    knowledge: Knowledge  # what the night has learned so far. The shift adds to it
    is_one_run: bool = False  # if so, that run lasts until it has its events
    workers: int = 1  # that fuzz in this night
    counts: ShiftCounts = field(default_factory=ShiftCounts)
    is_over: bool = False

    def work(self, seed: int, trace: Path) -> Iterator[bytes | None]:
        """Makes one fuzzing run after another until the time is up, writing each to the file
        `trace`. After each run it yields the trace's bytes if it failed, or else None.

        Raises BadInputError if the controller cannot be run even once.
        """
        chance, counts, began_s = random.Random(seed), self.counts, time.monotonic()
        while not self.is_over:
            run_seed = chance.getrandbits(48)
            fuzzer = Fuzzer(run_seed, self.topology, self.target, self.knowledge)
            try:
                summary = self._run(fuzzer, run_seed, trace, began_s + self.seconds)
            except BadInputError as error:
                if not counts.runs:
                    raise
                summary = Summary(0, 0, 0, 0, 0, unjudged=str(error)[-_LONGEST_REASON:])
            failure = trace.read_bytes() if summary.violation else None
            if failure:
                fuzzer.learn_of_failure(first_guess_in(parse_cover(failure).attachments))
                # Other workers report only when their shifts end, so suppose that each has as many.
                self.knowledge.failures += max(self.workers - 1, 0)
            counts.add(_counts_of(summary, fuzzer))
            counts.seconds = time.monotonic() - began_s
            is_late = counts.seconds >= self.seconds
            self.is_over = is_late or self.is_one_run or counts.failed_at_start > 0
            yield failure

    def _run(self, fuzzer: Fuzzer, seed: int, trace: Path, end_s: float) -> Summary:
        length = math.exp(random.Random(f"length {seed}").uniform(*map(math.log, _RUN_LENGTHS)))
        began_s = time.monotonic()

        def goes_on(_events: int) -> bool:
            nonlocal end_s
            now_s = time.monotonic()
            if (
                not self.is_one_run
            ):  # the first call, just after the start-up, sets the earliest end
                end_s = min(end_s, began_s + length * (now_s - began_s))
            return now_s < end_s

        return fuzz(
            self.target, self.topology, seed, self.events, trace, on_burst=goes_on, fuzzer=fuzzer
        )


def _counts_of(summary: Summary, fuzzer: Fuzzer) -> ShiftCounts:
    unjudged = "" if summary.violation else summary.unjudged[:_LONGEST_REASON]
    return ShiftCounts(
        knowledge=fuzzer.learned,
        runs=int(not unjudged),
        failed_at_start=int(summary.violation is not None and not summary.inputs),
        events=summary.events,
        steered_round=fuzzer.steering.left_out,
        unjudged=int(bool(unjudged)),
        why_unjudged=unjudged,
    )

"""One worker's stretch of fuzzing: run after run, until one fails or the time is up.

A run mostly waits, for an election timer or for a quiet network, and uses a fraction of its core.
So a shift has several runs going side by side, each in a process of its own with its own
controller. The night's book says how many, from the CPU time that earlier shifts took.
"""

import math
import mmap
import multiprocessing
import os
import random
import resource
import signal
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct, field

from winnow.fuzz.campaign import fuzz
from winnow.fuzz.fuzzer import Fuzzer
from winnow.fuzz.knowledge import Amount, Count, Knowledge, Pay
from winnow.fuzz.steering import Trigger
from winnow.testbed.options import Options
from winnow.trace.errors import BadInputError
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology

MOST_SIDE_BY_SIDE = 4
# A run's length, in multiples of `grace`, or of its start-up if that is longer. Short runs make
# short traces, which are quick to minimize. Long ones let counters and tables fill up.
_RUN_LENGTHS = (10, 80)
_LOOK_EVERY_S = 0.1
_LONGEST_REASON = 1000


class Briefing(Struct, frozen=True):
    """What a night tells one shift."""

    seconds: float
    triggers: tuple[Trigger, ...] = ()
    side_by_side: int = 1
    uses_feedback: bool = True
    is_one_run: bool = False  # which lasts until it has its events
    keeps_clean_trace: bool = False  # the last one is left in the folder


class Lesson(Struct):
    """What a shift did, and what it adds to the shared knowledge."""

    name: Annotated[str, Meta(max_length=200)] = ""  # of the shift
    knowledge: Knowledge = field(default_factory=Knowledge)
    pay: Pay = field(default_factory=Pay)
    runs: Count = 0  # that came to a verdict
    events: Count = 0
    steered_round: Count = 0  # inputs that were left out for the sake of a known bug
    seconds: Amount = 0.0
    cpu_s: Amount = 0.0
    side_by_side: Count = 1
    unjudged: Count = 0  # runs that ended with no violation, and prove nothing
    why_unjudged: Annotated[str, Meta(max_length=_LONGEST_REASON)] = ""

    def add(self, other: "Lesson") -> None:
        self.knowledge.absorb(other.knowledge)
        self.pay = Pay(self.pay.gain + other.pay.gain, self.pay.seconds + other.pay.seconds)
        self.runs += other.runs
        self.unjudged += other.unjudged
        self.why_unjudged = other.why_unjudged or self.why_unjudged
        self.events += other.events
        self.steered_round += other.steered_round


class _Report(Struct, frozen=True):
    """From the process that made some of the runs."""

    lesson: Lesson
    has_failed: bool
    complaint: str


class Shift:
    def __init__(
        self,
        target: Target,
        topology: Topology,
        events: int,
        briefing: Briefing,
        knowledge: Knowledge,
        options_for: Callable[[Path], Options] = lambda _trace: Options(),
    ) -> None:
        """`events` bounds each run."""
        self._target = target
        self._topology = topology
        self._events = events
        self._briefing = briefing
        self._knowledge = knowledge
        self._options_for = options_for
        # Forked, since to import Winnow again would take as long as to start the controller.
        self._processes = multiprocessing.get_context("fork")
        self._stop = mmap.mmap(-1, 1)  # one byte that they all share

    def work(
        self, seed: int, folder: Path, should_stop: Callable[[], bool] = lambda: False
    ) -> tuple[Lesson, list[Path]]:
        """Gives the failing traces too. It ends at the first, but two may fail together."""
        began_s, cpu_before_s = time.monotonic(), _children_cpu_s()
        count = min(max(self._briefing.side_by_side, 1), MOST_SIDE_BY_SIDE)
        traces = [folder / f"{seed}-{number}.trace" for number in range(count)]
        pipes: list[Connection] = []
        processes = []
        for trace in traces:
            ours, theirs = self._processes.Pipe(duplex=False)
            chance = random.Random(trace.name)
            processes.append(
                self._processes.Process(
                    target=self._serve, args=(chance, trace, theirs, [*pipes, ours])
                )
            )
            processes[-1].start()
            theirs.close()
            pipes.append(ours)
        try:
            reports = [self._await_report(pipe, should_stop) for pipe in pipes]
        finally:
            for process in processes:
                process.kill()  # it has said all that it will. Its controller ends with it
                process.join()
        lesson = Lesson(side_by_side=count)
        for report in reports:
            lesson.add(report.lesson)
        lesson.seconds, lesson.cpu_s = time.monotonic() - began_s, _children_cpu_s() - cpu_before_s
        failing = [trace for trace, each in zip(traces, reports, strict=True) if each.has_failed]
        complaints = Counter(each.complaint for each in reports if each.complaint)
        if complaints and not (failing or lesson.runs):
            raise BadInputError(complaints.most_common(1)[0][0])
        if complaints:
            lesson.why_unjudged = complaints.most_common(1)[0][0][-_LONGEST_REASON:]
        return lesson, failing

    def _await_report(self, pipe: Connection, should_stop: Callable[[], bool]) -> _Report:
        while not wait([pipe], _LOOK_EVERY_S):
            self._stop[0] |= should_stop()
        try:
            with pipe:
                return msgspec.msgpack.decode(pipe.recv_bytes(), type=_Report)
        except EOFError:
            return _Report(Lesson(), False, "a fuzzing process ended with no report")

    def _serve(
        self, chance: random.Random, trace: Path, pipe: Connection, inherited: list[Connection]
    ) -> None:
        for reading_end in inherited:  # or a report to a shift that was killed would wait for ever
            reading_end.close()
        signal.signal(signal.SIGINT, signal.SIG_IGN)  # the shift says when to stop
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        parent, end_s = os.getppid(), time.monotonic() + self._briefing.seconds

        def has_time() -> bool:
            return not self._stop[0] and time.monotonic() < end_s and os.getppid() == parent

        lesson, has_failed, complaint = Lesson(), False, ""
        try:
            has_failed = self._run(chance, trace, has_time, lesson)
            while not (has_failed or self._briefing.is_one_run) and has_time():
                has_failed = self._run(chance, trace, has_time, lesson)
        except BadInputError as error:
            complaint = str(error)
        if has_failed:
            self._stop[0] = True  # until it is handed in, it would be lost with this worker
        elif not self._briefing.keeps_clean_trace:
            trace.unlink(missing_ok=True)
        with suppress(BrokenPipeError):
            pipe.send_bytes(msgspec.msgpack.encode(_Report(lesson, has_failed, complaint)))

    def _run(
        self, chance: random.Random, trace: Path, has_time: Callable[[], bool], lesson: Lesson
    ) -> bool:
        """True if it fails."""
        target, topology, briefing = self._target, self._topology, self._briefing
        seed = chance.getrandbits(48)
        fuzzer = Fuzzer(
            seed, topology, target, self._knowledge, briefing.triggers, briefing.uses_feedback
        )
        length = math.exp(chance.uniform(*map(math.log, _RUN_LENGTHS)))
        began_s, end_s = time.monotonic(), math.inf

        def on_burst(_events: int) -> bool:
            nonlocal end_s
            now_s = time.monotonic()
            end_s = min(end_s, now_s + length * max(target.check.grace_s, now_s - began_s))
            return (now_s < end_s or briefing.is_one_run) and has_time()

        options = self._options_for(trace)
        summary = fuzz(target, topology, seed, self._events, trace, options, on_burst, fuzzer)
        left_out = fuzzer.steering.left_out
        lesson.add(Lesson("", fuzzer.lesson, fuzzer.pay, 0, summary.events, left_out))
        if summary.unjudged and not summary.violation:
            lesson.unjudged += 1
            lesson.why_unjudged = summary.unjudged[:_LONGEST_REASON]
        else:
            lesson.runs += 1
        return summary.violation is not None


def _children_cpu_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime

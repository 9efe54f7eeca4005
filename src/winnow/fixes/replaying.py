"""Runs replays of traces on the builds that are being compared.

On a farm, farm/rechecks does that instead.
"""

import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from winnow.fixes.comparable import build_to_run
from winnow.fixes.reports import Source
from winnow.minimize.certificate import CERTIFICATE, read_certificate
from winnow.minimize.local.crowding import Crowding
from winnow.minimize.local.pool import Pool
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.driver import Replayer
from winnow.replay.plan import most_rounds_of
from winnow.trace.errors import BadInputError
from winnow.trace.events import Trace
from winnow.trace.file import Cover, encode_trace, parse_cover, parse_trace
from winnow.trace.slim import cut_files_out
from winnow.trace.targets.target import Target
from winnow.trace.violation import Violation

# A build's first replay may have to install it.
_LEAST_PATIENCE_S = 900


@dataclass(frozen=True, eq=False)
class FailingTrace:
    name: str  # what to call it, as in "minimal trace"
    data: bytes
    blob: str | None = None  # its id, if it came from a farm
    source: Source = Source()  # noqa: RUF009 (frozen)

    def __post_init__(self) -> None:
        if self.cover.summary.violation is None:
            raise BadInputError(f"{self.name}: it has no violation, so there is no bug to look for")

    @cached_property
    def cover(self) -> Cover:
        return parse_cover(self.data, self.name)

    @property
    def is_minimal(self) -> bool:
        return CERTIFICATE in self.cover.attachments

    @property
    def violation(self) -> Violation:
        assert self.cover.summary.violation is not None
        return self.cover.summary.violation

    @property
    def decoded(self) -> Trace:
        return parse_trace(self.data, self.name)


@dataclass(frozen=True, eq=False)
class VariedTrace:
    """A failing trace with another replay plan in it.

    A check may have hundreds, and a trace may carry 60 MiB of the controller's files. So they share
    all but their plans, and one is made into a file only to be sent to a farm.
    """

    name: str
    decoded: Trace
    blob = None

    @property
    def cover(self) -> Cover:
        return Cover(self.decoded.header, self.decoded.summary, self.decoded.attachments)

    @property
    def data(self) -> bytes:
        """It only names the controller's files, if those are large. See trace/slim.py."""
        return cut_files_out(encode_trace(self.decoded))[0]

    @property
    def named_files(self) -> bytes:
        return cut_files_out(encode_trace(self.decoded))[1]


Replayable = FailingTrace | VariedTrace


class TracesOfBug:
    """A bug's traces, read at once and as far as they can be.

    To go through them raises, at the end, the error that ended the reading.
    """

    def __init__(self, traces: Iterable[FailingTrace]) -> None:
        self.found: list[FailingTrace] = []
        self.error: BadInputError | None = None
        try:
            self.found += traces
        except BadInputError as error:
            self.error = error

    def __iter__(self) -> Iterator[FailingTrace]:
        yield from self.found
        if self.error:
            raise self.error


class ReplayOrder(NamedTuple):
    trace: Replayable
    build: Target | None  # None for the one that the trace carries
    is_control: bool = False

    def __str__(self) -> str:
        by = self.build.judging.by if self.build and self.build.judging else "recorded"
        judge = {"recorded": "", "own": " under its own judge", "named": " under the new judge"}[by]
        return f"{self.trace.name}, {'old' if self.is_control else 'new'} build{judge}"


class ReplaySite(Protocol):
    """Where replays run: `LocalReplays`, or a farm's workers."""

    at_once: int

    def run(self, orders: Sequence[ReplayOrder]) -> list[Attempt]:
        """Runs each replay, and returns their outcomes in the same order.

        A replay that hangs, dies or cannot be started is inconclusive.
        """


def default_jobs() -> int:
    """Chooses how many replays to run at once: one for every four idle cores, since a replay that
    is short of CPU does not count.
    """
    return max(1, int(len(os.sched_getaffinity(0)) - os.getloadavg()[0]) // 4)


class LocalReplays:
    def __init__(
        self, jobs: int | None, tell: Callable[[ReplayOrder, Attempt], None] = lambda *_: None
    ) -> None:
        self.at_once = jobs or default_jobs()
        self._crowding = Crowding()
        self._tell = tell
        self._replayers: dict[Replayable, list[tuple[Target | None, Replayer]]] = {}

    def run(self, orders: Sequence[ReplayOrder]) -> list[Attempt]:
        """Starts the replays in the order given, so that two builds which alternate meet the same
        load.
        """
        replays = []
        for order in orders:
            replayer = self._replayer_for(order)
            run_limit_s = _LEAST_PATIENCE_S + 10 * order.trace.cover.summary.seconds
            run_limit_s *= most_rounds_of(order.trace.cover)
            # In real time, since a verdict on a fix must not depend on skipping idle time.
            replay = partial(replayer.attempt, real_time=True)
            replays.append((replay, run_limit_s))
        ended = {}
        for number, attempt in side_by_side(replays, self.at_once, self._crowding):
            ended[number] = attempt
            self._tell(orders[number], attempt)
        return [ended[number] for number in range(len(orders))]

    def _replayer_for(self, order: ReplayOrder) -> Replayer:
        known = self._replayers.setdefault(order.trace, [])
        if not any(build == order.build for build, _ in known):
            trace = order.trace.decoded
            judged = order.build and build_to_run(trace, order.build)
            known.append((order.build, Replayer(trace, judged)))
        return next(replayer for build, replayer in known if build == order.build)


def side_by_side(
    replays: Sequence[tuple[Callable[[], Attempt], float]],
    at_once: int,
    crowding: Crowding | None = None,
) -> Iterator[tuple[int, Attempt]]:
    """Runs replays in other processes, and yields the index and the outcome of each as it ends.

    Each replay comes with the seconds after which it is taken to hang. Fewer than `at_once` run at
    a time while they are short of CPU, which `crowding` remembers from one call to the next.
    """
    started = running = 0
    crowding = crowding or Crowding()
    # The pool tells its processes which replay to run by a subsequence, so that holds the index.
    with closing(Pool(lambda index, *_: replays[index.inputs[0]][0]())) as pool:
        while started < len(replays) or running:
            while started < len(replays) and running < crowding.slots(at_once):
                pool.start(started, Subsequence((started,)), Path(), replays[started][1])
                started, running = started + 1, running + 1
            ended = pool.collect(timeout_s=1.0)
            for attempt in ended.values():
                crowding.learn(attempt.was_starved, running)
            running -= len(ended)
            yield from ended.items()


def original_of(result: FailingTrace, data: bytes) -> FailingTrace:
    """Wraps the recording (`data`) that `result` was minimized from, so that a fix is tested on it
    too.

    If that recording ended in two violations, its replays look only for the one that the minimized
    trace reproduces.
    """
    original = FailingTrace("original", data)
    certificate = read_certificate(result.cover.attachments)
    if certificate is None or certificate.original.run_id != original.cover.header.run_id:
        return original
    if certificate.original.violation == original.cover.summary.violation:
        return original
    trace = parse_trace(data)
    summary = replace(trace.summary, violation=certificate.original.violation)
    return FailingTrace("original", encode_trace(replace(trace, summary=summary)))

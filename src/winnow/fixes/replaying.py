"""Runs replays of traces on the builds that are being compared.

On a farm, farm/rechecks does that instead.
"""

import math
import os
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing
from dataclasses import dataclass
from functools import cached_property, partial
from itertools import filterfalse
from pathlib import Path
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from winnow.fixes.comparable import build_to_run
from winnow.fixes.reports import Source
from winnow.minimize.certificate import CERTIFICATE, read_certificate
from winnow.minimize.local.cores import CoreMeter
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
_LOOK_AT_CORES_S = 0.1
# A replay with a long `grace` lends its core out, while this much of one is idle.
LONG_GRACE_S = 6.0
_IDLE_TO_LEND, _IDLE_IF_SKIPPING = 0.7, 0.34

# Stands for a replay that was left out or stopped, since it was needless or the time was up.
UNMADE = Attempt("inconclusive", "", reason="it was not made", has_run=False)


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
    is_a_search: bool = False  # it may be unfair to the controller (searches.py)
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
    real_time: bool = True  # a variation of a result skips idle time all the same
    # If this replay reproduces the bug, the site may leave out all other orders of this `check`.
    is_decisive: bool = False
    check: object = None

    def __str__(self) -> str:
        by = self.build.judging.by if self.build and self.build.judging else "recorded"
        judge = {"recorded": "", "own": " under its own judge", "named": " under the new judge"}[by]
        return f"{self.trace.name}, {'old' if self.is_control else 'new'} build{judge}"


class ReplaySite(Protocol):
    """Where replays run: `LocalReplays`, or a farm's workers."""

    at_once: int

    def run(self, orders: Sequence[ReplayOrder]) -> list[Attempt]:
        """Runs each replay, and returns their outcomes in the same order.

        A replay that hangs, dies or cannot be started is inconclusive. One that is left out is
        `UNMADE`.
        """


def _idle_cores() -> int:
    meter = CoreMeter(_LOOK_AT_CORES_S)
    time.sleep(_LOOK_AT_CORES_S)
    return max(1, round(meter.idle_cores() or 0))


def _tell_nobody(*_: object) -> None:
    """It is no lambda, so that `LocalReplays` can be sent to another process."""


class LocalReplays:
    def __init__(
        self,
        jobs: int | None,
        tell: Callable[[ReplayOrder, Attempt], None] = _tell_nobody,
        deadline_s: float = math.inf,
    ) -> None:
        """With no `jobs`, it begins with one replay on each idle core, and may grow to all cores.
        At `deadline_s`, on the monotonic clock, it stops them all.
        """
        self.at_once = jobs or len(os.sched_getaffinity(0))
        self._crowding = Crowding() if jobs else Crowding(_idle_cores())
        self._tell = tell
        self._deadline_s = deadline_s
        self._replayers: dict[Replayable, list[tuple[Target | None, Replayer]]] = {}

    def run(self, orders: Sequence[ReplayOrder]) -> list[Attempt]:
        """Starts the replays in the order given, so that two builds which alternate meet the same
        load.
        """
        replays = []
        for order in orders:
            # The processes share the analysis of a recording. Variations are small, and many.
            if isinstance(order.trace, FailingTrace):
                self._replayer_for(order)
            run_limit_s = _LEAST_PATIENCE_S + 10 * order.trace.cover.summary.seconds
            run_limit_s *= most_rounds_of(order.trace.cover)
            replays.append((partial(self._attempt, order), run_limit_s))
        attempts, decided = [UNMADE] * len(orders), set[object]()

        def is_wanted(number: int) -> bool:
            return orders[number].check not in decided and time.monotonic() < self._deadline_s

        idle_shares = [*map(_idle_share_of, orders)]
        made = side_by_side(replays, self.at_once, self._crowding, is_wanted, idle_shares)
        for number, attempt in made:
            attempts[number] = attempt
            if orders[number].is_decisive and attempt.outcome == "reproduced":
                decided.add(orders[number].check)
            self._tell(orders[number], attempt)
        return attempts

    def _attempt(self, order: ReplayOrder) -> Attempt:
        return self._replayer_for(order).attempt(real_time=order.real_time)

    def _replayer_for(self, order: ReplayOrder) -> Replayer:
        known = self._replayers.setdefault(order.trace, [])
        if not any(build == order.build for build, _ in known):
            trace = order.trace.decoded
            judged = order.build and build_to_run(trace, order.build)
            known.append((order.build, Replayer(trace, judged)))
        return next(replayer for build, replayer in known if build == order.build)


def _idle_share_of(order: ReplayOrder) -> float:
    """How much of its core a replay may leave to others. Even skipping leaves some of it idle."""
    if order.trace.cover.header.target.check.grace_s <= LONG_GRACE_S:
        return 0.0
    return 1.0 if order.real_time and isinstance(order.trace, FailingTrace) else _IDLE_IF_SKIPPING


def side_by_side(
    replays: Sequence[tuple[Callable[[], Attempt], float]],
    at_once: int,
    crowding: Crowding | None = None,
    is_wanted: Callable[[int], bool] = lambda _index: True,
    idle_shares: Sequence[float] = (),
) -> Iterator[tuple[int, Attempt]]:
    """Runs replays in other processes, and yields the index and the outcome of each as it ends.

    Each replay comes with the seconds after which it is taken to hang. Fewer than `at_once` run at
    a time while they are short of CPU, which `crowding` remembers from one call to the next.
    A replay that is no longer wanted is stopped, or never started. Those that are running lend
    their `idle_shares` to further replays, from the time that a core is seen to be idle.
    """
    meter, lent = CoreMeter(_LOOK_AT_CORES_S), 0
    waiting, running = deque(range(len(replays))), set[int]()
    crowding = crowding or Crowding()
    # The pool tells its processes which replay to run by a subsequence, so that holds the index.
    with closing(Pool(lambda index, *_: replays[index.inputs[0]][0]())) as pool:
        while True:
            for index in [*filterfalse(is_wanted, running)]:
                pool.stop(index)
                running.remove(index)
            lent = min(lent, to_lend := int(sum(idle_shares[it] for it in running if idle_shares)))
            if at_once > 1 and lent < to_lend and (meter.idle_cores() or 0) >= _IDLE_TO_LEND:
                lent += 1
            while waiting and len(running) - lent < crowding.slots(at_once):
                if is_wanted(index := waiting.popleft()):
                    pool.start(index, Subsequence((index,)), Path(), replays[index][1])
                    running.add(index)
            if not running:
                return
            ended = pool.collect(timeout_s=_LOOK_AT_CORES_S * 4 if any(idle_shares) else 1.0)
            for attempt in ended.values():
                crowding.learn(attempt.was_starved, max(len(running) - lent, 1))
            running -= ended.keys()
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

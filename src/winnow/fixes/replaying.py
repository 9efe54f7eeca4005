"""Replays of several traces on several builds, here or on a farm."""

import os
from collections.abc import Callable, Sequence
from contextlib import closing
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from winnow.fixes.comparable import comparable_build
from winnow.minimize.certificate import read_certificate
from winnow.minimize.local.pool import Pool
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.driver import Replayer
from winnow.trace.errors import BadInputError
from winnow.trace.file import Cover, encode_trace, parse_cover, parse_trace
from winnow.trace.targets.target import Target
from winnow.trace.violation import Violation

_WHOLE = Subsequence(())
# A build's first replay may have to install it.
_LEAST_PATIENCE_S = 900


@dataclass(frozen=True, eq=False)
class FailingTrace:
    name: str  # what to call it, as in "minimal trace"
    data: bytes
    blob: str | None = None  # its id, if it came from a farm

    def __post_init__(self) -> None:
        if self.cover.summary.violation is None:
            raise BadInputError(f"{self.name}: it has no violation, so there is no bug to look for")

    @cached_property
    def cover(self) -> Cover:
        return parse_cover(self.data, self.name)

    @property
    def violation(self) -> Violation:
        assert self.cover.summary.violation is not None
        return self.cover.summary.violation


class ReplayOrder(NamedTuple):
    trace: FailingTrace
    build: Target | None  # None for the one that the trace carries
    is_control: bool = False

    def __str__(self) -> str:
        return f"{self.trace.name}, {'old' if self.is_control else 'new'} build"


class ReplaySite(Protocol):
    """Where replays run: `LocalReplays`, or a farm's workers."""

    at_once: int

    def run(self, orders: Sequence[ReplayOrder]) -> list[Attempt]:
        """One attempt for each. One that hangs, dies or cannot be made is inconclusive."""


def default_jobs() -> int:
    """A starved replay is inconclusive, so on a busy machine they go one at a time."""
    return max(1, int(len(os.sched_getaffinity(0)) - os.getloadavg()[0]) // 4)


class LocalReplays:
    def __init__(
        self, jobs: int | None, tell: Callable[[ReplayOrder, Attempt], None] = lambda *_: None
    ) -> None:
        self.at_once = jobs or default_jobs()
        self._tell = tell
        # The build is kept with it, so that its `id` cannot come to mean another.
        self._replayers: dict[tuple[FailingTrace, int], tuple[Replayer, Target | None]] = {}

    def run(self, orders: Sequence[ReplayOrder]) -> list[Attempt]:
        """They begin in their order, so that two builds which alternate meet the same load."""
        replayers = [*map(self._replayer_for, orders)]
        ended: dict[int, Attempt] = {}
        pools: dict[int, Pool] = {}
        try:
            while len(ended) < len(orders):
                number = len(ended) + len(pools)
                if number < len(orders) and len(pools) < self.at_once:
                    patience_s = _LEAST_PATIENCE_S + 10 * orders[number].trace.cover.summary.seconds
                    pools[number] = Pool(partial(_replay, replayers[number]))
                    pools[number].start(number, _WHOLE, Path(), patience_s)
                    continue
                for number, pool in list(pools.items()):
                    if answers := pool.collect(0.02):
                        with closing(pools.pop(number)):
                            ended |= answers
                        self._tell(orders[number], answers[number])
        finally:
            for pool in pools.values():
                pool.close()
        return [ended[number] for number in range(len(orders))]

    def _replayer_for(self, order: ReplayOrder) -> Replayer:
        key = (order.trace, id(order.build))
        if key not in self._replayers:
            trace = parse_trace(order.trace.data, order.trace.name)
            build = order.build and comparable_build(trace.header.target, order.build)
            self._replayers[key] = (Replayer(trace, build), order.build)
        return self._replayers[key][0]


def _replay(replayer: Replayer, subsequence: Subsequence, log: Path, *_: object) -> Attempt:
    """A verdict on a fix is about the real thing, as a certificate is."""
    return replayer.attempt(real_time=True)


def original_of(result: FailingTrace, data: bytes) -> FailingTrace:
    """The original, which follows the same one of its causes as the search did."""
    original, certificate = (
        FailingTrace("original", data),
        read_certificate(result.cover.attachments),
    )
    if certificate is None or certificate.original.run_id != original.cover.header.run_id:
        return original
    if certificate.original.violation == original.cover.summary.violation:
        return original
    trace = parse_trace(data)
    summary = replace(trace.summary, violation=certificate.original.violation)
    return FailingTrace("original", encode_trace(replace(trace, summary=summary)))

"""Runs the replays that are needed to check one build for some bugs; checking.py decides which.

The replays go in rounds, and each round includes every bug that is still undecided. So when time
runs out, every bug has been tried, and all about equally.
"""

import math
import time
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain

from msgspec import msgpack
from msgspec.structs import replace

from winnow.fixes.checking import Assurance, BugCheck, FixReport, PairedReplays
from winnow.fixes.comparable import control_for
from winnow.fixes.neighbourhood import neighbours_of
from winnow.fixes.replaying import FailingTrace, ReplayOrder, ReplaySite
from winnow.replay.driver import Replayer
from winnow.replay.plan import PLAN
from winnow.trace.file import encode_trace, parse_trace
from winnow.trace.targets.target import Target

# A round has this many replays for each that can run at once. With fewer, the quick ones would
# wait for the slow ones. With more, many would be made after the hit that settles the matter.
_ROUND_IN_SLOTS = 4


def check_bugs(
    bugs: Mapping[str, Iterable[FailingTrace]],
    build: Target,
    site: ReplaySite,
    assurance: Assurance,
    budget_s: float = math.inf,
) -> dict[str, FixReport]:
    """Checks `build` for each of the bugs. After `budget_s` it begins no further round of replays.

    Each bug is given as its traces, with the smallest minimized one first. The others are read only
    when they are needed.
    """
    deadline_s = time.monotonic() + budget_s
    orders: dict[tuple[PairedReplays, bool], ReplayOrder] = {}

    def trials_of(traces: Iterable[FailingTrace]) -> Iterator[PairedReplays]:
        for trace, trial in _with_neighbours(iter(traces)):
            control = control_for(trace.cover.header.target, build)
            orders[trial, True] = ReplayOrder(trace, control, is_control=True)
            orders[trial, False] = ReplayOrder(trace, build)
            yield trial

    checks = {bug: BugCheck(trials_of(traces), assurance) for bug, traces in bugs.items()}
    while wishes := [*filter(None, (each.wanted() for each in checks.values()))]:
        share = math.ceil(_ROUND_IN_SLOTS * site.at_once / len(wishes))
        wanted = [*chain.from_iterable(each[:share] for each in wishes)]
        attempts = site.run([orders[each] for each in wanted])
        for (trial, is_old), attempt in zip(wanted, attempts, strict=True):
            (trial.old if is_old else trial.new).append(attempt)
        if time.monotonic() >= deadline_s:
            break
    return {bug: check.report() for bug, check in checks.items()}


def check_build(
    traces: Iterable[FailingTrace], build: Target, site: ReplaySite, assurance: Assurance
) -> FixReport:
    return check_bugs({"bug": traces}, build, site, assurance)["bug"]


def _with_neighbours(
    traces: Iterator[FailingTrace],
) -> Iterator[tuple[FailingTrace, PairedReplays]]:
    """Yields the traces that a fix must pass: the bug's minimized trace, copies of it with slightly
    different timing, and then the bug's other traces.

    Each copy is a whole trace file with another replay plan in it, so a farm replays it like any
    trace.
    """
    result = next(traces)
    yield result, (of_result := PairedReplays(result.name, result.violation))
    trace = parse_trace(result.data, result.name)
    own_plan = Replayer(trace).whole_plan()
    for words, (plan, kind) in neighbours_of(own_plan).items():
        name = f"{result.name} {words}"
        data = encode_trace(replace(trace, attachments={PLAN: msgpack.encode(plan)}))
        has_other_seeds = plan.seeds != own_plan.seeds
        replays = PairedReplays(name, result.violation, of_result, has_other_seeds, kind)
        yield FailingTrace(name, data), replays
    yield from ((each, PairedReplays(each.name, each.violation)) for each in traces)

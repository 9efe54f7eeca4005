"""Runs the replays that are needed to check one build for some bugs; checking.py decides which.

The replays go in rounds, and each round includes every bug that is still undecided. So when time
runs out, every bug has been tried, and all about equally. A lone bug asks for all that it needs at
once, so that no core waits for a long replay to end, and its first hit ends the round.
"""

import math
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from itertools import chain, tee
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from winnow.fixes.checking import Assurance, BugCheck
from winnow.fixes.clients import inputs_with_changed_clients
from winnow.fixes.comparable import comparable_build
from winnow.fixes.judging import control_for, judged_by, runs_for, under_each_judge, worst_of
from winnow.fixes.neighbourhood import (
    WIDEST_STEP_S,
    Neighbour,
    finer_delays,
    neighbours_of,
    with_delay,
    with_many_delays,
)
from winnow.fixes.pairs import PairedReplays, Skipping, hits_among
from winnow.fixes.replaying import (
    UNMADE,
    FailingTrace,
    Replayable,
    ReplayOrder,
    ReplaySite,
    TracesOfBug,
    VariedTrace,
)
from winnow.fixes.reports import FixReport
from winnow.fixes.upgrading import unless_of_the_old_build, with_needless_upgrades_undone
from winnow.minimize.certificate import read_certificate
from winnow.replay.driver import Replayer
from winnow.replay.plan import PLAN
from winnow.trace.errors import BadInputError
from winnow.trace.events import Trace
from winnow.trace.seeds import steering_seed_in
from winnow.trace.targets.target import Target

# A round of several bugs has this many replays for each that can run at once. With fewer, the quick
# ones would wait for the slow ones. With no deadline, a round may be as large as all before it.
_ROUND_IN_SLOTS = 4
_REPLAYS_AT_A_GLANCE = 2
_WORTH_SKIPPING_S = 1.0  # of idle time in a replay


class Pace(NamedTuple):
    is_hurried: bool = False  # see checking.py
    # Before each round, it is told how many replays are still to come if the build passes.
    announce: Callable[[int], None] = lambda _left: None


class _Rereadable:
    """Reads a bug's traces once, as they are needed. Each reader gets the error that ends them."""

    def __init__(self, traces: Iterable[FailingTrace]) -> None:
        self._error: BadInputError | None = None
        self._start = self._read(traces)

    def _read(self, traces: Iterable[FailingTrace]) -> Iterator[FailingTrace]:
        try:
            yield from traces
        except BadInputError as error:
            self._error = error

    def __iter__(self) -> Iterator[FailingTrace]:
        self._start, copy = tee(self._start)
        yield from copy
        if self._error:
            raise self._error


def check_bugs(
    bugs: Mapping[str, Iterable[FailingTrace]],
    build: Target,
    site: ReplaySite,
    assurance: Assurance,
    budget_s: float = math.inf,
    pace: Pace = Pace(),  # noqa: B008 (frozen)
) -> dict[str, FixReport]:
    """Checks `build` for each of the bugs. After `budget_s` it begins no further round of replays.

    Each bug is given as its traces, with the smallest minimized one first. The others are read only
    when they are needed.

    Where the recorded judge cannot judge the new build, the two builds are compared under the new
    build's own judge instead.
    """
    deadline_s = time.monotonic() + budget_s
    copies = {bug: _Rereadable(traces) for bug, traces in bugs.items()}
    compare = partial(_compare, site=site, assurance=assurance, deadline_s=deadline_s, pace=pace)
    checks = compare(copies, build)
    reports = {bug: check.report() for bug, check in checks.items()}
    for bug in (bug for bug in bugs if reports[bug].verdict == "still-there"):
        result, times = next(rest := iter(copies[bug])), assurance.hits_needed
        if result.cover.header.target.upgrade_from and not checks[bug].has_result_failed:
            others = TracesOfBug(rest)
            undone = [with_needless_upgrades_undone(each, site, times) for each in others.found]
            if undone != others.found:
                others.found = undone
                checks |= compare({bug: chain([result], others)}, build)
                reports[bug] = checks[bug].report()
        else:
            reports[bug] = unless_of_the_old_build(reports[bug], result, build, site, times)
    if build.judge:
        return {bug: replace(report, judge="named") for bug, report in reports.items()}
    unfit = {}
    for bug in (bug for bug in bugs if reports[bug].verdict == "inconclusive"):
        if checks[bug].may_need_another_judge and time.monotonic() < deadline_s:
            result = next(iter(copies[bug]))
            if under_each_judge(result.cover.header.target, build)[1:]:
                unfit[bug] = copies[bug]
    for bug, check in compare(unfit, judged_by(build, build)).items():
        report = check.report()
        reason = f"under the new build's own judge, {report.reason}"
        if report.verdict == "inconclusive":
            reason = f"{reports[bug].reason}; and {reason}"
        reports[bug] = replace(report, reason=reason, judge="own")
    return reports


def as_judged_in(report: FixReport, build: Target) -> Target:
    """The build under the judge that a check has used, for further replays of that bug."""
    return judged_by(build, build) if report.judge == "own" else build


def _compare(
    bugs: Mapping[str, Iterable[FailingTrace]],
    build: Target,
    site: ReplaySite,
    assurance: Assurance,
    deadline_s: float,
    pace: Pace,
) -> dict[str, BugCheck]:
    orders: dict[tuple[PairedReplays, bool], ReplayOrder] = {}

    def trials_of(traces: Iterable[FailingTrace]) -> Iterator[PairedReplays]:
        for trace, trial in _with_neighbours(iter(traces)):
            if trial.result is None:
                recorded = trace.cover.header.target
                judged = comparable_build(recorded, build)  # which may refuse it
                trial.check = judged.check
                if trace.cover.summary.failed_inputs and not trial.is_original:
                    trial.changed_clients = inputs_with_changed_clients(trace.decoded, judged)
                control = control_for(trace.cover, build)
            else:
                control = orders[trial.result, True].build
            orders[trial, True] = ReplayOrder(trace, control, is_control=True)
            orders[trial, False] = ReplayOrder(trace, build)
            yield trial

    def order_for(check: BugCheck, trial: PairedReplays, is_old: bool) -> ReplayOrder:
        # If the check has gone on after a hit in this trace, that may be another bug's.
        is_decisive = not (is_old or hits_among(trial.new))
        order = orders[trial, is_old]._replace(real_time=trial.needs_real_time)
        return order._replace(check=check, is_decisive=is_decisive)

    checks = {bug: BugCheck(trials_of(bugs[bug]), assurance, pace.is_hurried) for bug in bugs}
    so_far = 0
    while wishes := {each: wish for each in checks.values() if (wish := each.wanted())}:
        pace.announce(sum(each.replays_left for each in wishes))
        # With a deadline the rounds stay small, since it is looked at only between them.
        size = max(_ROUND_IN_SLOTS * site.at_once, so_far if deadline_s == math.inf else 0)
        share = math.ceil(size / len(wishes)) if len(wishes) > 1 else None
        wanted = [(check, *each) for check, wish in wishes.items() for each in wish[:share]]
        so_far += len(wanted)
        made = runs_for(site, [order_for(*each) for each in wanted])
        for (_, trial, is_old), runs in zip(wanted, made, strict=True):
            worst = worst_of(runs, trial.violation)[1]
            if worst.outcome == "reproduced" or not any(each is UNMADE for each in runs):
                (trial.old if is_old else trial.new).append(worst)
                trial.has_troubled_its_own_judge |= not is_old and runs[-1].is_unknown
        if time.monotonic() >= deadline_s or all(runs[0] is UNMADE for runs in made):
            break
    return checks


def check_build(
    traces: Iterable[FailingTrace],
    build: Target,
    site: ReplaySite,
    assurance: Assurance,
    pace: Pace = Pace(),  # noqa: B008 (frozen)
    budget_s: float = math.inf,
) -> FixReport:
    return check_bugs({"bug": traces}, build, site, assurance, budget_s, pace)["bug"]


def seems_free_of(trace: FailingTrace, build: Target, site: ReplaySite) -> bool:
    """Whether a few replays on `build` all miss the bug. That proves nothing."""
    order = ReplayOrder(trace, build, real_time=_skipping_for(trace) == "never", is_decisive=True)
    return not hits_among(site.run([order] * _REPLAYS_AT_A_GLANCE))


def _skipping_for(trace: FailingTrace) -> Skipping:
    """A recording that was made in skipped time has shown that its bug comes with that."""
    skipped_s = trace.cover.summary.skipped_s
    if max(skipped_s, trace.cover.header.target.check.grace_s) < _WORTH_SKIPPING_S:
        return "never"
    return "always" if skipped_s else "on-trial"


def rounds_that_hits_took(result: Trace) -> int | None:
    """The rounds of the slowest hit of its certificate, and at least one for each replica."""
    if certificate := read_certificate(result.attachments):
        hits = hits_among([each.attempt for each in certificate.attempts])
        return max([result.header.target.replicas, *(each.rounds for each in hits)])
    return None


def _with_neighbours(
    traces: Iterator[FailingTrace],
) -> Iterator[tuple[Replayable, PairedReplays]]:
    """Yields the traces that a fix must pass: the bug's minimized trace, copies of it with slightly
    different timing, and then the bug's other traces.

    Each copy is a whole trace file with another replay plan in it, so a farm replays it like any
    trace.
    """
    result = next(traces)
    of_result = PairedReplays(result.name, result.violation, is_minimal=result.is_minimal)
    of_result.skipping = _skipping_for(result)
    yield result, of_result
    name = f"{result.name} with no time skipped"
    unskipped = PairedReplays(name, result.violation, of_result, kind="real-time")
    unskipped.is_minimal = result.is_minimal
    yield result, unskipped
    trace = result.decoded
    own_plan = Replayer(trace).whole_plan()
    few_rounds = rounds_that_hits_took(trace) if own_plan.repeat > 1 else None
    steering_seed = steering_seed_in(own_plan.seeds)

    def copies(neighbours: dict[str, Neighbour]) -> Iterator[tuple[VariedTrace, PairedReplays]]:
        for words, (plan, kind, ending_s, spacing) in neighbours.items():
            name = f"{result.name} {words}"
            varied = replace(trace, attachments={PLAN: msgpack.encode(plan)})
            has_other_seeds = plan.seeds != own_plan.seeds
            replays = PairedReplays(
                name, result.violation, of_result, has_other_seeds, kind, ending_s, spacing
            )
            replays.is_minimal = result.is_minimal
            replays.lacks_steering = steering_seed_in(plan.seeds) != steering_seed
            yield VariedTrace(name, varied), replays

    yield from copies(neighbours_of(own_plan, few_rounds=few_rounds))
    for each in traces:
        replays = PairedReplays(
            each.name,
            each.violation,
            is_minimal=each.is_minimal,
            is_original=not each.is_minimal,
            source=each.source,
            skipping=_skipping_for(each),
        )
        yield each, replays
    # A narrow race may have moved to between two of the delays. The old build shows if it is one.
    for probe, replays in copies(with_delay(own_plan, WIDEST_STEP_S)):
        yield probe, replays
        for varied, finer in copies(with_many_delays(own_plan, finer_delays(), few_rounds)):
            finer.unless_seen_in = replays
            yield varied, finer

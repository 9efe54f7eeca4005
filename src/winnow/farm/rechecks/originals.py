"""Replays the original traces of fixed bugs, to notice that a part of a fix was taken out again.

A build may pass a bug's result and still fail its original. That trace can be very long, and it was
replayed in full measure when the bug was marked as fixed. So later builds get only a glance at it.
It can show that the bug is back, and adds nothing to the confidence of a pass. If it meets another
violation, which no open bug explains, the original is checked in full, as `winnow fixed` would.
"""

import math
import time
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from itertools import chain

from msgspec.structs import replace

from winnow.farm.bugs.records import Bug
from winnow.farm.client import Client
from winnow.farm.model.jobs import group_of, group_within
from winnow.farm.rechecks.bug_traces import traces_of_bug
from winnow.fixes.checking import Assurance
from winnow.fixes.clearing import as_judged_in, check_build
from winnow.fixes.counts import count
from winnow.fixes.evidence import is_doubted_hit
from winnow.fixes.judging import run_under_each_judge
from winnow.fixes.replaying import FailingTrace, Replayable, ReplayOrder, ReplaySite
from winnow.fixes.reports import FixReport
from winnow.replay.attempt import Attempt
from winnow.trace.errors import BadInputError
from winnow.trace.outcome import Reason
from winnow.trace.targets.target import Target

_REPLAYS = 2


def after_a_glance_at_originals(
    client: Client,
    bugs: Mapping[str, Bug],
    reports: Mapping[str, FixReport],
    build: Target,
    site: ReplaySite,
    deadline_s: float = math.inf,
) -> dict[str, FixReport]:
    """Replays the original of each bug that `build` has passed, and returns the amended reports.

    It begins no replay after `deadline_s`, on the monotonic clock.
    """
    made: dict[str, list[Attempt]] = {}
    waiting: list[tuple[str, ReplayOrder]] = []
    for name in (name for name, report in reports.items() if report.verdict == "fixed"):
        for job in map(client.status, (bugs[name].job, *bugs[name].merged_jobs)):
            if job.result and job.trace:  # one with no result has been checked by its original
                made[name] = []
                with suppress(BadInputError):  # the retention has deleted it
                    original = FailingTrace("original", client.fetch(job.trace), job.trace)
                    judged = as_judged_in(reports[name], build)
                    waiting.append((name, ReplayOrder(original, judged)))
    waiting *= _REPLAYS
    troubled: dict[str, dict[Replayable, None]] = defaultdict(dict)
    while waiting and time.monotonic() < deadline_s:
        some, waiting = waiting[: site.at_once], waiting[site.at_once :]
        attempts = run_under_each_judge(site, [order for _, order in some])
        for (name, order), attempt in zip(some, attempts, strict=True):
            is_doubted = is_doubted_hit(attempt, order.trace.cover.summary.violation)
            made[name].append(replace(attempt, cause=Reason.UNCONFIRMED) if is_doubted else attempt)
            if attempt.is_unknown or _meets_an_unknown_bug(client, attempt):
                troubled[name][order.trace] = None
    amended = {name: _amended(reports[name], made[name]) for name in made}
    for name in (name for name in troubled if amended[name].verdict == "fixed"):
        best = traces_of_bug(client, bugs[name], with_original=False, other_shapes=0)
        originals = (each for each in troubled[name] if isinstance(each, FailingTrace))
        left_s = deadline_s - time.monotonic()
        amended[name] = check_build(
            chain(best, originals), build, site, Assurance(), budget_s=left_s
        )
    return {**reports, **amended}


def _meets_an_unknown_bug(client: Client, attempt: Attempt) -> bool:
    if attempt.outcome != "missed" or (violation := attempt.violation) is None:
        return False
    return not any(
        bug.group == group_within(client.status(bug.job).team, group_of(bug.target, violation))
        for bug in client.bugs().bugs
        if bug.shape and bug.invariant == violation.invariant and (bug.muted or not bug.is_closed)
    )


def _amended(report: FixReport, attempts: list[Attempt]) -> FixReport:
    hits = [each for each in attempts if each.outcome == "reproduced"]
    seen = (it for it in attempts if it.cause in (Reason.UNFIT_JUDGE, Reason.UNCONFIRMED))
    if not hits and (doubtful := next(seen, None)):
        reason = f"in the original, {doubtful.reason}"
        return FixReport("inconclusive", reason, counts=count(attempts), seconds=report.seconds)
    if not hits:
        lack = "" if count(attempts).clean else "; it has had no clean replay of the original"
        return replace(report, reason=report.reason + lack)
    reason = f"the original reproduced in {len(hits)} of {len(attempts)} replays"
    if all(each.is_unconfirmed for each in hits):
        reason += ", but only on one machine, which may be faulty"
        return FixReport("inconclusive", reason, counts=count(attempts), seconds=report.seconds)
    return FixReport("still-there", reason, counts=count(attempts), seconds=report.seconds)

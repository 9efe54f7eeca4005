"""Makes a night's checks: it replays known bugs on the night's build, and bisects new ones.

    a bug that is     the check of a fix finds it    and then
    open or muted     still there                    it is noted as seen in this build
    open or muted     fixed                          it is marked as fixed by this build
    fixed             still there                    it has come back
    fixed             fixed                          it is closed, if only another build had passed

Each check is recorded with the failures that it has replayed, and with any other violation that it
has met. The night's verdict is worked out from those facts.

The farm says which checks are due (nights/due_checks.py). Every job has an idempotency key that is
made from the night's id, so whoever carries on finds the replays that were made already.
"""

import logging
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from functools import partial
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from winnow.farm.bugs.records import MAX_MET_VIOLATIONS, Bug, CheckRequest, StoredBuild
from winnow.farm.client import Client, FarmError, TokenError
from winnow.farm.intake.shapes import (
    LONGEST_REASON,
    CheckOutcome,
    DueChecks,
    DueReplay,
    Finding,
    Origin,
    ReplayedBug,
)
from winnow.farm.model.jobs import CHECK_WITHIN_S
from winnow.farm.rechecks.bug_traces import (
    MOST_OTHER_SHAPES,
    failing_jobs,
    has_open_look_alike,
    traces_of_bug,
)
from winnow.farm.rechecks.farm_replays import FarmReplays
from winnow.farm.rechecks.leftovers import (
    NotFixedError,
    is_gone_by_its_own_road,
    set_a_fixed_look_alike_apart,
    sort_leftovers,
)
from winnow.farm.rechecks.originals import after_a_glance_at_originals
from winnow.farm.rechecks.other_projects import may_have, report_if_shown
from winnow.fixes.bisecting import Bisection, bisect
from winnow.fixes.checking import Assurance
from winnow.fixes.clearing import as_judged_in, check_build
from winnow.fixes.comparable import misfit
from winnow.fixes.judging import judged_by, run_under_each_judge
from winnow.fixes.replaying import ReplayOrder, TracesOfBug
from winnow.fixes.reports import FixReport, Verdict
from winnow.fixes.searches import after_a_search
from winnow.trace.errors import BadInputError
from winnow.trace.targets.build import decode_build
from winnow.trace.targets.projects import is_one_project
from winnow.trace.targets.target import Target

logger = logging.getLogger(__name__)

# A thread for each bug only waits for the farm, but holds that bug's traces in memory.
BUGS_AT_ONCE = 32
RETRY_S = 5.0
LOOK_EVERY_S = 2.0  # for checks that have fallen due
# A bisection's answer is checked on so many builds before the good one, with so many replays each.
_LOOKED_BEHIND = 5
_QUICK_REPLAYS = 5

# What a verdict is called, for a bug that was open and for one that was fixed.
_FINDINGS: dict[Verdict, tuple[Finding, Finding]] = {
    "fixed": ("gone", "still-fixed"),
    "still-there": ("still-there", "back"),
    "inconclusive": ("inconclusive", "inconclusive"),
}

Answer = TypeVar("Answer")


class _Found(NamedTuple):
    verdict: Verdict
    reason: str
    jobs: Sequence[str] = ()  # whose failures were clean, or else were reproduced


def make_checks(client: Client, night: str) -> None:
    """Makes the checks that the night needs, and tells the farm of each, until none is left."""
    due = _insist(partial(client.due_checks, night))
    target = decode_build(_insist(partial(client.fetch, due.build.blob)))
    known = KnownBugs(client, target, f"night {night}", due)
    under_way: dict[tuple[str, str], Future[None]] = {}

    def check(make: Callable[[], CheckOutcome]) -> None:
        _insist(partial(client.note_outcome, night, _insist(make)))

    with ThreadPoolExecutor(BUGS_AT_ONCE) as threads:
        while True:
            now_s = time.monotonic()
            known.allow_time_until(now_s + due.left_s)
            wanted = {("replay", it.bug.bug): partial(known.replay, it) for it in due.replays}
            wanted |= {("bisect", bug.bug): partial(known.bisect, bug) for bug in due.bisections}
            for name in (name for name in wanted if name not in under_way):
                under_way[name] = threads.submit(check, wanted[name])
            if not under_way:
                return
            done, _ = wait(under_way.values(), LOOK_EVERY_S, FIRST_COMPLETED)
            for each in done:
                each.result()
            under_way = {name: each for name, each in under_way.items() if each not in done}
            due = _insist(partial(client.due_checks, night))


class KnownBugs:
    def __init__(self, client: Client, target: Target, key: str, due: DueChecks) -> None:
        self._client = client
        self._target = target
        self._is_repeated = due.repeated_until_unix_s is not None
        # A repeated command makes new replays, since the night's own have left these bugs in doubt.
        self._key = f"{key} {due.repeated_until_unix_s}" if self._is_repeated else key
        self._stored = due.build
        self._began_unix_s = due.began_unix_s
        self._deadline_s = time.monotonic() + due.left_s
        self._sites: list[FarmReplays] = []  # of the checks that are under way

    def allow_time_until(self, deadline_s: float) -> None:
        """The replays have as long as the night, which gets more time after a loss."""
        self._deadline_s = deadline_s
        for site in [*self._sites]:
            site.deadline_s = deadline_s

    def replay(self, due: DueReplay) -> CheckOutcome:
        """Replays a known bug on the night's build, and records what that shows."""
        bug, site = due.bug, self._site(due.bug, self._deadline_s)
        self._sites.append(site)
        try:
            is_own = bug.is_of(self._stored.target)
            found = self._recheck(due, site) if is_own else self._try(due, site)
        except FarmError:
            raise
        except Exception as error:
            found = _Found("inconclusive", _reason_of(error))
        finally:
            self._sites.remove(site)
        if found is None:
            return CheckOutcome(ReplayedBug(bug.bug, None, "", (due.needs,)))
        self._record(due, found, site)
        finding = _FINDINGS[found.verdict][bug.state == "fixed"]
        reason = found.reason[:LONGEST_REASON]
        return CheckOutcome(ReplayedBug(bug.bug, finding, reason, (due.needs,)))

    def _record(self, due: DueReplay, found: _Found, site: FarmReplays) -> None:
        """A hit on the night's own project always counts, since its build is the current one."""
        build, is_own = self._stored.build, due.bug.is_of(self._stored.target)
        is_a_return = found.verdict == "still-there" and is_own and not self._is_repeated
        check = CheckRequest(
            found.verdict,
            build.label,
            found.reason[:1000],
            build.digest,
            cleared=tuple(found.jobs) if found.verdict == "fixed" else (),
            is_aside=not (due.may_fix or is_a_return),
            met=tuple(site.met.values())[:MAX_MET_VIOLATIONS],
        )
        hits = found.jobs if found.verdict == "still-there" else ()
        self._client.note_check(due.bug.bug, check, f"{self._key} {due.needs}", hits)

    def bisect(self, bug: Bug) -> CheckOutcome:
        """Finds which stored build brought the bug in."""
        client, site = self._client, self._site(bug, time.monotonic() + CHECK_WITHIN_S)
        try:
            builds = builds_up_to(client, self._stored.target, self._stored)
            origin, _ = bisect_stored(client, bug, builds, site, Assurance(), self._key)
        except FarmError:
            raise
        except Exception as error:
            origin = Origin(bug.bug, [], _reason_of(error))
        return CheckOutcome(origin=replace(origin, reason=origin.reason[:LONGEST_REASON]))

    def _try(self, due: DueReplay, site: FarmReplays) -> _Found | None:
        """Replays a bug that is filed under another name, if it concerns this target."""
        bug = due.bug
        traces = TracesOfBug(traces_of_bug(self._client, bug, with_original=False, other_shapes=0))
        for result in traces.found:
            recorded = result.cover.header.target
            if is_one_project(recorded, self._target):
                # A variant, such as one with more replicas, need not fit the trace.
                return None if misfit(recorded, self._target) else self._recheck(due, site)
            if may_have(self._target, result):
                both = traces_of_bug(self._client, bug, with_original=True, other_shapes=0)
                if report := report_if_shown(TracesOfBug(both).found, self._target, site):
                    return _Found(report.verdict, report.reason, [bug.job])
        return None

    def _site(self, bug: Bug, deadline_s: float) -> FarmReplays:
        return FarmReplays(self._client, f"{self._key} {bug.bug}", deadline_s, [self._stored])

    def _recheck(self, due: DueReplay, site: FarmReplays) -> _Found:
        client, bug = self._client, due.bug.as_noted()
        traces = traces_of_bug(
            client,
            bug,
            with_original=not bug.is_closed,
            other_shapes=MOST_OTHER_SHAPES,
            to_check=self._target,
        )
        report = check_build(traces, self._target, site, Assurance())
        if bug.is_closed:
            (report,) = after_a_glance_at_originals(
                client, {bug.bug: bug}, {bug.bug: report}, self._target, site
            ).values()
        found = _Found(report.verdict, report.reason, failing_jobs(report, bug))
        judged = as_judged_in(report, self._target)
        # What an overlapping night has cleared meanwhile says nothing of this build.
        passed_unix_s = client.bug(bug.bug).retired if bug.is_closed else {}
        retired = {job for job, unix_s in passed_unix_s.items() if unix_s <= self._began_unix_s}
        is_back = not retired.isdisjoint(found.jobs)  # by a road that had been fixed
        if is_back or not is_gone_by_its_own_road(report):
            if due.may_fix and report.verdict == "still-there":
                set_a_fixed_look_alike_apart(client, due.bug, judged, site)
            return found
        try:
            told, cleared = sort_leftovers(
                client, bug, judged, site, may_split=due.may_fix, retired=retired, report=report
            )
        except NotFixedError as error:
            if report.verdict == "fixed":
                return _Found(error.verdict, str(error), error.jobs)
            told, cleared = "", []
            found = found._replace(jobs=[*found.jobs, *error.jobs])
        if report.verdict == "fixed":
            if not (bug.is_closed or has_open_look_alike(client, bug)):
                both = traces_of_bug(client, bug, with_original=True, other_shapes=0)
                report = after_a_search(
                    report, TracesOfBug(both).found, self._target, site, site.deadline_s
                )
            jobs = cleared if report.verdict == "fixed" else [bug.job]
            found = _Found(report.verdict, report.reason, jobs)
        elif (rest := client.bug(bug.bug).bug).shapes < bug.shapes:
            return self._recheck(replace(due, bug=rest), site)
        return found._replace(reason=f"{found.reason}. {told}".rstrip(". "))


def builds_up_to(client: Client, target: str, last: StoredBuild | None = None) -> list[StoredBuild]:
    """The builds of one controller that the farm has stored, oldest first and up to `last`.

    Each is listed once, where it first came, since a campaign may be run on an old release.
    """
    first_of: dict[str, StoredBuild] = {}
    for each in client.builds():
        if each.target == target:
            first_of.setdefault(each.build.digest, each)
            if last and last.build.digest in first_of:
                break
    return list(first_of.values())


def bisect_stored(
    client: Client,
    bug: Bug,
    builds: list[StoredBuild],
    site: FarmReplays,
    assurance: Assurance,
    key: str | None = None,
    judge: Target | None = None,
) -> tuple[Origin, Bisection]:
    """Finds the first of `builds` that has the bug, and records that on the farm."""
    traces = [*traces_of_bug(client, bug, with_original=False, other_shapes=0)]

    def check(at: int) -> FixReport:
        return check_build(traces, judged_by(judge, site.fetch(builds[at])), site, assurance)

    def shows_it(at: int) -> bool:
        orders = [ReplayOrder(traces[0], judged_by(judge, site.fetch(builds[at])))] * _QUICK_REPLAYS
        attempts = run_under_each_judge(site, orders)
        return any(each.outcome == "reproduced" for each in attempts)

    found = bisect(len(builds), check, seems_good=lambda at: not shows_it(at))
    # Only the builds of nights are known to follow each other. A campaign may be of an old release
    # or of a branch, so a good one does not clear the builds that were stored before it.
    with_nights = {each.build.digest for each in client.builds_with_nights()}
    while found.suspects:
        earlier = range(found.suspects[0] - 1)[::-1]
        nights = [at for at in earlier if builds[at].build.digest in with_nights]
        behind = dict.fromkeys([*earlier[:_LOOKED_BEHIND], *nights[:1]] if nights else earlier)
        if (bad := next(filter(shows_it, behind), None)) is None:
            break
        found = bisect(bad + 1, check)
    if not found.suspects:
        reason = f"the newest stored build does not show it: {found.probes[0].reason}"
        return Origin(bug.bug, [], reason), found
    if 0 in found.suspects:
        reason = f"no stored build is known to be free of it, back to {builds[0].build}"
        return Origin(bug.bug, [], reason), found
    suspects = [builds[at].build for at in found.suspects]
    client.note_suspects(bug.bug, suspects, key)
    return Origin(bug.bug, suspects, f"brought in by {' or '.join(map(str, suspects))}"), found


def _reason_of(error: Exception) -> str:
    """One bug's trace may be gone, or may trip Winnow up. The other bugs are still checked."""
    if isinstance(error, BadInputError):
        return str(error)
    logger.error("a check has failed", exc_info=error)
    return f"its check failed with {error!r} (the coordinator's log has more)"


def _insist(work: Callable[[], Answer]) -> Answer:
    """Starts the work again after any outage of the farm. Its requests have idempotency keys, so a
    new try picks up the jobs that the last one started.
    """
    while True:
        try:
            return work()
        except TokenError:
            raise
        except FarmError as error:
            logger.warning("a night's checks must wait: %s", error)
            time.sleep(RETRY_S)

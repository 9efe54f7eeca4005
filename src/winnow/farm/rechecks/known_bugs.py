"""Makes a night's checks: it replays known bugs on the night's build, and bisects new ones.

    a bug that is     the check of a fix finds it    and then
    open or muted     still there                    it is noted as seen in this build
    open or muted     fixed                          it is marked as fixed by this build
    fixed             still there                    it has come back
    fixed             fixed                          it is closed, if only another build had passed

Failures that have joined a fixed bug since its last check are replayed too, once. So are the
unsorted duplicates whose replays that check owes (leftovers.py).

The farm says which checks are due (nights/due_checks.py). Every job has an idempotency key that is
made from the night's id, so whoever carries on finds the replays that were made already.
"""

import logging
import time
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from winnow.farm.bugs.records import Bug, BugDetail, FixCheck, StoredBuild
from winnow.farm.client import Client, FarmError, TokenError
from winnow.farm.intake.shapes import (
    LONGEST_REASON,
    CheckOutcome,
    DueChecks,
    DueReplay,
    Origin,
    Recheck,
    ReplayedBug,
)
from winnow.farm.model.jobs import CHECK_WITHIN_S
from winnow.farm.rechecks.bug_traces import MOST_OTHER_SHAPES, failing_jobs, traces_of_bug
from winnow.farm.rechecks.farm_replays import FarmReplays
from winnow.farm.rechecks.leftovers import (
    NotFixedError,
    cleared_among,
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

Answer = TypeVar("Answer")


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
            replay = partial(known.replay, deadline_s=now_s + min(due.left_s, CHECK_WITHIN_S))
            bisect = partial(known.bisect, deadline_s=now_s + CHECK_WITHIN_S)
            wanted = {("replay", each.bug.bug): partial(replay, each) for each in due.replays}
            wanted |= {("bisect", bug.bug): partial(bisect, bug) for bug in due.bisections}
            for name in (name for name in wanted if name not in under_way):
                under_way[name] = threads.submit(check, wanted[name])
            if not under_way:
                return
            done, _ = wait(under_way.values(), LOOK_EVERY_S, FIRST_COMPLETED)
            for each in done:
                each.result()
            under_way = {name: each for name, each in under_way.items() if each not in done}
            until_s, due = now_s + due.left_s, _insist(partial(client.due_checks, night))
            if (more_s := now_s + due.left_s - until_s) > 0:  # the night has had a loss
                known.allow_more_time(more_s)


class KnownBugs:
    def __init__(self, client: Client, target: Target, key: str, due: DueChecks) -> None:
        """If the night has ended and is asked for again, the user may have gone back to its build.

        That becomes the current one again only if a fixed bug is found in it, and closes a bug only
        if no newer build has shown that.
        """
        self._client = client
        self._target = target
        self._key = key
        self._is_repeated = due.is_repeated
        self._began_unix_s = due.began_unix_s
        self._stored = due.build
        self._sites: list[FarmReplays] = []  # of the checks that are under way

    def allow_more_time(self, seconds: float) -> None:
        for site in [*self._sites]:
            site.deadline_s += seconds

    def replay(self, due: DueReplay, deadline_s: float) -> CheckOutcome:
        """Replays a known bug on the night's build, and records whether it is fixed or back."""
        bug, site = due.bug, self._site(due.bug, deadline_s)
        self._sites.append(site)
        try:
            is_own = bug.is_of(self._stored.target)
            found = self._recheck(bug, site, due.may_record) if is_own else self._try(bug, site)
        except FarmError:
            raise
        except Exception as error:
            found = Recheck(bug, "inconclusive", _reason_of(error))
        finally:
            self._sites.remove(site)
        if found is None:
            return CheckOutcome(ReplayedBug(bug.bug, None, "", bug.parts))
        # The check itself may have split roads off. Any that came meanwhile it has not covered.
        covered = found.bug if found.bug.shapes < bug.shapes else bug
        reason = found.reason[:LONGEST_REASON]
        return CheckOutcome(ReplayedBug(bug.bug, found.finding, reason, covered.parts))

    def bisect(self, bug: Bug, deadline_s: float) -> CheckOutcome:
        """Finds which stored build brought the bug in."""
        client, site = self._client, self._site(bug, deadline_s)
        try:
            builds = builds_up_to(client, self._stored.target, self._stored)
            origin, _ = bisect_stored(client, bug, builds, site, Assurance(), self._key)
        except FarmError:
            raise
        except Exception as error:
            origin = Origin(bug.bug, [], _reason_of(error))
        return CheckOutcome(origin=replace(origin, reason=origin.reason[:LONGEST_REASON]))

    def _is_only_in_older_builds(self, bug: Bug) -> bool:
        """A later bug may be a newer build's, though that was fuzzed first, before its merge."""
        older = builds_up_to(self._client, self._stored.target, self._stored)
        is_older = any(each.build == bug.last_build for each in older)
        return is_older and bug.first_unix_s < self._began_unix_s

    def _try(self, bug: Bug, site: FarmReplays) -> Recheck | None:
        """Replays a bug that is filed under another name, if it concerns this target."""
        traces = TracesOfBug(traces_of_bug(self._client, bug, with_original=False, other_shapes=0))
        for result in traces.found:
            recorded = result.cover.header.target
            if is_one_project(recorded, self._target):
                # A variant, such as one with more replicas, need not fit the trace.
                return None if misfit(recorded, self._target) else self._recheck(bug, site, False)
            if may_have(self._target, result):
                both = traces_of_bug(self._client, bug, with_original=True, other_shapes=0)
                if report := report_if_shown(TracesOfBug(both).found, self._target, site):
                    return _still_open(bug, report.verdict, report.reason, bug.state == "fixed")
        return None

    def _site(self, bug: Bug, deadline_s: float) -> FarmReplays:
        return FarmReplays(self._client, f"{self._key} {bug.bug}", deadline_s, [self._stored])

    def _recheck(self, listed_bug: Bug, site: FarmReplays, is_recorded: bool) -> Recheck:
        bug, was_fixed = listed_bug.as_noted(), listed_bug.state == "fixed"
        traces = traces_of_bug(
            self._client,
            bug,
            with_original=not was_fixed,
            other_shapes=MOST_OTHER_SHAPES,
            to_check=self._target,
        )
        report = check_build(traces, self._target, site, Assurance())
        if was_fixed:
            (report,) = after_a_glance_at_originals(
                self._client, {bug.bug: bug}, {bug.bug: report}, self._target, site
            ).values()
        verdict, reason, jobs = report.verdict, report.reason, failing_jobs(report, bug)
        may_record = is_recorded
        if may_record and self._is_repeated:
            if was_fixed and verdict == "still-there":
                self._client.store_build(self._target, "night")
            else:
                may_record = self._is_only_in_older_builds(bug)
        is_still_fixed = was_fixed and verdict == "fixed"
        listed = self._client.bug(bug.bug) if is_still_fixed else BugDetail(bug, [])
        cleared = cleared_among(bug, failures := listed.possible_failures)
        cleared -= {each.failure.job for each in listed.unsorted if bug.owes_replays}
        if may_record and not bug.is_closed:  # they have passed only on another build
            cleared = set()
        if is_still_fixed and len(cleared) == len(failures):
            return Recheck(bug, "still-fixed", reason)
        # A late result may have brought along duplicates that were unsorted at that check.
        late = {each.build for each in failures if each.shape and each.job not in cleared}
        cleared -= {each.job for each in failures if each.build in late and not each.shape}
        if is_still_fixed or (not was_fixed and is_gone_by_its_own_road(report)):
            try:
                judged = as_judged_in(report, self._target)
                leftovers, owed = sort_leftovers(
                    self._client, bug, judged, site, may_split=may_record, but_for=cleared
                )
                jobs = jobs or owed
            except NotFixedError as error:
                leftovers, jobs = "", [*jobs, *error.jobs]
                if verdict == "fixed":
                    verdict, reason = error.verdict, str(error)
            if report.verdict != "fixed" and self._client.bug(bug.bug).bug.shapes < bug.shapes:
                return self._recheck(self._client.bug(bug.bug).bug, site, is_recorded)
            reason = f"{reason}. {leftovers}".rstrip(". ")
        elif may_record and verdict == "still-there":
            judged = as_judged_in(report, self._target)
            set_a_fixed_look_alike_apart(self._client, listed_bug, judged, site)
        if may_record:
            build = self._stored.build
            check = FixCheck(verdict, build.label, reason[:1000], build.digest)
            # The same verdict is news again if another check has come in between.
            key = f"{self._key} {verdict} {bug.checked_unix_s}"
            bug = self._client.note_check(bug.bug, check, key, jobs)
        if was_fixed and verdict == "fixed":
            return Recheck(bug, "still-fixed", reason)
        if verdict == "fixed":
            is_gone = bug.state == "fixed" or not may_record
            return Recheck(bug, "gone" if is_gone else "still-there", reason)
        return _still_open(bug, verdict, reason, was_fixed)


def _still_open(bug: Bug, verdict: Verdict, reason: str, was_fixed: bool) -> Recheck:
    if verdict == "inconclusive":
        return Recheck(bug, "inconclusive", reason)
    return Recheck(bug, "back" if was_fixed else "still-there", reason)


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
    # The good build before the suspects may be an old release, first stored by a later campaign.
    while found.suspects:
        earlier = range(found.suspects[0] - 1)[::-1][:_LOOKED_BEHIND]
        if (bad := next(filter(shows_it, earlier), None)) is None:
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

"""What `winnow night` does besides fuzzing: it replays known bugs first, and bisects new ones last.

    a bug that is     the check of a fix finds it    and then
    open or muted     still there                    it is noted as seen in this build
    open or muted     fixed                          it is marked as fixed by this build
    fixed             still there                    it has come back
    fixed             fixed                          it is closed, if only another build had passed

Failures that have joined a fixed bug since its last check are replayed too, once. So are the
unsorted duplicates whose replays that check owes (leftovers.py).

Every job has an idempotency key that is made from the command's own, so the same command run again
finds its replays already made. Such a command closes a bug only if no newer build has shown it.
"""

import math
import time
from collections.abc import Callable, Sequence
from itertools import count, takewhile
from multiprocessing.pool import ThreadPool
from typing import Literal, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from winnow.farm.bugs.records import Bug, BugDetail, FixCheck, StoredBuild
from winnow.farm.client import Client, FarmError, TokenError
from winnow.farm.model.jobs import Job, night_id_for
from winnow.farm.model.teams import within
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
from winnow.trace.targets.build import Build
from winnow.trace.targets.projects import is_one_project
from winnow.trace.targets.target import Target

# A thread for each bug only waits for the farm, but holds that bug's traces in memory.
BUGS_AT_ONCE = 32
RETRY_S = 5.0
# A bisection's answer is checked on so many builds before the good one, with so many replays each.
_LOOKED_BEHIND = 5
_QUICK_REPLAYS = 5

Answer = TypeVar("Answer")


class Recheck(Struct, frozen=True):
    bug: Bug  # as it is afterwards
    finding: Literal["gone", "back", "still-there", "still-fixed", "inconclusive"]
    reason: str
    parts: tuple[str, ...] = ()  # those of the bug's that were replayed


class Origin(Struct, frozen=True):
    """The outcome of bisecting one bug: the builds that may have brought it in."""

    bug: str
    suspects: list[Build]  # one of these brought it in; empty if that could not be told
    reason: str


class KnownBugs:
    def __init__(self, client: Client, target: Target, key: str, night: Job | None = None) -> None:
        """Uploads the controller `target` to the farm, and marks it as the current build.

        `night` is the job of an earlier run of this command. If that is still open, this one only
        carries on. If it has ended, the user may have gone back to its build, which becomes the
        current one again only if a fixed bug is found in it.
        """
        self._client = client
        self._target = target
        self._key = key
        self._is_repeated = night is not None
        self._has_begun = night is not None and night.is_open
        self._began_unix_s = night.submitted_unix_s if night else math.inf
        self._stored = client.store_build(target, "replays" if self._is_repeated else "night")
        self._handled: set[str] = set()  # the parts of bugs

    def recheck(self, deadline_s: float) -> list[Recheck]:
        """Replays every known bug of this controller on the new build, and records which are fixed
        or back.

        It also replays those that this controller has had under its former names, or under any
        other while this name has no bug. It records nothing of them, since it may be a branch's.

        A later call replays only the bugs that were listed, merged or reopened since. It records
        nothing either: they may come from a newer build, and this one must not pass for their fix.
        """

        def recheck(bug: Bug) -> Recheck | None:
            is_own = bug.is_of(self._stored.target)
            try:
                found = (self._recheck if is_own else self._try)(bug, self._site(bug, deadline_s))
            except BadInputError as error:  # such as a trace that is gone
                found = Recheck(bug, "inconclusive", str(error))
            # The check itself may have split roads off. Any that came meanwhile it has not covered.
            covered = found.bug if found and found.bug.shapes < bug.shapes else bug
            return found and replace(found, parts=covered.parts)

        # A check may split a bug, and others may be listed while it runs.
        rechecks, handled = list[Recheck](), {*self._handled}
        while unhandled := [it for it in self._bugs() if not handled.issuperset(it.parts)]:
            due = [bug for bug in unhandled if not self._is_known_in_it(bug)]
            rechecks += (made := [*filter(None, _for_each(due, recheck, deadline_s))])
            covered = {each.parts[0]: each.parts for each in made}
            handled.update(part for bug in unhandled for part in covered.get(bug.bug, bug.parts))
        self._handled, self._has_begun = handled, True
        return rechecks

    def _bugs(self) -> list[Bug]:
        name = self._stored.target
        listed = [bug for bug in self._client.bugs().bugs if bug.state != "unsorted"]
        own = [bug for bug in listed if bug.is_of(name)]
        others = [bug for bug in listed if not bug.is_of(name) and bug.state != "muted"]
        return [*own, *(self._of_former_names(others) if own and others else others)]

    def bisect(self, bugs: Sequence[Bug], deadline_s: float) -> list[Origin]:
        """Finds which stored build brought in each bug that was first seen in this build."""
        builds = builds_up_to(self._client, self._stored.target, self._stored)

        def origin_of(bug: Bug) -> Origin:
            site = self._site(bug, deadline_s)
            try:
                return bisect_stored(self._client, bug, builds, site, Assurance(), self._key)[0]
            except BadInputError as error:
                return Origin(bug.bug, [], str(error))

        new = [bug for bug in bugs if bug.shape and bug.first_build == self._stored.build]
        return _for_each(new, origin_of, deadline_s) if len(builds) > 1 else []

    def _is_known_in_it(self, bug: Bug) -> bool:
        """Whether this is an open bug of this controller that was last seen in this build."""
        is_seen = bug.state != "fixed" and bug.last_build == self._stored.build
        return is_seen and bug.is_of(self._stored.target)

    def _is_only_in_older_builds(self, bug: Bug) -> bool:
        """A later bug may be a newer build's, though that was fuzzed first, before its merge."""
        older = builds_up_to(self._client, self._stored.target, self._stored)
        is_older = any(each.build == bug.last_build for each in older)
        return is_older and bug.first_unix_s < self._began_unix_s

    def _of_former_names(self, bugs: Sequence[Bug]) -> list[Bug]:
        """Those that are older than this name's first night, if their name has had no night since.

        One that has is of a living branch, whose own nights look after its bugs.
        """
        jobs = self._client.jobs(kind="night", own_team="true")
        nights = [(job.submitted_unix_s, job.target) for job in jobs]
        own = (at_unix_s for at_unix_s, name in nights if name == self._stored.target)
        since_unix_s = min(own, default=math.inf)
        living = {name for at_unix_s, name in nights if at_unix_s > since_unix_s}
        return [bug for bug in bugs if bug.target not in living and bug.first_unix_s < since_unix_s]

    def _try(self, bug: Bug, site: FarmReplays) -> Recheck | None:
        """Replays a bug that is filed under another name, if it concerns this target."""
        traces = TracesOfBug(traces_of_bug(self._client, bug, with_original=False, other_shapes=0))
        for result in traces.found:
            recorded = result.cover.header.target
            if is_one_project(recorded, self._target):
                # A variant, such as one with more replicas, need not fit the trace.
                return None if misfit(recorded, self._target) else self._recheck(bug, site)
            if may_have(self._target, result):
                both = traces_of_bug(self._client, bug, with_original=True, other_shapes=0)
                if report := report_if_shown(TracesOfBug(both).found, self._target, site):
                    return _still_open(bug, report.verdict, report.reason, bug.state == "fixed")
        return None

    def _site(self, bug: Bug, deadline_s: float) -> FarmReplays:
        return FarmReplays(self._client, f"{self._key} {bug.bug}", deadline_s, [self._stored])

    def _recheck(self, listed_bug: Bug, site: FarmReplays) -> Recheck:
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
        may_record = bug.is_of(self._stored.target) and not self._has_begun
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
                return self._recheck(self._client.bug(bug.bug).bug, site)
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


def night_to_rejoin(client: Client, key: str) -> Job | None:
    """The night that a request with this key would get, unless it would start a new one."""
    nights = {job.job: job for job in client.jobs(kind="night", own_team="true")}
    own_key = within(next((job.team for job in nights.values()), ""), key)
    tries = takewhile(nights.__contains__, (night_id_for(own_key, each) for each in count()))
    return next((nights[each] for each in tries if nights[each].may_be_rejoined), None)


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

    found = bisect(len(builds), check)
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


def _for_each(
    bugs: Sequence[Bug], work: Callable[[Bug], Answer], deadline_s: float
) -> list[Answer]:
    def insist(bug: Bug) -> Answer:
        """Does the work for one bug, and starts it again after any outage of the farm.

        Its requests have idempotency keys, so a new try picks up the jobs that the last one
        started.
        """
        while time.monotonic() < deadline_s:
            try:
                return work(bug)
            except TokenError:
                raise
            except FarmError:
                time.sleep(RETRY_S)
        return work(bug)

    # This pool's threads are daemons, so Ctrl-C need not wait for the farm.
    with ThreadPool(BUGS_AT_ONCE) as threads:
        return threads.map(insist, bugs, chunksize=1)

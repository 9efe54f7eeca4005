"""Once a bug's own result passes on a new build, finds which of its failures were another bug.

That result is its smallest, or the one that its ticket or mute was given to.

The list of bugs puts failures together by their diagnoses, which two bugs can share. A fix is the
one test that cannot be fooled, so every other failure that is listed under the bug is replayed on
the fixed build:

- The minimized traces that still fail become a bug of their own, and later ones with the same
  inputs (the same *road*) join them.
- The other failures whose original traces still fail become a bug too. Either their searches had
  slipped to the bug that is now fixed, or they were taken for its duplicates. Those are also
  minimized now.
- The failures whose every replay another bug cuts short have not been tested. They become an open
  bug too. To keep the first one open for them would close no common bug until all were fixed.
- Some cannot be replayed at all, since the retention has deleted them or they do not fit the build.
  They become an open bug as well, and the check is inconclusive. The next one can close the rest.

The unsorted duplicates that the bug explains are replayed too, and split off if they still fail.
But if another bug that explains one is still in the build, its replay would tell nothing. It is
then not called clean, and so a later night replays it.
"""

import time
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from winnow.farm.bugs.records import (
    MAX_SPLIT_JOBS,
    Bug,
    BugEdit,
    Failure,
    FixCheck,
    FixVerdict,
    UnsortedDuplicate,
)
from winnow.farm.bugs.splits import TRACE_DIGITS
from winnow.farm.client import Client
from winnow.farm.rechecks.farm_replays import FarmReplays
from winnow.fixes.reports import FixReport
from winnow.trace.errors import BadInputError
from winnow.trace.hashing import blob_id
from winnow.trace.targets.build import build_of
from winnow.trace.targets.target import Target
from winnow.trace.words import counted

# A result came back in three of five replays at least, so five more miss it once in a hundred.
_REPLAYS_OF_A_ROAD = 5
# If another bug is missed, all of its duplicates are taken for a new one.
_REPLAYS_OF_A_RIVAL = 10
# There may be thousands of these. One that is missed is found again by fuzzing the fixed build.
_REPLAYS_OF_AN_ORIGINAL = 2
# Failures may join a bug while others are replayed. Any that come later still are not called clean.
_LOOKS_FOR_NEWCOMERS = 2
_NO_TIME_FOR_PACKS = (
    "the time ran out before the bug's packed failures were replayed (`winnow fixed` replays them "
    "with no time limit)"
)


class NotFixedError(Exception):
    """The bug's other failures keep it open: some still fail and cannot be made a bug of their own,
    or some were not judged. Nothing would replay those again once the bug was marked as fixed.
    """

    def __init__(self, verdict: FixVerdict, reason: str, jobs: Sequence[str] = ()) -> None:
        super().__init__(reason)
        self.verdict = verdict
        self.jobs = jobs  # whose failures still fail


class Sorted(NamedTuple):
    told: str  # sentences that say what was done, or "" if every failure has passed
    cleared: list[str]  # the jobs whose failures were clean, those with results first


def is_gone_by_its_own_road(report: FixReport) -> bool:
    """Whether the check of a fix found the bug gone, at least from its main traces.

    It is also True if the only traces that still fail are those that reach the bug by other inputs,
    since they may really be of another bug.
    """
    failing = [each.source for each in report.comparisons if each.new.reproduced]
    is_of_others = bool(failing) and all(each.is_other_road for each in failing)
    return report.verdict == "fixed" or is_of_others


def sort_leftovers(
    client: Client,
    bug: Bug,
    fixed: Target,
    site: FarmReplays,
    *,
    may_split: bool = True,
    retired: Collection[str] = (),
    report: FixReport | None = None,
) -> Sorted:
    """Replays a fixed bug's other failures on the fixed build, and separates those that still fail.

    Such failures were never that bug, so they become a new one. Raises NotFixedError if they must
    stay in the bug, as when they are all that it had before a merge, or if one got no verdict.
    Without `may_split` they always stay, and the list of bugs is not changed.

    `bug` must be the record whose result was checked, and `report` the outcome of that check. Of
    the `retired` jobs, only one result for each road is replayed, unless that check has done so.
    """
    sorting = _Sorting(client, bug, fixed, site, may_split)
    sorting.pass_over(retired, report)
    if any(each.is_packed and each.job not in retired for each in client.bug(bug.bug).failures):
        sorting.unpack(bug.bug)
    for _ in range(_LOOKS_FOR_NEWCOMERS):
        # A split may leave duplicates unsorted, so all that were listed before it are replayed.
        failures = client.bug(bug.bug).failures
        sorting.replay_roads(failures)
        sorting.replay_originals(failures)
    sorting.replay_what_stays_packed(client.bug(bug.bug).failures)
    sorting.require_replays()
    sorting.replay_unsorted()
    sorting.require_verdicts()
    return Sorted(" ".join(sorting.told), sorting.cleared)


def set_a_fixed_look_alike_apart(
    client: Client, bug: Bug, build: Target, site: FarmReplays
) -> None:
    """For a bug whose ticket or mute was given to a result that still fails on this build.

    If a smaller result has joined it since, and passes, that is another bug. It gets an entry of
    its own, so that its fix can be recorded and its return noticed. Only a person may take back
    what a person has merged.
    """
    if bug.noted_job and not bug.merged:
        _Sorting(client, bug, build, site, may_split=True).split_off_if_it_passes(bug.job)


class _Sorting:
    def __init__(
        self, client: Client, bug: Bug, fixed: Target, site: FarmReplays, may_split: bool
    ) -> None:
        self.told: list[str] = []
        self._client = client
        self._bug = bug.bug
        self._fixed = fixed
        self._site = site
        self._may_split = may_split
        self._handled = {bug.job}  # the jobs that were replayed, or have gone to an open bug
        self._retired: set[str] = set()
        self._replayed: dict[str, None] = {bug.job: None}  # by their results or their originals
        self._unclean: set[str] = set()  # those of them that failed, or got no verdict
        self._unjudged: set[str] = set()
        self._cut_short: set[str] = set()
        self._unreplayable: dict[str, int] = {}  # how many failures each of these stands for
        self._traces = {client.status(bug.job).trace or ""}  # that were replayed

    @property
    def cleared(self) -> list[str]:
        return [job for job in self._replayed if job not in self._unclean]

    def pass_over(self, retired: Collection[str], report: FixReport | None) -> None:
        self._retired.update(retired)
        self._handled.update(retired)
        if report and report.verdict == "fixed":
            compared = filter(None, (each.source.job for each in report.comparisons))
            self._replayed |= dict.fromkeys(compared)

    def replay_roads(self, failures: Sequence[Failure]) -> None:
        """Replays a result of each road, and one for each further build in which that was found."""

        def road_of(result: Failure) -> tuple[str | None, str]:
            build = None if result.job in self._retired else result.build
            return result.shape, build.digest if build else ""

        results = [each for each in failures if each.shape]
        done = [each for each in results if each.job in self._replayed]
        tried = {*map(road_of, done), *((each.shape, "") for each in done)}
        roads = {road_of(each): each.job for each in results if road_of(each) not in tried}
        listed = self._client.bug(self._bug).bug
        best = {listed.job, *listed.merged_jobs} & {each.job for each in results}
        jobs = sorted({*roads.values(), *best} - self._replayed.keys())
        if blobs := {job: self._client.status(job).result or "" for job in jobs}:
            self.set_apart(blobs, _REPLAYS_OF_A_ROAD, "road")

    def unpack(self, bug_or_class: str) -> None:
        deadline_s = self._site.deadline_s
        if self._may_split and not self._client.unpack_duplicates(bug_or_class, deadline_s):
            raise NotFixedError("inconclusive", _NO_TIME_FOR_PACKS)

    def set_apart(
        self, blobs: dict[str, str], times: int, what: str, stand_ins: dict[str, str] | None = None
    ) -> list[str]:
        """Replays these jobs' traces, and makes a bug of those that fail. Returns their jobs."""
        site = self._site
        jobs, unjudged, unreplayable, cut_short = site.still_failing(blobs, self._fixed, times)
        if instead := {job: blob for job, blob in (stand_ins or {}).items() if job in unreplayable}:
            more = site.still_failing(instead, self._fixed, _REPLAYS_OF_A_ROAD)
            jobs, cut_short = [*jobs, *more.failing], [*cut_short, *more.cut_short]
            unjudged = [*unjudged, *more.unjudged]
            unreplayable = [*({*unreplayable} - instead.keys()), *more.unreplayable]
        self._replayed |= dict.fromkeys(blobs)
        self._unclean.update(jobs, unjudged, unreplayable)
        self._unjudged.update(unjudged)
        self._cut_short.update(cut_short)
        self._unreplayable |= dict.fromkeys(unreplayable, 1)
        if jobs and not self._may_split:
            raise NotFixedError("still-there", f"the failure of job {jobs[0]} still fails", jobs)
        for start in range(0, len(jobs), MAX_SPLIT_JOBS):
            self._split_off(jobs[start : start + MAX_SPLIT_JOBS], what)
        return jobs

    def split_off_if_it_passes(self, job: str) -> None:
        blobs = {job: self._client.status(job).result or ""}
        if not any(self._site.still_failing(blobs, self._fixed, _REPLAYS_OF_A_RIVAL)):
            with suppress(BadInputError):  # another check has just done so
                self._split([job], with_roads=True)

    def _split(self, jobs: list[str], *, with_roads: bool = False, is_news: bool = False) -> Bug:
        """Makes a bug of these jobs. It is muted if the mute covered them, unless their original
        traces have just shown that they are of another bug than their results.
        """
        before = self._client.bug(self._bug)
        made = self._take_out(jobs, with_roads, is_news)
        is_covered = before.bug.muted and {*jobs}.isdisjoint(before.beyond_mute)
        if is_covered and (with_roads or not is_news):
            self._client.edit(made.bug, BugEdit(muted=before.bug.muted))
        return made

    def _take_out(self, jobs: list[str], with_roads: bool, is_news: bool) -> Bug:
        """Makes a bug of these jobs, but for those that another check has just taken out."""
        try:
            return self._client.split(self._bug, jobs, with_roads=with_roads, is_news=is_news)
        except BadInputError:
            staying = {each.job for each in self._client.bug(self._bug).possible_failures}
            taken = self._client.bug(next((job for job in jobs if job not in staying), jobs[0]))
            left = sorted({*jobs} - {each.job for each in taken.failures})
            if staying.issuperset(jobs) or taken.bug.state == "unsorted" or len(left) == len(jobs):
                raise
        return self._take_out(left, with_roads, is_news) if left else taken.bug

    def _split_off(self, jobs: list[str], what: str) -> None:
        client, build = self._client, build_of(self._fixed)
        try:
            made = self._split(jobs, with_roads=what == "road", is_news=True)
        except BadInputError as error:
            raise NotFixedError(
                "still-there",
                f"the failure of job {jobs[0]} still fails, and cannot be split off (if it is "
                f"another bug, `winnow split {self._bug}` undoes the merge)",
                jobs,
            ) from error
        reason = f"it still fails, now that bug {self._bug} is fixed"
        check = FixCheck("still-there", build.label, reason, build.digest)
        client.note_check(made.bug, check, jobs=jobs)
        self._handled.update(each.job for each in client.bug(made.bug).failures)
        self.told.append(f"Still failing, and now bug {made.bug}: {counted(len(jobs), what)}.")

    def replay_originals(self, failures: Sequence[Failure]) -> None:
        client = self._client
        due = (it.job for it in failures if not it.is_packed and it.job not in self._handled)
        jobs = {job: client.status(job) for job in due}
        if not jobs:
            return
        traces = {job.job: job.trace or "" for job in jobs.values()}
        self._handled.update(jobs)
        self._traces.update(traces.values())
        # The retention may have deleted an original, but it keeps every result.
        kept = {job.job: job.result for job in jobs.values() if job.result}
        for job in self.set_apart(traces, _REPLAYS_OF_AN_ORIGINAL, "original", kept):
            if jobs[job].state == "duplicate":
                with suppress(BadInputError):  # only its result is left
                    client.submit(client.fetch(traces[job]), f"leftover {job}")

    def replay_unsorted(self) -> None:
        """Replays the unsorted duplicates that the bug explains, and no bug of this build does."""
        client = self._client

        def unhandled() -> list[UnsortedDuplicate]:
            unsorted = client.bug(self._bug).unsorted
            return [each for each in unsorted if each.failure.job not in self._handled]

        def due() -> list[Failure]:
            return [each.failure for each in unhandled() if absent.issuperset(each.rivals)]

        if not (unsorted := unhandled()):
            return
        absent = self._absent_among({job for each in unsorted for job in each.rivals})
        for row in (each for each in due() if each.is_packed):
            self.unpack(row.job)
        self.replay_originals(failures := due())
        self.replay_what_stays_packed(failures)
        # No fix closes those that are cut short, so they need no bug of their own.
        self._unjudged -= {each.job for each in failures} & self._cut_short

    def _absent_among(self, jobs: set[str]) -> set[str]:
        """Those of these jobs whose results do not fail on the fixed build."""
        results = {job: self._client.status(job).result or "" for job in sorted(jobs)}
        left = self._site.still_failing(results, self._fixed, _REPLAYS_OF_A_RIVAL)
        return jobs.difference(left.failing, left.unjudged)

    def replay_what_stays_packed(self, failures: Sequence[Failure]) -> None:
        """Replays the packed failures that the bug lists no job for, such as its spot checks."""
        client, blobs = self._client, dict[str, str]()
        for packed in self._unreplayed_packed_ids(failures):
            if time.monotonic() > self._site.deadline_s:
                raise NotFixedError("inconclusive", _NO_TIME_FOR_PACKS)
            blobs[packed] = client.submit(client.fetch(packed), minimize=False).trace
        if not blobs:
            return
        left = self._site.still_failing(blobs, self._fixed, _REPLAYS_OF_AN_ORIGINAL)
        to_set_apart = [*left.failing, *left.cut_short, *left.unreplayable]
        for packed in to_set_apart if self._may_split else ():
            client.submit(client.fetch(packed), f"leftover {packed}")
        if left.failing:
            advice = " (it has a job now, which the next check splits off)" * self._may_split
            reason = f"the packed trace {left.failing[0]} still fails{advice}"
            # To note it as seen in this build would keep that from ever fixing the bug.
            raise NotFixedError("inconclusive" if self._may_split else "still-there", reason)
        if owed := [*left.unjudged, *left.unreplayable]:
            reason = f"the packed trace {owed[0]} got no verdict on this build"
            raise NotFixedError("inconclusive", reason)

    def _unreplayed_packed_ids(self, failures: Sequence[Failure]) -> Iterator[str]:
        client, replayed = self._client, {trace[:TRACE_DIGITS] for trace in self._traces}
        for alike in (it for it in failures if it.is_packed and it.job not in self._handled):
            self._replayed[alike.job] = None  # or else the check ends with an error
            # The version of the record that stands for a class is the count of all its failures.
            found, kept = client.status(alike.job).version, [*self._kept_ids_of(alike.job)]
            if len(kept) < found:
                self._unreplayable[alike.job] = alike.count
                self._unclean.add(alike.job)
            for packed in kept:
                if packed.rpartition("-")[2] not in replayed and not self._is_listed(packed):
                    yield packed

    def _kept_ids_of(self, packed_class: str) -> Iterator[str]:
        after = None
        while True:
            page = self._client.duplicates(packed_class, after)
            yield from page.traces
            if (after := page.next) is None:
                return

    def _is_listed(self, packed: str) -> bool:
        """Whether this packed trace has a job under another bug, which then looks after it."""
        for job in self._client.jobs(kind="minimize", trace=blob_id(self._client.fetch(packed))):
            with suppress(BadInputError):  # it is a spot check, which no bug lists
                return self._client.bug(job.job).bug.bug != self._bug
        return False

    def _leave_open(self, jobs: list[str]) -> str:
        """Makes open bugs of these failures, and gives their ids. It is empty if that is refused,
        as when they are all that the bug had before a merge.
        """
        parts = (jobs[at : at + MAX_SPLIT_JOBS] for at in range(0, len(jobs), MAX_SPLIT_JOBS))
        with suppress(BadInputError):
            if self._may_split:
                return " and ".join(self._split(part).bug for part in parts)
        return ""

    def require_replays(self) -> None:
        listed = self._client.bug(self._bug)
        owed = {each.job for each in listed.failures}.difference(listed.retired)
        if not (jobs := sorted(self._unreplayable.keys() & owed)):
            return
        lacking = counted(sum(self._unreplayable[job] for job in jobs), "other failure")
        reason = f"{lacking} of the bug cannot be replayed, being deleted or unfit for this build"
        if made := self._leave_open(jobs):
            reason += (
                f". Bug {made} now keeps that open, until you mute it or a build that fits has "
                "passed. Check again to close the rest"
            )
        else:
            reason += f", such as that of job {jobs[0]} (`winnow split` takes one out)"
        raise NotFixedError("inconclusive", ". ".join([reason, *self.told]).rstrip("."))

    def require_verdicts(self) -> None:
        untested = sorted(self._unjudged)
        # While any other is owed a verdict the bug stays open, and these may as well stay in it.
        if self._unjudged <= self._cut_short and (made := self._leave_open(untested)):
            left = counted(len(untested), "failure")
            self.told.append(f"Cut short by another bug, and left open as bug {made}: {left}.")
        elif untested:
            reason = (
                f"{counted(len(untested), 'other failure')} of the bug got no verdict on this "
                f"build, such as that of job {untested[0]} (`winnow fixed` replays them with no "
                "time limit, and `winnow split` takes one out)"
            )
            raise NotFixedError("inconclusive", ". ".join([reason, *self.told]).rstrip("."))

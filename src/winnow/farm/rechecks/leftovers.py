"""Once a bug's smallest trace passes on a new build, finds which of its failures were another bug.

The list of bugs puts failures together by their diagnoses, which two bugs can share. A fix is the
one test that cannot be fooled, so every other failure that is listed under the bug is replayed on
the fixed build:

- The minimized traces that still fail become a bug of their own, and later ones with the same
  inputs (the same *road*) join them.
- So do the other failures whose original traces still fail. Either their searches had slipped to
  the bug that is now fixed, or they were taken for its duplicates. Those are also minimized now.
- The failures whose every replay another bug cuts short have not been tested. They become an open
  bug too. To keep the first one open for them would close no common bug until all were fixed.
"""

from collections.abc import Sequence
from contextlib import suppress

from winnow.farm.client import Client
from winnow.farm.rechecks.farm_replays import FarmReplays
from winnow.farm.triage.records import MAX_SPLIT_JOBS, Bug, FixCheck, FixVerdict
from winnow.fixes.reports import FixReport
from winnow.trace.errors import BadInputError
from winnow.trace.targets.build import build_of
from winnow.trace.targets.target import Target
from winnow.trace.words import counted

# A result came back in three of five replays at least, so five more miss it once in a hundred.
_REPLAYS_OF_A_ROAD = 5
# There may be thousands of these. One that is missed is found again by fuzzing the fixed build.
_REPLAYS_OF_AN_ORIGINAL = 2


class NotFixedError(Exception):
    """The bug's other failures keep it open: some still fail and cannot be made a bug of their own,
    or some were not judged. Nothing would replay those again once the bug was marked as fixed.
    """

    def __init__(self, verdict: FixVerdict, reason: str, jobs: Sequence[str] = ()) -> None:
        super().__init__(reason)
        self.verdict = verdict
        self.jobs = jobs  # whose failures still fail


def is_gone_by_its_own_road(report: FixReport) -> bool:
    """Whether the check of a fix found the bug gone, at least from its main traces.

    It is also True if the only traces that still fail are those that reach the bug by other inputs,
    since they may really be of another bug.
    """
    failing = [each.source for each in report.comparisons if each.new.reproduced]
    is_of_others = bool(failing) and all(each.is_other_road for each in failing)
    return report.verdict == "fixed" or is_of_others


def sort_leftovers(
    client: Client, bug: Bug, fixed: Target, site: FarmReplays, *, may_split: bool = True
) -> str:
    """Replays a fixed bug's other failures on the fixed build, and separates those that still fail.

    Such failures were never that bug, so they become a new one. Returns sentences that say what was
    done, or "" if every one of them has passed. Raises NotFixedError if they must stay in the
    bug, as when they are all that it had before a merge, or if one got no verdict. Without
    `may_split` they always stay, and the list of bugs is not changed.
    """
    build, told = build_of(fixed), []
    owed: list[str] = []
    cut_short_ones: list[str] = []

    def set_apart(
        blobs: dict[str, str], times: int, what: str, stand_ins: dict[str, str] | None = None
    ) -> list[str]:
        jobs, unjudged, unreplayable, cut_short = site.still_failing(blobs, fixed, times)
        owed.extend(unjudged)
        if instead := {job: blob for job, blob in (stand_ins or {}).items() if job in unreplayable}:
            more = site.still_failing(instead, fixed, _REPLAYS_OF_A_ROAD)
            jobs, cut_short = [*jobs, *more.failing], [*cut_short, *more.cut_short]
            owed.extend(more.unjudged)
            unreplayable = [*({*unreplayable} - instead.keys()), *more.unreplayable]
        if jobs and not may_split:
            raise NotFixedError("still-there", f"the failure of job {jobs[0]} still fails", jobs)
        if jobs:
            key = f"leftovers {what} {jobs[0]}"
            try:
                made = client.split(
                    bug.bug, jobs[:MAX_SPLIT_JOBS], key, what == "road", is_news=True
                )
            except BadInputError as error:
                raise NotFixedError(
                    "still-there",
                    f"the failure of job {jobs[0]} still fails, and cannot be split off (if it is "
                    f"another bug, `winnow split {bug.bug}` undoes the merge)",
                    jobs,
                ) from error
            reason = f"it still fails, now that bug {bug.bug} is fixed"
            check = FixCheck("still-there", build.label, reason, build.digest)
            client.note_check(made.bug, check, key)
            told.append(f"Still failing, and now bug {made.bug}: {counted(len(jobs), what)}.")
        if unreplayable:
            told.append(f"Deleted, or not comparable with it: {counted(len(unreplayable), what)}.")
        cut_short_ones.extend(cut_short)
        return jobs

    failures = client.bug(bug.bug).failures
    roads = {each.shape: each.job for each in failures if each.shape not in (None, bug.shape)}
    results = {job: client.status(job).result or "" for job in roads.values()}
    set_apart(results, _REPLAYS_OF_A_ROAD, "road")

    if may_split and any(each.is_packed for each in failures):
        client.unpack_duplicates(bug.bug)
    left = client.bug(bug.bug)
    with_jobs = (each.job for each in left.failures if not each.is_packed)
    others = {job: client.status(job) for job in with_jobs if job != left.bug.job}
    if in_packs := sum(each.count for each in left.failures if each.is_packed):
        told.append(f"Left in packs, and not replayed: {counted(in_packs, 'duplicate')}.")
    traces = {job.job: job.trace or "" for job in others.values()}
    # The retention may have deleted an original, but it keeps every result.
    kept = {job.job: job.result for job in others.values() if job.result}
    for job in set_apart(traces, _REPLAYS_OF_AN_ORIGINAL, "original", kept):
        if others[job].state == "duplicate":
            with suppress(BadInputError):  # only its result is left
                client.submit(client.fetch(traces[job]), f"leftover {job}")
    untested = sorted({*owed} & {each.job for each in client.bug(bug.bug).failures})
    # While any other is owed a verdict the bug stays open, and these may as well stay in it.
    if untested and may_split and {*untested} <= {*cut_short_ones}:
        with suppress(BadInputError):  # they may be all that the bug had before a merge
            made = client.split(bug.bug, untested[:MAX_SPLIT_JOBS], f"untested {untested[0]}")
            failures_left = counted(len(untested[:MAX_SPLIT_JOBS]), "failure")
            told.append(
                f"Cut short by another bug, and left open as bug {made.bug}: {failures_left}."
            )
            untested = untested[MAX_SPLIT_JOBS:]
    if untested:
        reason = (
            f"{counted(len(untested), 'other failure')} of the bug got no verdict on this build, "
            f"such as that of job {untested[0]} (`winnow fixed` replays them with no time limit, "
            "and `winnow split` takes one out)"
        )
        raise NotFixedError("inconclusive", ". ".join([reason, *told]).rstrip("."))
    return " ".join(told)

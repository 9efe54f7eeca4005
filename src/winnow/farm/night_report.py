"""Gathers what a night has tried and found from the records of its jobs and of the farm's bugs."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from winnow.farm.blame import joined, weighed
from winnow.farm.frontend.api.shapes import NightReport
from winnow.farm.jobs import Job
from winnow.farm.messages import complaint_in
from winnow.farm.night_verdict import judge_night
from winnow.farm.records.catalog import Catalog
from winnow.farm.run_tally import RunTally, tally_runs
from winnow.farm.triage.records import Bug
from winnow.farm.triage.sorting import Sorter
from winnow.night.coverage import Coverage
from winnow.trace.outcome import CLEAN, OutcomeTally, Reason, RunOutcome

_MOST_EXAMPLES = 5


def report_on(
    job: Job, coverage: Coverage, counted_failures: int, catalog: Catalog, sorter: Sorter
) -> NightReport:
    """`counted_failures` is how many failing runs the night's workers have reported."""
    assert job.night is not None
    found = catalog.ids_in(job.job, "minimize")
    times = Counter(filter(None, map(sorter.bug_of, found)))
    known = sorter.bugs(job.submitted_unix_s)
    shifts = list(catalog.jobs(part_of=job.job, kind="campaign"))
    tally = tally_runs(catalog, shifts)
    outcomes = _outcomes_of(shifts, coverage, tally, not job.is_open)
    failed = (it.reason for it in shifts if it.state == "failed" and not _has_a_run_to_blame(it))
    is_timed = job.night.most_campaigns is None
    at_work = [it for it in shifts if it.state == "done" or it.judged_s]
    at_work += filter(None, map(catalog.get, sorter.searched_among(found)))
    at_fault = [it for it in shifts if it.outcomes and Reason.BUILD_AT_FAULT in it.outcomes.runs]
    spent_s = sum(max(it.worker_s, it.judged_s) for it in shifts if is_timed)
    reported = (it.outcomes.runs.get(Reason.VIOLATION, 0) for it in shifts if it.outcomes)
    counted_failures = max(counted_failures, sum(reported))
    judged_s = sum(it.judged_s for it in shifts) or (coverage.fuzzing_s if coverage.runs else 0)
    report = NightReport(
        job,
        coverage,
        [(bug, times[bug.bug]) for bug in _bugs_of(job, known, times, catalog)],
        unsettled=sum(
            len(catalog.records({"part_of": job.job, "kind": "minimize", "state": state}, None, -1))
            for state in ("queued", "running")
        ),
        setbacks=Counter(failed).most_common(_MOST_EXAMPLES),
        failing_runs=outcomes.count("violated"),
        clean_runs=outcomes.count("clean"),
        unjudged_runs=tally.unjudged,
        lost_reports=sum(it.lost_reports for it in shifts) if is_timed else 0,
        unlike_any=tuple(sorted(sorter.unlike_any_result(found))),
        missing_failures=max(
            counted_failures - len(found), sum(map(catalog.lacks_a_finding, shifts))
        ),
        idle_s=_idle_s(job.submitted_unix_s, job.night.fuzz_until_unix_s, at_work),
        outcomes=outcomes,
        spent_s=round(spent_s, 1),
        judged_s=round(min(judged_s, spent_s), 1),
        faults=tuple(it.job for it in at_fault if it.trace and not it.found_job)[:_MOST_EXAMPLES],
    )
    if job.is_open:
        return report
    return replace(report, verdict=job.verdict or judge_night(report, known))


def is_known_in(bug: Bug, night: Job) -> bool:
    """Whether the night's build has this bug, as far as the farm knows with no further replay."""
    return bug.last_build == night.build and bug.state not in ("unsorted", "fixed")


def _bugs_of(night: Job, known: Sequence[Bug], times: Counter[str], catalog: Catalog) -> list[Bug]:
    """The bugs that fuzzing found, and then the others that the build is known to have. Fuzzing
    mostly misses those, since it steers round known bugs.

    A bug is new if the night before could not yet tell that it was one: it had no result then, or
    was still taken for part of another bug.
    """
    assert night.night is not None
    present = {*night.night.terms.present, *(night.verdict.alarms if night.verdict else ())}
    ended_unix_s = night.ended_unix_s or math.inf
    present.update(
        bug.bug
        for bug in known
        if is_known_in(bug, night) and (bug.listed_unix_s or 0) <= ended_unix_s
    )
    bugs = [bug for bug in known if bug.bug in times or bug.bug in present]
    ends = (
        it.ended_unix_s
        for it in catalog.nights()
        if it.project == night.project and it.state == "done" and it.job != night.job
    )
    end = next((it for it in ends if it and it <= night.submitted_unix_s), -math.inf)

    def is_unreported(bug: Bug) -> bool:
        was_unsorted = bug.first_unix_s <= end < (bug.listed_unix_s or 0)
        return bug.state == "ongoing" and (was_unsorted or end < (bug.split_unix_s or -math.inf))

    bugs.sort(key=lambda bug: bug.bug not in times)
    return [replace(bug, state="new") if is_unreported(bug) else bug for bug in bugs]


def _outcomes_of(
    shifts: list[Job], coverage: Coverage, tally: RunTally, has_ended: bool
) -> OutcomeTally:
    outcomes = OutcomeTally()
    for shift in shifts:
        outcomes.absorb(shift.outcomes or OutcomeTally())
        if shift.outcomes and has_ended and shift.state in ("running", "cancelled"):
            outcomes.add(RunOutcome(Reason.CANCELLED, "the night ended before it did"))
    if not any(shift.outcomes for shift in shifts):
        # The records of an earlier release have no reasons, but its totals tell these two apart.
        outcomes.add(RunOutcome(Reason.UNEXPLAINED, coverage.why_unfinished), coverage.unfinished)
        spoilt = RunOutcome(Reason.OVERLOADED, coverage.why_unjudged)
        outcomes.add(
            spoilt,
            coverage.unjudged - coverage.unfinished,
        )
    # The traces that were saved say how many runs failed, whatever became of the workers' reports.
    outcomes.runs.pop(Reason.VIOLATION, None)
    outcomes.runs.pop(CLEAN.reason, None)
    outcomes.add(RunOutcome(Reason.VIOLATION), tally.failing)
    outcomes.add(CLEAN, tally.clean)
    return weighed(outcomes, joined(shift.blame for shift in shifts))


def _has_a_run_to_blame(shift: Job) -> bool:
    """Whether a failed shift's runs say why it failed, so that it needs no complaint of its own."""
    return bool(complaint_in(shift.outcomes) if shift.outcomes else shift.unjudged_runs)


def _idle_s(start_unix_s: float, end_unix_s: float, jobs: Iterable[Job]) -> float:
    """For how long between these times no worker was at work on any of the jobs.

    A record has only the sum of its workers' time. That is taken to lie just before the job's end,
    or just after its start if it is still open.
    """
    spans = []
    for job in jobs:
        if job.started_unix_s is not None:
            worked_s = max(job.worker_s, job.judged_s)
            until_unix_s = job.ended_unix_s or job.started_unix_s + worked_s
            spans.append((max(until_unix_s - worked_s, job.submitted_unix_s), until_unix_s))
    idle_s, busy_unix_s = 0.0, start_unix_s
    for began_unix_s, ended_unix_s in [*sorted(spans), (end_unix_s, end_unix_s)]:
        idle_s += max(min(began_unix_s, end_unix_s) - busy_unix_s, 0)
        busy_unix_s = max(busy_unix_s, ended_unix_s)
    return idle_s

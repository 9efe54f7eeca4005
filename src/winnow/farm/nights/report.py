"""Gathers what a night has tried and found from the records of its jobs and of the farm's bugs."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from functools import cache

from msgspec.structs import replace

from winnow.diagnosis.record import difference
from winnow.farm.bugs.records import Bug, Failure
from winnow.farm.bugs.service import Triage
from winnow.farm.bugs.sorting import Sorter
from winnow.farm.intake.shapes import NightReport
from winnow.farm.model.blame import weighed
from winnow.farm.model.jobs import Job, LeaseAccount, group_within
from winnow.farm.nights.baseline import as_news, baseline_of
from winnow.farm.nights.complaints import SLACK_S
from winnow.farm.nights.verdict import judge_night
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.night_accounts import (
    NIGHT_ENDED,
    account_of,
    cut_off,
    merged,
    spans_of,
    summed,
    without,
)
from winnow.farm.records.run_tally import RunTally, tally_runs
from winnow.night.coverage import Coverage
from winnow.trace.outcome import CLEAN, OutcomeTally, Reason, RunOutcome


def report_on(
    job: Job, coverage: Coverage, counted_failures: int, catalog: Catalog, triage: Triage
) -> NightReport:
    """`counted_failures` is how many failing runs the night's workers have reported."""
    assert job.night is not None
    sorter, is_timed = triage.sorter, job.night.is_timed
    found = dict.fromkeys(catalog.ids_in(job.job, "minimize"), 1)
    searches = [*filter(None, map(catalog.get, sorter.searched_among(found)))]
    found |= {it.job: 0 for it in searches if it.rules_out}
    found |= {it.like.job: it.count - it.listed for it in triage.packed.classes_of(job.job)}
    listed = sorter.bugs(job.submitted_unix_s)
    found = dict.fromkeys(_earlier_failures_of(job, listed, sorter), 0) | found
    times = Counter[str]()
    for failure, count in found.items():
        if bug_id := sorter.bug_of(failure):
            times[bug_id] += count
    known = as_news(listed, baseline_of(job, listed), job)
    runs = list(catalog.jobs(part_of=job.job, kind="campaign"))
    account, tally = _account_of(job, runs), tally_runs(catalog, [job, *runs])
    outcomes = _outcomes_of(account, coverage, tally)
    if faulty := outcomes.runs.get(Reason.BUILD_AT_FAULT):  # the book counts these as unjudged
        examples = (
            why for it, why in outcomes.examples.items() if it.ending in ("lost", "unknown")
        )
        coverage = replace(
            coverage, unjudged=max(coverage.unjudged - faulty, 0), why_unjudged=next(examples, "")
        )
    counted_failures = max(counted_failures, account.outcomes.runs.get(Reason.VIOLATION, 0))
    spent_s = account.spent_s if is_timed else 0.0
    # A night that an earlier release led from start to end has this time only in its book.
    judged_s = (
        account.judged_s if account.outcomes.total else coverage.fuzzing_s * bool(coverage.runs)
    )
    idle_s = _idle_s(job, account, searches)
    if idle_s > SLACK_S and job.checks:  # on a small farm, known bugs may have had all workers
        replays = catalog.jobs(submitted_by=f"night {job.job}", kind="replay")
        idle_s = _idle_s(job, account, [*searches, *replays])
    lost = sum(it.outcomes.runs.get(Reason.WORKER_LOST, 0) for it in job.night.leases.values())
    report = NightReport(
        job,
        coverage,
        [(bug, times[bug.bug]) for bug in _bugs_of(job, known, times, sorter)],
        unsettled=sum(
            len(catalog.records({"part_of": job.job, "kind": "minimize", "state": state}, None, -1))
            for state in ("queued", "running")
        ),
        setbacks=list(account.setbacks.items()),
        failing_runs=outcomes.count("violated"),
        clean_runs=outcomes.count("clean"),
        unjudged_runs=tally.unjudged,
        lost_reports=lost + sum(it.lost_reports for it in runs) if is_timed else 0,
        unlike_any=tuple(sorted(sorter.unlike_any_result(found))),
        # Each of these is a lower bound. The difference of the counts also covers a lost pack.
        missing_failures=max(
            sum(not catalog.starting_with(trace, "trace") for trace in job.night.unsaved),
            counted_failures - catalog.count_failures_in(job),
            sum(map(catalog.lacks_a_finding, [job, *runs])),
        ),
        idle_s=idle_s,
        outcomes=outcomes,
        spent_s=round(spent_s, 1),
        judged_s=round(min(judged_s, spent_s), 1),
        faults=account.faults,
    )
    if job.is_open:
        return report
    if job.verdict:
        return replace(report, verdict=job.verdict)
    # `--fail-on new` overlooks all of an entry that was never fixed, whether or not it is muted.
    counted = [bug for bug, _ in report.bugs if report.terms.fail_on == "any" or bug.fixed_build]
    by_looks = sorter.taken_only_for({bug.bug for bug, _ in report.bugs if bug.muted}, found)
    unmuted = [*_beyond_mutes(counted, by_looks, sorter, catalog)]
    # An unsorted entry counts unless only muted bugs explain each of its failures of this night.
    unexcused = {sorter.bug_of(each) for each in found.keys() - by_looks}
    bugs = [
        (bug, runs)
        for bug, runs in report.bugs
        if bug.state != "unsorted" or bug.bug not in times or bug.bug in unexcused
        if not sorter.is_muted_elsewhere(bug)
    ]
    muted_by_looks = sum(found[each] for each in by_looks)
    doubts = [*unmuted, *_unexplained_in(job, [bug for bug, _ in report.bugs], sorter)]
    verdict = judge_night(replace(report, bugs=bugs), known, doubts, muted_by_looks)
    return replace(report, verdict=verdict)


def _earlier_failures_of(night: Job, bugs: Sequence[Bug], sorter: Sorter) -> Iterator[str]:
    """The failures with no result that its build has had outside the night, unless their machines
    may be to blame. No replay stands for these, so a retry that missed them would otherwise pass.
    """
    ended_unix_s = (night.verdict and night.ended_unix_s) or math.inf
    digest = night.build.digest if night.build else None

    def is_of_its_build(failure: Failure) -> bool:
        hits = (it.told for it in sorter.facts.of_job(failure.job) if not it.is_clean)
        is_recorded = failure.build is not None and failure.build.digest == digest
        is_recorded &= night.is_of_an_upgrade or not failure.is_of_an_upgrade
        is_recorded &= not (failure.freeze or failure.is_by_skipping)
        return is_recorded or any(each.digest == digest for each in hits)

    for bug in bugs:
        if bug.state == "unsorted" and sorter.was_seen_in(bug.bug, night.build, with_upgrades=True):
            failures = filter(is_of_its_build, sorter.failures(bug.bug))
            yield from (each.job for each in failures if each.submitted_unix_s <= ended_unix_s)


def _unexplained_in(night: Job, bugs: Sequence[Bug], sorter: Sorter) -> Iterator[str]:
    """Says which violations replays have met in its build, and none of these bugs can account for.

    Neither the mute of the bug that was replayed nor the baseline covers such a one.
    """
    met = sorter.facts.met_in(night.build) if night.build else []
    groups = {group for bug in bugs if met for group in sorter.groups_of(bug.bug)}
    for violation in met:
        if groups.isdisjoint(own := {group_within(night.team, it) for it in violation.groups}):
            groups |= own
            yield f"A replay of a known bug has met another violation: {violation.words}"


def _beyond_mutes(
    bugs: Sequence[Bug], unsearched: Iterable[str], sorter: Sorter, catalog: Catalog
) -> Iterator[str]:
    """Says which failures of muted bugs differ from what a user has muted, in their inputs or, if
    they have no result, in what their recordings show.
    """
    for bug in bugs:
        for job in sorter.beyond_mute(bug)[:1]:
            yield (
                f"The result of job {job} has a trigger that bug {bug.bug} lacked when it was "
                "muted, so it may be another bug. Split it off, or mute the bug again."
            )
    due, record_of = {bug.bug for bug in bugs}, cache(catalog.get)
    for failure in filter(None, map(catalog.get, sorted(unsearched))):
        results = [*filter(None, map(record_of, sorter.results_like(failure.job)))]
        owners = due.intersection(sorter.bug_of(each.job) for each in results)
        if owners and (guess := failure.first_guess):
            differences = (difference(guess, it.diagnosis or guess) for it in results)
            if all(told := [*differences]):
                due -= owners
                step = f"submit {failure.trace}" if failure.trace else f"duplicates {failure.job}"
                yield (
                    f"The failure of job {failure.job} was never minimized, and differs from every "
                    f"result of the muted bug {min(owners)} that looks like it, so it may be "
                    f"another bug. Minimize it (`winnow {step}`). Beside one result, {told[0]}."
                )


def undecided_bugs(night: Job, sorter: Sorter) -> tuple[str, ...]:
    """The bugs of a night's project that were not seen in its build, and have a failure which is
    not known to be clean there. A night that makes no replays trusts the fixes from before it.
    """
    build, began_unix_s = night.build, night.submitted_unix_s

    def is_undecided(bug: Bug) -> bool:
        is_trusted = bug.state == "fixed" and (bug.fixed_unix_s or 0) <= began_unix_s
        if bug.state == "unsorted" or not bug.is_of(night.target):
            return False
        if (is_trusted and not night.checks) or sorter.was_seen_in(bug.bug, build):
            return False
        return build is None or bool(sorter.unmet_needs(bug.bug, build, began_unix_s, 0.0))

    undecided = filter(is_undecided, sorter.bugs(0.0))
    return tuple(sorted(it for bug in undecided for it in (bug.bug, *bug.merged)))


def _bugs_of(night: Job, known: Sequence[Bug], times: Counter[str], sorter: Sorter) -> list[Bug]:
    """The bugs that fuzzing found, and then the others that the build is known to have. Fuzzing
    mostly misses those, since it steers round known bugs.

    A night that has its verdict shows those that were known when that was given.
    """
    assert night.night is not None
    named = night.night.terms.present
    if night.verdict:
        named += (*night.verdict.alarms, *(night.night.bugs or ()))
    present = {*times, *map(sorter.resolve, named)}
    ended_unix_s = (night.verdict and night.ended_unix_s) or math.inf

    def is_known_in_it(bug: Bug) -> bool:
        is_listed = bug.state != "unsorted" and (bug.listed_unix_s or 0) <= ended_unix_s
        return is_listed and sorter.was_seen_in(bug.bug, night.build, night.is_of_an_upgrade)

    bugs = [bug for bug in known if bug.bug in present or is_known_in_it(bug)]
    return sorted(bugs, key=lambda bug: bug.bug not in times)


def _account_of(night: Job, runs: list[Job]) -> LeaseAccount:
    """The work of a night's leases, and of those of its runs and shifts that were jobs."""
    assert night.night is not None
    accounts = [*night.night.leases.values()]
    for run in runs:
        is_under_way = bool(run.outcomes) and run.state in ("running", "cancelled")
        accounts.append(replace(account_of(run), shifts=int(is_under_way)))
    return summed(accounts) if night.is_open else cut_off(summed(accounts), NIGHT_ENDED)


def _outcomes_of(account: LeaseAccount, coverage: Coverage, tally: RunTally) -> OutcomeTally:
    outcomes = OutcomeTally()
    outcomes.absorb(account.outcomes)
    if not outcomes.total:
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
    return weighed(outcomes, account.blame)


def _idle_s(night: Job, account: LeaseAccount, jobs: Iterable[Job]) -> float:
    """In how much of its time for fuzzing no worker was at work, on that or on these jobs."""
    assert night.night is not None
    spans = merged([*account.spans, *without(spans_of(jobs), account.stalls)])
    idle_s, busy_unix_s, end_unix_s = 0.0, night.submitted_unix_s, night.night.fuzz_until_unix_s
    for began_unix_s, ended_unix_s in [*sorted(spans), (end_unix_s, end_unix_s)]:
        idle_s += max(min(began_unix_s, end_unix_s) - busy_unix_s, 0)
        busy_unix_s = max(busy_unix_s, ended_unix_s)
    return idle_s

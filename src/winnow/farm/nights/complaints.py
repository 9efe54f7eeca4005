"""Finds the gaps in a night's evidence. No I/O.

A lack of bugs is good news only if the work that was asked for was done, and could have failed. One
run that ended unknown is a gap, since it may be the only sign of a bug. So is one that was lost
with its worker or its coordinator, until it has been made again. A large farm always loses some
runs, so beyond that they matter only if they are many: the build may be what kills the workers. It
cannot be what has killed a coordinator, so those runs do not count once they have been made again.
"""

from collections.abc import Collection, Iterator

from winnow.farm.intake.shapes import NightReport
from winnow.farm.messages import complaint_in
from winnow.farm.model.jobs import Night
from winnow.farm.records.night_accounts import account_of_leases, stranded_traces_of
from winnow.night.coverage import TopologyShare
from winnow.trace.outcome import Reason
from winnow.trace.words import counted

# A night may wait for workers, stores or coordinators for this part of its time. A short one gets
# some seconds more, since its workers take a moment to begin.
_MOST_IDLE_SHARE, SLACK_S = 0.25, 15.0
ALLOWED_LOST_SHARE = 0.15


def allowed_lost_share(report: NightReport) -> float:
    """A night with a count of runs makes each lost one again, so it may lose any number."""
    night, total = report.job.night, report.outcomes.total
    if night and night.most_campaigns:
        return 1.0
    interrupted = account_of_leases(night).interrupted
    return ALLOWED_LOST_SHARE + (1 - ALLOWED_LOST_SHARE) * interrupted / max(total, 1)


def findings_of(report: NightReport) -> list[str]:
    """Says what the night holds against its build that is no bug with a violation."""
    runs = report.outcomes.runs.get(Reason.BUILD_AT_FAULT, 0)
    example = report.outcomes.examples.get(Reason.BUILD_AT_FAULT, "")
    traces = [
        f"`winnow fetch {it} -o run.trace` gives the trace of such a run."
        for it in report.faults[:1]
    ]
    finding = f"The build was at fault in {counted(runs, 'run')}, such as: {example}"
    return [finding, *traces] if runs else []


def complaints_about(report: NightReport, asked: Collection[str] = ()) -> list[str]:
    """Says in sentences why this night, which has ended, cannot be called clean even with no bug.

    `asked` names the topologies that the user chose. The night's first is always one of them.
    """
    job, coverage = report.job, report.coverage
    complaints = [
        f"{counted(runs, 'run')} could not be finished, such as: "
        + report.outcomes.examples.get(reason, reason)
        for reason, runs in report.outcomes.runs.items()
        if reason.ending == "unknown"
    ]
    if job.unheard_run and not complaint_in(report.outcomes):
        complaints.append(
            f"A run could not be finished while its worker was cut off: {job.unheard_run}"
        )
    if report.missing_failures:
        complaints.append(f"The farm lacks {counted(report.missing_failures, 'failing trace')}.")
    if job.state != "done" or job.night is None:
        return [f"The night is {job.state}: {job.reason}", *complaints]
    complaints += _about_the_amount(report, job.night)
    for at, share in enumerate(coverage.topologies):
        if at == 0 or share.topology in asked:
            complaints += _about_a_topology(share, job.night)
    if job.night.events:
        idle = coverage.idle_invariants
        complaints += [f'The invariant "{name}" had nothing to judge in any run.' for name in idle]
    complaints += [f"An input was never tried, since {why}." for why in coverage.untried]
    failed = (f"{counted(times, 'campaign')} failed: {why}" for why, times in report.setbacks)
    return [*complaints, *failed]


def remarks_on(report: NightReport) -> list[str]:
    """Says in sentences what the night covered, and what its counts leave out."""
    lines = report.coverage.in_words()
    leases = report.job.night.leases.values() if report.job.night else ()
    if lost := sum(each.is_lost for each in leases):
        lines.append(
            f"The night lost {counted(lost, 'coordinator')}. More workers than it counts may have "
            "been cut off by that, each with at most one failing trace that it had yet to hand in."
        )
    if stranded := len(stranded_traces_of(report.job.night)) if report.job.night else 0:
        lines.append(
            f"The farm heard of {counted(stranded, 'failing trace')} whose workers it then lost. "
            "The night did not wait for those. It makes such runs again from their seeds."
        )
    if report.lost_reports:
        lines.append(
            f"{counted(report.lost_reports, 'time')}, a worker's fuzzing was cut off before it had "
            "finished a run. That run is counted as lost, and made again from its seed."
        )
    return lines


def _about_the_amount(report: NightReport, night: Night) -> Iterator[str]:
    runs = report.clean_runs + report.failing_runs
    planned_s = max(night.fuzz_until_unix_s - report.job.submitted_unix_s, 0)
    if night.most_campaigns is not None:
        if runs < night.most_campaigns:
            yield f"Only {runs:,} of its {night.most_campaigns:,} runs came to a verdict."
        return
    if report.idle_s > _MOST_IDLE_SHARE * planned_s + SLACK_S:
        yield f"No worker reported any work for {report.idle_s:,.0f} of its {planned_s:,.0f} s."
    if report.spent_s > 2 * report.judged_s + SLACK_S:
        yield (
            f"Most of the workers' time went unreported: judged runs cover only "
            f"{report.judged_s:,.0f} of the {report.spent_s:,.0f} s that they spent on fuzzing."
        )
    lost, total = report.outcomes.count("lost"), report.outcomes.total
    if lost > allowed_lost_share(report) * total:
        reasons = ((it, n) for it, n in report.outcomes.runs.items() if it.ending == "lost")
        why = ", ".join(f"{times:,} {reason}" for reason, times in reasons)
        yield f"{lost:,} of its {total:,} runs were lost ({why}), which is too many."
    if owed := len(account_of_leases(night).owed):
        yield (
            f"Lost with a worker or a coordinator, and not made again: {counted(owed, 'run')}, "
            "including any that a lost coordinator had only planned, which are not counted as lost."
        )


def _about_a_topology(share: TopologyShare, night: Night) -> Iterator[str]:
    if not share.runs:
        yield f"No run on {share.topology} came to a verdict."
    elif share.unjudged >= share.runs and night.is_timed:  # otherwise each run must have a verdict
        yield f"Half of the runs on {share.topology}, or more, came to no verdict."
    elif night.events and share.without_input >= share.runs:
        yield (
            f"Every run on {share.topology} ended before its first input, by a violation or "
            f"because the start-up took all of its {night.events:,} events."
        )

"""Decides whether a night's lack of bugs is good news. No I/O.

It is only if the work that was asked for was done, and could have failed. `winnow night`,
`winnow fuzz --keep-going` and a night's page all go by this one list of what may speak against it.

Every run ends in one of four ways. It is clean; it fails; the controller keeps it from coming to a
verdict, as by hanging or flooding; or the machine does, as by being overloaded. One run of the
third kind is enough for a complaint, since it may be the only sign of a bug. The fourth kind says
nothing about the controller, and matters only if too few runs are left. A machine that is so sick
that the controller cannot start on it is told apart by the counts of all (night/sickness.py).
"""

from collections.abc import Collection, Iterator

from winnow.farm.api.shapes import NightReport
from winnow.farm.jobs import Night
from winnow.night.coverage import TopologyShare
from winnow.trace.words import counted

# A night may wait for workers, stores or coordinators for this part of its time. A short one gets
# some seconds more, since its workers take a moment to begin.
_MOST_IDLE_SHARE, _SLACK_S = 0.25, 15.0


def complaints_about(report: NightReport, asked: Collection[str] = ()) -> list[str]:
    """Says in sentences why this night, which has ended, cannot be called clean even with no bug.

    `asked` names the topologies that the user chose. The night's first is always one of them.
    """
    job, coverage = report.job, report.coverage
    if job.state != "done" or job.night is None:
        return [f"The night is {job.state}: {job.reason}"]
    complaints = [*_about_the_amount(report, job.night)]
    for at, share in enumerate(coverage.topologies):
        if at == 0 or share.topology in asked:
            complaints += _about_a_topology(share, job.night)
    if coverage.unfinished:
        runs = counted(coverage.unfinished, "run")
        complaints.append(f"{runs} could not be finished, such as: {coverage.why_unfinished}")
    # A true bug that never replays looks the same, but it does not leave most runs clean.
    blamed = sum(times for bug, times in report.bugs if bug.freeze == "blamed")
    if blamed > report.clean_runs:
        complaints.append("Most runs failed after a pause of their machine, and prove nothing.")
    if job.night.events:
        idle = coverage.idle_invariants
        complaints += [f'The invariant "{name}" had nothing to judge in any run.' for name in idle]
    complaints += [
        f"The command of {name} could not be run, so that input was never tried."
        for name in coverage.unrunnable_inputs
    ]
    if report.missing_failures:
        complaints.append(f"The farm lacks {counted(report.missing_failures, 'failing trace')}.")
    # A failure that Winnow's own clock may have caused is no bug, and yet its run was not clean.
    complaints += [
        f"The failures under {bug.bug} came back only while idle time was skipped, and never in "
        "real time. Fuzz this controller in real time (WINNOW_REAL_TIME=1)."
        for bug, _ in report.bugs
        if bug.is_by_skipping
    ]
    failed = (f"{counted(times, 'campaign')} failed: {why}" for why, times in report.setbacks)
    return [*complaints, *failed]


def remarks_on(report: NightReport) -> list[str]:
    """Says in sentences what the night covered, and what its counts leave out."""
    lines = report.coverage.in_words()
    if report.lost_reports:
        lines.append(
            f"{counted(report.lost_reports, 'time')}, a worker's fuzzing was cut off before it had "
            "reported. Its failures are kept, but its other runs are not counted."
        )
    return lines


def _about_the_amount(report: NightReport, night: Night) -> Iterator[str]:
    runs = report.clean_runs + report.failing_runs
    planned_s = max(night.fuzz_until_unix_s - report.job.submitted_unix_s, 0)
    if night.most_campaigns is not None:
        if runs < night.most_campaigns:
            yield f"Only {runs:,} of its {night.most_campaigns:,} runs came to a verdict."
    elif report.idle_s > _MOST_IDLE_SHARE * planned_s + _SLACK_S:
        yield f"No worker reported any work for {report.idle_s:,.0f} of its {planned_s:,.0f} s."


def _about_a_topology(share: TopologyShare, night: Night) -> Iterator[str]:
    if not share.runs:
        yield f"No run on {share.topology} came to a verdict."
    elif share.unjudged - share.excused >= share.runs:
        yield f"Half of the runs on {share.topology}, or more, came to no verdict."
    elif night.events and share.without_input >= share.runs:
        yield (
            f"Every run on {share.topology} ended before its first input, by a violation or "
            f"because the start-up took all of its {night.events:,} events."
        )

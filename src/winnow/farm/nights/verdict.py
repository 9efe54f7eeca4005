"""Gives a night its verdict, which the command, the pages, the webhook and JUnit all show. No I/O.

The table in trace/outcome.py decides. It is given the night's runs, with two changes. A failing run
counts through its bug, since a user may have muted that, or may have asked only for news. And each
gap in the night's evidence (night_complaints.py) counts as a run that could not be judged.
"""

from collections import Counter
from collections.abc import Sequence

from winnow.farm.bugs.records import Bug
from winnow.farm.intake.shapes import NightReport
from winnow.farm.model.jobs import JobVerdict
from winnow.farm.nights.complaints import allowed_lost_share, complaints_about, findings_of
from winnow.trace.outcome import CLEAN, OutcomeTally, Reason, RunOutcome
from winnow.trace.words import counted

_MOST_COMPLAINTS = 30  # a verdict must fit in its job's record


def judge_night(
    report: NightReport,
    known: Sequence[Bug] = (),
    gaps: Sequence[str] = (),
    muted_by_looks: int = 0,
) -> JobVerdict:
    """The verdict on a night that has ended. `known` has every bug of the farm, and `gaps` says
    which of its violations may be of bugs that are not listed. So many of the night's failures are
    `muted_by_looks`, since they have no result of their own.
    """
    terms = report.terms
    only_news = terms.fail_on == "new"
    failing = [
        bug
        for bug, _ in report.bugs
        if fails_a_night(bug, known, only_news and not _is_unheard_of(bug, report))
    ]
    doubts = {bug.bug: _doubt_about(bug) or _wait_for(bug, report, known) for bug in failing}
    alarms = tuple(bug for bug, doubt in doubts.items() if not doubt)
    complaints = [*complaints_about(report, terms.asked), *filter(None, doubts.values())]
    complaints += gaps
    undecided = report.job.night.undecided if report.job.night else ()
    untold = dict.fromkeys(undecided, "it was not replayed") | terms.untold
    present = {bug.bug for bug, _ in report.bugs}
    for bug in known:
        why = next((untold[it] for it in (bug.bug, *bug.merged) if it in untold), None)
        if why is not None and bug.bug not in present and fails_a_night(bug, known, only_news):
            complaints.append(f"Whether this build has bug {bug.bug} could not be told: {why}")

    weighed = OutcomeTally()
    for reason, runs in report.outcomes.runs.items():
        weighed.add(CLEAN if reason is Reason.VIOLATION else RunOutcome(reason), runs)
    weighed.add(RunOutcome(Reason.VIOLATION), len(alarms))
    weighed.add(RunOutcome(Reason.NOTHING_JUDGED), len(complaints))
    verdict = weighed.verdict(allowed_lost_share(report))
    found = _bugs_found(report, alarms, muted_by_looks)
    return JobVerdict(
        verdict.name,
        verdict.night_exit_status,
        f"{verdict.name.capitalize()}: {_amount_judged(report)} {found}",
        complaints=(*findings_of(report), *complaints[:_MOST_COMPLAINTS]),
        alarms=alarms,
    )


def fails_a_night(bug: Bug, known: Sequence[Bug], only_news: bool) -> bool:
    """Whether a bug that tonight's build has keeps the night from passing.

    With `only_news`, it must be new or have come back. `bug` and all the `known` bugs must have
    the states that they have for this night (`baseline.as_news`).
    """
    if bug.state == "muted":
        return False
    if bug.state == "unsorted" and only_news:
        # A failure with no result may be any bug. It counts as new if no old bug looks like it.
        old = ("ongoing", "muted")
        is_like_old = any(each.group == bug.group and each.state in old for each in known)
        return bug.is_by_skipping or not is_like_old
    return not only_news or bug.state != "ongoing"


def _is_unheard_of(bug: Bug, report: NightReport) -> bool:
    """Whether these are failures with no result, one of which looks like no result of any build."""
    return bug.state == "unsorted" and bug.bug in report.unlike_any


def _doubt_about(bug: Bug) -> str:
    """Why these failures may not be the controller's doing. They then leave the night unjudged."""
    if bug.is_by_skipping:
        return (
            f"The failures under {bug.bug} came back only while idle time was skipped, and never "
            "in real time. Fuzz this controller in real time (WINNOW_REAL_TIME=1)."
        )
    if bug.freeze:
        return (
            f"The failures under {bug.bug} were all recorded under steering, or while their "
            "machines stood still or were short of CPU, and no replay has shown whose doing they "
            "were."
        )
    return ""


def _wait_for(bug: Bug, report: NightReport, known: Sequence[Bug]) -> str:
    """Why failures that are being searched do not fail the night, if they may never do so."""
    night = report.job.night
    excused = ("muted", "ongoing") if report.terms.fail_on == "new" else ("muted",)
    may_be_known = (night and night.awaits_sorting) or not _is_unheard_of(bug, report)
    is_pending = may_be_known and bug.state == "unsorted" and bug.open_jobs
    if is_pending and any(it.group == bug.group and it.state in excused for it in known):
        return f"The failures under {bug.bug} may be of a known bug, and are still being sorted."
    return ""


def _amount_judged(report: NightReport) -> str:
    runs = report.outcomes
    text = f"{runs.judged:,} of {counted(runs.total, 'run')} judged"
    if report.spent_s:
        text += f", covering {report.judged_s / report.spent_s:.0%} of the time spent on fuzzing"
    text += f" ({report.clean_runs:,} clean, {report.failing_runs:,} failing"
    if unknown := runs.count("unknown"):
        text += f", {unknown:,} unknown"
    if lost := runs.count("lost"):
        allowed = allowed_lost_share(report)
        share = f": {lost / runs.total:.1%}, where {allowed:.0%} may be" if allowed < 1 else ""
        text += f", {lost:,} lost{share}"
    return f"{text})."


def _bugs_found(report: NightReport, alarms: Sequence[str], muted_by_looks: int) -> str:
    """Names everything for which the night may fail."""
    states = Counter(bug.state for bug, _ in report.bugs if bug.state != "unsorted")
    news = f"{states['new']:,} new"
    news += f" and {states['came-back']:,} back after a fix" if states["came-back"] else ""
    news += f" and {states['fixed']:,} closed, but met again" if states["fixed"] else ""
    unsorted = (times for bug, times in report.bugs if bug.state == "unsorted" if bug.bug in alarms)
    if failures := sum(max(times, 1) for times in unsorted):  # a second search counts no run
        news += f"; and {counted(failures, 'failure')} with no result yet, which may be new"
    if muted_by_looks:
        alike = counted(muted_by_looks, "failure")
        news += f"; and up to {alike} muted by looks alone, with no result"
    if report.missing_failures:
        lacking = counted(report.missing_failures, "failing trace")
        news += f"; and {lacking} that the farm has not got, which may be of other bugs"
    if faults := report.outcomes.runs.get(Reason.BUILD_AT_FAULT):
        news += f"; and {counted(faults, 'run')} in which the build did not start or finish"
    return f"{counted(states.total(), 'bug')}, of which {news}."

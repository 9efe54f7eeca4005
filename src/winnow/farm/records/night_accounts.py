"""Adds up the work of a night's workers: their runs, their time, and what went wrong. No I/O."""

from collections import Counter
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from winnow.diagnosis.record import digest
from winnow.farm.messages import complaint_in
from winnow.farm.model.blame import joined
from winnow.farm.model.jobs import Job, LeaseAccount, LostRun, Night, Span
from winnow.trace.outcome import OutcomeTally, Reason, RunOutcome

COORDINATOR_LOST = RunOutcome(Reason.WORKER_LOST, "its coordinator was replaced")
NIGHT_ENDED = RunOutcome(Reason.CANCELLED, "the night ended before it did")
MOST_EXAMPLES = 5
# An account must stay small, so it forgets its shortest spans of work beyond these. That can only
# make a night seem to have been idle for longer.
_MOST_SPANS = 200
_SHORTEST_PAUSE_S = 1.0
_MOST_MACHINES = 64


def account_of(job: Job) -> LeaseAccount:
    """What one shift, or one run that was a job of its own, adds to its night's account."""
    outcomes = job.outcomes or OutcomeTally()
    # A failed shift whose runs say why it failed needs no complaint of its own.
    has_a_run_to_blame = complaint_in(outcomes) if job.outcomes else job.unjudged_runs
    shows_a_fault = Reason.BUILD_AT_FAULT in outcomes.runs and not job.invariant
    # An earlier release did not note for how long a shift's runs were judged.
    was_judged = job.outcomes is None and (job.clean_runs or job.invariant)
    return LeaseAccount(
        outcomes=outcomes,
        spent_s=max(job.worker_s, job.judged_s),
        judged_s=job.worker_s if was_judged else job.judged_s,
        blame=job.blame,
        spans=tuple(spans_of([job] if job.state == "done" or job.judged_s else [])),
        setbacks={job.reason: 1} if job.state == "failed" and not has_a_run_to_blame else {},
        faults=(job.trace,) if job.trace and shows_a_fault else (),
    )


def summed(accounts: Sequence[LeaseAccount]) -> LeaseAccount:
    outcomes, setbacks, clean_on = OutcomeTally(), Counter[str](), Counter[str]()
    taken_over = dict.fromkeys(run for each in accounts for run in each.taken_over)
    owed = dict.fromkeys(run for each in accounts for run in each.owed)
    stranded = {trace for each in accounts for trace in each.stranded}
    for each in accounts:
        outcomes.absorb(each.outcomes)
        setbacks.update(each.setbacks)
        clean_on.update(each.clean_on)
    return LeaseAccount(
        outcomes=outcomes,
        spent_s=round(sum(each.spent_s for each in accounts), 1),
        judged_s=round(sum(each.judged_s for each in accounts), 1),
        blame=joined(each.blame for each in accounts),
        spans=_longest(span for each in accounts for span in each.spans),
        stalls=_longest(span for each in accounts for span in each.stalls),
        setbacks=dict(setbacks.most_common(MOST_EXAMPLES)),
        faults=tuple(trace for each in accounts for trace in each.faults)[:MOST_EXAMPLES],
        shifts=sum(each.shifts for each in accounts),
        clean_on=dict(clean_on.most_common(_MOST_MACHINES)),
        owed=tuple(run for run in owed if run not in taken_over),
        taken_over=tuple(run for run in taken_over if run not in owed),
        interrupted=sum(each.interrupted for each in accounts),
        stranded=tuple(trace for trace in outcomes.unsaved if trace in stranded),
    )


def account_of_leases(night: Night | None) -> LeaseAccount:
    return summed([*night.leases.values()] if night else [])


def stranded_traces_of(night: Night) -> set[str]:
    """The failing traces that the farm lacks, and that come only if a lost worker does."""
    return {it for each in night.leases.values() for it in each.stranded} & {*night.unsaved}


def tag_of(machine: str) -> str:
    return digest(machine)[:8]


def without_the_word_of(revoked: Iterable[str], account: LeaseAccount) -> LeaseAccount:
    """Counts these machines' clean runs as lost, since nobody else has checked them."""
    if not (tags := account.clean_on.keys() & map(tag_of, revoked)):
        return account
    runs = summed([account]).outcomes
    if voided := min(sum(account.clean_on[tag] for tag in tags), runs.count("clean")):
        runs.runs[Reason.INVARIANTS_HELD] -= voided
        runs.add(RunOutcome(Reason.CANCELLED, "its machine was revoked"), voided)
    others = {tag: count for tag, count in account.clean_on.items() if tag not in tags}
    return replace(account, outcomes=runs, clean_on=others)


def cut_off(account: LeaseAccount, why: RunOutcome, owed: Iterable[LostRun] = ()) -> LeaseAccount:
    """The account once its shifts can report no more. Each has lost the run that it was making."""
    lost = OutcomeTally()
    lost.add(why, account.shifts)
    losses = LeaseAccount(outcomes=lost, owed=tuple(owed))
    if why is COORDINATOR_LOST:
        losses = replace(losses, interrupted=account.shifts, stranded=account.outcomes.unsaved)
    return replace(summed([account, losses]), shifts=0, is_closed=True)


def spans_of(jobs: Iterable[Job]) -> Iterable[Span]:
    """When workers were at work on these jobs.

    A record has only the sum of its workers' time. That is taken to lie just before the job's end,
    or just after its start if it is still open.
    """
    for job in jobs:
        if job.started_unix_s is not None:
            worked_s = max(job.worker_s, job.judged_s)
            until_unix_s = job.ended_unix_s or job.started_unix_s + worked_s
            yield max(until_unix_s - worked_s, job.submitted_unix_s), until_unix_s


def merged(spans: Iterable[Span]) -> list[Span]:
    """The same stretches of time in order, with no two that overlap or nearly touch."""
    apart: list[Span] = []
    for began_unix_s, ended_unix_s in sorted(spans):
        if apart and began_unix_s <= apart[-1][1] + _SHORTEST_PAUSE_S:
            apart[-1] = apart[-1][0], max(apart[-1][1], ended_unix_s)
        else:
            apart.append((began_unix_s, ended_unix_s))
    return apart


def without(spans: Iterable[Span], gaps: Iterable[Span]) -> list[Span]:
    """The parts of these stretches of time that lie in none of the gaps."""
    left = list(spans)
    for gap_began, gap_ended in gaps:
        before = [(began, min(ended, gap_began)) for began, ended in left if began < gap_began]
        after = [(max(began, gap_ended), ended) for began, ended in left if ended > gap_ended]
        left = before + after
    return sorted(left)


def _longest(spans: Iterable[Span]) -> tuple[Span, ...]:
    return tuple(sorted(sorted(merged(spans), key=lambda span: span[0] - span[1])[:_MOST_SPANS]))

"""Counts how many fuzzing runs were clean, failed, or could not be judged.

The list of bugs shows these counts, since finding no bug means nothing if no run was made.
"""

from collections import Counter
from collections.abc import Iterable, Mapping
from hashlib import blake2b
from typing import TYPE_CHECKING

from msgspec import Struct
from msgspec.structs import replace

from winnow.farm.messages import complaint_in
from winnow.farm.model.jobs import NIGHT_IS_OVER, Job
from winnow.farm.model.teams import DEFAULT_TEAM
from winnow.farm.records.night_accounts import summed
from winnow.trace.outcome import Reason

if TYPE_CHECKING:
    from winnow.farm.records.catalog import Catalog

MOST_REASONS = 5


class Setback(Struct, frozen=True):
    """A count of the fuzzing runs that could not be judged as passing or failing, for one same
    reason.
    """

    runs: int
    target: str
    reason: str
    job: str  # one of them


class RunTally(Struct, frozen=True):
    clean: int = 0
    failing: int = 0
    open: int = 0
    unjudged: int = 0  # failed or cancelled, so they say nothing about the controller
    setbacks: tuple[Setback, ...] = ()  # the commonest
    faulty: int = 0  # the build did not start or finish in them, though their workers were healthy

    def warning(self) -> str:
        """A sentence that says why a lack of new bugs would prove little. Empty if all is well."""
        ended = self.clean + self.failing + self.faulty + self.unjudged
        if self.unjudged:
            return f"{self.unjudged:,} of {ended:,} fuzzing runs came to no verdict."
        if not ended:
            return f"No fuzzing run has {'ended yet' if self.open else 'been made in this time'}."
        return ""


def tally_since(catalog: "Catalog", since_unix_s: float, team: str = DEFAULT_TEAM) -> RunTally:
    """Counts the clean, failing and unjudged runs of fuzzing jobs that ended after that time or go
    on.
    """
    nights = (it for it in catalog.nights() if it.team == team)
    recent = [it for it in nights if it.is_open or (it.ended_unix_s or 0) >= since_unix_s]
    campaigns = catalog.campaigns_since(since_unix_s, team)
    times = {run.job: count for run, count in campaigns}
    return tally_runs(catalog, [*recent, *(run for run, _ in campaigns)], times)


def likeness_of(run: Job, has_counts: bool) -> str:
    """The same for two campaigns only if `tally_runs` counts them alike, their findings apart.

    A record of an earlier release has no counts of its runs, and may need a closer look.
    """
    ending = run.state, bool(run.invariant), run.verdict and run.verdict.name
    cause = run.target, _last_line_of(run), run.reason == NIGHT_IS_OVER
    shift = run.part_of and (run.part_of, run.clean_runs, run.unjudged_runs, has_counts or run.job)
    return blake2b(repr((ending, cause, shift)).encode(), digest_size=12).hexdigest()


def _last_line_of(run: Job) -> str:
    """Reasons are compared by this, which is usually the controller's error."""
    return run.reason.strip().rpartition("\n")[2]


def tally_runs(
    catalog: "Catalog", campaigns: Iterable[Job], times: Mapping[str, int] | None = None
) -> RunTally:
    """Counts the clean, failing, unfinished and unjudged runs of these fuzzing jobs.

    Failing runs are counted by the traces that were saved, and clean runs by what workers reported.
    A crash can lose a worker's report after its trace was saved, and the job is then run again. So
    a job's own record does not tell whether it has ever failed. `times` says for how many campaigns
    one stands.
    """
    # A campaign makes one run, unless an earlier release made it a shift of a night.
    timed = {each.job for each in catalog.nights() if each.night and not each.night.most_campaigns}
    counts: Counter[str] = Counter()
    alike: dict[tuple[str, str], Setback] = {}
    uncounted: dict[str, list[Job]] = {}  # by night, the shifts that an earlier release ended
    setbacks: list[Setback] = []
    for run in campaigns:
        failures, many = catalog.count_found_by(run.job), (times or {}).get(run.job, 1)
        if run.night:
            counts.update(failing=failures + run.night.packed)
            for account in run.night.leases.values():
                runs = account.outcomes
                others = runs.total - runs.count("clean") - runs.runs.get(Reason.VIOLATION, 0)
                counts.update(clean=runs.count("clean"), open=account.shifts * run.is_open)
                faulty = runs.runs.get(Reason.BUILD_AT_FAULT, 0)
                counts["faulty"] += faulty
                counts["unjudged"] += max(others - faulty, sum(account.setbacks.values()))
            setbacks += _setbacks_of(run)
            continue
        if run.part_of in timed:
            counts.update(clean=many * run.clean_runs, unjudged=many * run.unjudged_runs)
            counts["failing"] += many * failures
            if run.state == "done" and catalog.lacks_field(run.job, "clean_runs"):
                uncounted.setdefault(run.part_of, []).append(run)
        elif failures or run.state == "done":
            counts["failing" if failures or run.invariant else "clean"] += many
            continue
        if run.verdict and run.verdict.name == "failed" and run.part_of not in timed:
            counts["faulty"] += many
        elif run.is_open:
            counts["open"] += many
        elif run.state != "done" and run.reason != NIGHT_IS_OVER:
            counts["unjudged"] += many * (run.part_of not in timed or not run.unjudged_runs)
            cause = run.target, _last_line_of(run)
            first = alike.get(cause, Setback(0, run.target, run.reason or run.state, run.job))
            alike[cause] = replace(first, runs=first.runs + many)
    for night, shifts in uncounted.items():
        counts["clean"] += _least_clean_runs(catalog, night, shifts)
    setbacks += alike.values()
    commonest = tuple(sorted(setbacks, key=lambda each: -each.runs)[:MOST_REASONS])
    return RunTally(
        counts["clean"],
        counts["failing"],
        counts["open"],
        counts["unjudged"],
        commonest,
        counts["faulty"],
    )


def _setbacks_of(night: Job) -> list[Setback]:
    assert night.night is not None
    account = summed([*night.night.leases.values()])
    reasons = Counter(account.setbacks)
    if complaint := complaint_in(account.outcomes):
        at_fault = account.outcomes.runs.get(Reason.BUILD_AT_FAULT, 0)
        reasons[complaint] += account.outcomes.count("unknown") + at_fault
    return [Setback(runs, night.target, reason, night.job) for reason, runs in reasons.items()]


def _least_clean_runs(catalog: "Catalog", night_id: str, uncounted: list[Job]) -> int:
    """How many clean runs these shifts of one night must have made, though they did not say.

    They handed in each failure before they reported their runs. So the night's runs that nothing
    else accounts for were clean. That is of no help for only a part of the night.
    """
    job, shifts = catalog.get(night_id), list(catalog.jobs(part_of=night_id, kind="campaign"))
    earlier = sum(it.state == "done" and catalog.lacks_field(it.job, "clean_runs") for it in shifts)
    if job is None or job.night is None or len(uncounted) < earlier:
        return sum(not shift.invariant for shift in uncounted)
    accounted = 0
    for shift in shifts:
        failures = max(catalog.count_found_by(shift.job), bool(shift.invariant))
        accounted += failures + shift.clean_runs + shift.unjudged_runs
    return max(job.night.runs - accounted, 0)

"""Says why a job has no worker just now, from what any coordinator knows. No I/O."""

from winnow.farm.model.jobs import CAMPAIGNS, Job
from winnow.farm.scheduling.backlog import Backlog, night_of
from winnow.farm.scheduling.claims import Claim, kind_of
from winnow.farm.scheduling.memory import is_long
from winnow.farm.scheduling.scheduler import Scheduler
from winnow.trace.words import counted

_KINDS = {
    "campaigns": ("campaign",),
    "replays": ("job of replays", "jobs of replays"),
    "searches": ("search", "searches"),
}


def why_it_waits(job: Job, backlog: Backlog, scheduler: Scheduler) -> str:
    """A sentence for the user. It is empty if the job has a worker, or wants none."""
    if not job.is_open or job.night:
        return ""
    if job.owner is None:
        return _for_a_place(job, backlog)
    claims = [claim for claim in scheduler.claims if _is_of(claim, job)]
    if not claims:
        return "it waits for a coordinator to take it up" + _lack_of_memory(job)
    is_served = job.state == "running" if job.group == CAMPAIGNS else any(map(_has_one, claims))
    if is_served or not any(claim.waiting for claim in claims):
        return ""
    share = sum(claim.share for claim in claims)
    whose = "its fuzzing's" if job.group == CAMPAIGNS else "its"
    workers = counted(scheduler.workers, "worker")
    why = f"it waits for its turn on a worker: {whose} share is {share:.2g} of the farm's {workers}"
    rivals = _rivals_of(job, [it for it in scheduler.claims if it.demand and it not in claims])
    return f"{why}, and the rest go to {rivals}" if rivals else why


def _for_a_place(job: Job, backlog: Backlog) -> str:
    if backlog.waits_for_look_alikes(job):
        return "it waits for the results of failures that look like it"
    if job.needs_no_search:
        return "it waits for a worker, behind the failures that are more likely to be new bugs"
    kind = kind_of(job.group)
    held = (it for it in backlog.held.values() if it.team == job.team and it.is_active)
    going = counted(sum(kind_of(it.group) == kind for it in held), *_KINDS[kind])
    return (
        f"it waits for a place among the active jobs, of which its team has {going}"
        + _lack_of_memory(job)
    )


def _lack_of_memory(job: Job) -> str:
    return ". Its trace is long, and a coordinator has the memory for few such" * is_long(job)


def _is_of(claim: Claim, job: Job) -> bool:
    if claim.group == job.group == CAMPAIGNS:
        return claim.line == (job.team, job.priority, night_of(job))
    return claim.key == job.job


def _has_one(claim: Claim) -> bool:
    return bool(claim.running or claim.spare_running)


def _rivals_of(job: Job, others: list[Claim]) -> str:
    teams = {claim.team for claim in others} - {job.team}
    # One night has a claim at each coordinator.
    own = {it.night or it.key: it.priority for it in others if it.team == job.team}
    urgent = sum(priority == "urgent" for priority in own.values())
    counts = (len(teams), "other team"), (urgent, "urgent job"), (len(own) - urgent, "normal job")
    return " and ".join(counted(*each) for each in counts if each[0])

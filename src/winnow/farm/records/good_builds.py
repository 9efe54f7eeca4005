"""Remembers builds that are known to start, for workers' control runs (worker/control.py)."""

from winnow.farm.model.jobs import Job


class GoodBuilds:
    def __init__(self) -> None:
        # For each controller, the plans of its latest two such builds by their digests.
        self._plans: dict[str, dict[str, str]] = {}

    def take_job(self, job: Job) -> None:
        if job.build and (plan := _plan_that_has_run(job)):
            plans = self._plans.get(job.project, {})
            others = [each for each in plans.items() if each[0] != job.build.digest]
            self._plans[job.project] = dict([*others[-1:], (job.build.digest, plan)])

    def control_for(self, job: Job) -> str | None:
        """The plan of the latest other build of this job's controller that had a run judged."""
        plans, own = self._plans.get(job.project, {}), job.build and job.build.digest
        return next((plan for digest, plan in reversed(plans.items()) if digest != own), None)


def _plan_that_has_run(job: Job) -> str | None:
    if job.night and job.night.leases and job.night.runs:
        return job.night.plans[job.night.topologies_in_turn[0]]
    has_judged_a_run = job.state == "done" and (job.outcomes is None or job.outcomes.judged)
    return job.campaign.plan if job.campaign and has_judged_a_run else None

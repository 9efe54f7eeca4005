"""Jobs as a backlog sees them."""

from typing import Any

from winnow.farm.coordinator.backlog import Backlog
from winnow.farm.jobs import Job, Ranking
from winnow.minimize.causes import Cause, CauseInput


def job_in(group: str, job: str, **fields: Any) -> Job:
    common: dict[str, Any] = {"target": "t", "submitted_by": "me", "submitted_unix_s": 0}
    return Job(job=job, kind="minimize", group=group, **common, **fields)


def cause(kind: str = "link-down") -> Cause:
    return Cause((CauseInput(kind),))


def results(group: str, kind: str = "link-down", count: int = 2) -> list[Job]:
    return [
        job_in(group, f"{group} {kind} {number}", state="done", cause=cause(kind))
        for number in range(count)
    ]


def novel(group: str, job: str) -> Job:
    return job_in(group, job, ranking=Ranking("novel", "", probed_for=(cause().identity(),)))


def backlog_of(*jobs: Job) -> Backlog:
    backlog = Backlog()
    for job in jobs:
        backlog.take_job(job)
    return backlog

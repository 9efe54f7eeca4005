"""Jobs as a backlog sees them."""

from typing import Any

from winnow.diagnosis.record import Circumstance, Diagnosis
from winnow.farm.model.jobs import Job
from winnow.farm.scheduling.backlog import Backlog


def diagnosis(*circumstances: Circumstance) -> Diagnosis:
    return Diagnosis("blackhole", "dead", "link 1-2", "link-down", circumstances=circumstances)


def job_in(group: str, job: str, **fields: Any) -> Job:
    common = {"target": group, "submitted_by": "me", "submitted_unix_s": 0}
    common |= {"first_guess": diagnosis("takeover", "write-lost"), **fields}
    return Job(job=job, kind="minimize", group=group, **common)  # type: ignore[arg-type]


def result(group: str, job: str = "", **fields: Any) -> Job:
    """It shows that the bug needs the takeover, and not the lost write."""
    done = {"state": "done", "tenure": 1, "diagnosis": diagnosis("takeover"), **fields}
    return job_in(group, job or f"result of {group}", **done)


def novel(group: str, job: str) -> Job:
    return job_in(group, job, first_guess=diagnosis("write-lost"))


def backlog_of(*jobs: Job) -> Backlog:
    backlog = Backlog()
    for job in jobs:
        backlog.take_job(job)
    return backlog

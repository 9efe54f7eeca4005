"""Has a bug's result replayed for its evidence, as `winnow replay --keep` does, and finds that."""

from winnow.farm.bugs.records import REPLAYS_FOR_EVIDENCE, ReplayRequest
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.model.jobs import Job, NotFoundError
from winnow.farm.model.teams import Commission


def _trace_of(failure: Job) -> str:
    return failure.result or failure.trace or failure.file()


async def ask_for_evidence(coordinator: Coordinator, failure: Job, key: str, by: str) -> Job:
    """The job is of the failure's team, also if an operator asks for it."""
    request = ReplayRequest(
        _trace_of(failure),
        REPLAYS_FOR_EVIDENCE,
        cores=failure.cores,
        real_time=False,
        keeps_evidence=True,
    )
    return await coordinator.frontend.start_replays(request, key, by, Commission(failure.team))


def latest_evidence_job(coordinator: Coordinator, failure: Job) -> Job | None:
    jobs = coordinator.catalog.jobs(trace=_trace_of(failure), team=failure.team, kind="replay")
    return next((each for each in jobs if each.replaying and each.replaying.keeps_evidence), None)


async def log_with_evidence(coordinator: Coordinator, job: Job) -> str | None:
    """The log of the first of a job's replays that has reproduced the bug, if it keeps evidence."""
    if not (job.replaying and job.replaying.keeps_evidence):
        return None
    rows = (await coordinator.frontend.history(job)).attempts
    hits = (each for each in rows if each.outcome == "reproduced" and not each.voided)
    # By their ends, so that a replay which ends later does not change what was offered before.
    first = min(hits, key=lambda each: each.ended_unix_s or 0, default=None)
    return first.log if first else None


async def evidence_of(coordinator: Coordinator, job: Job) -> bytes:
    log = await log_with_evidence(coordinator, job)
    if not (archive := log and await coordinator.frontend.evidence_in(log)):
        advice = "wait for it" if job.is_open else "ask for it with POST /v1/bugs/BUG/evidence"
        raise NotFoundError(f"no replay of job {job.job} has failed and kept evidence ({advice})")
    return archive

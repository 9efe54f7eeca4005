"""Jobs, files and the state of the farm."""

from typing import Annotated

import msgspec
from fastapi import APIRouter, Path, Query, Response
from fastapi.responses import StreamingResponse

from winnow.farm.api.common import ApiError, Context, Farm, Reader, Submitter, answer, gives
from winnow.farm.api.shapes import MAX_PAGE, FarmView, FileName, JobPage, Ready, Share
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.jobs import Job, Kind, NotFoundError, State
from winnow.farm.records.history import JobHistory
from winnow.farm.records.trace_registry import Deleted, Deleting
from winnow.farm.store.interface import NoSuchBlobError, UnavailableError
from winnow.trace.hashing import is_blob_id

_ID = r"^[A-Za-z0-9_-]{1,128}$"

router = APIRouter(prefix="/v1")

Id = Annotated[str, Path(pattern=_ID)]
IdFilter = Annotated[str | None, Query(pattern=_ID)]


@router.get("/ready", responses=gives(Ready))
async def ready(farm: Farm, token: Reader, to_write: bool = False) -> Response:
    """Whether this coordinator can serve a request just now. Clients use it to choose one."""
    coordinator = farm.coordinator
    await farm.prove(
        coordinator.storage.require_writable() if to_write else coordinator.catalog.refresh()
    )
    return answer(Ready(coordinator.session))


@router.get("/jobs", responses=gives(JobPage))
async def list_jobs(
    farm: Farm,
    token: Reader,
    state: State | None = None,
    kind: Kind | None = None,
    group: IdFilter = None,
    trace: IdFilter = None,
    before: IdFilter = None,
    limit: Annotated[int, Query(ge=1, le=MAX_PAGE)] = 1000,
) -> Response:
    """Jobs, newest first."""
    catalog = farm.coordinator.catalog
    await farm.prove(catalog.refresh())
    filters = {"state": state, "kind": kind, "job_group": group, "trace": trace}
    found = catalog.records({name: each for name, each in filters.items() if each}, before, limit)
    records = [msgspec.Raw(record) for _, record in found]
    return answer({"jobs": records, "next": found[-1][0] if len(found) == limit else None})


@router.get("/jobs/{job}", responses=gives(Job))
async def status(farm: Farm, token: Reader, job: Id) -> Response:
    """A job's status: never older than one that any client had seen before it asked."""
    return answer(await _status(farm, job))


@router.post("/jobs/{job}/cancel", responses=gives(Job))
async def cancel(farm: Farm, token: Submitter, job: Id) -> Response:
    """End a job. Its best result stays. A job that has already ended stays as it is."""
    await _status(farm, job)
    return answer(await farm.coordinator.frontend.cancel(job, token.name))


@router.get("/jobs/{job}/history", responses=gives(JobHistory))
async def history(farm: Farm, token: Reader, job: Id) -> Response:
    """Every recorded attempt, verdict and report of a job."""
    return answer(await farm.coordinator.frontend.history(await _status(farm, job)))


@router.get("/jobs/{job}/result", responses=gives(bytes))
async def result(farm: Farm, token: Reader, job: Id) -> Response:
    """The best certified trace yet; or, of a campaign, the failing trace that it found."""
    return await send_file(farm, (await _status(farm, job)).file())


@router.get("/traces/{trace}", responses=gives(bytes))
async def download(farm: Farm, token: Reader, trace: Id) -> Response:
    """A trace, a result or the log of a replay, byte for byte as it was saved."""
    return await send_file(farm, trace)


@router.get("/files/{short}", responses=gives(FileName))
async def name_file(farm: Farm, token: Reader, short: Id) -> Response:
    """The whole id of a job's result, of a bug's smallest one, or of a trace, from any short id."""
    triage = farm.coordinator.triage
    await farm.prove(triage.refresh())
    return answer(FileName(triage.file_of(short)))


@router.get("/farm", responses=gives(FarmView))
async def overview(farm: Farm, token: Reader) -> Response:
    """Stores, workers, the queue, and each job's share. It answers without a quorum too."""
    return answer(view_of(farm.coordinator))


def view_of(coordinator: Coordinator) -> FarmView:
    scheduler, health = coordinator.dispatcher.scheduler, coordinator.storage.health()
    shares = [
        Share(
            job=claim.key,
            group=claim.group,
            coordinator=claim.session,
            share=round(claim.share, 2),
            running=claim.running,
            speculating=claim.spare_running,
            waiting=claim.waiting,
        )
        for claim in scheduler.claims
        if claim.demand or claim.spare_running
    ]
    return FarmView(
        coordinator=coordinator.session,
        coordinators=coordinator.present(),
        refusal=health.refusal,
        stores=health.stores,
        workers=scheduler.workers + scheduler.resting,
        idle_workers=scheduler.idle + scheduler.resting,
        resting_workers=scheduler.resting,
        jobs=coordinator.catalog.count_by_state(),
        shares=shares,
    )


async def _status(farm: Context, job_id: str) -> Job:
    return await farm.prove(farm.coordinator.frontend.status(job_id))


async def send_file(farm: Context, blob: str) -> Response:
    if not is_blob_id(blob):
        raise NotFoundError(f"there is no trace {blob} (a trace's id has 64 hexadecimal digits)")
    blobs = farm.coordinator.storage.blobs
    try:
        size_bytes = await blobs.size_bytes(blob)
    except (NoSuchBlobError, UnavailableError) as error:
        mark, _ = await farm.prove(farm.coordinator.frontend.registry.latest_mark(blob))
        if isinstance(mark, Deleting | Deleted):
            raise NotFoundError(f"trace {blob} was deleted, being past the retention") from None
        if isinstance(error, UnavailableError):
            raise
        if mark is None:
            raise NotFoundError(f"there is no trace {blob}") from None
        raise ApiError("refused", f"trace {blob} was saved, but no store has it now") from None
    headers = {"Content-Length": str(size_bytes), "ETag": f'"{blob}"'}
    return StreamingResponse(blobs.stream(blob), 200, headers, "application/octet-stream")

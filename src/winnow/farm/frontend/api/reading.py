"""The routes about jobs, their files, and the state of the farm."""

import re
from collections.abc import Sequence
from typing import Annotated

import msgspec
from fastapi import Query
from fastapi.responses import StreamingResponse

from winnow.farm.coordinator.node import Coordinator
from winnow.farm.frontend.api.common import Bugs, Farm, Id, IdFilter, NamedJob, Own, Submitter
from winnow.farm.frontend.api.routing import JsonRouter
from winnow.farm.frontend.evidence import evidence_of
from winnow.farm.frontend.team_view import TeamView
from winnow.farm.intake import shapes
from winnow.farm.messages import new_session
from winnow.farm.model.ids import PACKED_ID
from winnow.farm.model.jobs import Job, Kind, NotFoundError, State
from winnow.farm.records.history import JobHistory
from winnow.farm.records.job_archives import find_archived_job
from winnow.farm.records.trace_registry import Deleted, Deleting
from winnow.farm.storage.access.interface import NoSuchBlobError, UnavailableError
from winnow.farm.storage.access.slim_traces import stream_whole
from winnow.trace.hashing import is_blob_id

router = JsonRouter(prefix="/v1")


@router.get("/ready")
async def ready(farm: Farm, to_write: bool = False) -> shapes.Ready:
    """Whether this coordinator can serve a request just now. Clients use it to choose one."""
    await farm.prove(farm.coordinator.catalog.refresh())
    if to_write:
        await farm.require_writable()
    return shapes.Ready(farm.coordinator.session)


@router.get("/jobs")
async def list_jobs(
    farm: Farm,
    own: Own,
    state: State | None = None,
    kind: Kind | None = None,
    group: IdFilter = None,
    trace: IdFilter = None,
    before: IdFilter = None,
    limit: Annotated[int, Query(ge=1, le=10_000)] = 1000,
    own_team: bool = False,
) -> shapes.JobPage:
    """One page of jobs, newest first. An operator gets all teams' jobs, unless `own_team`."""
    await farm.prove(farm.coordinator.catalog.refresh())
    filters = {"state": state, "kind": kind, "job_group": group, "trace": trace}
    filters["team"] = own.holder.team if own_team else None
    found = own.records({name: each for name, each in filters.items() if each}, before, limit)
    jobs = [msgspec.json.decode(record, type=Job) for _, record in found]
    return shapes.JobPage(jobs, next=found[-1][0] if len(found) == limit else None)


@router.get("/jobs/{job}")
async def status(found: NamedJob) -> Job:
    """A job's status. It is never older than one that any client had seen before it asked."""
    return found


@router.post("/jobs/{job}/cancel")
async def cancel(farm: Farm, token: Submitter, found: NamedJob) -> Job:
    """End a job. Its best result stays. A job that has already ended stays as it is."""
    if found.night:
        return await farm.coordinator.nights.cancel(found, token.name)
    return await farm.frontend.cancel(found.job, token.name)


@router.get("/jobs/{job}/history")
async def history(farm: Farm, own: Own, found: NamedJob) -> JobHistory:
    """A job's history: each replay, each conclusion on a shortened trace, and each result."""
    async with farm.large_read(own.holder):
        return await farm.frontend.history(found)


@router.get("/jobs/{job}/attempts")
async def attempts(farm: Farm, own: Own, found: NamedJob) -> shapes.AttemptList:
    """The whole record of each of a job's replays that has ended."""
    async with farm.large_read(own.holder):
        made = await farm.frontend.attempts_with_traces(found)
    return shapes.AttemptList([each for _, each in made], [trace for trace, _ in made])


@router.get("/jobs/{job}/result")
async def result(farm: Farm, own: Own, found: NamedJob) -> StreamingResponse:
    """Download a job's best minimized trace so far, or the failing trace that a fuzzing
    job found.
    """
    return await download(farm, own, found.file())


@router.get("/jobs/{job}/evidence")
async def evidence(farm: Farm, own: Own, found: NamedJob) -> StreamingResponse:
    """Download the logs, state folders, cores and packets of a failing replay, as a .tar.gz."""
    async with farm.large_read(own.holder):
        archive = await evidence_of(farm.coordinator, found)
    headers = {
        "Content-Length": str(len(archive)),
        "Content-Disposition": f'attachment; filename="evidence-{found.job}.tar.gz"',
        "X-Content-Type-Options": "nosniff",
    }
    return StreamingResponse([archive], 200, headers, "application/octet-stream")


@router.get("/nights/{job}")
async def show_night(farm: Farm, _: Bugs, found: NamedJob) -> shapes.NightReport:
    """Report on a night of fuzzing: its bugs, its runs, and what it has and has not covered."""
    report = await farm.coordinator.nights.report(found)
    known, bisected = await farm.coordinator.nights.checks.outcomes(found)
    return msgspec.structs.replace(report, known=known, bisected=bisected)


@router.get("/nights/{job}/checks")
async def due_checks(farm: Farm, _: Bugs, found: NamedJob) -> shapes.DueChecks:
    """List the known bugs that a night has yet to replay, and the new ones that it is to bisect."""
    return farm.coordinator.nights.checks.due(found)


@router.get("/builds")
async def list_builds(bugs: Bugs) -> shapes.BuildListing:
    """List the controller builds that have been fuzzed on this farm, the oldest first."""
    return shapes.BuildListing(bugs.sorter.builds.stored, bugs.sorter.builds.with_nights)


@router.get("/files/{short}")
async def name_file(farm: Farm, own: Own, bugs: Bugs, short: Id) -> shapes.FileName:
    """Turn the start of a trace's, job's or bug's id into the whole id of a file to download.

    For a job that is its result, and for a bug its smallest result.
    """
    try:
        return shapes.FileName(bugs.file_of(short))
    except NotFoundError:
        archived = await farm.prove(find_archived_job(farm.storage, short, own.sees))
        if archived is None:
            raise
        return shapes.FileName(archived.file())


@router.get("/traces/{trace}")
async def download(farm: Farm, own: Own, trace: Id) -> StreamingResponse:
    """A trace, a result or the log of a replay, byte for byte as it was saved."""
    async with farm.large_read(own.holder):
        return await _begin_a_download(farm, own, trace)


async def _begin_a_download(farm: Farm, own: Own, trace: str) -> StreamingResponse:
    if packed := re.fullmatch(PACKED_ID, trace):
        await farm.prove(own.job(packed["night"]))
        try:
            data = await farm.coordinator.packs.trace(trace)
        except NoSuchBlobError:
            text = f"trace {trace} was saved, but no store has its pack now"
            raise shapes.ApiError("refused", text) from None
        headers = {"Content-Length": str(len(data)), "ETag": f'"{trace}"'}
        return StreamingResponse([data], 200, headers, "application/octet-stream")
    if not is_blob_id(trace):
        raise NotFoundError(f"there is no trace {trace} (a trace's id has 64 hexadecimal digits)")
    await own.files.require_readable(trace)
    blobs = farm.storage.blobs
    try:
        pieces, size_bytes = await stream_whole(trace, blobs)
    except (NoSuchBlobError, UnavailableError) as error:
        # Only the ledger can tell a trace that never was from one that is deleted or out of reach.
        mark, _ = await farm.prove(farm.frontend.registry.latest_mark(trace))
        if isinstance(mark, Deleting | Deleted):
            raise NotFoundError(f"trace {trace} was deleted, being past the retention") from None
        if isinstance(error, UnavailableError):
            raise
        if mark is None:
            raise NotFoundError(f"there is no trace {trace}") from None
        text = f"trace {trace} was saved, but no store has it now"
        raise shapes.ApiError("refused", text) from None
    if own.holder.right == "read":
        pieces = await farm.git_tokens.checked(trace, pieces)
    headers = {"Content-Length": str(size_bytes), "ETag": f'"{trace}"'}
    return StreamingResponse(pieces, 200, headers, "application/octet-stream")


@router.get("/farm")
async def overview(own: Own) -> shapes.FarmView:
    """Show the stores, the workers, the queue, and how many workers each job has and is due."""
    return seen_by(own)


def seen_by(own: TeamView) -> shapes.FarmView:
    """The farm's state, without other teams' jobs."""
    view = view_of(own.coordinator)
    shares = [share for share in view.shares if own.sees(share.team)]
    return msgspec.structs.replace(view, shares=shares, jobs=own.count_by_state())


def _unheard(names: Sequence[str], sessions: Sequence[str]) -> list[str]:
    """The names that have no session. Two sessions of one name differ only in their last part."""
    stems = {session.rpartition("-")[0] for session in sessions}
    return [name for name in names if new_session(name).rpartition("-")[0] not in stems]


def view_of(coordinator: Coordinator) -> shapes.FarmView:
    """The farm as this coordinator last heard of it, without asking the stores."""
    scheduler, health = coordinator.dispatcher.scheduler, coordinator.storage.health()
    shares = [
        shapes.Share(
            job=claim.key,
            group=claim.group,
            coordinator=coordinator.family.head_of(claim.session),
            share=round(claim.share, 2),
            running=claim.running,
            speculating=claim.spare_running,
            waiting=claim.waiting,
            team=claim.team,
            night=claim.night,
        )
        for claim in scheduler.claims
        if claim.demand or claim.spare_running
    ]
    idle = scheduler.idle + scheduler.passed_over + scheduler.resting
    present = sorted({coordinator.session, *map(coordinator.family.head_of, coordinator.present())})
    return shapes.FarmView(
        coordinator=coordinator.session,
        coordinators=present,
        unheard_coordinators=_unheard(coordinator.configured_names, present),
        refusal=health.refusal,
        stores=health.stores,
        workers=scheduler.count_by_name(),
        idle_workers=min(idle, scheduler.count_by_name()),
        resting_workers=scheduler.resting,
        jobs=coordinator.catalog.count_by_state(),
        shares=shares,
    )

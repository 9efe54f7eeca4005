"""Bugs: the list, one bug's failures, and what a user may decide about one."""

import uuid
from typing import Annotated, TypeVar

import msgspec
from fastapi import APIRouter, Depends, Query, Request, Response

from winnow.farm.api.common import Context, Farm, Reader, Submitter, answer, gives, takes
from winnow.farm.api.ingest import Intake, Key
from winnow.farm.api.reading import Id
from winnow.farm.run_tally import tally_since
from winnow.farm.triage.records import (
    Bug,
    BugDetail,
    BugEdit,
    BugFilter,
    BugListing,
    BugState,
    FixCheck,
    MergeRequest,
    SplitRequest,
    SuspectBuilds,
)
from winnow.farm.triage.service import RECENT_S
from winnow.trace.errors import BadInputError

MAX_REQUEST_BYTES = 2**20

router = APIRouter(prefix="/v1/bugs")

Wanted = TypeVar("Wanted")


async def _filter(
    search: Annotated[str, Query(description="Words, each of which the bug must hold.")] = "",
    state: BugState | None = None,
    target: str = "",
    invariant: str = "",
    build: Annotated[str, Query(description="A label, or the start of a digest.")] = "",
) -> BugFilter:
    return BugFilter(search, state, target, invariant, build)


@router.get("", responses=gives(BugListing))
async def list_bugs(
    farm: Farm,
    token: Reader,
    wanted: Annotated[BugFilter, Depends(_filter)],
    since_unix_s: Annotated[
        float | None, Query(ge=0, le=1e11, description="What counts as new. By default, a day.")
    ] = None,
) -> Response:
    """Every bug: the new ones first, and the fixed ones last."""
    triage = farm.coordinator.triage
    await farm.prove(triage.refresh())
    since_unix_s = farm.unix_s() - RECENT_S if since_unix_s is None else since_unix_s
    runs = tally_since(farm.coordinator.catalog, since_unix_s)
    return answer(BugListing(since_unix_s, triage.bugs(since_unix_s, wanted), runs))


@router.get("/{bug}", responses=gives(BugDetail))
async def show_bug(farm: Farm, token: Reader, bug: Id) -> Response:
    """A bug and its failures. The id of a bug that was merged gives the one that it is now in."""
    triage = farm.coordinator.triage
    await farm.prove(triage.refresh())
    found = triage.bug(bug)
    return answer(BugDetail(found, triage.sorter.failures(found.bug)))


@router.post("/{bug}/merge", responses=gives(Bug), openapi_extra=takes(MergeRequest))
async def merge(
    request: Request, farm: Farm, token: Submitter, bug: Id, key: Key = None
) -> Response:
    """Make this bug part of another, with the failures that it has and those that it will have."""
    into = (await body_of(request, farm, MergeRequest)).into
    return answer(await farm.coordinator.triage.merge(bug, into, _or_new(key), token.name))


@router.post("/{bug}/split", responses=gives(Bug), openapi_extra=takes(SplitRequest))
async def split(
    request: Request, farm: Farm, token: Submitter, bug: Id, key: Key = None
) -> Response:
    """Make a new bug of some of its failures; or, with no jobs, undo the merges into it."""
    jobs = (await body_of(request, farm, SplitRequest)).jobs
    return answer(await farm.coordinator.triage.split(bug, jobs, _or_new(key), token.name))


@router.post("/{bug}/checks", responses=gives(Bug), openapi_extra=takes(FixCheck))
async def note_check(
    request: Request, farm: Farm, token: Submitter, bug: Id, key: Key = None
) -> Response:
    """Record the verdict of `winnow fixed`, or of a night. Nothing else marks a bug as fixed."""
    check = await body_of(request, farm, FixCheck)
    return answer(await farm.coordinator.triage.note_check(bug, check, _or_new(key), token.name))


@router.post("/{bug}/edit", responses=gives(Bug), openapi_extra=takes(BugEdit))
async def edit(
    request: Request, farm: Farm, token: Submitter, bug: Id, key: Key = None
) -> Response:
    """Rename a bug, link its ticket, or mute it with a reason."""
    wanted = await body_of(request, farm, BugEdit)
    return answer(await farm.coordinator.triage.edit(bug, wanted, _or_new(key), token.name))


@router.post("/{bug}/suspects", responses=gives(Bug), openapi_extra=takes(SuspectBuilds))
async def note_suspects(
    request: Request, farm: Farm, token: Submitter, bug: Id, key: Key = None
) -> Response:
    """Record which build brought the bug in, as a bisection found."""
    builds = (await body_of(request, farm, SuspectBuilds)).builds
    triage = farm.coordinator.triage
    return answer(await triage.note_suspects(bug, builds, _or_new(key), token.name))


def _or_new(key: str | None) -> str:
    return key or uuid.uuid4().hex


async def body_of(request: Request, farm: Context, shape: type[Wanted]) -> Wanted:
    intake: Intake = request.app.state.intake
    async with intake.body(request, MAX_REQUEST_BYTES) as data:
        try:
            wanted = msgspec.json.decode(data, type=shape)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise BadInputError(f"the request is not valid: {error}") from error
    await farm.prove(farm.coordinator.storage.require_writable())
    return wanted

"""Bugs: the list, one bug's failures, and what a user may decide about one."""

import time
import uuid
from typing import Annotated, TypeVar

import msgspec
from fastapi import APIRouter, Query, Request, Response

from winnow.farm.api.common import Context, Farm, Reader, Submitter, answer, gives, takes
from winnow.farm.api.ingest import Intake, Key
from winnow.farm.api.reading import Id
from winnow.farm.run_tally import tally_runs
from winnow.farm.triage.records import (
    Bug,
    BugDetail,
    BugListing,
    FixCheck,
    MergeRequest,
    SplitRequest,
)
from winnow.farm.triage.service import RECENT_S
from winnow.trace.errors import BadInputError

MAX_REQUEST_BYTES = 2**20

router = APIRouter(prefix="/v1/bugs")

Wanted = TypeVar("Wanted")


@router.get("", responses=gives(BugListing))
async def list_bugs(
    farm: Farm,
    token: Reader,
    since_unix_s: Annotated[
        float | None, Query(ge=0, le=1e11, description="What counts as new. By default, a day.")
    ] = None,
) -> Response:
    """Every bug: the new ones first, and the fixed ones last."""
    triage = farm.coordinator.triage
    await farm.prove(triage.refresh())
    since_unix_s = time.time() - RECENT_S if since_unix_s is None else since_unix_s
    runs = tally_runs(farm.coordinator.catalog.runs_since(since_unix_s))
    return answer(BugListing(since_unix_s, triage.sorter.bugs(since_unix_s), runs))


@router.get("/{bug}", responses=gives(BugDetail))
async def show_bug(farm: Farm, token: Reader, bug: Id) -> Response:
    """A bug and its failures. The id of a bug that was merged gives the one that it is now in."""
    triage = farm.coordinator.triage
    await farm.prove(triage.refresh())
    return answer(BugDetail(triage.bug(bug), triage.sorter.failures(bug)))


@router.post("/{bug}/merge", responses=gives(Bug), openapi_extra=takes(MergeRequest))
async def merge(
    request: Request, farm: Farm, token: Submitter, bug: Id, key: Key = None
) -> Response:
    """Make this bug part of another, with the failures that it has and those that it will have."""
    into = (await _body(request, farm, MergeRequest)).into
    return answer(await farm.coordinator.triage.merge(bug, into, _or_new(key), token.name))


@router.post("/{bug}/split", responses=gives(Bug), openapi_extra=takes(SplitRequest))
async def split(
    request: Request, farm: Farm, token: Submitter, bug: Id, key: Key = None
) -> Response:
    """Make a new bug of some of its failures; or, with no jobs, undo the merges into it."""
    jobs = (await _body(request, farm, SplitRequest)).jobs
    return answer(await farm.coordinator.triage.split(bug, jobs, _or_new(key), token.name))


@router.post("/{bug}/checks", responses=gives(Bug), openapi_extra=takes(FixCheck))
async def note_check(
    request: Request, farm: Farm, token: Submitter, bug: Id, key: Key = None
) -> Response:
    """Record the verdict of `winnow fixed`. Nothing else marks a bug as fixed."""
    check = await _body(request, farm, FixCheck)
    return answer(await farm.coordinator.triage.note_check(bug, check, _or_new(key), token.name))


def _or_new(key: str | None) -> str:
    return key or uuid.uuid4().hex


async def _body(request: Request, farm: Context, shape: type[Wanted]) -> Wanted:
    intake: Intake = request.app.state.intake
    async with intake.body(request, MAX_REQUEST_BYTES) as data:
        try:
            wanted = msgspec.json.decode(data, type=shape)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise BadInputError(f"the request is not valid: {error}") from error
    await farm.prove(farm.coordinator.storage.require_writable())
    return wanted

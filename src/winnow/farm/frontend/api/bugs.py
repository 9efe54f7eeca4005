"""The routes about bugs: the list, one bug's failures, and what a user may decide about one."""

import math
from typing import Annotated

from fastapi import Depends, Query

from winnow.diagnosis.record import digest
from winnow.farm.bugs import records
from winnow.farm.bugs.records import Bug, BugEdit, BugFilter, MergeRequest, SplitRequest
from winnow.farm.bugs.service import RECENT_S
from winnow.farm.frontend import duplicates
from winnow.farm.frontend.api.common import Bugs, Farm, Id, IdFilter, Key, Own, Submitter
from winnow.farm.frontend.api.routing import JsonRouter
from winnow.farm.frontend.evidence import ask_for_evidence
from winnow.farm.intake.shapes import DuplicatePage, Unpacked
from winnow.farm.model.jobs import Job
from winnow.trace.errors import BadInputError

router = JsonRouter(prefix="/v1/bugs")


@router.get("")
async def list_bugs(
    farm: Farm,
    own: Own,
    bugs: Bugs,
    wanted: Annotated[BugFilter, Depends()],
    since_unix_s: Annotated[float | None, Query(ge=0, le=1e11)] = None,
) -> records.BugListing:
    """Every bug that passes the filters: the new ones first, and the fixed ones last.

    A bug is new if it was first seen after `since_unix_s`, which is a day ago by default. `search`
    is words that the bug must hold, and `build` is a label or the start of a digest.
    """
    if since_unix_s is None:
        since_unix_s = farm.storage.ledger.unix_s() - RECENT_S
    runs = own.tally_since(since_unix_s)
    return records.BugListing(since_unix_s, bugs.bugs(since_unix_s, wanted), runs)


@router.get("/{bug}")
async def show_bug(bugs: Bugs, bug: Id) -> records.BugDetail:
    """Show a bug and its failures. The id of a merged bug gives the bug that it was merged into."""
    found, sorter = bugs.bug(bug), bugs.sorter
    failures, unsorted = sorter.failures(found.bug), sorter.unsorted_duplicates(found.bug)
    passed = (*failures, *(each.failure for each in unsorted)) if found.is_closed else ()
    times = ((each.job, sorter.facts.retired_unix_s(each)) for each in passed)
    retired = {job: unix_s for job, unix_s in times if unix_s < math.inf}
    beyond_mute, seen_in = sorter.beyond_mute(found), sorter.digests_with(found.bug)
    return records.BugDetail(found, failures, unsorted, beyond_mute, retired, seen_in)


@router.get("/{bug}/duplicates")
async def list_duplicates(
    farm: Farm,
    bugs: Bugs,
    bug: Id,
    after: IdFilter = None,
    limit: Annotated[int, Query(ge=1, le=10_000)] = 1000,
) -> DuplicatePage:
    """The ids of the bug's traces that lie in packs. Each can be fetched at /v1/traces/ID."""
    found = await duplicates.list_duplicates(farm.coordinator, bugs, bug, after, limit)
    return DuplicatePage(found, next=found[-1] if len(found) == limit else None)


@router.post("/{bug}/unpack")
async def unpack(farm: Farm, bugs: Bugs, _: Submitter, bug: Id) -> Unpacked:
    """Give a few more of the bug's packed duplicates jobs, so that a fix can be checked on them."""
    return Unpacked(await duplicates.unpack_duplicates(farm.coordinator, bugs, bug))


@router.post("/{bug}/evidence")
async def keep_evidence(
    farm: Farm, own: Own, bugs: Bugs, token: Submitter, bug: Id, key: Key
) -> Job:
    """Start a job that replays the bug's result for its evidence. See /v1/jobs/JOB/evidence."""
    failure = await farm.prove(own.job(bugs.bug(bug).job))
    await farm.require_writable()
    return await ask_for_evidence(farm.coordinator, failure, key, token.name)


@router.post("/{bug}/merge")
async def merge(wanted: MergeRequest, bugs: Bugs, token: Submitter, bug: Id, key: Key) -> Bug:
    """Make this bug part of another, with the failures that it has and those that it will have."""
    return await bugs.merge(bug, wanted.into, key, token.name)


@router.post("/{bug}/split")
async def split(wanted: SplitRequest, bugs: Bugs, token: Submitter, bug: Id, key: Key) -> Bug:
    """Make a new bug of some of its failures; or, with no jobs, undo the merges into it."""
    return await bugs.split(bug, wanted.jobs, key, token.name, wanted.with_roads, wanted.is_news)


@router.post("/{bug}/checks")
async def note_check(
    check: records.CheckRequest,
    bugs: Bugs,
    token: Submitter,
    bug: Id,
    key: Key,
    jobs: Annotated[str, Query(max_length=8000)] = "",
) -> Bug:
    """Record whether a build has fixed this bug, as `winnow fixed` or a night's fuzzing found.

    Nothing else marks a bug as fixed. `jobs` are the whole ids, with commas between them, of the
    jobs whose failures the check has reproduced.
    """
    key = digest(key, repr(check), jobs)  # as with edits, a key stands only for the same request
    return await bugs.note_check(bug, check, key, token.name, tuple(filter(None, jobs.split(","))))


@router.post("/{bug}/edit")
async def edit(
    wanted: BugEdit,
    bugs: Bugs,
    token: Submitter,
    bug: Id,
    key: Key,
    if_ticket: str | None = None,
    if_owner: str | None = None,
) -> Bug:
    """Rename a bug, link its ticket, or mute it with a reason.

    With `if_ticket` or `if_owner`, the edit is refused unless the bug still has that value.
    """

    def require() -> None:
        found = bugs.bug(bug)
        if if_ticket not in (None, found.ticket) or if_owner not in (None, found.owner):
            raise BadInputError(f"the ticket or the owner of bug {bug} has just been changed")

    return await bugs.provided(require).edit(bug, wanted, key, token.name)


@router.post("/{bug}/suspects")
async def note_suspects(
    found: records.SuspectBuilds, bugs: Bugs, token: Submitter, bug: Id, key: Key
) -> Bug:
    """Record which build brought the bug in, as a bisection found."""
    return await bugs.note_suspects(bug, found.builds, digest(key, repr(found)), token.name)

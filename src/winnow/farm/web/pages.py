"""The night, a bug, the jobs, a job, and the farm."""

import uuid
from itertools import islice
from typing import Annotated, Literal

import msgspec
from fastapi import APIRouter, Depends, Query, Request, Response

from winnow.farm.api.common import Farm
from winnow.farm.api.reading import Id, IdFilter, send_file, view_of
from winnow.farm.jobs import CAMPAIGNS, Job, State
from winnow.farm.run_tally import tally_since
from winnow.farm.triage.records import BugEdit, BugFilter, BugState
from winnow.farm.web.drawings import Drawings
from winnow.farm.web.html import PageRoute, form_of, page, see
from winnow.farm.web.session import Guest
from winnow.trace.errors import BadInputError

LISTED = 50
MOST_BUGS = 200

router = APIRouter(route_class=PageRoute, include_in_schema=False)

_job_decoder = msgspec.json.Decoder(Job)


async def _drawings(request: Request) -> Drawings:
    drawings: Drawings = request.app.state.drawings
    return drawings


Drawn = Annotated[Drawings, Depends(_drawings)]
Skip = Annotated[int, Query(ge=0, le=10**9)]


@router.get("/")
async def night(
    request: Request,
    farm: Farm,
    visitor: Guest,
    hours: Annotated[int, Query(ge=1, le=10**5)] = 24,
    skip: Skip = 0,
    search: str = "",
    state: BugState | Literal[""] = "",
    target: str = "",
    invariant: str = "",
    build: str = "",
) -> Response:
    coordinator = farm.coordinator
    await farm.prove(coordinator.triage.refresh())
    since_unix_s = farm.unix_s() - 3600 * hours
    bugs = coordinator.triage.sorter.bugs(since_unix_s)
    wanted = BugFilter(search, state or None, target, invariant, build)
    passing = bugs if wanted == BugFilter() else coordinator.triage.bugs(since_unix_s, wanted)
    return page(
        "night.html",
        visitor=visitor,
        bugs=bugs,
        runs=tally_since(coordinator.catalog, since_unix_s),
        nights=[
            job
            for job in islice(coordinator.catalog.nights(), LISTED)
            if job.is_open or (job.ended_unix_s or 0) >= since_unix_s
        ],
        wanted=wanted,
        listed=passing[skip : skip + MOST_BUGS],
        next_skip=skip + MOST_BUGS if passing[skip + MOST_BUGS :] else 0,
        here_with=lambda **changes: f"/?{request.url.include_query_params(**changes).query}",
        hours=hours,
    )


@router.get("/bugs/{bug}")
async def bug_page(
    farm: Farm, visitor: Guest, drawings: Drawn, bug: Id, skip: Skip = 0
) -> Response:
    coordinator, triage = farm.coordinator, farm.coordinator.triage
    await farm.prove(triage.refresh())
    found = triage.bug(bug)
    failures = triage.sorter.failures(found.bug)[skip : skip + LISTED]
    others = [
        each
        for each in triage.sorter.bugs(0)
        if each.target == found.target and each.bug != found.bug and each.state != "unsorted"
    ]
    others.sort(key=lambda each: each.group != found.group)
    job = coordinator.catalog.get(found.job)
    assert job is not None
    is_sorted = found.state != "unsorted"
    return page(
        "bug.html",
        visitor=visitor,
        bug=found,
        job=job,
        failures=failures,
        skip=skip,
        others=others[:MOST_BUGS],
        explanation=await drawings.explanation(job, found.bug) if is_sorted else "",
        key=uuid.uuid4().hex,
    )


@router.post("/bugs/{bug}")
async def change_bug(request: Request, farm: Farm, visitor: Guest, bug: Id) -> Response:
    form = await form_of(request)
    visitor.check(form)
    await farm.prove(farm.coordinator.storage.require_writable())
    triage, key = farm.coordinator.triage, form.get("key", [uuid.uuid4().hex])[0]
    match form:
        case {"action": ["merge"], "into": [into]}:
            changed = await triage.merge(bug, into, key, visitor.name)
        case {"action": ["split"], "job": jobs}:
            changed = await triage.split(bug, tuple(jobs), key, visitor.name)
        case {"action": ["unmerge"]}:
            changed = await triage.split(bug, (), key, visitor.name)
        case {"action": ["edit"]}:
            changed = await triage.edit(bug, _edit_of(form, "title", "ticket"), key, visitor.name)
        case {"action": ["mute"], "muted": [reason]} if reason.strip():
            changed = await triage.edit(bug, _edit_of(form, "muted"), key, visitor.name)
        case {"action": ["mute"]}:
            raise BadInputError("say why the bug is muted, for whoever finds it so")
        case {"action": ["unmute"]}:
            changed = await triage.edit(bug, BugEdit(muted=""), key, visitor.name)
        case _:
            raise BadInputError("choose the failures to split off, or the bug to merge into")
    return see(f"/bugs/{changed.bug}")


def _edit_of(form: dict[str, list[str]], *names: str) -> BugEdit:
    """A field that was left empty is not in the form."""
    try:
        return msgspec.convert({name: form.get(name, [""])[0].strip() for name in names}, BugEdit)
    except msgspec.ValidationError as error:
        raise BadInputError(f"the form is not valid: {error}") from error


@router.get("/jobs")
async def jobs_page(
    farm: Farm, visitor: Guest, state: State | None = None, before: IdFilter = None
) -> Response:
    catalog = farm.coordinator.catalog
    await farm.prove(catalog.refresh())
    found = catalog.records({"state": state} if state else {}, before, LISTED)
    return page(
        "jobs.html",
        visitor=visitor,
        jobs=[_job_decoder.decode(record) for _, record in found],
        counts=catalog.count_by_state(),
        state=state,
        has_more=len(found) == LISTED,
    )


@router.get("/jobs/{job}")
async def job_page(farm: Farm, visitor: Guest, drawings: Drawn, job: Id) -> Response:
    coordinator = farm.coordinator
    await farm.prove(coordinator.triage.refresh())
    found = coordinator.catalog.get(job) or await farm.prove(coordinator.frontend.status(job))
    if found.night is not None:
        report = await coordinator.nights.report(found)
        return page("coverage.html", visitor=visitor, report=report, now_unix_s=farm.unix_s())
    bug = coordinator.triage.sorter.bug_of(found.job)
    has_search = found.kind == "minimize" and found.state != "queued"
    return page(
        "job.html",
        visitor=visitor,
        job=found,
        ahead=coordinator.backlog.ahead_of(found),
        bug=bug and coordinator.triage.bug(bug),
        search=await drawings.search(found) if has_search else "",
        now_unix_s=farm.unix_s(),
    )


@router.get("/jobs/{job}/story")
async def story_page(farm: Farm, visitor: Guest, drawings: Drawn, job: Id) -> Response:
    """Any job's result, told as its bug's is: for seeing whether two failures are one bug."""
    found = await farm.prove(farm.coordinator.frontend.status(job))
    bug = farm.coordinator.triage.sorter.bug_of(found.job) or found.job
    explanation = await drawings.explanation(found, bug)
    return page("story.html", visitor=visitor, job=found, explanation=explanation)


@router.get("/farm")
async def farm_page(farm: Farm, visitor: Guest) -> Response:
    """Like `/v1/farm`, it answers without a quorum."""
    view, held = view_of(farm.coordinator), farm.coordinator.catalog.held
    shares = sorted(view.shares, key=lambda each: (each.group != CAMPAIGNS, -each.share, each.job))
    return page(
        "farm.html",
        visitor=visitor,
        view=view,
        workers=farm.roster.workers(),
        shortage=farm.coordinator.census.shortage(),
        shares=[(share, held.get(share.job)) for share in shares[:LISTED]],
        widest=max(
            (max(each.share, each.running + each.speculating) for each in shares), default=0
        ),
    )


@router.get("/files/{blob}/{name}.trace")
async def download(farm: Farm, visitor: Guest, blob: Id, name: Id) -> Response:
    response = await send_file(farm, blob)
    response.headers["Content-Disposition"] = f'attachment; filename="{name}.trace"'
    response.headers["X-Content-Type-Options"] = "nosniff"
    return response

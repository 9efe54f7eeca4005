"""The pages: the list of bugs, one bug, the list of jobs, one job, and the farm's machines."""

import math
import uuid
from collections.abc import Callable
from functools import partial
from itertools import islice
from typing import Annotated, Literal

import msgspec
from fastapi import APIRouter, Query, Request, Response
from msgspec.structs import replace

from winnow.farm.bugs.records import Bug, BugFilter, BugState
from winnow.farm.frontend.api.common import Bugs, Farm, Id, IdFilter, NamedJob, Own
from winnow.farm.frontend.api.reading import download, evidence, seen_by, view_of
from winnow.farm.frontend.evidence import ask_for_evidence, latest_evidence_job, log_with_evidence
from winnow.farm.frontend.web.drawings import explanation_of, search_of, summary_of
from winnow.farm.frontend.web.edits import edit_of, require_as_shown
from winnow.farm.frontend.web.html import form_of, page, see
from winnow.farm.frontend.web.session import Guest
from winnow.farm.frontend.web.users import users_of
from winnow.farm.model.jobs import CAMPAIGNS, Job, State
from winnow.farm.model.teams import within
from winnow.farm.scheduling.waiting import why_it_waits
from winnow.trace.errors import BadInputError

LISTED = 50
MOST_BUGS = 200

router = APIRouter(tags=["page"], include_in_schema=False)

Skip = Annotated[int, Query(ge=0, le=10**9)]
Order = Literal["varied", "failures", "latest", "smallest"]

_SORT_KEYS: dict[Order, Callable[[Bug], float]] = {
    "varied": lambda bug: 0,  # as `Sorter.bugs` gives them
    "failures": lambda bug: -bug.failures,
    "latest": lambda bug: -bug.last_unix_s,
    "smallest": lambda bug: math.inf if bug.inputs is None else bug.inputs + (bug.orderings or 0),
}


@router.get("/")
async def night(
    request: Request,
    farm: Farm,
    visitor: Guest,
    own: Own,
    triage: Bugs,
    hours: Annotated[int, Query(ge=1, le=10**5)] = 24,
    skip: Skip = 0,
    search: str = "",
    state: Literal[BugState, ""] = "",
    target: str = "",
    invariant: str = "",
    build: str = "",
    order: Order = "varied",
) -> Response:
    since_unix_s = farm.storage.ledger.unix_s() - 3600 * hours
    bugs = triage.sorter.bugs(since_unix_s)
    wanted = BugFilter(search, state or None, target, invariant, build)
    passing = bugs if wanted == BugFilter() else triage.bugs(since_unix_s, wanted)
    passing = sorted(passing, key=_SORT_KEYS[order])
    nights = [
        await _with_verdict(farm, job)
        for job in islice(own.nights(), LISTED)
        if job.is_open or (job.ended_unix_s or 0) >= since_unix_s
    ]
    latest = {job.target: job for job in reversed(nights) if not job.is_open}
    return page(
        "night.html",
        visitor=visitor,
        bugs=bugs,
        runs=own.tally_since(since_unix_s),
        failing_runs=triage.sorter.runs_since(since_unix_s),
        nights=nights,
        replayed_builds=own.replayed_builds(),
        last_nights=[await summary_of(farm, job) for job in latest.values()],
        shortage=_shortage(farm),
        order=order,
        wanted=wanted,
        is_filtered=wanted != BugFilter(),
        listed=passing[skip : skip + MOST_BUGS],
        next_skip=skip + MOST_BUGS if passing[skip + MOST_BUGS :] else 0,
        here_with=lambda **changes: f"/?{request.url.include_query_params(**changes).query}",
        hours=hours,
    )


async def _with_verdict(farm: Farm, night: Job) -> Job:
    """Adds the verdict to a night that ended without one in its record, as a cancelled one does."""
    if night.is_open or night.verdict is not None:
        return night
    return replace(night, verdict=(await farm.coordinator.nights.report(night)).verdict)


def _shortage(farm: Farm) -> str:
    """Why no job can finish on the workers that the farm has. It is empty if jobs can."""
    if not farm.coordinator.dispatcher.scheduler.count_by_name():
        return "There are no workers, so every job waits."
    return farm.coordinator.census.shortage()


def _standing(farm: Farm, job: Job) -> list[str]:
    """Why the job went before others or was set aside, and why it has no worker now."""
    waits = why_it_waits(job, farm.coordinator.backlog, farm.coordinator.dispatcher.scheduler)
    return [*filter(None, [job.standing() if job.owner or job.set_aside else "", waits])]


@router.get("/bugs")
@router.get("/bugs/")
@router.get("/jobs/")
@router.get("/farm/")
async def near_miss(request: Request) -> Response:
    """Leads from an address that people type or shorten by hand to the page that they mean."""
    path = request.url.path.rstrip("/").removesuffix("/bugs") or "/"
    return see(f"{path}?{request.url.query}".removesuffix("?"))


@router.get("/bugs/{bug}")
async def bug_page(farm: Farm, visitor: Guest, triage: Bugs, bug: Id, skip: Skip = 0) -> Response:
    found = triage.bug(bug)
    failures = triage.sorter.failures(found.bug)[skip:]
    others = [
        each
        for each in triage.sorter.bugs(0)
        if each.target == found.target and each.bug != found.bug and each.state != "unsorted"
    ]
    others.sort(key=lambda each: each.group != found.group)
    job = farm.coordinator.catalog.get(found.job)
    assert job is not None
    is_sorted = found.state != "unsorted"
    keeping = latest_evidence_job(farm.coordinator, job) if is_sorted else None
    return page(
        "bug.html",
        visitor=visitor,
        bug=found,
        job=job,
        failures=failures[:LISTED],
        has_more=len(failures) > LISTED,
        skip=skip,
        others=others[:MOST_BUGS],
        explanation=await explanation_of(farm, job, found.bug, found.bug) if is_sorted else "",
        key=uuid.uuid4().hex,
        evidence_job=keeping,
        has_evidence=bool(keeping and await log_with_evidence(farm.coordinator, keeping)),
    )


@router.post("/bugs/{bug}")
async def change_bug(request: Request, farm: Farm, visitor: Guest, own: Own, bug: Id) -> Response:
    form = await form_of(request)
    visitor.check(form)
    await farm.prove(farm.coordinator.triage.refresh())
    triage, key = own.triage_with(bug), form.get("key", [uuid.uuid4().hex])[0]
    triage = triage.provided(partial(require_as_shown, triage, bug, form))
    match form:
        case {"action": ["merge"], "into": [into]}:
            changed = await triage.merge(bug, into, key, visitor.name)
        case {"action": ["ask-to-merge"], "into": [into]}:
            await farm.prove(triage.refresh())
            key = uuid.uuid4().hex  # a reload sends the first form again, perhaps after an undoing
            return page(
                "merge.html", visitor=visitor, bug=triage.bug(bug), into=triage.bug(into), key=key
            )
        case {"action": ["keep-evidence"]}:
            failure = await farm.prove(own.job(triage.bug(bug).job))
            await farm.require_writable()
            key = within(own.holder.team, f"evidence {failure.job} {key[:200]}")
            job = await ask_for_evidence(farm.coordinator, failure, key, visitor.name)
            return see(f"/jobs/{job.job}")
        case {"action": ["split"], "job": jobs}:
            changed = await triage.split(bug, tuple(jobs), key, visitor.name)
        case {"action": ["unmerge"]}:
            changed = await triage.split(bug, (), key, visitor.name)
        case {"action": ["mute"]} if not form.get("muted", [""])[0].strip():
            raise BadInputError("say why the bug is muted, for whoever finds it so")
        case {"action": ["edit" | "mute" | "unmute"]}:
            changed = await triage.edit(bug, edit_of(form), key, visitor.name)
        case _:
            raise BadInputError("choose the failures to split off, or the bug to merge into")
    return see(f"/bugs/{changed.bug}")


@router.get("/jobs")
async def jobs_page(
    farm: Farm, visitor: Guest, own: Own, state: State | None = None, before: IdFilter = None
) -> Response:
    await farm.prove(farm.coordinator.catalog.refresh())
    found = own.records({"state": state} if state else {}, before, LISTED)
    return page(
        "jobs.html",
        visitor=visitor,
        jobs=[msgspec.json.decode(record, type=Job) for _, record in found],
        counts=own.count_by_state(),
        standing_of=partial(_standing, farm),
        shortage=_shortage(farm),
        state=state,
        has_more=len(found) == LISTED,
    )


@router.get("/jobs/{job}")
async def job_page(farm: Farm, visitor: Guest, triage: Bugs, found: NamedJob) -> Response:
    coordinator, now_unix_s = farm.coordinator, farm.storage.ledger.unix_s()
    if found.night is not None:
        report = await coordinator.nights.report(found)
        return page(
            "coverage.html",
            visitor=visitor,
            report=report,
            shortage=_shortage(farm),
            now_unix_s=now_unix_s,
        )
    bug = triage.sorter.bug_of(found.job)
    has_search = found.kind == "minimize" and found.state != "queued"
    return page(
        "job.html",
        visitor=visitor,
        job=found,
        standing=_standing(farm, found),
        shortage=_shortage(farm),
        ahead=coordinator.backlog.ahead_of(found),
        bug=bug and triage.bug(bug),
        search=await search_of(farm, found) if has_search else "",
        now_unix_s=now_unix_s,
        has_evidence=bool(await log_with_evidence(coordinator, found)),
    )


@router.get("/jobs/{job}/evidence")
async def download_evidence(farm: Farm, visitor: Guest, own: Own, found: NamedJob) -> Response:
    return await evidence(farm, own, found)


@router.get("/jobs/{job}/story")
async def story_page(farm: Farm, visitor: Guest, found: NamedJob) -> Response:
    """Explains one job's result as a bug's page does, so that two failures can be compared."""
    bug = farm.coordinator.triage.of(found.team).sorter.bug_of(found.job) or found.job
    explanation = await explanation_of(farm, found, bug, found.job)
    return page("story.html", visitor=visitor, job=found, explanation=explanation)


@router.get("/farm")
async def farm_page(farm: Farm, visitor: Guest, own: Own) -> Response:
    """The page that shows the stores, the workers, and how the workers are divided among jobs.

    It is shown even while the stores are down.
    """
    view, held = seen_by(own), farm.coordinator.catalog.held
    all_shares = view_of(farm.coordinator).shares
    shares = sorted(view.shares, key=lambda each: (each.group != CAMPAIGNS, -each.share, each.job))
    return page(
        "farm.html",
        visitor=visitor,
        view=view,
        workers=farm.coordinator.roster.workers(),
        shortage=_shortage(farm),
        others_want_workers=len(all_shares) > len(shares),
        shares=[(share, held.get(share.job)) for share in shares[:LISTED]],
        users=users_of(all_shares, farm.coordinator.catalog, own.sees)[:LISTED],
        widest=max(
            (max(each.share, each.running + each.speculating) for each in shares), default=0
        ),
    )


@router.get("/files/{blob}/{name}.trace")
async def download_as(farm: Farm, visitor: Guest, own: Own, blob: Id, name: Id) -> Response:
    response = await download(farm, own, blob)
    response.headers["Content-Disposition"] = f'attachment; filename="{name}.trace"'
    response.headers["X-Content-Type-Options"] = "nosniff"
    return response

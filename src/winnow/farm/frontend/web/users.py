"""Adds up the jobs' shares of the workers by who asked for them, and for what."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

from winnow.farm.intake.shapes import Share
from winnow.farm.records.catalog import Catalog


class Use(NamedTuple):
    team: str
    who: str = ""  # the name of the token
    target: str = ""
    night: str = ""  # empty for the jobs that belong to none


class Workers(NamedTuple):
    due: float
    running: int
    waiting: int  # tasks that have none yet


def users_of(
    shares: Iterable[Share], catalog: Catalog, sees: Callable[[str], bool]
) -> list[tuple[Use, Workers]]:
    """Whoever has the most workers comes first. Of a team that the visitor may not see, there is
    only its total.
    """
    by_use: dict[Use, list[Share]] = defaultdict(list)
    by_plan = {job.campaign.plan: job for job in catalog.held.values() if job.campaign}
    for share in shares:
        key = share.night or share.job  # the `night` of plain campaigns is the hash of their plan
        if job := by_plan.get(key) or catalog.held.get(key) or catalog.get(key):
            origin = catalog.get(job.part_of or job.submitted_by.partition(" ")[2]) or job
            night = origin.job if origin.night else ""
            use = Use(job.team, origin.submitted_by, job.target, night)
            by_use[use if sees(job.team) else Use(job.team)].append(share)
    totals = [(use, _total_of(some)) for use, some in by_use.items()]
    return sorted(totals, key=lambda each: (-each[1].running, each[0]))


def _total_of(shares: list[Share]) -> Workers:
    return Workers(
        sum(each.share for each in shares),
        sum(each.running + each.speculating for each in shares),
        sum(each.waiting for each in shares),
    )

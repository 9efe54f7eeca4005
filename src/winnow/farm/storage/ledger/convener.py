"""Decides when this store should start a new epoch, and with which others."""

import asyncio
import logging
import time
from collections.abc import Mapping
from functools import partial

from winnow.farm.storage.access.calls import Caller, Report
from winnow.farm.storage.access.interface import StoreError
from winnow.farm.storage.access.members import Members
from winnow.farm.storage.ledger.epochs import start_epoch
from winnow.farm.storage.ledger.leader import Leader
from winnow.farm.storage.ledger.place import StorePlace
from winnow.farm.storage.ledger.quorum import (
    contacts_of,
    former_voters,
    has_a_slow_disk,
    obstacle,
    sure_among,
    why_not_admitted,
)
from winnow.farm.storage.ledger.voter import LOOK_EVERY_S, Voter

# A leader that is in touch with a quorum is given this long to commit something.
STALL_S = 8.0
# Each store waits this much longer than the one before it, so that two seldom try at once.
STAGGER_S = 2.0

logger = logging.getLogger(__name__)


async def keep_convening(voter: Voter, place: StorePlace, caller: Caller) -> None:
    wanted_since_s = None
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        names, patience_s = await _wanted_epoch(voter, place, caller)
        wanted_since_s = (wanted_since_s or time.monotonic()) if names else None
        if wanted_since_s is None or time.monotonic() - wanted_since_s < patience_s:
            continue
        wanted_since_s = None
        stores = [caller.members.named(name) for name in names]
        try:
            started = await start_epoch(caller, stores, convener=place.own)
            logger.info("epoch %d starts from %s", started.epoch.number, started.source)
        except StoreError as error:
            logger.warning("no epoch could be started: %s", error)


async def _wanted_epoch(voter: Voter, place: StorePlace, caller: Caller) -> tuple[list[str], float]:
    """The stores of the epoch that this one should start, if any, and how long it should wait."""
    name, role = place.own.name, voter.role
    is_confirmed = role is not None and role.is_confirmed
    listed = caller.members.voters_identities
    has_new_voters = isinstance(role, Leader) and role.epoch.voters != listed
    is_too_slow = (
        isinstance(role, Leader) and name in place.reports and has_a_slow_disk(name, place.reports)
    )
    if not place.is_a_voter or (is_confirmed and not has_new_voters and not is_too_slow):
        return [], 0.0
    reports = await caller.reports(caller.members.voters)
    names = founders_among(caller.members, reports)
    if name not in names or any(report.is_fenced for report in reports.values()):
        return [], 0.0
    if is_confirmed:
        if has_new_voters and _admit_the_list(caller.members, {it: reports[it] for it in names}):
            return names, 0.0
        return (names, STALL_S) if is_too_slow else ([], 0.0)
    if any(report.is_confirmed for report in reports.values()):
        return [], 0.0
    stall_s = STALL_S if has_a_leader(caller.members, reports) else 0.0
    return names, stall_s + STAGGER_S * names.index(name)


def founders_among(members: Members, reports: Mapping[str, Report]) -> list[str]:
    """The stores that should start an epoch, or none if those that answer may not.

    Stores in doubt are left out unless they are needed, since they may have a whole ledger to check
    or to fetch. They return to the new epoch by themselves. New machines are left out if they
    cannot be admitted yet.
    """
    sure_names = sure_among(reports)
    sure = {name: report for name, report in reports.items() if name in sure_names}
    can_one_lead = any(1 + len(contacts_of(name, sure)) >= members.quorum for name in sure)
    former = former_voters({name: report.head for name, report in reports.items()})
    admitted = {name: it for name, it in reports.items() if members.named(name).identity in former}
    groups = [sure, reports, admitted] if can_one_lead else [reports, admitted]
    able = [group for group in groups if obstacle(members, group) is None]
    return list(max(able, key=partial(_admit_the_list, members))) if able else []


def _admit_the_list(members: Members, reports: Mapping[str, Report]) -> bool:
    """Whether an epoch that these stores started would have all the listed voters."""
    heads = {name: report.head for name, report in reports.items() if not report.is_unfit}
    return why_not_admitted(members, former_voters(heads), heads) is None


def has_a_leader(members: Members, reports: Mapping[str, Report]) -> bool:
    """Whether some store leads a quorum that is in touch with it."""
    return any(
        1 + sum(each.leader == name and name in each.hears for each in reports.values())
        >= members.quorum
        for name, report in reports.items()
        if report.leader == name
    )

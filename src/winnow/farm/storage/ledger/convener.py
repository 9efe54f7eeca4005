"""Decides when this store should start a new epoch, and with which others."""

import logging
import time
from collections.abc import Mapping
from functools import partial

from winnow.farm.runtime.ticks import next_tick
from winnow.farm.storage.access.calls import Caller, Report
from winnow.farm.storage.access.interface import StoreError
from winnow.farm.storage.access.members import Members
from winnow.farm.storage.ledger.epochs import start_epoch
from winnow.farm.storage.ledger.greeter import HEARD_WITHIN_S
from winnow.farm.storage.ledger.leader import Leader
from winnow.farm.storage.ledger.place import StorePlace
from winnow.farm.storage.ledger.quorum import (
    contacts_of,
    former_voters,
    is_a_poor_leader,
    obstacle,
    sure_among,
    why_not_admitted,
)
from winnow.farm.storage.ledger.voter import LOOK_EVERY_S, LOOK_WHILE_WELL_EVERY_S, Voter

# A leader that is in touch with a quorum is given this long to commit something.
STALL_S = 8.0
# Each store waits this much longer than the one before it, so that two seldom try at once.
STAGGER_S = 2.0
# A store that is still checking its ledger is given this long. If it is left out and has a write
# that nobody was told of, it must set that ledger aside.
READING_S = 3.0

logger = logging.getLogger(__name__)


async def keep_convening(voter: Voter, place: StorePlace, caller: Caller) -> None:
    wanted_since_s, has_failed = None, False
    while True:
        is_well = voter.role is not None and voter.role.is_confirmed
        await next_tick(LOOK_WHILE_WELL_EVERY_S if is_well else LOOK_EVERY_S)
        has_failed = has_failed and not (voter.role and voter.role.is_confirmed)
        names, patience_s = await _wanted_epoch(voter, place, caller)
        wanted_since_s = (wanted_since_s or time.monotonic()) if names else None
        if has_failed:  # The fault may be its own, so the others get their turns first.
            patience_s += STAGGER_S * len(names)
        if wanted_since_s is None or time.monotonic() - wanted_since_s < patience_s:
            continue
        wanted_since_s = None
        stores = [caller.members.named(name) for name in names]
        try:
            started = await start_epoch(caller, stores, convener=place.own)
            logger.info("epoch %d starts from %s", started.epoch.number, started.source)
        except StoreError as error:
            logger.warning("no epoch could be started: %s", error)
            has_failed = True


async def _wanted_epoch(voter: Voter, place: StorePlace, caller: Caller) -> tuple[list[str], float]:
    """The stores of the epoch that this one should start, if any, and how long it should wait."""
    name, role = place.own.name, voter.role
    is_confirmed = role is not None and role.is_confirmed
    leader = role.leader if role else ""
    listed = caller.members.voters_identities
    has_new_voters = isinstance(role, Leader) and role.epoch.voters != listed
    is_content = is_confirmed and not has_new_voters and not is_a_poor_leader(leader, place.reports)
    if not place.is_a_voter or is_content:
        return [], 0.0
    reports = await caller.reports(caller.members.voters)
    # A store that is still at a step when the others have long finished it is left behind. Only an
    # operator's order waits for all.
    free = {name: report for name, report in reports.items() if not report.is_fenced}
    names = founders_among(caller.members, free)
    if name not in names or (voter.is_under_a_decree and free != reports):
        return [], 0.0
    turn_s = STAGGER_S * names.index(name)
    if any(report.is_unread for report in reports.values()):
        turn_s += READING_S
    if is_confirmed:
        if has_new_voters and _admit_the_list(caller.members, {it: reports[it] for it in names}):
            return names, 0.0
        return (names, STALL_S / 2 + turn_s) if is_a_poor_leader(leader, reports) else ([], 0.0)
    if any(report.is_confirmed for report in reports.values()):
        return [], 0.0
    if has_a_leader(caller.members, reports):
        return names, turn_s + STALL_S
    # After a cut, a leader answers before its followers have heard its next greeting.
    does_one_answer = any(report.leader == each for each, report in reports.items())
    return names, turn_s + (HEARD_WITHIN_S if does_one_answer else 0.0)


def founders_among(members: Members, reports: Mapping[str, Report]) -> list[str]:
    """The stores that should start an epoch, or none if those that answer may not.

    Unless they are needed, it leaves out a poor leader, stores in doubt, which may have a whole
    ledger to check or to fetch, and stores that cannot write. They return to the new epoch by
    themselves. New machines are left out if they cannot be admitted yet.
    """
    heard = {name: it for name, it in reports.items() if not it.is_unread}
    fit = {
        name: it
        for name, it in heard.items()
        if not it.is_unfit and not is_a_poor_leader(name, reports)
    }
    sure_names = sure_among(fit)
    sure = {name: it for name, it in fit.items() if name in sure_names}
    can_one_lead = any(1 + len(contacts_of(name, sure)) >= members.quorum for name in sure)
    former = former_voters({name: report.head for name, report in heard.items()})
    admitted = {name: it for name, it in heard.items() if members.named(name).identity in former}
    groups = [sure, fit, heard, admitted] if can_one_lead else [fit, heard, admitted]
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

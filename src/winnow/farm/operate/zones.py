"""Spreads a new farm's voters over its zones, and says which losses the farm would survive."""

import functools
from collections import Counter
from collections.abc import Mapping, Sequence

from winnow.farm.config import COPIES, Access
from winnow.farm.storage.access.calls import Report
from winnow.farm.storage.access.members import Members
from winnow.farm.storage.access.monitor import lack_of_room


def voters_first(zones: Sequence[str], voter_count: int) -> list[int]:
    """Orders some machines, of which `zones` are the zones, so that the first ones may be voters.

    It gives their indexes. The voters are taken from each zone in turn, and otherwise the machines
    keep their order. So a, a, a, b, b, c, c gives 0, 1, 3, 4, 5, 6 as six voters, and then 2.
    """
    in_turns = sorted(range(len(zones)), key=lambda index: zones[:index].count(zones[index]))
    return sorted(in_turns[:voter_count]) + sorted(in_turns[voter_count:])


def risks_by_zone(access: Access, reports: Mapping[str, Report]) -> dict[str, str]:
    """For each zone, why the farm might not survive its loss just now, or "" if it would."""
    zones = sorted({store.zone for store in access.stores} - {""})
    return {zone: _risk_of_losing(zone, access, reports) for zone in zones}


def what_one_loss_costs(access: Access, reports: Mapping[str, Report]) -> str:
    """Says which data the loss of one machine could cost just now, or "" if it would cost none.

    It goes by the stores' own record if any answers, since a file may list moves that have not
    happened. Any three stores may have a blob's three copies, whatever their zones.
    """
    record = functools.reduce(
        Members.merged_with, (it.members for it in reports.values()), Members()
    )
    members = record if record.stores else Members.of(access)
    ((host, count),) = Counter(store.machine for store in members.voters).most_common(1)
    if count > members.voter_count - members.quorum:
        share = "All" if count == members.voter_count else f"{count} of"
        lost = "its traces, jobs and bugs"
        if access.has_bucket:
            lost = "its jobs and bugs (traces and results stay in the bucket)"
        return (
            f"{share} the voting stores are on {host}. The farm survives crashes, reboots, power"
            " cuts and the loss of any worker. It stops while that machine is down, and it does"
            f" NOT survive the loss of that machine or its disk: {lost} then go back to the last"
            " `winnow backup`."
        )
    if access.has_bucket:
        return ""
    ((host, count),) = Counter(store.machine for store in members.stores).most_common(1)
    names = [store.name for store in members.stores if store.machine == host]
    if count >= COPIES:
        return (
            f"{', '.join(names)} are all on {host}, so it may have every copy of a trace. The farm"
            " does NOT survive the loss of that machine until all but two of them have been moved."
        )
    unfilled = [
        store.name
        for store in members.stores
        if members.has_an_old_machine(store) and store.name not in names
        if not (store.name in reports and reports[store.name].is_whole)
    ]
    if count > 1 and unfilled:
        return (
            f"The farm does NOT survive the loss of {host} until {' and '.join(unfilled)} has"
            " fetched its blobs, and is whole."
        )
    return ""


def overfull_zones(access: Access) -> list[str]:
    """The zones that have so many of the voters that the others are no quorum."""
    voters = Counter(store.zone for store in access.voters if store.zone)
    return [zone for zone, count in voters.items() if access.voter_count - count < access.quorum]


def _risk_of_losing(zone: str, access: Access, reports: Mapping[str, Report]) -> str:
    outside = {
        store: report
        for store in access.stores
        if store.zone != zone and (report := reports.get(store.name)) and report.is_serving
    }
    voters = sum(store in outside for store in access.voters)
    if voters < access.quorum:
        return f"the other zones have {voters} of the {access.quorum} voters that must serve"
    if reason := lack_of_room(access, {report.name: report for report in outside.values()}):
        return f"the other zones would refuse new work, since {reason}"
    if access.has_bucket:
        can_save = any(report.is_whole for report in outside.values())
        return "" if can_save else "no store in the other zones can save to the bucket"
    zones = {store.name: store.zone for store in access.stores}
    for report in outside.values():
        if any(zones.get(each.name) != each.zone for each in report.members.stores):
            return (
                f"{report.name} goes by other zones (see docs/operations.md, Changing the stores)"
            )
    if not all(report.is_whole for report in outside.values()):
        return "until the other zones' stores are whole, it may have a blob's only copy"
    return ""

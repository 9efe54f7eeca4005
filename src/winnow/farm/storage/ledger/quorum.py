"""The one rule that says which stores may go on without the others. It does no I/O.

A write is acknowledged by at least a quorum of four voters. On five voters, a ledger may also end
in writes that an earlier release acknowledged by three, and nothing marks those. So all that is
known of a write is that it is on a majority of the disks. A quorum may start a new epoch if every
majority includes one of them whose disk is sound. A store is *sure* if it has run without a break
since it caught up. Any other is *in doubt*, and two of those may have bad disks. So the rule is

    absent stores + the stores in doubt, but two at most  <  a majority

    stores that answer    of six voters                 of five voters
            6             go on
            5             go on                         go on
            4             go on if three are sure       go on if three are sure
            3             wait                          wait

Besides, at most two voters may be missing, and one whose ledger is empty or damaged is missing
until it has caught up. So two of the others have acknowledged each write, and one of them may have
forgotten it without knowing, as a VM does that is reverted with its memory.

The other one may have an old disk. That matters only if just four stores acknowledged the write,
and each of those knows which two were left out (see left_out.py). So four stores also wait if one
of them has left out two of the others, and the fourth is in doubt.

A replaced machine may come back with any disk, and knows nothing of its successor. Nor does a voter
that was away. Three such machines and two bad disks could go on under an old list. So a new list is
*admitted* only once it is saved by a majority of voters of which no old machine can come back. That
leaves at most two places in any earlier list that are filled by a machine that knows no better.
Until then, epochs keep their former voters, and a new machine has no vote. A store that has moved
to another host with its disk is a new machine too, and its move declares the old one erased.
"""

import collections
import statistics
from collections.abc import Collection, Mapping

from winnow.farm.config import majority_of
from winnow.farm.storage.access.calls import Epoch, Head, Report
from winnow.farm.storage.access.members import Members

BAD_DISKS = 2  # that the farm bears at a time
MOST_MISSING = 2  # voters that are absent, or whose ledgers are empty or damaged
# A disk counts as slow if a write takes this long, and this many times as long as on most others.
SLOW_WRITE_S, SLOW_FACTOR = 0.1, 4


def contacts_of(name: str, reports: Mapping[str, Report]) -> set[str]:
    """Those of these stores that are in touch with the named one, both ways."""
    return {other for other in reports[name].hears & reports.keys() if name in reports[other].hears}


def sure_among(reports: Mapping[str, Report]) -> set[str]:
    """The stores that are sure of themselves, and linked with two others, directly or through one.

    A store that has gone back in time finds that out when it meets one that has not (see
    witnesses.py). Two may go back together, but one of any three has not.
    """

    def linked_with(name: str) -> set[str]:
        contacts = contacts_of(name, reports)
        return contacts.union(*(contacts_of(each, reports) for each in contacts)) - {name}

    return {
        name
        for name, report in reports.items()
        if report.is_sure and len(linked_with(name)) >= BAD_DISKS
    }


def obstacle(members: Members, reports: Mapping[str, Report]) -> str | None:
    """Why the voters that gave these reports may not start an epoch, or None if they may."""
    heads = {name: report.head for name, report in reports.items() if not report.is_unread}
    sure, best = sure_among(reports), most_advanced(heads)
    voters = [store.name for store in members.voters]
    # If a sixth voter is being added, the last writes were acknowledged by the first five alone.
    best_head = heads[best] if best else None
    former_count = best_head.epoch.voter_count if best_head else len(voters)
    if reason := _lack_of_proof(voters, heads, sure) or _lack_of_proof(
        voters[:former_count], heads, sure
    ):
        return reason
    for name in sorted(sure):
        partners = set(voters) - reports[name].left_out - {name}
        if not partners & sure and len(partners & heads.keys()) < BAD_DISKS:
            absent = ", ".join(sorted(partners - heads.keys()))
            return f"only {name} vouches for the last writes: waiting for {absent}"
    fit = {name: head for name, head in heads.items() if not reports[name].is_unfit}
    if len(fit) < members.quorum:
        others = ", ".join(name for name in voters if name not in fit)
        return f"{members.quorum} stores must be able to write: waiting for {others}"
    if best is not None and best_head not in fit.values():
        return f"only a store that cannot write has the last writes: waiting for {best}"
    if {members.named(name).identity for name in reports} <= {*former_voters(heads)}:
        return None
    return why_not_admitted(members, former_voters(heads), fit)


def former_voters(heads: Mapping[str, Head | None]) -> tuple[str, ...]:
    """The identities of the voters of the best copy's epoch, or none if no epoch has run."""
    best = heads.get(most_advanced(heads) or "")
    return () if best is None or best.epoch == Epoch() else best.epoch.voters


def why_not_admitted(
    members: Members, former: tuple[str, ...], names: Collection[str], is_decreed: bool = False
) -> str | None:
    """Why the named stores may not change the voters from `former` to those of `members`.

    Unless an operator orders the change, a majority of the former voters must take part in it too.
    """
    if former == members.voters_identities:
        return None
    absent = [store for store in members.voters if store.name not in names]
    present = sum(members.named(name).identity in former for name in names)
    if former and not is_decreed and present < (needed := majority_of(len(former))):
        awaited = ", ".join(store.name for store in absent if store.identity in former)
        return (
            f"{needed} of the former stores must admit the new ones:"
            f" waiting for {awaited or 'an operator'}"
        )
    doubled = members.with_old_machines
    if len({*names} - {*doubled}) < members.majority:
        awaited = "".join(f"{store.name}, or for " for store in absent if store.name not in doubled)
        return (
            f"the old machines of {', '.join(doubled)} could come back and go on without the last"
            f" writes: waiting for {awaited}`winnow configure --erased`"
        )
    return None


def _lack_of_proof(
    voters: list[str], heads: Mapping[str, Head | None], sure: set[str]
) -> str | None:
    """Why a write that a majority of these voters acknowledged may be on none of these disks."""
    absent = [name for name in voters if name not in heads]
    in_doubt = [name for name in voters if name in heads and name not in sure]
    blank = [name for name in in_doubt if heads[name] in (None, Head())]
    is_new_farm = not absent and all(head and not head.version for head in heads.values())
    suspects = min(len(in_doubt), BAD_DISKS)
    are_few_missing = len(absent) + len(blank) <= MOST_MISSING
    if is_new_farm or (are_few_missing and len(absent) + suspects < majority_of(len(voters))):
        return None
    if absent:
        return (
            "no quorum is running, and too few stores answer to tell which has the last writes:"
            f" waiting for {', '.join(absent)}"
        )
    return (
        f"the disks of {', '.join(blank)} are empty or damaged, and the others may lack the last"
        " writes: waiting for an operator"
    )


def most_advanced(heads: Mapping[str, Head | None]) -> str | None:
    """Names the store whose copy of the ledger is from the latest epoch, with the highest version.

    If several such copies differ in content, it picks the content that most stores have.
    """
    held = {name: head for name, head in heads.items() if head is not None}
    holders = collections.Counter(held.values())

    def rank(name: str) -> tuple[Epoch, int, int]:
        return held[name].epoch, held[name].version, holders[held[name]]

    return max(held, key=rank, default=None)


def is_a_poor_leader(name: str, reports: Mapping[str, Report]) -> bool:
    """Whether more stores blame it than may be at fault themselves, or its disk is slow.

    Every answer waits for the leader's disk.
    """
    if sum(report.blames == name for report in reports.values()) > BAD_DISKS:
        return True
    if name not in reports:
        return False
    usual_s = statistics.median_high(report.write_s for report in reports.values())
    return reports[name].write_s > max(SLOW_WRITE_S, SLOW_FACTOR * usual_s)

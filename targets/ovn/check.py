"""Judges OVN's invariants. Usage: check.py FUNCTION [ARGUMENT]

If the invariant of that name is violated, this prints why and exits with 1.
"""

import os
import re
import sys
import time
from pathlib import Path

import cluster
import writes
from sockets import DATABASES, NoAnswerError, call, leader_of, members_of, select

_SYNC_S = 1.0  # Winnow tries again for as long as `grace` lasts
_RECOMPUTE_S = 40.0  # within `grace`
_CANNOT_BE_RUN = 126
_SHOWN = 18
# By their first OpenFlow tables; see ovn-architecture(7).
_STAGES = {
    0: "input",
    8: "ingress",
    37: "delivery",
    42: "egress",
    64: "output",
    66: "the helper tables",
}
# The last is the number of an ECMP route's next hop, which ovn-northd gives in any order.
_INCIDENTAL = re.compile(r"(duration|n_packets|n_bytes|cookie)=\S+ |(?<=reg8=0x)\w(?=\w{4},)")


def leader(db="nb"):
    """Prints the address of the database's leader. It waits a second, in case an election is on."""
    print(leader_of(db, patience_s=1.0))


def first_use():
    """Waits until ovn-northd has written the first row of the southbound database."""
    while not select(leader_of("sb", patience_s=_SYNC_S), "OVN_Southbound", "SB_Global"):
        time.sleep(0.02)


def members():
    """Every change of members has ended, and every member is connected to its cluster."""
    for db, name in DATABASES.items():
        if problem := cluster.unfinished_change(db):
            return problem
        if sum(status["connected"] for _, status in members_of(db)) < cluster.member_count(db):
            return f"a member of {name} is not connected"
    return None


def leaders():
    """Every database has a leader."""
    for db in DATABASES:
        leader_of(db)


def available():
    """The northbound database has a leader, which confirms a write."""
    writes.write(leader_of("nb"), _SYNC_S)


def data():
    """Every member has every write that was confirmed, and they all have the same rows."""
    members = [server for server in cluster.servers_of("nb") if not server.change()]
    copies = [writes.rows_at(writes.address_of(server.replica)) for server in members]
    if any(writes.confirmed_rows() - rows for rows in copies):
        return "a member lacks a write that was confirmed"
    return None if all(rows == copies[0] for rows in copies) else "the members' rows differ"


def northd():
    """A change to the northbound database reaches the southbound one."""
    return None if _catches_up("sb_cfg") else "no ovn-northd passes a change on"


def sync():
    """A change to the northbound database reaches every chassis, and each has flows."""
    if not _catches_up("hv_cfg"):
        return "a change does not reach every chassis"
    # A newer ovn-controller says that it is up to date even while it has lost its switch.
    return None if all(map(_flows_of, _chassis())) else "a chassis has no flows"


def _catches_up(counter):
    """Raises the sequence number nb_cfg, and says whether `counter` follows it within a second.

    That is how `ovn-nbctl --wait=sb sync` and `--wait=hv sync` work.
    """
    address = leader_of("nb")
    raising = {
        "op": "mutate",
        "table": "NB_Global",
        "where": [],
        "mutations": [["nb_cfg", "+=", 1]],
    }
    call(address, "transact", "OVN_Northbound", raising, timeout_s=_SYNC_S)
    deadline_s = time.monotonic() + _SYNC_S
    while time.monotonic() < deadline_s:
        for row in select(address, "OVN_Northbound", "NB_Global").values():
            if row[counter] >= row["nb_cfg"] > 0 and (counter == "sb_cfg" or _all_have_joined()):
                return True
        time.sleep(0.01)
    return False


def _all_have_joined():
    """Whether every chassis has registered. OVN does not wait for one that it does not know."""
    return len(select(leader_of("sb"), "OVN_Southbound", "Chassis_Private")) == len(_chassis())


def _chassis():
    return sorted(link.name for link in Path().glob("hv*"))


def reach():
    from reach import first_wrong_pair

    return first_wrong_pair()


def recompute():
    """Has ovn-northd and ovn-controller compute everything afresh, and compares the flows.

    Both normally update their output step by step, and that must give the same flows.
    """
    deadline_s = time.monotonic() + _RECOMPUTE_S
    before = _once_answered(_steady_flows, deadline_s)
    _once_answered(_order_a_recompute, deadline_s)
    after = _once_answered(_steady_flows, deadline_s)
    datapaths = _once_answered(
        lambda: select(leader_of("sb"), "OVN_Southbound", "Datapath_Binding").values(), deadline_s
    )
    # By design, a chassis keeps a switch or router that it no longer needs until it recomputes.
    # Its other flows refer to that one's conntrack zones, so this time it is not judged at all.
    keys = {hex(row["tunnel_key"]) for row in datapaths}
    dropped = set(map(_datapath_of, before)) - set(map(_datapath_of, after))
    excused = {chassis for chassis, key in dropped if key in keys}
    removed = sorted(flow for flow in before - after if flow.split()[0] not in excused)
    added = sorted(flow for flow in after - before if flow.split()[0] not in excused)
    if not (removed or added):
        return None
    for sign, flows in (("-", removed), ("+", added)):
        for flow in flows[:_SHOWN]:
            print(sign, flow)
    verb = "replaces" if removed and added else "removes" if removed else "adds"
    stage = _stage_of(min(map(_table_of, removed + added)))
    return f"a recompute {verb} flows, from {stage} on ({len(removed)} go, {len(added)} come)"


def _order_a_recompute():
    for socket in Path().glob("central*/northd.ctl"):
        call(str(socket), "inc-engine/recompute")
    for chassis in _chassis():
        pid = int(Path(chassis, "ovn-controller.pid").read_text())
        call(f"{chassis}/ovn-controller.{pid}.ctl", "inc-engine/recompute")


def _once_answered(step, deadline_s):
    """Repeats a step that an election gets in the way of. With no answer, there is no verdict."""
    while True:
        try:
            return step()
        except NoAnswerError as error:
            if time.monotonic() > deadline_s:
                print(error)
                sys.exit(_CANNOT_BE_RUN)
            time.sleep(0.1)


def _datapath_of(flow):
    found = re.search(r"\bmetadata=(\w+)", flow)
    return flow.split()[0], found and found[1]


def _table_of(flow):
    found = re.search(r"table_id=(\d+)", flow)
    return int(found[1]) if found else 0


def _stage_of(table):
    """Names the part of OVN's pipeline that an OpenFlow table belongs to.

    Winnow ignores numbers when it tells one violation from another, so the message needs a name.
    """
    return [name for first, name in _STAGES.items() if table >= first][-1]


def _steady_flows():
    """Returns all flows, once two readings in a row agree.

    One change may lead to another: a chassis claims a port, and ovn-northd then adds flows for it.
    """
    flows, earlier = _flows(), None
    while flows != earlier:
        if problem := sync():
            raise NoAnswerError(problem)
        flows, earlier = _flows(), flows
    return flows


def _flows():
    return {f"{chassis} {_in_order(flow)}" for chassis in _chassis() for flow in _flows_of(chassis)}


def _flows_of(chassis):
    listing = _INCIDENTAL.sub("", call(f"{chassis}/vswitchd.ctl", "bridge/dump-flows", "br-int"))
    # Table 254 is Open vSwitch's own.
    return [flow for flow in listing.splitlines() if not flow.startswith("table_id=254")]


def _in_order(flow):
    """Sorts the `conjunction` actions of a flow, since their order means nothing and may change."""
    match, *conjunctions = flow.split("conjunction")
    return "conjunction".join([match, *sorted(each.rstrip(",") for each in conjunctions)])


if __name__ == "__main__":
    of_databases = (leader, first_use, leaders, members, available, data)
    functions = (*of_databases, northd, sync, reach, recompute)
    if sys.argv[1] in os.environ["UNCHECKED"].split(","):
        sys.exit(0)
    try:
        sys.exit({each.__name__: each for each in functions}[sys.argv[1]](*sys.argv[2:]))
    except NoAnswerError as error:
        sys.exit(str(error))

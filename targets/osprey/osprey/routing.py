"""From the shared state to flow entries. Replicas that have the same state get the same routes.

Table 0 sends ARP to the controller, and marks every other frame with its sender's tenant.
Table 1 forwards by tenant and destination, along a shortest-path tree for each host.
"""

import hashlib
from collections import defaultdict, deque
from typing import NamedTuple

from os_ken.lib.packet.ether_types import ETH_TYPE_ARP
from os_ken.ofproto import ofproto_v1_3 as openflow

ADMISSION_TABLE, FORWARDING_TABLE = 0, 1


class Flow(NamedTuple):
    table: int
    priority: int
    match: tuple
    out_port: int | None = None
    tenant: int | None = None  # marks the frame, and passes it to the forwarding table

    @property
    def cookie(self):
        """Names the entry, so that a table can be audited by its cookies alone."""
        return int.from_bytes(hashlib.blake2b(repr(self).encode(), digest_size=7).digest())


def live_cables(inventory, up_ports):
    """A cable is used only while both of its ends are reported up."""
    return {
        cable
        for cable in inventory.cables
        if all(end.port in up_ports.get(end.dpid, ()) for end in cable)
    }


def admission_flows(inventory):
    to_us = Flow(ADMISSION_TABLE, 200, (("eth_type", ETH_TYPE_ARP),), openflow.OFPP_CONTROLLER)
    return [to_us] + [
        Flow(ADMISSION_TABLE, 100, (("eth_src", host.mac),), tenant=host.tenant)
        for host in inventory.hosts
    ]


def forwarding_flows(cables, places):
    """Returns the entries of each switch, by its datapath id."""
    far_ends = defaultdict(list)
    for one_end, other_end in sorted(cables):
        far_ends[one_end.dpid].append(other_end)
        far_ends[other_end.dpid].append(one_end)
    flows = defaultdict(list)
    for host, place in places.items():
        match = (("metadata", host.tenant), ("eth_dst", host.mac))
        for dpid, port in _tree(far_ends, place, spread=sum(host.mac.encode())).items():
            flows[dpid].append(Flow(FORWARDING_TABLE, 100, match, port))
    return flows


def _tree(far_ends, root, spread):
    """Each switch's port towards `root`. `spread` shares the hosts out among equal paths."""
    towards_root = {root.dpid: root.port}
    frontier = deque([root.dpid])
    while frontier:
        ends = deque(far_ends[frontier.popleft()])
        ends.rotate(spread)
        for end in ends:
            if end.dpid not in towards_root:
                towards_root[end.dpid] = end.port
                frontier.append(end.dpid)
    return towards_root
